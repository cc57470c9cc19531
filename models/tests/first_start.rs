//! Explores the model of a bank's first start, as designed and with each flaw.

use allback_models::first_start::{FirstStartModel, Flaw, RESTORES_STAY_APART, STARTS_ONCE};
use stateright::{Checker, Model};

#[test]
fn a_new_or_restored_bank_starts_once() {
    for is_restored in [false, true] {
        let checker = FirstStartModel { is_restored, flaw: None }.checker().spawn_bfs().join();
        println!("{} states", checker.unique_state_count());
        checker.assert_properties();
    }
}

#[test]
fn every_flaw_of_a_first_start_is_caught() {
    for (flaw, is_restored, property) in [
        (Flaw::FolderHasTheRight, false, STARTS_ONCE),
        (Flaw::FolderHasTheRight, true, STARTS_ONCE),
        (Flaw::OneRightIsEnough, true, STARTS_ONCE),
        (Flaw::SpentAtTheFirstEntry, true, STARTS_ONCE),
        (Flaw::OnlyTheNameTells, true, RESTORES_STAY_APART),
    ] {
        let checker = FirstStartModel { is_restored, flaw: Some(flaw) }.checker();
        let path = checker.spawn_bfs().join().discovery(property);
        let path = path.unwrap_or_else(|| panic!("{flaw:?} is not caught"));
        println!("{flaw:?}: {:?}", path.into_actions());
    }
}
