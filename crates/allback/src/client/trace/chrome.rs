//! Writes a trace in Chrome's trace event format. A worker is a process there, and its runs are laid out in rows.

use std::collections::BTreeMap;

use allback_protocol::slot_time::Cause;
use allback_protocol::text::one_line;
use allback_protocol::trace::{Doing, LeftOut, RunEnd, Span};
use serde_json::{Value, json};

use super::{Trace, Track, clip};

/// The row for what is not shown. The runs' rows follow. Perfetto takes row 0 and the row with a process's own
/// number for the same, so rows begin above all of those.
const NOTES: usize = 100;

impl Trace {
    /// The trace as a file in Chrome's trace format, for a viewer such as Perfetto.
    pub fn to_json(&self) -> String {
        let mut text = format!(r#"{{"otherData":{},"traceEvents":["#, json!({ "job": self.job }));
        let mut separator = "\n";
        for (pid, (worker, track)) in self.tracks.iter().enumerate() {
            let mut write = |mut event: Value| {
                event["pid"] = (pid + 1).into();
                text += std::mem::replace(&mut separator, ",\n");
                text += &event.to_string();
            };
            write(name("process_name", NOTES, format!("{worker} on {}", one_line(&track.host))));
            write_notes(track, self.us, &mut write);
            let spans = self.spans.iter().filter(|(of, _)| of == worker).map(|(_, span)| span);
            write_runs(spans.collect(), track.zero_us, self.us, &mut write);
        }
        text + "\n]}\n"
    }
}

fn write_notes(track: &Track, us: u64, write: &mut impl FnMut(Value)) {
    write(name("thread_name", NOTES, "not shown".into()));
    let (gap, mut covered) = (json!({ "name": "not recorded", "cat": "gap" }), 0);
    for &(since_us, until_us, LeftOut { runs, tasks, us: took }) in &track.stretches {
        let Some(times) = clip((since_us, until_us), track.zero_us, us) else { continue };
        if times.0 > covered {
            write(placed(gap.clone(), NOTES, (covered, times.0)));
        }
        if runs > 0 {
            let at_once = took as f64 / until_us.saturating_sub(since_us).max(1) as f64;
            let args = json!({ "runs": runs, "tasks": tasks, "runs_at_once": at_once as f32 });
            let event = json!({ "name": "shorter runs", "cat": "left out", "args": args });
            write(placed(event, NOTES, times));
        }
        covered = times.1;
    }
    if covered < us {
        write(placed(gap, NOTES, (covered, us)));
    }
}

/// Each run takes the first row that is free, and its waits lie inside it.
fn write_runs(mut spans: Vec<&Span>, zero_us: i64, us: u64, write: &mut impl FnMut(Value)) {
    spans.sort_by_key(|span| (span.since_us, span.until_us));
    let (waits, runs): (Vec<_>, Vec<_>) =
        spans.into_iter().partition(|span| matches!(span.doing, Doing::Wait(_)));
    let mut waits = BTreeMap::from_iter(waits.into_iter().map(|it| ((it.run, it.until_us), it)));
    let mut rows_free_at = Vec::new();
    for run in runs {
        let Some(times) = clip((run.since_us, run.until_us), zero_us, us) else { continue };
        let row = rows_free_at.iter().position(|&at| at <= times.0).unwrap_or_else(|| {
            rows_free_at.push(0);
            write(name("thread_name", NOTES + rows_free_at.len(), "runs".into()));
            rows_free_at.len() - 1
        });
        rows_free_at[row] = times.1;
        write(placed(describe(run), NOTES + 1 + row, times));
        let own = (run.run, run.since_us)..=(run.run, run.until_us.max(run.since_us));
        for (_, wait) in waits.extract_if(own, |_, _| true) {
            let times = clip((wait.since_us.max(run.since_us), wait.until_us), zero_us, us);
            times
                .into_iter()
                .for_each(|times| write(placed(describe(wait), NOTES + 1 + row, times)));
        }
    }
}

fn describe(span: &Span) -> Value {
    let (name, table) = match span.doing {
        Doing::Run { ref task, depth, end } => {
            let (word, tasks) = match end {
                RunEnd::Finished(tasks) => ("finished", tasks),
                RunEnd::Failed => ("failed", 0),
                RunEnd::Stopped => ("stopped", 0),
                RunEnd::NotYet => ("not seen", 0),
            };
            let ms = span.us() as f64 / 1000.0;
            let args = json!({ "depth": depth, "end": word, "tasks": tasks, "ms": ms });
            return json!({ "name": one_line(task), "cat": "run", "args": args });
        }
        Doing::Wait(Cause::Table(table)) => ("waiting for a table", Some(table)),
        Doing::Wait(Cause::Save(table)) => ("saving", table),
        Doing::Wait(Cause::Bank) => ("waiting for a bank", None),
    };
    let args = table.map_or(json!({}), |table| json!({ "table": table.to_string() }));
    json!({ "name": name, "cat": "wait", "args": args })
}

fn placed(mut event: Value, row: usize, (since, until): (u64, u64)) -> Value {
    (event["ph"], event["tid"]) = ("X".into(), row.into());
    (event["ts"], event["dur"]) = (since.into(), until.saturating_sub(since).into());
    event
}

fn name(of: &str, row: usize, name: String) -> Value {
    json!({ "ph": "M", "name": of, "tid": row, "args": { "name": name } })
}
