//! What a replica does from its barrier until it exits, or goes on.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use allback_consensus::Barrier;
use allback_server::Server;
use tokio::sync::oneshot;

use super::{Order, Report, Stage};
use crate::folder::save_portable;
use crate::{Ending, Error, Replication};

/// After so long without an order, the stop counts as given up.
pub(crate) const HOLD: Duration = Duration::from_secs(3);

/// Saves the state, and waits for the order to exit. Gives nothing if the replica is to go on instead.
///
/// Consensus runs meanwhile, since the other replicas may need this one to reach the barrier.
pub(crate) async fn wait(
    server: Server,
    barrier: Barrier,
    dir: PathBuf,
    mut report: Report,
    mut held_until: Instant,
    replication: &mut Replication,
) -> Result<Option<Ending>, Error> {
    tracing::info!("the bank is being stopped, and this replica saves its state");
    let (bank, (done, mut saved)) = (report.bank, oneshot::channel());
    let save = move || {
        _ = done.send(save_portable(&dir, bank, barrier.clone(), server.bank()).map(|()| barrier));
    };
    std::thread::Builder::new().name("save".into()).spawn(save).map_err(Error::System)?;
    loop {
        let is_saved = matches!(report.stage, Stage::Saved(_));
        tokio::select! {
            barrier = &mut saved, if !is_saved => {
                report.stage = Stage::Saved(barrier.map_err(|_| Error::Panicked)??);
            }
            Some(call) = replication.calls.recv() => {
                let order = call.order;
                call.answer(&report).await;
                match order {
                    Order::Report | Order::Leave | Order::Guide => {}
                    Order::Exit => return Ok(Some(Ending::Stopped)),
                    Order::ExitIfSaved if is_saved => return Ok(Some(Ending::Stopped)),
                    Order::Save | Order::ExitIfSaved => held_until = Instant::now() + HOLD,
                }
            }
            () = tokio::time::sleep_until(held_until.into()), if is_saved => {
                tracing::warn!("the stop was not completed, so this replica goes on");
                return Ok(None);
            }
            Some(caller) = replication.callers.recv() => drop(caller),
            failure = replication.outputs.next() => drop(failure?),
        }
    }
}
