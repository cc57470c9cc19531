//! `allback trace`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use serde_json::Value;

use crate::harness::*;
use crate::slow_jobs::{Slow, many, up_with_slow_disks};
use crate::tasks::{Do, Gate};

/// One bar in a viewer.
#[derive(Debug)]
struct Bar {
    worker: u64,
    row: u64,
    name: String,
    category: String,
    since: u64,
    until: u64,
    args: Value,
}

/// Reads a trace, in which the bars of each row must nest, as viewers demand, and each wait must be in a run.
fn read(text: &str) -> Vec<Bar> {
    let json: Value = serde_json::from_str(text).unwrap();
    let (mut bars, mut rows) = (Vec::new(), BTreeMap::<_, Vec<u64>>::new());
    for event in json["traceEvents"].as_array().unwrap().iter().filter(|it| it["ph"] == "X") {
        let [worker, row, since, us] =
            ["pid", "tid", "ts", "dur"].map(|it| event[it].as_u64().unwrap());
        let [name, category] = ["name", "cat"].map(|it| event[it].as_str().unwrap().to_owned());
        let (around, until) = (rows.entry((worker, row)).or_default(), since + us);
        around.retain(|&end| end > since || end == until && category == "wait");
        assert!(around.iter().all(|&end| end >= until), "{event}");
        assert_eq!(around.is_empty(), category != "wait", "{event}");
        around.push(until);
        bars.push(Bar { worker, row, name, category, since, until, args: event["args"].clone() });
    }
    bars
}

fn seconds<'a>(bars: impl IntoIterator<Item = &'a Bar>) -> f64 {
    bars.into_iter().map(|bar| (bar.until - bar.since) as f64 / 1e6).sum()
}

#[test]
fn a_trace_has_the_runs_of_its_job_and_their_waits() {
    let turn = Turn::take();
    let up = up_with_slow_disks(&turn, "--banks 2 --workers 4 --slots 3");
    let (client, gate, file) = (up.client(), Gate::new(&turn, "gate"), turn.path("trace.json"));
    let long = client.submit("long", &Do::Wait(gate.clone())).unwrap();
    gate.first_arrival();
    client.submit("hot", &Slow::HotRounds(48)).unwrap();
    let told = up.run(&format!("trace hot --seconds 6 --json --out {}", file.display())).json();
    let bars = read(&std::fs::read_to_string(&file).unwrap());
    let runs = Vec::from_iter(bars.iter().filter(|bar| bar.category == "run"));
    assert!(told["workers"] == 4 && told["runs"] == runs.len() && runs.len() > 48, "{told}");
    assert!(runs.iter().all(|run| run.name == "slow \"<b>\\" && run.until <= 6_000_000));
    let waits = bars.iter().filter(|bar| bar.name == "waiting for a table");
    assert!(waits.clone().all(|wait| wait.args["table"].is_string()) && seconds(waits) > 3.0);
    assert!(bars.iter().any(|bar| bar.name == "saving"));

    let bars = read(&long.trace(Duration::from_secs(2)).unwrap().to_json());
    let runs = Vec::from_iter(bars.iter().filter(|bar| bar.category == "run"));
    assert!(runs.len() == 1 && runs[0].args["end"] == "not seen", "{runs:?}");
    assert_eq!((&*runs[0].name, runs[0].since, runs[0].until), ("do", 0, 2_000_000));

    up.run("trace hot --seconds 0 --out x").assert_error("at most 600 seconds");
    up.run("trace hot --seconds 600 --out /no/such/folder").assert_error("cannot write");
    let (began, tracer) = (Instant::now(), long.clone());
    let tracing = std::thread::spawn(move || tracer.trace(Duration::from_secs(600)));
    std::thread::sleep(Duration::from_secs(2));
    gate.open();
    let bars = read(&tracing.join().unwrap().unwrap().to_json());
    assert!(bars.iter().any(|it| it.args["end"] == "finished") && began.elapsed().as_secs() < 60);
    up.run("trace long --out x").assert_error("it has ended as done");
}

