//! Each benchmark gives its expected answer, with and without faults.

use serde_json::Value;

use crate::harness::*;

/// Runs a benchmark on a temporary cluster, which must leave nothing behind.
#[track_caller]
fn bench(args: &str) -> Value {
    bench_on(4, args)
}

fn bench_on(workers: u32, args: &str) -> Value {
    let turn = Turn::take();
    let mut command =
        allback(&format!("bench {args} --banks 2 --workers {workers} --seed 1 --json"));
    let report = run(command.env("TMPDIR", turn.path(""))).json();
    assert_eq!((&report["verdict"], &report["tables_live"]), (&"done".into(), &0.into()));
    assert_eq!(std::fs::read_dir(turn.path("")).unwrap().count(), 0);
    report
}

#[track_caller]
fn number(report: &Value, name: &str) -> f64 {
    report[name].as_f64().unwrap_or_else(|| panic!("no {name} in {report}"))
}

#[test]
fn uts_gives_the_published_counts() {
    let trees = [("T1", 4_130_071, 10), ("T3", 4_112_897, 1_572), ("T3L", 111_345_631, 17_844)];
    for (tree, tasks, depth) in trees.into_iter().take(if full_size() { 3 } else { 2 }) {
        let report = bench(&format!("uts --tree {tree}"));
        assert_eq!((&report["tasks"], &report["max_depth"]), (&tasks.into(), &depth.into()));
    }
}

#[test]
fn uts_is_exact_while_workers_and_leaders_are_killed() {
    let turn = Turn::take();
    let up = Up::new(&turn, "--banks 2 --workers 4");
    let (bench, client) =
        (Process::capture(&mut up.command("bench uts --tree T3L --json")), up.client());
    // The kills follow the job's progress, so that they hit it however fast the machine is.
    for (bank, finished) in [(0, 5_000_000), (1, 30_000_000)] {
        let jobs = || client.jobs().unwrap();
        eventually("the job is under way", || {
            jobs().iter().any(|job| job.tally.finished > finished)
        });
        let leader = client.status().unwrap().banks.swap_remove(bank).leader.unwrap();
        let leader =
            up.processes().into_iter().find(|process| process["address"] == leader).unwrap();
        assert_eq!(jobs()[0].verdict, None);
        up.pids("worker")[bank..bank + 2].iter().for_each(|&pid| signal(pid, libc::SIGKILL));
        signal(leader["pid"].as_u64().unwrap() as u32, libc::SIGKILL);
    }
    let report = bench.finish().json();
    assert_eq!((&report["tasks"], &report["max_depth"]), (&111_345_631.into(), &17_844.into()));
    assert!(number(&report, "tasks_requeued") > 0.0, "{report}");
}

/// A short `weather` of these kinds, which must end with the right answer and leave nothing behind.
#[track_caller]
fn weather(kinds: &str) -> Value {
    let turn = Turn::take();
    let size = "--machines 6 --slots 4 --seconds 4 --task-ms 50 --table-bytes 10KB..3MB";
    let mut command = allback(&format!("bench weather --kinds {kinds} {size} --seed 2 --json"));
    let report = run(command.env("TMPDIR", turn.path(""))).json();
    assert_eq!((&report["tasks"], &report["correct"]), (&1920.into(), &true.into()), "{report}");
    assert_eq!(std::fs::read_dir(turn.path("")).unwrap().count(), 0);
    report
}

#[test]
fn a_search_with_tables_outlasts_machines_that_get_notice() {
    weather("churn,notice");
}

#[test]
fn a_search_with_tables_outlasts_a_pool_that_never_returns() {
    weather("pool");
}

#[test]
fn a_search_outlasts_every_machine_and_replica_and_then_its_cluster() {
    let report = weather("churn,pool,replicas,move");
    assert!(report["replicas_gone"] == 6 && number(&report, "copy_bytes") > 0.0, "{report}");
}

#[test]
fn small_jobs_and_a_flood_give_their_answers_beside_a_search_while_machines_come_and_go() {
    let report = weather("jobs,churn --job-rate 10");
    assert!(number(&report, "small_jobs") > 15.0 && report["flood_jobs"] == 200, "{report}");
    let delays = ["median", "p99"].map(|it| number(&report, &format!("added_delay_{it}_seconds")));
    assert!(0.0 < delays[0] && delays[0] <= delays[1], "{report}");
    assert!(number(&report, "over_bound") >= 1.0, "{report}");
}

