//! Runs that wait keep no other task from their worker for long, and still come to an end.

use std::time::Duration;

use allback_protocol::commit::Flush;
use allback_protocol::kind::Kind;
use allback_protocol::link::{LinkCommand, LinkEvent, LinkId, Time};
use allback_protocol::message::{FromBank, Profile};
use allback_protocol::reserve::Keep;
use allback_protocol::size::Needs;
use allback_protocol::task::{Delivery, Label};
use allback_protocol::window::{Pause, WindowNews};
use allback_protocol::{BankId, ClusterId, JobId, TableId, WorkerId, codec};
use allback_worker::{Emitted, Event, Made, Outcome, Run, WaitsFor, Worker, WorkerConfig};

/// A worker with one slot, whose bank does no more than to renew its lease.
struct Story {
    worker: Worker,
    link: LinkId,
    now: Time,
    delivered: u64,
    /// That of the tasks that come next.
    job: JobId,
}

fn job() -> JobId {
    JobId::new(BankId::FIRST, 0)
}

impl Story {
    fn new() -> Story {
        Story::with_slots(1)
    }

    fn with_slots(slots: u32) -> Story {
        let (bank, (host, disk, inbox, types)) = (BankId::FIRST, Default::default());
        let profile = Profile {
            nonce: 1,
            host,
            pid: 1,
            slots,
            disk,
            inbox,
            types,
            memory: Default::default(),
        };
        let (replicas, cluster) = (vec!["leader:7400".into()], None);
        let config = WorkerConfig { bank, replicas, cluster, profile, cores: 1, unsaved_bytes: 0 };
        let mut worker = Worker::new(config);
        worker.handle_timeout(Time::ZERO);
        let Some(LinkCommand::Dial(link, _)) = worker.poll_link() else {
            panic!("it did not dial")
        };
        let mut story = Story { worker, link, now: Time::ZERO, delivered: 0, job: job() };
        let worker = Some(WorkerId { bank, serial: 0 });
        story.tell(&FromBank::Welcome { cluster: ClusterId(1), position: 1, worker });
        story
    }

    fn tell(&mut self, message: &FromBank) {
        self.worker.handle_link(&LinkEvent::Frame(self.link, codec::encode(message)), self.now);
    }

    fn deliver(&mut self, is_suspect: bool, hindered: u8) {
        self.deliver_with(is_suspect.then(|| Needs { is_suspect, ..Needs::default() }), hindered);
    }

    fn deliver_with(&mut self, needs: Option<Needs>, hindered: u8) {
        let extra_slots = needs.unwrap_or_default().least.extra_slots;
        let (scope, depth, priority, family) = Default::default();
        let label = Label {
            scope,
            depth,
            priority,
            family,
            extra_slots,
            ..Label::first(self.job, Kind(0))
        };
        let (tie, moved, claim, tables, payload) = Default::default();
        let task = Delivery {
            is_given_up: false,
            flushed_as: None,
            keeps_failing: false,
            puts_wait: false,
            label,
            mark: Default::default(),
            tie,
            moved,
            needs,
            hindered,
            claim,
            tables,
            payload,
        };
        self.tell(&FromBank::Deliveries { first: self.delivered, tasks: vec![task] });
        self.delivered += 1;
    }

    fn start(&mut self, is_suspect: bool, hindered: u8) -> Run {
        self.deliver(is_suspect, hindered);
        self.worker.start(self.now).expect("the slot is free")
    }

    /// Starts a task of job `serial` that was handed back before, and has it wait for a home.
    fn wait_again_in(&mut self, serial: u64) -> Run {
        self.job = JobId::new(BankId::FIRST, serial);
        let run = self.start(false, 1);
        let _wait = self.worker.waiting_runs().leave_slot_for(&run, WaitsFor::Home, 0, self.now);
        self.worker.waiting_runs().step_aside();
        run
    }

    /// A run flushes, and its worker hears only with the receipt that the job is frozen.
    fn flush_too_late(&mut self) -> Run {
        let run = self.start(false, 0);
        self.worker.sending().flush(&run, Flush::named(1), Vec::new(), self.now);
        self.now += Duration::from_millis(100);
        self.worker.handle_timeout(self.now);
        self.freeze();
        self.receipt(1);
        assert_eq!(self.confirms(), None);
        run
    }

    fn freeze(&mut self) {
        let paused = vec![(job(), Pause::Frozen)];
        self.tell(&FromBank::Windows(WindowNews { paused, ..WindowNews::default() }));
    }

    fn receipt(&mut self, seq: u64) {
        let (pace_us, idle, replies) = Default::default();
        self.tell(&FromBank::Receipt { seq, position: 2, pace_us, idle, room: 1 << 20, replies });
    }

