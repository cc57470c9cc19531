//! `allback ready`, with which an orchestrator waits for one machine before it takes the next away.

use std::collections::HashSet;

use allback::status::ClusterStatus;
use allback::{Client, ClientOptions};
use anyhow::{Result, bail, ensure};
use serde_json::json;

use crate::exit::Exit;
use crate::output::Output;

#[derive(clap::Args)]
pub struct Args {
    /// The machine, as `allback status` names it [default: this one]
    #[arg(env = "ALLBACK_HOST_LABEL")]
    host: Option<String>,
    /// This machine takes over no seat from one with another name, so only its own replicas count
    #[arg(long)]
    no_takeover: bool,
    #[command(flatten)]
    client: ClientOptions,
}

pub fn run(Args { host, no_takeover, client }: Args, out: Output) -> Result<Exit> {
    let host = host.unwrap_or_else(allback_net::host_name);
    let client = Client::connect(client)?;
    let mut status = client.status()?;
    // A worker that has died keeps its identity until it is fenced.
    let present = HashSet::<_>::from_iter(client.present()?);
    for bank in &mut status.banks {
        bank.workers.retain(|worker| present.contains(&worker.id));
    }
    let (workers, replicas) = check(&status, &host, no_takeover)?;
    let json = json!({ "host": host, "workers": workers, "replicas": replicas });
    out.print(json, format_args!("{host} is ready."))?;
    Ok(Exit::Success)
}

/// Counts the workers and the replicas on `host`. Fails unless each replica that may be there is known to be sound.
fn check(status: &ClusterStatus, host: &str, no_takeover: bool) -> Result<(usize, usize)> {
    if let Some(bank) = status.unreachable.first() {
        bail!("bank {bank} does not answer, and may have a replica on {host:?}");
    }
    let banks = || status.banks.iter();
    let workers = banks().flat_map(|it| &it.workers).filter(|it| it.host == host).count();
    let replicas = banks().flat_map(|it| &it.replicas).filter(|it| it.host == host).count();
    ensure!(workers + replicas > 0, "no bank's leader hears from a worker or replica on {host:?}");
    for bank in banks() {
        // A spare may be the successor of a seat that is down, and is no vote until it has that.
        let has_spare_here = bank.replicas.iter().any(|it| it.host == host && !it.voter);
        for replica in bank.replicas.iter().filter(|it| !it.healthy) {
            let address = &replica.address;
            ensure!(
                replica.host != host,
                "no bank's leader hears from the replica at {address}, or it has not caught up"
            );
            ensure!(
                !replica.host.is_empty(),
                "the replica at {address} has never answered, and may belong on {host:?}"
            );
            ensure!(
                !(has_spare_here && replica.voter),
                "the spare on {host:?} has not taken the seat of {address}, which is not healthy"
            );
            ensure!(
                no_takeover || !replica.voter,
                "the seat at {address} is not healthy, and its next replica may be starting on \
                 {host:?}. If it is not, pass --no-takeover"
            );
        }
    }
    Ok((workers, replicas))
}
