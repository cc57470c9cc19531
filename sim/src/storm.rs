//! One seed's run: a stretch of faults under load, then calm.

use std::ops::Range;
use std::time::Duration;

use allback_protocol::suspension::Mode;
use fastrand::Rng;

use crate::checker::Trust;
use crate::{Fault, Machine, Mission, Report, Shape, World, hostile, ms, one_in, pick, workload};

/// In a storm whose seed has this bit, large puts return early and are frequent, and faults are aimed at their putters.
pub const ESCROWS: u64 = 1 << 63;
/// With this one too, some of their saves last minutes.
pub const LONG_SAVES: u64 = 1 << 62;

/// Runs one seed, and prints what happens if `trace` is set.
///
/// # Panics
/// If a promise is broken.
pub fn simulate(seed: u64, trace: bool) -> Report {
    let mut storm = Storm::draw(seed, trace, |_| {});
    storm.plan_removals(seed, 4);
    storm.rage();
    storm.world.settle()
}

/// Like [`simulate`], but the checker looks into no bank, and judges only the verdicts that clients read.
///
/// # Panics
/// If the runtime's own marks find a fault, or a job is `done` and wrong all the same.
pub fn unaudited(seed: u64, trace: bool) -> Report {
    let mut storm = Storm::draw(seed, trace, |_| {});
    storm.world.shared.checker().trust_only(Trust::Done);
    storm.plan_removals(seed, 4);
    storm.rage();
    storm.world.settle()
}

/// Like [`simulate`], but the workers' scheduler chooses at random.
///
/// # Panics
/// If a promise is broken.
pub fn gamble(seed: u64, trace: bool) -> Report {
    let mut storm = Storm::draw(seed, trace, |shape| shape.has_dice = true);
    storm.plan_removals(seed, 4);
    storm.rage();
    storm.world.settle()
}

/// Like [`simulate`], but frames to and from workers and readers are damaged on their way.
///
/// # Panics
/// If that crashes a core.
pub fn garble(seed: u64, trace: bool) -> Report {
    let mut storm = Storm::draw(seed, trace, |_| {});
    storm.world.shared.checker().trust_only(Trust::Nothing);
    storm.world.network.garble_rarity = Some(pick(&mut storm.rng, &[5, 20, 100]));
    storm.world.run(storm.span);
    storm.world.settle()
}

/// Like [`simulate`], but with a job that makes too much of something, or just not. With an odd seed
/// there are no faults, and an honest job beside it must be on time.
///
/// # Panics
/// If a promise is broken, or a verdict does not agree with the limits.
pub fn besiege(seed: u64, trace: bool) -> Report {
    let mut storm = Storm::draw(seed, trace, hostile::prepare);
    let Storm { world, rng, span, .. } = &mut storm;
    if seed % 2 == 1 {
        hostile::race(world, rng);
    } else {
        let root = hostile::draw(world, rng);
        world.submit(Mission { at: span.mul_f64(rng.f64()), ..Mission::new(root) });
        storm.rage();
    }
    storm.world.settle()
}

/// Like [`simulate`], but with more banks, and some are always retired or written off.
///
/// # Panics
/// If a promise is broken.
pub fn dwindle(seed: u64, trace: bool) -> Report {
    let mut storm = Storm::draw(seed, trace, |shape| {
        let (banks, were_all_there) = (3 + shape.seed as usize % 2, shape.first_banks > 1);
        shape.banks.resize(banks, 1);
        shape.first_banks = if were_all_there { banks } else { banks - 1 };
        shape.workers.extend((0..banks as u16).map(Some));
        shape.first_workers = usize::MAX;
    });
    storm.kinds.retain(|&kind| kind != Kind::LoseBank);
    storm.plan_removals(seed, 1);
    storm.rage();
    storm.world.settle()
}

