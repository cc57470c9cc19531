//! The names of the flushes that a task's checkpoints have left behind.
//!
//! A flush under a known name is taken for a rerun's, and its children are dropped. But no run begins before a
//! checkpoint. So other children under a name from before one are further work, which must not be dropped in silence.

use std::collections::BTreeMap;

use allback_protocol::commit::ChildrenDigest;
use allback_protocol::{TaskId, WorkerId};
use serde::{Deserialize, Serialize};

/// A run, between two checkpoints. A worker never gives an id to two tasks.
type Run = (WorkerId, TaskId);

/// Each name is kept with the digest of its children, by their tables' ids.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SpentNames {
    spent: BTreeMap<u64, u64>,
    /// The last run that has flushed.
    run: Option<Run>,
    /// What a checkpoint of that run would spend. Another run may take one before it gets to these.
    of_run: BTreeMap<u64, u64>,
    /// The other half of each digest. A name without one is from a release whose digests say nothing to this one,
    /// so no children pass for a repeat under it.
    #[serde(default)]
    by_content: BTreeMap<u64, u64>,
}

impl SpentNames {
    /// Whether a flush of these children under `name` would lose none.
    pub fn allows(&self, name: u64, digest: ChildrenDigest) -> bool {
        let Some(&by_id) = self.spent.get(&name) else { return true };
        let is_repeat =
            |&by_content: &u64| by_id == digest.by_id || by_content == digest.by_content;
        digest == ChildrenDigest::default() || self.by_content.get(&name).is_some_and(is_repeat)
    }

    /// A run has shown that these are further children, even if they equal the first. Says whether that is news.
    pub fn bar_repeats(&mut self, name: u64, digest: ChildrenDigest) -> bool {
        let is_news = self.spent.contains_key(&name) && self.allows(name, digest);
        if is_news {
            self.spent.insert(name, 0);
            self.by_content.insert(name, 0);
        }
        is_news
    }

    /// Errs with the reason for which the task's job must fail. A run asks first, and so never has it come to that.
    pub fn note_flush(
        &mut self,
        run: Run,
        name: u64,
        digest: ChildrenDigest,
    ) -> Result<(), String> {
        if self.run.replace(run) != Some(run) {
            self.of_run.clear();
        }
        if !self.spent.contains_key(&name) {
            self.of_run.insert(name, digest.by_id);
            self.by_content.insert(name, digest.by_content);
        }
        let reason = || format!("a task has flushed the name {name} already, with other children");
        self.allows(name, digest).then_some(()).ok_or_else(reason)
    }

    pub fn note_checkpoint(&mut self, run: Run) {
        let names = std::mem::take(&mut self.of_run);
        if self.run.take() == Some(run) {
            self.spent.extend(names);
        }
    }

    /// The spent names with their digests: by id, and by content.
    pub fn record(&self) -> (Vec<(u64, u64)>, Vec<u64>) {
        let whole = |(&name, &by_id)| {
            self.by_content.get(&name).map_or(((name, 0), 0), |&it| ((name, by_id), it))
        };
        self.spent.iter().map(whole).unzip()
    }

    pub fn from_record(
        (spent, by_content): (Vec<(u64, u64)>, Vec<u64>),
    ) -> Option<Box<SpentNames>> {
        let by_content = spent.iter().map(|it| it.0).zip(by_content).collect();
        let spent = BTreeMap::from_iter(spent);
        (!spent.is_empty())
            .then(|| SpentNames { spent, by_content, ..SpentNames::default() }.into())
    }
}

#[test]
fn a_name_is_spent_only_by_a_checkpoint_of_a_run_that_has_passed_it() {
    let run = |nth| (WorkerId::reader(allback_protocol::BankId::FIRST), TaskId::local(nth));
    let of = |it| ChildrenDigest { by_id: it, by_content: it };
    let mut names = SpentNames::default();
    (1..3).try_for_each(|name| names.note_flush(run(0), name, of(10))).unwrap();
    names.note_checkpoint(run(1));
    (1..3).try_for_each(|name| names.note_flush(run(2), name, of(11))).unwrap();
    names.note_flush(run(3), 1, of(12)).unwrap();
    names.note_checkpoint(run(3));

    let mut names = SpentNames::from_record(names.record()).unwrap();
    let flushes = [(1, 12), (1, 0), (2, 13), (1, 13)];
    let pass = flushes.map(|(name, digest)| names.note_flush(run(4), name, of(digest)).is_ok());
    assert_eq!(pass, [true, true, true, false]);
}

#[test]
fn no_children_are_dropped_under_a_name_whose_digest_is_unknown_even_after_a_suspension() {
    let names = SpentNames::from_record((vec![(1, 10)], Vec::new())).unwrap();
    for names in [SpentNames::from_record(names.record()).unwrap(), names] {
        let of = |it| ChildrenDigest { by_id: it, by_content: it };
        assert_eq!([10, 11, 0].map(|it| names.allows(1, of(it))), [false, false, true]);
    }
}
