//! `allback up`.

use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::Duration;

use allback::{Client, LogOptions};
use allback_monitor::Monitor;
use allback_protocol::pool;
use anyhow::{Context, Result, ensure};

use crate::exit::Exit;
use crate::interrupt::Interrupts;
use crate::local::{self, Cluster, Owner, Role, Seal};
use crate::output::Output;
use crate::slurm::{self, Allocations, Workers};

#[derive(clap::Args)]
pub struct Args {
    /// The cluster's folder. If it holds a cluster, that one resumes
    #[arg(long, env = "ALLBACK_DIR")]
    dir: PathBuf,
    // Gains: other users of the machine can neither submit nor read. What it costs a local cluster
    // was not measured. Off, since a cluster on loopback then needs no credentials; one that runs
    // its callers' code gets them anyway. Turn it on if the machine is shared. See
    // journal/bugs/local-cluster-without-credentials.md.
    /// Make credentials, and use TLS
    #[arg(long, env = "ALLBACK_TLS")]
    tls: bool,
    // Gains: nodes are held only while tasks wait. That was not measured on a real site's queue.
    // Off, since it needs Slurm, and all table bytes then pass through this machine. Turn it on at
    // a login node. See journal/slurm.md.
    /// Run the tasks on Slurm's nodes, which are asked for while tasks wait. It implies --tls
    #[arg(long, env = "ALLBACK_SLURM")]
    slurm: bool,
    /// With --slurm: the name or address by which those reach this machine [default: its host name]
    #[arg(long, env = "ALLBACK_ADVERTISE", value_name = "HOST")]
    advertise: Option<String>,
    /// Put one of the workers into each of these pools. A name may be repeated
    #[arg(long, env = "ALLBACK_POOLS", value_name = "NAME,...", value_delimiter = ',')]
    pools: Vec<String>,
    /// Your worker program and its arguments. It is configured through its environment
    #[arg(last = true)]
    program: Vec<OsString>,
    #[command(flatten)]
    local: local::Options,
    #[command(flatten)]
    monitor: allback_monitor::Options,
    #[command(flatten)]
    allocations: slurm::Options,
}

pub fn run(args: Args, out: Output, logging: &LogOptions) -> Result<Exit> {
    let Args { dir, tls, slurm, advertise, pools, program, local, monitor, allocations } = args;
    ensure!(pools.iter().all(|name| pool::is_name(name)), pool::RULE);
    ensure!(pools.is_empty() || !slurm, "with --slurm, start a pool's workers yourself");
    let mut interrupts = Interrupts::catch()?;
    let (monitor, logging) = (Monitor::start(&monitor)?, Some(logging.clone()));
    let host = slurm.then(|| advertise.unwrap_or_else(allback_net::host_name));
    let options = local::Options {
        tls: tls || slurm,
        host,
        tables_only: slurm,
        pools,
        program,
        logging,
        ..local
    };
    let owner = Owner::claim(Some(&dir), options.clone())?;
    let mut cluster = owner.cluster();
    ensure!(
        options.pools.len() <= cluster.count(Role::Worker),
        "there are more --pools than --workers"
    );
    cluster.status_page = Some(monitor.url());
    let allocations = slurm.then(|| allocate(&cluster, &options, &allocations)).transpose()?;
    let follow = allocations.as_ref().map(Allocations::follow);
    let served = interrupts.race(move || {
        let client = cluster.start()?;
        if let Some(follow) = follow {
            let client = client.clone();
            thread::spawn(move || follow(&client).inspect_err(|it| tracing::error!("{it:#}")));
        }
        serve(&cluster, client, monitor, slurm, out)
    });
    let cancelled = allocations.as_ref().map_or(Ok(()), Allocations::stop);
    owner.stop(&mut interrupts);
    cancelled.and(served).map(|_| Exit::Success)
}

/// The flags for workers go to those that run the tasks.
fn allocate(
    cluster: &Cluster,
    local: &local::Options,
    slurm: &slurm::Options,
) -> Result<Allocations> {
    let (options, secrets) = (cluster.client_options(), cluster.secrets());
    let seal = |dir: &Path| Seal::put_on(dir).map(|it| it.to_string());
    let seals = secrets.first().map(|keys| (seal(keys), seal(&cluster.dir))).unzip();
    let variables = [
        ("ALLBACK_SEAL_OF_KEYS", seals.0.transpose()?),
        ("ALLBACK_SEAL", seals.1.transpose()?),
        ("ALLBACK_ALLOW_PROGRAMS", Some(local.allow_programs.to_string())),
        ("ALLBACK_SLOTS", local.slots.map(|slots| slots.to_string())),
        ("ALLBACK_MEMORY_BUDGET", local.memory_budget.map(|size| size.0.to_string())),
        ("ALLBACK_CACHE_DISK_BUDGET", local.cache_disk_budget.map(|size| size.0.to_string())),
        ("ALLBACK_TRUST_CACHE_DISK", Some(local.trust_cache_disk.to_string())),
    ];
    let variables = variables.into_iter().filter_map(|(name, it)| Some((name, it?))).collect();
    let workers = Workers { cluster: &options, program: &local.program, variables, secrets };
    Allocations::new(&cluster.dir, slurm, workers)
}

fn serve(
    cluster: &Cluster,
    client: Client,
    monitor: Monitor,
    slurm: bool,
    out: Output,
) -> Result<()> {
    let url = monitor.url();
    thread::Builder::new().name("monitor".into()).spawn(move || monitor.watch(&client))?;
    let (exports, env) = (exports(cluster)?, cluster.dir.join("env"));
    std::fs::write(&env, format!("{exports}\n"))
        .with_context(|| format!("cannot write {}", env.display()))?;
    let mut published = cluster.processes.version();
    cluster.publish()?;
    // The cluster is of use even if nobody reads this.
    let _ = out.print(cluster.describe(), greeting(cluster, slurm, &url, &exports));
    while !cluster.processes.has_stopped() {
        thread::sleep(Duration::from_millis(10));
        let version = cluster.processes.version();
        // On a full disk, this is tried again until it works.
        if version != published && cluster.publish().is_ok() {
            published = version;
        }
    }
    Ok(())
}

fn greeting(cluster: &Cluster, slurm: bool, status_page: &str, exports: &str) -> String {
    let workers = cluster.count(Role::Worker);
    let (replicas, dir) = (cluster.join.len(), cluster.dir.display());
    let banks = cluster.count(Role::Bank) / replicas;
    let (duty, more) = match slurm {
        true => (" that keep tables", "Slurm will be asked for the rest when tasks wait.\n"),
        false => ("", ""),
    };
    format!(
        "Ready in {dir}: {workers} workers{duty}, and {banks} x {replicas} bank replicas. Ctrl-C stops them.\n\
         {more}The status page is at {status_page}\n\
         To use the cluster, run `source {dir}/env`, or:\n  {exports}"
    )
}

/// The line of shell that points clients at the cluster.
fn exports(cluster: &Cluster) -> Result<String> {
    let mut line = format!("export ALLBACK_JOIN={}", cluster.guides().join(","));
    if let Some(dir) = &cluster.credentials {
        line += &format!(" ALLBACK_CREDENTIALS={}", shlex::try_quote(&dir.to_string_lossy())?);
    }
    Ok(line)
}
