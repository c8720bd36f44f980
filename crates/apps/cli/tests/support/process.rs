//! Child processes and polling.

use std::{
    process::{Child, Command, Stdio},
    time::{Duration, Instant},
};

use rustix::process::{Pid, Signal, kill_process};

/// Generous, because a timeout only ends a test that has already failed.
const TIMEOUT: Duration = Duration::from_secs(120);

/// Returns a command for the binary that the developer's own settings do not affect.
pub(crate) fn create_command() -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_blindcast"));
    for (name, _) in std::env::vars_os() {
        if name.to_string_lossy().starts_with("BLINDCAST_") {
            command.env_remove(name);
        }
    }
    command.stdin(Stdio::null());
    command
}

#[track_caller]
pub(crate) fn wait_until(description: &str, mut is_done: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !is_done() {
        assert!(
            Instant::now() < deadline,
            "timed out after {TIMEOUT:?} waiting until {description}"
        );
        std::thread::sleep(Duration::from_millis(50));
    }
}

/// Sends SIGTERM on drop and waits for the exit.
pub(crate) struct ChildGuard(pub(crate) Child);

impl Drop for ChildGuard {
    fn drop(&mut self) {
        if let Ok(None) = self.0.try_wait() {
            for signal in [Signal::TERM, Signal::CONT] {
                let _ = kill_process(Pid::from_child(&self.0), signal);
            }
            let _ = self.0.wait();
        }
    }
}
