//! Explores the model of the restart rule, as designed and with each flaw.

use allback_models::restart::{Flaw, NOTHING_LOST, RestartModel};
use stateright::{Checker, HasDiscoveries, Model};

const SMALL: RestartModel = RestartModel {
    terms: 3,
    entries: 2,
    restarts: 2,
    usurper: false,
    resumes: false,
    declarations: false,
    flaw: None,
};
const USURPED: RestartModel = RestartModel { restarts: 1, usurper: true, ..SMALL };
const RESUMED: RestartModel = RestartModel { restarts: 1, resumes: true, ..SMALL };
const DECLARED: RestartModel = RestartModel { declarations: true, ..SMALL };

#[test]
fn nothing_committed_is_lost_through_two_restarts() {
    explore(SMALL).assert_properties();
    explore(RestartModel { terms: 2, entries: 3, ..SMALL }).assert_properties();
}

#[test]
fn nothing_committed_is_lost_when_a_replaced_process_still_runs() {
    explore(USURPED).assert_no_discovery(NOTHING_LOST);
}

#[test]
fn nothing_committed_is_lost_when_processes_resume_or_a_disk_is_declared_gone() {
    explore(RESUMED).assert_no_discovery(NOTHING_LOST);
    explore(DECLARED).assert_properties();
}

#[test]
#[ignore = "takes about an hour of processor time"]
fn nothing_committed_is_lost_in_larger_models_of_resuming_and_declaring() {
    explore(RestartModel { resumes: true, ..DECLARED }).assert_properties();
    let usurped = RestartModel { resumes: true, declarations: true, ..USURPED };
    explore(usurped).assert_no_discovery(NOTHING_LOST);
    explore(RestartModel { entries: 3, ..RESUMED }).assert_no_discovery(NOTHING_LOST);
    explore(RestartModel { entries: 4, ..RESUMED }).assert_no_discovery(NOTHING_LOST);
    explore(RestartModel { restarts: 3, ..DECLARED }).assert_properties();
}

#[test]
#[ignore = "takes about half an hour of processor time"]
fn nothing_committed_is_lost_in_larger_models() {
    explore(RestartModel { entries: 3, usurper: true, ..SMALL }).assert_properties();
    explore(RestartModel { restarts: 3, ..SMALL }).assert_properties();
    explore(RestartModel { terms: 4, ..SMALL }).assert_properties();
    explore(RestartModel { entries: 4, ..SMALL }).assert_properties();
}

#[test]
fn every_flaw_is_caught() {
    for (flaw, model) in [
        (Flaw::KeepsItsId, SMALL),
        (Flaw::OnlyItsVoteIsBarred, SMALL),
        (Flaw::MajorityRollCall, SMALL),
        (Flaw::LogsNotCompared, SMALL),
        (Flaw::CallsAddresses, SMALL),
        (Flaw::OldConfigurationLivesOn, USURPED),
        (Flaw::TokenHasNoPosition, RESUMED),
        (Flaw::TokenHasNoVote, RESUMED),
        (Flaw::TokenHasNoPromise, RestartModel { resumes: true, ..USURPED }),
        (Flaw::OnlyCallerIsTold, DECLARED),
        (Flaw::TwoBadDisks, SMALL),
    ] {
        let checker = RestartModel { flaw: Some(flaw), ..model }.checker().threads(threads());
        let checker =
            checker.finish_when(HasDiscoveries::AnyOf([NOTHING_LOST].into())).spawn_bfs().join();
        let path =
            checker.discovery(NOTHING_LOST).unwrap_or_else(|| panic!("{flaw:?} is not caught"));
        println!("{flaw:?} loses an entry: {:?}", path.into_actions());
    }
}

fn explore(model: RestartModel) -> impl Checker<RestartModel> {
    let checker = model.checker().threads(threads()).spawn_dfs().join();
    println!("{model:?}: {} states", checker.unique_state_count());
    checker
}

fn threads() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from).min(4)
}
