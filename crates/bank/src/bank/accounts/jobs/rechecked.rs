//! Judges whether the findings of a [rechecked](crate::bank::tasks::recheck) job let it be `done`.

use allback_protocol::recheck::Findings;

use super::Job;

/// Why a `job` that has `finished` so many tasks is not `done`, if it is rechecked: its findings do not cover them all,
/// or it has trusted a host that may be the loser of a dispute which no third has decided.
pub(crate) fn fault(job: &Job, finished: u64) -> Option<String> {
    job.settings.is_rechecked().then_some(())?;
    let known = job.findings().map(Findings::summary).unwrap_or_default();
    let missing = finished.saturating_sub(known.confirmed).saturating_sub(known.unchecked);
    if missing > 0 {
        return Some(format!(
            "the runtime is at fault: it has neither checked nor noted {missing} of its tasks"
        ));
    }
    let findings = job.findings()?;
    let [first, second] = findings.disputes().find(|hosts| {
        !hosts.iter().any(|it| job.settings.barred.contains(it))
            && hosts.iter().any(|it| findings.unchecked_on(it) > 0)
    })?;
    Some(format!(
        "the hosts {first} and {second} have differed on a task, in its effects or in whether it opts out, and no third \
         has decided. Either it is not repeatable or one of them computes wrongly, and runs of theirs have counted unchecked"
    ))
}
