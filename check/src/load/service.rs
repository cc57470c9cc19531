//! The customers of a service: jobs that are billed, tasks that ask for a pool, and clients that die.

use std::iter::repeat_with;
use std::process::Command;
use std::thread::sleep;
use std::time::{Duration, Instant};

use allback::{Client, ClientOptions, Error, Job, Verdict};

use super::PATIENCE;
use super::client::persist;
use super::errand::{Errand, Leg};
use crate::record::{self, Bill, Entry, SECOND, Time};

/// How long a job of `run` outlives its client.
const RUN_PATIENCE: Time = 8 * SECOND;
/// Longer than any scenario.
const ENDLESS_MS: u64 = 3_600_000;

/// What was wrong with a job's end.
type Wrong = Result<Option<String>, Error>;

/// Tasks of one or two slots, for their bill.
pub fn billed(client: &Client, name: &str, number: u64) -> Wrong {
    let root = Errand::root(number, repeat_with(uneven_leg).take(12));
    finish(&persist(|| client.submit(name, &root))?, &root)
}

/// Tasks that ask for a pool.
pub fn placed(client: &Client, name: &str, number: u64) -> Wrong {
    let leg = || Leg { followers: 1, ..Leg::of(fastrand::u64(..100)) };
    let pooled = repeat_with(|| Leg { is_pooled: true, ..leg() }).take(8);
    let root = Errand::root(number, pooled);
    finish(&persist(|| client.submit(name, &root))?, &root)
}

/// A job of `run`, which must outlast its patience while its client lives, and fail once that is killed.
pub fn attended(client: &Client, name: &str, number: u64) -> Wrong {
    let is_killed = fastrand::bool();
    let ms = if is_killed { ENDLESS_MS } else { RUN_PATIENCE / 1_000 + 2_000 };
    let mut runner = Command::new("/proc/self/exe")
        .args(format!("record --record record --node {name} runner {number} {ms}").split(' '))
        .env("ALLBACK_RUN_PATIENCE", format!("{RUN_PATIENCE}us"))
        .env("ALLBACK_CONNECT_TIMEOUT", "10m")
        .spawn()
        .expect("this program can be started");
    let mut found = None;
    while is_killed && found.is_none() && matches!(runner.try_wait(), Ok(None)) {
        sleep(Duration::from_millis(500));
        found = persist(|| client.jobs())?
            .into_iter()
            .find(|job| job.counters.contains_key(&Errand::counter(number)));
    }
    let killed = record::now();
    if found.is_some() {
        runner.kill().expect("it is a child");
    }
    let exit = runner.wait().expect("it is a child");
    let Some(found) = found else {
        return Ok((!exit.success()).then(|| format!("{exit} of its client, which lived")));
    };
    let job = persist(|| client.job(&found.name))?;
    let verdict = persist(|| job.wait_timeout(PATIENCE))?.verdict;
    let grace = RUN_PATIENCE.max(persist(|| job.status())?.elapsed_ms * 1_000 / 5);
    record::write(Entry::Expired { job: number, earliest: killed, due: killed, grace });
    discard(&job);
    let too_soon = found.verdict.map(|verdict| format!("{verdict} while its client lived"));
    Ok(too_soon.or(unless_failed(verdict, "client")))
}

/// The client of that job, in a process of its own.
pub fn runner(options: ClientOptions, job: u64, ms: u64) -> anyhow::Result<()> {
    let mut results =
        Client::connect(options)?.run::<u32>(&Errand::root(job, [Leg::of(ms)]))?.results;
    results.sort();
    anyhow::ensure!(results == [0, 1], "`run` gave {results:?}");
    Ok(())
}

fn uneven_leg() -> Leg {
    let leg = Leg::of(fastrand::u64(200..600));
    Leg { slots: fastrand::u32(1..=2), followers: fastrand::u32(..3), ..leg }
}

/// Waits so long for a verdict, and meanwhile writes down what the job has cost.
fn watch(job: &Job, number: u64, limit: Duration) -> Result<Option<Verdict>, Error> {
    let began = Instant::now();
    loop {
        let rest = limit.saturating_sub(began.elapsed()).min(Duration::from_millis(250));
        let status = persist(|| job.wait_timeout(rest))?;
        record::write(Entry::Billed(Bill {
            job: number,
            cost: (status.slot_seconds * SECOND as f64) as Time,
            unfinished: status.unfinished,
            verdict: status.verdict.clone(),
        }));
        if status.verdict.is_some() || began.elapsed() >= limit {
            return Ok(status.verdict);
        }
    }
}

/// Demands that a job is done and exact, and deletes it.
fn finish(job: &Job, root: &Errand) -> Wrong {
    let wrong = match watch(job, root.job(), PATIENCE)? {
        Some(Verdict::Done) => {
            let mut results: Vec<u32> = persist(|| job.results().collect())?;
            results.sort();
            (!results.iter().copied().eq(0..root.size())).then(|| format!("{results:?}"))
        }
        verdict => Some(format!("{verdict:?}")),
    };
    discard(job);
    Ok(wrong)
}

fn unless_failed(verdict: Option<Verdict>, words: &str) -> Option<String> {
    let is_right = matches!(&verdict, Some(Verdict::Failed { reason }) if reason.contains(words));
    (!is_right).then(|| format!("{verdict:?}"))
}

fn discard(job: &Job) {
    persist(|| job.cancel().and_then(|()| job.wait()).and_then(|_| job.delete())).ok();
}
