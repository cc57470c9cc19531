//! What a bank has a table's home do for one of its own workers.

use std::collections::BTreeMap;

use allback_catalog::Catalog;
use allback_credit::{Ledger, Share};
use allback_protocol::commit::Reply;
use allback_protocol::limits::MAX_RESERVED_IDS;
use allback_protocol::nesting::Extent;
use allback_protocol::{BankId, TableId, WorkerId};
use serde::{Deserialize, Serialize};

use crate::Rules;
use crate::bank::homes::envelope::Forwarded;
use crate::bank::tables::contents::{Containers, Contents, References};

/// Tells a worker's remote calls apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Purpose {
    References(TableId),
    ReservedIds(BankId),
    Fill(TableId),
    /// A share of a table that the worker has borrowed.
    Borrowed(TableId),
    /// A [forwarded](crate::bank::homes::forwarding) request, by its home and its call.
    Request(BankId, u64),
}

/// Work at a table's home for a worker of another bank, and the answer with the shares that it gave.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum RemoteCall {
    Out(WorkerId, TableWork),
    Back(WorkerId, Purpose, References),
    Request(Box<Forwarded>),
    Reply(WorkerId, Purpose, Reply, Vec<Share>),
}

/// What only a table's home can do.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum TableWork {
    /// Split the shares inside it. This share keeps the table, and so those, until then.
    Split(Share),
    /// Issue a share of it. The cover of the worker's loan keeps the table open meanwhile.
    Issue(TableId),
    ReserveIds(BankId, u32),
    /// Keep these in it. If there is no room, the references come back.
    Fill(TableId, Box<Contents>),
}

impl Purpose {
    pub(crate) fn home(self) -> BankId {
        match self {
            Purpose::References(table) | Purpose::Fill(table) | Purpose::Borrowed(table) => {
                table.home()
            }
            Purpose::ReservedIds(home) | Purpose::Request(home, _) => home,
        }
    }
}

/// What one worker has asked of other banks.
///
/// At most one call is under way for each purpose. Only the first answer to it is kept, and its shares
/// stay here until the worker asks again, or is gone.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct RemoteCalls {
    answers: BTreeMap<Purpose, Option<References>>,
    /// The replies that came with those that answer requests.
    #[serde(default)]
    replies: BTreeMap<Purpose, Reply>,
    /// How many shares are in the answers.
    fetched: usize,
    prompts: u64,
}

impl RemoteCalls {
    /// Rises whenever the worker should repeat the requests that were put off.
    pub fn prompts(&self) -> u64 {
        self.prompts
    }

    pub(crate) fn prompt(&mut self) {
        self.prompts += 1;
    }

    pub(crate) fn len(&self) -> usize {
        self.answers.len()
    }

    pub(crate) fn fetched(&self) -> usize {
        self.fetched
    }

    pub(crate) fn has_begun(&self, purpose: Purpose) -> bool {
        self.answers.contains_key(&purpose)
    }

    pub(crate) fn begin(&mut self, purpose: Purpose) {
        self.answers.insert(purpose, None);
    }

    /// Hands the shares back if nobody waits for them: a call that was abandoned and made again is
    /// answered twice.
    pub(crate) fn handle_answer(&mut self, purpose: Purpose, shares: References) -> References {
        let Some(answer @ None) = self.answers.get_mut(&purpose) else { return shares };
        self.fetched += shares.len();
        *answer = Some(shares);
        self.prompt();
        Vec::new()
    }

    /// Ends a call if it has been answered, and gives the shares that it brought.
    pub(crate) fn collect(&mut self, purpose: Purpose) -> Option<References> {
        let shares = self.answers.get_mut(&purpose)?.take()?;
        self.answers.remove(&purpose);
        self.fetched -= shares.len();
        Some(shares)
    }

    /// Like [`RemoteCalls::handle_answer`], for a forwarded request.
    pub(crate) fn handle_reply(
        &mut self,
        purpose: Purpose,
        reply: Reply,
        shares: References,
    ) -> References {
        if let Some(None) = self.answers.get(&purpose) {
            self.replies.insert(purpose, reply);
        }
        self.handle_answer(purpose, shares)
    }

    pub(crate) fn collect_reply(&mut self, purpose: Purpose) -> Option<(Reply, Vec<Share>)> {
        let reply = self.replies.remove(&purpose)?;
        Some((reply, self.collect(purpose)?.into_iter().map(|(share, _)| share).collect()))
    }

