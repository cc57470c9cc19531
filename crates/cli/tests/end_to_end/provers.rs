//! `allback worker -- COMMAND`.

use std::fs;
use std::process::Command;
use std::time::Duration;

use allback::{Client, Context, DynamicTask, Job, TableRef, Task, TaskError, Verdict};
use serde::{Deserialize, Serialize};

use crate::harness::*;

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");
const AWKWARD: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/end_to_end/awkward_prover.sh");

fn up(turn: &Turn, flags: &str, prover: &[&str]) -> Up {
    Up::with_program(turn, flags, &[&[ALLBACK, "worker", "--"], prover].concat())
}

fn awkward(turn: &Turn) -> (Up, Client) {
    let notes = turn.path("");
    let up = up(turn, "--workers 1 --banks 1 --slots 1", &["sh", AWKWARD, notes.to_str().unwrap()]);
    let client = up.client();
    (up, client)
}

fn submit(client: &Client, task: &str, json: &str) -> Job {
    client.submit_json(&format!("{task}-{}", fastrand::u64(..)), task, json).unwrap()
}

fn prover_pid(client: &Client) -> u32 {
    submit(client, "pid", "0").results().next().unwrap().unwrap()
}

/// The prover that hangs, and its child.
fn hanging(turn: &Turn) -> Vec<u32> {
    eventually("the prover hangs", || turn.path("hanging").exists());
    let pids = fs::read_to_string(turn.path("hanging")).unwrap();
    pids.split_whitespace().map(|pid| pid.parse().unwrap()).collect()
}

#[test]
fn the_words_of_a_fixed_limit_in_a_tasks_arguments_or_log_do_not_cut_its_tries_short() {
    let turn = Turn::take();
    let words = allback::Error::Oversized(2 << 20).to_string();
    let prover = format!(
        r#"echo allback 2 errs exits
        while read -r _ n type _; do
            tries={}/$type; echo >>$tries
            if [ $(wc -l <$tries) -gt 2 ]; then echo "$n done"
            elif [ $type = errs ]; then echo "$n error : the service is down"
            else echo "$n add tries 1"; echo "handled: {words}" >&2; exit 1
            fi
        done"#,
        turn.path("").display()
    );
    let up = up(&turn, "--workers 1 --banks 1 --slots 1", &["sh", "-c", &prover]);
    let client = up.client();
    let jobs = [submit(&client, "errs", &format!("{words:?}")), submit(&client, "exits", "0")];
    assert_eq!(jobs.map(|it| it.wait().unwrap().verdict), [const { Some(Verdict::Done) }; 2]);
}

/// Has a prover's `relay` read a result with two tables.
#[derive(Serialize, Deserialize)]
pub struct Relay(bool);

impl Task for Relay {
    const NAME: &'static str = "relay_in_rust";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        if self.0 {
            let then = DynamicTask { name: "relay".into(), ..DynamicTask::default() };
            return Ok(cx.scope(&then, |cx| cx.spawn(&Relay(false)))?);
        }
        let result = (cx.put("trace")?, 7, [cx.put("proof")?]);
        Ok(cx.emit(&result)?)
    }
}

#[test]
fn a_prover_gets_the_tables_of_a_rust_result() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--workers 1 --banks 1");
    let relay = r#"echo allback 2 relay
        while read -r _ n _; do
            echo "$n results"; read -r _; read -r _ first count _ it
            echo "$n emit tables=$((first + 1)) : $count"; echo "$n done"
        done"#;
    let _prover = Process::start(up.command("worker --slots 1").args(["--", "sh", "-c", relay]));
    #[derive(Serialize, Deserialize)]
    struct Relayed {
        value: u32,
        tables: Vec<TableRef>,
    }
    let client = up.client();
    let Relayed { value, tables } = &client.run(&Relay(true)).unwrap().results[0];
    assert_eq!((*value, &*client.map(&tables[0]).unwrap()), (2, &b"proof"[..]));
}

#[test]
fn a_prover_gets_an_indented_file_of_any_length_on_one_line() {
    let turn = Turn::take();
    let echo = r#"echo allback 2 echo; while read -r _ n _ _ _ it; do echo "$n emit : $it"; echo "$n done"; done"#;
    let up = up(&turn, "--workers 1 --banks 1 --slots 1", &["sh", "-c", echo]);
    let goal = serde_json::json!({ "lemmas": Vec::from_iter(0..30_000) });
    fs::write(turn.path("goal.json"), format!("\u{feff}{goal:#}\n").replace('\n', "\r\n")).unwrap();
    let submit = format!("submit file echo @{}", turn.path("goal.json").display());
    assert_eq!(up.run(&submit).code, Some(0));
    let job = up.client().job("file").unwrap();
    assert_eq!(job.results::<serde_json::Value>().next().unwrap().unwrap(), goal);
    fs::write(turn.path("goal.json"), "[1,\n]").unwrap();
    let refused = up.run(&submit).stderr;
    assert!(refused.contains("not JSON") && refused.contains("line 2"), "{refused}");
}

