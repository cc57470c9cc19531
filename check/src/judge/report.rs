//! What the judge found, and the tables that show it.

use std::collections::BTreeMap;

use crate::record::{SECOND, Time};

/// What can be broken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    P1,
    P2,
    P3,
    P4,
    P5,
    P6,
    P7,
    /// The other promises of `PROMISES.md`: no crash, no stranger let in, every node comes back.
    Service,
    /// Not a promise: the record does not show enough to pass.
    Evidence,
}

/// The findings and figures of one record.
#[derive(Default)]
pub struct Report {
    pub violations: BTreeMap<Promise, Vec<(Time, String)>>,
    pub faults: BTreeMap<String, u64>,
    pub intrusions: u64,
    pub jobs_done: u64,
    pub short_jobs: u64,
    /// Short jobs that a fault hit between the start of their last task and their verdict.
    pub struck_at_the_end: u64,
    pub tasks: u64,
    pub runs: u64,
    pub tables: u64,
    /// Runs of continuations, and how many of them were told of a cancel.
    pub continuations: u64,
    pub cancelled_scopes: u64,
    /// Tables that are nested more than 64 deep.
    pub deep_tables: u64,
    pub clean_ups_given_up: u64,
    /// Tables whose saved copies the census could count.
    pub copies_counted: u64,
    /// Runs that never counted though their workers were live, and those that outlasted a verdict.
    pub orphans: u64,
    pub late_orphans: u64,
    /// By the banks' word: how many were opened, and how many of those were void.
    pub escrows: (u64, u64),
    pub goals: u64,
    /// Waits for shared goals that a continuation was told of, and those inside rings.
    pub waits: u64,
    pub unresolved_waits: u64,
    pub offers: u64,
    /// Runs of tasks that a time limit named, and runs that never returned.
    pub replacements: u64,
    pub hung_runs: u64,
    /// Jobs of several editions, that crash their workers, or that go to disk.
    pub trials: u64,
    pub jobs_written_off: u64,
    pub fences: u64,
    pub wrongly_fenced: Vec<(Time, String)>,
    pub worst_done: Worst,
    pub worst_stall: Worst,
    pub worst_free: Worst,
    /// The longest that a `put`, `map`, `flush` or `delete` blocked in a healed cluster.
    pub worst_call: Worst,
    /// The most memory that a worker had at the end.
    pub memory_left: u64,
}

/// The longest of some waits, and where to find it in the record.
#[derive(Default)]
pub struct Worst {
    wait: Time,
    at: Time,
    what: String,
}

impl Report {
    pub fn passed(&self) -> bool {
        self.violations.is_empty()
    }

    pub fn broken(&mut self, promise: Promise, at: Time, what: String) {
        self.violations.entry(promise).or_default().push((at, what));
    }

    /// The first violations of each promise, with the times at which the record shows them.
    pub fn findings(&self) -> String {
        let mut text = String::new();
        for (promise, violations) in &self.violations {
            for (at, what) in violations.iter().take(4) {
                text += &format!("  {promise:?} at {at}: {what}\n");
            }
            if violations.len() > 4 {
                text += &format!("  {promise:?}: and {} more\n", violations.len() - 4);
            }
        }
        text
    }

    /// Where to look in the record for the worst figures.
    pub fn details(&self) -> String {
        let mut text = String::new();
        for (name, worst) in ["done", "stall", "free", "call"].iter().zip(self.worsts()) {
            text += &format!(
                "worst {name}: {} s at {}, {}\n",
                seconds(worst.wait),
                worst.at,
                worst.what
            );
        }
        text += &format!("escrows: {}, of which {} were void\n", self.escrows.0, self.escrows.1);
        for (at, what) in &self.wrongly_fenced {
            text += &format!("wrongly fenced at {at}: {what}\n");
        }
        text
    }

    fn worsts(&self) -> [&Worst; 4] {
        [&self.worst_done, &self.worst_stall, &self.worst_free, &self.worst_call]
    }
}

impl Worst {
    pub fn raise(&mut self, wait: Time, at: Time, what: impl FnOnce() -> String) {
        if wait > self.wait {
            *self = Worst { wait, at, what: what() };
        }
    }
}

/// A time for people.
pub fn seconds(time: Time) -> String {
    format!("{:.2}", time as f64 / SECOND as f64)
}

