//! A protected job meets losses and changes, on three banks of which the second is its home.

use allback_protocol::commit::{Commit, Refusal, Reply, Report, Request};
use allback_protocol::kind::SHIPPED;
use allback_protocol::membership::{Order, Removal, WrittenOff};
use allback_protocol::resumption::{self, Head, Loader};
use allback_protocol::settings::{Deadline, JobOptions};
use allback_protocol::standing::{Blame, FailedRun};
use allback_protocol::status::{self, Verdict};
use allback_protocol::suspension::records::Page;
use allback_protocol::suspension::{self, Mode, Progress};
use allback_protocol::tables::DiskId;
use allback_protocol::task::{Kind, Output};
use allback_protocol::{BankId, ClusterId, TableId, codec};

use super::confirmation;
use crate::bank::escrows::stories::cast::{Run, Story, at};
use crate::command::Command;

const HOME: BankId = BankId(1);

/// What a client at the first bank, or another, does with the job.
impl Story {
    fn protected(change: impl FnOnce(&mut Request)) -> Story {
        let mut story = Story::with_job(3, 1, change);
        story.tell(resumption::Order::Protect(story.job));
        story
    }

    fn protection(&self) -> status::Protection {
        self.status().protection.unwrap()
    }

    fn is_stranded(&self) -> bool {
        self.protection().is_stranded && self.verdict().is_none()
    }

    fn forward(&self, request: &Request) -> Request {
        let (home, request) = (BankId(self.home() as u16), codec::encode(request).into());
        Request::Forward { home, made_by: u64::MAX, call: 1, request }
    }

    fn ask_home(&mut self, request: Request) -> Reply {
        let request = self.forward(&request);
        match self.ask(0, request.clone()) {
            Reply::Later => self.ask(0, request),
            reply => reply,
        }
    }

    fn tell(&mut self, order: resumption::Order) {
        assert!(matches!(self.ask_home(Request::Resume(order)), Reply::Resumption(_)));
    }

    fn try_to_back_up(&mut self) -> Option<Vec<Page>> {
        let order = suspension::Order::Cut { call: 1, mode: Mode::KeepRunning };
        self.ask_home(Request::Suspend(self.job, order.clone()));
        self.pass_time(2000);
        let Reply::Suspension(Progress::Whole(cut)) =
            self.ask_home(Request::Suspend(self.job, order))
        else {
            return None;
        };
        let of_part = |part: &suspension::CutPart| {
            let suspensions = &self.banks[usize::from(part.bank.0)].suspensions;
            (0..part.pages).map(|page| suspensions.page(cut.id, page).unwrap())
        };
        let mut pages = Vec::from_iter(cut.parts.iter().flat_map(of_part));
        pages.sort_by_key(Page::section);
        self.ask_home(Request::Suspend(self.job, suspension::Order::LetGo { call: 1 }));
        self.tell(resumption::Order::BackedUp(self.job, self.protection().era));
        Some(pages)
    }

    fn meet_loss_and_carry_on(&mut self, task: &str) {
        assert_eq!(self.ask(self.find(task).0, Request::MetLoss(self.job)), Reply::Ok);
        self.run(task, Run::default());
    }

    fn back_up(&mut self) -> Vec<Page> {
        self.try_to_back_up().unwrap()
    }

    fn head_of(&self, backup: &[Page]) -> Head {
        let Page::Job(job) = &backup[0] else { panic!("the job comes first") };
        Head {
            copy: 1,
            job: (**job).clone(),
            call: 1,
            program: None,
            options: Default::default(),
            rewinds: Some(self.job),
            write_offs: self.banks[0].directory.membership().write_offs(),
            lacks_backup: false,
        }
    }

    fn name_cluster(&mut self, id: u64) {
        self.banks.iter_mut().for_each(|bank| bank.cluster = Some(ClusterId(id)));
    }

