//! The limits that are too costly to reach on a running cluster, each reached on one bank's state.

use std::time::Duration;

use allback_protocol::commit::{
    Cleanup, Commit, Contents, Flush, Part, Refusal, Reply, Report, Request, WorkerDemand,
};
use allback_protocol::credential::Credential;
use allback_protocol::limits::*;
use allback_protocol::message::{BankInfo, Lane, Profile};
use allback_protocol::standing::{Blame, FailedRun};
use allback_protocol::status::{EventKind, Verdict};
use allback_protocol::task::{Counter, Kind, Label, Members, Output, Place, Spawn};
use allback_protocol::wait::Need;
use allback_protocol::{BankId, JobId, TableId, TaskId, WorkerId, codec};

use super::Bank;
use super::accounts::task_report::TaskReport;
use super::tables::TablesView;
use super::tasks::task::Task;
use crate::Rules;
use crate::command::{Command, Shortage};

const KIND: Kind = Kind(8);

/// The first bank, with one worker that also acts as a client.
struct Story {
    bank: Bank,
    worker: WorkerId,
}

impl Story {
    fn new(rules: Rules) -> Story {
        let (bank, worker) =
            (Bank::new(BankId::FIRST), WorkerId { bank: BankId::FIRST, serial: 0 });
        let types = [(KIND, "task")].into_iter().collect();
        let profile = Profile {
            nonce: 1,
            host: "".into(),
            pid: 1,
            slots: 8,
            disk: None,
            inbox: None,
            types,
            memory: Default::default(),
        };
        let mut story = Story { bank, worker };
        story.apply(Command::Found { nonce: 1, rules });
        story.apply(Command::Join(profile));
        story
    }

    fn apply(&mut self, command: Command) {
        self.bank.apply(&codec::encode(&command));
    }

    fn commit(&mut self, commit: Commit) -> Vec<Reply> {
        let (worker, demand) = (self.worker, WorkerDemand { width: 8, want: 8 });
        let seq = self.bank.identities.live[&worker].commits + 1;
        let commit = &codec::encode(&Commit { demand, ..commit });
        self.apply(Command::Commit { worker, role: Credential::PLAIN_TEXT.role, seq, commit });
        self.bank.identities.live[&worker].replies.clone()
    }

    fn ask(&mut self, requests: impl IntoIterator<Item = Request>) -> Vec<Reply> {
        let requests = Vec::from_iter(requests);
        let commit =
            |some: &[_]| self.commit(Commit { requests: some.into(), ..Commit::default() });
        requests.chunks(MAX_REQUESTS).flat_map(commit).collect()
    }

    fn submit(&mut self, name: usize) -> JobId {
        let [Reply::Job(job)] = self.ask([submission(name)])[..] else { panic!("it was refused") };
        job
    }

    fn open_tables(&mut self, tables: usize) -> Vec<TableId> {
        let replies = self.ask(vec![Request::OpenTable; tables]);
        let table = |reply| if let Reply::Table(table, _) = reply { Some(table) } else { None };
        replies.into_iter().filter_map(table).collect()
    }

    /// Finishes the first task of the `n`th job, with a result of this size.
    fn finish(&mut self, n: u64, job: JobId, bytes: usize) -> Verdict {
        let reports = vec![Report { outputs: vec![output(bytes)], ..Report::empty(job) }];
        self.commit(Commit { finished: vec![TaskId::delivered(n)], reports, ..Commit::default() });
        self.bank.jobs.verdict(job).unwrap().clone()
    }
}

fn submission(name: usize) -> Request {
    let (name, (type_name, tables, payload)) = (name.to_string(), Default::default());
    Request::Submit {
        patience_ms: None,
        name,
        type_name,
        kind: KIND,
        tables,
        likeness: None,
        payload,
        keeps_lemmas: false,
        parks: false,
        call: None,
        earliest: Vec::new(),
        extra_slots: 0,
        sticky: None,
        options: Default::default(),
    }
}

fn output(bytes: usize) -> Output {
    Output { tables: Default::default(), payload: vec![0; bytes], bound: None }
}

/// How long this thread has been on a core. Unlike the time that has passed, other programs do not add to it.
pub(crate) fn computed() -> Duration {
    rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime).try_into().unwrap()
}

fn over(limit: Limit) -> Reply {
    Reply::Refused(Refusal::OverLimit(limit))
}

fn names(verdict: Verdict, limit: Limit) -> bool {
    verdict.reason().is_some_and(|reason| reason.ends_with(&limit.to_string()))
}

#[test]
fn a_full_cluster_refuses_jobs_and_fails_large_ones_but_lets_small_ones_finish() {
    let mut story = Story::new(Rules { jobs_bytes: 1 << 20, ..Rules::default() });
    let [first, large, small] = [0, 1, 2].map(|name| story.submit(name));
    assert_eq!(story.finish(0, first, 1_000_000), Verdict::Done);
    assert!(names(story.finish(1, large, JOB_ALLOWANCE_BYTES), Limit::AllJobs));
    assert_eq!(story.finish(2, small, JOB_ALLOWANCE_BYTES - 64), Verdict::Done);
    assert_eq!(story.ask([submission(3)]), [over(Limit::AllJobs)]);
    story.ask([Request::Delete(first)]);
    story.submit(3);
}

#[test]
fn a_scope_that_claims_too_many_members_takes_none_of_another_job() {
    let mut story = Story::new(Rules::default());
    let (opener, other) = (story.submit(0), story.submit(1));
    let child = |job, place| {
        let family = Default::default();
        let label = Label { depth: 1, family, ..Label::first(job, KIND) };
        Spawn { label, mark: Default::default(), place, tables: Default::default(), payload: &[] }
    };
    let sent =
        vec![child(opener, Place::After(Members::new(u32::MAX))), child(other, Place::Anywhere)];
    story.commit(Commit { sent, ..Commit::default() });
    let tasks = &story.bank.identities.live[&story.worker].tasks;
    let scopes = (2..4).map(|n| tasks.get(&TaskId::delivered(n)).map(|task| task.scope()));
    assert_eq!(scopes.collect::<Vec<_>>(), [Some(None); 2]);
}

#[test]
fn a_sum_that_overflows_only_at_home_fails_its_job_by_name() {
    let mut story = Story::new(Rules::default());
    let job = story.submit(0);
    for amount in [u64::MAX, 1] {
        assert!(story.bank.cancelled.accounts().is_empty());
        let mut report = Report::empty(job);
        report.counters.count("models", Counter::Sum(amount));
        story.commit(Commit { reports: vec![report], ..Commit::default() });
    }
    assert!(story.finish(0, job, 0).reason().unwrap().contains("`models` overflowed"));
}

#[test]
fn a_counter_that_is_changed_in_two_ways_fails_its_job_by_name() {
    for changes in [[Counter::Sum(2), Counter::Max(3)], [Counter::Max(3), Counter::Sum(2)]] {
        let mut story = Story::new(Rules::default());
        let job = story.submit(0);
        for change in changes {
            let mut report = Report::empty(job);
            report.counters.count("size", change);
            story.commit(Commit { reports: vec![report], ..Commit::default() });
        }
        assert!(story.finish(0, job, 0).reason().unwrap().contains("`size` was changed in two"));
    }
}

