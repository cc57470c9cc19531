//! Large tables, whose puts return before they are saved.
//!
//! Most of these stop one of three workers. No save can end until it goes on.

use std::fs;
use std::io::Write;
use std::path::PathBuf;
use std::thread::sleep;
use std::time::Duration;

use allback::{Client, Context, Job, Place, TableBytes, TableRef, Task, TaskError};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::harness::*;
use crate::tasks::{Do, Gate};

/// Too large for a hold, and for a writer's memory.
const LEN: usize = 5 << 20;
/// Far longer than any call takes that does not wait.
const A_WHILE: Duration = Duration::from_millis(1500);

/// A file that has a line for each run that has come to some point, with its process.
#[derive(Clone, Serialize, Deserialize)]
pub struct Trace(pub PathBuf);

/// Does these steps, the later of which use the table of the earlier, or else the one that it came with.
#[derive(Clone, Serialize, Deserialize)]
pub struct Early(pub Vec<Step>, pub Option<TableRef>);

#[derive(Clone, Serialize, Deserialize)]
pub enum Step {
    Put,
    /// Of a table that a hold could take.
    PutSmall,
    Write,
    StartAndFinish,
    PutFile(PathBuf),
    Note(Trace),
    /// Ends the task, unless it is the first to come here.
    OnlyFirst(Trace),
    /// Does these, and notes it if they give an error for which the task could be blamed.
    Watch(Trace, Vec<Step>),
    Wait(Gate),
    Read,
    Spawn(Vec<Step>),
    Away(Vec<Step>),
    /// A line of so many tasks that pass the table on, and then these steps.
    Line(u32, Vec<Step>),
    /// Goes on with these after a pause.
    Pause(Vec<Step>),
    Ballast(String),
    Keep,
    /// Goes on with a new table that contains this one.
    Wrap,
    /// Goes on with the table inside this one.
    Unwrap,
    /// Does the first steps if this worker has kept a table, or else the others, and goes on with what is kept then.
    IfKept(Vec<Step>, Vec<Step>),
    /// As the first step, it names the task's pool.
    InPool(String),
    /// Goes on with what this worker has kept, or else ends the task.
    TakeKept,
    /// Has many children look for what is kept, and go on with these.
    Comb(Vec<Step>),
    Call(Call),
}

/// What must wait for a save.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Call {
    Flush,
    Checkpoint,
    SpawnOnce,
    WaitFor,
    ManyChildren,
    ManyResults,
    Emit,
    Offer,
    PutWith,
    PutObject,
    Limit,
    OnFailure,
}

use Step::*;

const IRREVERSIBLE: [Call; 10] = [
    Call::Flush,
    Call::Checkpoint,
    Call::SpawnOnce,
    Call::WaitFor,
    Call::ManyChildren,
    Call::ManyResults,
    Call::Emit,
    Call::Offer,
    Call::PutWith,
    Call::PutObject,
];

#[derive(Default)]
struct Kept(Mutex<Option<TableRef>>);

impl Task for Early {
    const NAME: &'static str = "early";

