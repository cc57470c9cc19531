//! Children that start before their parent has returned.

use rustc_hash::FxHashMap;

use crate::limits::{Limit, MAX_FLUSHES};
use crate::{Context, Error};

/// What a run remembers of its own flushes.
#[derive(Default)]
pub(super) struct Flushes {
    /// The bank would take a second use of one for a rerun's, and drop its children.
    /// Each is kept with how many came before it.
    names: FxHashMap<u64, usize>,
    /// How many of those came before its last checkpoint.
    saved: usize,
    /// The [version](super::NewProgram::run_as) of the code that gives those names, or zero.
    pub version: u32,
    /// Whether it has given one of those to further children. A rerun would not notice, and lose them.
    pub has_reused_a_name: bool,
}

impl Flushes {
    pub fn note_checkpoint(&mut self) {
        // The heir's own type says which version may run it.
        (self.version, self.saved) = (0, self.names.len());
    }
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
        let Flushes { names, saved, version, has_reused_a_name } =
            &mut **self.flushes.get_or_insert_default();
        if let Some(nth) = names.get(&name) {
            *has_reused_a_name |= has_children && nth < saved;
            return if has_children { Err(Error::FlushNameUsed(name)) } else { Ok(()) };
        } else if names.len() == MAX_FLUSHES {
            return Err(Error::OverLimit(Limit::Flushes));
        }
        names.insert(name, names.len());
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