#[test]
fn the_results_that_many_jobs_send_ahead_have_one_limit() {
    const LIMIT: usize = 1 << 20;
    let mut story = Story::new(Rules { jobs_bytes: LIMIT, ..Rules::default() });
    let jobs = Vec::from_iter((0..8).map(|name| story.submit(name)));
    for (n, &account) in (0..).zip(&jobs) {
        let outputs = vec![output(if n < 7 { 900_000 } else { 1000 })];
        let (parent, children) = (TaskId::delivered(n), Vec::new());
        let part = Part {
            parent,
            account,
            children,
            outputs,
            goes_ahead: true,
            has_ended: true,
            cancels: false,
        };
        story.commit(Commit { staged: vec![part], ..Commit::default() });
    }
    assert!(story.bank.parts.early_results_bytes() < 3 * LIMIT);

    let mut finish = |n: usize| {
        let task = vec![TaskId::delivered(n as u64)];
        story.commit(Commit { finished: task.clone(), confirmed: task, ..Commit::default() });
        story.bank.jobs.verdict(jobs[n]).unwrap().clone()
    };
    assert!(names(finish(6), Limit::AllJobs));
    assert_eq!([finish(7), finish(0)], [Verdict::Done, Verdict::Done]);
}

#[test]
fn runs_that_do_not_count_leave_room_for_the_early_results_of_a_modest_one() {
    const LIMIT: usize = 1 << 20;
    let rules = Rules::default();
    for rules in
        [Rules { job_results_bytes: LIMIT, ..rules }, Rules { jobs_bytes: 2 * LIMIT, ..rules }]
    {
        let mut story = Story::new(rules);
        let (job, family) = (story.submit(0), Default::default());
        let label = Label { depth: 1, family, ..Label::first(job, KIND) };
        let child = |_| Spawn {
            label,
            mark: Default::default(),
            place: Place::Anywhere,
            tables: Default::default(),
            payload: &[],
        };
        story.commit(Commit { sent: (0..6).map(child).collect(), ..Commit::default() });
        let finished = Vec::from_iter((0..7).map(TaskId::delivered));
        for (n, &parent) in finished.iter().enumerate() {
            let (children, outputs) =
                (Vec::new(), vec![output(if n < 6 { 900_000 } else { 100_000 })]);
            let part = Part {
                parent,
                account: job,
                children,
                outputs,
                goes_ahead: true,
                has_ended: true,
                cancels: false,
            };
            story.commit(Commit { staged: vec![part], ..Commit::default() });
        }
        assert!(story.bank.parts.early_results_bytes() < 5 * LIMIT);
        story.commit(Commit { confirmed: vec![finished[6]], finished, ..Commit::default() });
        story.commit(Commit::default());
        assert_eq!(story.bank.jobs.verdict(job), Some(&Verdict::Done));
        assert_eq!(story.bank.jobs.get(job).unwrap().outputs().len(), 1);
    }
}

#[test]
fn nothing_of_a_run_that_counts_is_dropped_for_what_runs_that_go_on_have_sent() {
    const LIMIT: usize = 1 << 20;
    let mut story =
        Story::new(Rules { job_results_bytes: LIMIT, jobs_bytes: 2 * LIMIT, ..Rules::default() });
    let jobs = Vec::from_iter((0..8).map(|name| story.submit(name)));
    let mut send = |n: usize, has_ended| {
        let (parent, children, outputs) =
            (TaskId::delivered(n as u64), Vec::new(), vec![output(450_000)]);
        let part = Part {
            parent,
            account: jobs[n],
            children,
            outputs,
            goes_ahead: true,
            has_ended,
            cancels: false,
        };
        story.commit(Commit { staged: vec![part], ..Commit::default() });
    };
    (0..15).for_each(|n| send(n / 2, false));
    send(7, true);
    assert_eq!(story.bank.windows.news().full, jobs);

    let task = vec![TaskId::delivered(7)];
    story.commit(Commit { finished: task.clone(), confirmed: task, ..Commit::default() });
    assert_eq!(story.bank.jobs.verdict(jobs[7]), Some(&Verdict::Done));
    assert_eq!(story.bank.jobs.get(jobs[7]).unwrap().outputs().len(), 2);
}

#[test]
fn results_that_are_sent_ahead_wait_in_files_and_come_out_in_order() {
    let mut story = Story::new(Rules { run_keys: 1000, ..Rules::default() });
    let jobs = [0, 1].map(|name| story.submit(name));
    let (finished, sizes) = (Vec::from_iter((0..2).map(TaskId::delivered)), 100_000..100_050);
    for bytes in sizes.clone() {
        let part = |(&parent, account)| Part {
            parent,
            account,
            children: Vec::new(),
            outputs: vec![output(bytes)],
            goes_ahead: true,
            has_ended: false,
            cancels: false,
        };
        story.commit(Commit {
            staged: finished.iter().zip(jobs).map(part).collect(),
            ..Commit::default()
        });
    }
    assert!(codec::encode(&story.bank).len() < 1_000_000);

    story.commit(Commit { confirmed: vec![finished[0]], finished, ..Commit::default() });
    while story.bank.is_behind() {
        story.bank.apply(&[]);
    }
    assert_eq!(jobs.map(|job| story.bank.jobs.verdict(job)), [Some(&Verdict::Done); 2]);
    assert!(story.bank.jobs.outputs_since(jobs[0], 0).map(|it| it.payload.len()).eq(sizes));
    assert_eq!(story.bank.jobs.outputs_since(jobs[1], 0).count(), 0);
    story.ask([Request::Delete(jobs[0])]);
    assert_eq!(story.bank.blob_bytes(), 0);
}

/// Has a job of 100,000 tasks, most of which are on disk.
fn large_frontier() -> (Story, JobId) {
    let mut story = Story::new(Rules { work_per_entry: 1000, ..Rules::default() });
    story.apply(Command::SpillAbove(Some(50_000)));
    let (bank, born) = (&mut story.bank, story.worker);
    let mut share = bank.ledger.open();
    for _ in 0..100_000 {
        let task = Task::first(bank.ledger.split(&mut share), KIND, Vec::new(), &[], born);
        bank.place_here(Place::Anywhere, task);
    }
    while story.bank.is_behind() {
        story.bank.apply(&[]);
    }
    (story, share.account())
}

#[test]
fn a_worker_that_asks_for_thousands_of_tasks_gets_few_if_they_are_large() {
    let mut story = Story::new(Rules::default());
    story.apply(Command::FrontierLimit(Some(16 << 20)));
    let (bank, born) = (&mut story.bank, story.worker);
    let mut share = bank.ledger.open();
    for _ in 0..1000 {
        let task = Task::first(bank.ledger.split(&mut share), KIND, Vec::new(), &[0; 50_000], born);
        bank.place_here(Place::Anywhere, task);
    }
    bank.identities.live.get_mut(&born).unwrap().demand = WorkerDemand { width: 1, want: 4096 };
    (0..5).for_each(|_| _ = bank.apply(&[]));
    assert_eq!(bank.identities.live[&born].tasks.len(), (2 << 20) / 50_064);
}

