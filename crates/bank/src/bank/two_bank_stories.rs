//! The states of a job's home and of another bank, which has the only worker.

use allback_protocol::bound::{Bound, Sense};
use allback_protocol::commit::{
    Commit, Contents, Part, Refusal, Reply, Report, Request, WorkerDemand,
};
use allback_protocol::credential::Credential;
use allback_protocol::explain::HolderKind;
use allback_protocol::goal::GoalKey;
use allback_protocol::limits::Limit;
use allback_protocol::message::{BankInfo, Lane, Profile};
use allback_protocol::scope::{Continuation, Role};
use allback_protocol::status::Verdict;
use allback_protocol::summary::Pass;
use allback_protocol::task::{Kind, Label, Members, Output, Place, Spawn, StickyKey};
use allback_protocol::{BankId, JobId, TaskId, WorkerId, codec};
use bytes::Bytes;

use super::channel::Item;
use super::opening::Opening;
use super::scopes::Scope;
use super::task::Task;
use super::task_report::{Ending, TaskReport};
use crate::command::Command;
use crate::{Bank, Rules};

const KIND: Kind = Kind(8);

fn apply(bank: &mut Bank, command: Command) {
    bank.apply(&codec::encode(&command));
}

/// Each bank has one identity.
fn identity(bank: &Bank) -> WorkerId {
    WorkerId { bank: bank.id, serial: 0 }
}

fn commit(bank: &mut Bank, commit: Commit) {
    let (worker, role) = (identity(bank), Credential::PLAIN_TEXT.role);
    let seq = bank.identities.live[&worker].commits + 1;
    let commit = &codec::encode(&Commit { demand: WorkerDemand { width: 1, want: 1 }, ..commit });
    apply(bank, Command::Commit { worker, role, seq, commit });
}

fn ask(bank: &mut Bank, request: Request) -> Reply {
    commit(bank, Commit { requests: vec![request], ..Commit::default() });
    bank.identities.live[&identity(bank)].replies[0].clone()
}

fn submit(bank: &mut Bank, name: &str) -> JobId {
    let (name, (type_name, tables, payload, keeps_lemmas)) = (name.into(), Default::default());
    let request = Request::Submit {
        patience_ms: None,
        name,
        type_name,
        kind: KIND,
        tables,
        likeness: None,
        payload,
        keeps_lemmas,
        parks: false,
        call: None,
        earliest: Vec::new(),
        extra_slots: 0,
        sticky: None,
        options: Default::default(),
    };
    let Reply::Job(job) = ask(bank, request) else { panic!("it was refused") };
    job
}

/// The entry that brings `to` the work that `from` has for it.
fn batch(from: &mut Bank, to: &Bank) -> Bytes {
    let lane = Lane::Work;
    apply(from, Command::Seal(lane));
    let seq = to.received(from.id, lane) + 1;
    let (prefix, items) =
        from.channels.get(to.id).unwrap().outboxes()[lane as usize].batch(seq).unwrap();
    codec::encode(&Command::Batch { from: from.id, lane, prefix, items })
}

/// Has `to` take all the credit and news that `sender` has for it.
fn catch_up(sender: &mut Bank, to: &mut Bank) {
    let (from, lane) = (sender.id, Lane::Credit);
    apply(sender, Command::Seal(lane));
    let outbox = &sender.channels.get(to.id).unwrap().outboxes()[lane as usize];
    for seq in to.received(from, lane) + 1..=outbox.sealed() {
        let (prefix, items) = outbox.batch(seq).unwrap();
        apply(to, Command::Batch { from, lane, prefix, items });
    }
}

/// Submits a job, and has its first task go to the second bank's worker.
fn start(first: &mut Bank, second: &mut Bank, name: &str) -> JobId {
    let job = submit(first, name);
    apply(first, Command::Owe { to: second.id, tasks: 1 });
    second.apply(&batch(first, second));
    job
}

/// Starts a job whose first task opens a scope with so many waits. Gives the entry that brings those to
/// the first bank.
fn search(first: &mut Bank, second: &mut Bank, name: &str, goals: u32) -> (JobId, Bytes) {
    let job = start(first, second, name);
    let tasks = &second.identities.live[&identity(second)].tasks;
    let finished = tasks.ids();
    let label = Label { depth: 1, ..tasks.get(&finished[0]).unwrap().label() };
    let waits = (0..goals).map(|n| Place::Wait(GoalKey::of(&n.to_le_bytes()), Role::Plain, 1));
    let places = [Place::After(Members::new(goals))].into_iter().chain(waits);
    let sent = places.map(|place| Spawn {
        label,
        mark: Default::default(),
        place,
        tables: Default::default(),
        payload: &[],
    });
    commit(second, Commit { finished, sent: sent.collect(), ..Commit::default() });
    (job, batch(second, first))
}

fn two_banks() -> [Bank; 2] {
    let [mut first, mut second] = [0, 1].map(|id| Bank::new(BankId(id)));
    let types = || [(KIND, "task")].into_iter().collect();
    for (bank, slots) in [(&mut first, 0), (&mut second, 1)] {
        apply(bank, Command::Found { nonce: 1, rules: Rules::default() });
        for id in [BankId(0), BankId(1)] {
            apply(bank, Command::Learn(BankInfo { id, nonce: 1, version: 0, replicas: vec![] }));
        }
        let (host, disk, inbox) = Default::default();
        let profile = Profile {
            nonce: 1,
            host,
            pid: 1,
            slots,
            disk,
            inbox,
            types: types(),
            memory: Default::default(),
        };
        apply(bank, Command::Join(profile));
    }
    apply(&mut first, Command::Types { bank: second.id, types: types() });
    [first, second]
}

/// A first bank at which so many tasks of a megabyte wait, and their job.
fn bank_with_large_tasks(tasks: usize) -> (Bank, JobId) {
    let [mut first, second] = two_banks();
    apply(&mut first, Command::Route { bank: second.id, reachable: true, open: true });
    let (born, mut job) = (identity(&first), first.ledger.open());
    for _ in 0..tasks {
        let share = first.ledger.split(&mut job);
        first.place_here(Place::Anywhere, Task::first(share, KIND, vec![], &[0; 1 << 20], born));
    }
    let id = job.account();
    first.ledger.give_back(job);
    (first, id)
}

