//! Who gets a disk's room when there is too little.
//!
//! Runs that each have a table and want another could wait for each other for ever, or all give up and begin again
//! for ever. So a disk treats them as a cache [treats readers](crate::claim): the oldest of them waits and goes
//! first, and the younger are told that they are **behind** it, whether or not there is room.
//!
//! The oldest may want what will never fit. So only tasks of a job and type that have lately lacked room here
//! themselves are ever behind.

use std::time::{Duration, Instant};

use allback_protocol::JobId;
use allback_protocol::tables::Trouble;
use allback_protocol::task::Kind;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::wire::Refusal;

/// The run that waits for a put.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Putter {
    /// Its job, and its task's type.
    pub work: (JobId, Kind),
    /// When it first waited for a put. Any order would do, so machines' clocks need not agree.
    pub since: u64,
    /// Whether it may have room on the disks for more than this table.
    pub has_others: bool,
}

#[derive(Default)]
pub(crate) struct Precedence(Mutex<Line>);

#[derive(Default)]
struct Line {
    /// The oldest run that has other tables and lacks room: its `since`, and when it last asked.
    first: Option<(u64, Instant)>,
    /// When each kind of work last lacked room.
    short: FxHashMap<(JobId, Kind), Instant>,
}

/// Longer than any pause between two tries of a put.
const FIRST_FOR: Duration = Duration::from_secs(1);
/// Longer than it takes a run that has given way to begin again.
const SHORT_FOR: Duration = Duration::from_secs(10);

impl Precedence {
    /// Refuses a copy whose run is behind.
    pub fn admit(&self, putter: Option<Putter>) -> Result<(), Refusal> {
        let Some(putter) = putter else { return Ok(()) };
        let line = &mut *self.0.lock();
        line.first.take_if(|(_, asked)| asked.elapsed() >= FIRST_FOR);
        line.short.retain(|_, at| at.elapsed() < SHORT_FOR);
        match &mut line.first {
            Some((since, asked)) if *since == putter.since => *asked = Instant::now(),
            Some((since, _)) if *since < putter.since && line.short.contains_key(&putter.work) => {
                return Err(Refusal::Behind);
            }
            _ => {}
        }
        Ok(())
    }

    /// Learns what has come of a copy that was admitted.
    pub fn note(&self, putter: Option<Putter>, refusal: Option<&Refusal>) {
        let Some(Putter { work, since, has_others }) = putter else { return };
        let line = &mut *self.0.lock();
        match refusal {
            None => drop(line.first.take_if(|(first, _)| *first == since)),
            Some(Refusal::Disk(Trouble::Full, _)) => {
                line.short.insert(work, Instant::now());
                if has_others && line.first.is_none_or(|(first, _)| since <= first) {
                    line.first = Some((since, Instant::now()));
                }
            }
            Some(_) => {}
        }
    }
}

#[test]
fn the_oldest_run_with_other_tables_goes_before_all_younger_work_that_has_lacked_room() {
    let run = |job, age: u64, has_others| {
        let work = (JobId::new(allback_protocol::BankId::FIRST, job), Kind(0));
        Some(Putter { work, since: 10 - age, has_others })
    };
    let (disk, full) = (Precedence::default(), Refusal::Disk(Trouble::Full, String::new()));
    let is_behind = |run| disk.admit(run).is_err();
    disk.note(run(0, 9, false), Some(&full));
    assert!(!is_behind(run(0, 1, true)), "one that has nothing is in nobody's way");
    for (job, age) in [(0, 4), (1, 5), (0, 3)] {
        disk.note(run(job, age, true), Some(&full));
    }
    assert!(is_behind(run(0, 4, true)) && is_behind(run(1, 1, false)));
    assert!(!is_behind(run(1, 5, true)) && !is_behind(run(0, 9, false)));
    assert!(!is_behind(run(2, 1, true)) && !is_behind(None), "these have never lacked room");
    disk.note(run(1, 5, true), None);
    assert!(!is_behind(run(0, 4, true)));
}