    /// Goes back, and does something once the import has begun, and once the understudy has all its pages.
    /// Every table of the backup is imported as the same new one, which this gives.
    fn rewind_with(&mut self, backup: &[Page], meanwhile: [&dyn Fn(&mut Story); 2]) -> TableId {
        let mut loader = Loader::new(self.head_of(backup));
        let catch_up = |story: &mut Story, loader: &mut Loader| {
            while let Some(request) = loader.request() {
                match story.ask_home(request) {
                    Reply::Resumption(progress) => loader.handle(progress),
                    reply => panic!("{reply:?}"),
                }
            }
        };
        catch_up(self, &mut loader);
        let table = self.open_table(0);
        meanwhile[0](self);
        for mut page in backup.iter().cloned() {
            page.renumber_tables(|_| (table, table));
            loader.add(page);
            catch_up(self, &mut loader);
        }
        meanwhile[1](self);
        loader.finish().unwrap();
        catch_up(self, &mut loader);
        self.drop_handle(0, table);
        self.job = self.banks[self.home()].jobs.current(self.job);
        table
    }

    fn rewind(&mut self, backup: &[Page]) -> TableId {
        self.rewind_with(backup, [&|_| {}, &|_| {}])
    }

    /// Only the first bank knows of it so far.
    fn write_off_a_disk(&mut self) {
        let disks = WrittenOff { disks: [DiskId(7)].into(), ..WrittenOff::default() };
        assert_eq!(self.ask(0, Request::Remove(Order::WriteOffBytes(disks))), Reply::Ok);
    }

    fn tell_home_of_write_offs(&mut self) {
        let membership = self.banks[0].directory.membership().clone();
        self.apply(self.home(), [Command::Membership(membership)]);
    }

    fn lose_home(&mut self) {
        self.remove(Order::WriteOffBank(HOME), Removal::WrittenOff);
        self.job = self.banks[0].jobs.current(self.job);
    }

    fn fail_for_good(&mut self, is_replaceable: bool) {
        let (bank, task) = self.find("a");
        let erred = vec![FailedRun { task, blame: Blame::Final, error: "no".into(), ran_ms: 1 }];
        let replaceable = Vec::from_iter(is_replaceable.then_some(task));
        self.commit(bank, Commit { erred, replaceable, ..Commit::default() });
    }

    fn run_all(&mut self) {
        self.held().iter().for_each(|task| self.run(task, Run::default()));
    }

    /// Has the worker of this bank give the job a result with a table of its own.
    fn emit_table(&mut self, bank: usize) -> TableId {
        let (table, mut report) = (self.open_table(bank), Report::along((self.job, None)));
        self.save(table);
        report.outputs = vec![Output { tables: [table][..].into(), payload: vec![], bound: None }];
        self.commit(
            bank,
            Commit { reports: vec![report], dropped: vec![table], ..Commit::default() },
        );
        table
    }

    fn give_program(&mut self) -> TableId {
        let (job, table, extent) = (self.job, self.open_table(0), Default::default());
        let request = Request::SetProgram { job, table, extent, is_of_load: false };
        assert_eq!(self.ask_home(request), Reply::Ok);
        self.drop_handle(0, table);
        table
    }

    fn program(&mut self) -> TableId {
        let Reply::Table(table, _) = self.ask_home(Request::KeepProgram(self.job)) else {
            panic!("it has none")
        };
        self.drop_handle(0, table);
        table
    }

    fn cancel_and_expect_nothing_left(&mut self) {
        self.ask_home(Request::Cancel(self.job));
        for at in self.live() {
            self.replace_worker(at);
        }
        self.expect_nothing_left();
    }
}

/// The job's only task is `a`, at this bank.
fn backed_up(bank: usize, change: impl FnOnce(&mut Request)) -> (Story, Vec<Page>) {
    let mut story = Story::protected(change);
    story.run("first", Run::spawning([at(bank, "a")]));
    let backup = story.back_up();
    (story, backup)
}

fn shipped() -> Story {
    Story::protected(|request| {
        let Request::Submit { kind, .. } = request else { unreachable!() };
        *kind = Kind::of(SHIPPED);
    })
}

