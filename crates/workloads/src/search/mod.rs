//! `search`: the main job. [`tree`] decides what each task does, and this module does it.

mod chains;
pub mod summed;
mod tree;

use std::hint::black_box;
use std::time::{Duration, Instant};

use allback::{Context, Place, TableRef, Task, TaskError};
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

use self::chains::Spent;
use self::tree::{Node, Step, Tree};
use crate::answer::{Answer, CHECKSUM, TABLES_CREATED, TASKS, mix};
use crate::content::ByteRange;
use crate::{Bench, BenchError, meter};

/// The size of a `search`.
#[derive(Clone, Debug, clap::Args)]
pub struct Search {
    /// How many tasks the tree has
    #[arg(long, default_value_t = 1_000_000, value_parser = clap::value_parser!(u64).range(2..1 << 50))]
    pub tasks: u64,
    /// How deep its chains are [default: 1000, or a tenth of the tasks]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..1 << 31))]
    pub depth: Option<u32>,
    /// The mean time that a task takes, in milliseconds
    #[arg(long, default_value_t = 0.1)]
    pub task_ms: f64,
    /// How many tables the tasks create [default: 100, or a tenth of the tasks]
    #[arg(long)]
    pub tables: Option<u64>,
    /// The sizes of those tables
    #[arg(long, value_name = "MIN..MAX", default_value = "10KB..500KB")]
    pub table_bytes: ByteRange,
    /// How many spawns in 100 are keyed to another node
    #[arg(long, default_value_t = 30, value_parser = clap::value_parser!(u8).range(..=100))]
    pub keyed_percent: u8,
    // These four gain no speed. They are off so that the plain `search` measures the runtime alone.
    // Turn on `needle` to check that a deep result arrives, `blocking` or `spin` to load threads or
    // cores as provers do, and `shuffle` to hide the chains from the scheduler. See
    // journal/slice.md, journal/threads.md and journal/chains.md.
    /// Hide a proof in one of the deepest tasks
    #[arg(long)]
    pub needle: bool,
    /// Have each task block a thread while it sleeps, as a prover that computes would
    #[arg(long)]
    pub blocking: bool,
    /// Have each task compute for its time instead of sleeping
    #[arg(long, conflicts_with = "blocking")]
    pub spin: bool,
    /// Spawn children in a random order, so that nothing shows which of them continues a chain
    #[arg(long)]
    pub shuffle: bool,
    /// Whether and how the job is backed up.
    #[command(flatten)]
    pub backups: allback::BackupFlags,
}

impl Search {
    /// Its root, and what the tree comes to.
    fn start(&self, bench: &mut Bench) -> Result<(Start, Answer), BenchError> {
        let tenth = self.tasks.div_ceil(10);
        let depth = self.depth.unwrap_or(tenth.min(1000) as u32);
        let tables = self.tables.unwrap_or(tenth.min(100));
        if u64::from(depth) >= self.tasks || tables > self.tasks {
            return Err(BenchError::Size("--tasks must exceed --depth, and be at least --tables"));
        }
        if !(0.0..1e9).contains(&self.task_ms) {
            return Err(BenchError::Size("--task-ms must be a time, such as 43, 0.5 or 0"));
        }
        let tree = Tree { seed: bench.seed(), depth };
        let work_us = (self.task_ms * 1000.0).round() as u64;
        let Search { keyed_percent, table_bytes, needle, shuffle, .. } = *self;
        let manner = match (self.spin, self.blocking) {
            (true, _) => Manner::Spin,
            (_, true) => Manner::Block,
            _ => Manner::Pause,
        };
        let plan = Plan { tree, work_us, keyed_percent, table_bytes, needle, manner, shuffle };

        let walked = tree.answer(tree.root(self.tasks, tables));
        bench.back_up(self.backups.backups());
        Ok((Start { plan, tasks: self.tasks, tables }, walked))
    }

    pub(crate) fn run(&self, bench: &mut Bench) -> Result<(), BenchError> {
        let (start, walked) = self.start(bench)?;
        let job = bench.run_job(&start, Answer { results: self.needle.into(), ..walked })?;
        let proofs = job.results::<Proof>().collect::<Result<Vec<_>, _>>()?;
        bench.figure("proofs", proofs.len());
        let status = job.status()?;
        bench.figure("chains", chains::report(&status));
        if status.protection.is_some() {
            bench.figure("rewinds", status.rewinds);
        }
        if proofs.iter().any(|proof| *proof != start.plan.proof()) {
            bench.problem(format!("the proof is wrong: {proofs:?}"));
        }
        Ok(())
    }
}

/// The root of the tree.
#[derive(Serialize, Deserialize)]
pub struct Start {
    plan: Plan,
    tasks: u64,
    tables: u64,
}

/// Any other node.
#[derive(Serialize, Deserialize)]
pub struct Goal {
    plan: Plan,
    node: Node,
    tables: [Option<TableRef>; 2],
}

impl Task for Start {
    const NAME: &'static str = "search";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        self.root().run(cx)
    }
}

impl Start {
    fn root(self) -> Goal {
        let Start { plan, tasks, tables } = self;
        Goal { plan, node: plan.tree.root(tasks, tables), tables: [None, None] }
    }
}

