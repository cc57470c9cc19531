//! A client protects its job, and takes it back to a backup: on a whim, and whenever a write-off has stranded it.
//!
//! The rest of its mission goes on asking by the job's first id.

use std::cell::{Cell, RefCell};
use std::pin::pin;
use std::rc::Rc;
use std::task::Poll;

use allback_protocol::JobId;
use allback_protocol::commit::Request;
use allback_protocol::message::{Answer, Query};
use allback_protocol::resumption::Order;
use allback_protocol::status::JobStatus;
use allback_protocol::suspension::{self, Mode};

use super::Identity;
use super::suspension::{Copy, Notes};
use crate::{TaskNo, ms, one_in, pick};

impl Identity {
    /// Does a `round` of a mission, and meanwhile rewinds its job if that is stranded.
    pub(super) async fn guarding<T>(
        &self,
        root: TaskNo,
        notes: &RefCell<Notes>,
        round: impl Future<Output = T>,
    ) -> T {
        if !self.shared.rewinds {
            return round.await;
        }
        // A client that starts again finds its job by the id that it has written down.
        let protected = notes.borrow().protected;
        if let Some(job) = protected {
            self.status(job).await;
        }
        // A rewind is not dropped half way, since the answer to a put would keep its table.
        let (mut round, mut outcome, is_over) = (pin!(round), None, Cell::new(false));
        let mut guard = pin!(async {
            while !is_over.get() {
                self.sleep(ms(300)).await;
                self.rewind(root, notes, false).await;
            }
        });
        std::future::poll_fn(|cx| {
            if !is_over.get()
                && let Poll::Ready(it) = round.as_mut().poll(cx)
            {
                outcome = Some(it);
                is_over.set(true);
            }
            guard.as_mut().poll(cx).map(|()| outcome.take().expect("the round is over"))
        })
        .await
    }

    /// Gives nothing if the backup fails.
    pub(super) async fn back_up_and_perhaps_rewind(
        &self,
        root: TaskNo,
        job: JobId,
        call: u64,
        notes: &RefCell<Notes>,
    ) -> Option<()> {
        notes.borrow_mut().protected = Some(job);
        self.request_of_home(Request::Resume(Order::Protect(job)), &[]).await;
        let era = self.status(job).await?.protection?.era;
        let cut = self.cut(job, call, Mode::KeepRunning).await?;
        let pages = self.read(&cut).await;
        self.order(job, suspension::Order::LetGo { call }).await;
        let copy = Copy { id: call, cut: cut.id, mode: Mode::KeepRunning, pages: pages? };
        notes.borrow_mut().backup = Some(Rc::new(copy));
        self.request_of_home(Request::Resume(Order::BackedUp(job, era)), &[]).await;
        let mut rng = self.shared.rng().fork();
        self.sleep(ms(pick(&mut rng, &[0, 30, 300]))).await;
        self.rewind(root, notes, !one_in(&mut rng, 3)).await
    }

    /// Takes the job back to its last backup, if it is stranded or else `anyway`. Or confirms it.
    async fn rewind(&self, root: TaskNo, notes: &RefCell<Notes>, anyway: bool) -> Option<()> {
        let job = notes.borrow().protected?;
        let before = self.status(job).await.filter(|it| it.verdict.is_none())?;
        let (protection, backup) = (before.protection.as_ref()?, notes.borrow().backup.clone());
        // No table is missed here, but some are taken to be.
        let is_missing =
            protection.is_unconfirmed && before.rewinds < 4 && one_in(&mut self.shared.rng(), 3);
        if let Some(copy) = backup.filter(|_| anyway || is_missing || protection.is_stranded) {
            self.shared.checker().pausing(before.id);
            self.load(root, &copy, &self.put_anew(&copy).await?, Some(before.id)).await?;
            let after = self.status(copy.cut.job).await?;
            self.shared.checker().rewound(&before, &after);
        } else if protection.is_unconfirmed {
            self.confirm(before.id).await;
        }
        Some(())
    }

    async fn confirm(&self, job: JobId) {
        let mut after = None;
        while let (_, Answer::Tables(page)) = self.ask_home(Query::TablesOf(job, after)).await {
            after = page.last().copied();
            self.shared.checker().looked_for(job, page);
            if after.is_none() {
                self.request_of_home(Request::Resume(Order::Confirm(job)), &[]).await;
                return;
            }
        }
    }

    async fn status(&self, job: JobId) -> Option<JobStatus> {
        let (_, answer) = self.ask_home(Query::Job { job, wait: false }).await;
        let status = if let Answer::Jobs(mut jobs) = answer { jobs.pop() } else { None };
        let was_deleted = self.shared.checker().was_deleted(job);
        match &status {
            Some(status) => self.shared.checker().leads_to(job, status.id),
            None if was_deleted => {}
            None => self.shared.checker().missed(job),
        }
        status
    }
}
