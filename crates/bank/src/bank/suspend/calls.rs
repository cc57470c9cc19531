//! A suspension at its job's home, which calls for cuts until one is whole.

use std::collections::BTreeSet;

use allback_credit::Recount;
use allback_protocol::commit::{Refusal, Reply};
use allback_protocol::limits::shorten;
use allback_protocol::message::Lane;
use allback_protocol::status::Verdict;
use allback_protocol::suspension::{Cut, CutId, CutPart, LEASE, Mode, Order, Progress};
use allback_protocol::{BankId, JobId};
use serde::{Deserialize, Serialize};

use super::{Message, Spoiled, Terms, credit, send};
use crate::Bank;
use crate::bank::homes;
use crate::bank::jobs::Job;
use crate::bank::rewind::doubts;

/// Every entry of every bank looks at each call, so any more wait for their turn.
pub(super) const MOST_CALLS: usize = 32;
/// After so many [flawed](Spoiled::Flawed) cuts, a call fails.
const MOST_FLAWS: u32 = 5;
/// A call fails if its job is still being stirred after this long, as by a user who keeps changing
/// it, or has not come to rest. Otherwise a backup could keep it paused for good.
pub(super) const PATIENCE_MS: u64 = 300_000;
/// The time since the last entry goes with its leader, so a lease is counted in steps of at most this.
const TICK_MS: u64 = 1000;
/// The home learns only by another cut whether two other banks reach each other again.
const PUT_OFF_MS: u64 = 3000;

/// One client's wish to suspend a job. A job has one at a time.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Call {
    call: u64,
    /// When its client is taken to be gone.
    ends_ms: u64,
    cut: CutId,
    terms: Terms,
    stage: Stage,
    /// The banks that have yet to get through that stage.
    awaited: BTreeSet<BankId>,
    parts: Vec<CutPart>,
    credit: Recount,
    flaws: u32,
    /// When the grace of its first cut ended, or its last whole one was spoiled.
    frozen_ms: u64,
    /// The other banks that are not bound yet, once the client has asked to end the job.
    #[serde(default)]
    unbound: Option<BTreeSet<BankId>>,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
enum Stage {
    Resting,
    Copying,
    Whole,
    /// The job has gone on. This is kept only for the client to hear.
    Failed(String),
    /// Two banks cannot reach each other. The job has gone on, and is left alone until this time.
    PutOff(u64),
}

/// Serves a client's order.
pub(in crate::bank) fn obey(bank: &mut Bank, job: JobId, order: Order) -> Result<Reply, Refusal> {
    let ends_ms = bank.clock.now_ms() + LEASE.as_millis() as u64;
    let fate = bank.jobs.get(job).map(Job::fate);
    // One that is being resumed does not have all of its tasks yet.
    let may_begin = bank.suspensions.calls.len() < MOST_CALLS && !bank.loads.contains(job);
    let known = bank.suspensions.calls.get_mut(&job);
    let is_whole = |call: &Call, cut| call.cut == cut && call.stage == Stage::Whole;
    let progress = match (order, fate) {
        (Order::Renew(cut), _) => {
            known.filter(|call| is_whole(call, cut)).ok_or(Refusal::CutGone)?.ends_ms = ends_ms;
            return Ok(Reply::Ok);
        }
        (Order::LetGo { call }, _) => {
            if known.is_some_and(|known| known.call == call) {
                let_go(bank, job);
            }
            return Ok(Reply::Ok);
        }
        (_, None) => return Err(homes::why_missing(bank, job)),
        (_, Some(Some(verdict))) => Progress::Ended(verdict.clone()),
        (Order::End { cut, mut place }, _) => {
            // One that has gone on since its cut may have results that its copy lacks.
            let has_stood = |call: &&mut Call| call.terms.mode != Mode::KeepRunning;
            known.filter(has_stood).filter(|call| is_whole(call, cut)).ok_or(Refusal::CutGone)?;
            let unbound = bind(bank, job, ends_ms);
            if !unbound.is_empty() {
                return Ok(Reply::Suspension(Progress::Cutting(unbound)));
            }
            shorten(&mut place);
            let verdict = Verdict::Suspended { place };
            // Each bank hears of this before it ends the pause, so no task starts in between.
            bank.end_early(job, verdict.clone());
            let_go(bank, job);
            Progress::Ended(verdict)
        }
        (Order::Cut { call, mode }, _) => match (known, Terms::now(mode, &bank.directory)) {
            (Some(known), _) if known.call == call => {
                known.ends_ms = ends_ms;
                known.progress()
            }
            (None, _) if !bank.directory.away.is_empty() => {
                Progress::Cutting(bank.directory.away.clone())
            }
            (None, Some(terms)) if may_begin => {
                let new = Call::begin(bank, job, call, ends_ms, terms);
                bank.suspensions.calls.entry(job).or_insert(new).progress()
            }
            _ => Progress::Waiting,
        },
    };
    Ok(Reply::Suspension(progress))
}

