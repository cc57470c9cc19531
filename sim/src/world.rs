//! The machines, and the loop that gives each its turn.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use allback_bank::{Rules, ServerConfig, Settings};
use allback_consensus::{self as consensus, MemoryDisk, Saved};
use allback_protocol::link::{Address, Time};
use allback_protocol::loan::Datagram;
use allback_protocol::membership::{Removal, may_still_serve};
use allback_protocol::message::{Answer, Query};
use allback_protocol::names::Matter;
use allback_protocol::{BankId, TableId};
use fastrand::Rng;

use crate::disk::Disk;
use crate::network::{Network, address};
use crate::node::{Diary, Duty, Node};
use crate::replica::{Folder, Replica};
use crate::shared::Shared;
use crate::trace::trace;
use crate::{Machine, Mission, Report, Shape, Step, TaskNo, ms};

/// A cluster with its users, and the checker that watches them.
///
/// Machines are numbered: each bank's seats and spares, then the workers, then the clients.
pub struct World {
    pub(crate) shape: Shape,
    pub(crate) shared: Rc<Shared>,
    pub(crate) network: Network,
    pub(crate) machines: Vec<Computer>,
    /// When each machine is next due. Never, if it is paused or has no process.
    pub(crate) due_at: Vec<Time>,
    /// The banks whose machines are not brought back, and the workers' disks that were replaced.
    pub(crate) destroyed: Vec<BankId>,
    pub(crate) wiped: Vec<Disk>,
    /// When an operator next sees to replicas with empty folders.
    pub(crate) operator_at: Time,
    is_healed: bool,
    missions: usize,
}

pub(crate) struct Computer {
    pub role: Role,
    pub is_paused: bool,
    /// How many turns in a row have left it due at once.
    spins: u32,
}

pub(crate) enum Role {
    Replica { bank: BankId, folder: Box<Folder>, process: Option<Box<Replica>> },
    Node { duty: Duty, process: Option<Box<Node>> },
}

/// What a turn takes, so that time passes even while a process is always due.
const TURN: Duration = Duration::from_micros(5);
/// A process that is still due after so many turns without news is burning a core.
const MAX_SPINS: u32 = 5000;

impl World {
    /// Creates the banks and starts the first processes.
    pub fn new(shape: Shape) -> World {
        let mut rng = Rng::with_seed(shape.seed);
        let (mut roles, mut disks, mut first) = (Vec::new(), BTreeMap::new(), Vec::new());
        for (bank, &seats) in shape.banks.iter().enumerate() {
            let addresses: Vec<_> = (roles.len()..roles.len() + seats).map(address).collect();
            let mut saved = Saved::new_bank(rng.u64(..), &addresses).expect("1, 3 or 5 seats");
            for nth in 0..seats + shape.spares {
                let disk = MemoryDisk::new(std::mem::take(&mut saved));
                let folder = Box::new(Folder {
                    disk,
                    may_start: nth == 0,
                    sync_time: shape.sync_time,
                    ..Folder::default()
                });
                first.extend((bank < shape.first_banks).then_some(roles.len()));
                roles.push(Role::Replica { bank: BankId(bank as u16), folder, process: None });
            }
        }
        for (worker, wish) in shape.workers.iter().enumerate() {
            let machine = roles.len();
            let domain =
                shape.zones.map_or(address(machine), |all| format!("zone {}", worker % all));
            disks.extend(
                (worker < shape.keepers)
                    .then(|| (machine, Disk::new(machine, rng.u64(..), domain))),
            );
            if let Some((disk, small)) = disks.get_mut(&machine).zip(shape.small_disks.get(worker))
            {
                (disk.domain, disk.room) = (small.0.into(), small.1);
            }
            first.extend((worker < shape.first_workers).then_some(machine));
            let is_outdated = shape.is_mixed && worker % 2 == 1;
            let size = 1 + u32::from(shape.larger_worker == Some(worker));
            let (slots, memory) = (size * shape.slots, shape.task_memory.map(|mib| size * mib));
            let pools =
                shape.pools.get(worker).copied().unwrap_or(&[allback_protocol::pool::DEFAULT]);
            let duty = Duty::Work { wish: wish.map(BankId), slots, memory, is_outdated, pools };
            roles.push(Role::Node { duty, process: None });
        }
        for _ in 0..shape.clients {
            first.push(roles.len());
            roles.push(Role::Node { duty: Duty::Missions(Vec::new()), process: None });
        }

        let computer = |role| Computer { role, is_paused: false, spins: 0 };
        let mut world = World {
            network: Network::new(roles.len(), shape.delay, rng.fork()),
            shared: Rc::new(Shared::new(&shape, disks, rng)),
            due_at: vec![Time::MAX; roles.len()],
            machines: roles.into_iter().map(computer).collect(),
            shape,
            destroyed: Vec::new(),
            wiped: Vec::new(),
            operator_at: Time::MAX,
            is_healed: false,
            missions: 0,
        };
        world.network.datagram_trouble = world.shape.datagram_trouble;
        world.network.bandwidth = world.shape.bandwidth;
        world.network.bank_bandwidth = world.shape.bank_bandwidth;
        first.into_iter().for_each(|machine| world.start(machine));
        world
    }

