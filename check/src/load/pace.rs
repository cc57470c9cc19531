//! Jobs that must keep their pace through a fault which they have no need to notice.

use std::thread::sleep;
use std::time::{Duration, Instant};

use allback::{Client, Context, Error, Place, Task, TaskError, Verdict};
use serde::{Deserialize, Serialize};

use crate::record;

const LEAVES: u64 = 300_000;
/// A bank that handed out one task for each idle slot and round trip would need minutes.
const LEAVES_WITHIN: Duration = Duration::from_secs(30);
const HOPS: u32 = 100;
/// On a busy machine few hops fit in the term of a loan, so not every line shows that loans work.
const LENT_WITHIN: Duration = Duration::from_secs(10);
/// Longer than anyone would keep an answer of the name server.
pub const WITHOUT_NAMES_MS: u64 = 50_000;

#[derive(Serialize, Deserialize)]
pub enum Pace {
    /// Tries keys until it is away from the first bank, and then spawns the leaves.
    FanOut(u64),
    /// It is slow until a fault has struck, so that most leaves still wait then.
    Leaf,
    Hop(u32),
}

impl Task for Pace {
    const NAME: &'static str = "pace";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        match self {
            Pace::FanOut(key) if cx.worker().bank.0 == 0 => {
                cx.spawn_at(Place::Key(key), &Pace::FanOut(key + 1))?
            }
            Pace::FanOut(_) => (0..LEAVES).try_for_each(|_| cx.spawn(&Pace::Leaf))?,
            Pace::Leaf if record::strikes() == 0 => {
                sleep(Duration::from_millis(20));
                cx.add("before", 1);
            }
            Pace::Leaf | Pace::Hop(0) => {}
            Pace::Hop(left) => cx.spawn_at(Place::Away(left.into()), &Pace::Hop(left - 1))?,
        }
        Ok(())
    }
}

/// Leaves wait at the second bank when that loses its workers. The first bank's must run them.
pub fn deserted(client: &Client, name: &str, _: u64) -> Result<Option<String>, Error> {
    let job = client.submit(name, &Pace::FanOut(0))?;
    record::await_strike();
    let status = job.wait_timeout(LEAVES_WITHIN)?;
    job.cancel()?;
    job.wait()?;
    job.delete()?;
    // The leaves count this themselves, since very many run before a client can ask.
    let before = status.counters.get("before").copied().unwrap_or(0);
    let (verdict, after) = (status.verdict, status.tally.finished);
    let is_right = verdict == Some(Verdict::Done) && before < LEAVES / 2;
    Ok((!is_right).then(|| format!("{verdict:?}: {before} tasks at the fault, and then {after}")))
}

/// Lines hop from worker to worker while no name can be looked up. A hop that is lent is not logged.
pub fn nameless(client: &Client, name: &str, _: u64) -> Result<Option<String>, Error> {
    record::await_strike();
    let (began, mut lent_at) = (Instant::now(), Instant::now());
    while began.elapsed() < Duration::from_millis(WITHOUT_NAMES_MS) {
        let job = client.submit(name, &Pace::Hop(HOPS))?;
        let tally = job.wait()?.tally;
        job.delete()?;
        if lent_at.elapsed() > LENT_WITHIN {
            return Ok(Some(format!("no loans from {:?} into the fault", lent_at - began)));
        } else if tally.logged < tally.finished * 9 / 10 {
            lent_at = Instant::now();
        }
        sleep(Duration::from_millis(100));
    }
    Ok(None)
}
