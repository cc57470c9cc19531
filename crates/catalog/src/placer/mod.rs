//! Answers workers' questions about tables, and tells them what to copy and to delete.

mod judge;
mod leaving;
mod saving;
mod surplus;
mod unsaved;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use allback_protocol::limits::MAX_LISTED;
use allback_protocol::link::Time;
use allback_protocol::tables::{
    Answer, Condition, Copies, Digest, Disk, DiskId, FromCatalog, Redundancy, ToCatalog, Trouble,
};
use allback_protocol::wait::Need;
use allback_protocol::{BankId, TableId, WorkerId};
use fastrand::Rng;

use self::judge::Growth;
use self::leaving::Releases;
use self::unsaved::UnsavedTables;
use crate::census::{Census, Standard};
use crate::disk_list::{DiskList, DiskOwner};
use crate::inquiries::Inquiries;
use crate::missed::Missed;
use crate::moves::Moves;
use crate::placement::Placement;
use crate::proofs::Proofs;
use crate::repair::Repairs;
use crate::samples::Samples;
use crate::shortage::Shortage;
use crate::traffic::Traffic;
use crate::tree::Tree;
use crate::{Catalog, Change, Record, Saved};

/// What a bank's leader does about tables. Make a new one for each term.
pub struct Placer {
    placement: Placement,
    rng: Rng,
    disk_list: DiskList,
    repairs: Repairs,
    moves: Moves,
    missed: Missed,
    shortage: Shortage,
    /// What the last whole sweep counted. Before the first, every table that was there at the start:
    /// operators go by a zero to stop the next worker.
    census: Option<Census>,
    /// A later one, and when it takes that one's place. Until then disks may say that they lack what it has counted on.
    next_census: Option<(Census, Time)>,
    standard: Standard,
    /// How many tables were open at the last timeout.
    tables: u64,
    /// Who may hold bytes of each open table that its record does not show, and since when.
    /// They are told of the free at once, where others find out at their next audit.
    holders: BTreeMap<TableId, BTreeMap<WorkerId, Time>>,
    trees: BTreeMap<TableId, Tree>,
    traffic: Traffic,
    /// Who waits to hear that each table's copies are recorded, and the disks that it has named.
    savers: BTreeMap<TableId, (WorkerId, Vec<DiskId>)>,
    inquiries: Inquiries,
    /// What the putter of each table that is not recorded yet has last said that it is saving.
    announced: BTreeMap<TableId, Digest>,
    unsaved: UnsavedTables,
    /// The table that is about to be placed, and the worker that its readers will go to.
    meeting: Option<(TableId, WorkerId)>,
    /// Frees that leave together at the next timeout.
    frees: BTreeMap<WorkerId, Vec<TableId>>,
    /// So does word of the copies that have just been recorded, or that the sweep has just passed. Their
    /// workers then need no home to read them. Answers would wait behind word of a whole sweep at once.
    expected: BTreeMap<WorkerId, Vec<(TableId, Option<Digest>)>>,
    /// And word of the tables that leaving workers need no longer stay for.
    releases: BTreeMap<WorkerId, Releases>,
    samples: Samples,
    proofs: Proofs,
    /// Since when a leaving worker has waited for each unsaved table, with no word of its put.
    unplaced: BTreeMap<TableId, Time>,
    /// Those for which a leaving worker has stopped waiting. Should their puts go on after all, its copy must not count.
    abandoned: BTreeSet<TableId>,
    /// When each disk that is written off has first been heard of again.
    returning: BTreeMap<DiskId, Time>,
    /// The same for a copy of each table that is written off.
    returning_tables: BTreeMap<TableId, Time>,
    /// The disks that were chosen for each table after their write-off. One that saves it is back.
    trials: BTreeMap<TableId, BTreeSet<DiskId>>,
    sweep: Sweep,
    informed_at: Time,
    /// Whether some bank is unheard just now. Any disk may be at one of its workers.
    misses_a_bank: bool,
    growth: Growth,
    actions: VecDeque<Action>,
}

/// What the placer asks of its bank.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// Send this to a worker or client of any bank. It may be lost.
    Send(WorkerId, FromCatalog),
    /// Replicate this, apply it, and call [`Placer::handle_applied`].
    Propose(Change),
}

/// A walk through the catalog, a little at each timeout.
#[derive(Default)]
struct Sweep {
    starts: Time,
    /// How many have gone before it in this term.
    number: u64,
    reached: Option<TableId>,
    census: Census,
}