    /// Whether the next answer to a run is a confirmation, if there is any.
    fn confirms(&mut self) -> Option<bool> {
        std::iter::from_fn(|| self.worker.poll_event()).find_map(|event| match event {
            Event::Answered(_, outcome) => Some(matches!(outcome, Outcome::Ok)),
            _ => None,
        })
    }

    /// Says whether `run` is given up in the next seconds.
    fn is_unseated_within(&mut self, seconds: u32, run: &Run) -> bool {
        for _ in 0..10 * seconds {
            self.now += Duration::from_millis(100);
            self.worker.waiting_runs().unseat_runs(|_| true, self.now);
            self.worker.handle_timeout(self.now);
            self.tell(&FromBank::Pong);
        }
        assert!(self.worker.has_lease(self.now));
        self.worker.is_abandoned(run)
    }
}

#[test]
fn a_seated_run_that_sends_ahead_is_unseated_but_only_while_its_window_is_shut() {
    let mut story = Story::new();
    let run = story.start(false, 0);
    let result = Emitted { tables: Default::default(), payload: vec![0; 600_000], bound: None };
    // No receipt comes for the first commit, so the result stays here.
    assert!(!story.is_unseated_within(1, &run));
    let ticket = story.worker.sending().send_ahead(&run, Vec::new(), vec![result], story.now);
    let _seat = story.worker.waiting_runs().leave_slot_for(&run, WaitsFor::Bank, 0, story.now);
    assert!(!story.is_unseated_within(10, &run));
    story.tell(&FromBank::Windows(WindowNews {
        shut: vec![job()],
        full: Vec::new(),
        paused: Vec::new(),
        crowded: Vec::new(),
        waiting_bytes: None,
        puts_wait: false,
        rewinds: 0,
    }));
    assert!(story.is_unseated_within(4, &run));
    let mut events = std::iter::from_fn(|| story.worker.poll_event());
    assert!(events.any(|it| matches!(it, Event::Answered(of, Outcome::Cancelled) if of == ticket)));
}

#[test]
fn a_suspect_that_waits_is_unseated_but_later_each_time() {
    for (hindered, seconds) in [(0, 3), (2, 9)] {
        let mut story = Story::new();
        let run = story.start(true, hindered);
        let _leave = story.worker.waiting_runs().leave_slot_for(&run, WaitsFor::Home, 4, story.now);
        assert!(!story.is_unseated_within(seconds - 1, &run));
        assert!(story.is_unseated_within(2, &run));
    }
}

#[test]
fn a_wide_run_that_gets_nowhere_frees_its_other_slots_unless_it_has_much_to_lose() {
    for (worked, hindered, seconds) in [(0, 0, 10), (0, 2, 30), (100, 0, 50)] {
        let mut story = Story::with_slots(4);
        let mut needs = Needs::default();
        needs.least.extra_slots = 1;
        story.deliver_with(Some(needs), hindered);
        let run = story.worker.start(story.now).expect("the slots are free");
        assert!(!story.is_unseated_within(worked, &run));
        let _leave = story.worker.waiting_runs().leave_slot_for(&run, WaitsFor::Home, 4, story.now);
        assert!(!story.is_unseated_within(seconds - 1, &run));
        assert!(story.is_unseated_within(2, &run));
    }
}

/// A run that has `worked` for so many seconds waits for its escrow, with so many places `out` of slots.
fn await_escrow(story: &mut Story, needs: Option<Needs>, worked: u32, out: u32) -> Run {
    story.deliver_with(needs, 0);
    let run = story.worker.start(story.now).expect("the slots are free");
    assert!(!story.is_unseated_within(worked, &run));
    let _leave = story.worker.waiting_runs().leave_slot_for(&run, WaitsFor::Escrow, out, story.now);
    run
}

#[test]
fn a_seated_run_that_waits_for_its_escrow_gives_way_to_another_job_unless_it_has_much_to_lose() {
    for (serial, worked, out, gives_way) in
        [(1, 0, 0, true), (0, 0, 0, false), (1, 0, 4, false), (1, 2, 0, false)]
    {
        let mut story = Story::new();
        let run = await_escrow(&mut story, None, worked, out);
        story.job = JobId::new(BankId::FIRST, serial);
        story.deliver(false, 0);
        assert_eq!(story.is_unseated_within(1, &run), gives_way, "{serial} {worked} {out}");
    }
}

#[test]
fn such_a_run_gives_way_with_no_rival_in_sight_if_it_is_wide_or_holds_up_a_restart() {
    let mut wide = Needs::default();
    wide.least.extra_slots = 1;
    for (needs, restarts) in [(Some(wide), false), (None, true), (None, false)] {
        let mut story = Story::with_slots(4);
        let run = await_escrow(&mut story, needs, 0, 4);
        if restarts {
            story.worker.departure().drain_for_restart(story.now);
        }
        assert_eq!(story.is_unseated_within(1, &run), needs.is_some() || restarts);
    }
}