    /// Adds a task to the program.
    pub fn task(&mut self, steps: impl IntoIterator<Item = Step>) -> TaskNo {
        self.shared.checker().program.add(steps.into_iter().collect())
    }

    /// Adds a task that begins a search. It must be the first task of its job.
    pub fn search(&mut self, search: crate::Search) -> TaskNo {
        self.shared.checker().program.add_search(search)
    }

    /// The number that the next task will have, by which earlier ones can spawn it as a goal.
    pub fn next_task(&self) -> TaskNo {
        self.shared.checker().program.next()
    }

    /// Gives the next client a mission.
    pub fn submit(&mut self, mut mission: Mission) {
        if self.shape.draws_settings {
            crate::workload::draw_settings(&mut mission, &mut self.shared.rng());
        }
        self.shared.checker().expect_rounds(mission.rounds, mission.at.max(self.now()));
        let machine = self.client(self.missions % self.shape.clients);
        self.missions += 1;
        if let Role::Node { duty, process } = &mut self.machines[machine].role {
            if let Duty::Missions(diaries) = duty {
                diaries.push(Diary::new(mission));
            }
            process.iter_mut().for_each(|node| node.set_duty(duty.clone()));
        }
        self.wake(machine);
    }

    /// Lets time pass.
    pub fn run(&mut self, time: Duration) {
        let end = self.now() + time;
        while self.step(end) {}
    }

    /// Runs until the very turn after which `condition` holds.
    ///
    /// # Panics
    /// If it does not within a minute.
    #[track_caller]
    pub fn run_until(&mut self, condition: impl Fn(&World) -> bool) {
        let end = self.now() + Duration::from_secs(60);
        while !condition(self) {
            assert!(self.step(end), "what the story waits for never happened");
        }
    }

    /// Ends every fault, then checks that every job ends, and that everything is forgotten, in time.
    pub fn settle(mut self) -> Report {
        self.heal();
        (self.is_healed, self.network.datagram_trouble) = (true, None);
        self.shared.checker().healed();
        if self.shared.checker().is_strict() {
            // Even if no work is left, whoever was paused or restarted must have a turn.
            self.run(ms(500));
            // P5 is content while tasks run, even if they are the same ones again and again.
            let deadline = self.now() + Duration::from_secs(600);
            while !self.shared.checker().is_winding_up() {
                assert!(self.now() < deadline, "tasks still run ten minutes after the last fault");
                self.run(ms(50));
                self.shared.checker().check_progress();
            }
            while let Some(left) = self.leftovers() {
                self.shared.checker().check_leftovers(&left);
                self.run(ms(100));
            }
            self.shared.checker().check_objects();
            self.shared.checker().check_take_backs(self.shape.banks.len());
        } else {
            self.run(Duration::from_secs(8));
        }
        Report { seeds: 1, simulated_ms: self.now().as_millis() as u64, ..self.report() }
    }

    /// The time since the world began.
    pub fn now(&self) -> Time {
        self.shared.now()
    }

    /// What has happened so far.
    pub fn report(&self) -> Report {
        let mut checker = self.shared.checker();
        checker.count_escrows();
        checker.report.clone()
    }

    /// How many bytes have come to a machine on its links.
    pub fn received_bytes(&self, machine: Machine) -> usize {
        self.network.hosts[machine].received_bytes
    }