#[test]
fn a_task_that_is_given_up_after_a_write_off_strands_its_job_wherever_it_is_and_whoever_has_heard()
{
    for case in 0..12 {
        let (bank, is_replaceable, has_home_heard) = (case % 3, case / 3 % 2 == 0, case < 6);
        let (mut story, _) = backed_up(bank, |_| {});
        story.write_off_a_disk();
        if has_home_heard {
            story.tell_home_of_write_offs();
        }
        story.fail_for_good(is_replaceable);
        story.run_all();
        assert!(story.is_stranded(), "case {case}");
    }
}

#[test]
fn without_a_write_off_it_is_replaced_or_fails_its_job() {
    for case in 0..6 {
        let ((mut story, _), is_replaceable) = (backed_up(case % 3, |_| {}), case < 3);
        story.fail_for_good(is_replaceable);
        story.run_all();
        let failed = Verdict::Failed { reason: "no".into() };
        assert_eq!(story.verdict(), Some(if is_replaceable { Verdict::Done } else { failed }));
    }
}

#[test]
fn a_task_is_replaced_while_its_home_is_out_of_reach_but_its_job_cannot_end_before_that_has_heard()
{
    let (mut story, _) = backed_up(2, |_| {});
    story.write_off_a_disk();
    story.cut_off = Some((2, 1));
    story.fail_for_good(true);
    story.run("a", Run::default());
    story.cut_off = None;
    story.pass_time(100);
    assert!(story.is_stranded());
}

#[test]
fn a_write_off_during_an_import_counts_against_the_job_that_is_built_and_an_earlier_one_does_not() {
    let write_off = |story: &mut Story| {
        story.write_off_a_disk();
        story.tell_home_of_write_offs();
    };
    for is_during in [true, false] {
        let (mut story, backup) = backed_up(2, |_| {});
        story.fail_for_good(true);
        if !is_during {
            write_off(&mut story);
        }
        story.rewind_with(&backup, [if is_during { &write_off } else { &|_| {} }, &|_| {}]);
        story.live().into_iter().for_each(|at| story.replace_worker(at));
        story.fail_for_good(true);
        assert_eq!(story.is_stranded(), is_during);
    }
}

#[test]
fn a_change_is_confirmed_only_once_it_would_outlast_its_home() {
    for (client, change) in [1, 2].into_iter().flat_map(|it| [(it, 0), (it, 1), (it, 2)]) {
        let mut story = shipped();
        let backup = story.back_up();
        let (job, table) = (story.job, story.open_table(client));
        let request = story.forward(&match change {
            0 => {
                Request::Update(job, JobOptions::new().deadline(Deadline::AtUnixMs(1 << 45)).into())
            }
            1 => Request::Retry(job),
            _ => Request::SetProgram { job, table, extent: Default::default(), is_of_load: false },
        });
        story.cut_off = Some((1, 0));
        for _ in 0..2 {
            assert_eq!(story.ask(client, request.clone()), Reply::Later);
        }
        story.cut_off = None;
        story.pass_time(100);
        assert_eq!(story.ask(client, request), Reply::Ok);
        story.drop_handle(client, table);
        story.lose_home();
        story.restart_all();
        story.rewind(&backup);
        match change {
            0 => assert_eq!(story.status().settings.deadline_unix_ms, Some(1 << 45)),
            1 => assert_eq!(
                story.banks[0]
                    .jobs
                    .get(story.job)
                    .unwrap()
                    .protection()
                    .unwrap()
                    .amendments
                    .retries,
                1
            ),
            _ => assert_eq!(story.program(), table),
        }
    }
}

