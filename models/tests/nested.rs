//! Explores the model of nested unsaved tables, as designed and with each flaw.

use allback_models::nested::{Flaw, NO_EARLY_FREE, NestedModel, SAVED_IN_TIME};
use stateright::{Checker, HasDiscoveries, Model};

/// A line that can come home through two other workers.
const LONG: NestedModel = NestedModel { loans: 3, faults: 0, may_keep: false, flaw: None };
const FAULTY: NestedModel = NestedModel { loans: 2, faults: 1, may_keep: true, flaw: None };

#[test]
fn nothing_inside_an_unsaved_table_is_freed_early() {
    for model in [LONG, FAULTY] {
        let checker = model.checker().spawn_dfs().join();
        println!("{model:?}: {} states", checker.unique_state_count());
        checker.assert_properties();
    }
}

#[test]
fn every_flaw_is_caught() {
    for (flaw, model, promise) in [
        (Flaw::ListIsCutShort, LONG, NO_EARLY_FREE),
        (Flaw::InnerTableIsNotCarried, LONG, SAVED_IN_TIME),
        (Flaw::ReturnHoldsBackOnlyTheOutermost, FAULTY, NO_EARLY_FREE),
        (Flaw::GivingUpHoldsBackOnlyTheOutermost, FAULTY, NO_EARLY_FREE),
        (Flaw::ShareIsTakenToKeepContents, FAULTY, NO_EARLY_FREE),
    ] {
        let checker = NestedModel { flaw: Some(flaw), ..model }.checker();
        let checker = checker.finish_when(HasDiscoveries::AnyOf([promise].into()));
        let path = checker.spawn_bfs().join().discovery(promise);
        let path = path.unwrap_or_else(|| panic!("{flaw:?} is not caught"));
        println!("{flaw:?} breaks \"{promise}\": {:?}", path.into_actions());
    }
}
