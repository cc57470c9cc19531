//! Finds out whether a commit can be applied whole, before any of it is.

use std::collections::BTreeSet;

use allback_credit::Pool;
use allback_protocol::commit::{Commit, Request};
use allback_protocol::credential::Role;
use allback_protocol::limits::{MAX_COMMIT_BYTES, MAX_PAYLOAD_BYTES, MAX_REQUESTED_REFERENCES};
use allback_protocol::task::{Output, Spawn};
use allback_protocol::{AccountId, EscrowId, TaskId, codec};

use super::identities::{Identity, ShareSource};

/// A task that takes a continuation's place is told how its scope closed, in at most so many bytes beside its own.
const CLOSING_BYTES: usize = 32;

/// Why a commit is refused and its sender fenced. A correct worker never causes one.
#[derive(Debug, thiserror::Error)]
pub enum Breach {
    #[error(transparent)]
    Malformed(#[from] codec::Malformed),
    #[error("credentials of the role {0} do not allow it to make tasks or results")]
    NotAllowed(Role),
    #[error("it spoke for a task that it does not hold")]
    UnknownTask,
    #[error("it named account {0}, of which it holds no share")]
    NoShare(AccountId),
    #[error("it spawned a task that is too large to deliver")]
    Oversized,
    #[error("it has {0} bytes, which is over the limit of {MAX_COMMIT_BYTES}")]
    Commit(usize),
    #[error("it names more tables than any worker or client does in one commit")]
    TooManyTables,
    #[error("it did what cannot be undone in escrow {0}, which is not known to be firm")]
    NotFirm(EscrowId),
    #[error("{0}")]
    FoundByLeader(String),
}

/// Decodes a commit, and checks what can be checked without any state.
pub fn read_commit(role: Role, bytes: &[u8]) -> Result<Commit<'_>, Breach> {
    let commit: Commit = codec::decode(bytes)?;
    let references: usize = commit.requests.iter().map(Request::references).sum();
    let handles = (commit.kept.len() + commit.held_back.len()).max(commit.dropped.len());
    if !role.may_commit(&commit) {
        Err(Breach::NotAllowed(role))
    } else if references > MAX_REQUESTED_REFERENCES
        || (!role.is_trusted() && handles > MAX_REQUESTED_REFERENCES)
    {
        Err(Breach::TooManyTables)
    } else {
        Ok(commit)
    }
}

/// Looks that whatever cannot be undone comes from tasks whose escrows have settled.
pub(crate) fn check_settled(
    identity: &Identity,
    commit: &Commit,
    is_settled: impl Fn(EscrowId) -> bool,
) -> Result<(), Breach> {
    let ahead = commit.staged.iter().filter(|part| part.goes_ahead).map(|part| part.parent);
    let flushed = commit.flushed.iter().map(|&(parent, ..)| parent);
    let ids: BTreeSet<_> = ahead.chain(flushed).chain(commit.heirs.iter().map(|it| it.0)).collect();
    let of_held = ids.iter().filter_map(|id| identity.tasks.get(id)?.escrow());
    let logged = (identity.tasks.logged()..).map(TaskId::local).zip(&commit.logged);
    let of_logged = logged.filter_map(|(id, it)| it.label.escrow.filter(|_| ids.contains(&id)));
    let of_goals = spawns(commit).filter_map(|it| it.label.escrow.filter(|_| it.place.is_goal()));
    let unsettled = of_held.chain(of_logged).chain(of_goals).find(|&escrow| !is_settled(escrow));
    unsettled.map_or(Ok(()), |escrow| Err(Breach::NotFirm(escrow)))
}

/// Tells `pool` what the commit wants, and finds a source for all of it. It moves no credit.
pub(crate) fn vet(
    identity: &Identity,
    commit: &Commit,
    pool: &mut Pool,
) -> Result<Vec<(AccountId, ShareSource)>, Breach> {
    want_shares(commit, pool)?;
    cover_with_what_ended(identity, commit, pool)?;
    find_lenders(identity, pool)
}

pub(crate) fn spawns<'a>(commit: &'a Commit) -> impl Iterator<Item = &'a Spawn<'a>> {
    let staged = commit.staged.iter().flat_map(|part| &part.children);
    let claimed = commit.claimed.iter().map(|(_, spawn)| spawn);
    commit.logged.iter().chain(&commit.sent).chain(claimed).chain(staged)
}

fn want_shares(commit: &Commit, pool: &mut Pool) -> Result<(), Breach> {
    let too_large =
        |payload: &[u8], tables: &[_]| payload.len().max(tables.len()) > MAX_PAYLOAD_BYTES;
    for spawn in spawns(commit) {
        let wrapping = if spawn.label.kind.has_results() { CLOSING_BYTES } else { 0 };
        if too_large(spawn.payload.get(wrapping..).unwrap_or_default(), &spawn.tables) {
            return Err(Breach::Oversized);
        }
        spawn.label.accounts().for_each(|account| pool.want(account));
        spawn.tables.iter().for_each(|&table| pool.want(table));
    }
    commit.reports.iter().filter_map(|report| report.escrow).for_each(|it| pool.want(it));
    let reports = commit.reports.iter().map(|report| (report.account, &report.outputs));
    let parts = commit.staged.iter().map(|part| (part.account, &part.outputs));
    for (account, outputs) in reports.chain(parts.filter(|(_, outputs)| !outputs.is_empty())) {
        pool.want(account);
        for Output { tables, payload, .. } in outputs {
            if too_large(payload, tables) {
                return Err(Breach::Oversized);
            }
            tables.iter().for_each(|&table| pool.want(table));
        }
    }
    commit.kept.iter().chain(&commit.held_back).for_each(|&table| pool.want(table));
    Ok(())
}

fn cover_with_what_ended(
    identity: &Identity,
    commit: &Commit,
    pool: &mut Pool,
) -> Result<(), Breach> {
    for id in &commit.finished {
        let task = identity.tasks.get(id).ok_or(Breach::UnknownTask)?;
        task.shares().for_each(|share| pool.cover(share.account()));
    }
    if !commit.staged.is_empty() {
        let logged_now = (identity.tasks.logged()..).map(TaskId::local).take(commit.logged.len());
        let mut parents: BTreeSet<_> = commit.staged.iter().map(|part| part.parent).collect();
        if commit.finished.iter().any(|id| parents.contains(id)) {
            return Err(Breach::UnknownTask);
        }
        logged_now.for_each(|id| _ = parents.remove(&id));
        if !parents.iter().all(|parent| identity.tasks.get(parent).is_some()) {
            return Err(Breach::UnknownTask);
        }
    }
    let dropped = commit.dropped.iter().filter(|table| identity.handles.contains_key(table));
    dropped.for_each(|&table| pool.cover(table));
    Ok(())
}

/// Rarely, what ended does not cover what began: a task flushed, or passed on a kept handle.
fn find_lenders(identity: &Identity, pool: &Pool) -> Result<Vec<(AccountId, ShareSource)>, Breach> {
    let lenders = identity.lenders(pool.uncovered()).map_err(Breach::NoShare)?;
    Ok(lenders.into_iter().collect())
}
