//! The load as a prover: a process that speaks the protocol of `docs/provers.md`, and may crash.

use std::cell::Cell;
use std::fs::{self, File};
use std::io::{Write, stdin, stdout};
use std::os::unix::process::parent_id;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use fastrand::Rng;
use rustix::process::{Signal, getpid, kill_process};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::laden;
use super::table::{contents, everyday_len, new_seed};
use super::tree::{Branch, Duty, Spawn};
use crate::record::{self, Counted, End, Entry, RunNumber};
use crate::trouble::Trouble;

/// The one type of task that it knows.
pub const TASK_TYPE: &str = "step";

thread_local! {
    /// The number that the worker has given the running task.
    static TASK: Cell<u32> = const { Cell::new(0) };
}

/// A task's arguments. `tables` says what its tables must hold, in their order.
#[derive(Serialize, Deserialize)]
pub struct Step {
    pub branch: Branch,
    pub tables: Vec<Table>,
}

#[derive(Serialize, Deserialize, Clone)]
pub struct Table {
    id: String,
    seed: u64,
}

/// What a task emits.
#[derive(Serialize, Deserialize)]
pub struct Outcome {
    pub counted: Counted,
    /// The id of the table that the result keeps.
    pub table: Option<String>,
}

impl Outcome {
    /// Reads a result, which is wrapped if it keeps tables.
    pub fn parse(result: &Value) -> serde_json::Result<Outcome> {
        Outcome::deserialize(result.get("value").unwrap_or(result))
    }
}

/// Does tasks until its input ends.
pub fn run() -> Result<()> {
    let worker = parent_id();
    let Err(error) = serve(worker);
    // Whatever goes wrong because the worker is gone or has dropped the task ends in a kill.
    sleep(Duration::from_secs(2));
    record::write(Entry::Surprise { what: format!("a prover was left with: {error:#}") });
    Err(error)
}

fn serve(worker: u32) -> Result<std::convert::Infallible> {
    writeln!(stdout(), "allback 2 {TASK_TYPE}")?;
    loop {
        let ([task, _, _], arguments) = hear_words("task")?;
        TASK.set(task.parse()?);
        let Step { branch, tables } = serde_json::from_str(&arguments)?;
        let number = record::unique_number();
        let (job, index) = (branch.job, branch.index);
        // The protocol does not tell a prover its worker's identity.
        record::write(Entry::Began { run: number, job, index, worker: String::new() });
        for table in &tables {
            record::write(Entry::Holds { run: Some(number), table: table.id.clone() });
        }
        if branch.duty == Duty::Straggle {
            record::write(Entry::Straggles { run: number });
            while parent_id() == worker {
                sleep(Duration::from_millis(100));
            }
            bail!("its worker's death");
        }
        let tables = tables.into_iter().enumerate().collect();
        Run { branch, number, tables, rng: branch.rng() }.work()?;

        let errs = branch.errs();
        // A prover that is killed is not charged, so that must never help to fail its job.
        let killed = errs && fastrand::u8(..4) == 0;
        let end = match (errs, killed) {
            (false, _) if Trouble::Broken.strikes() => End::Ailed,
            (false, _) => End::Completed,
            (true, false) => End::Erred,
            (true, true) => End::Killed,
        };
        record::write(Entry::Ended { run: number, end, last: branch.is_last() });
        match end {
            End::Completed => say("done".into())?,
            End::Erred | End::Ailed => err()?,
            End::Killed | End::Stopped => kill_process(getpid(), Signal::KILL)?,
        }
    }
}

/// Fails the task in one of the ways that are charged to it.
fn err() -> Result<()> {
    eprintln!("a planned failure");
    match fastrand::u8(..3) {
        0 => say("error : a planned error".into()),
        1 => say("a planned breach of the protocol".into()),
        _ => std::process::exit(7),
    }
}

struct Run {
    branch: Branch,
    number: RunNumber,
    /// Each with the number by which the worker knows it.
    tables: Vec<(usize, Table)>,
    rng: Rng,
}

impl Run {
    fn work(&mut self) -> Result<()> {
        let (run, branch) = (self.number, self.branch);
        self.use_tables()?;
        self.spawn_children()?;
        sleep(branch.length(&mut self.rng));

        let kept = self.tables.last().filter(|_| self.rng.u8(..16) == 0);
        let table = kept.map(|(_, table)| table.id.clone());
        emit(&Outcome { counted: branch.counted(run), table }, kept.map(|kept| kept.0))?;
        say(format!("add tasks 1\nadd runs {run}\nmax index {}", branch.index))?;
        if let Some(scope) = branch.gathers {
            say("results".into())?;
            let ([count, ending], _) = hear_words("results")?;
            let lines = (0..count.parse()?).map(|_: u32| hear_words::<2>("result"));
            let mut results = Vec::new();
            for ([first, _], json) in lines.collect::<Result<Vec<_>>>()? {
                let outcome = Outcome::parse(&serde_json::from_str(&json)?)?;
                if let Some(table) = outcome.table.clone() {
                    record::write(Entry::Holds { run: Some(run), table });
                }
                emit(&outcome, outcome.table.as_ref().and(first.parse().ok()))?;
                results.push(outcome.counted);
            }
            let cancelled = ending == "cancelled";
            branch.note_opener(run);
            record::write(Entry::Gathered { run, scope, cancelled, results });
        }
        if let Some(scope) = branch.cancels(&mut self.rng) {
            record::write(Entry::Cancels { run, scope });
            say("cancel".into())?;
        }
        Ok(())
    }