#[test]
fn large_tasks_that_are_owed_to_another_bank_leave_a_few_in_each_entry() {
    let ((mut first, _), to) = (bank_with_large_tasks(40), BankId(1));
    apply(&mut first, Command::Owe { to, tasks: 7 });
    assert_eq!(first.channels.owed(to), 3);
    first.apply(&[]);
    assert_eq!((first.channels.owed(to), first.channels.untaken_bytes(to) >> 20), (0, 7));
}

#[test]
fn large_tasks_that_are_passed_to_workers_of_another_bank_leave_a_few_in_each_entry() {
    let ((mut first, job), bank) = (bank_with_large_tasks(40), BankId(1));
    let mut entry = Vec::new();
    for to in (0..3).map(|serial| WorkerId { bank, serial }) {
        codec::append(&mut entry, &Command::Pass(Pass { job, above: None, tasks: 10, to }));
    }
    first.apply(&entry);
    // Each worker gets one at least.
    assert_eq!(first.channels.untaken_bytes(bank) >> 20, 4 + 1 + 1);
}

#[test]
fn a_restored_replica_opens_the_same_accounts_as_one_that_was_not() {
    let [mut first, mut second] = two_banks();

    // An earlier search is cancelled. That is two kinds of deferred work in one entry.
    let (earlier, waits) = search(&mut first, &mut second, "earlier", 1);
    first.apply(&waits);
    let (_, waits) = search(&mut first, &mut second, "later", 3000);
    ask(&mut first, Request::Cancel(earlier));

    // A snapshot is taken after that entry, and the next one begins the later search's graph.
    let mut restored: Bank = codec::decode(&codec::encode(&first)).unwrap();
    let [kept, restored] = [&mut first, &mut restored].map(|replica| {
        replica.apply(&waits);
        (replica.queues.len(&replica.parts), submit(replica, "next"))
    });
    assert_eq!(kept, restored, "(goals in the queue, the id of the next job)");
}

#[test]
fn results_that_another_banks_worker_has_sent_ahead_are_explained() {
    let [mut first, mut second] = two_banks();
    let job = start(&mut first, &mut second, "job");
    let parent = second.identities.live[&identity(&second)].tasks.ids()[0];
    let outputs = vec![Output { tables: Default::default(), payload: vec![0], bound: None }];
    let part = Part {
        parent,
        account: job,
        children: Vec::new(),
        outputs,
        goes_ahead: true,
        has_ended: false,
        cancels: false,
    };
    commit(&mut second, Commit { staged: vec![part], ..Commit::default() });
    let results = batch(&mut second, &first);
    first.apply(&results);

    let explanation = first.explain(job);
    let holders = &explanation.holding(HolderKind::Staged).unwrap().longest;
    assert_eq!(holders[0].name, format!("worker {}", identity(&second)));
}

#[test]
fn every_bank_hears_when_a_jobs_early_results_fill_half_of_their_room_and_when_they_are_gone() {
    let [mut first, mut second] = two_banks();
    first.rules.job_results_bytes = 1000;
    let (job, other) = (start(&mut first, &mut second, "job"), submit(&mut first, "other"));
    let parent = second.identities.live[&identity(&second)].tasks.ids()[0];
    let mut is_full_after = |made: Commit| {
        commit(&mut second, made);
        first.apply(&batch(&mut second, &first));
        catch_up(&mut first, &mut second);
        assert_eq!(first.windows.news(), second.windows.news());
        assert!(!second.windows.news().is_full(other));
        second.windows.news().is_full(job)
    };
    let part = || {
        let outputs =
            vec![Output { tables: Default::default(), payload: vec![0; 1500], bound: None }];
        let (account, children) = (job, Vec::new());
        let part = Part {
            parent,
            account,
            children,
            outputs,
            goes_ahead: true,
            has_ended: false,
            cancels: false,
        };
        Commit { staged: vec![part], ..Commit::default() }
    };
    let commits = [part(), part(), Commit { finished: vec![parent], ..Commit::default() }];
    assert_eq!(commits.map(&mut is_full_after), [false, true, false]);
}

#[test]
fn a_bank_hears_of_the_cancellation_and_the_end_of_just_the_scopes_of_which_it_was_sent_members() {
    let [mut first, mut second] = two_banks();
    let open = |bank: &mut Bank| {
        let then = Task::first(bank.ledger.open(), KIND, Vec::new(), &[], identity(bank));
        let share = bank.ledger.open();
        bank.keep_scope(share.account(), Scope::before(then, Default::default()));
        share
    };
    let (mut sent, passed_on) = (open(&mut first), open(&mut first));
    let mut member = Task::first(first.ledger.open(), KIND, Vec::new(), &[], identity(&first));
    _ = member.enter_scope(first.ledger.split(&mut sent));
    first.channels.with(second.id).push(Lane::Work, &Item::Task(Place::Anywhere, member));
    let work = batch(&mut first, &second);
    // To be told twice must make no difference.
    [&sent, &sent, &passed_on].into_iter().for_each(|scope| first.cancel(scope.account()));
    // A third bank says so only after the cancellation.
    first.handle_item(BankId(2), Lane::Credit, Item::Spread(passed_on.account(), second.id));
    for _ in 0..1000 {
        let brief = open(&mut first);
        first.cancel(brief.account());
        first.ledger.give_back(brief);
        first.apply(&[]);
    }
    assert!(first.channels.bytes() < 200, "{} bytes wait", first.channels.bytes());

    catch_up(&mut first, &mut second);
    assert_eq!(*second.cancelled.accounts(), [sent.account(), passed_on.account()].into());
    second.apply(&work);
    apply(&mut second, Command::Route { bank: first.id, reachable: true, open: true });
    [sent, passed_on].into_iter().for_each(|share| first.ledger.give_back(share));
    catch_up(&mut second, &mut first);
    catch_up(&mut first, &mut second);
    assert!(second.cancelled.accounts().is_empty() && first.audiences.len() == 0);
}

#[test]
fn a_bank_that_is_away_hears_the_end_of_a_job_that_it_cancelled_itself() {
    let [mut first, mut second] = two_banks();
    apply(&mut first, Command::Away(vec![second.id]));
    let job = submit(&mut first, "job");
    second.handle_cancel(job);
    ask(&mut first, Request::Cancel(job));
    assert!(first.jobs.verdict(job).is_some());

    apply(&mut first, Command::Away(Vec::new()));
    catch_up(&mut first, &mut second);
    assert!(second.cancelled.accounts().is_empty());
}

