//! A replica's settings. Each is also a flag and a variable.

use std::path::PathBuf;
use std::time::Duration;

use allback_protocol::limits::{DEFAULT_FRONTIER_DISK_MB, DEFAULT_FRONTIER_MB};
use allback_protocol::link::Address;

/// How to run one replica of a bank.
#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// The folder for this replica's log and snapshots
    #[arg(long, env = "ALLBACK_DIR")]
    pub dir: PathBuf,
    /// Where to listen, for workers and for other replicas
    #[arg(long, env = "ALLBACK_LISTEN", default_value = "127.0.0.1:7400", value_name = "ADDR")]
    pub listen: Address,
    /// Where others reach this replica, spelled as when the bank was created [default: --listen]
    #[arg(long, env = "ALLBACK_ADVERTISE", value_name = "ADDR")]
    pub advertise: Option<Address>,
    /// Which bank this is. The first is 0
    #[arg(long, env = "ALLBACK_BANK", default_value_t = 0, value_name = "N")]
    pub bank: u16,
    /// The replicas of the first bank, for every other bank and for spares. A name may stand for several, and
    /// @FILE for those that a file lists
    #[arg(long, env = "ALLBACK_JOIN", value_delimiter = ',', value_name = "ADDRS")]
    pub join: Vec<Address>,
    /// The replicas of this bank. Only a spare without --join needs them
    #[arg(long, env = "ALLBACK_PEERS", value_delimiter = ',', value_name = "ADDRS")]
    pub peers: Vec<Address>,
    /// What this replica may fail together with, such as a rack or a zone [default: the host name]
    #[arg(long, env = "ALLBACK_DOMAIN", value_name = "LABEL")]
    pub domain: Option<String>,
    /// The folder with the cluster's credentials. Without it, only loopback is allowed
    #[arg(long, env = "ALLBACK_CREDENTIALS", value_name = "DIR")]
    pub credentials: Option<PathBuf>,
    /// On how many disks each table is saved, in as many failure domains if there are so many
    #[arg(long, env = "ALLBACK_COPIES", default_value_t = 3, value_name = "N",
          value_parser = clap::value_parser!(u8).range(1..))]
    pub copies: u8,
    /// How many MiB the bank's unfinished tasks may count for. Beyond it, the job with the most fails
    #[arg(long, env = "ALLBACK_FRONTIER_MB", default_value_t = DEFAULT_FRONTIER_MB, value_name = "MIB",
          value_parser = clap::value_parser!(u32).range(1..))]
    pub frontier_mb: u32,
    /// How many MiB of its waiting tasks may go to disk, once they take a quarter of that. With 0, none do
    #[arg(long, env = "ALLBACK_FRONTIER_DISK_MB", default_value_t = DEFAULT_FRONTIER_DISK_MB, value_name = "MIB")]
    pub frontier_disk_mb: u32,
    // Gains: no job or pin waits for another bank, or is lost with one. Off by default, since the first bank then
    // limits the rate of jobs, and no job starts while it is down. Turn it on if the other banks are on
    // machines that may be taken away for good. See journal/homes.md.
    /// Keep every job and pin at the first bank. Give it to that bank's replicas, before any other bank joins
    #[arg(long, env = "ALLBACK_ONE_HOME")]
    pub one_home: bool,
    /// How long a worker may be silent before it is fenced
    #[arg(long, env = "ALLBACK_LEASE_MS", default_value_t = 2500, value_name = "MS")]
    pub lease_ms: u64,
    /// How long another replica may be silent before a spare takes its seat
    #[arg(long, env = "ALLBACK_REPLACE_AFTER_MS", default_value_t = 10_000, value_name = "MS")]
    pub replace_after_ms: u64,
    /// How long it may take to hand over its seat after SIGTERM
    #[arg(long, env = "ALLBACK_DRAIN_TIMEOUT", value_name = "TIME")]
    #[arg(value_parser = humantime::parse_duration, default_value = "30s")]
    pub drain_timeout: Duration,
    // Gains: a seat is handed over even if its spare starts only after the notice, so a bank outlives notice to
    // all of its machines at once. Off by default, since every SIGTERM in a bank without spares would then take
    // all of --drain-timeout. Turn it on where SIGTERM means that the disk goes too. See journal/handing-over-seats.md.
    /// After SIGTERM, wait for all of --drain-timeout even if no spare or no leader answers yet
    #[arg(long, env = "ALLBACK_WAIT_FOR_SPARE")]
    pub wait_for_spare: bool,
    // Gains: `allback stop` works under Kubernetes, which would otherwise restart the old release at once, and so
    // undo the stop. Off by default, since scripts wait for the exit. Turn it on if a service manager restarts
    // whatever exits. See journal/containers.md.
    /// Once it is stopped, drained or removed, do nothing until a signal comes, and only then exit
    #[arg(long, env = "ALLBACK_STAY_STOPPED")]
    pub stay_stopped: bool,
    /// What the status and `allback drain` call this replica's machine [default: the host's name]
    #[arg(long, env = "ALLBACK_HOST_LABEL", value_name = "TEXT")]
    pub host_label: Option<String>,
}

