//! The whole system on real processes, driven as a user would drive it.

mod api;
mod bad_input;
mod browser;
mod bursts;
mod come_and_go;
mod commands;
mod contents;
mod crashes;
mod docs;
mod explain;
mod full_log;
mod harness;
mod limits;
mod operators;
mod pauses;
mod provers;
mod reading;
mod removals;
mod replicas;
mod scheduling;
mod scopes;
mod shapes;
mod stalls;
mod starts;
mod tasks;
mod workloads;
