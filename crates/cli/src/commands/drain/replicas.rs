//! The part of a drain that moves banks' seats.

use std::collections::BTreeMap;
use std::time::Instant;

use allback::ClientOptions;
use allback::status::{BankStatus, ClusterStatus, Leaving, ReplicaStatus};
use anyhow::{Result, bail, ensure};

use super::{Obstacle, RESTART};
use crate::local::security_for_orders;

/// The replicas that are to leave.
pub struct Replicas<'a> {
    hosts: &'a [String],
    options: &'a ClientOptions,
    /// The address of each that was ever found, and since when it has been out of reach.
    found: BTreeMap<String, Option<Instant>>,
}

/// The replicas that these hosts or addresses name.
pub fn on<'a>(
    status: &'a ClusterStatus,
    hosts: &'a [String],
) -> impl Iterator<Item = &'a ReplicaStatus> {
    status.banks.iter().flat_map(|bank| &bank.replicas).filter(|it| is_named(it, hosts))
}

fn is_named(replica: &ReplicaStatus, hosts: &[String]) -> bool {
    hosts.contains(&replica.address) || !replica.host.is_empty() && hosts.contains(&replica.host)
}

impl<'a> Replicas<'a> {
    pub fn new(hosts: &'a [String], options: &'a ClientOptions) -> Self {
        Replicas { hosts, options, found: BTreeMap::new() }
    }

    pub fn count(&self) -> usize {
        self.found.len()
    }

    /// Gives notice to those that lack it. Each is an obstacle until its leader knows of that or, with `wait`,
    /// has released it.
    pub fn drain(&mut self, status: &ClusterStatus, wait: bool) -> Result<Obstacle> {
        let (hosts, mut obstacle) = (self.hosts, None);
        for bank in &status.banks {
            for replica in bank.replicas.iter().filter(|it| is_named(it, hosts)) {
                obstacle = obstacle.or(self.drain_one(bank, replica, wait)?);
            }
        }
        let names_machines = hosts.iter().any(|it| !self.found.contains_key(it));
        let mut all = status.banks.iter().flat_map(|bank| &bank.replicas);
        let unplaced = all.find(|it| wait && names_machines && it.host.is_empty());
        Ok(obstacle.or(unplaced.map(|ReplicaStatus { address, .. }| {
            format!("the replica at {address} has never answered, and may be on any machine")
        })))
    }

    fn drain_one(
        &mut self,
        BankStatus { id, replicas, .. }: &BankStatus,
        ReplicaStatus { address, leaving, .. }: &ReplicaStatus,
        wait: bool,
    ) -> Result<Obstacle> {
        let silent_since = self.found.insert(address.clone(), None).flatten();
        let why = match leaving {
            Some(Leaving::NoSpare) => bail!(
                "bank {id} has no spare that may take the seat of {address}. That replica stays \
                 until one starts, in its failure domain or in one without a seat"
            ),
            Some(Leaving::HandingOver | Leaving::NoLeader) if wait => {
                "has not handed over its seat".to_owned()
            }
            Some(_) => return Ok(None),
            None => {
                match allback_replica::give_notice(address, &security_for_orders(self.options)?) {
                    Ok(()) => "has not told its leader of its notice".to_owned(),
                    Err(error) => {
                        let since = silent_since.unwrap_or_else(Instant::now);
                        self.found.insert(address.clone(), Some(since));
                        ensure!(
                            since.elapsed() < RESTART
                                || wait && replicas.iter().any(|it| !it.voter),
                            "the replica at {address} does not answer ({error}), and no spare has \
                         taken its seat in bank {id}: keep its data folder"
                        );
                        format!("does not answer ({error})")
                    }
                }
            }
        };
        Ok(Some(format!("the replica at {address} {why}")))
    }
}
