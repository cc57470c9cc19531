//! Children that must run on another host, and jobs' reports.

use std::collections::BTreeMap;
use std::process::Command;

use allback::{Context, Error, Job, JobReport, Place, Task, TaskError};
use serde::{Deserialize, Serialize};

use crate::harness::*;
use crate::programs::ship;
use crate::time_limits::lone_worker;

const LABEL: &str = "ALLBACK_HOST_LABEL";

/// Each counts itself under its host.
#[derive(Serialize, Deserialize)]
pub enum Audit {
    /// Has so many checked.
    Solve(u64),
    /// Emits its number, and the hosts of its parent and of itself.
    Check(u64, String),
    /// A line of so many, each on another worker.
    Hop(u64),
    /// Never ends on the host of this name.
    HangOn(String),
}

impl Task for Audit {
    const NAME: &'static str = "evidence.audit";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        let here = std::env::var(LABEL)?;
        cx.add(&here, 1);
        match self {
            Audit::Solve(checks) => (0..checks)
                .try_for_each(|n| cx.spawn_at(Place::OtherHost, &Audit::Check(n, here.clone())))?,
            Audit::Check(n, solver) => cx.emit(&(n, solver, here))?,
            Audit::Hop(0) => {}
            Audit::Hop(left) => cx.spawn_at(Place::Away(left), &Audit::Hop(left - 1))?,
            Audit::HangOn(host) if host == here => loop {
                std::thread::park();
            },
            Audit::HangOn(_) => {}
        }
        Ok(())
    }
}

