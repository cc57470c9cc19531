//! Each fate of an escrow, and the races between them, on three banks with a worker each.
//!
//! The workers here draw real marks, so a job that is `Done` has also satisfied its second witness.

mod at_random;
mod cancels;
pub mod cast;
mod cuts;

use allback_catalog::Change;
use allback_protocol::commit::{Commit, Flush, Refusal, Reply, Request};
use allback_protocol::explain::HolderKind;
use allback_protocol::goal::GoalKey;
use allback_protocol::membership::{Order, Removal};
use allback_protocol::standing::{Blame, FailedRun};
use allback_protocol::status::Verdict;
use allback_protocol::task::{Members, Place, Report, StickyKey};
use allback_protocol::{BankId, TableId};

use self::cast::{Child, Run, Story, at, scope};
use crate::command::Command;

/// The first task puts a table at bank 1, and has spawned `a` there and `b` at bank 2.
fn opened() -> (Story, TableId) {
    let mut story = Story::new();
    story.run("first", Run::spawning([at(1, "putter")]));
    let table = story.put("putter", Run::spawning([at(1, "a"), at(2, "b")]).emitting("p"));
    (story, table)
}

/// The same inside a scope, whose continuation is `then`.
fn opened_in_a_scope(children: impl IntoIterator<Item = Child>) -> (Story, TableId) {
    let mut story = Story::new();
    story.run("first", Run::spawning(scope("then", [at(1, "putter"), at(0, "sibling")])));
    let table = story.put("putter", Run::spawning(children).emitting("p"));
    (story, table)
}

#[test]
fn nothing_counts_until_the_table_is_saved() {
    let (mut story, table) = opened();
    story.run("b", Run::default().emitting("b"));
    assert_eq!((story.finished(), story.results()), (1, vec![]));
    story.save(table);
    assert_eq!((story.finished(), story.results()), (3, vec!["p".into(), "b".into()]));
    assert_eq!(story.verdict(), None);
    story.run("a", Run::default());
    story.expect_done(4);
}

#[test]
fn the_last_member_pays_an_escrow_whose_table_is_never_saved() {
    let (mut story, _) = opened();
    story.run("a", Run::default());
    assert_eq!(story.verdict(), None);
    story.run("b", Run::default().emitting("b"));
    assert_eq!(story.results(), ["p", "b"]);
    story.expect_done(4);
}

#[test]
fn a_table_that_is_freed_need_not_be_saved() {
    let (mut story, _) = opened();
    story.run("a", Run { drops_tables: true, ..Run::spawning([at(0, "c")]) });
    story.run("b", Run::default());
    assert_eq!(story.finished(), 4);
    story.run("c", Run::default());
    story.expect_done(5);
}

#[test]
fn a_fence_undoes_the_putter_and_all_that_descends_from_it() {
    let (mut story, _) = opened();
    story.run("b", Run::spawning([at(0, "c"), at(2, "d")]).emitting("b"));
    story.replace_worker(1);
    // Its worker has not heard yet.
    story.run("c", Run::spawning([at(0, "e")]).emitting("c"));
    story.give_up("d");
    assert_eq!(story.held(), ["putter"]);
    assert!(story.delivery("putter", |it| it.puts_wait && it.tables.is_empty()));
    story.run("putter", Run::default().emitting("again"));
    assert_eq!(story.results(), ["again"]);
    assert_eq!(story.banks[1].totals.escrows_void, 1);
    story.expect_done(2);
}

#[test]
fn a_save_and_a_fence_are_decided_by_their_order_in_the_log() {
    for (is_saved_first, is_one_entry) in [(true, true), (true, false), (false, false)] {
        let (mut story, table) = opened();
        let mut commands = [cast::saved(table), Command::Fence(story.worker(1))];
        commands.rotate_left(usize::from(!is_saved_first));
        match is_one_entry {
            true => story.apply(1, commands),
            false => commands.into_iter().for_each(|it| story.apply(1, [it])),
        }
        story.join(1);
        story.run("b", Run::default());
        story.run(if is_saved_first { "a" } else { "putter" }, Run::default());
        story.expect_done(if is_saved_first { 4 } else { 2 });
    }
}

