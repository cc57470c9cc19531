//! The placer's decisions, on a clock that the tests hold.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use allback_catalog::{Action, Catalog, Change, Placer};
use allback_protocol::codec::{decode, encode};
use allback_protocol::link::Time;
use allback_protocol::tables::{
    Answer, Condition, Copies, Digest, Disk, DiskId, FromCatalog, Likeness, Sample, ToCatalog,
    Trouble, Urgency,
};
use allback_protocol::{BankId, TableId, WorkerId};

#[path = "placer/saved.rs"]
mod saved;

const HOME: BankId = BankId::FIRST;
const DIGEST: Digest = Digest { len: 1000, checksum: [0; 32], likeness: Likeness([0; 16]) };
const LARGE: u64 = 9 << 20;

struct Bank {
    catalog: Catalog,
    placer: Placer,
    now: Time,
    /// The workers that read no samples.
    hung: Vec<u64>,
    /// Whether any worker reads a copy whole.
    reads_copies: bool,
    /// The workers that deny having a copy.
    emptied: Vec<u64>,
}

/// Worker `n` has disk `n`, and is at bank `n / 1000`.
fn worker(n: u64) -> WorkerId {
    WorkerId { bank: BankId((n / 1000) as u16), serial: n as u32 }
}

fn table(serial: u64) -> TableId {
    TableId::new(HOME, serial)
}

/// The change that saves `table`, as it comes out of a log.
fn saving_of(table: TableId, digest: Digest, disks: &[u64]) -> Change {
    let disks = Vec::from_iter(disks.iter().copied().map(DiskId));
    Change::Saved(table, digest, decode(&encode(&disks)).unwrap())
}

impl Bank {
    fn new() -> Bank {
        let placer = Placer::new(HOME, 3, 1, Time::ZERO);
        let catalog = Catalog::default();
        Bank {
            catalog,
            placer,
            now: Time::ZERO,
            hung: Vec::new(),
            reads_copies: true,
            emptied: Vec::new(),
        }
    }

    fn disk_list(&mut self, workers: impl IntoIterator<Item = u64>, domain: fn(u64) -> u64) {
        let disk = |n| Disk {
            id: DiskId(n),
            address: format!("m{}:{n}", n / 4),
            domain: domain(n).to_string(),
        };
        let disk_list: Vec<_> = workers.into_iter().map(|n| (worker(n), disk(n))).collect();
        self.placer.handle_disk_list(disk_list[0].0.bank, disk_list);
    }

    /// All other disks of the first bank are sound.
    fn unsound(&mut self, workers: &[u64], condition: Condition) {
        self.placer.handle_conditions(HOME, workers.iter().map(|&n| (worker(n), condition)));
    }

    fn save(&mut self, table: TableId, len: u64, disks: [u64; 3]) {
        self.catalog.open(table);
        self.catalog.apply(saving_of(table, Digest { len, ..DIGEST }, &disks));
    }

    fn tell(&mut self, from: u64, message: ToCatalog) -> Vec<Action> {
        self.placer.handle_message(worker(from), message, &self.catalog, self.now);
        self.wait(Time::ZERO)
    }

    fn wait(&mut self, time: Time) -> Vec<Action> {
        let (end, mut actions) = (self.now + time, Vec::new());
        loop {
            self.tick(&mut actions);
            if self.now >= end {
                return actions;
            }
            self.now += Time::from_millis(50);
        }
    }

    /// Samples and copies are read in no time.
    fn tick(&mut self, actions: &mut Vec<Action>) {
        self.placer.handle_timeout(&self.catalog, self.now);
        for action in Vec::from_iter(std::iter::from_fn(|| self.placer.poll())) {
            match action {
                Action::Send(to, FromCatalog::Sample(it))
                    if !self.hung.contains(&to.serial.into()) =>
                {
                    self.placer.handle_message(
                        to,
                        ToCatalog::Sampled(it, vec![]),
                        &self.catalog,
                        self.now,
                    );
                    self.tick(actions);
                }
                Action::Send(to, FromCatalog::Verify(tables)) if self.reads_copies => {
                    for answer in tables.into_iter().map(ToCatalog::Verified) {
                        self.placer.handle_message(to, answer, &self.catalog, self.now);
                    }
                    self.tick(actions);
                }
                Action::Send(to, FromCatalog::Inquire(table, number))
                    if !self.hung.contains(&to.serial.into()) =>
                {
                    let has_copy = !self.emptied.contains(&to.serial.into());
                    let answer = ToCatalog::Has(table, number, has_copy);
                    self.placer.handle_message(to, answer, &self.catalog, self.now);
                    self.tick(actions);
                }
                _ => actions.push(action),
            }
        }
    }

    /// The repairs that are ordered in this time: the table, and from which disk to which.
    fn orders(&mut self, millis: u64) -> BTreeSet<(TableId, u64, u64)> {
        let order = |action| match action {
            Action::Send(from, FromCatalog::Repair(table, to, _)) => {
                Some((table, from.serial.into(), to.id.0))
            }
            _ => None,
        };
        self.wait(Time::from_millis(millis)).into_iter().filter_map(order).collect()
    }

    fn report_copy(&mut self, table: TableId, disk: u64) {
        let digest = self.catalog.get(table).unwrap().digest.unwrap();
        let change = Change::Copied(Copies { table, digest, disks: vec![DiskId(disk)] });
        self.catalog.apply(change.clone());
        self.placer.handle_applied(&change, &self.catalog);
    }

    /// Has a worker say that it leaves with these tables until that is on record. Says what it is told.
    fn leave(&mut self, from: u64, tables: &[TableId]) -> Vec<TableId> {
        let mut released = Vec::new();
        for _ in 0..2 {
            for action in self.tell(from, ToCatalog::Leaving(0, tables.into())) {
                match action {
                    Action::Propose(change) => self.catalog.apply(change),
                    Action::Send(to, FromCatalog::Released(_, more)) if to == worker(from) => {
                        released = more
                    }
                    Action::Send(..) => {}
                }
            }
        }
        released
    }

    fn place(&mut self, from: u64, covered: &[Disk], avoid: &[(DiskId, Trouble)]) -> Vec<Disk> {
        let (table, covered, avoid) = (table(1 << 20), covered.into(), avoid.into());
        self.catalog.open(table);
        let actions = self.tell(from, ToCatalog::Place { table, digest: DIGEST, covered, avoid });
        let disks = actions.into_iter().find_map(|action| match action {
            Action::Send(_, FromCatalog::Answer(_, Answer::Placement { disks, .. })) => Some(disks),
            _ => None,
        });
        disks.unwrap()
    }

    /// Ten disks in ten domains, and a table on the first three.
    fn with_a_table() -> Bank {
        Bank::with_a_table_of(1000)
    }

    fn with_a_table_of(len: u64) -> Bank {
        let mut bank = Bank::new();
        bank.disk_list(0..10, |n| n);
        bank.save(table(0), len, [0, 1, 2]);
        assert!(bank.orders(6000).is_empty());
        bank
    }
}

#[test]
fn a_lagging_leader_frees_only_what_it_saw_open() {
    let mut bank = Bank::new();
    bank.catalog.open(table(3));
    bank.catalog.open(table(5));
    bank.catalog.close(table(5));
    let cached = vec![table(3), table(5), table(6), TableId::new(BankId(1), 4)];
    let actions = bank.tell(1, ToCatalog::Audit { saved: vec![], cached });
    assert_eq!(actions, [Action::Send(worker(1), FromCatalog::Free(vec![table(5)]))]);
}

#[test]
fn copies_go_to_other_banks_only_for_want_of_domains() {
    let mut bank = Bank::new();
    bank.disk_list(0..50, |n| n % 2);
    bank.disk_list(1000..1050, |n| n % 3);
    bank.catalog.open(table(0));
    for from in 0..50 {
        let place =
            ToCatalog::Place { table: table(0), digest: DIGEST, covered: vec![], avoid: vec![] };
        let [Action::Send(_, FromCatalog::Answer(_, Answer::Placement { disks, .. }))] =
            &bank.tell(from, place)[..]
        else {
            panic!("no placement");
        };
        assert_eq!(disks.iter().map(|disk| &disk.domain).collect::<BTreeSet<_>>().len(), 3);
        assert_eq!(disks[0].id, DiskId(from));
        assert_eq!(disks.iter().filter(|disk| disk.id.0 >= 1000).count(), 1);
    }
}

