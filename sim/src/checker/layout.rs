//! Where the copies of tables are, on small disks in two failure domains. It looks only at the disks themselves.

use std::collections::{BTreeMap, BTreeSet};

use allback_protocol::TableId;
use allback_protocol::link::Time;

use crate::disk::Disk;
use crate::{Machine, ms};

const COPIES: usize = 3;
/// A home may count on a lost disk until its fence, and its word may then be obeyed until the next audit.
const UNKNOWN_FOR: Time = ms(10_000);

/// Says which table lacks a domain although a disk there has room, or has a copy that could make room.
pub(crate) fn needless_lack(disks: &BTreeMap<Machine, Disk>) -> Option<String> {
    let live = Vec::from_iter(disks.values().filter(|disk| disk.is_served));
    let holders = |table| live.iter().copied().filter(move |it| it.tables.contains(&table));
    let others = |table, disk: &Disk| Vec::from_iter(holders(table).filter(|it| it.id != disk.id));
    let has_room_at_once = |disk: &Disk| {
        disk.has_room() || disk.tables.iter().any(|&table| is_safe(&others(table, disk)))
    };
    let could_move = |table, from: &Disk| {
        let mut targets = live.iter().filter(|it| !it.tables.contains(&table));
        targets
            .any(|&to| has_room_at_once(to) && is_safe(&[others(table, from), vec![to]].concat()))
    };
    let tables = BTreeSet::from_iter(live.iter().flat_map(|disk| &disk.tables).copied());
    live.iter().find_map(|&disk| {
        let lacks = |&&table: &&TableId| holders(table).all(|it| it.domain != disk.domain);
        let (table, domain) = (tables.iter().find(lacks)?, &disk.domain);
        (has_room_at_once(disk) || disk.tables.iter().any(|&other| could_move(other, disk)))
            .then(|| format!("table {table} lacks the domain {domain}, where there could be room"))
    })
}

/// A sound copy of `table` has just been deleted, so those that are left must be all that it needs.
pub(crate) fn check_deletion(disks: &BTreeMap<Machine, Disk>, table: TableId, now: Time) {
    let is_new = |disk: &Disk| disk.replaced_at.is_some_and(|at| now < at + UNKNOWN_FOR);
    let left = Vec::from_iter(disks.values().filter(|disk| disk.tables.contains(&table)));
    assert!(
        is_safe(&left) || disks.values().any(is_new),
        "P7: a copy of table {table} was deleted before another had taken its place"
    );
}

fn is_safe(disks: &[&Disk]) -> bool {
    disks.len() >= COPIES && disks.iter().any(|it| it.domain != disks[0].domain)
}
