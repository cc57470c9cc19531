//! Workers in Slurm's allocations.
//!
//! The `scaler` runs beside a cluster. It asks `demand` how many allocations there should be, and
//! gets them from the `queue`. Each of them runs `allocation`.

pub mod allocation;
mod command;
mod demand;
mod queue;
mod scaler;

use std::convert::Infallible;
use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use allback::{Client, ClientOptions};
use anyhow::{Context, Result};
use parking_lot::Mutex;

use self::queue::Queue;
use self::scaler::Scaler;

const LOOK_EVERY: Duration = Duration::from_secs(1);

/// The flags that `up --slurm` and `slurm` share.
#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Slurm")]
#[group(id = "allocations")]
pub struct Options {
    /// What to ask of sbatch for each allocation, which is on one node, as in
    /// "--partition=short --exclusive --time=1:00:00"
    #[arg(long, env = "ALLBACK_SBATCH", value_name = "FLAGS", allow_hyphen_values = true)]
    #[arg(value_parser = vet_flags)]
    sbatch: Option<String>,
    /// The most allocations that run or are queued at once
    #[arg(long, env = "ALLBACK_MAX_ALLOCATIONS", value_name = "N", default_value_t = 4)]
    max_allocations: u16,
    /// How long an allocation is kept that the tasks have no use for
    #[arg(long, env = "ALLBACK_IDLE_TIMEOUT", value_name = "TIME", default_value = "1m")]
    #[arg(value_parser = humantime::parse_duration)]
    idle_timeout: Duration,
    /// How long running tasks get to finish before an allocation ends. The rest run again elsewhere
    #[arg(long, env = "ALLBACK_DRAIN_TIMEOUT", value_name = "TIME", default_value = "1m")]
    #[arg(value_parser = humantime::parse_duration)]
    drain_timeout: Duration,
    /// Run a worker for every N cores of an allocation [default: one for all of them]
    #[arg(long, env = "ALLBACK_CORES_PER_WORKER", value_name = "N")]
    #[arg(value_parser = clap::value_parser!(u16).range(1..))]
    cores_per_worker: Option<u16>,
}

/// What the allocations' workers are, and whom they work for.
pub struct Workers<'a> {
    pub cluster: &'a ClientOptions,
    /// Without one, they are plain `allback worker`s.
    pub program: &'a [OsString],
    /// Their settings, besides those that `sbatch` passes on from this process's environment.
    pub variables: Vec<(&'static str, String)>,
    /// The folders that they must not see.
    pub secrets: Vec<PathBuf>,
}

/// Owns a cluster's allocations: dropping it cancels them.
pub struct Allocations(Arc<Mutex<Option<Scaler<Queue>>>>);

impl Allocations {
    /// Makes sure that Slurm would grant one. `dir` must be absolute, and visible to Slurm's nodes.
    pub fn new(dir: &Path, options: &Options, workers: Workers) -> Result<Allocations> {
        let flags = options.sbatch.as_deref().unwrap_or_default();
        let queue = Queue::open(dir, &script(options, workers)?, flags)?;
        Ok(Allocations(Arc::new(Mutex::new(Some(Scaler::new(queue, options))))))
    }

    /// The work of following the cluster's load, for another thread. It ends only with the cluster.
    pub fn follow(&self) -> impl FnOnce(&Client) -> Result<Infallible> + Send + use<> {
        let scaler = self.0.clone();
        move |client| {
            loop {
                let status = client.status()?;
                let outcome =
                    scaler.lock().as_mut().map(|it| it.handle_status(&status, Instant::now()));
                // Slurm's controller may just be restarting, and the workers carry on meanwhile.
                if let Some(Err(error)) = outcome {
                    tracing::warn!("{error:#}");
                }
                thread::sleep(LOOK_EVERY);
            }
        }
    }

    /// Cancels them, and asks for no more.
    pub fn stop(&self) -> Result<()> {
        self.0.lock().take().map_or(Ok(()), Scaler::stop)
    }
}

impl Drop for Allocations {
    fn drop(&mut self) {
        if let Err(error) = self.stop() {
            tracing::warn!("{error:#}");
        }
    }
}

/// Refuses the flags with which one `sbatch` makes several jobs or none, or does not return.
fn vet_flags(flags: &str) -> Result<String, String> {
    let is_refused = |word: &&str| {
        ["--wait", "hetjob", "packjob"].contains(word)
            || ["--ar", "-a", "-W", "--te"].iter().any(|start| word.starts_with(start))
    };
    let words = shlex::split(flags).ok_or("a quotation has no end")?;
    match words.iter().map(String::as_str).find(is_refused) {
        Some(flag) => Err(format!("each allocation is one plain job, so `{flag}` cannot be used")),
        None => Ok(flags.into()),
    }
}

/// The batch script. The user's flags go into it as they are, so that Slurm reads them in its own way.
fn script(
    options: &Options,
    Workers { cluster, program, mut variables, secrets }: Workers,
) -> Result<String> {
    let text = |word: OsString| word.into_string().ok().context("a path or argument is not UTF-8");
    let time = |time| humantime::format_duration(time).to_string();
    variables.extend([
        ("ALLBACK_JOIN", cluster.join.join(",")),
        ("ALLBACK_IDLE_TIMEOUT", time(options.idle_timeout)),
        ("ALLBACK_DRAIN_TIMEOUT", time(options.drain_timeout)),
    ]);
    variables
        .extend(options.cores_per_worker.map(|it| ("ALLBACK_CORES_PER_WORKER", it.to_string())));
    variables.extend(std::env::var("ALLBACK_PYTHON").ok().map(|it| ("ALLBACK_PYTHON", it)));
    if let Some(dir) = &cluster.credentials {
        // Of a whole cluster's folder, which has the authority's key, tasks are shown only their part.
        let dir = Some(dir.join("worker")).filter(|own| own.exists()).unwrap_or(dir.clone());
        variables.push(("ALLBACK_CREDENTIALS", text(std::path::absolute(dir)?.into())?));
    }
    let allback = text(std::env::current_exe()?.into())?;
    let mut command = vec![allback.clone(), "allocation".into()];
    for folder in secrets {
        command.extend(["--hide".into(), text(folder.into())?]);
    }
    command.push("--".into());
    match program {
        [] => command.extend([allback, "worker".into()]),
        _ => command.extend(program.iter().cloned().map(text).collect::<Result<Vec<_>>>()?),
    }

    let mut script = String::from("#!/bin/sh\n");
    script.extend(
        options.sbatch.iter().flat_map(|it| it.lines()).map(|it| format!("#SBATCH {it}\n")),
    );
    for (name, value) in variables {
        script += &format!("export {name}={}\n", shlex::try_quote(&value)?);
    }
    Ok(script + &format!("exec {}\n", shlex::try_join(command.iter().map(String::as_str))?))
}
