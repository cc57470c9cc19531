//! `allback drain`.

use std::thread;
use std::time::{Duration, Instant};

use allback::{Client, ClientOptions, WorkerId};
use anyhow::{Context, Result, bail, ensure};
use serde_json::json;

use crate::exit::Exit;
use crate::interrupt::with_client;
use crate::output::Output;

const FIRST_PAUSE: Duration = Duration::from_millis(50);
const LAST_PAUSE: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Args {
    /// The machines, as `allback status` names them
    #[arg(required = true, value_name = "HOST")]
    hosts: Vec<String>,
    /// Wait until their workers have left, and fail unless their disks are no longer needed
    #[arg(long)]
    wait: bool,
    /// Give up waiting after this long
    #[arg(long, value_name = "TIME", requires = "wait")]
    #[arg(value_parser = humantime::parse_duration, default_value = "10m")]
    timeout: Duration,
    #[command(flatten)]
    client: ClientOptions,
}

pub fn run(Args { hosts, wait, timeout, client }: Args, out: Output) -> Result<Exit> {
    with_client(client, move |client| {
        let workers = workers_on(client, &hosts)?;
        let draining = client.drain(&workers)?.context("a bank does not answer: try again")?;
        let (names, count) = (hosts.join(", "), draining.len());
        ensure!(
            count == workers.len(),
            "a worker on {names} has just gone or joined anew: try again"
        );
        let mut text = format!("Asked the workers on {names} to leave.");
        if wait {
            let (began, mut pause) = (Instant::now(), FIRST_PAUSE);
            let mut rest = |what: &str| {
                ensure!(began.elapsed() < timeout, "{what}: keep the data folders on {names}");
                thread::sleep(pause);
                pause = LAST_PAUSE.min(pause.mul_f32(1.2));
                Ok(())
            };
            while client.drain(&workers)?.is_none_or(|left| !left.is_empty()) {
                rest("the workers are not known to have left")?;
            }
            // A worker is gone too if it was killed, or its time ran out. Only the tables' homes can tell.
            let disks = Vec::from_iter(draining.iter().filter_map(|&(_, disk)| disk));
            loop {
                match client.reliance_on(&disks)? {
                    Some(it) if it.short == 0 => break,
                    Some(it) if it.stranded > 0 => {
                        bail!(
                            "{} tables still need the data folders on {names}, or that of a worker which is down: keep those",
                            it.short
                        )
                    }
                    // One whose time has run out joins again, only to keep its tables in reach.
                    Some(it) if hosts.chunks(1).any(|host| workers_on(client, host).is_ok()) => {
                        bail!(
                            "{} tables still need the data folders on {names}: the workers there stay, without tasks, until others have room",
                            it.short
                        )
                    }
                    _ => rest("not all copies are known to be replaced")?,
                }
            }
            text = format!(
                "The workers on {names} have left. Their data folders are no longer needed."
            );
        }
        out.print(json!({ "hosts": hosts, "workers": count, "drained": wait }), text)?;
        Ok(Exit::Success)
    })
}

fn workers_on(client: &Client, hosts: &[String]) -> Result<Vec<WorkerId>> {
    let status = client.status()?;
    if let Some(bank) = status.unreachable.first() {
        bail!("bank {bank} does not answer, so its workers are not known; nothing was drained");
    }
    let workers = status.banks.iter().flat_map(|bank| &bank.workers);
    // Slurm's workers add their allocation to the name of their node.
    let is_on = |label: &str, host: &str| label == host || label.split('#').next() == Some(host);
    for host in hosts {
        ensure!(
            workers.clone().any(|worker| is_on(&worker.host, host)),
            "no worker runs on {host:?}, so nothing was drained; `allback status --json` lists the hosts"
        );
    }
    let named = workers.filter(|worker| hosts.iter().any(|host| is_on(&worker.host, host)));
    Ok(named.map(|worker| worker.id).collect())
}