/// Until the other banks have sent a new leader their disk lists, all their disks look absent.
const WARM_UP: Time = Time::from_secs(1);
const SWEEP_PAUSE: Time = Time::from_secs(4);
/// The time that a disk has to say which of the copies that a sweep expects it lacks.
const OBJECTIONS: Time = Time::from_secs(1);
const RECORDS_PER_TIMEOUT: usize = 1024;
/// Digests are nine tenths of what a sweep sends, and would fill a slow link. So more tables than this take turns
/// to have theirs sent, one sweep in so many.
const FEW_TABLES: u64 = 8192;
const TURNS: u64 = 7;
/// Several audits, each of which renews a holder.
const HOLDER_MEMORY: Time = Time::from_secs(30);
/// After this long without a new reader, the old ones may well have evicted the table.
const TREE_MEMORY: Time = Time::from_secs(3);
/// A disk or table that is written off is back once it has been heard for this long.
const RETURN: Time = Time::from_secs(3);

impl Placer {
    /// A placer that keeps `copies` copies of each table whose home is `bank`.
    pub fn new(bank: BankId, copies: usize, seed: u64, now: Time) -> Self {
        Placer {
            placement: Placement { bank, copies: copies.max(1), is_informed: false },
            rng: Rng::with_seed(seed),
            disk_list: DiskList::default(),
            repairs: Repairs::default(),
            moves: Moves::default(),
            missed: Missed::default(),
            shortage: Shortage::default(),
            census: None,
            next_census: None,
            standard: Standard::default(),
            tables: 0,
            holders: BTreeMap::new(),
            trees: BTreeMap::new(),
            traffic: Traffic::default(),
            savers: BTreeMap::new(),
            inquiries: Inquiries::new(seed),
            announced: BTreeMap::new(),
            unsaved: UnsavedTables::default(),
            frees: BTreeMap::new(),
            expected: BTreeMap::new(),
            releases: BTreeMap::new(),
            samples: Samples::new(seed),
            proofs: Proofs::default(),
            unplaced: BTreeMap::new(),
            abandoned: BTreeSet::new(),
            returning: BTreeMap::new(),
            returning_tables: BTreeMap::new(),
            trials: BTreeMap::new(),
            sweep: Sweep { starts: now + SWEEP_PAUSE, ..Sweep::default() },
            meeting: None,
            informed_at: now + WARM_UP,
            misses_a_bank: false,
            growth: Growth::default(),
            actions: VecDeque::new(),
        }
    }

    /// Has the next placement of `table` give a copy to the `worker` that its readers will go to, if that suits.
    pub fn expect_readers(&mut self, table: TableId, worker: WorkerId) {
        self.meeting = Some((table, worker));
    }

