//! What takes more goals than the simulator's jobs have.

use allback_protocol::goal::GoalKey;
use allback_protocol::limits::Limit;
use allback_protocol::membership::Removal;
use allback_protocol::message::{BankInfo, Lane};
use allback_protocol::status::Verdict;
use allback_protocol::task::{Kind, Place};
use allback_protocol::{BankId, WorkerId};

use crate::Rules;
use crate::bank::Bank;
use crate::bank::accounts::jobs::FirstTask;
use crate::bank::tasks::task::Task;

const OTHER: BankId = BankId(1);
const CLIENT: WorkerId = WorkerId { bank: BankId::FIRST, serial: 0 };

/// The first bank of so many. It has no workers, so what it accepts stays in its ready queue.
fn first_of(banks: u16, rules: Rules) -> Bank {
    let mut bank = Bank::new(BankId::FIRST);
    bank.found(1, rules);
    for id in (0..banks).map(BankId) {
        bank.learn(BankInfo { id, nonce: 1, version: 0, replicas: Vec::new() });
        bank.directory.route(id, id != BankId::FIRST, id != BankId::FIRST);
    }
    bank
}

/// Submits a job, and takes its first task.
fn start(bank: &mut Bank, name: &str) -> Task {
    let first = FirstTask {
        type_name: name.into(),
        kind: Kind(0),
        payload: Vec::new(),
        tables: Vec::new(),
        likeness: None,
        keeps_lemmas: false,
        extra_slots: None,
        has_first_program: true,
        parks: false,
        call: None,
    };
    bank.submit(CLIENT, name.into(), first, None, &Default::default(), &mut Vec::new()).unwrap();
    let job = bank.jobs.named(name).unwrap();
    bank.queues.pop_next_of(&mut bank.parts, job).unwrap()
}

/// With two owners, the first has the even keys.
fn spawn(bank: &mut Bank, parent: &mut Task, keys: impl Iterator<Item = u64>, payload: &[u8]) {
    for low in keys {
        let share = bank.ledger.split(&mut parent.job);
        let key = GoalKey { high: GoalKey::of(&low.to_le_bytes()).high, low };
        bank.place_goal(key, Task::first(share, Kind(0), Vec::new(), payload, CLIENT));
    }
}

fn catch_up(bank: &mut Bank) {
    while bank.is_behind() {
        bank.apply(&[]);
    }
}

/// Has `taker` acknowledge all that waits for it, a window at a time.
fn take_all(bank: &mut Bank, taker: BankId) {
    while bank.channels.untaken_bytes(taker) > 0 {
        bank.channels.trim(taker, [u64::MAX; 2], 0);
        bank.apply(&[]);
    }
}

#[test]
fn a_search_waits_for_an_owner_that_takes_nothing_or_is_far_behind() {
    let mut bank = first_of(2, Rules::default());
    let mut parent = start(&mut bank, "job");
    spawn(&mut bank, &mut parent, (1..40).step_by(2).chain([0]), &[0; 1 << 20]);
    catch_up(&mut bank);
    assert!(
        bank.windows.is_shut(parent.job()) && bank.queues.ready(&bank.parts, &bank.windows) == 0
    );
    take_all(&mut bank, OTHER);
    assert_eq!((bank.goals.seen_keys(), bank.queues.ready(&bank.parts, &bank.windows)), (1, 1));

    let mut owner = Bank::new(OTHER);
    owner.found(1, Rules { work_per_entry: 10, ..Rules::default() });
    owner.learn(BankInfo { id: BankId::FIRST, nonce: 1, version: 0, replicas: Vec::new() });
    owner.parts.change(parent.job(), |part| part.goals.owners = vec![OTHER]);
    spawn(&mut owner, &mut parent, 1..1000, &[]);
    let mut ready_after_news = |owner: &Bank| {
        for (_, item) in owner.channels.in_transit(|_, _| 0) {
            bank.handle_item(OTHER, Lane::Credit, item);
        }
        bank.apply(&[]);
        bank.queues.ready(&bank.parts, &bank.windows)
    };
    owner.apply(&[]);
    assert_eq!(ready_after_news(&owner), 0);
    catch_up(&mut owner);
    assert_eq!(ready_after_news(&owner), 1);
}

#[test]
fn tasks_that_wait_for_a_bank_stop_their_job_only_while_more_could_be_sent_there() {
    let mut bank = first_of(2, Rules::default());
    let mut parent = start(&mut bank, "job");
    for _ in 0..20 {
        let share = bank.ledger.split(&mut parent.job);
        let task = Task::first(share, Kind(0), Vec::new(), &[0; 1 << 20], CLIENT);
        bank.place(Place::With(WorkerId { bank: OTHER, serial: 0 }), task);
    }
    for is_up in [true, false] {
        bank.directory.route(OTHER, is_up, is_up);
        bank.apply(&[]);
        assert_eq!(bank.windows.is_shut(parent.job()), is_up);
    }
}

