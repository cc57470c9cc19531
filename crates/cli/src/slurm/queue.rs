//! Slurm's own commands: `sbatch`, `squeue` and `scancel`.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};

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
    /// The site's clusters that the user has named, as for `--clusters`. It is empty for the default one.
    named: String,
    /// Those on which allocations may be. Once one is seen, the next go to its cluster too, since
    /// each cluster numbers its jobs by itself.
    clusters: RefCell<String>,
    /// Tells that to the next process, whose flags may differ.
    clusters_note: PathBuf,
    /// Those last listed, and those submitted since. They count even if the site has renamed them.
    known: RefCell<BTreeSet<Id>>,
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
    /// The flag with which Slurm's commands reach the allocations, if they need one.
    fn clusters_flag(&self) -> Option<String>;
}

/// What Slurm says of an allocation.
#[derive(Default)]
pub struct Listed {
    pub limit: Option<TimeLimit>,
    pub is_running: bool,
    pub is_suspended: bool,
    /// It is over, and Slurm only cleans up after it.
    pub is_ending: bool,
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
    pub fn open(dir: &Path, script: &str, flags: &str) -> Result<Queue> {
        let (path, logs) = (dir.join("allocation.sh"), dir.join("logs"));
        fs::create_dir_all(&logs)
            .and_then(|()| fs::write(&path, script))
            .with_context(|| format!("cannot write to {}", dir.display()))?;
        // As for `sbatch`, a variable wins over a flag in the script.
        let variable = |name| std::env::var(name).ok().filter(|it| !it.is_empty());
        let named = variable("SLURM_CLUSTERS").or(variable("SBATCH_CLUSTERS"));
        let named = named.or(read_clusters(flags)).unwrap_or_default();
        let (clusters, clusters_note) = (named.clone().into(), dir.join("slurm-cluster"));
        let (name, known) = (name_for(dir)?, RefCell::default());
        let queue = Queue { name, script: path, logs, named, clusters, clusters_note, known };
        queue.sbatch("--test-only").context("Slurm would not take an allocation")?;
        if let Ok(earlier) = fs::read_to_string(&queue.clusters_note) {
            queue.clusters.replace(earlier);
        }
        Ok(queue)
    }

    fn command(&self, program: &str) -> Command {
        let mut command = Command::new(program);
        command.args(self.clusters_flag());
        command
    }

    fn keep_to(&self, clusters: &str) {
        let is_new = self.clusters.replace(clusters.into()) != clusters;
        if (is_new || !self.clusters_note.exists())
            && let Err(error) = fs::write(&self.clusters_note, clusters)
        {
            // On a full disk, a stop must still be able to list the allocations and cancel them.
            tracing::warn!("cannot write {}: {error}", self.clusters_note.display());
            _ = fs::remove_file(&self.clusters_note);
        }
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
        ensure!(
            self.named.is_empty() || self.clusters_flag().is_some(),
            "no allocation goes to {} while earlier ones are on the default cluster",
            self.named
        );
        let said = self.sbatch("--parsable")?;
        let answers = BTreeMap::from_iter(said.lines().filter_map(read_submission));
        let [(&id, cluster)] = Vec::from_iter(&answers)[..] else {
            // `--quiet` gives no id, and a number in a site's banner may be that of another job.
            let earlier = self.known.borrow().clone();
            let new = self.list()?.into_keys().rfind(|id| !earlier.contains(id));
            return new.with_context(|| format!("sbatch gave no job id, but {said:?}"));
        };
        self.known.borrow_mut().insert(id);
        let asked = self.clusters.borrow().clone();
        self.keep_to(cluster.unwrap_or(&asked));
        Ok(id)
    }

