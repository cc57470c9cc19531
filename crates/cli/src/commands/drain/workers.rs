//! The part of a drain that ends workers, and finds out whether tables still need their folders.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant, SystemTime};

use allback::status::{ClusterStatus, Fence, WorkerStatus};
use allback::{Client, DiskId, WorkerId};
use anyhow::{Result, ensure};

use super::unanswered::Unanswered;
use super::{Obstacle, RESTART};

/// The workers that are to leave.
pub struct Workers {
    hosts: Vec<String>,
    /// Each process that was ever found, by host and process id, and its identity at that time.
    found: BTreeMap<(String, u32), WorkerId>,
    disks: BTreeSet<DiskId>,
    pub unanswered: Unanswered,
    /// Those that were fenced, and until when each is expected back. They have not left of their own accord.
    fenced: BTreeMap<WorkerId, Instant>,
    /// How many tables were short when copying was last seen to go on, and when that was.
    headway: Option<(u64, Instant)>,
}

/// Workers whose time has run out are waited for until nothing has been copied for so long.
const STANDSTILL: Duration = Duration::from_secs(10);

/// The workers on these hosts.
pub fn on<'a>(
    status: &'a ClusterStatus,
    hosts: &'a [String],
) -> impl Iterator<Item = &'a WorkerStatus> {
    status.banks.iter().flat_map(|bank| &bank.workers).filter(|it| is_named(&it.host, hosts))
}

fn fences<'a>(status: &'a ClusterStatus, hosts: &'a [String]) -> impl Iterator<Item = &'a Fence> {
    status.banks.iter().flat_map(|bank| &bank.fences).filter(|it| is_named(&it.host, hosts))
}

fn is_named(label: &str, hosts: &[String]) -> bool {
    // Slurm's workers add their allocation to the name of their node.
    hosts.iter().any(|host| label == host || label.split('#').next() == Some(host))
}

impl Workers {
    pub fn new<'a>(hosts: impl Iterator<Item = &'a String>, status: &ClusterStatus) -> Workers {
        let hosts = Vec::from_iter(hosts.cloned());
        let unix_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let age = |fence: &Fence| unix_time.saturating_sub(Duration::from_millis(fence.unix_ms));
        let back_by = |fence| Instant::now() + RESTART.saturating_sub(age(fence));
        let fenced = fences(status, &hosts).map(|it| (it.worker, back_by(it))).collect();
        Workers {
            hosts,
            found: BTreeMap::new(),
            disks: BTreeSet::new(),
            unanswered: Unanswered::default(),
            fenced,
            headway: None,
        }
    }

    pub fn count(&self) -> usize {
        self.found.len()
    }

    pub fn give_notice(&mut self, client: &Client, status: &ClusterStatus) -> Result<Obstacle> {
        for worker in on(status, &self.hosts) {
            self.found.entry((worker.host.clone(), worker.pid)).or_insert(worker.id);
        }
        self.unanswered.follow(status);
        let present = Vec::from_iter(on(status, &self.hosts).map(|worker| worker.id));
        if present.is_empty() {
            return Ok(None);
        }
        let notices = client.give_notice(&present)?.unwrap_or_default();
        self.disks.extend(notices.draining.iter().filter_map(|&(_, disk)| disk));
        let given = BTreeMap::from_iter(notices.draining);
        for worker in on(status, &self.hosts) {
            match given.get(&worker.id) {
                Some(&Some(disk)) if notices.silent.contains(&worker.id) => {
                    self.unanswered.sent(worker, disk, status)
                }
                Some(&Some(disk)) => self.unanswered.answered(disk),
                _ => {}
            }
        }
        let have_all = given.len() == present.len() && notices.silent.is_empty();
        Ok((!have_all).then(|| "not all workers have their notice".into()))
    }

    /// A worker is gone too if it was killed, or was down all along. So only the tables' homes can tell.
    pub fn check_folders(&mut self, client: &Client, before: &ClusterStatus) -> Result<Obstacle> {
        // One whose time has run out joins again, only to keep its tables in reach.
        let have_joined_again = on(before, &self.hosts)
            .any(|worker| self.found.get(&(worker.host.clone(), worker.pid)) != Some(&worker.id));
        if !have_joined_again && let Some(obstacle) = self.presence(before) {
            return Ok(Some(obstacle));
        }
        let unknown = Ok(Some("not all copies are known to be replaced".into()));
        let disks = Vec::from_iter(self.disks.iter().copied());
        let reliance = client.reliance_on_hosts(&disks, |host| is_named(host, &self.hosts))?;
        let Some(reliance) = reliance else { return unknown };
        // A home hears late of other banks' workers. One that it has counted on may have gone, or may just have
        // started on these hosts. Identities never come back, so a later status shows either.
        let after = client.status()?;
        let live = after.banks.iter().flat_map(|bank| &bank.workers).map(|it| it.id).collect();
        let was_asked = |id| before.banks.iter().any(|bank| bank.id == id);
        if !after.unreachable.is_empty()
            || !after.banks.iter().all(|bank| was_asked(bank.id))
            || !reliance.counted_on.is_subset(&live)
        {
            return unknown;
        }
        let (short, hosts, presence) =
            (reliance.short, self.hosts.join(", "), self.presence(&after));
        if short == 0 {
            return Ok(presence);
        }
        self.headway.take_if(|&mut (before, _)| reliance.being_copied > 0 || short < before);
        let (_, since) = *self.headway.get_or_insert((short, Instant::now()));
        ensure!(
            !have_joined_again || since.elapsed() < STANDSTILL,
            "{short} tables still need the data folders on {hosts}: the workers there stay, \
             without tasks, until others in two failure domains have room"
        );
        ensure!(
            reliance.stranded == 0 || presence.is_some(),
            "{short} tables still need the data folders on {hosts}, or that of a worker which is \
             down: keep those"
        );
        Ok(Some(format!("{short} tables still need the data folders")))
    }

    /// Why the hosts cannot be taken to be without workers.
    fn presence(&mut self, status: &ClusterStatus) -> Obstacle {
        let now = Instant::now();
        for fence in fences(status, &self.hosts) {
            self.fenced.entry(fence.worker).or_insert(now + RESTART);
        }
        if let Some(WorkerStatus { id, host, .. }) = on(status, &self.hosts).next() {
            return Some(format!("worker {id} on {host} has not left"));
        }
        let (id, _) = self.fenced.iter().find(|&(_, &back_by)| now < back_by)?;
        Some(format!("worker {id} was fenced, and may be about to start again"))
    }
}
