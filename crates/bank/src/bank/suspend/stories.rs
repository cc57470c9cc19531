//! Why a home refuses a cut or gives one up. The simulator has the cuts that succeed.

use allback_protocol::commit::{Refusal, Reply, Request};
use allback_protocol::mark::Mark;
use allback_protocol::message::{BankInfo, Lane};
use allback_protocol::status::Verdict;
use allback_protocol::suspension::{Audit, CutId, Mode, Order, Progress};
use allback_protocol::task::Kind;
use allback_protocol::{BankId, JobId, WorkerId, codec, membership};

use super::calls::{MOST_CALLS, PATIENCE_MS};
use super::{Message, Terms};
use crate::Bank;
use crate::bank::Effect;
use crate::bank::task::Task;
use crate::command::Command;

const STOP: Mode = Mode::Stop { grace_ms: 0 };

/// A cluster of one bank, without workers.
struct Home(Bank);

impl Home {
    fn new() -> Home {
        let mut home = Home(Bank::new(BankId::FIRST));
        home.learn(BankId::FIRST);
        home
    }

    fn learn(&mut self, id: BankId) {
        self.apply(Command::Learn(BankInfo { id, nonce: 1, version: 0, replicas: vec![] }));
    }

    fn apply(&mut self, command: Command) -> Vec<Effect> {
        self.0.apply(&codec::encode(&command))
    }

    fn ask(&mut self, request: Request) -> Reply {
        match self.apply(Command::Request(request)).remove(0) {
            Effect::Replied(reply) => reply,
            _ => panic!("there is no reply"),
        }
    }

    fn submit(&mut self, name: impl ToString) -> JobId {
        self.submit_as(name, Kind(8))
    }

    fn submit_as(&mut self, name: impl ToString, kind: Kind) -> JobId {
        let (type_name, tables, likeness, payload, keeps_lemmas, parks, call, extra_slots) =
            Default::default();
        let name = name.to_string();
        #[rustfmt::skip]
        let request = Request::Submit {
            name, type_name, kind, tables, likeness, payload, keeps_lemmas, parks, call, extra_slots,
            earliest: Vec::new(), patience_ms: None, sticky: None, options: Default::default(),
        };
        let Reply::Job(job) = self.ask(request) else { panic!("it was refused") };
        job
    }

    /// Gives a job ten more.
    fn add_tasks(&mut self, job: JobId) {
        let (bank, born) = (&mut self.0, WorkerId::reader(BankId::FIRST));
        for mark in (0..10).map(|bit| Mark(1 << bit)) {
            let task = Task::first(bank.ledger.issue(job).unwrap(), Kind(8), Vec::new(), &[], born);
            bank.queues.push(&mut bank.parts, Task { mark, ..task });
            bank.jobs.add_marks(job, mark);
        }
    }

    /// Says how far a call has come after a second.
    fn cut(&mut self, job: JobId, call: u64, mode: Mode) -> Progress {
        let request = Request::Suspend(job, Order::Cut { call, mode });
        self.ask(request.clone());
        for _ in 0..50 {
            self.apply(Command::Clock { unix_ms: self.0.events.unix_ms + 20 });
        }
        let Reply::Suspension(progress) = self.ask(request) else { panic!("it was refused") };
        progress
    }

    fn whole_cut(&mut self, job: JobId, call: u64, mode: Mode) -> CutId {
        let Progress::Whole(cut) = self.cut(job, call, mode) else { panic!("it is not whole") };
        cut.id
    }

    fn end(&mut self, cut: CutId) -> Reply {
        self.ask(Request::Suspend(cut.job, Order::End { cut, place: "there".into() }))
    }

    fn goes_on(&self, job: JobId) -> bool {
        self.0.jobs.is_open(job) && !self.0.windows.is_shut(job)
    }
}

