//! Runs pledge and reissue and its rivals on the same trees, and prints the tables of
//! `journal/unsplittable-credit.md` and `journal/collector.md`.
//!
//! ```sh
//! cargo run --release -p credit-rivals -- rivals
//! cargo run --release -p credit-rivals -- collector
//! ```

mod entrants;
mod fleet;
mod schemes;
mod tree;

use clap::{Parser, ValueEnum};

use crate::entrants::{BORROWING, Entrant, FIRST_PLEDGES, FRACTIONS, PLEDGES};
use crate::fleet::{Exhausted, Figures, Setup, Summing};
use crate::tree::Tree;

#[derive(Parser)]
struct Args {
    report: Report,
    #[arg(long, default_value_t = 32)]
    banks: usize,
    /// How many runs each row is made of.
    #[arg(long, default_value_t = 20)]
    seeds: u64,
    /// Run only the schemes whose names contain this.
    #[arg(long, default_value = "")]
    only: String,
}

#[derive(Clone, Copy, ValueEnum)]
enum Report {
    /// Every scheme on every tree.
    Rivals,
    /// The load on the bank that gets the most returns.
    Collector,
}

const CHAIN: Tree = Tree::Chain { depth: 50_000, leaf_rounds: 1 };
const SLOW_LEAVES: Tree = Tree::Chain { depth: 50_000, leaf_rounds: 5000 };
const WIDE: Tree = Tree::Wide { children: 4, depth: 10 };
const DEEP: Tree = Tree::Deep { roots: 2000, mean_children: 0.998 };
const SHORT_CHAIN: Tree = Tree::Chain { depth: 20, leaf_rounds: 1 };

fn main() {
    let args = Args::parse();
    match args.report {
        Report::Rivals => {
            [CHAIN, SLOW_LEAVES, DEEP, WIDE, SHORT_CHAIN].iter().for_each(|&t| rivals(&args, t))
        }
        Report::Collector => [DEEP, WIDE].iter().for_each(|&t| collector(&args, t)),
    }
}

fn rivals(args: &Args, tree: Tree) {
    println!("\n### {tree}\n");
    header(&[
        "scheme",
        "bytes a share",
        "peak records",
        "peak bytes at one bank",
        "waits",
        "messages",
        "of them alone",
        "sums at the busiest bank",
        "hops to unwind (worst)",
    ]);
    for entrant in entrants::ALL.into_iter().filter(|entrant| entrant.name.contains(&args.only)) {
        let name = entrant.name;
        let runs = match measure(args, entrant, tree, Summing::Every(1)) {
            Ok(runs) => runs,
            Err(Exhausted { depth }) => {
                println!("| {name} | runs out at depth {depth} | | | | | | | |");
                continue;
            }
        };
        println!(
            "| {name} | {:.1} | {:.0} | {:.0} | {:.0} | {:.0} | {:.0} | {:.0} | {:.1} ({}) |",
            mean(&runs, |run| run.share_bytes) / mean(&runs, |run| run.tasks),
            mean(&runs, |run| run.peak_records),
            mean(&runs, |run| run.peak_bank_bytes),
            mean(&runs, |run| run.waits),
            mean(&runs, |run| run.received.iter().map(|load| load.messages).sum()),
            mean(&runs, |run| run.lone_messages),
            mean(&runs, |run| run.busiest().sums),
            mean(&runs, |run| run.unwind_hops),
            runs.iter().map(|run| run.unwind_hops).max().unwrap_or(0),
        );
    }
}

fn collector(args: &Args, tree: Tree) {
    println!("\n### {tree}, for each 1,000 tasks\n");
    header(&[
        "scheme",
        "returns leave",
        "messages at the busiest bank",
        "sums there",
        "bytes there",
        "messages at all banks",
        "tasks a round",
    ]);
    for entrant in [BORROWING, FRACTIONS, FIRST_PLEDGES, PLEDGES] {
        for summing in [Summing::Never, Summing::Every(1), Summing::Every(10)] {
            let runs = measure(args, entrant, tree, summing).expect("these never run out");
            let thousands = mean(&runs, |run| run.tasks) / 1000.0;
            println!(
                "| {} | {summing} | {:.2} | {:.2} | {:.1} | {:.1} | {:.0} |",
                entrant.name,
                mean(&runs, |run| run.busiest().messages) / thousands,
                mean(&runs, |run| run.busiest().sums) / thousands,
                mean(&runs, |run| run.busiest().bytes) / thousands,
                mean(&runs, |run| run.received.iter().map(|load| load.messages).sum()) / thousands,
                1000.0 * thousands / mean(&runs, |run| run.rounds),
            );
        }
    }
}

fn measure(
    args: &Args,
    entrant: Entrant,
    tree: Tree,
    summing: Summing,
) -> Result<Vec<Figures>, Exhausted> {
    let setup = |seed| Setup { tree, banks: args.banks, note_units: u32::MAX, summing, seed };
    (0..args.seeds).map(|seed| (entrant.run)(setup(seed))).collect()
}

fn mean(runs: &[Figures], figure: impl Fn(&Figures) -> usize) -> f64 {
    runs.iter().map(figure).sum::<usize>() as f64 / runs.len() as f64
}

fn header(columns: &[&str]) {
    println!("| {} |\n|{}", columns.join(" | "), "---|".repeat(columns.len()));
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A run panics if its account closes early, never closes, or leaves records behind.
    #[test]
    fn every_scheme_but_halving_finishes_every_tree() {
        let trees = [
            (Tree::Chain { depth: 300, leaf_rounds: 20 }, 601),
            (Tree::Wide { children: 3, depth: 6 }, 1093),
            (Tree::Deep { roots: 50, mean_children: 0.0 }, 51),
        ];
        for (tree, tasks) in trees {
            for entrant in entrants::ALL {
                for summing in [Summing::Never, Summing::Every(1), Summing::Every(10)] {
                    let run =
                        (entrant.run)(Setup { tree, banks: 5, note_units: 32, summing, seed: 1 });
                    let expected = (entrant.name != entrants::HALVING.name).then_some(tasks);
                    assert_eq!(run.ok().map(|run| run.tasks), expected, "{}", entrant.name);
                }
            }
        }
    }
}
