//! Explores the model of credit, as designed and with each flaw.

use std::thread;

use allback_models::credit::{CreditModel, Fact, Flaw, Script};
use stateright::{Checker, HasDiscoveries, Model};

const LEAF: Script = Script { flushes: None, spawns: &[], keeps_table: false };

/// The root flushes one child, which spawns another and keeps the table.
const THREE_TASKS: &[Script] = &[
    Script { flushes: Some(1), ..LEAF },
    Script { spawns: &[2], keeps_table: true, ..LEAF },
    LEAF,
];

/// The root flushes a leaf and spawns a child, which spawns another leaf and keeps the table.
const FOUR_TASKS: &[Script] = &[
    Script { flushes: Some(1), spawns: &[2], ..LEAF },
    LEAF,
    Script { spawns: &[3], keeps_table: true, ..LEAF },
    LEAF,
];

const SMALL: CreditModel = CreditModel { job: THREE_TASKS, note_units: 1, fences: 1, flaw: None };

#[test]
fn three_tasks_keep_every_promise_through_a_fence() {
    explore(SMALL).assert_properties();
    // With larger notes, this job is too small for both banks to pledge.
    assert_safe(&explore(CreditModel { note_units: 2, ..SMALL }));
}

#[test]
fn four_tasks_keep_every_promise() {
    let checker = explore(CreditModel { job: FOUR_TASKS, note_units: 2, fences: 0, flaw: None });
    assert_safe(&checker);
    checker.assert_any_discovery(name(Fact::BothBanksPledge));
}

#[test]
#[ignore = "takes ten minutes of processor time"]
fn larger_models_keep_every_promise() {
    explore(CreditModel { job: FOUR_TASKS, note_units: 2, ..SMALL }).assert_properties();
    for note_units in 1..=3 {
        assert_safe(&explore(CreditModel { note_units, fences: 2, ..SMALL }));
    }
}

#[test]
fn every_flaw_is_caught() {
    for (flaw, violation) in [
        (Flaw::ReclaimWithoutFence, Fact::EarlyFree),
        (Flaw::ZombieCommits, Fact::EarlyFree),
        (Flaw::FenceDropsTasks, Fact::EarlyDone),
        (Flaw::FenceLeaksHandle, Fact::NeverCloses),
        (Flaw::CommitsRepeat, Fact::HonestCommitRefused),
        (Flaw::FlushesRepeat, Fact::CountedTwice),
        (Flaw::NamesStayBehind, Fact::CountedTwice),
        (Flaw::FlushEmptiesParent, Fact::EarlyFree),
        (Flaw::ResultWithoutShare, Fact::ResultAfterVerdict),
        (Flaw::TaskTravelsWithoutShare, Fact::EarlyDone),
        (Flaw::ReturnsRepeat, Fact::NotConserved),
    ] {
        let name = name(violation);
        let checker = CreditModel { flaw: Some(flaw), ..SMALL }.checker();
        let checker = checker.finish_when(HasDiscoveries::AnyOf([name].into())).spawn_bfs().join();
        let path = checker.discovery(name).unwrap_or_else(|| panic!("{flaw:?} is not caught"));
        println!("{flaw:?} leads to {name}: {:?}", path.into_actions());
    }
}

fn assert_safe(checker: &impl Checker<CreditModel>) {
    Fact::VIOLATIONS.into_iter().for_each(|fact| checker.assert_no_discovery(name(fact)));
    checker.assert_any_discovery(name(Fact::AllClosed));
}

fn name(fact: Fact) -> &'static str {
    format!("{fact:?}").leak()
}

fn explore(model: CreditModel) -> impl Checker<CreditModel> {
    let cores = thread::available_parallelism().map_or(1, usize::from);
    let checker = model.checker().threads(cores.min(8)).spawn_dfs().join();
    println!(
        "{} tasks, notes of {}, {} fences: {} states",
        model.job.len(),
        model.note_units,
        model.fences,
        checker.unique_state_count()
    );
    checker
}
