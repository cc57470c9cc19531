//! The latest sample, for Prometheus. Series are per bank, per type of task and per job. Only a barred worker has its own.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use allback::pool;
use allback::status::{BankStatus, JobStatus, Verdict, WorkerStatus};
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, text};
use prometheus_client::metrics::MetricType::{self, Counter, Gauge};
use prometheus_client::registry::Registry;

use crate::Sample;

/// Each series costs Prometheus memory, and a whole zone may be sick.
const BARS_SHOWN: usize = 200;
/// A job keeps the series of its cost for this long after its verdict, or no scrape would see its last value.
const COST_SHOWN_MS: u64 = 10 * 60 * 1000;

pub(crate) fn text(latest: Option<Arc<Sample>>) -> String {
    let (mut registry, mut text) = (Registry::default(), String::new());
    registry.sub_registry_with_prefix("allback").register_collector(Box::new(Metrics(latest)));
    text::encode(&mut text, &registry).expect("writing to a string cannot fail");
    text
}

/// A metric's type, name and help, and how to read it from a `T`.
type Figure<T> = (MetricType, &'static str, &'static str, fn(&T) -> u64);

#[rustfmt::skip]
const OF_BANK: &[Figure<BankStatus>] = &[
    (Gauge, "replicas", "Replicas with a seat, and spares", |b| b.replicas.len() as u64),
    (Gauge, "replicas_voting", "Replicas that vote and that the leader hears from",
        |b| b.replicas.iter().filter(|replica| replica.voter && replica.healthy).count() as u64),
    (Gauge, "workers", "Live workers", |b| b.workers.len() as u64),
    (Gauge, "workers_barred", "Those that are kept from some type of task", |b| sum(b, |w| w.barred.len().min(1) as u64)),
    (Gauge, "slots", "Tasks that its workers may run at once", |b| sum(b, |w| w.slots.into())),
    (Gauge, "tasks_held", "Logged tasks that run or wait on its workers", |b| b.tasks_held),
    (Gauge, "tasks_surplus", "Tasks that wait at the bank", |b| b.tasks_surplus),
    (Gauge, "frontier_bytes", "What its unfinished tasks count against their limit", |b| b.frontier_bytes),
    (Gauge, "frontier_limit_bytes", "Beyond this, the job with the most of them fails", |b| b.frontier_limit_bytes),
    (Gauge, "frontier_disk_bytes", "What its tasks on disk count against their limit", |b| b.frontier_disk_bytes),
    (Gauge, "frontier_disk_limit_bytes", "Beyond this, the job with the most of those fails", |b| b.frontier_disk_limit_bytes),
    (Gauge, "tables", "Live tables whose home it is", |b| b.tables_live),
    (Gauge, "tables_short", "Those that have too few copies on live workers", |b| b.tables_short),
    (Gauge, "tables_lost", "Those that have no copy on a live worker", |b| b.tables_lost),
    (Gauge, "escrows", "Runs whose descendants count only once a table is saved", |b| b.escrows_open),
    (Gauge, "table_bytes", "The size of those tables, each counted once", |b| b.table_bytes),
    (Gauge, "table_memory_bytes", "Table bytes in its workers' memory", |b| sum(b, |w| w.usage.memory_bytes)),
    (Gauge, "table_budget_bytes", "Its workers' memory budgets", |b| sum(b, |w| w.usage.budget_share())),
    (Gauge, "table_saved_bytes", "Saved copies on its workers' disks", |b| sum(b, |w| w.usage.saved_bytes)),
    (Gauge, "longest_stall_milliseconds", "The longest that its leader lately served nobody", |b| b.longest_stall.ms.into()),
    (Gauge, "longest_stall_cpu_milliseconds", "The longest that it computed meanwhile", |b| b.longest_stall.cpu_ms.into()),
    (Counter, "log_entries", "Log entries applied", |b| b.position),
    (Counter, "commits", "Commits applied", |b| b.totals.commits),
    (Counter, "tasks_logged", "Tasks accepted from its workers", |b| b.totals.tasks_logged),
    (Counter, "tables_created", "Tables opened", |b| b.totals.tables_created),
    (Counter, "tables_freed", "Tables freed", |b| b.totals.tables_freed),
    (Counter, "escrows_opened", "Runs that ended before their tables were saved", |b| b.totals.escrows_opened),
    (Counter, "escrows_void", "Those that had to run again", |b| b.totals.escrows_void),
    (Counter, "fences", "Workers fenced", |b| b.totals.fenced),
    (Counter, "shares_returned", "Shares that tasks and handles gave up", |b| b.totals.shares_returned),
    (Counter, "credit_messages", "Batches of credit from other banks", |b| b.totals.credit_messages),
    (Counter, "loans_borrower_gone", "Loans taken back from a borrower that had gone", |b| b.totals.loans_taken_back.gone),
    (Counter, "loans_borrower_silent", "Loans taken back from one that did not answer", |b| b.totals.loans_taken_back.silent),
    (Counter, "loans_borrower_unready", "Loans taken back from one that waited for a bank", |b| b.totals.loans_taken_back.unready),
    (Counter, "loans_expired", "Loans whose return came after its epoch", |b| b.totals.loans_taken_back.expired),
];