/// Has every other bank bound to a whole cut, and says which are not yet.
fn bind(bank: &mut Bank, job: JobId, ends_ms: u64) -> Vec<BankId> {
    let mut call = bank.suspensions.calls.remove(&job).expect("it is whole");
    call.ends_ms = ends_ms;
    let unbound = call.unbound.get_or_insert_with(|| {
        let others =
            BTreeSet::from_iter(call.terms.banks.iter().copied().filter(|&it| it != bank.id));
        others.iter().for_each(|&to| send(bank, to, Lane::Credit, call.cut, Message::Bind));
        others
    });
    let unbound = Vec::from_iter(unbound.iter().copied());
    bank.suspensions.calls.insert(job, call);
    unbound
}

/// A user has changed the job. It must not end with a cut that lacks the change, and a part that is copied sees no stir.
pub(in crate::bank) fn outdate(bank: &mut Bank, job: JobId) {
    if let Some(call) = bank.suspensions.calls.get(&job)
        && call.terms.mode != Mode::KeepRunning
    {
        handle(bank, bank.id, call.cut, Message::Spoiled(Spoiled::Stirred));
    }
}

/// Takes what a bank says of its part.
pub(super) fn handle(bank: &mut Bank, from: BankId, cut: CutId, message: Message) {
    let Some(mut call) = bank.suspensions.calls.remove(&cut.job) else { return };
    if call.cut == cut && !matches!(call.stage, Stage::Failed(_) | Stage::PutOff(_)) {
        call.hear(bank, from, message);
    }
    bank.suspensions.calls.insert(cut.job, call);
}

/// Ends the calls that are of no more use, and begins those anew that a new bank must take part in.
pub(super) fn tend(bank: &mut Bank) {
    for job in Vec::from_iter(bank.suspensions.calls.keys().copied()) {
        let Call { ends_ms, cut, ref terms, ref stage, frozen_ms, .. } =
            bank.suspensions.calls[&job];
        let is_backup = terms.mode == Mode::KeepRunning && *stage == Stage::Whole;
        let has_ended = bank.jobs.get(job).is_none_or(|job| job.fate().is_some());
        let is_cutting = matches!(stage, Stage::Resting | Stage::Copying);
        // Otherwise a backup would keep the job from running at the other banks for as long as one is down.
        let is_stuck = is_cutting && !bank.directory.away.is_empty();
        let is_restless =
            *stage == Stage::Resting && bank.clock.now_ms() >= frozen_ms + PATIENCE_MS;
        let ends_ms = if let Stage::PutOff(until_ms) = *stage { until_ms } else { ends_ms };
        let is_over = bank.clock.now_ms() >= ends_ms || terms.are_overtaken(&bank.directory);
        if is_over || is_stuck || has_ended && !is_backup {
            let_go(bank, job);
        } else if is_restless {
            let why = Spoiled::Hopeless("it has not come to rest".into());
            handle(bank, bank.id, cut, Message::Spoiled(why));
        } else if is_cutting && bank.directory.ids().ne(terms.banks.iter().copied()) {
            handle(bank, bank.id, cut, Message::Spoiled(Spoiled::Stirred));
        }
    }
}

fn let_go(bank: &mut Bank, job: JobId) {
    bank.suspensions.calls.remove(&job).inspect(|call| call.tell_all(bank, || Message::Drop));
}

