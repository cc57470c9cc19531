//! Tasks that take memory without saying so. None takes over 1 GiB, even if nothing stops it.

use std::collections::BTreeSet;
use std::fs;
use std::hint::black_box;
use std::process::Command;
use std::thread::{self, sleep};
use std::time::Duration;

use allback::{Client, Context, Job, Task, TaskError};
use serde::{Deserialize, Serialize};

use crate::harness::*;
use crate::tasks::{Do, Gate};

const FLAGS: &str = "--workers 1 --banks 1 --slots 4 ALLBACK_TASK_MEMORY=300MiB";

/// Each size is in MiB. No task looks whether it is cancelled.
#[derive(Clone, Serialize, Deserialize)]
pub enum Eat {
    Each(Vec<Eat>),
    Itself(usize),
    OnAnotherThread(usize),
    InAProcess(usize),
    InAProcessOrPanic(usize),
    /// If its child is killed, it leaves as much behind as a large program's backtrace does, whatever the build.
    InAProcessOrLeak(usize),
    OrElseCount(usize),
    OrOnFailureCount(usize),
    AndWait(usize, Gate),
}

impl Task for Eat {
    const NAME: &'static str = "eat";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        match self {
            Eat::Each(children) => children.iter().try_for_each(|child| cx.spawn(child))?,
            Eat::Itself(mib) => drop(eat(mib)),
            Eat::OnAnotherThread(mib) => drop(thread::spawn(move || eat(mib)).join()),
            Eat::InAProcess(mib) => {
                let code = format!("{EAT}\neat({mib})");
                let status = Command::new("python3").args(["-c", &code]).status()?;
                status.success().then_some(()).ok_or("its process has failed")?;
            }
            Eat::InAProcessOrPanic(mib) => Eat::InAProcess(mib).run(cx).unwrap(),
            Eat::InAProcessOrLeak(mib) => Eat::InAProcess(mib)
                .run(cx)
                .inspect_err(|_| std::mem::forget(black_box(vec![1_u8; 150 << 20])))?,
            Eat::OrElseCount(mib) => {
                cx.limit(Duration::MAX, &Do::Count)?;
                eat(mib);
            }
            Eat::OrOnFailureCount(mib) => {
                cx.on_failure(&Do::Count)?;
                eat(mib);
            }
            Eat::AndWait(mib, gate) => {
                let _eaten = eat(mib);
                Do::Wait(gate).run(cx)?;
            }
        }
        Ok(())
    }
}

fn eat(mib: usize) -> Vec<u8> {
    let mut eaten = Vec::with_capacity(mib << 20);
    for taken in 1..=mib {
        black_box(&mut eaten).resize(taken << 20, 1);
        sleep(Duration::from_millis(1));
    }
    sleep(Duration::from_millis(200));
    eaten
}

const EAT: &str = r#"
import json, os, sys, time
def eat(mib):
    eaten = [time.sleep(0.001) or b"x" * (1 << 20) for _ in range(mib)]
    time.sleep(0.2)
"#;

const PROVER: &str = r#"
print("allback 2 each eat", flush=True)
for line in sys.stdin:
    (_, task, name, *_), argument = line.split(), json.loads(line.split(" : ")[1])
    if name == "each":
        print(*(f"{task} spawn eat : {mib}" for mib in argument), sep="\n")
    elif not os.fork():
        eat(argument)
        os._exit(0)
    else:
        assert os.wait()[1] == 0
    print(task, "done", flush=True)
"#;

/// Two jobs, of which the second has a task that fits nowhere. It must cost the first nothing but time.
fn expect_only_the_second_to_fail(client: &Client, fitting: &Job, tasks: u64, hog: &Job) {
    let reason = failure(hog);
    assert!(reason.contains("task `eat`") && reason.contains("MiB of memory"), "{reason}");
    assert!(reason.contains("a worker with 300 MiB"), "{reason}");
    assert_eq!(done(fitting).tally.finished, tasks);
    assert_eq!(total(client, |bank| bank.totals.fenced), 0);
}

#[test]
fn rust_tasks_take_turns_and_only_one_that_fits_nowhere_fails() {
    take_turns(&[Eat::Itself, Eat::OnAnotherThread, Eat::InAProcess]);
}

#[test]
fn so_do_tasks_that_panic_when_their_child_is_killed() {
    take_turns(&[Eat::Itself, Eat::OnAnotherThread, Eat::InAProcessOrPanic]);
}

