//! One job's tasks in a ready queue, as they go to disk, come back and are cancelled.

use allback_credit::Share;
use allback_protocol::task::Kind;
use allback_protocol::{AccountId, BankId, WorkerId, codec};

use super::Bank;
use super::deferred::Budget;
use super::levels::Rank;
use super::scopes::Scope;
use super::task::Task;

struct Rig {
    bank: Bank,
    job: Share,
}

impl Rig {
    fn new(note_units: u32) -> Rig {
        let mut bank = Bank::new(BankId::FIRST);
        bank.found(0, crate::Rules { note_units, ..Default::default() });
        Rig { job: bank.ledger.open(), bank }
    }

    fn open(&mut self, accounts: usize) -> Vec<Share> {
        (0..accounts).map(|_| self.bank.ledger.open()).collect()
    }

    fn push(&mut self, rank: Rank, scope: Option<&mut Share>, tables: &mut [Share]) {
        let task = self.task(rank, scope, tables);
        self.bank.queues.push(&mut self.bank.parts, task);
    }

    fn push_member(&mut self, rank: Rank, escrow: &mut Share, tables: &mut [Share]) {
        let mut task = self.task(rank, None, tables);
        _ = task.enter_escrow(self.bank.ledger.split(escrow));
        self.bank.queues.push(&mut self.bank.parts, task);
    }

    fn task(
        &mut self,
        (priority, depth): Rank,
        scope: Option<&mut Share>,
        tables: &mut [Share],
    ) -> Task {
        let (ledger, born) = (&mut self.bank.ledger, WorkerId { bank: BankId::FIRST, serial: 0 });
        let tables = tables.iter_mut().map(|table| ledger.split(table)).collect();
        let first = Task::first(ledger.split(&mut self.job), Kind(8), tables, &[7; 20], born);
        let mut task = Task { priority, depth, ..first };
        _ = scope.map(|scope| task.enter_scope(ledger.split(scope)));
        task
    }

    /// Ends the next task, and gives its rank.
    fn pop(&mut self) -> Option<Rank> {
        let task = self.bank.queues.common().pop_next(&mut self.bank.parts)?;
        let rank = task.rank();
        task.discard(&mut self.bank.ledger);
        Some(rank)
    }

    fn len(&self) -> usize {
        self.bank.queues.len(&self.bank.parts)
    }

    fn spill(&mut self, units: usize) {
        let (job, queue) = (self.job.account(), self.bank.queues.common());
        self.bank.parts.change_queue(job, queue, |it, members| {
            it.move_to_disk(Budget::new(units), 2, members)
        });
    }

    fn recall_worn(&mut self) {
        let (job, queue) = (self.job.account(), self.bank.queues.common());
        self.bank.parts.change_queue(job, queue, |tasks, members| tasks.recall_worn(members));
    }

    /// Takes only the step that gives back credit, and names the accounts that close at once.
    fn cancel(&mut self, share: Share) -> Vec<AccountId> {
        let Bank { parts, ledger, deferred, .. } = &mut self.bank;
        parts.cancel(share.account(), &mut Budget::new(usize::MAX), ledger, deferred);
        ledger.give_back(share);
        ledger.settle()
    }

    fn catch_up(&mut self) {
        while self.bank.is_behind() {
            self.bank.apply(&[]);
        }
    }

    fn restart(&mut self) {
        let blobs = self.bank.all_blobs();
        self.bank = codec::decode(&codec::encode(&self.bank)).unwrap();
        self.bank.attach(&blobs).unwrap();
    }

    /// Checks that just these tasks come out, the best first, and that no credit is left but `shares`.
    fn finish(mut self, mut ranks: Vec<Rank>, shares: Vec<Share>) {
        ranks.sort_unstable();
        assert!(self.len() == ranks.len() && self.bank.has_right_counts());
        while self.len() > 0 {
            self.catch_up();
            assert_eq!(self.pop(), ranks.pop());
        }
        shares.into_iter().chain([self.job]).for_each(|share| self.bank.ledger.give_back(share));
        self.bank.apply(&[]);
        while self.bank.is_behind() {
            self.bank.apply(&[]);
        }
        assert!(
            self.bank.remembered().iter().all(|&(_, count)| count == 0),
            "{:?}",
            self.bank.remembered()
        );
    }
}

