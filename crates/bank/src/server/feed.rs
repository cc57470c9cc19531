//! One bank's [feed](allback_protocol::feed): the original at its own leader, or another's copy.
//!
//! Whoever has heard up to some version has every fact that has not changed since, and is never told
//! anything older. So a worker that has gone never comes back, whichever leader passes the news on.

use std::collections::BTreeMap;
use std::mem::discriminant;
use std::ops::Bound::{Excluded, Unbounded};

use allback_protocol::feed::{Changes, Fact, Subject, Version};
use allback_protocol::fleet::{Member, bucket_for};
use allback_protocol::limits::PAGE_BYTES;

#[derive(Default)]
pub(super) struct Feed {
    version: Version,
    /// That of the last bound to improve.
    bounds_version: Version,
    facts: BTreeMap<Version, Fact>,
    versions: BTreeMap<Subject, Version>,
    /// How many of the facts are buckets that have a worker.
    workers: usize,
    /// Rises whenever facts are withdrawn, so that each listener is told once which are left.
    listings: u64,
    /// The last subject of each sort to be withdrawn, and `listings` before that. Without these, the death
    /// of one worker would send every worker of every bank a listing, though none of them follows disks.
    withdrawn: Vec<(Subject, u64)>,
    /// A copy that lacks some pages passes nothing on: its listing would withdraw what is in those.
    is_complete: bool,
}

/// How far a listener has been told, on its present link.
#[derive(Default)]
pub(super) struct Cursor {
    version: Version,
    listings: u64,
}

impl Cursor {
    pub fn at(version: Version) -> Cursor {
        Cursor { version, listings: 0 }
    }
}

impl Feed {
    /// The original, of a leader that begins at this position of the log. A leader that has applied
    /// an entry is followed by one that begins later, and one that has not, by one that says the same.
    pub fn new(origin: u64) -> Feed {
        let version = Version { origin, change: 0 };
        Feed { version, listings: 1, is_complete: true, ..Feed::default() }
    }

    pub fn get(&self, subject: Subject) -> Option<&Fact> {
        self.versions.get(&subject).map(|version| &self.facts[version])
    }

    /// In the order of their subjects.
    pub fn facts(&self) -> impl Iterator<Item = &Fact> + Clone {
        self.versions.values().map(|version| &self.facts[version])
    }

    /// Who is in the bucket of this `key`.
    pub fn member_for(&self, key: u64) -> Option<&Member> {
        let member = |subject| match self.get(subject)? {
            Fact::Bucket(bucket, member) => Some(*bucket as usize).zip(member.as_ref()),
            _ => None,
        };
        let buckets = self.versions.range(..=Subject::Bucket(u32::MAX));
        let (last, _) = buckets.rev().find_map(|(&subject, _)| member(subject))?;
        member(Subject::Bucket(bucket_for(key, last + 1) as u32)).map(|(_, it)| it)
    }

    pub fn workers(&self) -> usize {
        self.workers
    }

    pub fn is_complete(&self) -> bool {
        self.is_complete
    }

    pub fn has_bounds_for(&self, cursor: &Cursor) -> bool {
        self.bounds_version > cursor.version
    }

    /// Says whether it is news.
    pub fn publish(&mut self, fact: Fact) -> bool {
        let is_news = self.get(fact.subject()) != Some(&fact);
        if is_news {
            self.version.change += 1;
            self.insert(self.version, fact);
        }
        is_news
    }

    pub fn withdraw(&mut self, which: impl Fn(Subject) -> bool) {
        self.version.change += u64::from(self.remove(which));
    }

    /// Brings a copy up to date.
    pub fn handle_changes(&mut self, changes: Changes) {
        if changes.version < self.version {
            return;
        }
        self.remove(|subject| changes.withdraws(subject));
        // The leader before this one may have told its listeners of facts that this copy never had.
        self.listings = self.listings.max(1);
        let heard = std::mem::replace(&mut self.version, changes.version);
        let news = changes.facts.into_iter().filter(|(version, _)| *version > heard);
        news.for_each(|(version, fact)| self.insert(version, fact));
        self.is_complete = changes.is_last;
    }

    /// The next page of what a listener `wants` and has yet to hear, if there is any.
    pub fn changes(&self, cursor: &mut Cursor, wants: impl Fn(Subject) -> bool) -> Option<Changes> {
        if !self.is_complete || cursor.version > self.version {
            return None;
        }
        let (mut facts, mut bytes) = (Vec::new(), 0);
        let unheard = self.facts.range((Excluded(cursor.version), Unbounded));
        for (&version, fact) in unheard.filter(|(_, fact)| wants(fact.subject())) {
            if bytes >= PAGE_BYTES {
                return Some(Changes { version: cursor.version, facts, ..Changes::default() });
            }
            (cursor.version, bytes) = (version, bytes + bytes_of(fact));
            facts.push((version, fact.clone()));
        }
        let is_unheard = |&(subject, at): &(_, u64)| at >= cursor.listings && wants(subject);
        let needs_listing = cursor.listings == 0 || self.withdrawn.iter().any(is_unheard);
        *cursor = Cursor { version: self.version, listings: self.listings };
        let listing =
            needs_listing.then(|| self.versions.keys().copied().filter(|it| wants(*it)).collect());
        let is_news = needs_listing || !facts.is_empty();
        is_news.then_some(Changes { version: self.version, facts, is_last: true, listing })
    }

    fn insert(&mut self, version: Version, fact: Fact) {
        // Only a sender that is broken gives two facts one version.
        if self.facts.contains_key(&version) {
            return;
        }
        if fact.is_urgent() {
            self.bounds_version = self.bounds_version.max(version);
        }
        let old =
            self.versions.insert(fact.subject(), version).and_then(|old| self.facts.remove(&old));
        self.workers = self.workers + workers_in(&fact) - old.as_ref().map_or(0, workers_in);
        self.facts.insert(version, fact);
    }

