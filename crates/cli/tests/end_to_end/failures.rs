//! Machines that are alive and broken, and tasks that fail everywhere.

use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;
use std::{fs, thread};

use allback::{Context, Task, TaskError};
use serde::{Deserialize, Serialize};

use crate::browser::Browser;
use crate::harness::*;

/// A binary tree. A leaf counts `leaves`, unless `folder` has a file named after its worker's process.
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
        cx.add("leaves", 1);
        Ok(())
    }
}

#[test]
fn a_worker_that_lacks_the_solver_costs_no_job_and_is_named_until_it_is_mended() {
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
