//! Fits a server's connections into its limit of open files.

use crate::{ConnectionLimits, connection_limiter::ROUTER_RESERVE_COUNT};

/// File descriptors for connections from other routers, and for files and outgoing connections.
const RESERVED_FILE_COUNT: usize = ROUTER_RESERVE_COUNT + 256;

pub fn apply_file_limit(limits: &mut ConnectionLimits) {
    match rlimit::increase_nofile_limit(u64::MAX) {
        Ok(max_file_count) => cap_connection_count(limits, max_file_count),
        Err(error) => tracing::warn!(%error, "cannot raise the limit of open files"),
    }
}

/// Keeps clients from taking every file descriptor, which would stop replication.
fn cap_connection_count(limits: &mut ConnectionLimits, max_file_count: u64) {
    let max_file_count = usize::try_from(max_file_count).unwrap_or(usize::MAX);
    let max_connection_count = max_file_count - RESERVED_FILE_COUNT.min(max_file_count / 2);
    if max_connection_count < limits.max_connection_count {
        limits.max_connection_count = max_connection_count;
        tracing::warn!(
            max_file_count,
            max_connection_count,
            "the limit of open files lowers max_connection_count"
        );
    }
}
