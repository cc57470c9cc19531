//! How a client builds a job from the [pages](Page) of a suspended one.
//!
//! The job's home takes them in order, and each once. It keeps the job open until it is told that there are no more.
//! Every order is answered with how far the job has come. Pages name the tables of one import, so only the
//! [call](Head::call) that began a job is told its id before it is whole.
//! A [`Loader`] says which order is next.

mod loader;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use self::loader::Loader;
use crate::membership::WriteOffs;
use crate::names::Matter;
use crate::settings::JobOptions;
use crate::suspension::records::{Job, Page};
use crate::{JobId, TableId, VERSION, codec};

/// The largest encoded page. Only a single record comes near it: a continuation with all of its results.
pub const MAX_PAGE_BYTES: usize = 8 << 20;

/// Another call may replace a job that is not whole once its own call has been silent for so long.
pub const SILENCE_MS: u64 = 10_000;
/// After so long, the job fails.
pub const GIVE_UP_MS: u64 = 60_000;

/// What a client asks of the home of a job that it resumes. Each is harmless to repeat.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Order {
    /// Asks what has come of a copy under its job's name, and changes nothing.
    Look(Box<Head>),
    /// Makes the job, unless it is there already. This counts as its first page.
    Begin(Box<Head>),
    /// Asks how far the job has come.
    Ask(JobId),
    /// Gives it a page, unless it has had that, or is busy.
    Add(JobId, Box<Parcel>),
    /// Says that it has no more than so many pages.
    Finish(JobId, u64),
    /// Cancels it, unless it has had all of its pages.
    Abandon(JobId),
    /// Lets a job that runs [go back](Head::rewinds) to the copies that are made of it from now on.
    Protect(JobId),
    /// Says that such a copy is whole, which was begun in this [era](crate::status::Protection::era).
    BackedUp(JobId, u64),
    /// Says why a backup or a rewind has failed, for `status` to show.
    Trouble(JobId, String),
    /// Says that the job has a table which was written off, so that it must go back.
    Lost(JobId),
    /// Says that each table of an [unconfirmed](crate::status::Protection::is_unconfirmed) job's results has a sound copy.
    Confirm(JobId),
    /// Says that this one of those tables was written off.
    Refute(JobId, TableId),
}

/// Tells one copy of a job from any other.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Head {
    /// Drawn at random when the copy was made.
    pub copy: u64,
    /// The job, with the name that it is to have.
    pub job: Job,
    /// Drawn at random for each import of the copy's tables.
    #[serde(default)]
    pub call: u64,
    /// That of the program which it is to go on with, if it is given one. A job that has had another is no repeat.
    pub program: Option<crate::tables::Likeness>,
    /// What is to differ from the settings that it had.
    #[serde(default)]
    pub options: JobOptions,
    /// The protected job whose place it is to take, once it is whole. If that is no longer needed, it is whole at once.
    #[serde(default)]
    pub rewinds: Option<JobId>,
    /// Those before the import of its tables began. Any later one may have taken some of them.
    #[serde(default)]
    pub write_offs: WriteOffs,
    /// Whether it is to be protected at a place that lacks this copy. It then waits for its first backup, like a new job.
    #[serde(default)]
    pub lacks_backup: bool,
}

/// A page on its way to its job's home.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Parcel {
    /// How many pages come before it.
    pub number: u64,
    /// The tables that it names, each once.
    pub tables: Vec<TableId>,
    /// That of the protocol. A parcel may wait between two banks while they are upgraded.
    version: u32,
    /// Encoded, so that only the home spends time and memory on it.
    page: Bytes,
}

/// What has come of a copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Progress {
    /// No job has been made of it, and none is in its way.
    Absent,
    /// A job that it is to replace has no verdict yet: one that is suspended, or that another call has resumed in part.
    Waiting,
    /// The job lacks pages, or the word that it has them all.
    Loading {
        /// The job.
        job: JobId,
        /// How many it has.
        pages: u64,
        /// Whether it takes no more until other banks have dealt with the last.
        is_busy: bool,
    },
    /// The job has had all of its pages.
    Whole(JobId),
    /// It has failed or was cancelled before that. Its verdict will say so.
    Ended(JobId),
}

impl Order {
    pub(crate) fn matter(&self) -> Matter {
        match self {
            Order::Look(head) | Order::Begin(head) => Matter::of(&head.job.name),
            Order::Ask(job)
            | Order::Add(job, _)
            | Order::Finish(job, _)
            | Order::Abandon(job)
            | Order::Protect(job)
            | Order::BackedUp(job, _)
            | Order::Lost(job)
            | Order::Confirm(job)
            | Order::Refute(job, _)
            | Order::Trouble(job, _) => Matter::Jobs(job.home()),
        }
    }

    pub(crate) fn bytes(&self) -> usize {
        match self {
            Order::Look(head) | Order::Begin(head) => head.job.first_task.payload.len(),
            Order::Add(_, parcel) => parcel.bytes(),
            Order::Ask(_) | Order::Finish(..) | Order::Abandon(_) => 0,
            Order::Protect(_) | Order::BackedUp(..) | Order::Lost(_) => 0,
            Order::Confirm(_) | Order::Refute(..) => 0,
            Order::Trouble(_, trouble) => trouble.len(),
        }
    }
}

impl Parcel {
    /// Packs a page whose tables have been renumbered.
    pub fn new(number: u64, mut page: Page) -> Parcel {
        let mut tables = Vec::new();
        page.visit_tables(|table| tables.push(table));
        tables.sort_unstable();
        tables.dedup();
        Parcel { number, tables, version: VERSION, page: codec::encode(&page) }
    }

    /// The size of its page.
    pub fn bytes(&self) -> usize {
        self.page.len()
    }

    /// Its page, unless that is malformed.
    pub fn open(&self) -> Option<Page> {
        codec::decode(&self.page).ok().filter(|_| self.version == VERSION)
    }
}