    /// How many links have been dialed to banks so far, other than by their own replicas.
    pub fn calls(&self) -> usize {
        self.network.calls()
    }

    /// Whether the job that began with `root` is done.
    pub fn is_done(&self, root: TaskNo) -> bool {
        self.shared.checker().is_done(root)
    }

    /// The status of the job that began with `root`, even if it has been deleted.
    pub fn status(&self, root: TaskNo) -> allback_protocol::status::JobStatus {
        self.shared.checker().status(root).expect("the job has been submitted")
    }

    /// The same for one that may have gone back to a backup.
    pub fn latest_status(&self, root: TaskNo) -> allback_protocol::status::JobStatus {
        self.shared.checker().latest_status(root).expect("the job has a home")
    }

    /// How many slots the job that began with `root` has just now.
    pub fn slots_of(&self, root: TaskNo) -> u32 {
        let checker = self.shared.checker();
        checker.job_of(root).map_or(0, |job| checker.slots_taken(job))
    }

    /// The longest that any job so far has had its verdict after its last task, or after `since`.
    pub fn longest_wait_for_a_verdict(&self, since: Time) -> Duration {
        self.shared.checker().longest_wait_for_a_verdict(since)
    }

    /// The machine of each run of a task so far.
    pub fn machines_of(&self, task: TaskNo) -> Vec<Machine> {
        self.shared.machines_of.borrow().get(&task).cloned().unwrap_or_default()
    }

    /// How many copies of tables a machine's disk has.
    pub fn copies(&self, machine: Machine) -> usize {
        self.shared.disks.borrow().get(&machine).map_or(0, |disk| disk.tables.len())
    }

    pub(crate) fn tables_on(&self, machines: &[Machine]) -> BTreeSet<TableId> {
        let disks = self.shared.disks.borrow();
        machines.iter().flat_map(|machine| &disks[machine].tables).copied().collect()
    }

    /// Whether a machine's process runs.
    pub fn is_running(&self, machine: Machine) -> bool {
        self.network.hosts[machine].is_listening
    }

    pub(crate) fn is_anyone_leaving(&self) -> bool {
        self.machines.iter().any(
            |it| matches!(&it.role, Role::Node { process: Some(node), .. } if node.has_notice()),
        )
    }

    /// How many blobs a running replica has on its disk that are no longer part of its state.
    pub fn unused_blobs(&self, machine: Machine) -> usize {
        let Role::Replica { folder, process: Some(replica), .. } = &self.machines[machine].role
        else {
            return 0;
        };
        let (saved, used) = (&folder.disk.saved.snapshot, replica.server.blobs());
        saved.iter().flat_map(|it| &it.blobs).filter(|blob| !used.contains(blob)).count()
    }

    /// About how much memory a bank's state takes.
    pub fn bank_bytes(&self, bank: u16) -> usize {
        self.shared.checker().state.bank(BankId(bank)).bytes()
    }

    /// Whether some job has come to rest for a cut, and not gone on yet.
    pub fn is_any_job_fixed(&self) -> bool {
        let leaders = (0..self.shape.banks.len() as u16).filter_map(|bank| self.leader(bank));
        leaders.filter_map(|it| self.replica(it)).any(|it| it.server.bank().has_fixed_jobs())
    }

    /// How many loans a bank counts as taken back from borrowers that had gone.
    pub fn loans_gone(&self, bank: u16) -> u64 {
        self.shared.checker().state.bank(BankId(bank)).totals().loans_taken_back.gone
    }

    /// The machines of a bank: its first seats, then its spares.
    pub fn replicas(&self, bank: u16) -> std::ops::Range<Machine> {
        let start = |bank| self.shape.banks[..bank].iter().map(|n| n + self.shape.spares).sum();
        start(bank.into())..start(usize::from(bank) + 1)
    }

    /// The machine that leads a bank in the highest term.
    pub fn leader(&self, bank: u16) -> Option<Machine> {
        let term = |machine| Some((self.replica(machine)?.leads?, machine));
        self.replicas(bank).filter_map(term).max().map(|(_, machine)| machine)
    }