#[test]
fn tasks_come_out_in_the_same_order_as_if_none_had_been_on_disk() {
    for seed in 0..40 {
        let (mut rng, mut rig, mut ranks) =
            (fastrand::Rng::with_seed(seed), Rig::new(9), Vec::new());
        let priorities = [1, 5, 100_000][seed as usize % 3];
        for round in 0..300 {
            for _ in 0..if round < 200 { rng.usize(..100) } else { 0 } {
                ranks.push((rng.i32(0..priorities), rng.u32(..3)));
                rig.push(ranks[ranks.len() - 1], None, &mut []);
            }
            match rng.u8(..10) {
                0 => rig.restart(),
                1 => rig.recall_worn(),
                _ => rig.spill(rng.usize(1..500)),
            }
            ranks.sort_unstable();
            let above = rng.i32(0..priorities);
            let better = ranks.iter().filter(|(priority, _)| *priority > above).count();
            let tasks = rig.bank.queues.common().of(&rig.bank.parts, rig.job.account());
            assert!(tasks.map_or(0, |tasks| tasks.count(Some(above), usize::MAX)) <= better);
            assert_eq!(rig.len(), ranks.len());
            (0..rng.usize(..60)).for_each(|_| assert_eq!(rig.pop(), ranks.pop()));
        }
        rig.finish(ranks, Vec::new());
    }
}

/// The first scope has half of the tasks, and so runs of its own. The others share theirs.
#[test]
fn a_scope_closes_unread_its_table_is_freed_later_and_the_other_tasks_keep_their_order() {
    for seed in 0..12 {
        let (mut rng, mut rig) = (fastrand::Rng::with_seed(seed), Rig::new(u32::MAX));
        let (mut scopes, mut table) = (rig.open(40), rig.open(seed as usize % 2));
        let (doomed, mut others) = ([0..1, 1..2, 0..39][seed as usize % 3].clone(), Vec::new());
        for _ in 0..20 {
            for _ in 0..1000 {
                let (rank, at) =
                    ((rng.i32(0..1000), 0), if rng.bool() { 0 } else { rng.usize(1..50) });
                let tables = if doomed.contains(&at) { &mut table[..] } else { &mut [] };
                rig.push(rank, scopes.get_mut(at), tables);
                others.extend((!doomed.contains(&at)).then_some(rank));
            }
            rig.spill(2000);
        }
        let on_disk = rig.bank.blob_bytes();
        for scope in scopes.drain(doomed) {
            let account = scope.account();
            assert_eq!(rig.cancel(scope), [account]);
        }
        assert_eq!((rig.len(), rig.bank.blob_bytes()), (others.len(), on_disk));
        rig.restart();
        rig.catch_up();
        for table in table {
            let account = table.account();
            rig.bank.ledger.give_back(table);
            assert_eq!(rig.bank.ledger.settle(), [account]);
        }
        rig.finish(others, scopes);
    }
}

#[test]
fn the_levels_that_a_sweep_has_not_reached_keep_their_credit() {
    let mut rig = Rig::new(64);
    let mut scope = rig.bank.ledger.open();
    (0..9).for_each(|n| rig.push((n % 3, 0), Some(&mut scope), &mut []));
    let Bank { parts, ledger, deferred, .. } = &mut rig.bank;
    parts.cancel(scope.account(), &mut Budget::new(2), ledger, deferred);
    rig.finish(vec![(2, 0); 3], vec![scope]);
}

#[test]
fn a_job_closes_before_any_of_its_tasks_is_read() {
    let mut rig = Rig::new(64);
    let (mut scopes, mut tables) = (rig.open(100), rig.open(2));
    for n in 0..20_000 {
        rig.push((n % 7, 0), scopes.get_mut(n as usize % 101), &mut tables);
    }
    (0..5).for_each(|_| rig.spill(4000));
    let job = std::mem::replace(&mut rig.job, rig.bank.ledger.open());
    let account = job.account();
    assert_eq!(rig.cancel(job), [account]);
    assert!(rig.bank.parts.scrap.stacks().map(|stack| stack.len()).sum::<usize>() > 10_000);
    assert_eq!(rig.bank.frontier().bytes(), 0, "dead tasks count against no limit");
    scopes.extend(tables);
    rig.finish(Vec::new(), scopes);
}

