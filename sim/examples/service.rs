//! Times small jobs beside a huge one and a flood, in simulated time.

use std::time::Duration;

use allback_sim::{Fault, Service, World, ms};
use clap::Parser;

/// Prints how much longer than their longest paths small jobs take
#[derive(Parser)]
struct Flags {
    /// What is drawn
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// How many banks there are
    #[arg(long, default_value_t = 2)]
    banks: u16,
    /// How many workers there are
    #[arg(long, default_value_t = 12)]
    workers: usize,
    /// How many slots each has
    #[arg(long, default_value_t = 8)]
    slots: u32,
    /// The mean time of a task of the huge job and of the flood
    #[arg(long, default_value_t = 5000)]
    long_ms: u64,
    /// That of a small job's, which has seven on average
    #[arg(long, default_value_t = 20)]
    short_ms: u64,
    /// How many small jobs come in a second
    #[arg(long, default_value_t = 100.0)]
    rate: f64,
    /// For how long
    #[arg(long, default_value_t = 30)]
    seconds: u64,
    /// How many owners they have
    #[arg(long, default_value_t = 50)]
    owners: u32,
    /// How many jobs the flood has
    #[arg(long, default_value_t = 1000)]
    flood: usize,
    /// Have a machine lose its power halfway
    #[arg(long)]
    fail: bool,
}

fn main() {
    let Flags {
        seed,
        banks,
        workers,
        slots,
        long_ms,
        short_ms,
        rate,
        seconds,
        owners,
        flood,
        fail,
    } = Flags::parse();
    let (long_task, short_task, span) = (ms(long_ms), ms(short_ms), Duration::from_secs(seconds));
    let power_off: fn(&World) -> Fault = |world| Fault::PowerOff(world.worker(2));
    let fault = fail.then_some(power_off);
    let service = Service {
        seed,
        banks,
        workers,
        slots,
        long_task,
        short_task,
        rate,
        span,
        owners,
        flood,
        fault,
    };
    let delays = service.run(&mut service.world(false));
    let [median, p90, p99, worst] =
        [0.5, 0.9, 0.99, 1.0].map(|it| delays.quantile(it).as_secs_f64());
    let busy = 100.0 * delays.busy;
    println!(
        "median {median:.3} s, p90 {p90:.3}, p99 {p99:.3}, worst {worst:.3}; slots {busy:.1}% busy"
    );
}
