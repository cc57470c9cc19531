//! A cluster on this machine: one process for each worker and each bank replica.

mod copies;
mod folder;
mod group;
mod keys;
mod layout;
mod logs;
mod machines;
mod nodes;
mod os;
mod ports;
mod seal;
mod shield;
mod stop;
mod supervisor;

use std::collections::HashSet;
use std::ffi::OsString;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use allback::status::{BankStatus, ClusterStatus};
use allback::{BankId, Client, ClientOptions, LogOptions};
use allback_net::NetError;
use allback_protocol::names::Shelf;
use anyhow::{Context, Result, bail};
use bytesize::ByteSize;
use serde::Serialize;

pub use self::copies::note_origin;
use self::folder::DESCRIPTION;
pub use self::folder::Folder;
pub use self::keys::is_link_to_keys;
use self::layout::Layout;
pub use self::layout::{Size, cores};
use self::logs::LogCutter;
pub use self::nodes::{Node, Role};
pub use self::os::allow_many_files;
use self::ports::Ports;
pub use self::seal::Seal;
pub use self::shield::Shield;
pub use self::stop::{replica_folders, security_for_orders, stop_cluster};
pub use self::supervisor::{Processes, Program, Supervisor, last_lines};
use crate::output::note;

/// The flags that `up` and `bench` share.
#[derive(Clone, Debug, Default, clap::Args)]
#[group(id = "local")]
pub struct Options {
    #[command(flatten)]
    pub size: Size,
    /// How many tasks each worker runs at once [default: up to 256; for your program, its part of the cores]
    #[arg(long, env = "ALLBACK_SLOTS", value_parser = clap::value_parser!(u32).range(1..))]
    pub slots: Option<u32>,
    /// The most table bytes that the workers together hold in memory [default: 1GiB for each]
    #[arg(long, env = "ALLBACK_MEMORY_BUDGET", value_name = "SIZE")]
    pub memory_budget: Option<ByteSize>,
    /// The most that they together cache on disk [default: until it is nearly full]
    #[arg(long, env = "ALLBACK_CACHE_DISK_BUDGET", value_name = "SIZE")]
    pub cache_disk_budget: Option<ByteSize>,
    // Gains: tasks map more than fits in memory or may be locked, and a library that outgrows the budget is not
    // fetched again and again. Off, since a disk that gives a wrong byte then gives a wrong answer. Turn it on
    // where the file system has checksums, as ZFS and Btrfs do. See journal/unlocked-mappings.md.
    /// Map tables that are cached on disk without locking them in memory, so that nothing checks what the disk gives
    #[arg(long, env = "ALLBACK_TRUST_CACHE_DISK")]
    pub trust_cache_disk: bool,
    // Gains: an edited program runs without a restart of the cluster (not measured). Off, since
    // whoever may submit then runs any code as you, and a shipped Python task costs 31 µs against
    // 4. Turn it on while you develop your tasks. See journal/shipping.md.
    /// Have the workers run the programs that come with jobs
    #[arg(long, env = "ALLBACK_ALLOW_PROGRAMS")]
    pub allow_programs: bool,
    // Gains: a cluster with TLS runs its callers' code on a machine that allows no namespaces. Off, since
    // whoever may submit can then read every key. Turn it on if you hand out no credential.
    // See journal/bugs/shield-only-warned.md.
    /// Do not hide the cluster's keys and its banks' folders from tasks
    #[arg(long, env = "ALLBACK_TRUST_CLIENTS")]
    pub trust_clients: bool,
    /// Where a cluster with TLS makes the folder for its keys, which backups leave out [default: beside its own]
    #[arg(long, env = "ALLBACK_KEYS_IN", value_name = "DIR")]
    pub keys_in: Option<PathBuf>,
    /// Whether TLS was asked for.
    #[arg(skip)]
    pub tls: bool,
    /// The name or address by which other machines reach the cluster. Without it, it is on loopback.
    #[arg(skip)]
    pub host: Option<String>,
    /// Whether the workers here only keep tables, and others run the tasks.
    #[arg(skip)]
    pub tables_only: bool,
    /// The pools of the first so many workers.
    #[arg(skip)]
    pub pools: Vec<String>,
    /// How many more workers a benchmark starts by itself, as machines.
    #[arg(skip)]
    pub machines: usize,
    /// What to run as a worker, instead of `allback worker`.
    #[arg(skip)]
    pub program: Vec<OsString>,
    /// How the nodes log, if not as the environment says.
    #[arg(skip)]
    pub logging: Option<LogOptions>,
}

