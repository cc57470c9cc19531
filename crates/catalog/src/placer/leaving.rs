//! When a worker may leave with its disk.
//!
//! A leaving disk's copy can be read, but does not count, so the ordinary repair replaces it. The worker
//! keeps listing its tables, and each is **released** once the [judge](super::judge) finds it safe. An operator's
//! drain asks the same judge about every table, since the workers of its disks may be gone.

use std::collections::BTreeSet;

use allback_protocol::limits::MAX_LISTED;
use allback_protocol::link::Time;
use allback_protocol::tables::{DiskId, FromCatalog, Reliance, Sample};
use allback_protocol::{TableId, WorkerId};

use super::judge::{Finding, Parting};
use super::{Action, Placer};
use crate::samples::Recency;
use crate::{Catalog, Change, Record};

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
    unsampled: BTreeSet<TableId>,
}

impl Releases {
    fn new(round: u32, since: Time) -> Releases {
        let (needless, candidates, unsampled) = Default::default();
        Releases { round, since, needless, candidates, unsampled }
    }
}

/// A put of which nothing has been heard for so long has lost its putter. If it is only slow, it replaces that copy.
const ABANDONED: Time = Time::from_secs(10);

impl Placer {
    /// What the tables would lose with these `disks`, and with those that have no worker, unless they are `elsewhere`.
    /// It reads the whole catalog.
    ///
    /// It cannot tell that they would lose nothing until the other disks have shown that they work and have sound
    /// copies, so ask again.
    pub fn reliance(
        &mut self,
        catalog: &Catalog,
        disks: &BTreeSet<DiskId>,
        elsewhere: &BTreeSet<DiskId>,
        now: Time,
    ) -> Option<Reliance> {
        self.placement.is_informed.then_some(())?;
        let (mut reliance, mut is_proven) = (Reliance::default(), true);
        for (table, record) in catalog.after(None) {
            // A disk without a worker may be on the same machine as these.
            let may_go = |&&disk: &&DiskId| {
                disks.contains(&disk)
                    || !self.disk_list.contains(disk)
                        && !elsewhere.contains(&disk)
                        && !catalog.has_given_up_on(disk)
            };
            let going = record.disks.iter().filter(may_go);
            let Some(noticed) = going.map(|&it| self.proofs.note_going(it, now)).max() else {
                continue;
            };
            let parting = Parting { disks, noticed, sampled: Recency::Lately };
            let finding = self.judge(table, record, &parting, now);
            is_proven &= finding == Finding::Safe;
            if finding == Finding::Short {
                let list = &self.disk_list;
                let is_lost = !record.disks.iter().any(|&disk| list.contains(disk));
                let is_back =
                    list.reliable_among(&record.disks).iter().any(|it| disks.contains(&it.id));
                reliance.short += 1;
                reliance.stranded += u64::from(is_lost || is_back);
                reliance.being_copied += u64::from(self.repairs.is_under_way(table));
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
                    let is_abandoned = is_reserved
                        && now >= *self.unplaced.entry(table).or_insert(now) + ABANDONED
                        && !self.unsaved.is_being_saved(table);
                    self.abandoned.extend(is_abandoned.then_some(table));
                    is_abandoned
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
        let mut releases = std::mem::take(&mut self.releases);
        releases.retain(|&worker, _| self.disk_list.by_worker(worker).is_some());
        let has_news = self.samples.take_news();
        for (&worker, Releases { round, since, needless, candidates, unsampled }) in &mut releases {
            let own = self.disk_list.by_worker(worker).expect("it was just seen").1.id;
            let (disks, noticed) = (&[own].into(), self.proofs.note_going(own, now));
            let parting = Parting { disks, noticed, sampled: Recency::Since(*since) };
            if has_news {
                candidates.extend(std::mem::take(unsampled));
            }
            for table in std::mem::take(candidates) {
                match catalog.get(table).map(|it| self.judge(table, it, &parting, now)) {
                    Some(Finding::Safe) => needless.push(table),
                    Some(Finding::Unsampled) => _ = unsampled.insert(table),
                    _ => {}
                }
            }
            let send =
                |part: &[_]| Action::Send(worker, FromCatalog::Released(*round, part.to_vec()));
            self.actions.extend(std::mem::take(needless).chunks(MAX_LISTED).map(send));
        }
        self.releases = releases;
    }
}
