//! Where the slots' time goes, and what `explain` makes of it.

use std::time::{Duration, Instant};

use allback::status::{BottleneckKind, SlotTime};
use allback::{Client, Context, Job, TableRef, Task, TaskError};
use serde::{Deserialize, Serialize};

use crate::browser::Browser;
use crate::harness::*;
use crate::operators::curl;
use crate::tasks::pattern;

const SLOW_SYNC: &str = r#"
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int fd) { usleep(300000); return syscall(SYS_fsync, fd); }
int fdatasync(int fd) { usleep(300000); return syscall(SYS_fdatasync, fd); }
"#;

/// Jobs that go on until they are cancelled.
#[derive(Clone, Serialize, Deserialize)]
pub enum Slow {
    /// Sleeps for so many milliseconds, and then spawns itself.
    Chain(u64),
    /// Each round has so many of these tasks, and begins when the last one has ended.
    Rounds(u32, Box<Slow>),
    /// The same, and its tasks read a new table.
    HotRounds(u32),
    Sleep(u64),
    Read(TableRef),
    /// Emits a new table, and so waits for its save.
    Save,
    Flush,
    /// Keeps a core busy.
    Spin,
    /// Does nothing but spawn two of itself, down to this depth.
    Tiny(u32),
}

impl Task for Slow {
    const NAME: &'static str = "slow \"<b>\\";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        let round = |cx: &mut Context, width, task: &Slow| {
            cx.scope(&self, |cx| (0..width).try_for_each(|_| cx.spawn(task)))
        };
        match &self {
            &Slow::Chain(ms) => Slow::Sleep(ms).run(cx).and_then(|()| Ok(cx.spawn(&self)?))?,
            Slow::Rounds(width, task) => round(cx, *width, task)?,
            &Slow::HotRounds(width) => {
                let table = cx.put(pattern(8 << 20))?;
                round(cx, width, &Slow::Read(table))?
            }
            &Slow::Sleep(ms) => std::thread::sleep(Duration::from_millis(ms)),
            Slow::Read(table) => cx.map_here(table).map(|_| Slow::Sleep(20))?.run(cx)?,
            Slow::Save => cx.put(pattern(100_000)).and_then(|table| cx.emit(&table))?,
            Slow::Flush => (1..100).try_for_each(|name| cx.flush(name))?,
            Slow::Spin => {
                let began = Instant::now();
                while began.elapsed() < Duration::from_millis(200) {}
            }
            Slow::Tiny(0) => {}
            Slow::Tiny(depth) => (0..2).try_for_each(|_| cx.spawn(&Slow::Tiny(depth - 1)))?,
        }
        Ok(())
    }
}

pub fn many(task: Slow) -> Slow {
    Slow::Rounds(5000, task.into())
}

/// A cluster whose workers are started by way of this command.
pub fn up_with(turn: &Turn, flags: &str, launcher: &[&str]) -> Up {
    let this = std::env::current_exe().unwrap();
    let worker = [this.to_str().unwrap(), "--exact", "tasks::worker_program", "--ignored"];
    Up::with_program(turn, flags, &[launcher, &worker].concat())
}

pub fn up_with_slow_disks(turn: &Turn, flags: &str) -> Up {
    let preload = format!("LD_PRELOAD={}", preloadable(turn, SLOW_SYNC).display());
    up_with(turn, flags, &["env", &preload])
}

/// What is said of a job once it has been measured for so long. It is asked only once.
fn judged(client: &Client, job: &Job, seconds: f64) -> (BottleneckKind, String, SlotTime) {
    let time = || job.status().unwrap().slots;
    eventually("it is measured", || time().is_some_and(|it| it.measured_seconds >= seconds));
    let bottleneck = client.explain(job.id()).unwrap().bottleneck.unwrap();
    (bottleneck.kind, bottleneck.sentence, *time().unwrap())
}

#[track_caller]
fn expect(client: &Client, task: &Slow, kind: BottleneckKind) -> (String, SlotTime) {
    let job = client.submit(&client.fresh_name("slow").unwrap(), task).unwrap();
    let (found, sentence, time) = judged(client, &job, 13.0);
    assert_eq!(found, kind, "{sentence} {time:?}");
    job.cancel().unwrap();
    assert!(client.explain(job.wait().unwrap().id).unwrap().bottleneck.is_none());
    (sentence, time)
}

#[test]
fn a_chain_a_narrow_job_and_a_wide_one_are_told_apart() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 2 --workers 4 --slots 3");
    let client = up.client();
    let (sentence, time) = expect(&client, &Slow::Chain(100), BottleneckKind::Serial);
    assert!(sentence.contains("chain") && (time.now.idle - 11.0).abs() < 0.3, "{time:?}");
    expect(&client, &Slow::Rounds(3, Slow::Sleep(300).into()), BottleneckKind::Narrow);
    let (_, time) = expect(&client, &many(Slow::Sleep(100)), BottleneckKind::Slots);
    assert!(time.now.own() > 11.0 && (3000..5000).contains(&time.ready_tasks), "{time:?}");
    assert!((time.seconds.all() / time.measured_seconds - 12.0).abs() < 0.1, "{time:?}");
    expect(&client, &many(Slow::Flush), BottleneckKind::Banks);
}