/// This worker lacks the type, so the tasks cannot stay in the common queue.
fn stranger() -> Profile {
    let (host, disk, inbox) = Default::default();
    let types = [(Kind(1 << 32), "other")].into_iter().collect();
    Profile { nonce: 2, host, pid: 2, slots: 1, disk, inbox, types, memory: Default::default() }
}

#[test]
fn a_job_is_dropped_unread_though_its_tasks_on_disk_are_moving_to_another_queue() {
    let (mut story, job) = large_frontier();
    story.apply(Command::Join(stranger()));
    assert!(
        story.bank.queues.has_displaced(&story.bank.parts) && story.bank.spilled_tasks() > 90_000
    );
    story.bank.handle_cancel(job);
    story.bank.apply(&[]);
    assert_eq!(story.bank.spilled_tasks(), 0);
}

#[test]
fn members_of_small_cancelled_scopes_are_dropped_unread_though_other_tasks_lie_among_them() {
    const SCOPES: usize = 1000;
    for priorities in [1, 1000] {
        let mut story = Story::new(Rules { work_per_entry: 4000, ..Rules::default() });
        story.apply(Command::Fence(story.worker));
        story.apply(Command::SpillAbove(Some(2_000_000)));
        let (bank, born, mut rng) = (&mut story.bank, story.worker, fastrand::Rng::with_seed(0));
        let mut job = bank.ledger.open();
        let [mut unused, mut used] = [(); 2].map(|_| TablesView!(bank).open_table(None));
        let (mut scopes, mut others) = (Vec::new(), Vec::new());
        for n in 0..SCOPES {
            let (mut scope, is_cancelled) = (bank.ledger.open(), n % 100 > 0);
            for member in 0..100 {
                let is_other = !is_cancelled || member == 0 && n % 10 == 0;
                let tables =
                    vec![bank.ledger.split(if is_other { &mut used } else { &mut unused })];
                let payload = (n * 100 + member).to_le_bytes();
                let mut task =
                    Task::first(bank.ledger.split(&mut job), KIND, tables, &payload, born);
                task.priority = rng.i32(0..priorities);
                if is_other != is_cancelled {
                    _ = task.enter_scope(bank.ledger.split(&mut scope));
                }
                others.extend(is_other.then_some(payload));
                bank.place_here(Place::Anywhere, task);
            }
            scopes.extend(is_cancelled.then_some(scope.account()));
            bank.ledger.give_back(scope);
            while n % 20 == 19 && bank.is_behind() {
                bank.apply(&[]);
            }
        }
        let (id, tables) = (job.account(), [unused.account(), used.account()]);
        [job, unused, used].into_iter().for_each(|share| bank.ledger.give_back(share));
        assert!(bank.spilled_tasks() > 80 * SCOPES);
        scopes.into_iter().for_each(|scope| bank.handle_cancel(scope));
        let mut entries = 0;
        while bank.is_behind() {
            bank.apply(&[]);
            entries += 1;
            assert!(bank.is_in_balance());
        }
        assert!(entries < 40, "{entries} entries");
        assert_eq!(tables.map(|table| bank.catalog.contains(table)), [false, true]);
        assert!(bank.cancelled.accounts().is_empty());
        let mut left = Vec::new();
        while let Some(task) = bank.queues.pop_next_of(&mut bank.parts, id) {
            left.push(<[u8; 8]>::try_from(&*task.payload).unwrap());
            task.discard(&mut bank.ledger);
        }
        left.sort_unstable_by_key(|&payload| usize::from_le_bytes(payload));
        assert!(left == others);
        bank.apply(&[]);
        assert_eq!((bank.ledger.credit_out().count(), bank.blob_bytes()), (0, 0));
    }
}

#[test]
fn tasks_that_are_sifted_out_come_into_memory_no_faster_than_they_go_back_to_disk() {
    const SPILL_ABOVE: usize = 16_000_000;
    for (tables, members) in [(1, 500), (20, 60)] {
        let mut story = Story::new(Rules::default());
        story.apply(Command::Fence(story.worker));
        story.apply(Command::SpillAbove(Some(SPILL_ABOVE)));
        let (bank, born) = (&mut story.bank, story.worker);
        let (mut job, mut table) = (bank.ledger.open(), TablesView!(bank).open_table(None));
        let mut scopes = Vec::new();
        for _ in 0..3000 {
            let mut scope = bank.ledger.open();
            for _ in 0..members {
                let tables = (0..tables).map(|_| bank.ledger.split(&mut table)).collect();
                let mut task = Task::first(bank.ledger.split(&mut job), KIND, tables, &[], born);
                _ = task.enter_scope(bank.ledger.split(&mut scope));
                bank.place_here(Place::Anywhere, task);
            }
            scopes.push(scope);
            while bank.is_behind() {
                bank.apply(&[]);
            }
        }
        let most = bank.frontier().bytes() + SPILL_ABOVE / 2;
        scopes.iter().step_by(3).for_each(|scope| bank.handle_cancel(scope.account()));
        while bank.is_behind() {
            bank.apply(&[]);
            let bytes = bank.frontier().bytes();
            assert!(bytes < most, "{bytes} bytes with {tables} tables each");
            // A replica may be restored at any point on the way.
            if bank.position % 8 == 0 {
                let blobs = bank.all_blobs();
                *bank = codec::decode(&codec::encode(bank)).unwrap();
                bank.attach(&blobs).unwrap();
            }
        }
        assert_eq!(bank.queues.len(&bank.parts), 2000 * members);
    }
}

#[test]
fn readers_beyond_what_a_worker_may_keep_wait_at_the_bank() {
    let mut story = Story::new(Rules::default());
    story.commit(Commit::default());
    let (bank, worker) = (&mut story.bank, story.worker);
    let mut share = bank.ledger.open();
    for place in [Place::Reader(1), Place::Beside(worker)].repeat(MAX_WAITING) {
        let task = Task::first(bank.ledger.split(&mut share), KIND, Vec::new(), &[], worker);
        bank.place_here(place, task);
    }
    let held = bank.identities.live[&worker].tasks.len();
    assert_eq!((held, bank.queues.len(&bank.parts)), (MAX_WAITING, MAX_WAITING));
}

#[test]
fn blobs_that_take_the_place_of_others_count_as_new() {
    let (mut story, _) = large_frontier();
    let before = story.bank.blob_bytes_made();
    story.apply(Command::Join(stranger()));
    while story.bank.is_behind() {
        story.bank.apply(&[]);
    }
    let bytes = story.bank.blob_bytes();
    assert!(bytes > 0 && story.bank.blob_bytes_made() - before >= bytes);
}

#[test]
fn one_running_job_too_many_is_refused_until_another_ends() {
    let mut story = Story::new(Rules::default());
    let first = story.submit(0);
    let replies = story.ask((1..=MAX_RUNNING_JOBS).map(submission));
    let refused = replies.iter().position(|reply| *reply == over(Limit::RunningJobs));
    assert_eq!(refused, Some(MAX_RUNNING_JOBS - 1));
    story.finish(0, first, 0);
    story.submit(MAX_RUNNING_JOBS);
}

