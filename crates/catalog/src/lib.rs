//! What a bank knows about the tables that it is home to. It has no sockets, threads or clocks.
#![allow(missing_docs, unused_variables)]

use std::collections::BTreeMap;

use allback_protocol::link::Time;
use allback_protocol::tables::{Disk, FromCatalog, ToCatalog};
use allback_protocol::{BankId, TableId, WorkerId};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Catalog {
    records: BTreeMap<TableId, Record>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    pub len: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    Saved { table: TableId },
}

impl Catalog {
    pub fn open(&mut self, table: TableId) {
        self.records.insert(table, Record::default());
    }
    pub fn close(&mut self, table: TableId) -> Option<Record> {
        self.records.remove(&table)
    }
    pub fn apply(&mut self, change: Change) {}
    pub fn contains(&self, table: TableId) -> bool {
        self.records.contains_key(&table)
    }
    pub fn len(&self) -> usize {
        self.records.len()
    }
    pub fn is_empty(&self) -> bool {
        self.records.is_empty()
    }
    pub fn bytes(&self) -> u64 {
        0
    }
}

#[derive(Debug)]
pub enum Action {
    Send(WorkerId, FromCatalog),
    Propose(Change),
}

pub struct Librarian {}

impl Librarian {
    pub fn new(bank: BankId, copies: usize, seed: u64, now: Time) -> Self {
        Librarian {}
    }
    pub fn handle_message(
        &mut self,
        from: WorkerId,
        message: ToCatalog,
        catalog: &Catalog,
        now: Time,
    ) {
    }
    pub fn handle_roster(&mut self, bank: BankId, workers: Vec<(WorkerId, Disk)>, now: Time) {}
    pub fn handle_applied(&mut self, change: &Change, catalog: &Catalog, now: Time) {}
    pub fn handle_closed(&mut self, table: TableId, record: Record, now: Time) {}
    pub fn handle_timeout(&mut self, catalog: &Catalog, now: Time) {}
    pub fn poll(&mut self) -> Option<Action> {
        None
    }
}