#[test]
fn a_bank_without_room_takes_few_references_from_the_clients_of_another() {
    let few = allback_protocol::limits::MAX_CLIENTS_REFERENCES_WITHOUT_ROOM;
    let [mut first, mut second] = two_banks();
    apply(&mut second, Command::RefuseJobs(true));
    let Reply::Table(inner, extent) = ask(&mut first, Request::OpenTable) else { panic!() };
    let mut call = |second: &mut Bank, request: Request| {
        assert_eq!(ask(&mut first, request.clone()), Reply::Later);
        second.apply(&batch(&mut first, second));
        first.apply(&batch(second, &first));
        ask(&mut first, request)
    };
    let Reply::Tables(ids) = call(&mut second, Request::ReserveIds { home: BankId(1), count: 2 })
    else {
        panic!()
    };
    let references = vec![(inner, extent); few];
    let fill =
        |n: usize| Request::Fill { table: ids[n].0, references: references.clone(), job: None };
    assert_eq!(call(&mut second, fill(0)), Reply::Ok);
    let over = Reply::Refused(Refusal::OverLimit(Limit::ClientsReferences));
    assert_eq!(call(&mut second, fill(1)), over);
    apply(&mut second, Command::RefuseJobs(false));
    assert_eq!(call(&mut second, fill(1)), Reply::Ok);
}

#[test]
fn a_client_cannot_fill_a_bank_with_the_references_inside_tables() {
    let over = Reply::Refused(Refusal::OverLimit(Limit::ClientsReferences));
    let [mut first, mut second] = two_banks();
    (first.rules.clients_references, second.rules.clients_references) = (1000, 1000);
    let Reply::Table(inner, extent) = ask(&mut first, Request::OpenTable) else { panic!() };
    let references = vec![(inner, extent); 600];

    // At another bank, which it asks for nothing but through its own.
    let mut call = |request: Request| {
        assert_eq!(ask(&mut first, request.clone()), Reply::Later);
        second.apply(&batch(&mut first, &second));
        first.apply(&batch(&mut second, &first));
        ask(&mut first, request)
    };
    let Reply::Tables(ids) = call(Request::ReserveIds { home: BankId(1), count: 3 }) else {
        panic!()
    };
    let fill = |&(table, _): &_| Request::Fill { table, references: references.clone(), job: None };
    let replies = Vec::from_iter(ids.iter().map(fill).map(call));
    assert_eq!(replies, [Reply::Ok, Reply::Ok, over.clone()]);

    // At its own, until it lets go of some.
    let open = Request::OpenTableWith(Contents { references, cleanup: None, job: None });
    let replies = [(); 3].map(|()| ask(&mut first, open.clone()));
    let [Reply::Table(outer, _), Reply::Table(..), refused] = replies else { panic!() };
    assert_eq!(refused, over);
    commit(&mut first, Commit { dropped: vec![outer], ..Commit::default() });
    assert!(matches!(ask(&mut first, open), Reply::Table(..)));
}

#[test]
fn tasks_cannot_fill_a_bank_with_the_references_inside_tables() {
    let over = Reply::Refused(Refusal::OverLimit(Limit::TasksReferences));
    let [mut first, mut second] = two_banks();
    (first.rules.tasks_references, second.rules.tasks_references) = (100_000, 100_000);
    let Reply::Table(inner, extent) = ask(&mut second, Request::OpenTable) else { panic!() };
    let references = |count| vec![(inner, extent); count];

    // At another bank, for deep tables.
    let mut call = |request: Request| {
        assert_eq!(ask(&mut second, request.clone()), Reply::Later);
        hop(&mut second, &mut first);
        hop(&mut first, &mut second);
        ask(&mut second, request)
    };
    let Reply::Tables(ids) = call(Request::ReserveIds { home: BankId::FIRST, count: 3 }) else {
        panic!()
    };
    let fill = |&(table, _): &_| Request::Fill { table, references: references(80_000), job: None };
    let replies = Vec::from_iter(ids.iter().map(fill).map(call));
    assert_eq!(replies, [Reply::Ok, Reply::Ok, over.clone()]);
    assert!(first.contents.get(ids[2].0).is_none());

    // At its own, where a job that has many is refused, however short its lists, until it lets go of some.
    let open = |job, count| {
        let job = Some(JobId::new(BankId::FIRST, job));
        Request::OpenTableWith(Contents { references: references(count), cleanup: None, job })
    };
    let puts = [(0, 80_000), (0, 30_000), (0, 10), (1, 80_000), (1, 10), (2, 9_990), (3, 10)];
    let replies = puts.map(|(job, count)| ask(&mut second, open(job, count)));
    let refused = replies.each_ref().map(|it| *it == over);
    assert_eq!(refused, [false, false, true, false, true, false, true]);
    let Reply::Table(outer, _) = replies[0] else { panic!() };
    commit(&mut second, Commit { dropped: vec![outer], ..Commit::default() });
    assert!(matches!(ask(&mut second, open(0, 10)), Reply::Table(..)));
}

/// Has `to` take all that `sender` has for it.
fn hop(sender: &mut Bank, to: &mut Bank) {
    let from = sender.id;
    for lane in Lane::ALL {
        apply(sender, Command::Seal(lane));
        let Some(channel) = sender.channels.get(to.id) else { return };
        let outbox = &channel.outboxes()[lane as usize];
        for seq in to.received(from, lane) + 1..=outbox.sealed() {
            let (prefix, items) = outbox.batch(seq).unwrap();
            apply(to, Command::Batch { from, lane, prefix, items });
        }
    }
    let batches = Lane::ALL.map(|lane| to.received(from, lane));
    apply(sender, Command::Trim { to: to.id, batches });
}

#[test]
fn scopes_that_nest_deeply_over_two_banks_are_lifted_in_few_hops() {
    const DEPTH: usize = 20_000;
    let [mut first, mut second] = two_banks();
    start(&mut first, &mut second, "job");
    let id = identity(&second);
    let tasks = &mut second.identities.committing(id).tasks;
    let mut member = tasks.remove(tasks.ids()[0]).unwrap();
    let mut banks = [&mut first, &mut second];
    for _ in 0..DEPTH {
        // The member opens a scope, and stands for its only member too.
        let [here, there] = &mut banks;
        let job = here.ledger.split(&mut member.job);
        let mut continuation = Task::first(job, KIND, Vec::new(), &[], id);
        member.leave_scope().into_iter().for_each(|scope| _ = continuation.enter_scope(scope));
        let mut opening = Opening::default();
        here.place_children([(Place::After(Members::new(1)), continuation)], &mut opening);
        opening.enclose(&mut member, &mut here.ledger);
        hop(here, there);
        banks.reverse();
    }
    second.place(Place::Wait(GoalKey::of(b"goal"), Role::Plain, 1), member);
    let mut hops = 0;
    while first.queues.len(&first.parts) == 0 {
        hop(&mut second, &mut first);
        hop(&mut first, &mut second);
        hops += 2;
        assert!(hops < 500, "at 10 ms a hop, the goal has not started after 5 s");
    }
}

