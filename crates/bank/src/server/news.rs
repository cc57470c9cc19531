//! Publishes this bank's [`Feed`], keeps copies of the other banks', and tells its workers what they need of those.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use allback_protocol::feed::{Changes, Fact, News, Subject, Version};
use allback_protocol::kind::TaskTypes;
use allback_protocol::link::Time;
use allback_protocol::loan::Epoch;
use allback_protocol::message::Profile;
use allback_protocol::size::Sizes;
use allback_protocol::tables::{Condition, Disk};
use allback_protocol::{BankId, JobId, WorkerId};

use super::attendance::Workers;
use super::feed::{Cursor, Feed};
use super::links::Links;
use crate::Bank;

/// Bounds that improve faster than this are told together.
const BOUNDS_INTERVAL: Duration = Duration::from_millis(20);
/// A worker is told of epochs, routes and the bank's other workers at most this often.
const NEWS_INTERVAL: Duration = Duration::from_millis(140);
/// The same for jobs that end. Each time takes a list of all that is left.
const ENDINGS_INTERVAL: Duration = Duration::from_secs(1);
/// So many shipped jobs are named after their ends. A worker that misses one keeps its processes for some seconds.
const ENDINGS_KEPT: usize = 16;

/// Workers are told of a change in the domains for each of them only if it is by this much, or else every
/// worker of the cluster would hear of every death.
const NOTABLE_CHANGE: f32 = 1.0 / 16.0;

pub(super) struct Feeds {
    own: BankId,
    by_bank: BTreeMap<BankId, Feed>,
    has_new_bounds: bool,
    told_bounds_at: Time,
    ended_at: Time,
    /// As in [`News::domains_per_worker`].
    domains_per_worker: Option<f32>,
    /// Whether any bank's workers have changed since that was worked out.
    has_new_workers: bool,
}

/// What one worker has been told.
#[derive(Default)]
pub(super) struct Follower {
    cursors: BTreeMap<BankId, Cursor>,
    banks: Vec<(BankId, bool)>,
    epoch: Option<Epoch>,
    domains_per_worker: Option<f32>,
    due_at: Time,
    /// The last round with new bounds of which it has had them all.
    bounds_at: Time,
}

impl Feeds {
    pub fn new(bank: &Bank) -> Feeds {
        let by_bank = [(bank.id, Feed::new(bank.position))].into();
        let (has_new_bounds, told_bounds_at, ended_at, domains_per_worker, has_new_workers) =
            Default::default();
        let mut feeds = Feeds {
            own: bank.id,
            by_bank,
            has_new_bounds,
            told_bounds_at,
            ended_at,
            domains_per_worker,
            has_new_workers,
        };
        bank.jobs.from(None).for_each(|(job, _)| feeds.publish_bounds(bank, job));
        feeds
    }

    fn publish_bounds(&mut self, bank: &Bank, job: JobId) {
        if bank.jobs.is_open(job) && bank.bounds(job).next().is_some() {
            self.own().publish(Fact::Bounds(job, bank.bounds(job).cloned().collect()));
            self.has_new_bounds = true;
        }
    }

    /// The state has news of this job: better bounds, or its end.
    pub fn publish_job(&mut self, bank: &Bank, job: JobId) {
        if bank.jobs.is_open(job) {
            return self.publish_bounds(bank, job);
        }
        let mut jobs = match self.own().get(Subject::Endings) {
            Some(Fact::Endings(jobs)) => jobs.clone(),
            _ => Vec::new(),
        };
        jobs.insert(0, job);
        jobs.truncate(ENDINGS_KEPT);
        self.own().publish(Fact::Endings(jobs));
        self.has_new_bounds = true;
    }

