//! Which runs have a slot, and which a thread.
//!
//! Most have both. A run that waits has stepped **aside** from its thread. One that waits for table bytes
//! is **out** of its slot as well, and takes the next free one when they come. One that has started
//! **ahead** has neither yet.

use allback_protocol::link::Time;
use allback_sched::TaskStats;
use allback_sched::tuning::STALL;

#[derive(Default)]
pub(crate) struct Slots {
    aside: u32,
    out: u32,
    /// Those among them that have their bytes.
    returning: u32,
    /// Besides those: the runs that wait for bytes in their slots, because too many are out.
    seated: u32,
    ahead: u32,
    put_back_at: Time,
}

/// A run's right to return to a slot.
#[must_use = "the worker runs one task too many until this is given back"]
pub struct Leave {
    since: Time,
    keeps_slot: bool,
    has_bytes_since: Option<Time>,
    needs_slot: bool,
}

impl Leave {
    /// Its run is in a process of its own, where it holds no lock of the worker's. So it never goes on without a slot.
    pub fn insist_on_slot(&mut self) {
        self.needs_slot = true;
    }

    /// For how long such a run has had its bytes.
    pub(crate) fn waited_for_slot(&self, now: Time) -> Time {
        now.saturating_sub(self.has_bytes_since.filter(|_| self.needs_slot).unwrap_or(now))
    }

    /// Whether its run waits in its slot, because too many are out.
    pub(crate) fn keeps_slot(&self) -> bool {
        self.keeps_slot
    }
}

/// After this long a run on one of the worker's threads goes on without a slot. It may hold a lock that those in the slots wait for.
const MAX_WAIT_FOR_SLOT: Time = Time::from_secs(1);

impl Slots {
    /// How many tasks should have begun, counting those that wait for bytes. No other task can have
    /// the slots that are `lost` to abandoned runs, or to those that take several. So many more are `riding` in batches.
    pub fn width(&self, stats: &TaskStats, lost: u32, riding: u32) -> u32 {
        let waiting = self.waiting();
        let room = (stats.slots() + waiting + riding).saturating_sub(lost);
        (stats.width(self.aside.saturating_sub(waiting)) + waiting + riding).min(room)
    }

    /// How many runs are out, and still wait for their bytes.
    pub fn waiting(&self) -> u32 {
        self.out - self.returning
    }

    /// How many of all that are `running` have a thread.
    pub fn on_threads(&self, running: u32) -> u32 {
        // The runs of one batch count as one, but several of them may wait at once.
        (running - self.ahead).saturating_sub(self.aside)
    }

    pub fn step_aside(&mut self) {
        self.aside += 1;
    }

    pub fn step_back(&mut self) {
        self.aside -= 1;
    }

    pub fn out(&self) -> u32 {
        self.out
    }

    /// Whether any run waits for bytes, in its slot or out of it.
    pub fn is_fetching(&self) -> bool {
        self.out - self.returning + self.seated > 0
    }

    /// Frees the slot of a run that begins to wait for bytes, unless `limit` runs are out already.
    pub fn leave(&mut self, limit: u32, now: Time) -> Leave {
        let keeps_slot = self.out >= limit;
        *if keeps_slot { &mut self.seated } else { &mut self.out } += 1;
        Leave { since: now, keeps_slot, has_bytes_since: None, needs_slot: false }
    }

    /// Whether a run that has its bytes can go on, when so many are `running` on so many `slots`.
    pub fn has_room_to_return(&self, running: u32, slots: u32) -> bool {
        self.returning > 0 && running < slots + self.out
    }

    /// Puts a run back in a slot, and says from when to when it waited for its bytes. Unless there is
    /// room or it `is_abandoned`, the next free slot is kept for it instead.
    pub fn come_back(
        &mut self,
        leave: Leave,
        (running, slots): (u32, u32),
        is_abandoned: bool,
        now: Time,
    ) -> Result<(Time, Time), Leave> {
        let has_bytes_since = leave.has_bytes_since.unwrap_or(now);
        if leave.keeps_slot {
            self.seated -= 1;
        } else {
            self.returning += u32::from(leave.has_bytes_since.is_none());
            let may_wait =
                (leave.needs_slot || now < has_bytes_since + MAX_WAIT_FOR_SLOT) && !is_abandoned;
            if may_wait && !self.has_room_to_return(running, slots) {
                return Err(Leave { has_bytes_since: Some(has_bytes_since), ..leave });
            }
            self.out -= 1;
            self.returning -= 1;
        }
        Ok((leave.since, has_bytes_since))
    }

    /// How many runs have started ahead, and are not yet known to have a slot.
    pub fn ahead(&self) -> u32 {
        self.ahead
    }

    pub fn start_ahead(&mut self, now: Time) {
        (self.ahead, self.put_back_at) = (self.ahead + 1, now + STALL);
    }

    /// One of those has got a slot, or is put back.
    pub fn end_ahead(&mut self) {
        self.ahead -= 1;
    }

    /// Whether it is time to put back the runs ahead. It is then not due again for a while.
    pub fn take_stale(&mut self, now: Time) -> bool {
        let is_stale = now >= self.poll_timeout();
        if is_stale {
            self.put_back_at = now + STALL;
        }
        is_stale
    }

    pub fn poll_timeout(&self) -> Time {
        if self.ahead > 0 { self.put_back_at } else { Time::MAX }
    }
}

#[test]
fn a_run_that_has_its_bytes_gets_the_next_slot_before_any_new_task() {
    let (mut slots, stats, now) = (Slots::default(), TaskStats::new(1, 1), Time::ZERO);
    let leave = slots.leave(4, now);
    assert_eq!(slots.width(&stats, 0, 0), 2, "another task may have its slot");
    let Err(leave) = slots.come_back(leave, (2, 1), false, now) else { panic!("that one has") };
    assert_eq!(slots.width(&stats, 0, 0), 1, "no third starts when that has ended");
    assert!(slots.come_back(leave, (1, 1), false, now).is_ok() && !slots.is_fetching());
}

#[test]
fn runs_ahead_are_put_back_once_no_more_start() {
    let mut slots = Slots::default();
    slots.start_ahead(Time::ZERO);
    slots.start_ahead(STALL / 2);
    assert_eq!(slots.on_threads(3), 1);
    assert!(!slots.take_stale(STALL) && slots.take_stale(2 * STALL));
    (0..2).for_each(|_| slots.end_ahead());
    assert_eq!(slots.poll_timeout(), Time::MAX);
}
