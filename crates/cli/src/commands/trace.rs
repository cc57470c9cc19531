//! `allback trace`.

use std::fs::{self, File};
use std::path::PathBuf;
use std::time::Duration;

use allback::{Client, ClientOptions};
use allback_protocol::text::one_line;
use anyhow::{Context, Result};
use indicatif::HumanCount;
use serde_json::json;

use super::job;
use crate::exit::Exit;
use crate::output::{self, Output};

#[derive(clap::Args)]
pub struct Args {
    /// The job's name
    name: String,
    /// For how long to record, up to 600. It ends sooner if the job does
    #[arg(long, default_value_t = 10.0)]
    seconds: f64,
    /// The file to write, in Chrome's trace format, as for Perfetto
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    #[command(flatten)]
    client: ClientOptions,
}

pub fn run(Args { name, seconds, out: file, client }: Args, out: Output) -> Result<Exit> {
    let job = job::find(&Client::connect(client)?, &name)?;
    let time = Duration::try_from_secs_f64(seconds).unwrap_or_default();
    let failure = || format!("cannot write {}", file.display());
    job.check_trace(time)?;
    // Otherwise a wrong path would be reported only after the recording.
    let is_new = fs::symlink_metadata(&file).is_err();
    File::options().create(true).append(true).open(&file).with_context(failure)?;
    // A trace that is refused or interrupted must leave no empty file.
    if is_new {
        fs::remove_file(&file).with_context(failure)?;
    }
    let trace = job.trace(time)?;
    fs::write(&file, trace.to_json()).with_context(failure)?;
    let (workers, runs, left_out) = (trace.workers(), trace.runs(), trace.runs_left_out());
    let rows = output::table([
        ["  workers".into(), workers.to_string()],
        ["  runs shown".into(), HumanCount(runs as u64).to_string()],
        ["  shorter runs counted".into(), HumanCount(left_out).to_string()],
    ]);
    out.print(
        json!({ "name": name, "workers": workers, "runs": runs, "runs_left_out": left_out }),
        format_args!("job {}: traced to {}\n{rows}", one_line(&name), one_line(file.display())),
    )?;
    Ok(Exit::Success)
}