#[test]
fn a_put_is_recorded_only_once_its_change_is_applied() {
    let mut bank = Bank::new();
    bank.disk_list(1..4, |n| n);
    bank.catalog.open(table(0));
    let digest = Digest { len: 9, checksum: [0; 32], likeness: Likeness([0; 16]) };
    let copies = Copies { table: table(0), digest, disks: [1, 2, 3].map(DiskId).into() };
    let change = saving_of(table(0), digest, &[1, 2, 3]);
    for _ in 0..2 {
        let actions = bank.tell(1, ToCatalog::Saved(copies.clone()));
        assert_eq!(actions, [Action::Propose(change.clone())]);
    }
    for _ in 0..2 {
        bank.catalog.apply(change.clone());
        bank.placer.handle_applied(&change, &bank.catalog);
    }
    assert_eq!(answers(bank.wait(Time::ZERO)), [(1, Answer::Recorded)]);
    assert_eq!(bank.catalog.bytes(), 9);
}

#[test]
fn repair_keeps_each_disk_to_one_large_table() {
    let mut bank = Bank::new();
    bank.disk_list(0..10, |n| n);
    (0..1000).for_each(|n| bank.save(table(n), 100_000_000, [0, 1 + n % 3, 4 + n % 2]));
    assert!(bank.orders(2000).is_empty());
    bank.disk_list(1..10, |n| n);
    let (mut orders, mut repaired) = (bank.orders(0), 0);
    while !orders.is_empty() {
        let disks: BTreeSet<_> = orders.iter().flat_map(|&(_, from, to)| [from, to]).collect();
        assert_eq!(disks.len(), 2 * orders.len());
        assert!(orders.len() >= 2 || repaired > 990, "several disks work at once");
        repaired += orders.len();
        orders.into_iter().for_each(|(table, _, to)| bank.report_copy(table, to));
        orders = bank.orders(0);
    }
    assert_eq!(repaired, 1000);
}

#[test]
fn small_tables_are_repaired_many_at_a_time_but_only_while_their_new_disk_keeps_up() {
    let mut bank = Bank::new();
    bank.disk_list(0..3, |n| n);
    (0..5000).for_each(|serial| bank.save(table(serial), 1000, [0, 1, 999]));
    let mut batch_after = |millis| {
        let orders = bank.orders(millis);
        orders.iter().for_each(|&(table, _, to)| bank.report_copy(table, to));
        orders.len()
    };
    assert_eq!(batch_after(1000), 8);
    let batches = Vec::from_iter((0..10).map(|_| batch_after(50)));
    assert_eq!(batches[6..], [256; 4], "{batches:?}");
    assert_eq!([batch_after(1500), batch_after(50)], [256, 8]);
}

#[test]
fn a_repair_that_fails_or_loses_its_disk_is_tried_elsewhere() {
    let mut bank = Bank::with_a_table();
    bank.disk_list(2..10, |n| n);
    let first = bank.orders(0);
    assert_eq!(bank.orders(1000), first, "an order is repeated");
    let (_, from, to) = *first.first().unwrap();
    bank.tell(from, ToCatalog::RepairFailed(table(0), DiskId(to)));
    let (_, _, second) = bank.orders(1000).pop_first().unwrap();
    assert_ne!(second, to);
    bank.disk_list((2..10).filter(|&n| n != second), |n| n);
    assert_eq!(bank.orders(0).len(), 1);
}

#[test]
fn a_new_leader_repairs_as_soon_as_it_has_heard_of_all_disks() {
    let mut bank = Bank::new();
    bank.save(table(0), LARGE, [0, 1, 2]);
    bank.disk_list(1..10, |n| n);
    assert!(bank.orders(900).is_empty());
    assert_eq!(bank.orders(100).len(), 1);
}

#[test]
fn a_last_copy_does_not_wait_for_silent_workers() {
    let mut bank = Bank::with_a_table_of(LARGE);
    bank.unsound(&[0, 1], Condition::Silent);
    assert_eq!(bank.orders(0).len(), 1);
}

#[test]
fn two_copies_in_one_domain_count_as_one() {
    let mut bank = Bank::with_a_table();
    bank.disk_list(0..3, |n| n.min(1));
    bank.wait(Time::from_secs(5));
    assert_eq!(bank.placer.short_of_copies(&bank.catalog), 1);
}

#[test]
fn a_disk_that_has_come_back_is_waited_for_until_it_is_written_off_again() {
    let mut bank = Bank::with_a_table();
    let write_off = |bank: &mut Bank| bank.catalog.write_off((0..3).map(DiskId), &[].into());
    let is_lost_after = |bank: &mut Bank, audits| {
        bank.disk_list(0..10, |n| n);
        for _ in 0..audits {
            for action in bank.tell(0, ToCatalog::Audit { saved: vec![table(0)], cached: vec![] }) {
                if let Action::Propose(change) = action {
                    bank.catalog.apply(change.clone());
                    bank.placer.handle_applied(&change, &bank.catalog);
                }
            }
            bank.wait(Time::from_secs(5));
        }
        bank.disk_list(3..10, |n| n);
        let lost = Action::Send(worker(5), FromCatalog::Answer(table(0), Answer::Lost));
        bank.tell(5, ToCatalog::Find(table(0))).contains(&lost)
    };
    write_off(&mut bank);
    assert!(!is_lost_after(&mut bank, 2));
    write_off(&mut bank);
    assert!(is_lost_after(&mut bank, 1), "a late audit has undone the write-off");
}

#[test]
fn a_table_of_which_a_copy_has_come_back_is_waited_for_until_it_is_written_off_again() {
    let mut bank = Bank::with_a_table();
    let write_off = |bank: &mut Bank, n| bank.catalog.write_off([].into_iter(), &[table(n)].into());
    let is_lost_after = |bank: &mut Bank, n, audits| {
        bank.disk_list(0..10, |n| n);
        for _ in 0..audits {
            for action in bank.tell(0, ToCatalog::Audit { saved: vec![table(n)], cached: vec![] }) {
                if let Action::Propose(change) = action {
                    bank.catalog.apply(change.clone());
                    bank.placer.handle_applied(&change, &bank.catalog);
                }
            }
            bank.wait(Time::from_secs(5));
        }
        bank.disk_list(3..10, |n| n);
        let lost = Action::Send(worker(5), FromCatalog::Answer(table(n), Answer::Lost));
        bank.tell(5, ToCatalog::Find(table(n))).contains(&lost)
    };
    write_off(&mut bank, 0);
    assert!(!is_lost_after(&mut bank, 0, 2));
    write_off(&mut bank, 0);
    assert!(is_lost_after(&mut bank, 0, 1), "a late audit has undone the write-off");

    write_off(&mut bank, 1);
    bank.save(table(1), 1000, [0, 1, 2]);
    assert!(!is_lost_after(&mut bank, 1, 0), "it was made after the write-off");
}

#[test]
fn a_damaged_copy_goes_once_it_is_replaced_as_well_as_two_domains_allow() {
    let mut bank = Bank::with_a_table();
    bank.disk_list(0..10, |n| n % 2);
    let replaced = Action::Send(worker(3), FromCatalog::Replaced(vec![table(1)]));
    bank.save(table(1), 1000, [0, 5, 8]);
    assert!(bank.tell(3, ToCatalog::Lost(DiskId(3), vec![table(1)])).contains(&replaced));
}

#[test]
fn a_copy_shows_that_its_disk_is_back_only_if_it_was_placed_after_the_write_off() {
    let mut bank = Bank::new();
    bank.disk_list(0..3, |n| n);
    let is_back = [false, true].map(|is_after| {
        let (table, digest) = (table(is_after.into()), DIGEST);
        bank.catalog.open(table);
        bank.tell(0, ToCatalog::Place { table, digest, covered: vec![], avoid: vec![] });
        bank.catalog.write_off((0..3).map(DiskId), &[].into());
        let saved = ToCatalog::Saved(Copies { table, digest, disks: vec![DiskId(0)] });
        bank.tell(0, saved).contains(&Action::Propose(Change::Found(DiskId(0), vec![])))
    });
    assert_eq!(is_back, [false, true]);
}

#[test]
fn a_new_leader_counts_every_table_as_short_until_it_has_looked() {
    let mut bank = Bank::new();
    bank.save(table(0), 1000, [0, 1, 2]);
    bank.disk_list(0..10, |n| n);
    bank.wait(Time::from_secs(1));
    assert_eq!(bank.placer.short_of_copies(&bank.catalog), 1);
    bank.wait(Time::from_secs(5));
    assert_eq!(bank.placer.short_of_copies(&bank.catalog), 0);
}

