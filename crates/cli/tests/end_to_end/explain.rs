//! `allback explain`.

use allback::status::{AccountKind, HolderKind};

use crate::harness::*;
use crate::scopes::{Goal, scope};
use crate::tasks::{Do, Gate, pattern};

#[test]
fn explain_names_the_straggler_and_whatever_keeps_a_table() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 2 --workers 4 --slots 8");
    let (client, gate) = (up.client(), Gate::new(&turn, "gate"));
    let table = client.put(pattern(10)).unwrap();
    client.pin("axioms", &table).unwrap();
    let outer = client.put_with("", std::slice::from_ref(&table)).unwrap();
    let straggler = Goal::Do(Do::All(vec![Do::Wait(gate.clone()), Do::Read(table.clone())]));
    let job = client.submit("proof", &scope(Goal::Sum(0), [straggler])).unwrap();

    let first = gate.first_arrival();
    let names = |pid: u32, seconds| {
        let explanation = client.explain(job.id()).unwrap();
        explanation.holding(HolderKind::Task).is_some_and(|tasks| {
            let holder = &tasks.longest[0];
            tasks.shares == 1
                && holder.name.contains(&format!("process {pid} "))
                && holder.seconds >= Some(seconds)
        })
    };
    eventually("the straggler has been held for a while", || names(first, 2));
    let text = up.run("explain proof").stdout;
    assert!(text.contains("has no verdict yet") && text.contains("wait for their scope"), "{text}");
    assert!(text.contains(&format!("process {first} ")), "{text}");

    let json = up.run(&format!("explain {} --json", table.id())).json();
    assert_eq!(
        (&json["account"], &json["open_as"]),
        (&table.id().to_string().into(), &"table".into())
    );
    let holder = |kind: &str| {
        let holding = json["holdings"].as_array().unwrap().iter().find(|it| it["kind"] == kind);
        holding.unwrap()["longest"][0]["name"].as_str().unwrap()
    };
    assert!(holder("task").starts_with("worker") && holder("handle").starts_with("client"));
    assert_eq!((holder("pin"), holder("table")), ("pin axioms", &*format!("table {}", outer.id())));

    signal(first, libc::SIGKILL);
    eventually("its next worker is named", || {
        gate.arrived().iter().any(|&pid| pid != first && names(pid, 0))
    });
    assert_eq!(client.explain(job.id()).unwrap().open_as, Some(AccountKind::Job));
    gate.open();
    done(&job);
    eventually("nothing is left", || up.run("explain proof").stdout.contains("nothing holds"));
    up.run("explain prof").assert_error("neither a job's name nor an id");
}

#[test]
fn a_task_that_crashes_its_workers_is_pointed_out_and_its_job_goes_on() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 2 --workers 4");
    let (client, mended) = (up.client(), turn.path("mended"));
    let job = client.submit("proof", &Do::Away(Do::CrashUnless(mended.clone()).into())).unwrap();
    eventually("explain tells of it", || {
        up.run("explain proof").stdout.contains("at depth 1 was on")
    });
    let events = up.run("events --json").json_lines(0);
    let suspect = events.iter().map(|event| &event["suspect"]).find(|it| it["fences"] == 3);
    assert_eq!(suspect.unwrap()["job"], job.id().to_string());
    std::fs::write(mended, "").unwrap();
    done(&job);
}