#[test]
fn one_pin_too_many_is_refused_unless_it_replaces_one() {
    let mut story = Story::new(Rules::default());
    let (table, extent) = (story.open_tables(1)[0], Default::default());
    let pin = |name: usize| Request::Pin { name: name.to_string(), table, extent };
    assert!(story.ask((0..MAX_PINS).map(pin)).iter().all(|reply| *reply == Reply::Ok));
    assert_eq!(story.ask([pin(MAX_PINS), pin(0)]), [over(Limit::Pins), Reply::Ok]);
}

#[test]
fn a_bank_without_room_refuses_new_pins_but_no_tables() {
    let mut story = Story::new(Rules::default());
    let (table, extent) = (story.open_tables(1)[0], Default::default());
    let pin = |name: &str| Request::Pin { name: name.into(), table, extent };
    story.ask([pin("old")]);
    story.apply(Command::RefuseJobs(true));
    assert_eq!(story.ask([pin("new"), pin("old")]), [over(Limit::Room), Reply::Ok]);
    assert_eq!(story.open_tables(1).len(), 1);
}

#[test]
fn a_bank_without_room_gives_clients_a_few_tables_and_tasks_any_number() {
    let few = allback_protocol::limits::MAX_CLIENTS_REFERENCES_WITHOUT_ROOM;
    let mut story = Story::new(Rules::default());
    story.apply(Command::RefuseJobs(true));
    assert_eq!(story.open_tables(3 * few).len(), 3 * few);

    let worker = story.bank.identities.live[&story.worker].profile.clone();
    story.apply(Command::Join(Profile { nonce: 2, slots: 0, ..worker }));
    story.worker.serial += 1;
    let tables = story.open_tables(3 * few);
    assert!((few..few + MAX_REQUESTS).contains(&tables.len()), "{}", tables.len());
    assert_eq!(story.ask([Request::OpenTable]), [over(Limit::Room)]);
    assert!(!matches!(story.ask([Request::KeepReferences(tables[0])])[..], [Reply::Refused(_)]));
    story.apply(Command::RefuseJobs(false));
    assert_eq!(story.open_tables(1).len(), 1);
}

#[test]
fn one_table_too_many_is_refused_until_another_is_dropped() {
    let mut story = Story::new(Rules::default());
    let tables = story.open_tables(MAX_KEPT_TABLES + 1);
    assert_eq!(tables.len(), MAX_KEPT_TABLES);
    assert_eq!(story.ask([Request::KeepReferences(tables[0])]), [over(Limit::KeptTables)]);
    story.commit(Commit { dropped: vec![tables[0]], ..Commit::default() });
    assert_eq!(story.open_tables(2).len(), 1);
}

#[test]
fn a_task_that_flushes_too_many_names_fails_its_job() {
    let mut story = Story::new(Rules::default());
    let (job, task) = (story.submit(0), TaskId::delivered(0));
    let flushed = (0..MAX_FLUSHES as u64)
        .map(|name| (task, Flush::named(name), Default::default()))
        .collect();
    story.commit(Commit { flushed, ..Commit::default() });
    assert!(story.bank.cancelled.accounts().is_empty());
    story.commit(Commit {
        flushed: vec![(task, Flush::named(u64::MAX), Default::default())],
        ..Commit::default()
    });
    assert!(names(story.finish(0, job, 0), Limit::Flushes));
}

#[test]
fn a_receipt_takes_a_page_of_references_and_has_the_rest_asked_for_again() {
    let mut story = Story::new(Rules::default());
    let references = vec![(story.open_tables(1)[0], Default::default()); 100_000];
    let outer =
        story.ask([Request::OpenTableWith(Contents { references, cleanup: None, job: None })]);
    let Reply::Table(outer, _) = outer[0] else { panic!("it was refused") };
    let replies = story.ask(vec![Request::KeepReferences(outer); 100]);
    assert!(matches!(replies[..2], [Reply::Tables(_), Reply::Later]));
    assert!(codec::encode(&replies).len() < 3 * PAGE_BYTES);
    assert!(story.bank.identities.live[&story.worker].remote_calls.prompts() > 0);
}

#[test]
fn a_task_can_pass_on_100_000_tables_that_only_it_carries() {
    let mut story = Story::new(Rules::default());
    let (job, tables) = (story.submit(0), story.open_tables(100_000));
    let label = Label { depth: 1, ..Label::first(job, KIND) };
    let child = || Spawn {
        label,
        mark: Default::default(),
        place: Place::Anywhere,
        tables: tables[..].into(),
        payload: &[],
    };
    story.commit(Commit { logged: vec![child()], dropped: tables.clone(), ..Commit::default() });

    // Searching the task for each of them takes over ten seconds.
    let before = computed();
    let references = tables.iter().map(|&table| (table, Default::default())).collect();
    let requests = vec![Request::OpenTableWith(Contents { references, cleanup: None, job: None })];
    let replies = story.commit(Commit { sent: vec![child()], requests, ..Commit::default() });
    let took = computed() - before;
    assert!(matches!(replies[..], [Reply::Table(..)]) && took < Duration::from_secs(3), "{took:?}");
}

#[test]
fn results_for_a_home_that_is_down_pile_up_only_until_their_job_must_fail() {
    let (mut home, mut other) = (Story::new(Rules::default()), Bank::new(BankId(1)));
    let job = home.submit(0);
    let task = home
        .bank
        .identities
        .live
        .get_mut(&home.worker)
        .unwrap()
        .tasks
        .iter_mut()
        .next()
        .map(|(_, task)| task);
    let mut share = home.bank.ledger.split(&mut task.unwrap().job);
    for _ in 0..2 * (MAX_JOB_RESULTS_BYTES >> 20) {
        let report = TaskReport::empty(other.ledger.split(&mut share));
        other.send_home(TaskReport { outputs: vec![output((1 << 20) - 64)], ..report });
    }
    other.ledger.give_back(share);

    let mut piled = 0;
    while !other.channels.are_empty_for(|_| true) {
        Lane::ALL.into_iter().for_each(|lane| other.seal(lane));
        let outboxes = other.channels.get(BankId::FIRST).unwrap().outboxes();
        for (lane, outbox) in Lane::ALL.into_iter().zip(outboxes) {
            for seq in outbox.trimmed() + 1..=outbox.sealed() {
                let (prefix, items) = outbox.batch(seq).unwrap();
                piled += items.len();
                home.apply(Command::Batch { from: other.id, lane, prefix, items });
            }
        }
        other.channels.trim(BankId::FIRST, [u64::MAX; 2], 0);
    }
    assert!(piled <= MAX_JOB_RESULTS_BYTES);
    // What did arrive is just within the limit, so only the news of the rest can have stopped it.
    assert!(home.bank.cancelled.contains(&job));
}

#[test]
fn a_commit_that_is_too_large_fences_its_worker_and_says_why() {
    let mut story = Story::new(Rules::default());
    story.apply(Command::Oversized { worker: story.worker, bytes: 42 << 20 });
    assert!(story.bank.events.fences[0].reason.contains("44040192 bytes, which is over the limit"));
}