    /// Handles a message from a worker or client of any bank.
    pub fn handle_message(
        &mut self,
        from: WorkerId,
        message: ToCatalog,
        catalog: &Catalog,
        now: Time,
    ) {
        match message {
            ToCatalog::SavedEarlier(copies, unseen) => {
                let copies = self.with_those_in_reach(copies, unseen, catalog);
                self.handle_message(from, ToCatalog::Saved(copies), catalog, now);
            }
            ToCatalog::Place { table, .. }
            | ToCatalog::Saved(Copies { table, .. })
            | ToCatalog::Locate(table)
            | ToCatalog::Find(table)
            | ToCatalog::Describe(table)
            | ToCatalog::References(table)
            | ToCatalog::Contents { table, .. }
            | ToCatalog::Saving { table, .. }
            | ToCatalog::GivenUp(table)
                if catalog.is_orphan(table) =>
            {
                self.answer(from, table, Answer::Lost);
            }
            ToCatalog::Place { table, digest, .. }
            | ToCatalog::Saved(Copies { table, digest, .. })
                if catalog.get(table).and_then(|it| it.digest).is_some_and(|it| it != digest) =>
            {
                self.answer(from, table, Answer::OtherBytes(digest));
            }
            ToCatalog::Place { table, digest, covered, avoid } => {
                let Some(record) = self.look_up(from, table, catalog) else { return };
                if record.digest.is_none() {
                    self.announced.insert(table, digest);
                    self.unplaced.remove(&table);
                } else if self.is_saved(record, &Vec::from_iter(covered.iter().map(|it| it.id))) {
                    let (disks, need) = (Vec::new(), Redundancy::full(0));
                    return self.answer(from, table, Answer::Placement { disks, need });
                } else if !self.placement.is_informed {
                    return;
                }
                let chosen = self.place(from, table, record, covered, &avoid, now);
                for disk in chosen.into_iter().filter(|&disk| catalog.has_given_up_on(disk)) {
                    self.trials.entry(table).or_default().insert(disk);
                }
            }
            ToCatalog::Checksum(table) => {
                let recorded = self.look_up(from, table, catalog).and_then(|it| it.digest);
                let digest = recorded.or(self.announced.get(&table).copied());
                self.answer(from, table, Answer::Checksum(digest));
            }
            ToCatalog::Saved(copies) => {
                let tried = self.trials.remove(&copies.table).into_iter().flatten();
                let back = tried.filter(|disk| copies.disks.contains(disk));
                self.actions.extend(back.map(|disk| Action::Propose(Change::Found(disk, vec![]))));
                if let Some(record) = self.look_up(from, copies.table, catalog) {
                    self.note_copies(from, copies, record, now);
                }
            }
            ToCatalog::Has(table, number, has_copy) => {
                let answered = self.inquiries.handle_answer(from, (table, number), has_copy);
                if let Some(((putter, copies), record)) = answered.zip(catalog.get(table)) {
                    self.note_copies(putter, copies, record, now);
                }
            }
            ToCatalog::Locate(table) | ToCatalog::Find(table) => {
                let passes_on = matches!(message, ToCatalog::Locate(_));
                if let Some(record) = self.look_up(from, table, catalog) {
                    if self.has_no_copy(record) && !self.unsaved.is_being_saved(table) {
                        // Whoever waits for an early put's save would take its table for one that was saved.
                        if catalog.is_written_off(table, record) && !record.is_reserved {
                            return self.answer(from, table, Answer::Lost);
                        }
                        self.missed.note(table, None, now);
                    }
                    self.locate(from, table, record, passes_on, now);
                }
            }
            ToCatalog::Awaited(table, job) => {
                if catalog.get(table).is_some_and(|it| self.has_no_copy(it))
                    && !self.unsaved.is_being_saved(table)
                {
                    self.missed.note(table, Some(job), now);
                }
            }
            ToCatalog::Saving { table, is_obstructed } => {
                self.note_saving(from, table, is_obstructed, catalog, now)
            }
            ToCatalog::GivenUp(table) => self.note_given_up(from, table, catalog),
            // The server answers these itself if it can, since only the bank has the list.
            ToCatalog::Describe(table)
            | ToCatalog::References(table)
            | ToCatalog::Contents { table, .. } => _ = self.look_up(from, table, catalog),
            ToCatalog::Audit { saved, cached } => self.audit(from, saved, cached, catalog, now),
            ToCatalog::RepairFailed(table, to) => self.repairs.fail(table, to),
            ToCatalog::NoRoom(table, to) => {
                self.repairs.note_no_room(table, to, &mut self.disk_list, now)
            }
            ToCatalog::Repairing(table, to, sent) => {
                self.repairs.prolong(table, from, now);
                self.repairs.note_headway(table, to, sent, now);
                if self.repairs.end_if_outrun(table, to, now) {
                    self.actions.push_back(Action::Send(from, FromCatalog::CallOff(table, to)));
                }
            }
            ToCatalog::Unheard(table, to) => {
                self.repairs.prolong(table, from, now);
                if let Some(record) = catalog.get(table)
                    && self.repairs.note_unheard(table, from, to)
                {
                    self.disk_list.shun(to, now);
                    self.repairs.inspect(table, record, self.placement, &self.disk_list);
                }
            }
            ToCatalog::Lost(disk, tables) => self.lose(from, disk, tables, catalog),
            ToCatalog::Crowded(round, tables) => self.take_offer(from, round, tables, catalog),
            ToCatalog::MakingRoom(round, tables) => {
                self.make_room(from, round, tables, catalog, now)
            }
            ToCatalog::Leaving(round, tables) => self.hand_over(from, round, tables, catalog, now),
            ToCatalog::Verified(table) => {
                self.note_proof(from, table, catalog);
                self.confirm_hearsay(from, table, catalog);
                self.note_verified(from, table, catalog, now);
            }
            ToCatalog::Sampled(sample, lost) => self.note_sample(from, sample, lost, catalog, now),
        }
    }