    /// Once a tick: publishes all else that has changed in the state.
    pub fn publish(&mut self, bank: &Bank, workers: &Workers, links: &Links, now: Time) {
        let tells_endings = now >= self.ended_at + ENDINGS_INTERVAL;
        self.ended_at = if tells_endings { now } else { self.ended_at };
        let (feed, live, mut members) =
            (self.own(), &bank.identities.live, bank.identities.members());
        let mut has_new_workers = false;
        for bucket in 0.. {
            match members.next() {
                None if feed.get(Subject::Bucket(bucket)).is_none() => break,
                member => has_new_workers |= feed.publish(Fact::Bucket(bucket, member.flatten())),
            }
        }
        for (&worker, identity) in live {
            if let Some(disk) = identity.profile.disk.clone() {
                let condition =
                    workers.get(&worker).map_or(Condition::Silent, |it| it.condition(links));
                feed.publish(Fact::Disk(worker, disk, condition));
            }
        }
        feed.publish(Fact::Types(bank.queues.known().clone()));
        feed.publish(Fact::Sizes(bank.queues.sizes().clone()));
        feed.withdraw(|subject| match subject {
            Subject::Disk(worker) => !live.contains_key(&worker),
            Subject::Bounds(job) => tells_endings && !bank.jobs.is_open(job),
            Subject::Bucket(_) | Subject::Types | Subject::Sizes | Subject::Endings => false,
        });
        if std::mem::take(&mut self.has_new_workers) || has_new_workers {
            self.count_domains();
        }
    }

    fn count_domains(&mut self) {
        let (mut domains, mut takers) = (BTreeSet::new(), 0);
        for fact in self.by_bank.values().flat_map(Feed::facts) {
            if let Fact::Bucket(_, Some(member)) = fact {
                domains.extend(member.domain.as_deref());
                takers += usize::from(member.takes_tasks);
            }
        }
        let new = (domains.len() as f32 / takers.max(1) as f32).min(1.0);
        let is_notable = |old: f32| (new - old).abs() > NOTABLE_CHANGE * old;
        if takers > 0 && self.domains_per_worker.is_none_or(is_notable) {
            self.domains_per_worker = Some(new);
        }
    }

    /// Takes what another bank has published.
    pub fn handle_changes(&mut self, from: BankId, changes: Changes) {
        self.has_new_bounds |= changes.facts.iter().any(|(_, it)| it.is_urgent());
        self.has_new_workers |= changes.facts.iter().any(|(_, it)| matches!(it, Fact::Bucket(..)));
        self.by_bank.entry(from).or_default().handle_changes(changes);
    }

    pub fn remove(&mut self, bank: BankId) {
        self.has_new_workers |= self.by_bank.remove(&bank).is_some();
    }

    /// What the workers of `bank` can run, once it has said.
    pub fn types(&self, bank: BankId) -> Option<&TaskTypes> {
        match self.by_bank.get(&bank)?.get(Subject::Types)? {
            Fact::Types(types) => Some(types),
            _ => None,
        }
    }

    /// How large the workers of `bank` are, once it has said.
    pub fn sizes(&self, bank: BankId) -> Option<&Sizes> {
        match self.by_bank.get(&bank)?.get(Subject::Sizes)? {
            Fact::Sizes(sizes) => Some(sizes),
            _ => None,
        }
    }

    /// The disks of the workers of `bank`, once it has said.
    pub fn disks(&self, bank: BankId) -> Option<impl Iterator<Item = (WorkerId, &Disk)> + Clone> {
        let feed = self.by_bank.get(&bank).filter(|feed| feed.is_complete())?;
        Some(feed.facts().filter_map(|fact| match fact {
            Fact::Disk(worker, disk, _) => Some((*worker, disk)),
            _ => None,
        }))
    }

    /// The conditions of those disks.
    pub fn conditions(&self, bank: BankId) -> impl Iterator<Item = (WorkerId, Condition)> {
        self.by_bank.get(&bank).into_iter().flat_map(Feed::facts).filter_map(|fact| match *fact {
            Fact::Disk(worker, _, condition) => Some((worker, condition)),
            _ => None,
        })
    }

