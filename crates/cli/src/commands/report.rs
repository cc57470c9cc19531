//! `allback report`.

use std::path::PathBuf;

use allback::{Client, ClientOptions};
use anyhow::{Result, ensure};

use super::job::{NewProgram, find};
use crate::exit::Exit;
use crate::output::Output;

#[derive(clap::Args)]
pub struct Args {
    /// The job's name
    name: String,
    /// Fail unless the job was submitted with this program, and has had no other
    #[arg(long, value_name = "PATH")]
    program: Option<PathBuf>,
    /// The words that the program was started by, if any
    #[arg(last = true, requires = "program")]
    command: Vec<String>,
    #[command(flatten)]
    client: ClientOptions,
}

pub fn run(Args { name, program, command, client }: Args, out: Output) -> Result<Exit> {
    let program = NewProgram { program, command }.read()?;
    let report = find(&Client::connect(client)?, &name)?.report()?;
    if let Some(program) = program {
        let digest = program.digest(false).to_string();
        let theirs = report.program.as_deref().unwrap_or("none");
        ensure!(theirs == digest, "that program's digest is {digest}, and the job's is {theirs}");
        ensure!(
            !report.is_program_replaced,
            "the job began with that program, but may have been given another"
        );
        ensure!(
            report.other_files == program.digest_of_other_files().map(|it| it.to_string()),
            "the job had that code, but other files beside the code, which its tasks may have read"
        );
    }
    out.print(&report, &report)?;
    Ok(Exit::Success)
}