#[test]
fn a_bank_frees_what_it_has_held_back_without_a_word_to_or_from_another() {
    let [mut first, _] = two_banks();
    let table = first.open_table(None);
    first.epochs.hold_back([table]);
    first.apply(&[]);
    assert_eq!((first.catalog.len(), first.channels.bytes()), (0, 0));
}

#[test]
fn a_disowned_reader_does_not_go_to_another_bank_when_its_worker_is_fenced() {
    let [mut first, mut second] = two_banks();
    let job = start(&mut first, &mut second, "job");
    let worker = identity(&second);
    let mut parent =
        second.identities.committing(worker).tasks.remove(TaskId::delivered(0)).unwrap();
    for key in 0..20 {
        let (share, table) = (second.ledger.split(&mut parent.job), second.open_table(None));
        second.place_here(Place::Reader(key), Task::first(share, KIND, vec![table], &[], worker));
    }
    parent.discard(&mut second.ledger);
    apply(&mut second, Command::Route { bank: first.id, reachable: true, open: true });
    ask(&mut first, Request::Cancel(job));
    hop(&mut first, &mut second);
    let disowned = second.identities.live[&worker].tasks.ids();
    assert_eq!(disowned.len(), 20);
    commit(&mut second, Commit { disowned, ..Commit::default() });

    apply(&mut second, Command::Fence(worker));
    hop(&mut second, &mut first);
    assert_eq!(
        (first.queues.len(&first.parts), second.queues.len(&second.parts), second.catalog.len()),
        (0, 0, 0)
    );
}

#[test]
fn what_is_held_back_for_a_write_off_waits_for_every_bank() {
    let [mut first, mut second] = two_banks();
    apply(&mut second, Command::Route { bank: first.id, reachable: true, open: true });
    let table = first.open_table(None);
    first.epochs.hold_back_everywhere(
        table,
        &mut first.ledger,
        &first.directory,
        &mut first.channels,
    );
    hop(&mut first, &mut second);
    assert_eq!(first.catalog.len(), 1);
    hop(&mut second, &mut first);
    assert_eq!(first.catalog.len(), 0);
}

#[test]
fn a_bank_that_is_away_owns_no_keys_of_a_new_job_though_it_has_never_had_a_worker() {
    let [mut first, _] = two_banks();
    for (away, owners) in [(vec![BankId(1)], 1), (Vec::new(), 2)] {
        apply(&mut first, Command::Away(away));
        let job = submit(&mut first, &owners.to_string());
        first.goal_owner(job, GoalKey::of(b"goal"));
        assert_eq!(first.parts.get(job).unwrap().goals.owners.len(), owners);
    }
}

#[test]
fn nor_does_one_that_has_only_just_stopped_answering() {
    let [mut first, second] = two_banks();
    for (n, (reachable, owners)) in
        [(false, 2), (true, 2), (false, 1), (true, 2)].iter().enumerate()
    {
        apply(&mut first, Command::Route { bank: second.id, reachable: *reachable, open: false });
        let job = submit(&mut first, &n.to_string());
        first.goal_owner(job, GoalKey::of(b"goal"));
        assert_eq!(first.parts.get(job).unwrap().goals.owners.len(), *owners);
    }
}

#[test]
fn tasks_that_only_another_bank_can_run_go_there_as_it_runs_short() {
    const STOCK: u32 = 50_000;
    let [mut first, mut second] = two_banks();
    apply(&mut first, Command::Route { bank: second.id, reachable: true, open: true });
    let (mut share, born) = (first.ledger.open(), identity(&first));
    let strays = (KIND.into(), share.account());
    for _ in 0..10_000 {
        let task = Task::first(first.ledger.split(&mut share), KIND, Vec::new(), &[0; 1000], born);
        first.place_here(Place::Anywhere, task);
    }

    let (host, disk, inbox) = Default::default();
    let types = [(Kind(1 << 32), "other")].into_iter().collect();
    apply(
        &mut first,
        Command::Join(Profile {
            nonce: 2,
            host,
            pid: 2,
            slots: 1,
            disk,
            inbox,
            types,
            memory: Default::default(),
        }),
    );
    while first.is_behind() {
        first.apply(&[]);
    }
    assert_eq!((first.queues.len(&first.parts), first.unmatched(None).count()), (10_000, 0));

    assert!(first.queues.strays(&first.parts, second.id, &first.directory) == [(strays, (0, 0))]);
    assert!(second.queues.is_short_of(&second.parts, strays, (0, 0), STOCK));
    apply(&mut first, Command::SendStrays { to: second.id, wanted: vec![strays], bytes: STOCK });
    second.apply(&batch(&mut first, &second));
    assert!(
        second.queues.len(&second.parts) < 100
            && !second.queues.is_short_of(&second.parts, strays, (0, 0), STOCK / 2)
    );

    // One that is better than all of those does not wait for them.
    let task = Task::first(first.ledger.split(&mut share), KIND, Vec::new(), &[], born);
    first.keep(Task { priority: 1, ..task });
    let is_wanted = |first: &Bank, second: &Bank| {
        second.queues.is_short_of(
            &second.parts,
            strays,
            first.queues.strays(&first.parts, second.id, &first.directory)[0].1,
            STOCK / 2,
        )
    };
    assert!(is_wanted(&first, &second));
    apply(&mut first, Command::SendStrays { to: second.id, wanted: vec![strays], bytes: 1 });
    assert!(!is_wanted(&first, &second));
}

/// Has the second bank's worker run the only member of a scope whose home is the first. Gives its label.
fn start_member(first: &mut Bank, second: &mut Bank) -> Label {
    start(first, second, "job");
    let id = identity(second);
    let mut member = second.identities.committing(id).tasks.remove(TaskId::delivered(0)).unwrap();
    let continuation = Task::first(first.ledger.split(&mut member.job), KIND, Vec::new(), &[], id);
    let mut opening = Opening::default();
    first.place_children([(Place::After(Members::new(1)), continuation)], &mut opening);
    opening.enclose(&mut member, &mut first.ledger);
    let label = member.label();
    second.place_here(Place::Anywhere, member);
    second.apply(&[]);
    label
}

