//! Children that start before their parent has returned.

mod digest;
mod json;
pub(super) mod pickle;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use allback_protocol::commit::{ChildrenDigest, Flush};
use allback_store::Store;
use allback_worker::{Call, Handle, PutBy};

use self::digest::by_id;
use crate::hash::{hash, join};
use crate::limits::{Limit, MAX_FLUSHES};
use crate::node::Identity;
use crate::run_state::flushes::{Flushes, Rechecking};
use crate::run_state::sent::Sent;
use crate::{Context, Error, Refusal, TableRef};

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
        self.check_unchecked("flush")?;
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
            sent.with(&self.effects.children, &|it| by_content(&self.identity, *putter, None, it));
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
        self.add_to_digest(&children);
        children
    }

    fn add_to_digest(&mut self, children: &[Call]) {
        let Flushes { sent, putter, rechecking, .. } = &mut **self.flushes.get_or_insert_default();
        sent.add(children, &|it| by_content(&self.identity, *putter, rechecking.as_ref(), it));
    }

    /// The digest of all the children of a run that has returned, and has never flushed.
    pub(super) fn digest_of_children(&mut self) -> u64 {
        let children = std::mem::take(self.children());
        self.add_to_digest(&children);
        self.effects.children = children;
        std::mem::take(&mut self.flushes.get_or_insert_default().sent).into_nested()
    }

    pub(super) fn digest_of_task(&self, task: &Call) -> u64 {
        let mut only = Sent::default();
        only.add(std::slice::from_ref(task), &|it| self.digest_of_table(it));
        only.into_nested()
    }

    pub(super) fn digest_of_table(&self, table: &Handle) -> u64 {
        let flushes = self.flushes.as_deref();
        let rechecking = flushes.and_then(|it| it.rechecking.as_ref());
        by_content(&self.identity, flushes.and_then(|it| it.putter), rechecking, table)
    }

    /// Notes that this run has put `table`, with these tables `inside`.
    pub(super) fn note_put(&mut self, table: &TableRef, inside: &[Handle]) {
        static PUTTERS: AtomicU64 = AtomicU64::new(0);
        let putter = &mut self.flushes.get_or_insert_default().putter;
        let run = *putter.get_or_insert_with(|| PUTTERS.fetch_add(1, Ordering::Relaxed));
        let digest = inside.iter().map(|it| self.digest_of_table(it)).fold(0, join);
        let rechecking = self.flushes.as_ref().and_then(|it| it.rechecking.as_ref());
        let is_comparable = inside.iter().all(|it| match (it.put_by().get(), rechecking) {
            (None, _) => true,
            (_, Some(rechecking)) if !rechecking.goes_by_content(it) => true,
            // This run cannot tell whether it was given that table, or has found it kept.
            (Some(put), None) if put.run != run => false,
            (Some(put), _) => put.is_comparable && it.likeness().get().is_some(),
        });
        table.handle.put_by().get_or_init(|| PutBy { run, inside: digest, is_comparable });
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
fn by_content(
    identity: &Arc<Identity>,
    putter: Option<u64>,
    rechecking: Option<&Rechecking>,
    table: &Handle,
) -> u64 {
    let is_kept = || rechecking.is_some_and(|it| it.goes_by_content(table));
    let Some(put) = table.put_by().get().filter(|it| Some(it.run) == putter || is_kept()) else {
        return by_id(table);
    };
    rechecking.filter(|_| !put.is_comparable).inspect(|it| it.has_incomparable_table.set(true));
    // A save notes the likeness before it lets go of the bytes.
    if table.likeness().get().is_none()
        && let Some(body) = identity.with(|state, _| state.worker.puts().unsaved_body(table))
    {
        _ = table.likeness().set(Store::likeness_of(&body));
    }
    let Some(likeness) = table.likeness().get() else {
        rechecking.inspect(|it| it.has_unknown_bytes.set(true));
        return by_id(table);
    };
    join(hash(&likeness.0), put.inside)
}
