//! Owners, weights and deadlines.

use std::fs;
use std::process::Command;
use std::time::{Duration, UNIX_EPOCH};

use allback::{Client, ClientOptions, Deadline, Error, Job, JobOptions, JobSettings, Refusal};
use serde_json::json;

use crate::harness::*;
use crate::scheduling::Chore;

const ENDLESS: Chore = Chore::Endless { ms: 10 };

/// While the file `$WRONG` exists, the wall clock is `$HOURS` ahead.
const WRONG_CLOCK: &str = r#"
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int failed = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME && !access(getenv("WRONG"), F_OK)) time->tv_sec += 3600 * atoi(getenv("HOURS"));
    return failed;
}
"#;

fn finished(job: &Job) -> u64 {
    job.status().unwrap().tally.finished
}

/// Waits until `job` has had about this `part` of 600 tasks, beside the `others`.
#[track_caller]
fn expect_part(job: &Job, others: &[Job], part: f64) {
    let count = || [finished(job), others.iter().chain([job]).map(finished).sum()];
    eventually("the job has its part", || {
        let before = count();
        eventually("tasks have run", || count()[1] > before[1] + 600);
        let after = count();
        let had = (after[0] - before[0]) as f64 / (after[1] - before[1]) as f64;
        eprintln!("it had {had:.2} of the tasks");
        (had - part).abs() < 0.08
    });
}

#[test]
fn owners_share_evenly_however_many_jobs_they_have_until_one_is_given_more_weight() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 2 --workers 4 --slots 2");
    let client = up.client();
    let submit = |owner: &str, n| {
        let client = client.with_job_options(JobOptions::new().owner(owner));
        client.submit(&format!("{owner}{n}"), &ENDLESS).unwrap()
    };
    let many = Vec::from_iter((0..9).map(|n| submit("bob", n)));
    let one = submit("alice", 0);
    expect_part(&one, &many, 0.5);
    assert_eq!(up.run("update alice0 --weight 3 --json").json()["settings"]["weight"], 3.0);
    expect_part(&one, &many, 0.75);
}

#[test]
fn settings_outlast_a_repeated_submission_a_stop_and_a_suspension() {
    let (turn, flags) = (Turn::take(), "--banks 2 --workers 3 --slots 2");
    let up = Up::with_test_tasks(&turn, flags);
    let task = format!("chore {}", serde_json::to_string(&ENDLESS).unwrap());
    let submit = format!("ALLBACK_OWNER=acme submit job {task} --deadline 1h --json");
    up.run(&submit).json();
    up.run("update job --weight 2.5 --deadline 2100-01-01T00:00:00Z --json").json();
    let settings = json!({
        "owner": "acme", "weight": 2.5, "deadline_unix_ms": 4_102_444_800_000_u64, "updates": 1,
        "recheck": 0.0, "barred": [],
    });
    assert_eq!(up.run(&submit).json()["settings"], settings);
    up.run(&format!("submit job {task} --owner other")).assert_error("already submitted");
    up.run("update job").assert_error("--weight");
    up.run("update job --weight 0").assert_error("from 0.001 to 1000");
    up.run("update job --deadline soon").assert_error("expected a time");
    up.run("update job --deadline 1900000000").assert_error("expected a time");
    up.run(&format!("submit long {task} --owner {}", "x".repeat(257))).assert_error("256 bytes");
    up.run("stop --json").json();
    assert_eq!(up.process.finish().code, Some(0));

    let up = Up::with_test_tasks(&turn, flags);
    let client = up.client();
    assert_eq!(up.run("status job --json").json()["settings"], settings);
    let before = client.job("job").unwrap().status().unwrap().settings;
    client.suspend("job", turn.path("copy")).unwrap();
    up.run("update job --weight 2").assert_error("suspended");
    let job = client.resume(turn.path("copy")).unwrap();
    assert_eq!(job.status().unwrap().settings, JobSettings { updates: 0, ..before });
    let stranger = client.with_job_options(JobOptions::new().owner("other"));
    assert!(matches!(stranger.resume(turn.path("copy")), Err(Error::Refused(Refusal::NameTaken))));
    let other = job.update(JobOptions::new().owner("other")).unwrap_err();
    assert!(other.to_string().contains("owner cannot be changed"), "{other}");
}

