//! A binary Merkle tree with separate leaf and node domains.
//!
//! Each level pairs adjacent nodes, and an unpaired last node moves up unchanged. The revision
//! header binds the leaf count, which determines the shape.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

pub(crate) type Hash = [u8; 32];

const LEAF_KEY: &[u8; 32] = b"blindcast v1 merkle leaf\0\0\0\0\0\0\0\0";
const NODE_KEY: &[u8; 32] = b"blindcast v1 merkle node\0\0\0\0\0\0\0\0";

/// Leaves per lowest stored node. Proofs recompute the levels below it, which trades about a
/// microsecond per proof for seven eighths of the tree's memory.
const GROUP_LEAF_COUNT: usize = 8;

/// Sibling hashes from a leaf up to the root.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proof(pub Vec<[u8; 32]>);

pub(crate) fn hash_leaf(encoding: &[u8]) -> Hash {
    blake3::keyed_hash(LEAF_KEY, encoding).into()
}

fn hash_node(children: &[Hash]) -> Hash {
    match children {
        [unpaired] => *unpaired,
        pair => blake3::keyed_hash(NODE_KEY, pair.as_flattened()).into(),
    }
}

/// Returns the root that `proof` implies, or `None` if its length is wrong for the position.
pub(crate) fn fold_proof(
    leaf_hash: Hash,
    leaf_index: usize,
    leaf_count: usize,
    proof: &Proof,
) -> Option<Hash> {
    let (mut hash, mut index, mut width) = (leaf_hash, leaf_index, leaf_count);
    let mut siblings = proof.0.iter();
    while width > 1 {
        if index % 2 == 1 {
            hash = hash_node(&[*siblings.next()?, hash]);
        } else if index + 1 < width {
            hash = hash_node(&[hash, *siblings.next()?]);
        }
        (index, width) = (index / 2, width.div_ceil(2));
    }
    siblings.next().is_none().then_some(hash)
}

/// Returns the part of `last_proof`, the proof of the last of the leaves `indices`, that `prove_run` needs.
pub(crate) fn list_right_siblings(
    indices: RangeInclusive<usize>,
    leaf_count: usize,
    last_proof: &Proof,
) -> Proof {
    let ((mut first, mut last), mut width) = (indices.into_inner(), leaf_count);
    let (mut siblings, mut right_siblings) = (last_proof.0.iter(), Vec::new());
    while first < last {
        let sibling = (last ^ 1 < width).then(|| siblings.next()).flatten();
        right_siblings.extend(sibling.filter(|_| last.is_multiple_of(2)));
        (first, last, width) = (first / 2, last / 2, width.div_ceil(2));
    }
    Proof(right_siblings)
}

/// Returns the proof of each of the consecutive leaves from `first_index` on, or `None` if a hash is missing.
/// `right_siblings` is from `list_right_siblings`.
pub(crate) fn prove_run(
    leaf_hashes: Vec<Hash>,
    first_index: usize,
    leaf_count: usize,
    [first_proof, right_siblings]: [&Proof; 2],
) -> Option<Vec<Proof>> {
    let mut proofs = vec![Proof::default(); leaf_hashes.len()];
    let (mut first_siblings, mut right_siblings) = (first_proof.0.iter(), right_siblings.0.iter());
    let (mut nodes, mut width, mut height) = (leaf_hashes, leaf_count, 0);
    while width > 1 {
        let first = first_index >> height;
        let last = first + nodes.len().checked_sub(1)?;
        let first_sibling = (first ^ 1 < width).then(|| first_siblings.next()).flatten();
        if first % 2 == 1 {
            nodes.insert(0, *first_sibling?);
        }
        if last.is_multiple_of(2) && last + 1 < width {
            nodes.push(*if first == last { first_sibling } else { right_siblings.next() }?);
        }
        for (leaf_index, proof) in (first_index..).zip(&mut proofs) {
            proof.0.extend(nodes.get(((leaf_index >> height) ^ 1) - (first & !1)));
        }
        (nodes, width) = (nodes.chunks(2).map(hash_node).collect(), width.div_ceil(2));
        height += 1;
    }
    Some(proofs)
}

/// The levels of a tree from the group level up to the root.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct MerkleTree {
    leaf_count: usize,
    levels: Vec<Vec<Hash>>,
}

impl MerkleTree {
    pub(crate) fn build(leaf_count: usize, get_leaf_hash: impl Fn(usize) -> Hash) -> Self {
        let mut level: Vec<Hash> = (0..leaf_count)
            .step_by(GROUP_LEAF_COUNT)
            .map(|start| reduce_group(start, leaf_count, &get_leaf_hash, |_| ()))
            .collect();
        let mut levels = Vec::new();
        while level.len() > 1 {
            let parents = level.chunks(2).map(hash_node).collect();
            levels.push(std::mem::replace(&mut level, parents));
        }
        levels.push(level);
        Self { leaf_count, levels }
    }

    /// Returns zeros for a tree without leaves, which no valid header describes.
    pub(crate) fn get_root(&self) -> Hash {
        self.levels.last().and_then(|level| level.first()).copied().unwrap_or_default()
    }

    pub(crate) fn prove(&self, leaf_index: usize, get_leaf_hash: impl Fn(usize) -> Hash) -> Proof {
        let mut siblings = Vec::with_capacity(self.levels.len() + 2);
        reduce_group(leaf_index, self.leaf_count, &get_leaf_hash, |hash| siblings.push(hash));
        for (height, level) in self.levels.iter().enumerate() {
            siblings.extend(level.get(((leaf_index / GROUP_LEAF_COUNT) >> height) ^ 1));
        }
        Proof(siblings)
    }
}

/// Returns the root of the group that contains `leaf_index`, and visits that leaf's siblings.
fn reduce_group(
    leaf_index: usize,
    leaf_count: usize,
    get_leaf_hash: &impl Fn(usize) -> Hash,
    mut visit_sibling: impl FnMut(Hash),
) -> Hash {
    let mut index = leaf_index % GROUP_LEAF_COUNT;
    let start = leaf_index - index;
    let mut width = GROUP_LEAF_COUNT.min(leaf_count - start);
    let mut nodes = [[0; 32]; GROUP_LEAF_COUNT];
    (0..width).for_each(|offset| nodes[offset] = get_leaf_hash(start + offset));
    while width > 1 {
        if index ^ 1 < width {
            visit_sibling(nodes[index ^ 1]);
        }
        for left in (0..width).step_by(2) {
            nodes[left / 2] = hash_node(&nodes[left..width.min(left + 2)]);
        }
        (index, width) = (index / 2, width.div_ceil(2));
    }
    nodes[0]
}
