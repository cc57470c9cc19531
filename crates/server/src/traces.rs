//! Has some workers record the jobs that are [traced](allback_protocol::trace), and keeps what they send for a moment.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use allback_protocol::activity::Cursor;
use allback_protocol::link::Time;
use allback_protocol::message::FromBank;
use allback_protocol::trace::{LEASE, MAX_JOBS, MAX_WORKERS, Recorded, Relayed, Stretch};
use allback_protocol::{JobId, WorkerId};

use super::ServerState;
use super::attendance::Workers;
use super::slot_time::SlotTimes;

/// How often the workers are chosen anew, and their orders repeated.
const ORDER_INTERVAL: Duration = Duration::from_millis(500);
/// So much of one job's latest stretches is kept.
const JOB_BYTES: usize = 4 << 20;

#[derive(Default)]
pub(crate) struct Traces {
    jobs: BTreeMap<JobId, Traced>,
    /// How many stretches there have been.
    stretches: u64,
}

#[derive(Default)]
struct Traced {
    asked_at: Time,
    /// How many workers the reader wants.
    wanted: u32,
    chosen: BTreeSet<WorkerId>,
    order_at: Time,
    has_job: bool,
    /// Its last reader has finished. It stays until its room is needed, since there may be another.
    is_finished: bool,
    /// Each with the time at which it came.
    kept: VecDeque<(Cursor, Time, Relayed)>,
    bytes: usize,
}

impl Traces {
    /// Gives nothing if too many other jobs are traced.
    pub fn ask(&mut self, job: JobId, wanted: u32, after: Cursor, now: Time) -> Option<Recorded> {
        if wanted == 0 {
            self.jobs.entry(job).and_modify(|traced| traced.is_finished = true);
            return Some(Recorded { stretches: Vec::new(), cursor: after, has_job: false });
        }
        if self.jobs.len() >= MAX_JOBS && !self.jobs.contains_key(&job) {
            let (&finished, _) = self.jobs.iter().find(|(_, traced)| traced.is_finished)?;
            self.jobs.remove(&finished);
        }
        let traced = self.jobs.entry(job).or_default();
        traced.is_finished = false;
        (traced.asked_at, traced.wanted) = (now, wanted.min(MAX_WORKERS));
        let unread = traced.kept.range(traced.kept.partition_point(|(at, ..)| *at <= after)..);
        let cursor = unread.clone().next_back().map_or(after, |(at, ..)| *at);
        let aged = |(_, came_at, relayed): &(_, Time, Relayed)| Relayed {
            age_us: now.saturating_sub(*came_at).as_micros() as u64,
            ..relayed.clone()
        };
        Some(Recorded { stretches: unread.map(aged).collect(), cursor, has_job: traced.has_job })
    }

    /// `position` is the bank's.
    pub fn add(
        &mut self,
        (worker, host): (WorkerId, &str),
        recordings: Vec<(JobId, Stretch)>,
        position: u64,
        now: Time,
    ) {
        for (job, stretch) in recordings {
            // One that has left the sample goes on until its order lapses.
            let traced = self.jobs.get_mut(&job).filter(|it| it.chosen.contains(&worker));
            let Some(Traced { kept, bytes, .. }) = traced else { continue };
            self.stretches += 1;
            *bytes += stretch.bytes();
            let relayed = Relayed { worker, host: host.into(), age_us: 0, stretch };
            kept.push_back((Cursor { position, lines: self.stretches }, now, relayed));
            while let Some((.., oldest)) =
                kept.pop_front_if(|(_, came_at, _)| *bytes > JOB_BYTES || now > *came_at + LEASE)
            {
                *bytes -= oldest.stretch.bytes();
            }
        }
    }

    /// Call it with every tick.
    pub fn tend(
        &mut self,
        state: &mut ServerState,
        workers: &Workers,
        slot_times: &SlotTimes,
        now: Time,
    ) {
        self.jobs.retain(|_, traced| now < traced.asked_at + LEASE);
        for (&job, traced) in self.jobs.iter_mut().filter(|(_, it)| now >= it.order_at) {
            let runners =
                state.bank.identities().live().iter().filter(|it| it.1.profile.runs_tasks());
            let mut ranked = Vec::from_iter(runners.filter_map(|(&id, identity)| {
                let link = workers.get(&id)?.link().filter(|&it| state.links.is_open(it))?;
                let has_job = identity.has_tasks_of(job) || slot_times.has_seen(id, job);
                // Workers with neighbouring numbers are often on one machine.
                let lot = id.serial.wrapping_mul(0x9e37_79b9);
                Some((Reverse((has_job, traced.chosen.contains(&id))), lot, id, link))
            }));
            ranked.sort_unstable();
            ranked.truncate(traced.wanted as usize);
            traced.has_job = ranked.first().is_some_and(|(Reverse((has_job, _)), ..)| *has_job);
            traced.chosen = ranked.iter().map(|&(.., id, _)| id).collect();
            traced.order_at = now + ORDER_INTERVAL;
            ranked
                .into_iter()
                .for_each(|(.., link)| _ = state.links.send(link, &FromBank::Trace(job)));
        }
    }
}