#[test]
fn a_save_that_is_given_up_voids_its_escrow_even_if_that_opens_later() {
    for is_early in [false, true] {
        let mut story = Story::new();
        let table = story.open_table(0);
        let give_up =
            |story: &mut Story| story.apply(0, [Command::Catalog(Change::GivenUp(table))]);
        if is_early {
            give_up(&mut story);
        }
        story.run("first", Run { puts: Some(table), ..Run::spawning([at(0, "a")]) });
        if !is_early {
            give_up(&mut story);
            story.give_up("a");
        }
        assert_eq!(story.held(), ["first"]);
        story.run("first", Run::default());
        story.expect_done(1);
    }
}

#[test]
fn a_table_of_another_bank_voids_its_escrow() {
    let mut story = Story::new();
    let table = story.open_table(1);
    story
        .run("first", Run { puts: Some(table), drops_tables: true, ..Run::spawning([at(0, "a")]) });
    story.drop_handle(1, table);
    assert_eq!(story.held(), ["first"]);
    story.run("first", Run::default());
    story.expect_done(1);
}

/// `b` has put a second table at bank 2, and spawned `c` and `d`, of which `c` has finished.
fn nested() -> (Story, [TableId; 2]) {
    let (mut story, outer) = opened();
    let inner = story.put("b", Run::spawning([at(0, "c"), at(0, "d")]));
    story.run("c", Run::default());
    (story, [outer, inner])
}

#[test]
fn an_escrow_is_firm_only_once_the_one_around_it_is() {
    for order in [[0, 1], [1, 0]] {
        let (mut story, tables) = nested();
        story.save(tables[order[0]]);
        assert_eq!(story.finished(), if order[0] == 0 { 2 } else { 1 });
        assert_eq!(story.await_firm("d"), Reply::Later);
        let prompts = story.prompts(0);
        story.save(tables[order[1]]);
        assert_eq!((story.finished(), story.prompts(0)), (4, prompts + 1));
        assert_eq!(story.await_firm("d"), Reply::Ok);
        ["a", "d"].into_iter().for_each(|task| story.run(task, Run::default()));
        story.expect_done(6);
    }
}

#[test]
fn a_void_escrow_takes_along_one_inside_it_whether_that_is_saved_or_paid() {
    for is_paid in [false, true] {
        let (mut story, [_, inner]) = nested();
        if is_paid {
            story.run("d", Run::default())
        } else {
            story.save(inner)
        }
        story.replace_worker(1);
        if !is_paid {
            assert_eq!(story.await_firm("d"), Reply::Refused(Refusal::Void));
            story.run("d", Run::default());
        }
        assert_eq!(story.held(), ["putter"]);
        story.run("putter", Run::default());
        story.expect_done(2);
    }
}

#[test]
fn the_understudy_of_an_inner_escrow_runs_in_the_outer_one() {
    let (mut story, [outer, _]) = nested();
    story.replace_worker(2);
    story.give_up("d");
    story.run("b", Run::default());
    assert_eq!(story.finished(), 1);
    story.save(outer);
    story.run("a", Run::default());
    story.expect_done(4);
}

#[test]
fn a_firm_escrow_is_forgotten_while_its_descendants_go_on() {
    let (mut story, table) = opened();
    story.save(table);
    story.run("a", Run::spawning([at(1, "c")]));
    story.give_up("b");
    assert!(["b", "c"].iter().all(|it| story.delivery(it, |it| it.label.escrow.is_none())));
    assert!(story.banks.iter().all(|bank| bank.escrows.remembered() == 0));
    ["b", "c"].into_iter().for_each(|task| story.run(task, Run::default()));
    story.expect_done(5);
}

#[test]
fn a_member_that_was_queued_leaves_a_firm_escrow_as_it_is_delivered() {
    let mut story = Story::new();
    story.want(0, 0);
    let table = story.put("first", Run::spawning([at(0, "a").anywhere()]));
    story.save(table);
    story.want(0, 100);
    assert!(story.delivery("a", |it| it.label.escrow.is_none() && it.tables[..] == [table]));
    story.run("a", Run::default());
    story.expect_done(2);
}

