//! Explores the model of loans, as designed and with each flaw.

use allback_models::loans::{Flaw, LoanModel, NO_EARLY_FREE, ONE_LINE_COUNTS};
use stateright::{Checker, HasDiscoveries, Model};

const SMALL: LoanModel = LoanModel { workers: 3, tasks: 2, loans: 2, faults: 1, flaw: None };

#[test]
fn one_line_of_runs_counts_and_no_table_is_freed_early() {
    explore(SMALL);
    explore(LoanModel { workers: 2, faults: 2, ..SMALL });
}

#[test]
#[ignore = "takes minutes, and gigabytes"]
fn the_same_holds_in_a_larger_model() {
    explore(LoanModel { faults: 2, ..SMALL });
    explore(LoanModel { tasks: 3, loans: 3, ..SMALL });
}

#[test]
fn every_flaw_is_caught() {
    for (flaw, promise) in [
        (Flaw::FenceHoldsNothingBack, NO_EARLY_FREE),
        (Flaw::WriteOffHoldsNothingBack, NO_EARLY_FREE),
        (Flaw::RerunHoldsNothingBack, NO_EARLY_FREE),
        (Flaw::TakesOldLoans, NO_EARLY_FREE),
        (Flaw::RenewsUnconfirmed, NO_EARLY_FREE),
        (Flaw::ClaimsByPosition, ONE_LINE_COUNTS),
    ] {
        let checker = LoanModel { flaw: Some(flaw), workers: 2, faults: 2, ..SMALL }.checker();
        let checker =
            checker.finish_when(HasDiscoveries::AnyOf([promise].into())).spawn_bfs().join();
        let path = checker.discovery(promise).unwrap_or_else(|| panic!("{flaw:?} is not caught"));
        println!("{flaw:?} breaks \"{promise}\": {:?}", path.into_actions());
    }
}

fn explore(model: LoanModel) {
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(4);
    let checker = model.checker().threads(threads).spawn_dfs().join();
    println!("{model:?}: {} states", checker.unique_state_count());
    checker.assert_properties();
}
