//! When a worker may leave with its disk.
//!
//! A leaving disk's copy can be read, but does not count, so the ordinary repair replaces it. The worker
//! keeps listing its tables, and each is **released** once the disks that stay serve it, and have
//! [shown that they work](crate::samples) since it began to ask, and that [their copies are sound](crate::proofs).

use std::collections::{BTreeMap, BTreeSet};

use allback_protocol::limits::MAX_LISTED;
use allback_protocol::link::Time;
use allback_protocol::tables::{Disk, DiskId, FromCatalog, Redundancy, Reliance, Sample};
use allback_protocol::{TableId, WorkerId};

use super::{Action, Placer};
use crate::disk_list::DiskList;
use crate::{Catalog, Change, Record};

/// Whether disks may be about to join, since some have just come or begun to go. When a fleet is candidates, the old
/// workers must not leave just before their successors come, or as soon as the first has a copy of everything.
#[derive(Default)]
pub(super) struct Growth {
    disks: usize,
    until: Option<Time>,
}

/// What a leaving worker is about to be told, and the last round in which it has asked.
pub(super) struct Releases {
    round: u32,
    /// When this leader first heard of that round.
    since: Time,
    /// These do not need its copy.
    needless: Vec<TableId>,
    /// These are to be looked at, at the next timeout.
    candidates: Vec<TableId>,
    /// These have their copies, but on a disk that has yet to show that it works.
    unproven: BTreeSet<TableId>,
}

impl Releases {
    fn new(round: u32, since: Time) -> Releases {
        let (needless, candidates, unproven) = Default::default();
        Releases { round, since, needless, candidates, unproven }
    }
}

const MORE_MAY_JOIN: Time = Time::from_secs(2);
/// A put of which nothing has been heard for so long has lost its putter. One that lives reports its copies within a
/// lease of making the last, and has them checked if that has taken long.
const ABANDONED: Time = Time::from_secs(10);

impl Growth {
    pub fn watch(&mut self, list: &DiskList, now: Time) {
        let disks = list.staying().values().sum();
        if disks != std::mem::replace(&mut self.disks, disks) {
            self.until = Some(now + MORE_MAY_JOIN);
        }
        self.until.take_if(|until| now >= *until);
    }
}

impl Placer {
    /// What the tables would lose with these `disks`. It reads the whole catalog.
    ///
    /// It cannot tell that they would lose nothing until the other disks have shown that they work and have sound
    /// copies, so ask again.
    pub fn reliance(
        &mut self,
        catalog: &Catalog,
        disks: &BTreeSet<DiskId>,
        now: Time,
    ) -> Option<Reliance> {
        self.placement.is_informed.then_some(())?;
        let (list, mut reliance) = (&self.disk_list, Reliance::default());
        let mut is_proven = true;
        let going =
            BTreeMap::from_iter(disks.iter().map(|&it| (it, self.proofs.note_going(it, now))));
        // Nothing says where a disk without a worker is. It may be on the same machine as these.
        let may_go = |&disk: &DiskId| {
            disks.contains(&disk) || !list.contains(disk) && !catalog.has_given_up_on(disk)
        };
        for (table, record) in catalog.after(None).filter(|(_, it)| it.disks.iter().any(may_go)) {
            let staying = list.reliable_among(&record.disks).into_iter();
            let (back, mut others): (Vec<_>, Vec<_>) =
                staying.partition(|it| disks.contains(&it.id));
            if !self.placement.is_served_by(list, &others) {
                let is_lost = !record.disks.iter().any(|&disk| list.contains(disk));
                reliance.short += 1;
                reliance.stranded += u64::from(is_lost || !back.is_empty());
            } else {
                let since = record.disks.iter().filter_map(|disk| going.get(disk)).max();
                let mut are_sound = |disks: &[&Disk]| {
                    since.is_none_or(|&since| {
                        self.proofs.suffice(
                            table,
                            owners(disks, list),
                            self.placement.copies,
                            since,
                        )
                    })
                };
                // So that the copies are read while the samples are.
                is_proven &= are_sound(&others);
                keep_working(&mut others, list, |it| {
                    self.samples.has_worked_lately(it, table, now)
                });
                is_proven &= self.placement.is_served_by(list, &others) && are_sound(&others);
            }
        }
        (is_proven || reliance.short > 0).then_some(reliance)
    }