#[test]
fn tables_that_are_short_of_copies_are_counted() {
    let mut bank = Bank::with_a_table();
    bank.catalog.open(table(1));
    bank.disk_list(1..10, |n| n);
    bank.wait(Time::from_secs(5));
    assert_eq!(bank.placer.short_of_copies(&bank.catalog), 1);
    bank.report_copy(table(0), 5);
    bank.wait(Time::from_secs(5));
    assert_eq!(bank.placer.short_of_copies(&bank.catalog), 0);
}

#[test]
fn tables_count_as_short_as_soon_as_their_disk_has_left() {
    let mut bank = Bank::with_a_table();
    bank.save(table(1), 1000, [3, 4, 5]);
    bank.report_copy(table(1), 5);
    bank.wait(Time::ZERO);
    assert_eq!(bank.placer.short_of_copies(&bank.catalog), 0);
    bank.disk_list(1..10, |n| n);
    assert_eq!(bank.placer.short_of_copies(&bank.catalog), 1);
    bank.disk_list(1..5, |n| n);
    assert_eq!(bank.placer.short_of_copies(&bank.catalog), 2, "no sweep has seen the second");
    bank.disk_list(0..10, |n| n);
    assert_eq!(bank.placer.short_of_copies(&bank.catalog), 0);
}

#[test]
#[ignore = "a measurement"]
fn what_a_large_catalog_costs_its_leader() {
    let mut bank = Bank::new();
    (0..16).for_each(|b| bank.disk_list(b * 1000..b * 1000 + 250, |n| n % 100));
    (0..300_000).for_each(|n| bank.save(table(n), 1000, [n, n + 1, n + 2].map(|n| n % 250)));
    let started = Instant::now();
    bank.wait(Time::from_secs(100));
    println!("100 s of sweeping 300,000 tables took {:.2?}", started.elapsed());
    let started = Instant::now();
    for n in (0..4000).map(|n| n / 250 * 1000 + n % 250) {
        let locate = ToCatalog::Locate(table(0));
        bank.placer.handle_message(worker(n), locate, &bank.catalog, bank.now);
    }
    println!("4,000 readers of one table took {:.2?}", started.elapsed());
}

#[test]
fn two_workers_with_copies_of_one_folder_are_one_place_for_a_table() {
    let mut bank = Bank::new();
    for n in [0, 1000] {
        let disk = Disk { id: DiskId(7), address: n.to_string(), domain: n.to_string() };
        bank.placer.handle_disk_list(worker(n).bank, vec![(worker(n), disk)]);
    }
    bank.catalog.open(table(0));
    let (covered, avoid) = Default::default();
    let actions =
        bank.tell(0, ToCatalog::Place { table: table(0), digest: DIGEST, covered, avoid });
    let placed = actions.iter().find_map(|action| match action {
        Action::Send(_, FromCatalog::Answer(_, Answer::Placement { disks, .. })) => {
            Some(disks.len())
        }
        _ => None,
    });
    assert_eq!(placed, Some(1));
}

#[test]
fn a_disk_of_a_bank_that_is_away_is_no_spare_for_one_that_is_only_slow() {
    let mut bank = Bank::new();
    bank.disk_list(0..3, |n| n);
    bank.disk_list(1000..1010, |n| n);
    bank.placer.handle_away([BankId(1)]);
    bank.catalog.open(table(0));
    let mut place = |avoid| {
        let question =
            ToCatalog::Place { table: table(0), digest: DIGEST, covered: Vec::new(), avoid };
        let disks = bank.tell(0, question).into_iter().find_map(|action| match action {
            Action::Send(_, FromCatalog::Answer(_, Answer::Placement { disks, .. })) => Some(disks),
            _ => None,
        });
        disks.unwrap().iter().filter(|disk| disk.id.0 >= 1000).count()
    };
    assert_eq!(place(vec![(DiskId(1), Trouble::Slow), (DiskId(2), Trouble::Hung)]), 0);
    assert_eq!(place(Vec::new()), 0, "those two are shunned now, and still the better choice");
    assert_eq!(place(vec![(DiskId(1), Trouble::Full)]), 1);
}

#[test]
fn a_repair_lasts_for_as_long_as_its_source_says_that_it_goes_on() {
    let mut bank = Bank::with_a_table();
    bank.disk_list(2..10, |n| n);
    let first = bank.orders(0);
    for _ in 0..100 {
        bank.tell(2, ToCatalog::Repairing(table(0), DiskId(9), 0));
        assert_eq!(bank.orders(1050), first);
    }
    assert_ne!(bank.orders(6000), first);
}

#[test]
fn a_copy_that_is_set_aside_may_go_only_once_there_are_enough_others() {
    let mut bank = Bank::with_a_table();
    let lost = ToCatalog::Lost(DiskId(0), vec![table(0)]);
    let change = Change::Lost(DiskId(0), vec![table(0)]);
    assert_eq!(bank.tell(0, lost.clone()), [Action::Propose(change.clone())]);
    bank.catalog.apply(change);
    assert_eq!(bank.tell(0, lost.clone()), []);
    bank.report_copy(table(0), 5);
    let told = Action::Send(worker(5), FromCatalog::Expect(vec![(table(0), Some(DIGEST))]));
    assert_eq!(bank.wait(Time::ZERO), [told]);
    assert_eq!(
        bank.tell(0, lost),
        [Action::Send(worker(0), FromCatalog::Replaced(vec![table(0)]))]
    );
}

#[test]
fn a_caller_without_a_disk_adds_no_copies_to_a_saved_table() {
    let mut bank = Bank::with_a_table();
    let copies = Copies { table: table(0), digest: DIGEST, disks: vec![DiskId(7)] };
    let recorded = Action::Send(worker(99), FromCatalog::Answer(table(0), Answer::Recorded));
    assert_eq!(bank.tell(99, ToCatalog::Saved(copies)), [recorded]);
}

#[test]
fn disks_are_told_at_once_which_bytes_are_on_record() {
    let mut bank = Bank::with_a_table();
    bank.report_copy(table(0), 2);
    let digest = bank.catalog.get(table(0)).unwrap().digest.unwrap();
    let told = Action::Send(worker(2), FromCatalog::Expect(vec![(table(0), Some(digest))]));
    assert!(bank.wait(Time::ZERO).contains(&told));
}

/// Answers go by the same links, and would wait behind a list of all of a disk's tables.
#[test]
fn a_disk_is_told_what_to_expect_a_little_at_a_time() {
    let (mut bank, tables) = (Bank::new(), 20_000);
    bank.disk_list(0..3, |n| n);
    (0..tables).for_each(|n| bank.save(table(n), 1000, [0, 1, 2]));
    let mut told = BTreeSet::new();
    while told.len() < tables as usize {
        let before = told.len();
        for action in bank.wait(Time::ZERO) {
            if let Action::Send(to, FromCatalog::Expect(tables)) = action {
                told.extend(tables.iter().filter(|_| to == worker(0)).map(|&(table, _)| table));
            }
        }
        assert!(told.len() - before <= 1024, "it was told of {} at once", told.len() - before);
        assert!(bank.now < Time::from_secs(6), "it was told of only {}", told.len());
        bank.now += Time::from_millis(50);
    }
}

#[test]
fn a_copy_at_a_bank_that_is_away_does_not_keep_a_table_from_being_short() {
    let mut bank = Bank::new();
    bank.disk_list(0..10, |n| n);
    bank.disk_list(1000..1003, |n| n);
    bank.save(table(0), 1000, [0, 1, 1000]);
    for (away, short) in [(None, 0), (Some(BankId(1)), 1), (None, 0)] {
        bank.placer.handle_away(away);
        bank.wait(Time::from_secs(5));
        assert_eq!(bank.placer.short_of_copies(&bank.catalog), short);
    }
}

#[test]
fn inherited_tables_count_as_short_until_a_whole_sweep_has_seen_them() {
    let mut bank = Bank::with_a_table();
    let record = bank.catalog.get(table(0)).cloned();
    // A sweep of several steps is under way when they arrive.
    (1..3000).for_each(|serial| bank.save(table(serial), 1000, [0, 1, 2]));
    bank.wait(Time::from_secs(2));
    bank.catalog.adopt(TableId::new(BankId(1), 0), record);
    bank.catalog.inherit(BankId(1));
    for (seconds, short) in [(0, 3001), (1, 3001), (5, 0)] {
        bank.wait(Time::from_secs(seconds));
        assert_eq!(bank.placer.short_of_copies(&bank.catalog), short);
    }
}

