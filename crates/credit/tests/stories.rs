//! Particular schedules, and the misuse that must not pass in silence.

use allback_credit::{AccountId, Balance, BankId, Issuer, Ledger, Pool, Recount, Return, Share};

#[test]
fn a_chain_of_a_million_keeps_one_book_at_each_bank() {
    let mut ledgers = [0, 1, 2].map(|bank| Ledger::new(BankId(bank), 3));
    let mut share = ledgers[0].open();
    let account = share.account();
    for depth in 0..1_000_000 {
        let ledger = &mut ledgers[depth % 3];
        let leaf = ledger.split(&mut share);
        ledger.give_back(leaf);
        assert_eq!(ledger.settle(), []);
        deliver_returns(&mut ledgers, depth % 3);
    }
    let books: usize = ledgers.iter().map(|ledger| ledger.credit_out().count()).sum();
    assert!(books <= 1 + 3, "{books} books: more than the account and an issue at each bank");

    ledgers[0].give_back(share);
    let mut closed = Vec::new();
    for bank in (0..3).cycle().take(15) {
        closed.extend(ledgers[bank].settle());
        deliver_returns(&mut ledgers, bank);
    }
    assert_eq!(closed, [account]);
}

#[test]
fn the_notes_of_a_lost_bank_keep_their_account_open() {
    let [mut home, mut lost] = [0, 1].map(|bank| Ledger::new(BankId(bank), 1));
    let mut gone = home.open();
    let (account, note) = (gone.account(), lost.split(&mut gone));
    assert_eq!(note.issuer(), Issuer::Bank(BankId(1)));

    write_off_bank_1(&mut home, [&note]);
    assert_eq!(home.settle(), []);
    home.give_back(note);
    assert_eq!(home.settle(), [account]);
}

#[test]
fn a_bank_that_is_lost_while_it_hands_over_leaves_each_account_moved_or_not() {
    let [mut successor, mut lost] = [0, 1].map(|bank| Ledger::new(BankId(bank), 8));
    let (mut moved, mut stayed) = (lost.open(), lost.open());
    let _gone = [lost.split(&mut moved), lost.split(&mut stayed)];
    successor.adopt(lost.take_books().unwrap());

    write_off_bank_1(&mut successor, [&moved, &stayed]);
    assert_eq!(successor.settle(), []);
    for share in [moved, stayed] {
        let account = share.account();
        successor.give_back(share);
        assert_eq!(successor.settle(), [account]);
    }
}

fn write_off_bank_1<const N: usize>(successor: &mut Ledger, left: [&Share; N]) {
    let mut recount = Recount::default();
    successor.credit_out().for_each(|credit| recount.count_out(credit));
    left.iter().for_each(|share| recount.count_held(share.credit()));
    let losses = recount.conclude(successor, &[BankId(1)]).unwrap();
    successor.inherit(BankId(1));
    losses.into_iter().for_each(|loss| successor.write_off(loss).unwrap());
}

#[test]
fn home_passes_on_no_other_banks_notes() {
    let mut ledgers = [0, 1].map(|bank| Ledger::new(BankId(bank), 8));
    let mut share = ledgers[0].open();
    while share.issuer() == Issuer::Account {
        let leaf = ledgers[1].split(&mut share);
        ledgers[1].give_back(leaf);
    }
    let leaf = ledgers[0].split(&mut share);
    assert_eq!([share.issuer(), leaf.issuer()], [Issuer::Bank(BankId(0)); 2]);

    deliver_returns(&mut ledgers, 0);
    assert_eq!(ledgers[1].settle(), []);
    assert_eq!(ledgers[1].credit_out().count(), 0, "home's pledge keeps no other issue open");
}

#[test]
fn returns_are_added_up_before_they_travel() {
    let (mut home, mut away) = (Ledger::new(BankId(0), u32::MAX), Ledger::new(BankId(1), u32::MAX));
    let mut share = home.open();
    for _ in 0..10 {
        let part = away.split(&mut share);
        away.give_back(part);
    }
    let returns = away.take_returns().remove(&BankId(0)).unwrap();
    let returns: Vec<_> = returns.iter().map(Return::credit).collect();
    assert_eq!(returns, [(share.account(), share.issuer(), (u32::MAX - share.units()).into())]);
}