#[test]
fn only_the_cut_that_a_job_still_stands_at_can_end_it() {
    let (mut home, gone) = (Home::new(), Reply::Refused(Refusal::CutGone));
    let job = home.submit("job");
    let backup = home.whole_cut(job, 1, Mode::KeepRunning);
    assert_eq!((home.end(backup), home.cut(job, 2, STOP)), (gone.clone(), Progress::Waiting));
    home.ask(Request::Suspend(job, Order::LetGo { call: 1 }));
    // An order that was held up begins its call anew.
    let dropped = home.whole_cut(job, 2, STOP);
    home.ask(Request::Suspend(job, Order::LetGo { call: 2 }));
    assert!(home.goes_on(job));
    let last = home.whole_cut(job, 2, STOP);
    assert!(home.end(dropped) == gone && home.0.suspensions.page(dropped, 0).is_err());

    let verdict = Verdict::Suspended { place: "there".into() };
    for _ in 0..2 {
        assert_eq!(home.end(last), Reply::Suspension(Progress::Ended(verdict.clone())));
        assert_eq!((home.0.jobs.verdict(job), home.0.blob_bytes()), (Some(&verdict), 0));
    }
}

#[test]
fn a_retry_or_a_new_program_is_either_in_the_cut_that_ends_a_job_or_refused() {
    let mut home = Home::new();
    let job = home.submit_as("job", Kind::of(allback_protocol::kind::SHIPPED));
    let change = |home: &mut Home, is_program| {
        let mut shares = vec![home.0.open_table(None)];
        let (table, extent) = (shares[0].account(), Default::default());
        let request = if is_program {
            Request::SetProgram { job, table, extent, is_of_load: false }
        } else {
            Request::Retry(job)
        };
        let served = home.0.serve_at_home(WorkerId::reader(BankId::FIRST), request, 0, &mut shares);
        home.0.deferred.give_back(shares.into_iter());
        served.map(drop)
    };
    for is_program in [false, true] {
        let cut = home.whole_cut(job, 1, STOP);
        assert_eq!(change(&mut home, is_program), Ok(()));
        assert_eq!(home.end(cut), Reply::Refused(Refusal::CutGone));
    }
    let cut = home.whole_cut(job, 1, STOP);
    home.end(cut);
    assert_eq!([false, true].map(|it| change(&mut home, it)), [Err(Refusal::Suspended); 2]);
}

#[test]
fn a_job_that_is_cancelled_while_it_is_copied_ends_as_cancelled() {
    let mut home = Home::new();
    let job = home.submit("job");
    let cut = home.whole_cut(job, 1, STOP);
    home.ask(Request::Cancel(job));
    assert_eq!(home.end(cut), Reply::Suspension(Progress::Ended(Verdict::Cancelled)));
    assert_eq!(home.0.suspensions.remembered(), 0);
}

#[test]
fn credit_in_a_place_that_is_not_copied_fails_the_call_and_not_the_job() {
    let mut home = Home::new();
    let job = home.submit("job");
    let _elsewhere = home.0.ledger.issue(job);
    let progress = home.cut(job, 1, STOP);
    assert!(matches!(progress, Progress::Failed(why) if why.contains("not all of its tasks")));
    assert!(home.goes_on(job));
}

#[test]
fn so_does_a_disk_that_is_short_of_room() {
    let mut home = Home::new();
    let job = home.submit("job");
    home.whole_cut(job, 1, STOP);
    home.apply(Command::DropCuts);
    assert!(matches!(home.cut(job, 1, STOP), Progress::Failed(why) if why.contains("no room")));
    assert!(home.goes_on(job) && home.0.blob_bytes() == 0);
}

#[test]
fn no_job_stands_for_a_cut_that_waits_for_a_bank_which_is_down() {
    let (mut home, other) = (Home::new(), BankId(1));
    home.learn(other);
    let job = home.submit("job");
    for away in [vec![], vec![other], vec![]] {
        home.apply(Command::Away(away.clone()));
        assert_eq!(home.cut(job, 1, Mode::KeepRunning), Progress::Cutting(vec![other]));
        assert_eq!(home.goes_on(job), !away.is_empty());
    }
}

