//! Jobs that are built from copies: of earlier releases, and of large frontiers while leaders die.

use std::fs;
use std::path::Path;
use std::thread::{self, sleep};
use std::time::Duration;

use allback::{Context, Deadline, JobOptions, JobSettings, Task, TaskError, Weight};
use serde::{Deserialize, Serialize};

use crate::estate::HOLD;
use crate::harness::*;
use crate::heirloom;
use crate::suspending::destroy;

/// Each folder here is a copy that a release has made. None is ever changed or removed.
const COPIES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/golden/suspended");
/// The tasks of one scope of a [`Field`], and the keys that go with it.
const ROW: u64 = 1000;

fn options() -> JobOptions {
    let in_9000 = Deadline::AtUnixMs(221_845_392_000_000);
    JobOptions::new().owner("acme").weight(Weight::new(2.5).unwrap()).deadline(in_9000)
}

/// With `ALLBACK_ADD_GOLDEN=NAME`, this adds its copy to those of earlier releases.
#[test]
fn a_job_with_a_record_of_every_sort_finishes_exactly_in_another_cluster() {
    let turn = Turn::take();
    let golden = std::env::var("ALLBACK_ADD_GOLDEN").map(|name| Path::new(COPIES).join(name));
    let place = golden.unwrap_or(turn.path("copy"));
    let up = Up::with_test_tasks(&turn, &format!("--banks 2 --workers 3 --slots 8 {HOLD}=1"));
    heirloom::begin(&up.client().with_job_options(options()));
    up.client().suspend_with_grace("heirloom", place.clone(), Duration::ZERO).unwrap();
    destroy(up);
    finish(&turn, &place);
}

/// If this fails, see `crates/protocol/src/suspension/records.rs`.
#[test]
fn the_suspended_jobs_of_every_release_finish_exactly() {
    let copies = Vec::from_iter(fs::read_dir(COPIES).unwrap());
    assert!(!copies.is_empty());
    copies.into_iter().for_each(|copy| finish(&Turn::take(), &copy.unwrap().path()));
}

fn finish(turn: &Turn, place: &Path) {
    let up = Up::with_test_tasks(turn, "--banks 3 --workers 3 --slots 2");
    let client = up.client();
    let job = client.resume(place.to_owned()).unwrap();
    let has_settings = !["format-1", "format-2", "d30d071b"].iter().any(|it| place.ends_with(it));
    let expected = JobSettings::new(&if has_settings { options() } else { JobOptions::new() }, 0);
    assert_eq!(Ok(job.status().unwrap().settings), expected);
    heirloom::check(&client, &job);
    up.expect_no_tables(&client);
}

/// Fills a frontier during the hold, and is worked off after it.
#[derive(Serialize, Deserialize)]
pub enum Field {
    Rows(u64),
    Row(u64),
    Key,
    Leaf(u64),
    /// Asks for the keys of its row again.
    Harvest(u64),
}

impl Task for Field {
    const NAME: &'static str = "field";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        let numbers = |row| row * ROW..(row + 1) * ROW;
        let spawn_keys = |cx: &mut Context, row| {
            numbers(row).try_for_each(|n: u64| cx.spawn_once(n.to_le_bytes(), &Field::Key))
        };
        match self {
            Field::Rows(rows) => (0..rows).try_for_each(|row| cx.spawn(&Field::Row(row)))?,
            Field::Row(row) => {
                spawn_keys(cx, row)?;
                cx.scope(&Field::Harvest(row), |cx| {
                    numbers(row).try_for_each(|n| cx.spawn(&Field::Leaf(n)))
                })?;
            }
            Field::Key => cx.add("keys", 1),
            Field::Leaf(n) => {
                if std::env::var_os(HOLD).is_some() {
                    sleep(Duration::from_millis(5));
                }
                cx.emit(&n)?;
            }
            Field::Harvest(row) => {
                spawn_keys(cx, row)?;
                let sum = cx.results::<u64>()?.iter().sum();
                cx.add("sum", sum);
            }
        }
        Ok(())
    }

    fn priority(&self) -> i32 {
        i32::from(!matches!(self, Field::Leaf(_)))
    }
}

#[test]
fn a_large_frontier_with_its_scopes_and_keys_is_resumed_exactly_while_leaders_die() {
    let (turn, rows) = (Turn::take(), 500);
    let flags = format!("--banks 2 --replicas 1 --workers 3 --slots 4 {HOLD}=1");
    let up = Up::with_test_tasks(&turn, &flags);
    let job = up.client().submit("field", &Field::Rows(rows)).unwrap();
    eventually("every key is seen", || {
        job.status().unwrap().counters.get("keys") == Some(&(rows * ROW))
    });
    up.client().suspend("field", turn.path("copy")).unwrap();
    drop(job);
    destroy(up);

    let up = Up::with_test_tasks(&turn, "--banks 3 --workers 3 --slots 1 ALLBACK_FRONTIER_MB=32");
    let (client, place) = (up.client(), turn.path("copy"));
    let job = thread::scope(|threads| {
        let resume = threads.spawn(|| client.resume(place).unwrap());
        eventually("the job is there", || resume.is_finished() || client.job("field").is_ok());
        let home = usize::from(client.home_of("field").unwrap().0);
        up.kill_worker_and_leader(&client, 0, (home + 1) % 3);
        eventually("tasks have come", || {
            resume.is_finished() || total(&client, |it| it.totals.tasks_logged) > 0
        });
        up.kill_worker_and_leader(&client, 1, home);
        resume.join().unwrap()
    });
    let (status, leaves) = (done(&job), rows * ROW);
    assert_eq!(
        (status.counters["keys"], status.counters["sum"]),
        (leaves, leaves * (leaves - 1) / 2)
    );
    assert_eq!(status.tally.finished, 1 + 2 * rows + 2 * leaves);
}
