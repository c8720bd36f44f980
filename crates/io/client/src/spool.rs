//! A spool of unlinked temporary files, so that packs in flight occupy no process memory.

use std::{fs::File, io, ops::Range, os::unix::fs::FileExt};

use blindcast_client_core::owner::{Spool, SpooledBytes};
use bytes::Bytes;

/// Stores each pack in the directory for temporary files.
pub struct FileSpool;

struct SpooledFile {
    file: File,
    length: u32,
}

impl Spool for FileSpool {
    fn allocate(&self, length: u32) -> io::Result<Box<dyn SpooledBytes>> {
        Ok(Box::new(SpooledFile { file: tempfile::tempfile()?, length }))
    }
}

impl SpooledBytes for SpooledFile {
    fn get_length(&self) -> u32 {
        self.length
    }

    fn write(&mut self, offset: u32, bytes: &[u8]) -> io::Result<()> {
        self.file.write_all_at(bytes, offset.into())
    }

    fn read(&self, range: Range<u32>) -> io::Result<Bytes> {
        let mut buffer = vec![0; range.len()];
        self.file.read_exact_at(&mut buffer, range.start.into())?;
        Ok(buffer.into())
    }
}
