//! The chunks that a download has received, kept on disk so that a later run continues after them.

use std::{
    fs::File,
    io::{self, BufReader, Read, Write},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use blindcast_client_core::reader::ChunkPosition;
use blindcast_format::MerkleRoot;

/// Two files: the chunks' plaintext, concatenated, and an index with each one's length and hash.
///
/// Neither is synchronized to disk. The hashes reveal what a crash has lost, and cover the revision
/// and the position, so the chunks of another download are never taken for this one's.
pub(super) struct ChunkJournal {
    root: MerkleRoot,
    data_path: PathBuf,
    data: File,
    index: File,
}

/// A chunk's length as 4 little-endian bytes, then its hash.
type IndexRecord = [u8; 4 + blake3::OUT_LEN];

impl ChunkJournal {
    pub(super) fn open(directory: &Path, root: MerkleRoot) -> io::Result<Self> {
        let open_file =
            |path: &Path| File::options().read(true).append(true).create(true).open(path);
        let data_path = directory.join("data");
        let (data, index) = (open_file(&data_path)?, open_file(&directory.join("index"))?);
        Ok(Self { root, data_path, data, index })
    }

    pub(super) fn get_data_path(&self) -> &Path {
        &self.data_path
    }

    fn create_record(&self, (track, segment): ChunkPosition, plaintext: &[u8]) -> IndexRecord {
        let mut hasher = blake3::Hasher::new_derive_key("blindcast download journal, version 1");
        hasher.update(format!("{} {} {} ", self.root, track.0, segment.0).as_bytes());
        let mut record = [0; size_of::<IndexRecord>()];
        record[..4].copy_from_slice(&(plaintext.len() as u32).to_le_bytes());
        record[4..].copy_from_slice(hasher.update(plaintext).finalize().as_bytes());
        record
    }

    /// Passes the intact chunks at the start of `positions` to `consume_chunk`, discards all later
    /// ones, and returns the number of chunks that remain in the journal.
    pub(super) fn replay_chunks(
        &mut self,
        positions: &[ChunkPosition],
        mut consume_chunk: impl FnMut(ChunkPosition, Vec<u8>) -> anyhow::Result<()>,
    ) -> anyhow::Result<usize> {
        let (mut index, data_length) = (BufReader::new(&self.index), self.data.metadata()?.len());
        let (mut count, mut offset) = (0, 0);
        let mut record = [0; size_of::<IndexRecord>()];
        while count < positions.len() && index.read_exact(&mut record).is_ok() {
            let length = u32::from_le_bytes([record[0], record[1], record[2], record[3]]);
            let mut plaintext = vec![0; u64::from(length).min(data_length - offset) as usize];
            self.data.read_exact_at(&mut plaintext, offset)?;
            if self.create_record(positions[count], &plaintext) != record {
                break;
            }
            consume_chunk(positions[count], plaintext)?;
            (count, offset) = (count + 1, offset + u64::from(length));
        }
        self.index.set_len((count * record.len()) as u64)?;
        self.data.set_len(offset)?;
        Ok(count)
    }

    pub(super) fn append_chunk(
        &mut self,
        position: ChunkPosition,
        plaintext: &[u8],
    ) -> io::Result<()> {
        self.data.write_all(plaintext)?;
        self.index.write_all(&self.create_record(position, plaintext))
    }
}

impl Drop for ChunkJournal {
    fn drop(&mut self) {
        if self.index.metadata().is_ok_and(|metadata| metadata.len() == 0) {
            let _ = std::fs::remove_file(&self.data_path);
            let _ = std::fs::remove_file(self.data_path.with_file_name("index"));
        }
    }
}

#[cfg(test)]
mod tests {
    use blindcast_format::{SegmentIndex, TrackIndex};

    use super::*;

    #[test]
    fn replays_only_intact_chunks_of_the_same_download() {
        for (root_byte, segments, data, expected) in [
            (1, [0, 1, 2], "aabbcc", "aabbcc"),
            (2, [0, 1, 2], "aabbcc", ""),
            (1, [0, 2, 3], "aabbcc", "aa"),
            (1, [0, 1, 2], "aabXcc", "aa"),
            (1, [0, 1, 2], "aabbc", "aabb"),
        ] {
            let directory = tempfile::tempdir().unwrap();
            let open = |byte| ChunkJournal::open(directory.path(), MerkleRoot([byte; 32])).unwrap();
            let to_position = |segment| (TrackIndex(0), SegmentIndex(segment));
            for (segment, chunk) in (0..).zip([b"aa", b"bb", b"cc"]) {
                open(1).append_chunk(to_position(segment), chunk).unwrap();
            }
            let mut journal = open(root_byte);
            std::fs::write(journal.get_data_path(), data).unwrap();
            let count = journal.replay_chunks(&segments.map(to_position), |_, _| Ok(())).unwrap();
            let kept = std::fs::read_to_string(journal.get_data_path()).unwrap();
            assert_eq!((count, &*kept), (expected.len() / 2, expected));
        }
    }
}
