//! That a second host confirms what counts, that `resume` trusts no unchecked run by itself, and that a report is true.

use std::collections::{BTreeMap, HashMap, HashSet};

use allback::Verdict;

use super::history::History;
use super::report::{Promise, Report};
use crate::load::liar::LIAR;
use crate::record::{Dossier, Entry, Resumption};

/// The task, the host and the opt-out of each of a job's runs so far.
type Runs<'a> = Vec<(u32, &'a str, bool)>;

pub fn judge(history: &History, report: &mut Report) {
    let mut runs = HashMap::<u64, Runs>::new();
    let mut barred = HashMap::<u64, Vec<&String>>::new();
    let mut dossiers = HashMap::new();
    let mut has_refused = false;
    for line in history.lines {
        let (promise, job, faults) = match &line.entry {
            Entry::Testified { job, index, host, opts_out } => {
                runs.entry(*job).or_default().push((*index, host, *opts_out));
                continue;
            }
            Entry::Resumed(resumption) => {
                has_refused |= resumption.refusal.is_some();
                barred.entry(resumption.job).or_default().extend(&resumption.barred);
                (Promise::Service, resumption.job, resume_is_careful(resumption))
            }
            Entry::Reported(dossier) => {
                let (job, runs) = (dossier.job, runs.entry(dossier.job).or_default());
                for fault in answer_is_sound(dossier, runs) {
                    report.broken(Promise::P6, line.at, format!("job {job} {fault}"));
                }
                let mut faults = report_is_true(dossier, runs);
                if barred.entry(job).or_default().iter().any(|it| !dossier.barred.contains(it)) {
                    faults.push("has forgotten who was barred".into());
                }
                if dossiers.insert(job, dossier).is_some_and(|first| first != dossier) {
                    faults.push("has two different reports".into());
                }
                (Promise::Service, job, faults)
            }
            Entry::Fetched { got, wanted } => {
                if got.len() != wanted.len() || wanted.iter().any(|it| !got.contains(it)) {
                    report.broken(Promise::P6, line.at, format!("`get` wrote {got:?}"));
                }
                continue;
            }
            _ => continue,
        };
        for fault in faults {
            report.broken(promise, line.at, format!("job {job} {fault}"));
        }
    }
    let has_barred = dossiers.values().any(|it| !it.barred.is_empty());
    if !(runs.is_empty() || has_refused && has_barred) {
        let what = "no liar was barred, or no resume was refused".into();
        report.broken(Promise::Evidence, history.end, what);
    }
}

fn resume_is_careful(it: &Resumption) -> Vec<String> {
    let mut faults = Vec::new();
    match (&it.refusal, it.is_unchecked) {
        (None, Some(true)) => faults.push("was resumed with unchecked runs".into()),
        (None, _) => {}
        (Some(why), is_unchecked) => {
            let names_all = it.hosts.iter().all(|host| why.contains(host));
            if is_unchecked == Some(false) || !why.contains("unchecked") || !names_all {
                faults.push(format!("with unchecked runs on {:?} was refused: {why}", it.hosts));
            }
        }
    }
    if it.costs.1 < it.costs.0 {
        faults.push(format!("cost {} before its copy, and {} after", it.costs.0, it.costs.1));
    }
    faults
}

fn answer_is_sound(it: &Dossier, runs: &Runs) -> Vec<String> {
    let mut faults = Vec::new();
    if it.barred.iter().any(|host| host != LIAR) {
        faults.push(format!("has barred {:?}", it.barred));
    }
    let is_barred = |host: &str| it.barred.iter().any(|barred| barred == host);
    match &it.verdict {
        Verdict::Done => {}
        // Only a run of the liar's that has counted unchecked may fail it.
        Verdict::Failed { reason }
            if reason.contains(&format!("host {LIAR} ")) && confirmed_opt_out(runs) =>
        {
            return faults;
        }
        verdict => return vec![format!("ended as {verdict:?}")],
    }
    let mut indices = Vec::from_iter(it.words.iter().map(|word| word.index));
    indices.sort_unstable();
    if !indices.iter().copied().eq(0..it.size) {
        faults.push(format!("is done with the results of {indices:?}"));
    }
    for word in &it.words {
        let alike = runs.iter().filter(|run| (run.0, run.2) == (word.index, word.host.is_some()));
        if !word.is_true {
            faults.push(format!("is done with a lie: {word:?}"));
        } else if it.recheck == 1.0 && HashSet::<&str>::from_iter(alike.map(|run| run.1)).len() < 2
        {
            faults.push(format!("is done though no second host confirmed {word:?}"));
        } else if word.host.as_deref().is_some_and(is_barred) {
            faults.push(format!("is done though a barred host's {word:?} counts unchecked"));
        }
    }
    faults
}

/// Whether the liar has opted out of a task, and another host has too.
fn confirmed_opt_out(runs: &Runs) -> bool {
    let mut others = runs.iter().filter(|&&(_, host, opts_out)| opts_out && host != LIAR);
    others.any(|&(index, ..)| runs.contains(&(index, LIAR, true)))
}

fn report_is_true(it: &Dossier, runs: &Runs) -> Vec<String> {
    let mut faults = Vec::new();
    if it.digests != it.reported_digests {
        faults.push(format!("reports {:?} for {:?}", it.reported_digests, it.digests));
    }
    if it.verdict != Verdict::Done {
        return faults;
    }
    let mut known = BTreeMap::<&str, u64>::new();
    for host in it.words.iter().filter_map(|word| word.host.as_deref()) {
        *known.entry(host).or_default() += 1;
    }
    let tasks_on =
        |host| HashSet::<u32>::from_iter(runs.iter().filter(|it| it.1 == host).map(|it| it.0));
    let size = u64::from(it.size);
    if (it.runs, it.hosts.values().sum()) != (size, size)
        || known.iter().any(|(&host, &n)| it.hosts.get(host).is_none_or(|&runs| runs < n))
        || it.hosts.iter().any(|(host, &runs)| runs > tasks_on(host).len() as u64)
    {
        faults.push(format!("reports {} runs as {:?}, against {known:?}", it.runs, it.hosts));
    }
    // A run is unchecked from its opt-out on, even if it then errs or is cut short. But a task's first is cancelled there.
    let opted_out = it.words.iter().filter(|word| it.recheck > 0.0 && word.host.is_some());
    let calls = |index| runs.iter().filter(|run| run.0 == index && run.2).count() as u64;
    let lost: u64 = opted_out.map(|word| calls(word.index).saturating_sub(2)).sum();
    let is_right = it.unchecked.map_or(it.recheck == 0.0, |(unchecked, confirmed)| {
        (size..=size + lost).contains(&(unchecked + confirmed))
            && (it.recheck < 1.0 || confirmed + known.values().sum::<u64>() == size)
    });
    if !is_right {
        faults.push(format!("reports {:?} runs as unchecked and confirmed", it.unchecked));
    }
    faults
}
