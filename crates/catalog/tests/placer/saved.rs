//! When a table counts as saved, for a put and for a worker that leaves.

use super::*;

/// Disks 0 and 1 last, and all others are of spot machines.
fn spot(disk: u64) -> u64 {
    (disk >= 2).into()
}

/// Each disk is on a machine of its own, but for those that last.
const SPOTS: [u64; 4] = [4, 8, 12, 16];
const CLIENT: u64 = 99;

impl Bank {
    fn with_spots(lasting: &[u64]) -> Bank {
        let mut bank = Bank::new();
        bank.disk_list([lasting, &SPOTS].concat(), spot);
        bank.wait(Time::from_secs(3));
        bank
    }

    /// Has a putter without a disk report these copies of the first table, and gives what it is told.
    fn report(&mut self, disks: &[u64]) -> Vec<Answer> {
        let disks = disks.iter().copied().map(DiskId).collect();
        let report = ToCatalog::Saved(Copies { table: table(0), digest: DIGEST, disks });
        let mut actions = self.tell(CLIENT, report);
        for action in actions.clone() {
            if let Action::Propose(change) = action {
                self.catalog.apply(change.clone());
                self.placer.handle_applied(&change, &self.catalog);
            }
        }
        actions.extend(self.wait(Time::ZERO));
        answers(actions).into_iter().map(|(_, answer)| answer).collect()
    }

    fn is_saved(&self) -> bool {
        self.catalog.get(table(0)).unwrap().digest.is_some()
    }

    /// Whether a worker is released from the first table within so many seconds.
    fn releases_within(&mut self, leaver: u64, seconds: u64) -> bool {
        (0..seconds).any(|_| {
            self.wait(Time::from_secs(1));
            !self.leave(leaver, &[table(0)]).is_empty()
        })
    }
}

#[track_caller]
fn counted(answers: &[Answer]) -> Vec<u64> {
    let [Answer::Short(disks)] = answers else { panic!("{answers:?}") };
    disks.iter().map(|disk| disk.id.0).collect()
}

#[test]
fn copies_on_disks_that_have_gone_do_not_save_a_table() {
    let mut bank = Bank::new();
    bank.disk_list(2..6, |n| n);
    bank.wait(Time::from_secs(2));
    bank.catalog.reserve_id(table(0));
    assert_eq!(counted(&bank.report(&[0, 1, 2])), [2]);
    for condition in [Condition::HungUp, Condition::GivenUp] {
        bank.unsound(&[4], condition);
        assert_eq!(counted(&bank.report(&[2, 3, 4])), [2, 3]);
    }
    assert_eq!(counted(&bank.report(&[2, 3, 3])), [2, 3]);
    assert!(!bank.is_saved());
    assert_eq!(answers(bank.tell(5, ToCatalog::Find(table(0)))), []);
    assert_eq!(bank.report(&[2, 3, 5])[0], Answer::Recorded);
    assert!(bank.is_saved());
}

#[test]
fn a_put_neither_counts_nor_replaces_the_copy_of_a_silent_worker() {
    let mut bank = Bank::with_spots(&[0]);
    bank.catalog.open(table(0));
    bank.unsound(&[0], Condition::Silent);
    assert_eq!(bank.report(&[0, 4, 8]), []);
    bank.unsound(&[], Condition::Silent);
    assert_eq!(bank.report(&[0, 4, 8]), [Answer::Recorded]);
}

#[test]
fn a_late_report_saves_no_table_whose_copy_has_gone_from_a_live_disk() {
    let mut bank = Bank::with_spots(&[0]);
    bank.catalog.open(table(0));
    bank.emptied = vec![0];
    assert_eq!(counted(&bank.report(&[0, 4, 8])), [4, 8]);
    assert!(!bank.is_saved());
    bank.emptied.clear();
    assert_eq!(bank.report(&[0, 4, 8]), [Answer::Recorded]);
}

#[test]
fn only_copies_that_are_older_than_a_moment_are_asked_about() {
    for (millis, is_saved) in [(0, true), (1000, false)] {
        let mut bank = Bank::new();
        bank.disk_list(0..3, |n| n);
        bank.wait(Time::from_secs(2));
        bank.catalog.open(table(0));
        let (covered, avoid) = Default::default();
        bank.tell(CLIENT, ToCatalog::Place { table: table(0), digest: DIGEST, covered, avoid });
        bank.wait(Time::from_millis(millis));
        bank.hung = vec![0];
        bank.report(&[0, 1, 2]);
        assert_eq!(bank.is_saved(), is_saved);
    }
}