#[test]
fn so_do_tasks_that_leave_half_of_the_memory_behind_when_their_child_is_killed() {
    take_turns(&[Eat::InAProcessOrLeak]);
}

fn take_turns(ways: &[fn(usize) -> Eat]) {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, FLAGS);
    let client = up.client();
    for (n, eat) in ways.iter().enumerate() {
        let tasks = Eat::Each([200, 40, 200, 200, 40].map(eat).into());
        let fitting = client.submit(&format!("fitting {n}"), &tasks).unwrap();
        let hog = client.submit(&format!("hog {n}"), &eat(1000)).unwrap();
        expect_only_the_second_to_fail(&client, &fitting, 6, &hog);
    }
}

#[test]
fn provers_take_turns_with_their_children_and_only_one_that_fits_nowhere_fails() {
    let (turn, prover) = (Turn::take(), format!("{EAT}{PROVER}"));
    let up = Up::with_program(&turn, FLAGS, &[ALLBACK, "worker", "--", "python3", "-c", &prover]);
    let client = up.client();
    let fitting = client.submit_json("fitting", "each", "[200, 40, 200, 200, 40, 200]").unwrap();
    let hog = client.submit_json("hog", "eat", "1000").unwrap();
    expect_only_the_second_to_fail(&client, &fitting, 7, &hog);
}

#[test]
fn provers_that_have_just_passed_the_limit_together_do_not_stay_there() {
    const PROVER: &str = r#"
import mmap, os, sys, time
print("allback 2 both one", flush=True)
for line in sys.stdin:
    _, n, kind, *_ = line.split()
    if kind == "both":
        print(f"{n} spawn one : 0\n{n} spawn one : 0")
    else:
        print(os.getpid(), file=open(sys.argv[1], "a"), flush=True)
        time.sleep(1)
        with mmap.mmap(-1, 148 << 20, mmap.MAP_PRIVATE | mmap.MAP_POPULATE):
            time.sleep(4)
    print(n, "done", flush=True)
"#;
    let turn = Turn::take();
    let pids = turn.path("pids");
    let worker = [ALLBACK, "worker", "--", "python3", "-c", PROVER, pids.to_str().unwrap()];
    let up = Up::with_program(&turn, FLAGS, &worker);
    let job = up.client().submit_json("job", "both", "0").unwrap();
    let kib_of = |pid: &str| -> Option<u64> {
        let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
        status.split("RssAnon:").nth(1)?.split_whitespace().next()?.parse().ok()
    };
    let mut over = 0;
    while job.wait_timeout(Duration::from_millis(100)).unwrap().verdict.is_none() {
        let pids = fs::read_to_string(&pids).unwrap_or_default();
        let kib: u64 = BTreeSet::from_iter(pids.lines()).into_iter().filter_map(kib_of).sum();
        over += u32::from(kib > 300 << 10);
    }
    done(&job);
    assert!(over < 10, "they were over the limit at {over} looks");
}

#[test]
fn shared_memory_without_a_file_counts_and_so_does_a_process_whose_parent_has_ended() {
    const HIDER: &str = r#"
import mmap, os, sys, time
print("allback 2 shared orphan", flush=True)
if input().split()[2] == "shared":
    memory = mmap.mmap(-1, 400 << 20)
    for _ in range(400):
        memory.write(b"x" * (1 << 20))
elif not os.fork():
    if os.fork():
        os._exit(0)
    memory = b"x" * (400 << 20)
time.sleep(1000)
"#;
    let turn = Turn::take();
    let up = Up::with_program(&turn, FLAGS, &[ALLBACK, "worker", "--", "python3", "-c", HIDER]);
    for way in ["shared", "orphan"] {
        let reason = failure(&up.client().submit_json(way, way, "0").unwrap());
        assert!(reason.contains("a worker with 300 MiB"), "{reason}");
    }
}

