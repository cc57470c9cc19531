//! Python tasks that share a batch: one process gets them all at once.
//!
//! Only its code knows that a task wants that. So the first of each type is given to a process as usual, which says so
//! and does not run it.

use std::collections::HashMap;

use allback::{Batch, Context, DynamicTask, TaskError};
use parking_lot::RwLock;

use crate::Error;
use crate::mending::Lineage;

/// One of the tasks that a process has at once. Mostly there is no other.
pub(crate) struct Member<'a> {
    pub task: &'a DynamicTask,
    /// It ends in the table that the task came in, if any.
    pub program: Option<&'a Lineage>,
    pub cx: &'a mut Context,
    /// Why it has failed, though the others have not.
    pub error: Option<Error>,
}

/// The task types of one program that are known to want batches.
#[derive(Default)]
pub(crate) struct Batches(RwLock<HashMap<String, Batch>>);

impl Batches {
    /// Has a task run, alone or with others. `run` is told whether its members are a batch.
    pub fn run(
        &self,
        task: &DynamicTask,
        program: Option<&Lineage>,
        cx: &mut Context,
        run: impl Fn(&mut [Member], bool) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let known = self.0.read().get(&task.name).copied();
        let batch = match known {
            Some(batch) => batch,
            None => match run(&mut [Member { task, program, cx, error: None }], false) {
                Err(Error::Batched(batch)) => {
                    *self.0.write().entry(task.name.clone()).or_insert(batch)
                }
                result => return result,
            },
        };
        // Those with an equal key could have had the same process.
        let unshared = program.filter(|it| !it.shares_processes);
        let tenant =
            unshared.map(|it| (cx.job(), Vec::from_iter(it.tables.iter().map(|it| it.account()))));
        let key = (std::ptr::from_ref(self).addr(), task.name.clone(), task.shape.clone(), tenant);
        let result = cx.batch_by(key, batch, (task.clone(), program.cloned()), |all| {
            let (contexts, tasks): (Vec<_>, Vec<_>) = all.into_iter().unzip();
            let mut members = Vec::new();
            for (cx, (task, program)) in contexts.into_iter().zip(&tasks) {
                members.push(Member { task, program: program.as_ref(), cx, error: None });
            }
            run(&mut members, true)?;
            Ok(members.into_iter().map(|it| it.error.map_or(Ok(()), |it| Err(it.into()))).collect())
        });
        let own = |error: TaskError| {
            error.downcast().map_or_else(|it| Error::Reported(it.to_string()), |it| *it)
        };
        result.map_err(own)
    }
}
