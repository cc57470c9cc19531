//! What a cut of a job has of its escrows.

use allback_catalog::Change;
use allback_protocol::TableId;
use allback_protocol::commit::{Reply, Request};
use allback_protocol::suspension::records::Page;
use allback_protocol::suspension::{Audit, Cut, Mode, Order, Progress};

use super::cast::{Run, Story, at, scope};
use super::nested;
use crate::command::Command;

const MEMBERS: [&str; 3] = ["held", "inner", "queued"];

/// Bank 1 has an open escrow, with one of its [`MEMBERS`] at bank 2.
fn saving() -> (Story, TableId) {
    let mut story = Story::new();
    story.run("first", Run::spawning([at(1, "putter")]));
    story.want(1, 0);
    let children = scope("inner", [at(2, "held"), at(1, "queued").anywhere()]);
    let table = story.put("putter", Run::spawning(children));
    (story, table)
}

/// Calls for a cut or goes on with one, and gives it if it is whole within a second.
fn cut(story: &mut Story, mode: Mode) -> Option<Cut> {
    let request = Request::Suspend(story.job, Order::Cut { call: 1, mode });
    story.ask(0, request.clone());
    story.pass_time(1000);
    match story.ask(0, request) {
        Reply::Suspension(Progress::Whole(cut)) => Some(cut),
        Reply::Suspension(Progress::Cutting(_)) => None,
        reply => panic!("{reply:?}"),
    }
}

/// Reads the tasks and continuations in a cut, checks their marks, and lets go of it.
fn read(story: &mut Story, cut: Option<Cut>) -> Vec<String> {
    let (cut, mut audit, mut tasks) = (cut.expect("it is not whole"), Audit::default(), Vec::new());
    for part in &cut.parts {
        let suspensions = &story.banks[usize::from(part.bank.0)].suspensions;
        for page in (0..part.pages).map(|page| suspensions.page(cut.id, page).unwrap()) {
            audit.add(&page);
            match page {
                Page::Tasks(all) => tasks.extend(all),
                Page::Scopes(all) => tasks.extend(all.into_iter().map(|it| it.continuation)),
                _ => {}
            }
        }
    }
    audit.conclude().unwrap();
    story.ask(0, Request::Suspend(story.job, Order::LetGo { call: 1 }));
    let mut names = Vec::from_iter(tasks.into_iter().flat_map(|it| String::from_utf8(it.payload)));
    names.sort();
    names
}

fn back_up(story: &mut Story) -> Vec<String> {
    let cut = cut(story, Mode::KeepRunning);
    assert!(story.banks.iter().all(|bank| !bank.windows.is_shut(story.job)), "the job stands");
    read(story, cut)
}

#[test]
fn a_backup_has_the_members_of_a_firm_escrow_and_the_understudy_of_any_other() {
    for is_void in [false, true] {
        let (mut story, table) = saving();
        assert_eq!(back_up(&mut story), ["putter"]);
        match is_void {
            true => story.apply(1, [Command::Catalog(Change::GivenUp(table))]),
            false => story.save(table),
        }
        assert_eq!(back_up(&mut story), if is_void { &["putter"][..] } else { &MEMBERS });
    }
}

#[test]
fn backups_follow_a_line_of_escrows_and_cost_it_no_run() {
    let (mut story, [outer, _]) = nested();
    assert_eq!(back_up(&mut story), ["putter"]);
    story.save(outer);
    assert_eq!(back_up(&mut story), ["a", "b"]);
    ["a", "d"].into_iter().for_each(|task| story.run(task, Run::default()));
    assert_eq!(story.status().tally.requeued, 0);
    story.expect_done(6);
}

#[test]
fn a_save_that_ends_during_the_pause_costs_no_cut_and_counts_after_it() {
    let (mut story, table) = saving();
    story.cut_off = Some((2, 0));
    assert_eq!(cut(&mut story, Mode::KeepRunning), None);
    story.save(table);
    story.cut_off = None;
    let whole = cut(&mut story, Mode::KeepRunning);
    assert_eq!(whole.as_ref().map(|it| it.id.serial), Some(0));
    assert_eq!(story.finished(), 2);
    assert_eq!(read(&mut story, whole), ["putter"]);
}

#[test]
fn a_bank_that_hears_late_of_a_firm_escrow_copies_anew() {
    let (mut story, table) = saving();
    story.cut_off = Some((1, 2));
    story.save(table);
    assert_eq!(cut(&mut story, Mode::KeepRunning), None);
    story.cut_off = None;
    assert_eq!(back_up(&mut story), MEMBERS);
}

#[test]
fn a_suspend_waits_for_a_save_during_its_grace_and_no_longer() {
    for is_saved in [false, true] {
        let (mut story, stop) = (Story::new(), Mode::Stop { grace_ms: 1500 });
        story.run("first", Run::spawning([at(1, "putter")]));
        story.want(1, 0);
        let table = story.put("putter", Run::spawning([at(1, "reader").anywhere()]));
        assert_eq!(cut(&mut story, stop), None);
        if is_saved {
            story.save(table);
        }
        let whole = cut(&mut story, stop);
        assert_eq!(read(&mut story, whole), [if is_saved { "reader" } else { "putter" }]);
    }
}
