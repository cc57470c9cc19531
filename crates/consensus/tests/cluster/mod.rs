//! A simulated bank whose state machine is a list of numbers, and the checks that always hold.

#![allow(dead_code, reason = "each test file uses a part")]

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use allback_consensus::{
    Checksum, Config, Consensus, MemoryDisk, Output, RestartToken, Saved, Settings, Term,
};
use allback_protocol::blob::Blob;
use allback_protocol::link::{LinkCommand, LinkEvent, LinkId, Time};
use allback_protocol::status::Leaving;
use allback_protocol::wait::Need;
use allback_protocol::{BankId, codec};
use bytes::Bytes;

pub const fn ms(ms: u64) -> Duration {
    Duration::from_millis(ms)
}

pub struct Cluster {
    pub now: Time,
    pub rng: fastrand::Rng,
    pub machines: Vec<Machine>,
    /// Pairs `(from, to)` between which nothing moves.
    pub cuts: BTreeSet<(usize, usize)>,
    pub settings: Settings,
    pub max_delay: Duration,
    /// Whether machines keep a [`RestartToken`] from one process to the next.
    pub keeps_tokens: bool,
    /// Whether leaders propose.
    pub busy: bool,
    /// Whether a replica may halt, because the test destroys more than a bank can bear.
    pub may_halt: bool,
    /// The longest list that any replica has applied. Every other must be a prefix of it.
    pub history: Vec<u64>,
    /// How often a replica has been told that it leads, or to restore a snapshot.
    pub leads: usize,
    pub restores: usize,
    /// Alters frames on their way.
    pub tamper: Option<fn(&mut fastrand::Rng, Bytes) -> Bytes>,
    /// What every snapshot has beside the list.
    pub blobs: Vec<Blob>,
    /// The size of the frames so far that carried part of the first blob, whose bytes must be all alike.
    pub sent_blob_bytes: usize,
    has_operator: bool,
    links: Vec<Link>,
    proposed: u64,
}

#[derive(Default)]
pub struct Machine {
    pub disk: MemoryDisk,
    pub process: Option<Process>,
    pub domain: String,
    /// Its name, if that is not its address.
    pub host: Option<String>,
    pub logic: u64,
    /// Whom it is told of when it starts, if not of all machines.
    pub peers: Option<Vec<String>>,
    /// The right to the first start. If a power loss takes that, an operator renews it.
    pub may_start: bool,
    pub paused: bool,
    pub sync_time: Duration,
    /// Whether a write that comes during a sync waits for the next, and how many came before this one.
    pub defers_writes: bool,
    syncing: usize,
    token: Option<RestartToken>,
    synced_at: Time,
    starts: u64,
}

pub struct Process {
    pub consensus: Consensus,
    pub state: Vec<u64>,
    pub leads: Option<Term>,
    pub healthy_voters: Vec<String>,
    /// The same, when the replicas were last checked.
    pub checked: Option<Vec<String>>,
    /// From so many entries on, its checksums are like no other's.
    pub differs_from: Option<usize>,
    /// The most entries on which it has been told that a majority agrees.
    pub agreed: u64,
    /// How often it has been confirmed as the leader.
    pub confirmed: usize,
    pub leaving: Option<Leaving>,
    proposals: VecDeque<u64>,
}

struct Link {
    ends: [End; 2],
}

/// One end of a link, and the frames on their way to it. None is the end of the stream.
struct End {
    machine: usize,
    /// Which start of the machine has it. None until the dial arrives.
    start: Option<u64>,
    id: LinkId,
    closed: bool,
    arriving: VecDeque<(Time, Option<Bytes>)>,
}

pub fn address(machine: usize) -> String {
    format!("m{machine}")
}

