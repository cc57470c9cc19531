//! Why a job failed, what its tasks print, and where their time goes.

use std::time::{Duration, Instant};

use allback::{Context, Place, Task, TaskError};
use serde::{Deserialize, Serialize};

use crate::browser::Browser;
use crate::harness::*;
use crate::tasks::{Do, Gate};

#[derive(Serialize, Deserialize)]
pub enum Talk {
    /// So many children, all over the cluster, each say their number.
    Chorus(u64),
    Say(u64),
    /// Says so many lines, and then fails.
    Flood(u64),
    Panic {
        lemma: String,
    },
    /// Says a line before the gate, and one after.
    Around(Gate),
    /// Leaves something for each part of the status page, and a child at the gate.
    Everything(Gate),
}

const PANIC_LINE: u32 = line!() + 13;

impl Task for Talk {
    const NAME: &'static str = "talk";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        match self {
            Talk::Chorus(voices) => {
                (0..voices).try_for_each(|n| cx.spawn_at(Place::Key(n), &Talk::Say(n)))?
            }
            Talk::Say(n) => {
                cx.log(format_args!("voice {n}"));
            }
            Talk::Panic { lemma } => panic!("no proof of {}", lemma.len()),
            Talk::Flood(lines) => {
                (0..lines).for_each(|n| cx.log(n));
                Err("drowned")?
            }
            Talk::Around(gate) => {
                cx.log("before <b>");
                Do::Wait(gate).run(cx)?;
                cx.log("after");
            }
            Talk::Everything(gate) => {
                cx.add("checksum", u64::MAX);
                cx.offer_min("length", 42, &())?;
                cx.spawn(&Talk::Around(gate))?;
            }
        }
        Ok(())
    }
}

#[test]
fn a_failed_job_says_which_task_failed_where_and_why() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 1 --workers 1");
    let client = up.client();
    let worker = client.status().unwrap().banks.remove(0).workers.remove(0);
    failure(&client.submit("typed", &Talk::Panic { lemma: "a = b".into() }).unwrap());
    up.run(r#"submit json talk {"Panic":{"lemma":"a=b"}} --wait"#);
    for (job, lemma) in [("typed", "a = b"), ("json", "a=b")] {
        eventually("the errors have arrived", || !up.run(&format!("logs {job}")).stdout.is_empty());
        for shown in ["status", "logs"].map(|command| up.run(&format!("{command} {job}")).stdout) {
            for words in [
                format!("task `talk` at depth 0 panicked: no proof of {}", lemma.len()),
                format!("output.rs:{PANIC_LINE}:"),
                format!(r#"with the arguments {{"Panic":{{"lemma":"{lemma}"}}}}"#),
                format!("on worker {}, process {} on {}", worker.id, worker.pid, worker.host),
            ] {
                assert!(shown.contains(&words), "no `{words}` in:\n{shown}");
            }
        }
    }
}

#[test]
fn logs_come_from_every_bank_and_a_flood_hides_neither_errors_nor_other_jobs() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 2 --workers 4");
    let client = up.client();
    let flood = client.submit("flood", &Talk::Flood(200_000)).unwrap();
    // In a new cluster, keys lead to the second bank only once the first has heard of its workers.
    let mut names = (0..).map(|n| format!("chorus-{n}"));
    eventually("a chorus is sung at both banks", || {
        let (name, mut lines) = (names.next().unwrap(), Vec::new());
        done(&client.submit(&name, &Talk::Chorus(200)).unwrap());
        eventually("every voice is heard", || {
            lines = up.run(&format!("logs {name} --json")).json_lines(0);
            (0..200).all(|n| lines.iter().any(|line| line["text"] == format!("voice {n}")))
        });
        assert!(lines.iter().all(|line| line["task"] == "talk" && line["job"] == name));
        let workers = || lines.iter().map(|line| line["worker"].as_str().unwrap());
        ["w0.", "w1."].iter().all(|bank| workers().any(|worker| worker.starts_with(bank)))
    });

    failure(&flood);
    eventually("the flood is summed up", || {
        let shown = up.run("logs flood").stdout;
        assert!(shown.lines().count() < 20_000);
        shown.contains("lines are left out") && shown.contains("drowned")
    });
}

