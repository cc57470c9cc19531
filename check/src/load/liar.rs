//! Rechecked jobs, on a fleet in which one machine says of every range that there is nothing in it.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::thread::sleep;
use std::time::Duration;

use allback::{
    Client, Context, Error, Fraction, JobOptions, Place, TableRef, Task, TaskError, Verdict,
};
use serde::{Deserialize, Serialize};

use super::PATIENCE;

/// The host label of that machine.
pub const LIAR: &str = "liar";
pub static IS_LIAR: AtomicBool = AtomicBool::new(false);

const LEAVES: u64 = 200;

#[derive(Serialize, Deserialize)]
pub enum Sworn {
    /// Emits the sum of the numbers from the first up to the second.
    Range(u64, u64),
    /// Emits the number in a table.
    Leaf(TableRef),
    Sum,
    Dice,
}

impl Task for Sworn {
    const NAME: &'static str = "sworn";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        match self {
            Sworn::Dice => cx.emit(&fastrand::u64(..))?,
            _ if IS_LIAR.load(Relaxed) => cx.emit(&0)?,
            Sworn::Range(from, to) if to - from == 1 => {
                let table = cx.put(from.to_string())?;
                cx.spawn(&Sworn::Leaf(table))?;
            }
            Sworn::Range(from, to) => cx.scope(&Sworn::Sum, |cx| {
                let middle = from.midpoint(to);
                cx.spawn(&Sworn::Range(from, middle))?;
                cx.spawn_at(Place::Key(middle), &Sworn::Range(middle, to))
            })?,
            Sworn::Leaf(table) => {
                let number: u64 = str::from_utf8(&cx.map(&table)?)?.parse()?;
                sleep(Duration::from_millis(5));
                cx.add("leaves", 1);
                cx.emit(&number)?;
            }
            Sworn::Sum => cx.emit(&cx.results::<u64>()?.iter().sum::<u64>())?,
        }
        Ok(())
    }
}

/// Runs the next such job and deletes it. Says what was wrong with its end.
pub fn trial(client: &Client, name: &str, _: u64) -> Result<Option<String>, Error> {
    static TRIALS: AtomicU64 = AtomicU64::new(0);
    let number = TRIALS.fetch_add(1, Relaxed);
    let (is_sampled, is_dice) = (number % 4 == 1, number % 4 == 3);
    let fraction = Fraction::new(if is_sampled { 0.3 } else { 1.0 }).expect("it is in range");
    let client = client.with_job_options(JobOptions::new().recheck(fraction));
    let job = client.submit(name, &if is_dice { Sworn::Dice } else { Sworn::Range(0, LEAVES) })?;
    let status = job.wait_timeout(PATIENCE)?;
    let barred = &status.settings.barred;
    let mut results = Vec::new();
    let is_right = match &status.verdict {
        Some(Verdict::Done) => {
            results = job.results::<u64>().collect::<Result<_, _>>()?;
            let is_exact = results == [(0..LEAVES).sum::<u64>()]
                && status.counters.get("leaves") == Some(&LEAVES);
            // A liar that was never drawn is not caught.
            !is_dice && (is_exact || is_sampled && barred.is_empty())
        }
        Some(Verdict::Failed { reason }) if is_dice => {
            reason.contains("not repeatable") && reason.contains("`sworn`")
        }
        Some(Verdict::Failed { reason }) => is_sampled && reason.contains(&format!("host {LIAR} ")),
        _ => false,
    };
    // The first trial is over before any fault, and some of its keys are the liar's.
    let is_fair = barred.iter().all(|it| it == LIAR) && (number > 0 || !barred.is_empty());
    job.cancel()?;
    job.wait()?;
    job.delete()?;
    let what =
        || format!("{:?} at {fraction}, with {results:?} and {barred:?} barred", status.verdict);
    Ok((!is_right || !is_fair).then(what))
}
