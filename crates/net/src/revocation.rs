//! The credentials that a node knows to be revoked, and streams that break once theirs is.

use std::collections::BTreeSet;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll};

use allback_protocol::credential::Credential;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::watch;

/// Shared by all of a node's connections. It only grows.
pub(crate) type Revoked = watch::Sender<BTreeSet<Credential>>;

/// A stream that carries not one more byte either way once its peer's credential is revoked.
pub(crate) struct Revocable<S> {
    stream: S,
    peer: Credential,
    revoked: watch::Receiver<BTreeSet<Credential>>,
}

impl<S: Unpin> Revocable<S> {
    pub fn new(stream: S, peer: Credential, revoked: &Revoked) -> Self {
        let mut revoked = revoked.subscribe();
        revoked.mark_changed();
        Revocable { stream, peer, revoked }
    }

    /// Unless the list has changed, this costs one atomic load.
    fn stream(&mut self) -> io::Result<Pin<&mut S>> {
        if self.revoked.has_changed().unwrap_or(true)
            && self.revoked.borrow_and_update().contains(&self.peer)
        {
            self.revoked.mark_changed();
            let why = format!("its {} is revoked", self.peer);
            return Err(io::Error::new(io::ErrorKind::PermissionDenied, why));
        }
        Ok(Pin::new(&mut self.stream))
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Revocable<S> {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context, to: &mut ReadBuf) -> Poll<io::Result<()>> {
        self.get_mut().stream()?.poll_read(cx, to)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Revocable<S> {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.get_mut().stream()?.poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        self.get_mut().stream()?.poll_write_vectored(cx, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.get_mut().stream).poll_flush(cx)
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.get_mut().stream).poll_shutdown(cx)
    }
}