    /// Learns which workers with disks are now live at `bank`, which may be its own.
    pub fn handle_disk_list(&mut self, bank: BankId, workers: Vec<(WorkerId, Disk)>) {
        self.disk_list.replace(bank, workers);
    }

    /// Learns how the disks at `bank` fare. Any that is left out is sound.
    pub fn handle_conditions(
        &mut self,
        bank: BankId,
        conditions: impl IntoIterator<Item = (WorkerId, Condition)>,
    ) {
        if self.disk_list.set_conditions(bank, conditions.into_iter()) {
            self.repairs.search_again();
        }
    }

    /// Learns which banks are away. Their workers are still live, but get new copies only for want of others.
    pub fn handle_away(&mut self, banks: impl IntoIterator<Item = BankId>) {
        let banks = BTreeSet::from_iter(banks);
        // A putter at one of those may be alive, and unheard.
        if !banks.is_empty() {
            self.unplaced.clear();
        }
        self.disk_list.set_away(banks);
    }

    /// Learns whether every other bank is heard. Nothing is called lost unless so.
    pub fn handle_hearing(&mut self, hears_every_bank: bool) {
        self.misses_a_bank = !hears_every_bank;
    }

    /// Learns that `change` has been applied to `catalog`.
    pub fn handle_applied(&mut self, change: &Change, catalog: &Catalog) {
        let changed = match change {
            Change::Saved(table, digest, saved) => {
                let disks = saved.disks().to_vec();
                let owners = disks.iter().filter_map(|&disk| self.disk_list.by_disk(disk));
                let writers = owners.map(|&(worker, _)| worker).collect();
                let copies = Copies { table: *table, digest: *digest, disks };
                self.note_recorded(&copies, writers, catalog);
                std::slice::from_ref(table)
            }
            Change::Copied(copies) => {
                let writers = self.repairs.finish(copies);
                self.note_recorded(copies, writers, catalog);
                self.finish_move(copies.table, catalog);
                std::slice::from_ref(&copies.table)
            }
            Change::Found(disk, tables) => {
                self.returning.remove(disk);
                tables.iter().for_each(|table| _ = self.returning_tables.remove(table));
                tables
            }
            Change::Lost(_, tables) => tables,
            Change::Shed(shedding) => return self.finish_shedding(shedding, catalog),
            Change::Leaving(_) | Change::Left(_) | Change::GivenUp(_) => return,
        };
        for &table in changed {
            if let Some(record) = catalog.get(table) {
                self.repairs.inspect(table, record, self.placement, &self.disk_list);
                self.release_holders(table, record, catalog);
            }
        }
    }

    /// Learns that a table's account has closed.
    pub fn handle_closed(&mut self, table: TableId, record: Record, now: Time) {
        let mut holders = self.holders.remove(&table).unwrap_or_default();
        let owners = record.disks.iter().filter_map(|&disk| self.disk_list.by_disk(disk));
        holders.extend(owners.map(|&(worker, _)| (worker, now)));
        for worker in holders.into_keys() {
            self.frees.entry(worker).or_default().push(table);
        }
        self.trees.remove(&table);
        self.savers.remove(&table);
        self.announced.remove(&table);
        self.inquiries.forget(table);
        self.unsaved.forget(table);
        self.unplaced.remove(&table);
        self.abandoned.remove(&table);
        self.trials.remove(&table);
        self.proofs.forget(table);
        self.returning_tables.remove(&table);
    }

    /// Does the regular work. Call it about every 50 ms.
    pub fn handle_timeout(&mut self, catalog: &Catalog, now: Time) {
        self.tables = catalog.len() as u64;
        self.census.get_or_insert_with(|| Census::of_unseen(self.tables));
        self.placement.is_informed = now >= self.informed_at;
        catalog.leaving.iter().for_each(|&worker| self.disk_list.note_leaving(worker));
        self.growth.watch(&self.disk_list, now);
        self.growth.watch_absences(&self.disk_list, now);
        self.disk_list.forgive(now);
        self.standard.watch(self.placement, &self.disk_list, now);
        self.missed.forget_old(now);
        self.unsaved.tick(now);
        self.shortage.forget_old(now);
        if let Some((census, _)) = self.next_census.take_if(|it| now >= it.1) {
            self.census = Some(census);
        }
        if now >= self.sweep.starts {
            self.sweep(catalog, now);
        }
        let expected = std::mem::take(&mut self.expected);
        self.send_lists(expected, FromCatalog::Expect);
        let frees = std::mem::take(&mut self.frees);
        self.send_lists(frees, FromCatalog::Free);
        self.proofs.advance(now);
        self.send_releases(catalog, now);
        let unproven = self.proofs.take_wanted();
        self.send_lists(unproven, FromCatalog::Verify);
        while let Some((worker, sample)) = self.samples.poll(now) {
            self.actions.push_back(Action::Send(worker, FromCatalog::Sample(sample)));
        }
        if self.placement.is_informed {
            self.repair(catalog, now);
        }
    }

