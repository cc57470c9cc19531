//! One module for each group of commands.

pub mod bench;
pub mod cluster;
pub mod demo;
mod faults;
pub mod job;
pub mod node;
pub mod up;