#[test]
fn a_job_goes_back_with_its_latest_program_whenever_that_came() {
    for when in 0..4 {
        let (mut story, latest) = (shipped(), std::cell::Cell::new(None));
        story.give_program();
        let backup = story.back_up();
        let give_at = |now| {
            let latest = &latest;
            move |story: &mut Story| {
                _ = (now == when).then(|| latest.set(Some(story.give_program())))
            }
        };
        give_at(0)(&mut story);
        story.tell(resumption::Order::Lost(story.job));
        assert!(story.is_stranded());
        give_at(1)(&mut story);
        story.rewind_with(&backup, [&give_at(2), &give_at(3)]);
        assert_eq!(Some(story.program()), latest.get(), "case {when}");

        // The job's own table of it may be lost, so a backup's is preferred.
        let backup = story.back_up();
        assert_eq!(story.rewind(&backup), story.program());
        story.cancel_and_expect_nothing_left();
    }
}

#[test]
fn a_task_that_is_parked_in_the_backup_runs_again_only_if_it_has_been_retried_since() {
    for is_retried in [true, false] {
        let (mut story, _) = backed_up(2, |request| {
            let Request::Submit { parks, .. } = request else { unreachable!() };
            *parks = true;
        });
        story.fail_for_good(false);
        let backup = story.back_up();
        if is_retried {
            assert_eq!(story.ask_home(Request::Retry(story.job)), Reply::Ok);
        }
        story.rewind(&backup);
        assert_eq!(story.status().parked.tasks, u64::from(!is_retried));
    }
}

#[test]
fn the_cost_has_all_that_the_old_account_ran_during_a_rewind_and_after_it() {
    let (mut story, backup) = backed_up(2, |_| {});
    let old = story.job;
    let spend = |story: &mut Story| {
        story.commit(2, Commit { slot_us: vec![(old, 1_000_000)], ..Commit::default() })
    };
    story.rewind_with(&backup, [&spend, &spend]);
    spend(&mut story);
    assert_eq!(story.status().slot_seconds, 3.0);
}

#[test]
fn a_job_without_a_backup_is_not_done_before_its_tables_are_found_and_fails_if_one_is_lost() {
    for is_lost in [true, false] {
        let mut story = Story::protected(|_| {});
        let (job, table) = (story.job, story.emit_table(1));
        let tables = |story: &Story| confirmation::tables_of(&story.banks[1], job, None);
        assert_eq!(tables(&story), Err(Refusal::NoSuchJob), "it may get more");
        story.run_all();
        assert_eq!((story.verdict(), tables(&story)), (None, Ok(vec![table])));
        story.tell(match is_lost {
            true => resumption::Order::Refute(job, table),
            false => resumption::Order::Confirm(job),
        });
        assert_eq!(story.verdict().unwrap().word(), if is_lost { "failed" } else { "done" });
    }
}

#[test]
fn a_backup_that_meets_a_lost_table_sends_its_job_back() {
    let (mut story, _) = backed_up(2, |_| {});
    story.run("a", Run::spawning([at(1, "b")]));
    let table = story.open_table(2);
    story.save(table);
    story.run("b", Run::spawning([at(2, "c")]));
    story.run("c", Run { puts: Some(table), ..Run::spawning([at(1, "d")]) });
    story.remove(Order::WriteOffBank(BankId(2)), Removal::WrittenOff);
    assert!(!story.is_stranded());
    assert!(story.try_to_back_up().is_none() && story.is_stranded());
}

#[test]
fn a_stranded_job_fails_for_its_deadline_without_a_client() {
    for loses_home in [true, false] {
        let (mut story, _) = backed_up(0, |request| {
            let Request::Submit { options, .. } = request else { unreachable!() };
            *options = JobOptions::new().deadline(Deadline::AtUnixMs(5000)).into();
        });
        match loses_home {
            true => story.lose_home(),
            false => story.tell(resumption::Order::Lost(story.job)),
        }
        story.give_up("a");
        assert!(story.is_stranded());
        story.pass_time(3000);
        assert!(story.verdict().unwrap().to_string().contains("deadline"));
    }
}