impl Cluster {
    /// Creates a bank on the first machine, and starts them all.
    pub fn new(seed: u64, seats: usize, spares: usize) -> Cluster {
        let machine =
            |n| Machine { domain: format!("d{n}"), sync_time: ms(1), ..Machine::default() };
        let mut cluster = Cluster {
            now: Time::ZERO,
            rng: fastrand::Rng::with_seed(seed),
            machines: (0..seats + spares).map(machine).collect(),
            cuts: BTreeSet::new(),
            settings: Settings {
                snapshot_after_bytes: 4000,
                chunk_bytes: 500,
                replace_after: ms(3000),
            },
            max_delay: ms(2),
            keeps_tokens: false,
            busy: true,
            may_halt: false,
            history: Vec::new(),
            leads: 0,
            restores: 0,
            tamper: None,
            blobs: Vec::new(),
            sent_blob_bytes: 0,
            has_operator: false,
            links: Vec::new(),
            proposed: 0,
        };
        let addresses: Vec<_> = (0..seats).map(address).collect();
        cluster.machines[0].disk = MemoryDisk::new(Saved::new_bank(seed, &addresses).unwrap());
        cluster.machines[0].may_start = true;
        cluster.start_all();
        cluster
    }

    pub fn start_all(&mut self) {
        (0..self.machines.len()).for_each(|machine| self.start(machine));
    }

    /// Starts a replica, unless one is running there.
    pub fn start(&mut self, n: usize) {
        let peers = (0..self.machines.len()).map(address).collect();
        let machine = &mut self.machines[n];
        if machine.process.is_some() {
            return;
        }
        let config = Config {
            bank: BankId(0),
            logic: machine.logic,
            address: address(n),
            domain: machine.domain.clone(),
            host: machine.host.clone().unwrap_or(address(n)),
            peers: machine.peers.clone().unwrap_or(peers),
            seed: self.rng.u64(..),
            token: machine.token.filter(|_| self.keeps_tokens),
            settings: self.settings.clone(),
        };
        (machine.starts, machine.paused) = (machine.starts + 1, false);
        let mut consensus = Consensus::new(config, machine.disk.crash(), self.now);
        if machine.may_start {
            consensus.allow_first_start();
        }
        machine.process = Some(Process {
            consensus,
            state: Vec::new(),
            leads: None,
            healthy_voters: Vec::new(),
            checked: None,
            differs_from: None,
            agreed: 0,
            confirmed: 0,
            leaving: None,
            proposals: VecDeque::new(),
        });
        self.drain(n);
    }

    /// Ends a process. Its links close.
    pub fn kill(&mut self, n: usize) {
        let token = self.machines[n].token;
        self.power_off(n);
        self.machines[n].token = token;
        for link in &mut self.links {
            for side in (0..2).filter(|&side| link.ends[side].machine == n).collect::<Vec<_>>() {
                link.close(side, self.now);
            }
        }
    }

    /// Ends a process without a word to its peers. Some of its last writes are lost.
    pub fn power_off(&mut self, n: usize) {
        let machine = &mut self.machines[n];
        (machine.process, machine.token) = (None, None);
        machine.disk.sync(self.rng.usize(..=machine.disk.unsynced()));
        machine.disk.crash();
    }

    /// Kills a replica and starts it again on another disk.
    pub fn restart_on(&mut self, n: usize, saved: Saved) {
        self.kill(n);
        self.machines[n].disk = MemoryDisk::new(saved);
        self.start(n);
    }

    /// Asks the leader, if there is one, to make way for the replica on this machine.
    pub fn hand_over(&mut self, to: usize) {
        let Some(leader) = self.leader() else { return };
        let process = self.machines[leader].process.as_mut().unwrap();
        process.consensus.hand_over(process.leads.unwrap(), &address(to));
    }

    /// Tells the replicas that run, except those in `but`, that a machine's disk is gone.
    pub fn declare_gone(&mut self, gone: usize, but: &[usize]) {
        let told = self.machines.iter_mut().enumerate().filter(|(n, _)| !but.contains(n));
        for process in told.filter_map(|(_, machine)| machine.process.as_mut()) {
            process.consensus.declare_gone(&address(gone));
        }
    }

