//! Keys of goals, job by job, each with a small value: the latest in memory, and the rest in blobs.
//!
//! The blobs of one job form an LSM-trie (Wu and others, USENIX ATC 2015). Recent keys are sorted
//! into a [run](KeyRun) at the root. Four runs at one node are merged, and split by the next two bits of
//! their keys into one run for each of four children. So all runs have about the same size, no step
//! takes longer as the set grows, and a key is written once for each level.

mod run;

use std::collections::{BTreeMap, BTreeSet};

use allback_protocol::JobId;
use allback_protocol::goal::GoalKey;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use self::run::{KeyRun, Value};
use super::queue::largest::Largest;
use super::storage::parts::{Part, PartId, Parts};

const BITS_PER_LEVEL: u32 = 2;
const FAN_OUT: usize = 1 << BITS_PER_LEVEL;
/// All the nodes of a level fill at about the same time, and to split them all at once would copy the
/// whole set. So the splits are spread out, but come often enough for a trie of so many levels.
const LEVELS: usize = 12;
/// The recent keys of all jobs together may be as many as would fill this many runs.
const RECENT_RUNS: usize = 10;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Index<V> {
    by_job: BTreeMap<JobId, Trie<V>>,
    len: u64,
    /// How many are in no run yet.
    recent: Largest,
    /// How many nodes are ready to be split.
    full: Largest,
    /// How many more keys splits may move. Each new run adds to it.
    to_split: usize,
}

#[derive(Debug, Default, Serialize, Deserialize)]
struct Trie<V> {
    recent: FxHashMap<GoalKey, V>,
    /// The runs of each node that has any, oldest first.
    runs: FxHashMap<TrieNode, Vec<PartId>>,
    /// The nodes that have enough runs to be split.
    full: BTreeSet<TrieNode>,
    /// The level of the deepest node.
    depth: u32,
    len: u64,
}

/// The keys that begin with the same `level` × [`BITS_PER_LEVEL`] bits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
struct TrieNode {
    level: u32,
    prefix: u64,
}

impl Index<()> {
    /// Notes keys as seen, and says of each in turn whether it is new.
    pub fn insert(&mut self, job: JobId, keys: &[GoalKey], parts: &Parts) -> Vec<bool> {
        let trie = self.by_job.entry(job).or_default();
        let are_in_runs = trie.find_in_runs(keys, parts);
        let is_new =
            |(&key, is_in_run): (_, bool)| !is_in_run && trie.recent.insert(key, ()).is_none();
        let are_new: Vec<_> = keys.iter().zip(are_in_runs).map(is_new).collect();
        let new = are_new.iter().filter(|&&is_new| is_new).count();
        trie.len += new as u64;
        self.len += new as u64;
        self.recent.change(job, trie.recent.len() - new, trie.recent.len());
        are_new
    }
}

impl<V: Value> Index<V> {
    pub fn len(&self) -> u64 {
        self.len
    }

    pub fn jobs(&self) -> impl Iterator<Item = JobId> {
        self.by_job.keys().copied()
    }

    pub fn len_of(&self, job: JobId) -> u64 {
        self.by_job.get(&job).map_or(0, |trie| trie.len)
    }

    /// Adds a key that is not here.
    pub fn put(&mut self, job: JobId, key: GoalKey, value: V) {
        let trie = self.by_job.entry(job).or_default();
        let before = trie.recent.len();
        trie.recent.insert(key, value);
        self.recent.change(job, before, trie.recent.len());
        (trie.len, self.len) = (trie.len + 1, self.len + 1);
    }

    pub fn get(&self, job: JobId, key: GoalKey, parts: &Parts) -> Option<V> {
        let trie = self.by_job.get(&job)?;
        let in_node = |node: TrieNode| {
            let mut runs = trie.runs.get(&node)?.iter();
            runs.find_map(|&run| node.run(parts.consult(run)).get(key))
        };
        let in_runs = || (0..=trie.depth).find_map(|level| in_node(TrieNode::of(key, level)));
        trie.recent.get(&key).copied().or_else(in_runs)
    }

