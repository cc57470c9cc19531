//! Time limits, and tasks that do not return.

use std::fs;
use std::process::Command;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use allback::status::EventKind;
use allback::{Client, Context, TableRef, Task, TaskError, Verdict};
use serde::{Deserialize, Serialize};

use crate::harness::*;
use crate::tasks::{Do, Gate};

#[derive(Clone, Serialize, Deserialize)]
pub enum Timed {
    /// Sets a limit of so many milliseconds, with `Instead` to run instead, and does the rest.
    Within(u64, Vec<Timed>),
    Instead,
    /// Spawns, emits and counts.
    Effects,
    Spawn(Box<Timed>),
    Do(Do),
    UntilCancelled,
    Forever,
    /// Never returns, and is replaced by a task that waits at this gate.
    Overrun(Gate),
    /// Waits without a thread, for ever.
    Pending,
    /// The same for a future that blocks, and so cannot be dropped.
    Blocked,
    /// Starts a process, and leaves its id in this file.
    Launch(std::path::PathBuf),
    Map(TableRef),
    /// Sets a limit that is soon over if its child, which takes longer, should inherit it.
    Line(u32),
}

impl Task for Timed {
    const NAME: &'static str = "timed";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        match self {
            Timed::Within(ms, steps) => {
                cx.limit(Duration::from_millis(ms), &Timed::Instead)?;
                steps.into_iter().try_for_each(|step| step.run(cx))?;
            }
            Timed::Instead => cx.add("instead", 1),
            Timed::Effects => {
                cx.spawn(&Do::Count)?;
                cx.emit(&0)?;
                cx.add("own", 1);
            }
            Timed::Spawn(child) => cx.spawn(&*child)?,
            Timed::Do(step) => step.run(cx)?,
            Timed::UntilCancelled => {
                while !cx.is_cancelled() {
                    std::thread::sleep(Duration::from_millis(1));
                }
            }
            Timed::Forever => loop {
                std::thread::park();
            },
            Timed::Overrun(gate) => {
                cx.limit(Duration::from_millis(50), &Do::Wait(gate))?;
                Timed::Forever.run(cx)?;
            }
            Timed::Pending => cx.after(std::future::pending(), |(), _| Ok(()))?,
            Timed::Blocked => {
                cx.after(async { std::thread::sleep(Duration::MAX) }, |(), _| Ok(()))?
            }
            Timed::Launch(file) => {
                fs::write(file, Command::new("sleep").arg("600").spawn()?.id().to_string())?
            }
            Timed::Map(table) => drop(cx.map(&table)?),
            Timed::Line(0) => std::thread::sleep(Duration::from_millis(2500)),
            Timed::Line(left) => {
                if left == 1 {
                    cx.limit(Duration::from_secs(2), &Timed::Instead)?;
                }
                cx.spawn(&Timed::Line(left - 1))?;
            }
        }
        Ok(())
    }
}

/// The job's counters and how many results it has, as one line.
fn outcome(client: &Client, name: &str, task: Timed) -> String {
    let status = done(&client.submit(name, &task).unwrap());
    format!("{:?} {}", status.counters, status.results)
}

fn rejoinings(client: &Client, pid: u32) -> usize {
    let is_join =
        |kind: &EventKind| matches!(kind, EventKind::Joined { pid: it, .. } if *it == pid);
    client.events(false).filter(|event| is_join(&event.as_ref().unwrap().kind)).count() - 1
}

/// A worker with one slot and little patience, which nothing would start again.
pub fn lone_worker(up: &Up) -> Command {
    let mut command = Command::new(std::env::current_exe().unwrap());
    command.args(["--exact", "tasks::worker_program", "--ignored"]).env("ALLBACK_JOIN", &up.join);
    command.env("ALLBACK_SLOTS", "1").env("ALLBACK_STOP_TIMEOUT", "200ms");
    command
}

const ONLY_INSTEAD: &str = r#"{"instead": 1} 0"#;
const ONLY_OWN: &str = r#"{"own": 1, "tasks": 1} 1"#;

#[test]
fn either_a_run_counts_or_the_task_that_replaces_it() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--workers 1 --banks 1 --slots 1 ALLBACK_STOP_TIMEOUT=1h");
    let client = up.client();
    let run = |name, ms, steps: &[Timed]| outcome(&client, name, Timed::Within(ms, steps.into()));
    assert_eq!(run("in time", 60_000, &[Timed::Effects]), ONLY_OWN);
    assert_eq!(run("late", 50, &[Timed::Effects, Timed::UntilCancelled]), ONLY_INSTEAD);
    assert_eq!(run("erring late", 0, &[Timed::UntilCancelled, Timed::Do(Do::Fail)]), ONLY_INSTEAD);
    let flush =
        [Timed::Effects, Timed::Do(Do::Flush(0)), Timed::Within(0, vec![Timed::UntilCancelled])];
    assert_eq!(run("flushed", 60_000, &flush), r#"{"instead": 1, "tasks": 1} 0"#);
    assert_eq!(outcome(&client, "in a burst", Timed::Line(1000)), "{} 0");

    let gate = Gate::new(&turn, "gate");
    let job =
        client.submit("stuck", &Timed::Within(0, vec![Timed::Do(Do::Wait(gate.clone()))])).unwrap();
    let shows_it = || up.run("status").stdout.contains("were stopped and do not return: 1.");
    eventually("the status shows the slot as taken", shows_it);
    gate.open();
    done(&job);
    eventually("the status shows it no more", || !shows_it());
}

