//! What waits on a worker, job by job, and what it should therefore be passed by another.
//!
//! A worker's [`Appetite`](crate::commit::Appetite) only keeps it busy. This keeps it busy with the
//! right tasks: some of every job, and the best of each. It is all hints, and no promise rests on it.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{JobId, WorkerId};

/// A shelf lists no more jobs than this. A worker that has more needs no further ones.
pub const MAX_JOBS: usize = 32;

/// The tasks that wait in one place.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Shelf {
    /// How many of each job should wait here, so that it lasts until the next look.
    pub depth: u32,
    /// One for each job.
    pub stocks: SmallVec<[Stock; 1]>,
}

/// The tasks of one job that wait in one place.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stock {
    /// Their job.
    pub job: JobId,
    /// How many they are, or at least are.
    pub tasks: u32,
    /// The lowest priority among the best [`Shelf::depth`] of them.
    pub floor: i32,
}

/// Asks for the best waiting tasks of a job to go to another worker.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pass {
    /// Whose tasks.
    pub job: JobId,
    /// Only those of a higher priority than this, if it is given.
    pub above: Option<i32>,
    /// At most so many.
    pub tasks: u32,
    /// Who is to have them.
    pub to: WorkerId,
}

impl Shelf {
    /// What the owner of this shelf should be passed of what another can spare, if anything.
    ///
    /// It is never anything while there is one job and one priority.
    pub fn wish(&self, owner: WorkerId, offer: &Stock) -> Option<Pass> {
        let own = self.stocks.iter().find(|stock| stock.job == offer.job);
        let tasks = own.map_or(0, |own| own.tasks);
        let has_rival = self.stocks.len() > usize::from(own.is_some());
        let (above, tasks) = match own {
            _ if self.stocks.len() >= MAX_JOBS => return None,
            _ if offer.tasks == 0 => return None,
            Some(own) if offer.floor > own.floor => (Some(own.floor), self.depth),
            _ if has_rival && offer.tasks > tasks => (None, self.depth.saturating_sub(tasks)),
            _ => return None,
        };
        (tasks > 0).then_some(Pass { job: offer.job, above, tasks, to: owner })
    }

    /// Counts tasks of about this `priority` that are on their way, so as not to wish twice.
    pub fn expect(&mut self, pass: &Pass, priority: i32) {
        let Pass { job, tasks, .. } = *pass;
        match self.stocks.iter_mut().find(|stock| stock.job == job) {
            Some(own) => {
                (own.tasks, own.floor) = (own.tasks.saturating_add(tasks), own.floor.max(priority))
            }
            None => self.stocks.push(Stock { job, tasks, floor: priority }),
        }
    }
}
