//! How a local cluster ends, so that a later release can go on with its folder.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

use allback::{BankId, ClientOptions};
use allback_net::Security;
use allback_protocol::credential::Role::{Operator, Replica};
use allback_replica::Stopped;
use anyhow::Result;

use super::layout::Layout;
use super::{Owner, Role, nodes};
use crate::interrupt::Interrupts;
use crate::output::note;

/// A broken cluster holds up the end of its command for about this long.
const PATIENCE: Duration = Duration::from_secs(3);

/// Stops the banks of any cluster, or `only` one.
pub fn stop_cluster(options: &ClientOptions, only: Option<BankId>) -> Result<Stopped> {
    let security = security_for_orders(options)?;
    Ok(allback_replica::stop(&options.join, only, security, options.connect_timeout)?)
}

/// Reads a credential from which replicas take orders.
pub fn security_for_orders(
    ClientOptions { join, credentials, .. }: &ClientOptions,
) -> Result<Security> {
    let credentials = credentials.clone().or_else(|| allback_net::find_credentials(join));
    Ok(Security::load(credentials.as_deref(), &[Operator, Replica])?)
}

impl Owner {
    /// Stops the banks if it can, and ends the processes. Another Ctrl-C ends them at once.
    pub fn stop(self, interrupts: &mut Interrupts) {
        let cluster = self.cluster();
        let stop = move || {
            let stop = |join, only| {
                // A replica's credential is there even if the operator's has been revoked.
                let credentials = cluster.credentials.as_ref().map(|all| all.join("replica"));
                let options = ClientOptions { join, credentials, connect_timeout: PATIENCE };
                stop_cluster(&options, only).map(drop)
            };
            if !cluster.processes.has_stopped() {
                return stop(cluster.join.clone(), None);
            }
            // The other replicas have yet to tell `allback stop` that they exit.
            let (began, replicas) = (Instant::now(), cluster.count(Role::Bank));
            while cluster.processes.pids().iter().take(replicas).any(Option::is_some)
                && began.elapsed() < PATIENCE
            {
                thread::sleep(Duration::from_millis(10));
            }
            // That stop may have been for only some of the banks.
            let mut running = BTreeMap::<_, Vec<_>>::new();
            for (node, pid) in cluster.nodes.iter().zip(cluster.processes.pids()) {
                if node.role == Role::Bank && pid.is_some() {
                    running.entry(BankId(node.bank as u16)).or_default().push(node.address.clone());
                }
            }
            running.retain(|_, replicas| 2 * replicas.len() > cluster.join.len());
            running.into_iter().try_for_each(|(bank, replicas)| stop(replicas, Some(bank)))
        };
        if let Err(error) = interrupts.race(stop) {
            note(format_args!(
                "{error:#}. Nothing is lost, but only this release can start it again."
            ));
        }
    }
}

/// Fails if the cluster in `dir` needs another release, before anything there is changed.
pub(super) fn check_release(dir: &Path) -> Result<()> {
    let folders = replica_folders(dir)?.into_iter().map(|(dir, bank)| (dir, Some(bank)));
    allback_replica::check_banks(&Vec::from_iter(folders))?;
    Ok(())
}

/// The folder and the bank of each replica, if `dir` has a local cluster.
pub fn replica_folders(dir: &Path) -> Result<BTreeMap<PathBuf, BankId>> {
    let nodes = nodes::of(&Layout::read(dir)?, dir).into_iter();
    Ok(nodes
        .filter(|it| it.role == Role::Bank)
        .map(|it| (it.dir, BankId(it.bank as u16)))
        .collect())
}
