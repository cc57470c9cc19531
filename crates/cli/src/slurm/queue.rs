//! Slurm's own commands: `sbatch`, `squeue` and `scancel`.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result};

use super::command::run;

/// Slurm's number for an allocation.
pub type Id = u64;

/// One cluster's part of Slurm's queue.
pub struct Queue {
    /// It has the cluster's folder in it, so that no other cluster takes these allocations for its
    /// own, and the next process in that folder does.
    name: String,
    script: PathBuf,
    logs: PathBuf,
    /// Another of the site's Slurm clusters, if `sbatch` has put the allocations there. As long as there are
    /// any, the next go there too, since each cluster numbers its jobs by itself.
    cluster: RefCell<Option<String>>,
    /// Tells that to the next process.
    cluster_note: PathBuf,
}

/// What the scaler asks of Slurm.
pub trait Slurm {
    fn submit(&self) -> Result<Id>;
    /// The allocations that have not ended.
    fn list(&self) -> Result<BTreeMap<Id, Listed>>;
    /// Has an allocation's workers drain.
    fn drain(&self, id: Id) -> Result<()>;
    fn cancel(&self, ids: impl IntoIterator<Item = Id>) -> Result<()>;
    fn log(&self, id: Id) -> PathBuf;
}

/// What Slurm says of an allocation.
#[derive(Default)]
pub struct Listed {
    pub limit: Option<TimeLimit>,
    pub is_running: bool,
    pub is_suspended: bool,
    /// Slurm's reason, if it has not started.
    pub waits_for: Option<String>,
}

/// How long a running allocation may last, if there is a limit.
#[derive(Clone, Copy)]
pub struct TimeLimit {
    pub whole: Duration,
    pub left: Duration,
}

impl Queue {
    /// Writes the batch script, and has Slurm say whether it would take it.
    pub fn open(dir: &Path, script: &str) -> Result<Queue> {
        let (path, logs) = (dir.join("allocation.sh"), dir.join("logs"));
        fs::create_dir_all(&logs)
            .and_then(|()| fs::write(&path, script))
            .with_context(|| format!("cannot write to {}", dir.display()))?;
        let cluster_note = dir.join("slurm-cluster");
        let cluster = fs::read_to_string(&cluster_note).ok().into();
        let queue = Queue { name: name_for(dir)?, script: path, logs, cluster, cluster_note };
        queue.sbatch("--test-only").context("Slurm would not take an allocation")?;
        Ok(queue)
    }

    fn command(&self, program: &str) -> Command {
        let mut command = Command::new(program);
        command.args(self.cluster.borrow().iter().map(|name| format!("--clusters={name}")));
        command
    }

    /// These flags win over the user's, which are in the script.
    fn sbatch(&self, mode: &str) -> Result<String> {
        let logs = self.logs.display().to_string().replace('%', "%%");
        let mut sbatch = self.command("sbatch");
        sbatch.args([mode, "--nodes=1", "--no-requeue", &format!("--job-name={}", self.name)]);
        // `up` cuts the logs while they are being written.
        sbatch.arg("--open-mode=append");
        run(sbatch.arg(format!("--output={logs}/slurm-%j.log")).arg(&self.script))
    }
}

impl Slurm for Queue {
    fn submit(&self) -> Result<Id> {
        let said = self.sbatch("--parsable")?;
        // Many sites' `sbatch` prints a banner too.
        let answer = said.lines().rev().find_map(read_submission);
        let (id, cluster) =
            answer.with_context(|| format!("sbatch gave no job id, but {said:?}"))?;
        if let Some(cluster) = cluster {
            self.cluster.replace(Some(cluster.into()));
            fs::write(&self.cluster_note, cluster)?;
        }
        Ok(id)
    }

    fn list(&self) -> Result<BTreeMap<Id, Listed>> {
        // Unlike `%i`, `%A` is a plain number for any job, and the one that its workers are told.
        let format = "--format=%A|%T %r|%l|%L|%j";
        let said = run(self.command("squeue").args(["--me", "--all", "--noheader", format]))?;
        let ours = said.lines().filter_map(|it| it.strip_suffix(&self.name)?.strip_suffix('|'));
        // To skip a line would be to forget an allocation, and to ask for one too many.
        let read = |line| read_listed(line).with_context(|| format!("squeue gave {line:?}"));
        let listed: BTreeMap<_, _> = ours.map(read).collect::<Result<_>>()?;
        if listed.is_empty() && self.cluster.take().is_some() {
            _ = fs::remove_file(&self.cluster_note);
        }
        Ok(listed)
    }

