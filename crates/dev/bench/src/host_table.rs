//! The link of each host by its UDP address, in a file that all processes of a machine search.
//!
//! A copy in each of thousands of processes would add to the memory that the report measures.

use std::{
    fs::{self, File},
    net::{SocketAddr, SocketAddrV4},
    os::unix::fs::FileExt,
    path::Path,
};

use blindcast_testkit::network::AccessLink;

/// Bytes of one padded entry.
const RECORD_LENGTH: usize = 96;

/// Port 0 stands for every port of its IP address.
pub(crate) type HostEntry = (SocketAddrV4, AccessLink);

pub(crate) fn write_host_table(path: &Path, mut entries: Vec<HostEntry>) -> anyhow::Result<()> {
    entries.sort_by_key(|(address, _)| *address);
    let mut bytes = vec![0; entries.len() * RECORD_LENGTH];
    for (entry, record) in entries.iter().zip(bytes.chunks_mut(RECORD_LENGTH)) {
        postcard::to_slice(entry, record)?;
    }
    Ok(fs::write(path, bytes)?)
}

pub(crate) struct HostTable {
    file: File,
    entry_count: u64,
}

impl HostTable {
    pub(crate) fn open(path: &Path) -> anyhow::Result<Self> {
        let file = File::open(path)?;
        Ok(Self { entry_count: file.metadata()?.len() / RECORD_LENGTH as u64, file })
    }

    pub(crate) fn find_link(&self, address: SocketAddr) -> Option<AccessLink> {
        let SocketAddr::V4(address) = address else { return None };
        let (mut start, mut end, mut preceding) = (0, self.entry_count, None);
        while start < end {
            let middle = start.midpoint(end);
            match self.read_entry(middle) {
                entry if entry.0 <= address => (start, preceding) = (middle + 1, Some(entry)),
                _ => end = middle,
            }
        }
        let (other, link) = preceding?;
        (other == address || other == SocketAddrV4::new(*address.ip(), 0)).then_some(link)
    }

    fn read_entry(&self, index: u64) -> HostEntry {
        let mut record = [0; RECORD_LENGTH];
        let result = self.file.read_exact_at(&mut record, index * RECORD_LENGTH as u64);
        result.expect("cannot read the host table");
        postcard::from_bytes(&record).expect("the coordinator wrote valid entries")
    }
}