#[test]
fn a_leaving_worker_is_released_once_a_disk_that_stays_has_taken_its_place() {
    let (mut bank, tables) = (Bank::with_a_table(), [table(0)]);
    assert_eq!(bank.leave(0, &tables), []);
    let (_, _, to) = bank.orders(1000).pop_first().unwrap();
    bank.leave(to, &[]);
    bank.report_copy(table(0), to);
    assert_eq!(bank.leave(0, &tables), [], "the new copy's disk has been given notice too");
    let (_, _, next) = bank.orders(1000).pop_first().unwrap();
    bank.report_copy(table(0), next);
    assert_eq!([0, to].map(|leaver| bank.leave(leaver, &tables)), [tables; 2]);
}

#[test]
fn a_new_leader_releases_nobody_on_the_strength_of_those_that_the_last_has_released() {
    let (mut bank, tables) = (Bank::with_a_table(), [table(0)]);
    (3..6).for_each(|disk| bank.report_copy(table(0), disk));
    bank.wait(Time::ZERO);
    let first_word = bank.tell(0, ToCatalog::Leaving(0, tables.into()));
    assert_eq!(first_word, [Action::Propose(Change::Leaving(worker(0)))]);
    (0..3).for_each(|leaver| assert_eq!(bank.leave(leaver, &tables), tables));
    bank.placer = Placer::new(HOME, 3, 1, bank.now);
    bank.disk_list(0..10, |n| n);
    bank.wait(Time::from_secs(3));
    (3..6).for_each(|leaver| assert_eq!(bank.leave(leaver, &tables), []));
}

#[test]
fn fewer_copies_do_only_once_successors_have_had_time_to_join() {
    let (mut bank, tables) = (Bank::new(), [table(0)]);
    bank.disk_list(0..3, |n| n);
    bank.save(table(0), 1000, [0, 1, 2]);
    (0..2).for_each(|_| _ = bank.wait(Time::from_secs(3)));
    assert_eq!(bank.leave(0, &tables), []);
    bank.wait(Time::from_secs(3));
    assert_eq!(bank.leave(0, &tables), tables);
}

#[test]
fn a_worker_that_has_left_is_forgotten() {
    let mut bank = Bank::with_a_table();
    let before = bank.catalog.clone();
    bank.leave(9, &[]);
    bank.disk_list(0..9, |n| n);
    let left = Change::Left(vec![worker(9)]);
    assert!(bank.wait(Time::from_secs(5)).contains(&Action::Propose(left.clone())));
    bank.catalog.apply(left);
    assert_eq!(bank.catalog, before);
}

#[test]
fn a_worker_stays_for_a_copy_whose_put_has_yet_to_record_it() {
    let mut bank = Bank::with_a_table();
    bank.catalog.open(table(1));
    (0..3).for_each(|leaver| assert_eq!(bank.leave(leaver, &[table(1)]), []));
}

#[test]
fn tables_that_only_leaving_disks_have_go_first() {
    let mut bank = Bank::new();
    bank.disk_list(0..10, |n| n);
    let tables = Vec::from_iter((0..100).map(table));
    tables[..99].iter().for_each(|&table| bank.save(table, 100_000_000, [0, 1, 3]));
    bank.save(table(99), 100_000_000, [0, 1, 2]);
    bank.wait(Time::from_secs(2));
    // The first two are busy with other tables by the time that the third gets notice.
    (0..2).for_each(|leaver| _ = bank.leave(leaver, &tables[..99]));
    let actions = bank.tell(2, ToCatalog::Leaving(0, vec![table(99)]));
    let rescued = actions.into_iter().filter_map(|action| match action {
        Action::Send(_, FromCatalog::Repair(table, _, Urgency::Rescue)) => Some(table),
        _ => None,
    });
    assert_eq!(rescued.collect::<Vec<_>>(), [table(99)]);
}

#[test]
fn a_leaving_disk_gets_a_copy_only_if_no_other_can_take_it() {
    for (disks, on_the_leaver) in [(3, 1), (4, 0)] {
        let mut bank = Bank::new();
        bank.disk_list(0..disks, |n| n.min(2));
        bank.wait(Time::from_secs(2));
        bank.leave(0, &[]);
        let placed = bank.place(0, &[], &[]);
        assert_eq!(placed.len(), 3);
        assert_eq!(placed.iter().filter(|disk| disk.id.0 == 0).count(), on_the_leaver);
    }
}

#[test]
fn copies_share_a_domain_only_while_none_is_left_and_then_are_on_other_machines() {
    let distinct =
        |disks: &[Disk], of: fn(&Disk) -> u64| disks.iter().map(of).collect::<BTreeSet<_>>().len();
    let mut bank = Bank::new();
    bank.disk_list(0..16, |n| n / 8);
    assert_eq!(bank.place(0, &[], &[]).len(), 2, "another bank may be about to list the third");
    bank.wait(Time::from_secs(2));
    for from in 0..16 {
        let disks = bank.place(from, &[], &[]);
        assert_eq!(
            (distinct(&disks, |it| it.id.0 / 8), distinct(&disks, |it| it.id.0 / 4)),
            (2, 3)
        );
    }
    let lost = Disk { id: DiskId(99), address: "gone:1".into(), domain: "gone".into() };
    let second_is_slow = Vec::from_iter((8..16).map(|n| (DiskId(n), Trouble::Slow)));
    assert_eq!(bank.place(0, &[lost], &second_is_slow).len(), 1);

    bank.disk_list(0..17, |n| n / 8);
    assert_eq!(bank.place(0, &[], &[(DiskId(16), Trouble::Full)]).len(), 2);
}

#[test]
fn a_lost_domains_copies_are_made_anew_in_the_others_and_then_in_one_that_comes() {
    let mut bank = Bank::new();
    bank.disk_list(0..9, |n| n % 3);
    bank.save(table(0), LARGE, [0, 1, 2]);
    bank.wait(Time::from_secs(6));
    bank.disk_list((0..9).filter(|n| n % 3 != 2), |n| n % 3);
    let (_, _, to) = bank.orders(0).pop_first().unwrap();
    bank.report_copy(table(0), to);
    assert!(bank.orders(20_000).is_empty());
    assert_eq!(bank.placer.short_of_copies(&bank.catalog), 1);
    bank.disk_list((0..9).filter(|&n| n != 2), |n| n % 3);
    assert_eq!(bank.orders(4500).pop_first().unwrap().2 % 3, 2);
}

#[test]
fn one_copy_goes_where_the_readers_will_unless_it_would_not_count_or_has_failed_there() {
    let mut bank = Bank::new();
    bank.disk_list(0..40, |n| n % 10);
    let mut place = |readers, avoid: &[_]| {
        bank.placer.expect_readers(table(1 << 20), worker(readers));
        let disks = bank.place(0, &[], avoid);
        assert_eq!((disks.len(), disks[0].id), (3, DiskId(0)));
        disks.iter().any(|disk| disk.id == DiskId(readers))
    };
    assert!((1..40).all(|readers| place(readers, &[]) == (readers % 10 != 0)));
    assert!(!place(1, &[(DiskId(1), Trouble::Full)]));
}

#[test]
fn a_table_is_repaired_as_soon_as_a_worker_has_hung_up_or_is_fenced() {
    for len in [1000, LARGE] {
        let mut bank = Bank::with_a_table_of(len);
        bank.unsound(&[0], Condition::Silent);
        assert!(bank.orders(1000).is_empty(), "it may only be busy");
        bank.unsound(&[0], Condition::HungUp);
        assert_eq!(bank.orders(0).len(), 1);

        let mut bank = Bank::with_a_table_of(len);
        bank.disk_list(1..10, |n| n);
        assert_eq!(bank.orders(0).len(), 1);
    }
}

#[test]
fn nobody_is_released_on_the_strength_of_a_disk_that_does_not_answer() {
    for condition in [Condition::Silent, Condition::HungUp, Condition::GivenUp] {
        let (mut bank, tables) = (Bank::new(), [table(0)]);
        bank.disk_list(0..4, |n| n);
        bank.save(table(0), 1000, [0, 1, 2]);
        bank.report_copy(table(0), 3);
        bank.unsound(&[2], condition);
        for _ in 0..3 {
            bank.wait(Time::from_secs(3));
            (0..2).for_each(|leaver| assert_eq!(bank.leave(leaver, &tables), []));
        }
        bank.unsound(&[], condition);
        (0..2).for_each(|_| _ = bank.wait(Time::from_secs(3)));
        assert_eq!(bank.leave(0, &tables), tables);
    }
}

