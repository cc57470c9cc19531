//! One module for each group of commands.

pub mod bench;
pub mod cluster;
pub mod credentials;
pub mod demo;
pub mod drain;
pub mod explain;
mod faults;
pub mod get;
pub mod job;
pub mod node;
mod payload;
pub mod ready;
pub mod removal;
pub mod restore;
mod settings;
pub mod slurm;
pub mod stop;
pub mod suspend;
pub mod up;
pub mod worker;

use std::time::Duration;

/// Reads a time for clap: seconds, or with a unit as in `500ms` or `2m`.
fn parse_time(text: &str) -> Result<Duration, String> {
    match text.parse() {
        Ok(seconds) => Duration::try_from_secs_f64(seconds).map_err(|error| error.to_string()),
        Err(_) => humantime::parse_duration(text).map_err(|error| error.to_string()),
    }
}
