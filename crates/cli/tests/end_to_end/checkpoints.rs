//! Long tasks that save their progress. Those in Python are tested in `python/tests/test_checkpoints.py`.

use std::collections::HashSet;
use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::Duration;

use allback::{Context, Error, Job, TableRef, Task, TaskError, Worker};
use serde::{Deserialize, Serialize};

use crate::harness::*;

const STEPS: u64 = 30;

/// Notes each step and its process in `folder`. At steps 10 and 20 it works until it is draining, or killed,
/// or finds a file of that name.
#[derive(Serialize, Deserialize)]
struct Long {
    step: u64,
    state: Option<TableRef>,
    folder: PathBuf,
}

impl Task for Long {
    const NAME: &'static str = "long";

    fn run(mut self, cx: &mut Context) -> Result<(), TaskError> {
        while let step @ ..STEPS = self.step {
            if let Some(state) = &self.state {
                assert_eq!(*cx.map(state)?, step.to_le_bytes());
            }
            let mut log =
                fs::File::options().append(true).create(true).open(self.folder.join("log"))?;
            log.write_all(format!("{step} {}\n", std::process::id()).as_bytes())?;
            if let 10 | 20 = step {
                let gate = self.folder.join(step.to_string());
                eventually("it may go on", || gate.exists() || cx.is_draining());
            }
            cx.add("steps", 1);
            cx.emit(&step)?;
            cx.spawn(&Odd::Leaf)?;
            self.step += 1;
            self.state = Some(cx.put(self.step.to_le_bytes().to_vec())?);
            cx.checkpoint(&self)?;
        }
        Ok(())
    }
}

/// The same as a prover, whose argument is the folder.
const LONG: &str = r#"echo allback 2 long leaf
while read -r _ n type tables _ step; do
    [ "$type" = long ] || { echo "$n add leaves 1"; step=30; }
    while [ "$step" -lt 30 ]; do
        echo "$step $PPID" >> "$1/log"
        draining=no
        while [ "$step" = 10 -o "$step" = 20 ] && [ ! -e "$1/$step" -a "$draining" = no ]; do
            sleep 0.02; echo "$n draining"; read -r _ draining
        done
        echo "$n add steps 1"; echo "$n emit : $step"; echo "$n spawn leaf : 0"
        step=$((step + 1))
        echo "$n checkpoint long : $step"; read -r _ || exit
    done
    echo "$n done"
done
"#;

#[derive(Serialize, Deserialize)]
enum Odd {
    Leaf,
    /// Two scopes wait for one shared goal.
    Share,
    /// Emits, saves and errs, until it is at zero.
    Countdown(u64),
    Sum,
    Misuse,
    SaveAndErr,
    NameReplacementAndSave,
    /// Flushes so many children, each under the same name, and saves after each.
    Deal(u8),
    NameReplacementAndDeal,
    /// Each run flushes large children with the last of these letters under one name, saves, and errs.
    DealInRuns(String),
    /// Each run flushes the last of these batches under one name, saves, and errs.
    FlushInRuns(Vec<Batch>),
    RefutedWithMuchLeft,
    SaveAllThatFits,
    Padded(String),
    LimitedAfterALargeFlush,
    Limited {
        counts: bool,
    },
    Refuted,
    Cancel,
    /// A continuation that goes on from a checkpoint, then past a limit, and only then asks how its scope ended.
    AskLate(u8),
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Batch {
    set: HashSet<(u32, u32)>,
    tables: Vec<TableRef>,
    /// Tables that each run puts anew, as their byte and their length.
    puts: Vec<(u8, usize)>,
    /// How many large members a scope has before it is undone.
    undone: usize,
    /// Whether it goes under another name if its own is refused.
    has_other_name: bool,
}

impl Batch {
    fn flush(mut self, cx: &mut Context) -> Result<(), Error> {
        cx.fill_every_scope();
        _ = cx.scope(&Odd::Leaf, |cx| {
            (0..self.undone).try_for_each(|_| cx.spawn(&Odd::Padded("x".repeat(100_000))))?;
            Err(Error::NoContinuation)
        });
        for (byte, len) in self.puts {
            let inner = cx.put(vec![byte; len])?;
            self.tables.push(if len == 1 { cx.put_with(vec![0], &[inner])? } else { inner });
        }
        cx.spawn(&Helper(self.set, self.tables))?;
        match cx.flush(0) {
            Err(Error::FlushNameSpent(0)) if self.has_other_name => cx.flush(1),
            result => result,
        }
    }
}

#[derive(Serialize, Deserialize)]
struct Helper(HashSet<(u32, u32)>, Vec<TableRef>);

impl Task for Helper {
    const NAME: &'static str = "helper";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        Odd::Leaf.run(cx)
    }
}

