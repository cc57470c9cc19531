//! Puts every query to a leader, at moments when no client would think of it. None may crash it.

use allback_bank::Server;
use allback_protocol::activity::Cursor;
use allback_protocol::goal::GoalKey;
use allback_protocol::link::Time;
use allback_protocol::message::{Answer, Query};
use allback_protocol::task::Kind;
use allback_protocol::{AccountId, BankId};
use fastrand::Rng;

use crate::checker::bounds::bound;
use crate::{one_in, pick};

/// They are put after one entry in so many.
const RARITY: u32 = 24;

/// Changes nothing, so a seed runs as it would without this. Says how many queries were answered.
pub(crate) fn ask_now_and_then(server: &mut Server, rng: &mut Rng, now: Time) -> u64 {
    if !one_in(rng, RARITY) {
        return 0;
    }
    let any_bank = BankId(rng.u16(..5));
    let any_account = AccountId::new(any_bank, rng.u64(..50));
    let held = server.bank().credit_held(|_, _| 0);
    let account = rng.choice(held).map_or(any_account, |(account, ..)| account);
    let (job, name) = match server.answer_at_once(&Query::Jobs { from: None }, now) {
        Some(Answer::Jobs(jobs)) => rng.choice(jobs).map(|job| (job.id, job.name)),
        _ => None,
    }
    .unwrap_or((account, String::new()));
    let (from, wait) = (pick(rng, &[0, 1, 7, u64::MAX]), rng.bool());
    // Without a wish that can be met, a referral would change where the next worker is sent.
    let wish = Some(any_bank).filter(|&bank| server.bank().removal(bank).is_none());
    let queries = [
        Query::Referral { wish: wish.or(Some(BankId::FIRST)), disk: None },
        Query::Directory,
        Query::Membership,
        Query::Clearance,
        Query::Position,
        Query::Status,
        Query::Jobs { from: Some(account) },
        Query::JobNamed(name),
        Query::Job { job, wait },
        Query::Outputs { job, from },
        Query::Events { from: from.max(server.bank().position()), wait },
        Query::Lines { job, after: Cursor { position: from, lines: from } },
        Query::Activity(vec![job, account]),
        Query::CanRun(Kind(from)),
        Query::CanRunWithout([Kind(from); 2], Kind(0)),
        Query::Waits(job),
        Query::Explain(job),
        Query::Explain(account),
        Query::Explain(any_account),
        Query::Best { job, name: bound(wait, 0).name },
        Query::Lemmas { job, from },
        Query::Lemma(job, GoalKey::of(&from.to_le_bytes())),
    ];
    queries.iter().filter_map(|query| server.answer_at_once(query, now)).count() as u64
}
