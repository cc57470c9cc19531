//! How tasks enter and leave [branches](crate::branch).

use allback_protocol::link::Time;
use allback_protocol::loan::{LoanId, Return};
use allback_protocol::task::{Delivery, Spawn, Tally};
use allback_protocol::{TableId, TaskId, WorkerId};

use crate::branch::{Branch, BranchNo, Cover, Ended};
use crate::call::{self, Call, Effects, Payload};
use crate::changes::Sent;
use crate::tasks::{Held, State, Tasks, Then};
use crate::ticket::Ticket;

/// A branch on loan is returned before its changes are larger than this. They must fit in a datagram.
const LOAN_BYTES: usize = 24 << 10;
/// What a claimed branch makes beyond this waits until it is confirmed.
pub(crate) const CLAIM_BYTES: usize = 256 << 10;

impl Tasks {
    /// Begins `branch` with its first task, which the caller must queue or place.
    pub fn borrow(&mut self, branch: Branch, task: Call, keyed: bool) -> usize {
        let no = self.branches.insert(branch);
        let at = self.bear(task, State::Placing, Some(no));
        (self.held[at].keyed, self.held[at].moved) = (keyed, true);
        self.branches[no].first = Some(at);
        at
    }

    /// Ends the loan of the task in `held[at]` if its owner could not take these `effects`: it has
    /// shares only of the loan's own tables, and room for one datagram.
    pub fn make_room_for(&mut self, at: usize, effects: &Effects, next: Option<&Call>, now: Time) {
        let Some(branch) = self.branch_of(at).filter(|branch| branch.is_on_loan()) else { return };
        let children = || effects.children.iter().chain(next);
        let of_results = effects.emitted.iter().flat_map(|result| &result.tables);
        let mut tables = children().flat_map(|child| &child.tables).chain(of_results);
        let bytes = effects.bytes() + effects.counters.bytes() + next.map_or(0, Call::bytes);
        if branch.changes.bytes + bytes > LOAN_BYTES || !tables.all(|it| branch.has_borrowed(it)) {
            self.claim(at, now);
        }
    }

    /// Ends the loan that `held[at]` is in, if any, because that task needs its own bank.
    pub fn claim(&mut self, at: usize, now: Time) {
        if let Some(no) = self.held[at].branch.filter(|&no| self.branches[no].is_on_loan()) {
            self.end_loan(no, now);
        }
    }

    /// Readies a branch for its return. Each task that is still alive goes on in a branch of its own.
    fn end_loan(&mut self, no: BranchNo, now: Time) {
        let (live, mut claimed) = (self.live_in(no), Vec::new());
        let branch = self.branches.remove(no);
        for at in live {
            let (claim, call) = (self.branches.next_claim(), &self.held[at].call);
            claimed.push((claim, Sent::from(call.spawn())));
            let mut own = branch.split_off(claim, call.label, &call.tables, now);
            (own.first, own.live) = (Some(at), 1);
            own.changes.bear(at, call.bytes());
            self.held[at].branch = Some(self.branches.insert(own));
        }
        self.branches.ended.push(Ended { branch, claimed: Some(claimed) });
    }

    /// Ends the loans that have no task left or whose term is over, and gives up on old claims.
    /// Names the flushes that were waiting in those.
    pub fn end_branches(&mut self, now: Time) -> Vec<Ticket> {
        while let Some(no) = self.emptied.pop() {
            if self.branches.get(no).is_some_and(|branch| branch.is_on_loan() && branch.live == 0) {
                self.end_loan(no, now);
            }
        }
        let (loans, claims): (Vec<_>, _) =
            self.branches.take_due(now).into_iter().partition(|&no| self.branches[no].is_on_loan());
        loans.into_iter().for_each(|no| self.end_loan(no, now));
        self.drop_branches(claims)
    }

    /// The branch that has claimed this delivery, unless it was dropped or cannot be merged now.
    pub fn claimant(&mut self, delivery: &Delivery) -> Option<BranchNo> {
        self.branches.claimed_as(delivery.claim?).filter(|&no| {
            let Branch { label, borrowed, .. } = &self.branches[no];
            *label == delivery.label
                && call::ids(borrowed) == delivery.tables
                && !self.changes.is_full()
        })
    }

    /// The task that a branch claimed has been delivered as `id`. All that the branch has done since
    /// is now this worker's own.
    pub fn confirm(&mut self, no: BranchNo, id: TaskId) {
        let live = self.live_in(no);
        let branch = self.branches.remove(no);
        let carried: Vec<_> =
            branch.borrowed.iter().map(|it| self.tables.handle(it.table())).collect();
        self.tables.carry(&carried);
        self.tables.need(&branch.others);
        for at in live {
            let task = &mut self.held[at];
            task.branch = None;
            if branch.first == Some(at) {
                task.id = Some(id);
            } else {
                self.changes.bear(at, task.call.bytes());
            }
            if task.state == State::Halted {
                task.state = State::Waiting;
                self.queue.push(&task.call.label, at);
            }
        }
        if branch.first.is_none() {
            self.tables.uncarry(&carried);
            self.changes.finished.push(id);
            self.changes.bytes += 8 + 10 * carried.len();
            let has_finished = !branch.changes.reports.is_empty();
            self.changes.report(branch.label.job).tally.logged += u64::from(has_finished);
        }
        let Branch { changes, staging, mut borrowed, .. } = branch;
        self.changes.absorb(changes);
        staging.into_iter().for_each(|staging| self.stage(staging));
        let are_backed = self.tables.give_back(&mut borrowed);
        debug_assert!(are_backed, "the delivery brought shares of them");
    }

