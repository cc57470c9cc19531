//! How each node of a local cluster is started.
//!
//! Nodes are configured through their environment, so that a user's worker program needs no flags.

use std::ffi::OsString;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use allback::LogOptions;
use allback_protocol::BankId;
use anyhow::Result;
use clap::ValueEnum;
use serde::Serialize;

use super::layout::{Layout, cores};
use super::{Cluster, Program, Shield};

/// One process of a local cluster. Each is its own failure domain.
#[derive(Serialize)]
pub struct Node {
    pub name: String,
    pub role: Role,
    pub bank: usize,
    pub address: String,
    pub dir: PathBuf,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Bank,
    Worker,
}

/// The replicas, then the workers, which are spread evenly over the banks.
pub fn of(layout: &Layout, dir: &Path) -> Vec<Node> {
    let node = |name: String, role, bank, port| Node {
        dir: dir.join(&name),
        name,
        role,
        bank,
        address: layout.address(port),
    };
    let replicas = layout.banks.iter().enumerate().flat_map(|(bank, ports)| {
        ports
            .iter()
            .enumerate()
            .map(move |(n, &port)| node(replica_name(bank, n), Role::Bank, bank, port))
    });
    let workers = layout.workers.iter().enumerate();
    let banks = layout.banks.len();
    replicas
        .chain(workers.map(|(n, &port)| node(worker_name(n), Role::Worker, n % banks, port)))
        .collect()
}

/// Saves the layout, and creates the banks that are new in it.
pub fn create_banks(layout: &mut Layout, dir: &Path) -> Result<()> {
    layout.save(dir)?;
    for (bank, ports) in layout.banks.iter().enumerate().skip(layout.created) {
        let dirs = Vec::from_iter((0..ports.len()).map(|n| dir.join(replica_name(bank, n))));
        let peers = Vec::from_iter(ports.iter().map(|&port| layout.address(port)));
        match allback_replica::create_everywhere(BankId(bank as u16), &dirs, &peers) {
            // An earlier start got this far.
            Err(allback_replica::Error::Exists(_)) => {}
            other => other?,
        }
    }
    layout.created = layout.banks.len();
    Ok(layout.save(dir)?)
}

impl Node {
    /// A machine's own name often leads it to loopback, where no other machine could follow.
    fn listen(&self) -> String {
        match self.address.rsplit_once(':') {
            Some((_, port)) if self.address.parse::<SocketAddr>().is_err() => {
                format!("0.0.0.0:{port}")
            }
            _ => self.address.clone(),
        }
    }

    /// Tasks inherit a worker's variables, which must not lead them to the authority's key. Credentials
    /// that were made unasked only keep other users out: a worker finds them by itself, and so does a
    /// task that is a client.
    fn credentials(&self, cluster: &Cluster) -> Option<PathBuf> {
        let all = cluster.credentials.as_ref()?;
        Some(match self.role {
            Role::Bank => all.join("replica"),
            Role::Worker if cluster.options.has_signposts() => return None,
            Role::Worker => all.join("worker"),
        })
    }

    pub(super) fn program(&self, cluster: &Cluster, shield: Option<Shield>) -> Program {
        let text = |value: &dyn ToString| Some(OsString::from(value.to_string()));
        let mut env = vec![
            ("ALLBACK_DIR", Some(self.dir.clone().into())),
            ("ALLBACK_LISTEN", text(&self.listen())),
            ("ALLBACK_ADVERTISE", text(&self.address)),
            ("ALLBACK_COUNT", None),
            ("ALLBACK_DOMAIN", text(&self.name)),
            ("ALLBACK_BANK", text(&self.bank)),
            ("ALLBACK_JOIN", text(&cluster.join.join(","))),
            ("ALLBACK_CREDENTIALS", self.credentials(cluster).map(Into::into)),
            (allback_prover::OPEN_TO_ALL, cluster.credentials.is_none().then(|| "true".into())),
        ];
        if let Some(LogOptions { log, log_format }) = &cluster.options.logging {
            let format = log_format.to_possible_value().map(|format| format.get_name().into());
            env.extend([
                ("ALLBACK_LOG", log.clone().map(Into::into)),
                ("ALLBACK_LOG_FORMAT", format),
            ]);
        }
        let options = &cluster.options;
        let workers = cluster.count(Role::Worker) + options.machines;
        let built_in = |command: &str| vec![cluster.allback.clone().into(), command.into()];
        let command = match self.role {
            Role::Bank => {
                env.push(("ALLBACK_COPIES", text(&workers.min(3))));
                // There are no spares, so a drain of this machine that included it could never end.
                env.push(("ALLBACK_HOST_LABEL", text(&self.name)));
                built_in("bank")
            }
            Role::Worker if options.tables_only => {
                env.push(("ALLBACK_MEMORY_BUDGET", text(&"1GiB")));
                [built_in("worker"), vec!["--tables-only".into()]].concat()
            }
            Role::Worker => {
                let cores = (cores() / workers).max(1) as u32;
                // The benchmarks' tasks sleep, so many fit on a core. But each slot may need a thread,
                // and many kernels allow only 32,768 of those.
                let (command, slots) = match options.program.is_empty() {
                    true if options.allow_programs => (built_in("worker"), cores),
                    true => (built_in("worker"), (8192 / workers as u32).clamp(1, 256)),
                    false => (options.program.clone(), cores),
                };
                let memory_budget =
                    options.memory_budget.map_or((workers as u64) << 30, |budget| budget.0);
                env.push(("ALLBACK_ALLOW_PROGRAMS", text(&options.allow_programs)));
                let mut pools = options.pools.iter().enumerate();
                let own = pools.find(|&(n, _)| worker_name(n) == self.name);
                env.extend(own.map(|(_, pool)| ("ALLBACK_POOL", text(pool))));
                env.push(("ALLBACK_CORES", text(&cores)));
                env.push(("ALLBACK_SLOTS", text(&options.slots.unwrap_or(slots))));
                env.push(("ALLBACK_MEMORY_BUDGET", text(&memory_budget)));
                env.push(("ALLBACK_TRUST_CACHE_DISK", text(&options.trust_cache_disk)));
                env.push((
                    "ALLBACK_CACHE_DISK_BUDGET",
                    options.cache_disk_budget.and_then(|budget| text(&budget.0)),
                ));
                command
            }
        };
        let log = cluster.dir.join("logs").join(format!("{}.log", self.name));
        Program {
            name: self.name.clone(),
            command,
            env,
            log: Some(log),
            replica: (self.role == Role::Bank).then(|| self.dir.clone()),
            niceness: if self.role == Role::Worker { niceness(workers, cores()) } else { 0 },
            shield,
        }
    }
}

/// The kernel shares cores equally among threads. Among sixty busy workers a leader would get a sixtieth of its core, though
/// all of them wait for it. So beyond four workers to a core, the more there are, the less they weigh together.
fn niceness(workers: usize, cores: usize) -> i32 {
    // Each step takes a fifth off a thread's weight.
    (workers as f64 / (4 * cores) as f64).powf(1.5).log(1.25).clamp(0.0, 19.0) as i32
}

fn worker_name(n: usize) -> String {
    format!("worker-{n}")
}

fn replica_name(bank: usize, replica: usize) -> String {
    format!("bank-{bank}-{replica}")
}

#[test]
fn only_workers_that_crowd_their_cores_make_way_for_the_banks() {
    assert_eq!(
        [0, 32, 128, 256, 2000, 100_000].map(|workers| niceness(workers, 32)),
        [0, 0, 0, 4, 18, 19]
    );
}
