//! Turns what a bank has of a job into pages, one at a time and without changing it.
//!
//! Every type that is read is taken apart without `..`, so that a new field cannot be left out by mistake.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{self, Excluded, Unbounded};

use allback_protocol::limits::PAGE_BYTES;
use allback_protocol::suspension::records::{self, Page};
use allback_protocol::task::Output;
use allback_protocol::{EscrowId, JobId, ScopeId, TaskId, WorkerId};
use serde::{Deserialize, Serialize};

use super::credit::Witness;
use crate::Bank;
use crate::bank::deferred::Budget;
use crate::bank::job_part::JobPart;
use crate::bank::ready_queue::ReadyQueue;
use crate::bank::scopes::{Scope, Stored};
use crate::bank::task::Task;
use crate::bank::task_queue::Spot;
use crate::bank::task_report::Ending;

/// About what a record takes besides its payloads and references.
const RECORD_BYTES: usize = 32;
const REFERENCE_BYTES: usize = 10;

/// How far a job has been read. Each has the last record of its sort that was, unless it says otherwise.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Cursor {
    Job,
    Offers(Option<usize>),
    Results(Option<u64>),
    /// Where the next begins.
    Lemmas(Option<u64>),
    /// The lowest half that the next keys may begin with, unless all have been read.
    SeenKeys(Option<u64>),
    Scopes(Option<ScopeId>),
    Nodes(Option<u64>),
    Edges(Option<u64>),
    Parts(Option<(u64, ScopeId)>),
    Held(Option<(WorkerId, TaskId)>),
    /// Where the next is.
    Queued(Option<(ReadyQueue, Spot)>),
    Understudies(Option<EscrowId>),
}

/// Whether all that the bank has of the job is where a [`Cursor`] looks. The chores soon put it there.
pub(super) fn is_readable(bank: &Bank, job: JobId) -> bool {
    let is_in_place = |part: &JobPart| {
        let JobPart { queues, unplaced, scopes: _, goals, early_results: _, graph } = part;
        queues.iter().all(|(&id, tasks)| !bank.queues.is_displaced(id) && !tasks.is_untidy())
            && unplaced.is_empty()
            && goals.bytes() == 0
            && graph.as_ref().is_none_or(|graph| graph.at_rest().is_some())
    };
    bank.parts.get(job).is_none_or(is_in_place)
        && bank.identities.stranded.workers(job).next().is_none()
        && !bank.cancelled.contains(&job)
        && !bank.shared.has_unrouted_of(job)
        && !bank.deferred.has_any_of(job)
}

/// The workers that hold tasks of the job, or have held some that are stranded.
pub(super) fn holders(bank: &Bank, job: JobId) -> BTreeSet<WorkerId> {
    let live = bank.identities.live.iter().filter(|(_, it)| it.tasks.sizes().of(job) > 0);
    live.map(|(&worker, _)| worker).chain(bank.identities.stranded.workers(job)).collect()
}

/// Those tasks of one of them, in no order.
pub(super) fn held_by(
    bank: &Bank,
    job: JobId,
    worker: WorkerId,
) -> impl Iterator<Item = (TaskId, &Task)> {
    let live = bank.identities.live.get(&worker).into_iter().flat_map(|it| it.tasks.iter());
    let live = live.filter(move |(_, task)| task.job() == job).map(|(&id, task)| (id, task));
    live.chain(bank.identities.stranded.of(job, worker))
}

/// The keys after `last`, or all.
pub(super) fn after<K>(last: Option<K>) -> (Bound<K>, Bound<K>) {
    (last.map_or(Unbounded, Excluded), Unbounded)
}

impl Cursor {
    /// The next page, unless all have been read. The job must have been readable and still since the first.
    pub fn read(
        &mut self,
        bank: &Bank,
        job: JobId,
        witness: &mut Witness,
        budget: &mut Budget,
    ) -> Option<Page> {
        loop {
            let page = self.read_sort(bank, job, witness, budget);
            *self = match self {
                Cursor::Job => Cursor::Offers(None),
                _ if page.is_some() => return page,
                Cursor::Offers(_) => Cursor::Results(None),
                Cursor::Results(_) => Cursor::Lemmas(None),
                Cursor::Lemmas(_) => Cursor::SeenKeys(Some(0)),
                Cursor::SeenKeys(_) => Cursor::Scopes(None),
                Cursor::Scopes(_) => Cursor::Nodes(None),
                Cursor::Nodes(_) => Cursor::Edges(None),
                Cursor::Edges(_) => Cursor::Parts(None),
                Cursor::Parts(_) => Cursor::Held(None),
                Cursor::Held(_) => Cursor::Queued(None),
                Cursor::Queued(_) => Cursor::Understudies(None),
                Cursor::Understudies(_) => return None,
            };
            if page.is_some() {
                return page;
            }
        }
    }