#[test]
fn a_run_that_waits_out_of_its_slot_is_unseated_for_a_suspect() {
    let mut story = Story::new();
    let run = story.start(false, 0);
    let _leave = story.worker.waiting_runs().leave_slot_for(&run, WaitsFor::Home, 4, story.now);
    assert!(!story.is_unseated_within(10, &run));
    story.deliver(true, 0);
    assert!(story.is_unseated_within(4, &run));
}

#[test]
fn one_task_that_was_handed_back_outlasts_all_its_waits_for_a_slow_home() {
    let mut story = Story::new();
    let first = story.start(false, 1);
    for _ in 0..3 {
        let leave =
            story.worker.waiting_runs().leave_slot_for(&first, WaitsFor::Home, 0, story.now);
        assert!(!story.is_unseated_within(10, &first));
        assert!(story.worker.waiting_runs().return_to_slot(leave, &first, story.now).is_ok());
    }
    let _leave = story.worker.waiting_runs().leave_slot_for(&first, WaitsFor::Home, 0, story.now);
    story.worker.waiting_runs().step_aside();
    let second = story.start(false, 1);
    let _seat = story.worker.waiting_runs().leave_slot_for(&second, WaitsFor::Home, 0, story.now);
    assert!(story.is_unseated_within(4, &second));
}

#[test]
fn a_slow_wait_is_outlasted_though_another_job_waits_for_ever() {
    let mut story = Story::new();
    let (stuck, slow) = (story.wait_again_in(0), story.wait_again_in(1));
    assert!(!story.is_unseated_within(100, &slow) && !story.worker.is_abandoned(&stuck));
}

#[test]
fn few_runs_are_favoured_and_one_that_has_long_got_nowhere_makes_way() {
    for (seconds, makes_way) in [(10, false), (31, true)] {
        let mut story = Story::new();
        let stuck = [0, 1, 2, 3].map(|serial| story.wait_again_in(serial));
        assert!(!story.is_unseated_within(seconds, &stuck[0]));
        let slow = story.wait_again_in(4);
        assert_eq!(story.is_unseated_within(10, &slow), !makes_way);
        let unseated = stuck.iter().filter(|it| story.worker.is_abandoned(it));
        assert_eq!(unseated.count(), usize::from(makes_way));
    }
}

#[test]
fn one_run_outlasts_a_very_slow_wait_however_many_jobs_want_its_favour() {
    let mut story = Story::new();
    let first = story.wait_again_in(0);
    for serial in 1..10 {
        let _other = story.wait_again_in(serial);
        assert!(!story.is_unseated_within(31, &first));
    }
}

#[test]
fn a_run_whose_results_get_its_window_shut_waits_on_but_is_not_unseated() {
    for is_seated in [false, true] {
        let mut story = Story::new();
        let run = story.start(false, 0);
        let result = Emitted { tables: Default::default(), payload: vec![0; 100], bound: None };
        let ticket = story.worker.sending().send_ahead(&run, Vec::new(), vec![result], story.now);
        let _wait = story.worker.waiting_runs().leave_slot_for(
            &run,
            WaitsFor::Bank,
            (!is_seated).into(),
            story.now,
        );
        let goes_on = |story: &mut Story| {
            let mut events = std::iter::from_fn(|| story.worker.poll_event());
            events.any(|it| matches!(it, Event::Answered(of, Outcome::Ok) if of == ticket))
        };
        assert!(!story.is_unseated_within(1, &run));
        story.tell(&FromBank::Windows(WindowNews {
            shut: vec![job()],
            full: Vec::new(),
            paused: Vec::new(),
            crowded: Vec::new(),
            waiting_bytes: None,
            puts_wait: false,
            rewinds: 0,
        }));
        let (position, pace_us, idle, room, replies) = Default::default();
        story.tell(&FromBank::Receipt { seq: 1, position, pace_us, idle, room, replies });
        assert!(!goes_on(&mut story));
        assert!(!story.is_unseated_within(4, &run));
        assert_eq!(goes_on(&mut story), is_seated);
        story.tell(&FromBank::Windows(WindowNews::default()));
        assert_eq!(goes_on(&mut story), !is_seated);
    }
}

#[test]
fn a_run_in_a_process_is_handed_back_rather_than_go_on_without_a_slot() {
    let mut story = Story::new();
    let run = story.start(false, 0);
    let mut leave = story.worker.waiting_runs().leave_slot_for(&run, WaitsFor::Home, 4, story.now);
    leave.insist_on_slot();
    story.worker.waiting_runs().step_aside();
    let _in_its_slot = story.start(false, 0);
    for _ in 0..3 {
        let Err(refused) = story.worker.waiting_runs().return_to_slot(leave, &run, story.now)
        else {
            panic!("two run in one slot")
        };
        leave = refused;
        assert!(!story.is_unseated_within(10, &run));
    }
    assert!(story.worker.waiting_runs().return_to_slot(leave, &run, story.now).is_ok());
    assert!(story.worker.is_abandoned(&run));
}

