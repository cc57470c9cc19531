//! A job's report: what was run, where, and what came of it. `docs/evidence.md` says how to check one.

use std::fmt;

use allback_protocol::commit::Refusal;
use allback_protocol::evidence::Evidence;
pub use allback_protocol::evidence::HostTally;
use allback_protocol::kind::Kind;
use allback_protocol::message::{Answer, Query};
use allback_protocol::status::Verdict;
use allback_protocol::text::{indented, one_line, printable};
use allback_protocol::{origins, pool};
use ring::digest::{Context, SHA256};
use serde::Serialize;
use serde_json::json;

use super::Job;
use crate::{DynamicTask, Error, Fraction, Rechecked, Task, payload, shape};

/// What a job has run, where, and what has come of it. Digests are in hex.
#[derive(Clone, Debug, PartialEq, Serialize)]
#[non_exhaustive]
pub struct JobReport {
    /// The name that it was submitted under.
    pub name: String,
    /// `done`, `failed`, `cancelled` or `suspended`, once it has ended.
    pub verdict: Option<&'static str>,
    /// Why it has failed.
    pub reason: Option<String>,
    /// The digest of the program that it was submitted with, unless its code is installed on the workers.
    pub program: Option<String>,
    /// The digest of the files that have travelled only because they lay beside that program's code, if any have.
    pub other_files: Option<String>,
    /// Whether it has, or may have, been given another program since.
    pub is_program_replaced: bool,
    /// The name of its first task's type.
    pub first_task: String,
    /// The [digest](JobReport::digest_of) of that task's arguments.
    pub arguments_sha256: String,
    /// A digest that also covers the bytes of that task's tables, if it has any.
    pub input_digest: Option<String>,
    /// How many results it has.
    pub results: u64,
    /// The digest of their sorted lines of JSON, once it has ended for good. It leaves out the bytes of their tables.
    pub results_sha256: Option<String>,
    /// How many runs have counted: one for each task that has finished.
    pub runs: u64,
    /// Where those were, in the order of the hosts' names.
    pub hosts: Vec<HostTally>,
    /// Those that were on hosts beyond the first 50,000 or so, or that an earlier release has counted.
    pub unlisted_runs: u64,
    /// How often a worker was fenced while it held tasks of the job.
    pub fences: u64,
    /// How often it has gone back to a backup. The other figures then went back too.
    pub rewinds: u64,
    /// The part of its tasks that a second host had to confirm.
    pub recheck: Fraction,
    /// What has come of that, unless it was none.
    pub rechecked: Option<Rechecked>,
    /// The hosts that were outvoted, even if it has gone back to a backup since.
    pub barred: Vec<String>,
}

impl Job {
    /// Its report. If it has ended, this reads all of its results, and has them in memory together.
    pub fn report(&self) -> Result<JobReport, Error> {
        let Answer::Evidence(evidence) = self.client.ask(Query::Evidence(self.id))? else {
            return Err(Refusal::NoSuchJob.into());
        };
        let Evidence { status, type_name, kind, payload, likeness, has_first_program, by_host } =
            *evidence;
        let is_final =
            status.verdict.as_ref().is_some_and(|it| !matches!(it, Verdict::Suspended { .. }));
        let shipped = DynamicTask::peek(&payload).filter(|_| kind.is_shipped(&type_name));
        let shipped = shipped.map(|(name, _)| DynamicTask::split_other_files(name));
        let other_files = shipped.and_then(|(_, digest)| digest).map(String::from);
        let shipped = shipped.map(|(name, _)| split_shipped(name));
        Ok(JobReport {
            name: status.name,
            verdict: status.verdict.as_ref().map(Verdict::word),
            reason: status.verdict.as_ref().and_then(Verdict::reason).map(String::from),
            program: shipped.map(|(_, digest)| digest.into()),
            other_files,
            is_program_replaced: shipped.is_some() && !has_first_program,
            first_task: shipped.map_or(&*type_name, |(name, _)| name).into(),
            arguments_sha256: sha256([arguments(&type_name, kind, &payload)]),
            input_digest: likeness.map(|it| hex(&it.0)),
            results: status.results,
            results_sha256: is_final.then(|| self.digest_results()).transpose()?,
            runs: status.tally.finished,
            hosts: by_host.listed().into(),
            unlisted_runs: status.tally.finished.saturating_sub(by_host.runs()),
            fences: by_host.fences(),
            rewinds: status.rewinds,
            recheck: status.settings.recheck,
            rechecked: status.rechecked,
            barred: status.settings.barred.into_iter().collect(),
        })
    }

