//! Runs that make more than the way home or the disks can take for now wait, and their jobs are right.

use std::fs;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use allback::{Context, Place, Task, TaskError};
use serde::{Deserialize, Serialize};

use crate::harness::*;
use crate::tasks::{Do, Gate};

const OFFERS: i64 = 400;

#[derive(Serialize, Deserialize)]
pub enum Producer {
    /// Tries keys until it is at a bank that is not its job's home.
    Abroad(u64, Box<Producer>),
    /// Waits at the gate, and then makes ever better offers of 100 KB. It notes each in this folder.
    Offering(Gate, PathBuf),
    /// Waits for 60 large goals and spawns as many unique tasks, in each of so many rounds.
    Asking(u32),
    Summing(u32),
    /// Its bytes are all its number.
    Goal(u8, Vec<u8>),
}

impl Task for Producer {
    const NAME: &'static str = "producer";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        match self {
            Producer::Abroad(_, task) if cx.worker().bank != cx.job().home() => task.run(cx)?,
            Producer::Abroad(key, task) => {
                cx.spawn_at(Place::Key(key), &Producer::Abroad(key + 1, task))?
            }
            Producer::Offering(gate, folder) => {
                Do::Wait(gate).run(cx)?;
                for worth in 1..=OFFERS {
                    fs::write(folder.join(worth.to_string()), "")?;
                    // Offers to one bound would replace each other while they wait for a commit.
                    cx.offer_max(&(worth % 50).to_string(), worth, &(worth, "x".repeat(100_000)))?;
                }
            }
            Producer::Asking(0) => {}
            Producer::Asking(rounds) => {
                let goal = |n| Producer::Goal(n, vec![n; 100_000]);
                (0..60).try_for_each(|n| cx.spawn_once([n], &goal(n)))?;
                cx.scope(&Producer::Summing(rounds), |cx| {
                    (0..60).try_for_each(|n| cx.wait_for([n], &goal(n + 30)))
                })?
            }
            Producer::Summing(rounds) => {
                cx.add("sum", cx.results::<u64>()?.iter().sum());
                cx.spawn(&Producer::Abroad(0, Producer::Asking(rounds - 1).into()))?
            }
            Producer::Goal(n, bytes) => {
                assert!(bytes == vec![n; 100_000]);
                cx.add("goals", 1);
                cx.emit(&u64::from(n))?
            }
        }
        Ok(())
    }
}

#[test]
fn a_run_that_keeps_offering_waits_while_its_home_is_stopped() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, &format!("--banks 2 --replicas 1 --workers 2 {ONE_HOME}"));
    let (gate, folder) = (Gate::new(&turn, "gate"), turn.path("offers"));
    fs::create_dir(&folder).unwrap();
    let task = Producer::Abroad(0, Producer::Offering(gate.clone(), folder.clone()).into());
    let job = up.client().submit("offering", &task).unwrap();
    gate.first_arrival();
    let is_home = |it: &serde_json::Value| it["role"] == "bank" && it["bank"] == job.id().home().0;
    let home = up.processes().into_iter().find(is_home).unwrap()["pid"].as_u64().unwrap() as u32;

    signal(home, libc::SIGSTOP);
    gate.open();
    let (mut offers, mut same) = (0, 0);
    eventually("it stops offering", || {
        let before = std::mem::replace(&mut offers, fs::read_dir(&folder).unwrap().count());
        same = if offers == before { same + 1 } else { 0 };
        offers > 0 && same >= 20
    });
    signal(home, libc::SIGCONT);
    assert!(offers < 40, "{offers} offers were made");
    done(&job);
    assert_eq!(job.best::<(i64, String)>("0").unwrap().unwrap().result.0, OFFERS);
}

#[test]
fn goals_whose_payloads_went_ahead_run_once_and_whole() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, &format!("--banks 2 --replicas 1 --workers 2 {ONE_HOME}"));
    let job =
        up.client().submit("asking", &Producer::Abroad(0, Producer::Asking(3).into())).unwrap();
    let status = done(&job);
    assert_eq!((status.results, status.counters["goals"]), (60, 120));
    assert_eq!(status.counters["sum"], 3 * (30..90).sum::<u64>());
}

/// Puts 2 MB while the disk is quick, so that its second put need not wait, and then slows the disk.
const SLOWING_PROVER: &str = r#"echo allback 2 root
while read -r _ id _; do
    printf "$id put 2000000\n%02000000d" 1
    read -r _ first
    sleep 1 && touch "$SLOW"
    printf "$id put 2000000\n%02000000d" 0
    read -r _ table
    echo "$id emit tables=$table : 1"
    touch "$SLOW-ended"
    echo $id done
done
"#;

/// While the file `$SLOW` exists, writes go at `MB_A_SECOND`.
const SLOW_WRITES: &str = r#"#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pwrite64(int fd, const void *from, size_t len, off_t at) {
    if (access(getenv("SLOW"), F_OK) == 0) usleep(len / MB_A_SECOND);
    return syscall(SYS_pwrite64, fd, from, len, at);
}
"#;

#[test]
fn a_job_is_done_and_keeps_its_table_though_the_disk_turns_slow() {
    // The table's bytes alone take eight of these seconds.
    let late = wait_for_a_verdict_at(0.25);
    assert!(late < Duration::from_secs(8 + 5), "{late:?}");
}

#[test]
fn its_verdict_is_in_time_if_the_disk_still_takes_2_mb_a_second() {
    let late = wait_for_a_verdict_at(2.0);
    assert!(late < Duration::from_secs(5), "{late:?}");
}

fn wait_for_a_verdict_at(mb_a_second: f64) -> Duration {
    let turn = Turn::take();
    let (source, library) = (turn.path("slow.c"), turn.path("slow.so"));
    fs::write(&source, format!("#define MB_A_SECOND {mb_a_second}\n{SLOW_WRITES}")).unwrap();
    let mut compile = Command::new("cc");
    assert_eq!(
        run(compile.args(["-shared", "-fPIC", "-o"]).args([&library, &source])).code,
        Some(0)
    );
    let preload = format!("LD_PRELOAD={}", library.display());
    let slow = format!("SLOW={}", turn.path("slow").display());
    let worker = [
        "env",
        &preload,
        &slow,
        env!("CARGO_BIN_EXE_allback"),
        "worker",
        "--",
        "sh",
        "-c",
        SLOWING_PROVER,
    ];
    let up = Up::with_program(&turn, "--banks 1 --replicas 1 --workers 1 --slots 1", &worker);
    let client = up.client();
    assert_eq!(done(&client.submit_json("job", "root", "0").unwrap()).results, 1);
    let late = fs::metadata(turn.path("slow-ended")).unwrap().modified().unwrap().elapsed();
    eventually("only the table of the result is left", || {
        total(&client, |bank| bank.totals.tables_created - bank.totals.tables_freed) == 1
    });
    late.unwrap()
}
