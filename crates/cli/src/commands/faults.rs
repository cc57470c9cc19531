//! Kills a local cluster's processes while a benchmark runs.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::Duration;

use allback::Client;

use super::parse_time;
use crate::local::Cluster;

#[derive(Clone, Copy, clap::Args)]
#[group(id = "faults")]
#[command(next_help_heading = "Local cluster")]
pub struct Faults {
    /// Kill a random worker with SIGKILL this often, as in 5s or 500ms
    #[arg(long, value_name = "TIME", value_parser = parse_time, conflicts_with = "join")]
    kill_workers_every: Option<Duration>,
    /// Kill a random bank's leader with SIGKILL this often
    #[arg(long, value_name = "TIME", value_parser = parse_time, conflicts_with = "join")]
    kill_leaders_every: Option<Duration>,
}

/// Keeps killing until it is dropped.
pub struct Killer(Arc<AtomicU64>);

impl Faults {
    /// Starts the killers that were asked for, each with the name of its figure.
    pub fn start(self, cluster: &Cluster, client: &Client) -> Vec<(&'static str, Killer)> {
        let workers = self.kill_workers_every.map(|period| {
            let cluster = cluster.clone();
            ("workers_killed", Killer::start(period, move || cluster.kill_worker().is_some()))
        });
        let leaders = self.kill_leaders_every.map(|period| {
            let (cluster, client) = (cluster.clone(), client.clone());
            let kill = move || client.status().is_ok_and(|now| cluster.kill_leader(&now).is_some());
            ("leaders_killed", Killer::start(period, kill))
        });
        workers.into_iter().chain(leaders).collect()
    }
}

impl Killer {
    pub fn kills(&self) -> u64 {
        self.0.load(Relaxed)
    }

    fn start(period: Duration, kill: impl Fn() -> bool + Send + 'static) -> Killer {
        let killer = Killer(Arc::default());
        let wanted = Arc::downgrade(&killer.0);
        thread::spawn(move || {
            loop {
                thread::sleep(period);
                let Some(kills) = wanted.upgrade() else { return };
                kills.fetch_add(kill().into(), Relaxed);
            }
        });
        killer
    }
}