impl Options {
    /// Whether the workers run code that a caller sends, as programs and Python's pickles are. Without
    /// credentials, every user of the machine could be that caller.
    fn runs_callers_code(&self) -> bool {
        let signs = ["--allow-programs", "--python"];
        let is_sign = |word: &OsString| signs.iter().any(|it| word.to_string_lossy().contains(it));
        self.allow_programs || self.program.iter().any(is_sign)
    }

    fn needs_tls(&self) -> bool {
        self.tls || self.runs_callers_code()
    }

    /// A user who has not asked for credentials need not name them.
    fn has_signposts(&self) -> bool {
        self.needs_tls() && !self.tls
    }
}

/// Owns a local cluster: dropping it ends the processes, and removes a temporary folder.
pub struct Owner {
    cluster: Cluster,
    // Dropped in this order.
    _supervisor: Supervisor,
    _logs: LogCutter,
    _folder: Folder,
    _ports: Ports,
}

/// A view of a local cluster.
#[derive(Clone)]
pub struct Cluster {
    pub dir: PathBuf,
    /// The first bank's addresses.
    pub join: Vec<String>,
    pub credentials: Option<PathBuf>,
    pub status_page: Option<String>,
    /// The replicas, then the workers, numbered like `processes`.
    pub nodes: Arc<[Node]>,
    pub processes: Processes,
    options: Options,
    is_shared: bool,
    /// This program.
    allback: PathBuf,
}

impl Owner {
    /// Claims a cluster's folder and ports. Without `dir`, the folder is temporary.
    pub fn claim(dir: Option<&Path>, options: Options) -> Result<Owner> {
        allow_many_files();
        dir.filter(|dir| dir.is_dir()).map(stop::check_release).transpose()?;
        let (folder, is_kept) = (Folder::claim(dir)?, dir.is_some());
        let (dir, mut ports) = (folder.path.clone(), Ports::default());
        let credentials = dir.join(keys::CREDENTIALS);
        let mut layout = Layout::open(&dir, &options, &mut ports)?;
        if options.needs_tls() || layout.is_shared {
            keys::provide(&dir, layout.is_shared)?;
        }
        if layout.is_shared
            && is_kept
            && let Some(keys) = keys::move_out(&dir, options.keys_in.as_deref())?
        {
            let older =
                if layout.created > 0 { " Earlier backups may still have keys." } else { "" };
            note(format_args!(
                "The keys are in {}. Keep a copy where tasks cannot read it.{older}",
                keys.display()
            ));
        }
        nodes::create_banks(&mut layout, &dir)?;
        let supervisor = Supervisor::new()?;
        let cluster = Cluster {
            join: layout.banks[0].iter().map(|&port| layout.address(port)).collect(),
            credentials: layout.tls.then_some(credentials),
            status_page: None,
            nodes: nodes::of(&layout, &dir).into(),
            processes: supervisor.processes().clone(),
            dir,
            options,
            is_shared: layout.is_shared,
            allback: std::env::current_exe()?,
        };
        if cluster.options.has_signposts() {
            for address in &cluster.join {
                allback_net::point_to_credentials(address, &cluster.dir.join("credentials"))
                    .with_context(|| format!("cannot point to the credentials for {address}"))?;
            }
        }
        let _logs = LogCutter::start(cluster.dir.join("logs"));
        Ok(Owner { cluster, _supervisor: supervisor, _logs, _folder: folder, _ports: ports })
    }

    pub fn cluster(&self) -> Cluster {
        self.cluster.clone()
    }
}

