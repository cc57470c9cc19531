//! What banks tell each other about a cut.

use allback_credit::Recount;
use allback_protocol::suspension::{CutPart, Mode};
use allback_protocol::{BankId, ScopeId, TableId};
use serde::{Deserialize, Serialize};

use crate::bank::exchange::directory::Directory;

/// What banks tell each other about one cut. One that is about any other than the latest is ignored.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Message {
    /// From the home: pause the job, and begin this cut in place of any other.
    Begin(Terms),
    /// To the home.
    AtRest,
    /// From the home: every bank is at rest.
    Copy,
    /// To the home of what a page names: keep these tables, and object unless these scopes go on.
    Named { tables: Vec<TableId>, scopes: Vec<ScopeId> },
    /// To every bank: all that the sender had for the job in this lane has come.
    Marker,
    /// To the home: the sender's part, and how much more of the job's credit it has out than in that.
    Copied(CutPart, Recount),
    /// To the home: the sender has no part of this cut.
    Spoiled(Spoiled),
    /// From the home: end the pause, and keep the part.
    GoOn,
    /// From the home: end the pause, and drop the part.
    Drop,
}

/// Why a cut has come to nothing.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Spoiled {
    /// The next may well succeed.
    Stirred,
    /// It could be by chance, but not again and again.
    Flawed(String),
    /// No other should be tried.
    Hopeless(String),
    /// The sender has no link to some bank, and would wait for its markers.
    CutOff,
}

/// What every bank must know to take part in a cut.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Terms {
    pub(super) mode: Mode,
    pub(super) banks: Vec<BankId>,
    /// As [`removals`] gives it.
    pub(super) removals: u64,
}

impl Terms {
    /// Those of a cut that begins now. None can while accounts are moving to another bank or being recounted.
    pub(super) fn now(mode: Mode, directory: &Directory) -> Option<Terms> {
        let terms =
            || Terms { mode, banks: directory.ids().collect(), removals: removals(directory) };
        directory.admits_banks().then(terms)
    }

    pub(super) fn grace_ms(&self) -> u64 {
        if let Mode::Stop { grace_ms } = self.mode { grace_ms.into() } else { 0 }
    }

    /// Whether a removal has begun since. Every bank then drops the cut by itself, since its home may be gone.
    pub(super) fn are_overtaken(&self, directory: &Directory) -> bool {
        removals(directory) > self.removals
    }
}

/// How many hand-overs and write-offs have ever begun.
fn removals(directory: &Directory) -> u64 {
    directory.membership().hand_overs + directory.membership().losses() as u64
}