#[test]
fn calls_beyond_the_limit_wait_for_their_turn() {
    let mut home = Home::new();
    let jobs = Vec::from_iter((0..MOST_CALLS).map(|name| home.submit(name)));
    jobs.iter()
        .for_each(|&it| _ = home.ask(Request::Suspend(it, Order::Cut { call: 1, mode: STOP })));
    let job = home.submit("one more");
    assert!(home.cut(job, 1, STOP) == Progress::Waiting && home.goes_on(job));
    home.ask(Request::Cancel(jobs[0]));
    home.whole_cut(job, 1, STOP);
}

#[test]
fn a_job_that_is_never_still_for_long_enough_goes_on_in_the_end() {
    let mut home = Home::new();
    let job = home.submit("job");
    home.0.rules.work_per_entry = 1;
    home.add_tasks(job);
    let cut = Request::Suspend(job, Order::Cut { call: 1, mode: Mode::KeepRunning });
    while let Reply::Suspension(Progress::Cutting(_)) = home.ask(cut.clone()) {
        assert!(home.0.events.unix_ms < 2 * PATIENCE_MS);
        if home.0.suspensions.is_copying() {
            home.0.parts.stir(job);
        }
        home.apply(Command::Clock { unix_ms: home.0.events.unix_ms + 1000 });
    }
    assert!(home.0.events.unix_ms >= PATIENCE_MS && home.goes_on(job));
}

/// Neither the credit nor the number of tasks would show this.
#[test]
fn tasks_that_change_places_while_they_are_copied_are_copied_anew() {
    let mut home = Home::new();
    let job = home.submit("job");
    home.0.rules.work_per_entry = 1;
    home.add_tasks(job);
    home.ask(Request::Suspend(job, Order::Cut { call: 1, mode: STOP }));
    while home.0.suspensions.blobs().count() < 4 {
        home.apply(Command::Clock { unix_ms: home.0.events.unix_ms + 20 });
    }
    let (queue, parts) = (home.0.queues.common(), &mut home.0.parts);
    let tasks = Vec::from_iter(std::iter::from_fn(|| queue.pop_next(parts)));
    tasks.into_iter().for_each(|task| queue.push(parts, task));

    let Progress::Whole(cut) = home.cut(job, 1, STOP) else { panic!("it is not whole") };
    let mut audit = Audit::default();
    (0..cut.parts[0].pages).for_each(|it| audit.add(&home.0.suspensions.page(cut.id, it).unwrap()));
    assert_eq!(audit.conclude(), Ok(11));
}

#[test]
fn a_job_that_its_home_may_still_end_stands_though_a_removal_has_begun() {
    let (mut other, home, third) = (Home::new(), BankId(1), BankId(2));
    [home, third].into_iter().for_each(|id| other.learn(id));
    let cut = CutId { job: JobId::new(home, 0), home, serial: 0 };
    let hear = |other: &mut Home, message| {
        super::handle(&mut other.0, home, cut, message);
        for _ in 0..3 {
            other.apply(Command::Clock { unix_ms: other.0.events.unix_ms + 20 });
        }
    };
    let terms = Terms::now(STOP, &other.0.directory).unwrap();
    let markers = std::iter::repeat_with(|| Message::Marker).take(4);
    for message in [Message::Begin(terms), Message::Copy].into_iter().chain(markers) {
        hear(&mut other, message);
    }
    assert!(other.0.suspensions.parts[&cut.job].is_whole_part_of(cut));

    other.ask(Request::Remove(membership::Order::WriteOffBank(third)));
    assert!(other.0.directory.is_lost(third) && other.0.windows.is_shut(cut.job));
    hear(&mut other, Message::Drop);
    assert!(!other.0.windows.is_shut(cut.job));
}

