//! That jobs which share processes run their own program, for their own owner, and get their own answers.

use std::collections::HashMap;

use super::history::History;
use super::report::{Promise, Report};
use crate::record::{Entry, WarmJob};

pub fn judge(history: &History, report: &mut Report) {
    let mut firsts = HashMap::<&str, &WarmJob>::new();
    let mut has_shared = false;
    for line in history.lines {
        let Entry::Served(it) = &line.entry else { continue };
        if let Some(fault) = fault_of(it) {
            report.broken(Promise::P6, line.at, format!("job {} {fault}", it.job));
        }
        for reply in &it.replies {
            let first = *firsts.entry(&reply.process).or_insert(it);
            has_shared |= first.job != it.job;
            if (&first.owner, &first.edition) != (&it.owner, &it.edition) {
                let what = format!("jobs {} and {} have shared a process", first.job, it.job);
                report.broken(Promise::Service, line.at, what);
            }
        }
    }
    if !firsts.is_empty() && !has_shared {
        report.broken(Promise::Evidence, history.end, "no job started warm".into());
    }
}

fn fault_of(it: &WarmJob) -> Option<String> {
    if let Some(reply) = it.replies.iter().find(|r| (&r.job, &r.edition) != (&it.job, &it.edition))
    {
        return Some(format!("of edition {} got {reply:?}", it.edition));
    }
    let mut indices = Vec::from_iter(it.replies.iter().map(|reply| reply.index));
    indices.sort_unstable();
    let is_right = match it.verdict.as_str() {
        "done" => indices.iter().copied().eq(0..it.size) && !it.misbehaves,
        // That a write can be blamed on another job of its owner is a known issue.
        "failed" => it.misbehaves || it.is_beside_a_write,
        _ => it.misbehaves,
    };
    (!is_right).then(|| format!("ended as {} ({:?}), with {indices:?}", it.verdict, it.reason))
}
