//! `allback stop`.

use allback::ClientOptions;
use anyhow::Result;

use crate::exit::Exit;
use crate::local::stop_cluster;
use crate::output::Output;

pub fn run(options: ClientOptions, out: Output) -> Result<Exit> {
    let stopped = stop_cluster(&options)?;
    let mut text =
        "Every bank has stopped. This release or any later one can start them.".to_owned();
    for address in &stopped.missed {
        text += &format!("\nThe replica at {address} has missed it, and will catch up then.");
    }
    out.print(stopped, text)?;
    Ok(Exit::Success)
}
