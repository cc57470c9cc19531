//! What `docs/failures.md` promises of sick workers. That they fail no job is judged as P6.

use std::collections::HashMap;

use super::DONE_WITHIN;
use super::history::History;
use super::report::{Promise, Report};
use crate::record::{Entry, Fault, PROVER, SECOND, Time};

const TRIED_WITHIN: Time = 16 * SECOND;
/// A minute without an error clears a worker, and its last error may come with its next try.
pub const CLEARED_WITHIN: Time = TRIED_WITHIN + 60 * SECOND;

pub fn judge(history: &History, report: &mut Report) {
    nobody_stays_barred(history, report);
    for fault in
        history.timeline.faults.iter().filter(|fault| matches!(&*fault.kind, "Sick" | "Crashing"))
    {
        for node in &fault.nodes {
            if let Some(what) = mistreatment(history, fault, node) {
                report.broken(Promise::Service, fault.to, format!("{node} was sick, and {what}"));
            }
        }
    }
}

fn nobody_stays_barred(history: &History, report: &mut Report) {
    let mut barred: HashMap<(u16, u32), Time> = HashMap::new();
    for line in history.lines {
        let Entry::Banks { banks } = &line.entry else { continue };
        for bank in banks {
            barred.retain(|(id, pid), _| *id != bank.id || bank.barred_pids.contains(pid));
            for &pid in &bank.barred_pids {
                let since = barred.entry((bank.id, pid)).or_insert(line.at);
                if history.timeline.longest_healed(*since, line.at) > CLEARED_WITHIN {
                    *since = line.at;
                    let what = format!("the healthy worker with process {pid} stays barred");
                    report.broken(Promise::Service, line.at, what);
                }
            }
        }
    }
}

fn mistreatment(history: &History, fault: &Fault, node: &str) -> Option<String> {
    let is_its = |pid: &u32| history.processes.values().any(|p| p.node == node && p.pid == *pid);
    let second_half = fault.from.midpoint(fault.to)..fault.to;
    let recovery = fault.to..fault.to + TRIED_WITHIN + DONE_WITHIN;
    let (mut is_named, mut is_back, mut runs) = (false, false, HashMap::<&str, usize>::new());
    for line in history.lines {
        match &line.entry {
            Entry::Banks { banks } if (fault.from..fault.to).contains(&line.at) => {
                is_named |= banks.iter().flat_map(|bank| &bank.barred_pids).any(is_its);
            }
            Entry::Began { .. } => {
                let runner = history.processes[&line.process].node.trim_end_matches(PROVER);
                *runs.entry(runner).or_default() += usize::from(second_half.contains(&line.at));
                is_back |= runner == node && recovery.contains(&line.at);
            }
            _ => {}
        }
    }
    let (own, all) = (runs.get(node).copied().unwrap_or(0), runs.values().sum::<usize>());
    if !is_named {
        Some("`status` never named it".into())
    } else if own * runs.len() * 4 > all {
        // Its trials are far fewer than a quarter of an even share.
        Some(format!("still got {own} of {all} runs"))
    } else {
        (!is_back).then(|| "got no task in time once it was well".into())
    }
}
