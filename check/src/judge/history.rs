//! A record, sorted by what its lines are about.

use std::collections::{BTreeMap, HashMap, HashSet};

use allback::Verdict;

use super::timeline::Timeline;
use crate::load::job_number;
use crate::record::{
    Conduct, Counted, End, Entry, Event, JobNumber, Line, Members, RunNumber, Shape, Status, Time,
};

pub struct History<'a> {
    pub lines: &'a [Line],
    pub timeline: Timeline,
    pub processes: HashMap<usize, Process<'a>>,
    pub jobs: BTreeMap<JobNumber, Job<'a>>,
    pub runs: HashMap<RunNumber, Run<'a>>,
    /// The runs whose results were read.
    pub counted: HashSet<RunNumber>,
    /// When the last client finished, if all did.
    pub clients_finished: Option<Time>,
    pub end: Time,
    pub write_off: Option<WriteOff>,
    /// When each worker's last run that counted ended.
    live_until: HashMap<&'a str, Time>,
    pin_homes: HashSet<(&'a str, u16)>,
    skew: Time,
    carried_on: bool,
    blind_bank: Option<u16>,
}

/// A bank whose write-off was ordered at `from`, and had returned by `to`.
#[derive(Clone, Copy)]
pub struct WriteOff {
    pub bank: u16,
    pub from: Time,
    pub to: Time,
}

/// One life of one process.
pub struct Process<'a> {
    pub node: &'a str,
    pub host: &'a str,
    pub pid: u32,
    pub started: Time,
    pub last_line: Time,
}

#[derive(Default)]
pub struct Job<'a> {
    pub shape: Option<Shape>,
    pub size: u32,
    /// When its client began to wait for it.
    pub since: Time,
    pub accepted: bool,
    /// The bank that its id names, or else the first.
    pub home: u16,
    /// When its client was first told that it is no more.
    pub gone: Option<Time>,
    /// When its client was told so.
    pub confirmed: Option<Time>,
    pub cancelling: Option<Time>,
    pub cancelled: Option<Time>,
    /// When its parked tasks were mended, and when `retry` had returned.
    pub retried: Option<(Time, Time)>,
    pub deleting: Option<Time>,
    pub deleted: Option<Time>,
    pub table: Option<&'a str>,
    pub runs: Vec<RunNumber>,
    /// Every time that a client read the verdict.
    pub statuses: Vec<(Time, &'a Status)>,
    /// Every time that a client read the results.
    pub readings: Vec<(Time, &'a [Counted])>,
    pub result_tables: HashSet<&'a str>,
    /// Every time that the watcher heard the verdict.
    pub announcements: Vec<(Time, &'a Verdict)>,
    /// The runs that tried to cancel a scope.
    pub cancels: HashMap<RunNumber, Members>,
    pub gatherings: Vec<Gathering<'a>>,
    /// Its runs that had a large table.
    pub laden: Vec<RunNumber>,
}

/// What one run of a continuation was given.
pub struct Gathering<'a> {
    pub at: Time,
    pub run: RunNumber,
    pub scope: Members,
    pub cancelled: bool,
    pub results: &'a [Counted],
}

pub struct Run<'a> {
    pub job: JobNumber,
    pub index: u32,
    pub worker: &'a str,
    pub began: Time,
    /// When it ended, or else the last sign of life from its process.
    pub until: Time,
    pub end: Option<End>,
    pub straggles: bool,
    /// Whether it went over its time limit, as the load meant it to.
    pub replaced: bool,
    /// The run that opened the scope which it continues.
    pub opener: Option<RunNumber>,
}