#[test]
fn a_pause_that_a_removal_has_overtaken_ends_with_any_later_cut_of_its_home() {
    let (mut other, home, third) = (Home::new(), BankId(1), BankId(2));
    [home, third].into_iter().for_each(|id| other.learn(id));
    let job = JobId::new(home, 0);
    let hear = |other: &mut Home, serial, message| {
        super::handle(&mut other.0, home, CutId { job, home, serial }, message);
        for _ in 0..3 {
            other.apply(Command::Clock { unix_ms: other.0.events.unix_ms + 20 });
        }
    };
    let terms = Terms::now(STOP, &other.0.directory).unwrap();
    let markers = std::iter::repeat_with(|| Message::Marker).take(4);
    for message in [Message::Begin(terms.clone()), Message::Copy].into_iter().chain(markers) {
        hear(&mut other, 1, message);
    }
    other.ask(Request::Remove(membership::Order::WriteOffBank(third)));

    // The home tries again before it has heard of the removal, and then gives up.
    hear(&mut other, 2, Message::Begin(terms));
    hear(&mut other, 0, Message::Drop);
    assert!(other.0.windows.is_shut(job));
    hear(&mut other, 2, Message::Drop);
    assert!(!other.0.windows.is_shut(job) && other.0.suspensions.parts.is_empty());
}

#[test]
fn a_job_goes_on_without_its_home_unless_that_may_have_ended_it() {
    // The pages go for lack of room, perhaps after the client has read them.
    for (mode, markers, loses_pages, goes_on) in [
        (STOP, 1, false, true),
        (STOP, 1, true, true),
        (STOP, 2, false, false),
        (STOP, 2, true, false),
        (Mode::KeepRunning, 1, false, true),
        (Mode::KeepRunning, 2, false, true),
    ] {
        let (mut other, home) = (Home::new(), BankId(1));
        other.learn(home);
        let cut = CutId { job: JobId::new(home, 0), home, serial: 0 };
        let hear = |other: &mut Home, message| {
            super::handle(&mut other.0, home, cut, message);
            for _ in 0..3 {
                other.apply(Command::Clock { unix_ms: other.0.events.unix_ms + 20 });
            }
        };
        let begin = Message::Begin(Terms::now(mode, &other.0.directory).unwrap());
        let markers = std::iter::repeat_with(|| Message::Marker).take(markers);
        [begin, Message::Copy].into_iter().chain(markers).for_each(|it| hear(&mut other, it));
        if loses_pages {
            other.0.suspensions.lose_pages();
        }
        assert!(other.0.windows.is_shut(cut.job));
        other.apply(Command::Away(vec![home]));
        assert_eq!(other.0.windows.is_shut(cut.job), !goes_on);

        // No suspend may end with the part of a job that has gone on.
        other.apply(Command::Away(Vec::new()));
        hear(&mut other, Message::Marker);
        let is_whole = other.0.suspensions.parts[&cut.job].is_whole_part_of(cut);
        assert!(mode != STOP || !(goes_on && is_whole));
        hear(&mut other, Message::Drop);
        assert!(!other.0.windows.is_shut(cut.job));
    }
}

#[test]
fn a_reported_part_waits_for_its_home_only_for_a_while_unless_it_is_bound() {
    for (is_bound, away_ms, goes_on) in
        [(false, 5000, false), (false, 15_000, true), (true, 60_000, false)]
    {
        let (mut other, home) = (Home::new(), BankId(1));
        other.learn(home);
        let cut = CutId { job: JobId::new(home, 0), home, serial: 0 };
        let pass = |other: &mut Home, ms: u64| {
            for _ in 0..ms / 20 {
                other.apply(Command::Clock { unix_ms: other.0.events.unix_ms + 20 });
            }
        };
        let begin = Message::Begin(Terms::now(STOP, &other.0.directory).unwrap());
        let messages = [begin, Message::Copy, Message::Marker, Message::Marker];
        for message in messages.into_iter().chain(is_bound.then_some(Message::Bind)) {
            super::handle(&mut other.0, home, cut, message);
            pass(&mut other, 60);
        }
        other.apply(Command::Away(vec![home]));
        pass(&mut other, away_ms);
        other.apply(Command::Away(Vec::new()));
        pass(&mut other, 20_000);
        assert_eq!(other.0.windows.is_shut(cut.job), !goes_on);
        assert_eq!(other.0.suspensions.parts[&cut.job].is_whole_part_of(cut), !goes_on);
    }
}

#[test]
fn a_job_that_never_comes_to_rest_goes_on_in_the_end() {
    let mut home = Home::new();
    home.learn(BankId(1));
    let job = home.submit("job");
    while let Progress::Cutting(_) = home.cut(job, 1, Mode::KeepRunning) {
        assert!(home.0.events.unix_ms < 2 * PATIENCE_MS);
    }
    assert!(home.0.events.unix_ms >= PATIENCE_MS && home.goes_on(job));
}

