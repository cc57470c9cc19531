//! The settings of clients and workers. Each is also a flag and a variable.

use std::path::PathBuf;
use std::time::Duration;

use allback_net::{NetError, Security};
use allback_protocol::credential::Role;

use crate::error::check_pool;
use crate::{LogOptions, TableOptions};

/// How to reach a cluster.
#[derive(Clone, Debug, clap::Args)]
pub struct ClientOptions {
    /// Replicas of any of the cluster's banks. Name those of two, so that one may be down. A name may stand
    /// for several, and @FILE for those that a file lists. Both are read again when needed
    #[arg(long, env = "ALLBACK_JOIN", value_name = "HOST:PORT,...")]
    #[arg(value_delimiter = ',', required = true)]
    pub join: Vec<String>,
    /// The folder with the cluster's credentials. Without it, only loopback addresses work
    #[arg(long, env = "ALLBACK_CREDENTIALS", value_name = "DIR")]
    pub credentials: Option<PathBuf>,
    /// How long to try at first. Once connected, a node waits out any outage. With the default, a client
    /// gives up sooner if every address is unknown or refuses it
    #[arg(long, env = "ALLBACK_CONNECT_TIMEOUT", value_name = "TIME")]
    #[arg(value_parser = humantime::parse_duration, default_value = "15s")]
    pub connect_timeout: Duration,
}

impl ClientOptions {
    /// The addresses of `join`, and those that have been learnt since.
    pub(crate) fn join_with(&self, learnt: Vec<String>) -> Vec<String> {
        let new = learnt.into_iter().filter(|address| !self.join.contains(address));
        self.join.iter().cloned().chain(new).collect()
    }

    /// Reads the credentials: those that are named, or else those that this user's `allback up` has made.
    pub(crate) fn security(&self, roles: &[Role]) -> Result<Security, NetError> {
        let dir = self.credentials.clone().or_else(|| allback_net::find_credentials(&self.join));
        Security::load(dir.as_deref(), roles)
    }
}

/// How a worker runs.
#[derive(Clone, Debug, clap::Args)]
pub struct WorkerOptions {
    /// How to reach the cluster.
    #[command(flatten)]
    pub cluster: ClientOptions,
    /// The bank to join [default: the one with the fewest workers]
    #[arg(long, env = "ALLBACK_BANK")]
    pub bank: Option<u16>,
    /// Run only the tasks that ask for one of these pools. Those that ask for none are in `default`
    /// [default: default]
    #[arg(long, env = "ALLBACK_POOL", value_name = "NAME,...")]
    #[arg(value_delimiter = ',', value_parser = |name: &str| check_pool(name).map(String::from))]
    pub pool: Vec<String>,
    /// How many tasks may run at once, each on a thread. Raise it for tasks that mostly wait
    /// [default: --cores]
    #[arg(long, env = "ALLBACK_SLOTS", value_parser = clap::value_parser!(u32).range(1..=65_536))]
    pub slots: Option<u32>,
    /// How many more tasks may wait for table bytes, each on a thread, while others use their slots
    /// [default: --slots; at least 4, but for provers]
    #[arg(long, env = "ALLBACK_WAITING_TASKS", value_name = "N")]
    #[arg(value_parser = clap::value_parser!(u32).range(..=65_536))]
    pub waiting_tasks: Option<u32>,
    /// How many threads run at once while tasks take only microseconds [default: the machine's cores]
    #[arg(long, env = "ALLBACK_CORES", value_parser = clap::value_parser!(u32).range(1..=1024))]
    pub cores: Option<u32>,
    /// The most memory that its tasks may use together, with the processes that they start, such as 8GiB
    /// [default: what its machine and control groups allow, less an eighth and --memory-budget]
    #[arg(long, env = "ALLBACK_TASK_MEMORY", value_name = "SIZE", value_parser = parse_task_memory)]
    pub task_memory: Option<u64>,
    /// How long running tasks may take to finish after SIGTERM, and saved copies to be replaced
    #[arg(long, env = "ALLBACK_DRAIN_TIMEOUT", value_name = "TIME")]
    #[arg(value_parser = humantime::parse_duration, default_value = "30s")]
    pub drain_timeout: Duration,
    /// Exit with this code after `allback drain`, for a service manager that restarts workers otherwise
    #[arg(long, env = "ALLBACK_DRAINED_EXIT_CODE", value_name = "CODE")]
    pub drained_exit_code: Option<u8>,
    /// How long a task may go on once it is cancelled or over its limit, before the worker drains and
    /// starts its program anew. While other tasks run too, it waits up to 15 times as long
    #[arg(long, env = "ALLBACK_STOP_TIMEOUT", value_name = "TIME")]
    #[arg(value_parser = humantime::parse_duration, default_value = "2s")]
    pub stop_timeout: Duration,
    /// The name of this worker's machine, in the status and for tasks that must run on another [default: the host's name]
    #[arg(long, env = "ALLBACK_HOST_LABEL", value_name = "TEXT")]
    pub host_label: Option<String>,
    /// Where it keeps tables.
    #[command(flatten)]
    pub tables: TableOptions,
}

/// A worker program's whole command line, as [`Worker::main`](crate::Worker::main) reads it.
#[derive(Clone, Debug, clap::Parser)]
#[command(about = "Runs tasks for an allback cluster", long_about = None)]
pub struct WorkerFlags {
    /// How it runs.
    #[command(flatten)]
    pub options: WorkerOptions,
    /// How it logs.
    #[command(flatten)]
    pub logging: LogOptions,
}

impl ClientOptions {
    pub(crate) const CONNECT_TIMEOUT: Duration = Duration::from_secs(15);

    /// The defaults, for the cluster that has replicas at `join`.
    pub fn new(join: impl IntoIterator<Item = impl Into<String>>) -> Self {
        let join = join.into_iter().map(Into::into).collect();
        ClientOptions { join, credentials: None, connect_timeout: Self::CONNECT_TIMEOUT }
    }
}

impl WorkerOptions {
    /// The defaults, for this cluster.
    pub fn new(cluster: ClientOptions) -> Self {
        let (drain_timeout, tables) = (Duration::from_secs(30), TableOptions::default());
        WorkerOptions {
            cluster,
            bank: None,
            pool: Vec::new(),
            slots: None,
            waiting_tasks: None,
            cores: None,
            task_memory: None,
            drain_timeout,
            drained_exit_code: None,
            stop_timeout: Duration::from_secs(2),
            host_label: None,
            tables,
        }
    }
}

fn parse_task_memory(text: &str) -> Result<u64, String> {
    let bytes = text.parse::<bytesize::ByteSize>()?.0;
    if bytes < 16 << 20 { Err("it must be at least 16MiB".into()) } else { Ok(bytes) }
}

/// Reads a time for clap: seconds, or with a unit as in `500ms` or `2m`.
#[doc(hidden)]
pub fn parse_time(text: &str) -> Result<Duration, String> {
    match text.parse() {
        Ok(seconds) => Duration::try_from_secs_f64(seconds).map_err(|error| error.to_string()),
        Err(_) => humantime::parse_duration(text).map_err(|error| error.to_string()),
    }
}
