//! `allback up`.

use std::convert::Infallible;
use std::ffi::OsString;
use std::path::PathBuf;
use std::thread;
use std::time::Duration;

use allback::LogOptions;
use allback_monitor::Monitor;
use anyhow::Result;

use crate::exit::Exit;
use crate::interrupt::Interrupts;
use crate::local::{self, Cluster, Owner, Role};
use crate::output::Output;

#[derive(clap::Args)]
pub struct Args {
    /// The cluster's folder. If it holds a cluster, that one resumes
    #[arg(long, env = "ALLBACK_DIR")]
    dir: PathBuf,
    /// Make credentials in the folder, and use TLS
    #[arg(long, env = "ALLBACK_TLS")]
    tls: bool,
    /// Your worker program and its arguments. It is configured through its environment
    #[arg(last = true)]
    program: Vec<OsString>,
    #[command(flatten)]
    local: local::Options,
    #[command(flatten)]
    monitor: allback_monitor::Options,
}

pub fn run(args: Args, out: Output, logging: &LogOptions) -> Result<Exit> {
    let Args { dir, tls, program, local, monitor } = args;
    let mut interrupts = Interrupts::catch()?;
    let (monitor, logging) = (Monitor::start(&monitor)?, Some(logging.clone()));
    let owner = Owner::claim(Some(&dir), local::Options { tls, program, logging, ..local })?;
    let mut cluster = owner.cluster();
    cluster.status_page = Some(monitor.url());
    interrupts.race(move || serve(&cluster, monitor, out))?;
    Ok(Exit::Success)
}

fn serve(cluster: &Cluster, monitor: Monitor, out: Output) -> Result<Infallible> {
    let (client, url) = (cluster.start()?, monitor.url());
    thread::Builder::new().name("monitor".into()).spawn(move || monitor.watch(&client))?;
    let mut published = cluster.processes.version();
    cluster.publish()?;
    // The cluster is of use even if nobody reads this.
    let _ = out.print(cluster.describe(), greeting(cluster, &url));
    loop {
        thread::sleep(Duration::from_millis(10));
        let version = cluster.processes.version();
        // On a full disk, this is tried again until it works.
        if version != published && cluster.publish().is_ok() {
            published = version;
        }
    }
}

fn greeting(cluster: &Cluster, status_page: &str) -> String {
    let workers = cluster.count(Role::Worker);
    let (replicas, dir) = (cluster.join.len(), cluster.dir.display());
    let banks = cluster.count(Role::Bank) / replicas;
    let credentials = cluster.credentials.as_ref();
    format!(
        "Ready in {dir}: {workers} workers, and {banks} x {replicas} bank replicas. Ctrl-C stops them.\n\
         The status page is at {status_page}\n\
         To use the cluster:\n  export ALLBACK_JOIN={}{}",
        cluster.join.join(","),
        credentials
            .map(|dir| format!(" ALLBACK_CREDENTIALS={}", dir.display()))
            .unwrap_or_default(),
    )
}
