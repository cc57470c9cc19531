//! A task that is stopped again and again through no fault of its own, in a cluster without faults.

use std::time::{Duration, SystemTime};

use allback::status::Need;
use allback::{Client, Context, Error, Task, TaskError, Verdict};
use serde::{Deserialize, Serialize};

const TROUBLE: Duration = Duration::from_secs(12);
/// By `docs/monitoring.md` it is tried at last every 2 s. That makes six runs, and a few quicker ones.
const MOST_RUNS: u32 = 14;

/// Excuses itself until this time.
#[derive(Serialize, Deserialize)]
pub struct Unlucky(SystemTime);

impl Task for Unlucky {
    const NAME: &'static str = "unlucky";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        if SystemTime::now() < self.0 {
            cx.excuse();
            return Err("it is out of luck".into());
        }
        Ok(())
    }
}

/// Runs such a job and deletes it. Says what was wrong with it, or with the loans of the other jobs.
pub fn trial(client: &Client, name: &str, _: u64) -> Result<Option<String>, Error> {
    let job = client.submit(name, &Unlucky(SystemTime::now() + TROUBLE))?;
    let mut most = None;
    let status = loop {
        let status = job.wait_timeout(Duration::from_millis(300))?;
        if status.verdict.is_some() {
            break status;
        }
        for wait in client.status()?.waits.into_iter().filter(|it| it.account == Some(status.id)) {
            if let Need::Unhindered { runs, reason } = wait.need {
                most = most.max(reason.contains(Unlucky::NAME).then_some(runs));
            }
        }
    };
    job.delete()?;
    if status.verdict != Some(Verdict::Done) || most.is_none_or(|runs| runs > MOST_RUNS) {
        return Ok(Some(format!("{:?}, and `status` told of {most:?} runs", status.verdict)));
    }
    let mut loans = client.status()?.banks.into_iter().map(|bank| bank.totals.loans_taken_back);
    let lost = loans.find(|loans| loans.silent + loans.unready + loans.expired > 0);
    Ok(lost.map(|loans| format!("loans taken back beside it, without a fault: {loans:?}")))
}
