//! `allback drain`.
//!
//! Each round looks anew at what runs on the hosts, and gives that notice: a process that is restarted has
//! forgotten its own. An operator wipes disks on a success, so whatever is not known counts against one.

mod replicas;
mod unanswered;
mod workers;

use std::thread;
use std::time::{Duration, Instant};

use allback::{Client, ClientOptions};
use anyhow::{Result, bail, ensure};
use serde_json::json;

use self::replicas::Replicas;
use self::workers::Workers;
use crate::exit::Exit;
use crate::interrupt::with_client;
use crate::output::{Output, note};

const FIRST_PAUSE: Duration = Duration::from_millis(50);
const LAST_PAUSE: Duration = Duration::from_secs(1);
/// A service manager brings back a process that has crashed within this time.
const RESTART: Duration = Duration::from_secs(10);
const REMIND_EVERY: Duration = Duration::from_secs(15);

/// Why the drain is not over, unless it is.
type Obstacle = Option<String>;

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
                workers::on(&status, host).count() + replicas::on(&status, host).count() > 0,
                "no worker runs on {:?}, and no replica answers there, so nothing was drained; \
                 `allback status --json` lists the hosts",
                host[0]
            );
        }
        // The banks refuse this to all but an operator.
        client.drain(&[])?;
        let is_address = |it: &String| replicas::on(&status, &hosts).any(|at| at.address == *it);
        let mut workers = Workers::new(hosts.iter().filter(|it| !is_address(it)), &status);
        let mut replicas = Replicas::new(&hosts, &options);
        persist(timeout, &names, || round(client, &mut workers, &mut replicas, wait))?;
        workers.unanswered.check()?;

        let (workers, replicas) = (workers.count(), replicas.count());
        let who = match (workers, replicas) {
            (_, 0) => "workers",
            (0, _) => "replicas",
            _ => "workers and replicas",
        };
        let text = if wait {
            format!("The {who} on {names} have left. Their data folders are no longer needed.")
        } else {
            format!("Asked the {who} on {names} to leave.")
        };
        let json =
            json!({ "hosts": hosts, "workers": workers, "replicas": replicas, "drained": wait });
        out.print(json, text)?;
        Ok(Exit::Success)
    })
}

/// Repeats `round` until it finds no obstacle.
fn persist(
    timeout: Duration,
    hosts: &str,
    mut round: impl FnMut() -> Result<Obstacle>,
) -> Result<()> {
    let (began, mut pause, mut remind_after) = (Instant::now(), FIRST_PAUSE, REMIND_EVERY);
    while let Some(obstacle) = round()? {
        ensure!(began.elapsed() < timeout, "{obstacle}: keep the data folders on {hosts}");
        if began.elapsed() > remind_after {
            remind_after += REMIND_EVERY;
            note(format_args!("Waiting, since {obstacle}."));
        }
        thread::sleep(pause);
        pause = LAST_PAUSE.min(pause.mul_f32(1.2));
    }
    Ok(())
}

fn round(
    client: &Client,
    workers: &mut Workers,
    replicas: &mut Replicas,
    wait: bool,
) -> Result<Obstacle> {
    let status = client.status()?;
    let unnotified = workers.give_notice(client, &status)?;
    let seated = replicas.drain(&status, wait)?;
    let silent = status.unreachable.first().map(|bank| format!("bank {bank} does not answer"));
    match silent.or(unnotified).or(seated) {
        None if wait => workers.check_folders(client, &status),
        obstacle => Ok(obstacle),
    }
}
