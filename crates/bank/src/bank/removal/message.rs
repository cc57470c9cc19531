//! What banks tell each other about a removal, and what a retiring bank hands over.

use allback_catalog::Record;
use allback_credit::{Books, Credit, Loss, Recount, Share};
use allback_protocol::membership::Membership;
use allback_protocol::tables::DiskId;
use allback_protocol::task::Kind;
use allback_protocol::{AccountId, BankId, EscrowId, TableId};
use serde::{Deserialize, Serialize};

use super::bequest;
use crate::bank::accounts::scopes::Moving;
use crate::bank::tables::contents::Contents;

/// What banks tell each other about a removal, in order with their tasks and credit.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum RemovalMessage {
    /// From a retiring bank to the first: its last worker has gone.
    Vacated,
    /// To a retiring bank: no more tasks or credit will come in this lane, unless this hand-over is called off.
    Last(u64),
    /// From a retiring bank to the first: no account has left it in this hand-over, and none will.
    CalledOff,
    /// From a retiring bank to the first, before its accounts: the disks that it has seen come back, each
    /// with the version of the membership in which it had been written off.
    DisksBack(Vec<(DiskId, u64)>),
    /// The same for its tables.
    TablesBack(Vec<(TableId, u64)>),
    /// From a retiring bank to the first, before its accounts: a pin, or some of a job.
    Piece(Box<bequest::Piece>),
    /// From a retiring bank to the first: one of its accounts.
    TransferredAccount(Box<TransferredAccount>),
    /// From a retiring bank to the first: all that it ever sent has arrived.
    Finished,
    /// The sender has counted its credit. What follows in this lane was in that count.
    Counted(Membership),
    /// To the first bank: a part of the sender's count, or with none, the end of it.
    Count { number: usize, part: Option<Recount> },
    /// From the first bank to an account's home: what it lost with these banks.
    Loss(Loss, Vec<BankId>),
    /// From the first bank: of a removed bank's scopes, just these are still being cancelled.
    Cancelled { home: BankId, scopes: Vec<AccountId> },
    /// From the first bank: an operator has given up the clean-ups of this type.
    WriteOffCleanups(Kind),
    /// From the first bank: of a lost bank's firm escrows, just these still have members.
    Firm { home: BankId, escrows: Vec<EscrowId> },
}

impl RemovalMessage {
    pub fn credit_held(&self) -> Vec<Credit> {
        match self {
            RemovalMessage::TransferredAccount(transfer) => transfer.credit_held(),
            RemovalMessage::Piece(piece) => piece.shares().into_iter().map(Share::credit).collect(),
            RemovalMessage::Loss(loss, _) => loss.credit_held().collect(),
            _ => Vec::new(),
        }
    }

    pub fn credit_out(&self) -> Vec<Credit> {
        match self {
            RemovalMessage::TransferredAccount(transfer) => transfer.credit_out(),
            RemovalMessage::Loss(loss, _) => vec![loss.credit_out()],
            _ => Vec::new(),
        }
    }
}

/// All that a retiring bank keeps for one account. It travels whole, so that if the bank is lost half
/// way, each account has either moved or not.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct TransferredAccount {
    pub(super) books: Books,
    pub(super) record: Option<Record>,
    pub(super) contents: Option<Contents>,
    pub(super) scope: Option<Moving>,
    #[serde(default)]
    pub(super) job: Option<bequest::Record>,
    #[serde(default)]
    pub(super) is_escrow: bool,
}

impl TransferredAccount {
    pub fn credit_held(&self) -> Vec<Credit> {
        self.shares().map(Share::credit).collect()
    }

    pub(super) fn shares(&self) -> impl Iterator<Item = &Share> {
        let contained = self.contents.iter().flat_map(Contents::shares);
        contained.chain(self.scope.iter().flat_map(Moving::shares)).chain(self.books.pledges())
    }

    pub fn credit_out(&self) -> Vec<Credit> {
        self.books.credit_out().collect()
    }
}
