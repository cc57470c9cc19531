//! However much a job makes, no entry, snapshot or query keeps a leader from serving for 200 ms.
//!
//! `ALLBACK_TEST_SCALE=5` gives the sizes in `journal/stalls.md`.

use std::fs;
use std::time::{Duration, Instant};

use allback::status::{BankStatus, Verdict};
use allback::{Client, Context, Job, TableRef, Task, TaskError};
use serde::{Deserialize, Serialize};

use crate::harness::*;
use crate::tasks::{Do, Gate};

const CLUSTER: &str = "--banks 1 --replicas 1 --workers 2 --slots 2";

#[derive(Clone, Serialize, Deserialize)]
pub enum Growth {
    /// Spawns so many of these.
    Many(u64, Box<Growth>),
    /// Emits so many results of so many bytes.
    Results(u64, usize),
    /// Spawns so many waiters, spread over so many priorities.
    Waiters(u64, u64),
    /// Opens so many scopes, each with one waiter.
    Scopes(u64),
    /// Puts so many tables, and spawns a waiter for each.
    Tables(u64),
    Holder(TableRef),
    /// Spawns ten more like it.
    Endless(String),
    /// Runs after everything else, and for longer than any test.
    Waiter(i32),
}

impl Task for Growth {
    const NAME: &'static str = "growth";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        match self {
            Growth::Many(count, task) => (0..count).try_for_each(|_| cx.spawn(&*task))?,
            Growth::Results(count, bytes) => {
                let result = "x".repeat(bytes);
                (0..count).try_for_each(|_| cx.emit(&result))?;
            }
            Growth::Waiters(count, priorities) => {
                (0..count).try_for_each(|n| cx.spawn(&Growth::Waiter((n % priorities) as i32)))?;
            }
            Growth::Scopes(count) => {
                let waiter = Growth::Waiter(0);
                (0..count).try_for_each(|_| cx.scope(&waiter, |cx| cx.spawn(&waiter)))?;
            }
            Growth::Tables(count) => (0..count).try_for_each(|_| {
                let table = cx.put("a lemma")?;
                cx.spawn(&Growth::Holder(table))
            })?,
            Growth::Endless(_) => (0..10).try_for_each(|_| cx.spawn(&self))?,
            Growth::Waiter(_) | Growth::Holder(_) => std::thread::sleep(Duration::from_millis(20)),
        }
        Ok(())
    }

    fn priority(&self) -> i32 {
        match self {
            Growth::Waiter(lateness) => -1 - lateness,
            Growth::Holder(_) => -2,
            _ => 0,
        }
    }
}

pub fn scaled(count: u64) -> u64 {
    count * std::env::var("ALLBACK_TEST_SCALE").map_or(1, |scale| scale.parse().unwrap())
}

pub fn many(count: u64, task: Growth) -> Growth {
    Growth::Many(count, task.into())
}

/// A cluster whose leader is watched.
struct Watched {
    up: Up,
    client: Client,
    turn: Turn,
}

impl Watched {
    fn new(flags: &str) -> Watched {
        let turn = Turn::take();
        let up = Up::with_test_tasks(&turn, flags);
        Watched { client: up.client(), up, turn }
    }

    fn until(&self, what: &str, condition: impl Fn(&BankStatus) -> bool) {
        eventually(what, || total(&self.client, |bank| condition(bank).into()) > 0);
        self.note(what);
    }

    fn until_frontier(&self, tasks: u64) {
        // Some of them run meanwhile.
        self.until("it has grown", |b| b.tasks_held + b.tasks_surplus >= tasks / 100 * 99);
    }

    fn cancel(&self, job: &Job) {
        job.cancel().unwrap();
        let verdict = job.wait_timeout(Duration::from_secs(120)).unwrap().verdict;
        assert_eq!(verdict, Some(Verdict::Cancelled));
        self.note("it is cancelled");
    }

    fn note(&self, what: &str) {
        let peak = |pid| {
            let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
            let line = status.lines().find(|line| line.starts_with("VmHWM"))?;
            line.split_whitespace().nth(1)?.parse::<u64>().ok()
        };
        let peak_kb = self.up.pids("bank").into_iter().filter_map(peak).max().unwrap_or(0);
        let ms = total(&self.client, |bank| bank.longest_stall.ms.into());
        let cpu_ms = total(&self.client, |bank| bank.longest_stall.cpu_ms.into());
        println!("until {what}: {ms} ms, {cpu_ms} ms on a core, {} MB", peak_kb >> 10);
    }

