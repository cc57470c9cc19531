//! In format 1, many fields of the bank each kept a piece of every job, and each waiting task had its own shares.

use std::io;

use allback_credit::{Holdings, Issuer, Share};
use allback_protocol::pack::{Pack, Pile};
use allback_protocol::task::Place;
use allback_protocol::{AccountId, JobId, ScopeId};

use super::Tree;
use crate::bank::queue::holdings::TaskHoldings;
use crate::bank::queue::ready_queue::ReadyQueue;
use crate::bank::queue::spill::Group;
use crate::bank::queue::task_queue::TaskQueue;
use crate::bank::tasks::child_batch::ChildBatch;
use crate::bank::tasks::job_part::JobParts;
use crate::bank::tasks::task::Task;

pub(super) fn gather(bank: &mut Tree) -> io::Result<()> {
    let mut parts = JobParts::default();
    for (job, graph) in bank.at("shared")?.take("graphs")?.entries()? {
        let graph = graph.parse()?;
        parts.change(job.parse()?, |part| part.graph = graph);
    }
    for (name, field) in bank.at("queues")?.entries()? {
        match &name.parse::<String>()?[..] {
            "common" | "unsorted" => move_queue(field, &mut parts)?,
            "displaced" => {
                field.items()?.iter_mut().try_for_each(|it| move_queue(it, &mut parts))?
            }
            "by_kind" | "large" => move_queues(field, &mut parts)?,
            "set_aside" => {
                field.entries()?.iter_mut().try_for_each(|(_, it)| move_queues(it, &mut parts))?
            }
            _ => {}
        }
    }
    parts.tidy();
    bank.set("parts", Tree::of(&parts)?)?;
    // One search used to find the members of all cancelled scopes, and may not have finished.
    let cancelled: Vec<AccountId> = bank.at("cancelled.accounts")?.parse()?;
    *bank.at("cancelled.unswept")? = Tree::of(&cancelled)?;
    // The first entry tells every bank of all scopes that are cancelled, since it knows no audience.
    bank.at("cancelled")?.take("untold")?;
    strip_continuations(bank.at("scopes")?)?;
    strip_child_batches(bank)
}

/// Takes the shares of jobs and scopes off the tasks of a blob. Their spill had their sums already.
pub(super) fn strip_runs(part: &mut Tree) -> io::Result<()> {
    let Ok(runs) = part.at("Tasks.runs") else { return Ok(()) };
    for run in runs.items()? {
        run.take("is_mixed")?;
        let (tasks, mut copies) =
            (run.take("tasks")?.parse::<Vec<Task>>()?, TaskHoldings::default());
        run.set("tasks", Tree::of(&Vec::from_iter(tasks.into_iter().map(|it| copies.admit(it))))?)?;
    }
    Ok(())
}

fn move_queues(map: &mut Tree, parts: &mut JobParts) -> io::Result<()> {
    map.entries()?.iter_mut().try_for_each(|(_, queue)| move_queue(queue, parts))
}

/// Moves the tasks of a queue into the parts of their jobs, and leaves its name.
fn move_queue(old: &mut Tree, parts: &mut JobParts) -> io::Result<()> {
    let (queue, refill) = (ReadyQueue::new(parts), old.at("refill")?.parse::<usize>()?);
    for (job, mut spill) in std::mem::take(old.at("spills")?.entries()?) {
        let (job, mut tasks) = (job.parse()?, Tree::of(&TaskQueue::default())?);
        regroup(&mut spill, job)?;
        tasks.set("spill", spill)?;
        tasks.set("refill", Tree::of(&refill)?)?;
        let tasks = tasks.parse()?;
        parts.change_queue(job, queue, |empty, _| *empty = tasks);
    }
    for (_, levels) in old.at("queue.jobs")?.entries()? {
        for (_, pile) in levels.entries()? {
            let mut pile: Pile<Task> = pile.parse()?;
            let tasks = Vec::from_iter(std::iter::from_fn(|| pile.pop_newest()));
            tasks.into_iter().rev().for_each(|task| queue.push(parts, task));
        }
    }
    *old = Tree::of(&queue)?;
    Ok(())
}

/// Divides the sums of a spill into its holdings and the shares of tables.
fn regroup(spill: &mut Tree, job: JobId) -> io::Result<()> {
    let group = |scope: Tree| {
        Tree::of(&scope.parse::<Option<ScopeId>>()?.map_or(Group::Mixed(0), Group::Scope))
    };
    for (_, run) in spill.at("runs")?.entries()? {
        run.take("has_members")?;
        let scope = run.take("scope")?;
        run.set("group", group(scope)?)?;
    }
    let (mut holdings, mut groups) = (TaskHoldings::default(), Vec::new());
    for (scope, mut sums) in std::mem::take(spill.take("sums")?.entries()?) {
        let (mut of_job, mut of_tables) = (Vec::new(), Vec::new());
        for (book, sum) in std::mem::take(sums.take("others")?.entries()?) {
            let (account, _): (AccountId, Issuer) = book.parse()?;
            if account == job { &mut of_job } else { &mut of_tables }.push((book, sum));
        }
        sums.take("members")?;
        sums.set("jobs", Tree::Map(of_job))?;
        holdings.merge(sums.parse()?);
        let mut tables = Tree::Map(Vec::new());
        tables.set("shares", Tree::Map(of_tables))?;
        tables.set("tasks", sums.take("tasks")?)?;
        groups.push((group(scope)?, tables));
    }
    spill.set("holdings", Tree::of(&holdings)?)?;
    spill.set("tables", Tree::Map(groups))?;
    spill.set("siftings", Tree::of(&0)?)?;
    spill.set("has_dead_members", Tree::of(&false)?)?;
    spill.set("dead_scopes", Tree::List(Vec::new()))
}

fn strip_continuations(scopes: &mut Tree) -> io::Result<()> {
    let mut holdings = Holdings::default();
    for (_, scope) in scopes.at("open")?.entries()? {
        if !scope.at("continuation")?.is_nil() {
            let job = scope.at("continuation.job")?;
            let share: Share = job.parse()?;
            *job = Tree::of(&share.account())?;
            holdings.add(share);
        }
        scope.close()?;
    }
    scopes.set("holdings", Tree::of(&holdings)?)?;
    scopes.set("dead", Tree::List(Vec::new()))
}

fn strip_child_batches(bank: &mut Tree) -> io::Result<()> {
    for (_, identity) in bank.at("identities.live")?.entries()? {
        for (_, staged) in identity.at("staged")?.entries()? {
            staged.at("children")?.items()?.iter_mut().try_for_each(strip_children)?;
        }
    }
    for list in bank.at("deferred.items")?.items()? {
        list.items()?
            .iter_mut()
            .flat_map(|item| item.at("Discard"))
            .try_for_each(strip_children)?;
    }
    bank.at("unplaced.child_batches")?.items()?.iter_mut().try_for_each(strip_children)
}

fn strip_children(old: &mut Tree) -> io::Result<()> {
    let places = old.at("places")?.parse::<Pack<Place>>()?.unpack();
    let mut children = ChildBatch::new(&places, old.at("tasks")?.parse::<Pack<Task>>()?.unpack());
    children.alike = old.at("alike")?.parse()?;
    *old = Tree::of(&children)?;
    Ok(())
}
