//! Counts the subsets of 1 to N that have a given sum. docs/tutorial.md walks through it.

use allback::{Context, TableRef, Task, TaskError, Worker};
use serde::{Deserialize, Serialize};

/// Which subsets of 1 to `n` add up to `sum`?
#[derive(Serialize, Deserialize)]
struct Problem {
    n: u8,
    sum: u32,
}

impl Task for Problem {
    const NAME: &str = "problem";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        if self.n == 0 {
            return Err("there are no numbers to choose from".into());
        }
        let numbers = cx.put((1..=self.n).rev().collect::<Vec<u8>>())?;
        Ok(cx.spawn(&Choose { numbers, next: 0, missing: self.sum })?)
    }
}

/// Takes the next number or leaves it, with `missing` still to make up.
#[derive(Serialize, Deserialize)]
struct Choose {
    numbers: TableRef,
    next: usize,
    missing: u32,
}

impl Task for Choose {
    const NAME: &str = "choose";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        let numbers = cx.map(&self.numbers)?;
        let rest = &numbers[self.next..];
        if self.missing == 0 {
            cx.add("subsets", 1);
        } else if rest.iter().copied().map(u32::from).sum::<u32>() >= self.missing {
            let (left, taken) = (Some(self.missing), self.missing.checked_sub(rest[0].into()));
            for missing in [left, taken].into_iter().flatten() {
                cx.spawn(&Choose { numbers: self.numbers.clone(), next: self.next + 1, missing })?;
            }
        }
        Ok(())
    }
}

fn main() -> std::process::ExitCode {
    Worker::new().task::<Problem>().task::<Choose>().main()
}
