//! What bb87b84a has beyond the attic: escrows that are open at the stop, and a protected job with its backup.
//!
//! As with the estate, stopped clusters have these tasks in them, so their type must never change.

use std::path::Path;
use std::thread::sleep;
use std::time::Duration;

use allback::status::{BankStatus, Verdict};
use allback::{Backups, Client, Context, Job, Place, TableRef, Task, TaskError};
use serde::{Deserialize, Serialize};

use super::estate::HOLD;

/// Large enough to be put early.
const BARREL: usize = 5 << 20;
const LEVELS: u64 = 2;
const BOTTLES: u64 = 6;
const DEED: [u8; 900] = [9; 900];

#[derive(Serialize, Deserialize)]
pub enum Cellar {
    /// Puts a large table, and passes it to its bottles and to the next level, whose escrow lies inside this one.
    Level(u64),
    /// Every other one stops during the hold. The rest leave their results in the pen.
    Bottle(u64, TableRef),
    /// The protected job's first task.
    Vault(TableRef),
    Deed(u64, TableRef),
}

impl Task for Cellar {
    const NAME: &'static str = "cellar";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        match self {
            Cellar::Level(level) => {
                let barrel = cx.put(vec![level as u8; BARREL])?;
                for n in level * BOTTLES..(level + 1) * BOTTLES {
                    cx.spawn_at(Place::Key(n), &Cellar::Bottle(n, barrel.clone()))?;
                }
                if level + 1 < LEVELS {
                    cx.spawn_at(Place::Away(0), &Cellar::Level(level + 1))?;
                }
            }
            Cellar::Bottle(n, barrel) => {
                if n % 2 == 0 {
                    wait_out_the_hold();
                    assert!(*cx.map(&barrel)? == vec![(n / BOTTLES) as u8; BARREL]);
                }
                cx.emit(&n)?;
            }
            Cellar::Vault(deed) => {
                (0..BOTTLES).try_for_each(|n| cx.spawn(&Cellar::Deed(n, deed.clone())))?;
            }
            Cellar::Deed(n, deed) => {
                if n % 2 == 0 {
                    wait_out_the_hold();
                }
                assert!(*cx.map(&deed)? == DEED);
                cx.emit(&n)?;
            }
        }
        Ok(())
    }
}

fn wait_out_the_hold() {
    while std::env::var_os(HOLD).is_some() {
        sleep(Duration::from_millis(20));
    }
}

fn backups(place: &Path) -> Backups {
    Backups::new(place.to_owned(), Duration::from_secs(3600)).rewind_after(Duration::ZERO)
}

/// Fills a cluster that is [held](HOLD). After `lose_a_disk`, no save can end.
#[allow(dead_code, reason = "only the program that makes the archives calls it")]
pub fn fill(client: &Client, place: &Path, lose_a_disk: impl FnOnce()) {
    let until = |figure: fn(&BankStatus) -> u64, wanted| {
        while client.status().unwrap().banks.iter().map(figure).sum::<u64>() != wanted {
            sleep(Duration::from_millis(20));
        }
    };
    let deed = client.put(DEED.to_vec()).unwrap();
    let vault = client.with_backups(backups(place)).submit("vault", &Cellar::Vault(deed)).unwrap();
    while vault.status().unwrap().tally.finished <= BOTTLES / 2 {
        sleep(Duration::from_millis(20));
    }
    lose_a_disk();
    until(|bank| bank.workers.len() as u64, 2);
    client.submit("cellar", &Cellar::Level(0)).unwrap();
    until(|bank| bank.totals.escrows_opened, LEVELS);
}

/// Has those jobs end, checks their outcomes, and deletes them.
pub fn check(client: &Client, place: &Path, rewinds: u64) {
    let (cellar, vault) = (client.job("cellar").unwrap(), client.job("vault").unwrap());
    vault.protect(backups(place)).unwrap();
    let finish = |job: Job, results, tasks| {
        let status = job.wait_timeout(Duration::from_secs(120)).unwrap();
        assert_eq!((&status.verdict, status.tally.finished), (&Some(Verdict::Done), tasks));
        let mut numbers = Vec::from_iter(job.results::<u64>().map(Result::unwrap));
        numbers.sort();
        assert_eq!(numbers, Vec::from_iter(0..results));
        job.delete().unwrap();
        status
    };
    finish(cellar, LEVELS * BOTTLES, LEVELS * (1 + BOTTLES));
    assert_eq!(finish(vault, BOTTLES, 1 + BOTTLES).rewinds, rewinds);
}
