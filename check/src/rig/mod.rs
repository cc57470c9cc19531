//! The rig: clusters of real processes on one machine, and the faults that it puts them through.
//!
//! Each scenario runs in mount, network and process namespaces of its own. Nothing that it makes
//! can touch the machine or outlive it.

mod cache;
mod cluster;
mod disk;
mod faults;
mod names;
mod network;
mod node;
mod operations;
pub mod scenarios;
mod shortage;
pub mod suite;
mod weather;

use std::io::Write;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};

pub use cluster::PYTHON;

/// Runs a command line, whose words are split at spaces, with `input` on its standard input.
fn system(line: &str, input: &str) -> Result<()> {
    let mut words = line.split_whitespace();
    let mut command = Command::new(words.next().context("an empty command")?);
    command.args(words).stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::piped());
    let mut child = command.spawn().with_context(|| format!("cannot run `{line}`"))?;
    child.stdin.take().context("no pipe")?.write_all(input.as_bytes())?;
    let output = child.wait_with_output()?;
    ensure!(
        output.status.success(),
        "`{line}`: {}",
        String::from_utf8_lossy(&output.stderr).trim()
    );
    Ok(())
}
