//! A worker that has run dry asks a few others for a task. Through its bank that takes three paced steps.

use std::time::Duration;

use allback_protocol::link::Time;
use allback_protocol::loan::Datagram;
use allback_protocol::{WorkerId, codec};
use allback_sched::Prospect;
use allback_sched::tuning::{ASKED_AT_ONCE, ASKING_ROUNDS};

use super::Worker;
use crate::lender::Lender;
use crate::tasks::Tasks;

/// So many waiting tasks are looked at for one that can be lent.
const LOOKS: usize = 16;

/// The questions that a worker has asked since a run last began there.
#[derive(Default)]
pub(super) struct Asked {
    last_start: Time,
    rounds: u32,
    at: Time,
}

/// When `worker` should next ask. Each pause is twice the last.
pub(super) fn poll_timeout(worker: &Worker) -> Time {
    let Asked { last_start, rounds, at } = worker.asked;
    let is_new = last_start != worker.timing.last_start();
    let may_ask = (is_new || rounds < ASKING_ROUNDS)
        && worker.policy.asks_for_tasks(&worker.situation())
        && worker.may_lend();
    let pause = if is_new { Duration::ZERO } else { worker.bank_stats.trip() * (1 << rounds) };
    if may_ask { at + pause } else { Time::MAX }
}

pub(super) fn handle_timeout(worker: &mut Worker, now: Time) {
    if now < poll_timeout(worker) {
        return;
    }
    let last_start = worker.timing.last_start();
    let rounds = if last_start == worker.asked.last_start { worker.asked.rounds + 1 } else { 1 };
    worker.asked = Asked { last_start, rounds, at: now };
    let Some(me) = worker.session.id() else { return };
    let mut asked = vec![me];
    while asked.len() <= ASKED_AT_ONCE
        && let Some(other) = worker.fleet.draw_ready(&asked, now)
    {
        worker.fleet.send(other, codec::encode(&Datagram::Dry(me)));
        asked.push(other);
    }
}

/// Lends the `asker` one task that lacks a slot here. One that has moved already may have been placed away from the asker.
pub(super) fn handle_question(worker: &mut Worker, asker: WorkerId, now: Time) {
    let is_worth_it = !worker.timing.is_brisk() && !worker.timing.are_too_long_to_lend();
    let is_in_reach = worker.fleet.prospect(asker, now) != Prospect::Unreachable;
    if worker.spare() == 0 || !is_worth_it || !is_in_reach {
        return;
    }
    let is_free = |tasks: &Tasks, at: usize| {
        let task = &tasks[at];
        let is_placed = task.moved || task.keyed || task.is_sticky || task.is_reader;
        task.id.is_none()
            && !is_placed
            && !tasks.keeper.is_light(task.call.label.job)
            && !tasks.windows.news().holds_back(task.call.label.job)
            && Lender::can_lend(tasks, at, now)
    };
    if let Some(at) = worker.tasks.shedding().take_one(LOOKS, is_free)
        && !worker.loans().lend(at, asker, false, now)
    {
        worker.tasks.enqueue(at, false);
    }
}