fn proofs(byte: u8, count: usize) -> Vec<Output> {
    vec![Output { tables: Default::default(), payload: vec![byte; 100_000], bound: None }; count]
}

/// Has two banks tell each other all, and do what follows.
fn talk(first: &mut Bank, second: &mut Bank) {
    apply(first, Command::Route { bank: second.id, reachable: true, open: false });
    apply(second, Command::Route { bank: first.id, reachable: true, open: false });
    for _ in 0..10 {
        hop(second, first);
        hop(first, second);
    }
}

#[test]
fn results_that_come_after_a_cancellation_are_kept_only_if_they_fit() {
    // The results of the task that cancels, and of others in the same commit. None if the job must fail.
    let cases = [(1, 3, Some(4)), (1, 44, Some(1)), (30, 30, Some(30)), (44, 0, None)];
    for ((own, late, expected), is_staged) in
        cases.into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let [mut first, mut second] = two_banks();
        let Label { job, scope: Some(account), .. } = start_member(&mut first, &mut second) else {
            panic!()
        };
        let (parent, mut outputs) = (TaskId::delivered(1), proofs(1, own));
        for output in outputs.extract_if(.., |_| is_staged) {
            let (children, outputs) = (Vec::new(), vec![output]);
            let part = Part {
                parent,
                account,
                children,
                outputs,
                goes_ahead: false,
                has_ended: true,
                cancels: true,
            };
            commit(&mut second, Commit { staged: vec![part], ..Commit::default() });
        }
        let cancels = Some(outputs.len());
        let with = |outputs| Report { outputs, ..Report::empty(account) };
        let reports = vec![Report { cancels, ..with([outputs, proofs(2, late)].concat()) }];
        commit(&mut second, Commit { finished: vec![parent], reports, ..Commit::default() });
        talk(&mut first, &mut second);

        let got = first.queues.pop_next_of(&mut first.parts, job).map(|task| {
            let told: Continuation = codec::decode(&task.payload).unwrap();
            assert!(told.closing.was_cancelled);
            assert_eq!(told.results.iter().filter(|it| it.payload[0] == 1).count(), own);
            told.results.len()
        });
        assert_eq!(got, expected, "{own} and {late}, staged: {is_staged}");
        assert_eq!(first.jobs.verdict(job).is_some_and(|it| it.reason().is_some()), got.is_none());
    }
}

#[test]
fn only_offers_that_get_better_wait_for_a_home_that_is_down_and_those_shut_their_window() {
    let [mut first, mut second] = two_banks();
    let job = start(&mut first, &mut second, "job");
    // They get better, then stay the same, and then get worse.
    for (n, score) in (0..).zip((0..100).chain([100; 100]).chain((0..100).rev())) {
        let bound = Bound { name: "worth".into(), sense: Sense::Max, score: score.into() };
        let (tables, payload) = (Default::default(), vec![(n / 2) as u8; 1_000_000]);
        let outputs = vec![Output { tables, payload, bound: Some(bound.into()) }];
        let reports = vec![Report { outputs, ..Report::empty(job) }];
        commit(&mut second, Commit { reports, ..Commit::default() });
        assert!(second.channels.bytes() < 10 << 20, "{} bytes wait", second.channels.bytes());
        // A run waits then. The later offers must take no room even if it did not.
        if n < 100 && second.windows.is_shut(job) {
            talk(&mut first, &mut second);
        }
    }
    assert!(second.is_in_balance());

    commit(&mut second, Commit { finished: vec![TaskId::delivered(0)], ..Commit::default() });
    talk(&mut first, &mut second);
    assert_eq!(first.jobs.verdict(job), Some(&Verdict::Done));
    let best = first.jobs.get(job).unwrap().offers().best("worth").unwrap();
    assert_eq!((best.bound.unwrap().score, best.payload[0]), (100.into(), 50));
}

#[test]
fn a_jobs_window_is_shut_while_its_waits_pile_up_for_an_outer_scope_that_is_not_lifted() {
    let [mut first, mut second] = two_banks();
    first.rules.shared_bytes = 16 << 20;
    let (job, id) = (start(&mut first, &mut second, "job"), identity(&second));
    let mut member = second.identities.committing(id).tasks.remove(TaskId::delivered(0)).unwrap();
    // The outer scope's home is the second bank, and the inner one's the first.
    for bank in [&mut second, &mut first] {
        let share = bank.ledger.split(&mut member.job);
        let mut continuation = Task::first(share, KIND, Vec::new(), &[], id);
        member.leave_scope().into_iter().for_each(|scope| _ = continuation.enter_scope(scope));
        let mut opening = Opening::default();
        bank.place_children([(Place::After(Members::new(1)), continuation)], &mut opening);
        opening.enclose(&mut member, &mut bank.ledger);
    }
    while !first.windows.is_shut(job) {
        let share = first.ledger.split(&mut member.job);
        let mut goal = Task::first(share, KIND, Vec::new(), &[0; 100_000], id);
        _ = goal.enter_scope(first.ledger.split(member.scope_mut().unwrap()));
        first.place(Place::Wait(GoalKey::of(b"goal"), Role::Plain, 1), goal);
        first.apply(&[]);
        assert!(!first.cancelled.contains(&job), "the job has failed");
    }
    assert!(first.shared.bytes() > first.rules.shared_bytes, "they count against no limit");
    catch_up(&mut first, &mut second);
    // A bank that is out of reach could not take back its word.
    for reachable in [true, false, true] {
        apply(&mut second, Command::Route { bank: first.id, reachable, open: false });
        assert_eq!(second.windows.is_shut(job), reachable);
    }

    talk(&mut first, &mut second);
    assert!(!first.windows.is_shut(job) && !second.windows.is_shut(job));
    assert!(!first.cancelled.contains(&job) && first.shared.bytes() < 200_000);
}