#[test]
fn a_disk_s_word_counts_only_for_its_inquiry_and_its_worker() {
    let mut bank = Bank::with_spots(&[0]);
    bank.catalog.open(table(0));
    let ask = |bank: &mut Bank, disks: [u64; 3]| {
        let copies = Copies { table: table(0), digest: DIGEST, disks: disks.map(DiskId).into() };
        match bank.tell(CLIENT, ToCatalog::Saved(copies))[..] {
            [Action::Send(_, FromCatalog::Inquire(table, n))] => ToCatalog::Has(table, n, true),
            ref other => panic!("{other:?}"),
        }
    };
    bank.hung = vec![0, 1];
    let (earlier, answer) = (ask(&mut bank, [0, 4, 12]), ask(&mut bank, [0, 4, 8]));
    assert_eq!(bank.tell(0, earlier), []);

    let disk =
        |n: u64| Disk { id: DiskId(n), address: format!("m{n}:0"), domain: spot(n).to_string() };
    let restarted = [(1, 0), (4, 4), (8, 8)].map(|(of, n)| (worker(of), disk(n)));
    bank.placer.handle_disk_list(HOME, restarted.into());
    assert_eq!(
        bank.tell(0, answer.clone()),
        [Action::Send(worker(1), FromCatalog::Inquire(table(0), number_of(&answer)))]
    );
    assert!(matches!(bank.tell(1, answer)[..], [Action::Propose(Change::Saved(..))]));
}

fn number_of(answer: &ToCatalog) -> u64 {
    let &ToCatalog::Has(_, number, _) = answer else { panic!("{answer:?}") };
    number
}

#[test]
fn a_copy_that_home_has_not_ordered_is_read_before_a_worker_leaves_on_its_strength() {
    let mut bank = Bank::with_spots(&[0]);
    bank.save(table(0), 1000, [0, 4, 8]);
    bank.reads_copies = false;
    assert!(!bank.releases_within(4, 1));
    bank.disk_list([0, 20].into_iter().chain(SPOTS), spot);
    bank.report_copy(table(0), 20);
    assert!(!bank.releases_within(4, 5));
    bank.reads_copies = true;
    assert!(bank.releases_within(4, 5));
}

#[test]
fn a_drain_need_not_wait_for_a_dead_disk_that_is_elsewhere() {
    let mut bank = Bank::with_spots(&[]);
    bank.save(table(0), 1000, [0, 4, 8]);
    for (elsewhere, short) in [(BTreeSet::new(), 1), ([DiskId(0)].into(), 0)] {
        let reliance = bank.placer.reliance(&bank.catalog, &[].into(), &elsewhere, bank.now);
        assert_eq!(reliance.map(|it| it.short), Some(short));
    }
}

#[test]
fn a_disk_at_a_bank_that_is_away_ends_a_put_only_on_the_putter_s_word() {
    for is_on_record in [false, true] {
        let mut bank = Bank::with_spots(&[]);
        bank.disk_list([1000], |_| 0);
        bank.catalog.open(table(0));
        if is_on_record {
            bank.save(table(0), DIGEST.len, [1000, 4, 8]);
        }
        bank.placer.handle_away([BankId(1)]);
        let copies = Copies { table: table(0), digest: DIGEST, disks: Vec::new() };
        let report = ToCatalog::SavedEarlier(copies, [1000, 4, 8].map(DiskId).into());
        let told = answers(bank.tell(CLIENT, report)).into_iter().map(|it| it.1);
        assert_eq!(counted(&Vec::from_iter(told)), [4, 8]);
        let (covered, avoid) = Default::default();
        let place = ToCatalog::Place { table: table(0), digest: DIGEST, covered, avoid };
        let told = answers(bank.tell(CLIENT, place));
        assert!(matches!(told[..], [(_, Answer::Placement { need, .. })] if need.copies == 3));
        assert_eq!(bank.report(&[1000, 4, 8]), [Answer::Recorded]);
    }
}

#[test]
fn three_live_copies_in_one_domain_end_no_put() {
    let mut bank = Bank::with_spots(&[]);
    bank.catalog.open(table(0));
    assert_eq!(counted(&bank.report(&[0, 4, 8, 12])), [4, 8, 12]);

    bank.save(table(0), DIGEST.len, [4, 8, 12]);
    assert_eq!(counted(&bank.report(&[])), [4, 8, 12]);
    let place =
        ToCatalog::Place { table: table(0), digest: DIGEST, covered: vec![], avoid: vec![] };
    let told = answers(bank.tell(CLIENT, place));
    assert!(matches!(told[..], [(_, Answer::Placement { need, .. })] if need.copies == 3));
}