#[test]
fn a_task_that_never_returns_restarts_a_worker_that_has_no_supervisor() {
    let turn = Turn::take();
    let up = Up::new(&turn, "--workers 1 --banks 1");
    let worker = Process::start(lone_worker(&up).env("ALLBACK_DIR", turn.path("worker")));
    let client = up.client();
    let name = || fs::read_to_string(format!("/proc/{}/comm", worker.pid())).unwrap();
    assert_eq!(outcome(&client, "first", Timed::Effects), ONLY_OWN);
    let first_name = name();

    let steps = vec![Timed::Launch(turn.path("pid")), Timed::Effects, Timed::Forever];
    assert_eq!(outcome(&client, "limited", Timed::Within(50, steps)), ONLY_INSTEAD);
    let launched = fs::read_to_string(turn.path("pid")).unwrap().parse().unwrap();
    eventually("what the task started is gone", || is_gone(launched));
    assert_eq!(outcome(&client, "paused", Timed::Within(50, vec![Timed::Blocked])), ONLY_INSTEAD);

    let gate = Gate::new(&turn, "never opened");
    let cancelled = client.submit("cancelled", &Do::Wait(gate.clone())).unwrap();
    gate.first_arrival();
    cancelled.cancel().unwrap();
    assert_eq!(cancelled.wait().unwrap().verdict, Some(Verdict::Cancelled));
    assert_eq!(outcome(&client, "last", Timed::Effects), ONLY_OWN);
    assert!(rejoinings(&client, worker.pid()) >= 3);
    assert_eq!(name(), first_name);
}

#[test]
fn an_abandoned_run_that_waits_for_a_future_frees_its_slot_without_a_restart() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--workers 1 --banks 1 --slots 1 ALLBACK_STOP_TIMEOUT=1h");
    assert_eq!(outcome(&up.client(), "job", Timed::Within(50, vec![Timed::Pending])), ONLY_INSTEAD);
}

#[test]
fn a_worker_runs_and_restarts_inside_an_async_main() {
    let turn = Turn::take();
    let up = Up::new(&turn, "--workers 1 --banks 1");
    let _worker = Process::start(lone_worker(&up).env(crate::tasks::IN_TOKIO, ""));
    assert_eq!(outcome(&up.client(), "job", Timed::Within(50, vec![Timed::Forever])), ONLY_INSTEAD);
}

#[test]
fn a_worker_restarts_though_its_working_folder_is_gone() {
    let turn = Turn::take();
    let (up, folder) = (Up::new(&turn, "--workers 1 --banks 1"), turn.path("release"));
    fs::create_dir(&folder).unwrap();
    let mut worker = Process::start(lone_worker(&up).current_dir(&folder));
    let client = up.client();
    assert_eq!(outcome(&client, "first", Timed::Effects), ONLY_OWN);
    fs::remove_dir(folder).unwrap();
    for name in ["stuck", "stuck again"] {
        let before = rejoinings(&client, worker.pid());
        let job = client.submit(name, &Timed::Within(50, vec![Timed::Forever])).unwrap();
        eventually("it has restarted", || {
            assert!(worker.is_running());
            rejoinings(&client, worker.pid()) > before
        });
        done(&job);
    }
}

#[test]
fn a_worker_that_restarts_while_the_first_bank_is_down_goes_back_to_its_own() {
    let turn = Turn::take();
    let (up, gate) = (Up::new(&turn, "--workers 1 --banks 2"), Gate::new(&turn, "gate"));
    let _worker = Process::start(lone_worker(&up).env("ALLBACK_BANK", "1"));
    let last = Gate::new(&turn, "last");
    let steps = vec![Timed::Do(Do::Wait(gate.clone())), Timed::Overrun(last.clone())];
    let job = up.client().submit("overrun", &Timed::Within(u64::MAX, steps)).unwrap();
    gate.first_arrival();

    let first = up.processes().into_iter().filter(|it| it["role"] == "bank" && it["bank"] == 0);
    let first = Vec::from_iter(first.map(|it| it["pid"].as_u64().unwrap() as u32));
    first.iter().for_each(|&pid| signal(pid, libc::SIGSTOP));
    gate.open();
    within(30, "the next task runs", || !last.arrived().is_empty());
    last.open();
    first.iter().for_each(|&pid| signal(pid, libc::SIGCONT));
    done(&job);
}

