//! Lets any thread say when the driver should take its next turn, without waking it now.
//!
//! Only the driver can set its own timer. Waking it to do that costs as much as the turn itself, and
//! most such deadlines are gone again before they fall due: a loan is returned, or a task ends.

use std::io;
use std::os::fd::OwnedFd;
use std::time::Duration;

use allback_protocol::link::Time;
use rustix::time::{self, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

/// The driver's own timer is no finer than this, so a smaller change is not worth a system call.
const GRAIN: Duration = Duration::from_millis(1);
/// Beyond this the driver sets the alarm for itself too. Its own timer is a wheel of 64 ms, and wakes it once
/// more for any deadline that lies in a later round.
pub(super) const NEAR: Duration = Duration::from_millis(8);

/// A timer in the kernel, for which the driver waits besides its own.
pub(super) struct Alarm(AsyncFd<OwnedFd>);

/// When the driver will next take a turn by itself.
pub(super) struct DriverTurns {
    by_timer: Time,
    by_alarm: Time,
}

/// What it takes to have the driver come in time.
#[derive(Debug, PartialEq)]
pub(super) enum Summons {
    Now,
    /// Set the alarm to this. `Time::MAX` turns it off.
    At(Time),
}

impl Alarm {
    pub fn new() -> io::Result<Alarm> {
        let flags = TimerfdFlags::CLOEXEC | TimerfdFlags::NONBLOCK;
        let timer = time::timerfd_create(TimerfdClockId::Monotonic, flags)?;
        // SAFETY: it owns the descriptor, which is therefore open for as long as it is registered.
        Ok(Alarm(unsafe { AsyncFd::register_with_interest(timer, Interest::READABLE) }?))
    }

    /// Replaces the last setting. `at` must be later than `now`.
    pub fn set(&self, at: Time, now: Time) {
        // A zero turns the timer off.
        let it_value = if at == Time::MAX { None } else { (at - now).try_into().ok() };
        let once =
            Itimerspec { it_value: it_value.unwrap_or_default(), it_interval: Default::default() };
        time::timerfd_settime(&self.0, TimerfdTimerFlags::empty(), &once).expect("a valid time");
    }

    /// Waits until it rings. Cancel-safe.
    pub async fn rings(&self) {
        // Each ring is a new edge, so there is no need to read the count of rings.
        if let Ok(mut ring) = self.0.readable().await {
            ring.clear_ready();
        }
    }
}

impl DriverTurns {
    pub fn new() -> DriverTurns {
        DriverTurns { by_timer: Time::ZERO, by_alarm: Time::MAX }
    }

    /// The driver has taken a turn, and sets its timer for the next.
    pub fn record(&mut self, next: Time, now: Time) {
        self.by_timer = next;
        if self.by_alarm <= now {
            self.by_alarm = Time::MAX;
        }
    }

    /// The driver has taken a turn, and leaves the next to the alarm. Says whether that must be set.
    pub fn record_far(&mut self, next: Time) -> bool {
        self.by_timer = Time::MAX;
        let is_set = (next..=next + GRAIN).contains(&self.by_alarm);
        self.by_alarm = if is_set { self.by_alarm } else { next };
        !is_set
    }

    /// The driver is being woken. An alarm that was set may ring all the same.
    pub fn summon(&mut self) {
        *self = DriverTurns::new();
    }

    /// Something falls due at `due_at`, and nothing before. A busy worker's deadlines change with every
    /// task, so the alarm is put off only while it `is_idle`.
    pub fn plan(&mut self, due_at: Time, is_idle: bool, now: Time) -> Option<Summons> {
        if due_at <= now {
            return (due_at < self.by_timer).then_some(Summons::Now);
        }
        let is_before = |a: Time, b: Time| a.saturating_add(GRAIN) < b;
        let wanted = if is_before(due_at, self.by_timer) { due_at } else { Time::MAX };
        (is_before(wanted, self.by_alarm) || is_idle && is_before(self.by_alarm, wanted)).then(
            || {
                self.by_alarm = wanted;
                Summons::At(wanted)
            },
        )
    }
}

#[test]
fn a_deadline_that_comes_and_goes_wakes_nobody() {
    let (mut turns, ms) = (DriverTurns::new(), Time::from_millis);
    turns.record(ms(400), ms(0));
    assert_eq!(turns.plan(ms(20), false, ms(1)), Some(Summons::At(ms(20))));
    assert_eq!(turns.plan(ms(30), false, ms(2)), None, "a turn too early does no harm");
    assert_eq!(turns.plan(ms(400), true, ms(3)), Some(Summons::At(Time::MAX)));
    assert_eq!(turns.plan(ms(4), true, ms(4)), Some(Summons::Now));
    turns.summon();
    assert_eq!(turns.plan(ms(4), true, ms(5)), None, "it is on its way");
}

#[tokio::test]
async fn an_alarm_rings_once_each_time_that_it_is_set() {
    let (alarm, ms) = (Alarm::new().unwrap(), Time::from_millis);
    for _ in 0..2 {
        alarm.set(ms(6), ms(5));
        alarm.rings().await;
    }
    alarm.set(ms(10_000), ms(5));
    alarm.set(Time::MAX, ms(5));
    assert!(tokio::time::timeout(ms(20), alarm.rings()).await.is_err());
}
