//! Programs that travel with their jobs. `programs.py` has them, and knows their right ends.

use std::process::Command;

use allback::{Client, Error};

use crate::rig::PYTHON;

/// Runs the next of that script's trials, in a process of its own.
pub fn trial(_: &Client, name: &str, number: u64) -> Result<Option<String>, Error> {
    let python = std::env::var(PYTHON).expect("the rig names the interpreter");
    let allback = std::env::current_exe().expect("it has a path").with_file_name("allback");
    let mut script = Command::new(python);
    script.args(["programs.py", name, &number.to_string()]).env("ALLBACK", allback);
    let output = script.output().expect("the interpreter starts");
    let said = String::from_utf8_lossy(&output.stderr);
    eprint!("{said}");
    Ok((!output.status.success()).then(|| said.lines().last().unwrap_or("no word").into()))
}