impl Task for Odd {
    const NAME: &'static str = "odd";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        match self {
            Odd::Leaf => cx.add("leaves", 1),
            Odd::Share => (0..2).try_for_each(|_| {
                cx.scope(&Odd::Sum, |cx| cx.wait_for("goal", &Odd::Countdown(2)))
            })?,
            Odd::Countdown(0) => {}
            Odd::Countdown(n) => {
                cx.emit(&n)?;
                cx.checkpoint(&Odd::Countdown(n - 1))?;
                cx.emit(&100)?;
                Err("no luck")?
            }
            Odd::Sum => cx.add("sum", cx.results::<u64>()?.iter().sum()),
            Odd::Refuted => cx.scope(&Odd::AskLate(0), |cx| cx.spawn(&Odd::Cancel))?,
            Odd::Cancel => cx.cancel_scope()?,
            Odd::AskLate(0) => {
                cx.checkpoint(&Odd::AskLate(1))?;
                Err("no luck")?
            }
            Odd::AskLate(1) => {
                cx.limit(Duration::MAX, &Odd::AskLate(2))?;
                cx.exceed_limit();
            }
            Odd::AskLate(_) => {
                assert!(matches!(cx.results::<u64>(), Err(Error::NoContinuation)));
                cx.emit(&cx.scope_was_cancelled())?;
            }
            Odd::Misuse => {
                let in_scope = cx.scope(&Odd::Sum, |cx| cx.checkpoint(&Odd::Leaf));
                assert!(matches!(in_scope, Err(Error::CheckpointInScope)));
                cx.flush(0).and(cx.spawn(&Odd::Leaf))?;
                assert!(matches!(cx.checkpoint(&Odd::Leaf), Err(Error::UnflushedAtCheckpoint)));
                cx.flush(1).and(cx.checkpoint(&Odd::Countdown(0)))?;
            }
            Odd::SaveAndErr => {
                cx.checkpoint(&self)?;
                Err("no luck")?
            }
            Odd::NameReplacementAndSave => {
                cx.on_failure(&Odd::Leaf)?;
                Odd::SaveAndErr.run(cx)?
            }
            Odd::Deal(children) => (0..children).rev().try_for_each(|left| {
                cx.spawn(&Odd::Leaf).and(cx.flush(0))?;
                cx.checkpoint(&Odd::Deal(left))
            })?,
            Odd::NameReplacementAndDeal => {
                cx.on_failure(&Odd::Leaf)?;
                Odd::Deal(2).run(cx)?
            }
            Odd::DealInRuns(mut letters) => {
                let Some(letter) = letters.pop() else { return Ok(()) };
                cx.spawn(&Odd::Padded(letter.into())).and(cx.spawn(&Odd::Leaf))?;
                (0..40).try_for_each(|_| cx.spawn(&Odd::Padded("x".repeat(100_000))))?;
                cx.flush(0).and(cx.checkpoint(&Odd::DealInRuns(letters)))?;
                Err("no luck")?
            }
            Odd::FlushInRuns(mut batches) => {
                let Some(batch) = batches.pop() else { return Ok(()) };
                batch.flush(cx)?;
                cx.checkpoint(&Odd::FlushInRuns(batches))?;
                Err("no luck")?
            }
            Odd::RefutedWithMuchLeft => {
                cx.scope(&Odd::SaveAllThatFits, |cx| cx.spawn(&Odd::Cancel))?
            }
            Odd::SaveAllThatFits => {
                let mut lengths = (0..=allback::limits::MAX_PAYLOAD_BYTES).rev();
                assert!(lengths.any(|it| cx.checkpoint(&Odd::Padded("x".repeat(it))).is_ok()));
            }
            Odd::Padded(_) => {}
            Odd::LimitedAfterALargeFlush => {
                cx.emit(&1).and(cx.checkpoint(&Odd::Leaf))?;
                (0..40).try_for_each(|_| cx.spawn(&Odd::Padded("x".repeat(100_000))))?;
                cx.flush(0)?;
                Odd::Limited { counts: false }.run(cx)?
            }
            Odd::Limited { counts } => {
                cx.limit(Duration::MAX, &Odd::Leaf)?;
                counts.then(|| cx.add("leaves", 1));
                cx.checkpoint(&Odd::Countdown(0))?;
                assert_eq!(cx.exceed_limit(), !counts);
            }
        }
        Ok(())
    }
}