#[test]
fn the_queued_members_of_a_void_escrow_go_without_a_worker() {
    let mut story = Story::new();
    story.run("first", Run::spawning([at(1, "putter")]));
    (0..3).for_each(|bank| story.want(bank, 0));
    let queued = |name| {
        let sticky = Child { place: Place::Sticky(StickyKey(7)), name: "sticky".into() };
        [at(0, name).anywhere(), sticky].into_iter().chain(scope("then", [at(0, name).anywhere()]))
    };
    let table = story.put("putter", Run::spawning(queued("near").chain([at(2, "other")])));
    story.run("other", Run::spawning(queued("far")));
    story.restart_all();
    story.apply(1, [Command::Catalog(Change::GivenUp(table))]);
    let queued = story.banks.iter().map(|bank| bank.queues.len(&bank.parts));
    assert_eq!(Vec::from_iter(queued), [0, 1, 0]);
    story.want(1, 1);
    story.run("putter", Run::default());
    story.expect_done(2);
}

#[test]
fn a_line_weighs_as_much_as_the_escrows_that_were_open_as_it_grew() {
    let (mut story, [outer, inner]) = nested();
    let weighs = |story: &Story, name, weight| {
        story.delivery(name, |it| it.label.enclosure.line_weight() == weight)
    };
    story.run("d", Run::spawning([at(1, "e")]));
    assert!(weighs(&story, "a", 1) && weighs(&story, "e", 2));
    [outer, inner].into_iter().for_each(|table| story.save(table));
    story.put("e", Run::spawning([at(2, "f")]));
    assert!(weighs(&story, "f", 1));
}

#[test]
fn a_banks_workers_open_no_escrows_while_those_take_much_of_its_frontier() {
    let (mut story, large) = (Story::new(), "x".repeat(200_000));
    story.apply(0, [Command::FrontierLimit(Some(1 << 20))]);
    story.run("first", Run::spawning([at(0, &large)]));
    assert!(!story.banks[0].windows.news().puts_wait);
    let table = story.put(&large, Run::spawning([at(0, "a")]));
    assert!(story.banks[0].windows.news().puts_wait);
    story.save(table);
    assert!(!story.banks[0].windows.news().puts_wait);
}

#[test]
fn a_scope_around_an_escrow_gets_its_results_once_whatever_its_fate() {
    for fate in ["firm", "paid", "void"] {
        let (mut story, table) = opened_in_a_scope([at(2, "a"), at(2, "b")]);
        story.run("sibling", Run::default().emitting("s"));
        story.run("a", Run::default().emitting("a"));
        match fate {
            "firm" => story.save(table),
            "void" => story.replace_worker(1),
            _ => {}
        }
        if fate == "void" {
            story.give_up("b");
            story.run("putter", Run::default().emitting("again"));
            assert_eq!(story.gathered("then"), (vec!["s".into(), "again".into()], false));
        } else {
            story.run("b", Run::default());
            assert_eq!(story.gathered("then"), (vec!["s".into(), "p".into(), "a".into()], false));
        }
        story.run("then", Run::default());
        story.expect_done(if fate == "void" { 4 } else { 6 });
    }
}

#[test]
fn a_scope_inside_an_escrow_closes_without_waiting_for_it() {
    let (mut story, _) = opened_in_a_scope(scope("inner", [at(2, "a"), at(0, "b")]));
    story.run("a", Run::default().emitting("a"));
    story.run("b", Run::default().emitting("b"));
    assert_eq!(story.gathered("inner"), (vec!["a".into(), "b".into()], false));
    story.run("inner", Run::default().emitting("i"));
    story.run("sibling", Run::default());
    assert_eq!(story.gathered("then"), (vec!["p".into(), "i".into()], false));
    story.run("then", Run::default());
    story.expect_done(7);
}

/// The scope's home is bank 2, which is the last to hear that the escrow is void. Its only member is at bank 0.
#[test]
fn a_scope_inside_a_void_escrow_neither_runs_on_half_nor_harms_the_one_outside() {
    for drops_a_child in [false, true] {
        let (mut story, _) = opened_in_a_scope([at(2, "opener")]);
        story.run("opener", Run::spawning(scope("inner", [at(0, "member")])));
        story.cut_off = Some((1, 2));
        story.replace_worker(1);
        match drops_a_child {
            true => story.run("member", Run { loses_a_child: true, ..Run::default() }),
            false => story.give_up("member"),
        }
        assert_eq!(story.banks[2].scopes.len(), 0);
        assert_eq!(story.held(), ["putter", "sibling"]);
        story.cut_off = None;
        story.run("putter", Run::default().emitting("again"));
        story.run("sibling", Run::default());
        assert_eq!(story.gathered("then"), (vec!["again".into()], false));
        story.run("then", Run::default());
        story.expect_done(4);
    }
}