#[test]
fn a_task_from_before_a_fence_that_never_returns_restarts_its_worker() {
    let turn = Turn::take();
    let flags = "--workers 1 --banks 1 --slots 1 ALLBACK_DRAIN_TIMEOUT=1s";
    let (up, gate) = (Up::with_test_tasks(&turn, flags), Gate::new(&turn, "gate"));
    let client = up.client();
    let steps = vec![Timed::Launch(turn.path("pid")), Timed::Do(Do::Wait(gate.clone()))];
    let job = client.submit("endless", &Timed::Within(u64::MAX, steps)).unwrap();
    let worker = gate.first_arrival();
    let launched = fs::read_to_string(turn.path("pid")).unwrap().parse().unwrap();
    signal(worker, libc::SIGSTOP);
    eventually("it is fenced", || total(&client, |bank| bank.workers.len() as u64) == 0);
    job.cancel().unwrap();
    job.wait().unwrap();
    signal(worker, libc::SIGCONT);
    eventually("what the task started is gone", || is_gone(launched));
    assert_eq!(outcome(&client, "next", Timed::Effects), ONLY_OWN);
}

#[test]
fn pauses_of_the_process_do_not_use_up_a_limit() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--workers 1 --banks 1 --slots 1");
    let (client, gate) = (up.client(), Gate::new(&turn, "gate"));
    let steps = vec![Timed::Do(Do::Wait(gate.clone())), Timed::Effects];
    let job = client.submit("paused", &Timed::Within(4000, steps)).unwrap();
    let worker = gate.first_arrival();
    // Each is too short for a fence.
    for _ in 0..4 {
        signal(worker, libc::SIGSTOP);
        std::thread::sleep(Duration::from_millis(1100));
        signal(worker, libc::SIGCONT);
        std::thread::sleep(Duration::from_millis(50));
    }
    gate.open();
    assert!(!done(&job).counters.contains_key("instead"));
}

#[test]
fn a_wait_for_a_table_does_not_use_up_a_limit() {
    let turn = Turn::take();
    // The only worker with a disk does not know the task.
    let up = Up::new(&turn, "--workers 1 --banks 1");
    let (client, gate) = (up.client(), Gate::new(&turn, "gate"));
    let _reader =
        Process::start(lone_worker(&up).env("ALLBACK_CACHE_NAME", up.process.pid().to_string()));
    let table = client.put(vec![7; 1 << 20]).unwrap();
    signal(up.pids("worker")[0], libc::SIGSTOP);
    gate.open();
    let steps = vec![Timed::Do(Do::Wait(gate.clone())), Timed::Map(table), Timed::Effects];
    let job = client.submit("reading", &Timed::Within(3000, steps)).unwrap();
    gate.first_arrival();
    assert_eq!(job.wait_timeout(Duration::from_millis(3500)).unwrap().verdict, None);
    signal(up.pids("worker")[0], libc::SIGCONT);
    assert!(!done(&job).counters.contains_key("instead"));
}

/// Stands in for the system's, and is slow in a worker that is told so.
#[unsafe(no_mangle)]
extern "C" fn mlock(start: *const libc::c_void, len: usize) -> i32 {
    static CALLS: AtomicUsize = AtomicUsize::new(0);
    if std::env::var_os("SLOW_SECOND_LOCK").is_some() && CALLS.fetch_add(1, Relaxed) == 1 {
        std::thread::sleep(Duration::from_millis(3500));
    }
    // SAFETY: the call changes no memory.
    unsafe { libc::syscall(libc::SYS_mlock, start, len) as i32 }
}

#[test]
fn reading_in_a_copy_that_is_cached_on_disk_does_not_count_toward_a_limit() {
    let turn = Turn::take();
    let up = Up::new(&turn, "--workers 1 --banks 1");
    let flags = [("ALLBACK_MEMORY_BUDGET", "0"), ("SLOW_SECOND_LOCK", "1")];
    let (reader, client) = (Process::start(lone_worker(&up).envs(flags)), up.client());
    let map = Timed::Map(client.put(vec![1; 1 << 20]).unwrap());
    done(&client.submit("fetch", &map).unwrap());
    eventually("its lock has lapsed", || {
        let status = std::fs::read_to_string(format!("/proc/{}/status", reader.pid())).unwrap();
        status.lines().any(|it| it.split_whitespace().eq(["VmLck:", "0", "kB"]))
    });
    let task = Timed::Within(3000, vec![map, Timed::Effects]);
    assert!(!done(&client.submit("job", &task).unwrap()).counters.contains_key("instead"));
}