    /// The same, unless all of the present sort have been.
    fn read_sort(
        &mut self,
        bank: &Bank,
        job: JobId,
        witness: &mut Witness,
        budget: &mut Budget,
    ) -> Option<Page> {
        let graph = || bank.parts.get(job)?.graph.as_ref()?.at_rest();
        Some(match self {
            Cursor::Job => Page::Job(bank.jobs.get(job)?.record(bank.clock.now_ms()).into()),
            Cursor::Offers(last) => {
                let offers = bank.jobs.get(job)?.offers();
                let rest = offers.bounds().enumerate().skip(last.map_or(0, |n| n + 1));
                let rest = rest.filter_map(|(n, bound)| Some((n, offers.best(&bound.name)?)));
                Page::Results(fill(rest, last, output_bytes, budget)?)
            }
            Cursor::Results(last) => {
                let first = last.map_or(0, |n| n + 1);
                let rest = (first..).zip(bank.jobs.outputs_since(job, first));
                Page::Results(fill(rest, last, output_bytes, budget)?)
            }
            Cursor::Lemmas(next) => {
                let rest = bank.lemmas.records(job, next.unwrap_or(0));
                Page::Lemmas(fill(rest, next, |it| gathered_bytes(&it.results), budget)?)
            }
            Cursor::SeenKeys(next) => {
                let mut keys = Vec::new();
                while keys.is_empty() {
                    let about = budget.left().min(PAGE_BYTES / RECORD_BYTES);
                    (keys, *next) = bank.goals.keys_from(job, (*next)?, about);
                }
                budget.spend(keys.len(), 0);
                Page::SeenKeys(keys.into_iter().flat_map(|key| key.to_bytes()).collect())
            }
            Cursor::Scopes(last) => {
                let rest = bank.parts.get(job)?.scopes.range(after(*last));
                let rest = rest.map(|(id, it)| {
                    (id, (it.continuation.escrow(), scope(id, it, bank.cancelled.contains(&id))))
                });
                let bytes = |(_, it): &(_, records::Scope)| {
                    task_bytes(&it.continuation)
                        + it.results.iter().map(output_bytes).sum::<usize>()
                };
                let scopes = fill(rest, last, bytes, budget)?;
                witness.holders -= scopes.len() as i64;
                Page::Scopes(admitted(scopes, bank, witness))
            }
            Cursor::Nodes(last) => {
                let rest = graph()?.nodes(*last).map(|(node, share)| {
                    share.inspect(|share| witness.count(share.credit()));
                    (node.id, node)
                });
                let bytes = |it: &records::Node| {
                    it.task.as_ref().map_or(0, task_bytes) + gathered_bytes(&it.results)
                };
                Page::Nodes(fill(rest, last, bytes, budget)?)
            }
            Cursor::Edges(last) => {
                Page::Edges(fill(graph()?.edges(*last), last, |_| RECORD_BYTES, budget)?)
            }
            Cursor::Parts(last) => {
                let rest = graph()?.parts(*last).map(|part| ((part.node, part.scope), part));
                Page::Parts(fill(rest, last, |_| RECORD_BYTES, budget)?)
            }
            Cursor::Held(last) => {
                let tasks = fill(held(bank, job, *last), last, |it| task_bytes(&it.1), budget)?;
                Page::Tasks(admitted(tasks, bank, witness))
            }
            Cursor::Queued(next) => {
                let rest = queued(bank.parts.get(job)?, *next);
                let bytes = |it: &Option<(_, _)>| it.as_ref().map_or(0, |it| task_bytes(&it.1));
                let tasks = fill(rest, next, bytes, budget)?;
                let tasks = Vec::from_iter(tasks.into_iter().flatten());
                witness.holders -= tasks.len() as i64;
                Page::Tasks(admitted(tasks, bank, witness))
            }
            Cursor::Understudies(last) => {
                let rest = bank.escrows.understudies(job, *last);
                let rest = rest.map(|(id, task)| (id, (task.escrow(), task.record(task.scope()))));
                let tasks = fill(rest, last, |it| task_bytes(&it.1), budget)?;
                Page::Tasks(admitted(tasks, bank, witness))
            }
        })
    }
}