fn on_host(up: &Up, host: &str) -> Process {
    let worker = Process::start(lone_worker(up).env(LABEL, host));
    let has_joined = || up.run("status --json").stdout.contains(&format!(r#""host":"{host}""#));
    eventually("it has joined", has_joined);
    worker
}

/// Demands that the job's report has the counts of its tasks.
fn exact_report(job: &Job) -> JobReport {
    let (counters, report) = (done(job).counters, job.report().unwrap());
    let hosts = report.hosts.iter().filter(|it| it.runs > 0).map(|it| (it.host.clone(), it.runs));
    assert_eq!((BTreeMap::from_iter(hosts), report.unlisted_runs), (counters, 0));
    report
}

/// The digest of what a shell's `command` prints, in which `$0` is `allback`.
fn sha256sum(up: &Up, command: &str) -> String {
    let mut shell = Command::new("sh");
    shell.args(["-c", &format!("{command} | sha256sum"), ALLBACK]).env("ALLBACK_JOIN", &up.join);
    run(&mut shell).stdout[..64].into()
}

#[test]
fn checks_wait_for_another_host_through_a_stop_and_a_resume_and_the_report_has_all_of_it() {
    let (turn, flags) = (Turn::take(), format!("--workers 2 --banks 2 {LABEL}=one"));
    let expect_waiting = |up: &Up| {
        let words = "50 tasks of type `evidence.audit` must run on another host than one";
        eventually("explain says why", || up.run("explain it").stdout.contains(words));
    };
    let up = Up::with_test_tasks(&turn, &flags.replace("--banks 2", "--banks 1"));
    up.client().submit("it", &Audit::Solve(50)).unwrap();
    expect_waiting(&up);
    assert_eq!(up.run("stop").code, Some(0));
    signal(up.process.pid(), libc::SIGTERM);
    up.process.finish();

    let up = Up::with_test_tasks(&turn, &flags.replace("--banks 2", "--banks 1"));
    expect_waiting(&up);
    up.client().suspend("it", turn.path("copy")).unwrap();
    let report = up.client().job("it").unwrap().report().unwrap();
    assert_eq!((report.verdict, report.runs, report.results_sha256), (Some("suspended"), 1, None));
    crate::suspending::destroy(up);

    let up = Up::with_test_tasks(&turn, &flags);
    let job = up.client().resume(turn.path("copy")).unwrap();
    eventually("explain says why", || {
        up.run("explain it").stdout.contains("another host than one")
    });
    let _other = on_host(&up, "two");
    let report = exact_report(&job);
    let runs = Vec::from_iter(report.hosts.iter().map(|it| (&*it.host, it.runs)));
    assert_eq!(runs, [("one", 1), ("two", 50)]);
    assert_eq!(report.arguments_sha256, JobReport::digest_of(&Audit::Solve(50)).unwrap());
    assert_ne!(report.arguments_sha256, JobReport::digest_of(&Audit::Solve(51)).unwrap());
    let lines = r#""$0" wait it --json | grep '^{"result":' | LC_ALL=C sort"#;
    assert_eq!((report.results, report.results_sha256.clone()), (50, Some(sha256sum(&up, lines))));
    assert_eq!(up.run("report it --json").json(), serde_json::to_value(&report).unwrap());
    assert_eq!(up.run("report it").stdout.trim_end(), report.to_string());
    up.run("report other").assert_error("no such job");
}

#[test]
fn a_lent_run_counts_for_its_borrowers_host_and_a_fence_for_the_host_that_it_struck() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--workers 1 --banks 1 --slots 1 --pools other");
    let (client, doomed) = (up.client(), on_host(&up, "doomed"));
    let hung = client.submit("hung", &Audit::HangOn("doomed".into())).unwrap();
    eventually("it runs", || total(&client, |it| it.tasks_held) == 1);
    signal(doomed.pid(), libc::SIGKILL);
    let _workers = ["a", "b", "c"].map(|host| on_host(&up, host));
    let report = exact_report(&hung);
    let struck = report.hosts.iter().filter(|it| it.fences > 0).map(|it| (&*it.host, it.runs));
    assert_eq!((report.fences, Vec::from_iter(struck)), (1, vec![("doomed", 0)]));

    let line = client.submit("line", &Audit::Hop(3000)).unwrap();
    assert_eq!(exact_report(&line).hosts.len(), 3);
    assert!(done(&line).tally.logged < 2000, "few were lent");
}

#[test]
fn a_sticky_task_a_goal_or_a_continuation_cannot_be_sent_to_another_host() {
    let turn = Turn::take();
    let up = Up::new(&turn, "--allow-programs --workers 1 --banks 1");
    for (nth, line) in ["spawn hop key=1 sticky", "once tag hop", "scope hop"].iter().enumerate() {
        let folder = prover(&turn, &format!("echo \"$id {line} away=host : 0\""));
        assert_eq!(ship(&up, &format!("{nth} hop 1"), &folder, &["sh", "it.sh"]).code, Some(0));
        let reason = failure(&up.client().job(&nth.to_string()).unwrap());
        assert!(reason.contains(&Error::NotAway.to_string()), "{reason}");
    }
}

/// The folder of a prover whose first task does `this`.
fn prover(turn: &Turn, this: &str) -> std::path::PathBuf {
    let script = format!(
        "echo allback 2 hop
        while read -r _ id _ _ _ left; do
            [ $left = 0 ] || {this}
            echo \"$id add ${LABEL} 1\" && echo \"$id done\"
        done"
    );
    std::fs::create_dir_all(turn.path("it")).unwrap();
    std::fs::write(turn.path("it/it.sh"), script).unwrap();
    turn.path("it")
}

#[test]
fn a_shipped_prover_sends_a_child_away_and_its_report_names_the_program() {
    let turn = Turn::take();
    let up = Up::new(&turn, &format!("--allow-programs --workers 1 --banks 1 {LABEL}=one"));
    let folder = prover(&turn, "echo \"$id spawn hop away=host : 0\"");
    assert_eq!(ship(&up, "it hop 17", &folder, &["sh", "it.sh"]).code, Some(0));
    assert_eq!(ship(&up, "mended hop 17", &folder, &["sh", "it.sh"]).code, Some(0));
    let with_program = |words: &str| {
        run(up.command(words).arg("--program").arg(&folder).args(["--", "sh", "it.sh"]))
    };
    assert_eq!(with_program("retry mended").code, Some(0));
    let _other = Process::start(up.command("worker --allow-programs --slots 1").env(LABEL, "two"));
    let report = exact_report(&up.client().job("it").unwrap());
    assert_eq!((&*report.first_task, report.hosts.len()), ("hop", 2));
    assert_eq!(report.arguments_sha256, sha256sum(&up, "printf 17"));

    assert_eq!(with_program("report it").code, Some(0));
    with_program("report mended").assert_error("may have been given another");
    prover(&turn, "true");
    with_program("report it").assert_error(&report.program.unwrap());
}
