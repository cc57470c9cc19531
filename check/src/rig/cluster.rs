//! A cluster under load, and what the rig knows of it from following the record.
//!
//! The working directory is the scenario's folder, with `record`, `logs` and `credentials` in it.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use fastrand::Rng;

use super::disk::Disk;
use super::node::{Node, Role};
use super::{names, network, system};
use crate::judge::{CLEARED_WITHIN, FREED_WITHIN};
use crate::load::client::Mix;
use crate::load::editions::EDITIONS;
use crate::load::errand::POOL;
use crate::load::glutton::TASK_MEMORY_MB;
use crate::load::puts::DISK_MB;
use crate::load::swarm::FRONTIER_MB;
use crate::load::{LARGE_TABLE_BYTES, PATIENCE, TRIAL};
use crate::record::{
    self, Bank, End, Entry, JobNumber, PROVER, Reader, SECOND, Shape, Time, files_below,
};

/// What a cluster is made of.
#[derive(Clone, Copy)]
pub struct Layout {
    pub banks: u16,
    /// Whether the last bank is left out until [`Cluster::grow`].
    pub grows: bool,
    /// For each bank, as are `spares` and `workers`.
    pub replicas: usize,
    pub spares: usize,
    pub workers: usize,
    pub slots: usize,
    pub load: Load,
    /// Whether the nodes run under libfaketime.
    pub false_clocks: bool,
    /// Whether node `i` is in zone `i % ZONES`. Otherwise each is a failure domain of its own.
    pub zoned: bool,
    /// Whether the first bank keeps every job and pin, as with `--one-home`.
    pub one_home: bool,
    /// A bank at which some of the clients' lanes have no job.
    pub shunned: Option<u16>,
    /// Whether spares start only when a replica gets notice, and all find the cluster by [`BANKS`].
    pub moving: bool,
}

/// What the workers and clients run.
#[derive(Clone, Copy, PartialEq)]
pub enum Load {
    /// This program, and for [`Mix::Provers`] `allback worker` with this program as its prover.
    Rust(Mix),
    /// `load.py`, under the interpreter that [`PYTHON`] names.
    Python { hogs: bool },
}

/// The variable that names the interpreter, to `allback worker` as well.
pub const PYTHON: &str = "ALLBACK_PYTHON";

pub struct Cluster {
    pub layout: Layout,
    /// How many banks have been started.
    pub banks: u16,
    pub nodes: Vec<Node>,
    pub rng: Rng,
    bin: PathBuf,
    reader: Reader,
    seen: Seen,
}

/// The port on which replicas and workers listen.
const PORT: u16 = 7400;
/// The file that lists the first bank's replicas.
const BANKS: &str = "/run/banks";
const CLIENTS: usize = 2;
pub const ZONES: usize = 3;

/// The address of node `i`, with its port.
pub fn address(i: usize) -> String {
    format!("{}:{PORT}", network::host(i))
}

#[derive(Default)]
struct Seen {
    nodes: HashMap<usize, String>,
    banks: (Time, Vec<Bank>),
    /// Each bank's last answer. One that was slow is missing from the latest.
    answers: HashMap<u16, Bank>,
    /// Jobs without a verdict, but for the slow ones, and the process that waits for each.
    open_jobs: HashMap<JobNumber, usize>,
    confirmed: HashSet<JobNumber>,
    /// Whether the load is laden. A job whose tasks are replaced is then a slow one: each is tried for as long as the job has run.
    is_laden: bool,
    /// When each such job without a verdict last began a run.
    replacing: HashMap<JobNumber, Time>,
    /// When a client last said that it was still waiting for a trial or a hostile job.
    last_in_trial: Time,
    /// When each job with a task that always errs was submitted.
    doomed: HashMap<JobNumber, Time>,
    /// The highest task of each job that has begun. Reruns do not raise it.
    reach: HashMap<JobNumber, u32>,
    verdicts: u64,
    trials: usize,
    has_castaway: bool,
    /// When and where the last task of some job last ended.
    last_task: (Time, String),
    /// For each job that may linger, its last task and the process that ran its first.
    lingering: HashMap<JobNumber, (u32, Option<usize>)>,
    /// When such a last task last began, and on which other node the first had run.
    last_owner: (Time, String),
    /// When and where a run last came by a large table.
    last_putter: (Time, String),
    finished: HashSet<usize>,
    /// The pinned tables, and their lengths.
    pins: HashMap<String, u32>,
    /// Outside objects that were made, and those that were cleaned up.
    objects: (HashSet<u64>, HashSet<u64>),
    /// When a worker's memory was last seen to be clean, and not to be.
    memory: (Time, Time),
    /// How many files the census has seen come, and not yet seen go.
    files: i64,
}