#[test]
fn the_payloads_of_waits_cross_the_link_while_their_run_goes_on_and_are_then_forgotten() {
    for counts in [true, false] {
        let [mut first, mut second] = two_banks();
        let (job, parent) = (start(&mut first, &mut second, "job"), TaskId::delivered(0));
        let label = second.identities.live[&identity(&second)].tasks.get(&parent).unwrap().label();
        let payloads = Vec::from_iter((0..21).map(|n| vec![n; if n > 0 { 400_000 } else { 0 }]));
        let waits = (0..20_u8).map(|n| Place::Wait(GoalKey::of(&[n]), Role::Plain, 1));
        let places = [Place::After(Members::new(20))].into_iter().chain(waits);
        let children = places.zip(&payloads).map(|(place, payload)| Spawn {
            label,
            mark: Default::default(),
            place,
            tables: Default::default(),
            payload,
        });
        let (children, (outputs, has_ended, cancels)) = (children.collect(), Default::default());
        let part =
            Part { parent, account: job, children, outputs, goes_ahead: true, has_ended, cancels };
        commit(&mut second, Commit { staged: vec![part], ..Commit::default() });
        assert!(second.windows.is_shut(job), "the run must wait for the link");
        talk(&mut first, &mut second);

        let confirmed = Vec::from_iter(counts.then_some(parent));
        commit(&mut second, Commit { finished: vec![parent], confirmed, ..Commit::default() });
        assert!(second.channels.bytes() < 4000, "{} bytes", second.channels.bytes());
        talk(&mut first, &mut second);
        assert_eq!(first.bytes() > 8_000_000, counts, "the goals are whole");
        assert_eq!([first, second].map(|bank| bank.early_payloads.remembered()), [0, 0]);
    }
}

#[test]
fn a_result_does_not_wait_behind_another_jobs_large_offers() {
    let [mut first, mut second] = two_banks();
    let job = start(&mut first, &mut second, "flood");
    for score in 0..20 {
        let bound = Bound { name: "worth".into(), sense: Sense::Max, score: score.into() };
        let (tables, payload) = (Default::default(), vec![0; 200_000]);
        let outputs = vec![Output { tables, payload, bound: Some(bound.into()) }];
        let reports = vec![Report { outputs, ..Report::empty(job) }];
        commit(&mut second, Commit { reports, ..Commit::default() });
    }
    // What is queued waits for its job's turn. All else is ahead of any other job.
    let queued: usize = second.channels.queued().map(|(_, it)| it.bytes()).sum();
    assert!(second.channels.bytes() - queued < 500_000 && second.windows.is_shut(job));
}

#[test]
fn the_waits_of_a_cancelled_job_do_not_cross_the_link() {
    let [mut first, mut second] = two_banks();
    let job = start(&mut first, &mut second, "job");
    let tasks = &second.identities.live[&identity(&second)].tasks;
    let finished = tasks.ids();
    let label = Label { depth: 1, ..tasks.get(&finished[0]).unwrap().label() };
    let spawn = |place, payload| Spawn {
        label,
        mark: Default::default(),
        place,
        tables: Default::default(),
        payload,
    };
    let (key, large) = (|n: u32| GoalKey::of(&n.to_le_bytes()), vec![0; 100_000]);
    let waits = (0..300).map(|n| spawn(Place::Wait(key(n), Role::Plain, 1), &large[..]));
    let sent = [spawn(Place::After(Members::new(300)), &[])].into_iter().chain(waits).collect();
    commit(&mut second, Commit { finished, sent, ..Commit::default() });
    while second.is_behind() {
        second.apply(&[]);
    }
    assert!(second.channels.bytes() > 30_000_000);

    first.end_early(job, Verdict::Cancelled);
    catch_up(&mut first, &mut second);
    while second.is_behind() {
        second.apply(&[]);
    }
    assert!(second.channels.bytes() < 5_000_000, "{} bytes wait", second.channels.bytes());
    assert!(second.is_in_balance());
    talk(&mut first, &mut second);
    assert_eq!(first.jobs.verdict(job), Some(&Verdict::Cancelled));
}

#[test]
fn nor_do_those_of_a_cancelled_scope() {
    let [mut first, mut second] = two_banks();
    let job = start(&mut first, &mut second, "job");
    let tasks = &second.identities.live[&identity(&second)].tasks;
    let finished = tasks.ids();
    let label = Label { depth: 1, ..tasks.get(&finished[0]).unwrap().label() };
    let spawn = |place, payload| Spawn {
        label,
        mark: Default::default(),
        place,
        tables: Default::default(),
        payload,
    };
    let (key, large) = (|n: u32| GoalKey::of(&n.to_le_bytes()), vec![0; 100_000]);
    let waits = (0..300).map(|n| spawn(Place::Wait(key(n), Role::Plain, 1), &large[..]));
    // A reader reaches its worker though the waits shut their job's window.
    let others = [Place::After(Members::new(301)), Place::Reader(0)].map(|place| spawn(place, &[]));
    let sent = others.into_iter().chain(waits).collect();
    commit(&mut second, Commit { finished, sent, ..Commit::default() });
    while second.is_behind() {
        second.apply(&[]);
    }
    assert!(second.channels.bytes() > 30_000_000);

    let tasks = &second.identities.live[&identity(&second)].tasks;
    let finished = tasks.ids();
    let scope = tasks.get(&finished[0]).unwrap().scope().unwrap();
    let reports = vec![Report { cancels: Some(0), ..Report::empty(scope) }];
    commit(&mut second, Commit { finished, reports, ..Commit::default() });
    while second.is_behind() {
        second.apply(&[]);
    }
    assert!(second.channels.bytes() < 5_000_000, "{} bytes wait", second.channels.bytes());
    assert!(second.is_in_balance());
    assert_eq!(finish(&mut first, &mut second, job), (Verdict::Done, vec![(true, 0)]));
}

/// Runs tasks that do nothing until the job has a verdict. Gives that, and for each continuation whether its scope
/// was cancelled and how many results it got.
fn finish(first: &mut Bank, second: &mut Bank, job: JobId) -> (Verdict, Vec<(bool, usize)>) {
    let mut told = Vec::new();
    for _ in 0..1000 {
        talk(first, second);
        if let Some(verdict) = first.jobs.verdict(job) {
            return (verdict.clone(), told);
        }
        apply(first, Command::Owe { to: second.id, tasks: 1 });
        let tasks = &second.identities.live[&identity(second)].tasks;
        let finished = tasks.ids();
        for task in tasks.values().filter(|task| task.kind.has_results()) {
            let Continuation { closing, results, .. } = codec::decode(&task.payload).unwrap();
            told.push((closing.was_cancelled, results.len()));
        }
        commit(second, Commit { finished, ..Commit::default() });
    }
    panic!("the job never ends");
}