#[test]
fn a_job_that_ends_with_its_client_still_does_once_it_has_lost_its_home() {
    for goes_back in [true, false] {
        let (mut story, backup) = backed_up(1, |request| {
            let Request::Submit { patience_ms, .. } = request else { unreachable!() };
            *patience_ms = Some(5000);
        });
        story.lose_home();
        if goes_back {
            story.rewind(&backup);
        }
        let awaited = story.banks[0].jobs.awaited(story.banks[0].clock.now_ms());
        assert!(awaited.map(|(job, ms, _)| (job, ms)).eq([(story.job, 5000)]));
        story.apply(0, [Command::ClientGone { job: story.job, seconds: 5 }]);
        story.held().iter().for_each(|task| story.give_up(task));
        assert_eq!(story.verdict().unwrap().word(), "failed");
        story.expect_nothing_left();
    }
}

#[test]
fn two_clusters_with_one_history_draw_different_eras() {
    let eras = [1, 2].map(|nonce| {
        let mut story = Story::with_job(3, 1, |_| {});
        story.banks[1].nonce = Some(nonce);
        story.tell(resumption::Order::Protect(story.job));
        story.protection().era
    });
    assert_ne!(eras[0], eras[1]);
}

#[test]
fn a_run_that_has_met_a_lost_table_sends_its_job_back_though_it_carries_on() {
    let (mut story, _) = backed_up(2, |_| {});
    story.write_off_a_disk();
    assert_eq!(story.ask(2, Request::MetLoss(story.job)), Reply::Ok);
    story.run_all();
    assert!(story.is_stranded());
}

#[test]
fn a_job_fails_if_a_run_meets_a_table_that_was_written_off_before_it_went_back() {
    for at in 0..3 {
        let (mut story, backup) = backed_up(at, |_| {});
        story.write_off_a_disk();
        story.tell(resumption::Order::Lost(story.job));
        story.give_up("a");
        story.rewind(&backup);
        story.meet_loss_and_carry_on("a");
        assert!(story.verdict().unwrap().to_string().contains("last went back"));
        story.expect_nothing_left();
    }
}

#[test]
fn a_run_that_has_met_a_lost_table_fails_a_job_without_a_backup_only_if_that_is_protected() {
    for at_bank in 0..3 {
        let jobs = [(Story::protected(|_| {}), "failed"), (Story::with_job(3, 1, |_| {}), "done")];
        for (mut story, verdict) in jobs {
            story.run("first", Run::spawning([at(at_bank, "a")]));
            story.write_off_a_disk();
            story.meet_loss_and_carry_on("a");
            assert_eq!(story.verdict().unwrap().word(), verdict);
        }
    }
}

#[test]
fn a_backup_does_not_wait_for_a_table_that_cannot_be_saved() {
    let (mut story, _) = backed_up(2, |_| {});
    story.put("a", Run::spawning([at(1, "reader")]));
    let tasks = story.back_up().into_iter().flat_map(|page| match page {
        Page::Tasks(all) => all,
        _ => Vec::new(),
    });
    assert!(tasks.map(|it| it.payload).eq([b"a"]));
}

#[test]
fn a_restored_job_goes_back_to_no_backup_that_the_restore_has_undone() {
    for case in 0..4 {
        let (is_backed_up_again, loses_home) = (case % 2 == 1, case >= 2);
        let [(mut story, earlier), (mut undone, _)] = [(); 2].map(|()| {
            let mut story = Story::protected(|_| {});
            story.name_cluster(2);
            let backup = story.back_up();
            (story, backup)
        });
        let later = undone.back_up();
        story.name_cluster(4);
        let own = is_backed_up_again.then(|| story.back_up());
        if loses_home {
            story.lose_home();
        }
        let mut look = |backup: &[Page]| {
            story.ask_home(Request::Resume(resumption::Order::Look(story.head_of(backup).into())))
        };
        assert_eq!(look(&later), Reply::Refused(Refusal::UndoneBackup), "case {case}");
        for backup in own.iter().chain([&earlier]) {
            assert_eq!(look(backup), Reply::Resumption(resumption::Progress::Absent));
        }
    }
}
