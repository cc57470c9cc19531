//! Copies a job out of its cluster, to a place.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use allback_place::{Draft, Location, PlaceError, Saved, Storage};
use allback_protocol::commit::{Refusal, Reply, Request};
use allback_protocol::message::{Answer, Query};
use allback_protocol::status::{JobStatus, Verdict};
use allback_protocol::suspension::{Audit, Cut, LEASE, Mode, Order, Progress};
use allback_protocol::{BankId, JobId};
use allback_store::{MoveError, Store, StoreError};
use futures_util::stream::{self, FuturesOrdered, StreamExt, TryStreamExt};
use tokio::time::{sleep, timeout};

use super::homes::WARN_EVERY;
use super::{Client, new_call};
use crate::{Error, payload};

const POLL: Duration = Duration::from_millis(20);
const RENEW_EVERY: Duration = Duration::from_secs(1);
/// Renewals may be answered long after they have been heard, since their answers wait behind pages.
const RENEWALS_AHEAD: usize = 600;
const PAGES_AHEAD: usize = 8;
/// After a page that has taken so long, they are asked for one by one. Whatever else the client needs waits behind them.
const SLOW_PAGE: Duration = Duration::from_secs(2);
/// Each cut pauses the job, so a call fails once it has lost so many.
const MOST_CUTS: u32 = 8;
/// A table in S3 is uploaded again once it is this old, or a rule for expiry would take it long before the rest of its copy.
const SUSPENSION_AGE: Duration = Duration::from_secs(3600);
/// The same for a backup, which the next soon replaces. Such rules count in days.
const BACKUP_AGE: Duration = Duration::from_secs(12 * 3600);

/// A whole copy of a job, which [`Client::resume`] can go on with.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct JobCopy {
    /// Where it is: an absolute path, or an S3 address.
    pub place: String,
    /// How much room it takes there.
    pub bytes: u64,
}

impl Client {
    /// How long [`Client::suspend`] gives running tasks to finish, or to save their progress.
    pub const SUSPEND_GRACE: Duration = Duration::from_secs(3);

    /// Copies the job of this name to a folder or an S3 address, with its tables and its program, and then ends it
    /// as [suspended](Verdict::Suspended). Any cluster can [resume](Client::resume) it.
    ///
    /// An earlier copy of the job there is replaced once the new one is whole, and a place of another job is
    /// refused. If this fails or its process dies, the job goes on. Repeating it is harmless.
    pub fn suspend(&self, name: &str, to: impl Into<Location>) -> Result<JobCopy, Error> {
        self.suspend_with_grace(name, to, Client::SUSPEND_GRACE)
    }

    /// The same, for tasks that need another time than [`Client::SUSPEND_GRACE`] to save their progress.
    pub fn suspend_with_grace(
        &self,
        name: &str,
        to: impl Into<Location>,
        grace: Duration,
    ) -> Result<JobCopy, Error> {
        self.copy_job_while(name, to.into(), Some(grace), &|| true)
    }

    /// Makes the same copy as [`Client::suspend`], but the job keeps running. It writes only the tables that the place
    /// lacks. If it fails, the place keeps its last whole copy.
    pub fn back_up(&self, name: &str, to: impl Into<Location>) -> Result<JobCopy, Error> {
        self.copy_job_while(name, to.into(), None, &|| true)
    }

    /// Suspends a job with that `grace`, or else backs it up. It lets the job go on once the copy is no longer wanted.
    #[doc(hidden)]
    pub fn copy_job_while(
        &self,
        name: &str,
        to: Location,
        grace: Option<Duration>,
        is_wanted: &dyn Fn() -> bool,
    ) -> Result<JobCopy, Error> {
        self.copy_job(name, to, grace, is_wanted, &|_| {})
    }

    /// The same. If the job's tables cannot be copied, `on_fault` gets the cause.
    pub(super) fn copy_job(
        &self,
        name: &str,
        to: Location,
        grace: Option<Duration>,
        is_wanted: &dyn Fn() -> bool,
        on_fault: &dyn Fn(&MoveError),
    ) -> Result<JobCopy, Error> {
        let stop =
            |it: Duration| Mode::Stop { grace_ms: it.as_millis().try_into().unwrap_or(u32::MAX) };
        let mode = grace.map_or(Mode::KeepRunning, stop);
        let (status, store) = (self.job(name)?.status()?, &self.identity()?.store.clone());
        self.0.background.wait(async {
            if let Some(verdict) = &status.verdict {
                return find_copy(Storage::open(to).await, &status, verdict).await;
            }
            let storage = &Storage::create(to).await?;
            let attempt = Attempt {
                client: self,
                job: status.id,
                call: 0,
                mode,
                store,
                storage,
                is_wanted,
                on_fault,
            };
            try_out(storage, &status).await?;
            attempt.repeat(&status).await
        })
    }
}

