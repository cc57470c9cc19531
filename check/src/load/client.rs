//! The client: it submits jobs and pins tables, and later asks for each again before it lets go.
//!
//! After a crash it finds in its own record what it had begun, and takes that up.

use std::collections::{BTreeMap, HashSet, VecDeque};
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use allback::{Client, ClientOptions, Error, Job, Refusal, Verdict};
use anyhow::Result;
use fastrand::Rng;

use super::hostile::Attack;
use super::object::Unruly;
use super::search::Seek;
use super::table::{Held, Table, everyday_len};
use super::task::{Outcome, Step};
use super::tree::{Branch, mended};
use super::{
    PATIENCE, TRIAL, bounds, crash, editions, flood, glutton, graphs, hoard, homes, is_expected,
    job_name, job_number, lemmas, lines, mover, open_calls, pace, programs, prover, puts,
    questions, reads, ring, service, stranded, swarm, tails, timed, tower, wander,
};
use crate::record::{self, Entry, JobNumber, Reader, Shape, Status};

/// What a client does.
#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    pub cluster: ClientOptions,
    /// Which jobs to submit
    #[arg(long, value_enum, default_value_t = Mix::Everything)]
    pub mix: Mix,
    /// Decides the jobs. Each client of a cluster needs its own
    #[arg(long)]
    pub seed: u16,
    /// Finish once this file exists
    #[arg(long)]
    pub until: PathBuf,
    /// A bank that will be stopped. Lanes that are mostly at rest take no name of its own, and so go on
    #[arg(long)]
    pub shun: Option<u16>,
}

/// A client's choice of jobs. Only `Crowded` fills the workers' slots, and its tasks are short.
#[derive(clap::ValueEnum, Clone, Copy, Debug, PartialEq)]
pub enum Mix {
    /// Jobs of every everyday shape, cancelled ones, and pins
    Everything,
    /// Many short jobs at once
    Short,
    /// Large tables, beside a few short jobs
    Large,
    /// Bulky tasks and swarms of tiny ones, beside a few short jobs
    Heavy,
    /// Tasks that wait without a thread or cancel their scopes, in jobs that may be cancelled too
    Pruning,
    /// Tasks of several priorities, for workers with so few slots that the jobs must share them
    Crowded,
    /// Tables and scopes that are nested deeply, outside objects, and cancels that abandon tasks
    Nesting,
    /// Jobs that draw their sizes up to and past the limits, beside short ones
    Hostile,
    /// Tasks that are not deterministic and hop fast with references, and orphans that linger
    Loans,
    /// Like `Loans`, with lanes that are mostly at rest, so that some go on when a bank stops
    Outage,
    /// Like `Outage`, beside a task that needs a table of the last of three banks, once that has stopped
    Stranded,
    /// Like `Loans`, beside a task that is hindered again and again. There must be no faults
    Hindered,
    /// Jobs of a type that the workers have in several editions, beside hops
    Editions,
    /// Tasks that crash their workers, beside innocent ones
    Crashes,
    /// Tables that are streamed and read in parts, for workers with little memory
    Library,
    /// Tables of up to 1 MiB that travel with tasks before they are saved
    Stubs,
    /// Tables of up to 24 MiB that are passed on and read elsewhere before they are saved
    Cargo,
    /// Chains and bushes whose tasks put large tables, with scopes, cancels, flushes and replacements
    Laden,
    /// The same with goals, shared results, bounds and time limits
    LadenSearches,
    /// Journeys with such tasks, beside such chains
    LadenJourneys,
    /// Such chains and bushes for workers that run `record prover`
    LadenProvers,
    /// Goals that run once, and goals that share their results
    Goals,
    /// Offers to bounds, and tasks that race with their time limits
    Bounds,
    /// Tasks that never return, beside innocent ones
    Hangs,
    /// Jobs whose waiting tasks go to disk, beside short ones
    Frontier,
    /// Jobs whose goals' seen keys go to disk, beside short ones
    Marks,
    /// One huge ring of shared goals, beside short jobs
    Ring,
    /// Jobs that send hundreds of megabytes of results or waits to the first bank, beside short ones
    Floods,
    /// The same, all from the second bank, and only once a fault has struck
    LateFloods,
    /// One run that emits much once a fault has struck, beside short jobs
    LargeResults,
    /// One run that puts a large table then
    LargePut,
    /// Many runs that each put a large table then
    ManyPuts,
    /// Many runs that each pass a table on then, for workers whose disks have room for few of them
    SmallDisks,
    /// A job that is cancelled while one worker has a million tables
    ManyTables,
    /// A job whose tasks wait at the second bank when a fault strikes
    Deserted,
    /// Lines that must be lent during a fault, on workers that advertise names
    Nameless,
    /// Lines that wrap each unsaved table in the next
    Lines,
    /// The same, with references in `cx.kept`
    KeptLines,
    /// Tasks that emit much and go on running, while every running job is explained
    Questions,
    /// Scopes that wait for thousands of goals, beside tasks that soon make the banks take snapshots
    Graphs,
    /// Small and large tables that are pinned at first and read again and again, beside short jobs
    Archive,
    /// The same with a table of 100 MB, which is read only at the end
    LargeArchive,
    /// Like `Archive`, and tasks change their working directory once a fault has struck
    Wandering,
    /// Shipped Python and provers, for some more workers that allow programs, beside short jobs
    Programs,
    /// Like `Everything`, beside pins and a job with tables that last until the end
    Hoard,
    /// Jobs whose tasks are parked or replaced, beside innocent ones
    BadTasks,
    /// Tasks that take several slots
    Wide,
    /// Tasks that take much memory, beside short jobs
    Gluttons,
    /// Jobs for workers that run `record prover`
    Provers,
    /// The same, beside jobs whose tasks are parked
    BadProvers,
    /// Jobs with many results and pins, at every bank and until the end, beside everyday ones
    Homes,
    /// Each client asks for the jobs that the other has just run or deleted
    Reads,
    /// Jobs with checkpoints that are suspended, backed up and resumed, beside short ones
    Journeys,
    /// Like `Hoard`, beside such jobs
    Nomads,
    /// Such jobs that go back to their backups by themselves, beside short ones that have no table to lose
    Survivors,
    /// Protected jobs whose results have tables that no task reads, beside the same short ones
    Keepsakes,
    /// Jobs that have owners, deadlines, bills, sticky keys and pools, beside short ones
    Service,
    /// The same, beside jobs of long tasks that want every slot
    Giants,
}

