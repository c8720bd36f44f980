//! Payloads that have a length and an identity but no bytes, so that a catalog of any size fits in memory.

use std::{ops::Range, sync::Arc};

use blindcast_format::{BlockRange, PackId, PackRef, Payload, Slice, VirtualPayload};

/// Stands for `bytes` of the pack whose ID starts with `origin`.
#[derive(Debug)]
struct ModeledPayload {
    origin: u64,
    bytes: Range<u32>,
}

/// Returns the stand-in for `bytes` of the pack `pack_id`.
pub fn model_payload(pack_id: &PackId, bytes: Range<u32>) -> Payload {
    let origin = pack_id.0.first_chunk().expect("a pack ID is longer than 8 bytes");
    Payload::Virtual(Arc::new(ModeledPayload { origin: u64::from_le_bytes(*origin), bytes }))
}

pub fn model_slice(pack: &PackRef, blocks: BlockRange) -> Slice {
    Slice {
        blocks,
        proof: Vec::new(),
        payload: model_payload(&pack.id, blocks.to_byte_range(pack.length)),
    }
}

impl VirtualPayload for ModeledPayload {
    fn get_length(&self) -> usize {
        self.bytes.len()
    }

    fn get_identity(&self) -> u128 {
        u128::from(self.bytes.start) << 96
            | (self.bytes.len() as u128) << 64
            | u128::from(self.origin)
    }

    fn select_range(&self, range: Range<usize>) -> Payload {
        let bytes = self.bytes.start + range.start as u32..self.bytes.start + range.end as u32;
        Payload::Virtual(Arc::new(Self { origin: self.origin, bytes }))
    }

    fn read_pack(&self, pack_id: &PackId, bytes: Range<u32>) -> Payload {
        model_payload(pack_id, bytes)
    }
}

#[cfg(test)]
mod tests {
    use blindcast_format::{
        BLOCK_LENGTH, PackSerial, Reconstruction, Stripe, assemble_pack, get_parity_pack_length,
        verify_pack,
    };

    use super::*;

    fn create_pack(number: u8, length: u32) -> PackRef {
        PackRef { serial: PackSerial(number.into()), id: PackId([number; 32]), length }
    }

    #[test]
    fn only_the_right_pack_and_range_are_verified() {
        let [pack, other] = [1, 2].map(|number| create_pack(number, 2 * BLOCK_LENGTH));
        let slice = model_slice(&pack, BlockRange { start: 0, end: 1 });
        assert!(serde_json::to_vec(&slice).is_err(), "a peer must be unable to send it");
        assert!(slice.clone().verify(&pack).is_ok() && slice.clone().verify(&other).is_err());
        assert!(Slice { blocks: BlockRange { start: 1, end: 2 }, ..slice }.verify(&pack).is_err());
        let payload = model_payload(&pack.id, 0..pack.length);
        assert!(verify_pack(&pack, &payload).is_ok() && verify_pack(&other, &payload).is_err());
    }

    #[test]
    fn reconstructs_modeled_payloads() {
        let data = vec![create_pack(0, 500), create_pack(1, 700)];
        let stripe = Stripe {
            data,
            parity: vec![create_pack(2, get_parity_pack_length([500, 700].into_iter()))],
        };
        let payloads =
            Vec::from_iter(stripe.list_packs().map(|pack| model_payload(&pack.id, 0..pack.length)));
        let mut reconstruction =
            Reconstruction::new(&stripe, &[PackSerial(1)], stripe.get_shard_blocks()).unwrap();
        for row in [0, 2] {
            reconstruction.add_row(row, &payloads[row]).unwrap();
        }
        let part = reconstruction.finish().unwrap()[0].get_content().clone();
        assert_eq!(assemble_pack(&stripe.data[1], &[part]).as_ref(), Ok(&payloads[1]));
    }
}