impl<'a> History<'a> {
    pub fn new(lines: &'a [Line], skew: Time) -> History<'a> {
        let faults = lines.iter().filter_map(|line| match &line.entry {
            Entry::Fault(fault) => Some(fault.clone()),
            _ => None,
        });
        let mut history = History {
            lines,
            timeline: Timeline::new(faults.collect()),
            processes: processes(lines),
            jobs: BTreeMap::new(),
            runs: HashMap::new(),
            counted: HashSet::new(),
            clients_finished: None,
            end: lines.last().map_or(0, |line| line.at),
            write_off: None,
            live_until: HashMap::new(),
            pin_homes: HashSet::new(),
            skew,
            carried_on: false,
            blind_bank: None,
        };
        lines.iter().for_each(|line| history.add(line));
        history.forget_lost_namesakes();
        for run in history.counted.iter().filter_map(|run| history.runs.get(run)) {
            let until = history.live_until.entry(run.worker).or_default();
            *until = run.until.max(*until);
        }
        history.clients_finished = history.find_clients_finished();
        history.carried_on = history.find_carried_on();
        history
    }

    /// Whether `first` came before `second` by more than the clocks can differ.
    pub fn surely_before(&self, first: Time, second: Time) -> bool {
        first + self.skew < second
    }

    /// A run that counted proves that its worker was live until its end. Provers name no worker.
    pub fn was_live(&self, worker: &str, at: Time) -> bool {
        !worker.is_empty() && self.live_until.get(worker).is_some_and(|&until| until >= at)
    }

    /// When a table was lost with its home, if it was.
    pub fn lost_at(&self, table: &str) -> Option<Time> {
        self.write_off.filter(|lost| bank_of(table) == Some(lost.bank)).map(|lost| lost.from)
    }

    /// The write-off of a job's home, if there was one.
    pub fn loss_of_job(&self, job: &Job) -> Option<WriteOff> {
        self.write_off.filter(|lost| job.home == lost.bank && job.since < lost.from)
    }

    /// The same for the pin of a table.
    pub fn loss_of_pin(&self, table: &str) -> Option<WriteOff> {
        self.write_off.filter(|lost| self.pin_homes.contains(&(table, lost.bank)))
    }

    /// Whether a message says that a table is lost, and is right.
    pub fn names_a_lost_table(&self, message: &str, at: Time) -> bool {
        let is_lost = |word| self.lost_at(word).is_some_and(|since| since < at);
        message.contains("lost") && message.split_whitespace().any(is_lost)
    }

    pub fn is_within_model(&self) -> bool {
        self.timeline.beyond.is_none()
    }

    /// A cluster that has lost too much may wait or halt, but not carry on as if it had not.
    pub fn must_remember(&self, at: Time) -> bool {
        self.carried_on || self.timeline.tolerates(at)
    }

    /// Whether a bank had been rolled back by then, and was kept from the one bank that could tell it.
    pub fn is_blind(&self, bank: u16, at: Time) -> bool {
        self.blind_bank == Some(bank) && !self.timeline.tolerates(at)
    }

    fn add(&mut self, line: &'a Line) {
        let at = line.at;
        match &line.entry {
            &Entry::Began { run, job, index, ref worker } => {
                let until = self.processes.get(&line.process).map_or(at, |p| p.last_line);
                let (end, straggles, replaced, opener) = (None, false, false, None);
                self.runs.insert(
                    run,
                    Run { job, index, worker, began: at, until, end, straggles, replaced, opener },
                );
                self.job(job).runs.push(run);
            }
            Entry::Ended { run, end, .. } => {
                if let Some(run) = self.runs.get_mut(run) {
                    (run.until, run.end) = (at, Some(*end));
                }
            }
            Entry::Straggles { run } => {
                self.runs.entry(*run).and_modify(|run| run.straggles = true);
            }
            Entry::Replaces { replaced, .. } => {
                self.runs.entry(*replaced).and_modify(|run| run.replaced = true);
            }
            &Entry::Continues { run, opener } => {
                self.runs.entry(run).and_modify(|run| run.opener = Some(opener));
            }
            Entry::Laden { run } => {
                if let Some(job) = self.runs.get(run).map(|run| run.job) {
                    self.job(job).laden.push(*run);
                }
            }
            &Entry::Cancels { run, scope } => {
                if let Some(job) = self.runs.get(&run).map(|run| run.job) {
                    self.job(job).cancels.insert(run, scope);
                }
            }
            &Entry::Gathered { run, scope, cancelled, ref results } => {
                if let Some(job) = self.runs.get(&run).map(|run| run.job) {
                    self.job(job).gatherings.push(Gathering { at, run, scope, cancelled, results });
                }
            }
            Entry::Submitting { job, shape, size, table } => {
                let job = self.job(*job);
                (job.shape, job.size, job.since, job.table) =
                    (Some(*shape), *size, at, table.as_deref());
            }
            Entry::Submitted { job } => {
                let job = self.job(*job);
                (job.accepted, job.confirmed) = (true, Some(at));
            }
            Entry::Found { job } if !self.job(*job).accepted => {
                let job = self.job(*job);
                (job.accepted, job.since) = (true, at);
            }
            Entry::Named { job, id } => self.job(*job).home = bank_of(id).unwrap_or(0),
            Entry::JobGone { job, .. } => _ = self.job(*job).gone.get_or_insert(at),
            Entry::PinHome { table, bank } => _ = self.pin_homes.insert((table, *bank)),
            Entry::Retried { job, since } => self.job(*job).retried = Some((*since, at)),
            Entry::Cancelling { job } => self.job(*job).cancelling = Some(at),
            Entry::Cancelled { job } => self.job(*job).cancelled = Some(at),
            Entry::Verdict { job, status } => self.job(*job).statuses.push((at, status)),
            Entry::Results { job, results, tables } => {
                self.counted.extend(results.iter().map(|result| result.run));
                let job = self.job(*job);
                job.readings.push((at, results));
                job.result_tables.extend(tables.iter().map(String::as_str));
            }
            &Entry::WrittenOff { bank, from } => {
                self.write_off = Some(WriteOff { bank, from, to: at });
            }
            Entry::Deleting { job } => _ = self.job(*job).deleting.get_or_insert(at),
            Entry::Deleted { job } => self.job(*job).deleted = Some(at),
            &Entry::Demand { bank, conduct: Conduct::KeepsApart, from, .. }
                if !self.timeline.tolerates(from) =>
            {
                self.blind_bank = Some(bank);
            }
            Entry::Event { event: Event::Verdict { name, verdict }, .. } => {
                if let Some(job) = job_number(name) {
                    self.job(job).announcements.push((at, verdict));
                }
            }
            _ => {}
        }
    }

    /// A submit that is still open when its home is cut off makes the job anew at another. What the lost bank
    /// announced was the verdict of the first, which no client ever had. Its own runs must still bear it out.
    fn forget_lost_namesakes(&mut self) {
        let Some(lost) = self.write_off else { return };
        for line in self.lines {
            if let Entry::Event { bank, event: Event::Verdict { name, verdict }, .. } = &line.entry
                && let Some((number, job)) =
                    job_number(name).and_then(|it| self.jobs.get_key_value(&it))
                && *bank == lost.bank
                && job.home != lost.bank
                && job.confirmed.is_some_and(|at| line.at.max(lost.from) < at)
                && (*verdict != Verdict::Done || self.unfinished_at(job, line.at).is_none())
            {
                self.job(*number).announcements.retain(|&(at, _)| at != line.at);
            }
        }
    }

    /// A task that `job` owed at that time, and of which no run had completed.
    pub fn unfinished_at(&self, job: &Job, at: Time) -> Option<u32> {
        let runs = job.runs.iter().map(|run| &self.runs[run]);
        let in_time =
            |run: &&Run| run.end == Some(End::Completed) && !self.surely_before(at, run.until);
        let finished: HashSet<u32> = runs.filter(in_time).map(|run| run.index).collect();
        job.owed().find(|index| !finished.contains(index))
    }

    fn job(&mut self, job: JobNumber) -> &mut Job<'a> {
        self.jobs.entry(job).or_default()
    }

