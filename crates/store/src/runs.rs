//! Gathers the chunks of a copy into **runs** of neighbours, which a disk takes several times as fast as single chunks.
//!
//! Each stream brings whole runs, but the chunks of several streams come mixed.

use std::collections::BTreeMap;

use crate::manifest::Chunk;

pub(crate) const CHUNKS_PER_RUN: usize = 8;
/// A run that has lost a chunk is completed only in the next round. So beyond this many, the first goes as it is.
const MAX_OPEN: usize = 8;

pub(crate) struct Runs {
    chunks: usize,
    left: usize,
    open: BTreeMap<usize, Vec<Chunk>>,
}

impl Runs {
    /// For a table of so many `chunks`.
    pub fn new(chunks: usize) -> Runs {
        Runs { chunks, left: chunks, open: BTreeMap::new() }
    }

    /// Whether every chunk has come, and has been given out.
    pub fn is_done(&self) -> bool {
        self.left == 0
    }

    /// Takes a chunk that has not come before, and gives those that should be written now.
    pub fn add(&mut self, chunk: Chunk) -> Vec<Chunk> {
        let first = chunk.0 - chunk.0 % CHUNKS_PER_RUN;
        self.left -= 1;
        let run = self.open.entry(first).or_default();
        run.push(chunk);
        if self.left == 0 {
            std::mem::take(&mut self.open).into_values().flatten().collect()
        } else if run.len() == CHUNKS_PER_RUN.min(self.chunks - first) {
            self.open.remove(&first).unwrap_or_default()
        } else if self.open.len() > MAX_OPEN {
            self.open.pop_first().unwrap_or_default().1
        } else {
            Vec::new()
        }
    }
}

#[test]
fn every_chunk_is_given_out_once_in_any_order_and_few_are_kept_back() {
    for chunks in [1, 8, 9, 1003] {
        let mut order = Vec::from_iter(0..chunks);
        fastrand::shuffle(&mut order);
        let (mut runs, mut written) = (Runs::new(chunks), Vec::new());
        for (came, &index) in order.iter().enumerate() {
            assert!(!runs.is_done() && came - written.len() <= MAX_OPEN * CHUNKS_PER_RUN);
            written.extend(runs.add((index, Default::default())).into_iter().map(|it| it.0));
        }
        written.sort_unstable();
        assert!(runs.is_done() && written.into_iter().eq(0..chunks));
    }
}

#[test]
fn the_chunks_of_two_streams_are_written_as_two_runs() {
    let mut runs = Runs::new(100);
    let mixed = (0..CHUNKS_PER_RUN).flat_map(|n| [n, n + CHUNKS_PER_RUN]);
    let writes = mixed.map(|index| runs.add((index, Default::default())).len());
    assert_eq!(Vec::from_iter(writes.filter(|&len| len > 0)), [CHUNKS_PER_RUN; 2]);
}