    fn pool(&self) -> Option<&str> {
        if let Some(InPool(pool)) = self.0.first() { Some(pool) } else { None }
    }

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        let Early(steps, mut table) = self;
        for step in steps {
            match step {
                Put => table = Some(cx.put(vec![7; LEN])?),
                PutSmall => table = Some(cx.put(vec![7; 100_000])?),
                Write => {
                    let mut writer = cx.writer();
                    writer.write_all(&vec![7; LEN])?;
                    table = Some(cx.put(writer)?);
                }
                StartAndFinish => {
                    let pending = cx.start_put(vec![7; LEN])?;
                    table = Some(cx.finish_put(pending)?);
                }
                PutFile(path) => {
                    fs::write(&path, vec![7; LEN])?;
                    table = Some(cx.put(TableBytes::file(&path)?)?);
                    fs::write(&path, vec![8; LEN])?;
                }
                Note(trace) => trace.note(),
                OnlyFirst(trace) if fs::File::create_new(&trace.0).is_err() => return Ok(()),
                OnlyFirst(trace) => trace.note(),
                Watch(errors, steps) => {
                    Early(steps, table.clone()).run(cx).inspect_err(|error| {
                        let error = error.downcast_ref::<allback::Error>();
                        if !matches!(
                            error,
                            Some(allback::Error::Cancelled | allback::Error::Fenced)
                        ) {
                            errors.note();
                        }
                    })?
                }
                Wait(gate) => gate.pass(),
                Read => {
                    assert!(*cx.map(table.as_ref().unwrap())? == vec![7; LEN]);
                    cx.add("reads", 1);
                }
                Spawn(steps) => cx.spawn(&Early(steps, table.clone()))?,
                Away(steps) => cx.spawn_at(Place::Away(0), &Early(steps, table.clone()))?,
                Line(0, steps) => cx.spawn(&Early(steps, table.clone()))?,
                Line(left, steps) => {
                    cx.spawn(&Early(vec![Line(left - 1, steps)], table.clone()))?
                }
                Pause(steps) => {
                    return cx
                        .after_delay(Duration::from_millis(1), |cx| Early(steps, table).run(cx));
                }
                Ballast(_) | InPool(_) => {}
                Wrap => table = Some(cx.put_with("outer", table.as_slice())?),
                Unwrap => table = cx.references(table.as_ref().unwrap())?.pop(),
                IfKept(then, or) => {
                    let is_kept = cx.kept::<Kept>().0.lock().is_some();
                    Early(if is_kept { then } else { or }, None).run(cx)?;
                    table = cx.kept::<Kept>().0.lock().clone();
                }
                Keep => *cx.kept::<Kept>().0.lock() = table.clone(),
                TakeKept => match cx.kept::<Kept>().0.lock().clone() {
                    None => return Ok(()),
                    kept => table = kept,
                },
                Comb(steps) => {
                    let look = Early([vec![TakeKept], steps].concat(), None);
                    (0..64).try_for_each(|key| cx.spawn_at(Place::Key(key), &look))?
                }
                Call(call) => call.make(table.as_ref().unwrap(), cx)?,
            }
        }
        Ok(())
    }
}

impl Call {
    /// Each has the table read exactly once, by a task that it leads to or beside it.
    fn make(self, table: &TableRef, cx: &mut Context) -> Result<(), allback::Error> {
        let (reader, idle) = (Early(vec![Read], Some(table.clone())), Early(Vec::new(), None));
        if !matches!(self, Call::SpawnOnce | Call::WaitFor) {
            cx.spawn(&reader)?;
        }
        match self {
            Call::Flush => cx.flush(0),
            Call::Checkpoint => cx.checkpoint(&idle),
            Call::SpawnOnce => cx.spawn_once("tag", &reader),
            Call::WaitFor => cx.scope(&idle, |cx| cx.wait_for("goal", &reader)),
            Call::ManyChildren => {
                let large = Early(vec![Ballast("x".repeat(300_000))], None);
                (0..2).try_for_each(|_| cx.spawn(&large))
            }
            Call::ManyResults => (0..2).try_for_each(|_| cx.emit(&"x".repeat(300_000))),
            Call::Emit => cx.emit(table),
            Call::Offer => cx.offer_min("least", 1, table),
            Call::PutWith => cx.put_with("outer", std::slice::from_ref(table)).map(drop),
            Call::PutObject => {
                cx.put_object("there", &Early(Vec::new(), Some(table.clone()))).map(drop)
            }
            Call::Limit => cx.limit(Duration::from_secs(600), &reader),
            Call::OnFailure => cx.on_failure(&reader),
        }
    }
}

impl Trace {
    fn note(&self) {
        let mut file = fs::File::options().create(true).append(true).open(&self.0).unwrap();
        file.write_all(format!("{}\n", std::process::id()).as_bytes()).unwrap();
    }

    pub fn pids(&self) -> Vec<u32> {
        let lines = fs::read_to_string(&self.0).unwrap_or_default();
        lines.lines().filter_map(|it| it.parse().ok()).collect()
    }

    #[track_caller]
    fn first(&self) -> u32 {
        within(30, &format!("a run has come to {:?}", self.0), || !self.pids().is_empty());
        self.pids()[0]
    }
}

/// A cluster with too few disks for a save.
struct Stuck {
    up: Up,
    client: Client,
    stopped: u32,
    turn: Turn,
}

impl Stuck {
    fn new(flags: &str) -> Stuck {
        let turn = Turn::take();
        let up = Up::with_test_tasks(&turn, &format!("--banks 1 --workers 3 --slots 32 {flags}"));
        Stuck::of(up, turn)
    }

    fn of(up: Up, turn: Turn) -> Stuck {
        let (client, stopped) = (up.client(), up.pids("worker")[0]);
        signal(stopped, libc::SIGSTOP);
        eventually("two disks are left", || total(&client, |it| it.workers.len() as u64) == 2);
        Stuck { up, client, stopped, turn }
    }

    fn trace(&self, name: &str) -> Trace {
        Trace(self.turn.path(name))
    }

