//! What a leader does while a replica's disk is nearly full.
//!
//! Only growth is answered. A state that stays or shrinks does no harm, whatever else has filled the disk.
//!
//! | a disk is | and since then | so |
//! |---|---|---|
//! | short of room | the files have grown | cuts are dropped, or else the job with the most in files fails |
//! | out of room | the state has grown a little | new jobs are refused |
//! | | it has grown more | cuts are dropped, or else the job with the most fails |
//! | | it has grown as much again | every job fails that is not tiny |

use std::collections::BTreeMap;

use allback_protocol::JobId;
use allback_protocol::limits::{JOB_ALLOWANCE_BYTES, LEAST_FREE_BYTES};
use allback_protocol::status::ReplicaStatus;

use allback_bank::Bank;
use allback_bank::Usage;

/// Larger cuts are dropped as soon as a disk is short of room.
const LARGE_CUTS_BYTES: u64 = 64 << 20;
/// So much may the files grow on such a disk. A job with less than half of it is not what has filled that.
const SHORT_STEP_BYTES: u64 = 32 << 20;
/// The same for the whole state, on a disk that is out of room. It wavers with each task that comes or goes.
const OUT_STEP_BYTES: u64 = LEAST_FREE_BYTES as u64 / 4;
/// What the state has lost is free only after the next snapshot. It may grow back by so much before a replica says so.
const SHORT_REGAINED_BYTES: u64 = 256 << 20;
const OUT_REGAINED_BYTES: u64 = OUT_STEP_BYTES;

/// How the disks of the replicas that vote stand, if any is short of room.
#[derive(Clone, Copy)]
pub(crate) struct Disks<'a> {
    pub fullest: &'a str,
    is_any_out: bool,
    are_most_out: bool,
}

impl Disks<'_> {
    pub fn of(replicas: &[ReplicaStatus]) -> Option<Disks<'_>> {
        let voters = || replicas.iter().filter(|it| it.voter);
        let fullest =
            voters().filter(|it| it.is_short_of_room).min_by_key(|it| !it.is_out_of_room)?;
        let are_most_out = voters().filter(|it| it.is_out_of_room).count() > voters().count() / 2;
        Some(Disks { fullest: &fullest.address, is_any_out: fullest.is_out_of_room, are_most_out })
    }
}

#[derive(Debug, Default, PartialEq)]
pub(crate) struct Response {
    pub refuses_jobs: bool,
    pub drops_cuts: bool,
    pub fails: Vec<JobId>,
}

/// What has happened since some disk became short of room.
#[derive(Default)]
pub(crate) struct RoomWatch {
    files: Growth,
    /// Of the whole state. What only moves from memory to files is no growth.
    state: Growth,
    /// The same since some disk ran out of room, and how many steps of that have been answered.
    state_while_out: Growth,
    steps_while_out: u64,
    /// The most that was freed by dropping cuts.
    dropped_bytes: u64,
    /// A bank can fail another's job only while it has one of its tasks at hand, so it may take several tries.
    failing: Vec<JobId>,
}

/// The size from which something has grown.
#[derive(Default)]
struct Growth(Option<u64>);

impl RoomWatch {
    pub fn respond(&mut self, disks: Option<Disks>, bank: &Bank) -> Response {
        let Some(disks) = disks else {
            *self = RoomWatch::default();
            return Response::default();
        };
        let cuts = bank.suspensions().blobs().bytes();
        self.judge(disks, bank.lasting_usage(), cuts, || bank.usage_by_job())
    }

    fn judge(
        &mut self,
        disks: Disks,
        usage: Usage,
        cuts: u64,
        by_job: impl FnOnce() -> BTreeMap<JobId, Usage>,
    ) -> Response {
        if !disks.is_any_out {
            self.state_while_out = Growth::default();
        }
        let while_out = self.state_while_out.up_to(usage.total(), OUT_REGAINED_BYTES);
        let of_files = self.files.up_to(usage.files, SHORT_REGAINED_BYTES);
        let while_short = of_files.min(self.state.up_to(usage.total(), SHORT_REGAINED_BYTES));
        let has_filled =
            while_short > SHORT_STEP_BYTES + self.dropped_bytes.min(SHORT_REGAINED_BYTES);
        let steps = while_out / OUT_STEP_BYTES;
        self.steps_while_out = self.steps_while_out.min(steps);
        let has_stepped = steps > self.steps_while_out;

        // A bank outlasts the loss of a minority, so one disk that a neighbour has filled refuses nothing.
        let refuses_jobs = disks.are_most_out || while_out > OUT_STEP_BYTES / 2;
        let drops_cuts = cuts > LARGE_CUTS_BYTES
            || cuts > OUT_STEP_BYTES && disks.is_any_out
            || cuts > 0 && (has_filled || has_stepped);
        if drops_cuts && cuts > self.dropped_bytes {
            self.dropped_bytes = cuts;
        } else if has_filled || has_stepped || !self.failing.is_empty() {
            let jobs = by_job();
            let over = |least, size: fn(Usage) -> u64| {
                let sizes = jobs.iter().map(move |(&job, &usage)| (size(usage), job));
                sizes.filter(move |&(bytes, _)| bytes > least)
            };
            let not_tiny = over(JOB_ALLOWANCE_BYTES as u64, Usage::total);
            let chosen = match (has_stepped, has_filled) {
                (true, _) if steps > 1 && self.steps_while_out > 0 => Vec::from_iter(not_tiny),
                (true, _) => Vec::from_iter(not_tiny.max()),
                (false, true) => Vec::from_iter(over(SHORT_STEP_BYTES / 2, |it| it.files).max()),
                (false, false) => Vec::new(),
            };
            if has_filled {
                (self.files.0, self.state.0) = (Some(usage.files), Some(usage.total()));
            }
            self.steps_while_out = steps;
            self.failing.extend(chosen.into_iter().map(|(_, job)| job));
            self.failing = jobs.into_keys().filter(|job| self.failing.contains(job)).collect();
        }
        Response { refuses_jobs, drops_cuts, fails: self.failing.clone() }
    }
}

