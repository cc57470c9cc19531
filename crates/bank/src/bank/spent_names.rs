//! The names of the flushes that a task's checkpoints have left behind.
//!
//! A flush under a known name is taken for a rerun's, and its children are dropped. But no run begins before a
//! checkpoint. So other children under a name from before one are further work, which must not be dropped in silence.

use std::collections::BTreeMap;

use allback_protocol::{TaskId, WorkerId};
use serde::{Deserialize, Serialize};

/// A run, between two checkpoints. A worker never gives an id to two tasks.
type Run = (WorkerId, TaskId);

/// Each name is kept with the digest of its children.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct SpentNames {
    spent: BTreeMap<u64, u64>,
    /// The last run that has flushed.
    run: Option<Run>,
    /// What a checkpoint of that run would spend. Another run may take one before it gets to these.
    of_run: BTreeMap<u64, u64>,
}

impl SpentNames {
    /// Errs with the reason for which the task's job must fail.
    pub fn note_flush(&mut self, run: Run, name: u64, digest: u64) -> Result<(), String> {
        if self.run.replace(run) != Some(run) {
            self.of_run.clear();
        }
        match self.spent.get(&name) {
            None => _ = self.of_run.insert(name, digest),
            Some(&spent) if digest == spent || digest == 0 => {}
            Some(_) => Err(format!(
                "a task has flushed the name {name} already, before a checkpoint, and now gives it to other \
                 children: number each batch by its place in all of the work, and flush none again after a checkpoint"
            ))?,
        }
        Ok(())
    }

    pub fn note_checkpoint(&mut self, run: Run) {
        let names = std::mem::take(&mut self.of_run);
        if self.run.take() == Some(run) {
            self.spent.extend(names);
        }
    }

    pub fn record(&self) -> Vec<(u64, u64)> {
        self.spent.iter().map(|(&name, &digest)| (name, digest)).collect()
    }

    pub fn from_record(spent: Vec<(u64, u64)>) -> Option<Box<SpentNames>> {
        let spent = BTreeMap::from_iter(spent);
        (!spent.is_empty()).then(|| SpentNames { spent, ..SpentNames::default() }.into())
    }
}

#[test]
fn a_name_is_spent_only_by_a_checkpoint_of_a_run_that_has_passed_it() {
    let run = |nth| (WorkerId::reader(allback_protocol::BankId::FIRST), TaskId::local(nth));
    let mut names = SpentNames::default();
    (1..3).try_for_each(|name| names.note_flush(run(0), name, 10)).unwrap();
    names.note_checkpoint(run(1));
    (1..3).try_for_each(|name| names.note_flush(run(2), name, 11)).unwrap();
    names.note_flush(run(3), 1, 12).unwrap();
    names.note_checkpoint(run(3));

    let mut names = SpentNames::from_record(names.record()).unwrap();
    let flushes = [(1, 12), (1, 0), (2, 13), (1, 13)];
    let pass = flushes.map(|(name, digest)| names.note_flush(run(4), name, digest).is_ok());
    assert_eq!(pass, [true, true, true, false]);
}
