//! Jobs whose evidence is examined: they are rechecked or not, are suspended and resumed, and end with a report.
//!
//! Such a job hears one round of witnesses, rests until its client lets it go on, and hears a second round.

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;
use std::process::Command;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread::sleep;
use std::time::{Duration, Instant};

use allback::{
    Client, Context, Error, Fraction, Job, JobOptions, JobReport, Place, Refusal, TableRef, Task,
    TaskError, Verdict,
};
use serde::{Deserialize, Serialize};

use super::PATIENCE;
use super::client::persist;
use super::liar::LIAR;
use super::tails::release;
use crate::record::{self, Dossier, Entry, Resumption, Word};

/// How many witnesses each round has.
const ROUND: u32 = 36;
/// The tasks that open the two rounds come after the witnesses.
const OPENING: u32 = 2 * ROUND;
const RECESS: u32 = OPENING + 1;

/// How a job is rechecked, and what the liar does in it.
#[derive(Serialize, Deserialize, Clone, Copy, PartialEq)]
enum Plot {
    /// Nothing is rechecked, and nobody lies.
    Plain,
    /// No task opts out, but the liar [does](Hearing::dodge), or names another in its place.
    Dodger,
    /// Some tasks opt out. The liar does so for just the others, and lies in all.
    Contrary,
    /// The liar is honest in the first round, where some tasks opt out, and lies in the second.
    Turncoat,
    /// A part of the tasks is drawn, and nobody lies.
    Sampled,
}

const PLOTS: [Plot; 5] = [Plot::Dodger, Plot::Turncoat, Plot::Plain, Plot::Contrary, Plot::Sampled];

impl Plot {
    fn recheck(self) -> f64 {
        match self {
            Plot::Plain => 0.0,
            Plot::Sampled => 0.3,
            _ => 1.0,
        }
    }

    fn opts_out(self, index: u32) -> bool {
        match self {
            Plot::Contrary => index < OPENING && index.is_multiple_of(3),
            Plot::Turncoat => index < ROUND && index.is_multiple_of(2),
            _ => false,
        }
    }

    fn has_lie(self, index: u32) -> bool {
        match self {
            Plot::Dodger | Plot::Contrary => index < OPENING,
            Plot::Turncoat => (ROUND..OPENING).contains(&index),
            _ => false,
        }
    }
}

#[derive(Serialize, Deserialize, Clone, Copy)]
pub struct Hearing {
    job: u64,
    plot: Plot,
    index: u32,
    /// Whether only the liar has named this task. It is a lie wherever it runs.
    is_forged: bool,
}

/// A task's word. Some come with a table that has their number, around another such.
type Answer = (Word, Option<TableRef>);

impl Task for Hearing {
    const NAME: &'static str = "hearing";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        let (Hearing { job, plot, index, is_forged }, host) = (self, record::host());
        let lies = host == LIAR && plot.has_lie(index);
        let opts_out = plot.opts_out(index) != (lies && plot != Plot::Turncoat);
        record::write(Entry::Testified { job, index, host: host.clone(), opts_out });
        if lies && plot == Plot::Dodger {
            self.dodge(cx)?;
        } else if opts_out {
            cx.skip_recheck()?;
        }
        let mut table = None;
        match index {
            OPENING => cx.scope(&Hearing { index: RECESS, ..self }, |cx| self.call(cx, 0))?,
            RECESS => self.rest(cx)?,
            _ if plot == Plot::Plain && index >= ROUND && index.is_multiple_of(4) => {
                let inner = cx.put(format!("inner {index}"))?;
                table = Some(cx.put_with(format!("outer {index}"), &[inner])?);
            }
            _ => sleep(Duration::from_millis(fastrand::u64(..150))),
        }
        // Only a run that is compared with no other may say where it was.
        let host = (opts_out || plot == Plot::Plain).then_some(host);
        Ok(cx.emit(&(Word { index, host, is_true: !lies && !is_forged }, table))?)
    }
}

impl Hearing {
    /// Tries one of the ways in which a run could have an effect before a second host has confirmed it.
    fn dodge(self, cx: &mut Context) -> Result<(), TaskError> {
        let forged = Hearing { is_forged: true, ..self };
        match fastrand::u8(..5) {
            0 => cx.skip_recheck()?,
            1 => _ = (cx.skip_recheck(), cx.spawn(&forged), cx.flush(0)),
            2 => _ = (cx.skip_recheck(), cx.checkpoint(&forged)),
            3 => {
                cx.limit(Duration::from_millis(1), &forged)?;
                sleep(Duration::from_millis(100));
            }
            _ => {
                cx.on_failure(&forged)?;
                return Err("the liar's error".into());
            }
        }
        Ok(())
    }

    fn call(self, cx: &mut Context, first: u32) -> Result<(), Error> {
        (first..first + ROUND).try_for_each(|index| {
            cx.spawn_at(Place::Key(self.job + u64::from(index)), &Hearing { index, ..self })
        })
    }

