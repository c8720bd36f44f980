//! One machine's history: a file of JSON lines to which all of its processes append.
//!
//! Each line is one `write` call on a descriptor in append mode, so lines do not interleave, and a
//! line survives the SIGKILL of its writer.

use std::{
    fs::File,
    io::{BufRead, BufReader, Write},
    path::Path,
    sync::Arc,
};

use anyhow::Context;
use blindcast_native::get_time;
use blindcast_protocol::Timestamp;
use blindcast_testkit::{Event, EventKind, Scenario};
use serde::{Deserialize, Serialize};

use crate::{process_name::ProcessName, topology::Topology, usage::UsageSample};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Entry {
    pub(crate) time: Timestamp,
    pub(crate) kind: EntryKind,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum EntryKind {
    /// The first entry, and the first after each resumption.
    RunStarted(Box<RunHeader>),
    Event(EventKind),
    /// A tab is registered and measured, or all viewers of a host have their titles open.
    ProcessReady(ProcessName),
    /// A client process has completed its work.
    ProcessFinished(ProcessName),
    /// A process ended although the plan did not stop it.
    ProcessFailed {
        description: String,
    },
    /// The process saved a revision and wrote it to the run's directory.
    TitleSaved(ProcessName),
    /// The final read of one saved revision ended.
    TitleVerified,
    LeadershipChanged {
        router: usize,
        is_leader: bool,
    },
    /// For diagnosis only: no figure of the report depends on it.
    RouterStatus {
        router: usize,
        status: serde_json::Value,
    },
    RouterFaultStarted {
        fault: usize,
        router: usize,
    },
    Usage(Box<UsageSample>),
    /// The machine observed its nodes until the end of the run.
    RunFinished,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct RunHeader {
    pub(crate) scenario: Scenario,
    pub(crate) topology: Topology,
    pub(crate) machine: usize,
}

#[derive(Clone)]
pub(crate) struct HistoryWriter(Arc<File>);

impl HistoryWriter {
    pub(crate) fn open(path: &Path) -> anyhow::Result<Self> {
        let file = File::options().create(true).append(true).open(path);
        let file = file.with_context(|| format!("cannot open history {}", path.display()))?;
        Ok(Self(Arc::new(file)))
    }

    /// Panics on a write error, because a report from an incomplete history would be wrong.
    pub(crate) fn append_at(&self, time: Timestamp, kind: EntryKind) {
        let mut line = serde_json::to_vec(&Entry { time, kind }).expect("entries have an encoding");
        line.push(b'\n');
        (&*self.0).write_all(&line).expect("cannot append to the history");
    }

    pub(crate) fn append(&self, kind: EntryKind) {
        self.append_at(get_time(), kind);
    }

    pub(crate) fn record(&self, kind: EventKind) {
        self.append(EntryKind::Event(kind));
    }

    pub(crate) fn record_event(&self, event: Event) {
        self.append_at(event.time, EntryKind::Event(event.kind));
    }

    /// Ends a line that a power failure interrupted.
    pub(crate) fn terminate_line(&self) -> anyhow::Result<()> {
        Ok((&*self.0).write_all(b"\n")?)
    }
}

pub(crate) struct HistoryReader {
    reader: BufReader<File>,
    line: Vec<u8>,
    /// Lines that a power failure or a truncated copy damaged.
    pub(crate) invalid_line_count: usize,
}

impl HistoryReader {
    pub(crate) fn open(path: &Path) -> anyhow::Result<Self> {
        let file =
            File::open(path).with_context(|| format!("cannot open history {}", path.display()))?;
        Ok(Self { reader: BufReader::new(file), line: Vec::new(), invalid_line_count: 0 })
    }

    /// Returns the entries that were completed since the previous call.
    pub(crate) fn read_new_entries(&mut self) -> anyhow::Result<Vec<Entry>> {
        let mut entries = Vec::new();
        while self.reader.read_until(b'\n', &mut self.line)? > 0 && self.line.ends_with(b"\n") {
            match serde_json::from_slice(&self.line) {
                Ok(entry) => entries.push(entry),
                Err(_) => self.invalid_line_count += usize::from(self.line.len() > 1),
            }
            self.line.clear();
        }
        Ok(entries)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn waits_for_incomplete_line_and_skips_damaged_one() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let writer = HistoryWriter::open(file.path()).unwrap();
        let mut reader = HistoryReader::open(file.path()).unwrap();
        (&*writer.0).write_all(br#"{"time":7,"kind":"#).unwrap();
        assert!(reader.read_new_entries().unwrap().is_empty());
        (&*writer.0).write_all(b"\"RunFinished\"}\n{\"time\":8,").unwrap();
        writer.terminate_line().unwrap();
        writer.append_at(Timestamp(9), EntryKind::RunFinished);
        let entries = reader.read_new_entries().unwrap();
        assert_eq!(entries.iter().map(|entry| entry.time.0).collect::<Vec<_>>(), [7, 9]);
        assert_eq!(reader.invalid_line_count, 1);
    }
}
