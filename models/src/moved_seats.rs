//! Whom a roll call may count on, when three seats move among five addresses.
//!
//! `restart.rs` shows that a roll call is safe if it hears the present seats. But a caller takes them from
//! its own log, which may be from before they moved. So this model leaves out terms and elections, and has
//! one history, of which each folder holds a prefix. A seat moves by two entries, the first of them joint.
//! A replica that loses its seat may never hear of it. One that has lost it may be wiped, and start again.
//! A roll call may be held at any moment, among any who answer, and its winner must have the whole history.

use stateright::{Model, Property};

/// The property that matters.
pub const NOTHING_LOST: &str = "whoever can win a roll call has every committed entry";

const ADDRESSES: usize = 5;

/// A set of addresses, one bit for each.
type Set = u8;

const FOUNDERS: Set = 0b111;

/// How far to explore.
#[derive(Clone, Copy, Debug)]
pub struct MovedSeatsModel {
    /// The longest history, with the entry that founds the bank.
    pub entries: usize,
    /// A part of the rule to break.
    pub flaw: Option<Flaw>,
}

/// Ways to get the rule wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// An empty folder answers for the seat at its address, if most seats have data.
    EmptyFolderAnswers,
    /// The same, though a replica sets its log aside when it hears that it has lost its seat.
    SpareSetsItsLogAside,
    /// An empty folder is sent the log from its start, and may get only a part.
    FilledFromTheStart,
    /// Not a flaw of the rule but its limit: a wiped folder is declared gone, and another disk is old.
    GoneBesideAnOldDisk,
}

/// One step.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// The next entry is committed.
    Commit {
        /// The seats from then on.
        voters: Set,
        /// Who saves it, and all before it.
        savers: Set,
    },
    /// A folder gets the history up to so many entries.
    CatchUp(usize, usize),
    /// The folder of a replica without a seat is emptied, which is no fault.
    Wipe(usize),
    /// A disk is rolled back to so many entries, or lost.
    Spoil(usize, usize),
}

/// The whole bank.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    history: Vec<Seats>,
    /// How much of it is in the folder at each address.
    logs: [usize; ADDRESSES],
    /// The one disk that is bad, until it has caught up.
    bad: Option<usize>,
}

/// Joint, unless the two are the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Seats {
    voters: Set,
    outgoing: Set,
}

impl Model for MovedSeatsModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let history = vec![Seats { voters: FOUNDERS, outgoing: FOUNDERS }];
        vec![State { history, logs: [1, 1, 1, 0, 0], bad: None }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let (now, length) = (state.seats(), state.history.len());
        let is_next = |voters: &Set| {
            let moved = if now.voters == now.outgoing { 1 } else { 0 };
            voters.count_ones() == 3 && (voters & !now.voters).count_ones() <= moved
        };
        for voters in (0..1 << ADDRESSES).filter(is_next).filter(|_| length < self.entries) {
            let next = Seats { voters, outgoing: now.voters };
            // A change takes effect when it is applied, and a successor has caught up before.
            let has_caught_up = members(voters & !now.voters).all(|n| state.logs[n] == length);
            let quorums = (0..1 << ADDRESSES).filter(|&it| it & !next.all() == 0);
            let quorums = quorums.filter(|&it| has_caught_up && now.has_quorum(it));
            actions.extend(quorums.map(|savers| Action::Commit { voters, savers }));
        }
        for (n, &log) in state.logs.iter().enumerate() {
            let by_snapshot = log == 0 && !self.has(Flaw::FilledFromTheStart);
            let least = if by_snapshot { length } else { log + 1 };
            actions.extend((least..=length).map(|entries| Action::CatchUp(n, entries)));
            if now.all() & 1 << n == 0 {
                actions.push(Action::Wipe(n));
            }
            if state.bad.is_none_or(|bad| bad == n) {
                actions.extend((0..log).map(|entries| Action::Spoil(n, entries)));
            }
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        match action {
            Action::Commit { voters, savers } => {
                state.history.push(Seats { voters, outgoing: before.seats().voters });
                members(savers).for_each(|n| state.logs[n] = state.history.len());
            }
            Action::CatchUp(n, entries) => {
                let is_spare = state.history[entries - 1].all() & 1 << n == 0;
                let sets_aside = self.has(Flaw::SpareSetsItsLogAside) && FOUNDERS & 1 << n != 0;
                state.logs[n] = if is_spare && sets_aside { 0 } else { entries };
            }
            Action::Wipe(_) if self.has(Flaw::SpareSetsItsLogAside) => return None,
            Action::Wipe(n) => state.logs[n] = 0,
            Action::Spoil(n, entries) => (state.logs[n], state.bad) = (entries, Some(n)),
        }
        state.bad.take_if(|n| state.logs[*n] == state.history.len());
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NOTHING_LOST, |model: &Self, state: &State| {
                let is_behind = |&n: &usize| state.logs[n] < state.history.len();
                !(0..ADDRESSES).filter(is_behind).any(|caller| model.can_win(state, caller))
            }),
            Property::sometimes("two seats move", |model: &Self, state: &State| {
                let wins = |caller| model.can_win(state, caller);
                (state.seats().all() & FOUNDERS).count_ones() == 1 && (0..ADDRESSES).any(wins)
            }),
        ]
    }
}

impl MovedSeatsModel {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    /// Whether every seat in the caller's log answers it or is excused, and most of them have data.
    fn can_win(&self, state: &State, caller: usize) -> bool {
        let Some(roll) = state.history[..state.logs[caller]].last() else { return false };
        // An operator declares a disk gone, or its replica has found it damaged.
        let is_excused = |n| {
            state.bad.is_none_or(|bad| bad == n)
                || self.has(Flaw::GoneBesideAnOldDisk)
                || self.has(Flaw::EmptyFolderAnswers)
                || self.has(Flaw::SpareSetsItsLogAside)
        };
        let agrees = |n: usize| match state.logs[n] {
            0 => is_excused(n),
            log => log <= state.logs[caller],
        };
        let with_data = (0..ADDRESSES).filter(|&n| state.logs[n] > 0).map(|n| 1 << n).sum();
        members(roll.all()).all(agrees) && roll.has_quorum(with_data)
    }
}

impl State {
    fn seats(&self) -> Seats {
        self.history[self.history.len() - 1]
    }
}

impl Seats {
    fn all(&self) -> Set {
        self.voters | self.outgoing
    }

    fn has_quorum(&self, set: Set) -> bool {
        [self.voters, self.outgoing].iter().all(|side| (side & set).count_ones() >= 2)
    }
}

fn members(set: Set) -> impl Iterator<Item = usize> {
    (0..ADDRESSES).filter(move |n| set & 1 << n != 0)
}
