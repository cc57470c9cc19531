//! Which runs share a slot, because one call of the user's code does the work of them all.
//!
//! Each is an ordinary run in every other way. See `journal/batches.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use allback_protocol::link::Time;

/// For so long after a batch the worker asks for the tasks of another.
const EXPECTED_FOR: Duration = Duration::from_secs(10);

/// What a run is to its batch.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Member {
    /// It has given up its slot, so that more tasks can start and join.
    Waiting,
    /// It has waited long enough, and the next free slot is kept for it.
    Claiming,
    /// Its batch runs, in the slot of another.
    Riding,
    /// It has that slot.
    Leading,
}

/// Runs are named by their place in `Tasks::held`.
#[derive(Default)]
pub(crate) struct Batches {
    members: BTreeMap<usize, Member>,
    /// How many there are of each sort.
    counts: [u32; 4],
    /// The size of the batches that are expected, and until when.
    expected: Option<(u32, Time)>,
}

impl Batches {
    /// Gives what it was before.
    #[inline]
    pub fn set(&mut self, at: usize, new: Option<Member>) -> Option<Member> {
        let old = match new {
            Some(new) => self.members.insert(at, new),
            None => self.members.remove(&at),
        };
        old.into_iter().for_each(|it| self.counts[it as usize] -= 1);
        new.into_iter().for_each(|it| self.counts[it as usize] += 1);
        old
    }

    #[inline]
    pub fn count(&self, member: Member) -> u32 {
        self.counts[member as usize]
    }

    /// How many runs have neither a slot nor a busy thread.
    #[inline]
    pub fn without_slots(&self) -> u32 {
        self.members.len() as u32 - self.count(Member::Leading)
    }

    /// Whether a run waits for others, or shares their code. Neither a crash nor its time can then be put down to it.
    pub fn has_company(&self, at: usize) -> bool {
        self.members.contains_key(&at)
    }

    pub fn is_claiming(&self, at: usize) -> bool {
        self.members.get(&at) == Some(&Member::Claiming)
    }

    pub fn expect(&mut self, size: u32, now: Time) {
        let largest = self.expected.map_or(size, |(other, _)| other.max(size));
        self.expected = Some((largest, now + EXPECTED_FOR));
    }

    pub fn handle_timeout(&mut self, now: Time) {
        self.expected.take_if(|(_, until)| now > *until && self.members.is_empty());
    }

    /// How many tasks should wait here, so that each batch that ends is followed by a full one.
    pub fn stock(&self) -> u32 {
        self.expected.map_or(0, |(size, _)| size * self.count(Member::Leading).max(1))
    }

    pub fn remembered(&self) -> usize {
        self.members.len()
    }
}

impl Member {
    pub fn has_slot(self) -> bool {
        self == Member::Leading
    }
}
