//! Weighted sums of packs. Each pack of a stripe is such a sum of others, so several tabs can
//! reconstruct it together: each adds up some of the terms, and one adds up their partial sums.

use serde::{Deserialize, Serialize};

use crate::{
    BlockRange, MAX_PACK_LENGTH, PackId, PackRef, PackSerial, PackTree, Payload,
    ReconstructionError, Slice, field,
    parity::{SHARD_OFFSET, convert_shard},
    stripe::SHARD_ALIGNMENT,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Term {
    pub pack: PackRef,
    /// An element of GF(2^16).
    pub factor: u16,
    /// The header of a parity pack is not part of the sum.
    pub is_parity: bool,
}

/// Accumulates terms in any order, in one buffer.
pub struct RowSum {
    shard_length: u32,
    terms: Vec<Term>,
    is_added: Vec<bool>,
    /// Empty until a term has real bytes.
    sum: Vec<u8>,
}

impl RowSum {
    /// Returns `None` if there is no term, or if `shard_length` is invalid or shorter than a term.
    pub fn new(shard_length: u32, terms: Vec<Term>) -> Option<Self> {
        let fits = |term: &Term| {
            let length = term.pack.length.checked_sub(u32::from(term.is_parity) * SHARD_OFFSET);
            length.is_some_and(|length| (1..=shard_length).contains(&length))
        };
        let is_valid = shard_length <= MAX_PACK_LENGTH
            && shard_length.is_multiple_of(SHARD_ALIGNMENT)
            && !terms.is_empty()
            && terms.iter().all(fits);
        let is_added = vec![false; terms.len()];
        is_valid.then_some(Self { shard_length, terms, is_added, sum: Vec::new() })
    }

    /// Returns the indices of the terms that have yet to be added.
    pub fn list_pending_terms(&self) -> Vec<usize> {
        (0..self.terms.len()).filter(|index| !self.is_added[*index]).collect()
    }

    /// Adds the whole content of the pack of the term at `index`.
    pub fn add_term(&mut self, index: usize, payload: &Payload) -> Result<(), ReconstructionError> {
        let Term { pack, factor, is_parity } = self.terms[index];
        if self.is_added[index] || payload.len() != pack.length as usize {
            return Err(ReconstructionError::UnexpectedInput(pack.serial));
        }
        self.is_added[index] = true;
        if let Some(bytes) = payload.as_bytes() {
            self.sum.resize(self.shard_length as usize, 0);
            let offset = usize::from(is_parity) * SHARD_OFFSET as usize;
            field::add_product(&mut self.sum, factor, &bytes[offset..]);
        }
        Ok(())
    }

    /// Returns the sum as the pack `target`, verified against its ID and its chunk IDs.
    pub fn finish_pack(
        self,
        target: &PackRef,
        is_parity: bool,
    ) -> Result<Payload, ReconstructionError> {
        self.check_completeness()?;
        convert_shard(self.sum, target, is_parity)
    }

    /// Returns the sum as an input of a further sum for the pack `target`.
    pub fn finish_partial_sum(self, target: PackSerial) -> Result<PartialSum, ReconstructionError> {
        self.check_completeness()?;
        let length = self.shard_length;
        let (id, content) = if self.sum.is_empty() {
            (self.terms[0].pack.id, None)
        } else {
            let tree = PackTree::build(&self.sum);
            (PackId(blake3::hash(&self.sum).into()), Some((Payload::Bytes(self.sum.into()), tree)))
        };
        Ok(PartialSum { pack: PackRef { serial: target, id, length }, content })
    }

    fn check_completeness(&self) -> Result<(), ReconstructionError> {
        if self.is_added.contains(&false) { Err(ReconstructionError::Incomplete) } else { Ok(()) }
    }
}

/// A sum that is read like a pack: its hash verifies its blocks. Only the hash of the
/// reconstructed pack shows whether it is the right sum.
pub struct PartialSum {
    pack: PackRef,
    /// `None` if the terms were modeled.
    content: Option<(Payload, PackTree)>,
}

impl PartialSum {
    pub fn get_pack(&self) -> PackRef {
        self.pack
    }

    /// `blocks` must be a part of the sum.
    pub fn create_slice(&self, blocks: BlockRange) -> Slice {
        let Some((payload, tree)) = &self.content else { return Slice::model(&self.pack, blocks) };
        let range = blocks.to_byte_range(self.pack.length);
        tree.create_slice(blocks, payload.slice(range.start as usize..range.end as usize))
    }
}
