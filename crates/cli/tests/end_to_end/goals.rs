//! Goals that run once.

use std::fs;
use std::path::Path;

use allback::{Client, Context, Job, TableRef, Task, TaskError};
use serde::{Deserialize, Serialize};

use crate::harness::*;
use crate::replicas::Site;
use crate::tasks::{Gate, pattern};

/// Enough that a bank moves some to disk.
const MANY: u32 = 500_000;

#[derive(Serialize, Deserialize)]
pub enum Search {
    /// Counts itself, and leads to two others of `MANY` numbers. All are reached from any.
    Number(u32),
    /// Spawns number 0 as a goal, waits at the gate, and then spawns every number.
    Twice(Gate),
    Every,
    /// Spawns each of ten goals three times, with a table of its own each time.
    WithTables,
    Read(TableRef),
    /// Spawns a goal inside a scope that is cancelled, and the same goal after that.
    InScope(Gate),
    Cancel,
    After(Gate),
    Held(Gate),
    /// Has a table's clean-up spawn a goal.
    Object,
    CleanUp,
    /// Spawns ten goals in a scope that is undone, and then each of them a thousand times.
    Repeats,
    Count,
}

impl Task for Search {
    const NAME: &'static str = "search";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        let visit = |cx: &mut Context, n: u32| cx.spawn_once(n.to_le_bytes(), &Search::Number(n));
        match self {
            Search::Number(n) => {
                cx.add("numbers", 1);
                cx.add("sum", n.into());
                [2 * n % MANY, (2 * n + 1) % MANY].into_iter().try_for_each(|n| visit(cx, n))?;
            }
            Search::Twice(gate) => {
                visit(cx, 0)?;
                cx.flush(0)?;
                gate.pass();
                cx.spawn(&Search::Every)?;
            }
            Search::Repeats => {
                let spawn = |cx: &mut Context, times: u32| {
                    (0..10 * times)
                        .try_for_each(|n| cx.spawn_once([(n % 10) as u8], &Search::Count))
                };
                let undo = |cx: &mut Context| spawn(cx, 1).and(Err(allback::Error::NotANumber));
                assert!(cx.scope(&Search::Count, undo).is_err());
                spawn(cx, 1000)?;
            }
            Search::Count => cx.add("counted", 1),
            Search::Every => (0..MANY).try_for_each(|n| visit(cx, n))?,
            Search::WithTables => (0..30_u8).try_for_each(|n| {
                let table = cx.put(pattern(100))?;
                cx.spawn_once([n % 10], &Search::Read(table))
            })?,
            Search::Read(table) => {
                let bytes = cx.map(&table)?.len();
                cx.add("bytes", bytes as u64);
            }
            Search::InScope(gate) => cx.scope(&Search::After(gate.clone()), |cx| {
                cx.spawn_once("held", &Search::Held(gate))?;
                cx.spawn(&Search::Cancel)
            })?,
            Search::Cancel => cx.cancel_scope()?,
            Search::After(gate) => {
                assert!(cx.scope_was_cancelled() && cx.results::<String>()?.is_empty());
                cx.spawn_once("held", &Search::Held(gate))?;
                cx.add("continued", 1);
            }
            Search::Held(gate) => {
                gate.pass();
                cx.emit(&"for the job")?;
            }
            Search::Object => drop(cx.put_object("somewhere", &Search::CleanUp)?),
            Search::CleanUp => visit(cx, 0)?,
        }
        Ok(())
    }
}

#[test]
fn a_goal_belongs_to_its_job_and_a_duplicate_lets_go_of_its_tables() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 2 --workers 3 --slots 4");
    let (client, gate) = (up.client(), Gate::new(&turn, "gate"));
    for job in ["one", "another"].map(|name| client.submit(name, &Search::WithTables).unwrap()) {
        assert_eq!(done(&job).counters["bytes"], 10 * 100);
    }

    let job = client.submit("scope", &Search::InScope(gate.clone())).unwrap();
    eventually("the scope has ended", || job.status().unwrap().counters.contains_key("continued"));
    assert_eq!(job.status().unwrap().verdict, None);
    gate.open();
    let results: Vec<String> = job.results().map(Result::unwrap).collect();
    assert_eq!(results, ["for the job"]);

    done(&client.submit("object", &Search::Object).unwrap());
    let refusal = "a clean-up task spawned a goal";
    eventually("an event says why", || up.run("events").stdout.contains(refusal));
    up.expect_no_tables(&client);
}

#[test]
fn seen_keys_on_disk_outlast_empty_disks_and_a_restore_and_go_with_their_job() {
    let turn = Turn::take();
    let (mut site, gate) = (Site::start(&turn, 1), Gate::new(&turn, "gate"));
    let (worker, client) = (site.test_worker(), connect(&site.join()));
    let job = client.submit("job", &Search::Twice(gate.clone())).unwrap();
    eventually("every number is reached", || numbers(&job) == u64::from(MANY));
    // The rest of the log, so that no replica can catch up without a snapshot.
    done(&client.submit("filler", &Search::Every).unwrap());

    // In the end no replica has a seen key that it has not been sent.
    for seat in 0..3 {
        site.stop(0, seat);
        fs::remove_dir_all(site.dir(0, seat)).unwrap();
        site.run(0, seat);
        eventually("it has the blobs", || blobs(&site.dir(0, seat)) > 0);
        eventually("it has caught up", || all_are_healthy(&client));
    }

    drop((job, client, worker));
    site.back_up();
    site.generation += 1;
    let mut restore = allback("restore --json --name monday --dir");
    run(restore.args([site.root(), turn.path("backup")])).json();
    site.run_all();
    let (_worker, client) = (site.test_worker(), connect(&site.join()));
    gate.open();
    let counters = done(&client.job("job").unwrap()).counters;
    let many = u64::from(MANY);
    assert_eq!((counters["numbers"], counters["sum"]), (many, many * (many - 1) / 2));
    eventually("the blobs are deleted", || (0..3).all(|seat| blobs(&site.dir(0, seat)) == 0));
}

#[test]
fn the_cube_has_its_published_states_while_workers_and_leaders_are_killed() {
    let turn = Turn::take();
    let up = Up::new(&turn, "--banks 2 --workers 4");
    let (bench, client) = (Process::capture(&mut up.command("bench cube --json")), up.client());
    // The kills follow the job's progress, so that they hit it however fast the machine is.
    for (bank, finished) in [(0, 100_000), (1, 900_000)] {
        let jobs = || client.jobs().unwrap();
        within(400, "it is under way", || jobs().iter().any(|it| it.tally.finished > finished));
        up.kill_worker_and_leader(&client, bank, bank);
    }
    let report = bench.finish().json();
    assert_eq!((&report["tasks"], &report["correct"]), (&3_674_160.into(), &true.into()));
}

fn numbers(job: &Job) -> u64 {
    job.status().unwrap().counters.get("numbers").copied().unwrap_or(0)
}

fn blobs(folder: &Path) -> usize {
    fs::read_dir(folder.join("volumes")).map_or(0, Iterator::count)
}

fn all_are_healthy(client: &Client) -> bool {
    total(client, |bank| bank.replicas.iter().filter(|it| it.healthy && it.voter).count() as u64)
        == 3
}

#[test]
fn a_tag_that_a_run_repeats_goes_to_the_bank_once() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 1 --workers 1");
    let client = up.client();
    assert_eq!(done(&client.submit("job", &Search::Repeats).unwrap()).counters["counted"], 10);
    assert!(total(&client, |bank| bank.totals.tasks_logged) < 100);
}
