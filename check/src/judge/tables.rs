//! P3, and P5 for frees: by the banks' word, and by the operating system's.

use std::collections::{BTreeMap, HashMap, HashSet};

use allback::Verdict;

use super::FREED_WITHIN;
use super::history::{History, WriteOff};
use super::report::{Promise, Report, seconds};
use crate::load::LARGE_TABLE_BYTES;
use crate::record::{Entry, Event, Shape, Time};

pub fn judge(history: &History, report: &mut Report) {
    let lives = lives(history);
    report.tables = lives.len() as u64;
    let mut heard = HashSet::new();
    for line in history.lines {
        let Entry::Event { event: Event::TableFreed { table }, .. } = &line.entry else { continue };
        // A watcher that restarts hears old events again.
        let Some(life) = lives.get(table.as_str()).filter(|_| heard.insert(table)) else {
            continue;
        };
        // A bank that forgot its past gives out the same ids again.
        if history.surely_before(line.at, life.needed) && history.must_remember(life.needed) {
            let early = seconds(life.needed - line.at);
            report.broken(Promise::P3, line.at, format!("table {table} was freed {early} s early"));
        }
        freed_in_time(history, report, &format!("table {table}"), life.ended, line.at);
    }
    files_go(history, report, &lives);
    objects_go(history, report, &lives);
    super::outages::judge(history, report, &lives);
    if let Some(finished) = history.clients_finished.filter(|_| history.is_within_model()) {
        nothing_is_left(history, report, finished);
    }
}

/// Two bounds on when a table's last reference ended.
#[derive(Default)]
pub(super) struct Life {
    /// A live node or a message surely held a reference until then.
    needed: Time,
    /// Nobody held one after then.
    pub ended: Time,
}

impl Life {
    fn held(&mut self, surely_until: Time, at_most_until: Time) {
        self.needed = self.needed.max(surely_until);
        self.ended = self.ended.max(at_most_until);
    }
}

fn lives<'a>(history: &'a History) -> HashMap<&'a str, Life> {
    let mut lives: HashMap<&str, Life> = HashMap::new();
    let mut held = |table, surely, at_most| lives.entry(table).or_default().held(surely, at_most);
    let mut handles: HashMap<(usize, &str), u32> = HashMap::new();
    let mut pins: HashMap<&str, bool> = HashMap::new();
    // The scenarios with lines have one wall clock, which nothing makes jump.
    let stamps = history.lines.iter().filter_map(|line| match &line.entry {
        Entry::LiveUntil { worker, until } => Some((worker.as_str(), *until)),
        _ => None,
    });
    let stamps: HashMap<&str, Time> = stamps.collect();
    for line in history.lines {
        match &line.entry {
            Entry::Holds { run: Some(number), table } => {
                let Some(run) = history.runs.get(number) else { continue };
                // On a live worker, even a run that errs or is abandoned keeps its tables.
                let was_live = run.end.is_some() && history.was_live(run.worker, run.until);
                let surely = was_live || history.counted.contains(number);
                held(table, if surely { run.until } else { 0 }, run.until);
                // An early free may itself end the worker's identity, and so hide behind that.
                if let Some(&until) = stamps.get(run.worker)
                    && history.jobs[&run.job].shape.is_some_and(Shape::is_line)
                    && run.end.is_some()
                    && line.at < until
                {
                    held(table, until.min(run.until), run.until);
                }
                // A cancel or a failure drops tasks that never ran, and so never showed their tables.
                let job = &history.jobs[&run.job];
                match job.first_verdict() {
                    Some((_, Verdict::Done)) if job.cancels.is_empty() => {}
                    Some((at, _)) => held(table, 0, at),
                    None => held(table, 0, job.gone.unwrap_or(history.end)),
                }
            }
            Entry::Holds { run: None, table } => {
                *handles.entry((line.process, table)).or_default() += 1
            }
            Entry::Released { table } => {
                handles.entry((line.process, table)).and_modify(|count| *count -= 1);
                held(table, 0, line.at);
            }
            Entry::Kept { worker, table } if history.was_live(worker, line.at) => {
                held(table, line.at, line.at)
            }
            Entry::Used { table, since } => held(table, *since, line.at),
            Entry::Pinning { table, .. } => _ = pins.insert(table, false),
            Entry::Pinned { table } => _ = pins.insert(table, true),
            Entry::Unpinning { table } if pins.insert(table, false) == Some(true) => {
                let kept =
                    history.loss_of_pin(table).map_or(line.at, |lost| lost.from.min(line.at));
                held(table, kept, line.at);
            }
            Entry::Unpinned { table } => {
                pins.remove(table.as_str());
                held(table, 0, line.at);
            }
            _ => {}
        }
    }
    for ((process, table), _) in handles.into_iter().filter(|(_, count)| *count > 0) {
        held(table, 0, history.processes.get(&process).map_or(history.end, |p| p.last_line));
    }
    pins.into_keys().for_each(|table| held(table, 0, history.end));
    for job in history.jobs.values() {
        for table in &job.result_tables {
            let deleted =
                job.deleted.or(job.statuses.last().map(|status| status.0)).max(job.deleting);
            let deleted = deleted.filter(|_| job.deleting.is_some());
            let (surely, at_most) = (job.deleting.unwrap_or(0), deleted.unwrap_or(history.end));
            match history.loss_of_job(job) {
                Some(lost) => held(table, surely.min(lost.from), at_most.min(lost.to)),
                None => held(table, surely, at_most),
            }
        }
        if let Some(table) = job.table.filter(|_| job.accepted && job.runs.is_empty()) {
            held(table, 0, job.first_verdict().map_or(history.end, |(at, _)| at));
        }
    }
    // Newest first reaches every depth in one round, unless the machines' clocks differ.
    let mut changed = true;
    while std::mem::take(&mut changed) {
        for line in history.lines.iter().rev() {
            if let Entry::Contains { outer, inner } = &line.entry {
                let Life { needed, ended } = *lives.entry(outer).or_default();
                // A table that is lost with its home no longer keeps others.
                let needed = history.lost_at(outer).map_or(needed, |lost| needed.min(lost));
                let inner = lives.entry(inner).or_default();
                changed |= inner.needed < needed || inner.ended < ended;
                inner.held(needed, ended);
            }
        }
    }
    lives
}

