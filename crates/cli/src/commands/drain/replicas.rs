//! The part of a drain that moves banks' seats.

use allback::status::{ClusterStatus, Leaving};
use allback::{BankId, Client, ClientOptions};
use anyhow::{Result, bail};

use crate::local::security_for_orders;

/// The replicas that are to leave, each with its bank.
pub struct Replicas(Vec<(BankId, String)>);

impl Replicas {
    pub fn on(status: &ClusterStatus, hosts: &[String]) -> Replicas {
        let all = status.banks.iter().flat_map(|bank| bank.replicas.iter().map(|it| (bank.id, it)));
        let named = all.filter(|(_, it)| {
            !it.host.is_empty() && (hosts.contains(&it.host) || hosts.contains(&it.address))
        });
        Replicas(named.map(|(bank, it)| (bank, it.address.clone())).collect())
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }

    /// Returns once their leaders know of the notice or, with `wait`, have released them.
    pub fn drain(
        &self,
        client: &Client,
        options: &ClientOptions,
        wait: bool,
        rest: &mut impl FnMut(&str) -> Result<()>,
    ) -> Result<()> {
        if self.0.is_empty() {
            return Ok(());
        }
        let security = security_for_orders(options)?;
        let give_notice = |address| allback_replica::give_notice(address, &security);
        self.0.iter().try_for_each(|(_, address)| give_notice(address))?;
        loop {
            let (status, mut is_over) = (client.status()?, true);
            for (id, address) in &self.0 {
                let bank = status.banks.iter().find(|it| it.id == *id);
                is_over &= bank.is_some();
                let mut listed = bank.iter().flat_map(|it| &it.replicas);
                match listed.find(|it| it.address == *address).map(|it| it.leaving) {
                    None | Some(Some(Leaving::Released)) => {}
                    Some(Some(Leaving::NoSpare)) => bail!(
                        "bank {id} has no spare that may take the seat of {address}. That replica \
                         stays until one starts, in its failure domain or in one without a seat"
                    ),
                    Some(Some(Leaving::HandingOver | Leaving::NoLeader)) => is_over &= !wait,
                    // It may have been restarted, and so have forgotten its notice.
                    Some(None) => {
                        _ = give_notice(address);
                        is_over = false;
                    }
                }
            }
            if is_over {
                return Ok(());
            }
            rest("the replicas are not known to have handed over their seats")?;
        }
    }
}