/// A trial, so that a place which cannot be used disturbs no task. Tries that were cut short may have filled it.
async fn try_out(storage: &Storage, job: &JobStatus) -> Result<(), PlaceError> {
    let origin = origin(job);
    let trial = async || Draft::begin(storage, &job.name, &origin).await?.tidy().await;
    match trial().await {
        Err(PlaceError::Failed { .. })
            if Draft::clear_unfinished(storage, &origin).await.unwrap_or(false) =>
        {
            tracing::warn!("removed what earlier tries had left in {storage}");
            trial().await
        }
        outcome => outcome,
    }
}

async fn tidy(draft: Option<Draft>) {
    if let Some(draft) = draft {
        _ = draft.tidy().await.inspect_err(warn_of_stale_files);
    }
}

fn warn_of_stale_files(error: &PlaceError) {
    tracing::warn!("stale files stay until the next copy: {error}");
}

/// What tells a job from any other in the world. It stays the same when the job is resumed.
pub(super) fn origin(job: &JobStatus) -> Vec<u8> {
    origin_of(&job.name, job.submitted_unix_ms)
}

pub(super) fn origin_of(name: &str, submitted_unix_ms: u64) -> Vec<u8> {
    [&submitted_unix_ms.to_le_bytes(), name.as_bytes()].concat()
}

/// What comes of a job that has ended. If it was suspended to this very place, the call is a repeat.
async fn find_copy(
    storage: Result<Storage, PlaceError>,
    job: &JobStatus,
    verdict: &Verdict,
) -> Result<JobCopy, Error> {
    match (verdict, storage) {
        (Verdict::Suspended { place }, Ok(storage)) if storage.is_at(place).await => {
            let saved = Saved::open(&storage).await?;
            if !saved.is_of(&origin(job)) {
                return Err(PlaceError::OtherJob(place.clone()).into());
            }
            Ok(JobCopy { place: place.clone(), bytes: saved.bytes() })
        }
        _ => Err(Error::NotSuspended(format!("it has ended as {verdict}"))),
    }
}

/// One cut of a job, on its way to a place.
#[derive(Clone, Copy)]
struct Attempt<'a> {
    client: &'a Client,
    job: JobId,
    call: u64,
    mode: Mode,
    store: &'a Store,
    storage: &'a Storage,
    is_wanted: &'a dyn Fn() -> bool,
    on_fault: &'a dyn Fn(&MoveError),
}

