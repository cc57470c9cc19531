//! The whole system on real processes, driven as a user would drive it.

mod api;
mod bad_input;
mod commands;
mod harness;
mod membership;
mod tasks;
mod workloads;
