//! What the programs share: global options, logging and the supervision of child processes.

pub mod files;
pub mod global;
pub mod http;
pub mod ports;
pub mod process_group;
