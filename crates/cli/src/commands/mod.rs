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
pub mod report;
pub mod restore;
mod settings;
pub mod slurm;
pub mod stop;
pub mod suspend;
pub mod trace;
pub mod up;
pub mod worker;

use allback::parse_time;
