//! Runs one of Slurm's commands, which may fail or hang.

use std::fs::File;
use std::io::{Read, Seek};
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rustix::process::{Pid, Signal, kill_process_group};

/// Slurm itself gives up on its controller after 10 s, unless a site has raised that.
const PATIENCE: Duration = Duration::from_secs(30);
/// A user's defaults that could hide allocations from us, multiply them, or keep `sbatch` from returning.
const MISLEADING: [&str; 4] = ["SQUEUE_", "SCANCEL_", "SBATCH_ARRAY_INX", "SBATCH_WAIT"];

/// Gives its output, if it succeeds.
pub fn run(command: &mut Command) -> Result<String> {
    run_within(PATIENCE, command)
}

fn run_within(patience: Duration, command: &mut Command) -> Result<String> {
    for (name, _) in std::env::vars_os() {
        if MISLEADING.iter().any(|start| name.to_string_lossy().starts_with(start)) {
            command.env_remove(name);
        }
    }
    let program = command.get_program().display().to_string();
    // A pipe would have no end for as long as a child of a site's wrapper lives.
    let (output, complaint) = (tempfile::tempfile()?, tempfile::tempfile()?);
    command.stdin(Stdio::null()).stdout(output.try_clone()?).stderr(complaint.try_clone()?);
    // If only a site's wrapper were killed, its `sbatch` would keep trying, and make a job later.
    command.process_group(0);
    let mut child = command.spawn().with_context(|| format!("cannot run Slurm's {program}"))?;
    let began = Instant::now();
    while child.try_wait()?.is_none() {
        if began.elapsed() > patience {
            kill_process_group(Pid::from_child(&child), Signal::KILL)?;
            child.wait()?;
            bail!("{program} did not end within {patience:?}");
        }
        std::thread::sleep(Duration::from_millis(10));
    }
    let status = child.wait()?;
    ensure!(status.success(), "{program} ended with {status}: {}", text(complaint)?.trim());
    text(output)
}

fn text(mut file: File) -> Result<String> {
    let mut bytes = Vec::new();
    file.rewind().and_then(|()| file.read_to_end(&mut bytes))?;
    Ok(String::from_utf8_lossy(&bytes).into())
}

#[test]
fn a_command_that_hangs_is_given_up_with_all_that_it_has_started() {
    let (mut reader, writer) = std::os::unix::net::UnixStream::pair().unwrap();
    let mut wrapper = Command::new("sh");
    let inherit = move || Ok(rustix::io::fcntl_setfd(&writer, rustix::io::FdFlags::empty())?);
    // SAFETY: that is a plain system call.
    unsafe { wrapper.args(["-c", "sleep 100; true"]).pre_exec(inherit) };
    let error = run_within(Duration::from_millis(200), &mut wrapper);
    assert_eq!(error.unwrap_err().to_string(), "sh did not end within 200ms");
    drop(wrapper);
    reader.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    assert_eq!(reader.read(&mut [0]).expect("its child lives on"), 0);
}
