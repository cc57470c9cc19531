//! Brings a state that an earlier release wrote into today's shape, before any type of today's reads it.
//!
//! A step edits the [`Tree`] of the `Bank`, so no old type has to be kept. Every replica runs the steps, so they
//! must be deterministic. None is ever removed.

mod job_parts;
mod local_epochs;
mod names;
mod splice;
mod tree;
mod turns;
mod whole_parts;
mod windows;

use std::io::{self, Read};

use serde::de::DeserializeOwned;

use self::tree::Tree;
use super::{Part, invalid, parse, read};
use crate::Bank;

type Step = fn(&mut Tree) -> io::Result<()>;

/// The first list brings a state of format 1 to format 2, and so on.
pub(super) const STEPS: &[&[Step]] = &[
    &[
        // Each step has a file of its own.
        local_epochs::forget_other_banks,
        windows::replace_throttles,
        names::count,
        job_parts::gather,
    ],
    // `whole_parts` reads the queues with today's types, so those must have their turns already.
    &[turns::enter_jobs, whole_parts::gather, names::count_those_abroad],
    &[turns::enter_jobs],
];

/// The one field of the bank that each list looks at, if it needs no more. The rest then need not be in memory twice.
const FIELDS: [Option<&[&str]>; STEPS.len()] = [None, None, Some(&["parts", "rosters"])];

/// The steps for each value that follows the bank.
const STEPS_OF_PARTS: [&[Step]; STEPS.len()] = [&[job_parts::strip_runs], &[], &[]];

/// Reads a bank that was written in `format`.
pub(super) fn read_bank(source: &mut dyn Read, format: u32) -> io::Result<Bank> {
    let first = format as usize - 1;
    let (due, fields) = (&STEPS[first..], &FIELDS[first..]);
    match fields.first() {
        Some(&Some(path)) if fields.iter().all(|it| *it == Some(path)) => {
            splice::read(source, path, |tree| take_steps(due, tree))
        }
        _ => read_after(due, source),
    }
}

pub(super) fn read_part(source: &mut dyn Read, format: u32) -> io::Result<Part> {
    read_after(&STEPS_OF_PARTS[format as usize - 1..], source)
}

pub(super) fn parse_part(mut bytes: &[u8], format: u32) -> io::Result<Part> {
    let due = &STEPS_OF_PARTS[format as usize - 1..];
    if due.concat().is_empty() { parse(bytes) } else { read_after(due, &mut bytes) }
}

fn read_after<T: DeserializeOwned>(due: &[&[Step]], source: &mut dyn Read) -> io::Result<T> {
    if due.concat().is_empty() {
        return read(source);
    }
    let mut tree = Tree::read(source)?;
    take_steps(due, &mut tree)?;
    tree.parse()
}

fn take_steps(due: &[&[Step]], tree: &mut Tree) -> io::Result<()> {
    due.iter().copied().flatten().try_for_each(|step| step(tree))
}

/// Shows `edit` the name and the contents of each `Item` that is on its way to another bank, and drops those for
/// which it says no. They must hold no credit. Call it before a step that reshapes the channels.
fn edit_items(
    bank: &mut Tree,
    mut edit: impl FnMut(&str, &mut Tree) -> io::Result<bool>,
) -> io::Result<()> {
    let mut edit_list = |list: &mut Tree| {
        for mut item in std::mem::take(list.items()?) {
            let [(name, contents)] = &mut item.entries()?[..] else {
                return Err(invalid("an item is no variant"));
            };
            if edit(&name.parse::<String>()?, contents)? {
                list.items()?.push(item);
            }
        }
        Ok(())
    };
    for path in ["channels.by_bank", "channels.parked"] {
        for (_, channel) in bank.at(path)?.entries()? {
            for outbox in channel.at("outboxes")?.items()? {
                for batch in outbox.at("batches")?.items()? {
                    batch.items()?.iter_mut().skip(1).try_for_each(&mut edit_list)?;
                }
                edit_list(outbox.at("unsealed")?)?;
                for (_, queue) in outbox.at("queued.queues")?.entries()? {
                    for turn in queue.at("turns")?.items()? {
                        edit_list(turn.at("items")?)?;
                    }
                }
            }
        }
    }
    Ok(())
}
