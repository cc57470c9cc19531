//! Disks that delete surplus copies while others leave (journal/surplus-copies.md).
//!
//! One table needs one copy. A disk's messages reach home in order, and home's answers come at any time, or never.
//! Any proposal may be lost to an election, with those after it.

use std::collections::{BTreeSet, VecDeque};

use stateright::{Model, Property};

/// Some disk that has not left has the table.
pub const KEPT: &str = "the table is kept";
/// One disk deletes its copy, and another leaves.
pub const USEFUL: &str = "a copy is deleted, and a disk leaves";

const DISKS: usize = 3;

/// The size of the model.
#[derive(Clone, Copy, Debug)]
pub struct SurplusModel {
    /// How many audits, copies, offers and notices there are in all.
    pub steps: u8,
    /// A mistake to make on purpose.
    pub flaw: Option<Flaw>,
}

/// Ways to get it wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// Home answers an offer at once, while its change is on the way through the log.
    AnswersBeforeTheLog,
    /// A copy is deleted on the strength of a disk that is leaving.
    LeaversCount,
    /// An offer outlasts an audit.
    AuditKeepsTheOffer,
    /// It outlasts a copy that the disk confirms.
    CopyKeepsTheOffer,
    /// A disk offers a copy while its sender's word is still on its way.
    OffersNewCopies,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Disk {
    has_copy: bool,
    offer: Option<u8>,
    has_notice: bool,
    has_left: bool,
}

/// What a disk says to home, and what home then proposes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Word {
    Has(usize),
    Crowded(usize, u8),
    Leaving(usize),
}

/// What home says to a disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Answer {
    /// It may delete what it has offered in this round.
    Surplus(usize, u8),
    /// It may go.
    Released(usize),
}

/// The disks, their home, and what is between them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    disks: [Disk; DISKS],
    sent: [VecDeque<Word>; DISKS],
    log: VecDeque<Word>,
    on_record: [bool; DISKS],
    leaving: [bool; DISKS],
    answers: BTreeSet<Answer>,
    steps: u8,
    has_deleted: bool,
}

/// What can happen next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// A disk tells home of its copy.
    Audit(usize),
    /// One disk copies the table to another, and tells home.
    Copy(usize, usize),
    /// A disk offers its copy.
    Offer(usize),
    /// A disk asks whether it may leave.
    Notice(usize),
    /// Home takes a disk's next message.
    Hear(usize),
    /// Home applies the next change.
    Apply,
    /// The changes that are not applied are lost.
    Elect,
    /// An answer arrives.
    Deliver(Answer),
}

impl SurplusModel {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    /// A step of a disk's own, and what it then says.
    fn act(&self, state: &mut State, disk: usize, action: Action) -> Option<Word> {
        (state.steps < self.steps && state.disks[disk].has_copy).then_some(())?;
        state.steps += 1;
        match action {
            Action::Audit(_) => {
                state.disks[disk].offer.take_if(|_| !self.has(Flaw::AuditKeepsTheOffer));
                Some(Word::Has(disk))
            }
            Action::Copy(_, to) if to != disk && !state.disks[to].has_notice => {
                state.disks[to].has_copy = true;
                state.disks[to].offer.take_if(|_| !self.has(Flaw::CopyKeepsTheOffer));
                Some(Word::Has(to))
            }
            Action::Offer(_) => {
                // The real disk waits for some seconds instead.
                let is_new =
                    (0..DISKS).any(|it| it != disk && state.sent[it].contains(&Word::Has(disk)));
                state.disks[disk].offer = Some(state.steps);
                (!is_new || self.has(Flaw::OffersNewCopies))
                    .then_some(Word::Crowded(disk, state.steps))
            }
            Action::Notice(_) => {
                state.disks[disk].has_notice = true;
                Some(Word::Leaving(disk))
            }
            _ => None,
        }
    }

    fn hear(&self, state: &mut State, word: Word) {
        match word {
            Word::Has(disk) if state.on_record[disk] => {}
            Word::Leaving(disk) if state.leaving[disk] => {
                if state.has_other(disk, false) {
                    state.answers.insert(Answer::Released(disk));
                }
            }
            Word::Crowded(disk, round) => {
                if state.on_record[disk] && state.has_other(disk, self.has(Flaw::LeaversCount)) {
                    state.log.push_back(word);
                    let is_hasty = self.has(Flaw::AnswersBeforeTheLog);
                    state.answers.extend(is_hasty.then_some(Answer::Surplus(disk, round)));
                }
            }
            _ => state.log.push_back(word),
        }
    }

    fn apply(&self, state: &mut State, change: Word) {
        match change {
            Word::Has(disk) => state.on_record[disk] = true,
            Word::Leaving(disk) => {
                state.leaving[disk] = true;
                self.hear(state, change);
            }
            Word::Crowded(disk, round) => {
                state.on_record[disk] &= !state.has_other(disk, true);
                if !state.on_record[disk] && state.has_other(disk, self.has(Flaw::LeaversCount)) {
                    state.answers.insert(Answer::Surplus(disk, round));
                }
            }
        }
    }
}

impl State {
    fn has_other(&self, disk: usize, leavers_count: bool) -> bool {
        (0..DISKS)
            .any(|it| it != disk && self.on_record[it] && (leavers_count || !self.leaving[it]))
    }
}

impl Model for SurplusModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let with_copies = |copies| {
            let on_record = std::array::from_fn(|disk| disk < copies);
            let disks = on_record.map(|has_copy| Disk { has_copy, ..Disk::default() });
            State { disks, on_record, ..State::default() }
        };
        (1..=DISKS).map(with_copies).collect()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        for disk in 0..DISKS {
            actions.extend([Audit(disk), Offer(disk), Notice(disk), Hear(disk)]);
            actions.extend((0..DISKS).map(|to| Copy(disk, to)));
        }
        actions.extend([Apply, Elect]);
        actions.extend(state.answers.iter().copied().map(Deliver));
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        match action {
            Action::Audit(disk)
            | Action::Copy(disk, _)
            | Action::Offer(disk)
            | Action::Notice(disk) => {
                let word = self.act(&mut state, disk, action)?;
                state.sent[disk].push_back(word);
            }
            Action::Hear(disk) => {
                let word = state.sent[disk].pop_front()?;
                self.hear(&mut state, word);
            }
            Action::Apply => {
                let change = state.log.pop_front()?;
                self.apply(&mut state, change);
            }
            Action::Elect => state.log.clear(),
            Action::Deliver(answer) => {
                state.answers.remove(&answer);
                match answer {
                    Answer::Surplus(disk, round) if state.disks[disk].offer == Some(round) => {
                        (state.disks[disk].has_copy, state.has_deleted) = (false, true);
                    }
                    Answer::Surplus(..) => {}
                    Answer::Released(disk) => {
                        (state.disks[disk].has_copy, state.disks[disk].has_left) = (false, true);
                    }
                }
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(KEPT, |_, state: &State| state.disks.iter().any(|it| it.has_copy)),
            Property::sometimes(USEFUL, |_, state: &State| {
                state.has_deleted && state.disks.iter().any(|it| it.has_left)
            }),
        ]
    }
}