#[test]
fn results_that_are_too_large_fail_the_job_unless_they_have_overtaken_a_cancellation() {
    // Four answers fit, but not together with the results of the task that cancels.
    for (is_cancelled, goals) in [(true, 5), (false, 5), (true, 4)] {
        let [mut first, mut second] = two_banks();
        let job = start(&mut first, &mut second, "job");
        let tasks = &second.identities.live[&identity(&second)].tasks;
        let finished = tasks.ids();
        let label = Label { depth: 1, ..tasks.get(&finished[0]).unwrap().label() };
        let waits = (0..goals).map(|n| Place::Wait(GoalKey::of(&[n]), Role::Plain, 1));
        let places = [Place::After(Members::new(u32::from(goals) + 1)), Place::Anywhere]
            .into_iter()
            .chain(waits);
        let spawn = |place| Spawn {
            label,
            mark: Default::default(),
            place,
            tables: Default::default(),
            payload: &[],
        };
        let sent = places.map(spawn).collect();
        commit(&mut second, Commit { finished, sent, ..Commit::default() });
        talk(&mut first, &mut second);

        let output =
            Output { tables: Default::default(), payload: vec![0; 1_000_000], bound: None };
        let result = |scope| Report { outputs: vec![output.clone()], ..Report::empty(scope) };
        if is_cancelled {
            let tasks = &second.identities.live[&identity(&second)].tasks;
            let finished = tasks.ids();
            let scope = tasks.get(&finished[0]).unwrap().scope().unwrap();
            let reports = vec![Report { cancels: Some(1), ..result(scope) }];
            commit(&mut second, Commit { finished, reports, ..Commit::default() });
        }
        // The goals end at the first bank, which hears nothing from the second meanwhile.
        while let Some(mut goal) = first.queues.pop_next_of(&mut first.parts, job) {
            let part = TaskReport::empty(goal.leave_scope().unwrap());
            first.send_home(TaskReport { outputs: vec![output.clone()], ..part });
            goal.discard(&mut first.ledger);
        }
        (0..10).for_each(|_| _ = first.apply(&[]));
        let (verdict, told) = finish(&mut first, &mut second, job);
        if is_cancelled {
            assert_eq!((verdict, told), (Verdict::Done, vec![(true, 1)]));
        } else {
            assert!(verdict.reason().unwrap().ends_with(&Limit::ScopeResults.to_string()));
            assert_eq!(told, []);
        }
    }
}

#[test]
fn a_cancellation_catches_up_with_a_branch_whose_scopes_each_wait_for_a_goal() {
    let [mut first, mut second] = two_banks();
    let job = start(&mut first, &mut second, "job");
    talk(&mut first, &mut second);
    let outermost = second.ledger.next_account();
    for level in 0.. {
        assert!(level < 200, "the branch stays ahead");
        let tasks = &second.identities.live[&identity(&second)].tasks;
        let finished = tasks.ids();
        let label = tasks.values().map(Task::label).find(|it| !second.cancelled.covers(it));
        let Some(label) = label else { break };
        let wait = Place::Wait(GoalKey::of(b"goal"), Role::Plain, 1);
        let spawn = |place| Spawn {
            label,
            mark: Default::default(),
            place,
            tables: Default::default(),
            payload: &[],
        };
        let sent = [Place::After(Members::new(2)), wait, Place::Anywhere].map(spawn).into();
        commit(&mut second, Commit { finished, sent, ..Commit::default() });
        if level == 3 {
            let report = TaskReport::empty(second.ledger.issue(outermost).unwrap());
            second.send_home(TaskReport { ending: Some(Ending::Cancelled), ..report });
        }
        // A message takes as long as five levels.
        match level % 10 {
            4 => hop(&mut second, &mut first),
            9 => hop(&mut first, &mut second),
            _ => {}
        }
    }
    assert_eq!(finish(&mut first, &mut second, job), (Verdict::Done, vec![(true, 0)]));
}

#[test]
fn a_cancellation_that_meets_scopes_being_lifted_goes_on_without_the_graph() {
    let [mut first, mut second] = two_banks();
    let job = start(&mut first, &mut second, "job");
    talk(&mut first, &mut second);
    let outermost = second.ledger.next_account();
    let deepest = |bank: &Bank| {
        let tasks = &bank.identities.live[&identity(bank)].tasks;
        (tasks.ids(), tasks.values().next().unwrap().label())
    };
    for _ in 0..5 {
        let (finished, label) = deepest(&second);
        let spawn = |place| Spawn {
            label,
            mark: Default::default(),
            place,
            tables: Default::default(),
            payload: &[],
        };
        let sent = [Place::After(Members::new(1)), Place::Anywhere].map(spawn).into();
        commit(&mut second, Commit { finished, sent, ..Commit::default() });
    }

    // The second scope waits. The three inside it are not lifted.
    let id = identity(&second);
    let (_, label) = deepest(&second);
    let waiting = (0..3).fold(label.scope.unwrap(), |inner, _| {
        second.scopes.get(&second.parts, inner).unwrap().continuation.scope().unwrap()
    });
    let mut wait = Task::first(second.ledger.issue(outermost).unwrap(), KIND, vec![], &[], id);
    let tasks = &mut second.identities.committing(id).tasks;
    let running = tasks.ids()[0];
    let mut member = tasks.remove(running).unwrap();
    let share = std::mem::replace(&mut wait.job, second.ledger.split(&mut member.job));
    second.identities.committing(id).tasks.insert(running, member);
    _ = wait.enter_scope(second.ledger.issue(waiting).unwrap());
    second.place(Place::Wait(GoalKey::of(b"goal"), Role::Plain, 1), wait);
    second.send_home(TaskReport { ending: Some(Ending::Cancelled), ..TaskReport::empty(share) });
    (0..10).for_each(|_| _ = second.apply(&[]));
    assert!(second.cancelled.covers(&label), "the branch runs on until the first bank answers");
    assert_eq!(finish(&mut first, &mut second, job), (Verdict::Done, vec![(true, 0)]));
}

#[test]
fn a_pause_is_prolonged_by_its_own_jobs_cancellations_at_any_bank_but_not_by_another_jobs() {
    let paused_ms = |drops_until_ms| {
        let [mut first, mut second] = two_banks();
        apply(&mut first, Command::Route { bank: second.id, reachable: true, open: true });
        let job = submit(&mut first, "job");
        [&mut first, &mut second].into_iter().for_each(|bank| bank.pauses.begin(job, 0));
        (0..5000).step_by(50).find(|&unix_ms| {
            apply(&mut first, Command::Clock { unix_ms });
            apply(&mut second, Command::Clock { unix_ms });
            let other = first.ledger.open();
            first.cancel(other.account());
            first.ledger.give_back(other);
            if unix_ms < drops_until_ms {
                first.pauses.note_dropped(job, unix_ms);
            }
            catch_up(&mut first, &mut second);
            !second.windows.is_shut(job)
        })
    };
    assert_eq!([0, 1000, 5000].map(paused_ms), [Some(200), Some(1200), Some(2000)]);
}

