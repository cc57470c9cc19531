//! Explores the model of windows, as designed and with each flaw.

use allback_models::window::{self, Flaw, WindowModel};
use stateright::{Checker, HasDiscoveries, Model};

#[test]
fn windows_never_deadlock_and_leave_little_for_after_the_last_run() {
    for (made, window, limit) in [(1, 1, 1), (2, 1, 1), (2, 2, 1), (3, 1, 1), (3, 2, 2)] {
        let model = WindowModel { made, window, limit, flaw: None };
        let checker = model.checker().spawn_bfs().join();
        println!("{model:?}: {} states", checker.unique_state_count());
        checker.assert_properties();
    }
}

#[test]
fn every_flaw_of_windows_is_caught() {
    for (flaw, (made, window), promise) in [
        (Flaw::FullHomeShuts, (2, 1), window::NO_DEADLOCK),
        (Flaw::KeptBytesStopStarts, (1, 1), window::NO_DEADLOCK),
        (Flaw::GraphNeedsTasks, (2, 1), window::NO_DEADLOCK),
        (Flaw::OnlyReceiptsReturn, (2, 1), window::NO_DEADLOCK),
        (Flaw::OpeningReturnsAll, (2, 2), window::PROMPT),
        (Flaw::SenderDoesNotWait, (3, 1), window::PROMPT),
        (Flaw::RunsIgnoreShut, (3, 1), window::BOUNDED),
    ] {
        let model = WindowModel { made, window, limit: 1, flaw: Some(flaw) };
        let checker =
            model.checker().finish_when(HasDiscoveries::AnyOf([promise].into())).spawn_bfs().join();
        assert!(checker.discovery(promise).is_some(), "{flaw:?} keeps \"{promise}\"");
    }
}