    fn use_tables(&mut self) -> Result<()> {
        let (one_in, len): (_, fn(&mut Rng) -> usize) =
            if self.branch.is_laden { (3, laden::len) } else { (20, everyday_len) };
        if self.rng.u8(..one_in) == 0 {
            let seed = new_seed(len(&mut self.rng));
            let bytes = contents(seed);
            say(format!("put {}", bytes.len()))?;
            stdout().write_all(&bytes).and_then(|()| stdout().flush())?;
            let ([number], _) = hear_words("table")?;
            let number = number.parse()?;
            let id = verify(number, seed)?;
            record::write(Entry::Holds { run: Some(self.number), table: id.clone() });
            laden::note(self.number, seed);
            self.tables.push((number, Table { id, seed }));
        }
        if self.branch.is_last() || self.rng.u8(..8) == 0 {
            for (number, table) in &self.tables {
                verify(*number, table.seed)?;
            }
        }
        Ok(())
    }

    fn spawn_children(&mut self) -> Result<()> {
        let mut children = self.branch.children(self.number, &mut self.rng);
        let how = self.branch.arrange(&mut children, false, &mut self.rng);
        match (how, &children[..]) {
            (Spawn::FlushFirst, [first, rest @ ..]) => {
                self.spawn("spawn", first)?;
                say("flush 0".into())?;
                hear("flushed")?;
                rest.iter().try_for_each(|child| self.spawn("spawn", child))
            }
            (Spawn::LastGathers, [members @ .., then]) => {
                self.spawn("scope", then)?;
                members.iter().try_for_each(|member| self.spawn("spawn", member))?;
                say("end".into())
            }
            (_, children) => children.iter().try_for_each(|child| self.spawn("spawn", child)),
        }
    }

    fn spawn(&mut self, verb: &str, &branch: &Branch) -> Result<()> {
        let newest = self.tables.iter().skip(self.tables.len().saturating_sub(2));
        let (numbers, tables): (Vec<_>, Vec<_>) =
            newest.map(|(number, table)| (number.to_string(), table.clone())).unzip();
        let mut line = format!("{verb} {TASK_TYPE}");
        if !tables.is_empty() {
            line += &format!(" tables={}", numbers.join(","));
        }
        line += &format!(" priority={}", branch.priority());
        if verb == "spawn" && self.rng.bool() {
            line += &format!(" key={}", self.rng.u32(..));
        }
        say(format!("{line} : {}", serde_json::to_string(&Step { branch, tables })?))
    }
}

/// Reads a table, records anything but the right bytes, and gives its id.
fn verify(number: usize, seed: u64) -> Result<String> {
    say(format!("map {number}"))?;
    let ([id, _, path], _) = hear_words("file")?;
    let unreadable = |why: &str| {
        record::write(Entry::Unreadable { table: id.clone(), why: why.into() });
    };
    if fs::read(&path)? != contents(seed) {
        unreadable("wrong bytes");
    }
    if File::options().write(true).open(&path).and_then(|mut file| file.write(b"!")).is_ok() {
        unreadable("a copy that a prover can change");
    }
    Ok(id)
}

fn emit(outcome: &Outcome, table: Option<usize>) -> Result<()> {
    let tables = table.map(|number| format!(" tables={number}")).unwrap_or_default();
    say(format!("emit{tables} : {}", serde_json::to_string(outcome)?))
}

fn say(lines: String) -> Result<()> {
    Ok(lines.lines().try_for_each(|line| writeln!(stdout(), "{} {line}", TASK.get()))?)
}

/// Reads a line that must begin with `verb`, and gives its other words and its free text.
fn hear(verb: &str) -> Result<(Vec<String>, String)> {
    let mut line = String::new();
    if stdin().read_line(&mut line)? == 0 {
        std::process::exit(0);
    }
    let (words, text) = line.split_once(" : ").unwrap_or((&line, ""));
    match &Vec::from_iter(words.split_whitespace().map(String::from))[..] {
        [first, rest @ ..] if first == verb => Ok((rest.into(), text.into())),
        _ => bail!("{line:?} in place of `{verb}`"),
    }
}

fn hear_words<const N: usize>(verb: &str) -> Result<([String; N], String)> {
    let (words, text) = hear(verb)?;
    Ok((words.try_into().ok().with_context(|| format!("a malformed `{verb}`"))?, text))
}