#[test]
fn results_that_a_cancellation_has_overtaken_are_kept_only_if_it_may_have_come_of_their_task() {
    for has_child in [true, false] {
        let [mut first, mut second] = two_banks();
        let (job, waits) = search(&mut first, &mut second, "job", 1);
        first.apply(&waits);
        talk(&mut first, &mut second);
        apply(&mut first, Command::Owe { to: second.id, tasks: 1 });
        talk(&mut first, &mut second);
        let tasks = &second.identities.live[&identity(&second)].tasks;
        let finished = tasks.ids();
        let label = tasks.get(&finished[0]).unwrap().label();
        let (part, (mark, tables)) = (label.scope.unwrap(), Default::default());
        let child = Spawn { label, mark, place: Place::Anywhere, tables, payload: &[] };
        let outputs = vec![Output { tables: Default::default(), payload: vec![0], bound: None }];
        let reports = vec![Report { outputs, ..Report::empty(part) }];
        let sent = Vec::from_iter(has_child.then_some(child));
        commit(&mut second, Commit { finished, sent, reports, ..Commit::default() });

        let report = TaskReport::empty(first.ledger.issue(part).unwrap());
        first.send_home(TaskReport { ending: Some(Ending::Cancelled), ..report });
        let told = vec![(false, usize::from(has_child))];
        assert_eq!(finish(&mut first, &mut second, job), (Verdict::Done, told));
    }
}

#[test]
fn an_idle_slot_goes_to_a_light_job_only_if_no_heavy_one_waits() {
    for nth in 0..2 {
        let [_, mut bank] = two_banks();
        let jobs = [(); 2].map(|()| {
            let task = Task::first(bank.ledger.open(), KIND, vec![], &[], identity(&bank));
            let job = task.job();
            bank.place_here(Place::Anywhere, task);
            job
        });
        let finding = bank.heavy.compare(&[jobs[nth]].into(), true).unwrap();
        apply(&mut bank, Command::Heavy(finding));
        let held = |bank: &Bank| {
            Vec::from_iter(bank.identities.live[&identity(bank)].tasks.values().map(Task::job))
        };
        commit(&mut bank, Commit::default());
        assert_eq!(held(&bank), [jobs[nth]]);
        let finished = bank.identities.live[&identity(&bank)].tasks.ids();
        commit(&mut bank, Commit { finished, ..Commit::default() });
        assert_eq!(held(&bank), [jobs[1 - nth]]);
    }
}

#[test]
fn an_ancestors_results_are_not_dropped_with_those_of_a_second_canceller_in_its_commit() {
    // Of three results, the ancestor's is before, between or after those of two that cancel.
    for of_cancellers in [[1..2, 2..3], [0..1, 2..3], [0..1, 1..2]] {
        let [mut first, mut second] = two_banks();
        let (job, waits) = search(&mut first, &mut second, "job", 1);
        first.apply(&waits);
        talk(&mut first, &mut second);
        apply(&mut first, Command::Owe { to: second.id, tasks: 1 });
        talk(&mut first, &mut second);
        let tasks = &second.identities.live[&identity(&second)].tasks;
        let finished = tasks.ids();
        let label = tasks.get(&finished[0]).unwrap().label();
        let (part, (mark, tables)) = (label.scope.unwrap(), Default::default());
        let sent = vec![Spawn { label, mark, place: Place::Anywhere, tables, payload: &[] }];
        let outputs = vec![Output { tables: Default::default(), payload: vec![0], bound: None }; 3];
        let (cancels, of_cancellers) = (Some(of_cancellers[0].end), of_cancellers.into());
        let reports = vec![Report { outputs, cancels, of_cancellers, ..Report::empty(part) }];
        commit(&mut second, Commit { finished, sent, reports, ..Commit::default() });

        // The news of its child is quicker.
        let report = TaskReport::empty(first.ledger.issue(part).unwrap());
        first.send_home(TaskReport { ending: Some(Ending::Cancelled), ..report });
        assert_eq!(finish(&mut first, &mut second, job), (Verdict::Done, vec![(false, 1)]));
    }
}

#[test]
fn every_bank_can_name_a_pool_that_was_asked_for_or_has_lost_its_workers() {
    let [mut first, mut second] = two_banks();
    let [asked, lost] = ["asked", "lost"].map(|it| (KIND.in_pool(it), format!("task (pool {it})")));
    ask(&mut second, Request::NameType(asked.0, asked.1.clone()));
    catch_up(&mut second, &mut first);
    for types in [[lost.clone()].into_iter().collect(), Default::default()] {
        apply(&mut first, Command::Types { bank: second.id, types });
    }
    let mut third = Bank::new(BankId(2));
    apply(&mut third, Command::Found { nonce: 1, rules: Rules::default() });
    apply(
        &mut first,
        Command::Learn(BankInfo { id: third.id, nonce: 1, version: 0, replicas: vec![] }),
    );
    catch_up(&mut first, &mut third);
    for bank in [first, third] {
        assert!(bank.identities.named().eq([&asked, &lost].map(|it| (it.0, &*it.1))));
    }
}

#[test]
fn sticky_backlogs_go_to_disk_while_they_wait_to_follow_their_keys() {
    let [_, mut bank] = two_banks();
    bank.rules.work_per_entry = 300;
    apply(&mut bank, Command::SpillAbove(Some(100_000)));
    let (born, mut job) = (identity(&bank), bank.ledger.open());
    for key in 0..20_000 {
        let task = Task::first(bank.ledger.split(&mut job), KIND, vec![], &[0; 200], born);
        bank.place_here(Place::Anywhere, task.with_wishes(0, Some(StickyKey(key % 500))));
    }
    bank.ledger.give_back(job);
    (0..400).for_each(|_| _ = bank.apply(&[]));
    let mut most = 0;
    for nonce in 2..12 {
        let profile = Profile { nonce, ..bank.identities.live[&born].profile.clone() };
        apply(&mut bank, Command::Join(profile));
        (0..12).for_each(|_| _ = bank.apply(&[]));
        most = most.max(bank.parts.queued_bytes());
    }
    assert!(most < 300_000, "{most} bytes were in memory");
}
