//! A long task that saves its progress.

use allback_protocol::pool;
use allback_protocol::task::{Label, Place};

use super::context::Context;
use super::kinds;
use super::window::wait_after_offers;
use crate::{Error, Task, shape};

impl Context {
    /// Saves this task's progress: from now on it is `rest` that runs if this run errs or is lost. All that the run
    /// has spawned, emitted and counted so far takes effect now, exactly once. It waits until the cluster has both.
    ///
    /// **The run goes on, and must still do the work of `rest`.** To return `Ok` says that all of it is done.
    /// Only while it [is draining](Context::is_draining) does the run end here: this then gives
    /// [`Error::Cancelled`], and `rest` runs elsewhere. Pass any error on.
    ///
    /// It stays the same task, with its scope, depth, priority, slots, sticky key, tries and [flushed](Context::flush) names. A
    /// [limit](Context::limit) ends if anything has taken effect, since the task that it names would do that again.
    /// It keeps its [pool](Task::pool) unless `rest` names one.
    /// `rest` gets no [results](Context::results) of a scope, so it must hold what it needs of those.
    ///
    /// ```no_run
    /// # use allback::{Context, Task, TaskError};
    /// # fn is_prime(n: u64) -> bool { true }
    /// #[derive(serde::Serialize, serde::Deserialize)]
    /// struct Primes(std::ops::Range<u64>);
    ///
    /// impl Task for Primes {
    ///     const NAME: &'static str = "primes";
    ///
    ///     fn run(mut self, cx: &mut Context) -> Result<(), TaskError> {
    ///         while let Some(n) = self.0.next() {
    ///             cx.add("primes", is_prime(n).into());
    ///             if n % 1_000_000 == 0 || cx.is_draining() {
    ///                 cx.checkpoint(&self)?;
    ///             }
    ///         }
    ///         Ok(())
    ///     }
    /// }
    /// ```
    pub fn checkpoint(&mut self, rest: &impl Task) -> Result<(), Error> {
        if self.spending.open_scopes > 0 {
            return Err(Error::CheckpointInScope);
        }
        self.check_sound()?;
        self.settle()?;
        let mut heir = self.replacement(Place::Anywhere, rest)?;
        let pool = rest.pool().map_or_else(|| self.own_pool(), String::from);
        if rest.pool().is_none() && pool != pool::DEFAULT {
            heir.label.kind = heir.label.kind.in_pool(&pool);
            let (name, kind) = shape::type_of(rest)?;
            kinds::name_unless_known(
                &self.identity,
                kind.in_pool(&pool),
                &pool::join(&name, &pool),
            );
        }
        if self.has_unflushed_children() && self.has_ever_flushed() {
            return Err(Error::UnflushedAtCheckpoint);
        }
        self.flushes.iter_mut().for_each(|flushes| flushes.note_checkpoint());
        let mut effects = std::mem::take(&mut self.effects);
        effects.has_sent_ahead &= self.spending.sent_children > 0 || self.spending.has_emitted;
        effects.marks.own -= std::mem::replace(&mut self.mark, heir.mark);
        self.label = Label { kind: heir.label.kind, ..self.label };
        heir.label = self.label;
        self.last_heir = Some((heir.label.kind, pool));
        self.spending.note_checkpoint();

        let answer = self.identity.begin_asking(|worker, now| {
            let mut burst = self.burst.lock();
            let run = burst.single_out(worker, now);
            worker.checkpoints().save(run, effects, heir, now)
        });
        self.await_bank(answer)?;
        if self.with_own_run(|worker, run, now| worker.checkpoints().leave_if_due(run, now)) {
            return self.watch(Err(Error::Cancelled));
        }
        wait_after_offers(self)
    }

    /// That of the task which the run is of by now.
    fn own_pool(&mut self) -> String {
        match &self.last_heir {
            Some((kind, pool)) if *kind == self.label.kind => pool.clone(),
            _ => self.with_own_run(|it, run, _| it.checkpoints().pool_of(run).into()),
        }
    }

    /// Whether this run should save its progress now, because its worker is leaving. Once that is so, the next
    /// [checkpoint](Context::checkpoint) ends the run.
    ///
    /// A run that takes no notice has until [`drain_timeout`](crate::WorkerOptions::drain_timeout) to finish.
    pub fn is_draining(&self) -> bool {
        self.identity.with(|state, now| {
            let mut burst = self.burst.lock();
            let must_leave = state.worker.checkpoints().must_leave(burst.running());
            if must_leave {
                let run = burst.single_out(&mut state.worker, now);
                state.worker.checkpoints().note_told_to_leave(run);
            }
            must_leave
        })
    }
}
