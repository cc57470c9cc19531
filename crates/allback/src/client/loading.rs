//! Hands the pages of a suspended job to the bank that is to be its home.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use allback_protocol::commit::Request;
use allback_protocol::message::{Answer, Query};
use allback_protocol::resumption::{GIVE_UP_MS, Head, Loader, MAX_PAGE_BYTES, Order, Progress};
use allback_protocol::status::Verdict;
use allback_protocol::suspension::records::{self, Page};
use allback_protocol::tables::Likeness;
use allback_protocol::{BankId, JobId, TableId, codec};
use allback_worker::{Handle, Handles, Outcome};
use tokio::task::JoinSet;

use super::homes::Homes;
use super::{Client, Job, new_call};
use crate::Error;
use crate::error::check_name;

/// How long to wait for a home that is busy, at first and at most.
const PAUSES: (Duration, Duration) = (Duration::from_millis(2), Duration::from_millis(200));
const REMIND_EVERY: Duration = Duration::from_secs(2);
/// The same while no page can be sent. That keeps the job from failing, and leaves gaps in which another call can replace it.
const STALLED_REMIND_EVERY: Duration = Duration::from_millis(GIVE_UP_MS / 2);
const CANCELLED: &str = "it was cancelled meanwhile";

/// A job that is being resumed. If this is dropped, the job fails after a minute, unless another load replaces it.
pub(crate) struct Load<'a> {
    client: &'a Client,
    name: String,
    loader: Loader,
    /// Lets the home know that more is to come, for as long as this lives. Any step may wait for a place or a bank.
    reminder: JoinSet<()>,
}

