//! A spool of unlinked temporary files, so that packs in flight occupy no process memory.

use std::{
    fs::File,
    io::{self, Write},
    ops::Range,
    os::unix::fs::FileExt,
};

use blindcast_owner::{Spool, SpooledBytes};
use bytes::Bytes;

/// Stores each pack in the directory for temporary files.
pub struct FileSpool;

struct SpooledFile(File);

impl Spool for FileSpool {
    fn store(&self, bytes: Bytes) -> io::Result<Box<dyn SpooledBytes>> {
        let mut file = tempfile::tempfile()?;
        file.write_all(&bytes)?;
        Ok(Box::new(SpooledFile(file)))
    }
}

impl SpooledBytes for SpooledFile {
    fn read(&self, range: Range<u32>) -> io::Result<Bytes> {
        let mut buffer = vec![0; range.len()];
        self.0.read_exact_at(&mut buffer, range.start.into())?;
        Ok(buffer.into())
    }
}