    fn list(&self) -> Result<BTreeMap<Id, Listed>> {
        // Unlike `%i`, `%A` is a plain number for any job, and the one that its workers are told.
        // Only the headers say which cluster a job is on.
        let flags = ["--me", "--all", "--federation", "--format=%A|%T %r|%l|%L|%j"];
        let said = run(self.command("squeue").args(flags))?;
        let (cluster, listed) = read_list(&said, &self.name, &self.known.borrow())?;
        if listed.is_empty() {
            self.keep_to(&self.named);
        } else if let Some(cluster) = cluster {
            self.keep_to(cluster);
        }
        self.known.replace(listed.keys().copied().collect());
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

    fn clusters_flag(&self) -> Option<String> {
        let clusters = self.clusters.borrow();
        (!clusters.is_empty()).then(|| format!("--clusters={clusters}"))
    }
}

/// The same however the folder is spelled, or a resumed cluster would not find its allocations.
fn name_for(dir: &Path) -> Result<String> {
    let dir = dir.canonicalize().with_context(|| format!("cannot find {}", dir.display()))?;
    let name = format!("allback:{}", dir.display());
    // The first would hide the allocations in a list, and the second would spoil the path of their logs.
    ensure!(
        !name.contains(['\n', '\\']),
        "Slurm cannot take the line break or backslash in {dir:?}"
    );
    Ok(name)
}

/// The value of the last `-M` or `--clusters` among the flags of `sbatch`.
fn read_clusters(flags: &str) -> Option<String> {
    let (mut words, mut last) = (shlex::Shlex::new(flags), None);
    while let Some(word) = words.next() {
        let starts = ["-M", "--cluster=", "--clusters="];
        last = match word.as_str() {
            "-M" | "--cluster" | "--clusters" => words.next(),
            _ => starts.iter().find_map(|it| word.strip_prefix(it)).map(String::from).or(last),
        };
    }
    last
}

/// Reads `ID` or `ID;CLUSTER`, or the same in words, from a site's wrapper that ignores `--parsable`.
fn read_submission(line: &str) -> Option<(Id, Option<&str>)> {
    let line = line.trim().trim_start_matches("Submitted batch job ");
    match line.split_once(';').or(line.split_once(" on cluster ")) {
        Some((id, cluster)) => Some((id.parse().ok()?, Some(cluster))),
        None => Some((line.parse().ok()?, None)),
    }
}

/// The jobs that have this `name` or are `known`, on the first cluster that has any.
fn read_list<'a>(
    said: &'a str,
    name: &str,
    known: &BTreeSet<Id>,
) -> Result<(Option<&'a str>, BTreeMap<Id, Listed>)> {
    let (mut cluster, mut listed) = (None, BTreeMap::new());
    for line in said.lines() {
        if let Some(next) = line.strip_prefix("CLUSTER: ") {
            if !listed.is_empty() {
                break;
            }
            cluster = Some(next.trim());
        }
        let Some((id, rest)) = line.split_once('|') else { continue };
        let id = id.split(['_', '+']).next().and_then(|it| it.trim().parse().ok());
        let fields = match rest.strip_suffix(name).and_then(|it| it.strip_suffix('|')) {
            Some(fields) => Some(fields),
            None if id.is_some_and(|id| known.contains(&id)) => {
                rest.rsplit_once('|').map(|it| it.0)
            }
            None => continue,
        };
        // To skip a line would be to forget an allocation, and to ask for one too many.
        let read = id.zip(fields.and_then(read_listed));
        listed.extend([read.with_context(|| format!("squeue gave {line:?}"))?]);
    }
    Ok((cluster, listed))
}

fn read_listed(fields: &str) -> Option<Listed> {
    let [state, .., whole, left] = Vec::from_iter(fields.split('|'))[..] else { return None };
    let (state, reason) = state.split_once(' ').unwrap_or((state, "None"));
    let mut listed = Listed::default();
    match state {
        "RUNNING" | "RESIZING" | "SIGNALING" => {
            let times = read_time(whole).zip(read_time(left));
            listed.limit = times.map(|(whole, left)| TimeLimit { whole, left });
            listed.is_running = true;
        }
        "SUSPENDED" | "STOPPED" => listed.is_suspended = true,
        "COMPLETING" | "STAGE_OUT" => listed.is_ending = true,
        "PENDING" => listed.waits_for = (reason != "None").then(|| reason.into()),
        // It is held, for one, or its node boots.
        _ if reason == "None" => listed.waits_for = Some(state.into()),
        _ => listed.waits_for = Some(format!("{state}, {reason}")),
    }
    Some(listed)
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

#[test]
fn every_way_to_name_clusters_is_read() {
    for flags in
        ["-M a,b", "-Ma,b", "--clusters 'a,b' -t 5", "--cluster=a,b", "-Mc\n--clusters=a,b"]
    {
        assert_eq!(read_clusters(flags).as_deref(), Some("a,b"), "{flags}");
    }
    assert_eq!(read_clusters("--cluster-constraint=a # -M b"), None);
}

#[test]
fn a_list_gives_our_jobs_in_every_state_and_no_others() {
    let said = "Welcome | to the site\nCLUSTER: a\nJOBID|STATE REASON|TIME_LIMIT|TIME_LEFT|NAME\n\
        9|RUNNING None|9:00|8:00|not ours\n\nCLUSTER: b\n\
        1|PENDING ReqNodeNotAvail, Reserved for maintenance|9:00|9:00|ours\n\
        2_0|REQUEUE_HOLD JobHeldAdmin|9:00|9:00|ours\n3+0|CONFIGURING None|9:00|9:00|ours\n\
        4|COMPLETING None|9:00|INVALID|renamed\n";
    let (cluster, listed) = read_list(said, "ours", &[4].into()).unwrap();
    assert!(cluster == Some("b") && listed[&4].is_ending);
    assert_eq!(
        Vec::from_iter(listed.iter().map(|(&id, it)| (id, it.waits_for.as_deref()))),
        [
            (1, Some("ReqNodeNotAvail, Reserved for maintenance")),
            (2, Some("REQUEUE_HOLD, JobHeldAdmin")),
            (3, Some("CONFIGURING")),
            (4, None)
        ]
    );
    assert!(read_list("N/A|RUNNING None|9:00|8:00|ours", "ours", &[].into()).is_err());
}

#[test]
fn a_folder_whose_name_would_hide_its_allocations_is_refused() {
    let dir = tempfile::TempDir::with_prefix("two\nlines").unwrap();
    assert!(name_for(dir.path()).unwrap_err().to_string().contains("line break"));
}
