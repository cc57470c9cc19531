//! What runs inside an allocation: it keeps the workers running, and sizes them to what Slurm gave.

use std::ffi::OsString;
use std::net::{IpAddr, SocketAddr, TcpStream, ToSocketAddrs};
use std::path::PathBuf;
use std::thread;
use std::time::{Duration, Instant};

use allback::ClientOptions;
use anyhow::{Context, Result, ensure};

use super::queue::Id;
use crate::exit::Exit;
use crate::interrupt::Interrupts;
use crate::local::{Program, Seal, Shield, Supervisor, allow_many_files, cores};

const PROBE_EVERY: Duration = Duration::from_secs(2);
/// Imports from a shared file system can take this long to fail.
pub const SLOWEST_START: Duration = Duration::from_secs(120);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: ClientOptions,
    #[command(flatten)]
    slurm: super::Options,
    /// A folder that the workers must not see.
    #[arg(long)]
    hide: Vec<PathBuf>,
    /// Proves that the first of those is the one that has the keys.
    #[arg(long, env = "ALLBACK_SEAL_OF_KEYS", hide = true, requires = "seal")]
    seal_of_keys: Option<Seal>,
    /// The same for the cluster's folder.
    #[arg(long, env = "ALLBACK_SEAL", hide = true, requires = "seal_of_keys")]
    seal: Option<Seal>,
    #[arg(last = true, required = true)]
    program: Vec<OsString>,
}

/// Runs until SIGTERM, and then drains.
pub fn run(args: Args) -> Result<Exit> {
    allow_many_files();
    let mut interrupts = Interrupts::catch()?;
    let supervisor = Supervisor::new()?;
    let (starting, draining) = (supervisor.processes().clone(), supervisor.processes().clone());
    interrupts.race(move || -> Result<()> {
        let join = &args.cluster.join;
        let own = reach(join).with_context(|| format!("nothing answers at {}", join.join(",")))?;
        workers(&args, own)?.into_iter().try_for_each(|worker| starting.add(worker))?;
        // Workers wait out any outage, but this machine is being paid for. If the cluster was
        // killed, nobody else will ever give it back.
        let (mut reached_at, patience) = (Instant::now(), args.slurm.idle_timeout);
        while !starting.are_all_removed() {
            thread::sleep(PROBE_EVERY);
            starting.check(SLOWEST_START)?;
            match reach(join) {
                Some(_) => reached_at = Instant::now(),
                None => ensure!(reached_at.elapsed() <= patience, "the cluster has gone"),
            }
        }
        Ok(())
    })?;
    // Its workers have no data folders, so nothing is lost however they end.
    interrupts.race(move || Ok(draining.drain().ok()))?;
    Ok(Exit::Success)
}

/// The allocation of a worker whose status gives this as its host.
pub fn of_host(host: &str) -> Option<Id> {
    host.rsplit_once('#')?.1.parse().ok()
}

/// They get no data folder: an allocation can end at any time, and must take no table with it.
fn workers(args: &Args, own: IpAddr) -> Result<Vec<Program>> {
    let Args { cluster, slurm, hide, seal_of_keys, seal, program } = args;
    let variable = |name| std::env::var(name).ok();
    let number = |name| variable(name)?.parse::<u64>().ok().filter(|&number| number > 0);
    let id = number("SLURM_JOB_ID").context("this is not a Slurm allocation")?;
    let node = variable("SLURMD_NODENAME").unwrap_or_else(allback_net::host_name);
    let cpus = number("SLURM_CPUS_ON_NODE").unwrap_or(cores() as u64);
    let cores = slurm.cores_per_worker.map_or(cpus, u64::from).min(cpus);
    let text = |value: &dyn ToString| Some(OsString::from(value.to_string()));
    let mut env = vec![
        ("ALLBACK_JOIN", text(&cluster.join.join(","))),
        ("ALLBACK_CREDENTIALS", cluster.credentials.clone().map(Into::into)),
        ("ALLBACK_LISTEN", text(&SocketAddr::new(own, 0))),
        ("ALLBACK_HOST_LABEL", text(&format!("{node}#{id}"))),
        ("ALLBACK_CORES", text(&cores)),
        ("ALLBACK_DRAIN_TIMEOUT", text(&humantime::format_duration(slurm.drain_timeout))),
        // Slurm counts each allocation's memory apart, so two on one node must not share a cache.
        ("ALLBACK_CACHE_NAME", text(&id)),
    ];
    env.extend(["ALLBACK_DIR", "ALLBACK_ADVERTISE", "ALLBACK_COUNT"].map(|name| (name, None)));
    let mebibytes =
        number("SLURM_MEM_PER_NODE").or(number("SLURM_MEM_PER_CPU").map(|it| it * cpus));
    let defaults = [
        ("ALLBACK_MEMORY_BUDGET", mebibytes.and_then(|all| text(&((all << 20) / 4)))),
        ("ALLBACK_CACHE_DIR", std::env::var_os("TMPDIR")),
    ];
    env.extend(defaults.into_iter().filter(|(name, _)| variable(name).is_none()));
    let shield = match seal_of_keys.as_ref().zip(seal.as_ref()) {
        Some((keys, top)) => Shield::sealed(hide.clone(), keys, top)?,
        None => Shield::new(hide.clone())?,
    };
    let worker = |n| Program {
        name: format!("worker-{n}"),
        command: program.clone(),
        env: env.clone(),
        log: None,
        replica: None,
        niceness: 0,
        shield: shield.clone(),
    };
    Ok((0..cpus / cores).map(worker).collect())
}

/// This node's address on the network that leads to the first bank, if any replica answers. Nodes often
/// have several networks, and names that only some of them can look up.
fn reach(join: &[String]) -> Option<IpAddr> {
    let join = allback_net::read_lists(join);
    let mut addresses = join.iter().flat_map(|it| it.to_socket_addrs().into_iter().flatten());
    let stream = addresses.find_map(|it| TcpStream::connect_timeout(&it, PROBE_EVERY * 2).ok())?;
    Some(stream.local_addr().ok()?.ip())
}