impl Call {
    /// Calls for a new cut.
    fn begin(bank: &mut Bank, job: JobId, call: u64, ends_ms: u64, terms: Terms) -> Call {
        let cut = CutId { job, home: bank.id, serial: bank.suspensions.called };
        bank.suspensions.called += 1;
        let (awaited, (parts, credit, flaws, unbound)) =
            (terms.banks.iter().copied().collect(), Default::default());
        let stage = Stage::Resting;
        let frozen_ms = bank.clock.now_ms() + terms.grace_ms();
        let call = Call {
            call,
            ends_ms,
            cut,
            terms,
            stage,
            awaited,
            parts,
            credit,
            flaws,
            frozen_ms,
            unbound,
        };
        call.tell_all(bank, || Message::Begin(call.terms.clone()));
        call
    }

    pub fn due_at(&self, now_ms: u64) -> u64 {
        self.ends_ms.min(now_ms + TICK_MS)
    }

    fn progress(&self) -> Progress {
        match &self.stage {
            Stage::Resting | Stage::Copying | Stage::PutOff(_) => {
                Progress::Cutting(self.awaited.iter().copied().collect())
            }
            Stage::Whole => Progress::Whole(Cut { id: self.cut, parts: self.parts.clone() }),
            Stage::Failed(reason) => Progress::Failed(reason.clone()),
        }
    }

    fn hear(&mut self, bank: &mut Bank, from: BankId, message: Message) {
        match message {
            Message::Spoiled(why) => return self.try_again(bank, why),
            Message::Bound => return self.unbound.iter_mut().for_each(|it| _ = it.remove(&from)),
            Message::Copied(part, credit) => {
                self.parts.insert(self.parts.partition_point(|it| it.bank < from), part);
                self.credit.merge(credit);
            }
            _ => {}
        }
        self.awaited.remove(&from);
        if !self.awaited.is_empty() {
            return;
        }
        if self.stage == Stage::Resting {
            self.stage = Stage::Copying;
            self.awaited.extend(&self.terms.banks);
            self.tell_all(bank, || Message::Copy);
        } else if !self.credit.is_empty() {
            self.try_again(bank, credit::missing());
        } else {
            self.stage = Stage::Whole;
            if self.terms.mode == Mode::KeepRunning {
                self.tell_all(bank, || Message::GoOn);
            }
        }
    }

    fn tell_all(&self, bank: &mut Bank, message: impl Fn() -> Message) {
        self.terms.banks.iter().for_each(|&to| send(bank, to, Lane::Credit, self.cut, message()));
    }

    fn fail(&mut self, bank: &mut Bank, reason: String) {
        self.stage = Stage::Failed(reason);
        self.tell_all(bank, || Message::Drop);
    }

    fn try_again(&mut self, bank: &mut Bank, why: Spoiled) {
        // The time in which a client has read a whole cut is no fault of the job's.
        if self.stage == Stage::Whole {
            self.frozen_ms = bank.clock.now_ms();
        }
        let flaws = match why {
            Spoiled::CutOff => {
                self.stage = Stage::PutOff(bank.clock.now_ms() + PUT_OFF_MS);
                return self.tell_all(bank, || Message::Drop);
            }
            Spoiled::Stirred if bank.clock.now_ms() < self.frozen_ms + PATIENCE_MS => self.flaws,
            Spoiled::Stirred => {
                return self.fail(bank, "it has kept changing while it was copied".into());
            }
            Spoiled::Flawed(_) if self.flaws + 1 < MOST_FLAWS => self.flaws + 1,
            Spoiled::Flawed(reason) => {
                self.fail(bank, reason);
                // No later backup would fare better, so all that the job did from now on would be lost.
                doubts::strand_if_in_doubt(bank, self.cut.job);
                return;
            }
            Spoiled::Hopeless(reason) => return self.fail(bank, reason),
        };
        let terms = Terms { banks: bank.directory.ids().collect(), ..self.terms };
        *self = Call {
            flaws,
            frozen_ms: self.frozen_ms,
            ..Call::begin(bank, self.cut.job, self.call, self.ends_ms, terms)
        };
    }
}