    /// The lines are those of `allback wait --json`. Sorted, they are the same however the tasks were scheduled.
    fn digest_results(&self) -> Result<String, Error> {
        let line = |result| printable(json!({ "result": result }));
        let mut lines =
            self.results_json().map(|it| it.map(line)).collect::<Result<Vec<_>, _>>()?;
        lines.sort_unstable();
        Ok(sha256(lines.iter().flat_map(|line| [line.as_bytes(), b"\n"])))
    }
}

impl JobReport {
    /// The [`arguments_sha256`](JobReport::arguments_sha256) of a job that begins with `task`. For a task in JSON or of
    /// a shipped program it is that of the arguments' text, and otherwise that of the encoded task.
    pub fn digest_of(task: &impl Task) -> Result<String, Error> {
        let ((payload, tables), (name, kind)) =
            (payload::encode_first_task(task)?, shape::type_of(task)?);
        let payload = origins::value(&payload, tables.iter().map(|it| it.table()));
        Ok(sha256([arguments(&name, kind, payload)]))
    }
}

impl fmt::Display for JobReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut row = |name: &str, value: &dyn fmt::Display| writeln!(f, "{name:14}{value}");
        row("job", &one_line(&self.name))?;
        row("verdict", &self.verdict.unwrap_or("none yet"))?;
        self.reason.iter().try_for_each(|it| row("reason", &indented(it)))?;
        let replaced =
            if self.is_program_replaced { ", but it may have been replaced since" } else { "" };
        let program = self.program.as_deref().unwrap_or("installed on the workers");
        row("program", &format_args!("{}{replaced}", one_line(program)))?;
        self.other_files.iter().try_for_each(|it| row("other files", it))?;
        row("first task", &one_line(&self.first_task))?;
        row("arguments", &format_args!("sha256 {}", self.arguments_sha256))?;
        self.input_digest.iter().try_for_each(|it| row("input", it))?;
        let digest = self.results_sha256.as_ref().map(|it| format!(", sha256 {it}"));
        row("results", &format_args!("{}{}", self.results, digest.unwrap_or_default()))?;
        row("counted runs", &self.runs)?;
        row("fences", &self.fences)?;
        row("rewinds", &self.rewinds)?;
        let runs = self.rechecked.as_ref().map(|Rechecked { confirmed, unchecked, .. }| {
            format!(
                "{} of its tasks: {confirmed} runs confirmed, {unchecked} unchecked",
                self.recheck
            )
        });
        row("rechecked", &runs.as_deref().unwrap_or("nothing"))?;
        self.barred.iter().try_for_each(|host| row("barred", &one_line(host)))?;
        write!(f, "\n{:>12}  {:>6}  HOST", "RUNS", "FENCES")?;
        for HostTally { host, runs, fences } in &self.hosts {
            write!(f, "\n{runs:12}  {fences:6}  {}", one_line(host))?;
        }
        match self.unlisted_runs {
            0 => Ok(()),
            runs => write!(f, "\n{runs:12}  {:6}  (not listed)", ""),
        }
    }
}

/// The part of a first task that its submitter has written, if that is text, and else all of it.
fn arguments<'a>(type_name: &str, kind: Kind, payload: &'a [u8]) -> &'a [u8] {
    let (name, pool) = pool::split(type_name);
    let is_text = kind.is_shipped(type_name) || kind == Kind::of_json(name).in_pool(pool);
    DynamicTask::peek(payload).filter(|_| is_text).map_or(payload, |(_, arguments)| arguments)
}

/// A shipped first task is called `NAME@DIGEST`, or `NAME@=SHAPE DIGEST`.
fn split_shipped(name: &str) -> (&str, &str) {
    let (rest, digest) = name.rsplit_once(['@', ' ']).unwrap_or((name, ""));
    (rest.rsplit_once("@=").map_or(rest, |(name, _)| name), digest)
}

fn sha256<'a>(parts: impl IntoIterator<Item = &'a [u8]>) -> String {
    let mut hasher = Context::new(&SHA256);
    parts.into_iter().for_each(|part| hasher.update(part));
    hex(hasher.finish().as_ref())
}

fn hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}
