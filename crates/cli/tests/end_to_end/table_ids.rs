//! A table's id is its own in every cluster, and outlasts resumes.

use std::thread::sleep;
use std::time::Duration;

use allback::{Client, Context, Job, ResumeOptions, TableId, TableRef, Task, TaskError};
use serde::{Deserialize, Serialize};

use crate::estate::HOLD;
use crate::harness::*;
use crate::suspending::destroy;

/// So many tables are put and dropped before the hold, and as many after it.
const FLEETING: u64 = 20;

/// Counts each table that it meets once, by its id.
#[derive(Serialize, Deserialize)]
pub enum Census {
    Root,
    /// Spawns itself until the hold ends.
    Relay(TableRef),
    Emit(TableRef),
    /// Meets its own table and its results.
    Gather(TableRef),
    Count,
}

impl Task for Census {
    const NAME: &'static str = "census";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        let meet_fleeting = |cx: &mut Context| {
            (0..FLEETING).try_for_each(|_| cx.put(vec![0]).and_then(|it| meet(cx, &it)))
        };
        let gather_lemma = |cx: &mut Context, table: &TableRef| {
            let (then, goal) = (Census::Gather(table.clone()), Census::Emit(table.clone()));
            cx.scope(&then, |cx| cx.wait_for(table.id().to_string(), &goal))
        };
        match self {
            Census::Root => {
                // The first is only ever inside the outer one, and the second is a result too.
                let inner = [cx.put(vec![1])?, cx.put(vec![1])?];
                let outer = cx.put_with(vec![2], &inner)?;
                cx.emit(&outer)?;
                cx.offer_max("best", 1, &outer)?;
                meet_fleeting(cx)?;
                gather_lemma(cx, &outer)?;
                cx.scope(&Census::Gather(outer.clone()), |cx| {
                    cx.spawn(&Census::Emit(inner[1].clone()))?;
                    cx.spawn(&Census::Relay(outer))
                })?;
            }
            Census::Relay(table) if std::env::var_os(HOLD).is_some() => {
                meet(cx, &table)?;
                cx.add("relays", 1);
                sleep(Duration::from_millis(20));
                cx.spawn(&Census::Relay(table))?;
            }
            Census::Relay(table) => {
                meet(cx, &table)?;
                meet_fleeting(cx)?;
                gather_lemma(cx, &table)?;
                cx.emit(&table)?;
            }
            Census::Emit(table) => {
                cx.add("emitted", 1);
                cx.emit(&table)?;
            }
            Census::Gather(table) => {
                cx.results()?.iter().chain([&table]).try_for_each(|it| meet(cx, it))?
            }
            Census::Count => cx.add("tables", 1),
        }
        Ok(())
    }
}

fn meet(cx: &mut Context, table: &TableRef) -> Result<(), allback::Error> {
    cx.spawn_once(format!("{table:?}"), &Census::Count)?;
    cx.references(table)?.iter().try_for_each(|inner| meet(cx, inner))
}

#[test]
fn tags_that_are_made_of_ids_are_neither_skipped_nor_doubled_by_two_resumes_in_a_row() {
    let turn = Turn::take();
    let (place, mut ids) = (turn.path("copy"), None);
    let held = format!("--banks 1 --replicas 1 --workers 1 --slots 2 {HOLD}=1");
    for is_first in [true, false] {
        let up = Up::with_test_tasks(&turn, &held);
        let client = up.client();
        let job = match is_first {
            true => client.submit("census", &Census::Root).unwrap(),
            false => client.resume(place.clone()).unwrap(),
        };
        let relays = count(&job, "relays") + 3;
        eventually("all that is not held has run", || {
            count(&job, "tables") >= FLEETING + 3
                && count(&job, "emitted") == 2
                && count(&job, "relays") >= relays
        });
        ids.get_or_insert(ids_in(&client, &job.results().next().unwrap().unwrap()));
        client.suspend("census", place.clone()).unwrap();
        drop((job, client));
        destroy(up);
    }

    let up = Up::with_test_tasks(&turn, "--banks 2 --replicas 1 --workers 2 --slots 2");
    let client = up.client();
    let jobs = ["one", "other"].map(|name| {
        let options = ResumeOptions { name: Some(name.into()), ..Default::default() };
        client.resume_with(place.clone(), options).unwrap()
    });
    for job in jobs {
        let counters = done(&job).counters;
        assert_eq!((counters["tables"], counters["emitted"]), (2 * FLEETING + 3, 2));
        assert_eq!(job.results_json().next().unwrap().unwrap()["len"], 1);
        let best = job.best("best").unwrap().unwrap().result;
        assert_eq!(Some(ids_in(&client, &best)), ids);
        client.pin("outer", &best).unwrap();
        job.delete().unwrap();
        // It has met the table in no payload.
        let stranger = up.client();
        assert_eq!(Some(ids_in(&stranger, &stranger.pinned("outer").unwrap())), ids);
        client.unpin("outer").unwrap();
    }
    up.expect_no_tables(&client);
}

fn count(job: &Job, name: &str) -> u64 {
    job.status().unwrap().counters.get(name).copied().unwrap_or(0)
}

fn ids_in(client: &Client, outer: &TableRef) -> Vec<TableId> {
    client.references(outer).unwrap().iter().chain([outer]).map(TableRef::id).collect()
}
