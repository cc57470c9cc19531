//! Reads a suspended job from its place: first the tables, and then the records that refer to them.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use allback_place::{Location, PlaceError, Saved, Storage};
use allback_protocol::commit::Request;
use allback_protocol::names::Matter;
use allback_protocol::settings::{JobOptions, JobSettings};
use allback_protocol::status::{JobStatus, Verdict};
use allback_protocol::suspension::records::{self, Page};
use allback_protocol::tables::Likeness;
use allback_protocol::{BankId, JobId, TableId};
use allback_store::{MoveError, StoreError, Verified};

use super::homes::until_at_home;
use super::job::NEWS_LAG;
use super::loading::Load;
use super::suspend::{origin, origin_of};
use super::{Client, Job, forward};
use crate::node::{Identity, import_tables};
use crate::{Error, Refusal, TableRef, payload};

/// What is to change about a job as it is [resumed](Client::resume_with).
#[derive(Clone, Debug, Default)]
pub struct ResumeOptions {
    /// Another name than it had. That makes it another job, which needs a place of its own.
    pub name: Option<String>,
    /// The program that its tasks are to run from now on, as in [`Job::retry_with`].
    pub program: Option<TableRef>,
}

impl Client {
    /// Goes on with a job that was [suspended](Client::suspend) or [backed up](Client::back_up), by any cluster.
    ///
    /// A copy that is damaged or partial is refused. Repeating this is harmless: you get the job that was made of
    /// the same copy. If this is cut short, the job may be there, and fails after a minute.
    pub fn resume(&self, from: impl Into<Location>) -> Result<Job, Error> {
        self.resume_with(from, ResumeOptions::default())
    }

    /// The same, under another name or with a mended program.
    pub fn resume_with(
        &self,
        from: impl Into<Location>,
        options: ResumeOptions,
    ) -> Result<Job, Error> {
        self.resume_as(from.into(), options, None)
    }

    /// The same. To a repeat, its program is the same as any other with this `digest`, whatever its bytes.
    #[doc(hidden)]
    pub fn resume_as(
        &self,
        from: Location,
        options: ResumeOptions,
        digest: Option<[u8; 32]>,
    ) -> Result<Job, Error> {
        let job = self.read_copy(from, options.program.as_ref(), |identity, saved| {
            resume(self, identity, saved, &options, digest.map(Likeness::of))
        });
        job?.with_its_backups()
    }

    /// Has the copy at a place take over from a protected `job`. Says no if another client is at that, or if it is not needed any more.
    pub(super) fn rewind(&self, job: &JobStatus, from: Location) -> Result<bool, Error> {
        self.read_copy(from, None, |identity, saved| {
            if !saved.is_of(&origin(job)) {
                return Err(PlaceError::OtherJob(saved.storage().to_string()).into());
            }
            let record = self.0.background.wait(first_page(saved))?;
            let load = Load::new(self, saved.id(), (*record).clone(), None, Some(job.id))?;
            if !load.may_begin() {
                return Ok(false);
            }
            if job.protection.as_ref().is_some_and(|it| it.programs > record.amendments.programs) {
                self.check_program(identity, job.id)?;
            }
            build(self, identity, saved, load, record, None)?;
            Ok(self.job_with_id(job.id)?.id() != job.id)
        })
    }

    /// Errs unless the program that a job was last given can be read. With that lost, it would go back again and again.
    fn check_program(&self, identity: &Arc<Identity>, job: JobId) -> Result<(), Error> {
        let program = until_at_home(|| {
            let home = self.locate(Matter::Jobs(job.home()))?;
            identity.request_table(forward(home, &Request::KeepProgram(job))?)
        })?;
        let (tables, verified) = ([program.account()], Verified::default());
        match self.0.background.wait(identity.store.find_copies(&tables, &verified)) {
            Err(MoveError::NoCopy(_) | MoveError::Table(StoreError::Lost(_))) => Err(Error::NotResumed(
                "its new program was lost before a backup had it: repeat `allback retry --program`".into(),
            )),
            found => Ok(found.map(drop)?),
        }
    }

    /// Starts over after a fence, and when a later copy has replaced the one that was being read.
    fn read_copy<T>(
        &self,
        from: Location,
        program: Option<&TableRef>,
        read: impl Fn(&Arc<Identity>, &mut Saved) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let background = &self.0.background;
        let storage = background.wait(Storage::open(from))?;
        let (mut was_overtaken, warn) = (false, |error: &PlaceError| tracing::warn!("{error}"));
        loop {
            let identity = self.identity()?;
            // A fence has voided it for good, so it would not help to start over.
            identity.check(&Vec::from_iter(program.map(|it| it.handle.clone())))?;
            let mut saved = background.wait(Saved::open(&storage))?;
            // Otherwise it would never finish while backups come more often than it takes.
            let holds = was_overtaken && background.wait(saved.hold()).inspect_err(warn).is_ok();
            let outcome = read(&identity, &mut saved);
            if holds {
                _ = background.wait(saved.release()).inspect_err(warn);
            }
            match outcome {
                Err(Error::Fenced) => {}
                Err(Error::Place(PlaceError::Damaged { .. }))
                    if background.wait(saved.is_replaced())? =>
                {
                    tracing::warn!(
                        "a later copy has replaced the one that was being read; starting over"
                    );
                    was_overtaken = true;
                }
                outcome => return outcome,
            }
        }
    }
}