#[test]
fn a_release_rests_on_samples_that_this_leader_has_asked_for_in_this_round() {
    let (mut bank, tables) = (Bank::with_a_table(), [table(0)]);
    bank.report_copy(table(0), 3);
    assert_eq!(bank.leave(0, &tables), tables);
    bank.hung = vec![3];
    let released = |round| Action::Send(worker(0), FromCatalog::Released(round, tables.into()));
    let [old, new] = [1, 2].map(|round| {
        bank.wait(Time::from_millis(50));
        match bank.tell(0, ToCatalog::Leaving(round, tables.into()))[..] {
            [Action::Send(_, FromCatalog::Sample(sample))] => sample,
            ref actions => panic!("{actions:?}"),
        }
    });
    for stale in [old, Sample { asker: new.asker + 1, ..new }] {
        assert_eq!(bank.tell(3, ToCatalog::Sampled(stale, vec![])), []);
    }
    let loss = Action::Propose(Change::Lost(DiskId(3), tables.into()));
    assert_eq!(bank.tell(3, ToCatalog::Sampled(new, tables.into())), [loss]);
    assert_eq!(bank.tell(3, ToCatalog::Sampled(new, vec![])), [released(2)]);
}

#[test]
fn an_operator_hears_that_a_disk_is_needless_only_while_the_others_read_samples() {
    let mut bank = Bank::with_a_table();
    bank.report_copy(table(0), 3);
    bank.disk_list(1..10, |n| n);
    for (hung, short) in [(vec![], Some(0)), (vec![3], None)] {
        bank.hung = hung;
        let answers = [3000, 200].map(|millis| {
            bank.wait(Time::from_millis(millis));
            bank.placer
                .reliance(&bank.catalog, &[DiskId(0)].into(), &[].into(), bank.now)
                .map(|it| it.short)
        });
        assert_eq!(answers, [None, short]);
    }
}

#[test]
fn an_operator_goes_by_a_slow_sample_but_not_by_an_ancient_one() {
    for (seconds, short) in [(5, Some(0)), (31, None)] {
        let mut bank = Bank::with_a_table();
        bank.report_copy(table(0), 3);
        bank.disk_list(1..10, |n| n);
        bank.hung = vec![3];
        let ask = |bank: &mut Bank| {
            bank.wait(Time::from_secs(1));
            bank.placer
                .reliance(&bank.catalog, &[DiskId(0)].into(), &[].into(), bank.now)
                .map(|it| it.short)
        };
        assert_eq!(ask(&mut bank), None);
        let unanswered = bank.wait(Time::from_secs(seconds));
        assert_eq!(ask(&mut bank), None);
        for action in unanswered {
            if let Action::Send(_, FromCatalog::Sample(sample)) = action {
                bank.tell(3, ToCatalog::Sampled(sample, vec![]));
            }
        }
        assert_eq!(ask(&mut bank), short);
    }
}

#[test]
fn a_repair_does_not_wait_for_the_fence_of_a_dead_source_or_target() {
    for is_the_source in [true, false] {
        let mut bank = Bank::with_a_table_of(LARGE);
        bank.leave(0, &[table(0)]);
        let (_, from, to) = bank.orders(1000).pop_first().unwrap();
        let dead = if is_the_source { from } else { to };
        bank.unsound(&[dead], Condition::HungUp);
        let (_, from, to) = bank.orders(0).pop_first().unwrap();
        assert!(from != dead && to != dead);
    }
}

#[test]
fn a_hand_over_that_lags_gets_a_second_target() {
    let mut bank = Bank::with_a_table();
    (0..3).for_each(|leaver| _ = bank.leave(leaver, &[table(0)]));
    let targets = BTreeSet::from_iter(bank.orders(3000).into_iter().map(|(_, _, to)| to));
    assert_eq!(targets.len(), 3);
}

#[test]
fn many_small_tables_that_all_lag_get_no_second_target() {
    let mut bank = Bank::with_a_table_of(1_000_000);
    let tables = Vec::from_iter((0..20).map(table));
    tables[1..].iter().for_each(|&it| bank.save(it, 1_000_000, [0, 1, 2]));
    (0..3).for_each(|leaver| _ = bank.leave(leaver, &tables));
    assert_eq!(bank.orders(3000).len(), 20, "all successors may be behind one link");
}

#[test]
fn a_domain_whose_disks_are_all_given_up_counts_as_gone() {
    let mut bank = Bank::new();
    bank.disk_list(0..5, |n| n / 2);
    bank.wait(Time::from_secs(2));
    let avoid = [(DiskId(4), Trouble::Failing)];
    assert_eq!(bank.place(0, &[], &avoid).len(), 2);
    bank.unsound(&[4], Condition::GivenUp);
    assert_eq!(bank.place(0, &[], &avoid).len(), 3);
}

#[test]
fn a_domain_whose_disks_are_read_only_counts_as_gone_until_one_takes_writes_again() {
    let mut bank = Bank::new();
    bank.disk_list(0..5, |n| n / 2);
    bank.wait(Time::from_secs(2));
    bank.unsound(&[4], Condition::ReadOnly);
    for from in 0..5 {
        let disks = bank.place(from, &[], &[]);
        assert!(disks.len() == 3 && disks.iter().all(|it| it.id != DiskId(4)), "{disks:?}");
    }
    bank.unsound(&[], Condition::ReadOnly);
    assert!(bank.place(0, &[], &[]).iter().any(|it| it.id == DiskId(4)));
}

#[test]
fn a_last_copy_is_copied_from_its_read_only_disk_and_no_worker_leaves_on_its_strength() {
    let mut bank = Bank::with_a_table();
    bank.unsound(&[0, 1, 2], Condition::ReadOnly);
    let orders = bank.orders(100);
    assert!(!orders.is_empty() && orders.iter().all(|&(_, from, to)| from < 3 && to >= 3));

    let mut bank = Bank::with_a_table();
    bank.disk_list(0..3, |n| n);
    bank.unsound(&[1, 2], Condition::ReadOnly);
    let reliance = bank.placer.reliance(&bank.catalog, &[DiskId(0)].into(), &[].into(), bank.now);
    assert_eq!(reliance.unwrap().short, 1);
}

impl Bank {
    /// Has these workers offer the first table all at once, and says which may delete it.
    fn crowd(&mut self, workers: impl IntoIterator<Item = u64>) -> Vec<u64> {
        let offer = |from| self.tell(from, ToCatalog::Crowded(7, vec![table(0)]));
        let (mut actions, mut told) = (Vec::from_iter(workers.into_iter().flat_map(offer)), vec![]);
        while !actions.is_empty() {
            for action in actions {
                match action {
                    Action::Propose(change) => {
                        self.catalog.apply(change.clone());
                        self.placer.handle_applied(&change, &self.catalog);
                    }
                    Action::Send(to, FromCatalog::Surplus(7, _)) => told.push(to.serial.into()),
                    Action::Send(..) => {}
                }
            }
            actions = self.wait(Time::ZERO);
        }
        told
    }
}

#[test]
fn disks_that_all_lack_room_leave_one_copy_in_each_domain() {
    let mut bank = Bank::with_a_table();
    bank.disk_list(0..6, |n| n / 2);
    (3..6).for_each(|disk| bank.report_copy(table(0), disk));
    assert_eq!(bank.crowd(0..6), [0, 2, 4]);
    assert_eq!(bank.catalog.get(table(0)).unwrap().disks, [1, 3, 5].map(DiskId));
    assert_eq!(bank.crowd(0..6), []);
}

#[test]
fn no_copy_is_surplus_on_the_strength_of_one_that_leaves_or_does_not_answer() {
    let mut bank = Bank::with_a_table();
    bank.report_copy(table(0), 3);
    bank.unsound(&[0], Condition::Silent);
    assert_eq!(bank.crowd([3]), []);
    bank.unsound(&[], Condition::Silent);
    assert_eq!(bank.leave(0, &[table(0)]), [table(0)]);
    assert_eq!(bank.crowd([3]), []);
}

/// Disks 0, 4 and 8 last, and those from 12 on are spot machines. Each is on a machine of its own.
fn with_spot_machines(spots: u64) -> Bank {
    let mut bank = Bank::new();
    bank.disk_list((0..3 + spots).map(|n| 4 * n), |n| u64::from(n >= 12));
    bank.wait(Time::from_secs(2));
    bank
}

/// The workers that are told to make room.
fn demands(actions: &[Action]) -> Vec<u64> {
    let told = |action: &Action| match action {
        Action::Send(to, FromCatalog::MakeRoom) => Some(to.serial.into()),
        _ => None,
    };
    actions.iter().filter_map(told).collect()
}