/// Like [`simulate`], but one bank is away for long enough that the others carry on without it, and
/// lines that put tables run all the while.
///
/// # Panics
/// If a promise is broken.
pub fn outage(seed: u64, trace: bool) -> Report {
    let mut storm = Storm::draw(seed, trace, |shape| {
        shape.banks.resize(3, 1);
        shape.workers.extend([0, 1, 2].map(Some));
        (shape.first_banks, shape.first_workers) = (3, usize::MAX);
    });
    storm.kinds.retain(|&kind| kind != Kind::LoseBank);
    let Storm { world, rng, ends, span, mean_gap, .. } = &mut storm;
    (*span, *mean_gap) = (ms(24_000), ms(pick(rng, &[400, 1500, 6000])));
    workload::draw_relays(world, rng, *span);
    let bits = |machines: Range<Machine>| (1 << machines.end) - (1 << machines.start);
    let mut at = ms(rng.u64(1000..3000));
    while at < *span {
        let replicas = world.replicas(rng.u16(..3));
        let back_at = at + ms(pick(rng, &[4000, 7000, 12_000, 20_000]));
        if rng.bool() {
            ends.extend(replicas.clone().map(|machine| (at, Fault::Pause(machine))));
            ends.extend(replicas.map(|machine| (back_at, Fault::Start(machine))));
        } else {
            // Its workers keep their leases, so they take loans and lend on.
            let (bank, all) = (bits(replicas), bits(0..world.worker(0)));
            ends.push((at, Fault::CutSets(bank, all & !bank)));
            ends.push((at, Fault::CutSets(all & !bank, bank)));
            ends.push((back_at, Fault::Reconnect));
        }
        at = back_at + ms(pick(rng, &[50, 500, 4000]));
    }
    storm.plan_removals(seed, 6);
    storm.rage();
    storm.world.settle()
}

/// Like [`simulate`], but workers keep getting notice, several at once, and take their disks with them.
///
/// # Panics
/// If a promise is broken.
pub fn turnover(seed: u64, trace: bool) -> Report {
    let mut storm = Storm::draw(seed, trace, |shape| {
        shape.workers.extend([None; 3]);
        (shape.keepers, shape.first_workers) = (shape.workers.len(), usize::MAX);
        shape.copies = [1, 2, 3, 3][shape.seed as usize % 4];
        shape.zones = (shape.seed % 3 == 0).then_some(3);
        shape.has_crowded_disks = true;
    });
    storm.kinds.retain(|&kind| kind != Kind::LoseBank);
    storm.kinds.extend([Kind::Notice; 5]);
    // While workers leave, a table may be down to one copy. So a loss would prove nothing after a wipe.
    storm.may_wipe_worker = false;
    storm.span = storm.span.max(ms(6000));
    storm.plan_removals(seed, 3);
    storm.removals.retain(|(_, removal)| matches!(removal, Removal::Retire(_)));
    storm.rage();
    // A notice is a fault until its worker has gone: if all have one, nobody is there to run tasks.
    storm.world.heal();
    storm.world.run_until(|world| !world.is_anyone_leaving());
    storm.world.settle()
}

/// Like [`simulate`], but clients suspend their jobs and resume them, while banks come and go.
///
/// # Panics
/// If a promise is broken.
pub fn interrupt(seed: u64, trace: bool) -> Report {
    let mut storm = Storm::draw(seed, trace, |shape| {
        let rng = &mut Rng::with_seed(shape.seed);
        for _ in 0..3 {
            let stop = Mode::Stop { grace_ms: pick(rng, &[0, 30, 2000]) };
            shape.suspensions.push((ms(0), pick(rng, &[stop, stop, Mode::KeepRunning])));
        }
    });
    storm.kinds.retain(|&kind| kind != Kind::LoseBank);
    storm.hunter = seed.is_multiple_of(2).then(|| Rng::with_seed(seed.rotate_left(16)));
    storm.plan_removals(seed, 3);
    storm.rage();
    storm.world.settle()
}

/// Like [`simulate`], but jobs are protected, and go back to their backups at random and when a bank is written off.
///
/// # Panics
/// If a promise is broken.
pub fn relapse(seed: u64, trace: bool) -> Report {
    let mut storm = Storm::draw(seed, trace, |shape| {
        (shape.suspensions, shape.rewinds) = (vec![(ms(0), Mode::KeepRunning); 3], true);
    });
    storm.kinds.retain(|&kind| kind != Kind::LoseBank);
    storm.plan_removals(seed, 3);
    storm.rage();
    storm.world.settle()
}