    fn find_clients_finished(&self) -> Option<Time> {
        let mut clients = HashMap::new();
        for line in self.lines {
            let finished = match line.entry {
                Entry::Submitting { .. } => None,
                Entry::Finished => Some(line.at),
                _ => continue,
            };
            clients.insert(self.processes.get(&line.process)?.node, finished);
        }
        clients.into_values().collect::<Option<Vec<_>>>()?.into_iter().max()
    }

    /// Whether a job that was submitted after a loss beyond the model was done.
    fn find_carried_on(&self) -> bool {
        self.timeline.beyond.is_some_and(|loss| {
            let mut later = self.jobs.values().filter(|job| self.surely_before(loss, job.since));
            later.any(|job| matches!(job.first_verdict(), Some((_, Verdict::Done))))
        })
    }
}

impl Run<'_> {
    /// The bank of its worker, which a prover does not know.
    pub fn bank(&self) -> Option<u16> {
        bank_of(self.worker.strip_prefix('w')?)
    }
}

/// The bank that an id such as `2.17` names.
pub fn bank_of(id: &str) -> Option<u16> {
    id.split_once('.')?.0.parse().ok()
}

impl<'a> Job<'a> {
    /// The scopes whose continuations were told of a cancel.
    pub fn pruned(&self) -> impl Iterator<Item = Members> {
        self.gatherings.iter().filter(|g| g.cancelled).map(|gathering| gathering.scope)
    }

    /// Whether a cancelled scope may have dropped this task, or it serves a shared goal.
    pub fn may_drop(&self, index: u32) -> bool {
        (self.shape.is_some_and(Shape::shares) && index >= self.size)
            || self.pruned().any(|scope| scope.contains(index))
    }

    /// The tasks that P1 and P2 cover.
    pub fn owed(&self) -> impl Iterator<Item = u32> {
        (0..self.size).filter(|&index| !self.may_drop(index))
    }

    /// Every verdict that anyone saw.
    pub fn verdicts(&self) -> impl Iterator<Item = (Time, &'a Verdict)> {
        let read = self.statuses.iter().map(|&(at, status)| (at, &status.verdict));
        read.chain(self.announcements.iter().copied())
    }

    pub fn first_verdict(&self) -> Option<(Time, &'a Verdict)> {
        self.verdicts().min_by_key(|&(at, _)| at)
    }
}

fn processes(lines: &[Line]) -> HashMap<usize, Process<'_>> {
    let mut processes = HashMap::new();
    for &Line { process, at, ref entry } in lines {
        if let Entry::Started { node, host, pid } = entry {
            processes
                .insert(process, Process { node, host, pid: *pid, started: at, last_line: at });
        } else if let Some(process) = processes.get_mut(&process) {
            process.last_line = at;
        }
    }
    processes
}