/// How a task ends, once it has taken its step.
trait Ending: FnOnce(Goal, &Step, &mut Context) -> Result<(), allback::Error> + Send + 'static {}
impl<F: FnOnce(Goal, &Step, &mut Context) -> Result<(), allback::Error> + Send + 'static> Ending
    for F
{
}

impl Task for Goal {
    const NAME: &'static str = "search.goal";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        self.perform(cx, Goal::spawn_children::<Goal>)
    }
}

impl Goal {
    fn perform(self, cx: &mut Context, end: impl Ending) -> Result<(), TaskError> {
        meter::count_run();
        crate::weather::find_solver()?;
        if self.plan.work_us == 0 {
            return self.expand(cx, Duration::ZERO, end);
        }
        let work = self.plan.tree.work(&self.node, Duration::from_micros(self.plan.work_us));
        let began = Instant::now();
        match self.plan.manner {
            Manner::Pause => cx.after_delay(work, move |cx| {
                meter::count_busy(began.elapsed());
                self.expand(cx, work, end)
            }),
            Manner::Block => {
                std::thread::sleep(work);
                meter::count_busy(began.elapsed());
                self.expand(cx, work, end)
            }
            Manner::Spin => {
                spin(work);
                meter::count_busy(work);
                self.expand(cx, work, end)
            }
        }
    }
}

/// Computes until this thread has had a core for `work`. By the wall clock, a thread that only waited
/// for a core would seem to have worked.
fn spin(work: Duration) {
    let cpu = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
    let end = cpu() + work;
    while cpu() < end {
        // About two microseconds, since reading that clock is a system call.
        black_box((0..500).fold(black_box(0), mix));
    }
}

fn timed<T>(total: &mut Duration, work: impl FnOnce() -> T) -> T {
    let (began, outcome) = (Instant::now(), work());
    *total += began.elapsed();
    outcome
}

impl Goal {
    /// All that a task does once its time for `working` is up.
    fn expand(
        mut self,
        cx: &mut Context,
        working: Duration,
        end: impl Ending,
    ) -> Result<(), TaskError> {
        let (plan, tree, depth) = (self.plan, self.plan.tree, cx.depth());
        let step = tree.step(&self.node, depth);
        cx.add(TASKS, 1);
        cx.add_wrapping(CHECKSUM, step.checksum);

        let content = |n: usize| plan.table_bytes.content(mix(tree.seed, step.carried[n].into()));
        let mut spent = Spent { working, ..Spent::default() };
        for n in 0..2 {
            if step.creates[n] {
                let bytes = timed(&mut spent.making, || content(n).bytes());
                self.tables[n] = Some(timed(&mut spent.saving, || cx.put(bytes))?);
                cx.add(TABLES_CREATED, 1);
            }
        }
        if self.tables[1].is_none() {
            self.tables[1] = self.tables[0].clone();
        }
        if let Some(n) = step.reads {
            let table = self.tables[n].as_ref().ok_or("a reference is missing")?;
            timed(&mut spent.reading, || content(n).read(cx, table))?;
        }
        spent.log(self.node.chain(), depth);
        if let Some(chain) = self.node.chain() {
            spent.count(cx, chain);
            if depth == tree.depth {
                chains::note_end(cx, chain);
            }
        } else if depth == 0 {
            chains::note_beginning(cx);
        }
        if plan.needle && step.at_needle {
            cx.emit(&Proof { depth, ..plan.proof() })?;
        }
        Ok(end(self, &step, cx)?)
    }

    /// Each child is a `T`.
    fn spawn_children<T: Task + From<Goal> + AsMut<Goal>>(
        self,
        step: &Step,
        cx: &mut Context,
    ) -> Result<(), allback::Error> {
        let (plan, tree, depth, mut task) = (self.plan, self.plan.tree, cx.depth(), T::from(self));
        let mut spawn = |child| {
            task.as_mut().node = child;
            match tree.key(&child, plan.keyed_percent) {
                Some(key) => cx.spawn_at(Place::Away(key), &task),
                None => cx.spawn(&task),
            }
        };
        if plan.shuffle {
            tree.shuffled_children(step, depth).into_iter().try_for_each(&mut spawn)
        } else {
            tree.children(step, depth, spawn)
        }
    }
}

impl AsMut<Goal> for Goal {
    fn as_mut(&mut self) -> &mut Goal {
        self
    }
}

/// What every task of a search is told.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Plan {
    tree: Tree,
    work_us: u64,
    keyed_percent: u8,
    table_bytes: ByteRange,
    needle: bool,
    manner: Manner,
    shuffle: bool,
}

/// How a task spends its time.
#[derive(Clone, Copy, Serialize, Deserialize)]
enum Manner {
    /// With a slot but no thread.
    Pause,
    /// Asleep on a thread.
    Block,
    /// On a core.
    Spin,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Proof {
    seed: u64,
    depth: u32,
}

impl Plan {
    fn proof(&self) -> Proof {
        Proof { seed: self.tree.seed, depth: self.tree.depth }
    }
}
