//! The history as `page/page.js` reads it.

use std::cmp::Reverse;

use allback::status::{Explanation, Fence, JobStatus, Verdict, Wait, WorkerStatus};
use serde_json::{Value, json};

use crate::history::{Bank, History, Job};

const FENCES_SHOWN: usize = 8;

/// Waits for an operator, as the page and every `--json` show them.
pub fn waits_json<'a>(waits: impl IntoIterator<Item = &'a Wait>) -> Value {
    let flat = |wait: &Wait| {
        json!({
            "kind": wait.kind(),
            "bank": wait.bank,
            "account": wait.account.map(|account| account.to_string()),
            "what": wait.what(),
            "remedy": wait.remedy(),
        })
    };
    waits.into_iter().map(flat).collect()
}

/// Until there is a sample it has only the waits, or is null if there are none.
pub(crate) fn of(history: &History, now_ms: u64) -> Value {
    let waits = waits_json(history.waits());
    let Some(latest) = &history.latest else {
        return history.waits().next().map_or(Value::Null, |_| json!({ "waits": waits }));
    };
    let mut fences: Vec<_> = history.banks.values().flat_map(|bank| &bank.status.fences).collect();
    fences.sort_by_key(|fence| Reverse(fence.unix_ms));
    json!({
        "now_ms": now_ms,
        "waits": waits,
        "sampled_ms": latest.unix_ms,
        "points": history.cluster,
        "unreachable": latest.cluster.unreachable,
        "banks": Value::from_iter(history.banks.values().map(bank)),
        "jobs": Value::from_iter(latest.shown().map(|status| job(status, &history.jobs[&status.id]))),
        "jobs_running": latest.running().count(),
        "jobs_in_all": latest.jobs.len(),
        "fences": Value::from_iter(fences.into_iter().take(FENCES_SHOWN).map(fence)),
    })
}

fn bank(Bank { status, logged_per_s, .. }: &Bank) -> Value {
    json!({
        "id": status.id,
        "leader": status.leader,
        "replicas": status.replicas,
        "logged_per_s": logged_per_s,
        "frontier": status.tasks_held + status.tasks_surplus,
        "tables": status.tables_live,
        "table_bytes": status.table_bytes,
        "totals": status.totals,
        "workers": Value::from_iter(status.workers.iter().map(worker)),
    })
}

/// A list, since there may be thousands and names would double their size.
fn worker(WorkerStatus { id, host, pid, slots, tasks, usage, .. }: &WorkerStatus) -> Value {
    let (memory, budget, saved) = (usage.memory_bytes, usage.budget_share(), usage.saved_bytes);
    json!([id.to_string(), host, pid, slots, tasks, memory, budget, saved])
}

fn job(status: &JobStatus, job: &Job) -> Value {
    let verdict = status.verdict.as_ref();
    json!({
        "id": status.id.to_string(),
        "name": status.name,
        "state": verdict.map_or("running", Verdict::word),
        "reason": verdict.and_then(Verdict::reason),
        "tally": status.tally,
        "results": status.results,
        "points": job.points,
        "credit": job.credit.as_ref().map(|(unix_ms, explanation)| credit(*unix_ms, explanation)),
    })
}

fn credit(unix_ms: u64, Explanation { holdings, unreachable, .. }: &Explanation) -> Value {
    let holdings = holdings.iter().map(|holding| {
        let mut json = json!(holding);
        json["words"] = holding.kind.to_string().into();
        json
    });
    json!({ "unix_ms": unix_ms, "holdings": Value::from_iter(holdings), "unreachable": unreachable })
}

fn fence(fence: &Fence) -> Value {
    let mut json = json!(fence);
    json["worker"] = fence.worker.to_string().into();
    json
}