impl Cluster {
    /// Starts the processes, and waits until every replica votes, every worker has joined and the banks trade.
    pub fn start(&self) -> Result<Client> {
        fs::create_dir_all(self.dir.join("logs"))?;
        self.launch(Role::Bank)?;
        let client = self.connect()?;
        // A lost bank may be written off while this waits for it.
        let banks = self.count(Role::Bank) / self.join.len();
        let staying = || {
            let removals = client.membership()?.removals;
            Ok((0..banks).filter(|&bank| !removals.contains_key(&BankId(bank as u16))).count())
        };
        self.wait_until(
            &client,
            "replicas vote",
            || Ok(staying()? * self.join.len()),
            |bank| {
                bank.replicas.iter().filter(|replica| replica.voter && replica.keeps_up()).count()
            },
        )?;
        self.launch(Role::Worker)?;
        self.wait_until(
            &client,
            "workers have joined",
            || Ok(self.count(Role::Worker)),
            |bank| {
                // After a restart, the identities of the old processes linger until they are fenced.
                let pids = bank.workers.iter().map(|worker| worker.pid);
                pids.filter(|&pid| self.processes.includes(pid)).collect::<HashSet<_>>().len()
            },
        )?;
        // Or else a bank that failed at once would leave the others waiting for it. Banks that were
        // added by hand may be down, and must not keep this cluster from starting.
        if client.status()?.unreachable.iter().all(|bank| usize::from(bank.0) < banks) {
            self.wait_until(&client, "banks trade", staying, |bank| bank.trades.into())?;
            await_shelves(&client)?;
        }
        Ok(client)
    }

    /// How many nodes have a role.
    pub fn count(&self, role: Role) -> usize {
        let replicas = self.nodes.partition_point(|node| node.role == Role::Bank);
        if role == Role::Bank { replicas } else { self.nodes.len() - replicas }
    }