    fn submit(&self, name: &str, steps: Vec<Step>) -> Job {
        self.client.submit(name, &Early(steps, None)).unwrap()
    }

    fn heal(&self) {
        signal(self.stopped, libc::SIGCONT);
    }
}

#[track_caller]
fn expect_reads(job: &Job, reads: u64) {
    assert_eq!(done(job).counters.get("reads"), Some(&reads), "{:?}", job.status());
}

#[test]
fn a_job_ends_though_none_of_its_tables_can_be_saved_and_their_saves_stop() {
    let stuck = Stuck::new("");
    for (name, put) in [("put", Put), ("writer", Write)] {
        let job = stuck.submit(name, vec![put, Away(vec![Line(2000, Vec::new())])]);
        assert_eq!(done(&job).tally.finished, 2003);
    }
    expect_reads(&stuck.submit("own", vec![Put, Read, Pause(vec![Spawn(Vec::new())])]), 1);
    stuck.up.expect_no_tables(&stuck.client);
    within(30, "no put waits", || !stuck.up.run("status").stdout.contains("operator"));
}

#[test]
fn finish_put_waits_for_the_save_of_a_large_table() {
    let stuck = Stuck::new("");
    let after = stuck.trace("after");
    let job = stuck.submit("job", vec![StartAndFinish, Note(after.clone())]);
    let is_waiting = || stuck.up.run("status").stdout.contains("operator");
    within(30, "the save waits for a disk", || is_waiting() || !after.pids().is_empty());
    assert!(after.pids().is_empty(), "it has returned with two copies");
    stuck.heal();
    done(&job);
}

#[test]
fn no_task_is_held_for_a_table_whose_save_must_share_the_link_with_large_ones() {
    let stuck = Stuck::new("");
    let (child, gate) = (stuck.trace("child"), Gate::new(&stuck.turn, "gate"));
    let next = Spawn(vec![Note(child.clone()), Wait(gate.clone())]);
    let job = stuck.submit("job", vec![Put, Keep, PutSmall, next]);
    child.first();
    assert_eq!(total(&stuck.client, |it| it.totals.escrows_opened), 1);
    gate.open();
    done(&job);
}

#[test]
fn a_reader_goes_to_the_putter_if_its_type_seldom_reads() {
    let stuck = Stuck::new("");
    let (putter, reader) = (stuck.trace("putter"), stuck.trace("reader"));
    let (gate, read) = (Gate::new(&stuck.turn, "gate"), Away(vec![Note(reader.clone()), Read]));
    let put = Spawn(vec![Wait(gate.clone()), Put, Note(putter.clone()), read]);
    let job = stuck.submit("job", vec![Comb(Vec::new()), put]);
    eventually("both workers know the type", || job.status().unwrap().tally.finished == 65);
    gate.open();
    expect_reads(&job, 1);
    assert!(matches!(reader.pids()[..], [there, here] if there != here && here == putter.first()));
}

#[test]
fn a_reader_that_stays_gets_the_table_once_it_is_saved() {
    let stuck = Stuck::new("");
    let (before, after) = (stuck.trace("before"), stuck.trace("after"));
    let job =
        stuck.submit("job", vec![Put, Away(vec![Note(before.clone()), Read, Note(after.clone())])]);
    before.first();
    sleep(A_WHILE);
    assert!(after.pids().is_empty());
    stuck.heal();
    expect_reads(&job, 1);
    assert_eq!(before.pids(), after.pids());
}

#[test]
fn the_put_of_a_file_waits_since_the_file_may_change() {
    let stuck = Stuck::new("");
    let put = stuck.trace("put");
    let job = stuck
        .submit("job", vec![PutFile(stuck.turn.path("file")), Note(put.clone()), Away(vec![Read])]);
    sleep(A_WHILE);
    assert!(put.pids().is_empty());
    stuck.heal();
    expect_reads(&job, 1);
}

#[test]
fn a_put_waits_once_the_unsaved_bytes_fill_their_window() {
    for put in [Put, Write] {
        let stuck = Stuck::new("--memory-budget 48MiB");
        let puts = stuck.trace("puts");
        let each = [put, Note(puts.clone()), Spawn(vec![Read])];
        let job = stuck.submit("job", each.iter().cycle().take(3 * 8).cloned().collect());
        puts.first();
        sleep(A_WHILE);
        assert!(puts.pids().len() <= 5, "{} puts have returned", puts.pids().len());
        stuck.heal();
        expect_reads(&job, 8);
    }
}

