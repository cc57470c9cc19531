//! Backs a job up at intervals, and takes it back to its last backup after a loss.
//!
//! All that matters is kept at the job's home and at the place. So this may die at any step, and may run twice.

use std::ffi::OsString;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use allback_place::{Draft, Location, PlaceError, Saved, Storage};
use allback_protocol::JobId;
use allback_protocol::commit::Refusal;
use allback_protocol::message::Query;
use allback_protocol::resumption::Order;
use allback_protocol::status::{JobStatus, Need};
use tokio::time::timeout;

use super::suspend::origin;
use super::{Client, Job};
use crate::Error;

const LOOK_EVERY: Duration = Duration::from_millis(250);
/// A backup or rewind that has failed is tried again after this, at the latest.
const RETRY_AFTER: Duration = Duration::from_secs(10);
/// While another client rewinds the job, the place is read no more often than this.
const LEAVE_TO_ANOTHER: Duration = Duration::from_secs(2);
/// A new leader names no wait for some seconds.
const LONGEST_GAP: Duration = Duration::from_secs(5);

/// Where and how often a job is backed up, and when it goes back to its last backup.
#[derive(Clone)]
pub struct Backups {
    to: Location,
    every: Duration,
    rewind_after: Duration,
}

impl Backups {
    /// Long enough for a machine to restart with its disk.
    pub const REWIND_AFTER: Duration = Duration::from_secs(60);

    /// One backup at once, and another this long after the end of each. The place is a folder or an S3 address.
    pub fn new(to: impl Into<Location>, every: Duration) -> Backups {
        Backups { to: to.into().made_absolute(), every, rewind_after: Backups::REWIND_AFTER }
    }

    /// How long the job waits for a table without a copy, in place of [`Backups::REWIND_AFTER`].
    pub fn rewind_after(self, rewind_after: Duration) -> Backups {
        Backups { rewind_after, ..self }
    }
}

/// The flags of a command that give [`Backups`].
#[derive(Clone, Debug, Default, clap::Args)]
pub struct BackupFlags {
    /// While waiting, back the job up to this folder or S3 address, and take it back there after a loss. Its results
    /// then come only with its verdict. See docs/rewinding.md
    #[arg(long, value_name = "PLACE", requires = "every")]
    back_up_to: Option<OsString>,
    /// The time between two backups, as in 10m
    #[arg(long, value_name = "TIME", value_parser = crate::parse_time, requires = "back_up_to")]
    every: Option<Duration>,
    /// How long the job waits for a table without a copy before it goes back [default: 1m]
    #[arg(long, value_name = "TIME", value_parser = crate::parse_time, requires = "back_up_to")]
    rewind_after: Option<Duration>,
}

impl BackupFlags {
    /// What they ask for, if they were given.
    pub fn backups(&self) -> Option<Backups> {
        let backups = Backups::new(self.back_up_to.as_ref()?, self.every?);
        Some(backups.rewind_after(self.rewind_after.unwrap_or(Backups::REWIND_AFTER)))
    }

    /// The same client, [with those backups](Client::with_backups) if there are any.
    pub fn apply(&self, client: Client) -> Client {
        self.backups().map(|it| client.with_backups(it)).unwrap_or(client)
    }
}

impl Client {
    /// The same client, but each job that it submits or resumes is [protected](Job::protect) from its start.
    ///
    /// A new job's first task waits for the first backup, though for at most a minute.
    ///
    /// ```no_run
    /// # fn run(client: allback::Client) -> Result<(), allback::Error> {
    /// let backups = allback::Backups::new("s3://bucket/proof", std::time::Duration::from_secs(600));
    /// let status = client.with_backups(backups).submit_json("proof", "goal", "{}")?.wait()?;
    /// # Ok(()) }
    /// ```
    pub fn with_backups(&self, backups: Backups) -> Client {
        Client(self.0.clone(), self.1, self.2.clone(), Some(backups.into()))
    }

    /// Whether this client has a place for backups, and that does not have this `copy`.
    pub(super) fn place_lacks(&self, copy: u64) -> bool {
        let find = async |to| Saved::open(&Storage::open(to).await.ok()?).await.ok();
        self.3.as_ref().is_some_and(|backups| {
            self.0.background.wait(find(backups.to.clone())).is_none_or(|it| it.id() != copy)
        })
    }

