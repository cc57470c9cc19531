//! A client that is cut off together with a bank, and keeps calling while that is written off.

use std::thread;
use std::time::Duration;

use allback::{Client, ClientOptions, Error};

use super::homes::Dweller;
use crate::record::{self, Entry};

const CALL_EVERY: Duration = Duration::from_millis(500);
/// It finds them before the cut, since even that question waits for their home.
const NAMES: usize = 50;

/// Runs until it is killed. All of its jobs are at home at `bank`.
pub fn run(options: ClientOptions, bank: u16) -> anyhow::Result<()> {
    let client = Client::connect(options)?;
    let (mut names, mut candidates) = (Vec::new(), (0..).map(|i| format!("castaway-{i}")));
    while names.len() < NAMES {
        let name = candidates.next().expect("they have no end");
        if client.home_of(&name)?.0 == bank {
            names.push(name);
        }
    }
    let first = names.remove(0);
    client.submit(&first, &Dweller::Leaf(0))?.wait()?;
    for name in names.iter().cycle() {
        let (asker, first) = (client.clone(), first.clone());
        call(bank, "a verdict", move || asker.job(&first)?.wait().map(drop));
        let (submitter, name) = (client.clone(), name.clone());
        call(bank, "a submit", move || submitter.submit(&name, &Dweller::Leaf(0)).map(drop));
        thread::sleep(CALL_EVERY);
    }
    Ok(())
}

/// A call that waits must not keep the next from being made, so its thread is never joined.
fn call(bank: u16, what: &'static str, how: impl FnOnce() -> Result<(), Error> + Send + 'static) {
    thread::spawn(move || {
        let since = record::now();
        if how().is_ok() {
            record::write(Entry::Confirmed { bank, since, call: what.into() });
        }
    });
}
