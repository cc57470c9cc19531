//! Where a bank's workers and clients wait for their handshakes.
//!
//! A handshake takes half a millisecond of a core, and thousands call at once after an outage. If all were begun
//! together, all would end together, after their callers had given up. So they take turns, on a thread of their own.

use std::io;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio::task::{JoinSet, yield_now};

use crate::handshake::{self, Greeting};
use crate::listener::{MAX_HANDSHAKES, Reception, Warnings};
use crate::{Connection, NetError, Service};

/// Whoever has waited this long could hardly finish before it gives up, and is dropped at no cost.
const LONGEST_WAIT: Duration = handshake::TIMEOUT.saturating_sub(Duration::from_millis(1500));
/// Each takes a descriptor, and little else.
const MAX_WAITING: usize = 8192;
/// With more than so many waiting, a caller's silence may be the fault of this side.
const CROWD: usize = 16;

/// The callers that a [`Listener`](crate::Listener) has left for another thread.
pub struct Lobby {
    waiting: mpsc::Receiver<Caller>,
    crowd: Crowd,
    reception: Reception,
    handshakes: JoinSet<Result<(Service, Connection), NetError>>,
    warnings: Warnings,
}

/// Tells any thread how full a [`Lobby`] is.
#[derive(Clone, Default)]
pub struct Crowd(Arc<AtomicUsize>);

/// The listener's end.
#[derive(Clone)]
pub(crate) struct Entrance {
    waiting: mpsc::Sender<Caller>,
    crowd: Crowd,
}

struct Caller {
    stream: std::net::TcpStream,
    peer: String,
    greeting: Greeting,
    came_at: Instant,
}

impl Lobby {
    pub(crate) fn new(reception: Reception) -> (Entrance, Lobby) {
        let ((entrance, waiting), crowd) = (mpsc::channel(MAX_WAITING), Crowd::default());
        let (handshakes, warnings) = Default::default();
        let entrance = Entrance { waiting: entrance, crowd: crowd.clone() };
        (entrance, Lobby { waiting, crowd, reception, handshakes, warnings })
    }

    /// How full it is.
    pub fn crowd(&self) -> Crowd {
        self.crowd.clone()
    }

    /// Waits for the next caller to finish its handshake. Gives nothing once the listener has gone. Cancel-safe.
    pub async fn accept(&mut self) -> Option<Connection> {
        loop {
            tokio::select! {
                biased;
                Some(Ok(outcome)) = self.handshakes.join_next() => match outcome {
                    Ok((_, connection)) => return Some(connection),
                    Err(error) => self.warnings.handle_failure(error),
                },
                caller = self.waiting.recv(), if self.handshakes.len() < MAX_HANDSHAKES => {
                    self.begin(caller?);
                    // Those that have begun go first.
                    yield_now().await;
                }
            }
        }
    }

    fn begin(&mut self, Caller { stream, peer, greeting, came_at }: Caller) {
        self.crowd.0.fetch_sub(1, Relaxed);
        if came_at.elapsed() < LONGEST_WAIT && !has_hung_up(&stream) {
            let reception = self.reception.clone();
            self.handshakes.spawn(async move {
                reception.finish(TcpStream::from_std(stream)?, &peer, greeting).await
            });
        }
    }
}

impl Crowd {
    /// Whether callers are kept waiting just now.
    pub fn is_large(&self) -> bool {
        self.0.load(Relaxed) > CROWD
    }
}

impl Entrance {
    pub fn enter(&self, stream: TcpStream, peer: String, greeting: Greeting) -> io::Result<()> {
        let stream = stream.into_std()?;
        let place = self.waiting.try_reserve().map_err(|_| io::Error::other("too many callers"))?;
        self.crowd.0.fetch_add(1, Relaxed);
        place.send(Caller { stream, peer, greeting, came_at: Instant::now() });
        Ok(())
    }
}

/// Whether the caller has closed its end. A read would find that only behind its half of the handshake.
fn has_hung_up(stream: &std::net::TcpStream) -> bool {
    let mut poll = libc::pollfd { fd: stream.as_raw_fd(), events: libc::POLLRDHUP, revents: 0 };
    // SAFETY: the kernel reads and writes one entry, which outlives the call.
    unsafe { libc::poll(&mut poll, 1, 0) > 0 }
}