    /// Refuses this client's place for backups if it cannot be reached, or has anything of any job but that of this `name`.
    /// That job is looked up, unless its origin is `known`. A place that is only full may still serve for a rewind.
    pub(super) fn check_place(&self, name: &str, known: Option<Vec<u8>>) -> Result<(), Error> {
        let Some(backups) = &self.3 else { return Ok(()) };
        let storage = self.0.background.wait(Storage::create(backups.to.clone()))?;
        match self.0.background.wait(Saved::open(&storage)) {
            Ok(_) | Err(PlaceError::Empty(_) | PlaceError::Damaged { .. }) => {}
            Err(error) => return Err(error.into()),
        }
        match self.0.background.wait(Draft::check(&storage, None)) {
            Err(PlaceError::OtherJob(_)) => {}
            unused => return Ok(unused?),
        }
        let own = match known.ok_or(()).or_else(|()| Ok(origin(&self.job(name)?.latest.lock()))) {
            Err(Error::Refused(
                Refusal::NoSuchJob | Refusal::Lost(_) | Refusal::PerhapsLost(_),
            )) => None,
            origin => Some(origin?),
        };
        Ok(self.0.background.wait(Draft::check(&storage, own.as_deref()))?)
    }
}

impl Job {
    /// Backs it up from now on, and takes it back to its last backup when it has waited too long for a table
    /// without a copy, or has lost something to a write-off. To all clients it stays one job, with one verdict.
    ///
    /// That is done in the background, until the verdict or until the client [leaves](Client::leave). Any client can
    /// take over by the same call, and several may be at it together. A backup that fails is logged as a warning, and
    /// is among the job's [waits](Client::waits) until one succeeds.
    ///
    /// From now on no further result or lemma can be read before the verdict, since a rewind could take it back.
    pub fn protect(&self, backups: Backups) -> Result<(), Error> {
        let status = self.status()?;
        if status.verdict.is_some() {
            return Ok(());
        }
        self.client.check_may_change()?;
        self.client
            .with_backups(backups.clone())
            .check_place(&status.name, Some(origin(&status)))?;
        self.client.tell_home(Order::Protect(self.id))?;
        self.start_keepers(&backups)
    }

    /// Does that for a job that its client has just submitted or resumed, if the client is one [with backups](Client::with_backups).
    pub(super) fn with_its_backups(self) -> Result<Job, Error> {
        self.client
            .3
            .as_deref()
            .map_or(Ok(()), |backups| self.start_keepers(backups))
            .map(|()| self)
    }

    /// A backup waits for a table that is lost, so another thread must watch for that.
    fn start_keepers(&self, backups: &Backups) -> Result<(), Error> {
        let backups = Arc::new(Backups { to: backups.to.clone().pinned(), ..*backups });
        let steps: [(&str, Step); 2] =
            [("backups", Keeper::back_up_if_due), ("rewinds", Keeper::rewind_if_due)];
        for (name, step) in steps {
            let keeper = Keeper { job: self.clone(), backups: backups.clone() };
            thread::Builder::new().name(name.into()).spawn(move || keeper.repeat(step))?;
        }
        Ok(())
    }
}

struct Keeper {
    job: Job,
    backups: Arc<Backups>,
}

type Step = fn(&Keeper, &mut Pace, JobStatus);
/// A protected job's era, and how many programs it has been given.
type Stage = Option<(u64, u64)>;

/// When a thread of a [`Keeper`] is next to act.
#[derive(Default)]
struct Pace {
    /// When its last try ended, how long it is to rest after that, and at which stage that was.
    rest: Option<(Instant, Duration, Stage)>,
    /// When the job was first and last seen to wait for a table, under this id.
    starved: Option<(JobId, Instant, Instant)>,
}

impl Pace {
    fn rests(&self, now: Stage) -> bool {
        self.rest.is_some_and(|(since, time, then)| then == now && since.elapsed() < time)
    }
}

impl Keeper {
    fn repeat(&self, step: Step) {
        let mut pace = Pace::default();
        while let Some(status) = self.look(false, Duration::MAX) {
            match status {
                Ok(status) if status.verdict.is_none() => step(self, &mut pace, status),
                Ok(_) | Err(Error::Refused(Refusal::NoSuchJob)) => return,
                Err(error) => return self.warn(format_args!("it is no longer backed up: {error}")),
            }
            self.look(true, LOOK_EVERY);
        }
    }