/// Like [`simulate`], but jobs have owners, weights and deadlines, which change while banks come and go.
///
/// # Panics
/// If a promise is broken.
pub fn haggle(seed: u64, trace: bool) -> Report {
    let mut storm = Storm::draw(seed, trace, |shape| {
        shape.draws_settings = true;
        let suspends = shape.seed.is_multiple_of(5);
        shape.suspensions.extend(suspends.then_some((ms(0), Mode::Stop { grace_ms: 30 })));
    });
    storm.plan_removals(seed, 2);
    storm.rage();
    storm.world.settle()
}

struct Storm {
    world: World,
    rng: Rng,
    span: Duration,
    mean_gap: Duration,
    /// Each run has only some kinds, so that no kind hides what another would show.
    kinds: Vec<Kind>,
    /// The ends of faults, and when they are due.
    ends: Vec<(Duration, Fault)>,
    may_wipe_worker: bool,
    /// In some runs, leaders make way for followers between the faults. This draws which.
    hand_overs: Option<Rng>,
    /// The same for the barriers at which banks are stopped.
    barriers: Option<Rng>,
    /// The same for the workers that die while a job is at rest for a cut.
    hunter: Option<Rng>,
    /// The same for the faults that strike a worker whose run has just ended in an escrow.
    putters: Option<Rng>,
    /// What is still to be removed, and from when on.
    removals: Vec<(Duration, Removal)>,
    may_have_lost_tables: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Crash,
    Blackout,
    Pause,
    Stall,
    Drain,
    Notice,
    Add,
    Isolate,
    Cut,
    Split,
    BreakLink,
    Lag,
    SlowDisk,
    LoseDisk,
    /// Beyond the failure model.
    LoseBank,
}

#[derive(Clone, Copy)]
enum Removal {
    Retire(u16),
    /// The bank is lost, and then written off. Other faults may bring some of its replicas back.
    Destroy(u16),
    /// The bank is written off while it runs.
    Disown(u16),
    Disks,
}

impl Storm {
    fn draw(seed: u64, trace: bool, adjust: fn(&mut Shape)) -> Storm {
        use Kind::*;
        let mut rng = Rng::with_seed(seed);
        let mut shape = Shape { trace, keeps_tokens: seed % 2 == 1, ..Shape::draw(&mut rng) };
        // Most storms are over before that wait, and would never strike the end of a recount.
        if seed.is_multiple_of(5) {
            shape.parting = allback_bank::Settings::default().parting;
        }
        let is_heavy = one_in(&mut rng, 25);
        if is_heavy {
            shape.chunk_bytes = 512 << 10;
        }
        let mut kinds =
            vec![Crash, Crash, Crash, Blackout, Pause, Pause, Stall, Drain, Add, Isolate];
        kinds.extend([Cut, Cut, Split, BreakLink, BreakLink, Lag, SlowDisk, LoseDisk, LoseDisk]);
        let rarity = pick(&mut rng, &[1, 2, 2, 4]);
        kinds.retain(|_| one_in(&mut rng, rarity));
        if one_in(&mut rng, 12) {
            kinds.extend([LoseBank; 4]);
        }
        // Only in a long run is a disk away for long enough that its copies are repaired.
        let is_long = one_in(&mut rng, 40);
        let span = ms(if is_long { 70_000 } else { pick(&mut rng, &[1000, 3000, 6000, 12_000]) });
        let mean_gap = ms(pick(&mut rng, &[40, 200, 200, 800])).max(span / 100);

        let mut putters = (seed & ESCROWS != 0).then(|| Rng::with_seed(seed.rotate_left(8)));
        shape.early_save_time = putters.as_mut().map(|rng| ms(pick(rng, &[5, 60, 400, 400, 1500])));
        shape.has_long_saves = seed & LONG_SAVES != 0;

        adjust(&mut shape);
        let mut world = World::new(shape);
        world.shared.trace(format_args!("{:?}", world.shape));
        workload::draw(&mut world, &mut rng, span, is_heavy);
        putters.iter_mut().for_each(|rng| workload::draw_putters(&mut world, rng, span));
        let hand_overs = seed.is_multiple_of(3).then(|| Rng::with_seed(!seed));
        let may_wipe_worker = world.shape.copies > 1;
        let (ends, removals, may_have_lost_tables) = Default::default();
        Storm {
            world,
            rng,
            span,
            mean_gap,
            kinds,
            ends,
            hand_overs,
            barriers: (seed % 4 == 1).then(|| Rng::with_seed(seed.rotate_left(32))),
            hunter: None,
            putters,
            may_wipe_worker,
            removals,
            may_have_lost_tables,
        }
    }

