//! What a job has cost, and how many of its tasks are unfinished.

use std::time::Instant;

use crate::harness::*;
use crate::operators::curl;
use crate::slots::Wide;
use crate::tasks::{Do, Gate};

#[test]
fn a_verdict_has_the_time_of_every_run_and_no_more_than_the_slots_had() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 2 --workers 4 --slots 4");
    let client = up.client();
    for (depth, sleep_ms) in [(6, 10), (11, 1), (14, 0)] {
        let began = Instant::now();
        let status = done(&client.submit(&depth.to_string(), &Do::tree(depth, sleep_ms)).unwrap());
        let least = (status.tally.finished * sleep_ms) as f64 / 1000.0;
        let most = 16.0 * began.elapsed().as_secs_f64();
        assert!(least < status.slot_seconds && status.slot_seconds < most, "{status:?}");
        assert_eq!(status.unfinished, 0);
    }
    let wide = Wide(4, (0..49).map(|_| Wide(4, Vec::new())).collect());
    assert!(done(&client.submit("wide", &wide).unwrap()).slot_seconds >= 50.0 * 4.0 * 0.003);
}

#[test]
fn runs_that_never_count_are_charged_and_a_stop_keeps_both_figures() {
    const FLAGS: &str = "--banks 2 --workers 2 --slots 2 ALLBACK_DRAIN_TIMEOUT=1s";
    let turn = Turn::take();
    let (up, gate) = (Up::with_test_tasks(&turn, FLAGS), Gate::new(&turn, "gate"));
    let children = vec![Do::Spawn(Do::Wait(gate).into()); 50];
    let (began, job) = (Instant::now(), up.client().submit("held", &Do::All(children)).unwrap());
    eventually("runs that go on are charged, and all are counted", || {
        job.status().is_ok_and(|it| it.slot_seconds > 3.0 && it.unfinished == 50)
    });
    up.pids("worker").into_iter().for_each(|pid| signal(pid, libc::SIGKILL));
    let before = job.status().unwrap().slot_seconds;
    up.run("stop --json").json();
    assert_eq!(up.process.finish().code, Some(0));

    let up = Up::with_test_tasks(&turn, FLAGS);
    assert!(up.run("status held --json").json()["slot_seconds"].as_f64() >= Some(before));
    eventually("all are counted", || up.run("status held --json").json()["unfinished"] == 50);
    let text = up.run("status held").stdout;
    assert!(text.contains("tasks unfinished") && text.contains("slot-seconds"), "{text}");
    let ended = up.run("cancel held --json").json();
    let cost = ended["slot_seconds"].as_f64().unwrap();
    assert!((before..4.0 * began.elapsed().as_secs_f64()).contains(&cost), "{ended}");
    assert!(ended["unfinished"] == 0 && ended["tally"]["finished"] == 1, "{ended}");
}

#[test]
fn the_metrics_have_every_running_job_and_the_last_cost_of_one_that_has_ended() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 2 --workers 2");
    let client = up.client();
    let cost = done(&client.submit("ended", &Do::tree(0, 20)).unwrap()).slot_seconds;
    for n in 0..40 {
        client.submit_json(&format!("job-{n}"), "unknown", "null").unwrap();
    }
    let mut text = String::new();
    eventually("each job has its series", || {
        text = curl(&format!("{}metrics", up.status_page()));
        text.matches("\nallback_job_tasks_unfinished{").count() == 40
            && text.matches("\nallback_job_slot_seconds_total{").count() == 41
    });
    let series = r#"allback_job_slot_seconds_total{name="ended",owner=""}"#;
    let line = text.lines().find(|line| line.starts_with(series)).unwrap();
    assert_eq!(line.rsplit_once(' ').unwrap().1.parse(), Ok(cost));
}