fn resume(
    client: &Client,
    identity: &Arc<Identity>,
    saved: &mut Saved,
    ResumeOptions { name, program }: &ResumeOptions,
    likeness: Option<Likeness>,
) -> Result<Job, Error> {
    let mut record = client.0.background.wait(first_page(saved))?;
    if program.is_some() && !is_shipped(&record) {
        return Err(Refusal::NotShipped.into());
    }
    record.name = name.clone().unwrap_or(record.name);
    client.check_place(&record.name, Some(origin_of(&record.name, record.submitted_unix_ms)))?;
    let look = |program| Load::new(client, saved.id(), (*record).clone(), program, None);
    let likeness = match (program, likeness) {
        (Some(program), None) => identity.likeness(std::slice::from_ref(&program.handle))?,
        _ => likeness,
    };
    let (load, is_repeat) = match look(likeness) {
        Err(Error::Refused(Refusal::NameTaken)) if likeness.is_some() => {
            (Some(look(None)?).filter(Load::is_whole).ok_or(Refusal::NameTaken)?, false)
        }
        load => (load?, likeness.is_some()),
    };
    if let Some(job) = load.job().filter(|_| load.is_whole()) {
        return program.iter().try_for_each(|it| mend(&job, it, is_repeat)).map(|()| job);
    }
    check_deadline(record.settings.clone(), &client.2)?;
    let job = build(client, identity, saved, load, record, program.as_ref())?;
    program.iter().try_for_each(|_| job.retry()).map(|()| job)
}

/// Puts the tables of a copy, and gives a `load` all of its pages. The first, with that `record`, has been read.
fn build(
    client: &Client,
    identity: &Arc<Identity>,
    saved: &mut Saved,
    mut load: Load,
    record: Box<records::Job>,
    program: Option<&TableRef>,
) -> Result<Job, Error> {
    let (background, is_shipped) = (&client.0.background, is_shipped(&record));
    background.wait(saved.check_records())?;
    let index = background.wait(saved.index())?;
    // Another job here may have a table of the same short id, and a worker's own program may keep things under that. A
    // shipped one has processes of its own.
    let keeps = |id: TableId| id.is_unique() || is_shipped;
    let old_ids = index.tables.iter().map(|it| TableId::new(BankId(it.id.0), it.id.1));
    let tables: HashMap<_, _> =
        old_ids.zip(import_tables(identity, saved.storage(), &index, keeps)?).collect();
    let handle = |old| tables.get(&old).map(|it| it.handle.clone());

    load.add(Page::Job(record), handle, keeps)?;
    let (job, mut unsent) = (load.job().ok_or(Error::Protocol)?, program);
    while let Some(page) =
        background.wait(next_page(saved)).or_else(|it| load.abandon().and(Err(it)))?
    {
        // A program that the job was given earlier is among its results, and would replace this one if it came
        // later. But tasks start as soon as the load is finished, so it must come before that.
        if let Some(program) = unsent.take_if(|_| !matches!(page, Page::Results(_))) {
            job.set_program(program, true).or_else(|it| load.abandon().and(Err(it)))?;
        }
        load.add(page, handle, keeps)?;
    }
    // The job may have a later program than its tasks carry, and workers must hear so before any of those starts.
    if is_shipped && program.is_none() {
        std::thread::sleep(NEWS_LAG);
    }
    load.finish()
}

fn is_shipped(job: &records::Job) -> bool {
    job.first_task.kind.is_shipped(&job.first_task.type_name)
}

/// A job whose deadline has passed would fail at once, but only after all of its tables had been copied.
fn check_deadline(settings: JobSettings, options: &JobOptions) -> Result<(), Error> {
    let now_ms = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
    if settings.with(options, now_ms)?.deadline_unix_ms.is_some_and(|at| at <= now_ms) {
        return Err(Error::NotResumed(
            "its deadline has passed: give it a new one, or none".into(),
        ));
    }
    Ok(())
}

/// For a job that was resumed before. If that has ended, its verdict must not pass for that of a new program.
fn mend(job: &Job, program: &TableRef, is_repeat: bool) -> Result<(), Error> {
    match job.status()?.verdict {
        None if is_repeat => job.retry(),
        None => job.retry_with(program),
        Some(Verdict::Done) if is_repeat => Ok(()),
        Some(verdict) => Err(Error::NotResumed(format!(
            "this copy has been resumed here before, and has ended as {}: delete that job first",
            verdict.word()
        ))),
    }
}

async fn first_page(saved: &mut Saved) -> Result<Box<records::Job>, Error> {
    match next_page(saved).await? {
        Some(Page::Job(record)) => Ok(record),
        _ => Err(Error::NotResumed("its copy does not begin with a job".into())),
    }
}

async fn next_page(saved: &mut Saved) -> Result<Option<Page>, Error> {
    let bytes = saved.next_page().await?;
    bytes.map(|it| ciborium::from_reader(&it[..]).map_err(payload::encoding)).transpose()
}
