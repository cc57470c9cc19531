//! `allback suspend` and `resume`.

use std::ffi::OsString;
use std::time::Duration;

use allback::{BackupFlags, Client, ClientOptions, JobCopy, ResumeOptions};
use allback_protocol::text::one_line;
use anyhow::{Context, Result};
use bytesize::ByteSize;
use serde_json::json;

use super::job::{NewProgram, find, follow, put, show};
use super::parse_time;
use super::settings::SettingsArgs;
use crate::exit::Exit;
use crate::interrupt::with_client;
use crate::output::Output;

const KEPT: &str = "and the place keeps its last whole copy, if it has one";

#[derive(clap::Args)]
pub struct SuspendArgs {
    /// The job's name
    name: String,
    /// A folder, or s3://BUCKET/PREFIX with the usual AWS_ variables. See docs/suspending.md
    #[arg(long, value_name = "PLACE")]
    to: OsString,
    /// Only make a backup, and let the job go on
    #[arg(long)]
    keep_running: bool,
    /// How long running tasks have to finish or to save their progress [default: 3s]
    #[arg(long, value_name = "TIME", value_parser = parse_time, conflicts_with = "keep_running")]
    grace: Option<Duration>,
    #[command(flatten)]
    client: ClientOptions,
}

#[derive(clap::Args)]
#[command(mut_arg("back_up_to", |arg| arg.requires("wait")))]
pub struct ResumeArgs {
    /// The folder or S3 address that the job was suspended to
    place: OsString,
    /// Give the job another name than it had
    #[arg(long)]
    name: Option<String>,
    /// Give it another owner than it had. It also keeps its other settings, but for those named here
    #[arg(long, value_name = "NAME")]
    owner: Option<String>,
    #[command(flatten)]
    settings: SettingsArgs,
    /// For a rechecked job: no host whose runs count in the copy unchecked has been caught or disputed since
    #[arg(long)]
    trust_unchecked: bool,
    /// Then do as `allback wait` does
    #[arg(long)]
    wait: bool,
    #[command(flatten)]
    backups: BackupFlags,
    #[command(flatten)]
    client: ClientOptions,
    #[command(flatten)]
    program: NewProgram,
}

pub fn suspend(args: SuspendArgs, out: Output) -> Result<Exit> {
    let SuspendArgs { name, to, keep_running, grace, client } = args;
    let exit = with_client(client, move |client| {
        find(client, &name)?;
        let grace = grace.unwrap_or(Client::SUSPEND_GRACE);
        let (JobCopy { place, bytes }, done) = match keep_running {
            true => (
                client.back_up(&name, to).context(format!("the backup has failed, {KEPT}"))?,
                "backed up",
            ),
            false => (client.suspend_with_grace(&name, to, grace)?, "suspended"),
        };
        let text = one_line(format_args!("job {name}: {done} to {place} ({})", ByteSize(bytes)));
        let json =
            json!({ "name": name, "place": place, "bytes": bytes, "suspended": !keep_running });
        out.print(json, text)?;
        Ok(Exit::Success)
    })?;
    if keep_running && matches!(exit, Exit::Interrupted) {
        tracing::warn!("the backup was interrupted, {KEPT}");
    }
    Ok(exit)
}

pub fn resume(args: ResumeArgs, out: Output) -> Result<Exit> {
    let program = args.program.read()?;
    let digest = program.as_ref().map(|it| it.digest(true).into());
    with_client(args.client, move |client| {
        let client =
            &args.backups.apply(client.with_job_options(args.settings.options(args.owner)));
        let job = loop {
            let shipped = program.as_ref().map(|it| put(it, client)).transpose()?;
            let (name, program) = (args.name.clone(), shipped.map(|it| it.table().clone()));
            let options = ResumeOptions { name, program };
            match client.resume_as((&args.place).into(), options, digest, args.trust_unchecked) {
                // That has voided the program's table, which can be put anew.
                Err(allback::Error::Fenced) => {}
                job => break job?,
            }
        };
        // Watching needs no identity, so a wait of days has no lease to keep. Backups need one.
        if args.backups.backups().is_none() {
            client.leave();
        }
        if args.wait {
            return follow(client, &job, None, out);
        }
        show(&job.status()?, out)?;
        Ok(Exit::Success)
    })
}
