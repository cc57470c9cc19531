//! Which disks can be reached now.

use std::collections::{BTreeMap, BTreeSet};

use allback_protocol::link::Time;
use allback_protocol::tables::{Condition, Disk, DiskId};
use allback_protocol::{BankId, WorkerId};
use fastrand::Rng;

/// The live workers that have disks, in every bank.
#[derive(Default)]
pub(crate) struct DiskList {
    /// Each sorted by worker.
    banks: BTreeMap<BankId, Vec<DiskOwner>>,
    /// A restarted worker's disk is here twice, until its old identity is fenced.
    disks: BTreeMap<DiskId, BTreeSet<WorkerId>>,
    /// The disks with which a transfer has just failed, and until when each is a last resort.
    shunned: BTreeMap<DiskId, Time>,
    /// The banks that are away. Their workers would hear of no free, so their disks are the very last resort.
    away: BTreeSet<BankId>,
    /// The workers that are leaving.
    leaving: BTreeSet<WorkerId>,
    /// The workers of each bank whose disks are not sound.
    unsound: BTreeMap<BankId, BTreeMap<WorkerId, Condition>>,
    /// How many disks that [stay](DiskList::stays) each failure domain has, if any.
    staying: BTreeMap<String, usize>,
    /// The same for each machine.
    machines: BTreeMap<String, usize>,
    has_a_machine_in_two_domains: bool,
    /// Until when each domain is [cramped](DiskList::is_cramped).
    cramped: BTreeMap<String, Time>,
    /// Whether a disk has come or gone since that was last asked.
    has_changed: bool,
}

/// A worker and its disk.
pub(crate) type DiskOwner = (WorkerId, Disk);

const SHUNNED_FOR: Time = Time::from_secs(5);
/// Several offers may be lost or late within this time.
const CRAMPED_FOR: Time = Time::from_secs(20);

impl DiskList {
    pub fn replace(&mut self, bank: BankId, mut owners: Vec<DiskOwner>) {
        owners.sort_by_key(|(worker, _)| *worker);
        let before = self.banks.remove(&bank);
        for (worker, disk) in &owners {
            let workers = self.disks.entry(disk.id).or_default();
            self.has_changed |= workers.is_empty();
            workers.insert(*worker);
        }
        self.banks.insert(bank, owners);
        for (worker, disk) in before.into_iter().flatten() {
            if self.by_worker(worker).is_some_and(|(_, still)| still.id == disk.id) {
                continue;
            }
            let workers = self.disks.entry(disk.id).or_default();
            workers.remove(&worker);
            if workers.is_empty() {
                self.disks.remove(&disk.id);
                self.has_changed = true;
            }
        }
        self.count_staying();
    }

    /// Whether a disk has come or gone since the last call.
    pub fn take_has_changed(&mut self) -> bool {
        std::mem::take(&mut self.has_changed)
    }

    /// Makes `disk` a last resort for a while.
    pub fn shun(&mut self, disk: DiskId, now: Time) {
        self.shunned.insert(disk, now + SHUNNED_FOR);
    }

    pub fn is_shunned(&self, disk: DiskId) -> bool {
        self.shunned.contains_key(&disk) || self.is_away(disk) || !self.is_sound(disk)
    }

    /// Says whether that has changed anything.
    pub fn set_conditions(
        &mut self,
        bank: BankId,
        conditions: impl Iterator<Item = (WorkerId, Condition)>,
    ) -> bool {
        let unsound = BTreeMap::from_iter(conditions.filter(|it| it.1 != Condition::Sound));
        let has_changed = *self.unsound.entry(bank).or_default() != unsound;
        if has_changed {
            self.unsound.insert(bank, unsound);
            self.count_staying();
        }
        has_changed
    }

    pub fn condition(&self, worker: WorkerId) -> Condition {
        let unsound = self.unsound.get(&worker.bank).and_then(|workers| workers.get(&worker));
        unsound.copied().unwrap_or(Condition::Sound)
    }

    pub fn is_sound(&self, disk: DiskId) -> bool {
        self.by_disk(disk).is_some_and(|&(worker, _)| self.condition(worker) == Condition::Sound)
    }

    pub fn is_away(&self, disk: DiskId) -> bool {
        self.by_disk(disk).is_some_and(|(worker, _)| self.away.contains(&worker.bank))
    }

    /// Whether a bank is away of whose disks nothing is known.
    pub fn lacks_a_list(&self) -> bool {
        self.away.iter().any(|bank| !self.banks.contains_key(bank))
    }

    /// The disks whose workers do not answer or whose banks are away, unless they are leaving or given up.
    pub fn out_of_touch(&self) -> impl Iterator<Item = &Disk> {
        let away = self.away.iter().filter_map(|bank| self.banks.get(bank)).flatten();
        let away = away.filter(|(_, disk)| self.is_away(disk.id));
        let unsound = self.unsound.values().flat_map(BTreeMap::keys);
        (unsound.filter_map(|&worker| self.by_worker(worker)).chain(away))
            .filter(|it| !self.is_leaving(it.0) && self.condition(it.0) != Condition::GivenUp)
            .map(|(_, disk)| disk)
    }

