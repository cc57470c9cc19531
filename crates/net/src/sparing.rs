//! A socket that leaves its kernel no more to send than the link carries in a moment.
//!
//! A bank takes any bytes that arrive for a sign of life. By default the kernel would go on sending
//! megabytes for a caller that has been paused, and on a slow link renew its lease for many seconds. Nor
//! can an urgent frame overtake what the kernel has. No fixed amount suits both a slow link and a fast one.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

const PERIOD: Duration = Duration::from_millis(100);
const MIN_BYTES: usize = 2 << 10;
/// This does not limit what is on its way, so a fast link is still filled.
const MAX_BYTES: usize = 64 << 10;

pub(crate) struct Sparing {
    stream: TcpStream,
    /// How much may be left unsent, as the kernel was last told.
    room: usize,
    /// How much it has taken in this period, and in the one before.
    taken: [usize; 2],
    period_began: Instant,
}

impl Sparing {
    pub fn new(stream: TcpStream) -> Sparing {
        Sparing { stream, room: 0, taken: [0; 2], period_began: Instant::now() }
    }

    fn review(&mut self) {
        let (now, [last, _]) = (Instant::now(), self.taken);
        if now >= self.period_began + PERIOD {
            self.taken = [0, if now < self.period_began + 2 * PERIOD { last } else { 0 }];
            self.period_began = now;
        }
        // Powers of two, so that it seldom changes.
        let room = 1 << ((self.taken[0] + self.taken[1]) / 4).clamp(MIN_BYTES, MAX_BYTES).ilog2();
        if std::mem::replace(&mut self.room, room) != room {
            let _ = SockRef::from(&self.stream).set_tcp_notsent_lowat(room as u32);
        }
    }
}

impl AsyncWrite for Sparing {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        parts: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        self.review();
        let (room, stream) = (self.room, Pin::new(&mut self.stream));
        let taken = ready!(match parts.iter().find(|it| room < MAX_BYTES && !it.is_empty()) {
            // The kernel heeds its limit only between segments, which may have 64 KiB each. So each
            // write must be small, and be marked so that the next is not added to it.
            Some(first) => poll_write_apart(&stream, cx, &first[..first.len().min(room)]),
            None => stream.poll_write_vectored(cx, parts),
        })?;
        self.taken[0] += taken;
        Poll::Ready(Ok(taken))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}

fn poll_write_apart(stream: &TcpStream, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
    loop {
        ready!(stream.poll_write_ready(cx))?;
        let send =
            || SockRef::from(stream).send_with_flags(bytes, libc::MSG_EOR | libc::MSG_NOSIGNAL);
        match stream.try_io(tokio::io::Interest::WRITABLE, send) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
            outcome => return Poll::Ready(outcome),
        }
    }
}

impl AsyncRead for Sparing {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        into: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(cx, into)
    }
}