    /// The worker of `bank` that has this `key`, unless it takes no tasks.
    pub fn worker_for(&self, bank: BankId, key: u64) -> Option<WorkerId> {
        self.by_bank.get(&bank)?.member_for(key).filter(|it| it.takes_tasks).map(|it| it.id)
    }

    /// How many workers `bank` has, once it has said.
    pub fn workers(&self, bank: BankId) -> Option<usize> {
        let feed = self.by_bank.get(&bank).filter(|feed| feed.is_complete())?;
        Some(feed.workers())
    }

    /// When listeners should be told of new bounds, which do not wait for a tick.
    pub fn poll_timeout(&self) -> Time {
        if self.has_new_bounds { self.told_bounds_at + BOUNDS_INTERVAL } else { Time::MAX }
    }

    /// Every listener is about to be asked for.
    pub fn begin_round(&mut self, now: Time) {
        if std::mem::take(&mut self.has_new_bounds) {
            self.told_bounds_at = now;
        }
    }

    /// What another bank has yet to hear, if anything.
    pub fn for_peer(&self, cursor: &mut Cursor) -> Option<Changes> {
        self.by_bank[&self.own].changes(cursor, |_| true)
    }

    /// What a worker is to hear now, if anything. Unless the bank `trades`, no route is open.
    pub fn for_worker(
        &self,
        (follower, profile): (&mut Follower, &Profile),
        bank: &Bank,
        trades: bool,
        now: Time,
    ) -> Option<News> {
        // Bounds are not held back.
        let is_behind =
            |(id, cursor)| self.by_bank.get(id).is_some_and(|it| it.has_bounds_for(cursor));
        if follower.bounds_at == self.told_bounds_at || !follower.cursors.iter().any(is_behind) {
            follower.bounds_at = self.told_bounds_at;
            if now < follower.due_at {
                return None;
            }
        }
        let wants = |of, subject| match subject {
            Subject::Bucket(_) => of == self.own && profile.inbox.is_some(),
            Subject::Bounds(_) => !profile.is_client(),
            Subject::Endings => profile.types.iter().any(|(kind, name)| kind.is_shipped(name)),
            Subject::Disk(_) | Subject::Types | Subject::Sizes => false,
        };
        let changes = bank.directory.ids().filter_map(|id| {
            let (feed, cursor) = (self.by_bank.get(&id)?, follower.cursors.entry(id).or_default());
            Some((id, feed.changes(cursor, |subject| wants(id, subject))?))
        });
        let (changes, epoch): (Vec<_>, _) = (changes.collect(), bank.epochs.current());
        let routes = bank.directory.openness().map(|(id, is_open)| (id, is_open && trades));
        let banks = routes.clone().ne(follower.banks.iter().copied()).then(|| {
            follower.banks = routes.collect();
            follower.banks.clone()
        });
        let domains_per_worker = self.domains_per_worker;
        let is_told =
            (follower.epoch, follower.domains_per_worker) == (Some(epoch), domains_per_worker);
        if is_told && banks.is_none() && changes.is_empty() {
            return None;
        }
        (follower.epoch, follower.domains_per_worker) = (Some(epoch), domains_per_worker);
        follower.due_at = now + NEWS_INTERVAL;
        Some(News { banks, changes, epoch, domains_per_worker })
    }

    /// How many jobs it keeps bounds of.
    pub fn remembered(&self) -> usize {
        let facts = self.by_bank.values().flat_map(Feed::facts);
        facts.filter(|fact| matches!(fact, Fact::Bounds(..))).count()
    }

    fn own(&mut self) -> &mut Feed {
        self.by_bank.get_mut(&self.own).expect("a bank that is removed has no leader")
    }
}

impl Follower {
    /// One that has heard so far of each bank.
    pub fn new(versions: Vec<(BankId, Version)>) -> Follower {
        let cursors = versions.into_iter().map(|(bank, version)| (bank, Cursor::at(version)));
        Follower { cursors: cursors.collect(), ..Follower::default() }
    }
}
