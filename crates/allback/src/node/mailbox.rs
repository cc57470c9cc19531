//! Where an identity's datagrams arrive, and who waits for them.
//!
//! If the driver reads a loan, it must then wake a thread to run it, and a wake-up costs more than all
//! else that a loan takes. So while tasks are tiny, one idle thread is the **listener**: it sleeps on the
//! socket, and runs what it reads. The driver listens whenever that thread cannot be relied on.

use std::io;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::time::Duration;

use allback_net::{DatagramReader, Datagrams};
use allback_protocol::link::Time;
use bytes::Bytes;
use parking_lot::Mutex;
use rustix::event::{EventfdFlags, PollFd, PollFlags, eventfd, poll};

/// After so many datagrams, other work has its turn.
pub(super) const DATAGRAMS_PER_TURN: usize = 64;
/// Datagrams may wait this long for a listener that is running tiny tasks.
const ABSENCE: Duration = Duration::from_micros(500);

pub(crate) struct Mailbox {
    pub(super) socket: Arc<Datagrams>,
    reader: Mutex<DatagramReader>,
    /// Wakes the listener.
    bell: OwnedFd,
}

/// Who listens. Now and then both do, which costs only a wake-up.
pub(crate) struct Listeners {
    driver: bool,
    /// When the listener will have been away for too long, or `None` while there is one.
    expected_by: Option<Time>,
}

impl Mailbox {
    pub(super) fn new(socket: Arc<Datagrams>, reader: DatagramReader) -> io::Result<Mailbox> {
        let bell = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        Ok(Mailbox { socket, reader: Mutex::new(reader), bell })
    }

    /// Sleeps until a datagram comes, the bell is rung or the time is up. Says whether one has come.
    pub fn wait(&self, timeout: Option<Duration>) -> bool {
        let mut both =
            [PollFd::new(&*self.socket, PollFlags::IN), PollFd::new(&self.bell, PollFlags::IN)];
        let _ = poll(&mut both, timeout.and_then(|timeout| timeout.try_into().ok()).as_ref());
        let [has_mail, was_rung] = both.map(|fd| !fd.revents().is_empty());
        if was_rung {
            let _ = rustix::io::read(&self.bell, &mut [0; 8]);
        }
        has_mail
    }

    pub fn ring(&self) {
        let _ = rustix::io::write(&self.bell, &1_u64.to_ne_bytes());
    }

    /// Adds what has come to `arrived`, without waiting. Says whether that was all.
    pub fn collect(&self, arrived: &mut Vec<Bytes>) -> bool {
        self.socket.receive(&mut self.reader.lock(), arrived, DATAGRAMS_PER_TURN)
    }
}

impl Listeners {
    pub(super) fn new() -> Listeners {
        Listeners { driver: true, expected_by: Some(Time::ZERO) }
    }

    /// Makes the calling thread the listener, unless there is one.
    pub fn volunteer(&mut self) -> bool {
        self.expected_by.take().is_some()
    }

    /// The listener is awake.
    pub fn leave(&mut self, now: Time) {
        self.expected_by = Some(now + ABSENCE);
    }

    pub(super) fn has_thread(&self) -> bool {
        self.expected_by.is_none()
    }

    /// The driver has read datagrams. Says whether it can leave the next ones to a thread.
    pub(super) fn relieve_driver(&mut self, has_brisk_thread: bool, now: Time) -> bool {
        self.driver = !self.is_attended(has_brisk_thread, now);
        !self.driver
    }

    /// Says whether the driver must be told to listen again.
    pub(super) fn recall_driver(&mut self, has_brisk_thread: bool, now: Time) -> bool {
        let is_recalled = !self.driver && !self.is_attended(has_brisk_thread, now);
        self.driver |= is_recalled;
        is_recalled
    }

    fn is_attended(&self, has_brisk_thread: bool, now: Time) -> bool {
        self.expected_by.is_none_or(|time| has_brisk_thread && now < time)
    }
}

#[test]
fn the_driver_listens_unless_a_thread_does_or_is_about_to() {
    let (mut listeners, now) = (Listeners::new(), Time::from_secs(1));
    assert!(!listeners.relieve_driver(true, now));
    assert!(listeners.volunteer() && !listeners.volunteer());
    assert!(listeners.relieve_driver(false, now));

    listeners.leave(now);
    assert!(!listeners.recall_driver(true, now));
    assert!(listeners.recall_driver(true, now + ABSENCE), "its tasks go on and on");
    assert!(!listeners.recall_driver(true, now + ABSENCE), "once is enough");

    assert!(listeners.relieve_driver(true, now));
    assert!(listeners.recall_driver(false, now), "its task waits for something");
}