const OF_JOB: &[Figure<JobStatus>] = &[
    (Counter, "job_tasks_finished", "Tasks finished, each once", |j| j.tally.finished),
    (Counter, "job_tasks_requeued", "Tasks reclaimed or retried", |j| j.tally.requeued),
    (Counter, "job_results", "Results that can be read", |j| j.results),
    (Gauge, "job_tasks_unfinished", "Tasks that run or wait", |j| j.unfinished),
    (Gauge, "job_depth", "The depth of the deepest finished task", |j| j.tally.max_depth.into()),
];

#[derive(Debug)]
struct Metrics(Option<Arc<Sample>>);

impl Collector for Metrics {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let (unix_ms, encoder) = (self.0.as_ref().map_or(0, |it| it.unix_ms), &mut encoder);
        let help = "When the cluster last answered, or 0";
        let mut time = encoder.encode_descriptor("sample_time_seconds", help, None, Gauge)?;
        time.encode_gauge(&(unix_ms as f64 / 1000.0))?;
        let Some(sample @ Sample { cluster, jobs, .. }) = self.0.as_deref() else { return Ok(()) };

        let up = cluster.banks.iter().map(|bank| (bank.id.to_string(), 1));
        let down = cluster.unreachable.iter().map(|bank| (bank.to_string(), 0));
        family(encoder, (Gauge, "bank_up", "Whether it answered"), "bank", up.chain(down))?;
        for &(kind, name, help, of) in OF_BANK {
            let values = cluster.banks.iter().map(|bank| (bank.id.to_string(), of(bank)));
            family(encoder, (kind, name, help), "bank", values)?;
        }

        let mut waiting = BTreeMap::<String, u64>::new();
        for (name, count) in cluster.banks.iter().flat_map(|bank| &bank.tasks_waiting) {
            *waiting.entry(name.clone()).or_default() += count;
        }
        let help = "Tasks that wait for a slot";
        let mut gauge = encoder.encode_descriptor("tasks_waiting", help, None, Gauge)?;
        for (listed, count) in &waiting {
            let (name, pool) = pool::split(listed);
            let mut labels = vec![("type", name.to_owned())];
            labels.extend((pool != pool::DEFAULT).then(|| ("pool", pool.to_owned())));
            gauge.encode_family(&labels)?.encode_gauge(&(*count as f64))?;
        }

