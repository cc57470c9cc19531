//! Which workers are asked to keep slots, and which of those slots a task gets.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use allback_protocol::WorkerId;
use allback_protocol::fleet::mix;

use crate::tuning::ASKING_DOUBLES;

/// One worker's part in a reserve.
#[derive(Clone, Copy, Debug)]
pub struct Seat {
    /// Which worker.
    pub worker: WorkerId,
    /// How many tasks it runs at once.
    pub slots: u32,
    /// How many slots it is asked to keep.
    pub asked: u32,
    /// How many of those it has got back from heavy jobs.
    pub kept: u32,
    /// How many of its slots the tasks of light jobs have, or are about to.
    pub taken: u32,
}

impl Seat {
    fn vacant(&self) -> u32 {
        self.kept.saturating_sub(self.taken)
    }

    /// How many will be vacant once runs of heavy jobs end.
    fn promised(&self) -> u32 {
        self.asked.saturating_sub(self.kept.max(self.taken))
    }
}

pub(super) fn vacant(seats: &[Seat]) -> u32 {
    seats.iter().map(Seat::vacant).sum()
}

/// Takes a vacant slot. Tasks are spread, so that a machine which has died unnoticed gets few.
pub(super) fn take(seats: &mut [Seat], turn: u64) -> WorkerId {
    let (before, after) = seats.split_at_mut((mix(turn) % seats.len() as u64) as usize);
    let mut seats = after.iter_mut().chain(before);
    let seat = seats.find(|it| it.vacant() > 0).expect("the vacant ones were counted");
    seat.taken += 1;
    seat.worker
}

/// Has between `least` and `most` slots be vacant. They have been too few for the time `short_for`.
pub(super) fn adjust(seats: &mut [Seat], least: u32, most: u32, short_for: Duration) {
    let (vacant, promised) = (vacant(seats), seats.iter().map(Seat::promised).sum::<u32>());
    if vacant < least {
        // A light job may have found a worker's only slot idle. That one will be free again sooner than any other.
        seats.iter_mut().for_each(|seat| seat.asked = seat.asked.max(seat.taken.min(1)));
        // Nobody knows which run will end first, so ever more workers are asked. To ask all at once would stop them
        // all if their runs are short.
        let doublings = (short_for.div_duration_f64(ASKING_DOUBLES) as u32).min(20);
        let asked = (1 << doublings).min(seats.len() as u32);
        return ask(seats, (least - vacant).saturating_mul(asked).saturating_sub(promised));
    }
    seats.iter_mut().for_each(|seat| seat.asked -= seat.promised());
    let mut fullest = BinaryHeap::from_iter(seats.iter().map(Seat::vacant).zip(0_usize..));
    for _ in most..vacant {
        let mut first = fullest.peek_mut().expect("some slot is vacant");
        let seat = &mut seats[first.1];
        (seat.asked, seat.kept, first.0) = (seat.kept - 1, seat.kept - 1, first.0 - 1);
    }
}

/// Asks for so many `more` slots, each of the worker that has been asked for the fewest.
fn ask(seats: &mut [Seat], mut more: u32) {
    let claimed = seats.iter().map(|it| it.asked.max(it.taken));
    let mut fewest = BinaryHeap::from_iter(claimed.zip(0_usize..).map(Reverse));
    while more > 0
        && let Some(Reverse((claimed, nth))) = fewest.pop()
    {
        if claimed < seats[nth].slots {
            (seats[nth].asked, more) = (claimed + 1, more - 1);
            fewest.push(Reverse((claimed + 1, nth)));
        }
    }
}
