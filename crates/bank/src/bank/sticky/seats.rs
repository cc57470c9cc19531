//! Which worker has each sticky key.
//!
//! A hash would need no memory, but it spreads a few keys unevenly, and the fullest worker sets a job's time. So new
//! keys are dealt to the workers in turn, and a newcomer takes its share from those that have the most.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use allback_protocol::WorkerId;
use allback_protocol::size::Class;
use allback_protocol::task::StickyKey;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::bank::identities::{Identities, Identity};
use crate::bank::task::Task;

/// A seat that no task has used for so long is dealt anew. Otherwise all would be taken in the end, and new keys
/// would lie as unevenly as by a hash.
const KEPT_MS: u64 = 3_600_000;
/// A newcomer takes its share of the keys that were used in this time, and apart from those of the rest. Otherwise
/// it might get only keys of jobs that are over.
const RECENT_MS: u64 = 60_000;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Seats {
    /// By 16 bits of the key, which bounds its size. A key has a second seat for the tasks that the worker of the
    /// first cannot have: those of another type, or all of them while that is sick.
    by_key: BTreeMap<u16, SmallVec<[Seat; 1]>>,
    /// The workers, in the order in which they are to get new keys.
    line: VecDeque<WorkerId>,
    /// How many identities had joined when it last looked.
    joined: u32,
}

#[derive(Debug, Serialize, Deserialize)]
struct Seat {
    worker: WorkerId,
    /// That of the task that it was made for.
    class: Class,
    used_ms: u64,
}

/// Whether a worker may have a sticky task, however busy it is.
pub(super) fn admits(identity: &Identity, task: &Task) -> bool {
    suits(identity, task.class()) && identity.standing.barred().all(|sort| sort != task.sort())
}

fn suits(Identity { profile, is_draining, .. }: &Identity, Class { kind, size }: Class) -> bool {
    !is_draining && profile.types.contains(kind) && size.is_none_or(|it| profile.size().covers(it))
}

/// The first worker in `line` that `fits`. It goes to the back.
fn next_in(line: &mut VecDeque<WorkerId>, fits: impl Fn(&WorkerId) -> bool) -> Option<WorkerId> {
    line.remove(line.iter().position(fits)?).inspect(|&worker| line.push_back(worker))
}

impl Seats {
    /// The worker for a task of this `key`, if any here can have it.
    pub fn seat(
        &mut self,
        key: StickyKey,
        task: &Task,
        Identities { live, .. }: &Identities,
        now_ms: u64,
    ) -> Option<WorkerId> {
        let fits = |worker: &WorkerId| live.get(worker).is_some_and(|it| admits(it, task));
        let seats = self.by_key.entry(key.0 as u16).or_default();
        seats.retain(|seat| now_ms < seat.used_ms + KEPT_MS && live.contains_key(&seat.worker));
        if let Some(seat) = seats.iter_mut().find(|seat| fits(&seat.worker)) {
            seat.used_ms = now_ms;
            return Some(seat.worker);
        }
        let worker = next_in(&mut self.line, fits)?;
        seats.push(Seat { worker, class: task.class(), used_ms: now_ms });
        Some(worker)
    }

    pub fn note_use(&mut self, key: StickyKey, worker: WorkerId, now_ms: u64) {
        let seats = self.by_key.get_mut(&(key.0 as u16)).into_iter().flatten();
        seats.filter(|seat| seat.worker == worker).for_each(|seat| seat.used_ms = now_ms);
    }