    /// Notes that `from` is leaving, and releases or repairs each of its `tables`.
    pub(super) fn hand_over(
        &mut self,
        from: WorkerId,
        round: u32,
        tables: Vec<TableId>,
        catalog: &Catalog,
        now: Time,
    ) {
        let Some((_, disk)) = self.disk_list.by_worker(from) else { return };
        self.proofs.note_going(disk.id, now);
        let releases = self.releases.entry(from).or_insert_with(|| Releases::new(round, now));
        if round > releases.round {
            *releases = Releases::new(round, now);
        }
        // Nothing is released until every later leader is sure to know.
        let mut is_on_record = true;
        // A bank that it has moved from may still list the disk, which must not count under that name either.
        for worker in self.disk_list.workers_with(disk.id) {
            self.disk_list.note_leaving(worker);
            if !catalog.leaving.contains(&worker) {
                is_on_record = false;
                self.actions.push_back(Action::Propose(Change::Leaving(worker)));
            }
        }
        self.growth.watch(&self.disk_list, now);
        let (mut needless, mut candidates) = (Vec::new(), Vec::new());
        for table in tables {
            let is_needless = match self.look_up(from, table, catalog) {
                None => catalog.is_orphan(table),
                // Its put may yet record this copy, so the worker stays for that, or for the free.
                Some(&Record { digest: None, is_reserved, .. }) => {
                    self.holders.entry(table).or_default().insert(from, now);
                    // Only a table with a reserved id can outlive its putter unsaved.
                    is_reserved && now >= *self.unplaced.entry(table).or_insert(now) + ABANDONED
                }
                Some(record) => {
                    self.repairs.inspect(table, record, self.placement, &self.disk_list);
                    candidates.push(table);
                    record.disks.is_empty() && catalog.has_given_up_on_table(table)
                }
            };
            needless.extend(is_needless.then_some(table));
        }
        if let Some(releases) = self.releases.get_mut(&from).filter(|_| is_on_record) {
            releases.needless.extend(needless);
            releases.candidates.extend(candidates);
        }
    }

    /// Takes the answer to a `sample`, unless the records still count copies that its disk has `lost`.
    pub(super) fn note_sample(
        &mut self,
        from: WorkerId,
        sample: Sample,
        mut lost: Vec<TableId>,
        catalog: &Catalog,
        now: Time,
    ) {
        let Some(disk) = self.disk_list.by_worker(from).map(|(_, disk)| disk.id) else { return };
        lost.retain(|&table| catalog.get(table).is_some_and(|it| it.disks.contains(&disk)));
        if lost.is_empty() {
            self.samples.handle_answer(from, sample, now);
        } else {
            self.lose(from, disk, lost, catalog);
        }
    }

    /// Takes word that `from` has read all of its copy of `table`.
    pub(super) fn note_proof(&mut self, from: WorkerId, table: TableId, catalog: &Catalog) {
        if let Some(record) = catalog.get(table)
            && self.proofs.note_sound(table, from)
        {
            self.release_holders(table, record, catalog);
        }
    }

    /// Releases a table whose record has changed, so that its holders need not wait until they ask again.
    pub(super) fn release_holders(&mut self, table: TableId, record: &Record, catalog: &Catalog) {
        if catalog.leaving.is_empty() {
            return;
        }
        let holders = record.disks.iter().filter_map(|&disk| self.disk_list.by_disk(disk));
        for (worker, _) in holders.filter(|(worker, _)| catalog.leaving.contains(worker)) {
            self.releases.entry(*worker).and_modify(|it| it.candidates.push(table));
        }
    }

    pub(super) fn send_releases(&mut self, catalog: &Catalog, now: Time) {
        let Placer {
            releases, samples, proofs, disk_list: list, placement, growth, actions, ..
        } = self;
        let full = Redundancy::full(placement.copies);
        let may_do_with_less = placement.is_informed && growth.until.is_none();
        let suffice = |disks: &[&Disk]| {
            full.count(disks.iter().copied()) >= full.copies
                || may_do_with_less && placement.is_served_by(list, disks)
        };
        releases.retain(|&worker, _| list.by_worker(worker).is_some());
        let has_news = samples.take_news();
        for (&worker, Releases { round, since, needless, candidates, unproven }) in releases {
            let Some((_, own)) = list.by_worker(worker) else { continue };
            let noticed = proofs.note_going(own.id, now);
            if has_news {
                candidates.extend(std::mem::take(unproven));
            }
            for table in std::mem::take(candidates) {
                let Some(record) = catalog.get(table) else { continue };
                let mut disks = list.reliable_among(&record.disks);
                if !suffice(&disks) {
                    continue;
                }
                keep_working(&mut disks, list, |it| samples.has_worked(it, table, *since, now));
                if !suffice(&disks) {
                    unproven.insert(table);
                } else if proofs.suffice(table, owners(&disks, list), placement.copies, noticed) {
                    needless.push(table);
                }
            }
            let send =
                |part: &[_]| Action::Send(worker, FromCatalog::Released(*round, part.to_vec()));
            actions.extend(std::mem::take(needless).chunks(MAX_LISTED).map(send));
        }
    }
}

fn owners(disks: &[&Disk], list: &DiskList) -> Vec<WorkerId> {
    disks.iter().filter_map(|disk| list.by_disk(disk.id)).map(|&(worker, _)| worker).collect()
}

fn keep_working(disks: &mut Vec<&Disk>, list: &DiskList, mut works: impl FnMut(WorkerId) -> bool) {
    disks.retain(|disk| list.by_disk(disk.id).is_some_and(|&(worker, _)| works(worker)));
}
