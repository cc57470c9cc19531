//! In format 2, a job's part had only its queues and its graph.

use std::collections::BTreeMap;
use std::io;

use allback_credit::Holdings;
use allback_protocol::JobId;
use allback_protocol::goal::GoalKey;

use super::Tree;
use crate::bank::accounts::scopes::{Scopes, Stored};
use crate::bank::accounts::task_report::TaskReport;
use crate::bank::tasks::child_batch::ChildBatch;
use crate::bank::tasks::job_part::JobParts;
use crate::bank::tasks::task::Task;

pub(super) fn gather(bank: &mut Tree) -> io::Result<()> {
    let mut parts: JobParts = bank.take("parts")?.parse()?;
    list_graphs(bank.at("shared")?, &mut parts)?;
    move_scopes(bank, &mut parts)?;
    move_goals(bank.at("goals")?, &mut parts)?;
    move_unplaced(bank.take("unplaced")?, &mut parts)?;
    for (run, old) in bank.take("early_results")?.at("by_run")?.entries()? {
        let has_ended = old.remove("has_ended")?.map_or(Ok(false), |it| it.parse())?;
        let run = run.parse()?;
        for report in old.at("reports")?.parse::<Vec<TaskReport>>()? {
            parts.change(report.share.account(), |it| it.early_results.add(run, report, has_ended));
        }
    }
    parts.tidy();
    bank.take("is_credit_urgent")?;
    let own = Tree::of(&bank.at("id")?.parse::<allback_protocol::BankId>()?)?;
    bank.at("directory")?.set("own", own)?;
    bank.set("parts", Tree::of(&parts)?)
}

fn list_graphs(shared: &mut Tree, parts: &mut JobParts) -> io::Result<()> {
    shared.remove("early")?;
    shared.remove("untaken")?;
    for job in Vec::from_iter(parts.iter().map(|(job, _)| job)) {
        let graph = parts.change(job, |part| part.graph.take());
        parts.change(job, |part| part.graph = graph);
    }
    Ok(())
}

fn move_scopes(bank: &mut Tree, parts: &mut JobParts) -> io::Result<()> {
    let (mut old, mut scopes) = (bank.take("scopes")?, Scopes::default());
    let (mut holdings, mut unwanted) = (old.at("holdings")?.parse::<Holdings>()?, Vec::new());
    for (id, mut scope) in std::mem::take(old.at("open")?.entries()?) {
        if scope.at("continuation")?.is_nil() {
            scopes.insert_dropped(id.parse()?);
            unwanted.push(Tree::Map(vec![(
                Tree::of(&"GiveBack")?,
                scope.at("results")?.take("tables")?,
            )]));
        } else {
            let scope: Stored = scope.parse()?;
            let share = holdings.take(scope.continuation.job);
            let spare = scopes.store(parts, id.parse()?, scope, share);
            assert!(spare.is_none(), "the scopes of a job are all dead, or none is");
        }
    }
    bank.at("deferred.items")?
        .items()?
        .extend((!unwanted.is_empty()).then_some(Tree::List(unwanted)));
    bank.set("scopes", Tree::of(&scopes)?)
}

fn move_goals(old: &mut Tree, parts: &mut JobParts) -> io::Result<()> {
    for (job, owners) in old.take("owners")?.parse::<BTreeMap<JobId, _>>()? {
        parts.change(job, |part| part.goals.owners = owners);
    }
    for (_, levels) in old.take("waiting")?.at("by_job")?.entries()? {
        for (_, goals) in levels.at("goals")?.entries()? {
            for (key, task) in goals.parse::<Vec<(GoalKey, Task)>>()? {
                parts.change(task.job(), |part| part.goals.push(key, task));
            }
        }
    }
    Ok(())
}

/// The scopes that are short of members belong with the children that come next.
fn move_unplaced(mut old: Tree, parts: &mut JobParts) -> io::Result<()> {
    let children: Vec<ChildBatch> = old.take("child_batches")?.parse()?;
    old.set("child_batches", Tree::List(Vec::new()))?;
    old.set("bytes", Tree::of(&0)?)?;
    if let Some((job, _)) = children.iter().find_map(ChildBatch::memory_size) {
        let unplaced = old.parse()?;
        parts.change(job, |part| part.unplaced = unplaced);
    }
    parts.add_unplaced(children);
    Ok(())
}
