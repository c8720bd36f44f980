//! The edge process. It runs [`blindcast_transfer::Edge`] behind a range endpoint, and has no
//! catalog, vote, disk, content key or cluster secret.

mod command;
mod process;

pub use command::{Command, run};
pub use process::{EdgeHandle, EdgeOptions, create_runtime, start_edge};