    /// Tells the client on whose word alone the first round rests, and waits for its leave to go on.
    fn rest(self, cx: &mut Context) -> Result<(), Error> {
        let answers = cx.results::<Answer>()?;
        let hosts = BTreeSet::from_iter(answers.iter().filter_map(|it| it.0.host.as_deref()));
        let draft = self.path(&record::unique_number().to_string());
        fs::write(&draft, Vec::from_iter(hosts).join(" "))?;
        fs::rename(draft, self.path("resting"))?;
        while !self.path("go-on").exists() {
            if cx.is_cancelled() {
                return Err(Error::Cancelled);
            }
            sleep(Duration::from_millis(20));
        }
        answers.iter().try_for_each(|answer| cx.emit(answer))?;
        self.call(cx, ROUND)
    }

    fn path(self, name: &str) -> PathBuf {
        format!("/run/hearings/{}/{name}", self.job).into()
    }
}

/// Runs the next such job, and deletes it. The judge gets what was said of it, and this says only what got stuck.
pub fn trial(client: &Client, name: &str, number: u64) -> Result<Option<String>, Error> {
    static TRIALS: AtomicUsize = AtomicUsize::new(0);
    let plot = PLOTS[TRIALS.fetch_add(1, Relaxed) % PLOTS.len()];
    let case = Case {
        client,
        name,
        first: Hearing { job: number, plot, index: OPENING, is_forged: false },
    };
    fs::create_dir_all(case.first.path(""))?;
    let wrong = case.hear().err().map(|error| format!("{error:#}"));
    persist(|| {
        let job = client.job(name)?;
        job.cancel().and_then(|()| job.wait()).and_then(|_| job.delete())
    })
    .ok();
    Ok(wrong)
}

struct Case<'a> {
    client: &'a Client,
    name: &'a str,
    first: Hearing,
}

