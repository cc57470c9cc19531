//! A table's **origin** is the account under which it was put. Users know the table by that for good, though each
//! resume of its job gives it another account. See journal/table-ids.md.
//!
//! A payload that refers to such a table ends with the origins of all its tables, and then with a seal. Any other
//! payload is only the user's value, so a table that was never resumed costs nothing. Stored payloads have this form,
//! so it must never change.

use crate::{BankId, TableId};

type Word = [u8; 8];

/// A table's account, and its origin.
pub type Names = (TableId, TableId);

/// What the origins of so many tables add to a payload.
pub const fn bytes(tables: usize) -> usize {
    if tables == 0 { 0 } else { size_of::<Word>() * (tables + 1) }
}

/// Ends a payload with its tables' origins, if any differs from its account.
pub fn append(payload: &mut Vec<u8>, tables: impl Iterator<Item = Names> + Clone) {
    if tables.clone().any(|(account, origin)| account != origin) {
        payload.extend(tables.clone().flat_map(|(_, origin)| bits(origin).to_le_bytes()));
        payload.extend(tables.take(1).flat_map(|(account, _)| seal(account)));
    }
}

/// The user's value in a payload whose tables have these `accounts`, and their origins if it has those.
pub fn split(
    payload: &[u8],
    mut accounts: impl ExactSizeIterator<Item = TableId>,
) -> (&[u8], impl Iterator<Item = TableId>) {
    let start = payload.len().checked_sub(bytes(accounts.len()));
    let is_sealed = accounts.next().is_some_and(|first| payload.ends_with(&seal(first)));
    let (value, end) = payload.split_at(start.filter(|_| is_sealed).unwrap_or(payload.len()));
    let origins = end.as_chunks().0.split_last().map_or(&[][..], |(_seal, origins)| origins);
    (value, origins.iter().map(|&word| table(u64::from_le_bytes(word))))
}

/// Only this counts toward a limit. Otherwise results that have fitted could be too many after a resume.
pub fn value(payload: &[u8], accounts: impl ExactSizeIterator<Item = TableId>) -> &[u8] {
    split(payload, accounts).0
}

/// Gives a payload's `tables` their `new` names.
pub fn renumber(payload: &mut Vec<u8>, tables: &mut [TableId], new: impl FnMut(Names) -> Names) {
    let (value, origins) = split(payload, tables.iter().copied());
    // A payload without origins has only tables that are still under their first accounts.
    let origins = origins.chain(tables.iter().copied());
    let names = Vec::from_iter(tables.iter().copied().zip(origins).map(new));
    payload.truncate(value.len());
    tables.iter_mut().zip(&names).for_each(|(table, &(account, _))| *table = account);
    append(payload, names.iter().copied());
}

/// It is a hash of the first table's account. A constant could be the end of a user's value, such as a piece of a program.
fn seal(first: TableId) -> Word {
    let mix = |it: u64| (it ^ it >> 32).wrapping_mul(0xb5ad_4ece_da1c_e2a9);
    mix(mix(bits(first) ^ 0x6f72_6967_696e_7321)).to_le_bytes()
}

fn bits(table: TableId) -> u64 {
    table.serial() << 16 | u64::from(table.home().0)
}

fn table(bits: u64) -> TableId {
    TableId::new(BankId(bits as u16), bits >> 16)
}

#[test]
fn origins_outlast_any_number_of_resumes_and_never_change_their_form() {
    let put = [(2, 1 << 47), (0, 5), (2, 1 << 47)].map(|(home, n)| TableId::new(BankId(home), n));
    let (mut payload, mut tables) = (vec![7; 40], put);
    assert_eq!(split(&payload, tables.into_iter()).0, [7; 40]);
    for _ in 0..3 {
        renumber(&mut payload, &mut tables, |(old, origin)| {
            (TableId::new(BankId(1), old.serial() + 1), origin)
        });
        let (value, origins) = split(&payload, tables.into_iter());
        assert!(value == [7; 40] && origins.eq(put) && tables[1] != put[1]);
    }
    assert_eq!(crc32fast::hash(&payload), 162252379);
}
