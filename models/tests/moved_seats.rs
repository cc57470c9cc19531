//! Explores the model of seats that move, as designed and with each flaw.

use allback_models::moved_seats::{Flaw, MovedSeatsModel, NOTHING_LOST};
use stateright::{Checker, HasDiscoveries, Model};

const TWO_MOVES: MovedSeatsModel = MovedSeatsModel { entries: 6, flaw: None };

#[test]
fn no_roll_call_among_former_seats_succeeds() {
    let checker = TWO_MOVES.checker().spawn_dfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn every_flaw_of_moved_seats_is_caught() {
    for flaw in [
        Flaw::EmptyFolderAnswers,
        Flaw::SpareSetsItsLogAside,
        Flaw::FilledFromTheStart,
        Flaw::GoneBesideAnOldDisk,
    ] {
        let checker = MovedSeatsModel { flaw: Some(flaw), ..TWO_MOVES }.checker();
        let checker =
            checker.finish_when(HasDiscoveries::AnyOf([NOTHING_LOST].into())).spawn_bfs().join();
        let path =
            checker.discovery(NOTHING_LOST).unwrap_or_else(|| panic!("{flaw:?} is not caught"));
        println!("{flaw:?} loses an entry: {:?}", path.into_actions());
    }
}