    /// From now on an operator declares the empty folders gone that a replica says it waits for.
    pub fn give_up_empty_folders(&mut self) {
        self.has_operator = true;
    }

    /// The machines whose empty folders some replica waits for.
    pub fn awaited_folders(&self) -> Vec<usize> {
        let needs = self.machines.iter().filter_map(|it| it.process.as_ref()?.consensus.need());
        let empty = Vec::from_iter(needs.flat_map(|need| match need {
            Need::SeatsFolders(empty) => empty,
            _ => Vec::new(),
        }));
        (0..self.machines.len()).filter(|&n| empty.contains(&address(n))).collect()
    }

    pub fn isolate(&mut self, n: usize) {
        self.cuts.extend((0..self.machines.len()).flat_map(|other| [(n, other), (other, n)]));
    }

    pub fn process(&self, n: usize) -> &Process {
        self.machines[n].process.as_ref().expect("it runs")
    }

    pub fn consensus(&mut self, n: usize) -> &mut Consensus {
        &mut self.machines[n].process.as_mut().expect("it runs").consensus
    }

    /// The running replica that leads in the highest term.
    pub fn leader(&self) -> Option<usize> {
        let running = self.machines.iter().enumerate().filter(|(_, machine)| !machine.paused);
        let terms = running.filter_map(|(n, m)| Some((m.process.as_ref()?.leads?, n)));
        terms.max().map(|(_, n)| n)
    }

    pub fn run(&mut self, time: Duration) {
        self.run_until(time, |_| false);
    }

    /// Runs until the condition holds, and returns how long that took.
    pub fn run_until(
        &mut self,
        limit: Duration,
        done: impl Fn(&Cluster) -> bool,
    ) -> Option<Duration> {
        let start = self.now;
        while self.now < start + limit {
            self.step();
            if done(self) {
                return Some(self.now - start);
            }
        }
        None
    }

    /// Runs until something that is proposed from now on has been applied.
    #[track_caller]
    pub fn expect_progress(&mut self, limit: Duration) -> Duration {
        let proposed = self.proposed;
        let took = self.run_until(limit, |c| c.history.last().is_some_and(|&last| last > proposed));
        took.unwrap_or_else(|| panic!("no progress in {limit:?}: {}", self.describe()))
    }

    /// Runs until `seats` replicas hold their seats and have applied all that is known now.
    #[track_caller]
    pub fn expect_health(&mut self, seats: usize, limit: Duration) -> Duration {
        let known = self.history.len();
        let took = self.run_until(limit, |c| {
            let Some(leader) = c.leader() else { return false };
            let is_well = |&n: &usize| {
                c.process(leader).healthy_voters.contains(&address(n))
                    && c.machines[n].process.as_ref().is_some_and(|process| {
                        process.consensus.is_voter() && process.state.len() >= known
                    })
            };
            (0..c.machines.len()).filter(is_well).count() == seats
        });
        took.unwrap_or_else(|| panic!("not healthy in {limit:?}: {}", self.describe()))
    }

    pub fn describe(&self) -> String {
        let describe = |p: &Process| {
            let seated = p.consensus.is_voter();
            format!("{:?} {seated} {} {:?}", p.leads, p.state.len(), p.consensus.need())
        };
        let machines = self.machines.iter().map(|machine| machine.process.as_ref().map(describe));
        format!("{:#?}", machines.collect::<Vec<_>>())
    }

