//! Which nodes a local cluster has, and where they listen. It is saved, so that a cluster resumes.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use serde::{Deserialize, Serialize};

use super::Options;
use super::ports::Ports;

/// The size of a local cluster.
#[derive(Clone, Debug, Default, clap::Args)]
#[command(next_help_heading = "Local cluster")]
pub struct Size {
    /// How many workers [default: one for every two cores, and at least 3]
    #[arg(long, env = "ALLBACK_WORKERS", value_parser = clap::value_parser!(u16).range(1..))]
    pub workers: Option<u16>,
    /// How many banks [default: one for every 8 cores, or every 250 workers]
    #[arg(long, env = "ALLBACK_BANKS", value_parser = clap::value_parser!(u16).range(1..))]
    pub banks: Option<u16>,
    /// How many replicas each bank has [default: 3]
    #[arg(long, env = "ALLBACK_REPLICAS", value_parser = PossibleValuesParser::new(["1", "3", "5"]).try_map(|n| n.parse::<u16>()))]
    pub replicas: Option<u16>,
}

/// The port of every node.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Layout {
    pub tls: bool,
    /// Whether its owner has ever asked for credentials, and so may have given some to others.
    #[serde(default)]
    pub is_shared: bool,
    /// How other machines reach it, if they do.
    #[serde(default)]
    host: Option<String>,
    /// Whether it has had a user's worker program, whose jobs the built-in worker would fail.
    has_own_program: bool,
    /// Each bank's replicas.
    pub banks: Vec<Vec<u16>>,
    pub workers: Vec<u16>,
    /// How many of the banks have been created. One whose folders are lost is never created again.
    pub created: usize,
}

impl Layout {
    /// Takes the layout that `dir` has, if any, and grows it to the size in `options`.
    pub fn open(dir: &Path, options: &Options, ports: &mut Ports) -> Result<Layout> {
        let mut layout = Layout::read(dir)?;
        let mut known = layout.banks.iter().flatten().chain(&layout.workers);
        known.try_for_each(|&port| ports.reclaim(port))?;
        ensure!(
            !(layout.has_own_program && options.program.is_empty()),
            "the cluster in {} runs your own worker program: name it again, after --",
            dir.display(),
        );
        layout.has_own_program = !options.program.is_empty();
        ensure!(
            layout.banks.is_empty() || layout.host == options.host,
            "the cluster in {} was made {}, and its banks cannot change their addresses",
            dir.display(),
            layout.host.map_or("without --slurm".into(), |it| format!("with --slurm on {it}")),
        );
        layout.host.clone_from(&options.host);
        layout.is_shared |= options.tls;
        layout.tls |= options.needs_tls();
        layout.grow(options, ports).with_context(|| format!("cannot use {}", dir.display()))?;
        Ok(layout)
    }

    /// The layout that `dir` has, or else an empty one.
    pub fn read(dir: &Path) -> Result<Layout> {
        let path = dir.join(FILE);
        match fs::read(&path) {
            Ok(json) => serde_json::from_slice(&json)
                .with_context(|| format!("{} is damaged", path.display())),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Layout::default()),
            Err(error) => Err(error).with_context(|| format!("cannot read {}", path.display())),
        }
    }

    pub fn address(&self, port: u16) -> String {
        format!("{}:{port}", self.host.as_deref().unwrap_or("127.0.0.1"))
    }

    pub fn save(&self, dir: &Path) -> io::Result<()> {
        let path = dir.join(FILE);
        let new = path.with_extension("new");
        let mut file = File::create(&new)?;
        file.write_all(&serde_json::to_vec(self)?)?;
        file.sync_all()?;
        fs::rename(new, path)?;
        File::open(dir)?.sync_all()
    }

    fn grow(
        &mut self,
        Options { size, tables_only, .. }: &Options,
        ports: &mut Ports,
    ) -> Result<()> {
        let choose = |asked: Option<u16>, has: usize, default: usize| match (asked, has) {
            (Some(asked), _) => asked.into(),
            (None, 0) => default,
            (None, has) => has,
        };
        let has = (self.workers.len(), self.banks.len(), self.banks.first().map_or(0, Vec::len));
        // A machine that runs no tasks is often a login node, whose cores are not ours.
        let cores = if *tables_only { 1 } else { cores() };
        let workers = choose(size.workers, has.0, (cores / 2).max(3));
        let banks = choose(size.banks, has.1, (cores / 8).min(workers).max(workers.div_ceil(250)));
        let replicas = choose(size.replicas, has.2, 3);
        ensure!(
            workers >= has.0 && banks >= has.1 && (replicas == has.2 || has.2 == 0),
            "its cluster has --workers {} --banks {} --replicas {}, and can only gain workers and banks",
            has.0,
            has.1,
            has.2,
        );
        while self.banks.len() < banks {
            self.banks.push((0..replicas).map(|_| ports.take()).collect::<Result<_>>()?);
        }
        while self.workers.len() < workers {
            self.workers.push(ports.take()?);
        }
        Ok(())
    }
}

pub const FILE: &str = "layout.json";

/// The cores that this process may use, given its affinity and its control group.
pub fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}
