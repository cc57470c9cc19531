//! Rust tasks that share a batch.

use std::sync::{Arc, OnceLock};
use std::thread::sleep;
use std::time::Duration;

use allback::{Batch, BatchResult, Context, Mapped, TableRef, Task, TaskError};
use serde::{Deserialize, Serialize};

use crate::harness::*;
use crate::reading::{MB, cut_short, open_gate};
use crate::tasks::{Gate, pattern};

#[derive(Clone, Serialize, Deserialize)]
pub enum Row {
    /// Spawns seven that are fine, and this one.
    With(Box<Row>),
    Fine,
    Errs,
    FailsAll,
    Panics,
    Aborts,
    Hangs,
    /// It fails the batch, and says that all is well.
    Denies,
    Instead,
}

impl Task for Row {
    const NAME: &'static str = "batches.row";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        match self {
            Row::With(odd) => {
                vec![Row::Fine; 7].iter().chain([&*odd]).try_for_each(|it| cx.spawn(it))?
            }
            Row::Instead => cx.add("replaced", 1),
            row => {
                let denies = matches!(row, Row::Denies);
                let result = cx.batch(Batch { size: 8, wait: Duration::from_secs(1) }, row, pass);
                if !denies {
                    result?
                }
            }
        }
        Ok(())
    }
}

fn pass(mut rows: Vec<(&mut Context, Row)>) -> BatchResult {
    let (size, mut results) = (rows.len(), Vec::new());
    for (cx, _) in &mut rows {
        cx.limit(Duration::from_secs(1), &Row::Instead)?;
        cx.on_failure(&Row::Instead)?;
        cx.add(&format!("among {size}"), 1);
    }
    for (cx, row) in rows {
        match row {
            Row::FailsAll => return Err("all fail".into()),
            Row::Denies if size > 1 => return Err("all fail".into()),
            Row::Panics => panic!("it panics"),
            Row::Aborts => std::process::abort(),
            Row::Hangs => {
                while !cx.is_cancelled() {
                    sleep(Duration::from_millis(10));
                }
            }
            _ => {}
        }
        results.push(if let Row::Errs = row { Err("it errs".into()) } else { Ok(()) });
    }
    Ok(results)
}

/// One task maps the table for its whole batch. The first time, the file is then cut short.
#[derive(Clone, Serialize, Deserialize)]
pub enum Lookup {
    Pair(Gate, TableRef),
    One(Gate, TableRef),
}

impl Task for Lookup {
    const NAME: &'static str = "batches.lookup";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        let (gate, table) = match self {
            Lookup::One(gate, table) => (gate, table),
            Lookup::Pair(gate, table) => {
                let one = Lookup::One(gate, table);
                return Ok([&one; 2].into_iter().try_for_each(|it| cx.spawn(it))?);
            }
        };
        let own = Arc::new(OnceLock::<Mapped>::new());
        let batch = Batch { size: 2, wait: Duration::from_secs(5) };
        cx.batch(batch, (gate, table, own.clone()), |mut rows| {
            let (first, (gate, table, own)) = &mut rows[0];
            let (bytes, is_first) = (first.map(table)?, gate.arrived().is_empty());
            gate.pass();
            if is_first {
                cut_short(&bytes.path().unwrap(), bytes.len() as u64 - 1)?;
            }
            let is_wrong = *bytes != pattern(bytes.len());
            own.get_or_init(|| bytes);
            rows.iter_mut().for_each(|(cx, _)| cx.add("wrong", is_wrong.into()));
            Ok(rows.iter().map(|_| Ok(())).collect())
        })?;
        // The other task ends first.
        own.get().inspect(|_| sleep(Duration::from_secs(1)));
        Ok(())
    }
}

fn counted(up: &Up, name: &str, odd: Row) -> String {
    format!("{:?}", done(&up.client().submit(name, &Row::With(odd.into())).unwrap()).counters)
}

#[test]
fn a_batch_runs_in_one_slot_and_only_the_task_that_is_to_blame_is_replaced() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--workers 1 --slots 1");
    assert_eq!(counted(&up, "fine", Row::Fine), r#"{"among 8": 8}"#);
    assert_eq!(counted(&up, "errs", Row::Errs), r#"{"among 8": 7, "replaced": 1}"#);
    assert_eq!(counted(&up, "denies", Row::Denies), r#"{"among 1": 8}"#);
    for (name, odd) in [("all", Row::FailsAll), ("panics", Row::Panics), ("hangs", Row::Hangs)] {
        assert_eq!(counted(&up, name, odd), r#"{"among 1": 7, "replaced": 1}"#, "{name}");
    }
}

#[test]
fn a_task_that_crashes_its_worker_from_a_batch_is_found_out_alone() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--workers 1 --slots 1");
    assert_eq!(counted(&up, "aborts", Row::Aborts), r#"{"among 1": 7, "replaced": 1}"#);
}

#[test]
fn a_mapping_that_is_changed_under_one_task_misleads_no_other_of_its_batch() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 1 --workers 1 --slots 1 --memory-budget 0");
    let client = up.client();
    let pair = Lookup::Pair(open_gate(&turn, "gate"), client.put(pattern(MB)).unwrap());
    assert_eq!(done(&client.submit("job", &pair).unwrap()).counters["wrong"], 0);
}
