//! A pack record: preamble, the pack's hash tree, then the pack.
//!
//! The record's name holds the [`PackRef`], so a listing is an inventory. The pack ID in the name
//! authenticates every other byte of the record.

use std::ops::Range;

use blindcast_format::{
    BlockRange, PackError, PackRef, PackSerial, PackTree, Payload, Slice, SliceError,
    VerifiedSlice, verify_pack,
};
use bytes::Bytes;

use crate::store::preamble::{FormatError, PREAMBLE_LENGTH, Tag, encode_preamble, strip_preamble};

const RECORD_TAG: Tag = *b"BCPACK";
const RECORD_SUFFIX: &str = ".pack";

#[derive(Debug, thiserror::Error)]
pub enum RecordError {
    #[error(transparent)]
    Format(#[from] FormatError),
    #[error(transparent)]
    Pack(#[from] PackError),
    #[error(transparent)]
    Slice(#[from] SliceError),
    #[error("the stored hash tree differs from the pack's")]
    TreeMismatch,
}

/// Returns `SERIAL-ID-LENGTH.pack`.
pub fn format_record_name(pack: &PackRef) -> String {
    format!("{}-{}-{}{RECORD_SUFFIX}", pack.serial.0, pack.id, pack.length)
}

/// Inverts [`format_record_name`]. Returns `None` for any other name.
pub fn parse_record_name(name: &str) -> Option<PackRef> {
    let mut fields = name.strip_suffix(RECORD_SUFFIX)?.split('-');
    let pack = PackRef {
        serial: PackSerial(fields.next()?.parse().ok()?),
        id: fields.next()?.parse().ok()?,
        length: fields.next()?.parse().ok()?,
    };
    (pack.length > 0 && format_record_name(&pack) == name).then_some(pack)
}

fn get_prefix_length(pack: &PackRef) -> u64 {
    (PREAMBLE_LENGTH + PackTree::get_encoded_length(pack.length)) as u64
}

pub fn get_record_length(pack: &PackRef) -> u64 {
    get_prefix_length(pack) + u64::from(pack.length)
}

/// Recomputes the pack ID and every chunk ID, and returns the bytes that precede `pack_bytes` in
/// the record.
pub fn create_record_prefix(pack: &PackRef, pack_bytes: &Bytes) -> Result<Vec<u8>, RecordError> {
    verify_pack(pack, &Payload::Bytes(pack_bytes.clone()))?;
    let mut prefix = encode_preamble(&RECORD_TAG);
    prefix.extend_from_slice(PackTree::build(pack_bytes).as_bytes());
    Ok(prefix)
}

/// Returns a record from which the blocks of `slices` are readable. Its other blocks are zero.
pub fn create_partial_record(pack: &PackRef, slices: &[VerifiedSlice]) -> Vec<u8> {
    let mut record = encode_preamble(&RECORD_TAG);
    record.extend_from_slice(PackTree::from_slices(pack, slices).as_bytes());
    let prefix_length = record.len();
    record.resize(prefix_length + pack.length as usize, 0);
    for slice in slices {
        let Some(bytes) = slice.get_payload().as_bytes() else { continue };
        let offset = prefix_length + slice.get_blocks().to_byte_range(pack.length).start as usize;
        record[offset..][..bytes.len()].copy_from_slice(bytes);
    }
    record
}

/// Checks every byte of a whole record.
pub fn verify_record(pack: &PackRef, record: &Bytes) -> Result<(), RecordError> {
    strip_preamble(&RECORD_TAG, record, get_record_length(pack))?;
    if !record.starts_with(&recompute_record_prefix(pack, record)?) {
        return Err(RecordError::TreeMismatch);
    }
    Ok(())
}

/// Returns the offsets of the pack in its record.
pub fn get_pack_range(pack: &PackRef) -> Range<u64> {
    get_prefix_length(pack)..get_record_length(pack)
}

/// Returns the prefix that `record` should have. It fails only if the pack itself is damaged.
pub fn recompute_record_prefix(pack: &PackRef, record: &Bytes) -> Result<Vec<u8>, RecordError> {
    create_record_prefix(pack, &record.slice(record.len().min(get_prefix_length(pack) as usize)..))
}

/// The two byte ranges of a record from which a slice is assembled.
#[derive(Clone, Copy, Debug)]
pub struct SlicePlan {
    pack: PackRef,
    blocks: BlockRange,
}

impl SlicePlan {
    pub fn new(pack: PackRef, blocks: BlockRange) -> Result<Self, RecordError> {
        let pack_blocks = pack.get_all_blocks();
        if !pack_blocks.contains(blocks) {
            return Err(SliceError::OutOfRange { blocks, pack_blocks }.into());
        }
        Ok(Self { pack, blocks })
    }

    pub fn get_prefix_range(&self) -> Range<u64> {
        0..get_prefix_length(&self.pack)
    }

    pub fn get_payload_range(&self) -> Range<u64> {
        let offset = get_prefix_length(&self.pack);
        let range = self.blocks.to_byte_range(self.pack.length);
        offset + u64::from(range.start)..offset + u64::from(range.end)
    }

    /// Builds the slice from the content of both ranges. An error means that the record is damaged.
    ///
    /// The slice is verified, because routers exclude a tab that sends corrupt blocks.
    pub fn assemble(&self, prefix: &[u8], payload: Bytes) -> Result<Slice, RecordError> {
        let tree_bytes = strip_preamble(&RECORD_TAG, prefix, get_prefix_length(&self.pack))?;
        let tree = PackTree::from_bytes(tree_bytes).ok_or(RecordError::TreeMismatch)?;
        let slice = tree.create_slice(self.blocks, Payload::Bytes(payload));
        Ok(slice.verify(&self.pack)?.into_slice())
    }
}

#[cfg(test)]
mod tests {
    use blindcast_format::{PackId, encode_pack};
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    fn create_record() -> (PackRef, Bytes) {
        let encoded = encode_pack(&[vec![1; 40_000], vec![2; 30_000]]);
        let length = encoded.bytes.len() as u32;
        let pack = PackRef { serial: PackSerial(9), id: encoded.id, length };
        let prefix = create_record_prefix(&pack, &encoded.bytes).unwrap();
        (pack, [&prefix[..], &encoded.bytes].concat().into())
    }

    fn read_slice(pack: PackRef, record: &Bytes, blocks: BlockRange) -> Result<Slice, RecordError> {
        let plan = SlicePlan::new(pack, blocks)?;
        let read = |range: Range<u64>| record.slice(range.start as usize..range.end as usize);
        plan.assemble(&read(plan.get_prefix_range()), read(plan.get_payload_range()))
    }

    #[test]
    fn parses_only_canonical_names() {
        let (pack, _) = create_record();
        let name = format_record_name(&pack);
        assert_eq!(parse_record_name(&name), Some(pack));
        let empty = format_record_name(&PackRef { length: 0, ..pack });
        for other in [format!("0{name}"), format!("{name}#1"), name.to_uppercase(), empty] {
            assert_eq!(parse_record_name(&other), None, "{other}");
        }
    }

    #[test]
    fn reads_every_block_and_refuses_others() {
        let (pack, record) = create_record();
        verify_record(&pack, &record).unwrap();
        for blocks in pack.get_all_blocks().split(1) {
            read_slice(pack, &record, blocks).unwrap().verify(&pack).unwrap();
        }
        assert!(SlicePlan::new(pack, BlockRange { start: 4, end: 6 }).is_err());
    }

    #[test]
    fn partial_record_serves_exactly_the_ranges_of_its_blocks() {
        let (pack, record) = create_record();
        let block_count = pack.get_all_blocks().end;
        for mask in 1..1 << block_count {
            let is_present =
                |blocks: &BlockRange| blocks.iter().all(|block| mask >> block & 1 == 1);
            let slices: Vec<_> = (pack.get_all_blocks().split(1).filter(is_present))
                .map(|blocks| read_slice(pack, &record, blocks).unwrap().verify(&pack).unwrap())
                .collect();
            let partial = create_partial_record(&pack, &slices).into();
            for start in 0..block_count {
                for blocks in (start + 1..=block_count).map(|end| BlockRange { start, end }) {
                    let is_readable = read_slice(pack, &partial, blocks).is_ok();
                    assert_eq!(is_readable, is_present(&blocks), "{blocks:?} of {mask:b}");
                }
            }
        }
    }

    #[test]
    fn rejects_pack_with_wrong_chunk_id() {
        let mut bytes = encode_pack(&[vec![1; 100]]).bytes.to_vec();
        *bytes.last_mut().unwrap() ^= 1;
        let id = PackId(blake3::hash(&bytes).into());
        let pack = PackRef { serial: PackSerial(1), id, length: bytes.len() as u32 };
        assert!(matches!(create_record_prefix(&pack, &bytes.into()), Err(RecordError::Pack(_))));
    }

    #[test]
    fn detects_damage_and_never_serves_it() {
        let (pack, record) = create_record();
        let mut rng = StdRng::seed_from_u64(1);
        let random_offsets: Vec<_> = (0..200).map(|_| rng.random_range(0..record.len())).collect();
        for offset in (0..get_prefix_length(&pack) as usize).chain(random_offsets) {
            assert!(verify_record(&pack, &record.slice(..offset)).is_err(), "length {offset}");
            let mut damaged = record.to_vec();
            damaged[offset] ^= rng.random_range(1..=u8::MAX);
            let damaged = Bytes::from(damaged);
            assert!(verify_record(&pack, &damaged).is_err(), "offset {offset}");
            for blocks in pack.get_all_blocks().split(2) {
                if let Ok(slice) = read_slice(pack, &damaged, blocks) {
                    assert_eq!(slice, read_slice(pack, &record, blocks).unwrap());
                }
            }
        }
    }
}