#[test]
fn the_c_example_counts_queens_while_workers_are_killed() {
    let turn = Turn::take();
    let (source, queens) = (format!("{ROOT}/examples/prover/queens.c"), turn.path("queens"));
    let mut cc = Command::new("cc");
    assert!(
        cc.args(["-O2", "-Wall", "-Werror", &source, "-o"])
            .arg(&queens)
            .status()
            .unwrap()
            .success()
    );
    let up = up(&turn, "--workers 3 --banks 1 --slots 1", &[queens.to_str().unwrap()]);
    let client = up.client();
    assert_eq!(done(&submit(&client, "board", "8")).counters["solutions"], 92);
    assert!(failure(&submit(&client, "board", "99")).contains("1 to 20 rows, not 99"));

    let limit = time_for_15_queens(|| submit(&client, "board", "14"));
    let job = submit(&client, "board", "15");
    eventually("the search is under way", || job.status().unwrap().tally.finished > 1000);
    up.pids("worker").iter().take(2).for_each(|&pid| signal(pid, libc::SIGKILL));
    let status = done_without_a_stall(&job, limit);
    assert_eq!(status.counters["solutions"], 2_279_184);
    assert!(status.tally.requeued > 0, "the kills came too late");
    up.expect_no_tables(&client);
}

#[test]
fn a_goal_that_is_spawned_again_and_again_runs_once() {
    let turn = Turn::take();
    let (_up, client) = awkward(&turn);
    assert_eq!(done(&submit(&client, "ring", "0")).counters["visits"], 1 + 20);
}

#[test]
fn the_sample_in_the_docs_works_also_under_count() {
    let turn = Turn::take();
    let docs = fs::read_to_string(format!("{ROOT}/docs/provers.md")).unwrap();
    let sample = docs.split("```").find_map(|block| block.strip_prefix("sh\n")).unwrap();
    let up = up(&turn, "--workers 1 --banks 1 --slots 1", &["sh", "-c", sample]);
    let _more = Process::start(up.command("worker --count 2").args(["--", "sh", "-c", sample]));
    let client = up.client();
    eventually("three workers have joined", || total(&client, |b| b.workers.len() as u64) == 3);
    assert_eq!(done(&submit(&client, "sum", "[1, 100]")).counters["total"], 5050);
}

#[test]
fn a_crash_is_charged_to_its_task_and_the_worker_carries_on() {
    let turn = Turn::take();
    let (up, client) = awkward(&turn);
    let workers = up.pids("worker");

    let (crash, bystander) = (submit(&client, "crash", "0"), submit(&client, "pid", "0"));
    let reason = failure(&crash);
    for words in ["task `crash`", "SIGSEGV", "about to crash"] {
        assert!(reason.contains(words), "{reason}");
    }
    assert!(crash.status().unwrap().counters.is_empty());
    assert_eq!(done(&bystander).tally.requeued, 0);

    let status = done(&submit(&client, "crash-once", "0"));
    assert_eq!((status.counters["runs"], status.tally.requeued), (1, 1));
    assert_eq!(done(&submit(&client, "flush", "0")).results, 1);

    for (task, json, words) in [
        ("chatter", "0", "\"c solving\", but that is no message"),
        ("tally", "1025", "over the limit of 1,024 counters"),
        ("nest", "101", "over the limit of 100 scopes"),
        ("unended", "0", "a scope lacks its `end`"),
        ("stray", "0", "no table 0"),
        ("orphan", "0", "exit status: 7"),
    ] {
        let reason = failure(&submit(&client, task, json));
        assert!(reason.contains(words), "{reason}");
    }
    let lines = DynamicTask { name: "put".into(), arguments: b"[\n]".into(), ..Default::default() };
    assert!(failure(&client.submit("lines", &lines).unwrap()).contains("must be one line"));
    for (task, name, others) in
        [("stranger", "stranger", 0), ("spawn-stranger", "stranger", 0), ("spawn-older", "pid", 1)]
    {
        let waiting = crate::shapes::unmatched(&client, &submit(&client, task, "0"));
        assert_eq!((waiting.name.as_deref(), waiting.others.len()), (Some(name), others));
    }
    assert_eq!(up.pids("worker"), workers);
    assert_eq!(total(&client, |bank| bank.totals.fenced), 0);
}

#[test]
fn a_prover_that_was_replaced_on_disk_gets_no_task_of_its_old_version() {
    let turn = Turn::take();
    let (_up, client) = awkward(&turn);
    let waiting = crate::shapes::unmatched(&client, &submit(&client, "upgrade", "0"));
    assert_eq!((waiting.name.as_deref(), waiting.others.len()), (Some("pid"), 1));
}

#[test]
fn no_task_is_charged_for_a_prover_that_is_killed() {
    let turn = Turn::take();
    let (_up, client) = awkward(&turn);
    done(&submit(&client, "killed", "0"));
}

#[test]
fn no_task_is_charged_for_an_error_that_its_prover_excuses() {
    let turn = Turn::take();
    let (_up, client) = awkward(&turn);
    done(&submit(&client, "unlucky", "0"));
    assert!(turn.path("unlucky5").exists());
}

