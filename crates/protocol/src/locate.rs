//! Opening a title and locating its chunks.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum LocateMessage {}
