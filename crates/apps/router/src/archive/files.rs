//! The files that an archive node stores: a backup or a log segment, and then a checksum.

use std::{
    io::{self, BufRead, Write},
    sync::Arc,
};

use anyhow::{Context, ensure};
use blindcast_protocol::archive::CHECKSUM_LENGTH;

use crate::{
    raft::state_machine::apply_entries,
    raft_types::Entry,
    store::{
        backup::{read_backup, read_frames, write_backup, write_frames},
        snapshot::SnapshotFile,
        tables::CatalogVersion,
    },
};

/// A segment has the frames of a backup, with one log entry in each.
const SEGMENT_HEADER: &str = "blindcast catalog log v1\n";

pub(crate) enum FileContent {
    Snapshot(Arc<CatalogVersion>),
    Segment(Vec<Entry>),
}

impl FileContent {
    /// Blocks.
    pub(crate) fn write_file(&self, output: impl Write) -> anyhow::Result<()> {
        let mut writer = HashingWriter { output, hasher: blake3::Hasher::new() };
        match self {
            Self::Snapshot(version) => write_backup(version, &mut writer)?,
            Self::Segment(entries) => write_frames(SEGMENT_HEADER, &mut writer, |write_frame| {
                entries.iter().try_for_each(|entry| write_frame(&postcard::to_vec(entry)?))
            })?,
        }
        writer.output.write_all(writer.hasher.finalize().as_bytes())?;
        Ok(writer.flush()?)
    }
}

/// Fills `file` from a snapshot and the segments that follow it in `input`. Blocks.
pub(crate) fn replay_files(mut input: impl BufRead, file: &mut SnapshotFile) -> anyhow::Result<()> {
    // The frames have hashes of their own.
    let mut checksum = [0; CHECKSUM_LENGTH];
    read_backup(&mut input, |batch| file.append(&batch))?;
    input.read_exact(&mut checksum)?;
    let mut index = file.finish()?.last_applied.context("the snapshot is empty")?.index;
    while !input.fill_buf()?.is_empty() {
        let mut entries = Vec::new();
        read_frames(SEGMENT_HEADER, &mut input, |entry: Entry| {
            index += 1;
            ensure!(entry.log_id.index == index, "log entry {index} is missing");
            entries.push(entry);
            Ok(())
        })?;
        input.read_exact(&mut checksum)?;
        file.write(|tables| apply_entries(tables, entries, &mut Vec::new()))?;
    }
    Ok(())
}

struct HashingWriter<W> {
    output: W,
    hasher: blake3::Hasher,
}

impl<W: Write> Write for HashingWriter<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let length = self.output.write(bytes)?;
        self.hasher.update(&bytes[..length]);
        Ok(length)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.output.flush()
    }
}