#[test]
fn a_prover_that_is_always_killed_is_tried_ever_less_often_and_named() {
    let turn = Turn::take();
    let (up, client) = awkward(&turn);
    let job = submit(&client, "doomed", "0");
    let kills = || fs::read(turn.path("kills")).map_or(0, |marks| marks.len());
    let names_it = |text: &str| text.contains("task `doomed`") && text.contains("SIGKILL");
    for command in ["status".into(), format!("explain {}", job.name())] {
        within(30, &format!("`{command}` names the task"), || names_it(&up.run(&command).stdout));
    }
    eventually("it has been killed often", || kills() >= 8);
    let before = kills();
    // The one slot is free while the task rests.
    done(&submit(&client, "pid", "0"));
    std::thread::sleep(Duration::from_secs(3));
    assert!(kills() - before <= 5, "it was tried {} more times", kills() - before);

    fs::write(turn.path("spared"), "").unwrap();
    done(&job);
    assert_eq!(client.status().unwrap().waits, []);
}

#[test]
fn an_error_keeps_the_prover() {
    let turn = Turn::take();
    let (_up, client) = awkward(&turn);
    let pid = prover_pid(&client);
    assert!(
        failure(&submit(&client, "err", "42")).contains("task `err` at depth 0: no proof of 42")
    );
    assert_eq!(prover_pid(&client), pid);
}

#[test]
fn a_line_after_the_end_of_a_task_counts_for_no_other() {
    let turn = Turn::take();
    let (_up, client) = awkward(&turn);
    for seconds in ["0", "0.05"] {
        let reason = failure(&submit(&client, "finally", seconds));
        assert!(reason.contains("the solver failed"), "{reason}");
    }
    let pid = prover_pid(&client);
    for _ in 0..2 {
        assert!(done(&submit(&client, "afterthought", "0")).counters.is_empty());
    }
    assert_eq!(prover_pid(&client), pid);

    // This one speaks only after its task has counted.
    let job = submit(&client, "dawdle", "0");
    eventually("the first task has counted", || job.status().unwrap().tally.finished == 1);
    fs::write(turn.path("go"), "").unwrap();
    let status = done(&job);
    assert_eq!((status.counters.len(), status.results, status.tally.requeued), (0, 1, 0));
}

#[test]
fn a_line_after_an_error_counts_for_no_other_task_though_a_filter_reads_ahead() {
    let turn = Turn::take();
    let filtered = format!("cat | sh '{AWKWARD}' '{}'", turn.path("").display());
    let up = up(&turn, "--workers 1 --banks 1 --slots 1", &["sh", "-c", &filtered]);
    assert_eq!(done(&submit(&up.client(), "pair", "0")).counters.get("steps"), Some(&2));
}

#[test]
fn a_result_arrives_as_it_was_said_or_is_refused() {
    let turn = Turn::take();
    let (_up, client) = awkward(&turn);
    assert!(failure(&submit(&client, "models", "0")).contains("must fit in 64 bits"));
    let gathered = submit(&client, "envelope", "0").results_json().next().unwrap().unwrap();
    assert_eq!(gathered, serde_json::json!(["done", {"value": 1, "tables": []}]));
}

#[test]
fn no_task_is_charged_for_a_prover_that_ends_between_tasks_or_cannot_start() {
    let turn = Turn::take();
    let (_up, client) = awkward(&turn);
    let tally = done(&submit(&client, "leave", "50")).tally;
    assert_eq!((tally.finished, tally.requeued), (51, 0));

    fs::write(turn.path("broken"), "").unwrap();
    let job = submit(&client, "pid", "0");
    assert_eq!(job.wait_timeout(Duration::from_secs(2)).unwrap().verdict, None);
    fs::remove_file(turn.path("broken")).unwrap();
    done(&job);
}

#[derive(serde::Serialize, serde::Deserialize)]
struct WithTables {
    value: String,
    tables: Vec<TableRef>,
}

#[test]
fn large_tables_are_put_without_passing_through_memory() {
    let turn = Turn::take();
    let (_up, client) = awkward(&turn);
    let job = submit(&client, "put-large", "0");
    let WithTables { value: peak_kb, tables } = job.results().next().unwrap().unwrap();
    assert!(peak_kb.parse::<u64>().unwrap() < 150_000, "the worker grew to {peak_kb} kB");
    for (table, len) in tables.iter().zip([300_000_000, 200_000_000]) {
        assert!(*client.map(table).unwrap() == vec![0; len]);
    }
}

#[test]
fn tables_are_files_that_cannot_be_changed() {
    let turn = Turn::take();
    let (up, client) = awkward(&turn);
    let job = submit(&client, "put", "0");
    let WithTables { value, tables } = job.results().next().unwrap().unwrap();
    assert_eq!((&*value, &*client.map(&tables[0]).unwrap()), ("1 5 hello", &b"hello"[..]));
    done(&job);
    job.delete().unwrap();
    drop(tables);
    up.expect_no_tables(&client);
}

#[test]
fn a_prover_reads_part_of_a_table() {
    let turn = Turn::take();
    let (_up, client) = awkward(&turn);
    let text: String = submit(&client, "excerpt", "262141").results().next().unwrap().unwrap();
    assert_eq!(text, "7 a lemma");
    let reason = failure(&client.submit_json("past the end", "excerpt", "599994").unwrap());
    assert!(reason.contains("599994..600001"), "{reason}");
}

