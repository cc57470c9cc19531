//! What each role may say to a bank.

use crate::codec;
use crate::commit::{Commit, Request};
use crate::credential::Role;
use crate::limits::MAX_CALLER_MESSAGE_BYTES;
use crate::message::{Caller, ToBank};
use crate::resumption::Order;
use crate::tables::ToCatalog;

impl Role {
    /// Whether it may say hello as `caller`.
    pub fn may_call_as(self, caller: &Caller) -> bool {
        match caller {
            Caller::Reader => true,
            _ if self == Role::Watcher => false,
            Caller::Bank { .. } => self == Role::Replica,
            Caller::Joining(profile) => self.is_trusted() || profile.offers_nothing(),
            Caller::Returning { .. } => true,
        }
    }

    /// Whether it may send a frame of this size. That is told without decoding it.
    pub fn may_send_frame(self, frame: &[u8]) -> bool {
        let is_commit = || {
            let empty = codec::encode(&ToBank::Commit { seq: 0, commit: &[] });
            frame.first() == empty.first()
        };
        self.is_trusted() || frame.len() <= MAX_CALLER_MESSAGE_BYTES || is_commit()
    }

    /// Whether it may send `message`, provided that its hello has called for such messages.
    pub fn may_send(self, message: &ToBank) -> bool {
        use ToCatalog::{
            Crowded, GivenUp, Has, Leaving, Lost, MakingRoom, NoRoom, RepairFailed, Repairing,
            Sampled, Saving, Unheard, Verified,
        };
        let is_of_a_disk = matches!(
            message,
            ToBank::ForCatalog {
                message: Lost(..)
                    | RepairFailed(..)
                    | NoRoom(..)
                    | Repairing(..)
                    | Unheard(..)
                    | Leaving(..)
                    | Crowded(..)
                    | MakingRoom(..)
                    | Sampled(..)
                    | Saving { .. }
                    | GivenUp(_)
                    | Has(..)
                    | Verified(_),
                ..
            }
        );
        self.is_trusted()
            || !(is_of_a_disk || matches!(message, ToBank::Report(_) | ToBank::Deal(..)))
    }

    /// Whether it may send `commit`, whatever the requests in it.
    pub fn may_commit(self, commit: &Commit) -> bool {
        let Commit { logged, sent, claimed, reports, staged, crash, .. } = commit;
        let Commit { finished, confirmed, flushed, erred, given_up, passed, hindrances, .. } =
            commit;
        let made =
            logged.len() + sent.len() + claimed.len() + staged.len() + commit.scope_ends.len();
        let ended = finished.len()
            + confirmed.len()
            + commit.heirs.len()
            + flushed.len()
            + erred.len()
            + commit.successes.len()
            + commit.slot_us.len()
            + commit.replaceable.len();
        let moved = given_up.len() + passed.len() + hindrances.len() + commit.disowned.len();
        let tasks = made + ended + moved + commit.summary.as_ref().map_or(0, |it| it.stocks.len());
        self.is_trusted() || (tasks == 0 && reports.is_empty() && crash.is_none())
    }

    /// Whether it may take banks and workers out of the cluster.
    pub fn may_remove(self) -> bool {
        matches!(self, Role::Operator | Role::Replica)
    }

    /// Whether it may read the copy of a job that is being suspended, which has every task.
    pub fn may_read_cuts(self) -> bool {
        !matches!(self, Role::Watcher | Role::Worker)
    }

    /// Whether it may make `request`.
    pub fn may_request(self, request: &Request) -> bool {
        match request {
            _ if self == Role::Watcher => false,
            Request::Remove(_) => self.may_remove(),
            // Whoever waits for a protected job looks for its results' tables.
            Request::Resume(Order::Confirm(_) | Order::Refute(..)) => true,
            Request::Submit { .. }
            | Request::Cancel(_)
            | Request::Retry(_)
            | Request::SetProgram { .. }
            | Request::Delete(_)
            | Request::Suspend(..)
            | Request::Resume(_)
            | Request::Update(..)
            | Request::Pin { .. }
            | Request::Unpin { .. }
            | Request::KeepPinned { .. }
            | Request::KeepOutput { .. } => self != Role::Worker,
            // It takes a share of a table by its id alone, on the word of a loan.
            Request::KeepBorrowed(_) => self.is_trusted(),
            Request::MetLoss(_) => self.is_trusted(),
            _ => true,
        }
    }
}
