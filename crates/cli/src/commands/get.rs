//! `allback get`.

use std::path::PathBuf;
use std::sync::mpsc::{self, Receiver};
use std::thread;
use std::time::{Duration, Instant};

use allback::{ClientOptions, Downloaded, Job};
use allback_protocol::text::{indented, one_line};
use anyhow::{Context, Result};
use bytesize::ByteSize;
use indicatif::HumanCount;
use serde_json::json;

use super::{job, parse_time};
use crate::exit::Exit;
use crate::interrupt::with_client;
use crate::output::{self, Output};

/// How often it looks whether the job has only parked tasks left.
const LOOK_EVERY: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Args {
    /// The job's name
    name: String,
    /// The folder that gets results.jsonl, tables.jsonl and tables/
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// Stop waiting for the verdict after this long, as in 90s or 2h. The job carries on
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    timeout: Option<Duration>,
    #[command(flatten)]
    client: ClientOptions,
}

pub fn run(Args { name, out: dir, timeout, client }: Args, out: Output) -> Result<Exit> {
    with_client(client, move |client| {
        let failure = || format!("cannot write job {name} to {}", dir.display());
        // Otherwise a wrong folder would be reported only after the verdict, which may take hours.
        Job::check_download(&dir).with_context(failure)?;
        let (began, job) = (Instant::now(), job::find(client, &name)?);
        let mut stall = None;
        let verdict = loop {
            let left = timeout.unwrap_or(Duration::MAX).saturating_sub(began.elapsed());
            let status = job.wait_timeout(left.min(LOOK_EVERY))?;
            if let Some(verdict) = status.verdict {
                break verdict;
            } else if left <= LOOK_EVERY || status.parked.tasks > 0 && is_stalled(&job, &mut stall)?
            {
                output::note("the job has no verdict, so nothing was written");
                job::show(&status, out)?;
                return Ok(Exit::StillRunning);
            } else if began.elapsed() < 2 * LOOK_EVERY {
                output::note("waiting for the job's verdict");
            }
        };
        let Downloaded { results, tables, bytes } = job.download(&dir).with_context(failure)?;
        let mut json =
            json!({ "name": name, "results": results, "tables": tables, "bytes": bytes });
        job::add_verdict(&mut json, &verdict);
        let rows = output::table([
            ["  results written".into(), HumanCount(results).to_string()],
            ["  tables written".into(), HumanCount(tables).to_string()],
            ["  their size".into(), ByteSize(bytes).display().si().to_string()],
        ]);
        let text = format!("job {}: {}\n{rows}", one_line(&name), indented(&verdict));
        out.print(json, text)?;
        Ok(Some(&verdict).into())
    })
}

/// Asks on another thread, so that the timeout holds while a bank is down. A question that is still `open` stands.
fn is_stalled(
    job: &Job,
    open: &mut Option<Receiver<Result<bool, allback::Error>>>,
) -> Result<bool> {
    let answer = open.get_or_insert_with(|| {
        let (job, (sender, answer)) = (job.clone(), mpsc::channel());
        thread::spawn(move || sender.send(job.is_stalled()));
        answer
    });
    let Ok(answer) = answer.recv_timeout(LOOK_EVERY) else { return Ok(false) };
    *open = None;
    Ok(answer?)
}