/// A Markdown table with a row for each record, and the totals below it.
pub fn table(reports: &[(&str, Report)]) -> String {
    use Promise::*;
    let head = "scenario,faults,jobs,P1,P2,P3,P4,P5,P6,P7,other,done s,stall s,free s,call s,runs/task,wrong fences";
    let mut rows: Vec<Vec<String>> = vec![head.split(',').map(String::from).collect()];
    let all: Vec<&Report> = reports.iter().map(|(_, report)| report).collect();
    let each = reports.iter().map(|(name, report)| (*name, vec![report]));
    for (name, reports) in each.chain((all.len() > 1).then(|| ("all", all.clone()))) {
        let sum =
            |of: &dyn Fn(&Report) -> u64| reports.iter().map(|report| of(report)).sum::<u64>();
        let mut row = vec![name.to_owned()];
        row.push(sum(&|report| report.faults.values().sum()).to_string());
        row.push(sum(&|report| report.jobs_done).to_string());
        for promises in [&[P1][..], &[P2], &[P3], &[P4], &[P5], &[P6], &[P7], &[Service, Evidence]]
        {
            let broken = sum(&|report| {
                promises.iter().filter_map(|p| report.violations.get(p)).flatten().count() as u64
            });
            row.push(if broken == 0 { "ok".into() } else { format!("BROKEN {broken}") });
        }
        for column in 0..4 {
            row.push(seconds(reports.iter().map(|r| r.worsts()[column].wait).max().unwrap_or(0)));
        }
        row.push(format!("{:.3}", sum(&|r| r.runs) as f64 / sum(&|r| r.tasks).max(1) as f64));
        row.push(format!("{} of {}", sum(&|r| r.wrongly_fenced.len() as u64), sum(&|r| r.fences)));
        rows.push(row);
    }
    markdown(&rows) + "\n" + &totals(&all)
}

fn totals(reports: &[&Report]) -> String {
    let sum = |of: fn(&Report) -> u64| reports.iter().map(|report| of(report)).sum::<u64>();
    let mut faults: BTreeMap<&str, u64> = BTreeMap::new();
    for (kind, count) in reports.iter().flat_map(|report| &report.faults) {
        *faults.entry(kind).or_default() += count;
    }
    let faults: Vec<String> =
        faults.iter().map(|(kind, count)| format!("{count} {kind}")).collect();
    format!(
        "Faults: {}. Intrusions tried: {}.\n\
         Load: {} tasks, {} tables and {} short jobs, of which {} were struck in their last moments.\n\
         Continuations: {}, of which {} followed a cancel.\n\
         Tables over 64 deep: {}. With their copies counted: {}. Clean-ups given up: {}.\n\
         Orphans on live workers: {}, of which {} outlasted their job's verdict.\n\
         Escrows: {}, of which {} were void.\n\
         Goals: {}. Waits for shared goals: {}, of which {} were unresolved. Offers: {}.\n\
         Runs that replaced one over its limit: {}. Runs that never returned: {}.\n\
         Jobs of several editions, that crash or that go to disk: {}. Jobs that a write-off failed: {}.\n\
         The most memory left in a worker: {} MiB.\n",
        faults.join(", "),
        sum(|report| report.intrusions),
        sum(|report| report.tasks),
        sum(|report| report.tables),
        sum(|report| report.short_jobs),
        sum(|report| report.struck_at_the_end),
        sum(|report| report.continuations),
        sum(|report| report.cancelled_scopes),
        sum(|report| report.deep_tables),
        sum(|report| report.copies_counted),
        sum(|report| report.clean_ups_given_up),
        sum(|report| report.orphans),
        sum(|report| report.late_orphans),
        sum(|report| report.escrows.0),
        sum(|report| report.escrows.1),
        sum(|report| report.goals),
        sum(|report| report.waits),
        sum(|report| report.unresolved_waits),
        sum(|report| report.offers),
        sum(|report| report.replacements),
        sum(|report| report.hung_runs),
        sum(|report| report.trials),
        sum(|report| report.jobs_written_off),
        reports.iter().map(|report| report.memory_left >> 20).max().unwrap_or(0),
    )
}

fn markdown(rows: &[Vec<String>]) -> String {
    let width = |column: usize| rows.iter().map(|row| row[column].len()).max().unwrap_or(0);
    let widths: Vec<usize> = (0..rows[0].len()).map(width).collect();
    let line = |row: &Vec<String>| {
        let cells = row.iter().zip(&widths).map(|(cell, width)| format!("| {cell:width$} "));
        cells.collect::<String>() + "|\n"
    };
    let rule = widths.iter().map(|&width| "-".repeat(width)).collect();
    line(&rows[0]) + &line(&rule) + &rows[1..].iter().map(line).collect::<String>()
}
