//! What a task can do with scopes.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

use allback_protocol::limits::{Limit, MAX_OPEN_SCOPES};
use allback_protocol::scope::{Continuation, Piece};
use allback_protocol::task::{Members, Place};
use allback_worker::{Emitted, Handle};
use serde::de::DeserializeOwned;

use super::context::{Context, Gathered};
use crate::{Error, Task, payload};

/// The place of a continuation whose members are still being spawned.
const FILLING: Place = Place::After(Members(u32::MAX));

impl Context {
    /// Runs `then` once the tasks that `members` spawns, and all their descendants, are done.
    ///
    /// What those tasks [emit](Context::emit) goes to `then`, which finds it in
    /// [`results`](Context::results), and not to the job. Their counters and failures still go to
    /// the job. `then` is a child of this task, so it is in this task's scope: scopes nest.
    ///
    /// Nothing blocks, here or anywhere. Like any children, they all start after this task has
    /// returned or flushed. If `members` errs or panics, none of them is spawned.
    ///
    /// ```no_run
    /// # use allback::{Context, Task, TaskError};
    /// # use serde::{Deserialize, Serialize};
    /// #[derive(Serialize, Deserialize)]
    /// struct Fibonacci(u64);
    ///
    /// impl Task for Fibonacci {
    ///     const NAME: &'static str = "fibonacci";
    ///
    ///     fn run(self, cx: &mut Context) -> Result<(), TaskError> {
    ///         match self.0 {
    ///             n @ (0 | 1) => cx.emit(&n)?,
    ///             n => cx.scope(&Sum, |cx| {
    ///                 cx.spawn(&Fibonacci(n - 1))?;
    ///                 cx.spawn(&Fibonacci(n - 2))
    ///             })?,
    ///         }
    ///         Ok(())
    ///     }
    /// }
    ///
    /// #[derive(Serialize, Deserialize)]
    /// struct Sum;
    ///
    /// impl Task for Sum {
    ///     const NAME: &'static str = "sum";
    ///
    ///     fn run(self, cx: &mut Context) -> Result<(), TaskError> {
    ///         let sum: u64 = cx.results::<u64>()?.iter().sum();
    ///         Ok(cx.emit(&sum)?)
    ///     }
    /// }
    /// ```
    pub fn scope<E: From<Error>>(
        &mut self,
        then: &impl Task,
        members: impl FnOnce(&mut Context) -> Result<(), E>,
    ) -> Result<(), E> {
        if usize::from(self.spending.open_scopes) == MAX_OPEN_SCOPES {
            return Err(Error::OverLimit(Limit::OpenScopes).into());
        }
        let (at, bytes) = (self.children().len(), self.spending.children_bytes);
        self.spawn_at(FILLING, then)?;
        self.spending.open_scopes += 1;
        // The task may catch a panic and go on. A scope that was left open would take in whatever came next.
        let filled = catch_unwind(AssertUnwindSafe(|| members(self)));
        self.spending.open_scopes -= 1;
        if !matches!(filled, Ok(Ok(()))) {
            self.children().truncate(at);
            self.spending.children_bytes = bytes;
            return filled.unwrap_or_else(|panic| resume_unwind(panic));
        }
        let members = Members((self.children().len() - at - 1) as u32);
        self.effects.children[at].place = Place::After(members);
        Ok(())
    }

    /// Drops the rest of the scope that this task is in, and of every scope nested in that.
    ///
    /// It takes effect when this task returns `Ok`. The scope's continuation still runs, with this
    /// task's results and those of the tasks that finished before they heard. The job carries on.
    ///
    /// ```no_run
    /// # fn branch(cx: &mut allback::Context, proof: Option<String>) -> Result<(), allback::Error> {
    /// if let Some(proof) = proof {
    ///     cx.emit(&proof)?;
    ///     cx.cancel_scope()?; // One proof is enough: drop the other branches.
    /// }
    /// # Ok(()) }
    /// ```
    pub fn cancel_scope(&mut self) -> Result<(), Error> {
        self.label.scope.ok_or(Error::NoScope)?;
        self.effects.cancels = true;
        Ok(())
    }

    /// In a continuation: what the tasks of its scope emitted, in no particular order.
    ///
    /// If it adds up to more than [`MAX_RESULTS_BYTES`](crate::MAX_RESULTS_BYTES), the job fails.
    pub fn results<T: DeserializeOwned>(&self) -> Result<Vec<T>, Error> {
        let results = self.gathered.as_ref().ok_or(Error::NoContinuation)?.results.iter();
        results
            .map(|result| payload::decode_result(&result.payload, result.tables.clone()))
            .collect()
    }

    /// In a continuation: whether a task [cancelled](Context::cancel_scope) its scope, or a
    /// [wait](Context::wait_as) decided it. If not, every task of the scope has finished.
    pub fn scope_was_cancelled(&self) -> bool {
        self.gathered.as_ref().is_some_and(|gathered| gathered.closing.was_cancelled)
    }
}

impl Gathered {
    /// `tables` are those of each result in turn.
    pub(super) fn new(
        continuation: &Continuation,
        mut tables: impl Iterator<Item = Handle>,
    ) -> Gathered {
        let results =
            continuation.results.iter().map(|&Piece { tables: count, payload }| Emitted {
                tables: tables.by_ref().take(count).collect(),
                payload: payload.into(),
                bound: None,
            });
        Gathered { results: results.collect(), closing: continuation.closing }
    }
}