    /// Some of the tables that readers have long been asking for, with no copy on a live worker. Each
    /// job whose tasks are among those readers comes with at least one.
    pub fn missed(&self) -> impl Iterator<Item = (TableId, Option<allback_protocol::JobId>)> {
        self.missed.for_long().into_iter()
    }

    /// Whether those may be on disks of which it knows nothing.
    pub fn misses_a_bank(&self) -> bool {
        self.misses_a_bank
    }

    /// How many saved tables had no copy on a live worker, in the last sweep.
    pub fn without_copies(&self) -> u64 {
        self.census_of_losses().map_or(0, |it| it.lost).min(self.tables)
    }

    /// The disks that those were on, but for any that has come back since or was written off.
    pub fn lost_disks(&self) -> Vec<DiskId> {
        let disks = self.census_of_losses().into_iter().flat_map(|it| &it.lost_disks);
        disks.copied().filter(|&disk| self.disk_list.by_disk(disk).is_none()).collect()
    }

    fn census_of_losses(&self) -> Option<&Census> {
        self.last_census().filter(|_| !self.misses_a_bank)
    }

    fn last_census(&self) -> Option<&Census> {
        self.next_census.as_ref().map(|it| &it.0).or(self.census.as_ref())
    }

    fn has_no_copy(&self, record: &Record) -> bool {
        record.disks.iter().all(|&disk| self.disk_list.by_disk(disk).is_none())
    }

    /// What puts have long been lacking, if anything.
    pub fn shortage(&self) -> Option<Need> {
        self.shortage.need()
    }

    /// How many saved tables have too few live copies, or have them in too few failure domains. Until a sweep has seen the
    /// last change, it may say too many.
    pub fn short_of_copies(&self, catalog: &Catalog) -> u64 {
        if self.census.as_ref().is_some_and(|it| it.banks_inherited != catalog.banks_inherited()) {
            return catalog.len() as u64;
        }
        let need = self.standard.need(self.placement, &self.disk_list);
        let at_most = |census: &Census| census.at_most(need, &self.disk_list);
        let counted = self.census.as_ref().map_or(0, at_most);
        let since = self.next_census.as_ref().map_or(0, |(it, _)| at_most(it));
        counted.max(since).max(self.sweep.census.short).min(self.tables)
    }

    /// How much it keeps about tables. Once they are all freed, this comes down to zero.
    pub fn remembered(&self) -> usize {
        let lists = self.holders.len() + self.trees.len() + self.savers.len() + self.frees.len();
        let puts = self.announced.len() + self.unsaved.len() + self.trials.len();
        lists
            + puts
            + self.inquiries.remembered()
            + self.repairs.remembered()
            + self.moves.remembered()
    }