#[test]
fn slow_disks_show_as_saving_and_as_the_table_that_readers_wait_for() {
    let turn = Turn::take();
    let up = up_with_slow_disks(&turn, "--banks 2 --workers 4 --slots 3");
    let client = up.client();
    expect(&client, &many(Slow::Save), BottleneckKind::Saving);
    let (sentence, time) = expect(&client, &Slow::HotRounds(48), BottleneckKind::Tables);
    assert!(sentence.contains("for table ") && time.table_slots > 0.0, "{sentence}");
}

#[test]
fn more_slots_than_cores_show_for_long_tasks_and_for_tiny_ones() {
    let turn = Turn::take();
    // SAFETY: it takes no arguments.
    let core = unsafe { libc::sched_getcpu() }.to_string();
    let up = up_with(&turn, "--banks 1 --workers 1 --slots 6", &["taskset", "-c", &core]);
    expect(&up.client(), &many(Slow::Spin), BottleneckKind::Cores);
    expect(&up.client(), &Slow::Tiny(60), BottleneckKind::Cores);
}

#[test]
fn a_prover_that_computes_in_a_child_shows_its_waits_for_a_core() {
    let turn = Turn::take();
    let prover = r#"
        echo allback 2 spin
        read -r _ n _ _ _ is_first
        if [ "$is_first" = true ]; then
            for _ in 1 2 3 4 5 6; do echo "$n spawn spin : false"; done
            echo "$n done"
            read -r _
        fi
        sh -c 'while :; do :; done'
        exit 1"#;
    // SAFETY: it takes no arguments.
    let core = unsafe { libc::sched_getcpu() }.to_string();
    let worker = ["taskset", "-c", &core, ALLBACK, "worker", "--", "sh", "-c", prover];
    let up = Up::with_program(&turn, "--banks 1 --workers 1 --slots 6", &worker);
    let client = up.client();
    let job = client.submit_json("spin", "spin", "true").unwrap();
    let (kind, sentence, _) = judged(&client, &job, 13.0);
    assert_eq!(kind, BottleneckKind::Cores, "{sentence}");
}

#[test]
fn a_missing_worker_and_another_job_are_named_everywhere_and_after_a_leader_has_died() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 2 --workers 4 --slots 3");
    let client = up.client();
    client.submit_json("lost", "unknown", "null").unwrap();
    eventually("no worker knows it", || {
        up.run("explain lost").stdout.starts_with("It waits for an operator: 1 task of type")
    });
    let name = "<img src=x>\"\n";
    let job = client.submit("small", &many(Slow::Sleep(100))).unwrap();
    let heavy = client.with_job_options(allback::JobOptions::new().weight("3".parse().unwrap()));
    let rival = heavy.submit(name, &many(Slow::Sleep(100))).unwrap();
    let (kind, sentence, time) = judged(&client, &job, 13.0);
    assert!(kind == BottleneckKind::OtherJobs && sentence.contains(name), "{sentence}");
    assert!(time.other_job == Some(rival.id()) && time.now.other_jobs > 7.0, "{time:?}");
    let text = up.run("explain small").stdout;
    assert!(text.lines().next().unwrap().ends_with("\"\\n` has the most."), "{text}");
    assert_eq!(up.run("explain small --json").json()["bottleneck"]["kind"], "other_jobs");
    assert!(up.run("status small").stdout.contains(" in other jobs"));
    let json = up.run("status small --json").json();
    assert_eq!(json["slots"]["other_job"], rival.id().to_string());

    let browser = Browser::open(&turn, &format!("{}#{}", up.status_page(), job.id()));
    browser.expect(".bottleneck", "<img src=x>");
    browser.expect("#slots", "other jobs");
    assert_eq!(browser.eval("all('#figures img').length"), 0);
    let metrics = curl(&format!("{}metrics", up.status_page()));
    assert!(metrics.contains(r#"allback_job_slots{name="<img src=x>\"\n",use="computing"}"#));

    for bank in 0..2 {
        up.kill_worker_and_leader(&client, bank, bank);
    }
    let (kind, _, time) = judged(&client, &job, 20.0);
    assert!(kind == BottleneckKind::OtherJobs && (time.now.all() - 12.0).abs() < 0.1, "{time:?}");
    job.cancel().unwrap();
    let ended = job.wait().unwrap().slots.unwrap();
    assert!(ended.now.all() == 0.0 && ended.seconds.own() > 10.0, "{ended:?}");
}