impl Bank {
    /// Has all disks but the `roomy` refuse repairs for so long. Returns those that got a copy, and all else that is done.
    fn refuse_repairs(&mut self, roomy: &[u64], millis: u64) -> (Vec<u64>, Vec<Action>) {
        let (end, mut copied, mut rest) = (self.now + Time::from_millis(millis), vec![], vec![]);
        while self.now < end {
            for action in self.wait(Time::from_millis(50)) {
                match action {
                    Action::Send(_, FromCatalog::Repair(table, to, _))
                        if roomy.contains(&to.id.0) =>
                    {
                        self.report_copy(table, to.id.0);
                        copied.push(to.id.0);
                    }
                    Action::Send(from, FromCatalog::Repair(table, to, _)) => {
                        let refusal = ToCatalog::NoRoom(table, to.id);
                        self.placer.handle_message(from, refusal, &self.catalog, self.now);
                    }
                    _ => rest.push(action),
                }
            }
        }
        (copied, rest)
    }

    fn make_room(&mut self, from: u64, tables: &[TableId]) {
        let offer = ToCatalog::MakingRoom(7, tables.into());
        self.placer.handle_message(worker(from), offer, &self.catalog, self.now);
    }
}

#[test]
fn a_small_domain_gets_a_second_copy_only_if_the_large_one_cannot_take_it() {
    let mut bank = with_spot_machines(5);
    let lasting = |disks: Vec<Disk>| disks.iter().filter(|it| it.id.0 < 12).count();
    assert!((0..80).all(|n| lasting(bank.place(n % 8 * 4, &[], &[])) == 1));
    let full = [16, 20, 24, 28].map(|n| (DiskId(n), Trouble::Full));
    assert_eq!(lasting(bank.place(12, &[], &full)), 2);

    let mut bank = with_spot_machines(5);
    (0..40).for_each(|serial| bank.save(table(serial), 1000, [0, 12, 999]));
    let (copied, _) = bank.refuse_repairs(&[4, 8, 16, 20, 24, 28], 5000);
    assert!(copied.len() == 40 && copied.iter().all(|&disk| disk > 12), "{copied:?}");
}

#[test]
fn a_repair_gets_past_any_number_of_full_disks_to_one_with_room_at_another_bank() {
    let mut bank = Bank::new();
    bank.disk_list(0..300, |n| n.min(2));
    bank.disk_list([1000], |_| 2);
    bank.save(table(0), 1000, [0, 1, 999]);
    let (copied, rest) = bank.refuse_repairs(&[1000], 20_000);
    assert_eq!((copied, demands(&rest)), (vec![1000], vec![]));
}

#[test]
fn room_is_demanded_only_for_a_table_that_lacks_a_domain_whose_disks_have_all_refused() {
    let mut bank = with_spot_machines(5);
    let full = [0, 4, 8].map(|n| (DiskId(n), Trouble::Full));
    for (refused, told) in [(2, vec![]), (3, vec![0, 4, 8])] {
        let (table, avoid) = (table(9), full[..refused].into());
        bank.catalog.open(table);
        let place = ToCatalog::Place { table, digest: DIGEST, covered: vec![], avoid };
        assert_eq!(demands(&bank.tell(12, place)), told);
    }

    bank.save(table(0), 1000, [0, 12, 999]);
    assert_eq!(demands(&bank.refuse_repairs(&[], 10_000).1), []);
    bank.save(table(1), 1000, [12, 16, 999]);
    let told = demands(&bank.refuse_repairs(&[], 10_000).1);
    assert!(told.len() <= 30 && BTreeSet::from_iter(told) == [0, 4, 8].into());
    assert_eq!(bank.refuse_repairs(&[4], 5000).0.len(), 2, "a disk is tried again");
}

#[test]
fn a_copy_makes_room_only_once_another_domain_has_one_that_is_read_from_its_twin() {
    let mut bank = with_spot_machines(5);
    bank.save(table(0), 1000, [0, 4, 12]);
    bank.save(table(1), 1000, [0, 12, 16]);
    assert_eq!((bank.crowd([0]), bank.orders(1000)), (vec![], [].into()), "nothing demands it");

    [0, 4].into_iter().for_each(|from| bank.make_room(from, &[table(0), table(1)]));
    assert_eq!(bank.placer.poll(), None);
    let orders = Vec::from_iter(bank.orders(500));
    let [(moved, 4, to @ 16..)] = orders[..] else { panic!("{orders:?}") };
    bank.report_copy(moved, to);
    let Some(Action::Propose(shed)) = bank.placer.poll() else { panic!("nothing is deleted") };
    bank.catalog.apply(shed);
    assert_eq!(bank.catalog.get(table(0)).unwrap().disks, [4, 12, to].map(DiskId));

    [4, 12, to].into_iter().for_each(|from| bank.make_room(from, &[table(0), table(1)]));
    assert_eq!(bank.orders(15_000), [].into(), "it does not go back, though both lack room");
    assert_eq!(bank.placer.remembered(), 1, "only who holds the new copy");
}

#[test]
fn a_copy_moves_out_of_a_cramped_domain_to_one_that_its_table_does_not_use() {
    let mut bank = Bank::new();
    bank.disk_list(0..8, |n| n / 2);
    bank.wait(Time::from_secs(2));
    bank.save(table(0), 1000, [0, 2, 4]);
    bank.make_room(0, &[table(0)]);
    assert!(matches!(bank.orders(0).first(), Some((_, 0, 6 | 7))));
}

#[test]
fn with_two_domains_only_a_table_that_lacks_one_or_a_copy_is_short_until_a_third_comes() {
    let mut bank = with_spot_machines(5);
    let layouts = [[0, 12, 16], [0, 4, 12], [12, 16, 20], [0, 12, 999], [4, 20, 24]];
    (0..).zip(layouts).for_each(|(serial, disks)| bank.save(table(serial), 1000, disks));
    bank.wait(Time::from_secs(6));
    assert_eq!(bank.placer.short_of_copies(&bank.catalog), 2);
    bank.disk_list((1..8).map(|n| 4 * n), |n| u64::from(n >= 12));
    assert_eq!(bank.placer.short_of_copies(&bank.catalog), 4);
    bank.disk_list((0..8).map(|n| 4 * n), |n| n / 12);
    assert_eq!(bank.placer.short_of_copies(&bank.catalog), 5);
}

#[test]
fn a_third_domain_that_has_gone_for_good_is_missed_for_ten_minutes() {
    let mut bank = with_spot_machines(6);
    bank.save(table(0), 1000, [0, 12, 16]);
    bank.disk_list((0..9).map(|n| 4 * n), |n| n / 12);
    bank.wait(Time::from_secs(1));
    bank.disk_list((0..6).map(|n| 4 * n), |n| n / 12);
    for (seconds, short) in [(590, 1), (20, 0)] {
        bank.wait(Time::from_secs(seconds));
        assert_eq!(bank.placer.short_of_copies(&bank.catalog), short);
    }
}

#[test]
fn sweeps_of_idle_tables_leave_half_of_a_slow_link_and_tell_every_digest_in_the_end() {
    let (mut bank, tables) = (Bank::new(), 50_000);
    bank.disk_list(0..3, |n| n);
    (0..tables).for_each(|n| bank.save(table(1_000_000 + n), 1000, [0, 1, 2]));
    let mut told = BTreeSet::new();
    for _ in 0..60 {
        let mut bytes = 0;
        for action in bank.wait(Time::from_millis(950)) {
            let Action::Send(to, message) = action else { continue };
            bytes += allback_protocol::codec::encode(&message).len();
            if let FromCatalog::Expect(tables) = message {
                told.extend(tables.iter().filter(|it| it.1.is_some()).map(|it| (to, it.0)));
            }
        }
        assert!(bytes < 1_000_000, "it sent {bytes} bytes in a second");
    }
    assert_eq!(told.len() as u64, 3 * tables);
}

#[test]
fn a_worker_stays_for_an_unsaved_table_only_while_somebody_is_saving_it() {
    let (mut bank, table) = (Bank::with_a_table(), table(1));
    bank.catalog.reserve_id(table);
    for _ in 0..5 {
        bank.tell(5, ToCatalog::Place { table, digest: DIGEST, covered: vec![], avoid: vec![] });
        assert_eq!(bank.leave(0, &[table]), []);
        bank.wait(Time::from_secs(6));
    }
    assert_eq!(bank.leave(0, &[table]), []);
    bank.wait(Time::from_secs(6));
    assert_eq!(bank.leave(0, &[table]), [table]);
}

#[test]
fn a_large_table_gets_a_second_target_only_once_another_disk_has_been_quicker() {
    let mut bank = Bank::with_a_table_of(LARGE);
    (0..3).for_each(|leaver| _ = bank.leave(leaver, &[table(0)]));
    let first = bank.orders(3000);
    assert_eq!(first.len(), 1, "all successors may be behind one link");
    let (_, from, slow) = *first.first().unwrap();
    bank.tell(from, ToCatalog::Repairing(table(0), DiskId(slow), LARGE - 1));

    bank.save(table(1), LARGE, [0, 1, slow]);
    bank.leave(0, &[table(1)]);
    let (_, _, quick) = bank.orders(1000).pop_last().unwrap();
    bank.report_copy(table(1), quick);
    assert!(bank.orders(2000).iter().any(|&(of, _, to)| of == table(0) && to != slow));
}

