//! The proofs of consecutive segments, without the hashes that their receiver can compute.
//!
//! The leaves of a run determine every node between its first and its last leaf. The first leaf's proof has the
//! nodes to their left and above them, so only those to the right of the last leaf remain.

use crate::{LocatedChunk, Proof, VerifiedHeader, merkle};

impl VerifiedHeader {
    /// Shortens the proofs of `later_chunks`, which has the tracks of `chunks` for each following segment in turn.
    pub fn omit_proofs(&self, chunks: &[LocatedChunk], later_chunks: &mut [LocatedChunk]) {
        for (first_index, _, mut run) in self.list_runs(chunks, later_chunks) {
            let indices = first_index..=first_index + run.len();
            let mut proofs = run.iter_mut().map(|chunk| std::mem::take(&mut chunk.proof));
            let last_proof = proofs.next_back().unwrap_or_default();
            proofs.for_each(drop);
            if let Some(last) = run.last_mut() {
                last.proof =
                    merkle::list_right_siblings(indices, self.get_leaf_count(), &last_proof);
            }
        }
    }

    /// Inverts [`Self::omit_proofs`]. It verifies nothing: a wrong leaf or hash yields proofs that
    /// [`Self::verify_leaf`] rejects.
    pub fn restore_proofs(&self, chunks: &[LocatedChunk], later_chunks: &mut [LocatedChunk]) {
        for (first_index, first, run) in self.list_runs(chunks, later_chunks) {
            let Some(last) = run.last() else { continue };
            let leaves = [first].into_iter().chain(run.iter().map(|chunk| &**chunk));
            let hashes = leaves.map(|chunk| chunk.leaf.compute_hash()).collect();
            let outer_proofs = [&first.proof, &last.proof];
            let proofs: Vec<Proof> =
                merkle::prove_run(hashes, first_index, self.get_leaf_count(), outer_proofs)
                    .unwrap_or_default();
            for (chunk, proof) in run.into_iter().zip(proofs.into_iter().skip(1)) {
                chunk.proof = proof;
            }
        }
    }

    /// Returns each of `chunks` that the revision has, with its leaf index and its part of `later_chunks`.
    fn list_runs<'a>(
        &self,
        chunks: &'a [LocatedChunk],
        later_chunks: &'a mut [LocatedChunk],
    ) -> impl Iterator<Item = (usize, &'a LocatedChunk, Vec<&'a mut LocatedChunk>)> {
        let mut runs = Vec::from_iter(chunks.iter().map(|_| Vec::new()));
        for (index, chunk) in (0..chunks.len()).cycle().zip(later_chunks) {
            runs[index].push(chunk);
        }
        chunks.iter().zip(runs).filter_map(|(first, run)| {
            Some((self.get_leaf_index(first.leaf.track, first.leaf.segment)?, first, run))
        })
    }
}
