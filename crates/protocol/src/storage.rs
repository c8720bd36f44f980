//! Messages between tabs and routers about stored packs.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum StorageMessage {}