    /// Gives nothing after that `time`, or once the client has left. Its question would else have the client join again.
    fn look(&self, wait: bool, time: Duration) -> Option<Result<JobStatus, Error>> {
        let (client, job) = (&self.job.client.0, self.job.id);
        let mut has_left = client.has_left.subscribe();
        let answer = client.background.wait(async {
            tokio::select! {
                biased;
                _ = has_left.wait_for(|&has_left| has_left) => None,
                answer = timeout(time, client.homes.ask(Query::Job { job, wait })) => answer.ok(),
            }
        });
        Some(answer?.and_then(|it| self.job.note(it)))
    }

    fn back_up_if_due(&self, pace: &mut Pace, status: JobStatus) {
        // Until a backup has a new program, only the cluster's disks do.
        let stage = status.protection.as_ref().map(|it| (it.era, it.programs));
        if pace.rests(stage)
            || status.protection.is_some_and(|it| it.is_stranded || it.is_unconfirmed)
        {
            return;
        }
        let (job, Backups { to, every, .. }) = (&self.job, &*self.backups);
        let is_wanted = || {
            let latest = job.latest.lock();
            latest.id == status.id && latest.verdict.is_none() && !self.has_left()
        };
        let on_fault = |fault: &_| job.client.note_fault(status.id, fault);
        let outcome = match stage {
            None => job.client.tell_home(Order::Protect(job.id)),
            Some((era, _)) => {
                (job.client.copy_job(job.name(), to.clone(), None, &is_wanted, &on_fault))
                    .and_then(|_| job.client.tell_home(Order::BackedUp(job.id, era)))
            }
        };
        let rest = match outcome {
            Ok(()) => *every,
            Err(Error::Refused(Refusal::Rewinding)) => Duration::ZERO,
            Err(error) => {
                if self.look(false, Duration::MAX).is_some_and(|it| it.is_ok()) && is_wanted() {
                    self.complain(format!(
                        "a backup has failed, and any earlier one stays: {error}"
                    ));
                }
                RETRY_AFTER.min(*every)
            }
        };
        pace.rest = Some((Instant::now(), rest, stage));
    }

    fn rewind_if_due(&self, pace: &mut Pace, status: JobStatus) {
        let cause = if status.protection.as_ref().is_some_and(|it| it.is_stranded) {
            "something of it was written off"
        } else if self.has_starved(pace, &status) {
            "it waits for a table without a copy"
        } else {
            return;
        };
        if pace.rests(None) {
            return;
        }
        match self.job.client.rewind(&status, self.backups.to.clone()) {
            Ok(false) => pace.rest = Some((Instant::now(), LEAVE_TO_ANOTHER, None)),
            Ok(true) => {
                self.warn(format_args!("it has gone back to its last backup, since {cause}"))
            }
            Err(error) => {
                // The home forgets an understudy that fails, and tells of the reason itself.
                if !matches!(error, Error::Refused(Refusal::NoSuchJob)) {
                    self.complain(format!("{cause}, but it cannot go back to a backup: {error}"));
                }
                pace.rest = Some((Instant::now(), RETRY_AFTER, None));
            }
        }
    }

    /// Whether the job waits for a table without a copy, and has for long enough.
    fn has_starved(&self, pace: &mut Pace, status: &JobStatus) -> bool {
        self.job.client.0.homes.confirmations.tell_of_missing(&self.job.client, status.id);
        let waits = self.job.client.waits(status.id).unwrap_or_default();
        if !waits
            .iter()
            .any(|it| it.account == Some(status.id) && matches!(it.need, Need::Copy(..)))
        {
            return false;
        }
        let now = Instant::now();
        let unbroken =
            pace.starved.filter(|&(id, _, last)| id == status.id && now < last + LONGEST_GAP);
        let (_, first, _) = *pace.starved.insert((status.id, unbroken.map_or(now, |it| it.1), now));
        now - first >= self.backups.rewind_after
    }

    fn has_left(&self) -> bool {
        *self.job.client.0.has_left.borrow()
    }

    /// Tells the log, and whoever looks at the cluster's status.
    fn complain(&self, trouble: String) {
        self.warn(format_args!("{trouble}"));
        _ = self.job.client.tell_home(Order::Trouble(self.job.id, trouble));
    }

    fn warn(&self, what: std::fmt::Arguments) {
        if !self.has_left() {
            tracing::warn!("job {}: {what}", allback_protocol::text::one_line(self.job.name()));
        }
    }
}
