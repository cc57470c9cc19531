//! Searches that offer to bounds and read them.
//!
//! A job has many bounds and few offers for each, so that a better offer seldom hides a lost one.

use std::thread::sleep;
use std::time::Duration;

use allback::{Best, Client, Context, Error, Job, Score};
use serde::{Deserialize, Serialize};

use super::search::{LONG_ENOUGH, Run};
use super::table::Table;
use crate::record::{self, Entry, JobNumber, Offer};

/// As many as a job may have. The even ones are minima, and the odd ones maxima of negative values.
const BOUNDS: u8 = 64;

/// The result that justifies an offer.
#[derive(Serialize, Deserialize)]
struct Solution {
    offer: Offer,
    table: Option<Table>,
}

pub fn run(run: &mut Run, cx: &mut Context) -> Result<(), Error> {
    run.spawn_branches(cx)?;
    let (bound, cost) = (run.rng.u8(..BOUNDS), run.rng.u32(1..));
    let offer = Offer { run: run.number, bound, cost };
    let solution = Solution { offer, table: run.put(cx, 12)? };
    record::write(Entry::Offers(offer));
    let name = &bound.to_string();
    match (bound % 2, run.rng.bool()) {
        (0, true) => cx.offer_min(name, i64::from(cost), &solution)?,
        (0, false) => cx.offer_min(name, f64::from(cost), &solution)?,
        (_, true) => cx.offer_max(name, -i64::from(cost), &solution)?,
        (_, false) => cx.offer_max(name, -f64::from(cost), &solution)?,
    }
    // Some end at once, so that the verdict races with their offers.
    if run.rng.u8(..8) == 0 {
        let since = record::now();
        let unheard = |cx: &mut Context| best(cx, bound).is_none_or(|best| best > cost);
        while unheard(cx) && !cx.is_cancelled() && record::now() < since + LONG_ENOUGH {
            sleep(Duration::from_millis(2));
        }
        record::write(Entry::Listened { run: run.number, since });
    } else if run.rng.bool() {
        run.work(30);
    }
    let costs = (0..BOUNDS).filter_map(|bound| Some((bound, best(cx, bound)?))).collect();
    record::write(Entry::Saw { run: run.number, costs });
    run.count(cx)
}

fn best(cx: &mut Context, bound: u8) -> Option<u32> {
    cx.best(&bound.to_string()).map(cost)
}

fn cost(value: Score) -> u32 {
    value.to_string().parse::<f64>().map_or(0, |value| value.abs() as u32)
}

/// Reads the bounds of a job that has its verdict, and the tables in their results.
pub fn read(client: &Client, job: JobNumber, handle: &Job) -> Result<(), Error> {
    let mut bests = Vec::new();
    for name in handle.status()?.bounds.keys() {
        let Some(Best { value, result: Solution { offer, table }, .. }) = handle.best(name)? else {
            continue;
        };
        bests.push((name.parse().unwrap_or(BOUNDS), cost(value), offer));
        if let Some(table) = table {
            let since = record::now();
            table.verify(|reference| client.map(reference))?;
            record::write(Entry::Used { table: table.id(), since });
        }
    }
    record::write(Entry::Bests { job, bests });
    Ok(())
}