    /// Plans some in one run of `rarity`.
    fn plan_removals(&mut self, seed: u64, rarity: u32) {
        // Of its own, so that the other seeds run as if there were no removals.
        let mut rng = Rng::with_seed(!seed).fork();
        // A write-off gives up a witness, so it promises nothing if a bank is rolled back as well.
        if self.kinds.contains(&Kind::LoseBank) || !one_in(&mut rng, rarity) {
            return;
        }
        let mut at = self.span.mul_f64(0.8 * rng.f64());
        for _ in 0..rng.usize(1..=3) {
            let bank = rng.u16(1..(self.world.shape.banks.len() as u16).max(2));
            let removals = [Removal::Retire(bank), Removal::Destroy(bank), Removal::Disown(bank)];
            let removal =
                if one_in(&mut rng, 8) { Removal::Disks } else { pick(&mut rng, &removals) };
            self.removals.push((at, removal));
            at += ms(pick(&mut rng, &[0, 30, 300, 3000])).mul_f64(rng.f64());
        }
    }

    /// One follows another within milliseconds, so that removals overlap at every stage.
    fn remove(&mut self) {
        let now = self.world.now();
        while let Some(&(at, removal)) = self.removals.first().filter(|(at, _)| *at <= now) {
            self.removals.remove(0);
            match removal {
                Removal::Disks => {
                    let keepers = (0..self.world.shape.keepers).map(|n| self.world.worker(n));
                    for keeper in keepers.filter(|_| self.rng.bool()).collect::<Vec<_>>() {
                        self.hold(Fault::Wipe(keeper), ms(100), Fault::Start(keeper));
                    }
                    self.world.inject(Fault::WriteOffDisks);
                    self.may_have_lost_tables = true;
                }
                Removal::Retire(bank) | Removal::Destroy(bank) | Removal::Disown(bank)
                    if !self.world.is_member(bank) => {}
                Removal::Retire(bank) => self.world.inject(Fault::Retire(bank)),
                Removal::Disown(bank) => self.world.inject(Fault::WriteOff(bank)),
                Removal::Destroy(bank) => {
                    self.world.inject(Fault::Destroy(bank));
                    self.world.run(ms(pick(&mut self.rng, &[0, 100, 1500])));
                    self.world.inject(Fault::WriteOff(bank));
                }
            }
            self.world.run(ms(self.rng.u64(..40)).min(now - at));
        }
    }

    fn rage(&mut self) {
        self.world.run(ms(self.rng.u64(..600)));
        while self.world.now() < self.span {
            let next = self.world.now() + self.mean_gap.mul_f64(2.0 * self.rng.f64());
            self.ends.sort_by_key(|&(at, _)| std::cmp::Reverse(at));
            while let Some((at, end)) = self.ends.pop_if(|(at, _)| *at <= next) {
                self.world.run(at.saturating_sub(self.world.now()));
                self.world.inject(end);
            }
            self.hunt_until(next);
            self.strike_putter_before(next);
            self.world.run(next.saturating_sub(self.world.now()));
            self.hand_over();
            self.set_barrier();
            self.aim();
            if let Some(&kind) = self.rng.choice(&self.kinds) {
                self.strike(kind);
            }
            self.remove();
        }
        if self.may_have_lost_tables {
            // Disks that were wiped later may have had the last copies.
            self.world.inject(Fault::WriteOffDisks);
        }
    }

    /// Most moments are idle ones, so wait for a task to complete and strike just after it.
    fn aim(&mut self) {
        let tasks = |world: &World| world.shared.checker().report.tasks;
        let (before, end) = (tasks(&self.world), self.world.now() + self.mean_gap);
        while tasks(&self.world) == before && self.world.step(end) {}
        for _ in 0..self.rng.usize(..60) {
            self.world.step(end);
        }
    }

    /// A cut takes milliseconds, so few other deaths fall into one. A worker that is started again is fenced at once.
    fn hunt_until(&mut self, end: Duration) {
        let Some(rng) = &mut self.hunter else { return };
        let world = &mut self.world;
        while !world.is_any_job_fixed() && world.step(end) {}
        let worker = world.worker(rng.usize(..world.shape.workers.len()));
        if world.is_any_job_fixed() && world.is_running(worker) {
            world.inject(Fault::Kill(worker));
            world.inject(Fault::Start(worker));
        }
    }

