//! Snapshots and explanations, which read all of the state. A large state is read in a [child](fork).

use std::io::{self, Write};
use std::time::Duration;

use allback_consensus::Ticket;
use allback_protocol::codec;
use allback_protocol::link::Time;
use allback_server::{Inquiry, Server};
use bytes::Bytes;
use tokio::task::JoinSet;

use crate::Request;
use crate::fork::{fork, prefer_huge_pages};

/// A state up to this size is encoded in a few milliseconds, which is less than a fork costs in
/// page faults afterwards.
const SMALL_BYTES: usize = 4 << 20;
/// After a snapshot has failed, as it does when memory is short, the next waits this long.
const RETRY: Duration = Duration::from_secs(1);
/// After so many in a row, the next is taken without a child.
const MAX_FAILURES: u32 = 3;
/// A state this large gets huge pages. Smaller ones fork quickly anyway, and would only waste memory.
const LARGE_BYTES: usize = 128 << 20;
const ADVISE_EVERY: Duration = Duration::from_millis(100);

/// The children at work: at most one for a snapshot, and one for an explanation.
#[derive(Default)]
pub(crate) struct Surveys {
    children: JoinSet<Survey>,
    is_explaining: bool,
    failed_snapshots: u32,
    advise_at: Time,
}

/// What a child was for, and what it wrote.
pub(crate) enum Survey {
    Snapshot(Ticket, Option<Bytes>),
    Explanation(Inquiry, Option<Bytes>),
}

impl Surveys {
    /// Takes a snapshot of the state as it is now. Gives it, unless that is left to a child.
    pub fn snapshot(&mut self, server: &Server, ticket: Ticket) -> Option<Request> {
        let (ticket, mut small) = (ticket.with_blobs(server.blobs()), Small(Vec::new()));
        if server.write_snapshot(&mut small).is_ok() {
            return Some(Request::Snapshot(ticket, small.0.into()));
        }
        self.large_snapshot(server, ticket)
    }

    fn large_snapshot(&mut self, server: &Server, ticket: Ticket) -> Option<Request> {
        let child = if self.failed_snapshots < MAX_FAILURES {
            fork(|sink| server.write_snapshot(sink))
        } else {
            self.failed_snapshots = 0;
            Err(io::Error::other("its children keep failing"))
        };
        let child = match child {
            Ok(child) => child,
            Err(error) => {
                // Without snapshots the log would fill the disk, which is worse than a stall.
                tracing::warn!("cannot fork, so this replica pauses for its snapshot: {error}");
                return Some(Request::Snapshot(ticket, server.snapshot().into()));
            }
        };
        self.children.spawn(async move {
            let written = written("a snapshot", child.await);
            if written.is_none() {
                tokio::time::sleep(RETRY).await;
            }
            Survey::Snapshot(ticket, written)
        });
        None
    }

    /// Keeps the next fork short as the state grows.
    pub fn prepare(&mut self, server: &Server, now: Time) {
        if now >= self.advise_at {
            self.advise_at = now + ADVISE_EVERY;
            if server.bank().bytes() > LARGE_BYTES {
                prefer_huge_pages();
            }
        }
    }

    /// Starts on the next explanation that the server has put aside.
    pub fn explain(&mut self, server: &mut Server) {
        if !self.is_explaining
            && let Some(inquiry) = server.poll_inquiry()
        {
            self.is_explaining = true;
            let child = fork(|sink| sink.write_all(&codec::encode(&server.explain(&inquiry))));
            self.children.spawn(async move {
                let outcome = match child {
                    Ok(child) => child.await,
                    Err(error) => Ok(Err(error)),
                };
                Survey::Explanation(inquiry, written("an explanation", outcome))
            });
        }
    }

    /// Waits for a child, if any is at work. Cancel-safe.
    pub async fn next(&mut self) -> Option<Survey> {
        Some(self.children.join_next().await?.expect("waiting for a child does not panic"))
    }

    /// Passes on what a child found. A snapshot is for consensus.
    pub fn finish(&mut self, survey: Survey, server: &mut Server) -> Option<Request> {
        match survey {
            Survey::Snapshot(ticket, Some(state)) => {
                self.failed_snapshots = 0;
                Some(Request::Snapshot(ticket, state))
            }
            Survey::Snapshot(ticket, None) => {
                self.failed_snapshots += 1;
                Some(Request::NoSnapshot(ticket))
            }
            Survey::Explanation(inquiry, written) => {
                self.is_explaining = false;
                server.answer(inquiry, written.and_then(|bytes| codec::decode(&bytes).ok()));
                None
            }
        }
    }
}

fn written(
    what: &str,
    outcome: Result<io::Result<Bytes>, tokio::task::JoinError>,
) -> Option<Bytes> {
    let outcome = outcome.unwrap_or_else(|error| Err(error.into()));
    outcome.inspect_err(|error| tracing::warn!("{what} failed: {error}")).ok()
}

/// Takes no more than [`SMALL_BYTES`].
struct Small(Vec<u8>);

impl Write for Small {
    #[inline]
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_all(bytes).map(|()| bytes.len())
    }

    #[inline]
    fn write_all(&mut self, bytes: &[u8]) -> io::Result<()> {
        if self.0.len() + bytes.len() > SMALL_BYTES {
            return Err(io::ErrorKind::FileTooLarge.into());
        }
        self.0.write_all(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use allback_consensus::{Config, Consensus, Output, Saved};
    use allback_server::ServerConfig;

    use super::*;

    #[tokio::test]
    async fn a_snapshot_is_taken_in_the_end_though_every_child_fails() {
        let (bank, seed) = (allback_protocol::BankId::FIRST, 0);
        let (address, domain, peers, token, settings) = Default::default();
        let config = Config {
            bank,
            logic: 0,
            address,
            domain,
            host: String::new(),
            peers,
            seed,
            token,
            settings,
        };
        let mut consensus = Consensus::new(config, Saved::default(), Time::ZERO);
        consensus.hasten_snapshot();
        let Some(Output::Snapshot(ticket)) = consensus.poll_output() else { panic!("none is due") };
        let (first_bank, settings) = Default::default();
        let mut server = Server::new(ServerConfig { bank, first_bank, seed, settings });
        let mut surveys = Surveys::default();
        for _ in 0..MAX_FAILURES {
            surveys.finish(Survey::Snapshot(ticket.clone(), None), &mut server);
        }
        assert!(matches!(surveys.large_snapshot(&server, ticket), Some(Request::Snapshot(..))));
    }
}
