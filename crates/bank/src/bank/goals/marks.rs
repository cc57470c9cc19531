//! The keys of the goals that a bank has accepted: the latest in memory, and the rest in volumes.
//!
//! The volumes of one job form an LSM-trie (Wu and others, USENIX ATC 2015). Recent keys are sorted
//! into a [run](Run) at the root. Four runs at one node are merged, and split by the next two bits of
//! their keys into one run for each of four children. So all runs have about the same size, no step
//! takes longer as the set grows, and a key is written once for each level.

use std::collections::{BTreeMap, BTreeSet};

use allback_protocol::JobId;
use allback_protocol::goal::GoalKey;
use allback_protocol::volume::VolumeId;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::run::Run;
use crate::bank::volumes::Volumes;

const BITS_PER_LEVEL: u32 = 2;
const FAN_OUT: usize = 1 << BITS_PER_LEVEL;
/// All the nodes of a level fill at about the same time, and to split them all at once would copy the
/// whole set. So the splits are spread out, but come often enough for a trie of 12 levels.
const SPLITS_PER_RUN: usize = 3;
/// The recent keys of all jobs together may be as many as would fill this many runs.
const RECENT_RUNS: usize = 10;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Marks {
    by_job: BTreeMap<JobId, Trie>,
    len: u64,
    /// How many are in no run yet.
    recent: usize,
    /// How many nodes may be split before the next run is made.
    splits: usize,
}

#[derive(Debug, Default, Serialize, Deserialize)]
struct Trie {
    /// A map, so that the simulator knows that its order means nothing.
    recent: FxHashMap<GoalKey, ()>,
    /// The runs of each node that has any, oldest first.
    runs: FxHashMap<Node, Vec<VolumeId>>,
    /// The nodes that have enough runs to be split.
    full: BTreeSet<Node>,
    /// The level of the deepest node.
    depth: u32,
    len: u64,
}

/// The keys that begin with the same `level` × [`BITS_PER_LEVEL`] bits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
struct Node {
    level: u32,
    prefix: u64,
}

impl Marks {
    pub fn len(&self) -> u64 {
        self.len
    }

    pub fn len_of(&self, job: JobId) -> u64 {
        self.by_job.get(&job).map_or(0, |trie| trie.len)
    }

    /// Marks a key, and says whether it had no mark.
    pub fn insert(&mut self, job: JobId, key: GoalKey, volumes: &Volumes) -> bool {
        let trie = self.by_job.entry(job).or_default();
        if trie.contains(key, volumes) {
            return false;
        }
        trie.recent.insert(key, ());
        trie.len += 1;
        (self.len, self.recent) = (self.len + 1, self.recent + 1);
        true
    }

    /// Moves recent keys into runs of `run_keys`, or else splits about one node of such runs.
    pub fn tidy(&mut self, run_keys: usize, volumes: &mut Volumes) {
        let mut moved = 0;
        while self.recent >= run_keys
            && let Some(largest) = self.by_job.values_mut().max_by_key(|trie| trie.recent.len())
            && (largest.recent.len() >= run_keys || self.recent >= RECENT_RUNS * run_keys)
        {
            let keys = largest.make_run(volumes);
            (self.recent, moved) = (self.recent - keys, moved + keys);
            self.splits += SPLITS_PER_RUN;
        }
        while self.splits > 0 && moved < run_keys {
            let neediest = self.by_job.values_mut().max_by_key(|trie| trie.full.len());
            match neediest.and_then(|trie| trie.split(run_keys, volumes)) {
                Some(keys) => (self.splits, moved) = (self.splits - 1, moved + keys),
                None => self.splits = 0,
            }
        }
    }

    pub fn forget(&mut self, job: JobId, volumes: &mut Volumes) {
        let Some(trie) = self.by_job.remove(&job) else { return };
        (self.len, self.recent) = (self.len - trie.len, self.recent - trie.recent.len());
        trie.runs.into_values().flatten().for_each(|run| volumes.remove(run));
    }
}

impl Trie {
    fn contains(&self, key: GoalKey, volumes: &Volumes) -> bool {
        let has_key = |node: Node| {
            let mut newest_first = self.runs.get(&node).into_iter().flatten().rev();
            newest_first.any(|&run| volumes.peek(run, |bytes| node.run(bytes).contains(key)))
        };
        self.recent.contains_key(&key) || (0..=self.depth).any(|it| has_key(Node::of(key, it)))
    }

    /// Says how many keys it has moved.
    fn make_run(&mut self, volumes: &mut Volumes) -> usize {
        let mut keys: Vec<_> = std::mem::take(&mut self.recent).into_keys().collect();
        keys.sort_unstable();
        self.add_run(0, &keys, volumes);
        keys.len()
    }