#[test]
fn a_put_waits_in_a_line_of_16_escrows() {
    // On such disks each of these tables has a sixteenth of the weight of a full line.
    let stuck = Stuck::new("--memory-budget 2GiB ALLBACK_DISK_BUDGET=512MiB");
    let [before, after] = ["before", "after"].map(|it| stuck.trace(it));
    let step = |rest, _| vec![Note(before.clone()), Put, Note(after.clone()), Spawn(rest)];
    let job = stuck.submit("job", (0..20).fold(vec![Read], step));
    eventually("the line is full", || before.pids().len() >= 17);
    sleep(A_WHILE);
    assert_eq!((after.pids().len(), total(&stuck.client, |it| it.escrows_open)), (16, 16));
    stuck.heal();
    expect_reads(&job, 1);
}

#[test]
fn tables_that_wait_for_their_saves_are_no_part_of_a_tasks_memory() {
    let stuck = Stuck::new("--memory-budget 2GiB ALLBACK_TASK_MEMORY=64MiB");
    let (runs, gate) = (stuck.trace("runs"), Gate::new(&stuck.turn, "gate"));
    let puts = std::iter::repeat_n([Put, Spawn(Vec::new())], 30).flatten();
    let steps = [Note(runs.clone())].into_iter().chain(puts).chain([Wait(gate.clone())]);
    let job = stuck.submit("job", steps.collect());
    gate.first_arrival();
    // The worker looks at its memory at least once a second.
    sleep(A_WHILE);
    gate.open();
    assert_eq!((done(&job).tally.finished, runs.pids().len()), (31, 1));
}

/// Has each of the `calls` made where `lead` puts it, and sees that none returns before the table is saved.
fn expect_waits(calls: &[Call], lead: fn(Vec<Step>) -> Step, kills_putters: bool) {
    let stuck = Stuck::new("");
    let putters = stuck.trace("putters");
    let start = |&call: &Call| {
        let [before, after] = ["before", "after"].map(|it| stuck.trace(&format!("{it}-{call:?}")));
        let rest = lead(vec![Note(before.clone()), Call(call), Note(after.clone())]);
        let job = stuck.submit(&format!("{call:?}"), vec![Put, Note(putters.clone()), rest]);
        before.first();
        (call, after, job)
    };
    let jobs = Vec::from_iter(calls.iter().map(start));
    sleep(A_WHILE);
    let passed = Vec::from_iter(jobs.iter().filter(|it| !it.1.pids().is_empty()).map(|it| it.0));
    assert!(passed.is_empty(), "these have not waited: {passed:?}");
    // Those that put another table would wait for its save anyway, but must not even open it.
    assert_eq!(total(&stuck.client, |it| it.tables_live), 0);
    if kills_putters {
        putters.pids().into_iter().for_each(|pid| signal(pid, libc::SIGKILL));
    }
    stuck.heal();
    for (call, _, job) in jobs {
        expect_reads(&job, 1);
        let results = job.status().unwrap().results;
        assert_eq!(
            results,
            match call {
                Call::Emit => 1,
                Call::ManyResults => 2,
                _ => 0,
            },
            "{call:?}"
        );
        job.delete().unwrap();
    }
    stuck.up.expect_no_tables(&stuck.client);
}

#[test]
fn a_putter_waits_in_each_call_that_no_void_could_undo() {
    expect_waits(&[&IRREVERSIBLE[..], &[Call::Limit, Call::OnFailure]].concat(), Pause, false);
}

#[test]
fn so_do_its_descendants() {
    expect_waits(&IRREVERSIBLE, |steps| Away(vec![Line(500, steps)]), false);
}

#[test]
fn and_each_call_counts_once_if_the_putter_dies_meanwhile() {
    expect_waits(&IRREVERSIBLE, Away, true);
}

#[test]
fn a_reader_of_a_table_that_is_lost_with_its_putter_does_not_err() {
    let stuck = Stuck::new("");
    let [putter, reader, errors] = ["putter", "reader", "errors"].map(|it| stuck.trace(it));
    let read = Away(vec![Note(reader.clone()), Watch(errors.clone(), vec![Read])]);
    let job = stuck.submit("job", vec![Put, Note(putter.clone()), read]);
    reader.first();
    signal(putter.first(), libc::SIGKILL);
    stuck.heal();
    expect_reads(&job, 1);
    assert_eq!((done(&job).tally.finished, putter.pids().len(), errors.pids().len()), (2, 2, 0));
}

