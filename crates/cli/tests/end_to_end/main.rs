//! The whole system on real processes, driven as a user would drive it.

mod api;
mod bad_input;
mod commands;
mod contents;
mod explain;
mod harness;
mod membership;
mod provers;
mod scheduling;
mod scopes;
mod tasks;
mod workloads;