impl Cluster {
    /// Builds a cluster, and returns once it is whole and doing jobs.
    pub fn start(layout: Layout, bin: &Path, seed: u64) -> Result<Cluster> {
        record::start(&record::Options { record: "record".into(), node: "rig".into() })?;
        fs::create_dir("logs")?;
        fs::write("load.py", include_str!("../../load.py"))?;
        if layout.load == Load::Rust(Mix::Programs) {
            fs::write("programs.py", include_str!("../../programs.py"))?;
            system(&format!("{} programs.py install", std::env::var(PYTHON)?), "")?;
        }
        if layout.load == Load::Rust(Mix::Wandering) {
            std::os::unix::fs::symlink("/run", "run")?;
        }
        system("mount -t tmpfs rig /run", "")?;
        system("mount -t tmpfs rig /dev/shm", "")?;
        let is_laden = matches!(layout.load, Load::Rust(mix) if mix.is_laden());
        let mut cluster = Cluster {
            layout,
            banks: layout.banks - u16::from(layout.grows),
            nodes: Vec::new(),
            rng: Rng::with_seed(seed),
            bin: bin.to_owned(),
            reader: Reader::new(Path::new("record")),
            seen: Seen { is_laden, ..Seen::default() },
        };
        cluster.allback(&["credentials", "credentials"])?;
        cluster.plan()?;
        // One more is for the intruder.
        network::create(cluster.nodes.len() + 1)?;
        if layout.load == Load::Rust(Mix::Nameless) {
            names::create(cluster.nodes.len())?;
        }
        let banks = cluster.banks;
        cluster.publish()?;
        let is_first = |node: &Node| !matches!(node.role, Role::Client | Role::Unborn);
        for node in cluster.nodes.iter_mut().filter(|node| is_first(node) && node.bank < banks) {
            node.start()?;
        }
        ensure!(cluster.await_whole()?, "the cluster did not start");
        cluster.restart(&cluster.all(Role::Client))?;
        ensure!(cluster.wait(30 * SECOND, |c| c.seen.verdicts >= 10)?, "no jobs were done");
        Ok(cluster)
    }

    /// Lets time pass, until `ready` or for at most `limit`. Says whether it became ready.
    pub fn wait(&mut self, limit: Time, ready: impl Fn(&Cluster) -> bool) -> Result<bool> {
        self.poll(limit, Duration::from_millis(10), ready)
    }

    pub fn sleep(&mut self, time: Time) -> Result<()> {
        self.wait(time, |_| false).map(drop)
    }

    /// Waits until the last task of a job has just ended, and names its worker.
    pub fn aim(&mut self) -> Result<Option<usize>> {
        self.follow()?;
        let now = record::now();
        self.poll(SECOND, Duration::from_micros(200), |c| c.seen.last_task.0 > now)?;
        let worker = self.seen.last_task.1.trim_end_matches(PROVER);
        Ok(self.nodes.iter().position(|node| node.name == worker))
    }

    /// Waits until a task that may linger has just begun, and names the worker that began its job.
    pub fn aim_at_owner(&mut self) -> Result<Option<usize>> {
        self.follow()?;
        let now = record::now();
        self.poll(3 * SECOND, Duration::from_micros(200), |c| c.seen.last_owner.0 > now)?;
        Ok(self.nodes.iter().position(|node| node.name == self.seen.last_owner.1))
    }

    /// Waits until a run has put a large table and has had some time to end, and names its worker.
    pub fn aim_at_putter(&mut self) -> Result<Option<usize>> {
        self.follow()?;
        let now = record::now();
        self.poll(3 * SECOND, Duration::from_micros(200), |c| c.seen.last_putter.0 > now)?;
        let worker = self.seen.last_putter.1.trim_end_matches(PROVER);
        let putter = self.nodes.iter().position(|node| node.name == worker);
        std::thread::sleep(Duration::from_millis(self.rng.u64(50..500)));
        Ok(putter)
    }

    /// How many escrows the banks have opened, and how many of those were void.
    pub fn escrows(&self) -> (u64, u64) {
        let banks = self.seen.answers.values();
        banks.fold((0, 0), |sum, it| (sum.0 + it.escrows.0, sum.1 + it.escrows.1))
    }