#[test]
fn no_job_stands_for_a_cut_between_two_other_banks() {
    let (mut home, mut other, ids) =
        (Home::new(), Home(Bank::new(BankId(1))), [0, 1, 2].map(BankId));
    for id in ids {
        home.learn(id);
        other.learn(id);
    }
    other.apply(Command::Away(vec![ids[2]]));
    let job = home.submit("job");
    home.cut(job, 1, Mode::KeepRunning);
    let pass = |from: &mut Home, to: &mut Home| {
        let lane = Lane::Credit;
        from.apply(Command::Seal(lane));
        let outbox = &from.0.channels.get(to.0.id).unwrap().outboxes()[lane as usize];
        for (prefix, items) in (1..).map_while(|seq| outbox.batch(seq)) {
            to.apply(Command::Batch { from: from.0.id, lane, prefix, items });
        }
    };
    pass(&mut home, &mut other);
    pass(&mut other, &mut home);
    let goes_on = [(); 4].map(|()| {
        assert!(matches!(home.cut(job, 1, Mode::KeepRunning), Progress::Cutting(_)));
        home.goes_on(job)
    });
    assert_eq!(goes_on, [true, true, false, false], "it tries again after 3 s");
}

#[test]
fn a_marker_follows_all_that_may_be_of_its_job_and_leaves_the_backlog_of_others_queued() {
    use allback_protocol::message::Lane;
    use allback_protocol::task::Place;

    use crate::bank::channel::Item;
    use crate::bank::task_report::TaskReport;

    const EACH: usize = 40;
    for (own, nameless) in [(5, 0), (0, 100_000)] {
        let (mut other, home) = (Home::new(), BankId(1));
        other.learn(home);
        let (bank, born) = (&mut other.0, WorkerId::reader(BankId::FIRST));
        let [busy, job] = [EACH, own].map(|tasks| {
            let mut share = bank.ledger.open();
            for _ in 0..tasks {
                let share = bank.ledger.split(&mut share);
                let task = Task::first(share, Kind(8), Vec::new(), &[0; 500_000], born);
                bank.channels.with(home).push(Lane::Work, &Item::Task(Place::Anywhere, task));
            }
            share.account()
        });
        let report = Item::TaskReport(TaskReport::abandoning(bank.ledger.open()).into());
        assert_eq!(report.job(), None);
        (0..nameless).for_each(|_| bank.channels.with(home).push(Lane::Work, &report));

        let cut = CutId { job, home, serial: 0 };
        let terms = Terms::now(STOP, &bank.directory).unwrap();
        super::handle(bank, home, cut, Message::Begin(terms));
        let (mut before, mut is_marked) = (Vec::new(), false);
        while !is_marked {
            other.apply(Command::Clock { unix_ms: other.0.events.unix_ms + 20 });
            let mut batches = other.0.channels.trimmed(home);
            for (lane, taken) in Lane::ALL.into_iter().zip(&mut batches) {
                other.apply(Command::Seal(lane));
                let outbox = &other.0.channels.get(home).unwrap().outboxes()[lane as usize];
                let Some((_, items)) = outbox.batch(*taken + 1) else { continue };
                *taken += 1;
                for item in Vec::<Item>::from_iter(codec::decode_each(items).flatten()) {
                    match item {
                        Item::Suspension(_, it) if matches!(*it, Message::AtRest) => {
                            super::handle(&mut other.0, home, cut, Message::Copy)
                        }
                        Item::Suspension(..) => is_marked |= lane == Lane::Work,
                        item if lane == Lane::Work && !is_marked => before.push(item.job()),
                        _ => {}
                    }
                }
            }
            other.apply(Command::Trim { to: home, batches });
        }
        let count = |job| before.iter().filter(|&&it| it == job).count();
        assert_eq!((count(Some(job)), count(None)), (own, nameless));
        assert!(count(Some(busy)) < EACH);
    }
}
