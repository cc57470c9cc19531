//! Machines that are alive and broken, and tasks that fail everywhere.

use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;
use std::{fs, thread};

use allback::status::Flaw;
use allback::{Context, Task, TaskError};
use serde::{Deserialize, Serialize};

use crate::browser::Browser;
use crate::harness::*;
use crate::tasks::{Do, pattern};

/// A binary tree. A leaf counts `leaves`, unless `folder` has a file named after its worker's process. Another
/// file there makes that process slow.
#[derive(Clone, Serialize, Deserialize)]
pub struct Cube {
    depth: u32,
    folder: PathBuf,
}

impl Task for Cube {
    const NAME: &'static str = "cube";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        if let Some(depth) = self.depth.checked_sub(1) {
            return Ok((0..2).try_for_each(|_| cx.spawn(&Cube { depth, ..self.clone() }))?);
        }
        if self.folder.join(std::process::id().to_string()).exists() {
            Err("the solver is <b>missing")?;
        }
        thread::sleep(Duration::from_millis(5));
        let slow = self.folder.join(format!("slow {}", std::process::id()));
        match fs::read_to_string(slow).as_deref() {
            Ok("hangs") => {
                eventually("the run is cancelled", || cx.is_cancelled());
                fs::write(self.folder.join("cancelled"), "")?;
            }
            Ok(_) => thread::sleep(Duration::from_millis(300)),
            Err(_) => {}
        }
        cx.add("leaves", 1);
        Ok(())
    }
}

#[derive(Serialize, Deserialize)]
pub enum Risky {
    /// Spawns this, and a task that needs the file.
    Beside(Do, PathBuf),
    Needs(PathBuf),
    /// Names its replacement, and then errs or, if it is told to, crashes.
    Or(Do, bool),
}

impl Task for Risky {
    const NAME: &'static str = "risky";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        match self {
            Risky::Beside(other, path) => cx.spawn(&other).and(cx.spawn(&Risky::Needs(path)))?,
            Risky::Needs(path) if path.exists() => {}
            Risky::Needs(_) => Err("the cube is too hard")?,
            Risky::Or(instead, crashes) => {
                cx.add("dropped", 1);
                cx.on_failure(&instead)?;
                if crashes { std::process::abort() } else { Err("the cube is too hard")? }
            }
        }
        Ok(())
    }
}

#[test]
fn a_worker_that_lacks_the_solver_costs_no_job_and_is_named_until_it_is_mended() {
    if skips_unless("chromedriver --version") {
        return;
    }
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 2 --workers 4");
    let (client, sick, mut names) = (up.client(), up.pids("worker")[0], 0..);
    let mut search = || {
        let (name, task) = (names.next().unwrap(), Cube { depth: 9, folder: turn.path("") });
        assert_eq!(
            done(&client.submit(&format!("{name}"), &task).unwrap()).counters["leaves"],
            512
        );
        Vec::from_iter(client.status().unwrap().barred().map(|(worker, _)| worker.pid))
    };
    fs::write(turn.path(&sick.to_string()), "").unwrap();
    eventually("it is named, and no other", || search() == [sick]);

    let words =
        "is sick, and is kept from `cube`: task `cube` at depth 9: the solver is <b>missing";
    assert!(up.run("status").stdout.contains(words));
    Browser::open(&turn, &up.status_page()).expect("#barred", words);
    let metrics = run(Command::new("curl").args(["-s", &format!("{}metrics", up.status_page())]));
    let mut series = metrics.stdout.lines().filter(|it| it.starts_with("allback_worker_barred{"));
    assert!(series.next().unwrap().contains(r#"type="cube",job_id="",flaw="sick"} 1"#));

    fs::remove_file(turn.path(&sick.to_string())).unwrap();
    eventually("it has been tried again, and is cleared", || search().is_empty());
}

#[test]
fn a_slow_worker_is_named_and_its_late_runs_start_again_elsewhere_and_count_once() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 1 --workers 4 --slots 2");
    let (client, slow, mut names) = (up.client(), up.pids("worker")[0], 0..);
    let mut search = || {
        let (name, task) = (names.next().unwrap(), Cube { depth: 9, folder: turn.path("") });
        assert_eq!(
            done(&client.submit(&format!("{name}"), &task).unwrap()).counters["leaves"],
            512
        );
        client.status().unwrap().barred().any(|(it, bar)| (it.pid, bar.flaw) == (slow, Flaw::Slow))
    };
    let file = turn.path(&format!("slow {slow}"));
    fs::write(&file, "").unwrap();
    eventually("it is named", &mut search);
    // From now on a job is done only if every leaf that comes there is taken away again.
    fs::write(&file, "hangs").unwrap();
    eventually("a late run has been cancelled", || search() && turn.path("cancelled").exists());
}

#[test]
fn a_parked_task_is_listed_and_holds_back_only_the_verdict_until_it_is_retried() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 2 --workers 4");
    let (client, mended) = (up.client(), turn.path("mended"));
    let task = serde_json::to_string(&Risky::Beside(Do::tree(5, 0), mended.clone())).unwrap();
    for name in ["retried", "cancelled"] {
        let mut submit =
            up.command(&format!("submit --on-failure park --wait --json {name} risky"));
        let status = run(submit.arg(&task)).json_lines(5).pop().unwrap();
        assert_eq!(
            (&status["counters"]["tasks"], &status["parked"]["tasks"]),
            (&63.into(), &1.into())
        );
        let reason = status["parked"]["reasons"][0].as_str().unwrap();
        assert!(
            status["verdict"].is_null() && reason.contains("too hard") && reason.contains("mended")
        );
    }
    for command in ["status", "status retried", "wait retried"] {
        let Ran { stdout, stderr, .. } = up.run(command);
        assert!(
            stdout.contains("too hard") && (stdout + &stderr).contains("allback retry"),
            "{command}"
        );
    }
    let home = client.job("retried").unwrap().id().home();
    assert!(up.run("explain retried").stdout.contains(&format!("bank {home}, parked")));
    assert_eq!(total(&client, |bank| bank.tasks_surplus), 0);
    assert_eq!(up.run("cancel cancelled --json").json()["verdict"], "cancelled");
    up.run("retry cancelled").assert_error("has ended");

    fs::write(mended, "").unwrap();
    assert_eq!(up.run("retry retried --json").json()["retried"], 1);
    let status = done(&client.job("retried").unwrap());
    assert_eq!((status.tally.finished, status.parked.tasks), (65, 0));
}

#[test]
fn a_task_that_errs_or_crashes_for_good_is_replaced_by_the_one_that_it_named() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 1 --workers 3");
    let client = up.client();
    for crashes in [false, true] {
        let instead = Do::Read(client.put(pattern(1000)).unwrap());
        let status =
            done(&client.submit(&format!("{crashes}"), &Risky::Or(instead, crashes)).unwrap());
        assert_eq!((status.tally.finished, status.tally.replaced), (2, 1));
        assert_eq!(status.counters, [("bytes".into(), 1000)].into());
    }
}
