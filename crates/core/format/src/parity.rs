//! Systematic parity, encoded and decoded one row at a time. See [`ParityCode`] for the code.
//!
//! Encoding and reconstruction hold at most one buffer per parity row in memory.

use crate::{
    EncodedPack, PackBuilder, PackError, PackRef, PackSerial, ParityCode, Payload, Stripe, Term,
    encode_pack, field, get_pack_header_length, verify_pack,
};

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

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReconstructionError {
    #[error("the stripe is malformed or does not contain {0:?}")]
    InvalidStripe(PackSerial),
    #[error("{0:?} is not a pending input of the reconstruction, or has another length")]
    UnexpectedInput(PackSerial),
    #[error("the packs that were added do not determine the target")]
    Incomplete,
    #[error("reconstructed pack is invalid: {0}")]
    InvalidResult(#[from] PackError),
}

/// Reconstruction of one pack from other packs of its stripe, which need not be chosen in advance.
pub struct Reconstruction {
    code: ParityCode,
    target_row: usize,
    shard_length: usize,
    packs: Vec<PackRef>,
    is_added: Vec<bool>,
    /// For each parity row, the sum of its shard and the added data rows' terms. Once the shard is
    /// added, it equals the sum of the missing rows' terms. Empty until a term has real bytes.
    syndromes: Vec<Vec<u8>>,
}

impl Reconstruction {
    pub fn new(stripe: &Stripe, target: PackSerial) -> Result<Self, ReconstructionError> {
        let packs: Vec<_> = stripe.list_packs().copied().collect();
        let serials: std::collections::BTreeSet<_> = packs.iter().map(|pack| pack.serial).collect();
        let is_valid = stripe.is_well_formed() && serials.len() == packs.len();
        let target_row = (packs.iter().position(|pack| pack.serial == target && is_valid))
            .ok_or(ReconstructionError::InvalidStripe(target))?;
        Ok(Self {
            code: ParityCode { data_count: stripe.data.len(), parity_count: stripe.parity.len() },
            target_row,
            shard_length: stripe.get_shard_length() as usize,
            is_added: vec![false; packs.len()],
            packs,
            syndromes: vec![Vec::new(); stripe.parity.len()],
        })
    }

    /// Returns the rows that have yet to be added, of those that `is_available` accepts, or `None`
    /// if they do not suffice. It selects the target's local group alone where possible.
    pub fn list_required_rows(&self, is_available: impl Fn(usize) -> bool) -> Option<Vec<usize>> {
        let is_known =
            |row: usize| row != self.target_row && (self.is_added[row] || is_available(row));
        let weights = self.code.solve(self.target_row, is_known)?;
        let parity_rows = weights.iter().map(|(row, _)| *row);
        let is_input = |column: &usize| {
            let mut rows = parity_rows.clone().chain([self.target_row]);
            is_known(*column) && rows.any(|row| self.code.get_coefficient(row, *column) != 0)
        };
        let rows = (0..self.code.data_count).filter(is_input).chain(parity_rows.clone());
        Some(rows.filter(|row| !self.is_added[*row]).collect())
    }

    /// Returns the target as a sum of the rows that `is_available` accepts, or `None` if they do
    /// not suffice. It selects the target's local group alone where possible.
    pub fn list_terms(&self, is_available: impl Fn(usize) -> bool) -> Option<Vec<Term>> {
        let is_known = |row: usize| row != self.target_row && is_available(row);
        let weights = self.code.solve(self.target_row, is_known)?;
        let compute_factor = |column| {
            let rows = weights.iter().copied().chain([(self.target_row, 1)]);
            rows.fold(0, |sum, (row, weight)| {
                sum ^ field::multiply(weight, self.code.get_coefficient(row, column))
            })
        };
        let columns = (0..self.code.data_count).filter(|column| is_known(*column));
        let factors = columns.map(|column| (column, compute_factor(column)));
        let create_term = |(row, factor): (usize, u16)| Term {
            pack: self.packs[row],
            factor,
            is_parity: row >= self.code.data_count,
        };
        let terms = factors.chain(weights.iter().copied()).map(create_term);
        Some(terms.filter(|term| term.factor != 0).collect())
    }

    /// Adds the whole content of another pack of the stripe, in any order.
    pub fn add_pack(
        &mut self,
        serial: PackSerial,
        payload: &Payload,
    ) -> Result<(), ReconstructionError> {
        let is_match =
            |pack: &PackRef| pack.serial == serial && pack.length as usize == payload.len();
        let row = (self.packs.iter().position(is_match))
            .filter(|row| *row != self.target_row && !self.is_added[*row])
            .ok_or(ReconstructionError::UnexpectedInput(serial))?;
        self.is_added[row] = true;
        let Some(bytes) = payload.as_bytes() else { return Ok(()) };
        for (parity_row, syndrome) in (self.code.data_count..).zip(&mut self.syndromes) {
            let (factor, input) = if row < self.code.data_count {
                (self.code.get_coefficient(parity_row, row), &bytes[..])
            } else {
                (u16::from(row == parity_row), &bytes[SHARD_OFFSET as usize..])
            };
            if factor != 0 {
                syndrome.resize(self.shard_length, 0);
                field::add_product(syndrome, factor, input);
            }
        }
        Ok(())
    }

    /// Returns the pack, verified against its ID and its chunk IDs.
    pub fn finish(mut self) -> Result<Payload, ReconstructionError> {
        let (target, data_count) = (self.packs[self.target_row], self.code.data_count);
        let weights = self.code.solve(self.target_row, |row| self.is_added[row]);
        let weights = weights.ok_or(ReconstructionError::Incomplete)?;
        let target_parity_index = self.target_row.checked_sub(data_count);
        let mut sum = Vec::new();
        if self.syndromes.iter().any(|syndrome| !syndrome.is_empty()) {
            if let Some(index) = target_parity_index {
                sum = std::mem::take(&mut self.syndromes[index]);
            }
            sum.resize(self.shard_length, 0);
            for (parity_row, weight) in weights {
                field::add_product(&mut sum, weight, &self.syndromes[parity_row - data_count]);
            }
        }
        convert_shard(sum, &target, target_parity_index.is_some())
    }
}

/// Returns the verified pack `target` whose row is `shard`, which is empty for a modeled pack.
pub(crate) fn convert_shard(
    mut shard: Vec<u8>,
    target: &PackRef,
    is_parity: bool,
) -> Result<Payload, ReconstructionError> {
    let payload = if shard.is_empty() {
        Payload::model(&target.id, 0..target.length)
    } else if is_parity {
        Payload::Bytes(encode_pack(&[shard]).bytes)
    } else {
        shard.truncate(target.length as usize);
        Payload::Bytes(shard.into())
    };
    verify_pack(target, &payload)?;
    Ok(payload)
}
