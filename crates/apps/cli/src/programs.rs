//! Commands that run in another program beside this one.
//!
//! Routers, edges, tabs and archive nodes run in programs that link no key derivation. The simulator
//! and the benchmark are development tools, which packages omit.

use std::{env, ffi::OsString, os::unix::process::CommandExt, process::Command};

use anyhow::Context;

/// The arguments of a command that only the other program parses.
#[derive(clap::Args)]
#[command(disable_help_flag = true)]
pub(crate) struct ForwardedArguments {
    #[arg(hide = true, trailing_var_arg = true, allow_hyphen_values = true)]
    _arguments: Vec<OsString>,
}

/// Replaces this process with `program_name`, which keeps the process ID and the arguments.
pub(crate) fn execute_program(program_name: &str) -> anyhow::Result<()> {
    let path = env::current_exe()?.with_file_name(program_name);
    let error = Command::new(&path).args(env::args_os().skip(1)).exec();
    Err(error).with_context(|| {
        format!("this command needs {}, which `cargo build` builds from source", path.display())
    })
}
