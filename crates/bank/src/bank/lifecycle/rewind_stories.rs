//! A job with a backup meets a write-off, on three banks of which the second is its home.

use allback_protocol::commit::{Commit, Reply, Report, Request};
use allback_protocol::membership::{Order, Removal, WrittenOff};
use allback_protocol::settings::{Deadline, JobOptions};
use allback_protocol::standing::{Blame, FailedRun};
use allback_protocol::status::Verdict;
use allback_protocol::tables::DiskId;
use allback_protocol::{BankId, resumption};

use crate::bank::escrows::stories::cast::{Run, Story, at};
use crate::command::Command;

/// The job's only task is `a`, at this bank.
fn backed_up(bank: usize) -> Story {
    let mut story = Story::with_home(3, 1);
    story.ask(1, Request::Resume(resumption::Order::Protect(story.job)));
    let era = story.status().protection.unwrap().era;
    story.ask(1, Request::Resume(resumption::Order::BackedUp(story.job, era)));
    story.run("first", Run::spawning([at(bank, "a")]));
    story
}

/// Only the first bank knows of it so far.
fn write_off_a_disk(story: &mut Story) {
    let disks = WrittenOff { disks: [DiskId(7)].into(), ..WrittenOff::default() };
    assert_eq!(story.ask(0, Request::Remove(Order::WriteOffBytes(disks))), Reply::Ok);
}

fn fail_for_good(story: &mut Story, is_replaceable: bool) {
    let (bank, task) = story.find("a");
    let erred = vec![FailedRun { task, blame: Blame::Final, error: "no".into(), ran_ms: 1 }];
    let replaceable = Vec::from_iter(is_replaceable.then_some(task));
    story.commit(bank, Commit { erred, replaceable, ..Commit::default() });
}

fn is_stranded(story: &Story) -> bool {
    story.status().protection.unwrap().is_stranded
}

#[test]
fn a_task_that_is_given_up_after_a_write_off_strands_its_job_wherever_it_is_and_whoever_has_heard()
{
    for case in 0..12 {
        let (bank, is_replaceable, has_home_heard) = (case % 3, case / 3 % 2 == 0, case < 6);
        let mut story = backed_up(bank);
        write_off_a_disk(&mut story);
        if has_home_heard {
            let membership = story.banks[0].directory.membership().clone();
            story.apply(1, [Command::Membership(membership)]);
        }
        fail_for_good(&mut story, is_replaceable);
        story.held().iter().for_each(|task| story.run(task, Run::default()));
        assert!(is_stranded(&story) && story.verdict().is_none(), "case {case}");
    }
}

#[test]
fn without_a_write_off_it_is_replaced_or_fails_its_job() {
    for case in 0..6 {
        let (mut story, is_replaceable) = (backed_up(case % 3), case < 3);
        fail_for_good(&mut story, is_replaceable);
        story.held().iter().for_each(|task| story.run(task, Run::default()));
        let failed = Verdict::Failed { reason: "no".into() };
        assert_eq!(story.verdict(), Some(if is_replaceable { Verdict::Done } else { failed }));
    }
}

#[test]
fn a_task_is_replaced_while_its_home_is_out_of_reach_but_its_job_cannot_end_before_that_has_heard()
{
    let mut story = backed_up(2);
    write_off_a_disk(&mut story);
    story.cut_off = Some((2, 1));
    fail_for_good(&mut story, true);
    story.run("a", Run::default());
    story.cut_off = None;
    story.pass_time(100);
    assert!(is_stranded(&story) && story.verdict().is_none());
}

#[test]
fn an_update_is_confirmed_only_once_it_would_outlast_its_home() {
    for client in [1, 2] {
        let mut story = backed_up(2);
        let options = JobOptions::new().deadline(Deadline::AtUnixMs(1 << 45));
        let request = allback_protocol::codec::encode(&Request::Update(story.job, options.into()));
        let (home, request) = (BankId(1), request.into());
        let update = Request::Forward { home, made_by: u64::MAX, call: 1, request };
        story.cut_off = Some((1, 0));
        for _ in 0..2 {
            assert_eq!(story.ask(client, update.clone()), Reply::Later);
        }
        story.cut_off = None;
        story.pass_time(100);
        assert_eq!(story.ask(client, update), Reply::Ok);
        story.remove(Order::WriteOffBank(home), Removal::WrittenOff);
        story.job = story.banks[0].jobs.current(story.job);
        assert_eq!(story.status().settings.deadline_unix_ms, Some(1 << 45));
    }
}

#[test]
fn a_job_that_goes_back_remembers_the_hosts_that_have_differed_since_its_backup() {
    let mut story = backed_up(2);
    let mut backup = story.banks[1].jobs.get(story.job).unwrap().record(0);
    let hosts = ["honest", "liar"].map(String::from);
    let mut report = Report::along((story.job, None));
    report.findings.get_or_insert_default().add_dispute(hosts.clone());
    story.commit(2, Commit { reports: vec![report], ..Commit::default() });
    story.pass_time(100);
    assert!(story.banks[1].at_home(|home| super::rewind::prepare(home, story.job, &mut backup)));
    assert!(backup.findings.unwrap().disputes().eq([&hosts]));
}