#[test]
fn scopes_nest_and_one_can_be_cancelled_alone() {
    let turn = Turn::take();
    let notes = turn.path("");
    let up =
        up(&turn, "--workers 1 --banks 1 --slots 3", &["sh", AWKWARD, notes.to_str().unwrap()]);
    let client = up.client();
    let job = submit(&client, "either", "0");
    done(&job);
    let outer: Vec<serde_json::Value> = job.results().next().unwrap().unwrap();
    assert_eq!((outer.len(), &outer[0]), (3, &"done".into()), "{outer:?}");
    assert!(outer.contains(&serde_json::json!(["cancelled", "qed"])), "{outer:?}");
    up.expect_no_tables(&client);
}

#[test]
fn goals_are_shared_and_a_ring_of_them_is_told() {
    let turn = Turn::take();
    let (_up, client) = awkward(&turn);
    for (way_out, told) in [("4", "1 0 final"), ("7", "0 0 provisional")] {
        let job = submit(&client, "ask", way_out);
        assert!(done(&job).counters.values().all(|&expansions| expansions == 1));
        assert_eq!(job.results::<String>().next().unwrap().unwrap(), told);
    }
}

#[test]
fn a_cancel_kills_the_prover_and_its_children() {
    let turn = Turn::take();
    let (_up, client) = awkward(&turn);
    let job = submit(&client, "hang", "0");
    let pids = hanging(&turn);
    job.cancel().unwrap();
    assert_eq!(job.wait().unwrap().verdict, Some(Verdict::Cancelled));
    within(5, "they are gone", || pids.iter().copied().all(is_gone));
    assert_ne!(prover_pid(&client), pids[0]);
}

#[test]
fn a_killed_worker_takes_its_prover_along() {
    let turn = Turn::take();
    let (up, client) = awkward(&turn);
    let job = submit(&client, "hang", "0");
    let pids = hanging(&turn);
    // Or the rerun would hang too.
    fs::write(turn.path("broken"), "").unwrap();
    signal(up.pids("worker")[0], libc::SIGKILL);
    within(5, "the prover and its child are gone", || pids.iter().copied().all(is_gone));
    assert_eq!(job.status().unwrap().verdict, None);
}

#[test]
fn a_program_that_is_no_prover_is_refused() {
    run(&mut allback("worker --join 127.0.0.1:1 -- no-such-prover")).assert_error("cannot start");
    run(&mut allback("worker --join 127.0.0.1:1 -- echo hello")).assert_error("`allback 2`");
    run(&mut allback("worker --join 127.0.0.1:1 -- echo allback 1 goal"))
        .assert_error("To upgrade");
}

#[test]
fn a_prover_over_its_time_or_memory_is_replaced_and_so_is_its_task() {
    let (turn, flags) =
        (Turn::take(), "--workers 1 --banks 1 --slots 1 ALLBACK_PROVER_MEMORY=100MiB");
    let up = up(&turn, flags, &["sh", AWKWARD, turn.path("").to_str().unwrap()]);
    let client = up.client();
    let mut prover = prover_pid(&client);
    for task in ["slow", "greedy"] {
        let job = submit(&client, task, "1");
        let status = done(&job);
        assert!(status.counters.is_empty() && status.results == 1, "{status:?}");
        let replaced = std::mem::replace(&mut prover, job.results().next().unwrap().unwrap());
        assert!(is_gone(replaced) && !is_gone(prover));
    }
    let reason = failure(&submit(&client, "greedy", "0"));
    assert!(reason.contains("over the limit of 100 MiB of memory"), "{reason}");
}

