//! Banks with many accounts are removed, and no entry deals with all of their accounts.
//!
//! `ALLBACK_TEST_SCALE=10`, with `--nocapture`, gives the figures in `journal/removing-banks.md`.

use std::time::Duration;

use allback_catalog::Change;
use allback_credit::Share;
use allback_protocol::membership::{Order, Removal, WrittenOff};
use allback_protocol::message::{BankInfo, Lane, Profile};
use allback_protocol::tables::DiskId;
use allback_protocol::task::{Kind, Members, Place};
use allback_protocol::{AccountId, BankId, WorkerId, codec};

use crate::bank::exchange::item::Item;
use crate::bank::tables::TablesView;
use crate::bank::tasks::task::Task;
use crate::command::Command;
use crate::{Bank, Rules};

const REMOVED: usize = 1;
/// No entry may open or close more books than this.
const MAX_BOOKS: usize = 60_000;

/// Three banks, of which the first has a job, and the last a client.
struct Story {
    banks: Vec<Bank>,
    job: Share,
    lost: Option<usize>,
    /// Since the order: the entry in which each bank first heard of it, and its longest other one.
    longest: [[Duration; 2]; 3],
}

impl Story {
    /// The bank to be removed is home to tables and scopes, which the others hold. It holds as many
    /// tables of the first bank, where tasks wait.
    fn with_many_accounts() -> Story {
        let scale = std::env::var("ALLBACK_TEST_SCALE").map_or(1, |it| it.parse().unwrap());
        Story::with(100_000 * scale, 30_000 * scale, 300_000 * scale)
    }

    fn with(tables: usize, scopes: usize, tasks: usize) -> Story {
        let mut banks = Vec::from([0, 1, 2].map(|id| Bank::new(BankId(id))));
        for bank in &mut banks {
            bank.found(1, Rules::default());
            (0..3).for_each(|id| {
                bank.learn(BankInfo { id: BankId(id), nonce: 1, version: 0, replicas: vec![] })
            });
        }
        let (host, disk, inbox, types) = Default::default();
        banks[2].join(Profile {
            nonce: 1,
            host,
            pid: 1,
            slots: 0,
            disk,
            inbox,
            types,
            memory: Default::default(),
        });
        let client = banks[2].identities.with_nonce(1).unwrap();
        let job = banks[0].ledger.open();
        let mut story = Story { banks, job, lost: None, longest: Default::default() };

        let mut inside = Vec::new();
        for n in 0..tables {
            let removed = &mut story.banks[REMOVED];
            let table = TablesView!(removed).open_table(None);
            story.carry([&table], REMOVED, 2);
            let third = &mut story.banks[2];
            TablesView!(third).hand_out(client, table);
            let first = &mut story.banks[0];
            inside.push(TablesView!(first).open_table(None));
            if n % (tables / scopes) == 0 {
                let continuation = story.task(std::mem::take(&mut inside));
                story.carry(continuation.shares(), 0, REMOVED);
                let (mut opening, place) = (Default::default(), Place::After(Members::new(1)));
                story.banks[REMOVED].place_children([(place, continuation)], &mut opening);
                let mut member = story.task(Vec::new());
                opening.enclose(&mut member, &mut story.banks[REMOVED].ledger);
                story.carry(&member.tables, REMOVED, 0);
                story.banks[0].place_here(Place::Anywhere, member);
            }
        }
        for _ in 0..tasks {
            let task = story.task(std::mem::take(&mut inside));
            story.banks[0].place_here(Place::Anywhere, task);
        }
        story
    }