    /// The next thing to do.
    pub fn poll(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    /// The record of a table that `from` mentioned. If the table has closed, `from` is told.
    fn look_up<'a>(
        &mut self,
        from: WorkerId,
        table: TableId,
        catalog: &'a Catalog,
    ) -> Option<&'a Record> {
        let record = catalog.get(table);
        if record.is_none() && catalog.has_closed(table) {
            self.frees.entry(from).or_default().push(table);
        }
        record
    }

    fn place(
        &mut self,
        from: WorkerId,
        table: TableId,
        record: &Record,
        covered: Vec<Disk>,
        avoid: &[(DiskId, Trouble)],
        now: Time,
    ) -> Vec<DiskId> {
        for &(disk, _) in avoid {
            self.disk_list.shun(disk, now);
        }
        let (placement, list) = (self.placement, &self.disk_list);
        let avoided = BTreeSet::from_iter(avoid.iter().map(|&(disk, _)| disk));
        // No put has more, and the draws take longer for each that a caller has made up.
        let covered = &covered[..covered.len().min(4 * placement.copies)];
        let mut disks = Vec::from_iter(covered);
        while let need = placement.need_of_put(list, &disks)
            && need.count(disks.iter().copied()) < need.copies
        {
            let gains = |(_, disk): &&DiskOwner| need.gains(disks.iter().copied(), disk);
            let is_usable = |disk: &Disk| {
                !avoided.contains(&disk.id) && need.gains(disks.iter().copied(), disk)
            };
            // The sender's own disk costs no network, and the readers' saves them a fetch.
            let readers = self.meeting.filter(|it| it.0 == table).map(|(_, worker)| worker);
            let near = [from].into_iter().chain(readers).filter_map(|it| list.by_worker(it));
            // A disk that has a copy needs no room for another.
            let recorded = record.disks.iter().filter_map(|&disk| list.by_disk(disk));
            let is_apart = |(_, disk): &&DiskOwner| {
                !placement.lacks_a_machine(list, &[&disks[..], &[disk]].concat())
            };
            let owner = (recorded.chain(near).filter(gains).filter(is_apart))
                .find(|(_, disk)| list.stays(disk.id) && !list.is_shunned(disk.id))
                .or_else(|| {
                    let suits = |disk: &Disk| list.stays(disk.id) && is_usable(disk);
                    placement.next(list, &disks, &mut self.rng, suits)
                })
                .or_else(|| placement.next(list, &disks, &mut self.rng, is_usable));
            let unfit = avoid.iter().filter_map(|&(disk, trouble)| {
                list.by_disk(disk).filter(gains).map(|(_, disk)| (disk, trouble))
            });
            // A copy at a bank that is away stays until that is back, and one on a leaving disk must be
            // made again. So neither is a spare for a slow one.
            let only_lags = |(disk, trouble): (&Disk, Trouble)| {
                matches!(trouble, Trouble::Slow | Trouble::Hung) && list.stays(disk.id)
            };
            let is_needless = |disk: &Disk| !list.stays(disk.id) && unfit.clone().any(only_lags);
            let Some((worker, disk)) = owner.filter(|(_, disk)| !is_needless(disk)) else {
                let full = avoid.iter().filter(|(_, trouble)| *trouble == Trouble::Full);
                let full = full.filter_map(|&(disk, _)| list.by_disk(disk));
                self.repairs.refusals.demand_room(full, &disks);
                if unfit.clone().all(|(_, trouble)| trouble != Trouble::Slow) {
                    let unfit = unfit.map(|(disk, trouble)| (disk.address.clone(), trouble));
                    let domains = Redundancy::full(need.copies).count(disks.iter().copied());
                    self.shortage.note(domains, need.copies, unfit.collect(), now);
                }
                break;
            };
            self.holders.entry(table).or_default().insert(*worker, now);
            if record.digest.is_none() {
                self.inquiries.note_chosen(table, *worker, now);
            }
            disks.push(disk);
        }
        let need = placement.need_of_put(list, &disks);
        let disks = Vec::from_iter(disks.into_iter().skip(covered.len()).cloned());
        let chosen = disks.iter().map(|disk| disk.id).collect();
        self.answer(from, table, Answer::Placement { disks, need });
        chosen
    }

    fn locate(
        &mut self,
        from: WorkerId,
        table: TableId,
        record: &Record,
        passes_on: bool,
        now: Time,
    ) {
        let Some(digest) = record.digest else {
            return self.put_off(from, table, record, passes_on, now);
        };
        self.holders.entry(table).or_default().insert(from, now);
        let mut sources: Vec<_> =
            record.disks.iter().filter_map(|&disk| self.disk_list.by_disk(disk)).collect();
        self.rng.shuffle(&mut sources);
        sources.sort_by_key(|(_, disk)| self.traffic.of(disk));
        let mut parent = None;
        // Only a worker with a disk serves chunks, so only it joins the tree.
        if let Some((_, reader)) = self.disk_list.by_worker(from)
            && passes_on
            && !sources.is_empty()
        {
            let roots = sources.iter().map(|(worker, disk)| (*worker, disk.domain.as_str()));
            let tree = self.trees.entry(table).or_insert_with(|| Tree::new(roots, now));
            let feeder = tree.join(from, &reader.domain, now);
            // All saved copies are better than one, unless that one is near.
            parent = (feeder.and_then(|feeder| self.disk_list.by_worker(feeder)))
                .filter(|&it| !sources.contains(&it) || it.1.domain == reader.domain)
                .map(|(_, disk)| disk.clone());
        }
        let sources = sources.into_iter().map(|(_, disk)| disk.clone()).collect::<Vec<_>>();
        let is_own =
            |disk: &Disk| self.disk_list.by_worker(from).is_some_and(|it| it.1.id == disk.id);
        let at_once = match &parent {
            _ if !passes_on || sources.iter().any(is_own) => sources.len(),
            Some(parent) => {
                self.traffic.spread(std::slice::from_ref(parent), digest.len);
                sources.len()
            }
            None => self.traffic.spread(&sources, digest.len),
        };
        self.answer(from, table, Answer::Sources { digest, parent, sources, at_once });
    }

    fn audit(
        &mut self,
        from: WorkerId,
        saved: Vec<TableId>,
        cached: Vec<TableId>,
        catalog: &Catalog,
        now: Time,
    ) {
        let disk = self.disk_list.by_worker(from).map(|(_, disk)| disk.id);
        let (mut found, mut doubtful) = (Vec::new(), Vec::new());
        for table in saved {
            let Some(record) = self.look_up(from, table, catalog) else { continue };
            if record.digest.is_none() {
                // Its put may yet begin anew with other bytes, so this is no copy of it so far.
                self.holders.entry(table).or_default().insert(from, now);
            } else if catalog.has_given_up_on_table(table) {
                // It may be the damaged copy that led to the write-off.
                doubtful.push(table);
            } else if disk.is_some_and(|disk| !record.disks.contains(&disk)) {
                found.push(table);
            }
        }
        if let Some(disk) = disk
            && self.is_believed(disk, catalog, now)
            && (!found.is_empty() || catalog.has_given_up_on(disk))
        {
            self.actions.push_back(Action::Propose(Change::Found(disk, found)));
        }
        self.send_lists([(from, doubtful)].into(), FromCatalog::Verify);
        for table in cached {
            if self.look_up(from, table, catalog).is_some() {
                self.holders.entry(table).or_default().insert(from, now);
            }
        }
    }

    /// Ends the write-off of a table of which `from` has a sound copy.
    fn note_verified(&mut self, from: WorkerId, table: TableId, catalog: &Catalog, now: Time) {
        // As for a disk, the first word of it may be older than its loss.
        if let Some((_, disk)) = self.disk_list.by_worker(from)
            && catalog.contains(table)
            && catalog.has_given_up_on_table(table)
            && now >= *self.returning_tables.entry(table).or_insert(now) + RETURN
        {
            self.actions.push_back(Action::Propose(Change::Found(disk.id, vec![table])));
        }
    }

    /// Whether an audit shows that `disk` is there. The first from one that is written off may have
    /// been on its way since before its loss, and must not undo the write-off.
    fn is_believed(&mut self, disk: DiskId, catalog: &Catalog, now: Time) -> bool {
        !catalog.has_given_up_on(disk) || now >= *self.returning.entry(disk).or_insert(now) + RETURN
    }

    /// Takes `disk` off these tables' records, and tells its worker which need nothing from it any more.
    fn lose(&mut self, from: WorkerId, disk: DiskId, tables: Vec<TableId>, catalog: &Catalog) {
        let (mut lost, mut replaced) = (Vec::new(), Vec::new());
        for table in tables {
            let Some(record) = self.look_up(from, table, catalog) else { continue };
            if record.disks.contains(&disk) {
                lost.push(table);
                let need = self.standard.need(self.placement, &self.disk_list);
                let others = self.disk_list.staying_among(&record.disks).into_iter();
                if need.count(others.filter(|it| it.id != disk)) < need.copies {
                    self.counts_of(table).for_each(|census| census.short += 1);
                }
            } else if self.keepers(record, disk).is_some() {
                replaced.push(table);
            }
        }
        if !lost.is_empty() {
            self.actions.push_back(Action::Propose(Change::Lost(disk, lost)));
        }
        self.send_lists([(from, replaced)].into(), FromCatalog::Replaced);
    }

    fn sweep(&mut self, catalog: &Catalog, now: Time) {
        if self.sweep.reached.is_none() {
            self.sweep.census.banks_inherited = catalog.banks_inherited();
        }
        let mut records = catalog.after(self.sweep.reached);
        for (table, record) in records.by_ref().take(RECORDS_PER_TIMEOUT) {
            self.sweep.reached = Some(table);
            self.repairs.inspect(table, record, self.placement, &self.disk_list);
            self.review_disks(table, record);
            if self.has_no_copy(record) && record.digest.is_some() {
                self.sweep.census.lost += 1;
                let disks = record.disks.iter().copied();
                self.sweep.census.miss(disks.filter(|&it| !catalog.has_given_up_on(it)));
            }
            if let Some(holders) = self.holders.get_mut(&table) {
                holders.retain(|_, since| now < *since + HOLDER_MEMORY);
                if holders.is_empty() {
                    self.holders.remove(&table);
                }
            }
        }
        if records.next().is_none() {
            let number = self.sweep.number + 1;
            let next = Sweep { starts: now + SWEEP_PAUSE, number, ..Sweep::default() };
            let finished = std::mem::replace(&mut self.sweep, next);
            self.next_census = Some((finished.census, now + OBJECTIONS));
            let left = self.disk_list.take_left();
            if !left.is_empty() {
                self.actions.push_back(Action::Propose(Change::Left(left)));
            }
            self.trees.retain(|_, tree| now < tree.last_joined + TREE_MEMORY);
            self.traffic.fade();
            self.samples.retain(|worker| self.disk_list.by_worker(worker).is_some());
        }
    }

    /// Notes what to expect of each live disk, and drops absent ones from a record that has
    /// outlived many. Should one come back after all, its audit puts it on the record again.
    fn review_disks(&mut self, table: TableId, record: &Record) {
        let has_turn =
            self.tables <= FEW_TABLES || table.serial() % TURNS == self.sweep.number % TURNS;
        let mut absent = Vec::new();
        for &disk in &record.disks {
            match self.disk_list.by_disk(disk) {
                Some(&(worker, _)) => {
                    let expected = self.expected.entry(worker).or_default();
                    expected
                        .extend(record.digest.map(|digest| (table, has_turn.then_some(digest))));
                }
                None => absent.push(disk),
            }
        }
        let need = self.standard.need(self.placement, &self.disk_list);
        let disks = self.disk_list.staying_among(&record.disks);
        let is_short = record.digest.is_none() || self.sweep.census.count(need, &disks);
        let staying = record.disks.iter().filter(|&&it| !is_short && self.disk_list.stays(it));
        for &(worker, _) in staying.filter_map(|&disk| self.disk_list.by_disk(disk)) {
            self.sweep.census.rely_on(worker);
        }
        if absent.len() > self.placement.copies
            && Saved::to_last(&record.disks, self.placement, &self.disk_list).is_some()
        {
            self.actions.push_back(Action::Propose(Change::Lost(absent[0], vec![table])));
        }
    }

    /// The counts that have passed `table` by.
    fn counts_of(&mut self, table: TableId) -> impl Iterator<Item = &mut Census> {
        let current = (Some(table) <= self.sweep.reached).then_some(&mut self.sweep.census);
        self.census.iter_mut().chain(self.next_census.iter_mut().map(|it| &mut it.0)).chain(current)
    }

    fn count_copy(&mut self, table: TableId, worker: WorkerId) {
        self.counts_of(table).for_each(|census| census.rely_on(worker));
    }

    fn repair(&mut self, catalog: &Catalog, now: Time) {
        let Placer { repairs, moves, placement, disk_list, rng, .. } = self;
        repairs.watch(catalog, *placement, disk_list);
        moves.advance(repairs, catalog, *placement, disk_list, rng, now);
        for (table, order) in repairs.orders(catalog, *placement, disk_list, rng, now) {
            let (owner, disk) = order.to;
            self.holders.entry(table).or_default().insert(owner, now);
            self.actions.push_back(Action::Send(
                order.source,
                FromCatalog::Repair(table, disk, order.urgency),
            ));
        }
        let demands = repairs.refusals.tick(now).into_iter();
        self.actions.extend(demands.map(|worker| Action::Send(worker, FromCatalog::MakeRoom)));
    }

    fn answer(&mut self, to: WorkerId, table: TableId, answer: Answer) {
        self.actions.push_back(Action::Send(to, FromCatalog::Answer(table, answer)));
    }

    fn send_lists<T: Clone>(
        &mut self,
        lists: BTreeMap<WorkerId, Vec<T>>,
        message: fn(Vec<T>) -> FromCatalog,
    ) {
        for (worker, tables) in lists {
            let parts = tables.chunks(MAX_LISTED);
            self.actions.extend(parts.map(|part| Action::Send(worker, message(part.to_vec()))));
        }
    }
}
