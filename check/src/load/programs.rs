//! Programs that travel with their jobs. `programs.py` has some and knows their right ends, and `warm.py` has more.

use std::process::Command;

use allback::{Client, Error};

use crate::record::{self, Entry};
use crate::rig::PYTHON;

/// Runs the next of the first script's trials.
pub fn trial(_: &Client, name: &str, number: u64) -> Result<Option<String>, Error> {
    Ok(run("programs.py", name, number).1)
}

/// Runs jobs that share their processes, and passes on to the judge what they gave.
pub fn warm(_: &Client, name: &str, number: u64) -> Result<Option<String>, Error> {
    let (printed, mut wrong) = run("warm.py", name, number);
    for line in printed.lines() {
        match serde_json::from_str(line) {
            Ok(job) => record::write(Entry::Served(job)),
            Err(error) => wrong = Some(format!("{line}: {error}")),
        }
    }
    Ok(wrong)
}

/// Runs a script in a process of its own. Gives what it has printed, and its last words if it has failed.
fn run(file: &str, name: &str, number: u64) -> (String, Option<String>) {
    let python = std::env::var(PYTHON).expect("the rig names the interpreter");
    let allback = std::env::current_exe().expect("it has a path").with_file_name("allback");
    let mut script = Command::new(python);
    script.args([file, name, &number.to_string()]).env("ALLBACK", allback);
    let output = script.output().expect("the interpreter starts");
    let said = String::from_utf8_lossy(&output.stderr);
    eprint!("{said}");
    let wrong = (!output.status.success()).then(|| said.lines().last().unwrap_or("no word").into());
    (String::from_utf8_lossy(&output.stdout).into(), wrong)
}
