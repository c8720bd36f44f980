//! The files of a store, and the packs and slices that tabs exchange.

use std::{ops::Range, sync::LazyLock};

use blindcast_format::{BLOCK_LENGTH, BlockRange, ClusterId, PackRef, Slice, encode_pack};
use blindcast_holder_core::store::{
    RecordError, SlicePlan, create_record_prefix, decode_cluster, decode_identity, decode_usage,
    encode_cluster, encode_identity, encode_usage, format_record_name, get_record_length,
    parse_record_name, verify_record,
};
use bytes::Bytes;

use crate::{
    Target,
    fixture::{describe_pack, encode_value},
};

/// The input is used as a file name and as the content of each file but a record.
pub(crate) const STORE_FILE: Target = Target {
    name: "store-file",
    check_input: check_file,
    create_seeds: || {
        let name = format_record_name(&VALID_RECORD.pack).into();
        let cluster = encode_cluster(&ClusterId([2; 16]));
        vec![name, encode_identity(&[1; 32]), cluster, encode_usage(&Default::default())]
    },
};

/// The input lists the damaged bytes of a valid record.
pub(crate) const RECORD: Target = Target {
    name: "record",
    check_input: check_damaged_record,
    create_seeds: || vec![encode_value(&vec![(9_u16, 0_u8)])],
};

/// Any bytes under their own pack ID.
pub(crate) const PACK: Target = Target {
    name: "pack",
    check_input: check_pack,
    create_seeds: || vec![encode_pack(&[vec![1; 20], vec![2; 3]]).bytes.to_vec()],
};

pub(crate) const SLICE: Target = Target {
    name: "slice",
    check_input: check_slice,
    create_seeds: || {
        let blocks = BlockRange { start: 2, end: 3 };
        vec![encode_value(&VALID_RECORD.read_slice(blocks).unwrap())]
    },
};

/// Has three blocks, the last of them short.
static VALID_RECORD: LazyLock<Record> = LazyLock::new(|| {
    Record::create(&encode_pack(&[vec![1; 2 * BLOCK_LENGTH as usize], vec![2; 9]]).bytes).unwrap()
});

struct Record {
    pack: PackRef,
    bytes: Bytes,
}

impl Record {
    fn create(pack_bytes: &Bytes) -> Result<Self, RecordError> {
        let pack = describe_pack(1, pack_bytes);
        let prefix = create_record_prefix(&pack, pack_bytes)?;
        Ok(Self { pack, bytes: [&prefix[..], pack_bytes].concat().into() })
    }

    fn read_slice(&self, blocks: BlockRange) -> Result<Slice, RecordError> {
        let plan = SlicePlan::new(self.pack, blocks)?;
        let read = |range: Range<u64>| self.bytes.slice(range.start as usize..range.end as usize);
        plan.assemble(&read(plan.get_prefix_range()), read(plan.get_payload_range()))
    }
}

fn check_file(input: &[u8]) -> bool {
    let name = String::from_utf8_lossy(input);
    let pack = parse_record_name(&name).inspect(|pack| {
        assert_eq!(format_record_name(pack), name);
        assert!(get_record_length(pack) > pack.length.into());
        let plan = SlicePlan::new(*pack, pack.get_all_blocks()).unwrap();
        assert_eq!(plan.get_payload_range().end, get_record_length(pack));
    });
    let cluster = decode_cluster(input).inspect(|id| assert_eq!(encode_cluster(id), input));
    let has_value = decode_identity(input).is_ok() || decode_usage(input).is_ok();
    pack.is_some() || cluster.is_ok() || has_value
}

/// Damage is detected, and no read returns it.
fn check_damaged_record(input: &[u8]) -> bool {
    let Ok(flips) = postcard::from_bytes::<Vec<(u16, u8)>>(input) else { return false };
    let mut bytes = VALID_RECORD.bytes.to_vec();
    for (offset, mask) in flips {
        bytes[usize::from(offset) % VALID_RECORD.bytes.len()] ^= mask;
    }
    let record = Record { pack: VALID_RECORD.pack, bytes: bytes.into() };
    let is_intact = verify_record(&record.pack, &record.bytes).is_ok();
    assert_eq!(is_intact, record.bytes == VALID_RECORD.bytes);
    for blocks in record.pack.get_all_blocks().split(1) {
        if let Ok(slice) = record.read_slice(blocks) {
            assert_eq!(slice, VALID_RECORD.read_slice(blocks).unwrap());
        }
    }
    is_intact
}

fn check_pack(input: &[u8]) -> bool {
    let Ok(record) = Record::create(&input.to_vec().into()) else { return false };
    verify_record(&record.pack, &record.bytes).unwrap();
    let slice = record.read_slice(record.pack.get_all_blocks()).unwrap();
    assert_eq!(slice.payload.as_bytes().unwrap(), input);
    true
}

/// A slice that verifies has the pack's bytes.
fn check_slice(input: &[u8]) -> bool {
    let Ok(slice) = postcard::from_bytes::<Slice>(input) else { return false };
    let Ok(slice) = slice.verify(&VALID_RECORD.pack) else { return false };
    let expected = VALID_RECORD.read_slice(slice.get_blocks()).unwrap();
    assert_eq!(slice.get_payload(), &expected.payload);
    true
}
