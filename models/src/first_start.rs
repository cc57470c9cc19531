//! When a bank may start from a log that has had no leader since its creation or its restore.
//!
//! Such a start may have to count on empty folders, and those may have been released and wiped since an earlier
//! start. So it needs rights, which are in the machines' memory and are used once. And a backup may be restored twice.
//! So each restored folder has an emblem, and a start records the emblems of the folders that took part.
//!
//! The model has three seats, and leaves out terms and entries: a folder has a start's first entry, or it has not.

use stateright::{Model, Property};

/// The property that empty folders endanger.
pub const STARTS_ONCE: &str = "a bank that has confirmed something does not start over";
/// The property that a second restore endangers.
pub const RESTORES_STAY_APART: &str = "a log from an earlier restore never leads later folders";

const SEATS: usize = 3;

/// A set of seats, one bit for each.
type Set = u8;

/// What to explore.
#[derive(Clone, Copy, Debug)]
pub struct FirstStartModel {
    /// Whether the bank comes from a backup, which may be restored twice. Otherwise it is new.
    pub is_restored: bool,
    /// A part of the rule to break.
    pub flaw: Option<Flaw>,
}

/// Ways to get the rule wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// The right is in the folder, and so in each image of that.
    FolderHasTheRight,
    /// One restored folder with its right excuses the empty ones.
    OneRightIsEnough,
    /// A replica gives up its right when it saves the first entry, and not when it answers.
    SpentAtTheFirstEntry,
    /// Folders have no emblems, so that two restores under one name look alike.
    OnlyTheNameTells,
}

/// One step. Each number is that of a seat.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// An empty folder copies a new bank's founding entry.
    Copy(usize),
    /// The first roll call, whose entry these seats save.
    Start(Set),
    /// A folder gets that entry later.
    CatchUp(usize),
    /// The seat moves to another address, and its folder is wiped, which is no fault.
    Release(usize),
    /// The replica starts on an empty folder, though its own has been restored.
    Overlook(usize),
    /// The disk is again as it was after the creation or the restore.
    Image(usize),
    /// The machine's memory is lost.
    Reboot(usize),
    /// An operator says, truly, that the bank has not run.
    Allow(usize),
    /// The backup is restored a second time.
    RestoreAgain(usize),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Folder {
    Empty,
    /// It has had no leader. With its seat, the number of its restore makes its emblem.
    Waiting(u8),
    /// It has the entry of a start, with the emblem of each seat that took part.
    Started(Emblems),
}

type Emblems = [Option<u8>; SEATS];

/// The whole bank.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    folders: [Folder; SEATS],
    rights: [bool; SEATS],
    /// The start that most seats have saved, so that it may have confirmed something.
    confirmed: Option<Emblems>,
    has_called: bool,
    /// The one disk that may come back as an image.
    bad: Option<usize>,
    is_restored_again: bool,
    has_started_over: bool,
}