    /// Forgets the calls to lost banks that have no answer yet, and has the worker make them again. Any other is still
    /// on its way. A copy of it could arrive after the caller's next request, and undo that.
    pub(crate) fn abandon(&mut self, is_lost: impl Fn(BankId) -> bool) {
        self.answers.retain(|purpose, shares| shares.is_some() || !is_lost(purpose.home()));
        self.prompt();
    }

    pub(crate) fn shares(&self) -> impl Iterator<Item = &Share> {
        self.answers.values().flatten().flatten().map(|(share, _)| share)
    }

    pub(crate) fn into_shares(self) -> impl Iterator<Item = Share> {
        self.answers.into_values().flatten().flatten().map(|(share, _)| share)
    }
}

impl RemoteCall {
    pub fn shares(&self) -> Vec<&Share> {
        match self {
            RemoteCall::Out(_, TableWork::Split(share)) => vec![share],
            RemoteCall::Out(_, TableWork::Fill(_, contents)) => contents.shares().collect(),
            RemoteCall::Out(_, TableWork::Issue(_) | TableWork::ReserveIds(..)) => Vec::new(),
            RemoteCall::Request(forwarded) => forwarded.tables.iter().collect(),
            RemoteCall::Reply(.., tables) => tables.iter().collect(),
            RemoteCall::Back(.., references) => references.iter().map(|(share, _)| share).collect(),
        }
    }
}

impl TableWork {
    /// Does it, and gives the shares that came of it.
    pub fn run(
        self,
        containers: &mut Containers,
        catalog: &mut Catalog,
        ledger: &mut Ledger,
        rules: &Rules,
    ) -> (Purpose, References) {
        match self {
            TableWork::Split(share) => {
                let table = share.account();
                let references = containers.split(table, ledger);
                ledger.give_back(share);
                (Purpose::References(table), references)
            }
            TableWork::Issue(table) => (Purpose::Borrowed(table), issue(table, catalog, ledger)),
            TableWork::ReserveIds(home, count) => {
                (Purpose::ReservedIds(home), reserve_ids(count, catalog, ledger))
            }
            TableWork::Fill(table, contents) => {
                let is_full = contents.is_a_clients
                    && containers.of_clients() >= rules.clients_references
                    || containers.is_too_much_for_tasks(&contents, rules.tasks_references);
                let adds_nothing =
                    contents.references.is_empty() || containers.get(table).is_some();
                if is_full && !adds_nothing {
                    // Shares that come back are what tells of a limit.
                    return (Purpose::Fill(table), contents.references);
                }
                match catalog.contains(table) {
                    true => containers.fill(table, *contents, ledger),
                    false => contents.discard(ledger),
                }
                (Purpose::Fill(table), Vec::new())
            }
        }
    }
}

/// One more share of a table whose account is here, if it is open.
fn issue(table: TableId, catalog: &mut Catalog, ledger: &mut Ledger) -> References {
    if catalog.is_orphan(table) {
        // The count found no share of it. Without one, the borrower would clear its epoch and
        // then see the table freed under its handle.
        ledger.revive(table);
        catalog.adopt(table, None);
    }
    let is_table = catalog.contains(table) || catalog.is_orphan(table);
    let share = is_table.then(|| ledger.issue(table)).flatten();
    share.map(|share| (share, Extent::default())).into_iter().collect()
}

fn reserve_ids(count: u32, catalog: &mut Catalog, ledger: &mut Ledger) -> References {
    let reserved_ids: Vec<_> =
        (0..count.min(MAX_RESERVED_IDS)).map(|_| ledger.open_unique()).collect();
    reserved_ids.iter().for_each(|share| catalog.reserve_id(share.account()));
    reserved_ids.into_iter().map(|share| (share, Extent::default())).collect()
}

#[test]
fn a_call_that_is_made_again_keeps_only_its_first_answer() {
    let mut ledger = Ledger::new(BankId::FIRST, 64);
    let mut answer = || vec![(ledger.open(), Default::default())];
    let (mut calls, purpose) = (RemoteCalls::default(), Purpose::ReservedIds(BankId(1)));
    calls.begin(purpose);
    calls.abandon(|bank| bank == BankId(2));
    assert!(calls.has_begun(purpose), "a live bank would serve it twice");
    calls.abandon(|bank| bank == BankId(1));
    assert!(!calls.has_begun(purpose) && calls.prompts() == 2);

    calls.begin(purpose);
    assert!(calls.collect(purpose).is_none() && calls.handle_answer(purpose, answer()).is_empty());
    assert_eq!(calls.handle_answer(purpose, answer()).len(), 1, "the second goes back");
    calls.abandon(|_| true);
    assert_eq!(calls.collect(purpose).map(|shares| shares.len()), Some(1));
    assert_eq!(calls.len(), 0);
}
