//! While one bank is stopped, the work of the others keeps its pace and its disks' room.

use std::time::{Duration, Instant};

use allback::status::BankStatus;
use allback::{Client, Context, Place, TableRef, Task, TaskError};
use serde::{Deserialize, Serialize};

use crate::harness::*;
use crate::tasks::pattern;

const CHAINS: u64 = 20;

/// Chains without an end. Each step reads the last one's table, and puts 8 KB for the next, elsewhere.
#[derive(Serialize, Deserialize)]
pub enum Chains {
    Begin,
    Step(u64, Option<TableRef>),
}

impl Task for Chains {
    const NAME: &'static str = "chains";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        let Chains::Step(key, last) = self else {
            return Ok((0..CHAINS).try_for_each(|n| cx.spawn(&Chains::Step(n << 32, None)))?);
        };
        if let Some(last) = last {
            assert_eq!(cx.map(&last)?.len(), 8000);
        }
        std::thread::sleep(Duration::from_millis(10));
        let table = cx.put(pattern(8000))?;
        Ok(cx.spawn_at(Place::Key(key), &Chains::Step(key + 1, Some(table)))?)
    }
}

/// What the first two banks have counted.
struct Sample {
    at: Instant,
    created: u64,
    freed: u64,
}

impl Sample {
    fn take(client: &Client) -> Sample {
        let up = |bank: &BankStatus| bank.id.0 < 2;
        let answers = std::iter::repeat_with(|| (Instant::now(), client.status().unwrap().banks));
        let mut answers =
            answers.map(|(at, banks)| (at, Vec::from_iter(banks.into_iter().filter(up))));
        let (at, banks) = answers.find(|(_, banks)| banks.len() == 2).unwrap();
        let created = banks.iter().map(|bank| bank.totals.tables_created).sum();
        Sample { at, created, freed: banks.iter().map(|bank| bank.totals.tables_freed).sum() }
    }
}

#[test]
fn chains_that_put_a_table_a_step_keep_their_pace_and_room_while_a_bank_is_stopped() {
    // A longer run is in `journal/circles.md`.
    let seconds = std::env::var("OUTAGE_SECONDS").map_or(10, |it| it.parse().unwrap());
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 3 --workers 6 --slots 8");
    let client = up.client();
    // A bank that has just started trades with none until it has heard from all.
    eventually("the banks have all met", || {
        let status = client.status().unwrap();
        status.banks.len() == 3 && status.waits.is_empty()
    });
    let is_stopped = |it: &serde_json::Value| it["role"] == "bank" && it["bank"] == 2;
    let stopped = up.processes().into_iter().filter(is_stopped);
    let stopped: Vec<_> = stopped.map(|it| it["pid"].as_u64().unwrap() as u32).collect();
    stopped.iter().for_each(|&pid| signal(pid, libc::SIGSTOP));
    // A task that went to that bank would wait for it, so let the others notice first.
    eventually("the bank is missed", || client.status().unwrap().unreachable.len() == 1);
    std::thread::sleep(Duration::from_secs(1));

    let job = client.submit("chains", &Chains::Begin).unwrap();
    let mut paces = Vec::new();
    let mut sample = |last: &Sample, seconds| {
        let (finished, since) = (job.status().unwrap().tally.finished, Instant::now());
        std::thread::sleep(Duration::from_secs(seconds));
        let tasks = job.status().unwrap().tally.finished - finished;
        let (pace, next) = (tasks as f64 / since.elapsed().as_secs_f64(), Sample::take(&client));
        let (live, files) = (next.created.saturating_sub(next.freed), up.table_files());
        println!("{:.0?}: {pace:.0} tasks/s, {live} tables, {files} files", next.at - last.at);
        paces.push(pace);
        next
    };
    let start = Sample::take(&client);
    let settled = sample(&start, 8);
    let mut end = sample(&start, 10);
    for _ in 1..seconds / 10 {
        end = sample(&start, 10);
    }
    // A table is held back for some seconds, so as many come as go only once those have passed.
    let (created, freed) = (end.created - settled.created, end.freed - settled.freed);
    assert!(created > 500, "only {created} tables were put");
    assert!(freed > created / 2, "{created} tables were put, and only {freed} were freed");
    assert!(paces[paces.len() - 1] > paces[0] / 3.0, "tasks a second: {paces:.0?}");

    stopped.iter().for_each(|&pid| signal(pid, libc::SIGCONT));
    job.cancel().unwrap();
    job.wait_timeout(Duration::from_secs(120)).unwrap().verdict.unwrap();
    up.expect_no_tables(&client);
}