    fn step(&mut self) {
        self.now += ms(1);
        if self.has_operator && self.now.as_millis().is_multiple_of(200) {
            self.awaited_folders().into_iter().for_each(|n| self.declare_gone(n, &[]));
        }
        for link in 0..self.links.len() {
            self.deliver(link, 0);
            self.deliver(link, 1);
        }
        self.links.retain(|link| !link.ends.iter().all(|end| end.closed));
        for (n, now) in (0..self.machines.len()).zip(std::iter::repeat(self.now)) {
            let machine = &mut self.machines[n];
            let Some(process) = machine.process.as_mut().filter(|_| !machine.paused) else {
                continue;
            };
            if machine.syncing == 0 {
                machine.syncing = machine.disk.unsynced();
            }
            if machine.disk.unsynced() == 0 {
                machine.synced_at = now;
            } else if now >= machine.synced_at + machine.sync_time {
                machine.synced_at = now;
                let count = if self.rng.u8(..8) == 0 { 1 } else { usize::MAX };
                let early = std::mem::take(&mut machine.syncing);
                let count = if machine.defers_writes { early } else { count };
                process.consensus.handle_written(machine.disk.sync(count), now);
            }
            if now >= process.consensus.poll_timeout() {
                process.consensus.handle_timeout(now);
            }
            if let Some(term) = process.leads
                && self.busy
                && process.proposals.len() < 8
                && self.rng.u8(..10) == 0
            {
                self.proposed += 1;
                process.proposals.push_back(self.proposed);
                process.consensus.propose(term, codec::encode(&self.proposed));
            }
            self.drain(n);
        }
    }

    fn deliver(&mut self, link: usize, side: usize) {
        loop {
            let from = self.links[link].ends[1 - side].machine;
            let end = &mut self.links[link].ends[side];
            let n = end.machine;
            let machine = &mut self.machines[n];
            if end.closed
                || end.arriving.front().is_none_or(|(at, _)| *at > self.now)
                || (machine.paused && machine.process.is_some())
                || self.cuts.contains(&(from, n))
            {
                return;
            }
            let is_ours = *end.start.get_or_insert(machine.starts) == machine.starts;
            let Some(process) = machine.process.as_mut().filter(|_| is_ours) else {
                return self.links[link].close(side, self.now);
            };
            let event = match (end.arriving.pop_front().unwrap().1, self.tamper) {
                (Some(frame), Some(tamper)) => {
                    LinkEvent::Frame(end.id, tamper(&mut self.rng, frame))
                }
                (Some(frame), None) => LinkEvent::Frame(end.id, frame),
                (None, _) => {
                    end.closed = true;
                    LinkEvent::Closed(end.id)
                }
            };
            process.consensus.handle_link(event, self.now);
            // Sometimes several events are handled before anything is taken out.
            if self.rng.bool() {
                self.drain(n);
            }
        }
    }

