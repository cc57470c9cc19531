//! Explores the model of unsaved tables, as designed and with each flaw.

use allback_models::unsaved_tables::{
    Flaw, NO_EARLY_FREE, NO_ENDLESS_WAIT, ONLY_ORPHANS_LOSE, SAVED_IN_TIME, UnsavedModel,
};
use stateright::{Checker, HasDiscoveries, Model};

const SMALL: UnsavedModel = UnsavedModel {
    workers: 3,
    tasks: 3,
    loans: 2,
    renewals: 0,
    faults: 1,
    is_large: false,
    flaw: None,
};

#[test]
fn an_unsaved_table_is_saved_before_it_counts_and_never_freed_early() {
    explore(UnsavedModel { workers: 2, ..SMALL });
}

#[test]
#[ignore = "takes minutes, and gigabytes"]
fn the_same_holds_in_a_larger_model() {
    explore(UnsavedModel { renewals: 1, ..SMALL });
    explore(UnsavedModel { workers: 2, faults: 2, renewals: 1, ..SMALL });
}

#[test]
fn every_flaw_is_caught() {
    for (flaw, is_large, promise) in [
        (Flaw::CutWaitsForNothing, false, SAVED_IN_TIME),
        (Flaw::ReturnHoldsNothingBack, false, NO_EARLY_FREE),
        (Flaw::DropHoldsNothingBack, true, NO_EARLY_FREE),
        (Flaw::FenceForgetsHandles, true, NO_EARLY_FREE),
        (Flaw::ClearsWhileLoose, false, NO_EARLY_FREE),
        (Flaw::TakesOldReturns, false, NO_EARLY_FREE),
        (Flaw::KeptWithoutShare, true, NO_EARLY_FREE),
        (Flaw::StubIsUnmarked, true, SAVED_IN_TIME),
        (Flaw::SaverSavesNothing, true, NO_ENDLESS_WAIT),
        (Flaw::ReturnedStubIsUnmarked, true, SAVED_IN_TIME),
        (Flaw::GivingUpHoldsNothingBack, true, NO_EARLY_FREE),
        (Flaw::ReturnIsTakenForOwn, true, ONLY_ORPHANS_LOSE),
    ] {
        catch(UnsavedModel { flaw: Some(flaw), is_large, ..SMALL }, promise);
    }
}

/// The first claim must lose its owner and then be dropped, which is two faults.
#[test]
#[ignore = "takes over a minute"]
fn a_renewal_in_too_late_an_epoch_is_caught() {
    let flaw = Some(Flaw::RenewsInALaterEpoch);
    catch(
        UnsavedModel { workers: 2, faults: 2, renewals: 1, is_large: true, flaw, ..SMALL },
        NO_EARLY_FREE,
    );
}

fn catch(model: UnsavedModel, promise: &'static str) {
    let checker = model.checker().finish_when(HasDiscoveries::AnyOf([promise].into()));
    let (path, flaw) = (checker.spawn_bfs().join().discovery(promise), model.flaw);
    let path = path.unwrap_or_else(|| panic!("{flaw:?} is not caught"));
    println!("{flaw:?} breaks \"{promise}\": {:?}", path.into_actions());
}

/// With a table that travels whole, and with one that travels as a stub.
fn explore(model: UnsavedModel) {
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(4);
    for model in [false, true].map(|is_large| UnsavedModel { is_large, ..model }) {
        let checker = model.checker().threads(threads).spawn_bfs().join();
        println!("{model:?}: {} states", checker.unique_state_count());
        checker.assert_properties();
    }
}