#[test]
fn a_bank_that_owns_no_keys_and_cannot_send_its_goals_runs_no_more_of_their_job() {
    let (mut owner, mut other) = (first_of(1, Rules::default()), Bank::new(OTHER));
    let mut parent = start(&mut owner, "job");
    let job = parent.job();
    other.learn(BankInfo { id: BankId::FIRST, nonce: 1, version: 0, replicas: Vec::new() });
    other.parts.change(job, |part| part.goals.owners = vec![BankId::FIRST]);
    spawn(&mut other, &mut parent, 0..20, &[0; 1 << 20]);
    other.place_here(Place::Anywhere, parent);
    other.apply(&[]);
    assert!(other.windows.is_shut(job) && other.queues.ready(&other.parts, &other.windows) == 0);

    take_all(&mut other, BankId::FIRST);
    assert!(!other.windows.is_shut(job) && other.queues.ready(&other.parts, &other.windows) == 1);
}

#[test]
fn a_bank_that_has_only_just_joined_is_an_owner_and_one_that_has_gone_silent_is_not() {
    let mut bank = first_of(3, Rules::default());
    bank.directory.route(BankId(2), false, false);
    bank.learn(BankInfo { id: BankId(3), nonce: 1, version: 0, replicas: Vec::new() });
    let mut parent = start(&mut bank, "job");
    spawn(&mut bank, &mut parent, 0..1, &[]);
    assert_eq!(bank.parts.get(parent.job()).unwrap().goals.owners, [0, 1, 3].map(BankId));
}

#[test]
fn no_entry_looks_up_more_than_the_leader_allows() {
    let mut bank = first_of(1, Rules::default());
    let mut parent = start(&mut bank, "job");
    spawn(&mut bank, &mut parent, 0..100_000, &[]);
    bank.apply(&[]);
    assert_eq!(bank.goals.seen_keys(), 32_000);
    bank.goals.limit_lookups(100);
    bank.apply(&[]);
    assert_eq!(bank.goals.seen_keys(), 32_100);
}

#[test]
fn a_job_with_too_many_goals_fails_and_a_modest_one_beside_it_does_not() {
    let mut bank = first_of(1, Rules { seen_keys: 8000, ..Rules::default() });
    let (mut greedy, mut modest) = (start(&mut bank, "greedy"), start(&mut bank, "modest"));
    spawn(&mut bank, &mut greedy, (0..8000).chain(0..8000), &[]);
    catch_up(&mut bank);
    spawn(&mut bank, &mut modest, 0..2, &[]);
    catch_up(&mut bank);
    assert!(bank.cancelled.accounts().is_empty());

    spawn(&mut bank, &mut greedy, 8000..8001, &[]);
    let job = greedy.job();
    greedy.discard(&mut bank.ledger);
    catch_up(&mut bank);
    let reason = bank.jobs.verdict(job).and_then(Verdict::reason).unwrap();
    assert!(reason.contains(&Limit::Goals.to_string()), "{reason}");
    assert!(bank.cancelled.accounts().is_empty() && bank.goals.seen_keys() == 2);
}

#[test]
fn a_snapshot_has_only_the_latest_seen_keys() {
    let mut bank = first_of(1, Rules { run_keys: 1000, work_per_entry: 100, ..Rules::default() });
    let mut parent = start(&mut bank, "job");
    spawn(&mut bank, &mut parent, 0..100_000, &[]);
    catch_up(&mut bank);
    assert!(bank.blob_bytes() >= 16 * 99_000);
    assert!(allback_protocol::codec::encode(&bank.goals).len() < 20_000);
}

#[test]
fn the_end_of_seen_keys_is_noticed_though_another_job_saves_more_in_that_entry() {
    let mut bank = first_of(1, Rules { run_keys: 10, ..Rules::default() });
    let (mut short, mut long) = (start(&mut bank, "short"), start(&mut bank, "long"));
    spawn(&mut bank, &mut short, 0..10, &[]);
    catch_up(&mut bank);
    let (job, before) = (short.job(), bank.seen_keys_forgotten());

    short.discard(&mut bank.ledger);
    bank.end_early(job, Verdict::Cancelled);
    spawn(&mut bank, &mut long, 0..20, &[]);
    bank.apply(&[]);
    assert!(bank.jobs.verdict(job).is_some() && bank.goals.seen_keys() == 20);
    assert!(bank.seen_keys_forgotten() > before);
}

#[test]
fn seen_keys_go_with_a_lost_home_whose_list_of_owners_never_came() {
    let mut bank = first_of(2, Rules::default());
    let share = allback_credit::Ledger::new(OTHER, Rules::default().note_units).open();
    bank.receive_goal(GoalKey::of(b"key"), Task::first(share, Kind(0), Vec::new(), &[], CLIENT));
    let job = bank.parts.iter().next().unwrap().0;
    let goals = bank.parts.change(job, |part| part.goals.take(1));
    bank.goals.look_up(job, goals).for_each(std::mem::forget);
    assert_eq!(bank.goals.seen_keys(), 1);
    let mut membership = bank.directory.membership().clone();
    membership.version += 1;
    membership.removals.insert(OTHER, Removal::WrittenOff);
    bank.directory.adopt(membership);
    bank.lose_seen_keys();
    bank.parts.tidy();
    assert_eq!((bank.goals.seen_keys(), bank.parts.remembered()), (0, 0));
}
