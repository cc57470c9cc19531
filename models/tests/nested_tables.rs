//! Explores the model of nested tables, as designed and with each flaw.

use allback_models::nested_tables::{Flaw, NO_EARLY_FREE, NestedModel, SAVED_IN_TIME};
use stateright::{Checker, HasDiscoveries, Model};

const SMALL: NestedModel = NestedModel { workers: 2, loans: 2, faults: 1, flaw: None };

#[test]
fn a_table_keeps_its_contents_before_its_home_knows_of_them() {
    explore(SMALL);
}

#[test]
#[ignore = "takes minutes, and gigabytes"]
fn the_same_holds_in_a_larger_model() {
    explore(NestedModel { workers: 3, ..SMALL });
    explore(NestedModel { faults: 2, ..SMALL });
}

#[test]
fn every_flaw_is_caught() {
    for (flaw, faults, promise) in [
        (Flaw::OnlyPutterKeepsContents, 1, NO_EARLY_FREE),
        (Flaw::SavesBeforeFill, 0, SAVED_IN_TIME),
        (Flaw::RecordIsEnough, 0, SAVED_IN_TIME),
        (Flaw::ReturnHoldsBackNoContents, 1, NO_EARLY_FREE),
        (Flaw::DropHoldsBackNoContents, 2, NO_EARLY_FREE),
        (Flaw::LendsUncoveredContents, 2, NO_EARLY_FREE),
    ] {
        let checker = NestedModel { flaw: Some(flaw), faults, ..SMALL }.checker();
        let checker = checker.finish_when(HasDiscoveries::AnyOf([promise].into()));
        let path = checker.spawn_bfs().join().discovery(promise);
        let path = path.unwrap_or_else(|| panic!("{flaw:?} is not caught"));
        println!("{flaw:?} breaks \"{promise}\": {:?}", path.into_actions());
    }
}

fn explore(model: NestedModel) {
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(4);
    let checker = model.checker().threads(threads).spawn_bfs().join();
    println!("{model:?}: {} states", checker.unique_state_count());
    checker.assert_properties();
}
