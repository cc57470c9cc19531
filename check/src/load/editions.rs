//! One task type in four editions, none of which may ever decode another's tasks.

use std::collections::BTreeMap;
use std::time::Duration;

use allback::{Client, Context, Error, Place, Task, TaskError, Verdict, Worker};
use serde::{Deserialize, Serialize};

use super::PATIENCE;

/// How many editions workers have. Nobody has the next.
pub const EDITIONS: usize = 3;
const LEAVES: u32 = 128;

/// Each halves a range, and counts its leaves under the name of the edition that ran them.
macro_rules! edition {
    ($module:ident, $version:literal, $first:ident, $second:ident) => {
        mod $module {
            use super::*;

            #[derive(Serialize, Deserialize)]
            pub struct Range {
                pub $first: u32,
                pub $second: u32,
            }

            impl Task for Range {
                const NAME: &'static str = "range";
                const VERSION: u32 = $version;

                fn run(self, cx: &mut Context) -> Result<(), TaskError> {
                    let Range { from, to } = self;
                    if to <= from + 1 {
                        cx.add(stringify!($module), 1);
                        return Ok(());
                    }
                    let middle = from.midpoint(to);
                    cx.spawn(&Range { from, to: middle })?;
                    let place = Place::Key(fastrand::u64(..));
                    Ok(cx.spawn_at(place, &Range { from: middle, to })?)
                }
            }
        }
    };
}

edition!(plain, 0, from, to);
edition!(swapped, 0, to, from);
edition!(second, 2, from, to);
edition!(unknown, 3, from, to);

pub fn teach(worker: Worker, edition: usize) -> Worker {
    match edition {
        0 => worker.task::<plain::Range>(),
        1 => worker.task::<swapped::Range>(),
        _ => worker.task::<second::Range>(),
    }
}

/// Runs a job of some edition and deletes it. Says what was wrong with its end.
pub fn trial(client: &Client, name: &str, number: u64) -> Result<Option<String>, Error> {
    let (from, to) = (0, LEAVES);
    let (edition, job) = match number % 16 {
        15 => (None, client.submit(name, &unknown::Range { from, to })?),
        n if n % 3 == 0 => (Some("plain"), client.submit(name, &plain::Range { from, to })?),
        n if n % 3 == 1 => (Some("swapped"), client.submit(name, &swapped::Range { from, to })?),
        _ => (Some("second"), client.submit(name, &second::Range { from, to })?),
    };
    let status = job.wait_timeout(edition.map_or(Duration::from_secs(2), |_| PATIENCE))?;
    let counters = BTreeMap::from_iter(edition.map(|name| (name.to_owned(), LEAVES.into())));
    let right = status.verdict == edition.map(|_| Verdict::Done) && status.counters == counters;
    job.cancel()?;
    job.wait()?;
    job.delete()?;
    Ok((!right).then(|| format!("{:?} and {:?} for {edition:?}", status.verdict, status.counters)))
}