impl Options {
    /// Where others reach this replica.
    pub(crate) fn address(&self) -> &Address {
        self.advertise.as_ref().unwrap_or(&self.listen)
    }
}

/// What a new bank consists of.
#[derive(Clone, Debug, clap::Args)]
#[group(id = "create")]
pub struct CreateOptions {
    /// The data folder of one of the bank's replicas
    #[arg(long, env = "ALLBACK_DIR")]
    pub dir: PathBuf,
    /// Which bank this is. The first is 0
    #[arg(long, env = "ALLBACK_BANK", default_value_t = 0, value_name = "N")]
    pub bank: u16,
    /// The addresses of all its 1, 3 or 5 replicas, this one included
    #[arg(
        long,
        env = "ALLBACK_PEERS",
        value_delimiter = ',',
        required = true,
        value_name = "ADDRS"
    )]
    pub peers: Vec<Address>,
}

/// Whose bank has not run since it was created or restored.
#[derive(Clone, Debug, clap::Args)]
#[group(id = "first-start")]
pub struct FirstStartOptions {
    /// The data folder that `create` or `restore` has written
    #[arg(long, env = "ALLBACK_DIR")]
    pub dir: PathBuf,
}

/// Which replica's disk is gone, and whom to tell.
#[derive(Clone, Debug, clap::Args)]
#[group(id = "gone")]
pub struct GoneOptions {
    /// The address of the replica whose disk is gone for good
    #[arg(value_name = "ADDR")]
    pub address: Address,
    /// Which bank it is of. The first is 0
    #[arg(long, env = "ALLBACK_BANK", default_value_t = 0, value_name = "N")]
    pub bank: u16,
    /// The addresses of all the bank's other replicas
    #[arg(long, env = "ALLBACK_PEERS", value_delimiter = ',', required = true)]
    #[arg(value_name = "ADDRS")]
    pub peers: Vec<Address>,
    /// The folder with the cluster's credentials. Without it, only loopback is allowed
    #[arg(long, env = "ALLBACK_CREDENTIALS", value_name = "DIR")]
    pub credentials: Option<PathBuf>,
}

/// Whose state to save from before an entry that panics.
#[derive(Clone, Debug, clap::Args)]
#[group(id = "salvage")]
pub struct SalvageOptions {
    /// The address of this replica's seat
    #[arg(value_name = "ADDR")]
    pub address: Address,
    /// Its data folder
    #[arg(long, env = "ALLBACK_DIR")]
    pub dir: PathBuf,
    /// What this command has printed at most of the seats. Without it, nothing is changed
    #[arg(long, value_delimiter = ',')]
    pub proofs: Vec<String>,
}
