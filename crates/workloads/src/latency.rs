//! `latency`: short jobs, one after the other, timed from their last task's end.
//!
//! That moment is read from the worker's clock, so on several machines the figures are only as good
//! as their clocks agree.

use std::collections::HashMap;
use std::sync::mpsc;
use std::time::{Duration, SystemTime};

use allback::status::EventKind;
use allback::{Client, Context, Place, TableId, TableRef, Task, TaskError};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::answer::{Answer, count_task, counter, mix};
use crate::content::Content;
use crate::{Bench, BenchError};

/// The size of a `latency`.
#[derive(Clone, Debug, clap::Args)]
pub struct Latency {
    /// How many jobs to run
    #[arg(long, default_value_t = 200, value_parser = clap::value_parser!(u64).range(1..))]
    pub jobs: u64,
    /// How many tasks the first task of each sends to other nodes, with a new table
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u64).range(1..))]
    pub width: u64,
}

impl Latency {
    pub(crate) fn run(&self, bench: &mut Bench) -> Result<(), BenchError> {
        let expected = Answer {
            tasks: 1 + self.width,
            max_depth: 1,
            tables_created: 1,
            results: 1,
            ..Answer::default()
        };
        let frees = watch_frees(bench.client().clone());
        let mut last_use = HashMap::new();
        let (mut to_verdict, mut to_free) = (Vec::new(), Vec::new());
        for n in 0..self.jobs {
            let start = Start { seed: mix(bench.seed(), n), width: self.width };
            let job = bench.run_job(&start, expected)?;
            let verdict_us = unix_us();
            let ended_us = counter(&job.status()?, ENDED_US);
            to_verdict.push(verdict_us.saturating_sub(ended_us));
            for table in job.results::<TableId>() {
                last_use.insert(table?, ended_us);
            }
        }
        while !last_use.is_empty() {
            let Ok((table, freed_us)) = frees.recv_timeout(Duration::from_secs(30)) else {
                bench.problem(format!("{} tables were not seen to be freed", last_use.len()));
                break;
            };
            to_free.extend(last_use.remove(&table).map(|used| freed_us.saturating_sub(used)));
        }
        bench.figure("ms_to_verdict", percentiles(to_verdict));
        bench.figure("ms_to_free", percentiles(to_free));
        Ok(())
    }
}

#[derive(Serialize, Deserialize)]
pub struct Start {
    seed: u64,
    width: u64,
}

/// May be the job's last task, and hold the table's last reference.
#[derive(Serialize, Deserialize)]
pub struct Last(TableRef);

impl Task for Start {
    const NAME: &'static str = "latency";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        count_task(cx);
        let last = Last(Content { seed: self.seed, len: 4096 }.put(cx)?);
        cx.emit(&last.0.id())?;
        for n in 0..self.width {
            cx.spawn_at(Place::Away(mix(self.seed, n)), &last)?;
        }
        Ok(())
    }
}

impl Task for Last {
    const NAME: &'static str = "latency.last";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        count_task(cx);
        cx.max(ENDED_US, unix_us());
        Ok(())
    }
}

const ENDED_US: &str = "ended_us";

/// Tells when this client hears of each free, which is a little after it happens.
fn watch_frees(client: Client) -> mpsc::Receiver<(TableId, u64)> {
    let (sender, frees) = mpsc::channel();
    std::thread::spawn(move || {
        for event in client.events(true).map_while(Result::ok) {
            if let EventKind::TableFreed { table } = event.kind
                && sender.send((table, unix_us())).is_err()
            {
                break;
            }
        }
    });
    frees
}

fn unix_us() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64
}

fn percentiles(mut times_us: Vec<u64>) -> Value {
    times_us.sort_unstable();
    let at = |percent: usize| {
        let rank = (times_us.len() * percent).div_ceil(100).checked_sub(1)?;
        Some(times_us[rank] as f64 / 1000.0)
    };
    json!({ "p50": at(50), "p90": at(90), "p99": at(99), "max": at(100) })
}
