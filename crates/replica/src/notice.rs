//! When a replica that is asked to end does so.
//!
//! SIGTERM and an operator's order both give it notice. After the order it stays until its seat is handed
//! over. A signal may only mean a restart, so then it stays only while a hand-over is under way.

use std::time::Duration;

use allback_net::Security;
use allback_protocol::status::Leaving;
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::time::Instant;

use crate::stop::Order;
use crate::{Ending, Error, Options, turns};

/// A bank that has had no leader for this long is not just holding an election.
const ELECTION: Duration = Duration::from_secs(3);

/// Has the replica at `address` hand over its lead and its seat, and then exit. Repeating it is harmless.
pub fn give_notice(address: &str, security: &Security) -> Result<(), Error> {
    turns::runtime()?.block_on(Order::Leave.give(address, security))?;
    Ok(())
}

pub(crate) struct Notice {
    terminate: Signal,
    timeout: Duration,
    waits_for_spare: bool,
    signalled_at: Option<Instant>,
    is_ordered: bool,
    /// What consensus has last said, and when.
    progress: Option<(Leaving, Instant)>,
}

impl Notice {
    pub fn listen(options: &Options) -> Result<Notice, Error> {
        Ok(Notice {
            terminate: signal(SignalKind::terminate()).map_err(Error::System)?,
            timeout: options.drain_timeout,
            waits_for_spare: options.wait_for_spare,
            signalled_at: None,
            is_ordered: false,
            progress: None,
        })
    }

    pub fn is_given(&self) -> bool {
        self.is_ordered || self.signalled_at.is_some()
    }

    pub fn handle_order(&mut self) {
        self.is_ordered = true;
    }

    pub fn handle_progress(&mut self, leaving: Leaving) {
        match leaving {
            Leaving::HandingOver => tracing::info!("this replica has notice, and hands over"),
            Leaving::NoSpare if self.waits_for_spare || self.signalled_at.is_none() => {
                tracing::warn!(
                    "this replica has notice, and waits for a spare that may take its seat"
                );
            }
            _ => {}
        }
        self.progress = Some((leaving, Instant::now()));
    }

    /// Returns once there has been a SIGTERM. Cancel-safe.
    pub async fn signalled(&mut self) {
        if self.signalled_at.is_none() {
            self.terminate.recv().await;
            self.signalled_at = Some(Instant::now());
        }
    }

    /// Gives nothing at the first SIGTERM, and the ending once it is time for that. Cancel-safe.
    pub async fn next(&mut self) -> Result<Option<Ending>, Error> {
        if let Some((Leaving::Released, _)) = self.progress {
            return self.end("it is released").map(Some);
        }
        let Some(signalled_at) = self.signalled_at else {
            self.signalled().await;
            return Ok(None);
        };
        let (leaving, since) = self.progress.unwrap_or((Leaving::NoLeader, signalled_at));
        let (patience, why) = match leaving {
            Leaving::NoSpare => (Duration::ZERO, "no spare answers that may take it"),
            Leaving::NoLeader => (ELECTION, "no leader answers"),
            _ => (Duration::MAX, "the time has run out"),
        };
        let mut left = self.timeout.saturating_sub(signalled_at.elapsed());
        if !self.waits_for_spare {
            left = left.min(patience.saturating_sub(since.elapsed()));
        }
        // A timer never fires at once, and a busy server would drop each before it has.
        if !left.is_zero() {
            _ = tokio::time::timeout(left, self.terminate.recv()).await;
        }
        self.end(why).map(Some)
    }

    /// How a replica that was asked to end does so now. Whoever waits for the exit takes a success to mean
    /// that the disk can go, so only the leader's release gives one.
    pub fn end(&self, why: &str) -> Result<Ending, Error> {
        if let Some((Leaving::Released, _)) = self.progress {
            tracing::info!("this replica has no seat any more, and its folder is not needed");
            return Ok(self.signalled_at.map_or(Ending::Drained, |_| Ending::Released));
        }
        tracing::warn!(
            "this replica ends without handing over a seat, since {why}: keep its folder"
        );
        match self.signalled_at {
            Some(at) if self.waits_for_spare || at.elapsed() >= self.timeout => {
                Err(Error::NotHandedOver)
            }
            _ => Ok(Ending::FolderNeeded),
        }
    }
}
