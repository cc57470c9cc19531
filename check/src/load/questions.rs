//! A task that has emitted much and goes on running, while all that can be asked about it is asked.

use std::thread::sleep;
use std::time::{Duration, Instant};

use allback::{Client, Context, Error, Place, Task, TaskError, Verdict};
use serde::{Deserialize, Serialize};

use super::PATIENCE;
use super::client::persist;

const RESULT_BYTES: usize = 100_000;

/// Tries keys until it is away from the first bank. Then it emits, rests and emits again.
#[derive(Serialize, Deserialize)]
pub struct Talker {
    key: u64,
    results: u64,
}

impl Task for Talker {
    const NAME: &'static str = "talker";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        let Talker { key, results } = self;
        if cx.worker().bank.0 == 0 {
            sleep(Duration::from_millis(10));
            return Ok(cx.spawn_at(Place::Key(key), &Talker { key: key + 1, results })?);
        }
        (0..results).try_for_each(|n| cx.emit(&(n, "x".repeat(RESULT_BYTES))))?;
        // Longer than the status page takes between two samples.
        sleep(Duration::from_millis(2_500));
        Ok(cx.emit(&(results, ""))?)
    }
}

/// Runs such a job, explains it and every other meanwhile, and deletes it.
pub fn trial(client: &Client, name: &str, number: u64) -> Result<Option<String>, Error> {
    let (results, began) = (1 + number % 30, Instant::now());
    let job = persist(|| client.submit(name, &Talker { key: number, results }))?;
    while persist(|| job.wait_timeout(Duration::from_millis(200)))?.verdict.is_none() {
        if began.elapsed() > PATIENCE {
            persist(|| job.cancel())?;
        }
        persist(|| client.status())?;
        for running in persist(|| client.jobs())?.iter().filter(|it| it.verdict.is_none()) {
            persist(|| client.explain(running.id))?;
        }
    }
    let verdict = persist(|| job.wait())?.verdict;
    let numbers: Vec<u64> =
        persist(|| job.results::<(u64, String)>().map(|result| Ok(result?.0)).collect())?;
    persist(|| job.delete()).ok();
    let is_right = verdict == Some(Verdict::Done) && numbers.iter().copied().eq(0..=results);
    Ok((!is_right).then(|| format!("{verdict:?} and the results {numbers:?}")))
}
