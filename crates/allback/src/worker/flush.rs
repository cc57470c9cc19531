//! Children that start before their parent has returned.

use rustc_hash::FxHashSet;

use crate::limits::{Limit, MAX_FLUSHES};
use crate::{Context, Error};

/// What a run remembers of its own flushes.
#[derive(Default)]
pub(super) struct Flushes {
    /// The bank would take a second use of one for a rerun's, and drop its children.
    names: FxHashSet<u64>,
    /// The [version](super::NewProgram::run_as) of the code that gives those names, or zero.
    pub version: u32,
    /// Such a run is not tried again. A rerun from a checkpoint would not know that name, and lose the children.
    pub has_reused_a_name: bool,
}

impl Context {
    /// Starts the children spawned so far, and waits until the cluster has accepted them.
    ///
    /// They run even if this task then fails. The first flush of each `name` wins: when a rerun of
    /// this task flushes the same name, its children are dropped instead. So give the same name to
    /// the same children in every run. A run that gives one to further children gets [`Error::FlushNameUsed`].
    pub fn flush(&mut self, name: u64) -> Result<(), Error> {
        if self.spending.open_scopes > 0 {
            return Err(Error::FlushInScope);
        }
        self.check_sound()?;
        let has_children = self.has_unflushed_children();
        let Flushes { names, version, has_reused_a_name } =
            &mut **self.flushes.get_or_insert_default();
        if names.contains(&name) {
            *has_reused_a_name |= has_children;
            return if has_children { Err(Error::FlushNameUsed(name)) } else { Ok(()) };
        } else if names.len() == MAX_FLUSHES {
            return Err(Error::OverLimit(Limit::Flushes));
        }
        names.insert(name);
        *has_reused_a_name = false;
        let (version, children) = (*version, std::mem::take(self.children()));
        self.spending.keep_children(0, 0);
        self.tags.forget();
        let answer = self.identity.begin_asking(|worker, now| {
            let mut burst = self.burst.lock();
            burst.harvest(worker, now);
            let run = burst.run.as_ref().expect("a context is lent only to a run");
            worker.sending().flush(run, name, version, children, now)
        });
        self.await_bank(answer).map(drop)
    }

    /// The version under which an earlier run of this task has flushed, if any has.
    pub(super) fn flushed_before(&self) -> Option<u32> {
        self.with_own_run(|worker, run, _| worker.checkpoints().flushed_before(run))
    }

    pub(super) fn has_ever_flushed(&self) -> bool {
        self.flushes.as_ref().is_some_and(|it| !it.names.is_empty())
            || self.flushed_before().is_some()
    }

    pub(super) fn has_unflushed_children(&mut self) -> bool {
        self.release_repeats();
        !self.children().is_empty() || self.spending.sent_children > 0
    }
}
