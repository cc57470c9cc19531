//! Jobs of every kind of task compete for a few slots, while others come and go. None may starve.

use std::time::Duration;

use allback_protocol::link::Time;
use allback_protocol::pool::DEFAULT;
use allback_protocol::settings::JobOptions;
use fastrand::Rng;

use crate::{Mission, POOL, Report, Shape, Step, TaskNo, World, ms, one_in, pick};

/// For so long they compete.
const SPAN: Duration = ms(40_000);
/// For so long a job may have tasks that could run, and start none. One round of eight rivals takes up to 5 s, and a
/// wide task may wait a few times as long as the runs in its way.
const START_LIMIT: Duration = ms(20_000);
const LOOK_INTERVAL: Duration = ms(50);

/// How one rival's tasks come.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Supply {
    /// All at once.
    Backlog,
    /// Each is spawned by the one before.
    Line,
    /// Each is a job, which is submitted when the one before has started.
    Calls,
}

/// A job, or a series of jobs, that always has a task to run.
#[derive(Clone, Debug)]
pub struct Rival {
    /// Whose it is.
    pub owner: u32,
    /// How its tasks come.
    pub supply: Supply,
    /// What each of them does.
    pub steps: Vec<Step>,
}

/// A rival's tasks that have yet to start.
struct Waiting {
    tasks: Vec<TaskNo>,
    since: Time,
    started: usize,
}

/// Runs rivals of kinds that the seed draws. It has no faults.
///
/// # Panics
/// If one starves, or a promise is broken.
pub fn rivals(seed: u64, trace: bool) -> Report {
    let rng = &mut Rng::with_seed(seed);
    let (banks, workers, slots) = (rng.u16(1..=2), rng.usize(1..=3), pick(rng, &[1, 1, 2, 4]));
    let has_pool = one_in(rng, 3);
    let mut world = World::new(Shape {
        seed,
        trace,
        banks: vec![1; banks.into()],
        workers: (0..workers).map(|_| Some(rng.u16(..banks))).collect(),
        pools: if has_pool { vec![&[DEFAULT, POOL]] } else { Vec::new() },
        keepers: 1,
        copies: 1,
        slots,
        note_units: u32::MAX,
        snapshot_after_bytes: 1 << 30,
        forces_bursts: false,
        spreads_names: true,
        ..Shape::default()
    });
    world.run(ms(4000));
    let (owners, has_wide) = (pick(rng, &[1, 3, u32::MAX]), rng.bool());
    let rivals = Vec::from_iter((0..rng.u32(2..=8)).map(|nth| {
        let sticky = rng.bool().then(|| Step::Sticky(rng.u64(..2)));
        let wide = (has_wide && rng.bool()).then(|| Step::Slots(rng.u16(1..=slots as u16)));
        let pooled = (has_pool && rng.bool()).then_some(Step::Pooled);
        let work = Step::Work(ms(pick(rng, &[40, 200, 600, 600])));
        let supply = pick(rng, &[Supply::Backlog, Supply::Backlog, Supply::Line, Supply::Calls]);
        let steps = [sticky, wide, pooled, Some(work)].into_iter().flatten().collect();
        Rival { owner: nth % owners, supply, steps }
    }));
    compete(&mut world, &rivals);
    world.settle()
}

/// Has `rivals` compete for some time, and says how many tasks each has started.
///
/// # Panics
/// If one starves.
pub fn compete(world: &mut World, rivals: &[Rival]) -> Vec<usize> {
    let began = world.now();
    let begin = |it: &Rival| Waiting { tasks: it.submit(world), since: began, started: 0 };
    let mut all = Vec::from_iter(rivals.iter().map(begin));
    while world.now() < began + SPAN {
        world.run(LOOK_INTERVAL);
        for (rival, Waiting { tasks, since, started }) in rivals.iter().zip(&mut all) {
            let new = tasks.extract_if(.., |&mut it| !world.machines_of(it).is_empty()).count();
            *started += new;
            if new > 0 || tasks.is_empty() {
                *since = world.now();
            }
            assert!(
                world.now() < *since + START_LIMIT,
                "starved: {rival:?} has started no task since {since:?}, among {rivals:?}"
            );
            if tasks.is_empty() && rival.supply == Supply::Calls {
                *tasks = rival.submit(world);
            }
        }
    }
    all.into_iter().map(|it| it.started).collect()
}

impl Rival {
    /// Submits a job, and gives its tasks.
    fn submit(&self, world: &mut World) -> Vec<TaskNo> {
        let (mut tasks, count) = (Vec::new(), if self.supply == Supply::Calls { 1 } else { 800 });
        for _ in 0..count {
            let next = tasks.last().filter(|_| self.supply == Supply::Line);
            let next = next.map(|&next| Step::spawn(next));
            tasks.push(world.task(self.steps.iter().copied().chain(next)));
        }
        let first = if self.supply == Supply::Line { &tasks[count - 1..] } else { &tasks[..] };
        let root = world.task(first.iter().map(|&task| Step::spawn(task)));
        world.submit(Mission {
            options: JobOptions::new().owner(self.owner.to_string()),
            cancels_after: (self.supply != Supply::Calls).then_some(SPAN),
            ..Mission::new(root)
        });
        tasks
    }
}
