//! `allback slurm`: allocations for a cluster that runs already.

use std::ffi::OsString;
use std::path::PathBuf;

use allback::credential::Role;
use allback::{Client, ClientOptions};
use allback_net::Security;
use anyhow::Result;

use crate::exit::Exit;
use crate::interrupt::Interrupts;
use crate::local::Folder;
use crate::output::note;
use crate::slurm::{self, Allocations, Workers};

#[derive(clap::Args)]
pub struct Args {
    /// A folder for the batch script and the allocations' logs, which Slurm's nodes can see
    #[arg(long, env = "ALLBACK_DIR")]
    dir: PathBuf,
    #[command(flatten)]
    cluster: ClientOptions,
    /// Your worker program and its arguments [default: allback worker]
    #[arg(last = true)]
    program: Vec<OsString>,
    #[command(flatten)]
    slurm: slurm::Options,
}

pub fn run(Args { dir, cluster, program, slurm }: Args) -> Result<Exit> {
    // Or else the mistake would show only after a wait in Slurm's queue.
    Security::load(cluster.credentials.as_deref(), &[Role::Worker])?;
    let (client, folder) = (Client::connect(cluster.clone())?, Folder::claim(Some(&dir))?);
    let mut interrupts = Interrupts::catch()?;
    let (variables, secrets) = (Vec::new(), Vec::new());
    let workers = Workers { cluster: &cluster, program: &program, variables, secrets };
    let allocations = Allocations::new(&folder.path, &slurm, workers)?;
    note("Slurm will be asked for workers when tasks wait. Ctrl-C cancels them.");
    let follow = allocations.follow();
    interrupts.race(move || follow(&client))?;
    allocations.stop()?;
    Ok(Exit::Success)
}