/// Runs the load until told to finish. Then it stays connected, so that leaving cannot hide a leak.
pub fn run(options: Options, record: &record::Options) -> Result<()> {
    let past = Past::read(record)?;
    open_calls::watch();
    let first = JobNumber::from(options.seed) << 24;
    let load = &Load {
        client: Client::connect(options.cluster)?,
        next_job: AtomicU64::new(first.max(past.last_job) + 1),
        next_attack: AtomicU64::new(first),
        until: options.until,
        mix: options.mix,
        shun: options.shun,
    };
    let mut lanes: Vec<Lane> = options.mix.lanes().into_iter().map(Lane::new).collect();
    let count = lanes.len();
    for (i, chore) in past.chores.into_iter().enumerate() {
        lanes[i % count].soon.push_back((Instant::now(), chore));
    }
    thread::scope(|scope| {
        for job in past.running {
            scope.spawn(move || {
                load.follow(job);
                load.tidy(Chore::Job(job));
            });
        }
        for lane in lanes {
            scope.spawn(move || lane.run(load));
        }
    });
    record::write(Entry::Finished);
    loop {
        thread::park();
    }
}

struct Load {
    client: Client,
    next_job: AtomicU64,
    next_attack: AtomicU64,
    until: PathBuf,
    mix: Mix,
    shun: Option<u16>,
}

/// A thread that does one kind of work, one piece at a time.
struct Lane {
    work: Work,
    soon: VecDeque<(Instant, Chore)>,
    at_the_end: Vec<Chore>,
}

