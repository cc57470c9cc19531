//! A run's part in [rechecking](allback_protocol::recheck): it digests its effects, and does nothing that could not be compared.
//!
//! The same is refused whether or not the run is drawn. A task that could tell might behave better when it is.

use std::time::Duration;

use allback_protocol::task::Counter;
use allback_worker::{Call, Emitted, Handle, Part};
use ciborium::Value;
use serde::Serialize;

use super::flush::pickle;
use super::handlers::Handlers;
use crate::hash::{hash, join};
use crate::run_state::Context;
use crate::run_state::flushes::Rechecking;
use crate::survey::Survey;
use crate::table::with_aliases;
use crate::{Error, TableRef};

impl Context {
    /// Opts this run out of [rechecking](crate::JobOptions::recheck): it counts on the word of its host. In any other job this
    /// does nothing.
    ///
    /// Call it first in a task whose effects depend on chance or on the time. In a rechecked job, only such a task
    /// may flush, take checkpoints, offer or read bounds, or put objects.
    ///
    /// A drawn task needs two hosts to make this call. On the first the run [is cancelled](Context::is_cancelled) here,
    /// and this gives [`Error::Cancelled`].
    pub fn skip_recheck(&mut self) -> Result<(), Error> {
        if self.flushes.as_mut().and_then(|it| it.rechecking.take()).is_none()
            || self.with_own_run(|worker, run, _| worker.rechecks().opt_out(run))
        {
            return Ok(());
        }
        while !self.with_own_run(|worker, run, now| worker.end_as_witness(run, now))
            && !self.identity.has_ended()
        {
            // The next commit is full.
            std::thread::sleep(Duration::from_millis(1));
        }
        Err(Error::Cancelled)
    }

    /// Call it before the code of a rechecked job's task runs. That must not run after an error.
    #[cold]
    pub(super) fn begin_recheck(
        &mut self,
        handlers: &Handlers,
        payload: &[u8],
        tables: &[Handle],
    ) -> Result<(), String> {
        let (part, is_last) =
            self.with_own_run(|it, run, _| (it.rechecks().begin(run), it.rechecks().is_last(run)));
        if part == Part::Barred {
            return Err("this host is barred from the job".into());
        }
        if is_last {
            let (kind, depth) = (self.label.kind, self.label.depth);
            let mut description = format!("`{}` at depth {depth}", handlers.name_of(kind, payload));
            let arguments = handlers.arguments(kind, payload, &mut tables.into());
            description.extend(arguments.map(|it| format!(", with the arguments {it}")));
            self.with_own_run(|worker, run, _| worker.rechecks().describe(run, description));
        }
        let is_drawn = part == Part::Drawn;
        let given = tables.iter().map(Handle::table).collect();
        self.flushes.get_or_insert_default().rechecking =
            Some(Rechecking { is_drawn, given, ..Rechecking::default() });
        Ok(())
    }

    /// Call it before a run does `what` could be neither held back nor compared.
    pub(super) fn check_unchecked(&mut self, what: &'static str) -> Result<(), Error> {
        self.rechecking().map_or(Ok(()), |_| Err(Error::Rechecked(what)))
    }

    /// The same for a call that cannot fail. The run fails as it ends instead.
    #[inline]
    pub(super) fn note_bound_read(&mut self) {
        self.rechecking().into_iter().for_each(|it| it.has_read_a_bound = true);
    }

    /// The run is one of its job's program of this `number`.
    pub(super) fn note_program(&mut self, number: i64) {
        if self.is_drawn() {
            self.with_own_run(|worker, run, _| worker.rechecks().note_program(run, number));
        }
    }

    /// It has found `inner` in `outer`.
    pub(super) fn note_references(&mut self, outer: &Handle, inner: &[TableRef]) {
        if let Some(it) = self.rechecking()
            && (it.given.contains(&outer.table()) || outer.put_by().get().is_none())
        {
            it.given.extend(inner.iter().map(TableRef::account));
        }
    }