    /// How many workers and clients a bank's leader has.
    pub fn identities(&self, bank: u16) -> Option<usize> {
        Some(self.replica(self.leader(bank)?)?.server.bank().identities())
    }

    /// Whether a bank has a leader that exchanges batches with the other banks.
    pub fn trades(&self, bank: u16) -> bool {
        self.leader(bank).and_then(|leader| self.replica(leader)).is_some_and(|r| r.server.trades())
    }

    /// Whether a bank's leader answers for the jobs whose home it is.
    pub fn acts_as_home(&mut self, bank: u16) -> bool {
        matches!(
            self.ask(bank, &Query::Home(Matter::Jobs(BankId(bank)))),
            Some(Answer::Position(_))
        )
    }

    /// Whether a bank's leader calls any table or disk lost, or `None` if it does not answer.
    pub fn names_a_loss(&mut self, bank: u16) -> Option<bool> {
        let Answer::Status(status, ..) = self.ask(bank, &Query::Status)? else { return None };
        Some(status.tables_lost > 0 || !status.disks_lost.is_empty())
    }

    /// How long a write-off of `bank` would still wait, for an operator who reaches only these `others`.
    pub fn write_off_waits(&mut self, bank: u16, others: &[u16]) -> Duration {
        let said = others.iter().filter_map(|&by| match self.ask(by, &Query::Unheard)? {
            Answer::Unheard(unheard) => Some((BankId(by), unheard)),
            _ => None,
        });
        may_still_serve(BankId(bank), &said.collect())
    }

    fn ask(&mut self, bank: u16, query: &Query) -> Option<Answer> {
        let (leader, now) = (self.leader(bank)?, self.now());
        let Role::Replica { process, .. } = &mut self.machines[leader].role else { return None };
        process.as_mut()?.answer(query, now)
    }

    /// The machine of the `n`th worker.
    pub fn worker(&self, n: usize) -> Machine {
        self.client(0) - self.shape.workers.len() + n
    }

    /// The machine of the `n`th client.
    pub fn client(&self, n: usize) -> Machine {
        self.machines.len() - self.shape.clients + n
    }

    /// Takes the next step, unless none is due before `end`.
    pub(crate) fn step(&mut self, end: Time) -> bool {
        if self.now() >= self.operator_at {
            self.give_up_empty_folders();
        }
        if self.shared.checker().is_idleness_due() {
            self.check_idle_slots();
        }
        let first = self.due_at.iter().enumerate().min_by_key(|(_, at)| *at);
        let (mut machine, due_at) =
            first.map(|(machine, at)| (machine, *at)).expect("it has machines");
        let at = due_at.min(self.network.due_at());
        self.shared.clock.advance_to(at.min(end));
        if at > end {
            return false;
        }
        if at < due_at {
            let Some(receiver) = self.network.deliver(self.now()) else { return true };
            machine = receiver;
            self.machines[machine].spins = 0;
        }
        if !self.machines[machine].is_paused {
            if self
                .replica(machine)
                .and_then(|it| it.restarts_at)
                .is_some_and(|at| at <= self.now())
            {
                self.stop(machine, false);
                self.start(machine);
            }
            self.turn(machine);
        }
        true
    }

    fn check_idle_slots(&self) {
        let views = self.machines.iter().filter_map(|computer| match &computer.role {
            Role::Node { process: Some(node), .. } => node.view(),
            _ => None,
        });
        let views = Vec::from_iter(views);
        self.shared.checker().check_idle_slots(&views, self.shape.banks.len());
    }

    /// Starts a machine's process, unless it is running.
    pub(crate) fn start(&mut self, machine: Machine) {
        let seats = self.replicas(0).take(self.shape.banks[0]);
        let first_bank: Vec<_> = seats.map(address).collect();
        if let Role::Replica { bank, process: None, .. } = self.machines[machine].role {
            let (config, server) = self.replica_configs(machine, bank, &first_bank);
            if let Role::Replica { folder, process, .. } = &mut self.machines[machine].role {
                *process =
                    Some(Box::new(Replica::start(config, server, folder, self.shared.now())));
            }
        } else if let Role::Node { duty, process } = &mut self.machines[machine].role {
            let start = || Node::start(machine, duty.clone(), &first_bank, self.shared.clone());
            process.get_or_insert_with(|| Box::new(start()));
        }
        let host = &mut self.network.hosts[machine];
        (host.is_listening, host.is_dark) = (true, false);
        self.set_paused(machine, false);
    }