#[test]
fn a_prover_offers_to_bounds_and_reads_them() {
    let turn = Turn::take();
    let (_up, client) = awkward(&turn);
    let job = submit(&client, "haggle", "0");
    assert_eq!(format!("{:?}", done(&job).bounds), r#"{"price": Int(-3), "worth": Float(2.5)}"#);
    assert_eq!(job.results::<String>().next().unwrap().unwrap(), "none");
    assert_eq!(job.best_json("price").unwrap().unwrap().result, "cheap");
    assert_eq!(job.best_json("worth").unwrap().unwrap().result["value"], 1);
}

/// Its first task puts a table, and keeps it mapped. Each counts whether that is `wrong`, and emits its file.
const KEEPER: &str = r#"
import mmap, os, sys
ask = lambda words: (print(id, words, flush=True), sys.stdin.readline().split())[1]
print("allback 2 read", flush=True)
file = None
while line := sys.stdin.readline():
    id = line.split()[1]
    if not file:
        print(f"{id} put 2000000", "x" * 2000000, sep="\n", end="", flush=True)
        file = os.open(ask(f"map {sys.stdin.readline().split()[1]}")[3], os.O_RDONLY)
        kept = mmap.mmap(file, 0, prot=mmap.PROT_READ)
    print(f"{id} add wrong {int(kept[0] != ord('x'))}")
    print(f'{id} emit : "/proc/{os.getpid()}/fd/{file}"', f"{id} done", sep="\n", flush=True)
"#;

#[test]
fn a_mapping_that_a_prover_has_kept_and_that_is_then_changed_misleads_no_later_run() {
    change_what_is_kept_by(KEEPER);
}

fn change_what_is_kept_by(prover: &str) {
    let turn = Turn::take();
    let flags = "--workers 1 --banks 1 --slots 1 --memory-budget 0";
    let up = up(&turn, flags, &["python3", "-c", prover]);
    let client = up.client();
    let path: String = submit(&client, "read", "0").results().next().unwrap().unwrap();
    fs::set_permissions(&path, std::os::unix::fs::PermissionsExt::from_mode(0o600)).unwrap();
    // This waits until the worker has let go of the file.
    let file = fs::File::options().write(true).open(path).unwrap();
    std::os::unix::fs::FileExt::write_all_at(&file, b"y", 0).unwrap();
    assert_eq!(done(&submit(&client, "read", "0")).counters["wrong"], 0);
}

/// The same, but the mapping is in a child that a second thread has started.
const KEEPER_BY_THREAD: &str = r#"
import subprocess, sys
from concurrent.futures import ThreadPoolExecutor
SOLVER = """
import mmap, os, sys
kept = mmap.mmap(file := os.open(sys.argv[1], os.O_RDONLY), 0, prot=mmap.PROT_READ)
for _ in sys.stdin: print(int(kept[0] != ord("x")), f"/proc/{os.getpid()}/fd/{file}", flush=True)
"""
print("allback 2 read", flush=True)
pool, solver = ThreadPoolExecutor(1), None
for line in sys.stdin:
    id = line.split()[1]
    if not solver:
        print(f"{id} put 2000000", "x" * 2000000, sep="\n", end="", flush=True)
        print(f"{id} map {sys.stdin.readline().split()[1]}", flush=True)
        words = [sys.executable, "-c", SOLVER, sys.stdin.readline().split()[3]]
        solver = pool.submit(subprocess.Popen, words, stdin=-1, stdout=-1, text=True).result()
    print(file=solver.stdin, flush=True)
    wrong, path = solver.stdout.readline().split()
    print(f"{id} add wrong {wrong}", f'{id} emit : "{path}"', f"{id} done", sep="\n", flush=True)
"#;

#[test]
fn a_changed_mapping_in_the_child_of_a_provers_second_thread_misleads_no_later_run() {
    change_what_is_kept_by(KEEPER_BY_THREAD);
}

/// It says `done` twice for its first task, the second time once it is told to. `$1` is a folder for its notes.
const STUTTERER: &str = r#"
echo allback 2 root leaf pid
while read -r _ id type _; do
    case $type in
    root) echo "$id spawn leaf :" && echo $id done && until [ -e "$1/go" ]; do sleep 0.05; done ;;
    leaf) sleep 0.2 && echo "$id add leaves 1" ;;
    pid) echo "$id emit : $$" ;;
    esac
    echo $id done
done
"#;

#[test]
fn a_line_after_done_counts_for_no_other_task_though_a_filter_reads_ahead() {
    let turn = Turn::take();
    for (n, pipeline) in ["cat | PROVER", "sed -u '' | cat | PROVER | cat"].iter().enumerate() {
        let notes = turn.path(&format!("notes{n}"));
        fs::create_dir(&notes).unwrap();
        let command = pipeline.replace("PROVER", r#"sh -c "$0" - "$1""#);
        let words = ["sh", "-c", &command, STUTTERER, notes.to_str().unwrap()];
        let up = up(&turn, "--workers 1 --banks 1 --slots 1", &words);
        let client = up.client();
        assert_eq!(prover_pid(&client), prover_pid(&client), "a sound prover is kept");
        let job = submit(&client, "root", "0");
        eventually("the first task has counted", || job.status().unwrap().tally.finished > 0);
        fs::write(notes.join("go"), "").unwrap();
        assert_eq!(done(&job).counters.get("leaves"), Some(&1), "{pipeline}");
    }
}

/// From outside, its wait before the stray line looks just like its wait for a task.
const POLLER: &str = r#"
import select, sys
print("allback 2 root leaf", flush=True)
while select.select([0], [], []) and (line := sys.stdin.readline()):
    id = line.split()[1]
    if "root" in line:
        print(f"{id} spawn leaf :", f"{id} done", sep="\n", flush=True)
        select.select([], [], [], 2)
    else:
        select.select([], [], [], 0.2)
        print(id, "add leaves 1")
    print(id, "done", flush=True)
"#;

#[test]
fn a_late_line_of_an_event_loop_behind_a_filter_counts_for_no_other_task() {
    let turn = Turn::take();
    let words = ["sh", "-c", r#"cat | python3 -c "$0""#, POLLER];
    let up = up(&turn, "--workers 1 --banks 1 --slots 1", &words);
    assert_eq!(done(&submit(&up.client(), "root", "0")).counters.get("leaves"), Some(&1));
}

/// Its argument says how it reads, and what else it has. A `root` is followed by a stray `done`.
const MANIFOLD: &str = r#"
import os, queue, signal, subprocess, sys, threading, time
how, lines = sys.argv[1], queue.Queue()
start = lambda work: threading.Thread(target=work, daemon=True).start()
say = lambda id, *lines: os.write(1, "".join(f"{id} {it}\n" for it in lines).encode())
def stray():
    while not os.path.exists(how): time.sleep(0.01)
    say(root, "done")
    os.remove(how)
if "thread" in how: start(lambda: [*map(lines.put, sys.stdin)])
if "ticker" in how: start(lambda: time.sleep(600))
if "alarm" in how: signal.signal(signal.SIGALRM, lambda *_: os.path.exists(how) and (signal.alarm(0), stray()))
if "solver" in how: solver = subprocess.Popen(["sleep", "600"], stdin=-1, stdout=-1)
os.chdir(sys.argv[2])
print("allback 2 root leaf pid", flush=True)
while line := lines.get() if "thread" in how else sys.stdin.readline():
    id = line.split()[1]
    if "pid" in line: say(id, f"emit : {os.getpid()}", "done")
    elif "leaf" in line:
        open(how, "w").close()
        while how != "thread" and os.path.exists(how): time.sleep(0.01)
        say(id, "add leaves 1", "done")
    else:
        say(root := id, "spawn leaf :", "done")
        if "timer" in how: start(stray)
        elif "alarm" in how: signal.setitimer(signal.ITIMER_REAL, 0.05, 0.05)
        elif "child" in how: os.fork() or (stray(), os._exit(0))
        else:
            while lines.empty(): time.sleep(0.01)
            say(root, "done")
"#;

fn manifold(turn: &Turn, how: &str) -> Up {
    let notes = turn.path("");
    let words = ["python3", "-c", MANIFOLD, how, notes.to_str().unwrap()];
    up(turn, "--workers 1 --banks 1 --slots 1", &words)
}

#[test]
fn a_late_line_counts_for_no_other_task_whatever_reads_ahead() {
    for how in ["thread", "timer", "child", "alarm"] {
        let turn = Turn::take();
        let up = manifold(&turn, how);
        let status = done(&submit(&up.client(), "root", "0"));
        assert_eq!(status.counters.get("leaves"), Some(&1), "{how}");
    }
}

#[test]
fn a_prover_is_kept_whatever_else_it_runs() {
    for how in ["thread-solver", "ticker", "alarm"] {
        let turn = Turn::take();
        let up = manifold(&turn, how);
        let client = up.client();
        assert_eq!(prover_pid(&client), prover_pid(&client), "{how}");
    }
}

/// A `root` leaves an orphan, which says `done` during the next task. `$1` is a file that says when, and `$2` starts the
/// orphan. Two other orphans do no harm: one is of no task, and one has no output.
const DESERTER: &str = r#"
(sleep 600 &)
echo allback 2 root leaf pid
while read -r _ id type _; do
    case $type in
    root)
        ($2 sh -c 'for _ in $(seq 999); do [ -e "$0" ] && echo $1 done && rm "$0" && break; sleep 0.01; done' "$1" $id &)
        echo "$id spawn leaf :" ;;
    leaf) touch "$1" && while [ -e "$1" ]; do sleep 0.01; done && echo "$id add leaves 1" ;;
    pid) (exec >/dev/null; sleep 600 &) && echo "$id emit : $$" ;;
    esac
    echo $id done
