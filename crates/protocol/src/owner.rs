//! Messages between an owner's or operator's client and a router.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum OwnerMessage {}