    /// The fault falls before the bank hears of the escrow, while its members run, or about when its table is saved.
    fn strike_putter_before(&mut self, end: Duration) {
        let Some(rng) = &mut self.putters else { return };
        let world = &mut self.world;
        world.shared.last_putter.set(None);
        while world.shared.last_putter.get().is_none() && world.step(end) {}
        let Some(putter) = world.shared.last_putter.get().filter(|_| !one_in(rng, 4)) else {
            return;
        };
        let save = world.shape.early_save_time.unwrap_or_default();
        world.run(pick(rng, &[ms(5), ms(50), save]).mul_f64(rng.f64()));
        let (kill, back) = (Fault::Kill(putter), Fault::Start(putter));
        let others = [Fault::PowerOff(putter), Fault::Pause(putter), Fault::Drain(putter)];
        let fault = if rng.bool() { kill } else { pick(rng, &others) };
        let time = ms(pick(rng, &[0, 30, 300, 5000])).mul_f64(rng.f64());
        if time.is_zero() {
            [fault, back].into_iter().for_each(|it| world.inject(it));
        } else {
            self.hold(fault, time, back);
        }
    }

    fn hand_over(&mut self) {
        let Some(rng) = &mut self.hand_overs else { return };
        let bank = rng.u16(..self.world.shape.banks.len() as u16);
        if let Some(leader) = self.world.leader(bank).filter(|_| one_in(rng, 3)) {
            self.world.inject(Fault::HandOver(leader, rng.usize(self.world.replicas(bank))));
        }
    }

    fn set_barrier(&mut self) {
        let Some(rng) = &mut self.barriers else { return };
        let bank = rng.u16(..self.world.shape.banks.len() as u16);
        if let Some(leader) = self.world.leader(bank).filter(|_| one_in(rng, 4)) {
            self.world.inject(Fault::Barrier(leader));
        }
    }

    fn strike(&mut self, kind: Kind) {
        let (machine, other, count) = (self.victim(), self.victim(), self.world.machines.len());
        // Shorter and longer than an election, and than the lease.
        let longest = self.span.max(ms(5000));
        let time = pick(&mut self.rng, &[ms(10), ms(300), ms(1500), ms(5000), longest]);
        let time = time.mul_f64(self.rng.f64());
        match kind {
            Kind::Crash => {
                let crash = pick(&mut self.rng, &[Fault::Kill(machine), Fault::PowerOff(machine)]);
                self.hold(crash, time, Fault::Start(machine));
            }
            Kind::Blackout if one_in(&mut self.rng, 4) => {
                self.world.inject(Fault::Blackout);
                for machine in 0..count {
                    let at = self.world.now() + time.mul_f64(self.rng.f64());
                    self.ends.push((at, Fault::Start(machine)));
                }
            }
            Kind::Blackout => {}
            Kind::Pause => self.hold(Fault::Pause(machine), time, Fault::Start(machine)),
            Kind::Stall => self.world.inject(Fault::Stall(machine, time)),
            Kind::Drain => {
                let worker = self.world.worker(self.rng.usize(..self.world.shape.workers.len()));
                self.hold(Fault::Drain(worker), time, Fault::Start(worker));
            }
            Kind::Notice => {
                let rarity = pick(&mut self.rng, &[1, 2, 3, 6]);
                for worker in self.world.worker(0)..self.world.client(0) {
                    if one_in(&mut self.rng, rarity) {
                        self.hold(Fault::Notice(worker), time, Fault::Start(worker));
                    } else {
                        self.world.inject(Fault::Start(worker));
                    }
                }
            }
            Kind::Add => {
                let bank = self.rng.u16(..self.world.shape.banks.len() as u16);
                let added = self.world.replicas(bank).chain([machine]);
                added.for_each(|machine| self.world.inject(Fault::Start(machine)));
            }
            Kind::Isolate => self.hold(Fault::Isolate(machine), time, Fault::Reconnect),
            Kind::Cut => {
                let (from, to) = (1 << machine, 1 << other);
                let (from, to) = pick(&mut self.rng, &[(from, to), (from, !0), (!0, to)]);
                self.hold(Fault::CutSets(from, to), time, Fault::Reconnect);
            }
            Kind::Split => {
                let side = self.rng.u64(..1 << count);
                self.hold(Fault::CutSets(side, !side), time, Fault::Reconnect);
                if !one_in(&mut self.rng, 3) {
                    self.world.inject(Fault::CutSets(!side, side));
                }
            }
            Kind::BreakLink => self.world.inject(Fault::BreakLink(machine)),
            Kind::Lag => {
                let lag = ms(pick(&mut self.rng, &[20, 200, 1000]));
                self.hold(Fault::Lag(machine, lag), time, Fault::Lag(machine, Duration::ZERO));
            }
            Kind::SlowDisk => {
                let slow = Fault::SlowDisk(machine, ms(pick(&mut self.rng, &[30, 400])));
                self.hold(slow, time, Fault::SlowDisk(machine, self.world.shape.sync_time));
            }
            Kind::LoseDisk => self.lose_disk(machine, time),
            Kind::LoseBank => self.lose_bank(time),
        }
    }