#[test]
fn a_follower_outlasts_a_leader_and_explain_names_the_task_that_runs_longest() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 1 --workers 2");
    let (client, gate) = (up.client(), Gate::new(&turn, "the-gate"));
    let job = client.submit("slow", &Talk::Around(gate.clone())).unwrap();
    let mut followed = job.logs(true).map(|line| line.unwrap().text);
    assert_eq!(followed.next().unwrap(), "before <b>");
    let follower = Process::capture(&mut up.command("logs slow --follow"));

    let runs_at = gate.first_arrival();
    let idle = up.pids("worker").iter().position(|&pid| pid != runs_at).unwrap();
    up.kill_worker_and_leader(&client, idle, 0);
    eventually("explain names the task", || {
        let text = up.run("explain slow").stdout;
        text.contains(" s: `talk` at depth 0, by w0.") && text.contains(r#"with {"Around":"#)
    });
    gate.open();
    assert_eq!(followed.last().unwrap(), "after");
    assert!(follower.finish().stdout.ends_with("] after\n"));
    assert!(!up.run("explain slow").stdout.contains("longest"));
    let elapsed_ms = done(&job).elapsed_ms;
    assert!(elapsed_ms >= 1000 && job.status().unwrap().elapsed_ms == elapsed_ms);
}

#[test]
fn the_page_shows_what_a_job_and_its_machines_are_doing() {
    if skips_unless("chromedriver --version") {
        return;
    }
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 2 --workers 2");
    let (client, gate) = (up.client(), Gate::new(&turn, "gate"));
    let first = Do::FailOnce(turn.path("once"));
    let job = client.submit("watched", &Talk::Everything(gate.clone())).unwrap();
    let browser = Browser::open(&turn, &up.status_page());
    browser.expect("#counters", "18,446,744,073,709,551,615");
    browser.expect("#bounds", "42");
    browser.expect("#types", "talk");
    browser.expect("#output", "before <b>");
    browser.expect("#jobs .chosen td:nth-child(3)", " s");
    browser.expect("#machines tbody", "% of ");
    gate.open();
    done(&job);
    done(&client.submit("retried", &first).unwrap());
    browser.expect("#errors", "task `do` at depth 0");
}

#[test]
fn wait_does_not_count_what_was_done_before_it_began() {
    let turn = Turn::take();
    // Half of the tree must run on the worker that waits, so that needs a second slot.
    let up = Up::with_test_tasks(&turn, "--banks 1 --workers 2 --slots 2");
    let wait = Do::Spawn(Do::Wait(Gate::new(&turn, "gate")).into());
    let job = up.client().submit("old", &Do::All(vec![Do::tree(9, 0), wait])).unwrap();
    eventually("only the last task is left", || job.status().unwrap().tally.finished == 1023);
    let progress = up.run("wait old --timeout 7s").stderr;
    assert!(progress.contains("1,023 tasks, 0/s"), "{progress}");
}

#[test]
fn a_wrong_address_is_soon_explained() {
    let _turn = Turn::take();
    let (began, nobody) = (Instant::now(), free_address());
    run(&mut allback(&format!("status --join {nobody}")))
        .assert_error(&format!("cannot reach {nobody}: Connection refused"));
    assert!(began.elapsed() < Duration::from_secs(10));
    // No name server is asked about a name with an empty label.
    let began = Instant::now();
    run(&mut allback("status --join no..where:7400"))
        .assert_error("the name in no..where:7400 does not resolve");
    assert!(began.elapsed() < Duration::from_secs(10));
}