#[test]
fn an_unpin_that_is_repeated_spares_a_pin_that_was_made_since() {
    let mut story = Story::new(Rules::default());
    let table = story.open_tables(1)[0];
    let pin = Request::Pin { name: "model".into(), table, extent: Default::default() };
    story.ask([pin.clone()]);
    let unpin =
        Request::Unpin { name: "model".into(), home: story.bank.id, made_by: story.bank.position };
    let mut pins_after = |request: &Request| {
        story.ask([request.clone()]);
        story.bank.pins.iter().len()
    };
    assert_eq!([&unpin, &pin, &unpin].map(&mut pins_after), [0, 1, 1]);
}

#[test]
fn a_pin_that_is_long_on_its_way_undoes_no_call_that_began_after_it() {
    let mut story = Story::new(Rules::default());
    let [old, new] = story.open_tables(2)[..] else { panic!("it was refused") };
    let begin = |story: &mut Story, table| {
        let pin = Request::Pin { name: "model".into(), table, extent: Default::default() };
        story.open_tables(1);
        let (home, made_by) = (story.bank.id, story.bank.position);
        Request::Forward { home, made_by, call: made_by, request: codec::encode(&pin).into() }
    };
    let pinned_after = |story: &mut Story, requests: &[&Request]| {
        requests.iter().for_each(|&request| _ = story.ask([request.clone()]));
        Vec::from_iter(story.bank.pins.iter().map(|(_, share, _)| share.account()))
    };
    let (stale, later) = (begin(&mut story, old), begin(&mut story, new));
    assert_eq!(pinned_after(&mut story, &[&stale, &later]), [new]);
    assert_eq!(pinned_after(&mut story, &[&stale]), [new]);
    let unpin =
        Request::Unpin { name: "model".into(), home: story.bank.id, made_by: story.bank.position };
    assert_eq!(pinned_after(&mut story, &[&unpin, &stale]), []);
    let again = begin(&mut story, old);
    assert_eq!(pinned_after(&mut story, &[&again]), [old]);
}

#[test]
fn a_program_that_is_long_on_its_way_does_not_replace_a_later_one() {
    let mut story = Story::new(Rules::default());
    let mut shipped = submission(0);
    if let Request::Submit { kind, .. } = &mut shipped {
        *kind = Kind::of(allback_protocol::kind::SHIPPED);
    }
    let [Reply::Job(job)] = story.ask([shipped])[..] else { panic!("it was refused") };
    let [stale, later] = [1, 2].map(|call| {
        let set = Request::SetProgram {
            job,
            is_of_load: false,
            table: story.open_tables(1)[0],
            extent: Default::default(),
        };
        let (home, made_by) = (story.bank.id, story.bank.position);
        Request::Forward { home, made_by, call, request: codec::encode(&set).into() }
    });
    assert!(matches!(story.ask([later])[..], [Reply::Ok]));
    assert!(matches!(story.ask([stale])[..], [Reply::Refused(Refusal::Elsewhere(_))]));
}

#[test]
fn the_large_members_of_a_scope_are_placed_a_few_in_each_entry() {
    let mut story = Story::new(Rules::default());
    let (job, parent, payload) = (story.submit(0), TaskId::delivered(0), vec![0; 1_000_000]);
    let family = Default::default();
    let label = Label { depth: 1, family, ..Label::first(job, KIND) };
    for place in [Place::After(Members::new(40))].into_iter().chain([Place::Anywhere; 40]) {
        let children = vec![Spawn {
            label,
            mark: Default::default(),
            place,
            tables: Default::default(),
            payload: &payload,
        }];
        let part = Part {
            parent,
            account: job,
            children,
            outputs: vec![],
            goes_ahead: false,
            has_ended: true,
            cancels: false,
        };
        story.commit(Commit { staged: vec![part], ..Commit::default() });
    }
    story.commit(Commit { finished: vec![parent], ..Commit::default() });
    let unplaced: usize = story.bank.parts.unplaced().map(|it| it.len()).sum();
    assert!((30..40).contains(&unplaced), "{unplaced}");
}

#[test]
fn a_few_children_are_not_placed_after_all_those_of_another_job() {
    let mut bank = Story::new(Rules { work_per_entry: 100, ..Rules::default() }).bank;
    let born = WorkerId { bank: bank.id, serial: 0 };
    let jobs = [1000, 1].map(|batches| {
        let mut job = bank.ledger.open();
        for _ in 0..batches {
            let child = Task::first(bank.ledger.split(&mut job), Kind(0), Vec::new(), &[], born);
            bank.parts.add_unplaced([super::tasks::child_batch::ChildBatch::new(&[], [child])]);
        }
        job.account()
    });
    bank.apply(&[]);
    assert_eq!(bank.parts.jobs_with(super::tasks::job_part::Has::Unplaced), jobs[..1]);
}

#[test]
fn the_children_of_a_wide_task_are_dropped_unread() {
    for ending in ["given up", "job cancelled", "scope cancelled"] {
        let mut story = Story::new(Rules { work_per_entry: 2000, ..Rules::default() });
        let (job, parent, family) = (story.submit(0), TaskId::delivered(0), Default::default());
        let label = Label { depth: 1, family, ..Label::first(job, KIND) };
        let child = |place| Spawn {
            label,
            mark: Default::default(),
            place,
            tables: Default::default(),
            payload: &[],
        };
        let members = (0..20).map(|_| (0..5000).map(|_| child(Place::Anywhere)).collect());
        for children in
            [vec![child(Place::After(Members::new(100_000)))]].into_iter().chain(members)
        {
            let part = Part {
                parent,
                account: job,
                children,
                outputs: vec![],
                goes_ahead: false,
                has_ended: true,
                cancels: false,
            };
            story.commit(Commit { staged: vec![part], ..Commit::default() });
        }
        if ending == "given up" {
            story.commit(Commit { given_up: vec![parent], ..Commit::default() });
        } else {
            story.commit(Commit { finished: vec![parent], ..Commit::default() });
            let scope = story
                .bank
                .parts
                .iter()
                .flat_map(|it| it.1.unplaced.shares())
                .next()
                .unwrap()
                .account();
            story.bank.handle_cancel(if ending == "job cancelled" { job } else { scope });
        }
        let mut entries = 0;
        while story.bank.parts.unplaced().next().is_some() || story.bank.deferred.len() > 0 {
            story.bank.apply(&[]);
            entries += 1;
        }
        assert!(entries < 10, "{ending}: {entries} entries");
    }
}

#[test]
fn the_verdict_of_a_cancel_does_not_wait_for_disowned_tasks_but_their_tables_do() {
    for is_fenced in [false, true] {
        let mut story = Story::new(Rules::default());
        let (job, tables) = (story.submit(0), story.open_tables(3));
        let family = Default::default();
        let label = Label { depth: 1, family, ..Label::first(job, KIND) };
        let child = |place| Spawn {
            label,
            mark: Default::default(),
            place,
            tables: tables[..].into(),
            payload: &[],
        };
        let sent =
            [Place::After(Members::new(1)), Place::Anywhere, Place::Key(0)].map(child).into();
        let (finished, dropped) = (vec![TaskId::delivered(0)], tables.clone());
        story.commit(Commit { finished, sent, dropped, ..Commit::default() });
        let ids = story.bank.identities.live[&story.worker].tasks.ids();
        story.ask([Request::Cancel(job)]);
        assert_eq!((ids.len(), story.bank.jobs.verdict(job)), (2, None));

        story.commit(Commit { disowned: ids.clone(), ..Commit::default() });
        assert_eq!(story.bank.jobs.verdict(job), Some(&Verdict::Cancelled));
        assert_eq!(story.bank.catalog.len(), 3);
        match is_fenced {
            true => story.apply(Command::Fence(story.worker)),
            false => _ = story.commit(Commit { given_up: ids, ..Commit::default() }),
        }
        assert_eq!((story.bank.catalog.len(), story.bank.queues.len(&story.bank.parts)), (0, 0));
        assert!(story.bank.cancelled.accounts().is_empty());
    }
}