    fn lose_disk(&mut self, machine: Machine, time: Duration) {
        let is_keeper = self.world.shared.disks.borrow().contains_key(&machine);
        let choices = [Fault::Backup(machine), Fault::RollBack(machine), Fault::Wipe(machine)];
        if is_keeper && std::mem::take(&mut self.may_wipe_worker) {
            self.hold(Fault::Wipe(machine), time, Fault::Start(machine));
        } else if self.world.can_spare_disk(machine) {
            // In the runs with restart tokens, disks are also lost in the ways that only matter there.
            match (pick(&mut self.rng, &choices), self.world.shape.keeps_tokens) {
                (Fault::RollBack(_), true) => {
                    self.hold(Fault::SwapDisk(machine), time, Fault::Start(machine))
                }
                (wipe @ Fault::Wipe(_), true) => {
                    self.world.inject(Fault::Kill(machine));
                    self.hold(wipe, time, Fault::Start(machine));
                    self.world.run(time.min(ms(30)));
                    self.world.inject(Fault::DeclareGone(machine));
                }
                (fault, _) => self.hold(fault, time, Fault::Start(machine)),
            }
        }
    }

    /// Backs up a whole bank, and later puts the backups of most or all of its replicas back.
    fn lose_bank(&mut self, time: Duration) {
        let replicas = self.world.replicas(self.rng.u16(..self.world.shape.banks.len() as u16));
        let lost = self.rng.usize(replicas.len() / 2 + 1..=replicas.len());
        let lost = replicas.clone().take(if self.rng.bool() { lost } else { replicas.len() });
        lost.clone().for_each(|machine| self.world.inject(Fault::Backup(machine)));
        self.world.run(time.min(ms(300)));
        lost.clone().for_each(|machine| self.world.inject(Fault::RollBack(machine)));
        let nodes = self.world.worker(0)..self.world.machines.len();
        if !one_in(&mut self.rng, 3) {
            // With no witness in reach, the bank lives a second history before it meets the others.
            let bits = |machines: Range<Machine>| (1 << machines.end) - (1 << machines.start);
            let (bank, all) = (bits(replicas), bits(0..nodes.start));
            self.world.inject(Fault::CutSets(bank, all & !bank));
            self.hold(Fault::CutSets(all & !bank, bank), ms(4000), Fault::Reconnect);
            nodes.for_each(|node| self.hold(Fault::Kill(node), ms(1), Fault::Start(node)));
            self.span = self.span.max(self.world.now() + ms(4000));
        }
        lost.for_each(|machine| self.world.inject(Fault::Start(machine)));
        self.kinds.retain(|&kind| kind != Kind::LoseBank);
    }

    fn hold(&mut self, fault: Fault, time: Duration, end: Fault) {
        self.world.inject(fault);
        self.ends.push((self.world.now() + time, end));
    }

    /// A leader, a worker or client, or anyone, each as often.
    fn victim(&mut self) -> Machine {
        let (world, rng) = (&self.world, &mut self.rng);
        let anyone = rng.usize(..world.machines.len());
        match rng.u8(..3) {
            0 => world.leader(rng.u16(..world.shape.banks.len() as u16)).unwrap_or(anyone),
            1 => rng.usize(world.worker(0)..world.machines.len()),
            _ => anyone,
        }
    }
}
