//! The history as `page/page.js` reads it.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use allback::status::{
    Bottleneck, Explanation, Fence, JobStatus, Line, Verdict, Wait, WorkerStatus,
};
use serde_json::{Value, json};

use crate::history::{Bank, History};

const FENCES_SHOWN: usize = 8;
const COUNTERS_SHOWN: usize = 100;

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
    let machines: BTreeMap<_, _> =
        history.banks.values().flat_map(|bank| &bank.status.machines).collect();
    json!({
        "now_ms": now_ms,
        "waits": waits,
        "sampled_ms": latest.unix_ms,
        "points": history.cluster,
        "unreachable": latest.cluster.unreachable,
        "banks": Value::from_iter(history.banks.values().map(bank)),
        "machines": machines,
        "barred": latest.cluster.barred_lines(),
        "jobs": Value::from_iter(latest.shown().map(|status| job(status, history))),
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

fn job(status: &JobStatus, history: &History) -> Value {
    let (verdict, job) = (status.verdict.as_ref(), &history.jobs[&status.id]);
    let activity = history.activity.get(&status.id).cloned().unwrap_or_default();
    // As text, since a browser's numbers have only 53 bits.
    let counters = status.counters.iter().map(|(name, value)| [name.clone(), value.to_string()]);
    let bounds = status.bounds.iter().map(|(name, best)| [name.clone(), best.to_string()]);
    let name_of = |id| {
        let mut jobs = history.latest.iter().flat_map(|sample| &sample.jobs);
        jobs.find(|job| job.id == id).map(|job| job.name.clone())
    };
    let waits = Vec::from_iter(history.waits().cloned());
    let bottleneck = verdict.is_none().then(|| Bottleneck::of(status, &waits, name_of).sentence);
    json!({
        "id": status.id.to_string(),
        "name": status.name,
        "owner": status.settings.owner,
        "state": verdict.map_or("running", Verdict::word),
        "reason": verdict.and_then(Verdict::reason),
        "tally": status.tally,
        "unfinished": status.unfinished,
        "slot_seconds": status.slot_seconds,
        "slots": status.slots,
        "bottleneck": bottleneck,
        "results": status.results,
        "elapsed_ms": status.elapsed_ms,
        "counters": Vec::from_iter(counters.take(COUNTERS_SHOWN)),
        "counters_in_all": status.counters.len(),
        "bounds": Vec::from_iter(bounds),
        "slot_ms": activity.slot_ms,
        "errors": Value::from_iter(activity.errors.iter().map(line)),
        "output": Value::from_iter(activity.output.iter().map(line)),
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

fn line(Line { unix_ms, task, worker, host, text, .. }: &Line) -> Value {
    json!({ "unix_ms": unix_ms, "tag": format!("{task} {worker} {host}"), "text": text })
}

fn fence(fence: &Fence) -> Value {
    let mut json = json!(fence);
    json["worker"] = fence.worker.to_string().into();
    json
}