    /// Notes shares that the story moves by hand, as their channel would have.
    fn carry<'a>(&mut self, shares: impl IntoIterator<Item = &'a Share>, from: usize, to: usize) {
        for share in shares {
            self.banks[from].channels.balance.raise(share.credit());
            self.banks[to].channels.balance.lower(share.credit());
        }
    }

    fn task(&mut self, tables: Vec<Share>) -> Task {
        let share = self.banks[0].ledger.split(&mut self.job);
        Task::first(share, Kind(8), tables, &[], WorkerId { bank: BankId::FIRST, serial: 0 })
    }

    fn apply(&mut self, at: usize, entry: &[u8]) {
        let state = |bank: &Bank| bank.ledger.credit_out().count();
        let bank = &mut self.banks[at];
        let (before, had_heard) = (state(bank), bank.removal(BankId(REMOVED as u16)).is_some());
        let began = time_on_a_core();
        bank.apply(entry);
        let longest = &mut self.longest[at][usize::from(had_heard)];
        *longest = (time_on_a_core() - began).max(*longest);
        assert!(state(bank).abs_diff(before) <= MAX_BOOKS, "{before} to {}", state(bank));
        assert!(at == REMOVED || bank.halt.is_none(), "{:?}", bank.halt);
    }

    /// Does what the servers would, until the removal is over and no bank has anything left to do.
    fn carry_out(&mut self, order: Order, end: Removal) {
        self.order(order);
        let stayers: Vec<_> = [0, 2].into_iter().filter(|&at| self.lost != Some(at)).collect();
        let is_over = |bank: &Bank| {
            bank.removal(BankId(REMOVED as u16)) == Some(end)
                && !bank.is_behind()
                && !bank.has_unsealed(Lane::Credit)
                && bank.channels.are_empty_for(|_| true)
        };
        while !stayers.iter().all(|&at| is_over(&self.banks[at])) {
            self.exchange_all();
        }
        println!("the first entry and the longest other, for each bank: {:.0?}", self.longest);
    }

    fn exchange_all(&mut self) {
        self.apply(0, &codec::encode(&Command::HandOver(BankId(REMOVED as u16))));
        for at in 0..3 {
            let lost = self.banks[at].directory.membership().at(Removal::Recounting).next();
            lost.inspect(|&bank| self.apply(at, &codec::encode(&Command::Parted(bank))));
        }
        let live = || (0..3).filter(|&at| self.lost != Some(at));
        let pairs = live().flat_map(|from| live().map(move |to| (from, to)));
        for (from, to) in pairs.filter(|(from, to)| from != to).collect::<Vec<_>>() {
            self.exchange(from, to);
        }
    }

    fn exchange(&mut self, from: usize, to: usize) {
        for lane in Lane::ALL {
            self.apply(from, &codec::encode(&Command::Seal(lane)));
            let (sender, receiver) = (&self.banks[from], &self.banks[to]);
            let Some(channel) = sender.channels.get(receiver.id) else { continue };
            let seq = receiver.received(sender.id, lane) + 1;
            if let Some((prefix, items)) = channel.outboxes()[lane as usize].batch(seq) {
                let entry = codec::encode(&Command::Batch { from: sender.id, lane, prefix, items });
                self.apply(to, &entry);
            }
        }
        let membership = self.banks[0].directory.membership().clone();
        self.apply(to, &codec::encode(&Command::Membership(membership)));
        let batches = Lane::ALL.map(|lane| self.banks[to].received(self.banks[from].id, lane));
        self.apply(from, &codec::encode(&Command::Trim { to: self.banks[to].id, batches }));
    }

    fn order(&mut self, order: Order) {
        let first = &mut self.banks[0];
        first.removals.take_order(order, &first.directory).unwrap();
    }
}

/// Of this thread, to within a tick of the kernel's.
fn time_on_a_core() -> Duration {
    let figures = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap_or_default();
    Duration::from_nanos(figures.split(' ').next().and_then(|it| it.parse().ok()).unwrap_or(0))
}

#[test]
fn a_bank_with_large_state_is_retired_a_part_at_a_time() {
    let mut story = Story::with_many_accounts();
    let tables = story.banks.iter().map(|bank| bank.catalog.len()).sum::<usize>();
    let scopes = story.banks[REMOVED].scopes.len();
    story.carry_out(Order::Retire(BankId(REMOVED as u16)), Removal::Retired);
    assert_eq!((story.banks[0].catalog.len(), story.banks[0].scopes.len()), (tables, scopes));
}

/// The lost bank's client held the retiring bank's tables, so each of them has a loss to bear.
#[test]
fn so_is_a_bank_whose_accounts_lose_credit_as_it_hands_over() {
    let mut story = Story::with_many_accounts();
    story.lost = Some(2);
    story.order(Order::Retire(BankId(REMOVED as u16)));
    while story.banks[0].removal(BankId(REMOVED as u16)) != Some(Removal::HandingOver) {
        story.exchange_all();
    }
    let own_tables = story.banks[0].catalog.len();
    story.carry_out(Order::WriteOffBank(BankId(2)), Removal::Retired);
    assert_eq!(story.banks[0].catalog.len(), own_tables, "only the lost bank held the others");
}