    /// `about` so many of the job's keys in order, from those whose high half is `from`. Says where the next begin.
    ///
    /// It goes by the keys and not by the runs, which may be split between two calls.
    pub fn keys_from(
        &self,
        job: JobId,
        from: u64,
        about: usize,
        parts: &Parts,
    ) -> (Vec<GoalKey>, Option<u64>) {
        let Some(trie) = self.by_job.get(&job) else { return (Vec::new(), None) };
        let last = from.saturating_add((u64::MAX / trie.len.max(1)).saturating_mul(about as u64));
        let mut keys = Vec::from_iter(
            trie.recent.keys().copied().filter(|it| (from..=last).contains(&it.high)),
        );
        for (node, runs) in &trie.runs {
            let prefix = |high| TrieNode::of(GoalKey { high, low: 0 }, node.level).prefix;
            if (prefix(from)..=prefix(last)).contains(&node.prefix) {
                runs.iter().for_each(|&run| {
                    keys.extend(node.run::<V>(parts.consult(run)).between(from, last))
                });
            }
        }
        keys.sort_unstable();
        (keys, last.checked_add(1))
    }

    /// Moves recent keys into runs of `run_keys`, or else splits about one node of such runs.
    pub fn tidy(&mut self, run_keys: usize, parts: &mut Parts) {
        let mut moved = 0;
        while let Some(job) = self.recent.over(run_keys, RECENT_RUNS) {
            let keys = self.reshape(job, |trie| trie.make_run(parts));
            self.recent.change(job, keys, 0);
            moved += keys;
            self.to_split += LEVELS * keys;
        }
        while self.to_split > if moved < run_keys { 0 } else { 2 * LEVELS * run_keys } {
            let neediest = self.full.over(1, 1);
            match neediest.and_then(|job| self.reshape(job, |trie| trie.split(run_keys, parts))) {
                Some(keys) => {
                    (self.to_split, moved) = (self.to_split.saturating_sub(keys), moved + keys)
                }
                None => self.to_split = 0,
            }
        }
    }

    pub fn forget(&mut self, job: JobId, parts: &mut Parts) {
        let Some(trie) = self.by_job.remove(&job) else { return };
        self.len -= trie.len;
        self.recent.change(job, trie.recent.len(), 0);
        self.full.change(job, trie.full.len(), 0);
        trie.runs.into_values().flatten().for_each(|run| parts.remove(run));
    }

    fn reshape<T>(&mut self, job: JobId, change: impl FnOnce(&mut Trie<V>) -> T) -> T {
        let trie = self.by_job.get_mut(&job).expect("it has keys");
        let (before, outcome) = (trie.full.len(), change(trie));
        self.full.change(job, before, trie.full.len());
        outcome
    }
}

impl<V: Value> Trie<V> {
    /// Looks level by level, from the root, so that a key that came lately touches no old blob.
    fn find_in_runs(&self, keys: &[GoalKey], parts: &Parts) -> Vec<bool> {
        let mut are_found = vec![false; keys.len()];
        let mut sought: Vec<_> = (0..keys.len()).collect();
        sought.retain(|&at| !self.recent.contains_key(&keys[at]));
        sought.sort_unstable_by_key(|&at| keys[at].high);
        for level in 0..=self.depth {
            let node_of = |at: usize| TrieNode::of(keys[at], level);
            for group in sought.chunk_by(|&a, &b| node_of(a) == node_of(b)) {
                let node = node_of(group[0]);
                let Some(runs) = self.runs.get(&node) else { continue };
                let keys: Vec<_> = group.iter().map(|&at| keys[at]).collect();
                let mut are_here = vec![false; keys.len()];
                for &run in runs {
                    node.run::<V>(parts.consult(run)).find(&keys, &mut are_here);
                }
                group.iter().zip(are_here).for_each(|(&at, is_here)| are_found[at] = is_here);
            }
            sought.retain(|&at| !are_found[at]);
        }
        are_found
    }

    /// Says how many keys it has moved.
    fn make_run(&mut self, parts: &mut Parts) -> usize {
        let mut keys: Vec<_> = std::mem::take(&mut self.recent).into_iter().collect();
        keys.sort_unstable_by_key(|&(key, _)| key);
        self.add_run(0, &keys, parts);
        keys.len()
    }

