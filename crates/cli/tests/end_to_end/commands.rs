//! `up`, and the commands that an operator uses on a running cluster.

use std::path::Path;

use serde_json::{Value, json};

use crate::harness::*;
use crate::tasks::{Do, Gate};

#[test]
fn up_restarts_processes_and_leaves_none_behind() {
    let turn = Turn::take();
    for stop in [libc::SIGINT, libc::SIGTERM, libc::SIGKILL] {
        let up = Up::new(&turn, "--banks 2 --workers 3");
        let before = up.processes();
        assert_eq!((up.pids("bank").len(), up.pids("worker").len()), (6, 3));
        let killed = [up.pids("bank")[0], up.pids("worker")[0]];
        killed.iter().for_each(|&pid| signal(pid, libc::SIGKILL));
        let pids = || [up.pids("bank"), up.pids("worker")].concat();
        within(5, "both are back", || {
            pids().iter().filter(|pid| !killed.contains(pid)).count() == 9
        });
        let addresses =
            |all: &[Value]| all.iter().map(|p| p["address"].clone()).collect::<Vec<_>>();
        assert_eq!(addresses(&up.processes()), addresses(&before));

        let pids = pids();
        signal(up.process.pid(), stop);
        assert_eq!(up.process.finish().code, (stop != libc::SIGKILL).then_some(0));
        within(5, "its processes are gone", || pids.iter().all(|&pid| is_gone(pid)));
    }
    run(allback("up --workers 2 --dir").arg(turn.path("cluster"))).assert_error("--workers 3");
}

#[test]
fn bench_rides_out_a_restart_of_the_cluster() {
    let turn = Turn::take();
    let up = Up::new(&turn, "--banks 2 --workers 4");
    let bench = Process::capture(
        &mut up.command("bench search --tasks 100000 --depth 200 --task-ms 10 --json"),
    );
    let client = up.client();
    let under_way = || client.jobs().unwrap().iter().any(|job| job.tally.finished > 10_000);
    eventually("the job is under way", under_way);
    drop(up);

    let up = Up::new(&turn, "");
    let report = bench.finish().json();
    assert_eq!((&report["tasks"], &report["tables_live"]), (&json!(100_000), &json!(0)));
    up.expect_no_tables(&client);
    let runs = run(allback("meter --json").arg(&up.dir)).json()["runs"].as_u64().unwrap();
    assert!((100_001..150_000).contains(&runs), "{runs}");
}

#[test]
fn benches_share_a_cluster() {
    let turn = Turn::take();
    let up = Up::new(&turn, "--banks 1 --workers 3");
    let start =
        |tasks| Process::capture(&mut up.command(&format!("bench search --tasks {tasks} --json")));
    for bench in [start(5_000), start(50_000)] {
        assert_eq!(bench.finish().json()["tables_live"], 0);
    }
}

#[test]
fn exit_codes_tell_the_verdicts_apart() {
    let turn = Turn::take();
    let (up, gate) =
        (Up::with_test_tasks(&turn, "--banks 1 --workers 2 --slots 4"), Gate::new(&turn, "gate"));
    let submit =
        |name: &str, task: Do| up.run(&format!("submit {name} do {} --json", json!(task))).json();
    submit("tree", Do::tree(1, 0));
    submit("wrong", Do::Fail);
    assert_eq!(submit("slow", Do::Wait(gate.clone()))["verdict"], Value::Null);

    let lines = up.run("wait tree --json").json_lines(0);
    assert_eq!(lines.iter().filter_map(|line| line["result"].as_u64()).sum::<u64>(), 1);
    assert_eq!(
        (lines.len(), &lines[2]["verdict"], &lines[2]["counters"]["tasks"]),
        (3, &json!("done"), &json!(3))
    );
    let wrong = &up.run("wait wrong --json").json_lines(3)[0];
    assert!(wrong["verdict"] == "failed" && wrong["reason"].as_str().unwrap().contains("lemma"));
    up.run("wait slow --timeout 200ms --json").json_lines(5);
    up.run("delete slow").assert_error("running");
    let cancel = Process::capture(&mut up.command("cancel slow --json"));
    assert_eq!(up.run("wait slow --json").json_lines(4)[0]["verdict"], "cancelled");
    assert_eq!(cancel.finish().json()["verdict"], "cancelled");

    assert_eq!(up.run("status --json").json()["jobs"].as_array().unwrap().len(), 3);
    assert!(up.run("status --workers").stdout.contains("the lemma is false"));
    up.run("delete tree --json").json();
    up.run("wait tree").assert_error("tree");
}

#[test]
fn events_tell_the_story_of_a_crash() {
    let turn = Turn::take();
    let (up, gate) =
        (Up::with_test_tasks(&turn, "--banks 2 --workers 2"), Gate::new(&turn, "gate"));
    let client = up.client();
    let job =
        client.submit("job", &Do::All(vec![Do::Put { len: 10 }, Do::Wait(gate.clone())])).unwrap();
    signal(gate.first_arrival(), libc::SIGKILL);
    gate.open();
    done(&job);
    job.delete().unwrap();
    up.expect_no_tables(&client);

    let events = up.run("events --json").json_lines(0);
    let first = |kind: &str| {
        let found = events.iter().position(|event| event["event"] == kind);
        found.unwrap_or_else(|| panic!("no {kind} in {events:#?}"))
    };
    assert!(first("joined") < first("fenced") && first("fenced") < first("reclaimed"));
    assert_eq!(events[first("reclaimed")]["tasks"], 1);
    assert_eq!(events[first("verdict")]["name"], "job");
    assert!(events[first("table_freed")]["table"].is_string());
}

#[test]
fn the_example_finds_the_published_number_of_tours() {
    let example = Path::new(ALLBACK).with_file_name("examples").join("knight");
    assert!(example.exists(), "first run `cargo build --example knight`, or all the tests");
    let turn = Turn::take();
    let up = Up::with_program(&turn, "--banks 1 --workers 3", &[example.to_str().unwrap()]);
    let lines = up.run("submit tours board 5 --wait --json").json_lines(0);
    assert_eq!((lines.len(), &lines[304]["counters"]["tours"]), (305, &json!(304)));
}

#[test]
fn completions_know_the_commands() {
    assert!(run(&mut allback("completions bash")).stdout.contains("--kill-workers-every"));
}