#[test]
fn a_trace_is_small_however_many_the_workers_and_the_runs() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 2 --workers 24 --slots 1");
    let client = up.client();
    let job = client.submit("wide", &many(Slow::Sleep(100))).unwrap();
    eventually("it has spread", || job.status().unwrap().tally.finished > 200);
    assert_eq!(job.trace(Duration::from_secs(2)).unwrap().workers(), 16);
    drop((client, up));

    std::fs::remove_dir_all(turn.path("cluster")).unwrap();
    let up = Up::with_test_tasks(&turn, "--banks 1 --workers 1 --slots 64");
    let job = up.client().submit("tiny", &Slow::Tiny(60)).unwrap();
    let finished = || job.status().unwrap().tally.finished;
    eventually("it runs", || finished() > 0);
    let (before, text) = (finished(), job.trace(Duration::from_secs(8)).unwrap().to_json());
    let traced: u64 = read(&text).iter().filter_map(|bar| bar.args["tasks"].as_u64()).sum();
    let all = finished() - before;
    assert!(traced > all / 2 && traced <= all && text.len() < 4 << 20, "{traced} of {all}");
}

#[test]
fn a_trace_goes_on_when_a_worker_and_a_leader_die_and_says_what_it_lacks() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 1 --workers 3 --slots 2");
    let client = up.client();
    let job = client.submit("wide", &many(Slow::Sleep(200))).unwrap();
    eventually("it has spread", || job.status().unwrap().tally.finished > 20);
    let tracing = std::thread::spawn(move || job.trace(Duration::from_secs(15)).unwrap());
    std::thread::sleep(Duration::from_secs(3));
    up.kill_worker_and_leader(&client, 0, 0);
    let bars = read(&tracing.join().unwrap().to_json());
    let runs = || bars.iter().filter(|bar| bar.category == "run");
    let finished = || runs().filter(|run| run.args["end"] == "finished");
    assert!(finished().all(|run| run.args["ms"].as_f64() >= Some(200.0)));
    let late =
        BTreeSet::from_iter(finished().filter(|it| it.since > 13_000_000).map(|it| it.worker));
    let dead = runs().map(|run| run.worker).find(|worker| !late.contains(worker)).unwrap();
    assert_eq!(late.len(), 3, "the one that was started again is among them");
    let of_dead = Vec::from_iter(bars.iter().filter(|bar| bar.worker == dead));
    let gap = of_dead.iter().rfind(|bar| bar.name == "not recorded").unwrap();
    let cut_off = of_dead.iter().filter(|bar| bar.args["end"] == "not seen");
    assert!(gap.since < 5_000_000 && gap.until == 15_000_000, "{gap:?}");
    assert_eq!(Vec::from_iter(cut_off.map(|run| run.until)), [gap.since; 2]);
    assert!(runs().all(|run| run.until <= 15_000_000));
    assert_eq!(
        BTreeSet::from_iter(runs().map(|run| run.row)).len(),
        2,
        "two slots have two runs at a time"
    );
}

#[test]
fn only_traces_that_go_on_keep_others_out_and_one_that_is_refused_leaves_no_file() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 1 --workers 1 --slots 2");
    let (client, file) = (up.client(), turn.path("trace.json"));
    let submit = |n| client.submit(&format!("job{n}"), &many(Slow::Sleep(20))).unwrap();
    let jobs = Vec::from_iter((0..5).map(submit));
    std::thread::scope(|scope| {
        for job in &jobs[..4] {
            scope.spawn(|| job.trace(Duration::from_secs(6)).unwrap());
        }
        std::thread::sleep(Duration::from_secs(2));
        up.run(&format!("trace job4 --out {}", file.display())).assert_error("4 others");
    });
    assert!(!file.exists());
    assert!(jobs[4].trace(Duration::from_secs(2)).unwrap().runs() > 0);
}

#[test]
fn a_trace_ends_with_what_it_has_if_the_cluster_is_stopped() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 2 --workers 2 --slots 2");
    let job = up.client().submit("wide", &many(Slow::Sleep(100))).unwrap();
    let tracing = std::thread::spawn(move || job.trace(Duration::from_secs(8)).unwrap());
    std::thread::sleep(Duration::from_secs(3));
    assert_eq!(up.run("stop").code, Some(0));
    within(30, "it ends", || tracing.is_finished());
    let bars = read(&tracing.join().unwrap().to_json());
    assert!(bars.iter().any(|bar| bar.category == "run"));
    assert!(bars.iter().any(|bar| bar.name == "not recorded" && bar.until == 8_000_000));
}
