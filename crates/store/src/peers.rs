//! Calling other workers.

use std::collections::VecDeque;
use std::time::Duration;

use allback_net::{Connection, Security, Service, connect};
use allback_protocol::tables::{Disk, DiskId};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::time::{Instant, timeout};

use crate::wire::{CLIENT_SILENCE, Failure, SERVER_SILENCE};

/// Connections to other workers, kept a while for reuse, and which workers have just failed.
pub(crate) struct Peers {
    security: Security,
    /// Oldest first.
    idle: Mutex<VecDeque<(Instant, Connection)>>,
    suspects: Mutex<FxHashMap<DiskId, Instant>>,
}

/// One request and its reply.
pub(crate) trait Exchange {
    /// Runs it. After a failure it may be run again, on another connection.
    fn run(&mut self, on: &mut Connection) -> impl Future<Output = Result<(), Failure>> + Send;
}

/// Notices that a transfer keeps failing. One that is merely slow never fails.
#[derive(Default)]
pub(crate) struct Stall {
    /// How far the transfer had come when it first failed there, and when that was.
    since: Option<(usize, Instant)>,
}

/// Longer than it takes to fence a dead worker, which is no reason to give up.
pub(crate) const STALLED_AFTER: Duration = Duration::from_secs(4);
const MAX_IDLE: usize = 96;
/// A little less than servers wait.
const IDLE_TIME: Duration = CLIENT_SILENCE.saturating_sub(Duration::from_secs(2));
/// By then a dead worker has been fenced, and homes no longer name it.
const SUSPICION: Duration = Duration::from_secs(4);

impl Stall {
    /// Notes a failure at this `progress`, and says whether it is time to give up.
    pub fn is_hopeless(&mut self, failure: &Failure, progress: usize) -> bool {
        self.since.take_if(|(reached, _)| *reached != progress);
        // Whoever refuses has been reached, and would refuse any other node too.
        !matches!(failure, Failure::Refused(_))
            && self.since.get_or_insert((progress, Instant::now())).1.elapsed() >= STALLED_AFTER
    }
}

impl Peers {
    pub fn new(security: Security) -> Peers {
        Peers { security, idle: Mutex::default(), suspects: Mutex::default() }
    }

    pub async fn call(&self, disk: &Disk, exchange: &mut impl Exchange) -> Result<(), Failure> {
        let outcome = self.attempt(disk, exchange).await;
        match outcome {
            Ok(()) => drop(self.suspects.lock().remove(&disk.id)),
            Err(Failure::Refused(_) | Failure::Unreadable(_)) => {}
            Err(_) => {
                self.suspect(disk.id);
                self.idle.lock().retain(|(_, idle)| idle.peer() != disk.address);
            }
        }
        outcome
    }

    /// Has `disk` tried last for a while.
    pub fn suspect(&self, disk: DiskId) {
        self.suspects.lock().insert(disk, Instant::now());
    }

    /// The disks that are best tried last.
    pub fn suspects(&self) -> Vec<DiskId> {
        self.tidy();
        self.suspects.lock().keys().copied().collect()
    }

    /// Forgets what has grown old.
    pub fn tidy(&self) {
        let now = Instant::now();
        self.suspects.lock().retain(|_, since| now < *since + SUSPICION);
        self.idle.lock().retain(|(since, _)| now < *since + IDLE_TIME);
    }

    async fn attempt(&self, disk: &Disk, exchange: &mut impl Exchange) -> Result<(), Failure> {
        if let Some(connection) = self.take_idle(&disk.address) {
            match self.run(connection, exchange).await {
                // The peer may only have closed a connection that it thought idle.
                Err(Failure::Net(_)) => {}
                outcome => return outcome,
            }
        }
        // A suspect is tried when nobody else is left, and may only be far away or overloaded.
        let is_suspect = self.suspects.lock().contains_key(&disk.id);
        let patience = if is_suspect { CLIENT_SILENCE } else { SERVER_SILENCE };
        let connecting = Box::pin(connect(&disk.address, Service::Tables, &self.security));
        self.run(timeout(patience, connecting).await??, exchange).await
    }

    async fn run(&self, mut on: Connection, exchange: &mut impl Exchange) -> Result<(), Failure> {
        exchange.run(&mut on).await?;
        let mut idle = self.idle.lock();
        if idle.len() == MAX_IDLE {
            idle.pop_front();
        }
        idle.push_back((Instant::now(), on));
        Ok(())
    }

    fn take_idle(&self, address: &str) -> Option<Connection> {
        let mut idle = self.idle.lock();
        let newest = idle.iter().rposition(|(_, connection)| connection.peer() == address)?;
        idle.remove(newest).map(|(_, connection)| connection)
    }
}
