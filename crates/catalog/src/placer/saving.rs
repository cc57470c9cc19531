//! Takes word of new copies, and tells a putter whether its table is [saved](Saved).

use allback_protocol::link::Time;
use allback_protocol::tables::{Answer, Copies, DiskId, FromCatalog};
use allback_protocol::{TableId, WorkerId};

use super::{Action, Placer};
use crate::saved::{Lack, Saved};
use crate::{Catalog, Change, Record};

impl Placer {
    /// Whether a put of this table has nothing left to do, whose putter has `named` these disks.
    pub(super) fn is_saved(&self, record: &Record, named: &[DiskId]) -> bool {
        record.digest.is_some() && self.test(&self.credible(record, named)).is_ok()
    }

    /// Adds those of the `unseen` disks to a report that home will ask itself.
    pub(super) fn with_those_in_reach(
        &self,
        mut report: Copies,
        unseen: Vec<DiskId>,
        catalog: &Catalog,
    ) -> Copies {
        if catalog.get(report.table).is_some_and(|it| it.digest.is_none()) {
            report.disks.extend(unseen.into_iter().filter(|&it| !self.disk_list.is_away(it)));
        }
        report
    }

    /// The disks on `record`, but for those at banks that are away. Only a putter can know that such a one is live.
    fn credible(&self, record: &Record, named: &[DiskId]) -> Vec<DiskId> {
        let is_credible = |it: &DiskId| !self.disk_list.is_away(*it) || named.contains(it);
        record.disks.iter().copied().filter(is_credible).collect()
    }

    /// Takes word from a put or a repair. The sender asks again until it has an answer.
    pub(super) fn note_copies(
        &mut self,
        from: WorkerId,
        mut copies: Copies,
        record: &Record,
        now: Time,
    ) {
        let table = copies.table;
        if self.abandoned.contains(&table) {
            let list = &self.disk_list;
            copies.disks.retain(|&it| list.by_disk(it).is_some_and(|it| !list.is_leaving(it.0)));
        }
        let is_news = record.digest.is_some() && !record.covers(&copies);
        // Once a table is saved, only those who have disks are believed about more.
        if is_news && self.disk_list.by_worker(from).is_some() {
            return self.propose_for(from, &copies, Change::Copied(copies.clone()));
        }
        if self.is_saved(record, &copies.disks) {
            return self.answer(from, table, Answer::Recorded);
        }
        let mut disks = [&self.credible(record, &copies.disks)[..], &copies.disks].concat();
        disks.retain(|&disk| {
            self.disk_list.by_disk(disk).is_none_or(|it| !self.inquiries.has_denied(it.0, &copies))
        });
        match self.test(&disks) {
            Ok(saved) if record.digest.is_none() => self.inquire(from, &copies, saved, now),
            Ok(saved) => self.check_hearsay(from, &copies, record, &saved),
            Err(Lack::Word) => {}
            Err(Lack::Copies(live)) => {
                let live = live.into_iter().cloned().collect();
                self.inquiries.end(table);
                self.answer(from, table, Answer::Short(live));
            }
        }
    }

    /// Has a table recorded as `saved` once the workers of those disks have borne out the `report`.
    fn inquire(&mut self, putter: WorkerId, report: &Copies, saved: Saved, now: Time) {
        let (table, list) = (report.table, &self.disk_list);
        // Only the putter can reach the disks of a bank that is away, and it asks them before each report.
        let in_reach = saved.disks().iter().filter(|&&disk| !list.is_away(disk));
        let keepers = in_reach.filter_map(|&disk| Some(list.by_disk(disk)?.0));
        let (number, unanswered) = self.inquiries.unanswered(putter, report, keepers, now);
        if unanswered.is_empty() {
            self.propose_for(putter, report, Change::Saved(table, report.digest, saved));
        }
        let ask = |worker| Action::Send(worker, FromCatalog::Inquire(table, number));
        self.actions.extend(unanswered.into_iter().map(ask));
    }

    /// Records a copy that a putter without a disk has reported, now that its worker has read it.
    pub(super) fn confirm_hearsay(&mut self, from: WorkerId, table: TableId, catalog: &Catalog) {
        if let Some((_, disk)) = self.disk_list.by_worker(from)
            && let Some(&Record { digest: Some(digest), ref disks, .. }) = catalog.get(table)
            && self.savers.contains_key(&table)
            && !disks.contains(&disk.id)
        {
            let copies = Copies { table, digest, disks: vec![disk.id] };
            self.actions.push_back(Action::Propose(Change::Copied(copies)));
        }
    }

    /// Learns that `copies` are on record, unless their table has other bytes or has closed. Only those that the
    /// `writers` have are known to be new.
    pub(super) fn note_recorded(
        &mut self,
        copies: &Copies,
        writers: Vec<WorkerId>,
        catalog: &Catalog,
    ) {
        let &Copies { table, digest, ref disks } = copies;
        self.announced.remove(&table);
        self.inquiries.forget(table);
        disks.iter().for_each(|&disk| self.repairs.refusals.note_taken(disk, digest.len));
        if let Some(record) = catalog.get(table).filter(|record| record.covers(copies)) {
            for &disk in disks {
                let Some(&(worker, _)) = self.disk_list.by_disk(disk) else { continue };
                self.count_copy(table, worker);
                if writers.contains(&worker) {
                    self.proofs.note_sound(table, worker);
                }
                self.expected.entry(worker).or_default().push((table, Some(digest)));
            }
            if let Some((saver, named)) = self.savers.remove(&table)
                && self.is_saved(record, &named)
            {
                self.answer(saver, table, Answer::Recorded);
            }
        }
        self.answer_readers(table, catalog);
    }

    /// Has the workers whose copies `saved` counts on read those that are not on record.
    fn check_hearsay(&mut self, saver: WorkerId, report: &Copies, record: &Record, saved: &Saved) {
        let table = report.table;
        self.savers.insert(table, (saver, report.disks.clone()));
        let unrecorded = saved.disks().iter().filter(|disk| !record.disks.contains(disk));
        let owners = unrecorded.filter_map(|&disk| self.disk_list.by_disk(disk));
        for &(worker, _) in owners.take(self.placement.copies) {
            self.actions.push_back(Action::Send(worker, FromCatalog::Verify(vec![table])));
        }
    }

    fn propose_for(&mut self, saver: WorkerId, report: &Copies, change: Change) {
        self.savers.insert(report.table, (saver, report.disks.clone()));
        self.actions.push_back(Action::Propose(change));
    }

    fn test(&self, disks: &[DiskId]) -> Result<Saved, Lack<'_>> {
        Saved::for_put(disks, self.placement, &self.disk_list)
    }
}
