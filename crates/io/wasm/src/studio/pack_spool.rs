//! Keeps the packs in flight in one OPFS file, so that they take no memory.

use std::{
    io,
    ops::Range,
    sync::{Arc, Mutex, MutexGuard},
};

use blindcast_client_core::owner::{Spool, SpooledBytes};
use bytes::Bytes;

use super::environment::WritableFile;

#[derive(Clone)]
pub(super) struct PackSpool {
    file: WritableFile,
    /// The allocated byte ranges, in order.
    extents: Arc<Mutex<Vec<Range<u64>>>>,
}

struct Allocation {
    spool: PackSpool,
    extent: Range<u64>,
}

impl PackSpool {
    pub(super) fn create(file: WritableFile) -> Arc<dyn Spool> {
        Arc::new(Self { file, extents: Arc::default() })
    }

    fn lock_extents(&self) -> MutexGuard<'_, Vec<Range<u64>>> {
        self.extents.lock().expect("no holder of the lock panics")
    }
}

impl Spool for PackSpool {
    /// Takes the first gap that fits.
    fn allocate(&self, length: u32) -> io::Result<Box<dyn SpooledBytes>> {
        let mut extents = self.lock_extents();
        let (mut index, mut extent) = (0, 0..u64::from(length));
        while let Some(other) = extents.get(index).filter(|other| other.start < extent.end) {
            (index, extent) = (index + 1, other.end..other.end + u64::from(length));
        }
        extents.insert(index, extent.clone());
        Ok(Box::new(Allocation { spool: self.clone(), extent }))
    }
}

impl SpooledBytes for Allocation {
    fn get_length(&self) -> u32 {
        (self.extent.end - self.extent.start) as u32
    }

    fn write(&mut self, offset: u32, bytes: &[u8]) -> io::Result<()> {
        self.spool.file.write_all_at(bytes, self.extent.start + u64::from(offset))
    }

    fn read(&self, range: Range<u32>) -> io::Result<Bytes> {
        let mut buffer = vec![0; range.len()];
        self.spool.file.read_exact_at(&mut buffer, self.extent.start + u64::from(range.start))?;
        Ok(buffer.into())
    }
}

impl Drop for Allocation {
    fn drop(&mut self) {
        self.spool.lock_extents().retain(|extent| *extent != self.extent);
    }
}