    /// Forgets branches that will not count. Names the flushes that were waiting in them.
    pub fn drop_branches(&mut self, branches: Vec<BranchNo>) -> Vec<Ticket> {
        let (mut flushes, mut has_queued) = (Vec::new(), false);
        for no in branches {
            for at in self.live_in(no) {
                has_queued |= self.held[at].state == State::Waiting;
                self.held[at].branch = None;
                self.abandon(at);
            }
            let mut branch = self.branches.remove(no);
            // What it lent may be running still. Its cover's loss will see to the borrowed tables.
            let own = branch.others.drain(..).filter(|handle| handle.is_backed());
            self.changes.hold_back(own.map(|handle| handle.table()));
            flushes.extend(branch.staging.drain(..).filter_map(|staging| match staging.then {
                Then::Flush(_, ticket) => Some(ticket),
                Then::Finish(_) => None,
            }));
            self.branches.ended.push(Ended { branch, claimed: None });
        }
        if has_queued {
            std::mem::take(&mut self.queue).visit(|&at| {
                if let Some(task) = self.held.get(at) {
                    self.queue.push(&task.call.label, at);
                }
            });
        }
        flushes
    }

    /// Takes the return of the lent task in `held[at]`, as if that task had done all of it here.
    /// Gives the loans that are out in its place.
    pub fn take_return(&mut self, at: usize, back: Return) -> Vec<(LoanId, WorkerId, usize)> {
        let Return { reports, sent, claimed, lent, .. } = back;
        let Held { call, id, branch, .. } = self.retire(at);
        let changes = self.changes_in(branch);
        if id.is_some() && !reports.is_empty() {
            changes.report(call.label.job).tally.logged += 1;
        }
        reports.into_iter().for_each(|report| changes.add_report(report));
        sent.into_iter().for_each(|task| changes.send(task.into()));
        claimed.into_iter().for_each(|(claim, task)| changes.pass_claimed(claim, task.into()));
        let handle = |table| call.tables.iter().find(|it| it.table() == table).cloned();
        let hold = |(loan, borrower, Spawn { label, place, tables, payload })| {
            let tables = tables.into_iter().filter_map(handle).collect();
            let call = Call { label, place, tables, payload: Payload::from_slice(payload) };
            (loan, borrower, self.bear(call, State::Lent(loan), branch))
        };
        lent.into_iter().map(hold).collect()
    }

    /// Gives up on the loan of `held[at]`, and has a bank place the task instead.
    pub fn take_back(&mut self, at: usize) {
        let Held { call, branch, .. } = &self.held[at];
        let (job, place, tables) = (call.label.job, call.place, call::ids(&call.tables));
        let changes = self.changes_in(*branch);
        changes.hold_back(tables);
        changes.report(job).tally.merge(Tally { requeued: 1, ..Tally::default() });
        self.pass_to(at, place);
    }

    /// Whether this worker's own bank has shares of the job of `held[at]`, and of `tables` among its tables.
    pub fn covers(&self, at: usize, tables: &[TableId]) -> bool {
        let Held { call, branch, .. } = &self.held[at];
        let is_backed =
            |table: &TableId| call.tables.iter().any(|it| it.table() == *table && it.is_backed());
        branch.is_none() && tables.iter().all(is_backed)
    }

    /// The loan that `held[at]` is in, or the claim, if the bank does not cover it.
    pub fn branch_of(&self, at: usize) -> Option<&Branch> {
        self.held[at].branch.map(|no| &self.branches[no])
    }

    /// Notes that `held[at]` is now with `borrower`. Says whether this worker owns that loan.
    pub fn note_lent(&mut self, at: usize, loan: LoanId, borrower: WorkerId) -> bool {
        let cover = self.held[at].branch.map(|no| (no, self.branches[no].cover));
        let Some((no, Cover::Loan { .. })) = cover else {
            self.held[at].state = State::Lent(loan);
            return true;
        };
        let task = Sent::from(self.remove(at).call);
        self.branches[no].changes.bytes += size_of::<LoanId>() + task.bytes();
        self.branches[no].lent.push((loan, borrower, task));
        false
    }

    fn live_in(&self, no: BranchNo) -> Vec<usize> {
        let is_in_it = |at: &usize| self.held.get(*at).is_some_and(|it| it.branch == Some(no));
        let branch = &self.branches[no];
        let born = if branch.live == 0 { &[] } else { &branch.changes.born[..] };
        let mut live: Vec<_> = born.iter().copied().filter(is_in_it).collect();
        live.sort_unstable();
        live.dedup();
        live
    }
}
