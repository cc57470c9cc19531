//! What a task can do with scopes.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

use allback_protocol::codec;
use allback_protocol::commit::ScopeEnd;
use allback_protocol::limits::{Limit, MAX_OPEN_SCOPES};
use allback_protocol::scope::{Closing, Continuation, Piece};
use allback_protocol::task::{Members, Place};
use allback_worker::{Call, Emitted, Handle};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::run_state::{Context, Gathered};
use crate::{Error, Task, payload};

/// The place of a continuation whose members are still being spawned.
const FILLING: Place = Place::After(Members::new(u32::MAX));

impl Context {
    /// Runs `then` once the tasks that `members` spawns, and all their descendants, are done.
    ///
    /// What those tasks [emit](Context::emit) goes to `then`, which finds it in
    /// [`results`](Context::results), and not to the job. Their counters and failures still go to
    /// the job. `then` is a child of this task, so it is in this task's scope: scopes nest.
    ///
    /// No thread waits for the members. Like any children, they all start after this task has
    /// returned or flushed, and this may wait for the bank as [`spawn`](Context::spawn) does. If `members` errs or panics, none of them is spawned.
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
        let (at, bytes) = (self.count_children(), self.spending.children_bytes);
        self.spending.open_scopes += 1;
        let outer_repeats = std::mem::take(&mut self.repeats);
        // The task may catch a panic and go on. A scope that was left open would take in whatever came next.
        let filled = catch_unwind(AssertUnwindSafe(|| {
            self.add_child(FILLING, then)?;
            members(self)
        }));
        self.spending.open_scopes -= 1;
        self.release_repeats();
        self.repeats = outer_repeats;
        let ended = match filled {
            Ok(Ok(())) => self.finish_scope(at),
            _ => self.undo_scope(at, bytes),
        };
        filled.unwrap_or_else(|panic| resume_unwind(panic))?;
        ended?;
        // The members that have stayed here must not set out only when the run has ended.
        Ok(self.fit_children()?)
    }

    /// Has all members go ahead as they are spawned, for a caller that relays them from another process. That
    /// would not wait for the end of a scope, and cannot undo one.
    #[doc(hidden)]
    pub fn fill_every_scope(&mut self) {
        self.spending.fills_every_scope = true;
    }

    /// How many children it has spawned since its last flush.
    fn count_children(&mut self) -> usize {
        self.children().len() + self.spending.sent_children as usize
    }

    /// Makes all children after the one `at` its members.
    fn finish_scope(&mut self, at: usize) -> Result<(), Error> {
        let members = Members::new((self.count_children() - at - 1) as u32);
        if let Some(unsent) = at.checked_sub(self.spending.sent_children as usize) {
            let place = &mut self.effects.children[unsent].place;
            *place = Place::After(Members { sticky: place.sticky(), ..members });
            return Ok(());
        }
        let rest = self.take_children_to_send();
        self.spending.note_children_sent(rest.len());
        self.flushes.get_or_insert_default().end_scope(at, true);
        self.end_scope_at_bank(rest, ScopeEnd { members, is_filled: true })
    }

    /// Drops the children from `at` on. Those before it have so many `bytes`.
    fn undo_scope(&mut self, at: usize, bytes: usize) -> Result<(), Error> {
        let sent = self.spending.sent_children as usize;
        self.children().truncate(at.saturating_sub(sent));
        self.spending.keep_children(at, bytes);
        self.tags.forget();
        let Some(members) = sent.checked_sub(at + 1) else { return Ok(()) };
        let members = Members::new(members as u32);
        self.flushes.get_or_insert_default().end_scope(at, false);
        self.end_scope_at_bank(Vec::new(), ScopeEnd { members, is_filled: false })
    }

    /// This fails only for a run that can no longer count.
    #[cold]
    fn end_scope_at_bank(&mut self, rest: Vec<Call>, end: ScopeEnd) -> Result<(), Error> {
        let answer = self.identity.begin_asking(|worker, now| {
            let mut burst = self.burst.lock();
            let run = burst.single_out(worker, now);
            worker.sending().end_scope(run, rest, end, now)
        });
        self.await_bank(answer).map(drop)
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
    pub fn results<T: Serialize + DeserializeOwned>(&self) -> Result<Vec<T>, Error> {
        let results = self.gathered.as_ref().and_then(|gathered| gathered.results.as_ref());
        (results.ok_or(Error::NoContinuation)?.iter())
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
        let is_handed_on = matches!(continuation.results[..], [Piece { payload: [], .. }]);
        Gathered {
            results: (!is_handed_on).then(|| results.collect()),
            closing: continuation.closing,
        }
    }

    /// Tells the task that takes a continuation's place how the scope closed, or it would take it for finished.
    pub(super) fn hand_on(&self, heir: &mut Call) {
        if self.closing != Closing::default() {
            let task = Piece { tables: heir.tables.len(), payload: &heir.payload };
            // No result is empty, so this stands for those that are not handed on.
            let results = vec![Piece { tables: 0, payload: &[] }];
            let payload = codec::encode(&Continuation { task, results, closing: self.closing });
            (heir.label.kind, heir.payload) = (heir.label.kind.with_results(), payload[..].into());
        }
    }
}
