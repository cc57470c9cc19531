//! Checks a few blocks of a chunk against that chunk's hash, without the rest of its bytes.
//!
//! A BLAKE3 hash is the root of a binary tree over blocks of 1 KiB. So a part of a chunk is proven
//! by the hashes of the subtrees beside it, as in Bao: eight of them for a single block. Whoever
//! serves the part works them out from the chunk, so nothing more is stored.

use std::ops::Range;

use blake3::Hasher;
use blake3::hazmat::{
    ChainingValue, HasherExt, Mode, left_subtree_len, merge_subtrees_non_root, merge_subtrees_root,
};

use crate::manifest::CHUNK_BYTES;

/// The smallest part that can be proven. Parts begin and end at these, or at their chunk's end.
pub(crate) const BLOCK_BYTES: usize = blake3::CHUNK_LEN;

/// The table's bytes in `range` and then their proof, unless they are not whole blocks of `chunk`.
pub(crate) fn prove_in(chunk: &[u8], range: &Range<usize>) -> Option<Vec<u8>> {
    let start = range.start % CHUNK_BYTES;
    prove(chunk, start..start.checked_add(range.len())?)
}

fn prove(chunk: &[u8], part: Range<usize>) -> Option<Vec<u8>> {
    is_whole_blocks(&part, chunk.len()).then_some(())?;
    let (mut proven, mut nodes) = (chunk[part.clone()].to_vec(), vec![0..chunk.len(); 1]);
    while let Some(node) = nodes.pop() {
        if is_beside(&node, &part) {
            proven.extend(hash_subtree(node.start, &chunk[node]));
        } else if !is_within(&node, &part) {
            let (left, right) = children(&node);
            nodes.extend([right, left]);
        }
    }
    Some(proven)
}

/// The hash of the chunk of `chunk_len` bytes of which `proven` shows `part`, if it is well formed.
pub(crate) fn root(proven: &[u8], part: Range<usize>, chunk_len: usize) -> Option<blake3::Hash> {
    is_whole_blocks(&part, chunk_len).then_some(())?;
    let (bytes, beside) = proven.split_at_checked(part.len())?;
    let (beside, []) = beside.as_chunks() else { return None };
    let mut proof = Proof { part, bytes, beside: beside.iter() };
    let root = if bytes.len() == chunk_len {
        blake3::hash(bytes)
    } else {
        let (left, right) = children(&(0..chunk_len));
        merge_subtrees_root(&proof.hash(left)?, &proof.hash(right)?, Mode::Hash)
    };
    proof.beside.next().is_none().then_some(root)
}

struct Proof<'a> {
    part: Range<usize>,
    bytes: &'a [u8],
    /// From left to right.
    beside: std::slice::Iter<'a, ChainingValue>,
}

impl Proof<'_> {
    fn hash(&mut self, node: Range<usize>) -> Option<ChainingValue> {
        if is_beside(&node, &self.part) {
            self.beside.next().copied()
        } else if is_within(&node, &self.part) {
            let bytes = &self.bytes[node.start - self.part.start..][..node.len()];
            Some(hash_subtree(node.start, bytes))
        } else {
            let (left, right) = children(&node);
            Some(merge_subtrees_non_root(&self.hash(left)?, &self.hash(right)?, Mode::Hash))
        }
    }
}

fn hash_subtree(offset: usize, bytes: &[u8]) -> ChainingValue {
    Hasher::new().set_input_offset(offset as u64).update(bytes).finalize_non_root()
}

fn children(node: &Range<usize>) -> (Range<usize>, Range<usize>) {
    let middle = node.start + left_subtree_len(node.len() as u64) as usize;
    (node.start..middle, middle..node.end)
}

fn is_beside(node: &Range<usize>, part: &Range<usize>) -> bool {
    node.end <= part.start || part.end <= node.start
}

fn is_within(node: &Range<usize>, part: &Range<usize>) -> bool {
    part.start <= node.start && node.end <= part.end
}

fn is_whole_blocks(part: &Range<usize>, chunk_len: usize) -> bool {
    let is_edge = |at: usize| at.is_multiple_of(BLOCK_BYTES) || at == chunk_len;
    part.start < part.end && part.end <= chunk_len && is_edge(part.start) && is_edge(part.end)
}

#[test]
fn every_part_is_proven_and_no_changed_one_is() {
    let mut rng = fastrand::Rng::with_seed(1);
    for len in [1, 1024, 1025, 3 * 1024, 7 * 1024 + 5, 16 * 1024] {
        let chunk: Vec<_> = (0..len).map(|_| rng.u8(..)).collect();
        let edges: Vec<_> = (0..len).step_by(BLOCK_BYTES).chain([len]).collect();
        for part in edges.iter().flat_map(|&start| edges.iter().map(move |&end| start..end)) {
            let is_proven = |by: &[u8]| root(by, part.clone(), len) == Some(blake3::hash(&chunk));
            let Some(proven) = prove(&chunk, part.clone()) else {
                assert!(part.is_empty());
                continue;
            };
            assert!(is_proven(&proven) && proven.starts_with(&chunk[part.clone()]));
            assert!(!is_proven(&proven[1..]) && !is_proven(&[&proven[..], &[0; 32]].concat()));
            for at in (0..proven.len()).step_by(31) {
                let mut changed = proven.clone();
                changed[at] ^= 1;
                assert!(!is_proven(&changed), "byte {at} of {part:?} of {len}");
            }
        }
        assert!(prove(&chunk, 1..len).is_none() && prove(&chunk, 0..len + 1).is_none());
    }
}