/// An outside object is cleaned up when its table is no longer needed, and not before.
fn objects_go(history: &History, report: &mut Report, lives: &HashMap<&str, Life>) {
    let mut cleaned = HashMap::new();
    for line in history.lines {
        if let Entry::CleanedUp { seed } = line.entry {
            cleaned.entry(seed).or_insert(line.at);
        }
    }
    for line in history.lines.iter().filter(|_| history.is_within_model()) {
        let Entry::Object { table, seed } = &line.entry else { continue };
        let Some(life) = lives.get(table.as_str()) else { continue };
        let what = format!("the object of table {table}");
        match (cleaned.get(seed), history.clients_finished) {
            (Some(&at), _) if history.surely_before(at, life.needed) => {
                report.broken(Promise::P3, at, format!("{what} was cleaned up early"));
            }
            (Some(&at), _) => freed_in_time(history, report, &what, life.ended, at),
            (None, _) if may_be_left_behind(history, table, life) => {}
            (None, Some(finished)) => is_left(history, report, &what, finished, history.end),
            (None, None) => {}
        }
    }
}

/// A lost bank takes along the clean-ups of its own tables, and those that waited there.
fn may_be_left_behind(history: &History, table: &str, life: &Life) -> bool {
    let waited = |lost: WriteOff| life.needed < lost.to && lost.from < life.ended + FREED_WITHIN;
    history.lost_at(table).is_some() || history.write_off.is_some_and(waited)
}