/// Takes one page of the `records`, if there is any, and moves `cursor` on. It looks at none that it leaves.
fn fill<C, T>(
    records: impl Iterator<Item = (C, T)>,
    cursor: &mut Option<C>,
    size: impl Fn(&T) -> usize,
    budget: &mut Budget,
) -> Option<Vec<T>> {
    let (mut page, mut filled) = (Vec::new(), 0);
    for (reached, record) in records {
        let bytes = size(&record);
        budget.spend(1, bytes);
        (*cursor, filled) = (Some(reached), filled + bytes);
        page.push(record);
        if filled >= PAGE_BYTES || budget.is_spent() {
            break;
        }
    }
    Some(page).filter(|page| !page.is_empty())
}

/// A record, and the escrow that its task is in.
type Escrowed<T> = (Option<EscrowId>, T);

/// Leaves out the members of open and void escrows, and the scopes that they have opened.
fn admitted<T>(records: Vec<Escrowed<T>>, bank: &Bank, witness: &mut Witness) -> Vec<T> {
    records.into_iter().filter(|it| witness.admits(bank, it.0)).map(|it| it.1).collect()
}

/// The tasks that workers hold, whether they run or not.
fn held(
    bank: &Bank,
    job: JobId,
    last: Option<(WorkerId, TaskId)>,
) -> impl Iterator<Item = ((WorkerId, TaskId), Escrowed<records::Task>)> {
    let workers = holders(bank, job).into_iter();
    workers.filter(move |&it| last.is_none_or(|(last, _)| it >= last)).flat_map(move |worker| {
        let rest = held_by(bank, job, worker).filter(|&(id, _)| Some((worker, id)) > last);
        let record = move |(id, task): (_, &Task)| {
            ((worker, id), (task.escrow(), task.record(task.scope())))
        };
        BTreeMap::from_iter(rest).into_iter().map(record)
    })
}

/// The tasks in all of a job's queues. There is no record for one that is dead, but it takes time to pass.
fn queued(
    part: &JobPart,
    next: Option<(ReadyQueue, Spot)>,
) -> impl Iterator<Item = ((ReadyQueue, Spot), Option<Escrowed<records::Task>>)> {
    let first = next.map_or(ReadyQueue::default(), |(queue, _)| queue);
    part.queues.range(first..).flat_map(move |(&id, tasks)| {
        let from = next.filter(|_| id == first).map(|(_, spot)| spot);
        tasks.records(from).map(move |(spot, task)| ((id, spot), task))
    })
}

fn scope(id: ScopeId, scope: &Stored, is_cancelled: bool) -> records::Scope {
    // The last two only make lifting and cancelling quicker.
    let &Scope {
        ref continuation,
        marks,
        ref results,
        ending,
        is_part,
        shortcut: _,
        lifted_from: _,
    } = scope;
    let ending = ending.map(|ending| match ending {
        Ending::Cancelled => records::Ending::Cancelled,
        Ending::Abandoned => records::Ending::Abandoned,
    });
    let (continuation, results) = (continuation.record(continuation.scope()), results.record());
    records::Scope { id, continuation, is_part, marks, results, ending, is_cancelled }
}

fn task_bytes(task: &records::Task) -> usize {
    let history = task.history.as_ref().map_or(0, |it| {
        RECORD_BYTES
            + REFERENCE_BYTES * (it.flushed.len() + 3 * it.spent_names.len())
            + it.parked.as_ref().map_or(0, String::len)
    });
    RECORD_BYTES + task.payload.len() + REFERENCE_BYTES * task.tables.len() + history
}

fn output_bytes(output: &Output) -> usize {
    RECORD_BYTES + output.payload.len() + REFERENCE_BYTES * output.tables.len()
}

fn gathered_bytes(results: &records::Gathered) -> usize {
    let own: usize = results.own.iter().map(output_bytes).sum();
    RECORD_BYTES + own + REFERENCE_BYTES * results.lots.len()
}