impl Growth {
    /// How much it has grown, now that it takes so many `bytes`. Of what it had lost, so much may be `regained`.
    fn up_to(&mut self, bytes: u64, regained: u64) -> u64 {
        let from = self.0.map_or(bytes, |from| from.min(bytes + regained));
        self.0 = Some(from);
        bytes.saturating_sub(from)
    }
}

#[cfg(test)]
mod tests {
    use allback_protocol::BankId;

    use super::*;

    const SHORT: Disks = Disks { fullest: "", is_any_out: false, are_most_out: false };
    const OUT: Disks = Disks { is_any_out: true, ..SHORT };

    fn job(n: u64) -> JobId {
        JobId::new(BankId::FIRST, n)
    }

    impl RoomWatch {
        /// All sizes are in MiB: of the cuts, of the files of finished jobs, and of each other's memory and files.
        fn see(&mut self, disks: Disks, cuts: u64, kept: u64, jobs: &[(u64, u64)]) -> Response {
            let usage =
                |(memory, files): (u64, u64)| Usage { memory: memory << 20, files: files << 20 };
            let all = jobs.iter().fold((0, kept), |sum, it| (sum.0 + it.0, sum.1 + it.1));
            let by_job = (0..).map(job).zip(jobs.iter().copied().map(usage));
            self.judge(disks, usage(all), cuts << 20, || {
                by_job.filter(|it| it.1.total() > 0).collect()
            })
        }
    }

    #[test]
    fn tasks_in_memory_that_waver_have_not_grown_but_those_that_creep_up_have() {
        let mut watch = RoomWatch::default();
        let mut fails = |disks, mb| !watch.see(disks, 0, 0, &[(mb, 0)]).fails.is_empty();
        assert_eq!([100, 101, 90, 95, 105].map(|mb| fails(OUT, mb)), [false; 5]);
        assert!(!fails(SHORT, 200) && !fails(OUT, 200), "each shortage is judged by itself");
        assert_eq!([205, 210, 215, 220].map(|mb| fails(OUT, mb)), [false, false, false, true]);
    }

    #[test]
    fn a_second_job_may_grow_into_the_room_of_one_that_has_failed() {
        let mut watch = RoomWatch::default();
        let mut fails = |first, second| watch.see(SHORT, 0, 0, &[(0, first), (0, second)]).fails;
        assert_eq!([fails(700, 100), fails(720, 120)], [vec![], vec![job(0)]]);
        assert_eq!([fails(0, 130), fails(0, 380)], [[], []]);
        assert_eq!(fails(0, 450), [job(1)], "something else has taken that room");
    }

    #[test]
    fn tasks_that_move_between_queues_are_no_growth_and_hide_none() {
        let mut watch = RoomWatch::default();
        let sizes = [(64, 500), (4, 560), (64, 500), (64, 540)];
        assert_eq!(sizes.map(|it| watch.see(SHORT, 0, 0, &[it]).fails.len()), [0, 0, 0, 1]);
    }

    #[test]
    fn a_cut_is_dropped_before_any_job_fails() {
        let mut watch = RoomWatch::default();
        assert_eq!(watch.see(SHORT, 50, 0, &[(0, 100)]), Response::default());
        let dropping = Response { drops_cuts: true, ..Response::default() };
        assert_eq!(watch.see(SHORT, 50, 0, &[(0, 140)]), dropping);
        assert_eq!(watch.see(SHORT, 0, 0, &[(0, 170)]), Response::default());
    }

    #[test]
    fn small_jobs_are_refused_in_the_end_and_not_failed_for_what_others_have_left() {
        let mut watch = RoomWatch::default();
        for kept in (0..=400).step_by(8) {
            assert_eq!(watch.see(SHORT, 0, kept, &[(0, 8)]), Response::default());
        }
        assert_eq!(watch.see(OUT, 0, 400, &[(0, 8)]), Response::default());
        let refusing = Response { refuses_jobs: true, ..Response::default() };
        assert_eq!(watch.see(OUT, 0, 410, &[(0, 8)]), refusing);
        assert_eq!(watch.see(OUT, 0, 300, &[]), Response::default());
    }

    #[test]
    fn if_failing_the_largest_does_not_stop_the_growth_all_fail() {
        let mut watch = RoomWatch::default();
        watch.see(OUT, 0, 0, &[(0, 4); 20]);
        assert_eq!(watch.see(OUT, 0, 0, &[(0, 5); 20]).fails.len(), 1);
        assert_eq!(watch.see(OUT, 0, 5, &[(0, 5); 19]).fails.len(), 0);
        assert_eq!(watch.see(OUT, 0, 5, &[(0, 6); 19]).fails.len(), 19);
    }
}