    /// Splits the highest full node, which is the one that most lookups pass. Says how many keys it
    /// has moved.
    fn split(&mut self, run_keys: usize, volumes: &mut Volumes) -> Option<usize> {
        let node = self.full.pop_first()?;
        let runs = self.runs.get_mut(&node).expect("it is full");
        let mut keys = Vec::new();
        for run in runs.drain(..FAN_OUT) {
            keys.extend(node.run(&volumes.read(run)).keys());
            volumes.remove(run);
        }
        match runs.len() {
            0 => _ = self.runs.remove(&node),
            FAN_OUT.. => _ = self.full.insert(node),
            _ => {}
        }
        // This kind of sort finds the sorted stretches, and only merges them.
        keys.sort();
        // Runs that were made small, among many jobs, grow first. Each takes a file and a mapping.
        let level = node.level + u32::from(keys.len() >= 2 * run_keys);
        for keys in keys.chunk_by(|&a, &b| Node::of(a, level) == Node::of(b, level)) {
            self.add_run(level, keys, volumes);
        }
        Some(keys.len())
    }

    fn add_run(&mut self, level: u32, sorted: &[GoalKey], volumes: &mut Volumes) {
        let node = Node::of(sorted[0], level);
        let runs = self.runs.entry(node).or_default();
        runs.push(volumes.add(Run::encode(sorted, node.bits())));
        if runs.len() >= FAN_OUT {
            self.full.insert(node);
        }
        self.depth = self.depth.max(level);
    }
}

impl Node {
    fn of(key: GoalKey, level: u32) -> Node {
        Node { level, prefix: key.high.unbounded_shr(64 - level * BITS_PER_LEVEL) }
    }

    fn bits(self) -> u32 {
        self.level * BITS_PER_LEVEL
    }

    fn run(self, bytes: &[u8]) -> Run<'_> {
        Run::new(bytes, self.bits())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use allback_protocol::BankId;

    use super::*;

    #[test]
    fn marks_agree_with_a_plain_set_and_leave_nothing_behind() {
        for run_keys in [2, 7, 64, 1000] {
            let (mut marks, mut volumes) = (Marks::default(), Volumes::default());
            let (mut rng, mut plain) = (fastrand::Rng::with_seed(run_keys as u64), HashSet::new());
            let jobs = [0, 1].map(|serial| JobId::new(BankId::FIRST, serial));
            for _ in 0..200_000 {
                let (job, n) = (jobs[usize::from(rng.u8(..4) == 0)], rng.u32(..60_000));
                let is_new = marks.insert(job, GoalKey::of(&n.to_le_bytes()), &volumes);
                assert_eq!(is_new, plain.insert((job, n)));
                marks.tidy(run_keys, &mut volumes);
            }
            assert!(marks.len() == plain.len() as u64 && marks.recent < 2 * run_keys);
            let runs = marks.by_job.values().flat_map(|trie| trie.runs.values());
            assert!(runs.map(Vec::len).max().unwrap() <= 3 * FAN_OUT, "splits keep up");
            jobs.into_iter().for_each(|job| marks.forget(job, &mut volumes));
            assert_eq!((marks.len(), marks.recent, volumes.bytes()), (0, 0, 0));
        }
    }

    #[test]
    fn many_jobs_at_once_take_neither_much_memory_nor_many_volumes() {
        const RUN_KEYS: usize = 500;
        let (mut marks, mut volumes) = (Marks::default(), Volumes::default());
        for n in 0..400_000_u64 {
            let job = JobId::new(BankId::FIRST, n % 100);
            assert!(marks.insert(job, GoalKey::of(&n.to_le_bytes()), &volumes));
            if n % 80 == 0 {
                marks.tidy(RUN_KEYS, &mut volumes);
                assert!(marks.recent < RECENT_RUNS * RUN_KEYS);
            }
        }
        assert!(volumes.all().len() < 4 * 400_000 / RUN_KEYS, "{}", volumes.all().len());
    }

    #[test]
    fn keys_that_differ_in_any_one_bit_are_different() {
        let (mut marks, mut volumes) = (Marks::default(), Volumes::default());
        let job = JobId::new(BankId::FIRST, 0);
        for is_new in [true, false] {
            for bit in 0..128 {
                let key = GoalKey::from_bytes(&(1_u128 << bit).to_le_bytes());
                assert_eq!(marks.insert(job, key, &volumes), is_new);
                marks.tidy(5, &mut volumes);
            }
        }
    }
}
