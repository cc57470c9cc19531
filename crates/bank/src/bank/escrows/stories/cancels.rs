//! A cancellation from inside escrows, against those that come later.

use allback_protocol::BankId;
use allback_protocol::commit::Request;
use allback_protocol::goal::GoalKey;
use allback_protocol::membership::{Order, Removal};
use allback_protocol::scope::Role;
use allback_protocol::task::Place;

use super::cast::{Child, Run, Story, at, scope};
use crate::command::Command;

/// A scope that waits for `premise`, and has a `timer`. Its `putter` at bank 1 has spawned these `children` in an escrow.
fn race(children: impl IntoIterator<Item = Child>) -> Story {
    let mut story = Story::new();
    let place = Place::Wait(GoalKey::of(b"premise"), Role::Premise, 1);
    let premise = Child { place, name: "premise".into() };
    story.run("first", Run::spawning(scope("then", [at(1, "putter"), at(0, "timer"), premise])));
    story.put("putter", Run::spawning(children).emitting("p"));
    story
}

fn cancelling(result: &str) -> Run {
    Run { cancels: true, ..Run::default().emitting(result) }
}

/// Ends the job, and gives what the continuation of its cancelled scope has got.
fn conclude(story: &mut Story, finished: u64) -> Vec<String> {
    story.cut_off = None;
    story.apply(0, []);
    while let Some(task) = story.held().into_iter().find(|it| story.is_known_void(it)) {
        story.give_up(&task);
    }
    let (mut results, was_cancelled) = story.gathered("then");
    assert!(was_cancelled);
    story.run("then", Run::default());
    story.expect_done(finished);
    results.sort();
    results
}

#[test]
fn the_first_cancellation_wins_though_its_table_is_unsaved_and_a_member_is_out_of_reach() {
    for later in ["timer", "premise"] {
        let mut story = race([at(1, "finder"), at(2, "far")]);
        story.cut_off = Some((1, 2));
        story.run("finder", cancelling("proof"));
        story.run(later, if later == "timer" { cancelling("too late") } else { Run::default() });
        assert_eq!(conclude(&mut story, 5), ["p", "proof"], "{later}");
    }
}

#[test]
fn a_premise_that_fails_takes_nothing_from_a_cancellation_on_its_way_out_of_a_line() {
    let mut story = race([at(2, "second")]);
    story.put("second", Run::spawning([at(1, "third")]).emitting("q"));
    story.put("third", Run::spawning([at(1, "finder"), at(0, "rival")]));
    story.cut_off = Some((2, 1));
    story.run("finder", cancelling("proof"));
    story.run("premise", Run::default());
    story.restart_all();
    assert_eq!(conclude(&mut story, 7), ["p", "proof", "q"]);
}

#[test]
fn a_cancellation_that_has_counted_outlasts_its_putter() {
    let mut story = race([at(2, "finder"), at(2, "rival")]);
    story.run("finder", cancelling("proof"));
    story.replace_worker(1);
    assert_eq!(conclude(&mut story, 4), ["p", "proof"]);
}

#[test]
fn a_cancellation_does_not_wait_behind_a_long_pen() {
    let names = Vec::from_iter((0..300).map(|n| format!("member{n}")));
    let mut story = race(names.iter().map(|it| at(1, it)).chain([at(1, "finder")]));
    story.audits = false;
    names.iter().for_each(|it| story.run(it, Run::default().emitting("other")));
    story.audits = true;
    story.run("finder", cancelling("proof"));
    let mut results = conclude(&mut story, 304);
    results.retain(|it| it != "other");
    assert_eq!(results, ["p", "proof"]);
}

/// It could not be made void, and the reports that are still to come must pass the escrow around it.
#[test]
fn a_bank_retires_only_once_its_curtailed_escrow_has_ended() {
    let mut story = race([at(2, "second")]);
    story.put("second", Run::spawning([at(0, "finder"), at(0, "late")]));
    story.run("finder", cancelling("proof"));
    story.audits = false;
    story.ask(0, Request::Remove(Order::Retire(BankId(2))));
    let membership = story.banks[0].directory.membership().clone();
    story.apply(2, [Command::Membership(membership), Command::Fence(story.worker(2))]);
    let may_hand_over = |story: &Story| {
        let first = &story.banks[0];
        first.removals.may_hand_over(BankId(2), &first.parts, &first.directory)
    };
    assert!(!may_hand_over(&story));
    story.run("late", Run::default());
    assert!(may_hand_over(&story));
    story.remove(Order::Retire(BankId(2)), Removal::Retired);
    assert_eq!(conclude(&mut story, 6), ["p", "proof"]);
}
