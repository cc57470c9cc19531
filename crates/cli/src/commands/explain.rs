//! `allback explain`.

use allback::status::Suspect;
use allback::{AccountId, Client, ClientOptions, Error, Refusal};
use anyhow::{Result, bail};
use serde_json::{Value, json};

use crate::exit::Exit;
use crate::output::Output;

#[derive(clap::Args)]
pub struct Args {
    /// A job's name, or the id of a job, scope or table, as in 1.42
    #[arg(value_name = "JOB-OR-TABLE")]
    subject: String,
    #[command(flatten)]
    client: ClientOptions,
}

pub fn run(Args { subject, client }: Args, out: Output) -> Result<Exit> {
    let client = Client::connect(client)?;
    // An id is not looked up as a name, or `explain` could wait for the very bank that it is to ask about.
    let account = match AccountId::parse(&subject) {
        Some(id) => {
            let mut jobs = client.jobs_in_reach()?.0.into_iter();
            jobs.find(|job| job.name == subject).map_or(id, |job| job.id)
        }
        None => match client.home_of(&subject).and_then(|_| client.job(&subject)) {
            Err(Error::Refused(Refusal::NoSuchJob)) => {
                bail!("`{subject}` is neither a job's name nor an id like 1.42")
            }
            job => job?.id(),
        },
    };
    let explanation = client.explain(account)?;
    let mut json = json!(explanation);
    json["account"] = account.to_string().into();
    json["suspect"] = explanation.suspect.map(suspect_json).into();
    for (at, run) in explanation.long_runs.iter().enumerate() {
        json["long_runs"][at]["job"] = run.job.to_string().into();
        json["long_runs"][at]["worker"] = run.worker.to_string().into();
    }
    json["waits"] = allback_monitor::waits_json(&explanation.waits);
    out.print(json, explanation)?;
    Ok(Exit::Success)
}

pub fn suspect_json(Suspect { fences, depth, job }: Suspect) -> Value {
    json!({ "job": job.to_string(), "depth": depth, "fences": fences })
}