    /// What `cluster.json` holds.
    pub fn describe(&self) -> Description<'_> {
        let running = self.nodes.iter().zip(self.processes.pids());
        Description {
            join: self.join.join(","),
            credentials: self.credentials.as_deref(),
            status_page: self.status_page.as_deref(),
            processes: running
                .filter_map(|(node, pid)| Some(Process { node, pid: pid? }))
                .collect(),
        }
    }

    /// Writes `cluster.json`, so that a reader never sees half of it.
    pub fn publish(&self) -> Result<()> {
        let path = self.dir.join(DESCRIPTION);
        let new = path.with_extension("new");
        fs::write(&new, serde_json::to_vec(&self.describe())?)
            .and_then(|()| fs::rename(new, &path))
            .with_context(|| format!("cannot write {}", path.display()))
    }

    /// The addresses of two banks, if it has so many, so that a node can start while one is down.
    pub fn guides(&self) -> Vec<String> {
        let replicas = self.nodes.iter().filter(|node| node.role == Role::Bank);
        replicas.take(2 * self.join.len()).map(|node| node.address.clone()).collect()
    }

    /// How a client reaches it.
    pub fn client_options(&self) -> ClientOptions {
        ClientOptions { credentials: self.credentials.clone(), ..ClientOptions::new(&self.join) }
    }

    /// The folders that tasks must not see, if others than the owner can send their code. A shield has
    /// a price, such as that `sudo` fails behind it, so a cluster of the owner's alone does without.
    /// Nothing tells what a user's own program does, so any is taken to run its callers' code.
    pub fn secrets(&self) -> Vec<PathBuf> {
        let may_run_code = self.options.allow_programs || !self.options.program.is_empty();
        if !(self.is_shared && may_run_code) || self.options.trust_clients {
            return Vec::new();
        }
        let banks = self.nodes.iter().filter(|node| node.role == Role::Bank);
        let own = self.credentials.iter().chain(banks.map(|node| &node.dir)).cloned();
        own.chain(copies::secrets_in_copies(&self.dir)).collect()
    }

    /// Kills a random worker with SIGKILL.
    pub fn kill_worker(&self) -> Option<&Node> {
        self.kill(fastrand::usize(self.count(Role::Bank)..self.nodes.len()))
    }

    /// Kills the leader of a random bank with SIGKILL.
    pub fn kill_leader(&self, status: &ClusterStatus) -> Option<&Node> {
        let leader = fastrand::choice(&status.banks)?.leader.as_ref()?;
        self.kill(self.nodes.iter().position(|node| node.address == *leader)?)
    }

    /// The CPU time that the processes of a role have used.
    pub fn cpu(&self, role: Role) -> Duration {
        // Any further processes are spares.
        let roles = self.nodes.iter().map(|node| node.role).chain(std::iter::repeat(Role::Bank));
        roles.zip(self.processes.cpu()).filter(|&(of, _)| of == role).map(|(_, cpu)| cpu).sum()
    }

    fn kill(&self, number: usize) -> Option<&Node> {
        self.processes.kill(number).map(|_| &self.nodes[number])
    }

    fn launch(&self, role: Role) -> Result<()> {
        let runs_tasks = role == Role::Worker && !self.options.tables_only;
        let shield = if runs_tasks { Shield::new(self.secrets())? } else { None };
        let mut nodes = self.nodes.iter().filter(|node| node.role == role);
        nodes.try_for_each(|node| self.processes.add(node.program(self, shield.clone())))
    }

    fn connect(&self) -> Result<Client> {
        let began = Instant::now();
        loop {
            self.processes.check(Duration::MAX)?;
            let connect_timeout = Duration::from_secs(5);
            match Client::connect(ClientOptions { connect_timeout, ..self.client_options() }) {
                Ok(client) => return Ok(client),
                Err(allback::Error::Net(NetError::Revoked)) => bail!(
                    "the credential in {} is revoked: move another operator's there",
                    self.dir.join("credentials/operator").display()
                ),
                Err(error) if began.elapsed() > PATIENCE => {
                    return Err(error).context(self.see_logs());
                }
                Err(_) => thread::sleep(Duration::from_millis(100)),
            }
        }
    }

    /// Waits until `count`, added up over the banks, reaches `goal`.
    fn wait_until(
        &self,
        client: &Client,
        what: &str,
        goal: impl Fn() -> Result<usize>,
        count: impl Fn(&BankStatus) -> usize,
    ) -> Result<()> {
        let (began, mut last_note) = (Instant::now(), Instant::now());
        loop {
            self.processes.check(Duration::MAX)?;
            let goal = goal()?;
            let so_far: usize = client.status()?.banks.iter().map(&count).sum();
            if so_far >= goal {
                return Ok(());
            }
            if last_note.elapsed() > Duration::from_secs(10) {
                note(format_args!("{so_far} of {goal} {what}; {}", self.see_logs()));
                last_note = Instant::now();
            }
            thread::sleep(
                (began.elapsed() / 10).clamp(Duration::from_millis(10), Duration::from_secs(1)),
            );
        }
    }

    fn see_logs(&self) -> String {
        format!("the cluster is not ready, and its logs are in {}", self.dir.join("logs").display())
    }
}

/// What `cluster.json` holds.
#[derive(Serialize)]
pub struct Description<'a> {
    join: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    credentials: Option<&'a Path>,
    #[serde(skip_serializing_if = "Option::is_none")]
    status_page: Option<&'a str>,
    processes: Vec<Process<'a>>,
}

/// Gives every bank the time to get its part of the names. Until then, no job can start if the first bank fails.
///
/// That takes a tick or two. But it may never happen, as with `--one-home`, so this waits only for a second.
fn await_shelves(client: &Client) -> Result<()> {
    let banks = Vec::from_iter(client.status()?.banks.iter().map(|bank| bank.id));
    let until = Instant::now() + Duration::from_secs(1);
    for &bank in &banks {
        let is_due_there =
            |name: &String| Shelf::of(name).best_of(banks.iter().copied()) == Some(bank);
        let Some(name) = (0..10_000).map(|n| n.to_string()).find(is_due_there) else { continue };
        while Instant::now() < until && client.home_of(&name).is_ok_and(|home| home != bank) {
            thread::sleep(Duration::from_millis(5));
        }
    }
    Ok(())
}

/// How long the first bank may take to answer. It may have a large snapshot to load.
const PATIENCE: Duration = Duration::from_secs(300);

#[derive(Serialize)]
struct Process<'a> {
    #[serde(flatten)]
    node: &'a Node,
    pid: u32,
}
