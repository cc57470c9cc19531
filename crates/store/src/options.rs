//! A store's settings. Each is also a flag and a variable.

use std::net::SocketAddr;
use std::path::PathBuf;

use allback_net::host_name;
use allback_protocol::link::Address;
use bytesize::ByteSize;

use crate::StoreError;
use crate::cache::all_memory;

/// Where a node keeps tables, and how much of them.
#[derive(Clone, Debug, clap::Args)]
#[group(id = "tables")]
pub struct Options {
    /// The data folder for saved copies of tables. Without one, this worker saves none
    #[arg(long, env = "ALLBACK_DIR")]
    pub dir: Option<PathBuf>,
    /// Where to serve tables to other workers (TCP), and take tasks from them (UDP)
    #[arg(long, env = "ALLBACK_LISTEN", value_name = "HOST:PORT", default_value = LISTEN)]
    pub listen: Address,
    /// How other workers reach this one [default: --listen, or the host's name if that is 0.0.0.0]
    #[arg(long, env = "ALLBACK_ADVERTISE", value_name = "HOST[:PORT]")]
    pub advertise: Option<Address>,
    /// The failure domain: nodes that may be lost together [default: the host's name]
    #[arg(long, env = "ALLBACK_DOMAIN")]
    pub domain: Option<String>,
    /// The most table bytes that this machine's workers together hold in memory, such as 4GiB
    /// [default: a quarter of its memory]
    #[arg(long, env = "ALLBACK_MEMORY_BUDGET", value_name = "SIZE", value_parser = parse_size)]
    #[arg(default_value_t = default_memory_budget(), hide_default_value = true)]
    pub memory_budget: u64,
    /// Where to cache the tables that do not fit in memory [default: --dir, or else /var/tmp]
    #[arg(long, env = "ALLBACK_CACHE_DIR", value_name = "DIR")]
    pub cache_dir: Option<PathBuf>,
    /// The most that this machine's workers together cache on disk [default: until it is nearly full]
    #[arg(long, env = "ALLBACK_CACHE_DISK_BUDGET", value_name = "SIZE", value_parser = parse_size)]
    pub cache_disk_budget: Option<u64>,
    // Gains: tasks map more than fits in memory or may be locked, and a library that outgrows the budget is not
    // fetched again and again. Off, since a disk that gives a wrong byte then gives a wrong answer. Turn it on
    // where the file system has checksums, as ZFS and Btrfs do. See journal/unlocked-mappings.md.
    /// Map tables that are cached on disk without locking them in memory, so that nothing checks what the disk gives
    #[arg(long, env = "ALLBACK_TRUST_CACHE_DISK")]
    pub trust_cache_disk: bool,
    /// Share a cache, and its budgets, only with this machine's workers that give the same name
    #[arg(long, env = "ALLBACK_CACHE_NAME", value_name = "NAME")]
    pub cache_name: Option<String>,
    /// The most table bytes to save on disk [default: until the disk is nearly full]
    #[arg(long, env = "ALLBACK_DISK_BUDGET", value_name = "SIZE", value_parser = parse_size)]
    pub disk_budget: Option<u64>,
    // Gains: another process maps a table without a second copy in memory. That was not measured.
    // Off, since anonymous memory needs no descriptors. Turn it on where tasks run in other
    // processes, as the workers of provers do. See journal/provers.md.
    /// Whether even small copies are files that other processes can map: see
    /// [`Mapped::path`](crate::Mapped::path). Each then takes a file descriptor, until half of
    /// those are in use. Linux only.
    #[arg(skip)]
    pub as_files: bool,
}

/// Whether a node keeps saved copies.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// A worker: it saves copies in its data folder, if it has one, and serves them.
    Disk,
    /// A client: it has only a cache of its own, and does not listen.
    Client,
}

const LISTEN: &str = "127.0.0.1:0";

impl Default for Options {
    fn default() -> Self {
        Options {
            dir: None,
            listen: LISTEN.into(),
            advertise: None,
            domain: None,
            memory_budget: default_memory_budget(),
            cache_dir: None,
            cache_disk_budget: None,
            trust_cache_disk: false,
            cache_name: None,
            disk_budget: None,
            as_files: false,
        }
    }
}

impl Options {
    /// Fixes what its paths mean, since a task may change the working directory.
    pub(crate) fn anchor(&mut self) -> Result<(), StoreError> {
        for path in self.dir.iter_mut().chain(&mut self.cache_dir) {
            *path = std::path::absolute(&path)
                .map_err(|cause| StoreError::Folder { path: path.clone(), cause })?;
        }
        Ok(())
    }

    pub(crate) fn failure_domain(&self) -> String {
        self.domain.clone().unwrap_or_else(host_name)
    }

    pub(crate) fn overflow_folder(&self) -> PathBuf {
        // Unlike /tmp, it is nearly always on a disk.
        self.cache_dir.clone().or(self.dir.clone()).unwrap_or("/var/tmp".into())
    }

    /// How others reach a socket of this node that is `bound` so.
    pub fn address(&self, bound: SocketAddr) -> Address {
        let has_port = |address: &str| {
            address.rsplit_once(':').is_some_and(|(_, port)| port.parse::<u16>().is_ok())
        };
        match &self.advertise {
            Some(address) if has_port(address) && !address.ends_with(":0") => address.clone(),
            Some(host) => format!("{}:{}", host.trim_end_matches(":0"), bound.port()),
            None if bound.ip().is_unspecified() => format!("{}:{}", host_name(), bound.port()),
            None => bound.to_string(),
        }
    }
}

/// A quarter of the machine's memory, or of its container's.
fn default_memory_budget() -> u64 {
    all_memory().unwrap_or(8 << 30) / 4
}

fn parse_size(text: &str) -> Result<u64, String> {
    text.parse::<ByteSize>().map(|size| size.0)
}