#[test]
fn nor_does_it_wait_for_the_references_of_tasks_in_the_queue() {
    let mut story = Story::new(Rules::default());
    let (job, tables) = (story.submit(0), story.open_tables(1000));
    let family = Default::default();
    let label = Label { depth: 1, family, ..Label::first(job, KIND) };
    let child = |_| Spawn {
        label,
        mark: Default::default(),
        place: Place::Anywhere,
        tables: tables[..].into(),
        payload: &[],
    };
    let (finished, sent) = (vec![TaskId::delivered(0)], (0..600).map(child).collect());
    story.commit(Commit { finished, sent, dropped: tables.clone(), ..Commit::default() });
    story.ask([Request::Cancel(job)]);
    let given_up = story.bank.identities.live[&story.worker].tasks.ids();
    story.commit(Commit { given_up, ..Commit::default() });
    assert_eq!(story.bank.jobs.verdict(job), Some(&Verdict::Cancelled));
    while story.bank.is_behind() {
        story.bank.apply(&[]);
    }
    assert_eq!(story.bank.catalog.len(), 0);
}

const OBJECTS: usize = 100;

fn object() -> Request {
    let cleanup =
        Some(Cleanup { kind: KIND, tables: Default::default(), payload: vec![0; 20_000] });
    Request::OpenTableWith(Contents { references: Vec::new(), cleanup, job: None })
}

impl Story {
    /// Has 2 MB of clean-ups fall due in one entry.
    fn drop_objects(&mut self) {
        let table = |reply| if let Reply::Table(table, _) = reply { table } else { panic!() };
        let dropped = self.ask(vec![object(); OBJECTS]).into_iter().map(table).collect();
        self.commit(Commit { dropped, ..Commit::default() });
    }

    /// Does what a leader with a limit of 1 MiB would, and then the worker. Says whether a job was over it.
    fn enforce_frontier(&mut self) -> bool {
        let Some(job) = self.bank.frontier().job_over_memory_limit(1 << 20) else { return false };
        self.apply(Command::Overflow { job, shortage: Shortage::Memory { limit_mb: 1 } });
        self.commit(Commit { given_up: self.held(), ..Commit::default() });
        true
    }

    fn held(&self) -> Vec<TaskId> {
        self.bank.identities.live[&self.worker].tasks.ids()
    }

    /// Has a task that the worker holds stage 2 MB of children, and gives its id.
    fn stage_too_much(&mut self) -> TaskId {
        let parent = self.held()[0];
        let task = self.bank.identities.live[&self.worker].tasks.get(&parent).unwrap();
        let (label, payload) = (Label { depth: 1, ..task.label() }, &[0; 20_000]);
        let child = |_| Spawn {
            label,
            mark: Default::default(),
            place: Place::Anywhere,
            tables: Default::default(),
            payload,
        };
        let children = (0..100).map(child).collect();
        let part = Part {
            parent,
            account: label.job,
            children,
            outputs: vec![],
            goes_ahead: false,
            has_ended: true,
            cancels: false,
        };
        self.commit(Commit { staged: vec![part], ..Commit::default() });
        parent
    }

    /// Finishes all tasks, and says how many they were.
    fn finish_all(&mut self) -> usize {
        let mut count = 0;
        while !self.held().is_empty() {
            count += self.held().len();
            self.commit(Commit { finished: self.held(), ..Commit::default() });
        }
        count
    }
}

#[test]
fn cleanups_that_are_over_the_frontiers_limit_all_run_and_fail_no_job() {
    let mut story = Story::new(Rules { cleanup_bytes: 1 << 20, ..Rules::default() });
    story.submit(0);
    story.drop_objects();
    assert!(!story.enforce_frontier());
    assert_eq!(story.ask([object()]), [over(Limit::Cleanups)]);
    assert_eq!(story.finish_all(), 1 + OBJECTS);
    assert!(matches!(story.ask([object()])[..], [Reply::Table(..)]));
}

#[test]
fn cleanups_outlive_the_children_of_another_that_outgrow_the_bank() {
    let mut story = Story::new(Rules::default());
    story.drop_objects();
    let parent = story.stage_too_much();
    story.commit(Commit { finished: vec![parent], ..Commit::default() });
    let job = story.bank.frontier().job_over_memory_limit(1 << 20).unwrap();
    story.apply(Command::SpillAbove(Some(1)));
    assert!(story.bank.spilled_tasks() > 0);
    story.apply(Command::Overflow { job, shortage: Shortage::Disk { limit_mb: 1 } });
    story.commit(Commit { given_up: story.held(), ..Commit::default() });
    assert_eq!(story.finish_all(), OBJECTS - 1);
    assert!(story.bank.cancelled.accounts().is_empty());
}

#[test]
fn cleanups_that_fall_due_together_share_a_job_only_with_those_of_their_kind() {
    let mut story = Story::new(Rules::default());
    let object = |kind| {
        let cleanup = Some(Cleanup { kind, tables: Default::default(), payload: Vec::new() });
        Request::OpenTableWith(Contents { references: Vec::new(), cleanup, job: None })
    };
    let table = |reply| if let Reply::Table(table, _) = reply { table } else { panic!() };
    let other = Kind(KIND.0 + 1);
    let dropped =
        story.ask([KIND, other, KIND, other].map(object)).into_iter().map(table).collect();
    let before = story.bank.ledger.next_account();
    story.commit(Commit { dropped, ..Commit::default() });
    assert_eq!(story.bank.ledger.next_account().serial(), before.serial() + 2);
}

#[test]
fn a_cleanup_outlasts_an_outage_of_hours_and_is_given_up_after_a_day() {
    for (outage_hours, runs, reports) in [(20, 1, 1), (26, 0, 2)] {
        let mut story = Story::new(Rules::default());
        let [Reply::Table(read, _)] = story.ask([Request::OpenTable])[..] else { panic!() };
        let cleanup =
            Some(Cleanup { kind: KIND, tables: [read].into_iter().collect(), payload: Vec::new() });
        let object = Contents { references: Vec::new(), cleanup, job: None };
        let [Reply::Table(table, _)] = story.ask([Request::OpenTableWith(object)])[..] else {
            panic!()
        };
        story.commit(Commit { dropped: vec![table, read], ..Commit::default() });
        let (mut unix_ms, mut tries) = (0, 0);
        story.apply(Command::Clock { unix_ms });
        while unix_ms < outage_hours * 3_600_000 {
            let err =
                |task| FailedRun { task, blame: Blame::Task, error: "down".into(), ran_ms: 1 };
            let erred = Vec::from_iter(story.held().into_iter().map(err));
            tries += erred.len();
            story.commit(Commit { erred, ..Commit::default() });
            unix_ms += story.bank.wakes_in_ms().unwrap_or(3_600_000).max(1);
            story.apply(Command::Clock { unix_ms });
        }
        assert!(tries < 100, "{tries} tries");
        assert_eq!(story.bank.catalog.len(), runs, "it keeps its table until it is given up");
        assert_eq!(story.finish_all(), runs);
        assert_eq!(story.bank.catalog.len(), 0);
        let events = story.bank.events(0);
        let failures = events.filter(|it| matches!(it.kind, EventKind::CleanupFailed { .. }));
        assert_eq!(failures.count(), reports);
    }
}