#[test]
fn an_excused_error_is_not_taken_for_the_kernels_kill_of_another_process() {
    // A file stands in for the kernel's counters, and the prover has one more kill counted in each run.
    const SHELL: &str = r#"echo allback 2 prove give_up
        while read -r _ id type _; do
            read -r _ kills <"$0"
            if [ $type = give_up ]; then echo "$id done"; continue; fi
            echo "$id limit 3600 give_up : 0"
            if [ $kills = 104 ]; then echo "$id add proved 1"; echo "$id done"; continue; fi
            echo "oom_kill $((kills + 1))" 1<>"$0"
            echo "$id excuse"; echo "$id error : no licence"
        done"#;
    const MOUNT: &str = r#"mount --bind "$0" /proc/vmstat && exec "$@""#;
    let turn = Turn::take();
    let counters = turn.path("vmstat");
    std::fs::write(&counters, "oom_kill 100\n").unwrap();
    let counters = counters.to_str().unwrap();
    let inside = ["unshare", "--map-root-user", "--mount", "sh", "-c", MOUNT, counters];
    if !Command::new(inside[0]).args(&inside[1..]).arg("true").status().is_ok_and(|it| it.success())
    {
        return eprintln!("skipped: this machine gives no namespaces");
    }
    let worker = [&inside[..], &[ALLBACK, "worker", "--", "sh", "-c", SHELL, counters]].concat();
    let up = Up::with_program(&turn, FLAGS, &worker);
    let status = done(&up.client().submit_json("job", "prove", "0").unwrap());
    assert_eq!(status.counters.get("proved"), Some(&1));
}

#[test]
fn a_prover_that_is_killed_behind_a_shell_is_not_charged_but_one_that_only_exits_so_is() {
    const SHELL: &str = r#"echo allback 2 killed exits
        while read -r _ id type _; do
            [ $type = exits ] && exit 137
            for n in $(seq 14); do mkdir "$0$n" 2>/dev/null && kill -KILL $$; done
            echo "$id done"
        done"#;
    for (wrapper, task) in [(r#""$@"; exit $?"#, "killed"), (r#"exec "$@""#, "exits")] {
        let turn = Turn::take();
        let marks = turn.path("killed");
        let prover = ["sh", "-c", wrapper, "-", "sh", "-c", SHELL, marks.to_str().unwrap()];
        let up =
            Up::with_program(&turn, FLAGS, &[&[ALLBACK, "worker", "--"], &prover[..]].concat());
        let job = up.client().submit_json("job", task, "0").unwrap();
        match task {
            "killed" => drop(done(&job)),
            _ => assert!(failure(&job).contains("137")),
        }
    }
}

#[test]
fn a_task_that_its_provers_own_limit_always_kills_is_given_up() {
    const SHELL: &str = r#"echo allback 2 hard
        while read -r _; do while :; do :; done; done"#;
    for (wrapper, status) in [
        (r#"ulimit -t 1; exec "$@""#, "`ulimit -t`"),
        (r#"ulimit -t 1; "$@"; exit $?"#, "`ulimit -t`"),
        // This limit is gone before the worker can look at it.
        (r#"(ulimit -t 1; "$@"); exit $?"#, "137"),
    ] {
        let turn = Turn::take();
        let worker = [ALLBACK, "worker", "--", "sh", "-c", wrapper, "-", "sh", "-c", SHELL];
        let up = Up::with_program(&turn, FLAGS, &worker);
        let job = up.client().submit_json("job", "hard", "0").unwrap();
        assert!(job.wait_timeout(Duration::from_secs(600)).unwrap().verdict.is_some());
        assert!(failure(&job).contains(status), "{}", failure(&job));
    }
}

#[test]
fn no_task_is_replaced_for_the_memory_that_earlier_ones_have_left_in_its_prover() {
    const SHELL: &str = r#"echo allback 2 goals easy give_up
        while read -r _ id type _; do
            case $type in
            goals) for _ in $(seq 20); do echo "$id spawn easy : 0"; done ;;
            easy)
                echo "$id limit inf give_up : 0"
                head -c 20000000 /dev/zero | tail | sleep 600 &
                sleep 0.3; echo "$id add proved 1"; echo "$id emit : $$" ;;
            give_up) echo "$id add given_up 1" ;;
            esac
            echo "$id done"
        done"#;
    let (turn, flags) =
        (Turn::take(), "--workers 1 --banks 1 --slots 1 ALLBACK_PROVER_MEMORY=100MiB");
    let up = Up::with_program(&turn, flags, &[ALLBACK, "worker", "--", "sh", "-c", SHELL]);
    let job = up.client().submit_json("job", "goals", "0").unwrap();
    assert_eq!(format!("{:?}", done(&job).counters), r#"{"proved": 20}"#);
    let provers = BTreeSet::from_iter(job.results::<u32>().map(Result::unwrap));
    assert!(provers.len() > 1, "no prover has met its cap");
}

#[test]
fn a_task_that_finds_its_provers_processor_time_used_up_gets_a_new_one() {
    // `warm` leaves its prover a third of a second, and `easy` needs two thirds.
    const SHELL: &str = r#"echo allback 2 goals warm easy
        used() { read -r stat </proc/$$/stat; set -- $stat; ticks=$((${14} + ${15})); }
        burn_to() { while used; [ $ticks -lt $1 ]; do :; done; }
        while read -r _ id type _; do
            case $type in
            goals) for it in "scope easy : 0" "spawn warm : 0" "spawn warm : 1" end; do echo "$id $it"; done ;;
            warm) burn_to 167 ;;
            easy) echo >>"$0"; echo "$id add proved 1"; used; burn_to $((ticks + 67)) ;;
            esac
            echo "$id done"
        done"#;
    let (turn, wrapper) = (Turn::take(), r#"ulimit -t 2; exec "$@""#);
    let runs = turn.path("runs");
    let worker = [
        ALLBACK,
        "worker",
        "--",
        "sh",
        "-c",
        wrapper,
        "-",
        "sh",
        "-c",
        SHELL,
        runs.to_str().unwrap(),
    ];
    let up = Up::with_program(&turn, "--workers 1 --banks 1 --slots 2", &worker);
    let status = done(&up.client().submit_json("job", "goals", "0").unwrap());
    assert_eq!(status.counters["proved"], 1);
    assert!(std::fs::read_to_string(runs).unwrap().lines().count() <= 2);
}