        let help = "A worker that is kept from a type of task";
        let mut barred = encoder.encode_descriptor("worker_barred", help, None, Gauge)?;
        for (worker, bar) in cluster.barred().take(BARS_SHOWN) {
            let labels = [
                ("worker", worker.id.to_string()),
                ("host", worker.host.clone()),
                ("type", bar.task_type.clone()),
                ("job_id", bar.job.map_or(String::new(), |job| job.to_string())),
                ("flaw", bar.flaw.word().into()),
            ];
            barred.encode_family(&labels)?.encode_gauge(&1.0)?;
        }

        let count = |name| jobs.iter().filter(|job| state(job) == name).count() as u64;
        let states =
            ["running", "done", "cancelled", "failed", "suspended"].map(|s| (s.into(), count(s)));
        family(encoder, (Gauge, "jobs", "Jobs that are not deleted"), "state", states)?;
        for &(kind, name, help, of) in OF_JOB {
            let running = sample.running();
            // Prometheus keeps the label `job` for itself.
            family(encoder, (kind, name, help), "name", running.map(|j| (j.name.clone(), of(j))))?;
        }

        let help = "The time of its runs times their slots, whether or not they counted";
        let mut costs = encoder.encode_descriptor("job_slot_seconds", help, None, Counter)?;
        let has_just_ended =
            |job: &JobStatus| unix_ms < job.submitted_unix_ms + job.elapsed_ms + COST_SHOWN_MS;
        for job in jobs.iter().filter(|job| job.verdict.is_none() || has_just_ended(job)) {
            let labels = [("name", job.name.clone()), ("owner", job.settings.owner.clone())];
            let mut series = costs.encode_family(&labels)?;
            series.encode_counter::<[(&str, &str); 0], _, u64>(&job.slot_seconds, None)?;
        }
        slot_time(encoder, sample)
    }
}

/// A part that has always been zero has no series. A table is no label, since each would make a new one.
fn slot_time(encoder: &mut DescriptorEncoder, sample: &Sample) -> fmt::Result {
    let jobs = || sample.running().filter_map(|job| Some((&job.name, job.slots.as_deref()?)));
    let help = "How many slots do each thing, as a job sees it";
    let mut gauge = encoder.encode_descriptor("job_slots", help, None, Gauge)?;
    for (name, time) in jobs() {
        for ((part, now), (_, seconds)) in time.now.parts().into_iter().zip(time.seconds.parts()) {
            if now + seconds > 0.0 {
                let labels = [("name", name.clone()), ("use", part.into())];
                gauge.encode_family(&labels)?.encode_gauge(&now)?;
            }
        }
    }
    let help = "How many of a job's slots wait for the table that it waits for most";
    let mut gauge = encoder.encode_descriptor("job_table_slots", help, None, Gauge)?;
    for (name, time) in jobs().filter(|(_, time)| time.table.is_some()) {
        gauge.encode_family(&[("name", name.clone())])?.encode_gauge(&time.table_slots)?;
    }
    let ready = jobs().map(|(name, time)| (name.clone(), time.ready_tasks));
    family(encoder, (Gauge, "job_tasks_ready", "Tasks that lack only a slot"), "name", ready)
}

fn family(
    encoder: &mut DescriptorEncoder,
    (kind, name, help): (MetricType, &str, &str),
    label: &str,
    values: impl IntoIterator<Item = (String, u64)>,
) -> fmt::Result {
    let mut family = encoder.encode_descriptor(name, help, None, kind)?;
    values.into_iter().try_for_each(|(which, value)| {
        let labels = [(label, which)];
        let mut series = family.encode_family(&labels)?;
        match kind {
            Counter => series.encode_counter::<[(&str, &str); 0], _, u64>(&value, None),
            _ => series.encode_gauge(&(value as f64)),
        }
    })
}

fn sum(bank: &BankStatus, of: fn(&WorkerStatus) -> u64) -> u64 {
    bank.workers.iter().map(of).fold(0, u64::saturating_add)
}

fn state(job: &JobStatus) -> &'static str {
    job.verdict.as_ref().map_or("running", Verdict::word)
}
