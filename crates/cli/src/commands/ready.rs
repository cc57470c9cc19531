//! `allback ready`, with which an orchestrator waits for one machine before it takes the next away.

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
    #[command(flatten)]
    client: ClientOptions,
}

pub fn run(Args { host, client }: Args, out: Output) -> Result<Exit> {
    let host = host.unwrap_or_else(allback_net::host_name);
    let banks = Client::connect(client)?.status()?.banks;
    let workers = banks.iter().flat_map(|it| &it.workers).filter(|it| it.host == host).count();
    let replicas = banks.iter().flat_map(|it| &it.replicas).filter(|it| it.host == host);
    if let Some(replica) = replicas.clone().find(|it| !it.healthy) {
        bail!("the replica at {} has not caught up", replica.address);
    }
    let replicas = replicas.count();
    ensure!(workers + replicas > 0, "no bank's leader hears from a worker or replica on {host:?}");
    let json = json!({ "host": host, "workers": workers, "replicas": replicas });
    out.print(json, format_args!("{host} is ready."))?;
    Ok(Exit::Success)
}