#[test]
fn a_client_s_later_copies_end_its_put_once_their_disks_have_shown_them() {
    let mut bank = Bank::with_spots(&[1]);
    bank.save(table(0), DIGEST.len, [0, 4, 8]);
    bank.reads_copies = false;
    assert_eq!(bank.report(&[1, 4, 8]), []);
    bank.reads_copies = true;
    assert_eq!(bank.report(&[1, 4, 8]), [Answer::Recorded]);
    assert!(bank.catalog.get(table(0)).unwrap().disks.contains(&DiskId(1)));
}

#[test]
fn a_put_does_not_count_the_copy_of_a_worker_that_has_stopped_waiting_for_it() {
    let mut bank = Bank::with_spots(&[0]);
    bank.catalog.reserve_id(table(0));
    assert!(bank.releases_within(0, 15));
    assert_eq!(counted(&bank.report(&[0, 4, 8])), [4, 8]);
}

#[test]
fn an_early_table_that_is_written_off_unsaved_is_not_taken_for_one_that_was_saved() {
    let mut bank = Bank::with_spots(&[0]);
    bank.catalog.reserve_id(table(0));
    bank.catalog.write_off([].into_iter(), &[table(0)].into());
    assert_eq!(answers(bank.tell(4, ToCatalog::Find(table(0)))), []);
    bank.wait(Time::from_secs(6));
    assert_eq!(answers(bank.tell(4, ToCatalog::Find(table(0)))), [(4, Answer::Forsaken)]);
}

#[test]
fn the_last_lasting_disk_is_needed_however_long_no_other_comes() {
    let mut bank = Bank::with_spots(&[0]);
    bank.save(table(0), 1000, [0, 4, 8]);
    bank.report_copy(table(0), 12);
    assert!(!bank.releases_within(0, 60));
    let reliance = bank.placer.reliance(&bank.catalog, &[DiskId(0)].into(), &[].into(), bank.now);
    assert_eq!(reliance.map(|it| it.short), Some(1));

    bank.disk_list([0, 1].into_iter().chain(SPOTS), spot);
    bank.report_copy(table(0), 1);
    assert!(bank.releases_within(0, 1));
}

#[test]
fn a_domain_whose_bank_is_away_is_still_needed() {
    for zones in [2, 3] {
        let mut bank = Bank::new();
        let zone_of = if zones == 2 { spot } else { |disk| spot(disk) + u64::from(disk >= 12) };
        bank.disk_list([0].into_iter().chain(SPOTS), zone_of);
        bank.disk_list([1000], |_| 0);
        bank.save(table(0), 1000, [0, 4, 8]);
        bank.report_copy(table(0), 12);
        bank.placer.handle_away([BankId(1)]);
        assert!(!bank.releases_within(0, 60), "with {zones} zones");
    }
}

#[test]
fn a_table_is_left_with_two_copies_only_once_a_dead_machine_has_had_time_to_come_back() {
    let mut bank = Bank::new();
    bank.disk_list(0..4, |n| n);
    bank.save(table(0), 1000, [0, 1, 2]);
    bank.unsound(&[3], Condition::HungUp);
    bank.wait(Time::from_secs(2));
    bank.disk_list(0..3, |n| n);
    assert!(!bank.releases_within(0, 15));
    assert!(bank.releases_within(0, 10));
}

#[test]
fn a_worker_leaves_a_table_that_is_saved_without_it_while_others_keep_joining() {
    let mut bank = Bank::with_spots(&[0]);
    bank.save(table(0), 1000, [0, 4, 8]);
    bank.report_copy(table(0), 12);
    bank.disk_list([0, 20].into_iter().chain(SPOTS), spot);
    assert!(bank.releases_within(4, 1));
}

#[test]
fn dead_disks_go_off_the_record_of_a_table_in_two_domains() {
    let mut bank = Bank::with_spots(&[0]);
    bank.save(table(0), 1000, [0, 4, 8]);
    (100..104).for_each(|dead| bank.report_copy(table(0), dead));
    let dropped = Action::Propose(Change::Lost(DiskId(100), vec![table(0)]));
    assert!(bank.wait(Time::from_secs(5)).contains(&dropped));
}

#[test]
fn a_bank_that_is_away_keeps_a_cluster_from_shrinking_unless_it_is_known_to_have_no_disk() {
    let mut bank = Bank::new();
    bank.disk_list(0..3, |n| n);
    bank.save(table(0), 1000, [0, 1, 2]);
    bank.placer.handle_away([BankId(1)]);
    assert!(!bank.releases_within(0, 10));
    bank.placer.handle_disk_list(BankId(1), Vec::new());
    assert!(bank.releases_within(0, 1));
}