#[test]
fn nothing_is_written_again_while_a_cancellation_spreads_to_many_small_scopes_on_disk() {
    let (mut rng, mut rig) = (fastrand::Rng::with_seed(0), Rig::new(u32::MAX));
    let (mut outer, born) = (rig.bank.ledger.open(), WorkerId { bank: BankId::FIRST, serial: 0 });
    rig.bank.rules.work_per_entry = 500;
    rig.bank.queues.set_spill_above(Some(200_000));
    for mut scope in rig.open(2000) {
        let ledger = &mut rig.bank.ledger;
        let mut then = Task::first(ledger.split(&mut rig.job), Kind(8), Vec::new(), &[], born);
        _ = then.enter_scope(ledger.split(&mut outer));
        rig.bank.keep_scope(scope.account(), Scope::before(then, Default::default()));
        (0..20).for_each(|_| rig.push((rng.i32(0..1000), 0), Some(&mut scope), &mut []));
        rig.bank.ledger.give_back(scope);
    }
    rig.push((-1, 0), None, &mut []);
    rig.catch_up();
    assert!(rig.bank.spilled_tasks() > 39_000);

    let written = rig.bank.blob_bytes_made();
    rig.bank.handle_cancel(outer.account());
    rig.catch_up();
    assert_eq!((rig.bank.blob_bytes_made(), rig.bank.blob_bytes()), (written, 0));
    rig.finish(vec![(-1, 0)], vec![outer]);
}

#[test]
fn sifting_takes_little_memory_however_many_tables_the_tasks_have() {
    let mut rig = Rig::new(u32::MAX);
    let (mut scopes, mut tables) = (rig.open(2000), rig.open(200));
    scopes.iter_mut().for_each(|scope| rig.push((0, 0), Some(scope), &mut tables));
    (0..200).for_each(|_| rig.spill(2000));
    rig.bank.rules.work_per_entry = 1000;
    rig.bank.queues.set_spill_above(Some(50_000));
    rig.cancel(scopes.remove(0));
    while rig.bank.is_behind() {
        rig.bank.apply(&[]);
        let bytes = rig.bank.parts.queued_bytes();
        assert!((1..200_000).contains(&bytes), "{bytes} bytes");
    }
    scopes.extend(tables);
    rig.finish(vec![(0, 0); 1999], scopes);
}

#[test]
fn a_queue_that_moves_gives_up_its_disk_as_it_goes() {
    let mut rig = Rig::new(u32::MAX);
    // Equal runs would share a blob, so each round has a depth of its own.
    for depth in 0..50 {
        (0..1000).for_each(|priority| rig.push((priority, depth), None, &mut []));
        (0..8).for_each(|_| rig.spill(1000));
    }
    let (before, queue) = (rig.bank.blob_bytes(), rig.bank.queues.common());
    for left in (0..50_000).rev() {
        let task = queue.pop_to_move(&mut rig.bank.parts, &mut Budget::new(usize::MAX));
        task.unwrap().discard(&mut rig.bank.ledger);
        assert!(rig.bank.blob_bytes() <= before * (left + 5000) / 50_000, "{left} are left");
    }
    rig.finish(Vec::new(), Vec::new());
}

#[test]
fn runs_that_are_mostly_read_do_not_keep_their_disk() {
    let mut rig = Rig::new(u32::MAX);
    for depth in 0..50 {
        (0..1000).for_each(|priority| rig.push((priority, depth), None, &mut []));
        rig.spill(1000);
    }
    let before = rig.bank.blob_bytes();
    while rig.len() > 500 {
        rig.pop().unwrap();
        rig.recall_worn();
    }
    assert!(rig.bank.blob_bytes() < before / 20, "{} of {before}", rig.bank.blob_bytes());
}

#[test]
fn the_members_of_a_void_escrow_are_sifted_out_of_packs_and_blobs_and_all_others_stay() {
    for is_on_disk in [false, true] {
        let (mut rng, mut rig, mut ranks) = (fastrand::Rng::with_seed(1), Rig::new(64), Vec::new());
        let (mut escrows, mut tables) = (rig.open(3), rig.open(1));
        for n in 0..60_000 {
            // The void one's members lie deep beneath the others.
            let (rank, escrow) = ((0, rng.u32(..2)), rng.usize(usize::from(n > 20_000)..4));
            match escrows.get_mut(escrow) {
                Some(escrow) => rig.push_member(rank, escrow, &mut tables),
                None => rig.push(rank, None, &mut tables),
            }
            ranks.extend((escrow != 0).then_some(rank));
            if is_on_disk && n % 7000 == 0 {
                rig.spill(20_000);
            }
        }
        rig.bank.handle_cancel(escrows[0].account());
        rig.bank.apply(&[]);
        rig.restart();
        rig.catch_up();
        rig.finish(ranks, escrows.into_iter().chain(tables).collect());
    }
}