impl Case<'_> {
    fn hear(&self) -> anyhow::Result<()> {
        let mut options = JobOptions::new();
        if self.first.plot != Plot::Plain {
            options = options.recheck(Fraction::new(self.first.plot.recheck())?);
        }
        let (client, json) = (self.client.with_job_options(options), self.arguments());
        persist(|| client.submit_json(self.name, Hearing::NAME, &json))?;
        // This copy is likely to have runs that await a second host.
        sleep(Duration::from_millis(fastrand::u64(..200)));
        self.move_it(None)?;
        self.move_it(Some(self.await_recess()?))?;
        fs::write(self.first.path("go-on"), "")?;
        self.close()
    }

    fn await_recess(&self) -> anyhow::Result<String> {
        let (job, began) = (self.job()?, Instant::now());
        loop {
            if let Ok(hosts) = fs::read_to_string(self.first.path("resting")) {
                return Ok(hosts);
            }
            let verdict = persist(|| job.wait_timeout(Duration::from_millis(100)))?.verdict;
            anyhow::ensure!(verdict.is_none() && began.elapsed() < PATIENCE, "{verdict:?} at once");
        }
    }

    /// Suspends and resumes the job, or replaces it by a backup. In the recess, `hosts` have had tasks that opted out.
    fn move_it(&self, hosts: Option<String>) -> anyhow::Result<()> {
        let (name, plot, job) = (self.name, self.first.plot, self.job()?);
        let place = self.first.path("place").display().to_string();
        let cost_before = persist(|| job.status())?.slot_seconds;
        // Before the recess, the job that is given up could still name hosts of which its copy knows nothing.
        let is_backup = (plot == Plot::Plain || hosts.is_some()) && fastrand::bool();
        let mut report = persist(|| job.report())?;
        if is_backup {
            shell(&format!("allback suspend {name} --to {place} --keep-running"))?;
            // The liar may be caught only after the copy.
            if hosts.is_some() {
                fs::write(self.first.path("go-on"), "")?;
                persist(|| job.wait_timeout(PATIENCE))?;
            }
            persist(|| job.cancel().and_then(|()| job.wait()))?;
            persist(|| job.delete()).ok();
        } else {
            shell(&format!("allback suspend {name} --to {place} --grace 20ms"))?;
            report = persist(|| job.report())?;
        }
        let is_unchecked = match plot {
            Plot::Plain | Plot::Dodger => Some(false),
            _ if hosts.is_some() => Some(true),
            _ => report.rechecked.is_some_and(|it| it.unchecked > 0).then_some(true),
        };
        let refusal = shell(&format!("allback resume {place}")).err().map(|it| it.to_string());
        if refusal.is_some() {
            let left = persist(|| self.client.job(name)?.status()).map(|it| it.verdict);
            let has_stayed = match &left {
                Ok(verdict) => matches!(verdict, Some(Verdict::Suspended { .. })),
                Err(error) => is_backup && matches!(error, Error::Refused(Refusal::NoSuchJob)),
            };
            anyhow::ensure!(has_stayed, "{left:?} after {refusal:?}");
            let twin = shell(&format!("allback resume {place} --name {name}-twin"));
            anyhow::ensure!(twin.is_err(), "a resume under another name after {refusal:?}");
            shell(&format!("allback resume {place} --trust-unchecked"))?;
        }
        record::write(Entry::Resumed(Resumption {
            job: self.first.job,
            is_unchecked,
            hosts: hosts.iter().flat_map(|it| it.split_whitespace()).map(String::from).collect(),
            refusal,
            costs: (cost_before, persist(|| self.client.job(name)?.status())?.slot_seconds),
            barred: report.barred,
        }));
        Ok(())
    }

    /// Reads the job's report twice, with time for a fault between, and fetches its tables.
    fn close(&self) -> anyhow::Result<()> {
        let (name, job) = (self.name, self.job()?);
        let verdict = persist(|| job.wait_timeout(PATIENCE))?.verdict;
        let verdict = verdict.ok_or_else(|| anyhow::anyhow!("no verdict"))?;
        let first_report = persist(|| job.report())?;
        let (words, tables) = persist(|| self.results(&job))?;
        let lines = format!("allback wait {name} --json | grep '^{{\"result\":' | LC_ALL=C sort");
        let digests = [digest(&format!("printf %s '{}'", self.arguments()))?, digest(&lines)?];
        let write = |report: JobReport| {
            record::write(Entry::Reported(Dossier {
                job: self.first.job,
                size: RECESS + 1,
                recheck: self.first.plot.recheck(),
                verdict: verdict.clone(),
                words: words.clone(),
                digests: digests.clone(),
                reported_digests: [
                    report.arguments_sha256,
                    report.results_sha256.unwrap_or_default(),
                ],
                runs: report.runs,
                hosts: report.hosts.into_iter().map(|it| (it.host, it.runs)).collect(),
                unchecked: report.rechecked.map(|it| (it.unchecked, it.confirmed)),
                barred: report.barred,
            }))
        };
        write(first_report);
        let fetched = if tables.is_empty() { Ok(()) } else { self.fetch(&words) };
        sleep(Duration::from_millis(fastrand::u64(..1_500)));
        write(persist(|| job.report())?);
        tables.into_iter().for_each(release);
        fetched
    }

    /// The job's words, and the ids of the tables that it keeps.
    fn results(&self, job: &Job) -> Result<(Vec<Word>, Vec<String>), Error> {
        let (mut words, mut tables) = (Vec::new(), Vec::new());
        for answer in job.results::<Answer>() {
            let (word, table) = answer?;
            words.push(word);
            if let Some(outer) = table {
                let inner = self.client.references(&outer)?;
                tables.extend(inner.iter().chain([&outer]).map(|it| it.id().to_string()));
            }
        }
        Ok((words, tables))
    }

    /// Has `get` write the job to a folder, and notes what each result leads to there.
    fn fetch(&self, words: &[Word]) -> anyhow::Result<()> {
        let dir = self.first.path("got");
        shell(&format!("allback get {} --out {}", self.name, dir.display()))?;
        let lines = |file| -> anyhow::Result<Vec<serde_json::Value>> {
            let text = fs::read_to_string(dir.join(file))?;
            Ok(text.lines().map(serde_json::from_str).collect::<Result<_, _>>()?)
        };
        let (results, tables) = (lines("results.jsonl")?, lines("tables.jsonl")?);
        let bytes = |file: &serde_json::Value| fs::read_to_string(dir.join(file.as_str()?)).ok();
        let read = |result: &serde_json::Value| {
            let outer = &result["tables"][0];
            let inner = &tables.iter().find(|it| it["file"] == *outer)?["references"][0];
            Some(format!("{}, {}", bytes(outer)?, bytes(inner)?))
        };
        let got = results.iter().map(|it| (it["result"][0]["index"].as_u64(), read(it)));
        let wanted = words.iter().map(|&Word { index, .. }| {
            let has_table = (ROUND..OPENING).contains(&index) && index.is_multiple_of(4);
            (Some(u64::from(index)), has_table.then(|| format!("outer {index}, inner {index}")))
        });
        record::write(Entry::Fetched { got: got.collect(), wanted: wanted.collect() });
        Ok(())
    }

    fn job(&self) -> Result<Job, Error> {
        persist(|| self.client.job(self.name))
    }

    fn arguments(&self) -> String {
        serde_json::json!(self.first).to_string()
    }
}

/// The SHA-256 of what a command prints.
fn digest(line: &str) -> anyhow::Result<String> {
    Ok(shell(&format!("{line} | sha256sum"))?.chars().take(64).collect())
}

/// Runs a line as the documents give it. Gives what it prints, or else its error.
fn shell(line: &str) -> anyhow::Result<String> {
    let bin = std::env::current_exe()?.with_file_name("");
    let path = format!("{}:{}", bin.display(), std::env::var("PATH")?);
    let mut command = Command::new("sh");
    command.args(["-c", line]).env("PATH", path).env("ALLBACK_CONNECT_TIMEOUT", "10m");
    let output = command.output()?;
    anyhow::ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(String::from_utf8(output.stdout)?)
}
