//! The whole system on real processes, driven as a user would drive it.

mod api;
mod bad_input;
mod bounds;
mod browser;
mod bursts;
mod come_and_go;
mod commands;
mod contents;
#[allow(dead_code, reason = "these tests only count what it finds")]
#[path = "../../../../check/src/copies.rs"]
mod copies;
mod crashes;
mod docs;
mod duplicate_disks;
mod early_results;
mod explain;
mod full_log;
mod goals;
mod goodbyes;
mod harness;
mod limits;
mod names;
mod odd_uses;
mod operators;
mod outages;
mod output;
mod pauses;
mod programs;
mod provers;
mod reading;
mod removals;
mod replicas;
mod roles;
mod saving;
mod scheduling;
mod scopes;
mod shapes;
mod shared;
mod slurm;
mod spill;
mod stalls;
mod starts;
mod tasks;
mod time_limits;
mod unsaved_tables;
mod workloads;
