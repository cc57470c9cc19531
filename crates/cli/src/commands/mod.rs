//! One module for each group of commands.

pub mod bench;
pub mod cluster;
pub mod demo;
pub mod explain;
mod faults;
pub mod job;
pub mod node;
pub mod up;
