//! What portable format 2 has beyond the estate: jobs and pins at every home, results in files, and parked
//! tasks, which hold their credit as one sum.
//!
//! As with the estate, stopped clusters have these tasks in them, so their type must never change.

use std::thread::sleep;
use std::time::Duration;

use allback::status::Verdict;
use allback::{Client, Context, Job, TableRef, Task, TaskError};
use serde::{Deserialize, Serialize};

use super::estate::HOLD;

const BANKS: u16 = 2;
/// So many results of this size fill a file, and leave some in memory.
const PAGES: usize = 120;
const PAGE_BYTES: usize = 50_000;
const CUBES: u64 = 30;
/// Every cube whose number is a multiple of this fails during the hold.
const HARD: u64 = 5;
const TABLE: [u8; 700] = [7; 700];

#[derive(Serialize, Deserialize)]
pub enum Annex {
    /// Emits the first half of the pages.
    Book,
    /// Spawns itself until the hold ends, and then emits the other half.
    Sequel,
    Cubes(TableRef),
    Cube(u64, TableRef),
    Sum,
}

impl Task for Annex {
    const NAME: &'static str = "annex";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        let is_held = std::env::var_os(HOLD).is_some();
        match self {
            Annex::Book => {
                (0..PAGES).try_for_each(|n| cx.emit(&page(n)))?;
                cx.spawn(&Annex::Sequel)?;
            }
            Annex::Sequel if is_held => {
                sleep(Duration::from_millis(20));
                cx.spawn(&Annex::Sequel)?;
            }
            Annex::Sequel => (PAGES..2 * PAGES).try_for_each(|n| cx.emit(&page(n)))?,
            Annex::Cubes(table) => cx.scope(&Annex::Sum, |cx| {
                (0..CUBES).try_for_each(|n| cx.spawn(&Annex::Cube(n, table.clone())))
            })?,
            Annex::Cube(n, _) if is_held && n % HARD == 0 => Err("the cube is too hard")?,
            Annex::Cube(n, table) => {
                assert!(*cx.map(&table)? == TABLE);
                cx.add("cubes", 1);
                cx.emit(&n)?;
            }
            Annex::Sum => cx.emit(&cx.results::<u64>()?.iter().sum::<u64>())?,
        }
        Ok(())
    }
}

fn page(n: usize) -> String {
    "y".repeat(PAGE_BYTES + n)
}

/// Fills a cluster of two banks that is [held](HOLD).
pub fn fill(client: &Client) {
    for bank in 0..BANKS {
        let name = |kind: &str| {
            let mut names = (0..).map(|n| format!("{kind} {bank} {n}"));
            names.find(|name| client.home_of(name).unwrap().0 == bank).unwrap()
        };
        let table = client.put(TABLE.to_vec()).unwrap();
        let book = client.submit(&name("book"), &Annex::Book).unwrap();
        client.pin(book.name(), &table).unwrap();
        let cubes = client.parking_failures().submit(&name("cubes"), &Annex::Cubes(table)).unwrap();
        while book.status().unwrap().results < PAGES as u64 || !cubes.is_stalled().unwrap() {
            sleep(Duration::from_millis(20));
        }
    }
}

/// Has those jobs end, checks every outcome, and deletes it all.
pub fn check(client: &Client) {
    for bank in 0..BANKS {
        let job = |kind: &str| {
            let mut names = client.jobs().unwrap().into_iter().map(|it| it.name);
            let name = names.find(|it| it.starts_with(&format!("{kind} {bank} "))).unwrap();
            assert_eq!(client.home_of(&name).unwrap().0, bank);
            client.job(&name).unwrap()
        };
        let (book, cubes) = (job("book"), job("cubes"));
        expect_done(&book);
        let mut pages = Vec::from_iter(book.results::<String>().map(Result::unwrap));
        pages.sort();
        assert!(pages.into_iter().eq((0..2 * PAGES).map(page)));
        assert!(*client.map(&client.pinned(book.name()).unwrap()).unwrap() == TABLE);

        let parked = cubes.status().unwrap().parked;
        assert_eq!(parked.tasks, CUBES / HARD);
        assert!(parked.reasons[0].contains("the cube is too hard"));
        cubes.retry().unwrap();
        expect_done(&cubes);
        assert_eq!(cubes.status().unwrap().counters["cubes"], CUBES);
        assert!(cubes.results::<u64>().map(Result::unwrap).eq([CUBES * (CUBES - 1) / 2]));

        client.unpin(book.name()).unwrap();
        [book, cubes].iter().for_each(|it| it.delete().unwrap());
    }
}

#[track_caller]
fn expect_done(job: &Job) {
    let status = job.wait_timeout(Duration::from_secs(120)).unwrap();
    assert_eq!(status.verdict, Some(Verdict::Done), "{status:?}");
}