    /// Injects nothing until the jobs that a fault may have hit have their verdicts, so that the
    /// next fault cannot reset P5's clock. The second round is for jobs that met its aftermath.
    pub fn await_verdicts(&mut self) -> Result<bool> {
        for _ in 0..2 {
            self.follow()?;
            let open: Vec<JobNumber> = self.seen.open_jobs.keys().copied().collect();
            let (verdicts, replacing) = (self.seen.verdicts, self.seen.replacing.clone());
            let settled = |c: &Cluster| {
                // Such a job may rightly outlast this, but it must have gone on.
                let goes_on = |(job, last): (_, &Time)| {
                    !c.seen.confirmed.contains(job) || c.seen.replacing.get(job) != Some(last)
                };
                c.seen.verdicts > verdicts
                    && open.iter().all(|job| !c.seen.open_jobs.contains_key(job))
                    && replacing.iter().all(goes_on)
            };
            // On a slow machine a chain takes long and breaks no promise, so long as it moves.
            let reach =
                |c: &Cluster| open.iter().filter_map(|job| c.seen.reach.get(job)).sum::<u32>();
            let (began, mut reached) = (record::now(), reach(self));
            while !self.wait(20 * SECOND, settled)? {
                if std::mem::replace(&mut reached, reach(self)) == reached
                    && !self.wait(self.span_of_tries(&open, began), settled)?
                {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }

    /// A task is tried for as long as its job had run, so one that sat out a long fault fails late.
    /// Gives that time if only such jobs are still open, and otherwise none.
    fn span_of_tries(&self, jobs: &[JobNumber], healed: Time) -> Time {
        let mut open = jobs.iter().filter(|job| self.seen.open_jobs.contains_key(job));
        let age = |job| Some(healed.saturating_sub(*self.seen.doomed.get(job)?));
        open.try_fold(0, |longest, job| Some(age(job)?.max(longest))).unwrap_or(0)
    }

    /// Waits until each client has seen the end of a job that takes minutes.
    pub fn await_trials(&mut self) -> Result<bool> {
        self.wait(400 * SECOND, |c| c.seen.trials >= CLIENTS)
    }

    /// Waits until as many more such jobs have ended as there are clients.
    pub fn await_next_trials(&mut self) -> Result<bool> {
        let trials = self.seen.trials;
        // Their clients give up on them after two minutes.
        self.wait(150 * SECOND, |c| c.seen.trials >= trials + CLIENTS)
    }

    /// Waits until the banks have so many tables. Gives up at `deadline`, or if they get hardly any for 20 s.
    pub fn await_tables(&mut self, wanted: u64, deadline: Time) -> Result<bool> {
        let live = |c: &Cluster| c.seen.banks.1.iter().map(|bank| bank.tables_live).sum::<u64>();
        while record::now() < deadline {
            let more = wanted.min(live(self) + wanted / 1_000);
            let came = self.wait(20 * SECOND, |c| live(c) >= more)?;
            if !came || more == wanted {
                return Ok(came);
            }
        }
        Ok(false)
    }

    /// Waits until every seat is filled and every worker has joined.
    pub fn await_whole(&mut self) -> Result<bool> {
        // A leader takes a moment to notice that it no longer hears a replica.
        let since = record::now() + SECOND / 4;
        self.wait(30 * SECOND, |c| c.seen.banks.0 > since && c.is_whole())
    }

    /// Waits until a client has been answered that reaches only one bank.
    pub fn await_castaway(&mut self) -> Result<bool> {
        self.seen.has_castaway = false;
        self.wait(30 * SECOND, |c| c.seen.has_castaway)
    }

    /// Waits until `status` lists these processes as workers.
    pub fn await_workers(&mut self, pids: &[u32]) -> Result<bool> {
        let has = |c: &Cluster, pid| c.seen.banks.1.iter().any(|it| it.worker_pids.contains(pid));
        self.wait(30 * SECOND, |c| pids.iter().all(|pid| has(c, pid)))
    }

    /// Waits until the watcher has asked anew, and has been told that the cluster is whole.
    pub fn await_word_of_health(&mut self) -> Result<bool> {
        // The first answer from now on may be to an older question.
        let now = record::now();
        self.wait(30 * SECOND, |c| c.seen.banks.0 > now)?;
        let first = self.seen.banks.0;
        self.wait(30 * SECOND, |c| c.seen.banks.0 > first && c.is_whole())
    }

    /// Waits until `status` names no worker as barred, or the time for that is up.
    pub fn await_no_bars(&mut self) -> Result<()> {
        let is_clear = |c: &Cluster| c.seen.answers.values().all(|it| it.barred_pids.is_empty());
        self.wait(CLEARED_WITHIN + 2 * SECOND, is_clear).map(drop)
    }

    /// Waits until some replica has tasks or marks in files.
    pub fn await_blobs(&mut self) -> Result<()> {
        let has_some = |disk: &Disk| !files_below(&disk.dir().join("volumes")).is_empty();
        let some = |c: &Cluster| c.nodes.iter().filter_map(|node| node.disk.as_ref()).any(has_some);
        ensure!(self.wait(120 * SECOND, some)?, "no bank put anything on disk");
        Ok(())
    }

    /// The worker that has a copy of the largest pinned table, leaving out some.
    pub fn keeper(&self, but: &[usize]) -> Result<usize> {
        let (table, _) = self.seen.pins.iter().max_by_key(|pin| pin.1).context("no pin")?;
        let has_it = |i: &usize| self.nodes[*i].disk().is_ok_and(|it| it.copies().contains(table));
        let mut workers = self.all(Role::Worker).into_iter().filter(|i| !but.contains(i));
        workers.find(has_it).with_context(|| format!("no disk has table {table}"))
    }

    /// Waits until each pinned table is on three disks, leaving out some. Notes one that is not by then.
    pub fn await_repair(&mut self, limit: Time, but: &[usize]) -> Result<bool> {
        let short = |c: &Cluster| {
            let workers = c.all(Role::Worker).into_iter().filter(|i| !but.contains(i));
            let disks = Vec::from_iter(workers.flat_map(|i| c.nodes[i].disk()).map(Disk::copies));
            let copies = |table| disks.iter().filter(|disk| disk.contains::<String>(table)).count();
            let pins = c.seen.pins.keys().map(|table| (copies(table), table.clone()));
            pins.min().filter(|(copies, _)| *copies < 3)
        };
        let repaired = self.poll(limit, Duration::from_millis(500), |c| short(c).is_none())?;
        if let Some((copies, table)) = short(self).filter(|_| !repaired) {
            let what = format!("table {table} had {copies} copies after {} s", limit / SECOND);
            record::write(Entry::Surprise { what });
        }
        Ok(repaired)
    }

    /// Starts the bank that was left out, and its workers.
    pub fn grow(&mut self) -> Result<()> {
        let bank = self.banks;
        self.banks += 1;
        self.nodes.iter_mut().filter(|node| node.bank == bank).try_for_each(Node::start)
    }

    /// Has the clients read again all that they were confirmed, and let go of it.
    pub fn stop_load(&mut self, limit: Time) -> Result<()> {
        fs::write("finish", "")?;
        self.wait(limit, |c| c.seen.finished.len() == CLIENTS).map(drop)
    }

    /// Stops the load, and waits until all is freed or P5's time for that is up.
    pub fn finish(&mut self) -> Result<()> {
        // A trial has a limit of its own, and its client must tidy up after that. It says only now and then that it waits.
        let end = record::now() + PATIENCE.as_micros() as Time - 10 * SECOND;
        self.stop_load(30 * SECOND)?;
        while self.seen.finished.len() < CLIENTS
            && record::now() < self.seen.last_in_trial.min(end) + 40 * SECOND
        {
            self.stop_load(SECOND)?;
        }
        let since = record::now();
        self.wait(FREED_WITHIN + 3 * SECOND, |c| c.is_empty(since))?;
        // The census has yet to see the last files go.
        self.sleep(SECOND)
    }

    pub fn all(&self, role: Role) -> Vec<usize> {
        (0..self.nodes.len()).filter(|&i| self.nodes[i].role == role).collect()
    }

    pub fn of_bank(&self, bank: u16, role: Role) -> Vec<usize> {
        self.all(role).into_iter().filter(|&i| self.nodes[i].bank == bank).collect()
    }

    /// A bank's seated replicas as last seen, its leader first.
    pub fn seats(&self, bank: u16) -> Result<Vec<usize>> {
        let status = self.seen.answers.get(&bank).context("an unseen bank")?;
        let mut seats = self.of_bank(bank, Role::Replica);
        seats.retain(|&i| status.seated.contains(&address(i)));
        seats.sort_by_key(|&i| status.leader != Some(address(i)));
        Ok(seats)
    }

    /// Kills these nodes at the same moment.
    pub fn kill(&mut self, nodes: &[usize]) -> Result<()> {
        nodes.iter().for_each(|&i| self.nodes[i].find_token());
        nodes.iter().try_for_each(|&i| self.nodes[i].signal(rustix::process::Signal::KILL))?;
        nodes.iter().try_for_each(|&i| self.nodes[i].kill())
    }

    pub fn restart(&mut self, nodes: &[usize]) -> Result<()> {
        nodes.iter().try_for_each(|&i| self.nodes[i].start())
    }

    /// Starts an operator's command, on the machine that the intruder uses.
    pub fn order(&self, arguments: &str) -> Result<Child> {
        self.run_aside("allback", arguments)
    }

    /// Starts a program on that machine.
    pub fn run_aside(&self, program: &str, arguments: &str) -> Result<Child> {
        self.run_on(self.nodes.len(), program, arguments)
    }

    /// Starts a program on the machine of node `i`.
    pub fn run_on(&self, i: usize, program: &str, arguments: &str) -> Result<Child> {
        let log = fs::File::options().create(true).append(true).open("logs/operator.log")?;
        let mut command = Command::new("nsenter");
        command.arg(format!("--net={}", network::namespace(i)));
        command.arg(self.bin.join(program)).args(arguments.split(' '));
        command.env("ALLBACK_JOIN", self.first_bank());
        command.env("ALLBACK_CREDENTIALS", "credentials");
        Ok(command.stdout(log.try_clone()?).stderr(log).spawn()?)
    }

    /// Writes down where the first bank's replicas are now.
    pub fn publish(&self) -> Result<()> {
        fs::write("/run/banks.new", self.first_bank())?;
        Ok(fs::rename("/run/banks.new", BANKS)?)
    }

    fn first_bank(&self) -> String {
        Vec::from_iter(self.of_bank(0, Role::Replica).into_iter().map(address)).join(",")
    }

    /// Waits for a command, which must succeed within a minute.
    pub fn await_order(&mut self, order: Child) -> Result<()> {
        let status = self.await_exit(order)?;
        ensure!(status.success(), "the operator's command failed: {status}");
        Ok(())
    }

    /// Waits for a command, which must end within a minute.
    pub fn await_exit(&mut self, mut order: Child) -> Result<ExitStatus> {
        for _ in 0..3_000 {
            self.sleep(SECOND / 50)?;
            if let Some(status) = order.try_wait()? {
                return Ok(status);
            }
        }
        anyhow::bail!("the operator's command hangs")
    }

    /// Does without the last bank from now on. Faults take its workers for the first bank's.
    pub fn shrink(&mut self) -> Result<()> {
        self.banks -= 1;
        let replicas = self.of_bank(self.banks, Role::Replica);
        self.kill(&replicas)?;
        replicas.into_iter().for_each(|i| self.nodes[i].role = Role::Removed);
        self.nodes.iter_mut().filter(|node| node.bank == self.banks).for_each(|node| node.bank = 0);
        Ok(())
    }

    /// Runs the intruder against every port, while the load goes on.
    pub fn intrude(&mut self, flags: &[&str]) -> Result<()> {
        fs::remove_dir_all("foreign").ok();
        self.allback(&["credentials", "foreign"])?;
        fs::remove_dir_all("credentials/stolen").ok();
        self.allback(&["credentials", "credentials", "--add", "stolen", "--role", "client"])?;
        let ports = [self.all(Role::Replica), self.all(Role::Worker)].concat();
        let mut intruder = Command::new("nsenter")
            .arg(format!("--net={}", network::namespace(self.nodes.len())))
            .arg(self.bin.join("allback-check"))
            .args("record --record record --node intruder intruder".split(' '))
            .args("--credentials credentials --foreign foreign".split(' '))
            .args(["--revocable", "credentials/stolen"])
            .args(flags)
            .args(ports.into_iter().map(address))
            .spawn()?;
        for _ in 0..600 {
            self.sleep(SECOND / 10)?;
            if let Some(status) = intruder.try_wait()? {
                ensure!(status.success(), "the intruder failed");
                return Ok(());
            }
        }
        anyhow::bail!("the intruder hangs")
    }

    fn plan(&mut self) -> Result<()> {
        let Layout { banks, replicas, spares, workers, slots, load, moving, .. } = self.layout;
        let seats =
            |first: usize| (first..first + replicas).map(address).collect::<Vec<_>>().join(",");
        let join = if moving { format!("@{BANKS}") } else { seats(0) };
        let join = format!("--credentials credentials --join {join}");
        let node = "--record record --node NAME";
        for bank in 0..banks {
            let (first, peers) = (self.nodes.len(), seats(self.nodes.len()));
            for i in 0..replicas + spares {
                let place = format!("--dir DIR --listen ADDRESS --domain DOMAIN --bank {bank}");
                let peers = match i < replicas {
                    _ if moving => "--wait-for-spare".into(),
                    true => String::new(),
                    false => format!("--peers {peers}"),
                };
                let role = if moving && i >= replicas { Role::Unborn } else { Role::Replica };
                let frontier = match load {
                    Load::Rust(Mix::Frontier) => format!("--frontier-mb {FRONTIER_MB}"),
                    _ => String::new(),
                };
                let homes = if self.layout.one_home && bank == 0 { "--one-home" } else { "" };
                let line = format!("allback bank {place} {join} {peers} {frontier} {homes}");
                self.add(format!("bank-{bank}-{i}"), role, bank, &line)?;
            }
            let dir = self.nodes[first].disk()?.dir().display().to_string();
            self.allback(&[
                "bank",
                "create",
                "--dir",
                &dir,
                "--bank",
                &bank.to_string(),
                "--peers",
                &peers,
            ])?;
            self.nodes[first].disk()?.keep_early_image()?;
        }
        let (patient, mut census) = (format!("{join} --connect-timeout 10m"), BTreeSet::new());
        for (bank, i) in (0..banks).flat_map(|bank| (0..workers).map(move |i| (bank, i))) {
            let dir = if load == Load::Rust(Mix::Wandering) { "RELATIVE" } else { "DIR" };
            let place = format!("--dir {dir} --listen ADDRESS --domain DOMAIN --bank {bank}");
            // Some share a cache and some do not, or no table would have to cross a cut.
            let number = usize::from(bank) * workers + i;
            let cache = format!("--cache-name m{} --memory-budget", number / 2);
            let cache = match load {
                Load::Rust(Mix::Library) => format!("{cache} 8MiB --cache-dir DIR-cache"),
                Load::Rust(Mix::SmallDisks) => format!("{cache} 400MiB --disk-budget {DISK_MB}MiB"),
                Load::Rust(Mix::Gluttons) => {
                    format!("{cache} 400MiB --task-memory {TASK_MEMORY_MB}MiB")
                }
                _ => format!("{cache} 400MiB"),
            };
            let flags = format!("{place} --slots {slots} --cores 2 {cache} {patient}");
            let line = match load {
                Load::Rust(mix) if mix.has_provers() => format!(
                    "allback-check record {node} exec BIN/allback worker {flags} \
                     -- BIN/allback-check record {node}{PROVER} prover"
                ),
                Load::Rust(Mix::Editions) => {
                    let edition = number % EDITIONS;
                    format!("allback-check record {node} worker {flags} --edition {edition}")
                }
                Load::Rust(Mix::Nameless) => {
                    let name = names::of(self.nodes.len());
                    format!("allback-check record {node} worker {flags} --advertise {name}")
                }
                Load::Rust(Mix::Programs) if i % 2 == 1 => format!(
                    "allback-check record {node} exec BIN/allback worker {flags} --allow-programs"
                ),
                Load::Rust(Mix::Service | Mix::Giants) if i == 0 => {
                    let also = if bank == 0 { ",default" } else { "" };
                    format!("allback-check record {node} worker {flags} --pool {POOL}{also}")
                }
                Load::Rust(_) => format!("allback-check record {node} worker {flags}"),
                Load::Python { .. } => format!(
                    "allback-check record {node} exec BIN/allback worker --python load.py {flags}"
                ),
            };
            let worker = self.add(format!("worker-{bank}-{i}"), Role::Worker, bank, &line)?;
            let dir = with_dir(dir, &worker.disk()?.dir().to_string_lossy());
            census.insert(format!("{}={dir}", worker.name));
        }
        let first_seed = self.rng.u16(1..60_000);
        for (i, seed) in (first_seed..).take(CLIENTS).enumerate() {
            let shun = self.layout.shunned.map(|bank| format!("--shun {bank}")).unwrap_or_default();
            let flags = format!("--seed {seed} --until finish {shun}");
            let line = match load {
                Load::Rust(mix) => {
                    let mix = mix.to_possible_value().context("an unnamed mix")?;
                    let mix = mix.get_name();
                    format!("allback-check record {node} client --mix {mix} {flags} {patient}")
                }
                Load::Python { hogs } => {
                    let hogs = if hogs { "--hogs" } else { "" };
                    format!("{} load.py {flags} {join} {hogs}", std::env::var(PYTHON)?)
                }
            };
            self.add(format!("client-{i}"), Role::Client, 0, &line)?;
        }
        let census = format!("census {}", Vec::from_iter(census).join(" "));
        for (name, what) in [("watcher", format!("watcher {patient}")), ("census", census)] {
            self.add(
                name.into(),
                Role::Witness,
                0,
                &format!("allback-check record {node} {what}"),
            )?;
        }
        Ok(())
    }

    /// Adds a node that runs `line`, in which NAME, DIR, ADDRESS and BIN stand for its own.
    fn add(&mut self, name: String, role: Role, bank: u16, line: &str) -> Result<&Node> {
        let i = self.nodes.len();
        let mut node = Node::new(i, name, role, bank)?;
        let dir =
            node.disk.as_ref().map(|disk| disk.dir().display().to_string()).unwrap_or_default();
        let line = with_dir(line, &dir).replace("NAME", &node.name).replace("ADDRESS", &address(i));
        let zone = format!("zone-{}", i % ZONES);
        let line = line.replace("DOMAIN", if self.layout.zoned { &zone } else { &node.name });
        let bin = self.bin.display().to_string();
        let mut words = line.split_whitespace().map(|word| word.replace("BIN", &bin));
        // Under the worker's own name, the start of each Python process would pass for a restart.
        let suffix = if role == Role::Worker { PROVER } else { "" };
        node.command.env("CHECK_RECORD", "record").env("CHECK_NODE", node.name.clone() + suffix);
        if self.layout.load == Load::Rust(Mix::Programs) {
            match role {
                Role::Client => node.command.env("ALLBACK_JOIN", self.first_bank()),
                _ => node.command.env("PYTHONPATH", std::path::absolute("installed")?),
            };
            node.command.env("ALLBACK_CREDENTIALS", std::path::absolute("credentials")?);
        }
        if role == Role::Client
            && matches!(
                self.layout.load,
                Load::Rust(
                    Mix::Journeys
                        | Mix::Nomads
                        | Mix::Survivors
                        | Mix::Service
                        | Mix::Giants
                        | Mix::LadenJourneys
                )
            )
        {
            node.command.env("ALLBACK_JOIN", format!("@{BANKS}"));
            node.command.env("ALLBACK_CREDENTIALS", "credentials");
        }
        if self.layout.false_clocks && role != Role::Witness {
            node.set_clock(0)?;
            let file = format!("FAKETIME_TIMESTAMP_FILE={}", node.clock_file());
            node.command.args(["env", &format!("LD_PRELOAD={}", libfaketime()?.display()), &file]);
            // To a process, a jump of its monotonic clock is a pause, which is tested as such.
            node.command.args(["FAKETIME_CACHE_DURATION=1", "FAKETIME_DONT_FAKE_MONOTONIC=1"]);
        }
        node.command.arg(self.bin.join(words.next().context("no program")?)).args(words);
        self.nodes.push(node);
        Ok(&self.nodes[i])
    }

    pub fn allback(&self, arguments: &[&str]) -> Result<()> {
        let output = Command::new(self.bin.join("allback")).args(arguments).output()?;
        ensure!(
            output.status.success(),
            "{arguments:?}: {}",
            String::from_utf8_lossy(&output.stderr)
        );
        Ok(())
    }

    fn poll(
        &mut self,
        limit: Time,
        period: Duration,
        ready: impl Fn(&Cluster) -> bool,
    ) -> Result<bool> {
        let deadline = record::now() + limit;
        loop {
            self.follow()?;
            if ready(self) || record::now() >= deadline {
                return Ok(ready(self));
            }
            std::thread::sleep(period);
        }
    }

    fn follow(&mut self) -> Result<()> {
        self.nodes.iter_mut().try_for_each(Node::supervise)?;
        self.reader.read()?.into_iter().for_each(|line| self.seen.add(line));
        Ok(())
    }

    fn is_whole(&self) -> bool {
        let banks = &self.seen.banks.1;
        let joined = |pid| banks.iter().any(|bank| bank.worker_pids.contains(&pid));
        let mut workers = self.nodes.iter().filter(|n| n.role == Role::Worker && !n.is_stopped());
        let runs = |seat: &String| {
            self.all(Role::Replica)
                .into_iter()
                .any(|i| address(i) == *seat && self.nodes[i].pid().is_some())
        };
        banks.len() == usize::from(self.banks)
            && banks
                .iter()
                .all(|b| b.seated.len() == self.layout.replicas && b.seated.iter().all(runs))
            && workers.all(|worker| worker.pid().is_some_and(joined))
    }

    fn is_empty(&self, since: Time) -> bool {
        let ((at, banks), (clean, dirty)) = (&self.seen.banks, self.seen.memory);
        let mut disks = self.nodes.iter().filter_map(|node| node.disk.as_ref());
        *at > since
            && self.seen.objects.0.is_subset(&self.seen.objects.1)
            && banks.iter().all(|bank| bank.tables_live == 0)
            && clean > since + SECOND / 2
            // The census takes a round of samples every second. The first clean one of a round says
            // nothing of the workers after it, so a whole round must have passed without a dirty one.
            && clean > dirty + 3 * SECOND / 2
            // With millions of copies, the census is many seconds behind the disks.
            && self.seen.files == 0
            && disks.all(|disk| files_below(&disk.dir().join("tables")).is_empty())
    }
}

impl Seen {
    fn add(&mut self, record::Line { process, at, entry }: record::Line) {
        match entry {
            Entry::Started { node, .. } => {
                // Nobody waits for a job whose submit a crash cut short.
                let crashed = |earlier: &usize| self.nodes.get(earlier) == Some(&node);
                self.open_jobs
                    .retain(|job, waiter| self.confirmed.contains(job) || !crashed(waiter));
                if node == "census" {
                    self.files = 0;
                }
                self.nodes.insert(process, node);
            }
            Entry::Laden { .. } => self.last_putter = (at, self.nodes[&process].clone()),
            Entry::Tried { .. } => self.trials += 1,
            Entry::Confirmed { .. } => self.has_castaway = true,
            Entry::Banks { banks } => {
                self.answers.extend(banks.iter().map(|bank| (bank.id, bank.clone())));
                self.banks = (at, banks);
            }
            Entry::Submitting { job, shape: Shape::Fallback, .. } if self.is_laden => {
                _ = self.replacing.insert(job, 0)
            }
            Entry::StillOpen { calls } if calls.iter().any(|(_, what)| what.starts_with(TRIAL)) => {
                self.last_in_trial = at
            }
            Entry::Submitting { job, shape, size, .. } if shape != Shape::Slow => {
                if shape == Shape::Lingering {
                    self.lingering.insert(job, (size - 1, None));
                }
                if shape == Shape::Doomed {
                    self.doomed.insert(job, at);
                }
                self.open_jobs.insert(job, process);
            }
            Entry::Submitted { job } => _ = self.confirmed.insert(job),
            Entry::Began { job, index, .. } => {
                self.replacing.entry(job).and_modify(|last| *last = at);
                match self.lingering.get_mut(&job) {
                    Some((_, first)) if index == 0 => *first = Some(process),
                    Some(&mut (last, Some(first))) if index == last && first != process => {
                        self.last_owner = (at, self.nodes[&first].clone());
                    }
                    _ => {}
                }
                self.reach
                    .entry(job)
                    .and_modify(|reach| *reach = index.max(*reach))
                    .or_insert(index);
            }
            Entry::Refused { job } | Entry::JobGone { job, .. } => {
                self.open_jobs.remove(&job);
                self.replacing.remove(&job);
            }
            Entry::Verdict { job, .. } => {
                self.replacing.remove(&job);
                self.verdicts += u64::from(self.open_jobs.remove(&job).is_some())
            }
            Entry::Ended { last: true, end: End::Completed, .. } => {
                self.last_task = (at, self.nodes.get(&process).cloned().unwrap_or_default());
            }
            Entry::Object { seed, .. } => _ = self.objects.0.insert(seed),
            Entry::CleanedUp { seed } => _ = self.objects.1.insert(seed),
            Entry::Pinning { table, seed } => _ = self.pins.insert(table, seed as u32),
            Entry::Unpinning { table } => _ = self.pins.remove(&table),
            Entry::Finished => _ = self.finished.insert(process),
            Entry::Memory { bytes, files: 0, .. } if bytes < LARGE_TABLE_BYTES as u64 => {
                self.memory.0 = at
            }
            Entry::Memory { .. } => self.memory.1 = at,
            Entry::Appeared { .. } => self.files += 1,
            Entry::Vanished { .. } => self.files -= 1,
            _ => {}
        }
    }
}

/// Puts a data folder in the place of DIR, and a path to it by way of the link `run` in that of RELATIVE.
fn with_dir(line: &str, dir: &str) -> String {
    line.replace("DIR", dir).replace("RELATIVE", dir.trim_start_matches('/'))
}

/// Where distributions put libfaketime.
pub fn libfaketime() -> Result<PathBuf> {
    let debian = format!("/usr/lib/{}-linux-gnu", std::env::consts::ARCH);
    let paths = [&debian, "/usr/lib64", "/usr/lib"]
        .map(|dir| Path::new(dir).join("faketime/libfaketimeMT.so.1"));
    paths.into_iter().find(|path| path.exists()).context("libfaketime is not installed")
}