    /// Says whether there was any.
    fn remove(&mut self, which: impl Fn(Subject) -> bool) -> bool {
        let mut any = false;
        for (subject, version) in self.versions.extract_if(.., |&subject, _| which(subject)) {
            any |=
                self.facts.remove(&version).inspect(|it| self.workers -= workers_in(it)).is_some();
            self.withdrawn.retain(|(other, _)| discriminant(other) != discriminant(&subject));
            self.withdrawn.push((subject, self.listings));
        }
        self.listings += u64::from(any);
        any
    }
}

fn workers_in(fact: &Fact) -> usize {
    matches!(fact, Fact::Bucket(_, Some(_))).into()
}

/// Roughly.
fn bytes_of(fact: &Fact) -> usize {
    match fact {
        Fact::Bounds(_, bounds) => bounds.iter().map(|bound| 32 + bound.name.len()).sum(),
        Fact::Endings(jobs) => 8 * jobs.len(),
        Fact::Bucket(..) | Fact::Disk(..) | Fact::Types(_) | Fact::Sizes(_) => 128,
    }
}

#[cfg(test)]
mod tests {
    use allback_protocol::bound::{Bound, Score, Sense};
    use allback_protocol::limits::{MAX_BOUNDS, MAX_NAME_BYTES};
    use allback_protocol::{BankId, JobId, codec};

    use super::*;

    /// A job's bounds, as large as they can be.
    fn bounds(job: u64, score: i64) -> Fact {
        let name = |n| format!("{n:0MAX_NAME_BYTES$}");
        let bound = |n| Bound { name: name(n), sense: Sense::Min, score: Score::Int(score) };
        Fact::Bounds(JobId::new(BankId::FIRST, job), (0..MAX_BOUNDS).map(bound).collect())
    }

    fn pages(feed: &Feed, cursor: &mut Cursor) -> Vec<Changes> {
        std::iter::from_fn(|| feed.changes(cursor, |_| true)).collect()
    }

    #[test]
    fn the_most_bounds_that_there_can_be_go_in_pages_and_the_list_comes_last() {
        let (mut feed, facts) = (Feed::new(1), (0..500).map(|job| bounds(job, i64::MIN)));
        facts.clone().for_each(|fact| _ = feed.publish(fact));
        let pages = pages(&feed, &mut Cursor::default());
        assert!(pages.iter().all(|page| codec::encode(page).len() < 2 * PAGE_BYTES));
        assert!(pages.iter().flat_map(|page| &page.facts).map(|(_, it)| it.clone()).eq(facts));
        assert_eq!(pages.iter().position(|page| page.listing.is_some()), Some(pages.len() - 1));
    }

    #[test]
    fn a_listener_that_is_up_to_date_is_sent_only_what_changes() {
        let (mut feed, mut cursor) = (Feed::new(1), Cursor::default());
        (0..9).for_each(|job| _ = feed.publish(bounds(job, 1)));
        pages(&feed, &mut cursor);
        (0..9).for_each(|job| _ = feed.publish(bounds(job, (job != 4).into())));
        let [Changes { facts, listing: None, .. }] = &pages(&feed, &mut cursor)[..] else {
            panic!()
        };
        assert!(facts.iter().map(|(_, fact)| fact).eq([&bounds(4, 0)]));
    }

    /// A listener hears a source through a relay. Leaders change and links break between any two pages.
    #[test]
    fn a_listener_never_goes_back_and_ends_with_what_the_source_has() {
        for seed in 0..12 {
            let mut random = fastrand::Rng::with_seed(seed);
            let (mut source, mut relay, mut listener) =
                (Feed::new(1), Feed::default(), Feed::default());
            let (mut first, mut second) = (Cursor::default(), Cursor::default());
            let (mut jobs, mut gone) = (0..0, Vec::new());
            for step in 2..150 {
                match random.u8(..12) {
                    0 => jobs = jobs.start..jobs.end + random.u64(..40),
                    1 => jobs.start = random.u64(jobs.start..=jobs.end.min(jobs.start + 20)),
                    2 => (source, first) = (Feed::new(step), Cursor::default()),
                    3 => {
                        (relay, first, second) =
                            (Feed::default(), Cursor::default(), Cursor::at(listener.version))
                    }
                    4..8 => source
                        .changes(&mut first, |_| true)
                        .into_iter()
                        .for_each(|it| relay.handle_changes(it)),
                    _ => {
                        let had: Vec<_> = listener.versions.keys().copied().collect();
                        relay
                            .changes(&mut second, |_| true)
                            .into_iter()
                            .for_each(|it| listener.handle_changes(it));
                        gone.extend(had.into_iter().filter(|&it| listener.get(it).is_none()));
                        assert!(
                            gone.iter()
                                .all(|&it| listener.get(it).is_none() && source.get(it).is_none())
                        );
                    }
                }
                source.withdraw(|it| it < Subject::Bounds(JobId::new(BankId::FIRST, jobs.start)));
                let is_stale = |job: &u64| {
                    source.get(Subject::Bounds(JobId::new(BankId::FIRST, *job))).is_none()
                        || random.u8(..40) == 0
                };
                let stale: Vec<_> = jobs.clone().filter(is_stale).collect();
                stale.into_iter().for_each(|job| _ = source.publish(bounds(job, -(step as i64))));
            }
            pages(&source, &mut first).into_iter().for_each(|it| relay.handle_changes(it));
            pages(&relay, &mut second).into_iter().for_each(|it| listener.handle_changes(it));
            assert!(listener.facts().eq(source.facts()), "seed {seed}");
        }
    }
}