#[test]
fn a_small_prover_is_not_charged_for_the_buffers_of_its_large_puts() {
    const SHELL: &str = r#"echo allback 2 make
        while read -r _ id _; do
            echo "$id put 200000000" && head -c 200000000 /dev/zero && read -r _
            sleep 0.3; echo "$id done"
        done"#;
    let (turn, flags) = (Turn::take(), "--workers 1 --banks 1 ALLBACK_TASK_MEMORY=64MiB");
    let up = Up::with_program(&turn, flags, &[ALLBACK, "worker", "--", "sh", "-c", SHELL]);
    let client = up.client();
    for name in ["first", "second"] {
        done(&client.submit_json(name, "make", "0").unwrap());
    }
}

/// Such a shell takes a child that is paused for one that has ended.
#[test]
fn a_shell_with_job_control_loses_no_solver_while_memory_is_short() {
    const SHELL: &str = r#"set -m; echo allback 2 all one
        while read -r _ id type _; do
            if [ $type = all ]; then for _ in $(seq 12); do echo "$id spawn one :"; done
            elif python3 -c "$0"; then echo "$id add proved 1"; fi
            echo "$id done"
        done"#;
    const SOLVER: &str = "import time; [(b'a' * (2 << 20), time.sleep(0.01)) for _ in range(60)]";
    let turn = Turn::take();
    let up =
        Up::with_program(&turn, FLAGS, &[ALLBACK, "worker", "--", "bash", "-c", SHELL, SOLVER]);
    assert_eq!(done(&up.client().submit_json("job", "all", "0").unwrap()).counters["proved"], 12);
}

#[test]
fn a_task_that_outgrows_its_worker_is_replaced_if_it_says_how_and_else_goes_to_a_larger() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, FLAGS);
    let client = up.client();
    for (name, task) in
        [("limit", Eat::OrElseCount(1000)), ("failure", Eat::OrOnFailureCount(1000))]
    {
        assert_eq!(done(&client.submit(name, &task).unwrap()).counters["tasks"], 1);
    }
    let mut larger = crate::time_limits::lone_worker(&up);
    let _larger = Process::start(larger.env("ALLBACK_TASK_MEMORY", "600MiB"));
    eventually("it has joined", || total(&client, |bank| bank.workers.len() as u64) == 2);
    done(&client.submit("large", &Eat::Each(vec![Eat::Itself(400); 4])).unwrap());
}

#[test]
fn a_killed_workers_successor_names_the_largest_run_but_an_operators_kills_fail_no_job() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, FLAGS);
    let (client, gate) = (up.client(), Gate::new(&turn, "gate"));
    let job = client.submit("large", &Eat::AndWait(270, gate.clone())).unwrap();
    let mut killed = Vec::new();
    while killed.len() < 5 {
        eventually("it runs again", || gate.arrived().len() > killed.len());
        killed.extend(gate.arrived().into_iter().find(|pid| !killed.contains(pid)));
        signal(killed[killed.len() - 1], libc::SIGKILL);
    }
    let words = "task `eat` at depth 0 was running when its worker was killed";
    eventually("the status names it", || up.run("status large").stdout.contains(words));
    gate.open();
    done(&job);
}

#[test]
fn too_little_task_memory_is_refused() {
    run(&mut allback("worker --join 127.0.0.1:1 --task-memory 8")).assert_error("at least 16MiB");
}