#[test]
fn a_search_that_is_backed_up_outlasts_a_third_of_its_machines_without_notice() {
    let report = weather("loss");
    assert!(report["machines_gone"] == 2 && report["rewinds"].is_u64(), "{report}");
}

#[test]
fn calm_weather_takes_no_less_than_its_bound() {
    let report = weather("calm");
    assert!((3.5..4.5).contains(&number(&report, "bound_seconds")), "{report}");
    assert!(number(&report, "over_bound") >= 1.0, "{report}");
}

#[test]
fn a_search_outlasts_broken_and_slow_machines_and_an_outage() {
    weather("broken,slow,outage");
}

#[test]
fn shapes_give_the_answers_of_their_walks() {
    // These seeds have small tables, and between them every kind of scope, of key and of read.
    let turn = Turn::take();
    let mut command = allback("bench shapes --count 3 --seed 10 --seconds 0.3 --workers 4 --json");
    let report = run(command.env("TMPDIR", turn.path(""))).json();
    assert!(report["correct"] == true && report["tables_live"] == 0, "{report}");
    assert_eq!(report["shapes"].as_array().unwrap().len(), 3);
    assert!(number(&report, "tasks") > 0.0 && number(&report, "median_ratio") > 0.0, "{report}");
    assert!(report["repeat_worst"].as_str().unwrap().contains("--count 1 --seed"));
}

#[test]
fn positions_gives_the_published_count() {
    let report = bench("positions --ply 9 --plain");
    assert!(report["positions"] == 558_186 && number(&report, "ratio_to_plain") > 0.0);
}

#[test]
fn a_chain_crosses_nodes_and_banks() {
    let depth = if full_size() { 50_000 } else { 5_000 };
    let report = bench(&format!("chain --depth {depth}"));
    assert_eq!(report["max_depth"], depth);
    assert!(number(&report, "tasks_moved") >= depth as f64);
    assert!(number(&report, "tasks_logged") < depth as f64, "most hops are never logged: {report}");

    // A chain keeps crossing between banks only if neither has a second worker.
    let report = bench_on(2, "chain --depth 5000");
    let logged = number(&report, "tasks_logged");
    for bank in report["banks"].as_array().unwrap() {
        assert!(number(bank, "tasks_logged") > logged / 10.0, "{report}");
    }
}

#[test]
fn a_local_chain_is_a_million_deep() {
    assert_eq!(bench("chain --depth 1000000 --local")["max_depth"], 1_000_000);
}

#[test]
fn search_is_right_with_and_without_a_needle() {
    for (needle, proofs) in [("", 0), ("--needle", 1)] {
        let report =
            bench(&format!("search --tasks 100000 --depth 1000 --task-ms 1 --tables 200 {needle}"));
        let got = ["tasks", "max_depth", "tables_created", "proofs"]
            .map(|name| number(&report, name) as u64);
        assert_eq!(got, [100_000, 1000, 200, proofs]);
        assert!(number(&report, "tasks_moved") > 25_000.0, "{report}");
        assert!(number(&report, "busy_seconds") > 90.0, "{report}");
    }
}

#[test]
fn search_is_right_while_workers_and_leaders_are_killed() {
    let faults = "--kill-workers-every 2s --kill-leaders-every 3s";
    let report = bench(&format!(
        "search --tasks 200000 --depth 500 --task-ms 5 --tables 300 --needle {faults}"
    ));
    assert!(number(&report, "tasks_requeued") > 0.0 && number(&report, "leaders_killed") > 0.0);
    assert!(number(&report, "runs_per_task") > 1.0, "{report}");
}

#[test]
fn search_says_where_the_time_of_each_chain_went() {
    let report = bench("search --tasks 2000 --depth 40 --task-ms 5 --tables 200 --table-bytes 3MB");
    let chains = report["chains"].as_array().unwrap();
    let sum = |part| chains.iter().map(|chain| number(chain, part)).sum::<f64>();
    assert_eq!(chains.len(), 4);
    assert!(sum("working") >= 4.0 * 40.0 * 0.0017 && sum("making") > 0.0 && sum("saving") > 0.0);
    let parts = ["working", "making", "saving", "reading", "queueing"].map(sum);
    assert!((parts.iter().sum::<f64>() - sum("total")).abs() < 0.03, "{report}");
}

