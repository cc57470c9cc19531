//! Explores the model of a change of seats that is taken back, as designed and with each flaw.

use allback_models::take_back::{Flaw, NOTHING_LOST, TakeBackModel};
use stateright::{Checker, HasDiscoveries, Model};

const ONLY_SEAT: TakeBackModel =
    TakeBackModel { old: 0b01, new: 0b10, terms: 6, entries: 8, flaw: None };
const ONE_OF_THREE: TakeBackModel =
    TakeBackModel { old: 0b0111, new: 0b1110, terms: 3, entries: 3, flaw: None };
const TWO_OF_THREE: TakeBackModel =
    TakeBackModel { old: 0b00111, new: 0b11100, terms: 2, entries: 3, flaw: None };

#[test]
fn nothing_committed_is_lost_when_a_change_is_taken_back() {
    [ONLY_SEAT, ONE_OF_THREE, TWO_OF_THREE].into_iter().for_each(explore);
}

#[test]
#[ignore = "takes minutes"]
fn nor_in_larger_models() {
    explore(TakeBackModel { entries: 4, ..ONE_OF_THREE });
    explore(TakeBackModel { terms: 3, entries: 3, ..TWO_OF_THREE });
}

#[test]
fn every_flaw_of_taking_back_is_caught() {
    for (flaw, model) in [
        (Flaw::AnyoneDropsTheEnd, ONE_OF_THREE),
        (Flaw::DroppedAfterALaterTerm, ONLY_SEAT),
        (Flaw::TheEndIsKept, ONLY_SEAT),
    ] {
        let checker = TakeBackModel { flaw: Some(flaw), ..model }.checker();
        let checker =
            checker.finish_when(HasDiscoveries::AnyOf([NOTHING_LOST].into())).spawn_bfs().join();
        let path =
            checker.discovery(NOTHING_LOST).unwrap_or_else(|| panic!("{flaw:?} is not caught"));
        println!("{flaw:?} loses an entry: {:?}", path.into_actions());
    }
}

fn explore(model: TakeBackModel) {
    let checker = model.checker().threads(2).spawn_dfs().join();
    println!("{model:?}: {} states", checker.unique_state_count());
    checker.assert_properties();
}