    /// Other tests share the machine, so only the time that the leader itself computed is held
    /// against it.
    #[track_caller]
    fn expect_no_stall(self) {
        let cpu_ms = total(&self.client, |bank| bank.longest_stall.cpu_ms.into());
        assert!(cpu_ms < 200, "the leader computed for {cpu_ms} ms without serving");
        drop((self.client, self.up, self.turn));
    }
}

/// Each job has nearly as many results as one may, and ten are nearly as many as a cluster keeps.
fn keep_and_delete_results(task: Growth, results: u64) {
    let watched = Watched::new(CLUSTER);
    let submit = |n| watched.client.submit(&format!("results-{n}"), &task).unwrap();
    let jobs = (0..scaled(3).min(10)).map(submit);
    let jobs: Vec<_> = jobs.inspect(|job| assert_eq!(done(job).results, results)).collect();
    watched.note("they are done");
    assert_eq!(jobs[0].results::<String>().map(Result::unwrap).count() as u64, results);
    jobs.iter().for_each(|job| job.delete().unwrap());
    watched.note("they are deleted");
    watched.expect_no_stall();
}

#[test]
fn large_results_from_one_task() {
    keep_and_delete_results(Growth::Results(2000, 100_000), 2000);
}

#[test]
fn millions_of_small_results() {
    keep_and_delete_results(many(300, Growth::Results(10_000, 4)), 3_000_000);
}

#[test]
#[ignore = "at scale 5 it needs 10 GB of memory and of disk"]
fn results_and_frontier_both_at_their_limits() {
    let watched = Watched::new(&format!("{CLUSTER} ALLBACK_FRONTIER_DISK_MB=0"));
    for n in 0..scaled(2).min(10) {
        let results = Growth::Results(2000, 100_000);
        done(&watched.client.submit(&format!("results-{n}"), &results).unwrap());
    }
    let job = watched.client.submit("endless", &Growth::Endless("x".repeat(100_000))).unwrap();
    // Each explanation forks.
    while job.status().unwrap().verdict.is_none() {
        watched.client.explain(job.id()).unwrap();
    }
    assert!(failure(&job).contains("over the limit of 2048 MiB"));
    watched.note("it has failed");
    watched.expect_no_stall();
}

#[test]
fn a_replica_that_lost_its_folder_is_sent_large_state() {
    let (watched, tasks) = (Watched::new("--banks 1 --workers 2 --slots 2"), scaled(2_000_000));
    let job = watched.client.submit("wide", &many(tasks / 5000, Growth::Waiters(5000, 1))).unwrap();
    watched.until_frontier(tasks);

    let leader = watched.client.status().unwrap().banks.remove(0).leader.unwrap();
    let mut replicas = watched.up.processes().into_iter().filter(|it| it["role"] == "bank");
    let follower = replicas.find(|replica| replica["address"] != leader).unwrap();
    let (pid, name) = (follower["pid"].as_u64().unwrap() as u32, follower["name"].as_str());
    let voters = |b: &BankStatus| b.replicas.iter().filter(|it| it.voter && it.healthy).count();
    signal(pid, libc::SIGSTOP);
    watched.until("it is missed", |bank| voters(bank) == 2);
    fs::remove_dir_all(watched.up.dir.join(name.unwrap())).unwrap();
    signal(pid, libc::SIGKILL);
    watched.until("it has caught up", |bank| voters(bank) == 3);
    let cpu_ms = total(&watched.client, |bank| bank.longest_stall.cpu_ms.into());
    assert!(cpu_ms < 200, "the leader computed for {cpu_ms} ms without serving");

    // The job ends only if the state that counts from now on has every share.
    watched.up.kill_worker_and_leader(&watched.client, 0, 0);
    watched.cancel(&job);
}

#[test]
fn the_job_that_outgrows_a_bank_fails_and_the_one_beside_it_does_not() {
    let turn = Turn::take();
    let limits = "ALLBACK_FRONTIER_MB=16 ALLBACK_FRONTIER_DISK_MB=0";
    let up = Up::with_test_tasks(&turn, &format!("--banks 2 --workers 2 --slots 2 {limits}"));
    let client = up.client();
    let honest = client.submit("honest", &Do::tree(9, 5)).unwrap();
    let hostile = [
        Growth::Endless(String::new()),
        Growth::Endless("x".repeat(100_000)),
        Growth::Waiters(5_000_000, 1),
        many(100_000, Growth::Scopes(1000)),
    ];
    for (n, task) in hostile.iter().enumerate() {
        let reason = failure(&client.submit(&format!("hostile-{n}"), task).unwrap());
        assert!(reason.contains("over the limit of 16 MiB"), "{reason}");
    }
    assert_eq!(done(&honest).counters["tasks"], 1023);
    assert_eq!(total(&client, |bank| bank.frontier_bytes), 0);
}

