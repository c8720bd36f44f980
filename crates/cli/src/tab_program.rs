//! Hands `blindcast tab` over to the `blindcast-tab` program.
//!
//! A tab is idle for most of its life. In the smaller program it maps half as much code and has no
//! relocated data of the other commands; see `journal/volunteer-store.md`.

use std::{env, os::unix::process::CommandExt, process::Command};

/// Replaces this process with `blindcast-tab`, which keeps the process ID and the arguments.
/// Returns if that program is not beside this one.
pub(crate) fn execute_tab_program() {
    // `cargo run` rebuilds only one program, so the other may be outdated.
    if env::var_os("CARGO").is_some() {
        return;
    }
    if let Ok(program) = env::current_exe() {
        let program = program.with_file_name("blindcast-tab");
        let error = Command::new(&program).args(env::args_os().skip(1)).exec();
        tracing::debug!(?program, %error, "running the tab in this program");
    }
}
