//! What waits for an operator, and the command that ends the wait.
//!
//! `status`, `explain` and the status page show every [`Wait`] alike. To add one, add a [`Need`],
//! and report it from `bank/src/server/waits.rs`.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::count::Count;
use crate::kind::Unmatched;
use crate::link::Address;
use crate::size::Size;
use crate::tables::{DiskId, Trouble};
use crate::{AccountId, BankId, TableId};

/// Something that will not go on by itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wait {
    /// The bank at which it waits.
    pub bank: BankId,
    /// The one job or table that is held up. Without it, any may be.
    pub account: Option<AccountId>,
    /// What it waits for.
    pub need: Need,
}

/// What an operator must see to. Of the reasons why a bank has no leader, the later say more.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Need {
    /// Nothing answers at any of the bank's addresses.
    AnyReplica(Vec<Address>),
    /// The replicas that answer have empty data folders.
    Data,
    /// The bank cannot choose a leader without the replicas at these addresses.
    Replicas(Vec<Address>),
    /// The replicas at these addresses have empty folders, which cannot tell whether the seats have moved.
    SeatsFolders(Vec<Address>),
    /// The bank looks new, and the machine on which it was created does not remember that.
    FirstStart,
    /// What answers at this address belongs elsewhere.
    RightFolder(Address),
    /// These replicas have empty folders and are a majority, so confirmed entries may be on no disk.
    LostDisks(Vec<Address>),
    /// These replicas have logs that another release has written, and has not stopped.
    Stop(Vec<Address>),
    /// The bank had to trust its disks, and trades nothing until these banks have vouched for it.
    Witnesses(Vec<BankId>),
    /// What leads at the bank's addresses turns this cluster's callers away, for this reason.
    RightCluster(String),
    /// The bank has stopped for good, for this reason.
    SoundDisks(String),
    /// A new bank at these addresses is turned away, because another has its number.
    OwnNumber(Vec<Address>),
    /// Workers were told to join this bank, which the cluster does not have.
    Bank(BankId),
    /// Tasks wait, and the cluster has no worker at all.
    AnyWorker,
    /// No worker can run these tasks.
    Worker(Unmatched),
    /// A task's runs are stopped again and again through no fault of its own. It is still being tried.
    Unhindered {
        /// How many were.
        runs: u32,
        /// Names the task, and what stopped the last.
        reason: String,
    },
    /// Readers wait for a table, and no live worker has any of the disks that it is on. The wait's account is their job.
    Copy(TableId, Vec<DiskId>),
    /// A worker is turned away, because its data folder is a copy of another's.
    OwnFolder {
        /// The one that is turned away.
        #[serde(rename = "twin")]
        duplicate: String,
        /// The one that works.
        holder: String,
    },
    /// Puts wait, because workers with disks are in too few failure domains.
    Domains {
        /// In how many they are.
        have: usize,
        /// How many a table needs.
        copies: usize,
    },
    /// Puts wait, because too few of the disks that there are take a copy.
    Disks {
        /// Some of those that do not, by their workers' addresses.
        unfit: Vec<(Address, Trouble)>,
        /// How many failure domains a table needs.
        copies: usize,
    },
    /// The bank is being retired, and the first bank has too little room for its jobs and unfinished tasks.
    Room,
    /// The bank is being retired, and has this job's seen keys or waits, which cannot move.
    Verdict(crate::JobId),
    /// It and this other bank both have leaders, but one cannot reach the other.
    Link(BankId),
    /// Workers know the type of these tasks, but none of them is large enough.
    LargerWorker {
        /// The name of the type.
        name: String,
        /// How many tasks wait.
        tasks: u64,
        /// What a worker must have.
        size: Size,
    },
    /// Tasks were given up, and are parked.
    Retry {
        /// How many.
        tasks: u64,
        /// Names one, and its last error.
        reason: String,
    },
    /// A task keeps erring. It is still being tried, since the cause may pass, or lie with its workers.
    Success {
        /// How often it has.
        errors: u32,
        /// Names the task, and its last error.
        reason: String,
    },
    /// A job that is being resumed has not had all of its copy.
    RestOfCopy,
    /// A clean-up keeps erring. It is in no job that could be cancelled.
    Cleanup {
        /// How often it has.
        errors: u32,
        /// Names the task, and its last error.
        reason: String,
    },
    /// A protected job has lost something to a write-off, and a client must take it back to its last backup.
    Rewind,
    /// The last try at backing a protected job up, or at taking it back, has failed for this reason.
    Backup(String),
    /// A protected job's tasks have all finished, and a client must find the tables of its results.
    Confirmation,
    /// What listens at this address of the bank is of another release.
    SameRelease(Address),
    /// Readers wait for a table, whose disks may be at a bank that its home does not hear. The wait's account is their job.
    Reach(TableId),
}