#[test]
fn an_escrow_that_is_paid_inside_a_scope_reports_straight_to_that() {
    let (mut story, _) = opened_in_a_scope(scope("inner", [at(2, "second")]));
    story.put("second", Run::spawning([at(0, "a")]));
    story.run("a", Run::default().emitting("a"));
    assert_eq!((story.gathered("inner"), story.finished()), ((vec!["a".into()], false), 1));
    ["inner", "sibling", "then"].into_iter().for_each(|task| story.run(task, Run::default()));
    story.expect_done(7);
}

/// The outer escrow can still be void while the cancellation is on its way there.
#[test]
fn a_member_cancels_a_scope_outside_its_escrow_only_if_it_counts() {
    for is_void in [false, true] {
        let (mut story, _) = opened_in_a_scope([at(2, "second")]);
        story.put("second", Run::spawning([at(2, "a"), at(2, "b")]));
        story.cut_off = Some((2, 1));
        story.run("a", Run { cancels: true, ..Run::default().emitting("proof") });
        assert!(story.is_known_void("b"));
        let escrow = story.task("b").label().escrow.unwrap();
        let mut cancelled = story.banks.iter().flat_map(|bank| bank.cancelled.accounts());
        assert!(cancelled.all(|&it| it == escrow), "no bank may cancel more than the escrow");
        if is_void {
            story.replace_worker(1);
        }
        story.cut_off = None;
        story.run("b", Run::default());
        if is_void {
            ["putter", "sibling"].into_iter().for_each(|task| story.run(task, Run::default()));
            assert_eq!(story.gathered("then"), (vec![], false));
        } else {
            story.give_up("sibling");
            assert_eq!(story.gathered("then"), (vec!["p".into(), "proof".into()], true));
        }
        story.run("then", Run::default());
        story.expect_done(if is_void { 4 } else { 6 });
    }
}

#[test]
fn a_scope_is_cancelled_from_inside_escrows_whose_tables_are_never_saved() {
    let rivals = || [at(0, "rival"), at(0, "queued").anywhere()];
    let inside = scope("inner", [at(0, "member")]);
    let (mut story, _) = opened_in_a_scope(inside.chain([at(2, "second")]));
    story.want(2, 0);
    story.put("second", Run::spawning(rivals().into_iter().chain([at(1, "finder")])));
    story.run("finder", Run { cancels: true, ..Run::default().emitting("proof") });
    story.restart_all();
    story.add_bank();
    let others = ["rival", "member", "sibling"];
    assert!(others.iter().all(|task| story.is_known_void(task)));
    others.into_iter().for_each(|task| story.give_up(task));
    assert_eq!(story.gathered("then"), (vec!["p".into(), "proof".into()], true));
    story.run("then", Run::default());
    story.expect_done(5);
}

#[test]
fn a_cancellation_counts_at_once_though_a_member_is_out_of_reach() {
    for retires in [false, true] {
        let (mut story, table) = opened_in_a_scope([at(1, "finder"), at(2, "far"), at(2, "late")]);
        story.cut_off = Some((1, 2));
        story.run("finder", Run { cancels: true, ..Run::default().emitting("proof") });
        assert!(story.is_known_void("sibling"));
        story.save(table);
        story.cut_off = None;
        story.restart_all();
        if retires {
            story.remove(Order::Retire(BankId(1)), Removal::Retired);
        }
        story.run("late", Run::default());
        ["far", "sibling"].into_iter().for_each(|task| story.give_up(task));
        assert_eq!(story.gathered("then"), (vec!["p".into(), "proof".into()], true));
        story.run("then", Run::default());
        story.expect_done(5);
    }
}

#[test]
fn the_reports_of_a_curtailed_escrow_are_not_dropped_in_silence_if_its_home_is_written_off() {
    let (mut story, table) = opened_in_a_scope([at(2, "finder"), at(2, "late")]);
    story.run("finder", Run { cancels: true, ..Run::default() });
    story.save(table);
    story.remove(Order::WriteOffBank(BankId(1)), Removal::WrittenOff);
    story.run("late", Run::default());
    story.held().iter().for_each(|task| story.give_up(task));
    assert!(matches!(story.verdict(), Some(Verdict::Failed { .. })));
    story.expect_nothing_left();
}

