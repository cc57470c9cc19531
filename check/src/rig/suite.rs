//! Runs scenarios side by side, and judges each.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;

use super::cluster::{PYTHON, libfaketime};
use super::scenarios::{FULL, QUICK, Scenario};
use super::system;
use crate::judge::judge;
use crate::judge::report::{Promise, Report, table};
use crate::record::Reader;

#[derive(clap::Args)]
pub struct Options {
    /// Run only the scenarios whose names start with one of these, such as `quick`
    only: Vec<String>,
    /// The folder with the `allback` and `allback-check` to put to the test [default: this program's]
    #[arg(long)]
    bin: Option<PathBuf>,
    /// An interpreter that has the Python package, built from the same tree
    #[arg(long, default_value = "python/.venv/bin/python")]
    python: PathBuf,
    /// Where to keep each scenario's record and logs
    #[arg(long, default_value = "target/check")]
    out: PathBuf,
    /// How many scenarios to run at once [default: one for every three cores]
    #[arg(long)]
    jobs: Option<usize>,
    /// Decides the jobs and the victims. Timing is real, so no run repeats exactly
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

/// A full run must have done this many short jobs with faults aimed at their last moments.
const AIMED_AT_JOBS: u64 = 10_000;

/// Runs the scenarios, prints the table, and says whether every promise was kept.
pub fn run(options: &Options) -> Result<bool> {
    check_machine()?;
    let this = std::env::current_exe()?;
    let bin = options.bin.as_deref().or(this.parent()).context("no folder")?.canonicalize()?;
    for program in ["allback", "allback-check"].map(|name| bin.join(name)) {
        ensure!(program.exists(), "{} is missing: run `cargo build --release`", program.display());
    }
    let chosen = |s: &&Scenario| {
        options.only.is_empty() || options.only.iter().any(|p| s.name.starts_with(p))
    };
    let scenarios: Vec<&Scenario> = FULL.iter().chain(QUICK).filter(chosen).collect();
    ensure!(!scenarios.is_empty(), "no scenario has such a name");
    if scenarios.iter().any(|scenario| scenario.needs_python()) {
        system(&format!("{} -I -", options.python.display()), "import allback")
            .context("the Python package is missing: run python/test.sh, or give --python")?;
    }

    let jobs = options.jobs.unwrap_or(std::thread::available_parallelism()?.get() / 3).max(1);
    let (waiting, reports) = (Mutex::new(scenarios.iter()), Mutex::new(Vec::new()));
    let next = || waiting.lock().next();
    std::thread::scope(|scope| {
        for _ in 0..jobs {
            scope.spawn(|| {
                while let Some(scenario) = next() {
                    let report = run_one(scenario.name, options, &bin);
                    reports.lock().push((scenario.name, report));
                }
            });
        }
    });
    let mut reports = reports.into_inner();
    reports.sort_by_key(|(name, _)| scenarios.iter().position(|scenario| scenario.name == *name));

    println!("{}", table(&reports));
    let aimed = reports.iter().filter(|(name, _)| name.contains("last-moments"));
    let aimed_at: u64 = aimed.map(|(_, report)| report.short_jobs).sum();
    let enough = !options.only.is_empty() || aimed_at >= AIMED_AT_JOBS;
    if !enough {
        println!("Only {aimed_at} short jobs were done under aimed faults, of {AIMED_AT_JOBS}.");
    }
    let passed = enough && reports.iter().all(|(_, report)| report.passed());
    println!(
        "{}. Records and logs: {}",
        if passed { "PASSED" } else { "FAILED" },
        options.out.display()
    );
    Ok(passed)
}

/// Plays one scenario. This is the first process of the namespaces that [`run`] makes for it.
pub fn play(name: &str, bin: &Path, seed: u64) -> Result<()> {
    ensure!(std::process::id() == 1, "a scenario needs namespaces of its own: use `run`");
    let scenario = FULL.iter().chain(QUICK).find(|scenario| scenario.name == name);
    scenario.context("no such scenario")?.play(bin, seed)
}

fn run_one(name: &str, options: &Options, bin: &Path) -> Report {
    let (started, dir) = (Instant::now(), options.out.join(name));
    let played = play_apart(name, &dir, bin, options);
    let lines = Reader::new(&dir.join("record")).read();
    let mut report = lines.as_ref().map(|lines| judge(lines, 0)).unwrap_or_default();
    for error in [played.err(), lines.err()].into_iter().flatten() {
        report.broken(Promise::Evidence, 0, format!("{error:#}"));
    }
    fs::write(dir.join("report.txt"), report.findings() + &report.details()).ok();
    let result = if report.passed() { "ok" } else { "FAILED" };
    eprint!("{name}: {result} ({} s)\n{}", started.elapsed().as_secs(), report.findings());
    report
}

fn play_apart(name: &str, dir: &Path, bin: &Path, options: &Options) -> Result<()> {
    fs::remove_dir_all(dir).ok();
    fs::create_dir_all(dir)?;
    let output = Command::new("unshare")
        .args(["--mount", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"])
        .arg(std::env::current_exe()?)
        .args(["play", name, &options.seed.to_string()])
        .arg(bin)
        .env(PYTHON, std::path::absolute(&options.python)?)
        .current_dir(dir)
        .stdout(File::create(dir.join("faults.log"))?)
        .output()?;
    ensure!(
        output.status.success(),
        "the rig stopped: {}",
        String::from_utf8_lossy(&output.stderr).trim()
    );
    Ok(())
}

fn check_machine() -> Result<()> {
    ensure!(
        rustix::process::geteuid().is_root(),
        "the check needs root, to make namespaces and loop devices"
    );
    let packages = "the check needs iproute2, nftables, e2fsprogs, util-linux and libfaketime";
    for tool in ["ip -V", "nft --version", "mkfs.ext4 -V", "nsenter --version"] {
        system(tool, "").context(packages)?;
    }
    libfaketime().context(packages)?;
    system("unshare --mount --net --pid --fork true", "")
        .context("this machine allows no namespaces")
}
