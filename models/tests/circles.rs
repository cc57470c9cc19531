//! Explores the model of circles, as designed and with each flaw.

use allback_models::circles::{CircleModel, FREED_THOUGH_STRANDED, Flaw, NO_EARLY_FREE};
use stateright::{Checker, HasDiscoveries, Model};

const SMALL: CircleModel =
    CircleModel { borrowers: 1, changes: [1, 1], is_stranded: false, flaw: None };
/// The holder draws its circle, opens it and draws it again.
const FICKLE_HOLDER: CircleModel = CircleModel { changes: [3, 1], ..SMALL };
/// The home draws its circle and opens it.
const FICKLE_HOME: CircleModel = CircleModel { changes: [1, 2], ..SMALL };
/// A borrower that is fenced can lend to another.
const CROWDED: CircleModel = CircleModel { borrowers: 2, ..SMALL };

#[test]
fn no_table_is_freed_early_while_a_bank_is_away() {
    explore(SMALL);
    explore(FICKLE_HOME);
}

#[test]
fn a_worker_that_has_borrowed_from_that_bank_delays_no_free_and_loses_no_table() {
    let stranded = CircleModel { is_stranded: true, ..SMALL };
    explore(stranded);
    let stalled = CircleModel { flaw: Some(Flaw::WaitsForOutsideTables), ..stranded };
    stalled.checker().spawn_dfs().join().assert_no_discovery(FREED_THOUGH_STRANDED);
}

#[test]
fn every_flaw_is_caught() {
    catch(Flaw::SkipsAfterTimeout, SMALL);
    catch(Flaw::FreesOldTables, SMALL);
    catch(Flaw::HomeAsksOnlyItsOwn, SMALL);
    catch(Flaw::IgnoresReopening, FICKLE_HOME);
    catch(Flaw::IgnoresStamps, SMALL);
    catch(Flaw::BelievesOldNews, SMALL);
}

#[test]
#[ignore = "takes minutes, and gigabytes"]
fn the_same_holds_in_larger_models_and_their_flaws_are_caught() {
    explore(FICKLE_HOLDER);
    explore(CROWDED);
    catch(Flaw::NewInAnEarlierCircle, FICKLE_HOLDER);
    catch(Flaw::StampIsNotInherited, CROWDED);
}

fn explore(model: CircleModel) {
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(4);
    let checker = model.checker().threads(threads).spawn_dfs().join();
    println!("{model:?}: {} states", checker.unique_state_count());
    checker.assert_properties();
}

fn catch(flaw: Flaw, model: CircleModel) {
    let checker = CircleModel { flaw: Some(flaw), ..model }.checker();
    let wanted = HasDiscoveries::AnyOf([NO_EARLY_FREE].into());
    let path = checker.finish_when(wanted).spawn_bfs().join().discovery(NO_EARLY_FREE);
    let path = path.unwrap_or_else(|| panic!("{flaw:?} is not caught"));
    println!("{flaw:?}: {:?}", path.into_actions());
}