fn result(bytes: usize) -> Emitted {
    Emitted { tables: Default::default(), payload: vec![0; bytes], bound: None }
}

#[test]
fn runs_keep_one_window_between_them_and_nobody_waits_for_that() {
    for made in [Made::Children, Made::Goals, Made::Results] {
        let mut story = Story::new();
        let first = story.wait_again_in(0);
        assert!(story.worker.sending().may_keep(&first, made, 500_000));
        let second = story.start(false, 0);
        assert!(!story.worker.sending().may_keep(&second, made, 100_000));
        story.worker.finish(first, &mut Default::default(), story.now);
        assert!(story.worker.sending().may_keep(&second, made, 100_000));
    }
}

#[test]
fn results_that_have_not_set_out_go_back_to_their_run_when_their_home_becomes_full() {
    let mut story = Story::new();
    let run = story.start(false, 0);
    let ticket =
        story.worker.sending().send_ahead(&run, Vec::new(), vec![result(600_000)], story.now);
    story.tell(&FromBank::Windows(WindowNews {
        shut: Vec::new(),
        full: vec![job()],
        paused: Vec::new(),
        crowded: Vec::new(),
        waiting_bytes: None,
        puts_wait: false,
        rewinds: 0,
    }));
    assert!(!story.is_unseated_within(1, &run));
    let answer = std::iter::from_fn(|| story.worker.poll_event()).last();
    assert!(
        matches!(answer, Some(Event::Answered(of, Outcome::Unwanted(all))) if (of, all.len()) == (ticket, 1))
    );
    assert!(story.worker.sending().may_keep(&run, Made::Results, 100 << 20));
}

#[test]
fn progress_that_a_copy_may_lack_is_confirmed_only_if_its_job_goes_on() {
    for goes_on in [true, false] {
        let mut story = Story::new();
        let _run = story.flush_too_late();
        if !goes_on {
            story.tell(&FromBank::Cancelled(vec![job()]));
        }
        story.tell(&FromBank::Windows(WindowNews::default()));
        assert_eq!(story.confirms(), Some(goes_on));
    }
}

#[test]
fn a_new_link_does_not_pass_for_the_end_of_that_pause() {
    for is_still_frozen in [true, false] {
        let mut story = Story::new();
        let _run = story.flush_too_late();
        let worker = Some(WorkerId { bank: BankId::FIRST, serial: 0 });
        story.tell(&FromBank::Welcome { cluster: ClusterId(1), position: 2, worker });
        assert_eq!(story.confirms(), None);
        if is_still_frozen {
            story.freeze();
        }
        story.receipt(2);
        assert_eq!(story.confirms(), (!is_still_frozen).then_some(true));
    }
}

#[test]
fn a_seated_run_that_waits_for_that_pause_is_unseated_unconfirmed() {
    let mut story = Story::new();
    let run = story.flush_too_late();
    let _seat = story.worker.waiting_runs().leave_slot_for(&run, WaitsFor::Bank, 0, story.now);
    assert!(story.is_unseated_within(4, &run));
    assert_eq!(story.confirms(), Some(false));
}

#[test]
fn a_disk_takes_copies_for_as_long_as_its_leaving_worker_waits_for_others() {
    for copies in [vec![], vec![TableId::new(BankId::FIRST, 1)]] {
        let Story { mut worker, now, .. } = Story::new();
        worker.departure().give_notice(copies.clone());
        worker.handle_timeout(now);
        let closes =
            std::iter::from_fn(|| worker.poll_event()).any(|it| matches!(it, Event::CloseDisk));
        assert_eq!(closes, copies.is_empty());
    }
}

#[test]
fn a_light_run_that_waits_for_bytes_leaves_its_kept_slot_only_to_light_jobs() {
    let (mut story, heavy) = (Story::new(), JobId::new(BankId::FIRST, 1));
    story.tell(&FromBank::Keep(Keep { slots: 1, light: vec![job()] }));
    let run = story.start(false, 0);
    let leave = story.worker.waiting_runs().leave_slot_for(&run, WaitsFor::Home, 4, story.now);
    story.worker.waiting_runs().step_aside();
    story.job = heavy;
    story.deliver(false, 0);
    assert!(story.worker.start(story.now).is_none());
    story.job = job();
    let second = story.start(false, 0);
    assert_eq!(story.worker.call(&second).label.job, job());
    story.worker.finish(second, &mut Default::default(), story.now);
    assert!(story.worker.waiting_runs().return_to_slot(leave, &run, story.now).is_ok());
}
