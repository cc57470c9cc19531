//! The parts that a bank needs only when it spills tasks, retires, or is written off.

use allback_credit::*;

const UNITS: u32 = 100;
const OWN: Issuer = Issuer::Account;
const NOTES: Issuer = Issuer::Bank(BankId(1));

fn ledger(bank: u16) -> Ledger {
    Ledger::new(BankId(bank), UNITS)
}

fn account(serial: u64) -> AccountId {
    AccountId::new(BankId::FIRST, serial)
}

/// Splits `share` at `ledger` until that has had to issue a note for it.
fn wear_out(ledger: &mut Ledger, share: &mut Share) {
    while share.issuer() == OWN {
        let part = ledger.split(share);
        ledger.give_back(part);
    }
}

fn deliver(from: &mut Ledger, to: &mut Ledger) {
    from.take_returns().into_values().flatten().for_each(|credit| to.accept(credit));
    assert!(!from.has_returns());
}

fn recount(out: &[Credit], held: &[Credit]) -> Recount {
    let mut count = Recount::default();
    out.iter().for_each(|&credit| count.count_out(credit));
    held.iter().for_each(|&credit| count.count_held(credit));
    count
}

#[test]
fn an_id_is_read_as_it_is_written() {
    let id = AccountId::new(BankId(3), 42);
    assert_eq!((format!("{id} {id:?}"), AccountId::parse("3.42")), ("3.42 3.42".into(), Some(id)));
    assert_eq!(AccountId::parse(&format!("3.{}", 1u64 << 48)), None);
    assert_eq!(AccountId::new(BankId(u16::MAX), 42).serial(), 42);
}

#[test]
fn a_bundle_keeps_its_accounts_open_until_it_is_spent() {
    let (mut home, mut bundle) = (ledger(0), Bundle::default());
    let (mut first, mut second) = (home.open(), home.open());
    let crumb = home.split_among(&mut second, UNITS);
    home.give_back(second);
    [home.split(&mut first), home.split(&mut first), first, crumb]
        .into_iter()
        .for_each(|it| bundle.add(it));
    assert_eq!(Vec::from_iter(bundle.credit()), [(account(0), OWN, 100), (account(1), OWN, 1)]);
    assert_eq!([0, 1, 2].map(|serial| bundle.shares_of(account(serial))), [3, 1, 0]);
    assert!(bundle.len() == 2 && !bundle.is_empty());

    for serial in 0..2 {
        let last = bundle.spend(&mut home).unwrap();
        assert_eq!(home.settle(), []);
        home.give_back(last);
        assert_eq!(home.settle(), [account(serial)]);
    }
    assert!(bundle.is_empty() && bundle.spend(&mut home).is_none());
}

#[test]
fn a_share_that_is_decoded_leaves_its_bundle() {
    // Two ledgers make equal shares, as decoding does.
    let halves = |mut home: Ledger| {
        let mut share = home.open();
        [home.split(&mut share), share]
    };
    let mut bundle = Bundle::default();
    halves(ledger(0)).into_iter().for_each(|share| bundle.add(share));
    let [first, second] = halves(ledger(0));
    bundle.remove(&first);
    assert_eq!(Vec::from_iter(bundle.credit()), [second.credit()]);
    bundle.remove(&second);
    assert!(bundle.is_empty());
}

#[test]
fn credit_that_is_issued_later_must_come_back_too() {
    let mut home = ledger(0);
    let (first, later) = (home.open(), home.issue(account(0)).unwrap());
    home.give_back(first);
    assert_eq!(home.settle(), []);
    home.give_back(later);
    assert_eq!(home.settle(), [account(0)]);
    assert!(home.issue(account(0)).is_none());
    home.revive(account(0));
    assert!(home.issue(account(0)).is_some());
}

#[test]
fn returns_add_up() {
    let (mut home, mut away) = (ledger(0), ledger(1));
    let mut share = home.open();
    let [mut sum, more] = [home.split(&mut share), share].map(|share| {
        away.give_back(share);
        assert!(away.has_returns());
        away.take_returns().into_values().flatten().next().unwrap()
    });
    sum.add(more);
    assert_eq!(sum.credit(), (account(0), OWN, UNITS.into()));
}