/// Three workers leave with a table of 90 MB. `speed` gives the megabytes a second of a copy, from how many were
/// begun before it and how many are under way. Says after how many seconds one has arrived.
fn seconds_to_rescue(speed: fn(usize, u64) -> u64) -> u64 {
    let (len, mut copies, mut begun) = (90_000_000, BTreeMap::new(), 0..);
    let mut bank = Bank::with_a_table_of(len);
    let mut actions = Vec::new();
    (0..3).for_each(|it| actions.extend(bank.tell(it, ToCatalog::Leaving(0, vec![table(0)]))));
    for tick in 0.. {
        while let Some(action) = actions.pop() {
            match action {
                Action::Send(from, FromCatalog::Repair(table, to, _)) => match copies.get(&to.id) {
                    Some(&(_, sent)) => actions.extend(
                        bank.tell(from.serial.into(), ToCatalog::Repairing(table, to.id, sent)),
                    ),
                    None => _ = copies.insert(to.id, (begun.next().unwrap(), 0)),
                },
                Action::Send(_, FromCatalog::CallOff(_, to)) => _ = copies.remove(&to),
                _ => {}
            }
        }
        let under_way = copies.len() as u64;
        copies.values_mut().for_each(|(n, sent)| *sent += speed(*n, under_way) * 50_000);
        if copies.values().any(|&(_, sent)| sent >= len) {
            return tick / 20;
        }
        actions = bank.wait(Time::from_millis(50));
    }
    unreachable!()
}

#[test]
fn a_lone_large_table_gets_past_slow_successors_and_loses_little_if_all_share_one_link() {
    assert!(seconds_to_rescue(|n, _| if n < 1 { 1 } else { 30 }) <= 5);
    assert!(seconds_to_rescue(|n, _| if n < 2 { 1 } else { 30 }) <= 6);
    assert!(seconds_to_rescue(|_, under_way| 4 / under_way) <= 90 / 4 + 2);
}

/// Three machines with four disks each. The first and the last are in one zone.
fn zone_of(disk: u64) -> u64 {
    disk / 4 % 2
}

#[test]
fn readers_get_no_copy_on_the_putters_machine_while_another_has_none() {
    let mut bank = Bank::new();
    bank.disk_list(0..12, zone_of);
    bank.wait(Time::from_secs(2));
    bank.placer.expect_readers(table(1 << 20), worker(1));
    let machines = BTreeSet::from_iter(bank.place(0, &[], &[]).iter().map(|disk| disk.id.0 / 4));
    assert_eq!(machines.len(), 3);
}

#[test]
fn a_put_does_not_end_on_two_machines_because_the_third_is_full_or_slow() {
    for trouble in [Trouble::Full, Trouble::Slow] {
        let mut bank = Bank::new();
        bank.disk_list(0..12, zone_of);
        bank.wait(Time::from_secs(2));
        let third = [8, 9, 10, 11].map(|disk| (DiskId(disk), trouble));
        assert_eq!(bank.place(0, &[], &third).len(), 2);
        bank.disk_list(0..8, zone_of);
        assert_eq!(bank.place(0, &[], &third).len(), 3, "once it has gone");
    }
}

#[test]
fn copies_that_share_a_machine_spread_to_one_that_comes() {
    let (mut bank, tables) = (Bank::new(), [table(0)]);
    bank.disk_list(0..8, zone_of);
    bank.save(table(0), 1000, [0, 1, 4]);
    bank.report_copy(table(0), 5);
    assert!(bank.orders(6000).is_empty());
    bank.disk_list(0..12, zone_of);
    let (_, _, to) = bank.orders(4500).pop_first().unwrap();
    assert_eq!(to / 4, 2);
    assert_eq!(bank.leave(5, &tables), []);
    bank.report_copy(table(0), to);
    assert!(bank.orders(10_000).is_empty());
    assert_eq!(bank.leave(5, &tables), tables);
    assert_eq!(bank.crowd([to, 1]), [1]);
}

#[test]
fn first_copies_that_lag_get_no_spares_from_sources_that_lag_too_and_few_second_copies_beside_them()
{
    let (mut bank, tables) = (Bank::new(), Vec::from_iter((0..200).map(table)));
    bank.disk_list(0..6, |n| n % 3);
    tables.iter().for_each(|&table| bank.save(table, 200_000, [0, 1, 2]));
    bank.wait(Time::from_secs(2));
    for leaver in (0..3).map(worker) {
        let notice = ToCatalog::Leaving(0, tables.clone());
        bank.placer.handle_message(leaver, notice, &bank.catalog, bank.now);
    }
    let first = bank.orders(1100);
    assert_eq!(first.len(), tables.len());
    first.iter().take(20).for_each(|&(table, _, to)| bank.report_copy(table, to));
    let further = Vec::from_iter(&bank.orders(3000) - &first);
    assert!((1..=3).contains(&further.len()), "{further:?}");
}

/// Three workers leave with so many tables of `len` bytes. Their successors are in the same three domains.
fn leaving_with(count: u64, len: u64, successors: u64) -> Bank {
    let (mut bank, tables) = (Bank::new(), Vec::from_iter((0..count).map(table)));
    bank.disk_list(0..3 + successors, |n| n % 3);
    tables.iter().for_each(|&table| bank.save(table, len, [0, 1, 2]));
    bank.wait(Time::from_secs(2));
    for leaver in (0..3).map(worker) {
        let notice = ToCatalog::Leaving(0, tables.clone());
        bank.placer.handle_message(leaver, notice, &bank.catalog, bank.now);
    }
    bank
}

/// How many of `count` tables reach the one sound successor of six in 5 s, if sources give this `answer` for the others.
fn rescued_beside(count: u64, answer: fn(TableId, DiskId) -> ToCatalog) -> u64 {
    let (mut bank, mut known) = (leaving_with(count, 1_100_000, 6), BTreeSet::new());
    for _ in 0..100 {
        for (table, from, to) in bank.orders(50) {
            if !known.insert((table, to)) {
                let answer = answer(table, DiskId(to));
                bank.placer.handle_message(worker(from), answer, &bank.catalog, bank.now);
            } else if to == 8 {
                bank.report_copy(table, to);
            }
        }
    }
    known.iter().filter(|&&(_, to)| to == 8).count() as u64
}

#[test]
fn a_rescue_reaches_the_one_successor_that_keeps_up_whatever_its_domain() {
    assert_eq!(rescued_beside(100, |table, to| ToCatalog::Repairing(table, to, 0)), 100);
}

#[test]
fn orders_to_successors_that_are_cut_off_do_not_fill_their_sources_windows() {
    assert_eq!(rescued_beside(1000, ToCatalog::Unheard), 1000);
}

#[test]
fn a_stand_in_is_called_off_if_the_first_copy_goes_on_after_all() {
    let mut bank = leaving_with(1, LARGE, 3);
    let (table, from, to) = bank.orders(100).pop_first().unwrap();
    let unheard = ToCatalog::Unheard(table, DiskId(to));
    bank.placer.handle_message(worker(from), unheard, &bank.catalog, bank.now);
    let (_, source, stand_in) = bank.orders(100).pop_first().unwrap();
    assert_ne!(stand_in, to);
    let headway = ToCatalog::Repairing(table, DiskId(stand_in), LARGE / 10);
    assert_eq!(bank.tell(source, headway.clone()), []);
    bank.tell(from, ToCatalog::Repairing(table, DiskId(to), LARGE / 2));
    let call_off = FromCatalog::CallOff(table, DiskId(stand_in));
    assert_eq!(bank.tell(source, headway), [Action::Send(worker(source), call_off)]);
}

#[test]
fn a_successor_that_is_ahead_on_a_crowded_link_gets_one_further_copy_at_a_time() {
    let mut bank = leaving_with(200, 200_000, 3);
    let first = bank.orders(1500);
    first.iter().filter(|it| it.2 == 3).for_each(|&(table, _, to)| bank.report_copy(table, to));
    let further = Vec::from_iter(&bank.orders(3000) - &first);
    assert_eq!(further.iter().filter(|it| it.2 == 3).count(), 1);
}