const WORKER: &str = "`allback worker --dir DIR --domain NAME`";

impl Wait {
    /// A wait that may hold up any job or table.
    pub fn of_bank(bank: BankId, need: Need) -> Wait {
        Wait { bank, account: None, need }
    }

    /// Whether it may be why `account` is still open.
    pub fn may_hold_up(&self, account: AccountId) -> bool {
        !matches!(self.need, Need::Room | Need::Verdict(_))
            && (self.account.is_none_or(|held_up| held_up == account)
                || matches!(self.need, Need::Copy(table, _) | Need::Reach(table) if table == account))
    }

    /// A name for scripts to match on.
    pub fn kind(&self) -> &'static str {
        match self.need {
            Need::AnyReplica(_) => "any_replica",
            Need::Data => "data",
            Need::Replicas(_) => "replicas",
            Need::SeatsFolders(_) => "seats_folders",
            Need::FirstStart => "first_start",
            Need::RightFolder(_) => "right_folder",
            Need::LostDisks(_) => "lost_disks",
            Need::Stop(_) => "stop",
            Need::SameRelease(_) => "same_release",
            Need::Witnesses(_) => "witnesses",
            Need::RightCluster(_) => "right_cluster",
            Need::SoundDisks(_) => "halted",
            Need::OwnNumber(_) => "own_number",
            Need::Bank(_) => "bank",
            Need::AnyWorker => "any_worker",
            Need::Worker(_) => "worker",
            Need::LargerWorker { .. } => "larger_worker",
            Need::Unhindered { .. } => "hindered",
            Need::Retry { .. } => "parked",
            Need::RestOfCopy => "resuming",
            Need::Rewind => "rewind",
            Need::Backup(_) => "backup",
            Need::Confirmation => "confirmation",
            Need::Success { .. } | Need::Cleanup { .. } => "erring",
            Need::Copy(..) | Need::Reach(_) => "copy",
            Need::OwnFolder { .. } => "own_folder",
            Need::Domains { .. } => "domains",
            Need::Disks { .. } => "disks",
            Need::Room => "room",
            Need::Verdict(_) => "verdict",
            Need::Link(_) => "link",
        }
    }

    /// What waits, and for what.
    pub fn what(&self) -> String {
        let bank = self.bank;
        let of_job = self.account.map_or(String::new(), |job| format!(" of job {job}"));
        match &self.need {
            Need::Backup(reason) => format!("there is trouble with the backups{of_job}: {reason}"),
            Need::Confirmation => {
                format!("no client has yet found the tables of the results{of_job}")
            }
            Need::Rewind => format!(
                "job {} must go back to its last backup, since something of it was written off",
                self.account.map_or("?".into(), |job| job.to_string()),
            ),
            Need::AnyReplica(addresses) => {
                format!("no replica of bank {bank} answers at {}", list(addresses))
            }
            Need::SameRelease(address) => format!("bank {bank} runs another release, at {address}"),
            Need::RightCluster(reason) => format!("bank {bank} turns callers away: {reason}"),
            Need::SoundDisks(reason) => format!("bank {bank} has halted: {reason}"),
            Need::OwnNumber(addresses) => format!(
                "the new bank at {} cannot join: another bank {bank} was created before",
                list(addresses)
            ),
            Need::Bank(wish) => format!("a worker waits to join bank {wish}, which does not exist"),
            Need::AnyWorker => format!("tasks wait at bank {bank}, and the cluster has no worker"),
            Need::Worker(tasks) => tasks.to_string(),
            Need::LargerWorker { name, tasks, size } => format!(
                "{} of type `{name}` cannot start: no worker that knows it has {size}",
                Count(*tasks, "task")
            ),
            Need::Unhindered { runs, reason } => format!(
                "a task{} was stopped {runs} times through no fault of its own, and is being tried \
                 again. The last time, {reason}",
                self.account.map_or(String::new(), |job| format!(" of job {job}"))
            ),
            Need::RestOfCopy => format!(
                "job {} has been resumed only in part, and cannot end before the rest has come",
                self.account.map_or("?".into(), |job| job.to_string()),
            ),
            Need::Retry { tasks, reason } => format!(
                "job {} has {}, such as {reason}",
                self.account.map_or("?".into(), |job| job.to_string()),
                crate::count::Count(*tasks, "parked task"),
            ),
            Need::Success { errors, reason } => format!(
                "a task{} has erred {errors} times, and is being tried again. The last time, {reason}",
                self.account.map_or(String::new(), |job| format!(" of job {job}"))
            ),
            Need::Cleanup { errors, reason } => format!(
                "a clean-up has erred {errors} times, and is being tried again. The last time, {reason}"
            ),
            Need::Reach(table) => format!(
                "readers{of_job} wait for table {table}, whose disks may be at a bank that bank {bank} does not hear"
            ),
            Need::Copy(table, disks) if disks.is_empty() => {
                format!("readers{of_job} wait for table {table}, of which no sound copy is known")
            }
            Need::Copy(table, disks) => format!(
                "readers{of_job} wait for table {table}, which is only on disks that no live worker has: {}",
                list(disks)
            ),
            Need::Data => format!(
                "a replica of bank {bank} holds no data, and no leader has brought it any: either \
                 the bank was never created, or its other replicas are out of reach, or its data \
                 is lost"
            ),
            Need::Replicas(absent) => {
                format!("bank {bank} has no leader, and is waiting for {}", list(absent))
            }
            Need::SeatsFolders(empty) => format!(
                "bank {bank} has no leader, and is waiting for {}, where the folder is empty: the \
                 seats may have moved to replicas that do not answer",
                list(empty)
            ),
            Need::FirstStart => format!(
                "bank {bank} looks new, but `create` has not run on its machine or in its container \
                 since that was started: its folder may be an image of a bank that has run"
            ),
            Need::RightFolder(address) => format!(
                "bank {bank} has no leader: the replica at {address} belongs to another bank, or \
                 to one that was created separately, or is of another build"
            ),
            Need::Stop(outdated) => format!(
                "bank {bank} has no leader: another release has run at {}, and was not stopped. \
                 Nothing is lost",
                list(outdated)
            ),
            Need::LostDisks(blank) => format!(
                "confirmed data may be lost, so the bank stays stopped: {} have no data, and they \
                 are a majority of bank {bank}",
                list(blank)
            ),
            Need::OwnFolder { duplicate, holder } => format!(
                "{duplicate} cannot join bank {bank}: its data folder is a copy of that of {holder}, \
                 which is running"
            ),
            Need::Domains { have, copies } => format!(
                "puts wait at bank {bank}: a table is saved in {copies} failure domains, and \
                 workers with data folders are in only {have}"
            ),
            Need::Disks { unfit, copies } => {
                let worker =
                    |(address, trouble): &(_, _)| format!("the worker at {address} {trouble}");
                let unfit = list(&unfit.iter().map(worker).collect::<Vec<_>>());
                format!("puts wait at bank {bank} for disks in {copies} failure domains: {unfit}")
            }
            Need::Verdict(job) => format!(
                "the retirement of bank {bank} waits for job {job}, whose unique tasks or shared goals it keeps"
            ),
            Need::Room => format!(
                "the retirement of bank {bank} waits until bank 0 has room for its unfinished tasks and its jobs"
            ),
            Need::Link(other) => {
                format!("banks {bank} and {other} both answer, but one cannot reach the other")
            }
            Need::Witnesses(banks) => format!(
                "bank {bank} is new or has restarted, and exchanges no tasks or credit until it has \
                 heard from bank {}",
                list(banks)
            ),
        }
    }

    /// What ends the wait, with the command in backquotes. Words in capitals are to be filled in.
    pub fn remedy(&self) -> String {
        let lost = match &self.need {
            Need::AnyReplica(_) | Need::Data | Need::LostDisks(_) | Need::SoundDisks(_) => {
                Some(self.bank)
            }
            Need::Witnesses(banks) => banks.first().copied(),
            _ => None,
        };
        let last_resort = lost.filter(|&bank| bank != BankId::FIRST).map(|bank| {
            format!("; if that bank is lost for good, run `allback write-off bank {bank}`")
        });
        self.repair() + &last_resort.unwrap_or_default()
    }

    fn repair(&self) -> String {
        let bank = self.bank;
        let start = format!("`allback bank --bank {bank} --dir DIR`");
        match &self.need {
            Need::AnyReplica(_) => {
                format!("start its replicas with {start}, or read in their logs why they stopped")
            }
            Need::Data => format!(
                "start its other replicas with {start} or, if the bank is new, run \
                 `allback bank create --bank {bank} --dir DIR --peers ADDRS`"
            ),
            Need::Replicas(absent) => format!(
                "run {start} there or, if the disk is gone for good, \
                 `allback bank disk-gone {} --bank {bank} --peers OTHER-REPLICAS`",
                absent.first().map_or("ADDR", String::as_str)
            ),
            Need::SeatsFolders(empty) => format!(
                "run {start} wherever the bank last had a seat or, if the seat's disk is gone for \
                 good, `allback bank disk-gone {} --bank {bank} --peers OTHER-REPLICAS`",
                empty.first().map_or("ADDR", String::as_str)
            ),
            Need::FirstStart => format!(
                "run {start} wherever the bank last had a seat or, if it has never run, \
                 `allback bank first-start --dir DIR` beside the replica in whose folder it was created"
            ),
            Need::RightFolder(_) => format!("run {start} there, on this bank's or an empty folder"),
            Need::Stop(_) => format!(
                "run {start} wherever the bank last had a seat. If that is not enough, start its \
                 replicas with the other release, and run that one's `allback stop --bank {bank}`"
            ),
            Need::SameRelease(_) => format!(
                "run that release's `allback stop --bank {bank}`, and then this one's {start}"
            ),
            Need::LostDisks(_) => format!("bring back one of their disks, and run {start} on it"),
            Need::RightCluster(_) => format!(
                "run {start} on this cluster's folders or, if the other banks were restored, \
                 first `allback restore BACKUP --dir DIR --name NAME`"
            ),
            Need::SoundDisks(_) => format!(
                "put its newest disks back and run {start} or, to go back to a backup, restore \
                 every bank with `allback restore BACKUP --dir DIR --name NAME`"
            ),
            Need::OwnNumber(_) => "stop it, and create it on an empty folder under a number that \
                 was never used, with `allback bank create --bank NUMBER --dir DIR --peers ADDRS`"
                .into(),
            Need::Bank(wish) => format!(
                "start the worker without --bank, or add the bank with \
                 `allback bank create --bank {wish} --dir DIR --peers ADDRS`"
            ),
            Need::AnyWorker => {
                format!("start one with {WORKER}, unless Slurm has been asked for one")
            }
            Need::Worker(tasks) => tasks.advice(),
            Need::LargerWorker { .. } => {
                "start a worker with that many --slots and that much --task-memory, or run \
                 `allback cancel JOB`"
                    .into()
            }
            Need::RestOfCopy => {
                "let `allback resume` finish, or run it again if it was cut short, or run `allback cancel JOB`".into()
            }
            Need::Backup(_) => "remove the cause, or run `allback wait JOB --back-up-to PLACE --every TIME` with \
                 another place".into(),
            Need::Confirmation => "run `allback wait JOB`".into(),
            Need::Rewind => "run `allback wait JOB --back-up-to PLACE --every TIME`, unless that runs already, or run \
                 `allback cancel JOB`".into(),
            Need::Retry { .. } => {
                "remove the cause and run `allback retry JOB`, or run `allback cancel JOB`".into()
            }
            Need::Success { .. } => {
                "remove the cause before its tries run out, or run `allback cancel JOB`".into()
            }
            Need::Cleanup { .. } => {
                "remove the cause within a day, or its object is left behind".into()
            }
            Need::Unhindered { .. } => "remove the cause, or run `allback cancel JOB`".into(),
            Need::Reach(_) => "see to the bank or the link that `allback status` names".into(),
            Need::Copy(table, disks) if disks.is_empty() => {
                format!("bring back a disk that had it, or run `allback write-off tables {table}`")
            }
            Need::Copy(_, disks) => format!(
                "start a worker on one of them with `allback worker --dir DIR` or, if they are \
                 lost for good, run `allback write-off disks {}`",
                disks.iter().map(DiskId::to_string).collect::<Vec<_>>().join(" ")
            ),
            Need::OwnFolder { .. } => {
                format!("stop it, and start it on an empty folder with {WORKER}")
            }
            Need::Domains { .. } => format!("start a worker in another domain with {WORKER}"),
            Need::Disks { .. } => format!(
                "mend those disks, or make room with `allback delete JOB`, or add a disk with {WORKER}"
            ),
            Need::Verdict(_) => "let that job finish, or run `allback cancel JOB`".into(),
            Need::Room => "let the jobs go on, or delete finished ones, or make room on the disks of bank 0, or raise its \
                 limits with `allback bank --frontier-mb MIB --frontier-disk-mb MIB`"
                .into(),
            Need::Link(_) => "let the replicas of each dial the addresses that \
                 `allback status --json` gives for the other"
                .into(),
            Need::Witnesses(banks) => {
                let first = banks.first().unwrap_or(&BankId::FIRST);
                format!("start the missing replicas with `allback bank --bank {first} --dir DIR`")
            }
        }
    }
}