#[test]
fn home_swaps_another_banks_note_for_its_own() {
    let (mut home, mut away) = (ledger(0), ledger(1));
    let mut share = home.open();
    wear_out(&mut away, &mut share);
    home.repatriate(&mut share);
    assert_eq!(share.issuer(), Issuer::Bank(BankId::FIRST));
}

#[test]
fn a_pool_adds_up_one_issuers_credit_and_otherwise_keeps_the_larger_share() {
    let pooled = |ledger: &mut Ledger, shares: [Share; 2]| {
        let mut pool = Pool::default();
        pool.want(account(0));
        shares.into_iter().for_each(|share| pool.deposit(ledger, share));
        pool.withdraw(ledger, account(0))
    };
    for order in [0, 1] {
        let (mut home, mut away) = (ledger(0), ledger(1));
        let mut share = home.open();
        let halves = [home.split(&mut share), share];
        let mut share = pooled(&mut away, halves);
        assert_eq!(share.units(), UNITS);

        let crumb = home.split_among(&mut share, UNITS);
        wear_out(&mut away, &mut share);
        let (note, mut shares) = (share.credit(), [share, crumb]);
        shares.rotate_left(order);
        assert_eq!(pooled(&mut away, shares).credit(), note);
    }
}

#[test]
fn a_successor_takes_over_each_accounts_books_with_their_pledges() {
    let (mut home, mut retiring) = (ledger(0), ledger(1));
    let (mut note, own) = (home.open(), retiring.open());
    let own_account = own.account();
    wear_out(&mut retiring, &mut note);
    deliver(&mut retiring, &mut home);

    let mut moved: Vec<_> = std::iter::from_fn(|| retiring.take_books()).take(3).collect();
    moved.sort_by_key(|books| books.account().home());
    let out =
        moved.iter().map(|books| (Vec::from_iter(books.credit_out()), books.pledges().count()));
    assert_eq!(Vec::from_iter(out), [(vec![note.credit()], 1), (vec![own.credit()], 0)]);

    moved.into_iter().for_each(|books| home.adopt(books));
    home.inherit(BankId(1));
    for (share, account) in [(note, account(0)), (own, own_account)] {
        assert_eq!(home.settle(), []);
        home.give_back(share);
        assert_eq!(home.settle(), [account]);
    }
}

#[test]
fn a_balance_follows_what_leaves_and_what_is_made_up_for() {
    let (mut balance, credit) = (Balance::default(), (account(0), OWN, 7));
    balance.raise(credit);
    assert_eq!(*balance.now(), recount(&[credit], &[]));
    balance.make_up_for(&recount(&[credit], &[]));
    balance.raise((account(1), OWN, 0));
    assert!(balance.now().is_empty());
}

#[test]
fn a_recount_is_taken_in_parts_that_split_no_account() {
    let books = [(account(0), OWN, 1), (account(0), NOTES, 2), (account(1), OWN, 3)];
    let mut count = recount(&books, &[]);
    let part = count.take_part(1);
    assert_eq!((&part, &count), (&recount(&books[..2], &[]), &recount(&books[2..], &[])));
    count.merge(part);
    assert!(!count.is_empty() && count == recount(&books, &[]));
}

#[test]
fn credit_that_no_lost_bank_issued_is_a_surplus() {
    let count = recount(&[], &[(account(0), NOTES, 1)]);
    assert!(count.conclude(&mut ledger(0), &[BankId(2)]).is_err());
}

#[test]
fn home_writes_off_no_more_than_it_has_out() {
    let write_off = |lost: Credit| {
        let mut home = ledger(0);
        let _lost_share = home.open();
        let mut losses = recount(&[lost], &[]).conclude(&mut home, &[BankId(2)]).unwrap();
        assert_eq!(Vec::from_iter(losses[0].credit_held()), [lost]);
        home.write_off(losses.remove(0)).map(|()| home.settle()).ok()
    };
    assert_eq!(write_off((account(0), OWN, 100)), Some(vec![account(0)]));
    assert_eq!(write_off((account(0), OWN, 101)), None);
    // Only their issuer can vouch for notes.
    assert_eq!(write_off((account(0), NOTES, 101)), Some(vec![]));
    assert_eq!(write_off((account(1), NOTES, 1)), None);
}
