//! A cluster's status page and Prometheus metrics.
//!
//! The monitor is an ordinary client that only asks questions. It takes a [`Sample`] every few
//! seconds, keeps a short history, and answers every browser and scraper from that. So what it costs
//! the banks does not depend on who is looking.

mod access;
mod history;
mod metrics;
mod peer;
mod sample;
mod sampler;
mod server;
mod view;

use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;
use std::{io, thread};

use allback::{Client, ClientOptions};
use parking_lot::Mutex;

use crate::access::Access;
use crate::history::History;
pub use crate::sample::Sample;
use crate::sampler::Sampler;
pub use crate::view::waits_json;

/// Where a monitor listens, and for whom.
#[derive(Clone, Debug, Default, clap::Args)]
#[command(next_help_heading = "Status page and metrics")]
#[group(id = "monitor")]
pub struct Options {
    /// Where to serve them [default: 127.0.0.1:7480, or any port if that is taken]
    #[arg(long, env = "ALLBACK_HTTP", value_name = "IP:PORT")]
    pub http: Option<SocketAddr>,
    /// A file with the password that readers must give. Anything but loopback needs one
    #[arg(long, env = "ALLBACK_HTTP_PASSWORD_FILE", value_name = "FILE")]
    pub http_password_file: Option<PathBuf>,
}

/// Serves the page and the metrics, until the process ends.
pub struct Monitor {
    address: SocketAddr,
    access: Arc<Access>,
    history: Arc<Mutex<History>>,
}

/// Why a monitor cannot start. Retrying cannot help.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// Strangers could have read the page.
    #[error("{0} is not a loopback address, so the status page needs --http-password-file")]
    NeedsPassword(SocketAddr),
    /// The password's file is missing, unreadable or empty.
    #[error("cannot read a password from {}", .0.display())]
    Password(PathBuf, #[source] io::Error),
    /// The address is taken, or is not this machine's.
    #[error("cannot serve the status page on {0}")]
    Listen(SocketAddr, #[source] io::Error),
}

impl Monitor {
    /// Starts serving. There is nothing to show until it is given samples.
    pub fn start(options: &Options) -> Result<Monitor, Error> {
        let wanted = options.http.unwrap_or((Ipv4Addr::LOCALHOST, DEFAULT_PORT).into());
        let access = Arc::new(Access::new(wanted, options.http_password_file.as_deref())?);
        let listener = match TcpListener::bind(wanted) {
            Err(_) if options.http.is_none() => TcpListener::bind((wanted.ip(), 0)),
            listener => listener,
        };
        let history = Arc::<Mutex<History>>::default();
        let address = listener
            .and_then(|listener| server::start(listener, access.clone(), history.clone()))
            .map_err(|error| Error::Listen(wanted, error))?;
        Ok(Monitor { address, access, history })
    }

    /// Where a browser finds the page. The metrics are at `metrics` below it.
    pub fn url(&self) -> String {
        format!("http://{}/", self.address)
    }

    /// Connects to a cluster, however long it is down. Meanwhile the page says what the first bank waits for, if it can tell.
    pub fn connect(&self, options: &ClientOptions) -> Result<Client, allback::Error> {
        loop {
            match Client::connect(options.clone()) {
                Err(ref error @ allback::Error::Unreachable { ref wait, .. }) => {
                    tracing::warn!("still connecting: {error}");
                    self.history.lock().leaderless = Vec::from_iter(wait.as_deref().cloned());
                }
                other => return other,
            }
        }
    }

    /// Samples a cluster for ever. While no bank answers, the last sample ages. If
    /// the cluster is restored from a backup, the history starts afresh.
    pub fn watch(&self, client: &Client) -> ! {
        if client.has_credentials() {
            // Other users of this machine are strangers to such a cluster.
            self.access.keep_private();
        }
        let mut client = client.clone();
        loop {
            let error = self.watch_until_turned_away(&client);
            tracing::warn!("connecting anew: {error}");
            if let Ok(next) = client.reconnect().inspect_err(|_| thread::sleep(LOOK_EVERY)) {
                (client, *self.history.lock()) = (next, History::default());
            }
        }
    }

    fn watch_until_turned_away(&self, client: &Client) -> allback::Error {
        thread::scope(|scope| {
            // Sampling stands still while no bank answers, which is just when this must not.
            let (_sampling, ended) = mpsc::channel::<()>();
            scope.spawn(move || {
                while ended.recv_timeout(LOOK_EVERY) == Err(RecvTimeoutError::Timeout) {
                    self.history.lock().leaderless = client.leaderless();
                }
            });
            let mut sampler = Sampler::default();
            loop {
                match sampler.sample(client) {
                    Ok(sample) => {
                        let shown: Vec<_> = sample.shown().map(|job| job.id).collect();
                        if let Ok(activity) = client.activity(&shown) {
                            self.history.lock().activity = activity;
                        }
                        self.record(sample);
                    }
                    Err(error @ allback::Error::TurnedAway(_)) => return error,
                    Err(error) => tracing::warn!(%error, "cannot sample the cluster"),
                }
                thread::sleep(sampler.interval());
            }
        })
    }

    /// Shows a sample, and adds it to the history.
    pub fn record(&self, sample: Sample) {
        self.history.lock().record(sample);
    }
}

const LOOK_EVERY: Duration = Duration::from_secs(1);
const DEFAULT_PORT: u16 = 7480;

fn unix_ms() -> u64 {
    std::time::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_millis() as u64)
}
