//! One seed's run on a fleet whose machines are alive, but not all well.

use allback_protocol::task::Place;
use allback_protocol::{BankId, WorkerId};
use fastrand::Rng;

use crate::{Fault, Machine, Mission, Report, Shape, Step, TaskNo, World, ms, one_in, pick};

/// How a machine treats the tasks that run on it. Healing the world does not change this.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Health {
    /// As it should.
    #[default]
    Well,
    /// Every task errs at once.
    Sick,
    /// A task errs when it comes to any work, as if the solver were missing.
    LacksSolver,
    /// Every task crashes the worker's process.
    Crashing,
    /// All work takes 30 times as long.
    Slow,
    /// Every task of a rechecked job gets a wrong sum.
    Lying,
}

/// Runs a search while some machines are unwell for good. Others are for a while, tasks err by chance, and leaders
/// with different clocks take turns.
///
/// # Panics
/// Unless the search is done, with exact counts, and every machine that is well gets tasks afterwards.
pub fn weather(seed: u64, trace: bool) -> Report {
    let mut rng = Rng::with_seed(seed);
    let (banks, workers) = (rng.u16(1..=3), rng.usize(3..=9));
    let mut world = World::new(Shape {
        seed,
        banks: vec![3; banks.into()],
        workers: (0..workers as u16).map(|n| Some(n % banks)).collect(),
        keepers: workers,
        slots: pick(&mut rng, &[1, 2, 4]),
        spill_above: pick(&mut rng, &[None, Some(2000)]),
        has_skewed_clocks: true,
        trace,
        ..Shape::default()
    });
    world.run(ms(4000));
    let mut machines = Vec::from_iter((0..workers).map(|n| world.worker(n)));
    rng.shuffle(&mut machines);
    let (unwell, well) = machines.split_at(rng.usize(1..=workers / 3));
    // Of its own, so that every seed draws the rest as it did before machines crashed.
    let mut crashes = Rng::with_seed(!seed);
    let mut has_slow = false;
    for &machine in unwell {
        let health = pick(&mut rng, &[Health::Sick, Health::LacksSolver, Health::Slow]);
        let health = if one_in(&mut crashes, 4) { Health::Crashing } else { health };
        has_slow |= health == Health::Slow;
        world.inject(Fault::Health(machine, health));
    }
    let root = tree(&mut world, &mut rng, 7);
    world.submit(Mission::new(root));
    world.run(ms(rng.u64(..800)));
    if rng.bool() {
        well.iter().for_each(|&machine| world.inject(Fault::Health(machine, Health::Sick)));
        world.run(ms(rng.u64(..300)));
        well.iter().for_each(|&machine| world.inject(Fault::Health(machine, Health::Well)));
    }
    for victim in [world.leader(rng.u16(..banks)), Some(unwell[0])] {
        if let Some(victim) = victim.filter(|_| one_in(&mut rng, 3)) {
            world.inject(Fault::Kill(victim));
            world.run(ms(rng.u64(..1000)));
            world.inject(Fault::Start(victim));
        }
    }
    world.run_until(|world| world.is_done(root));
    // That search is nearly always over before a slow machine is known as one.
    let leaves = if has_slow { 100 * workers * world.shape.slots as usize } else { 0 };
    world.finish_leaves(leaves as u64);

    unwell.iter().for_each(|&machine| world.inject(Fault::Health(machine, Health::Well)));
    world.check_that_all_work();
    world.settle()
}

/// A binary tree, whose children travel by every road, and whose leaves do the work.
fn tree(world: &mut World, rng: &mut Rng, depth: u32) -> TaskNo {
    let mut steps = Vec::from_iter(one_in(rng, 50).then_some(Step::Err(1)));
    if depth == 0 {
        steps.extend([Step::Work(ms(rng.u64(10..60))), Step::Emit { tables: 0, padding: 0 }]);
    }
    for _ in 0..2 * depth.min(1) {
        let key = rng.u64(..);
        let place =
            pick(rng, &[Place::Anywhere, Place::Anywhere, Place::Key(key), Place::Away(key)]);
        steps.push(Step::spawn_at(place, tree(world, rng, depth - 1)));
    }
    world.task(steps)
}

impl World {
    /// How many runs have begun on a machine.
    pub fn runs_on(&self, machine: Machine) -> u64 {
        self.shared.runs_on.borrow().get(&machine).copied().unwrap_or(0)
    }

    /// How many tasks are parked, of the job that began with `root`.
    pub fn parked(&self, root: TaskNo) -> u64 {
        let checker = self.shared.checker();
        let status = |job| checker.state.bank(BankId::FIRST).job_status(job, true);
        checker.job_of(root).and_then(status).map_or(0, |status| status.parked.tasks)
    }

    /// How many tasks wait on disk, at all banks together.
    pub fn spilled(&self) -> usize {
        let (banks, checker) = (0..self.shape.banks.len() as u16, self.shared.checker());
        banks.map(|id| checker.state.bank(BankId(id)).spilled_tasks()).sum()
    }

    /// Whether the banks say that only those are left.
    pub fn is_stalled(&self, root: TaskNo) -> bool {
        let (parked, checker) = (self.parked(root), self.shared.checker());
        let mut banks = (0..self.shape.banks.len() as u16).map(|id| checker.state.bank(BankId(id)));
        parked > 0 && checker.job_of(root).is_some_and(|job| banks.all(|it| !it.is_busy_with(job)))
    }

    /// The workers that their banks name as flawed.
    pub fn named(&self) -> Vec<WorkerId> {
        let checker = self.shared.checker();
        let banks = (0..self.shape.banks.len() as u16).map(|id| checker.state.bank(BankId(id)));
        banks
            .flat_map(|bank| {
                bank.workers()
                    .filter(|&it| !bank.identities().bars(it, bank.standings()).is_empty())
            })
            .collect()
    }

    /// Runs a job of so many tasks of 40 ms.
    fn finish_leaves(&mut self, count: u64) {
        let leaves = (0..count).map(|_| self.task([Step::Work(ms(40))]));
        let spawns = Vec::from_iter(leaves.map(Step::spawn));
        let root = self.task(spawns);
        self.submit(Mission::new(root));
        self.run_until(|world| world.is_done(root));
    }

    /// Once the longest spell is over, a job that is wide enough must use every machine, and clear its name.
    fn check_that_all_work(&mut self) {
        const EACH: u64 = 300;
        self.run(ms(allback_sched::tuning::SPELLS_MS.1));
        let machines = self.worker(0)..self.client(0);
        let before = Vec::from_iter(machines.clone().map(|machine| self.runs_on(machine)));
        self.finish_leaves(EACH * machines.len() as u64);
        for (machine, before) in machines.zip(before) {
            let runs = self.runs_on(machine) - before;
            assert!(runs >= EACH / 2, "standing: m{machine} is well, and had only {runs} runs");
        }
        assert_eq!(self.named(), [], "standing: workers that are well are still named");
    }
}