    /// It is about to name this task to take its place.
    pub(super) fn note_named(&mut self, instead: &Call) {
        if self.is_drawn() {
            let digest = self.digest_of_task(instead);
            self.with_own_run(|worker, run, _| worker.rechecks().note_named(run, digest));
        }
    }

    /// It has set itself a limit, and goes over that at once if a witness has.
    pub(super) fn follow_witness_over_limit(&mut self) {
        if self.is_drawn()
            && self.with_own_run(|worker, run, _| worker.rechecks().should_exceed(run))
        {
            self.exceed_limit();
        }
    }

    /// It has emitted `value`, which is encoded in `result`. The encoding would not do, since a set has no fixed order.
    pub(super) fn note_result(&mut self, value: &impl Serialize, result: &Emitted) {
        if !self.is_drawn() {
            return;
        }
        let tables = Vec::from_iter(result.tables.iter().map(|it| self.digest_of_table(it)));
        let by_value = || {
            let aliases = result.tables.iter().map(Handle::table).zip(tables.iter().copied());
            with_aliases(aliases.collect(), || Survey::with_maps_in_any_order(value))
        };
        let digest = pickled(&result.payload)
            .and_then(|it| pickle::digest(&it, &tables))
            .or_else(|| Some(by_value()?.content))
            .unwrap_or_else(|| tables.iter().copied().fold(hash(&result.payload), join));
        self.drawn()
            .into_iter()
            .for_each(|it| it.results = it.results.wrapping_add(join(0, digest)));
    }

    /// Call it once the task of a rechecked job has returned. Says whether its effects will count.
    #[cold]
    pub(super) fn conclude_recheck(&mut self) -> Result<bool, Error> {
        let Some(&mut Rechecking { has_read_a_bound, is_drawn, results, .. }) = self.rechecking()
        else {
            return Ok(true);
        };
        if has_read_a_bound {
            return Err(Error::Rechecked("read a bound"));
        } else if !is_drawn {
            return Ok(true);
        }
        let counters =
            self.effects.counters.counters().map(digest_of_count).fold(0, u64::wrapping_add);
        let parts = [self.digest_of_children(), results, counters, self.effects.cancels.into()];
        let digest = parts.into_iter().fold(0, join);
        if self.drawn().is_some_and(|it| it.has_unknown_bytes.get()) {
            self.excuse();
            return Err(Error::Rechecked("pass on a kept table before that is saved"));
        } else if self.drawn().is_some_and(|it| it.has_incomparable_table.get()) {
            return Err(Error::Rechecked("pass on kept tables that an unchecked run has nested"));
        }
        Ok(self.with_own_run(|worker, run, _| worker.rechecks().conclude(run, digest)))
    }

    #[inline]
    pub(super) fn is_drawn(&mut self) -> bool {
        self.drawn().is_some()
    }

    #[inline]
    fn rechecking(&mut self) -> Option<&mut Rechecking> {
        self.flushes.as_mut()?.rechecking.as_mut()
    }

    #[inline]
    fn drawn(&mut self) -> Option<&mut Rechecking> {
        self.rechecking().filter(|it| it.is_drawn)
    }
}

fn digest_of_count((name, counter): (&str, Counter)) -> u64 {
    let way = match counter {
        Counter::Sum(_) => 0,
        Counter::Max(_) => 1,
        Counter::Wrapping(_) => 2,
        Counter::Overflowed | Counter::Mixed => 3,
    };
    join(join(hash(name.as_bytes()), way), counter.value())
}

/// The pickle in a result of Python's, which is a map of that and its tables.
fn pickled(payload: &[u8]) -> Option<Vec<u8>> {
    let rest = payload.get(1..)?.strip_prefix(b"\xa2\x67$pickle")?;
    ciborium::from_reader::<Value, _>(rest).ok()?.into_bytes().ok()
}