#[test]
fn the_children_of_a_run_that_does_not_count_fail_no_job_and_do_not_fill_the_bank() {
    let turn = Turn::take();
    let flags = "--banks 1 --workers 1 --slots 2 ALLBACK_FRONTIER_MB=16";
    let (up, gate) = (Up::with_test_tasks(&turn, flags), Gate::new(&turn, "gate"));
    let client = up.client();
    let spawns = (0..400).map(|_| Do::SpawnPayload(500_000));
    let job =
        client.submit("job", &Do::All(spawns.chain([Do::Wait(gate.clone())]).collect())).unwrap();
    gate.first_arrival();
    assert!(total(&client, |bank| bank.tasks_staged) < 300);
    job.cancel().unwrap();
    gate.open();
    assert_eq!(job.wait().unwrap().verdict, Some(allback::Verdict::Cancelled));
}

#[test]
fn a_frontier_that_grows_on_workers_is_explained_reclaimed_and_cancelled() {
    let (watched, tasks) = (Watched::new(CLUSTER), scaled(4_000_000));
    let job = watched.client.submit("wide", &many(tasks / 5000, Growth::Waiters(5000, 500)));
    let job = job.unwrap();
    watched.until_frontier(tasks);

    let explanation = watched.client.explain(job.id()).unwrap();
    let shares: u64 = explanation.holdings.iter().map(|holding| holding.shares).sum();
    watched.note("it is explained");

    signal(watched.up.pids("worker")[0], libc::SIGKILL);
    watched.until("a worker is fenced", |bank| bank.totals.fenced > 0);
    watched.cancel(&job);
    watched.expect_no_stall();
    assert!(shares >= tasks / 100 * 98, "{explanation}");
}

#[test]
fn staged_children_are_discarded() {
    let (watched, tasks) = (Watched::new(CLUSTER), scaled(5_000_000));
    let job = watched.client.submit("staged", &Growth::Waiters(tasks, 1)).unwrap();
    watched.until("most are staged", |b| b.tasks_staged + b.tasks_surplus >= tasks / 10 * 8);
    watched.cancel(&job);
    watched.expect_no_stall();
}

#[test]
pub fn many_scopes_are_cancelled() {
    let (watched, scopes) = (Watched::new(CLUSTER), scaled(300_000));
    let job = watched.client.submit("scopes", &many(scopes / 1000, Growth::Scopes(1000))).unwrap();
    watched.until_frontier(scopes);
    watched.cancel(&job);
    watched.expect_no_stall();
}

#[test]
#[ignore = "at scale 5 it saves 100,000 tables, which takes minutes"]
fn banks_with_large_state_is_retired_and_written_off() {
    let watched =
        Watched::new(&format!("--banks 3 --workers 3 --slots 16 ALLBACK_COPIES=1 {ONE_HOME}"));
    let (tables, scopes, tasks) = (scaled(20_000), scaled(60_000), scaled(2_000_000));
    let submit = |name, task| watched.client.submit(name, &task).unwrap();
    let sum = |figure: fn(&BankStatus) -> u64| total(&watched.client, figure);
    submit("tables", many(tables / 100, Growth::Tables(100)));
    within(400, "the tables are saved", || sum(|bank| bank.tables_live) >= tables / 10 * 9);
    submit("scopes", many(scopes / 1000, Growth::Scopes(1000)));
    let wide = submit("wide", many(tasks / 5000, Growth::Waiters(5000, 1)));
    within(100, "it has grown", || sum(|bank| bank.tasks_surplus) >= tasks / 10 * 9);
    let banks = watched.client.status().unwrap().banks;
    let state = banks.iter().map(|bank| (bank.tables_live, bank.tasks_surplus, bank.tasks_on_disk));
    println!("tables, tasks, and those on disk: {:?}", state.collect::<Vec<_>>());

    let remove = |command: &str| {
        let began = Instant::now();
        watched.up.run(&format!("{command} --json")).json();
        watched.note(&format!("`{command}` has taken {:.1?}", began.elapsed()));
    };
    remove("retire 1");
    assert_eq!(wide.status().unwrap().verdict, None);
    let lost =
        watched.up.processes().into_iter().filter(|it| it["role"] == "bank" && it["bank"] == 2);
    lost.for_each(|replica| signal(replica["pid"].as_u64().unwrap() as u32, libc::SIGSTOP));
    remove("write-off bank 2 --replicas-are-stopped");
    assert!(failure(&wide).contains("written off"));
    let stalls = watched.client.status().unwrap().banks.into_iter().map(|it| it.longest_stall);
    assert!(stalls.map(|stall| stall.cpu_ms).max() < Some(200));
}
