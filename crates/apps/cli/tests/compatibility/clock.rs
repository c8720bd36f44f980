//! A wall clock that is set back, for fixtures whose links and deleted titles expire.

use std::{
    io::{BufRead, BufReader},
    process::{Child, Command, Stdio},
    time::UNIX_EPOCH,
};

const VARIABLE_NAMES: [&str; 3] = ["LD_PRELOAD", "FAKETIME", "FAKETIME_SHARED"];

pub(crate) struct EarlierClock {
    /// Owns the shared memory of libfaketime, which a killed node would otherwise leave behind.
    wrapper: Child,
    values: Vec<String>,
}

impl EarlierClock {
    /// Returns a running clock that reads the Unix time `start_s` now.
    pub(crate) fn start(start_s: i64) -> Self {
        let offset_s = start_s - UNIX_EPOCH.elapsed().unwrap().as_secs() as i64;
        let script = format!("printenv {}; read -r line", VARIABLE_NAMES.join(" "));
        let mut command = Command::new("faketime");
        command.args(["-m", "-f", &format!("{offset_s:+}"), "sh", "-c", &script]);
        command.stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut wrapper = command.spawn().expect("faketime is installed");
        let lines = BufReader::new(wrapper.stdout.take().unwrap()).lines();
        let values = lines.take(VARIABLE_NAMES.len()).map(Result::unwrap).collect();
        Self { wrapper, values }
    }

    pub(crate) fn apply_to(&self, command: &mut Command) {
        command.envs(VARIABLE_NAMES.iter().zip(&self.values));
        command.env("FAKETIME_DONT_FAKE_MONOTONIC", "1");
    }
}

impl Drop for EarlierClock {
    fn drop(&mut self) {
        // Closes the wrapper's standard input, which ends it.
        self.wrapper.wait().ok();
    }
}