#[test]
fn a_scope_with_too_many_results_fails_its_job_only_if_its_escrow_counts() {
    for fate in ["firm", "paid", "void"] {
        let mut story = Story::new();
        story.run("first", Run::spawning([at(1, "putter")]));
        let children = scope("then", [at(1, "a"), at(1, "b")]).chain([at(2, "c")]);
        let table = story.put("putter", Run::spawning(children));
        for task in ["a", "b"] {
            story.run(task, Run { results: vec!["x".repeat(900_000); 3], ..Run::default() });
        }
        assert_eq!((story.verdict(), story.held()), (None, vec!["c".into()]));
        match fate {
            "firm" => story.save(table),
            "void" => story.replace_worker(1),
            _ => {}
        }
        story.run("c", Run::default());
        if fate == "void" {
            story.run("putter", Run::default());
            story.expect_done(2);
        } else {
            assert!(matches!(story.verdict(), Some(Verdict::Failed { .. })));
            story.expect_nothing_left();
        }
    }
}

#[test]
fn so_it_is_by_the_putter_itself() {
    let mut story = Story::new();
    story.run("first", Run::spawning(scope("then", [at(1, "putter")])));
    story.put("putter", Run { cancels: true, ..Run::spawning([at(2, "a")]).emitting("proof") });
    assert_eq!(story.gathered("then"), (vec!["proof".into()], true));
    story.run("then", Run::default());
    story.expect_done(3);
}

#[test]
fn an_escrow_in_a_cancelled_scope_counts_what_has_finished_and_nothing_runs_again() {
    let (mut story, _) = opened_in_a_scope([at(2, "a")]);
    story.run("sibling", Run { cancels: true, ..Run::default().emitting("proof") });
    story.give_up("a");
    assert_eq!(story.gathered("then"), (vec!["proof".into(), "p".into()], true));
    story.run("then", Run::default());
    story.expect_done(4);
}

#[test]
fn a_cancelled_job_ends_though_its_tables_are_not_saved() {
    let (mut story, _) = nested();
    story.ask(0, Request::Cancel(story.job));
    story.give_up("a");
    let (bank, id) = story.find("d");
    story.commit(bank, Commit { disowned: vec![id], ..Commit::default() });
    assert_eq!(story.verdict(), Some(Verdict::Cancelled));
    story.give_up("d");
    story.expect_nothing_left();
}

#[test]
fn a_member_is_given_up_only_once_its_escrow_is_firm() {
    for is_void in [false, true] {
        let (mut story, table) = opened();
        // Its bank asks for the escrow to be void, but that is held up.
        story.cut_off = Some((2, 1));
        let (bank, task) = story.find("b");
        let run = FailedRun { task, blame: Blame::Final, error: "no".into(), ran_ms: 1 };
        story.commit(bank, Commit { erred: vec![run], ..Commit::default() });
        story.pass_time(2000);
        assert!(story.banks[0].cancelled.accounts().is_empty());
        if !is_void {
            story.save(table);
        }
        story.cut_off = None;
        story.pass_time(2000);
        if is_void {
            story.give_up("a");
            story.run("putter", Run::default());
            story.expect_done(2);
        } else {
            story.give_up("a");
            assert_eq!(story.verdict(), Some(Verdict::Failed { reason: "no".into() }));
            story.expect_nothing_left();
        }
    }
}

#[test]
fn results_that_a_member_has_staged_wait_in_its_escrow() {
    let (mut story, _) = opened();
    story.stage("b", "staged");
    story.run("b", Run::default());
    assert_eq!(story.results(), [""; 0]);
    story.run("a", Run::default());
    assert_eq!(story.results(), ["p", "staged"]);
    story.expect_done(4);
}