#[test]
fn a_cleanup_whose_own_run_outgrows_the_bank_is_not_tried_for_ever() {
    let mut story = Story::new(Rules::default());
    let [Reply::Table(table, _)] = story.ask([object()])[..] else { panic!() };
    story.commit(Commit { dropped: vec![table], ..Commit::default() });
    for _ in 0..2 {
        story.stage_too_much();
        assert!(story.enforce_frontier());
    }
    assert_eq!(story.finish_all(), 0);
}

#[test]
fn a_verdict_does_not_wait_for_the_many_scopes_that_a_cancellation_has_dropped_to_close() {
    const SCOPES: usize = 20_000;
    for is_job_cancelled in [true, false] {
        let mut story = Story::new(Rules { work_per_entry: 1000, ..Rules::default() });
        let (job, family) = (story.submit(0), Default::default());
        let label = Label { depth: 1, family, ..Label::first(job, KIND) };
        let inner = [Place::After(Members::new(1)), Place::Anywhere].repeat(SCOPES);
        let places = [Place::After(Members::new(inner.len() as u32))].into_iter().chain(inner);
        let child = |place| Spawn {
            label,
            mark: Default::default(),
            place,
            tables: Default::default(),
            payload: &[],
        };
        let (finished, sent) = (vec![TaskId::delivered(0)], places.map(child).collect());
        let outer = story.bank.ledger.next_account();
        story.commit(Commit { finished, sent, ..Commit::default() });
        if is_job_cancelled {
            story.ask([Request::Cancel(job)]);
        } else {
            story.bank.cancel(outer);
        }
        while story.bank.jobs.verdict(job).is_none() {
            let finished = story.bank.identities.live[&story.worker].tasks.ids();
            story.commit(Commit { finished, ..Commit::default() });
        }
        assert!(story.bank.scopes.len() > SCOPES / 2, "{} are left", story.bank.scopes.len());
        while story.bank.is_behind() {
            story.bank.apply(&[]);
        }
        assert_eq!(story.bank.scopes.remembered(), 0);
    }
}

#[test]
fn a_wide_tasks_children_are_dropped_unread_though_they_open_scopes_and_differ_in_their_tables() {
    for is_job_cancelled in [true, false] {
        let mut story = Story::new(Rules { work_per_entry: 2000, ..Rules::default() });
        let (job, parent, family) = (story.submit(0), TaskId::delivered(0), Default::default());
        let tables = story.open_tables(20);
        let label = Label { depth: 1, family, ..Label::first(job, KIND) };
        // The inner scopes do not end where the parts do.
        let place = |n| match n {
            0 => Place::After(Members::new(101 * 1000)),
            _ if n % 101 == 1 => Place::After(Members::new(100)),
            _ => Place::Anywhere,
        };
        let child = |n: usize| {
            let tables = [tables[n % 20]].into_iter().collect();
            Spawn { label, mark: Default::default(), place: place(n), tables, payload: &[] }
        };
        for part in Vec::from_iter(0..=101 * 1000).chunks(5000) {
            let children = part.iter().copied().map(child).collect();
            let (outputs, goes_ahead, cancels) = (vec![], false, false);
            let part = Part {
                parent,
                account: job,
                children,
                outputs,
                goes_ahead,
                has_ended: true,
                cancels,
            };
            story.commit(Commit { staged: vec![part], ..Commit::default() });
        }
        story.commit(Commit { finished: vec![parent], ..Commit::default() });
        let scope =
            story.bank.parts.iter().flat_map(|it| it.1.unplaced.shares()).next().unwrap().account();
        story.bank.handle_cancel(if is_job_cancelled { job } else { scope });
        let (opened, mut entries) = (story.bank.ledger.next_account(), 0);
        while story.bank.parts.unplaced().next().is_some() {
            story.bank.apply(&[]);
            entries += 1;
        }
        assert!(entries < 15, "{entries} entries");
        assert_eq!(story.bank.ledger.next_account(), opened);
        while story.bank.is_behind() || story.bank.scopes.len() > 0 {
            let finished = story.bank.identities.live[&story.worker].tasks.ids();
            story.commit(Commit { finished, ..Commit::default() });
        }
        assert!(story.bank.is_in_balance());
    }
}

#[test]
fn a_first_task_in_json_stays_with_the_version_that_has_flushed() {
    let (mut story, json) = (Story::new(Rules::default()), Kind::of_json("split"));
    let join = |story: &mut Story, version: &str| {
        let types = [json, Kind::new("split", version)].map(|kind| (kind, "split"));
        let (host, disk, inbox) = Default::default();
        story.worker.serial += 1;
        let (nonce, types) = (u64::from(story.worker.serial) + 1, types.into_iter().collect());
        story.apply(Command::Join(Profile {
            nonce,
            host,
            pid: 1,
            slots: 8,
            disk,
            inbox,
            types,
            memory: Default::default(),
        }));
        story.commit(Commit::default());
    };
    let delivered = |story: &Story| {
        let task = story.bank.identities.live[&story.worker].tasks.get(&TaskId::delivered(0));
        task.map(|task| task.delivery(story.worker, None).label.kind)
    };
    let leave = |story: &mut Story, flushed| {
        let (worker, role) = (story.worker, Credential::PLAIN_TEXT.role);
        let seq = story.bank.identities.live[&worker].commits + 1;
        let commit = &codec::encode(&Commit { flushed, leaving: true, ..Commit::default() });
        story.apply(Command::Commit { worker, role, seq, commit });
    };
    let mut request = submission(0);
    if let Request::Submit { kind, .. } = &mut request {
        *kind = json;
    }
    story.ask([request]);

    join(&mut story, "0");
    leave(&mut story, Vec::new());
    join(&mut story, "1");
    assert_eq!(delivered(&story), Some(json), "until it flushes, any version will do");
    leave(&mut story, vec![(TaskId::delivered(0), Flush::named(0), Default::default())]);
    join(&mut story, "2");
    assert_eq!(delivered(&story), None);
    join(&mut story, "1");
    assert_eq!(delivered(&story), Some(Kind::new("split", "1").in_json()));
}

#[test]
fn a_job_is_told_why_it_waits_however_many_others_do() {
    let mut story = Story::new(Rules::default());
    let unknown = (0..150).map(submission).map(|mut request| {
        if let Request::Submit { kind, .. } = &mut request {
            *kind = Kind::of("unknown");
        }
        request
    });
    for reply in story.ask(unknown) {
        let Reply::Job(job) = reply else { panic!("it was refused") };
        let Bank { id, queues, identities, parts, jobs, directory, .. } = &story.bank;
        let waits = queues.waits_for_workers(Some(job), *id, identities, parts, jobs, directory);
        assert!(waits.map(|wait| wait.account).eq([Some(job)]));
    }
}