#[test]
fn a_bank_with_large_state_is_written_off_a_part_at_a_time() {
    let mut story = Story::with_many_accounts();
    story.lost = Some(REMOVED);
    // The last bank returns what it has held back only once its server has found the first in reach.
    story.apply(
        2,
        &codec::encode(&Command::Route { bank: BankId::FIRST, reachable: true, open: false }),
    );
    story.carry_out(Order::WriteOffBank(BankId(REMOVED as u16)), Removal::WrittenOff);
    let handles = &story.banks[2].identities.live.values().next().unwrap().handles;
    assert!(handles.keys().all(|&table| story.banks[0].catalog.is_orphan(table)));
    assert!(story.banks[0].catalog.len() < 4, "only the lost bank held those");
}

#[test]
fn a_cancellation_is_forgotten_though_one_bank_was_written_off_while_another_retired() {
    let (mut first, [lost, retiring, stayer]) = (Bank::new(BankId::FIRST), [1, 2, 3].map(BankId));
    for id in (0..4).map(BankId) {
        first.learn(BankInfo { id, nonce: 1, version: 0, replicas: vec![] });
    }
    first.decide(&[retiring], Removal::HandingOver);
    first.decide(&[lost], Removal::WrittenOff);

    // The list of the lost bank's cancelled scopes is parked for the retiring one, and now goes stale.
    let scope = AccountId::new(lost, 0);
    first.cancel(scope);
    first.decide(&[retiring], Removal::Retired);
    first.apply(&[]);
    first.audiences.close(scope, &mut first.cancelled, &first.directory, &mut first.channels);
    let mut sent = first.channels.in_transit(|_, _| 0);
    assert!(sent.any(|(to, item)| to == stayer && matches!(item, Item::Forget(it) if it == scope)));
}

#[test]
fn a_retiring_bank_hands_over_which_disks_it_has_seen_come_back() {
    let mut story = Story::with(1, 1, 0);
    let [back, gone, lost_again] = [0, 1, 2].map(DiskId);
    let write_off = |story: &mut Story, disks: &[DiskId]| {
        let lost = WrittenOff { disks: disks.iter().copied().collect(), ..WrittenOff::default() };
        story.order(Order::WriteOffBytes(lost));
        story.banks[0].apply(&[]);
    };
    write_off(&mut story, &[back, gone, lost_again]);
    story.exchange_all();
    for disk in [back, lost_again] {
        story.apply(REMOVED, &codec::encode(&Command::Catalog(Change::Found(disk, Vec::new()))));
    }
    story.order(Order::Retire(BankId(REMOVED as u16)));
    while !story.banks[REMOVED].catalog.is_empty() {
        story.exchange_all();
    }
    write_off(&mut story, &[lost_again]);
    story.carry_out(Order::Retire(BankId(REMOVED as u16)), Removal::Retired);
    let is_given_up =
        [back, gone, lost_again].map(|disk| story.banks[0].catalog.has_given_up_on(disk));
    assert_eq!(is_given_up, [false, true, true]);
}

#[test]
fn a_table_that_has_come_back_stays_so_through_later_decisions_and_a_hand_over() {
    let mut story = Story::with(2, 2, 0);
    let mut tables = story.banks[REMOVED].catalog.after(None).map(|(table, _)| table);
    let [back, gone] = [(); 2].map(|()| tables.next().unwrap());
    drop(tables);
    let lost = WrittenOff { tables: [back, gone].into(), ..WrittenOff::default() };
    story.order(Order::WriteOffBytes(lost));
    story.banks[0].apply(&[]);
    story.exchange_all();
    story.apply(REMOVED, &codec::encode(&Command::Catalog(Change::Found(DiskId(0), vec![back]))));
    story.carry_out(Order::Retire(BankId(REMOVED as u16)), Removal::Retired);
    let is_given_up = [back, gone].map(|table| story.banks[0].catalog.has_given_up_on_table(table));
    assert_eq!(is_given_up, [false, true]);
}