#[test]
fn many_results_wait_at_their_jobs_home_and_count_only_with_their_escrow() {
    for fate in ["firm", "paid", "void", "cancelled", "retired"] {
        let mut story = Story::new();
        story.run("first", Run::spawning([at(1, "putter")]));
        let members = ["a", "b", "c"];
        let children = members.map(|it| at(2, it)).into_iter().chain([at(2, "last")]);
        let table = story.put("putter", Run::spawning(children));
        let results = members.map(|it| it.repeat(700_000));
        for (task, result) in members.iter().zip(&results) {
            story.run(task, Run::default().emitting(result));
        }
        assert!(story.results().is_empty());
        assert!(story.banks[0].parts.early_results_bytes() > 1_400_000);
        story.restart_all();
        match fate {
            "firm" => story.save(table),
            "void" => story.replace_worker(1),
            "cancelled" => _ = story.ask(0, Request::Cancel(story.job)),
            "retired" => story.remove(Order::Retire(BankId(1)), Removal::Retired),
            _ => {}
        }
        story.run("last", Run::default());
        let counts = matches!(fate, "firm" | "paid");
        assert!(story.results() == if counts { &results[..] } else { &[] }, "{fate}");
        match fate {
            "cancelled" => story.expect_nothing_left(),
            _ if counts => story.expect_done(6),
            _ => {
                story.run("putter", Run::default());
                story.expect_done(2);
            }
        }
    }
}

#[test]
fn what_a_void_escrow_has_cost_is_still_charged() {
    let (mut story, _) = opened();
    story.run("b", Run { slot_us: 3_000_000, ..Run::default() });
    assert_eq!(story.status().slot_seconds, 3.0);
}

#[test]
fn an_escrow_that_holds_too_much_is_void() {
    let (mut story, _) = opened();
    story.apply(1, [Command::FrontierLimit(Some(1 << 20))]);
    story.run("b", Run::default().emitting(&"x".repeat(200_000)));
    story.give_up("a");
    assert_eq!(story.held(), ["putter"]);
    story.run("putter", Run::default());
    story.expect_done(2);
}

#[test]
fn explain_names_the_table_that_a_job_waits_for() {
    let (story, table) = opened();
    let explanation = story.banks[1].explain(story.job);
    let escrows = explanation.holdings.iter().find(|it| it.kind == HolderKind::Escrow).unwrap();
    assert!(escrows.longest[0].name.ends_with(&format!("has saved table {table}")));
}

#[test]
fn a_worker_that_does_what_cannot_be_undone_is_fenced_unless_the_escrow_is_firm() {
    for (is_firm, is_flush) in [(false, false), (false, true), (true, true)] {
        let (mut story, table) = opened();
        if is_firm {
            story.save(table);
        }
        let (worker, (bank, id)) = (story.worker(2), story.find("b"));
        let flushed = vec![(id, Flush::named(1), Default::default())];
        let goal = Child { place: Place::Once(GoalKey::of(b"key")), name: "goal".into() };
        match is_flush {
            true => story.commit(bank, Commit { flushed, ..Commit::default() }),
            false => story.run("b", Run::spawning([goal])),
        }
        assert_eq!(story.banks[2].identities.live.contains_key(&worker), is_firm);
    }
}

#[test]
fn a_worker_that_makes_up_an_escrow_fails_its_job() {
    let lies: [fn(&mut Story); 3] = [
        |story| {
            let place = Place::After(Members { is_escrow: true, ..Members::new(u32::MAX) });
            story.run(
                "first",
                Run::spawning([Child { place, name: "no deposit".into() }, at(0, "a")]),
            )
        },
        |story| {
            let goal = Child { place: Place::Once(GoalKey::of(b"key")), name: "goal".into() };
            story.put("first", Run::spawning([goal]));
        },
        |story| {
            let (table, (_, id)) = (story.open_table(0), story.find("first"));
            let reports = vec![Report::along((story.job, Some(table)))];
            let (finished, dropped) = (vec![id], vec![table]);
            story.commit(0, Commit { finished, reports, dropped, ..Commit::default() });
        },
    ];
    for lie in lies {
        let mut story = Story::new();
        lie(&mut story);
        story.held().iter().for_each(|task| story.give_up(task));
        let Some(Verdict::Failed { reason }) = story.verdict() else { panic!("it has not failed") };
        assert!(reason.contains("escrow"), "{reason}");
        story.expect_nothing_left();
    }
}

#[test]
fn a_bank_that_joins_hears_which_escrows_are_firm() {
    let mut story = Story::with_banks(2);
    story.run("first", Run::spawning([at(1, "putter")]));
    let table = story.put("putter", Run::spawning([at(1, "a")]));
    story.save(table);
    story.add_bank();
    assert_eq!(story.banks[2].escrows.firm, story.banks[1].escrows.firm);
    assert_eq!(story.banks[2].escrows.firm.len(), 1);
    story.run("a", Run::default());
    story.expect_done(3);
}