    fn drain(&mut self, n: usize) {
        let machine = &mut self.machines[n];
        let process = machine.process.as_mut().unwrap();
        while let Some(output) = process.consensus.poll_output() {
            if let Output::Restore(_, blobs) = &output {
                assert!(self.blobs.starts_with(blobs), "m{n} installed a damaged blob");
            }
            match output {
                Output::Apply(entry) if self.tamper.is_none() => {
                    let number = codec::decode(&entry).unwrap();
                    if process.leads.is_some() {
                        assert_eq!(process.proposals.pop_front(), Some(number), "a foreign entry");
                    }
                    if process.state.len() == self.history.len() {
                        self.history.push(number);
                    }
                    let agrees = self.history[process.state.len()] == number;
                    assert!(agrees || self.may_halt, "m{n} applied another entry than the rest");
                    process.state.push(number);
                    process.report_checksum(n);
                }
                Output::Restore(state, _) if self.tamper.is_none() => {
                    process.state = codec::decode(&state).unwrap();
                    assert!(self.history.starts_with(&process.state) || self.may_halt);
                    process.report_checksum(n);
                    self.restores += 1;
                }
                Output::Apply(_) | Output::Restore(..) => process.proposals.clear(),
                Output::Snapshot(ticket) => {
                    let ticket = ticket.with_blobs(self.blobs.clone());
                    process.consensus.handle_snapshot(ticket, codec::encode(&process.state));
                }
                Output::Lead { term, .. } => {
                    assert_eq!(process.leads.replace(term), None, "led twice without following");
                    self.leads += 1;
                }
                Output::Follow(_) => (process.leads, process.proposals) = (None, VecDeque::new()),
                Output::Agreed(entries) => process.agreed = process.agreed.max(entries),
                Output::Need(_) | Output::Seats(_) => {}
                Output::Leaving(leaving) => process.leaving = Some(leaving),
                Output::Elected(_) => {}
                Output::Confirmed => process.confirmed += 1,
                Output::Barrier(_) => unreachable!("none is proposed"),
                Output::Checked => process.checked = Some(process.healthy_voters.clone()),
                Output::Replicas(replicas) => {
                    let healthy = replicas.into_iter().filter(|r| r.voter && r.healthy);
                    process.healthy_voters = healthy.map(|replica| replica.address).collect();
                }
            }
        }
        assert!(self.may_halt || process.consensus.halted().is_none(), "m{n} halted");
        while let Some(write) = process.consensus.poll_write() {
            machine.disk.write(write);
        }
        let start = Some(machine.starts);
        let commands: Vec<_> = std::iter::from_fn(|| process.consensus.poll_link()).collect();
        machine.may_start &= process.consensus.awaits_first_start();
        machine.token = Some(process.consensus.token());
        let machines: BTreeMap<_, _> =
            match commands.iter().any(|c| matches!(c, LinkCommand::Dial(..))) {
                true => (0..self.machines.len()).map(|n| (address(n), n)).collect(),
                false => BTreeMap::new(),
            };
        for command in commands {
            use LinkCommand::{Close, Dial, Probe, Send, SendBulk, Verify};
            let (Dial(id, _) | Send(id, _) | SendBulk(id, _) | Probe(id) | Verify(id) | Close(id)) =
                command;
            let is_it =
                |end: &End| (end.machine, end.start, end.id) == (n, start, id) && !end.closed;
            let found =
                self.links.iter_mut().find_map(|l| Some((l.ends.iter().position(is_it)?, l)));
            let at = self.now + self.max_delay.mul_f64(self.rng.f64());
            match (command, found) {
                (LinkCommand::Dial(_, address), _) => {
                    let Some(&to) = machines.get(&address) else { continue };
                    let end = |machine, start, id| End {
                        machine,
                        start,
                        id,
                        closed: false,
                        arriving: VecDeque::new(),
                    };
                    let accepted = LinkId::Accepted(self.rng.u64(..));
                    self.links.push(Link { ends: [end(n, start, id), end(to, None, accepted)] });
                }
                (LinkCommand::Send(_, frame), Some((side, link))) => {
                    if self.blobs.first().is_some_and(|it| frame.ends_with(&it.read(0..16))) {
                        self.sent_blob_bytes += frame.len();
                    }
                    link.ends[1 - side].arriving.push_back((at, Some(frame)));
                }
                (LinkCommand::Close(_), Some((side, link))) => link.close(side, at),
                _ => {}
            }
        }
    }

    /// Breaks the links of one machine, and loses what was on its way.
    pub fn break_all_links(&mut self, n: usize) {
        let links = self.links.iter_mut().filter(|it| it.ends.iter().any(|end| end.machine == n));
        for end in links.flat_map(|link| &mut link.ends) {
            end.arriving = [(self.now, None)].into();
        }
    }

    /// Breaks one link, and loses what was on its way.
    pub fn break_a_link(&mut self) {
        if let Some(link) = self.rng.choice(0..self.links.len()) {
            for end in &mut self.links[link].ends {
                end.arriving = [(self.now, None)].into();
            }
        }
    }
}

impl Process {
    fn report_checksum(&mut self, machine: usize) {
        let differs = self.differs_from.is_some_and(|entries| self.state.len() >= entries);
        let value = if differs { 1 + machine as u32 } else { 0 };
        self.consensus.handle_applied([Checksum { entries: self.state.len() as u64, value }]);
    }
}

impl Link {
    fn close(&mut self, side: usize, at: Time) {
        self.ends[side].closed = true;
        self.ends[1 - side].arriving.push_back((at, None));
    }
}
