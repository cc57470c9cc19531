//! Slurm's own commands: `sbatch`, `squeue` and `scancel`.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, ensure};

/// Slurm's number for an allocation.
pub type Id = u64;

/// One cluster's part of Slurm's queue.
pub struct Queue {
    /// It has the cluster's folder in it, so that no other cluster takes these allocations for its
    /// own, and the next process in that folder does.
    name: String,
    script: PathBuf,
    logs: PathBuf,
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
pub struct Listed {
    pub limit: Option<TimeLimit>,
    pub is_running: bool,
    pub is_suspended: bool,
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
        std::fs::create_dir_all(&logs)
            .and_then(|()| std::fs::write(&path, script))
            .with_context(|| format!("cannot write to {}", dir.display()))?;
        let queue = Queue { name: name_for(dir)?, script: path, logs };
        queue.sbatch("--test-only").context("Slurm would not take an allocation")?;
        Ok(queue)
    }

    /// These flags win over the user's, which are in the script.
    fn sbatch(&self, mode: &str) -> Result<String> {
        let logs = self.logs.display().to_string().replace('%', "%%");
        let mut sbatch = Command::new("sbatch");
        sbatch.args([mode, "--nodes=1", "--no-requeue", &format!("--job-name={}", self.name)]);
        // `up` cuts the logs while they are being written.
        sbatch.arg("--open-mode=append");
        run(sbatch.arg(format!("--output={logs}/slurm-%j.log")).arg(&self.script))
    }
}

impl Slurm for Queue {
    fn submit(&self) -> Result<Id> {
        let said = self.sbatch("--parsable")?;
        let id = said.trim().split(';').next().and_then(|id| id.parse().ok());
        id.with_context(|| format!("sbatch gave no job id, but {said:?}"))
    }

    fn list(&self) -> Result<BTreeMap<Id, Listed>> {
        let format = "--format=%i|%T|%l|%L|%j";
        let said = run(Command::new("squeue").args(["--me", "--all", "--noheader", format]))?;
        let read = |line: &str| {
            let [id, state, whole, left, name] = line.splitn(5, '|').collect::<Vec<_>>()[..] else {
                return None;
            };
            let is_running = state == "RUNNING";
            let times = read_time(whole).zip(read_time(left)).filter(|_| is_running);
            let limit = times.map(|(whole, left)| TimeLimit { whole, left });
            let is_suspended = matches!(state, "SUSPENDED" | "STOPPED");
            (name == self.name)
                .then_some((id.parse().ok()?, Listed { limit, is_running, is_suspended }))
        };
        Ok(said.lines().filter_map(read).collect())
    }

    /// A plain `scancel` would kill the workers after Slurm's `KillWait`.
    fn drain(&self, id: Id) -> Result<()> {
        run(Command::new("scancel").args(["--batch", "--signal=TERM", &id.to_string()])).map(drop)
    }

    fn cancel(&self, ids: impl IntoIterator<Item = Id>) -> Result<()> {
        let ids: Vec<_> = ids.into_iter().map(|id| id.to_string()).collect();
        if ids.is_empty() { Ok(()) } else { run(Command::new("scancel").args(ids)).map(drop) }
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

fn run(command: &mut Command) -> Result<String> {
    // A user's defaults for these two could hide allocations from us.
    let filters = std::env::vars_os().map(|(name, _)| name).filter(|name| {
        name.to_str().is_some_and(|it| it.starts_with("SQUEUE_") || it.starts_with("SCANCEL_"))
    });
    filters.for_each(|name| _ = command.env_remove(name));
    let program = command.get_program().display().to_string();
    let output = command.stdin(Stdio::null()).output();
    let output = output.with_context(|| format!("cannot run Slurm's {program}"))?;
    let complaint = String::from_utf8_lossy(&output.stderr);
    ensure!(
        output.status.success(),
        "{program} ended with {}: {}",
        output.status,
        complaint.trim()
    );
    Ok(String::from_utf8_lossy(&output.stdout).into())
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