/// Bank 2 has an escrow that is saved and waits for one of bank 1, or one that is firm.
#[test]
fn a_bank_retires_with_escrows_of_each_fate() {
    for is_firm in [false, true] {
        let (mut story, [outer, inner]) = nested();
        story.save(inner);
        if is_firm {
            story.save(outer);
        }
        story.remove(Order::Retire(BankId(2)), Removal::Retired);
        story.run("d", Run::default());
        if !is_firm {
            story.run("b", Run::default());
        }
        story.run("a", Run::default());
        story.expect_done(if is_firm { 6 } else { 4 });
    }
}

#[test]
fn a_job_fails_if_the_home_of_its_open_escrow_is_written_off() {
    let (mut story, _) = nested();
    story.remove(Order::WriteOffBank(BankId(1)), Removal::WrittenOff);
    story.run("d", Run::default());
    assert!(matches!(story.verdict(), Some(Verdict::Failed { .. })));
    story.expect_nothing_left();
}

#[test]
fn an_escrow_that_any_bank_knows_to_be_firm_outlasts_its_home() {
    for deaf in [None, Some(2)] {
        let mut story = Story::with_banks(4);
        story.run("first", Run::spawning([at(1, "putter")]));
        let table = story.put("putter", Run::spawning([at(2, "a")]));
        story.want(2, 0);
        story.run("a", Run::spawning([at(2, "b").anywhere()]));
        story.cut_off = deaf.map(|it| (1, it));
        story.save(table);
        story.remove(Order::WriteOffBank(BankId(1)), Removal::WrittenOff);
        story.want(2, 1);
        story.run("b", Run::default());
        story.expect_done(4);
    }
}

/// The job has lost no credit with that bank, so only the members can find out. The first bank has yet to pass the news on.
#[test]
fn no_member_waits_for_ever_for_news_that_was_lost_with_its_bank() {
    for waits in [false, true] {
        let mut story = Story::new();
        story.run("first", Run::spawning([at(1, "putter")]));
        let table = story.put("putter", Run::spawning([at(2, "a")]));
        assert_eq!(story.await_firm("a"), Reply::Later);
        let prompts = story.prompts(2);
        story.cut_off = Some((1, 2));
        story.save(table);
        story.audits = false;
        story.ask(0, Request::Remove(Order::WriteOffBank(BankId(1))));
        story.apply(2, [Command::Membership(story.banks[0].directory.membership().clone())]);
        assert!(story.prompts(2) > prompts);
        if waits {
            assert_eq!(story.await_firm("a"), Reply::Refused(Refusal::Void));
            story.give_up("a");
        } else {
            story.run("a", Run::default());
        }
        story.remove(Order::WriteOffBank(BankId(1)), Removal::WrittenOff);
        let Some(Verdict::Failed { reason }) = story.verdict() else { panic!("it has not failed") };
        assert!(reason.contains("written off"), "{reason}");
        story.expect_nothing_left();
    }
}

#[test]
fn an_escrow_outlasts_a_snapshot_and_a_stop() {
    let (mut story, [outer, inner]) = nested();
    story.save(inner);
    story.restart_all();
    story.save(outer);
    ["a", "d"].into_iter().for_each(|task| story.run(task, Run::default()));
    story.expect_done(6);
}

/// Each level puts a table at the other bank, whose save takes as long as four levels.
#[test]
fn memory_is_flat_over_50_000_levels() {
    const LEVELS: u64 = 50_000;
    let (mut story, mut saving) = (Story::with_banks(2), std::collections::VecDeque::new());
    story.audits = false;
    story.run("first", Run::spawning([at(1, "line")]));
    let mut most = [0; 2];
    for level in 0..LEVELS {
        let run = Run { drops_inputs: true, ..Run::spawning([at(level as usize % 2, "line")]) };
        saving.push_back(story.put("line", run));
        if saving.len() > 4 {
            story.save(saving.pop_front().unwrap());
        }
        if level % 100 == 99 {
            let kept = story.banks.iter().flat_map(|bank| bank.remembered()).map(|it| it.1).sum();
            let most = &mut most[usize::from(level > 1000)];
            *most = (*most).max(kept);
        }
    }
    assert!(most[1] <= most[0] + most[0] / 10, "{most:?}");
    story.run("line", Run::default());
    story.expect_done(LEVELS + 2);
}