#[test]
fn tables_pass_five_times_the_budget_through_the_cluster() {
    // That is five times the budget of all four workers together.
    let report = bench("tables --memory-budget 50MB --table-bytes 10MB..20MB --total-bytes 1GB");
    assert!(number(&report, "bytes_created") >= 1e9);
    assert!((10e6..=50e6).contains(&number(&report, "peak_worker_memory_bytes")), "{report}");
    assert!(number(&report, "peak_table_bytes") < 500e6, "freed while the job ran: {report}");
    assert!(number(&report, "hot_nodes") >= 3.0, "{report}");
}

#[test]
fn the_results_of_summed_add_up_to_the_answer_of_its_tree() {
    let report =
        bench("summed --shuffle --tasks 50000 --depth 200 --tables 40 --table-bytes 1MB..8MB");
    assert_eq!((number(&report, "tasks"), &report["correct"]), (50_000.0, &true.into()));
}

#[test]
fn scatter_moves_its_tasks() {
    let report = bench("scatter --tasks 200000");
    assert!(number(&report, "tasks_moved") >= 190_000.0, "{report}");
    // The workers count each finished task once, and the banks count every time that they log one.
    let banks = report["banks"].as_array().unwrap();
    let by_banks: f64 = banks.iter().map(|bank| number(bank, "tasks_logged")).sum();
    assert!(number(&report, "tasks_logged") <= by_banks, "no bank logged some: {report}");
    assert!(by_banks <= 210_000.0, "a move had its task logged again: {report}");
}

#[test]
fn a_relay_passes_a_reference_from_table_to_table() {
    let report = bench("relay --depth 500 --table-bytes 4KB");
    assert_eq!(report["tables_created"], 502);
    assert!(number(&report, "tasks_moved") >= 500.0 && number(&report, "ms_per_hop") > 0.0);
}

#[test]
fn a_relay_is_right_while_workers_and_leaders_are_killed() {
    let report = bench("relay --depth 10000 --kill-workers-every 1s --kill-leaders-every 2s");
    assert!(number(&report, "workers_killed") > 0.0, "{report}");
    assert!(number(&report, "leaders_killed") > 0.0, "{report}");
}

#[test]
fn a_search_that_spins_uses_the_time_that_it_reports() {
    let report = bench("search --spin --shuffle --tasks 2000 --depth 50 --task-ms 1");
    let cpu_seconds = number(&report["cpu_us_per_task"], "workers") * 2000.0 / 1e6;
    assert!((1.0..cpu_seconds).contains(&number(&report, "busy_seconds")), "{report}");
    assert!((0.0..=1.0).contains(&number(&report, "core_share")), "{report}");
}

#[test]
fn one_task_fans_out() {
    for keyed in ["", "--keyed"] {
        assert_eq!(bench(&format!("fanout --tasks 500000 {keyed}"))["tasks"], 500_001);
    }
}

#[test]
fn latency_times_verdicts_and_frees() {
    let report = bench("latency --jobs 30");
    assert!((0.001..5_000.0).contains(&number(&report["ms_to_verdict"], "max")), "{report}");
    assert!((0.001..30_000.0).contains(&number(&report["ms_to_free"], "max")), "{report}");
}

#[test]
fn the_demo_kills_twice_and_leaves_nothing_behind() {
    let turn = Turn::take();
    let report = run(allback("demo --json --seed 1").env("TMPDIR", turn.path(""))).json();
    let got = ["max_depth", "workers_killed", "leaders_killed", "tables_live"]
        .map(|name| number(&report, name));
    assert_eq!(got, [50_000.0, 1.0, 1.0, 0.0]);
    assert_eq!(std::fs::read_dir(turn.path("")).unwrap().count(), 0);
}

#[test]
fn tasks_that_take_memory_unannounced_end_well_beside_one_that_grows_without_end() {
    let report = weather("memory,hog");
    assert_eq!(report["machines_lost_to_memory"], 0, "{report}");
}