    /// Ends a machine's process. Some of its last writes are lost.
    pub(crate) fn stop(&mut self, machine: Machine, dark: bool) {
        match &mut self.machines[machine].role {
            Role::Replica { folder, process, .. } => {
                *process = None;
                folder.disk.sync(self.shared.rng().usize(..=folder.disk.unsynced()));
                folder.disk.crash();
                folder.token.take_if(|_| dark);
            }
            Role::Node { process, .. } => *process = None,
        }
        self.shared.disks.borrow_mut().entry(machine).and_modify(|disk| disk.is_closed = false);
        self.network.stop(machine, dark, self.now());
        self.set_paused(machine, false);
    }

    pub(crate) fn set_paused(&mut self, machine: Machine, is_paused: bool) {
        self.machines[machine].is_paused = is_paused;
        if let Some(disk) = self.shared.disks.borrow_mut().get_mut(&machine) {
            disk.served_until = if disk.is_served { self.shared.now() } else { disk.served_until };
            disk.is_served = !is_paused && self.network.hosts[machine].is_listening;
        }
        self.wake(machine);
    }

    pub(crate) fn wake(&mut self, machine: Machine) {
        let runs = self.network.hosts[machine].is_listening && !self.machines[machine].is_paused;
        self.due_at[machine] = if runs { self.now() } else { Time::MAX };
    }

    pub(crate) fn replica(&self, machine: Machine) -> Option<&Replica> {
        let Role::Replica { process, .. } = &self.machines[machine].role else { return None };
        process.as_deref()
    }

    /// Whether the cluster needs the machine back. A worker without a disk may stay away.
    pub(crate) fn is_needed(&self, machine: Machine) -> bool {
        !(self.worker(self.shape.keepers)..self.client(0)).contains(&machine)
            && !self.is_removed(machine)
    }

    /// Whether the first bank counts `bank` among the members.
    pub fn is_member(&self, bank: u16) -> bool {
        self.shared.checker().state.bank(BankId::FIRST).knows(BankId(bank))
    }

    /// How far the first bank has come in removing `bank`.
    pub fn removal(&self, bank: u16) -> Option<Removal> {
        self.shared.checker().state.bank(BankId::FIRST).removal(BankId(bank))
    }

    /// Whether the machine is a replica of a bank that is gone for good.
    fn is_removed(&self, machine: Machine) -> bool {
        let Role::Replica { bank, .. } = self.machines[machine].role else { return false };
        self.destroyed.contains(&bank) || self.shared.checker().is_out(bank)
    }

    fn turn(&mut self, machine: Machine) {
        let (network, now) = (&mut self.network, self.shared.now());
        if self.shape.trace {
            network.hosts[machine].inbox.iter().for_each(|news| trace(&self.shared, machine, news));
            for (_, datagram) in &network.hosts[machine].datagrams {
                let datagram = allback_protocol::codec::decode::<Datagram>(datagram);
                self.shared.trace(format_args!("m{machine} {datagram:?}"));
            }
        }
        {
            let report = &mut self.shared.checker().report;
            report.turns += 1;
            report.trail = (report.trail ^ now.as_nanos() as u64).rotate_left(7) ^ machine as u64;
        }
        let computer = &mut self.machines[machine];
        let due_at = match &mut computer.role {
            Role::Replica { folder, process, .. } => process
                .as_mut()
                .and_then(|replica| replica.turn(machine, folder, network, &self.shared)),
            Role::Node { process, .. } => process.as_mut().and_then(|node| node.turn(network)),
        };
        if let Some(due_at) = due_at {
            computer.spins = if due_at <= now { computer.spins + 1 } else { 0 };
            assert!(computer.spins < MAX_SPINS, "spin: m{machine} is always due");
            self.due_at[machine] = due_at.max(now + TURN);
            return;
        }
        self.shared.trace(format_args!("m{machine} ends"));
        if let Role::Node { process: Some(node), .. } = &computer.role
            && node.has_handed_over()
        {
            self.give_machine_back(machine);
        }
        self.stop(machine, false);
        // A drain that outlasts the other faults is the last fault.
        if self.is_healed && self.shared.checker().is_strict() && !self.is_removed(machine) {
            self.shared.checker().healed();
            self.start(machine);
        }
    }

