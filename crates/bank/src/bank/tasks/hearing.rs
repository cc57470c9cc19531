//! A bank's part in [rechecking](allback_protocol::recheck): it keeps a task's witnesses, and as a job's home it
//! bars the hosts that are outvoted.

use allback_protocol::JobId;
use allback_protocol::host::HostId;
use allback_protocol::limits::shorten;
use allback_protocol::recheck::{Findings, MOST_OUTVOTED, MOST_WITNESSES, Witness};
use allback_protocol::status::{EventKind, Verdict};
use allback_protocol::task::Place;

use super::recheck::Hearing;
use super::task::Task;
use crate::bank::accounts::task_report::TaskReport;
use crate::bank::lifecycle::rewind;
use crate::bank::settings::SettingsView;
use crate::bank::{Bank, settings};

/// A task can keep away from only a few hosts. One that is back from a barred host again pauses for up to so long.
const BARRED_PAUSE_MS: u64 = 1024;

/// Takes a task whose run has become a `witness`.
pub(crate) fn hear(bank: &mut Bank, mut task: Task, witness: Witness, description: &str) {
    let witnesses = &mut hearing(&mut task).witnesses;
    witnesses
        .retain(|it| it.testimony.program == witness.testimony.program && it.host != witness.host);
    let opponent = witnesses.iter().find(|it| witness.testimony.contradicts(it.testimony));
    let dispute = opponent.map(|it| [it.host.clone(), witness.host.clone()]);
    witnesses.push(witness);
    if witnesses.len() <= MOST_WITNESSES {
        if let Some(hosts) = dispute {
            let mut report = TaskReport::empty(bank.ledger.split(&mut task.job));
            report.findings.get_or_insert_default().add_dispute(hosts);
            bank.send_home(report);
        }
        return bank.place(Place::Anywhere, task);
    }
    let hosts = Vec::from_iter(witnesses.iter().map(|it| &it.host[..])).join(", ");
    let mut reason = format!(
        "a task is not repeatable: it has had other effects on each of {hosts}. Make it repeatable, or have it call \
         `skip_recheck`. It is {description}"
    );
    shorten(&mut reason);
    let job = bank.abandon(task);
    bank.send_home(TaskReport::failing(job, reason));
}

/// Takes a task that a barred `host` has sent back.
pub(crate) fn turn_away(bank: &mut Bank, mut task: Task, host: HostId) {
    let barred = &mut hearing(&mut task).barred;
    let is_back = barred.contains(&host);
    barred.retain(|&it| it != host);
    barred.insert(0, host);
    barred.truncate(MOST_OUTVOTED);
    if is_back && !bank.cancelled.covers(&task.label()) {
        let until_ms = (bank.clock.now_ms() + 1).next_multiple_of(BARRED_PAUSE_MS);
        bank.queues.set_aside.pause(&mut bank.parts, task, until_ms);
    } else {
        bank.place(Place::Anywhere, task);
    }
}

/// A job's home has filed findings. Their report still has its share, so the job cannot be `done` before this.
pub(crate) fn judge(bank: &mut Bank, id: JobId) {
    let Some(job) = bank.jobs.get(id).filter(|it| it.verdict().is_none()) else { return };
    let Some(findings) = job.findings() else { return };
    let new = Vec::from_iter(
        findings.outvoted().filter(|it| !job.settings.barred.contains(*it)).cloned(),
    );
    // A job that has gone back to a backup keeps its settings, but has the findings of that backup.
    let barred = Vec::from_iter(job.settings.barred.iter().chain(&new));
    let (objection, name) = (objection(findings, &barred), job.name().to_owned());
    if !new.is_empty() {
        for host in new.iter().cloned() {
            bank.events.push(EventKind::Outvoted { job: id, name: name.clone(), host });
        }
        settings::bar(&mut SettingsView!(bank), id, new);
        bank.at_home(|home| rewind::note_new_bar(home, id));
    }
    if let Some(mut reason) = objection {
        shorten(&mut reason);
        bank.end_early(id, Verdict::Failed { reason });
    }
}

/// Why a job can never be `done`, now that these hosts are `barred`.
fn objection(findings: &Findings, barred: &[&String]) -> Option<String> {
    if barred.len() > MOST_OUTVOTED {
        return Some(format!(
            "over {MOST_OUTVOTED} hosts have been outvoted, so some of its tasks are most likely not repeatable"
        ));
    }
    let host = barred.iter().find(|it| findings.unchecked_on(it) > 0)?;
    Some(format!(
        "the host {host} has computed wrongly: two others agreed on a task on which it differed. Of its runs, {} had \
         counted unchecked, so trust neither the results nor a backup from after it joined",
        findings.unchecked_on(host)
    ))
}

fn hearing(task: &mut Task) -> &mut Hearing {
    task.history.get_or_insert_default().hearing.get_or_insert_default()
}
