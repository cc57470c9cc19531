//! Trees of tasks with scopes and escrows, whose runs, saves, fences and news come in any order.
//!
//! Every task emits its name, and a continuation also all that it has got. So the results must be each name once.

use allback_catalog::Change;
use allback_protocol::fleet::mix;
use allback_protocol::status::Verdict;

use super::cast::{Run, Story, at, scope};
use crate::command::Command;

const DEPTH: usize = 5;

/// The children of a task. If it opens a scope, the first is the continuation of that, and ends in `c`.
fn children(seed: u64, name: &str) -> Vec<String> {
    let draw = name.bytes().fold(seed, |hash, byte| mix(hash ^ u64::from(byte)));
    let endings = match draw % 8 {
        _ if name.len() >= "first".len() + DEPTH => "",
        0..3 => "c01",
        3..5 => "01",
        5..7 => "0",
        _ => "",
    };
    endings.chars().map(|ending| format!("{name}{ending}")).collect()
}

/// The `roots` and all their descendants, in order.
fn tree(seed: u64, mut roots: Vec<String>) -> Vec<String> {
    let mut all = Vec::new();
    while let Some(name) = roots.pop() {
        roots.extend(children(seed, &name));
        all.push(name);
    }
    all.sort();
    all
}

/// Gives how many escrows were opened, and how many were void.
fn play(seed: u64) -> [u64; 2] {
    let (mut story, mut unsaved, mut draws) =
        (Story::new(), Vec::new(), (0..).map(|n| mix(mix(seed) + n)));
    let mut below = |bound: usize| draws.next().unwrap() as usize % bound;
    for step in 0.. {
        assert!(step < 5000, "seed {seed} does not end");
        let held = story.held();
        match below(20) {
            _ if story.verdict().is_some() => break,
            0 if step < 200 => story.replace_worker(below(3)),
            1 | 2 if !unsaved.is_empty() => story.save(unsaved.swap_remove(below(unsaved.len()))),
            3 if !unsaved.is_empty() && below(4) == 0 => {
                let table = unsaved.swap_remove(below(unsaved.len()));
                story.apply(table.home().0.into(), [Command::Catalog(Change::GivenUp(table))]);
            }
            4 => {
                story.cut_off = Some((below(3), below(3)));
                story.apply(0, []);
            }
            _ if held.is_empty() => {
                story.cut_off = None;
                story.apply(0, []);
            }
            choice => {
                let name = &held[below(held.len())];
                if choice < 8 {
                    story.give_up(name);
                    continue;
                }
                if story.is_known_void(name) {
                    story.run(name, Run { loses_a_child: true, ..Run::default() });
                    continue;
                }
                let mut run = Run::spawning(match &children(seed, name)[..] {
                    [then, a, b] => scope(then, [at(below(3), a), at(below(3), b)]).collect(),
                    all => Vec::from_iter(all.iter().map(|it| at(below(3), it))),
                });
                if let Some(opener) = name.strip_suffix('c') {
                    run.results = story.gathered(name).0;
                    run.results.sort();
                    let whole = tree(seed, children(seed, opener).split_off(1));
                    assert_eq!(run.results, whole, "seed {seed}");
                }
                run = Run { drops_inputs: below(2) == 0, ..run.emitting(name) };
                match below(2) == 0 && !story.delivery(name, |it| it.puts_wait) {
                    true => unsaved.push(story.put(name, run)),
                    false => story.run(name, run),
                }
            }
        }
    }
    let (mut results, all) = (story.results(), tree(seed, vec!["first".into()]));
    results.sort();
    assert_eq!((story.verdict(), &results), (Some(Verdict::Done), &all), "seed {seed}");
    story.cut_off = None;
    story.expect_done(all.len() as u64);
    let totals = story.banks.iter().map(|bank| bank.totals);
    totals.fold([0; 2], |[opened, void], it| [opened + it.escrows_opened, void + it.escrows_void])
}

#[test]
fn each_task_counts_once_and_no_continuation_runs_on_half() {
    let seeds = 100 * std::env::var("ALLBACK_TEST_SCALE").map_or(1, |it| it.parse().unwrap());
    let [opened, void] = (0..seeds).map(play).fold([0; 2], |a, b| [a[0] + b[0], a[1] + b[1]]);
    println!("{opened} escrows, of which {void} were void");
    assert!(void > seeds / 2 && opened > 2 * void, "{opened} {void}");
}