impl Attempt<'_> {
    /// Runs with a new call, for as long as only the cut is lost.
    async fn repeat(self, job: &JobStatus) -> Result<JobCopy, Error> {
        for _ in 0..MOST_CUTS {
            match (Attempt { call: new_call()?, ..self }).run(job).await {
                // Only the cut keeps the tables of a job that runs, so one that is freed tells of the same loss.
                Err(Error::Refused(Refusal::CutGone) | Error::Table(StoreError::Freed(_))) => {
                    tracing::warn!(
                        "the job has changed meanwhile, or its banks have let go of it; starting over"
                    )
                }
                outcome => return outcome,
            }
        }
        Err(Error::NotSuspended(format!(
            "its banks have let go of it {MOST_CUTS} times, as when one has no link to this machine for {} s",
            LEASE.as_secs()
        )))
    }

    async fn run(self, job: &JobStatus) -> Result<JobCopy, Error> {
        let unwanted = async {
            while (self.is_wanted)() {
                sleep(POLL).await;
            }
        };
        let mut draft = None;
        let outcome = tokio::select! {
            biased;
            () = unwanted => Err(Error::Cancelled),
            outcome = self.copy(job, &mut draft) => outcome,
        };
        // The next backup may be waiting for the cut. Once that has claimed its edition, this one can remove nothing.
        tidy(draft.take_if(|_| outcome.is_ok())).await;
        // A home that does not hear this lets go by itself in that time.
        _ = timeout(LEASE, self.order(Order::LetGo { call: self.call })).await;
        tidy(draft).await;
        outcome
    }

    async fn copy(&self, job: &JobStatus, draft: &mut Option<Draft>) -> Result<JobCopy, Error> {
        let ended = async |verdict| find_copy(Ok(self.storage.clone()), job, &verdict).await;
        if let Some(verdict) = self.reach_banks().await? {
            return ended(verdict).await;
        }
        let cut = match self.cut().await? {
            Ok(cut) => cut,
            Err(verdict) => return ended(verdict).await,
        };
        // A job has one cut at a time. If the edition were claimed sooner, an earlier cut could get a later one.
        let write = async {
            let draft = draft.insert(Draft::begin(self.storage, &job.name, &origin(job)).await?);
            // The cut may have gone to another before this claim was made. That one's edition would then be the earlier.
            self.order(Order::Renew(cut.id)).await?;
            _ = draft.clear_earlier().await.inspect_err(warn_of_stale_files);
            let bytes = self.write(&cut, draft).await?;
            self.check_scopes(&cut).await.map(|()| bytes)
        };
        let bytes = tokio::select! {
            bytes = write => bytes,
            Err(error) = self.renew(&cut) => return Err(error),
        };
        // If the cut is lost, whoever has the next may have cleared this try away. That is no fault of the place.
        if let Err(Error::Place(_)) = bytes
            && let Ok(renewal) = timeout(LEASE, self.order(Order::Renew(cut.id))).await
        {
            renewal?;
        }
        let bytes = bytes?;
        let place = self.storage.to_string();
        if self.mode == Mode::KeepRunning {
            return Ok(JobCopy { place, bytes });
        }
        self.end(&cut, &place).await?;
        let status = self.client.0.homes.ask(Query::Job { job: self.job, wait: true }).await;
        match status.and_then(super::one_job).map(|it| it.verdict) {
            // Whoever waited for the job may have deleted it already.
            Ok(Some(Verdict::Suspended { .. })) | Err(Error::Refused(Refusal::NoSuchJob)) => {
                Ok(JobCopy { place, bytes })
            }
            verdict => ended(verdict?.ok_or(Error::Protocol)?).await,
        }
    }

    /// Waits until every bank answers, or gives the job's verdict. A cut that this machine cannot read would only
    /// pause the job, and keep other clients from theirs.
    async fn reach_banks(&self) -> Result<Option<Verdict>, Error> {
        let (homes, mut warn_at) = (&self.client.0.homes, Instant::now() + WARN_EVERY);
        while let Some(bank) = homes.silent_bank().await? {
            let status =
                super::one_job(homes.ask(Query::Job { job: self.job, wait: false }).await?)?;
            if status.verdict.is_some() {
                return Ok(status.verdict);
            }
            if Instant::now() > warn_at {
                tracing::warn!("waiting for bank {bank}, which does not answer this machine");
                warn_at = Instant::now() + WARN_EVERY;
            }
            sleep(POLL).await;
        }
        Ok(None)
    }

    /// Has the banks take a cut, unless the job ends first.
    async fn cut(&self) -> Result<Result<Cut, Verdict>, Error> {
        let mut warn_at = Instant::now() + WARN_EVERY;
        loop {
            let reply = self.order(Order::Cut { call: self.call, mode: self.mode }).await?;
            let Reply::Suspension(progress) = reply else { return Err(Error::Protocol) };
            let obstacle = match progress {
                Progress::Whole(cut) => return Ok(Ok(cut)),
                Progress::Ended(verdict) => return Ok(Err(verdict)),
                Progress::Failed(reason) => return Err(Error::NotSuspended(reason)),
                Progress::Waiting => "another suspend, a resume or a bank's removal".into(),
                Progress::Cutting(banks) => {
                    let banks = Vec::from_iter(banks.iter().map(|bank| bank.to_string()));
                    format!("the job to come to rest at bank {}", banks.join(", "))
                }
            };
            if Instant::now() > warn_at {
                tracing::warn!("waiting for {obstacle}");
                warn_at = Instant::now() + WARN_EVERY;
            }
            sleep(POLL).await;
        }
    }

    /// Has the job end for its copy. Every bank must first say that it has not gone on.
    async fn end(&self, cut: &Cut, place: &str) -> Result<(), Error> {
        let end = || self.order(Order::End { cut: cut.id, place: place.into() });
        let mut warn_at = Instant::now() + WARN_EVERY;
        while let Reply::Suspension(Progress::Cutting(banks)) = end().await? {
            if let Some(bank) = banks.first().filter(|_| Instant::now() > warn_at) {
                tracing::warn!("the copy is whole, but the job cannot end without bank {bank}");
                warn_at = Instant::now() + WARN_EVERY;
            }
            sleep(POLL).await;
        }
        Ok(())
    }

    /// Writes all of a cut, and says how large the copy is.
    async fn write(&self, cut: &Cut, draft: &mut Draft) -> Result<u64, Error> {
        let mut queries = cut.parts.iter().flat_map(|it| (0..it.pages).map(|page| (it.bank, page)));
        let ask = |(bank, page)| async move { (Instant::now(), self.page(cut, bank, page).await) };
        let (mut answers, mut ahead) = (FuturesOrdered::new(), 1_usize);
        let (mut audit, mut tables) = (Audit::default(), BTreeSet::new());
        loop {
            answers.extend(queries.by_ref().take(ahead.saturating_sub(answers.len())).map(ask));
            let Some((asked_at, answer)) = answers.next().await else { break };
            ahead = if asked_at.elapsed() < SLOW_PAGE { PAGES_AHEAD.min(ahead + 1) } else { 1 };
            let Answer::Page(mut page) = answer? else { return Err(Error::Protocol) };
            audit.add(&page);
            page.visit_tables(|table| _ = tables.insert(table));
            // CBOR has the names of fields, so that a later release can read it.
            let mut bytes = Vec::new();
            ciborium::into_writer(&page, &mut bytes).map_err(payload::encoding)?;
            draft.add_page(page.section(), &bytes).await?;
        }
        audit.conclude().map_err(|flaw| Error::NotSuspended(flaw.to_string()))?;
        let (tables, place) = (Vec::from_iter(tables), (self.storage, draft.edition()));
        let most_age = if self.mode == Mode::KeepRunning { BACKUP_AGE } else { SUSPENSION_AGE };
        let earlier = (draft.earlier_tables().await?, most_age);
        let index = self.store.export(&tables, place, earlier).await.inspect_err(self.on_fault)?;
        Ok(draft.seal(&index).await?)
    }

    /// Gives the cut up once the page's bank has been silent for a [`LEASE`] in all, since renewals would keep it for ever.
    async fn page(&self, cut: &Cut, bank: BankId, page: u64) -> Result<Answer, Error> {
        let homes = &self.client.0.homes;
        let silence = async {
            let mut left = LEASE;
            while !left.is_zero() {
                sleep(RENEW_EVERY).await;
                if !homes.hears(bank) {
                    left = left.saturating_sub(RENEW_EVERY);
                }
            }
        };
        tokio::select! {
            biased;
            answer = homes.ask(Query::CutPage { cut: cut.id, bank, page }) => answer,
            () = silence => Err(Refusal::CutGone.into()),
        }
    }

    /// A job does not end for a copy that its own cluster could not resume.
    async fn check_scopes(&self, cut: &Cut) -> Result<(), Error> {
        let bytes: u64 = cut.parts.iter().map(|it| it.scope_bytes).sum();
        // What is at one bank has fitted there.
        if cut.parts.iter().any(|it| it.scope_bytes == bytes) {
            return Ok(());
        }
        let home = match self.client.0.homes.ask_at(cut.id.home, Query::Status).await {
            Ok(Answer::Status(home, ..)) => home,
            Err(Error::Refused(Refusal::Elsewhere(_))) => return Err(Refusal::CutGone.into()),
            other => return other.and(Err(Error::Protocol)),
        };
        if bytes <= home.frontier_limit_bytes {
            return Ok(());
        }
        let need = format!(
            "its copy is whole, but its open scopes take {} MiB, so only banks with a larger `--frontier-mb` than that \
             can resume it",
            bytes.div_ceil(1 << 20)
        );
        if self.mode != Mode::KeepRunning {
            return Err(Error::NotSuspended(format!(
                "{need}. It goes on here until you cancel it"
            )));
        }
        tracing::warn!("{need}");
        Ok(())
    }

    /// Ends only with an error.
    async fn renew(&self, cut: &Cut) -> Result<(), Error> {
        let ticks = stream::repeat(RENEW_EVERY).then(sleep).map(Ok);
        let renew = |()| async { self.order(Order::Renew(cut.id)).await.map(drop) };
        ticks.try_for_each_concurrent(RENEWALS_AHEAD, renew).await
    }

    async fn order(&self, order: Order) -> Result<Reply, Error> {
        self.client.check_may_change()?;
        let request = Request::Suspend(self.job, order);
        match self.client.0.homes.ask(Query::Request(request.into())).await? {
            Answer::Reply(reply) => Ok(reply),
            _ => Err(Error::Protocol),
        }
    }
}
