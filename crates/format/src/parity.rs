//! Systematic Reed-Solomon parity with a Cauchy matrix, one row at a time.
//!
//! Parity shard `j` is the sum over data rows `i` of pack `i` divided by `i ^ (0x8000 + j)` in
//! GF(2^16). Encoding and reconstruction hold one buffer per parity row in memory.

use std::collections::BTreeMap;

use crate::{
    EncodedPack, PackBuilder, PackError, PackRef, PackSerial, Payload, Stripe, encode_pack, field,
    get_pack_header_length, verify_pack,
};

const SHARD_OFFSET: u32 = get_pack_header_length(1);

fn get_coefficient(parity_index: usize, data_row: usize) -> u16 {
    field::invert((0x8000 + parity_index as u16) ^ data_row as u16)
}

/// Accumulates one parity pack. The encoders of a stripe are independent of each other.
pub struct ParityEncoder {
    parity_index: usize,
    builder: PackBuilder,
}

impl ParityEncoder {
    /// `pack_length` is the result of [`crate::get_parity_pack_length`] for the stripe.
    pub fn new(parity_index: usize, pack_length: u32) -> Self {
        Self { parity_index, builder: PackBuilder::new([pack_length - SHARD_OFFSET].into_iter()) }
    }

    /// Adds the data pack of `row`. Each row is added once, in any order.
    pub fn add_row(&mut self, row: usize, pack_bytes: &[u8]) {
        let coefficient = get_coefficient(self.parity_index, row);
        field::add_product(self.builder.get_chunk_mut(0), coefficient, pack_bytes);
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
    #[error("reconstruction requires {0} more packs")]
    Incomplete(usize),
    #[error("reconstructed pack is invalid: {0}")]
    InvalidResult(#[from] PackError),
}

/// Reconstruction of one pack from any `stripe.data.len()` other packs of its stripe.
pub struct Reconstruction {
    target: PackRef,
    target_row: usize,
    data_count: usize,
    shard_length: usize,
    /// Row and pack of every other pack that has not been added.
    pending: BTreeMap<PackSerial, (usize, PackRef)>,
    /// For each parity row, the sum of its shard and the added data rows' terms. Once the shard is
    /// added, it equals the sum of the missing rows' terms. Empty for modeled payloads.
    syndromes: Vec<Vec<u8>>,
}

impl Reconstruction {
    pub fn new(stripe: &Stripe, target: PackSerial) -> Result<Self, ReconstructionError> {
        let rows = stripe.list_packs().enumerate();
        let mut pending: BTreeMap<_, _> =
            rows.map(|(row, pack)| (pack.serial, (row, *pack))).collect();
        let is_valid = stripe.is_well_formed() && pending.len() == stripe.list_packs().count();
        let (target_row, target) = (pending.remove(&target).filter(|_| is_valid))
            .ok_or(ReconstructionError::InvalidStripe(target))?;
        Ok(Self {
            target,
            target_row,
            data_count: stripe.data.len(),
            shard_length: (stripe.parity[0].length - SHARD_OFFSET) as usize,
            pending,
            syndromes: vec![Vec::new(); stripe.parity.len()],
        })
    }

    /// Returns the packs that can still be added.
    pub fn list_pending(&self) -> impl ExactSizeIterator<Item = PackRef> + '_ {
        self.pending.values().map(|(_, pack)| *pack)
    }

    /// Returns how many of the pending packs must still be added.
    pub fn get_required_count(&self) -> usize {
        (self.pending.len() + 1).saturating_sub(self.syndromes.len())
    }

    pub fn is_complete(&self) -> bool {
        self.get_required_count() == 0
    }

    /// Adds the whole content of a pending pack, in any order.
    pub fn add_pack(
        &mut self,
        serial: PackSerial,
        payload: &Payload,
    ) -> Result<(), ReconstructionError> {
        let &(row, _) = (self.pending.get(&serial))
            .filter(|(_, pack)| pack.length as usize == payload.len())
            .ok_or(ReconstructionError::UnexpectedInput(serial))?;
        self.pending.remove(&serial);
        let Some(bytes) = payload.as_bytes() else { return Ok(()) };
        for (parity_index, syndrome) in self.syndromes.iter_mut().enumerate() {
            syndrome.resize(self.shard_length, 0);
            if row < self.data_count {
                field::add_product(syndrome, get_coefficient(parity_index, row), bytes);
            } else if row == self.data_count + parity_index {
                field::add_product(syndrome, 1, &bytes[SHARD_OFFSET as usize..]);
            }
        }
        Ok(())
    }

    /// Returns the pack, verified against its ID and its chunk IDs.
    pub fn finish(mut self) -> Result<Payload, ReconstructionError> {
        if !self.is_complete() {
            return Err(ReconstructionError::Incomplete(self.get_required_count()));
        }
        let payload = if self.syndromes[0].is_empty() {
            Payload::model(&self.target.id, 0..self.target.length)
        } else {
            let target_parity_index = self.target_row.checked_sub(self.data_count);
            let mut sum = match target_parity_index {
                Some(parity_index) => std::mem::take(&mut self.syndromes[parity_index]),
                None => vec![0; self.shard_length],
            };
            for (parity_index, weight) in self.solve_weights() {
                field::add_product(&mut sum, weight, &self.syndromes[parity_index]);
            }
            if target_parity_index.is_some() {
                Payload::Bytes(encode_pack(&[sum]).bytes)
            } else {
                sum.truncate(self.target.length as usize);
                Payload::Bytes(sum.into())
            }
        };
        verify_pack(&self.target, &payload)?;
        Ok(payload)
    }

    /// Returns the weights with which syndromes sum to the missing data's share of the target.
    fn solve_weights(&self) -> Vec<(usize, u16)> {
        let missing_rows: Vec<_> =
            self.pending.values().map(|(row, _)| *row).chain([self.target_row]).collect();
        let columns: Vec<_> = missing_rows.iter().filter(|row| **row < self.data_count).collect();
        let parity_indices: Vec<_> = (0..self.syndromes.len())
            .filter(|index| !missing_rows.contains(&(self.data_count + index)))
            .take(columns.len())
            .collect();
        let create_equation = |&column: &usize| {
            let constant = match self.target_row.checked_sub(self.data_count) {
                Some(parity_index) => get_coefficient(parity_index, column),
                None => u16::from(self.target_row == column),
            };
            let coefficients = parity_indices.iter().map(|index| get_coefficient(*index, column));
            coefficients.chain([constant]).collect()
        };
        let weights = solve_equations(columns.into_iter().map(create_equation).collect());
        parity_indices.into_iter().zip(weights).collect()
    }
}

/// Solves a square system whose rows end with their constant, by Gauss-Jordan elimination.
///
/// Every minor of a Cauchy matrix is nonzero, so no pivot search is required.
fn solve_equations(mut equations: Vec<Vec<u16>>) -> Vec<u16> {
    for index in 0..equations.len() {
        let inverse = field::invert(equations[index][index]);
        let pivot: Vec<_> =
            equations[index].iter().map(|value| field::multiply(*value, inverse)).collect();
        for equation in &mut equations {
            let factor = equation[index];
            for (value, pivot_value) in equation.iter_mut().zip(&pivot) {
                *value ^= field::multiply(*pivot_value, factor);
            }
        }
        equations[index] = pivot;
    }
    equations.iter().map(|equation| equation[equations.len()]).collect()
}
