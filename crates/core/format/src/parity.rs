//! Systematic parity, encoded one row at a time. See [`ParityCode`] for the code.

use crate::{EncodedPack, PackBuilder, ParityCode, field, get_pack_header_length};

pub(crate) const SHARD_OFFSET: u32 = get_pack_header_length(1);

/// Accumulates one parity pack. The encoders of a stripe are independent of each other.
pub struct ParityEncoder {
    code: ParityCode,
    parity_index: usize,
    builder: PackBuilder,
}

impl ParityEncoder {
    /// `pack_length` is the result of [`crate::get_parity_pack_length`] for the stripe.
    pub fn new(code: ParityCode, parity_index: usize, pack_length: u32) -> Self {
        Self {
            code,
            parity_index,
            builder: PackBuilder::new([pack_length - SHARD_OFFSET].into_iter()),
        }
    }

    /// Adds the data pack of `row`. Each row is added once, in any order.
    pub fn add_row(&mut self, row: usize, pack_bytes: &[u8]) {
        self.add_row_part(row, 0, pack_bytes);
    }

    /// Adds the bytes of a data pack that start at `offset`, which is a multiple of 64.
    pub fn add_row_part(&mut self, row: usize, offset: usize, bytes: &[u8]) {
        let coefficient = self.code.get_coefficient(self.code.data_count + self.parity_index, row);
        field::add_product(&mut self.builder.get_chunk_mut(0)[offset..], coefficient, bytes);
    }

    pub fn finish(self) -> EncodedPack {
        self.builder.finish()
    }
}
