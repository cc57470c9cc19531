//! `allback drain`.

mod replicas;

use std::thread;
use std::time::{Duration, Instant};

use allback::status::ClusterStatus;
use allback::{ClientOptions, WorkerId};
use anyhow::{Context, Result, bail, ensure};
use serde_json::json;

use self::replicas::Replicas;
use crate::exit::Exit;
use crate::interrupt::with_client;
use crate::output::Output;

const FIRST_PAUSE: Duration = Duration::from_millis(50);
const LAST_PAUSE: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Args {
    /// The machines, as `allback status` names them, or single replicas' addresses
    #[arg(required = true, value_name = "HOST")]
    hosts: Vec<String>,
    /// Wait until their workers and replicas have left, and fail unless their disks are no longer needed
    #[arg(long)]
    wait: bool,
    /// Give up waiting after this long
    #[arg(long, value_name = "TIME", requires = "wait")]
    #[arg(value_parser = humantime::parse_duration, default_value = "10m")]
    timeout: Duration,
    #[command(flatten)]
    client: ClientOptions,
}

pub fn run(Args { hosts, wait, timeout, client: options }: Args, out: Output) -> Result<Exit> {
    with_client(options.clone(), move |client| {
        let (status, names) = (client.status()?, hosts.join(", "));
        if let Some(bank) = status.unreachable.first() {
            bail!("bank {bank} does not answer, so its workers are not known; nothing was drained");
        }
        for host in hosts.chunks(1) {
            ensure!(
                workers_on(&status, host).len() + Replicas::on(&status, host).count() > 0,
                "no worker runs on {:?}, and no replica answers there, so nothing was drained; \
                 `allback status --json` lists the hosts",
                host[0]
            );
        }
        let (workers, replicas) = (workers_on(&status, &hosts), Replicas::on(&status, &hosts));
        // The banks refuse this to all but an operator, even if it names no worker.
        let draining = client.drain(&workers)?.context("a bank does not answer: try again")?;
        ensure!(
            draining.len() == workers.len(),
            "a worker on {names} has just gone or joined anew: try again"
        );
        let (began, mut pause) = (Instant::now(), FIRST_PAUSE);
        let mut rest = |what: &str| {
            ensure!(began.elapsed() < timeout, "{what}: keep the data folders on {names}");
            thread::sleep(pause);
            pause = LAST_PAUSE.min(pause.mul_f32(1.2));
            Ok(())
        };
        replicas.drain(client, &options, wait, &mut rest)?;
        let who = match (workers.len(), replicas.count()) {
            (_, 0) => "workers",
            (0, _) => "replicas",
            _ => "workers and replicas",
        };
        let mut text = format!("Asked the {who} on {names} to leave.");
        if wait {
            while client.drain(&workers)?.is_none_or(|left| !left.is_empty()) {
                rest("the workers are not known to have left")?;
            }
            // A worker is gone too if it was killed, or its time ran out. Only the tables' homes can tell.
            let disks = Vec::from_iter(draining.iter().filter_map(|&(_, disk)| disk));
            while !disks.is_empty() {
                match client.reliance_on(&disks)? {
                    Some(it) if it.short == 0 => break,
                    Some(it) if it.stranded > 0 => {
                        bail!(
                            "{} tables still need the data folders on {names}, or that of a worker which is down: keep those",
                            it.short
                        )
                    }
                    // One whose time has run out joins again, only to keep its tables in reach.
                    Some(it) if !workers_on(&client.status()?, &hosts).is_empty() => {
                        bail!(
                            "{} tables still need the data folders on {names}: the workers there stay, without tasks, until others have room",
                            it.short
                        )
                    }
                    _ => rest("not all copies are known to be replaced")?,
                }
            }
            text =
                format!("The {who} on {names} have left. Their data folders are no longer needed.");
        }
        let (workers, replicas) = (workers.len(), replicas.count());
        let json =
            json!({ "hosts": hosts, "workers": workers, "replicas": replicas, "drained": wait });
        out.print(json, text)?;
        Ok(Exit::Success)
    })
}

fn workers_on(status: &ClusterStatus, hosts: &[String]) -> Vec<WorkerId> {
    let workers = status.banks.iter().flat_map(|bank| &bank.workers);
    // Slurm's workers add their allocation to the name of their node.
    let is_on = |label: &str, host: &str| label == host || label.split('#').next() == Some(host);
    let named = workers.filter(|worker| hosts.iter().any(|host| is_on(&worker.host, host)));
    named.map(|worker| worker.id).collect()
}
