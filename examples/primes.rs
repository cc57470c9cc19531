//! Counts the primes in a range that starts at 2 or later. The README shows how to run it.

use allback::{Context, Task, TaskError, Worker};

#[derive(serde::Serialize, serde::Deserialize)]
struct Primes(u64, u64);

impl Task for Primes {
    const NAME: &str = "primes";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        let Primes(low, high) = self;
        if high - low > 1000 {
            cx.spawn(&Primes(low, low.midpoint(high)))?;
            cx.spawn(&Primes(low.midpoint(high), high))?;
        } else {
            let primes = (low..high).filter(|n| (2..=n.isqrt()).all(|d| n % d != 0));
            cx.add("primes", primes.count() as u64);
        }
        Ok(())
    }
}

fn main() -> std::process::ExitCode {
    Worker::new().task::<Primes>().main()
}