done
"#;

#[test]
fn a_line_from_an_orphan_counts_for_no_other_task() {
    for (n, rest) in ["env", "setsid", "env | cat"].iter().enumerate() {
        let turn = Turn::take();
        let (command, began) =
            (format!(r#"sh -c "$0" - "$1" {rest}"#), turn.path(&format!("began{n}")));
        let words = ["sh", "-c", &command, DESERTER, began.to_str().unwrap()];
        let up = up(&turn, "--workers 1 --banks 1 --slots 1", &words);
        let client = up.client();
        assert_eq!(prover_pid(&client), prover_pid(&client), "a sound prover is kept: {rest}");
        assert_eq!(done(&submit(&client, "root", "0")).counters.get("leaves"), Some(&1), "{rest}");
    }
}

#[test]
fn a_server_with_its_provers_output_outlives_its_task_but_not_its_worker() {
    // Each step leaves an orphan that holds a lock, and looks whether the first is held.
    const HOST: &str = r#"echo allback 2 step
while read -r _ id _ _ _ n; do
    flock -n "$0/0" true || echo $id add served 1
    (exec 9>"$0/$n"; flock 9; sleep 600 &)
    [ $n = 9 ] || echo "$id spawn step : $((n + 1))"
    echo $id done
done"#;
    let turn = Turn::take();
    let locks = turn.path("locks");
    fs::create_dir(&locks).unwrap();
    let words = ["sh", "-c", HOST, locks.to_str().unwrap()];
    let up = up(&turn, "--workers 1 --banks 1 --slots 1", &words);
    let counters = done(&submit(&up.client(), "step", "0")).counters;
    assert_eq!(counters.get("served"), Some(&9));
    signal(up.pids("worker")[0], libc::SIGKILL);
    let server = fs::File::open(locks.join("0")).unwrap();
    eventually("the server has ended", || server.try_lock().is_ok());
}

#[test]
fn a_provers_limit_ends_at_its_done() {
    const TIDY: &str = r#"echo allback 2 prove give-up
while read -r _ id type _; do
    [ $type = prove ] && printf "$id limit 0.7 give-up :\n$id add proved 1\n$id done\n" && sleep 600
    echo $id done
done"#;
    let turn = Turn::take();
    let up = up(&turn, "--workers 1 --banks 1 --slots 1", &["sh", "-c", TIDY]);
    assert_eq!(done(&submit(&up.client(), "prove", "0")).counters.get("proved"), Some(&1));
}

#[test]
fn a_prover_that_dies_behind_a_filter_is_noticed() {
    const POLLED: &str = "python3 -c 'import os, select
while not select.select([0], [], [], 0.1)[0] or os.write(1, os.read(0, 4096)): pass' | PROVER";
    for (n, pipeline) in
        ["tee /dev/null | PROVER", "cat | cat | PROVER | cat", POLLED].iter().enumerate()
    {
        let turn = Turn::take();
        let notes = turn.path(&format!("notes{n}"));
        fs::create_dir(&notes).unwrap();
        let command = pipeline.replace("PROVER", r#"sh "$0" "$1""#);
        let words = ["sh", "-c", &command, AWKWARD, notes.to_str().unwrap()];
        let up = up(&turn, "--workers 1 --banks 1 --slots 1", &words);
        let client = up.client();
        assert_eq!(done(&submit(&client, "crash-once", "0")).counters["runs"], 1);
        assert!(failure(&submit(&client, "crash", "0")).contains("about to crash"));
    }
}

/// It has 60 MiB. Its children share those, or each has as much of its own, or shares them until it has started.
const FORKER: &str = r#"
import os, sys, time
print("allback 2 share own start", flush=True)
problem = b"x" * (60 << 20)
for line in sys.stdin:
    id = line.split()[1]
    for n in range(2):
        if "start" in line:
            fifo = f"{sys.argv[1]}/fifo{os.getpid()}-{n}"
            os.mkfifo(fifo)
            os.system(f"(sleep 0.3; : >{fifo}) &")
            os.posix_spawnp("true", ["true"], os.environ, file_actions=[(os.POSIX_SPAWN_OPEN, 0, fifo, 0, 0)])
        elif not os.fork():
            more = problem.upper() if "own" in line else None
            time.sleep(600 if more else 0.5)
            os._exit(0)
    os.wait(), os.wait()
    print(id, "done", flush=True)
"#;

#[test]
fn memory_that_a_provers_processes_share_counts_once() {
    let (turn, flags) =
        (Turn::take(), "--workers 1 --banks 1 --slots 1 ALLBACK_PROVER_MEMORY=100MiB");
    let up = up(&turn, flags, &["python3", "-c", FORKER, turn.path("").to_str().unwrap()]);
    let client = up.client();
    done(&submit(&client, "share", "0"));
    done(&submit(&client, "start", "0"));
    assert!(failure(&submit(&client, "own", "0")).contains("over the limit of 100 MiB of memory"));
}

#[test]
fn a_prover_is_heard_though_it_takes_long_to_count_its_memory() {
    const POOL: &str = r#"
import os, sys, time
problem = b"x" * (300 << 20)
for _ in range(60):
    os.fork() or (os.closerange(0, 3), time.sleep(600), os._exit(0))
print("allback 2 talk", flush=True)
while line := sys.stdin.readline():
    id = line.split()[1]
    time.sleep(0.2)
    print(f"{id} add lines 1\n" * 5000 + f"{id} done", flush=True)
"#;
    let (turn, flags) =
        (Turn::take(), "--workers 1 --banks 1 --slots 1 ALLBACK_PROVER_MEMORY=1GiB");
    let up = up(&turn, flags, &["python3", "-c", POOL]);
    assert_eq!(done(&submit(&up.client(), "talk", "0")).counters["lines"], 5000);
}

#[test]
fn a_prover_may_ask_many_questions_before_it_reads_an_answer() {
    const ASKER: &str = r#"
import sys
print("allback 2 ask", flush=True)
while line := sys.stdin.readline():
    id = line.split()[1]
    print(f"{id} put 1000", "x" * 1000 + f"{id} read 0 0 1000\n" * 3000 + f"{id} about 0\n" * 100000, sep="\n", end="", flush=True)
    answers = [sys.stdin.readline() for _ in range(106001)]
    print(id, "add right", int(answers[1:6001] == ["bytes 1000\n", "x" * 1000 + "\n"] * 3000 and len({*answers[6001:]}) == 1))
    print(id, "done", flush=True)
"#;
    let turn = Turn::take();
    let up = up(&turn, "--workers 1 --banks 1 --slots 1", &["python3", "-c", ASKER]);
    let client = up.client();
    for _ in 0..2 {
        assert_eq!(done(&submit(&client, "ask", "0")).counters["right"], 1);
    }
}

#[test]
fn a_prover_that_asks_on_with_too_many_answers_unread_is_told_so() {
    const ASKER: &str = r#"
import sys
print("allback 2 ask", flush=True)
while line := sys.stdin.readline():
    id = line.split()[1]
    print(f"{id} put 1000000", "x" * 1000000 + f"{id} read 0 0 1000000\n" * 100 + f"{id} about 0\n" * 1000000, sep="\n", end="", flush=True)
"#;
    let turn = Turn::take();
    let up = up(&turn, "--workers 1 --banks 1 --slots 1", &["python3", "-c", ASKER]);
    assert!(failure(&submit(&up.client(), "ask", "0")).contains("64 MiB of answers"));
}

#[test]
fn what_a_prover_starts_in_another_group_ends_with_it() {
    let turn = Turn::take();
    let (up, client) = awkward(&turn);
    let job = submit(&client, "hang-apart", "0");
    let pids = hanging(&turn);
    job.cancel().unwrap();
    within(5, "they are gone after a cancel", || pids.iter().copied().all(is_gone));

    fs::remove_file(turn.path("hanging")).unwrap();
    submit(&client, "hang-apart", "0");
    let pids = hanging(&turn);
    fs::write(turn.path("broken"), "").unwrap();
    signal(up.pids("worker")[0], libc::SIGKILL);
    within(5, "they are gone with their worker", || pids.iter().copied().all(is_gone));
}

#[test]
fn a_prover_maps_more_small_tables_than_its_worker_may_open_files() {
    let turn = Turn::take();
    let limited = format!("ulimit -n 200 && exec '{ALLBACK}' worker -- sh '{AWKWARD}' /nowhere");
    let up = Up::with_program(&turn, "--workers 1 --banks 1 --slots 1", &["sh", "-c", &limited]);
    let job = submit(&up.client(), "map-many", "300");
    let status = job.wait_timeout(Duration::from_secs(60)).unwrap();
    assert_eq!(status.counters.get("sum"), Some(&(300 * 301 / 2)), "{status:?}");
}

#[test]
fn a_provers_output_blocks_though_it_has_made_its_input_non_blocking() {
    const POLLER: &str = r#"
import os, select
os.set_blocking(0, False)
os.write(1, b"allback 2 poll\n")
line = b""
while not line.endswith(b"\n"):
    select.select([0], [], [])
    line += os.read(0, 100)
id = line.split()[1]
os.write(1, b"%b add blocks %d\n%b done\n" % (id, os.get_blocking(1), id))
select.select([], [], [])
"#;
    let turn = Turn::take();
    let up = up(&turn, "--workers 1 --banks 1 --slots 1", &["python3", "-c", POLLER]);
    assert_eq!(done(&submit(&up.client(), "poll", "0")).counters["blocks"], 1);
}

#[test]
fn no_task_is_charged_for_a_prover_that_ends_between_tasks_behind_a_filter() {
    // It ends only once the filter has passed on the next task, so that the filter lives on.
    const ONCE: &str = "echo allback 2 once; read -r _ id _; echo $id done; head -c 1 >/dev/null";
    let turn = Turn::take();
    let words = ["sh", "-c", r#"cat | sh -c "$0""#, ONCE];
    let up = up(&turn, "--workers 1 --banks 1 --slots 1", &words);
    let client = up.client();
    for _ in 0..3 {
        assert_eq!(done(&submit(&client, "once", "0")).tally.requeued, 0);
    }
}

#[test]
fn a_provers_libraries_get_the_cores_of_its_tasks_slots_unless_the_user_has_chosen() {
    const WIDE: &str = r#"echo allback 2 step
while read -r _ id _ _ _ n; do
    echo $id add step$n $OMP_NUM_THREADS
    case $n in 0) echo $id spawn step slots=3 : 1 ;; 1) echo $id spawn step : 2 ;; esac
    echo $id done
done"#;
    for (variable, threads) in [("-uOMP_NUM_THREADS", [2, 6, 2]), ("OMP_NUM_THREADS=5", [5; 3])] {
        let turn = Turn::take();
        let words = ["env", variable, ALLBACK, "worker", "--cores=8", "--", "sh", "-c", WIDE];
        let up = Up::with_program(&turn, "--workers 1 --banks 1 --slots 4", &words);
        let counters = done(&submit(&up.client(), "step", "0")).counters;
        assert_eq!(["step0", "step1", "step2"].map(|step| counters[step]), threads);
    }
}

#[test]
fn a_task_that_always_errs_or_crashes_is_replaced_by_the_one_that_it_names() {
    const FALLIBLE: &str = r#"echo allback 2 err crash other
while read -r _ id type _; do
    [ $type = other ] || echo $id on_failure other :
    echo $id add $type 1
    case $type in err) echo $id error : stuck ;; crash) kill -SEGV $$ ;; *) echo $id done ;; esac
