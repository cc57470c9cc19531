//! Clean-ups that cannot run to their end.

use std::fs;

use allback::Client;
use allback::status::EventKind;
use allback_protocol::wait::Need;

use crate::harness::*;

/// Starts a worker at `bank` whose prover is this script. That gets the test's folder as its argument.
pub fn prover(up: &Up, turn: &Turn, bank: u16, script: &str) -> Process {
    let path = turn.path(&format!("prover-{}", blake3::hash(script.as_bytes())));
    fs::write(&path, script).unwrap();
    let mut worker = up.command(&format!("worker --bank {bank} --slots 2"));
    Process::start(worker.args(["--", "sh"]).arg(path).arg(turn.path("")))
}

fn failures(client: &Client) -> Vec<String> {
    let error =
        |kind| if let EventKind::CleanupFailed { error } = kind { Some(error) } else { None };
    client.events(false).map(Result::unwrap).filter_map(|event| error(event.kind)).collect()
}

#[test]
fn cleanups_that_no_worker_can_run_are_written_off_at_every_bank_but_no_task_of_a_job_is() {
    let turn = Turn::take();
    let up = Up::new(&turn, "--banks 2 --replicas 1 --workers 3");
    let client = up.client();
    let script = |bank| {
        format!(
            "echo allback 2 make{bank}
            while read -r _ id _ _ _ what; do
                if [ $what = 0 ]; then echo $id object here old : 0 && read -r _; else echo $id spawn old : 0; fi
                echo $id done
            done"
        )
    };
    let _makers = [0, 1].map(|bank| prover(&up, &turn, bank, &script(bank)));
    for name in ["make0", "make1"] {
        done(&client.submit_json(name, name, "0").unwrap());
    }
    let job = client.submit_json("job", "make0", "1").unwrap();
    let waiting = || {
        let tasks = |need| if let Need::Worker(tasks) = need { Some(tasks) } else { None };
        Vec::from_iter(client.status().unwrap().waits.into_iter().filter_map(|it| tasks(it.need)))
    };
    let count = || waiting().iter().map(|it| it.tasks).sum::<u64>();
    eventually("two clean-ups and the job's task wait", || count() == 3);

    up.run("write-off clean-ups 0123456789abcdef").assert_error("nothing waits");
    let command = format!("write-off clean-ups {}", waiting()[0].fingerprint);
    assert!(up.run("status").stdout.contains(&command));
    up.run(&format!("{command} --json")).json();
    eventually("both are given up", || failures(&client).len() == 2 && count() == 1);
    let _old =
        prover(&up, &turn, 0, "echo allback 2 old; while read -r _ id _; do echo $id done; done");
    assert_eq!(done(&job).tally.finished, 2);
}