    /// Splits the highest full node, which is the one that most lookups pass. Says how many keys it
    /// has moved.
    fn split(&mut self, run_keys: usize, parts: &mut Parts) -> Option<usize> {
        let node = self.full.pop_first()?;
        let runs = self.runs.get_mut(&node).expect("it is full");
        let mut keys = Vec::new();
        for run in runs.drain(..FAN_OUT) {
            keys.extend(node.run::<V>(parts.consult(run)).entries());
            parts.remove(run);
        }
        match runs.len() {
            0 => _ = self.runs.remove(&node),
            FAN_OUT.. => _ = self.full.insert(node),
            _ => {}
        }
        // This kind of sort finds the sorted stretches, and only merges them.
        keys.sort_by_key(|&(key, _)| key);
        // Runs that were made small, among many jobs, grow first. Each takes a file and a mapping.
        let level = node.level + u32::from(keys.len() >= 2 * run_keys);
        for keys in keys.chunk_by(|a, b| TrieNode::of(a.0, level) == TrieNode::of(b.0, level)) {
            self.add_run(level, keys, parts);
        }
        Some(keys.len())
    }

    fn add_run(&mut self, level: u32, sorted: &[(GoalKey, V)], parts: &mut Parts) {
        let node = TrieNode::of(sorted[0].0, level);
        let runs = self.runs.entry(node).or_default();
        runs.push(parts.add(KeyRun::encode(sorted, node.bits())));
        if runs.len() >= FAN_OUT {
            self.full.insert(node);
        }
        self.depth = self.depth.max(level);
    }
}

impl TrieNode {
    fn of(key: GoalKey, level: u32) -> TrieNode {
        TrieNode { level, prefix: key.high.unbounded_shr(64 - level * BITS_PER_LEVEL) }
    }

    fn bits(self) -> u32 {
        self.level * BITS_PER_LEVEL
    }

    fn run<V: Value>(self, part: Part<'_>) -> KeyRun<'_, V> {
        KeyRun::new(part, self.bits())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use allback_protocol::BankId;

    use super::*;

    fn key(n: u64) -> GoalKey {
        GoalKey::of(&n.to_le_bytes())
    }

    #[test]
    fn seen_keys_agree_with_a_plain_set_and_leave_nothing_behind() {
        for run_keys in [2, 7, 64, 1000] {
            let (mut seen_keys, mut parts) = (Index::default(), Parts::default());
            let (mut rng, mut plain) = (fastrand::Rng::with_seed(run_keys as u64), HashSet::new());
            let jobs = [0, 1].map(|serial| JobId::new(BankId::FIRST, serial));
            for _ in 0..40_000 {
                let job = jobs[usize::from(rng.u8(..4) == 0)];
                let mut keys: Vec<_> =
                    (0..rng.usize(1..=run_keys.min(9))).map(|_| key(rng.u64(..60_000))).collect();
                keys.push(keys[0]);
                let are_new: Vec<_> = keys.iter().map(|&key| plain.insert((job, key))).collect();
                assert_eq!(seen_keys.insert(job, &keys, &parts), are_new);
                seen_keys.tidy(run_keys, &mut parts);
            }
            assert!(
                seen_keys.len() == plain.len() as u64 && seen_keys.recent.total() < 2 * run_keys
            );
            let runs = seen_keys.by_job.values().flat_map(|trie| trie.runs.values());
            assert!(runs.map(Vec::len).max().unwrap() <= 3 * FAN_OUT, "splits keep up");
            jobs.into_iter().for_each(|job| seen_keys.forget(job, &mut parts));
            assert_eq!((seen_keys.len(), seen_keys.recent.total(), parts.blobs.bytes()), (0, 0, 0));
        }
    }

    #[test]
    fn many_jobs_at_once_take_neither_much_memory_nor_many_blobs() {
        const RUN_KEYS: usize = 500;
        let (mut seen_keys, mut parts) = (Index::default(), Parts::default());
        for n in 0..400_000_u64 {
            let job = JobId::new(BankId::FIRST, n % 100);
            assert_eq!(seen_keys.insert(job, &[key(n)], &parts), [true]);
            if n % 80 == 0 {
                seen_keys.tidy(RUN_KEYS, &mut parts);
                assert!(seen_keys.recent.total() < RECENT_RUNS * RUN_KEYS);
            }
        }
        assert!(parts.blobs.all().len() < 4 * 400_000 / RUN_KEYS, "{}", parts.blobs.all().len());
    }

    #[test]
    fn keys_that_differ_in_any_one_bit_are_different() {
        let (mut seen_keys, mut parts) = (Index::default(), Parts::default());
        let job = JobId::new(BankId::FIRST, 0);
        for is_new in [true, false] {
            for bit in 0..128 {
                let key = GoalKey::from_bytes(&(1_u128 << bit).to_le_bytes());
                assert_eq!(seen_keys.insert(job, &[key], &parts), [is_new]);
                seen_keys.tidy(5, &mut parts);
            }
        }
    }
}