#[derive(Clone, Copy)]
enum Work {
    Jobs(Shape),
    RareJobs(Shape),
    CancelledJobs(Shape),
    Pins,
    Bundles,
    Audits,
    Attacks,
    Editions,
    Hindered,
    Crashes,
    Hangs,
    Ring,
    Swarms(Trial),
    Once(Trial),
    Trials(&'static str, Trial),
    /// Pins tables of these sizes until the end.
    Archive(&'static [usize]),
    Floods,
}

/// Runs a job with this name and number, and says what was wrong with its end.
type Trial = fn(&Client, &str, u64) -> Result<Option<String>, Error>;

/// Something to read again and then let go. "Maybe" is what the cluster never confirmed.
enum Chore {
    Job(JobNumber),
    MaybeJob(JobNumber),
    Pin { table: String, seed: u64 },
    MaybePin { table: String },
}

/// Long enough for a fault to fall between the first reading and the second.
const READ_AGAIN_AFTER: Duration = Duration::from_secs(3);

/// Long enough for a table to be freed, if a reference to it was wrongly left uncounted.
const TIME_TO_FREE: Duration = Duration::from_millis(300);
/// Long enough for a bank that is up to say that it keeps a name.
const TIME_TO_LOCATE: Duration = Duration::from_millis(300);
/// On both sides of the size from which a copy has a file of its own.
const ARCHIVE: &[usize] = &[10_000, 300_000, 2_000_000, 5_000_000];
/// What `docs/tables.md` allows in one table.
const MOST_REFERENCES: usize = 100_000;

impl Mix {
    /// Whether its workers run `record prover`.
    pub fn has_provers(self) -> bool {
        matches!(self, Mix::Provers | Mix::BadProvers | Mix::LadenProvers)
    }

    /// Whether all but its short jobs are [laden](super::laden).
    pub fn is_laden(self) -> bool {
        matches!(self, Mix::Laden | Mix::LadenSearches | Mix::LadenJourneys | Mix::LadenProvers)
    }

    /// Whether its trials send much to their home from elsewhere, and so must know where that is.
    fn aims_at_first_bank(self) -> bool {
        use Mix::*;
        matches!(self, Floods | LateFloods | LargeResults | Deserted | Questions | Graphs)
    }

    fn lanes(self) -> Vec<Work> {
        use Shape::*;
        let jobs = |shapes: &[Shape]| shapes.iter().copied().map(Work::Jobs).collect::<Vec<_>>();
        match self {
            Mix::Short => jobs(&[Short; 12]),
            Mix::Heavy => jobs(&[Bulky, Bulky, Tiny, Short, Short]),
            Mix::Large => jobs(&[Large, Short, Short]),
            Mix::Everything => {
                let mut lanes = jobs(&[Short, Short, Short, Short, Bushy, Chain, Slow, Doomed]);
                lanes.extend([Work::CancelledJobs(Bushy), Work::Pins]);
                lanes
            }
            Mix::Pruning => {
                let mut lanes = jobs(&[Short, Short, Waiting, Waiting, Pruned, Pruned]);
                lanes.extend([Pruned, Waiting].map(Work::CancelledJobs));
                lanes
            }
            Mix::Crowded => {
                let mut lanes = jobs(&[Ranked, Ranked, Ranked]);
                lanes.push(Work::CancelledJobs(Ranked));
                lanes
            }
            Mix::Nesting => {
                let mut lanes = jobs(&[Short, Short, Tower, Layered]);
                lanes.extend([Abandoned, Tower, Layered].map(Work::CancelledJobs));
                lanes.extend([Work::Bundles, Work::Audits]);
                lanes
            }
            Mix::Hostile => [jobs(&[Short; 3]), vec![Work::Pins, Work::Attacks]].concat(),
            Mix::Loans => {
                let mut lanes = jobs(&[Coins, Hops, Hops, Relay, Short]);
                lanes.extend(jobs(&[Lingering; 6]));
                lanes.extend([Work::CancelledJobs(Hops), Work::Pins]);
                lanes
            }
            Mix::Outage => [Mix::Loans.lanes(), vec![Work::RareJobs(Relay); 12]].concat(),
            Mix::Stranded => [Mix::Outage.lanes(), vec![Work::Once(stranded::trial)]].concat(),
            Mix::Hindered => [Mix::Loans.lanes(), vec![Work::Hindered]].concat(),
            Mix::Editions => [jobs(&[Short, Hops]), vec![Work::Pins, Work::Editions]].concat(),
            Mix::Crashes => [jobs(&[Short, Bushy, Hops]), vec![Work::Pins, Work::Crashes]].concat(),
            Mix::Library => jobs(&[Library, Library, Short]),
            Mix::Stubs => jobs(&[Freight, Freight, Freight, Lingering, Lingering, Short]),
            Mix::Cargo => jobs(&[Cargo, Cargo, Lingering, Short]),
            Mix::Laden => {
                let mut lanes =
                    jobs(&[Short, Chain, Bushy, Pruned, Layered, Hops, Coins, Fallback]);
                lanes.push(Work::CancelledJobs(Pruned));
                lanes
            }
            Mix::LadenSearches => jobs(&[Short, Chain, Graph, Proofs, Rings, Bounded, Limited]),
            Mix::LadenJourneys => {
                let journeys = vec![Work::Trials("journey", mover::laden_trial); 2];
                [jobs(&[Short, Chain]), journeys].concat()
            }
            Mix::LadenProvers => jobs(&[Short, Chain, Bushy, Pruned, Layered]),
            Mix::Goals => {
                let mut lanes = jobs(&[Short, Graph, Graph, Proofs, Proofs, Rings, Rings]);
                lanes.extend([Graph, Proofs].map(Work::CancelledJobs));
                lanes
            }
            Mix::Bounds => {
                let mut lanes = jobs(&[Short, Bounded, Bounded, Bounded, Limited, Limited]);
                lanes.extend([Bounded, Limited].map(Work::CancelledJobs));
                lanes
            }
            Mix::Hangs => [jobs(&[Short, Bushy, Hops, Graph]), vec![Work::Hangs]].concat(),
            Mix::Frontier => vec![Work::Jobs(Short), Work::Pins, Work::Swarms(swarm::frontier)],
            Mix::Marks => vec![Work::Jobs(Short), Work::Pins, Work::Swarms(swarm::seen_keys)],
            Mix::Ring => vec![Work::Jobs(Short), Work::Pins, Work::Ring],
            Mix::Floods => {
                [jobs(&[Short; 3]), vec![Work::Pins, Work::Floods, Work::Floods]].concat()
            }
            Mix::LateFloods => {
                let floods = vec![Work::Trials("flood", flood::late_trial); 2];
                [jobs(&[Short; 3]), vec![Work::Pins], floods].concat()
            }
            Mix::LargeResults => vec![Work::Jobs(Short), Work::Pins, Work::Once(tails::results)],
            Mix::LargePut => vec![Work::Jobs(Short), Work::Pins, Work::Once(tails::table)],
            Mix::ManyPuts => vec![Work::Jobs(Short), Work::Pins, Work::Once(puts::at_once)],
            Mix::SmallDisks => vec![Work::Jobs(Short), Work::Pins, Work::Once(puts::in_turn)],
            Mix::ManyTables => vec![Work::Jobs(Short), Work::Pins, Work::Once(tails::cancel)],
            Mix::Deserted => vec![Work::Jobs(Short), Work::Pins, Work::Once(pace::deserted)],
            Mix::Nameless => vec![Work::Jobs(Short), Work::Pins, Work::Once(pace::nameless)],
            Mix::Lines => {
                [jobs(&[Short]), jobs(&[Line; 8]), vec![Work::RareJobs(Line); 12]].concat()
            }
            Mix::KeptLines => {
                [jobs(&[Short]), jobs(&[KeptLine; 8]), vec![Work::RareJobs(KeptLine); 12]].concat()
            }
            Mix::Questions => {
                let questions = vec![Work::Trials("talker", questions::trial); 2];
                [jobs(&[Short, Hops, Pruned, Proofs]), vec![Work::Pins], questions].concat()
            }
            Mix::Graphs => {
                [jobs(&[Short, Bulky]), vec![Work::Pins, Work::Trials("graph", graphs::trial)]]
                    .concat()
            }
            Mix::Archive => vec![Work::Jobs(Short), Work::Archive(ARCHIVE)],
            Mix::LargeArchive => vec![Work::Jobs(Short), Work::Archive(&[100_000_000])],
            Mix::Wandering => [Mix::Archive.lanes(), vec![Work::Once(wander::trial)]].concat(),
            Mix::Programs => {
                vec![Work::Jobs(Short), Work::Pins, Work::Trials("program", programs::trial)]
            }
            Mix::Hoard => {
                let lasting = vec![Work::Archive(ARCHIVE), Work::Once(hoard::trial)];
                [Mix::Everything.lanes(), lasting].concat()
            }
            Mix::BadTasks => {
                let bad = [jobs(&[Parked; 3]), jobs(&[Fallback; 3])].concat();
                [jobs(&[Short, Short, Bushy, Doomed]), bad, vec![Work::Pins]].concat()
            }
            Mix::BadProvers => [Mix::Provers.lanes(), jobs(&[Parked; 2])].concat(),
            Mix::Homes => {
                let lasting = vec![Work::Archive(&[10_000; 12]), Work::Once(homes::residents)];
                [Mix::Everything.lanes(), lasting].concat()
            }
            Mix::Reads => {
                vec![
                    Work::Jobs(Short),
                    Work::Pins,
                    Work::Once(reads::write),
                    Work::Once(reads::read),
                ]
            }
            Mix::Journeys => {
                let journeys = vec![Work::Trials("journey", mover::trial); 4];
                [jobs(&[Short, Short]), vec![Work::Pins], journeys].concat()
            }
            Mix::Survivors => {
                let staying = vec![Work::Trials("journey", super::survivor::staying); 3];
                let passing = vec![Work::Trials("journey", super::survivor::passing); 2];
                [jobs(&[Bare, Bare]), staying, passing].concat()
            }
            Mix::Keepsakes => vec![
                Work::Jobs(Bare),
                Work::Trials("keepsake", super::keepsake::backed_up),
                Work::Trials("keepsake", super::keepsake::protected_late),
            ],
            Mix::Nomads => {
                [Mix::Hoard.lanes(), vec![Work::Trials("journey", mover::trial); 2]].concat()
            }
            Mix::Service => vec![
                Work::Jobs(Short),
                Work::Pins,
                Work::Trials("small", service::small),
                Work::Trials("small", service::small),
                Work::Trials("overdue", service::overdue),
                Work::Trials("billed", service::billed),
                Work::Trials("placed", service::placed),
                Work::Trials("attended", service::attended),
            ],
            Mix::Giants => [Mix::Service.lanes(), vec![Work::Once(service::giant)]].concat(),
            Mix::Wide => [jobs(&[Wide; 3]), vec![Work::Pins]].concat(),
            Mix::Gluttons => {
                vec![Work::Jobs(Short), Work::Pins, Work::Trials("glutton", glutton::trial)]
            }
            Mix::Provers => {
                let mut lanes = jobs(&[Short, Short, Short, Bushy, Pruned, Slow, Doomed]);
                lanes.extend([Work::CancelledJobs(Pruned), Work::Pins]);
                lanes
            }
        }
    }
}

impl Lane {
    fn new(work: Work) -> Lane {
        Lane { work, soon: VecDeque::new(), at_the_end: Vec::new() }
    }

    fn run(mut self, load: &Load) {
        while !load.until.exists() {
            let (chore, rest_ms) = match self.work {
                Work::Jobs(Shape::Short) => (load.submit(Shape::Short, false), 40),
                Work::Jobs(shape) if shape.is_fickle() => (load.submit(shape, false), 60),
                Work::Jobs(shape) => (load.submit(shape, false), 600),
                Work::RareJobs(shape) => {
                    (load.submit_as(load.job_with_a_lasting_home(), shape, false), 2_000)
                }
                Work::CancelledJobs(shape) => (load.submit(shape, true), 600),
                Work::Pins => (load.put(&mut Rng::new()).map(|held| load.pin(&held)), 400),
                Work::Bundles => (load.bundle(), 200),
                Work::Attacks => {
                    load.attack();
                    (None, 100)
                }
                Work::Editions => (load.trial("editions", editions::trial), 100),
                Work::Hindered => (load.trial("hindered", super::hindered::trial), 100),
                Work::Crashes => (load.trial("crashes", crash::trial), 12_000),
                Work::Hangs => (load.submit(Shape::Hung, fastrand::bool()), 10_000),
                Work::Swarms(swarm) => (load.trial("swarm", swarm), 2_000),
                Work::Once(trial) => {
                    load.trial("once", trial);
                    load.await_end();
                    (None, 1)
                }
                Work::Trials(what, trial) => (load.trial(what, trial), 200),
                Work::Archive(sizes) => {
                    self.at_the_end = load.archive(sizes);
                    (None, 1)
                }
                Work::Ring => {
                    load.ring();
                    (None, 1)
                }
                Work::Floods => (load.trial("flood", flood::trial), 500),
                Work::Audits => {
                    load.audit();
                    (None, 1_000)
                }
            };
            match chore {
                Some(chore) if fastrand::u8(..16) == 0 && !self.makes_large_tables() => {
                    self.at_the_end.push(chore);
                }
                Some(chore) => self.soon.push_back((Instant::now() + READ_AGAIN_AFTER, chore)),
                None => {}
            }
            while let Some((_, chore)) = self.soon.pop_front_if(|(due, _)| *due <= Instant::now()) {
                match chore {
                    // The request that made it may still be on its way.
                    Chore::MaybeJob(_) | Chore::MaybePin { .. } => self.at_the_end.push(chore),
                    _ => load.tidy(chore),
                }
            }
            sleep(Duration::from_millis(fastrand::u64(..rest_ms)));
        }
        for chore in self.soon.into_iter().map(|(_, chore)| chore).chain(self.at_the_end) {
            load.tidy(chore);
        }
    }

    fn makes_large_tables(&self) -> bool {
        matches!(self.work, Work::Jobs(Shape::Large | Shape::Library))
    }
}

impl Load {
    fn submit(&self, shape: Shape, cancel: bool) -> Option<Chore> {
        self.submit_as(self.next_job.fetch_add(1, Ordering::Relaxed), shape, cancel)
    }

    /// The next number whose name the shunned bank does not keep. To ask for one that it does keep may wait.
    fn job_with_a_lasting_home(&self) -> JobNumber {
        loop {
            let job = self.next_job.fetch_add(1, Ordering::Relaxed);
            let Some(shunned) = self.shun else { return job };
            let (client, (tell, home)) = (self.client.clone(), std::sync::mpsc::channel());
            thread::spawn(move || _ = tell.send(client.home_of(&job_name(job))));
            if matches!(home.recv_timeout(TIME_TO_LOCATE), Ok(Ok(home)) if home.0 != shunned) {
                return job;
            }
        }
    }

    fn submit_as(&self, job: JobNumber, shape: Shape, cancel: bool) -> Option<Chore> {
        let mut rng = Rng::with_seed(job);
        let is_laden = self.mix.is_laden() && shape != Shape::Short;
        let size = match shape {
            _ if is_laden && !shape.shares() => rng.u32(8..40),
            Shape::Short | Shape::Bare | Shape::Slow | Shape::Large => rng.u32(1..=8),
            Shape::Bushy | Shape::Bulky | Shape::Doomed => rng.u32(20..200),
            Shape::Waiting | Shape::Pruned => rng.u32(20..200),
            Shape::Ranked => rng.u32(300..1_000),
            Shape::Tiny => rng.u32(1_000..3_000),
            Shape::Chain | Shape::Layered => rng.u32(140..200),
            Shape::Tower => rng.u32(70..150),
            Shape::Abandoned => rng.u32(1..=4),
            Shape::Hog => 1,
            Shape::Parked | Shape::Fallback | Shape::Wide => rng.u32(5..60),
            Shape::Hung => 1 + u32::from(cancel),
            Shape::Graph => rng.u32(20..300),
            Shape::Bounded | Shape::Limited => rng.u32(10..100),
            Shape::Proofs | Shape::Rings => rng.u32(4..14),
            Shape::Coins | Shape::Hops => rng.u32(50..300),
            Shape::Relay | Shape::Freight | Shape::Cargo => rng.u32(4..24),
            Shape::Library => rng.u32(10..60),
            Shape::Line | Shape::KeptLine if lines::is_detour(job) => lines::DETOUR_TASKS,
            Shape::Line | Shape::KeptLine => rng.u32(6..40),
            Shape::Lingering => rng.u32(2..8),
        };
        let with_table = match shape {
            _ if self.mix.has_provers() || shape.is_search() => false,
            Shape::Chain | Shape::Abandoned | Shape::Hops | Shape::Lingering => true,
            Shape::Bare | Shape::Tower | Shape::Library | Shape::Line | Shape::KeptLine => false,
            _ => rng.u8(..8) == 0,
        };
        let held = if with_table { self.put(&mut rng) } else { None };
        let table = held.as_ref().map(|held| held.table().id());
        record::write(Entry::Submitting { job, shape, size, table: table.clone() });
        if shape.shares() {
            record::write(Entry::Lemmas { job, ways: lemmas::graph(job, shape) });
        }
        let since = record::now();
        let (name, branch) = (job_name(job), Branch::root(job, shape, size));
        let branch = branch.laden_if(is_laden);
        let root = Step::root(branch, held.as_ref().map(|held| held.table().clone()));
        let parking = (shape == Shape::Parked).then(|| self.client.parking_failures());
        let client = parking.as_ref().unwrap_or(&self.client);
        let submit = || match self.mix {
            mix if mix.has_provers() => {
                let json = serde_json::json!(prover::Step { branch, tables: Vec::new() });
                client.submit_json(&name, prover::TASK_TYPE, &json.to_string())
            }
            _ if shape.is_search() => {
                self.client.submit(&name, &Seek::root(job, shape, size, is_laden))
            }
            _ => client.submit(&name, &root),
        };
        let Some(handle) = allowed("submit", submit()) else {
            record::write(Entry::Refused { job });
            return Some(Chore::MaybeJob(job));
        };
        record::write(Entry::Submitted { job });
        record::write(Entry::Named { job, id: handle.id().to_string() });
        if let Some(table) = table {
            record::write(Entry::Used { table, since });
        }
        if shape == Shape::Waiting
            && allowed("submit again", submit()).is_some_and(|again| again.id() != handle.id())
        {
            record::write(Entry::Surprise { what: format!("job {job} was started twice") });
        }
        if shape == Shape::Layered {
            let other = Step::root(Branch::root(job, shape, size + 1), None);
            let taken = |error: &Error| matches!(error, Error::Refused(Refusal::NameTaken));
            self.must_refuse("another task under a taken name", &name, &other, taken);
        }
        // From here on only the task, which may be in flight, keeps the table.
        drop((root, held));

        if cancel {
            sleep(Duration::from_millis(rng.u64(..100)));
            record::write(Entry::Cancelling { job });
            if confirmed(job, || handle.cancel()).is_some() {
                record::write(Entry::Cancelled { job });
            }
        } else if shape == Shape::Parked {
            mend(job, &handle);
        } else if rng.u8(..4) == 0 {
            // Read while the job runs, the stream must ride out faults without a gap or a repeat.
            self.read_results(job, &handle, false);
        }
        self.read_verdict(job, &handle, false);
        Some(Chore::Job(job))
    }

    /// Puts many references in a table, and pins that alone. Then takes one out, and keeps that alone.
    fn bundle(&self) -> Option<Chore> {
        let (client, rng) = (&self.client, &mut Rng::new());
        let fails = rng.u8(..4) == 0;
        let object = Table::put(32, |at, seed| client.put_object(at, &Unruly { seed, fails }));
        let object = Held::new(allowed("put_object", object)?);
        record::write(Entry::Object { table: object.table().id(), seed: object.table().seed });
        let parts = [object, self.put(rng)?, self.put(rng)?];

        let count = if rng.u8(..32) == 0 { MOST_REFERENCES } else { rng.usize(3..200) };
        let mut order = Vec::from_iter((0..count).map(|i| parts[i % parts.len()].table()));
        rng.shuffle(&mut order);
        let references = Vec::from_iter(order.iter().map(|part| part.reference.clone()));
        let expected = Vec::from_iter(order.iter().map(|part| (part.reference.id(), part.seed)));
        let outer = Table::put(everyday_len(rng), |bytes, _| client.put_with(bytes, &references));
        let outer = Held::new(allowed("put_with", outer)?);
        for part in &parts {
            record::write(Entry::Contains { outer: outer.table().id(), inner: part.table().id() });
        }
        let (name, pin) = (outer.table().id(), self.pin(&outer));
        drop((references, parts, outer));
        let Chore::Pin { .. } = pin else { return Some(pin) };

        sleep(TIME_TO_FREE);
        let taken = persist(|| client.references(&client.pinned(&name)?));
        let Some(taken) = allowed("references", taken) else { return Some(pin) };
        if !taken.iter().map(|inner| inner.id()).eq(expected.iter().map(|&(id, _)| id)) {
            let why = "other references than it was put with".into();
            record::write(Entry::Unreadable { table: name, why });
            return Some(pin);
        }
        let reference = taken.into_iter().next()?;
        let inner = Held::new(Table { reference, seed: expected[0].1, inner: None });
        self.tidy(pin);
        sleep(TIME_TO_FREE);
        Some(self.pin(&inner))
    }

    /// Pins tables, lets the rig know, and reads those that are small enough until the end.
    fn archive(&self, sizes: &[usize]) -> Vec<Chore> {
        let put = |&len| allowed("put", Table::put(len, |bytes, _| self.client.put(bytes)));
        let pins = Vec::from_iter(sizes.iter().filter_map(put).map(|it| self.pin(&Held::new(it))));
        record::write(Entry::Tried { what: "archive".into(), wrong: None });
        while !self.until.exists() {
            if let Some(&Chore::Pin { ref table, seed }) = fastrand::choice(&pins)
                && ARCHIVE.contains(&(seed as u32 as usize))
            {
                self.read_pin(table, seed);
            }
            sleep(Duration::from_millis(200));
        }
        pins
    }

    fn read_pin(&self, table: &str, seed: u64) {
        let read = persist(|| {
            let reference = self.client.pinned(table)?;
            Table { reference, seed, inner: None }.verify(|reference| self.client.map(reference))
        });
        match read {
            Ok(()) => {}
            Err(Error::Refused(
                why @ (Refusal::NoSuchTable | Refusal::Lost(_) | Refusal::PerhapsLost(_)),
            )) => record::write(Entry::PinGone { table: table.into(), why: why.to_string() }),
            Err(error) => record::write(Entry::Missing { what: format!("pin {table}: {error}") }),
        }
    }

    /// Runs the next kind of hostile job.
    fn attack(&self) {
        let (number, since) = (self.next_attack.fetch_add(1, Ordering::Relaxed), record::now());
        let attack = Attack::draw(number, &mut Rng::with_seed(number));
        let name = format!("hostile-{number}");
        let launch = || attack.launch(&self.client, &name);
        let ended = allowed("a hostile job", open_calls::named(format!("{TRIAL} {name}"), launch));
        if let Some((what, wrong)) = ended {
            record::write(Entry::Attacked { kind: number % Attack::KINDS, what, since, wrong });
        }
    }

    /// Runs the next job of a kind that says itself whether it ended rightly.
    fn trial(&self, what: &str, run: Trial) -> Option<Chore> {
        let number = self.next_attack.fetch_add(1, Ordering::Relaxed);
        let mut name = format!("{what}-{number}");
        if self.mix.aims_at_first_bank() {
            name = allowed(what, homes::at_first_bank(&self.client, &name))?;
        }
        let wrong = allowed(
            what,
            open_calls::named(format!("{TRIAL} {name}"), || run(&self.client, &name, number)),
        )?;
        record::write(Entry::Tried { what: name, wrong });
        None
    }

    /// Runs the one ring, and deletes it only at the end, since the other client reads it too.
    fn ring(&self) {
        allowed("the ring", ring::trial(&self.client));
        self.await_end();
        persist(|| self.client.job(ring::NAME)?.delete()).ok();
    }

    fn await_end(&self) {
        while !self.until.exists() {
            sleep(Duration::from_millis(100));
        }
    }

    /// Lists the jobs, and asks for what must be refused.
    fn audit(&self) {
        let since = record::now();
        if let Some(jobs) = allowed("jobs", self.client.jobs()) {
            let jobs = jobs.iter().filter_map(|job| job_number(&job.name)).collect();
            record::write(Entry::Listed { jobs, since });
        }
        let mut root = Step::root(Branch::root(0, Shape::Short, 1), None);
        let bad_name = |error: &Error| matches!(error, Error::BadName(_));
        self.must_refuse("a name of 257 bytes", &"x".repeat(257), &root, bad_name);
        root.ballast = "x".repeat(1 << 20);
        let oversized = |error: &Error| matches!(error, Error::Oversized(_));
        self.must_refuse("a task of over 1 MiB", "oversized", &root, oversized);
    }

    fn must_refuse(&self, what: &str, name: &str, task: &Step, is_right: fn(&Error) -> bool) {
        let answer = persist(|| self.client.submit(name, task)).map(|job| job.id());
        if !answer.as_ref().is_err_and(is_right) {
            record::write(Entry::Surprise { what: format!("{what} gave {answer:?}") });
        }
    }

    fn pin(&self, held: &Held) -> Chore {
        let (table, seed) = (held.table().id(), held.table().seed);
        // An empty shelf may move before the pin, and its bank may be lost right after it.
        let note_home = || {
            if let Some(home) = allowed("home_of", self.client.home_of(&table)) {
                record::write(Entry::PinHome { table: table.clone(), bank: home.0 });
            }
        };
        note_home();
        record::write(Entry::Pinning { table: table.clone(), seed });
        match allowed("pin", self.client.pin(&table, &held.table().reference)) {
            Some(()) => {
                record::write(Entry::Pinned { table: table.clone() });
                note_home();
                Chore::Pin { table, seed }
            }
            None => Chore::MaybePin { table },
        }
    }

    fn put(&self, rng: &mut Rng) -> Option<Held> {
        allowed("put", Table::put(everyday_len(rng), |bytes, _| self.client.put(bytes)))
            .map(Held::new)
    }

    fn follow(&self, job: JobNumber) {
        if let Some(handle) = confirmed(job, || self.client.job(&job_name(job))) {
            self.read_verdict(job, &handle, false);
        }
    }

    fn read_verdict(&self, job: JobNumber, handle: &Job, verify_tables: bool) {
        let wait = || confirmed(job, || handle.wait());
        let Some(status) = open_calls::named(format!("job {}", job_name(job)), wait) else {
            return;
        };
        let Some(verdict) = status.verdict else {
            return record::write(Entry::Surprise { what: "wait gave no verdict".into() });
        };
        if let (true, Verdict::Failed { reason }) = (self.mix.has_provers(), &verdict)
            && !reason.contains("planned")
        {
            let what = format!("job {job} failed without its prover's last words: {reason}");
            record::write(Entry::Surprise { what });
        }
        let (finished, results, counters) =
            (status.tally.finished, status.results, status.counters);
        record::write(Entry::Verdict {
            job,
            status: Status { verdict, finished, results, counters },
        });
        self.read_results(job, handle, verify_tables);
        if matches!(self.mix, Mix::Bounds | Mix::LadenSearches) {
            confirmed(job, || bounds::read(&self.client, job, handle));
        }
    }

    fn read_results(&self, job: JobNumber, handle: &Job, verify_tables: bool) {
        if self.mix.has_provers() {
            return read_provers_results(job, handle);
        }
        confirmed(job, || {
            let outcomes: Vec<Outcome> = handle.results().collect::<Result<_, _>>()?;
            let tables = || outcomes.iter().filter_map(|outcome| outcome.table.as_ref());
            let results = outcomes.iter().map(|outcome| outcome.counted).collect();
            record::write(Entry::Results {
                job,
                results,
                tables: tables().map(Table::id).collect(),
            });
            for table in tables().filter(|_| verify_tables).take(2) {
                table.verify(|reference| self.client.map(reference))?;
            }
            if let Some(Outcome { counted, table: Some(top), .. }) =
                outcomes.iter().find(|outcome| verify_tables && outcome.is_tower)
            {
                let open = |at: &_| Ok((self.client.map(at)?, self.client.references(at)?));
                tower::descend(top, counted.index, open)?;
            }
            Ok(())
        });
    }

    fn tidy(&self, chore: Chore) {
        match chore {
            Chore::MaybeJob(job) => {
                if persist(|| self.client.job(&job_name(job))).is_ok() {
                    record::write(Entry::Found { job });
                    self.tidy(Chore::Job(job));
                }
            }
            Chore::Job(job) => {
                let Some(handle) = confirmed(job, || self.client.job(&job_name(job))) else {
                    return;
                };
                self.read_verdict(job, &handle, true);
                self.delete(job, &handle);
            }
            Chore::Pin { table, seed } => {
                self.read_pin(&table, seed);
                self.tidy(Chore::MaybePin { table });
            }
            Chore::MaybePin { table } => {
                record::write(Entry::Unpinning { table: table.clone() });
                if allowed("unpin", persist(|| self.client.unpin(&table))).is_some() {
                    record::write(Entry::Unpinned { table });
                }
            }
        }
    }

    fn delete(&self, job: JobNumber, handle: &Job) {
        record::write(Entry::Deleting { job });
        match timed("delete", || persist(|| handle.delete())) {
            // An earlier try may have got through.
            Ok(()) | Err(Error::Refused(Refusal::NoSuchJob)) => {
                record::write(Entry::Deleted { job })
            }
            Err(Error::Refused(why @ Refusal::Lost(_))) => {
                record::write(Entry::JobGone { job, why: why.to_string() })
            }
            Err(error) => record::write(Entry::Surprise { what: format!("delete: {error}") }),
        }
    }
}

/// Waits until only parked tasks are left, leaves time for a wrong `done`, and has them run again.
fn mend(job: JobNumber, handle: &Job) {
    let since = Instant::now();
    while since.elapsed() < PATIENCE && confirmed(job, || handle.is_stalled()) == Some(false) {
        sleep(Duration::from_millis(100));
    }
    if let Some(status) = confirmed(job, || handle.status()) {
        record::write(Entry::Stalled { job, parked: status.parked.tasks });
    }
    sleep(Duration::from_millis(fastrand::u64(..1_500)));
    let since = record::now();
    std::fs::write(mended(job), "").expect("the rig has mounted /run");
    if confirmed(job, || handle.retry()).is_some() {
        record::write(Entry::Retried { job, since });
    }
}

fn read_provers_results(job: JobNumber, handle: &Job) {
    confirmed(job, || {
        let (mut results, mut tables) = (Vec::new(), Vec::new());
        for result in handle.results_json() {
            let outcome = prover::Outcome::parse(&result?);
            let outcome = outcome.map_err(|error| Error::Encoding(error.to_string()))?;
            results.push(outcome.counted);
            tables.extend(outcome.table);
        }
        record::write(Entry::Results { job, results, tables });
        Ok(())
    });
}

/// Repeats a call for as long as it gives errors that a client can carry on from.
#[track_caller]
pub fn persist<T>(mut call: impl FnMut() -> Result<T, Error>) -> Result<T, Error> {
    open_calls::named(format!("the call at {}", std::panic::Location::caller()), || {
        loop {
            match call() {
                Err(error) if is_expected(&error) => sleep(Duration::from_millis(20)),
                answer => return answer,
            }
        }
    })
}

/// Makes a call about a job that the cluster has confirmed, and so must still have.
#[track_caller]
fn confirmed<T>(job: JobNumber, call: impl FnMut() -> Result<T, Error>) -> Option<T> {
    match persist(call) {
        Err(Error::Refused(
            why @ (Refusal::NoSuchJob | Refusal::Lost(_) | Refusal::PerhapsLost(_)),
        )) => {
            record::write(Entry::JobGone { job, why: why.to_string() });
            None
        }
        answer => allowed(&format!("job {job}"), answer),
    }
}

/// Records an error unless the documents allow for it.
fn allowed<T>(call: &str, answer: Result<T, Error>) -> Option<T> {
    if let Some(error) = answer.as_ref().err().filter(|error| !is_expected(error)) {
        record::write(Entry::Surprise { what: format!("{call}: {error}") });
    }
    answer.ok()
}

/// What this node's earlier lives left unfinished.
struct Past {
    last_job: JobNumber,
    running: Vec<JobNumber>,
    chores: Vec<Chore>,
}

impl Past {
    fn read(record: &record::Options) -> Result<Past> {
        let (mut last_job, mut running) = (0, HashSet::new());
        let (mut jobs, mut pins, mut seeds) = (BTreeMap::new(), BTreeMap::new(), BTreeMap::new());
        for line in Reader::new(&record.record).of_node(&record.node).read()? {
            match line.entry {
                Entry::Submitting { job, .. } => {
                    last_job = last_job.max(job);
                    jobs.insert(job, Chore::MaybeJob(job));
                }
                Entry::Submitted { job } | Entry::Found { job } => {
                    jobs.remove(&job);
                    running.insert(job);
                }
                Entry::Verdict { job, .. } => {
                    running.remove(&job);
                    jobs.insert(job, Chore::Job(job));
                }
                Entry::Deleting { job } => drop(jobs.insert(job, Chore::MaybeJob(job))),
                Entry::Deleted { job } => drop(jobs.remove(&job)),
                Entry::Pinning { table, seed } => {
                    seeds.insert(table.clone(), seed);
                    pins.insert(table.clone(), Chore::MaybePin { table });
                }
                Entry::Pinned { table } => {
                    pins.insert(table.clone(), Chore::Pin { seed: seeds[&table], table });
                }
                Entry::Unpinning { table } => {
                    drop(pins.insert(table.clone(), Chore::MaybePin { table }))
                }
                Entry::Unpinned { table } => drop(pins.remove(&table)),
                _ => {}
            }
        }
        let chores = jobs.into_values().chain(pins.into_values()).collect();
        Ok(Past { last_job, running: Vec::from_iter(running), chores })
    }
}