/// Leaves one of each wait, and no word of the silence of a bank that is known to have halted, or to run another release.
///
/// A bank cannot tell a broken link from a peer that is down, so a link counts only if both ends name it.
pub fn tidy(waits: &mut Vec<Wait>) {
    let named = waits.clone();
    waits.retain(|wait| match wait.need {
        Need::Link(other) => {
            wait.bank < other && named.contains(&Wait::of_bank(other, Need::Link(wait.bank)))
        }
        _ => true,
    });
    let banks_with = |is_it: fn(&Need) -> bool| {
        Vec::from_iter(named.iter().filter(|wait| is_it(&wait.need)).map(|wait| wait.bank))
    };
    let halted = banks_with(|need| matches!(need, Need::SoundDisks(_)));
    let outdated = banks_with(|need| matches!(need, Need::SameRelease(_)));
    for mut wait in std::mem::take(waits) {
        if let Need::Witnesses(banks) = &mut wait.need {
            banks.retain(|bank| !outdated.contains(bank));
        }
        let is_explained = match &wait.need {
            Need::AnyReplica(_) => halted.contains(&wait.bank),
            Need::Witnesses(banks) => banks.is_empty(),
            _ => false,
        };
        if !is_explained && !waits.contains(&wait) {
            waits.push(wait);
        }
    }
}

impl fmt::Display for Wait {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}. To end the wait, {}", self.what(), self.remedy())
    }
}

fn list(items: &[impl ToString]) -> String {
    items.iter().map(ToString::to_string).collect::<Vec<_>>().join(" and ")
}