#[test]
#[ignore = "not a test: these tests run it as a worker"]
fn worker_program() {
    crate::tasks::work(Worker::new().task::<Long>().task::<Odd>().task::<Helper>());
}

fn cluster(turn: &Turn) -> Up {
    let this = std::env::current_exe().unwrap();
    let program = [this.to_str().unwrap(), "--exact", "checkpoints::worker_program", "--ignored"];
    Up::with_program(turn, "--banks 2 --workers 4", &program)
}

/// The job's task has its worker stopped at step 10, and the next one killed at step 20.
fn expect_no_step_lost(up: &Up, job: &Job, folder: &Path) {
    let log = || {
        let text = fs::read_to_string(folder.join("log")).unwrap_or_default();
        let lines = text.lines().map(|line| line.split_once(' ').unwrap());
        Vec::<(u64, u32)>::from_iter(lines.map(|it| (it.0.parse().unwrap(), it.1.parse().unwrap())))
    };
    for (step, end) in [(10, libc::SIGTERM), (20, libc::SIGKILL)] {
        let worker = || log().into_iter().find(|it| it.0 == step).map(|it| it.1);
        eventually("the task has come so far", || worker().is_some());
        signal(worker().unwrap(), end);
        eventually("its worker has gone", || is_gone(worker().unwrap()));
    }
    fs::write(folder.join("20"), "").unwrap();

    let status = done(job);
    assert_eq!(status.counters, [("steps".into(), STEPS), ("leaves".into(), STEPS)].into());
    assert_eq!((status.tally.finished, status.tally.max_depth), (1 + STEPS, 1));
    let mut results = Vec::from_iter(job.results::<u64>().map(Result::unwrap));
    results.sort();
    assert_eq!(results, Vec::from_iter(0..STEPS));
    let begun = Vec::from_iter(log().into_iter().map(|it| it.0));
    assert_eq!(begun, Vec::from_iter((0..=20).chain(20..STEPS)), "only the killed step runs twice");
    up.expect_no_tables(&up.client());
}

#[test]
fn a_task_outlives_a_stop_and_a_kill_without_starting_over() {
    let turn = Turn::take();
    let (up, folder) = (cluster(&turn), turn.path(""));
    let job = up.client().submit("long", &Long { step: 0, state: None, folder: folder.clone() });
    expect_no_step_lost(&up, &job.unwrap(), &folder);
}

#[test]
fn a_provers_task_outlives_a_stop_and_a_kill_without_starting_over() {
    let turn = Turn::take();
    let folder = turn.path("");
    let prover = [ALLBACK, "worker", "--", "sh", "-c", LONG, "sh", folder.to_str().unwrap()];
    let up = Up::with_program(&turn, "--banks 2 --workers 3 --slots 2", &prover);
    expect_no_step_lost(&up, &up.client().submit_json("long", "long", "0").unwrap(), &folder);
}