#[test]
fn a_job_fails_at_its_deadline() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 2 --workers 2 --slots 2");
    let client = up.client();
    let until = |deadline| client.with_job_options(JobOptions::new().deadline(deadline));
    let job = client.submit("job", &ENDLESS).unwrap();
    eventually("it is under way", || finished(&job) > 200);
    job.update(JobOptions::new().deadline(Deadline::In(Duration::from_millis(300)))).unwrap();
    assert!(failure(&job).contains("it was not done by its deadline, 20"));
    up.run("update job --deadline none").assert_error("the job has ended");

    let late = until(Deadline::AtUnixMs(0)).submit("late", &Chore::Nest(0)).unwrap();
    assert!(failure(&late).contains("deadline, 1970"));
    done(&until(Deadline::In(Duration::from_secs(3600))).submit("early", &Chore::Nest(2)).unwrap());
}

#[test]
fn deadlines_go_by_a_clock_that_was_set_right_after_the_replica_started() {
    for hours in ["24", "-24"] {
        let turn = Turn::take();
        let [source, library, wrong, dir] =
            ["clock.c", "clock.so", "wrong", "bank"].map(|it| turn.path(it));
        fs::write(&source, WRONG_CLOCK).unwrap();
        let built =
            run(Command::new("cc").args(["-shared", "-fPIC", "-o"]).arg(&library).arg(source));
        assert_eq!(built.code, Some(0), "{built:?}");
        let address = free_address();
        let create = format!("bank create --bank 0 --peers {address} --dir");
        assert_eq!(run(allback(&create).arg(&dir)).code, Some(0));
        fs::write(&wrong, "").unwrap();
        let mut replica = allback(&format!("bank --bank 0 --listen {address} --dir"));
        replica.arg(dir).env("LD_PRELOAD", library).env("WRONG", &wrong).env("HOURS", hours);
        let _replica = Process::start(&mut replica);
        let client = connect(&address);
        fs::remove_file(wrong).unwrap();

        let now_ms = UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
        let submit = |name, ms| {
            let options = JobOptions::new().deadline(Deadline::AtUnixMs(now_ms + ms));
            client.with_job_options(options).submit(name, &ENDLESS).unwrap()
        };
        let (later, soon) = (submit("later", 3_600_000), submit("soon", 500));
        eventually("its deadline has ended it", || soon.status().unwrap().verdict.is_some());
        assert_eq!(later.status().unwrap().verdict, None, "{hours} hours");
    }
}

#[test]
fn a_resume_past_its_deadline_is_refused_and_leaves_the_suspended_job() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 1 --workers 1");
    let (client, copy) = (up.client(), turn.path("copy"));
    let job = client.submit("job", &ENDLESS).unwrap();
    client.suspend("job", copy.clone()).unwrap();
    let resume = |deadline| {
        client.with_job_options(JobOptions::new().deadline(deadline)).resume(copy.clone())
    };
    assert!(matches!(resume(Deadline::AtUnixMs(1)), Err(Error::NotResumed(_))));
    assert_eq!(job.status().unwrap().verdict.unwrap().word(), "suspended");
    let job = resume(Deadline::In(Duration::from_secs(3))).unwrap();
    assert!(failure(&job).contains("by its deadline"));
}

#[test]
fn a_job_belongs_to_its_credential_unless_it_names_an_owner_whose_name_stays_text() {
    let (turn, owner) = (Turn::take(), "<b>acme</b>\u{1b}[2J");
    let up = Up::with_test_tasks(&turn, "--workers 1 --tls");
    let folder = up.dir.join("credentials/operator");
    let credentials = Some(folder.clone());
    let options = ClientOptions { credentials, ..ClientOptions::new(up.join.split(',')) };
    let client = Client::connect(options).unwrap();
    assert_eq!(done(&client.submit("own", &Chore::Nest(0)).unwrap()).settings.owner, "operator");
    let client = client.with_job_options(JobOptions::new().owner(owner));
    client.submit("job", &ENDLESS).unwrap();
    for command in ["status", "status job"] {
        let shown = run(up.command(command).arg("--credentials").arg(&folder)).stdout;
        assert!(shown.contains(r"<b>acme</b>\u001b[2J"), "{shown}");
    }
    let browser = crate::browser::Browser::open(&turn, &up.status_page());
    browser.expect("body", "of <b>acme</b>");
}
