//! Up to format 3, a ready queue kept only the job that it had served last.
//!
//! A job that is not entered in the queue's turns would never have a task handed out.

use std::io;

use allback_protocol::JobId;
use allback_protocol::settings::Stake;

use super::Tree;
use crate::bank::queue::turns::Turns;

pub(super) fn enter_jobs(bank: &mut Tree) -> io::Result<()> {
    for (_, roster) in bank.at("parts.rosters.by_queue")?.entries()? {
        // An earlier step may have written the queues with today's types.
        if roster.remove("turn")?.is_none() {
            continue;
        }
        let mut turns = Turns::default();
        for job in roster.at("jobs")?.parse::<Vec<JobId>>()? {
            turns.enter(job, Stake::default(), job.serial());
        }
        roster.set("turns", Tree::of(&turns)?)?;
    }
    Ok(())
}
