//! How a worker's process ends once a signal or an operator has asked it to.
//!
//! The notice belongs to the process. A worker that is fenced meanwhile, or has yet to join, joins in
//! order to have its copies replaced.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use allback_store::Store;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::signals::Signals;
use crate::node::{Identity, Node};
use crate::{Error, WorkerOptions};

/// A bank that does not hear the goodbye in this time will fence the worker instead.
const GOODBYE: Duration = Duration::from_secs(2);
/// If tasks take all the time, their homes still need a moment to release the last copies that came.
const LAST_WORD: Duration = Duration::from_secs(1);
const LOOK_INTERVAL: Duration = Duration::from_millis(100);
const REMIND_EVERY: Duration = Duration::from_secs(3);

pub(super) struct Notice {
    stage: watch::Receiver<Stage>,
    store: Store,
    /// Whether it was asked to end after its cluster was stopped. A machine that got its signal before
    /// may be about to lose its disk, of which the operator knows nothing.
    ends_with_cluster: AtomicBool,
}

#[derive(Clone, Copy, Default)]
struct Stage {
    is_given: bool,
    /// Whether a signal has come. An operator gives notice without one.
    is_signalled: bool,
    /// Whether the time for running tasks is up, and whether that for its copies is too.
    is_late: bool,
    is_over: bool,
    /// How the process is to exit if all goes well, in place of returning.
    exit_code: Option<u8>,
}

impl Notice {
    pub fn listen(mut signals: Signals, node: &Node, options: &WorkerOptions) -> Notice {
        let (sender, stage) = watch::channel(Stage::default());
        let WorkerOptions { drain_timeout, drained_exit_code, .. } = *options;
        let dismissal = node.dismissal.clone();
        tokio::spawn(async move {
            let exit_code = tokio::select! {
                () = signals.next() => None,
                () = dismissal.notified() => drained_exit_code,
            };
            let is_signalled = signals.has_any_come();
            sender.send_replace(Stage {
                is_given: true,
                is_signalled,
                exit_code,
                ..Stage::default()
            });
            let second_signal = async {
                if !is_signalled {
                    signals.next().await;
                    sender.send_modify(|stage| stage.is_signalled = true);
                }
                signals.second().await;
            };
            _ = timeout(drain_timeout, second_signal).await;
            // Without a signal, nothing is about to end the machine. To give up would only put its tables out of
            // reach, and have a service manager start a worker that takes tasks again.
            if !signals.has_any_come() {
                sender.send_modify(|stage| stage.is_late = true);
                signals.next().await;
            }
            sender.send_modify(|stage| stage.is_over = true);
        });
        Notice { stage, store: node.store.clone(), ends_with_cluster: false.into() }
    }

    pub fn is_given(&self) -> bool {
        self.stage.borrow().is_given
    }

    /// For a worker without an identity: returns once it has notice, and no reason or no time to join.
    pub async fn runs_out(&self) -> Result<(), Error> {
        self.until(|stage| stage.is_given).await;
        let copies = self.store.close_disk().len();
        if copies > 0 {
            tracing::warn!(
                "joining to have {copies} copies replaced; another signal gives that up"
            );
            self.until(|stage| stage.is_over).await;
        }
        self.conclude(copies)
    }

    /// Has the identity leave once there is notice. Returns only if its bank does not hear that.
    pub async fn serve(&self, identity: &Arc<Identity>) {
        self.until(|stage| stage.is_given).await;
        identity.is_signalled.store(true, Relaxed);
        if is_cluster_stopped(identity) {
            return self.end_with_cluster();
        }
        tracing::info!("draining");
        let copies = self.store.copies();
        identity.with(|state, _| {
            state.worker.departure().await_orphans();
            state.worker.departure().give_notice(copies);
        });
        identity.stir();
        let has_nothing_to_stay_for = async {
            out_of_touch(identity).await;
            // Its bank may be back in time, so it stays for as long as any copy is awaited.
            while awaited(identity) > 0 || identity.close_disk() > 0 {
                sleep(LOOK_INTERVAL).await;
                out_of_touch(identity).await;
            }
        };
        // Tasks that outlast their time end with their identity. The next has none, and stays for the copies.
        let may_have_tasks = !self.stage.borrow().is_late;
        let awaits_signal = !self.stage.borrow().is_signalled;
        let is_stopped_at_signal = async {
            self.until(|stage| stage.is_signalled).await;
            is_cluster_stopped(identity)
        };
        tokio::select! {
            true = is_stopped_at_signal, if awaits_signal => return self.end_with_cluster(),
            () = self.until(|stage| stage.is_over) => {}
            () = self.until(|stage| stage.is_late), if may_have_tasks => {}
            () = has_nothing_to_stay_for => return,
            () = remind(identity) => {}
        }
        if identity.close_disk() > 0 {
            sleep(LAST_WORD).await;
        }
        say_goodbye(identity).await;
    }

    /// How the process is to end now that `identity` has, unless it is to join anew.
    pub fn outcome(&self, identity: &Arc<Identity>) -> Option<Result<(), Error>> {
        let copies = self.is_given().then(|| identity.close_disk())?;
        let is_hopeless = self.stage.borrow().is_over || self.ends_with_cluster.load(Relaxed);
        (copies == 0 || is_hopeless).then(|| self.conclude(copies))
    }

    fn end_with_cluster(&self) {
        tracing::info!("the cluster is stopped, and needs its data folders to go on");
        self.ends_with_cluster.store(true, Relaxed);
    }

    fn conclude(&self, copies_left: usize) -> Result<(), Error> {
        match (copies_left, self.stage.borrow().exit_code) {
            (0, None) => Ok(()),
            (0, Some(code)) => std::process::exit(code.into()),
            _ => Err(Error::NotHandedOver(copies_left)),
        }
    }

    async fn until(&self, is_reached: fn(&Stage) -> bool) {
        _ = self.stage.clone().wait_for(is_reached).await;
    }
}

/// Has an identity whose disk stays leave once its running tasks have ended, or its `patience` has.
/// Returns only if the bank does not hear that.
pub(super) async fn drain(identity: &Arc<Identity>, patience: Duration) {
    tracing::info!("draining");
    identity.with(|state, _| state.worker.departure().drain());
    identity.stir();
    if timeout(patience, out_of_touch(identity)).await.is_err() {
        say_goodbye(identity).await;
    }
}

async fn say_goodbye(identity: &Arc<Identity>) {
    identity.with(|state, _| state.worker.departure().leave());
    _ = timeout(GOODBYE, out_of_touch(identity)).await;
}

async fn out_of_touch(identity: &Arc<Identity>) {
    while identity.with(|state, now| state.worker.has_lease(now)) {
        sleep(LOOK_INTERVAL).await;
    }
}

fn is_cluster_stopped(identity: &Arc<Identity>) -> bool {
    identity.with(|state, _| state.worker.departure().is_cluster_stopped())
}

fn awaited(identity: &Arc<Identity>) -> usize {
    identity.with(|state, _| state.worker.departure().copies_awaited())
}

/// Says why the worker is still there, for as long as it gets no further.
async fn remind(identity: &Arc<Identity>) {
    loop {
        let copies = awaited(identity);
        sleep(REMIND_EVERY).await;
        if copies > 0 && awaited(identity) == copies {
            tracing::warn!(
                "staying until {copies} copies of tables are replaced, which takes their banks and room on \
                 workers that stay, in two failure domains; another signal gives that up"
            );
        }
    }
}
