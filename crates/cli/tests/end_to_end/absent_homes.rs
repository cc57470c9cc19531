//! The runs of a job whose home is down, or which is frozen, leave their slots to other jobs, whatever they wait for.

use std::fs;
use std::thread::sleep;
use std::time::Duration;

use allback::{Client, Context, Task, TaskError};
use serde::{Deserialize, Serialize};

use crate::harness::*;
use crate::homes::name_at;
use crate::replicas::Site;
use crate::tasks::{Do, Gate};

/// Improves a bound until it is stopped. It passes one gate as it begins, and the other once it is asked to drain.
#[derive(Serialize, Deserialize)]
pub struct Bidder(Gate, Gate);

impl Task for Bidder {
    const NAME: &'static str = "bidder";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        Do::Wait(self.0).run(cx)?;
        let (mut score, mut draining) = (0, Some(self.1));
        while !cx.is_cancelled() {
            if let Some(gate) = draining.take_if(|_| cx.is_draining()) {
                Do::Wait(gate).run(cx)?;
            }
            score += 1;
            cx.offer_max("best", score, &())?;
            sleep(Duration::from_millis(20));
        }
        Ok(())
    }
}

fn names_by_home(client: &Client) -> [String; 2] {
    [0, 1].map(|bank| name_at(client, bank, "job"))
}

#[test]
fn an_offer_to_a_job_that_was_left_frozen_keeps_no_slot() {
    let turn = Turn::take();
    let site = Site::start(&turn, 2);
    let (client, gates) =
        (connect(&site.join()), ["began", "drains"].map(|it| Gate::new(&turn, it)));
    let mut worker = std::process::Command::new(std::env::current_exe().unwrap());
    worker.args(["--exact", "tasks::worker_program", "--ignored", "--nocapture"]);
    worker.env("ALLBACK_JOIN", site.join()).env("ALLBACK_BANK", "0");
    let _worker = Process::start(worker.env("ALLBACK_SLOTS", "1"));
    let [other, frozen] = names_by_home(&client);
    gates.iter().for_each(Gate::open);
    let [began, drains] = gates;
    let job = client.submit(&frozen, &Bidder(began.clone(), drains.clone())).unwrap();
    eventually("it has the slot", || !began.arrived().is_empty());

    let mut suspend = site.command(&format!("suspend {frozen} --grace 4s --to"));
    let suspend = Process::start(suspend.arg(turn.path("copy")));
    eventually("it is paused", || !drains.arrived().is_empty());
    // The job is frozen from the end of the grace to that of the lease. At any other time it keeps the only slot.
    drop(suspend);
    done(&client.submit(&other, &Do::Count).unwrap());
    assert_eq!(job.status().unwrap().verdict, None);
}

#[test]
fn a_shipped_task_that_waits_to_hear_of_a_new_program_keeps_no_slot() {
    let turn = Turn::take();
    let mut site = Site::start(&turn, 2);
    let (client, folder, began) = (connect(&site.join()), turn.path("code"), turn.path("began"));
    let script = r#"echo allback 2 long short
while read -r _ n type _; do
    if [ "$type" = long ]; then touch "$1"; read -r _; else echo "$n done"; fi
done
"#;
    fs::create_dir(&folder).and(fs::write(folder.join("run.sh"), script)).unwrap();
    let submit = |site: &Site, name: &str, task: &str| {
        let mut submit = site.command(&format!("submit {name} {task} --json --program"));
        run(submit.arg(&folder).args(["--", "sh", "run.sh"]).arg(&began)).json();
    };
    let _keepers = ["a", "b", "c"].map(|it| {
        let flags = format!("worker --tables-only --bank 0 --domain {it} --dir");
        Process::start(site.command(&flags).arg(turn.path(it)))
    });
    let start_worker = |site: &Site| {
        Process::start(&mut site.command("worker --allow-programs --slots 1 --bank 0"))
    };
    let ([other, orphaned], worker) = (names_by_home(&client), start_worker(&site));
    submit(&site, &orphaned, "long");
    eventually("it has the slot", || began.exists());

    // Neither the new leader nor the new worker has heard from that job's home.
    for bank in [1, 0] {
        (0..3).for_each(|seat| site.stop(bank, seat));
    }
    drop(worker);
    (0..3).for_each(|seat| site.run(0, seat));
    let _worker = start_worker(&site);
    sleep(Duration::from_secs(5));
    submit(&site, &other, "short");
    done(&client.job(&other).unwrap());
}