/// Every file that the census saw goes in time: copies, and the drafts of half-finished puts.
fn files_go(history: &History, report: &mut Report, lives: &HashMap<&str, Life>) {
    let returns = history.lines.iter().filter_map(|line| match &line.entry {
        Entry::Started { node, .. } | Entry::Back { node } => Some((node.as_str(), line.at)),
        _ => None,
    });
    let returns: Vec<(&str, Time)> = returns.collect();
    let protected = Vec::from_iter(history.lines.iter().filter_map(|line| match line.entry {
        Entry::Protected { since } => Some(since..line.at),
        _ => None,
    }));
    let mut judge = |node: &str, file: &str, appeared: Time, until: Time| {
        let table = file.split(".draft").next().unwrap_or(file);
        let ended = lives.get(table).map_or(appeared, |life| life.ended);
        let keepers = protected.iter().filter(|it| it.contains(&appeared));
        let ended = keepers.map(|it| it.end).fold(ended, Time::max);
        // Nobody can delete a file on a machine that is gone, or whose worker is down.
        let returns = returns.iter().filter(|&&(back, at)| back == node && at < until);
        let since = returns.map(|&(_, at)| at).fold(ended, Time::max);
        freed_in_time(history, report, &format!("file {file} on {node}"), since, until);
    };
    let mut present = BTreeMap::new();
    for line in history.lines {
        match &line.entry {
            Entry::Appeared { node, file } => {
                _ = present.insert((node, file, line.process), line.at)
            }
            Entry::Vanished { node, file } => {
                if let Some(appeared) = present.remove(&(node, file, line.process)) {
                    judge(node, file, appeared, line.at);
                }
            }
            _ => {}
        }
    }
    let mut left = None;
    for ((node, file, census), appeared) in present {
        let until = history.processes[&census].last_line;
        judge(node, file, appeared, until);
        if history.clients_finished.is_some_and(|finished| finished < until) {
            left = Some(format!("file {file} on {node}"));
        }
    }
    if let (Some(what), Some(finished)) = (left, history.clients_finished) {
        is_left(history, report, &what, finished, history.end);
    }
}

/// Once the clients have let go of everything, the banks' state and the workers' memory are empty.
fn nothing_is_left(history: &History, report: &mut Report, finished: Time) {
    let (mut state, mut memory, mut saw_files) = (BTreeMap::new(), BTreeMap::new(), false);
    // What was seen too late stays seen, however long the record goes on.
    let is_late = |at| history.timeline.longest_healed(finished, at) > FREED_WITHIN;
    let is_dirty =
        |&(_, bytes, files): &(Time, u64, u32)| bytes >= LARGE_TABLE_BYTES as u64 || files > 0;
    for line in history.lines {
        match &line.entry {
            Entry::Appeared { .. } => saw_files = true,
            _ if line.at < finished => {}
            Entry::Banks { banks } => {
                for bank in banks {
                    if !state.get(&bank.id).is_some_and(|&(at, tables)| tables > 0 && is_late(at)) {
                        state.insert(bank.id, (line.at, bank.tables_live));
                    }
                }
            }
            Entry::Memory { node, bytes, files, .. }
                if !memory.get(node).is_some_and(|it| is_dirty(it) && is_late(it.0)) =>
            {
                memory.insert(node, (line.at, *bytes, *files));
            }
            _ => {}
        }
    }
    if state.is_empty() || memory.is_empty() || !saw_files {
        report.broken(
            Promise::Evidence,
            history.end,
            "the watcher or the census saw nothing".into(),
        );
    }
    for (bank, (at, tables)) in state.into_iter().filter(|(_, (_, tables))| *tables > 0) {
        is_left(history, report, &format!("{tables} tables at bank {bank}"), finished, at);
    }
    for (node, (at, bytes, files)) in memory {
        report.memory_left = report.memory_left.max(bytes);
        if is_dirty(&(at, bytes, files)) {
            let what = format!("{} MiB and {files} open table files in {node}", bytes >> 20);
            is_left(history, report, &what, finished, at);
        }
    }
}

fn freed_in_time(history: &History, report: &mut Report, what: &str, since: Time, at: Time) {
    let wait = history.timeline.longest_healed(since, at);
    report.worst_free.raise(wait, at, || what.into());
    if wait > FREED_WITHIN {
        report.broken(
            Promise::P5,
            at,
            format!("{what} outlived its references by {} s", seconds(wait)),
        );
    }
}

fn is_left(history: &History, report: &mut Report, what: &str, finished: Time, at: Time) {
    if history.timeline.longest_healed(finished, at) > FREED_WITHIN {
        report.broken(Promise::P5, at, format!("{what}: never freed"));
    } else if history.is_within_model() {
        report.broken(Promise::Evidence, at, format!("{what}: the record ends too soon to tell"));
    }
}