    /// A plain `scancel` would kill the workers after Slurm's `KillWait`.
    fn drain(&self, id: Id) -> Result<()> {
        run(self.command("scancel").args(["--batch", "--signal=TERM", &id.to_string()])).map(drop)
    }

    fn cancel(&self, ids: impl IntoIterator<Item = Id>) -> Result<()> {
        let ids: Vec<_> = ids.into_iter().map(|id| id.to_string()).collect();
        if ids.is_empty() { Ok(()) } else { run(self.command("scancel").args(ids)).map(drop) }
    }

    fn log(&self, id: Id) -> PathBuf {
        self.logs.join(format!("slurm-{id}.log"))
    }
}

/// The same however the folder is spelled, or a resumed cluster would not find its allocations.
fn name_for(dir: &Path) -> Result<String> {
    let dir = dir.canonicalize().with_context(|| format!("cannot find {}", dir.display()))?;
    Ok(format!("allback:{}", dir.display()))
}

/// Reads `ID` or `ID;CLUSTER`, or the same in words, from a site's wrapper that ignores `--parsable`.
fn read_submission(line: &str) -> Option<(Id, Option<&str>)> {
    let line = line.trim().trim_start_matches("Submitted batch job ");
    match line.split_once(';').or(line.split_once(" on cluster ")) {
        Some((id, cluster)) => Some((id.parse().ok()?, Some(cluster))),
        None => Some((line.parse().ok()?, None)),
    }
}

fn read_listed(line: &str) -> Option<(Id, Listed)> {
    let [id, state, .., whole, left] = line.split('|').collect::<Vec<_>>()[..] else { return None };
    let (state, reason) = state.split_once(' ').unwrap_or((state, "None"));
    let is_running = state == "RUNNING";
    let times = read_time(whole).zip(read_time(left)).filter(|_| is_running);
    let listed = Listed {
        limit: times.map(|(whole, left)| TimeLimit { whole, left }),
        is_running,
        is_suspended: matches!(state, "SUSPENDED" | "STOPPED"),
        waits_for: (state == "PENDING" && reason != "None").then(|| reason.into()),
    };
    Some((id.split(['_', '+']).next()?.trim().parse().ok()?, listed))
}

/// Reads `[DAYS-][HOURS:]MINUTES:SECONDS`. Anything else, such as `UNLIMITED`, is no limit.
fn read_time(text: &str) -> Option<Duration> {
    let parts = text.rsplit([':', '-']).zip([1, 60, 3600, 86_400]);
    let seconds = parts.map(|(part, unit)| Some(part.parse::<u64>().ok()? * unit));
    seconds.sum::<Option<u64>>().map(Duration::from_secs)
}

#[test]
fn times_are_read_as_squeue_writes_them() {
    let read = ["0:59", "1:00:00", "2-00:00:01", "UNLIMITED", "NOT_SET"].map(read_time);
    assert_eq!(
        read.map(|it| Some(it?.as_secs())),
        [Some(59), Some(3600), Some(172_801), None, None]
    );
}

#[test]
fn a_folder_has_one_name_however_it_is_spelled() {
    let top = tempfile::tempdir().unwrap();
    std::fs::create_dir(top.path().join("cluster")).unwrap();
    std::os::unix::fs::symlink("cluster", top.path().join("link")).unwrap();
    let name = |spelling| name_for(&top.path().join(spelling)).unwrap();
    for spelling in ["cluster/", "link", "cluster/../cluster"] {
        assert_eq!(name(spelling), name("cluster"));
    }
}

#[test]
fn every_form_of_a_new_jobs_id_is_read() {
    for (line, read) in [
        ("17\r", Some((17, None))),
        ("17;other", Some((17, Some("other")))),
        ("Submitted batch job 17", Some((17, None))),
        ("Submitted batch job 17 on cluster other", Some((17, Some("other")))),
        ("17 nodes are down; sorry", None),
    ] {
        assert_eq!(read_submission(line), read);
    }
}
