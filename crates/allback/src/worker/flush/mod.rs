//! Children that start before their parent has returned.

mod digest;
mod hash;
mod json;
mod pickle;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use allback_protocol::commit::{ChildrenDigest, Flush};
use allback_store::Store;
use allback_worker::{Call, Handle, PutBy};
use rustc_hash::FxHashMap;

use self::digest::{Sent, by_id};
use self::hash::{hash, join};
use crate::limits::{Limit, MAX_FLUSHES};
use crate::node::Identity;
use crate::{Context, Error, Refusal, TableRef};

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
    sent: Sent,
    /// Marks the tables that this run has put, once it has put any.
    putter: Option<u64>,
}

impl Flushes {
    pub fn note_checkpoint(&mut self) {
        // The heir's own type says which version may run it.
        (self.version, self.sent, self.saved) = (0, Sent::default(), self.names.len());
    }

    /// Ends the scope whose continuation went ahead as the child `at`.
    pub fn end_scope(&mut self, at: usize, is_filled: bool) {
        self.sent.end_scope(at as u64, is_filled);
    }
}

impl Context {
    /// Starts the children spawned so far, and waits until the cluster has accepted them.
    ///
    /// They run even if this task then fails. The first flush of each `name` wins: when a rerun of
    /// this task flushes the same name, its children are dropped instead. So give the same name to
    /// the same children in every run. A run that gives one to further children gets [`Error::FlushNameUsed`].
    /// A later run that gives other children a name from before its [checkpoint](Context::checkpoint) gets
    /// [`Error::FlushNameSpent`].
    pub fn flush(&mut self, name: u64) -> Result<(), Error> {
        if self.spending.open_scopes > 0 {
            return Err(Error::FlushInScope);
        }
        self.check_sound()?;
        self.settle()?;
        let has_children = self.has_unflushed_children();
        let Flushes { names, saved, .. } = &mut **self.flushes.get_or_insert_default();
        let is_second = match names.get(&name) {
            Some(_) if !has_children => return Ok(()),
            Some(nth) if nth >= saved => return Err(Error::FlushNameUsed(name)),
            Some(_) => true,
            None if names.len() == MAX_FLUSHES => return Err(Error::OverLimit(Limit::Flushes)),
            None => false,
        };
        let Flushes { sent, putter, .. } = &**self.flushes.get_or_insert_default();
        let digest =
            sent.with(&self.effects.children, &|it| by_content(&self.identity, *putter, it));
        if is_second {
            // The bank must hear of it. The next try begins at the checkpoint, and would pass for a repeat of the first use.
            self.is_spent(name, digest, true)?;
            return Err(Error::FlushNameUsed(name));
        }
        if has_children && self.flushed_before().is_some() && self.is_spent(name, digest, false)? {
            return Err(Error::FlushNameSpent(name));
        }
        let children = std::mem::take(self.children());
        let Flushes { names, version, sent, .. } = &mut **self.flushes.get_or_insert_default();
        names.insert(name, names.len());
        *sent = Sent::default();
        let flush = Flush { name, version: *version, digest };
        self.spending.keep_children(0, 0);
        self.tags.forget();
        let answer = self.identity.begin_asking(|worker, now| {
            let mut burst = self.burst.lock();
            burst.harvest(worker, now);
            let run = burst.run.as_ref().expect("a context is lent only to a run");
            worker.sending().flush(run, flush, children, now)
        });
        self.await_bank(answer).map(drop)
    }

    /// Asks the bank whether a checkpoint has left `name` behind with other children.
    fn is_spent(
        &mut self,
        name: u64,
        digest: ChildrenDigest,
        is_second: bool,
    ) -> Result<bool, Error> {
        let answer = self.identity.begin_asking(|worker, now| {
            let mut burst = self.burst.lock();
            let run = burst.single_out(worker, now);
            worker.checkpoints().check_flush(run, name, digest, is_second)
        });
        match self.await_bank(answer) {
            Err(Error::Refused(Refusal::NameTaken)) => Ok(true),
            answer => answer.map(|_| false),
        }
    }

    /// Takes the children that it still has. They belong to its next flush, if there is one.
    pub(super) fn take_children_to_send(&mut self) -> Vec<Call> {
        let children = std::mem::take(self.children());
        let Flushes { sent, putter, .. } = &mut **self.flushes.get_or_insert_default();
        sent.add(&children, &|it| by_content(&self.identity, *putter, it));
        children
    }

    /// Notes that this run has put `table`, with these tables `inside`.
    pub(super) fn note_put(&mut self, table: &TableRef, inside: &[Handle]) {
        static PUTTERS: AtomicU64 = AtomicU64::new(0);
        let putter = &mut self.flushes.get_or_insert_default().putter;
        let run = *putter.get_or_insert_with(|| PUTTERS.fetch_add(1, Ordering::Relaxed));
        let inside = inside.iter().map(|it| by_content(&self.identity, Some(run), it));
        table.handle.put_by().get_or_init(|| PutBy { run, inside: inside.fold(0, join) });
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

/// Stands for a table by what it holds if `putter` has put it, since the next run would put it anew. To learn that of
/// any other table, a flush would have to wait for its home.
fn by_content(identity: &Arc<Identity>, putter: Option<u64>, table: &Handle) -> u64 {
    let Some(put) = table.put_by().get().filter(|it| Some(it.run) == putter) else {
        return by_id(table);
    };
    // A save notes the likeness before it lets go of the bytes.
    if table.likeness().get().is_none()
        && let Some(body) = identity.with(|state, _| state.worker.puts().unsaved_body(table))
    {
        _ = table.likeness().set(Store::likeness_of(&body));
    }
    table.likeness().get().map_or_else(|| by_id(table), |it| join(hash(&it.0), put.inside))
}
