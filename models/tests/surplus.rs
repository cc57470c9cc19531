//! Explores the model of surplus copies, as designed and with each flaw.

use allback_models::surplus::{Flaw, KEPT, SurplusModel};
use stateright::{Checker, HasDiscoveries, Model};

const STEPS: u8 = 4;

#[test]
fn a_table_is_kept_while_disks_shed_and_leave() {
    let checker = SurplusModel { steps: STEPS, flaw: None }.checker().spawn_dfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn every_flaw_of_shedding_is_caught() {
    use Flaw::*;
    for flaw in
        [AnswersBeforeTheLog, LeaversCount, AuditKeepsTheOffer, CopyKeepsTheOffer, OffersNewCopies]
    {
        let checker = SurplusModel { steps: STEPS, flaw: Some(flaw) }.checker();
        let checker = checker.finish_when(HasDiscoveries::AnyOf([KEPT].into())).spawn_bfs().join();
        assert!(checker.discovery(KEPT).is_some(), "{flaw:?} keeps the table");
    }
}
