//! A task that passes on a table of a bank that is stopped, beside long tasks that need nothing of that bank.

use std::thread::sleep;
use std::time::{Duration, Instant};

use allback::{Client, Context, Error, Place, TableRef, Task, TaskError, Verdict};
use serde::{Deserialize, Serialize};

use super::homes;
use crate::record::{self, Entry};

/// The bank that the scenario stops.
const STOPPED: u16 = 2;
const LONG: Duration = Duration::from_secs(12);
/// Until then a task may be sent to that bank's workers, where it would wait.
const NOTICED_WITHIN: Duration = Duration::from_secs(10);

/// The numbers are keys, which are tried in turn until one leads to the right bank.
#[derive(Serialize, Deserialize)]
pub enum Stranded {
    PutInner(u64),
    PutOuter(u64, TableRef),
    /// Passes on what the table contains, so long into the outage.
    Open(u64, TableRef, Duration),
    Hold(Vec<TableRef>),
    Bystanders,
    Bystander,
}

impl Task for Stranded {
    const NAME: &'static str = "stranded";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        use Stranded::*;
        match (self, cx.worker().bank.0) {
            (PutInner(key), STOPPED) => {
                let inner = cx.put(vec![1; 32])?;
                cx.spawn(&PutOuter(key, inner))?
            }
            (PutInner(key), _) => cx.spawn_at(Place::Key(key), &PutInner(key + 1))?,
            (PutOuter(_, inner), 0) => {
                let outer = cx.put_with(vec![2; 32], &[inner])?;
                cx.emit(&outer)?
            }
            (PutOuter(key, inner), _) => cx.spawn_at(Place::Key(key), &PutOuter(key + 1, inner))?,
            (Open(key, outer, after), STOPPED) => {
                cx.spawn_at(Place::Key(key), &Open(key + 1, outer, after))?
            }
            (Open(_, outer, after), _) => {
                record::await_strike();
                sleep(after);
                let inner = cx.references(&outer)?;
                cx.spawn_at(Place::Key(0), &Hold(inner))?
            }
            (Hold(_), _) => {}
            (Bystanders, _) => {
                (0..24).try_for_each(|key| cx.spawn_at(Place::Key(key), &Bystander))?
            }
            (Bystander, _) => sleep(LONG),
        }
        Ok(())
    }
}

/// Nests two tables, waits for the outage, and says what that cost the bystanders.
pub fn trial(client: &Client, name: &str, _: u64) -> Result<Option<String>, Error> {
    let nesting = client.submit(&format!("{name}-nest"), &Stranded::PutInner(0))?;
    nesting.wait()?;
    let outer: TableRef = nesting.results().next().expect("it has a result")?;
    let tables = [&outer, &client.references(&outer)?[0]].map(|it| it.id().to_string());
    tables.iter().for_each(|it| record::write(Entry::Holds { run: None, table: it.clone() }));
    // These begin now, since `submit` asks the home of every table that its task contains.
    let open = |what, after| {
        let name = homes::at_first_bank(client, &format!("{name}-{what}"))?;
        client.submit(&name, &Stranded::Open(0, outer.clone(), after))
    };
    // A task that is stranded before the outage is noticed must hold up no other.
    let (early, opener) = (
        open("early", Duration::from_secs(4))?,
        open("late", NOTICED_WITHIN + Duration::from_secs(1))?,
    );
    // The rig waits for this before it stops the bank.
    record::write(Entry::Tried { what: format!("{name}-nest"), wrong: None });
    record::await_strike();
    let struck = Instant::now();
    sleep(Duration::from_secs(1));
    if client.status()?.unreachable.is_empty() {
        return Ok(Some("no bank was stopped".into()));
    }
    sleep(NOTICED_WITHIN.saturating_sub(struck.elapsed()));

    let bystanders =
        client.submit(&client.fresh_name(&format!("{name}-beside"))?, &Stranded::Bystanders)?;
    let status = bystanders.wait_timeout(LONG + Duration::from_secs(5))?;
    let was_stopped = !client.status()?.unreachable.is_empty();
    for job in [nesting, early, bystanders, opener] {
        job.wait()?;
        job.delete()?;
    }
    drop(outer);
    tables.into_iter().for_each(|table| record::write(Entry::Released { table }));
    if !was_stopped {
        return Ok(Some("the bystanders did not end during the outage".into()));
    }
    let is_unharmed = status.verdict == Some(Verdict::Done) && status.tally.requeued == 0;
    Ok((!is_unharmed).then(|| format!("bystanders were {:?}, {:?}", status.verdict, status.tally)))
}