    fn replica_configs(
        &self,
        machine: Machine,
        bank: BankId,
        first_bank: &[Address],
    ) -> (consensus::Config, ServerConfig) {
        let Shape { snapshot_after_bytes, chunk_bytes, replace_after, copies, note_units, .. } =
            self.shape;
        let mut rng = self.shared.rng();
        let token = match &self.machines[machine].role {
            Role::Replica { folder, .. } if self.shape.keeps_tokens => folder.token,
            _ => None,
        };
        let config = consensus::Config {
            logic: 0,
            bank,
            address: address(machine),
            domain: address(machine),
            host: address(machine),
            peers: self.replicas(bank.0).map(address).collect(),
            seed: rng.u64(..),
            token,
            settings: consensus::Settings { snapshot_after_bytes, chunk_bytes, replace_after },
        };
        let rules = Rules {
            note_units,
            job_results_bytes: self.shape.job_results_bytes,
            work_per_entry: self.shape.work_per_entry,
            window_bytes: self.shape.window_bytes,
            run_keys: 2 + (self.shape.seed % 3) as u32 * 7,
            ..Rules::default()
        };
        let Shape { spill_above, frontier_mb, spreads_names, .. } = self.shape;
        let hours = if self.shape.has_skewed_clocks { machine as u64 } else { 0 };
        // Otherwise a wall clock begins at zero with each process. Only deadlines need a true one.
        let since_zero = if self.shape.draws_settings { self.now() } else { Duration::ZERO };
        let unix_time_at_start = Duration::from_secs(3600 * hours) + since_zero;
        let settings = Settings {
            copies,
            parting: self.shape.parting,
            unix_time_at_start,
            rules,
            spill_above,
            frontier_mb,
            spreads_names,
            ..Settings::default()
        };
        (config, ServerConfig { bank, first_bank: first_bank.into(), seed: rng.u64(..), settings })
    }

    /// Something that is still kept for a job, table, task or identity that is gone.
    fn leftovers(&self) -> Option<String> {
        let is_running = |&machine: &Machine| self.network.hosts[machine].is_listening;
        let nodes = (self.worker(0)..self.machines.len()).filter(is_running).count();
        let is_kept: Vec<_> = (0..self.machines.len()).map(|m| !self.is_removed(m)).collect();
        let checker = self.shared.checker();
        checker.state.count_credit();
        let orders = self.shared.orders.borrow();
        let unconfirmed = orders.iter().find(|(_, is_confirmed)| !is_confirmed);
        let unconfirmed = unconfirmed.map(|(order, _)| format!("{order:?} is not confirmed"));
        if let Some(left) = unconfirmed.or(checker.unfinished_removal()) {
            return Some(left);
        }
        let members =
            || (0..self.shape.banks.len() as u16).filter(|&id| !checker.is_out(BankId(id)));
        let banks = || members().map(|id| (id, checker.state.bank(BankId(id))));
        let identities: usize = banks().map(|(_, bank)| bank.identities()).sum();
        let in_banks = banks().flat_map(|(id, bank)| {
            bank.remembered().into_iter().map(move |(what, count)| ("bank", id.into(), what, count))
        });
        let in_processes = self.machines.iter().enumerate().filter(|(m, _)| is_kept[*m]).map(
            |(machine, computer)| {
                let count = match &computer.role {
                    Role::Replica { process, .. } => {
                        process.as_ref().map(|r| r.server.remembered())
                    }
                    Role::Node { process, .. } => process.as_ref().map(|node| node.remembered()),
                };
                ("machine", machine, "things in memory", count.unwrap_or(0))
            },
        );
        let disks = self.shared.disks.borrow();
        let on_disks = disks.iter().map(|(&m, disk)| ("machine", m, "copies", disk.tables.len()));
        let mut all = in_banks.chain(in_processes).chain(on_disks);
        let left = all.find(|&(.., count)| count > 0);
        left.map(|(place, n, what, count)| format!("{place} {n} has {count} {what}"))
            .or((identities != nodes)
                .then(|| format!("{nodes} nodes have {identities} identities")))
    }
}