/// A bank at which each of 20,000 tasks of one job has a type of its own, which no worker knows.
fn many_unknown_kinds() -> (Story, JobId, Vec<Kind>) {
    let mut story = Story::new(Rules::default());
    story.apply(Command::SpillAbove(Some(1 << 18)));
    let kinds = Vec::from_iter((0..20_000).map(|n| Kind::of(&format!("goal{n}"))));
    let (bank, born) = (&mut story.bank, story.worker);
    let mut share = bank.ledger.open();
    for &kind in &kinds {
        let task = Task::first(bank.ledger.split(&mut share), kind, Vec::new(), &[], born);
        bank.place_here(Place::Anywhere, task);
    }
    while story.bank.is_behind() {
        story.bank.apply(&[]);
    }
    assert!(story.bank.queues.waiting().count() < 100, "every entry visits them all");
    assert!(
        story.bank.queues.len(&story.bank.parts) == kinds.len()
            && story.bank.spilled_tasks() > 10_000
    );
    (story, share.account(), kinds)
}

#[test]
fn tasks_of_many_unknown_kinds_share_a_queue_and_are_still_explained_and_cancelled() {
    let (mut story, job, _) = many_unknown_kinds();
    let (bank, late) = (&mut story.bank, Kind::of("late"));
    let share = bank.ledger.open();
    let other = share.account();
    bank.place_here(Place::Anywhere, Task::first(share, late, Vec::new(), &[], story.worker));
    let waits = Vec::from_iter(
        bank.queues
            .waits_for_workers(
                Some(other),
                bank.id,
                &bank.identities,
                &bank.parts,
                &bank.jobs,
                &bank.directory,
            )
            .map(|wait| wait.need),
    );
    assert!(matches!(&waits[..], [Need::Worker(it)] if it.fingerprint == late.to_string()));
    bank.handle_cancel(job);
    while bank.is_behind() {
        bank.apply(&[]);
    }
    assert_eq!(bank.queues.len(&bank.parts), 1);
}

#[test]
fn a_task_among_many_of_unknown_kinds_finds_a_worker_that_comes_later_here_or_elsewhere() {
    let (mut story, job, kinds) = many_unknown_kinds();
    let (here, elsewhere, bank) = (kinds[7000], kinds[9000], BankId(1));
    let settle = |story: &mut Story, command| {
        story.apply(command);
        while story.bank.is_behind() {
            story.bank.apply(&[]);
        }
    };
    let types = |kind| [(kind, "goal")].into_iter().collect();
    settle(&mut story, Command::Join(Profile { types: types(here), ..stranger() }));
    assert_eq!(story.bank.identities.live.values().map(|it| it.tasks.len()).sum::<usize>(), 1);
    let info = BankInfo { id: bank, nonce: 2, version: 1, replicas: Vec::new() };
    story.bank.directory.learn(info);
    settle(&mut story, Command::Types { bank, types: types(elsewhere) });
    story.bank.directory.route(bank, true, true);
    assert_eq!(
        story.bank.queues.strays(&story.bank.parts, bank, &story.bank.directory),
        [((elsewhere.into(), job), (0, 0))]
    );
    assert_eq!(story.bank.queues.len(&story.bank.parts), kinds.len() - 1);
}

#[test]
fn workers_that_come_and_go_do_not_all_get_the_same_job_first() {
    let mut story = Story::new(Rules::default());
    let mut unserved = Vec::from([0, 1, 2].map(|name| story.submit(name)));
    for nonce in 2..8 {
        let (worker, role) = (story.worker, Credential::PLAIN_TEXT.role);
        let identity = &story.bank.identities.live[&worker];
        let (seq, profile) = (identity.commits + 1, Profile { nonce, ..identity.profile.clone() });
        let commit = &codec::encode(&Commit { leaving: true, ..Commit::default() });
        story.apply(Command::Commit { worker, role, seq, commit });
        story.worker.serial += 1;
        story.apply(Command::Join(profile));
        story.commit(Commit::default());
        let first = story.bank.identities.live[&story.worker].tasks.get(&TaskId::delivered(0));
        unserved.retain(|&job| job != first.unwrap().job());
    }
    assert_eq!(unserved, []);
}

#[test]
fn a_frontier_in_thousands_of_tiny_queues_goes_to_disk_and_comes_back() {
    const LIMIT: usize = 4 << 20;
    for (types, jobs) in [(1200, 1), (1, 1200)] {
        let mut story = Story::new(Rules::default());
        story.apply(Command::SpillAbove(Some(LIMIT / 4)));
        story.apply(Command::FrontierLimit(Some(LIMIT)));
        let kinds = Vec::from_iter((0..types).map(|n| Kind::of(&format!("t{n}"))));
        let types = kinds.iter().map(|&kind| (kind, "t")).collect();
        story.apply(Command::Join(Profile { types, ..stranger() }));
        let (bank, born) = (&mut story.bank, story.worker);
        let mut shares = Vec::from_iter((0..jobs).map(|_| bank.ledger.open()));
        for (n, &kind) in kinds.iter().cycle().take(1200).enumerate() {
            for _ in 0..4 {
                let share = bank.ledger.split(&mut shares[n % jobs]);
                bank.place_here(
                    Place::Anywhere,
                    Task::first(share, kind, vec![], &[0; 1000], born),
                );
            }
            bank.apply(&[]);
            assert!(
                bank.frontier().bytes() < LIMIT,
                "with {jobs} jobs it takes {}",
                bank.frontier().bytes()
            );
        }
        let on_disk: usize = bank.frontier().disk_sizes().map(|(_, bytes)| bytes).sum();
        assert!(on_disk < 4 << 30, "its files count for {on_disk} bytes");

        let mut found = bank.identities.live.values().map(|it| it.tasks.len()).sum::<usize>();
        for queue in Vec::from_iter(bank.queues.waiting()) {
            found += std::iter::from_fn(|| queue.pop_next(&mut bank.parts)).count();
        }
        assert_eq!(found, 4 * 1200);
    }
}

#[test]
fn nobody_is_told_to_cancel_a_cleanup_that_is_put_off() {
    let mut story = Story::new(Rules::default());
    let [Reply::Table(table, _)] = story.ask([object()])[..] else { panic!() };
    story.commit(Commit { dropped: vec![table], ..Commit::default() });
    for minute in 0..100 {
        let err = |task| FailedRun { task, blame: Blame::Task, error: "down".into(), ran_ms: 1 };
        let erred = Vec::from_iter(story.held().into_iter().map(err));
        story.commit(Commit { erred, ..Commit::default() });
        story.apply(Command::Clock { unix_ms: minute * 60_000 });
    }
    let (job, need) =
        story.bank.queues.troubles(&story.bank.identities, &story.bank.parts).pop_first().unwrap();
    assert!(matches!(story.ask([Request::Cancel(job)])[..], [Reply::Refused(_)]));
    assert!(matches!(need, Need::Cleanup { .. }), "{need:?}");
}