impl Model for FirstStartModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let rights = [true, self.is_restored, self.is_restored];
        vec![State {
            folders: rights.map(|has_log| if has_log { Folder::Waiting(0) } else { Folder::Empty }),
            rights,
            confirmed: None,
            has_called: false,
            bad: None,
            is_restored_again: false,
            has_started_over: false,
        }]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend((0..1 << SEATS).map(Start));
        for n in 0..SEATS {
            actions.extend([CatchUp(n), Release(n), Image(n), Reboot(n), Allow(n)]);
            match self.is_restored {
                true => actions.extend([Overlook(n), RestoreAgain(n)]),
                false => actions.push(Copy(n)),
            }
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        let has_started = before.count(|it| matches!(it, Folder::Started(_))) > 0;
        match action {
            Action::Copy(n) if !has_started && self.rights(before) > 0 => {
                state.folders[n] = Folder::Waiting(0)
            }
            Action::Start(savers) if !has_started && self.may_start(before) => {
                let emblems = before.folders.map(Folder::emblem);
                state.has_started_over |= before.confirmed.is_some() && !before.is_restored_again;
                state.has_called = true;
                for n in 0..SEATS {
                    let saves = savers & 1 << n != 0;
                    let spends = saves || !self.has(Flaw::SpentAtTheFirstEntry);
                    state.rights[n] &= !(spends && emblems[n].is_some());
                    if saves {
                        state.folders[n] = Folder::Started(emblems);
                    }
                }
                if savers.count_ones() >= 2 {
                    state.confirmed = Some(emblems);
                }
            }
            Action::CatchUp(n) if before.is_served() && !before.is_restored_again => {
                state.rights[n] &= before.folders[n] == Folder::Empty;
                state.folders[n] = Folder::Started(before.confirmed?);
            }
            Action::Release(n) if before.confirmed.is_some() && !before.is_restored_again => {
                state.folders[n] = Folder::Empty
            }
            Action::Overlook(n) if !before.has_called => state.folders[n] = Folder::Empty,
            Action::Image(n) if before.bad.is_none_or(|bad| bad == n) => {
                (state.folders[n], state.bad) = (Folder::Waiting(0), Some(n));
            }
            Action::Reboot(n) => state.rights[n] = false,
            Action::Allow(n) if !before.has_called && (self.is_restored || n == 0) => {
                state.rights[n] = true
            }
            Action::RestoreAgain(n) if before.has_called => {
                (state.folders[n], state.rights[n]) = (Folder::Waiting(1), true);
                state.is_restored_again = true;
            }
            _ => return None,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(STARTS_ONCE, |_, state: &State| !state.has_started_over),
            Property::always(RESTORES_STAY_APART, |model: &Self, state: &State| {
                let is_earlier = |emblems: &Emblems| !emblems.contains(&Some(1));
                state.count(|it| it == Folder::Waiting(1)) == 0
                    || !state.starts().filter(is_earlier).any(|it| model.can_win(state, it))
            }),
            Property::sometimes("an image is an old disk", |model: &Self, state: &State| {
                state.bad.is_some_and(|n| state.folders[n] == Folder::Waiting(0))
                    && state.confirmed.is_some_and(|it| model.can_win(state, it))
            }),
            Property::sometimes(
                "a restore does without a backup",
                |model: &Self, state: &State| {
                    state.confirmed.is_some_and(|it| it.contains(&None) == model.is_restored)
                },
            ),
        ]
    }
}

impl FirstStartModel {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    /// How many waiting folders have their rights.
    fn rights(&self, state: &State) -> usize {
        let has_right = |&n: &usize| state.rights[n] || self.has(Flaw::FolderHasTheRight);
        (0..SEATS).filter(has_right).filter(|&n| state.folders[n].emblem().is_some()).count()
    }

    fn may_start(&self, state: &State) -> bool {
        let enough = if self.has(Flaw::OneRightIsEnough) { 1 } else { 2 };
        match state.count(|it| it == Folder::Empty) {
            0 => true,
            1 => self.is_restored && self.rights(state) >= enough,
            _ => false,
        }
    }

    /// Whether every seat answers a roll call by a log with this start.
    fn can_win(&self, state: &State, start: Emblems) -> bool {
        (0..SEATS).all(|n| match state.folders[n] {
            Folder::Empty => false,
            _ if self.has(Flaw::OnlyTheNameTells) => true,
            Folder::Waiting(emblem) => start[n] == Some(emblem),
            Folder::Started(emblems) => emblems == start,
        })
    }
}

impl State {
    fn count(&self, test: impl Fn(Folder) -> bool) -> usize {
        self.folders.into_iter().filter(|&it| test(it)).count()
    }

    fn starts(&self) -> impl Iterator<Item = Emblems> {
        self.folders.into_iter().filter_map(|it| match it {
            Folder::Started(emblems) => Some(emblems),
            _ => None,
        })
    }

    fn is_served(&self) -> bool {
        self.starts().any(|it| Some(it) == self.confirmed)
    }
}

impl Folder {
    fn emblem(self) -> Option<u8> {
        match self {
            Folder::Waiting(emblem) => Some(emblem),
            _ => None,
        }
    }
}