#[test]
fn a_task_keeps_its_goal_its_tries_and_a_limit_that_cannot_double_anything() {
    let turn = Turn::take();
    let up = cluster(&turn);
    let submit = |name, task| up.client().submit(name, &task).unwrap();
    assert_eq!(done(&submit("share", Odd::Share)).counters["sum"], 2 * (2 + 1));
    assert_eq!(done(&submit("misuse", Odd::Misuse)).counters["leaves"], 1);
    assert_eq!(done(&submit("idle", Odd::Limited { counts: false })).counters["leaves"], 1);
    assert_eq!(done(&submit("busy", Odd::Limited { counts: true })).counters["leaves"], 1);
    assert_eq!(done(&submit("flushed", Odd::LimitedAfterALargeFlush)).counters["leaves"], 1);
    assert!(failure(&submit("hopeless", Odd::SaveAndErr)).contains("no luck"));
    assert!(failure(&submit("unnamed", Odd::NameReplacementAndSave)).contains("`on_failure`"));
}

#[test]
fn children_under_a_name_from_before_a_checkpoint_are_dropped_only_if_they_are_a_repeat() {
    let turn = Turn::take();
    let up = cluster(&turn);
    let submit = |name, task| up.client().submit(name, &task).unwrap();
    assert_eq!(done(&submit("same", Odd::DealInRuns("aa".into()))).counters["leaves"], 1);
    for (name, task) in [
        ("dealer", Odd::Deal(2)),
        ("replaced", Odd::NameReplacementAndDeal),
        ("others", Odd::DealInRuns("ab".into())),
    ] {
        assert!(failure(&submit(name, task)).contains("has flushed the name 0 already"), "{name}");
    }
}

#[test]
fn a_repeated_flush_is_told_by_its_values_and_its_tables() {
    let turn = Turn::take();
    let up = cluster(&turn);
    let client = up.client();
    let tables = [1, 2].map(|byte| client.put(vec![byte; 10]).unwrap());
    let set =
        |pairs: &[(u32, u32)]| Batch { set: pairs.iter().copied().collect(), ..Batch::default() };
    let given =
        |at: [usize; 2]| Batch { tables: at.map(|it| tables[it].clone()).into(), ..set(&[]) };
    let put = |byte, len| Batch { puts: vec![(byte, len)], ..given([0, 1]) };
    let many = Vec::from_iter((0..100).zip(1..));
    let cases = [
        (set(&many), set(&many), 1),
        (set(&[(1, 2)]), set(&[(2, 1)]), 2),
        (given([0, 1]), given([0, 1]), 1),
        (given([0, 1]), given([1, 0]), 2),
        (set(&[]), Batch { undone: 100, ..set(&[]) }, 1),
    ];
    let puts =
        [1, 1000, 3 << 20].map(|len| [1, 2].map(|it| (put(1, len), put(it, len), it.into())));
    let cases = cases.into_iter().chain(puts.into_iter().flatten());
    let jobs = Vec::from_iter(cases.enumerate().map(|(nth, (second, first, leaves))| {
        let batches = vec![Batch { has_other_name: true, ..second }, first];
        (nth, client.submit(&nth.to_string(), &Odd::FlushInRuns(batches)).unwrap(), leaves)
    }));
    for (nth, job, leaves) in jobs {
        assert_eq!(done(&job).counters["leaves"], leaves, "case {nth}");
    }
}

#[test]
fn what_takes_a_continuations_place_is_told_how_its_scope_ended() {
    let turn = Turn::take();
    let up = cluster(&turn);
    let job = up.client().submit("refuted", &Odd::Refuted).unwrap();
    done(&job);
    assert_eq!(Vec::from_iter(job.results::<bool>().map(Result::unwrap)), [true]);
    let large = up.client().submit("large", &Odd::RefutedWithMuchLeft).unwrap();
    assert!(large.wait_timeout(Duration::from_secs(60)).unwrap().verdict.is_some());
    done(&large);
}