    /// Whether a live worker has `disk` and is not leaving, at a bank that would say if it had gone.
    ///
    /// One that is silent stays until its fence. Otherwise a table would need fewer copies whenever a worker is late.
    pub fn stays(&self, disk: DiskId) -> bool {
        self.by_disk(disk).is_some_and(|&(worker, _)| self.worker_stays(worker))
    }

    /// Whether the disk of `worker` stays, and has come to no other.
    pub fn keeps_its_disk(&self, worker: WorkerId) -> bool {
        let owner = self.by_worker(worker).and_then(|(_, disk)| self.by_disk(disk.id));
        owner.is_some_and(|it| it.0 == worker) && self.worker_stays(worker)
    }

    /// Those of `disks` that stay.
    pub fn staying_among(&self, disks: &[DiskId]) -> Vec<&Disk> {
        let live = disks.iter().filter_map(|&disk| self.by_disk(disk));
        live.filter(|(worker, _)| self.worker_stays(*worker)).map(|(_, disk)| disk).collect()
    }

    /// Those of `disks` on whose strength another may go. One that two banks list has just moved, and only one of
    /// them knows how it fares.
    pub fn reliable_among(&self, disks: &[DiskId]) -> Vec<&Disk> {
        let is_listed_once = |disk: DiskId| {
            self.disks[&disk].iter().filter(|it| !self.away.contains(&it.bank)).count() == 1
        };
        let mut staying = self.staying_among(disks);
        staying.retain(|disk| self.is_sound(disk.id) && is_listed_once(disk.id));
        staying
    }

    /// The failure domains in which disks stay, and how many do.
    pub fn staying(&self) -> &BTreeMap<String, usize> {
        &self.staying
    }

    /// How many disks stay in `domain`.
    pub fn disks_in(&self, domain: &str) -> usize {
        self.staying.get(domain).copied().unwrap_or(0)
    }

    pub fn note_cramped(&mut self, domain: String, now: Time) {
        self.cramped.insert(domain, now + CRAMPED_FOR);
    }

    /// Whether some table, of any home, has lately lacked `domain` for want of room.
    pub fn is_cramped(&self, domain: &str) -> bool {
        self.cramped.contains_key(domain)
    }

    /// Whether `domain` should keep its room for tables that have no copy there. Among domains of about one size
    /// none does, or the largest would have twice the load of the others.
    pub fn is_scarce(&self, domain: &str) -> bool {
        let disks = self.disks_in(domain);
        self.is_cramped(domain) || self.staying.values().any(|&other| 2 * other >= 3 * disks)
    }

    pub fn disks(&self) -> impl Iterator<Item = &Disk> {
        self.banks.values().flatten().map(|(_, disk)| disk)
    }

    /// The machines on which disks stay.
    pub fn machines(&self) -> impl Iterator<Item = &str> {
        self.machines.keys().map(String::as_str)
    }

    pub fn has_a_machine_in_two_domains(&self) -> bool {
        self.has_a_machine_in_two_domains
    }

    /// Whether its tables should go to other disks, while they can still be read from its own.
    pub fn is_leaving(&self, worker: WorkerId) -> bool {
        self.leaving.contains(&worker) || self.condition(worker) == Condition::ReadOnly
    }

    pub fn note_leaving(&mut self, worker: WorkerId) {
        let counted = self.by_worker(worker).filter(|_| self.worker_stays(worker));
        if let Some(disk) = counted.map(|(_, disk)| disk.clone()) {
            let places = [(&mut self.staying, &*disk.domain), (&mut self.machines, disk.machine())];
            for (counts, place) in places {
                if let Some((place, disks @ 2..)) = counts.remove_entry(place) {
                    counts.insert(place, disks - 1);
                }
            }
        }
        self.leaving.insert(worker);
    }

    /// Forgets the leaving workers that their banks no longer list, and returns them.
    pub fn take_left(&mut self) -> Vec<WorkerId> {
        let has_left =
            |it: &WorkerId| self.banks.contains_key(&it.bank) && self.by_worker(*it).is_none();
        let left = Vec::from_iter(self.leaving.iter().copied().filter(has_left));
        left.iter().for_each(|worker| _ = self.leaving.remove(worker));
        left
    }

    pub fn set_away(&mut self, banks: BTreeSet<BankId>) {
        if self.away != banks {
            self.away = banks;
            self.count_staying();
        }
    }

    /// Gives the disks that have been shunned for long enough another chance.
    pub fn forgive(&mut self, now: Time) {
        self.shunned.retain(|_, until| now < *until);
        self.cramped.retain(|_, until| now < *until);
    }

    pub fn contains(&self, disk: DiskId) -> bool {
        self.disks.contains_key(&disk)
    }

    pub fn workers_with(&self, disk: DiskId) -> BTreeSet<WorkerId> {
        self.disks.get(&disk).cloned().unwrap_or_default()
    }