/// Has a member leave an unsaved table on a worker, and then another job's tasks take it up and do these `steps`.
fn take_up_what_is_kept(steps: Vec<Step>, kills_putter: bool) {
    let stuck = Stuck::new("");
    let [putter, kept, before, after] =
        ["putter", "kept", "before", "after"].map(|it| stuck.trace(it));
    done(
        &stuck
            .submit("keep", vec![Put, Note(putter.clone()), Away(vec![Keep, Note(kept.clone())])]),
    );
    assert_ne!(putter.first(), kept.first());
    let errors = stuck.trace("errors");
    let steps = vec![Note(before.clone()), Watch(errors.clone(), steps), Note(after.clone())];
    let job = stuck.submit("job", vec![Comb(steps)]);
    before.first();
    sleep(A_WHILE);
    assert!(after.pids().is_empty());
    if kills_putter {
        signal(putter.first(), libc::SIGKILL);
    }
    stuck.heal();
    assert_eq!(done(&job).counters.contains_key("reads"), !kills_putter);
    assert!(errors.pids().is_empty());
}

#[test]
fn a_kept_reference_is_passed_on_only_once_its_table_is_saved() {
    take_up_what_is_kept(vec![Spawn(vec![Read])], false);
}

#[test]
fn a_worker_joins_anew_rather_than_pass_on_a_kept_reference_to_a_lost_table() {
    take_up_what_is_kept(vec![Spawn(vec![Read])], true);
}

#[test]
fn or_wait_for_its_bytes_for_ever() {
    take_up_what_is_kept(vec![Read], true);
}

#[test]
fn it_finishes_its_own_saves_first_or_one_loss_would_lead_to_the_next() {
    let stuck = Stuck::new("");
    let ([putter, keeper], gate) =
        (["putter", "keeper"].map(|it| stuck.trace(it)), Gate::new(&stuck.turn, "gate"));
    done(&stuck.submit("keep", vec![Put, Note(putter.clone()), Away(vec![Keep])]));
    let put = vec![OnlyFirst(keeper), Put, Away(vec![Wait(gate.clone()), Read])];
    let job = stuck.submit("job", vec![Comb(put)]);
    gate.first_arrival();
    signal(putter.first(), libc::SIGKILL);
    done(&stuck.submit("look", vec![Comb(vec![Read])]));
    stuck.heal();
    gate.open();
    expect_reads(&job, 1);
    assert_eq!(total(&stuck.client, |it| it.totals.escrows_void), 0);
}

#[test]
fn a_worker_that_is_told_to_leave_finishes_its_saves_first() {
    let stuck = Stuck::new("");
    let (putter, gate) = (stuck.trace("putter"), Gate::new(&stuck.turn, "gate"));
    let job =
        stuck.submit("job", vec![Put, Note(putter.clone()), Away(vec![Wait(gate.clone()), Read])]);
    gate.first_arrival();
    signal(putter.first(), libc::SIGTERM);
    sleep(A_WHILE);
    stuck.heal();
    gate.open();
    expect_reads(&job, 1);
    assert_eq!(putter.pids().len(), 1, "the putter's task has run again");
}

#[test]
fn a_save_that_finds_the_disks_full_is_given_up_and_the_next_runs_put_waits() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 1 --workers 3 --slots 2 ALLBACK_DISK_BUDGET=8MiB");
    let (client, gate) = (up.client(), Gate::new(&turn, "gate"));
    let [before, after] = ["before", "after"].map(|it| Trace(turn.path(it)));
    let filler = client.put(vec![0; LEN]).unwrap();
    let steps =
        vec![Note(before.clone()), Put, Note(after.clone()), Away(vec![Wait(gate.clone()), Read])];
    let job = client.submit("job", &Early(steps, None)).unwrap();
    gate.first_arrival();
    eventually("the task runs again", || before.pids().len() == 2);
    gate.open();
    sleep(A_WHILE);
    assert_eq!((after.pids().len(), job.status().unwrap().tally.finished), (1, 0));
    done(&client.submit("other", &Do::Count).unwrap());
    drop(filler);
    expect_reads(&job, 1);
    up.expect_no_tables(&client);
}

#[test]
fn a_prover_is_answered_before_its_table_is_saved() {
    let prover = r#"echo allback 2 putter child
        while read -r _ id kind _; do
            if [ $kind = putter ]; then
                echo $id put 5000000 && head -c 5000000 /dev/zero && read -r _ table
                echo "$id spawn child tables=$table : 0"
            fi
            echo $id done
        done"#;
    let turn = Turn::take();
    let program = [ALLBACK, "worker", "--", "sh", "-c", prover];
    let up = Up::with_program(&turn, "--banks 1 --workers 3 --slots 1", &program);
    let stuck = Stuck::of(up, turn);
    assert_eq!(done(&stuck.client.submit_json("job", "putter", "0").unwrap()).tally.finished, 2);
}
