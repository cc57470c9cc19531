//! `allback up`.

use std::convert::Infallible;
use std::ffi::OsString;
use std::path::PathBuf;
use std::thread;
use std::time::Duration;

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
    #[arg(long)]
    tls: bool,
    /// Your worker program and its arguments. It is configured through its environment
    #[arg(last = true)]
    program: Vec<OsString>,
    #[command(flatten)]
    local: local::Options,
}

pub fn run(Args { dir, tls, program, local }: Args, out: Output) -> Result<Exit> {
    let mut interrupts = Interrupts::catch()?;
    let owner = Owner::claim(Some(&dir), local::Options { tls, program, ..local })?;
    let cluster = owner.cluster();
    interrupts.race(move || serve(&cluster, out))?;
    Ok(Exit::Success)
}

fn serve(cluster: &Cluster, out: Output) -> Result<Infallible> {
    cluster.start()?;
    let mut published = cluster.processes.version();
    cluster.publish()?;
    // The cluster is of use even if nobody reads this.
    let _ = out.print(cluster.describe(), greeting(cluster));
    loop {
        thread::sleep(Duration::from_millis(10));
        let version = cluster.processes.version();
        // On a full disk, this is tried again until it works.
        if version != published && cluster.publish().is_ok() {
            published = version;
        }
    }
}

fn greeting(cluster: &Cluster) -> String {
    let workers = cluster.count(Role::Worker);
    let (replicas, dir) = (cluster.join.len(), cluster.dir.display());
    let banks = cluster.count(Role::Bank) / replicas;
    let credentials = cluster.credentials.as_ref();
    format!(
        "Ready in {dir}: {workers} workers, and {banks} x {replicas} bank replicas. Ctrl-C stops them.\n\
         To use the cluster:\n  export ALLBACK_JOIN={}{}",
        cluster.join.join(","),
        credentials
            .map(|dir| format!(" ALLBACK_CREDENTIALS={}", dir.display()))
            .unwrap_or_default(),
    )
}