#[test]
#[should_panic(expected = "more credit came back than went out")]
fn a_return_that_arrives_twice_panics() {
    let (mut home, credit, repeat) = home_and_a_repeated_return();
    home.accept(credit);
    home.accept(repeat);
}

#[test]
#[should_panic(expected = "credit is out that no book records")]
fn a_return_to_a_closed_account_panics() {
    let (mut home, credit, repeat) = home_and_a_repeated_return();
    home.accept(credit);
    home.settle();
    home.accept(repeat);
}

#[test]
fn a_return_that_would_panic_is_not_expected() {
    let (mut home, credit, repeat) = home_and_a_repeated_return();
    assert!(home.expects(&repeat));
    home.accept(credit);
    assert!(!home.expects(&repeat));
}

#[test]
fn a_pool_loses_nothing_when_its_sum_is_too_large_for_a_share() {
    let mut ledger = Ledger::new(BankId::FIRST, u32::MAX);
    let mut share = ledger.open();
    let account = share.account();
    let parts: Vec<_> = (0..100).map(|_| ledger.split(&mut share)).collect();

    let mut pool = Pool::default();
    pool.want(account);
    parts.into_iter().chain([share]).rev().for_each(|share| pool.deposit(&mut ledger, share));
    let share = pool.withdraw(&mut ledger, account);
    assert_eq!(ledger.settle(), []);
    ledger.give_back(share);
    assert_eq!(ledger.settle(), [account]);
}

#[test]
fn a_pool_names_the_accounts_that_nothing_covers() {
    let mut ledger = Ledger::new(BankId::FIRST, 3);
    let accounts = [(); 3].map(|()| ledger.open().account());
    let mut pool = Pool::default();
    accounts.into_iter().rev().for_each(|account| pool.want(account));
    pool.cover(accounts[1]);
    assert_eq!(pool.uncovered(), [accounts[0], accounts[2]]);
}

#[test]
#[should_panic(expected = "was left in the pool")]
fn credit_left_in_a_pool_panics() {
    let mut ledger = Ledger::new(BankId::FIRST, 3);
    let share = ledger.open();
    let mut pool = Pool::default();
    pool.want(share.account());
    pool.deposit(&mut ledger, share);
    pool.clear();
}

fn deliver_returns(ledgers: &mut [Ledger], from: usize) {
    for (to, returns) in ledgers[from].take_returns() {
        returns.into_iter().for_each(|credit| ledgers[usize::from(to.0)].accept(credit));
    }
}

/// All the credit of an account on its way home, as a channel that repeats would deliver it.
fn home_and_a_repeated_return() -> (Ledger, Return, Return) {
    let (mut home, mut away) = (Ledger::new(BankId(0), 3), Ledger::new(BankId(1), 3));
    away.give_back(home.open());
    let bytes = postcard::to_stdvec(&away.take_returns()[&BankId(0)][0]).unwrap();
    (home, postcard::from_bytes(&bytes).unwrap(), postcard::from_bytes(&bytes).unwrap())
}

#[test]
fn a_count_gives_the_balance_of_its_first_moment_whatever_moves_meanwhile() {
    let credit = |serial, units| (AccountId::new(BankId(1), serial), Issuer::Account, units);
    let (mut balance, mut expected) = (Balance::default(), Recount::default());
    for serial in (0..40).step_by(2) {
        balance.lower(credit(serial, 5));
        expected.count_held(credit(serial, 5));
    }
    balance.begin_count();
    for step in 0.. {
        // Books empty, appear and change, on both sides of what has been read.
        balance.raise(credit(step * 14 % 40, 5));
        balance.lower(credit(step * 7 % 45, 3));
        balance.read(2);
        if !balance.is_counting() {
            break;
        }
    }
    balance.raise(credit(39, 1));
    assert_eq!(*balance.count(), expected);
}