    pub fn by_worker(&self, worker: WorkerId) -> Option<&DiskOwner> {
        let owners = self.banks.get(&worker.bank)?;
        owners.get(owners.binary_search_by_key(&worker, |(worker, _)| *worker).ok()?)
    }

    /// A bank that is away fences nobody, so its word counts only if the disk has come to no other.
    pub fn by_disk(&self, disk: DiskId) -> Option<&DiskOwner> {
        let workers = self.disks.get(&disk)?.iter();
        self.by_worker(*workers.max_by_key(|worker| !self.away.contains(&worker.bank))?)
    }

    /// Draws a disk that `suits`: one that is not shunned, and of the bank `near`, if possible.
    pub fn draw(
        &self,
        near: BankId,
        rng: &mut Rng,
        suits: impl Fn(&Disk) -> bool,
    ) -> Option<&DiskOwner> {
        let sound = self.draw_any(near, rng, |disk| !self.is_shunned(disk.id) && suits(disk));
        sound.or_else(|| {
            // A repair that fails has its source shunned too. If the near disks are broken, they would be drawn for ever.
            let any = rng.choice(self.banks.keys().copied())?;
            self.draw_any(any, rng, |disk| !self.is_away(disk.id) && suits(disk))
                .or_else(|| self.draw_any(any, rng, suits))
        })
    }

    fn worker_stays(&self, worker: WorkerId) -> bool {
        !self.away.contains(&worker.bank)
            && !self.is_leaving(worker)
            && self.condition(worker) != Condition::GivenUp
    }

    fn count_staying(&mut self) {
        self.staying = self.count_staying_by(|disk| &disk.domain);
        self.machines = self.count_staying_by(Disk::machine);
        let mut domains = BTreeMap::new();
        self.has_a_machine_in_two_domains = (self.banks.values().flatten())
            .any(|(_, it)| *domains.entry(it.machine()).or_insert(&it.domain) != &it.domain);
    }

    fn count_staying_by(&self, place: fn(&Disk) -> &str) -> BTreeMap<String, usize> {
        let mut counts = BTreeMap::<&str, usize>::new();
        for (_, disk) in self.banks.values().flatten().filter(|it| self.worker_stays(it.0)) {
            *counts.entry(place(disk)).or_default() += 1;
        }
        counts.into_iter().map(|(place, disks)| (place.into(), disks)).collect()
    }

    fn draw_any(
        &self,
        near: BankId,
        rng: &mut Rng,
        suits: impl Fn(&Disk) -> bool,
    ) -> Option<&DiskOwner> {
        let suits = |owner: &&DiskOwner| suits(&owner.1) && self.by_disk(owner.1.id) == Some(owner);
        // In a fixed order, the bank after a row of banks with no such disk would get the draws of all those.
        let mut others = Vec::from_iter(self.banks.values());
        rng.shuffle(&mut others);
        self.banks.get(&near).into_iter().chain(others).find_map(|owners| {
            // A few blind draws nearly always do, and take no longer in a large bank.
            let blind = (0..8).filter_map(|_| rng.choice(owners)).find(suits);
            blind.or_else(|| rng.choice(owners.iter().filter(suits).collect::<Vec<_>>()))
        })
    }
}

#[test]
fn a_disk_that_has_left_a_bank_that_is_away_is_found_at_its_new_one() {
    let (mut list, id) = (DiskList::default(), DiskId(7));
    for bank in [BankId(2), BankId(0)] {
        let disk = Disk { id, address: bank.to_string(), domain: "zone".into() };
        list.replace(bank, vec![(WorkerId { bank, serial: 0 }, disk)]);
    }
    list.set_away([BankId(2)].into());
    assert_eq!(list.by_disk(id).unwrap().0.bank, BankId(0));
    assert!(!list.is_away(id));
}

#[test]
fn the_disks_of_other_banks_are_drawn_too_once_all_are_shunned() {
    let (mut list, mut rng) = (DiskList::default(), Rng::with_seed(0));
    for bank in [BankId(0), BankId(1)] {
        let id = DiskId(bank.0.into());
        let disk = Disk { id, address: bank.to_string(), domain: "zone".into() };
        list.replace(bank, vec![(WorkerId { bank, serial: 0 }, disk)]);
        list.shun(id, Time::ZERO);
    }
    assert!((0..40).any(|_| list.draw(BankId(0), &mut rng, |_| true).unwrap().0.bank == BankId(1)));
}

#[test]
fn a_few_disks_are_drawn_alike_whichever_banks_they_are_at() {
    let (mut list, mut rng) = (DiskList::default(), Rng::with_seed(0));
    for bank in (0..16).map(BankId) {
        let disk = Disk { id: DiskId(bank.0.into()), address: bank.to_string(), domain: "".into() };
        list.replace(bank, vec![(WorkerId { bank, serial: 0 }, disk)]);
    }
    let mut counts = [0; 4];
    for _ in 0..1000 {
        let (_, disk) = list.draw(BankId(9), &mut rng, |disk| disk.id.0 < 4).unwrap();
        counts[disk.id.0 as usize] += 1;
    }
    assert!(counts.iter().all(|count| (200..300).contains(count)), "{counts:?}");
}
