//! Explores the model of escrows, as designed and with each flaw.

use allback_models::escrows::{self, EscrowModel, Flaw};
use stateright::{Checker, HasDiscoveries, Model};

#[test]
fn escrows_keep_counts_and_scopes_exact_through_any_death() {
    for deaths in 0..=2 {
        let model = EscrowModel { deaths, flaw: None };
        let checker = model.checker().threads(4).spawn_dfs().join();
        println!("{model:?}: {} states", checker.unique_state_count());
        checker.assert_properties();
    }
}

#[test]
fn every_flaw_of_escrows_is_caught() {
    for (flaw, promise) in [
        (Flaw::InnerScopeLeaks, escrows::EXACT),
        (Flaw::ResultsSkipEscrow, escrows::WHOLE),
        (Flaw::FirmIgnoresOuter, escrows::NO_LOSS),
        (Flaw::LateSaveCounts, escrows::EXACT),
        (Flaw::NoWarning, escrows::WHOLE),
        (Flaw::WarnsOuterScope, escrows::EXACT),
        (Flaw::PaysJob, escrows::EXACT),
        (Flaw::NeverPaid, escrows::NO_WAIT),
        (Flaw::VoidSparesInner, escrows::NO_WAIT),
    ] {
        let model = EscrowModel { deaths: 1, flaw: Some(flaw) };
        let checker =
            model.checker().finish_when(HasDiscoveries::AnyOf([promise].into())).spawn_dfs().join();
        assert!(checker.discovery(promise).is_some(), "{flaw:?} keeps \"{promise}\"");
    }
}