    /// Gives the workers that have joined since the last call their share of the keys. Names those who gave any up.
    pub fn welcome(&mut self, identities: &Identities, now_ms: u64) -> BTreeSet<WorkerId> {
        let (live, mut givers) = (&identities.live, BTreeSet::new());
        let first_new = std::mem::replace(&mut self.joined, identities.joined());
        let new = live.iter().rev().take_while(|(id, _)| id.serial >= first_new);
        let mut takers = Vec::from_iter(new.filter(|(_, it)| it.profile.runs_tasks()));
        if takers.is_empty() {
            return givers;
        }
        self.line.retain(|worker| live.contains_key(worker));
        takers.iter().for_each(|(worker, _)| self.line.push_front(**worker));
        takers.retain(|(_, it)| !it.standing.is_doubted());
        // There are few classes, and may be tens of thousands of seats and hundreds of workers.
        let mut heirs = BTreeMap::<_, VecDeque<_>>::new();
        self.by_key.retain(|_, seats| {
            seats.retain(|seat| {
                let able = || self.line.iter().copied().filter(|it| suits(&live[it], seat.class));
                now_ms < seat.used_ms + KEPT_MS
                    && (live.contains_key(&seat.worker)
                        || !heirs.entry(seat.class).or_insert_with(|| able().collect()).is_empty())
            });
            !seats.is_empty()
        });

        let seats = self.by_key.values_mut().flatten();
        let (recent, older): (Vec<_>, _) = seats.partition(|it| now_ms < it.used_ms + RECENT_MS);
        for mut seats in [recent, older] {
            // The seats of workers that have gone come last, and so are taken first. To move those costs nothing.
            seats.sort_by_cached_key(|seat| !live.contains_key(&seat.worker));
            let mut held = BTreeMap::<_, Vec<_>>::new();
            for seat in seats {
                if !live.contains_key(&seat.worker) {
                    let heir = heirs.get_mut(&seat.class).and_then(|it| next_in(it, |_| true));
                    seat.worker = heir.unwrap_or(seat.worker);
                }
                held.entry(seat.worker).or_default().push(seat);
            }
            let mut takers = takers.clone();
            while !takers.is_empty() {
                takers.retain(|&(&id, it)| {
                    take_one(&mut held, id, it).map(|it| givers.insert(it)).is_some()
                });
            }
        }
        givers
    }
}

/// Moves a seat to `taker` from the worker that has the most, and names that, unless the two are even already.
fn take_one(
    held: &mut BTreeMap<WorkerId, Vec<&mut Seat>>,
    taker: WorkerId,
    identity: &Identity,
) -> Option<WorkerId> {
    let has = held.get(&taker).map_or(0, Vec::len);
    let fuller = held.iter_mut().filter(|(_, seats)| {
        seats.len() > has + 1 && seats.last().is_some_and(|seat| suits(identity, seat.class))
    });
    let seat = fuller.max_by_key(|(_, seats)| seats.len())?.1.pop()?;
    let giver = std::mem::replace(&mut seat.worker, taker);
    held.entry(taker).or_default().push(seat);
    Some(giver)
}

#[cfg(test)]
mod tests {
    use allback_protocol::BankId;
    use allback_protocol::message::Profile;
    use allback_protocol::task::Kind;

    use super::*;

    fn join(seats: &mut Seats, identities: &mut Identities, kind: Kind, now_ms: u64) -> WorkerId {
        let id = WorkerId { bank: BankId::FIRST, serial: identities.joined() };
        let (nonce, host, pid, disk, inbox, memory) = Default::default();
        let types = [(kind, "task")].into_iter().collect();
        let profile = Profile { nonce, host, pid, slots: 1, disk, inbox, types, memory };
        identities.add(id, profile, Default::default());
        seats.welcome(identities, now_ms);
        id
    }

    fn task(born: WorkerId) -> Task {
        Task::first(allback_credit::Ledger::new(born.bank, 64).open(), Kind(0), vec![], &[], born)
    }

    #[test]
    fn no_later_join_looks_at_seats_that_have_found_no_heir() {
        let (seats, identities) = &mut <(Seats, Identities)>::default();
        let gone = join(seats, identities, Kind(0), 0);
        (0..100).for_each(|key| _ = seats.seat(StickyKey(key), &task(gone), identities, 0));
        assert_eq!(seats.by_key.len(), 100);
        identities.remove(gone);
        join(seats, identities, Kind(2), 0);
        assert!(seats.by_key.is_empty());
    }

    #[test]
    fn a_key_stays_for_as_long_as_its_backlog_runs() {
        let (seats, identities) = &mut <(Seats, Identities)>::default();
        let [task, _] = [(); 2].map(|()| task(join(seats, identities, Kind(0), 0)));
        let home = seats.seat(StickyKey(0), &task, identities, 0).unwrap();
        seats.note_use(StickyKey(0), home, KEPT_MS - 1);
        assert_eq!(seats.seat(StickyKey(0), &task, identities, KEPT_MS), Some(home));
    }
}
