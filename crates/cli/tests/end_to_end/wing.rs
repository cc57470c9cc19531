//! What portable format 3 has beyond the annex: tasks that have checkpointed, a job that was suspended, and one that
//! was resumed.
//!
//! As with the estate, stopped clusters have these tasks in them, so their type must never change.

use std::path::Path;
use std::thread::sleep;
use std::time::Duration;

use allback::status::Verdict;
use allback::{Client, Context, Job, ResumeOptions, TableRef, Task, TaskError};
use serde::{Deserialize, Serialize};

use super::estate::HOLD;

const STEPS: u64 = 20;
const TABLE: [u8; 900] = [9; 900];

#[derive(Serialize, Deserialize)]
pub enum Wing {
    Start(TableRef),
    /// Emits each step from this one on, with a checkpoint before each. It stops halfway during the hold.
    Walk(u64, TableRef),
    Sum,
}

impl Task for Wing {
    const NAME: &'static str = "wing";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        let is_held = || std::env::var_os(HOLD).is_some();
        match self {
            Wing::Start(table) => cx.scope(&Wing::Sum, |cx| cx.spawn(&Wing::Walk(0, table)))?,
            Wing::Walk(first, table) => {
                assert!(*cx.map(&table)? == TABLE);
                for step in first..STEPS {
                    cx.checkpoint(&Wing::Walk(step, table.clone()))?;
                    while is_held() && step == STEPS / 2 {
                        sleep(Duration::from_millis(20));
                        cx.checkpoint(&Wing::Walk(step, table.clone()))?;
                    }
                    cx.add("steps", 1);
                    cx.emit(&step)?;
                }
            }
            Wing::Sum => cx.emit(&cx.results::<u64>()?.iter().sum::<u64>())?,
        }
        Ok(())
    }
}

/// Fills a cluster that is [held](HOLD). Nothing needs the `place` afterwards.
#[allow(dead_code, reason = "only the program that makes the archives calls it")]
pub fn fill(client: &Client, place: &Path) {
    for name in ["walk", "suspended walk"] {
        let job = client.submit(name, &Wing::Start(client.put(TABLE.to_vec()).unwrap())).unwrap();
        while steps(&job) < STEPS / 2 {
            sleep(Duration::from_millis(20));
        }
    }
    client.suspend("suspended walk", place.to_owned()).unwrap();
    let options = ResumeOptions { name: Some("resumed walk".into()), ..Default::default() };
    client.resume_with(place.to_owned(), options).unwrap();
}

/// Has those jobs end, checks every outcome, and deletes it all.
pub fn check(client: &Client) {
    let suspended = client.job("suspended walk").unwrap();
    assert!(matches!(suspended.status().unwrap().verdict, Some(Verdict::Suspended { .. })));
    suspended.delete().unwrap();
    for job in ["walk", "resumed walk"].map(|name| client.job(name).unwrap()) {
        let status = job.wait_timeout(Duration::from_secs(120)).unwrap();
        assert_eq!((status.verdict, steps(&job)), (Some(Verdict::Done), STEPS));
        assert!(job.results::<u64>().map(Result::unwrap).eq([STEPS * (STEPS - 1) / 2]));
        job.delete().unwrap();
    }
}

fn steps(job: &Job) -> u64 {
    job.status().unwrap().counters.get("steps").copied().unwrap_or(0)
}