impl<'a> Load<'a> {
    /// Finds out what has come of a copy under `job.name`. It changes nothing before the first page is added.
    /// Call it before the copy's tables are imported.
    pub fn new(
        client: &'a Client,
        copy: u64,
        job: records::Job,
        program: Option<Likeness>,
        rewinds: Option<JobId>,
    ) -> Result<Load<'a>, Error> {
        check_name(&job.name)?;
        let options = client.job_options();
        // Any bank will do: one that is behind only makes the job go back once more, if a task of it fails.
        let (_, answer) = client.0.background.wait(client.0.banks.ask_any(Query::Membership))?;
        let Answer::Membership(membership) = answer else { return Err(Error::Protocol) };
        let write_offs = membership.write_offs();
        let (call, lacks_backup) = (new_call()?, rewinds.is_none() && client.place_lacks(copy));
        let head = Head { copy, job, call, program, options, rewinds, write_offs, lacks_backup };
        let (name, loader) = (head.job.name.clone(), Loader::new(head));
        let mut load = Load { client, name, loader, reminder: JoinSet::new() };
        load.catch_up(&Handles::new())?;
        Ok(load)
    }

    /// Whether the job has had all of its pages, from this client or another.
    pub fn is_whole(&self) -> bool {
        matches!(self.loader.progress(), Some(Progress::Whole(_)))
    }

    /// Whether nothing has been made of the copy, and nothing is in its way.
    pub fn may_begin(&self) -> bool {
        self.loader.progress() == Some(Progress::Absent)
    }

    /// The job, once it has been made.
    pub fn job(&self) -> Option<Job> {
        match self.loader.progress()? {
            Progress::Absent | Progress::Waiting => None,
            Progress::Loading { job, .. } | Progress::Whole(job) | Progress::Ended(job) => {
                Some(Job::submitted(self.client, job, &self.name))
            }
        }
    }

    /// Sends the [next page](Loader::add). `table` gives the table that has taken the place of an old one, and
    /// `keeps` whether that goes on under the old one's id.
    pub fn add(
        &mut self,
        mut page: Page,
        table: impl Fn(TableId) -> Option<Handle>,
        keeps: impl Fn(TableId) -> bool,
    ) -> Result<(), Error> {
        let mut named = HashMap::new();
        page.renumber_tables(|(old, origin)| {
            let new = named.entry(old).or_insert_with(|| table(old));
            let new = new.as_ref().map_or(old, Handle::table);
            (new, if keeps(origin) { origin } else { new })
        });
        let Some(tables) = named.into_values().collect() else {
            return self.abandon().and(Err(unsound("a table is missing")));
        };
        self.loader.add(page);
        match self.catch_up(&tables) {
            // The call will start over with new tables, and must not so undo a `cancel`.
            Err(Error::Fenced) => self.abandon().and(Err(Error::Fenced)),
            outcome => outcome,
        }
    }

    /// Lets the job end by itself from now on.
    pub fn finish(mut self) -> Result<Job, Error> {
        if let Err(flaw) = self.loader.finish() {
            return self.abandon().and(Err(unsound(flaw)));
        }
        self.catch_up(&Handles::new())?;
        self.job().ok_or(Error::Protocol)
    }

    /// Leaves nothing of a job that will never have all of its pages. Errs if somebody has cancelled or deleted it.
    pub fn abandon(&self) -> Result<(), Error> {
        let Some(job) = self.job() else { return Ok(()) };
        let request = Request::Resume(Order::Abandon(job.id()));
        match self.ask(request, &Handles::new())? {
            Progress::Ended(_) if remove(&job)? == Verdict::Cancelled => {
                Err(Error::NotResumed(CANCELLED.into()))
            }
            _ => Ok(()),
        }
    }

    fn catch_up(&mut self, tables: &Handles) -> Result<(), Error> {
        let mut pause = PAUSES.0;
        while let Some(request) = self.loader.request() {
            if self.loader.must_pause() {
                std::thread::sleep(pause);
                pause = (pause + pause / 2).min(PAUSES.1);
            }
            // No link would carry it, and it would be sent for ever. A page also comes with a list of its tables.
            if codec::encode(&request).len() > MAX_PAGE_BYTES + MAX_PAGE_BYTES / 2 {
                return self.abandon().and(Err(unsound("a record is too large")));
            }
            let progress = self.ask(request, tables)?;
            self.loader.handle(progress);
            if let Progress::Loading { job, .. } = progress
                && self.reminder.is_empty()
            {
                let (client, own) = (&self.client.0, self.client.identity()?.id_if_joined());
                let reminders = remind(client.homes.clone(), job, own.map(|it| it.bank));
                self.reminder.spawn_on(reminders, &client.background.runtime);
            }
        }
        let (Some(Progress::Ended(_)), Some(job)) = (self.loader.progress(), self.job()) else {
            return Ok(());
        };
        Err(Error::NotResumed(remove(&job)?.reason().unwrap_or(CANCELLED).into()))
    }

    fn ask(&self, request: Request, tables: &Handles) -> Result<Progress, Error> {
        match self.client.request(request, tables.clone())? {
            Outcome::Resumption(progress) => Ok(progress),
            _ => Err(Error::Protocol),
        }
    }
}

/// Deletes a job that is ending, and gives its verdict.
fn remove(job: &Job) -> Result<Verdict, Error> {
    let verdict = job.wait()?.verdict.ok_or(Error::Protocol)?;
    job.delete().map(|()| verdict)
}

/// Pages go by way of the client's `own` bank, and reminders do not.
async fn remind(homes: Homes, job: JobId, own: Option<BankId>) {
    let mut last = Instant::now();
    loop {
        tokio::time::sleep(REMIND_EVERY).await;
        if own.is_none_or(|it| homes.hears(it)) || last.elapsed() >= STALLED_REMIND_EVERY {
            last = Instant::now();
            _ = homes.ask(Query::Request(Request::Resume(Order::Ask(job)).into())).await;
        }
    }
}

fn unsound(flaw: impl std::fmt::Display) -> Error {
    Error::NotResumed(format!("its copy is not sound: {flaw}"))
}
