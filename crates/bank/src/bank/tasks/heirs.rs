//! All that a bank knows of checkpoints: a task that finishes at one leaves its history to the task that it names.
//!
//! Otherwise a rerun would flush the same children again, a task that saves and then crashes would be tried for ever,
//! and a shared goal would pass for one that has not begun, and lose its results when it is recalled.

use std::collections::BTreeMap;

use allback_protocol::{AccountId, BankId, TaskId, WorkerId};

use super::task::{History, Task};

/// A task's payload and tables.
type Arguments = (Box<[u8]>, Vec<AccountId>);

fn arguments(task: &Task) -> Arguments {
    (task.payload.clone(), task.tables.iter().map(|it| it.account()).collect())
}

/// Those of one commit.
pub(crate) struct Heirs {
    by_finished: BTreeMap<TaskId, TaskId>,
    /// Each with the arguments of its task, if that has failed.
    histories: BTreeMap<TaskId, (Box<History>, Option<Arguments>)>,
    worker: WorkerId,
    now: (BankId, u64),
}

impl Heirs {
    pub fn new(heirs: Vec<(TaskId, TaskId)>, worker: WorkerId, bank: BankId, now_ms: u64) -> Heirs {
        Heirs {
            by_finished: heirs.into_iter().collect(),
            histories: BTreeMap::new(),
            worker,
            now: (bank, now_ms),
        }
    }

    /// Takes the history of a task that has finished, if it has an heir.
    pub fn take_from(&mut self, id: TaskId, task: &mut Task) {
        if let Some(&heir) = self.by_finished.get(&id) {
            let mut history = task.history.take().unwrap_or_default();
            // Those describe the old payload.
            history.json_kind = None;
            history.flushed_as = 0;
            history.began_with_slots = false;
            let failed = (!history.tries.sites().is_empty()).then(|| arguments(task));
            history.spent_names.iter_mut().for_each(|it| it.note_checkpoint((self.worker, id)));
            history.hearing = None;
            self.histories.insert(heir, (history, failed));
        }
    }

    /// Completes the task that is about to be logged as `id`.
    pub fn endow(&mut self, id: TaskId, task: Task) -> Task {
        let Some((mut history, failed)) = self.histories.remove(&id) else { return task };
        if failed.is_some_and(|it| it != arguments(&task)) {
            history.tries.note_progress(self.now.0, self.now.1);
        }
        Task { history: Some(history), ..task }
    }
}

#[test]
fn a_wide_task_that_has_taken_a_checkpoint_does_not_pass_for_untried() {
    use allback_protocol::kind::Kind;

    let (bank, ids) = (BankId::FIRST, (TaskId::local(0), TaskId::local(1)));
    let mut ledger = allback_credit::Ledger::new(bank, 64);
    let [mut task, heir] = [(); 2].map(|()| {
        Task::first(ledger.open(), Kind(0), Vec::new(), &[], WorkerId::reader(bank))
            .with_wishes(1, None)
    });
    assert!(task.is_untried());
    let mut heirs = Heirs::new(vec![ids], WorkerId::reader(bank), bank, 0);
    heirs.take_from(ids.0, &mut task);
    assert!(!heirs.endow(ids.1, heir).is_untried());
}
