//! Who runs each of a client's errands.

use std::sync::{Arc, Once};
use std::time::Duration;

use allback_net::Connection;
use allback_place::{OBJECT_BYTES, Object, Rights, Storage};
use allback_protocol::codec::encode;
use allback_protocol::tables::{Disk, DiskId};
use allback_protocol::{BankId, TableId};
use bytes::Bytes;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::time::{Instant, timeout};

use super::run::run;
use super::{Done, Errand, MoveError, Order, TABLE_PATIENCE, Turns};
use crate::StoreError;
use crate::node::StoreState;
use crate::peers::Exchange;
use crate::wire::{Failure, Reply, Request, SERVER_SILENCE, Wish, recv_reply};

/// How many errands a client has under way, or waiting for a worker. Each takes a connection.
pub(super) const UNDER_WAY: usize = 256;
/// A worker that has failed gets no errand for this long, so that they do not all wait for it in turn.
const REST: Duration = Duration::from_secs(20);
/// A worker gives up by itself on a place that is silent. This much more for each object bounds all else that it does.
pub(super) const OBJECT_PATIENCE: Duration = Duration::from_secs(60);

/// How long the client itself has to read the tables of an object. Those under way take a fifth of this at 2 MB/s.
const READ_PATIENCE: Duration = Duration::from_secs(300);

/// The workers that help with one move.
pub(super) struct Crew {
    node: Arc<StoreState>,
    storage: Storage,
    members: Mutex<FxHashMap<DiskId, Arc<Member>>>,
    warning: Once,
}

#[derive(Default)]
struct Member {
    turns: Turns,
    failed_at: Mutex<Option<Instant>>,
}

impl Crew {
    pub fn new(node: Arc<StoreState>, storage: Storage) -> Crew {
        Crew { node, storage, members: Mutex::default(), warning: Once::new() }
    }

    /// Gives an errand to each of `disks` in turn until `pick` takes what came of it, or else runs it here.
    pub async fn run<T>(
        &self,
        errand: Errand,
        disks: &[Disk],
        pick: impl Fn(Done) -> Option<T>,
    ) -> Result<T, MoveError> {
        for disk in disks {
            if let Some(picked) = self.send(&errand, disk).await?.and_then(&pick) {
                return Ok(picked);
            }
        }
        let _turn = self.node.errands.0.acquire().await;
        let (node, storage) = (self.node.clone(), self.storage.clone());
        let here = async move {
            let (began, is_export) = (Instant::now(), !matches!(errand, Errand::Load(..)));
            loop {
                match run(&node, &storage, &errand, READ_PATIENCE).await {
                    Err(MoveError::Table(StoreError::Stalled { .. }))
                        if is_export && began.elapsed() > TABLE_PATIENCE =>
                    {
                        return Err(MoveError::OutOfReach);
                    }
                    Err(MoveError::Table(stalled @ StoreError::Stalled { .. })) => {
                        tracing::warn!("{stalled}; waiting")
                    }
                    outcome => return outcome,
                }
            }
        };
        let done = self.node.movers.run(OBJECT_BYTES as u64, here).await?;
        if !disks.is_empty() {
            self.warning.call_once(|| {
                tracing::warn!(
                    "tables go through this machine, which is slower, since workers could not use {}: their logs \
                     say why",
                    self.storage
                )
            });
        }
        Ok(pick(done).expect("an errand ends in its own kind of outcome"))
    }

    async fn send(&self, errand: &Errand, disk: &Disk) -> Result<Option<Done>, MoveError> {
        let member = self.members.lock().entry(disk.id).or_default().clone();
        let _turn = member.turns.0.acquire().await;
        if member.failed_at.lock().is_some_and(|at| at.elapsed() < REST) {
            return Ok(None);
        }
        let done = match errand {
            Errand::Write(edition, spans) if self.storage.needs_names() => {
                match self.call(&Errand::Name(*edition, spans.clone()), None, disk).await? {
                    Some(Done::Named(object)) => self.call(errand, Some(&object), disk).await?,
                    _ => None,
                }
            }
            _ => self.call(errand, None, disk).await?,
        };
        if done.is_none() {
            *member.failed_at.lock() = Some(Instant::now());
        }
        Ok(done)
    }

    /// The errand may write the object that its worker has `named`.
    async fn call(
        &self,
        errand: &Errand,
        named: Option<&Object>,
        disk: &Disk,
    ) -> Result<Option<Done>, MoveError> {
        let rights = match errand {
            &Errand::Write(edition, _) | &Errand::Name(edition, _) => {
                Rights { claim: Some(edition), reads: &[], writes: named }
            }
            Errand::Check(edition, object, _) => Rights {
                claim: Some(*edition),
                reads: std::slice::from_ref(object),
                writes: Some(object),
            },
            Errand::Load(_, objects) => Rights { reads: objects, ..Rights::default() },
        };
        let objects = rights.reads.len().max(1) as u32;
        let pass = self.storage.pass(rights, OBJECT_PATIENCE * objects).await?;
        let Some(pass) = pass else { return Ok(None) };
        let patience = (OBJECT_PATIENCE + self.storage.patience()) * objects;
        let order = Order { pass, errand: errand.clone() };
        // An errand names its own tables.
        let (to, table) = (self.node.name(disk.id), TableId::new(BankId::FIRST, 0));
        let request = encode(&Request { to, table, wish: Wish::Errand(order.into()) });
        let mut call = Call { request, done: None };
        _ = timeout(patience, self.node.peers.call(disk, &mut call)).await;
        Ok(call.done)
    }
}

struct Call {
    request: Bytes,
    done: Option<Done>,
}

impl Exchange for Call {
    async fn run(&mut self, on: &mut Connection) -> Result<(), Failure> {
        on.send(&self.request).await?;
        if let Reply::Errand(done) = recv_reply(on.split().0, SERVER_SILENCE).await? {
            self.done = done;
        }
        Ok(())
    }
}