#[test]
fn tables_count_as_short_from_the_return_of_an_old_disk_until_its_copies_are_made_anew() {
    let mut bank = Bank::new();
    bank.save(table(0), 1000, [0, 1, 2]);
    bank.disk_list(0..3, |n| n);
    bank.wait(Time::from_secs(6));
    assert_eq!(bank.placer.short_of_copies(&bank.catalog), 0);
    let disk = |n: u64| Disk { id: DiskId(n), address: format!("m{n}:1"), domain: n.to_string() };
    bank.placer.handle_disk_list(HOME, [0, 1, 5].map(|n| (worker(n), disk(n % 3))).into());
    let is_expected = |action: &Action| matches!(action, Action::Send(_, FromCatalog::Expect(_)));
    while !bank.wait(Time::from_millis(50)).iter().any(is_expected) {
        assert_eq!(bank.placer.short_of_copies(&bank.catalog), 1, "it has not been asked");
    }
    assert_eq!(bank.placer.short_of_copies(&bank.catalog), 1, "it has not answered");
    for action in bank.tell(5, ToCatalog::Lost(DiskId(2), vec![table(0)])) {
        if let Action::Propose(change) = action {
            bank.catalog.apply(change);
        }
    }
    bank.wait(Time::from_secs(2));
    assert_eq!(bank.placer.short_of_copies(&bank.catalog), 1, "it lacks its copy");
    bank.report_copy(table(0), 2);
    bank.wait(Time::from_secs(5));
    assert_eq!(bank.placer.short_of_copies(&bank.catalog), 0);
}

#[test]
fn no_disk_goes_on_the_strength_of_unread_copies_though_the_operator_cannot_name_it() {
    let mut bank = Bank::with_a_table();
    bank.disk_list(1..3, |n| n);
    bank.reads_copies = false;
    let ask = |bank: &mut Bank| {
        bank.wait(Time::from_secs(1));
        bank.placer
            .reliance(&bank.catalog, &BTreeSet::new(), &[].into(), bank.now)
            .map(|it| it.short)
    };
    assert_eq!([(); 6].map(|()| ask(&mut bank)), [None; 6]);
    bank.reads_copies = true;
    assert_eq!([(); 3].map(|()| ask(&mut bank))[2], Some(0));
}

fn answers(actions: Vec<Action>) -> Vec<(u32, Answer)> {
    let answer = |action| match action {
        Action::Send(to, FromCatalog::Answer(_, answer)) => Some((to.serial, answer)),
        _ => None,
    };
    actions.into_iter().filter_map(answer).collect()
}

#[test]
fn a_reader_that_comes_before_the_save_hears_of_the_putter_and_then_of_the_sources_unasked() {
    let (mut bank, early) = (Bank::with_a_table(), table(1));
    bank.catalog.reserve_id(early);
    assert_eq!(answers(bank.tell(5, ToCatalog::Find(early))), []);
    let saving = ToCatalog::Saving { table: early, is_obstructed: false };
    let unsaved = Answer::Unsaved { putter: worker(4), is_obstructed: false };
    assert_eq!(answers(bank.tell(4, saving.clone())), [(5, unsaved.clone())]);
    for _ in 0..40 {
        bank.wait(Time::from_millis(500));
        bank.tell(4, saving.clone());
        assert_eq!(answers(bank.tell(6, ToCatalog::Locate(early))), [(6, unsaved.clone())]);
    }
    assert_eq!(bank.placer.missed().count(), 0, "no operator is needed");

    let change = saving_of(early, DIGEST, &[4, 5, 6]);
    bank.catalog.apply(change.clone());
    bank.placer.handle_applied(&change, &bank.catalog);
    let told = answers(bank.wait(Time::ZERO));
    assert!(matches!(told[..], [(5, Answer::Sources { .. }), (6, Answer::Sources { .. })]));
}

#[test]
fn a_putter_is_taken_to_be_gone_only_after_a_silence_that_the_leader_has_listened_to() {
    let (mut bank, early) = (Bank::with_a_table(), table(1));
    bank.catalog.reserve_id(early);
    bank.tell(4, ToCatalog::Saving { table: early, is_obstructed: true });
    bank.now += Time::from_secs(20);
    bank.wait(Time::ZERO);
    let unsaved = Answer::Unsaved { putter: worker(4), is_obstructed: true };
    assert_eq!(answers(bank.tell(5, ToCatalog::Find(early))), [(5, unsaved)]);
    bank.wait(Time::from_secs(5));
    assert_eq!(answers(bank.tell(5, ToCatalog::Find(early))), [(5, Answer::Forsaken)]);

    let record = bank.catalog.close(early).unwrap();
    bank.placer.handle_closed(early, record, bank.now);
    assert!(
        bank.wait(Time::ZERO).contains(&Action::Send(worker(4), FromCatalog::Free(vec![early])))
    );
    assert_eq!(bank.placer.remembered(), 0);
}

#[test]
fn a_save_is_given_up_on_record_unless_it_has_succeeded() {
    let (mut bank, saved, early) = (Bank::with_a_table(), table(0), table(1));
    bank.catalog.reserve_id(early);
    assert_eq!(bank.tell(4, ToCatalog::GivenUp(early)), [Action::Propose(Change::GivenUp(early))]);
    [saved, early].into_iter().for_each(|it| bank.catalog.apply(Change::GivenUp(it)));
    assert_eq!([saved, early].map(|it| bank.catalog.get(it).unwrap().is_given_up), [false, true]);
    assert_eq!(answers(bank.tell(4, ToCatalog::GivenUp(early))), [(4, Answer::GivenUp)]);
    assert_eq!(answers(bank.tell(5, ToCatalog::Find(early))), [(5, Answer::GivenUp)]);
}

/// 300 machines with 12 copies of 255 MB each, and a copy takes 2 s. Each of `outages` is a machine, and the tick of 50 ms
/// at which it goes and at which it is back with its disk. Gives the tables that are lost, and the copies that were made.
fn outlive(seed: u64, gone: Condition, outages: &[(u64, u64, u64)]) -> (usize, usize) {
    let (mut bank, mut rng) = (Bank::new(), fastrand::Rng::with_seed(seed));
    bank.disk_list(0..300, |n| n);
    for n in 0..1200 {
        bank.save(table(n), 255_000_000, rng.choose_multiple(0..300, 3).try_into().unwrap());
    }
    bank.wait(Time::from_secs(2));
    let away = |tick, delay| {
        let now = outages.iter().filter(|it| (it.1 + delay..it.2).contains(&tick));
        Vec::from_iter(now.map(|it| it.0))
    };
    let (mut under_way, mut copies, mut last) = (BTreeMap::new(), 0, Default::default());
    let end = outages.iter().map(|it| it.1).max().unwrap() + 500;
    for tick in 0..end {
        let (dead, fenced) = (away(tick, 0), away(tick, 50));
        if last != (dead.clone(), fenced.clone()) {
            bank.disk_list((0..300).filter(|n| !fenced.contains(n)), |n| n);
            bank.unsound(&dead, gone);
            last = (dead.clone(), fenced);
        }
        bank.now += Time::from_millis(50);
        bank.orders(0).into_iter().for_each(|it| _ = under_way.entry(it).or_insert(tick + 40));
        under_way.retain(|(_, from, to), _| !dead.contains(from) && !dead.contains(to));
        for ((table, _, to), _) in Vec::from_iter(under_way.extract_if(.., |_, at| *at <= tick)) {
            bank.report_copy(table, to);
            copies += 1;
        }
    }
    let dead = away(end, 0);
    let lost = bank.catalog.after(None).filter(|it| it.1.disks.iter().all(|d| dead.contains(&d.0)));
    (lost.count(), copies)
}

#[test]
#[ignore = "a measurement"]
fn how_repairs_fare_when_machines_die_or_restart() {
    let show = |what: &str, gone, outages: &dyn Fn(u64) -> (u64, u64, u64), machines| {
        let outages = Vec::from_iter((0..machines).map(outages));
        let (lost, copies): (Vec<_>, Vec<_>) = (0..5).map(|it| outlive(it, gone, &outages)).unzip();
        println!("{what}, {gone:?}: lost {lost:?}, copies {copies:?}");
    };
    for gone in [Condition::HungUp, Condition::Silent] {
        for seconds in [10, 30, 60] {
            show(
                &format!("a third in {seconds} s"),
                gone,
                &|n| (n, n * seconds / 5, u64::MAX),
                100,
            );
        }
    }
    for away in [1, 3, 8] {
        let outage = |n| (n, 40 * n, 40 * n + 20 * away);
        show(&format!("10 restart for {away} s"), Condition::HungUp, &outage, 10);
    }
    show("a third restarts for 8 s", Condition::HungUp, &|n| (n, 0, 160), 100);
}