done"#;
    let turn = Turn::take();
    let up = up(&turn, "--workers 1 --banks 1 --slots 1", &["sh", "-c", FALLIBLE]);
    for task in ["err", "crash"] {
        let counters = done(&submit(&up.client(), task, "0")).counters;
        assert_eq!((counters.len(), counters["other"]), (1, 1), "{task}");
    }
}

#[test]
fn a_worker_whose_prover_lacks_its_solver_or_cannot_start_does_not_fail_the_job() {
    // The first worker lacks the solver. The second's prover ends at its first task, and never starts again.
    const AILING: &str = r#"cd "$0"; [ -e broken$PPID ] && exit 1
solver=true; if mkdir first; then solver=false; elif mkdir second; then solver=exit; touch broken$PPID; fi 2>/dev/null
echo allback 2 root leaf
while read -r _ id type _; do
    $solver || { touch erred; echo $id error : no solver; continue; }
    [ $type = root ] && seq -f "$id spawn leaf key=%g :" 60 || echo $id add leaves 1
    echo $id done
done"#;
    let turn = Turn::take();
    let notes = turn.path("");
    let up = up(
        &turn,
        "--workers 4 --banks 1 --slots 1",
        &["sh", "-c", AILING, notes.to_str().unwrap()],
    );
    assert_eq!(done(&submit(&up.client(), "root", "0")).counters["leaves"], 60);
    assert!(turn.path("erred").exists());
}
