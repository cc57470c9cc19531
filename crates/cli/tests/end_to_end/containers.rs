//! What an orchestrator and its autoscaler rely on.

use std::process::Command;

use allback::{Context, Task, TaskError};
use serde::{Deserialize, Serialize};

use crate::harness::*;
use crate::replicas::Site;
use crate::tasks::{Do, Gate};

/// Spawns so many tasks that wait at the gate. One in four is a [`Runt`].
#[derive(Serialize, Deserialize)]
pub struct Litter(u64, Gate);

#[derive(Serialize, Deserialize)]
pub struct Runt(Gate);

impl Task for Litter {
    const NAME: &'static str = "litter";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        let mut order = Vec::from_iter(0..self.0);
        fastrand::Rng::with_seed(1).shuffle(&mut order);
        Ok(order.into_iter().try_for_each(|n| match n % 4 {
            0 => cx.spawn(&Runt(self.1.clone())),
            _ => cx.spawn(&Do::Wait(self.1.clone())),
        })?)
    }
}

impl Task for Runt {
    const NAME: &'static str = "runt";

    fn run(self, cx: &mut Context) -> Result<(), TaskError> {
        Do::Wait(self.0).run(cx)
    }
}

#[test]
fn a_gauge_divides_the_waiting_tasks_among_their_types_whose_names_stay_text() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 2 --workers 2 --slots 1 ALLBACK_FRONTIER_MB=64");
    let (client, gate) = (up.client(), Gate::new(&turn, "gate"));
    let gauge = |label: &str| {
        let metrics =
            run(Command::new("curl").args(["-s", &format!("{}metrics", up.status_page())]));
        let series = format!("allback_tasks_waiting{{type=\"{label}\"}} ");
        let value = metrics.stdout.lines().find_map(|line| line.strip_prefix(&series));
        value.map_or(0.0, |it| it.parse::<f64>().unwrap())
    };
    for n in 0..5 {
        client.submit_json(&format!("odd {n}"), r#"a"} 7 \"#, "0").unwrap();
    }
    eventually("a type that no worker knows is counted", || gauge(r#"a\"} 7 \\"#) == 5.0);

    let job = client.submit("litter", &Litter(40_000, gate.clone())).unwrap();
    eventually("most have come to wait at the banks, and a quarter of those are runts", || {
        let (runts, others) = (gauge(Runt::NAME), gauge(Do::NAME));
        let surplus = total(&client, |bank| bank.tasks_surplus) as f64 - 5.0;
        surplus > 20_000.0
            && (runts + others - 39_998.0).abs() <= 2.0
            && (0.2..0.3).contains(&(runts / 39_998.0))
    });
    gate.open();
    job.cancel().unwrap();
    eventually("none is left", || gauge(Runt::NAME) == 0.0);
}

#[test]
fn the_gauge_counts_the_few_long_tasks_that_wait_on_workers() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, "--banks 2 --workers 3 --slots 4");
    let (client, gate) = (up.client(), Gate::new(&turn, "gate"));
    let waiting = || {
        let metrics =
            run(Command::new("curl").args(["-s", &format!("{}metrics", up.status_page())]));
        let series = metrics.stdout.lines().filter(|it| it.starts_with("allback_tasks_waiting{"));
        series.map(|it| it.rsplit(' ').next().unwrap().parse::<f64>().unwrap()).sum::<f64>()
    };
    let job = client.submit("litter", &Litter(30, gate.clone())).unwrap();
    eventually("twelve run, and the rest are counted", || waiting() == 18.0);
    gate.open();
    job.wait().unwrap();
    eventually("none is left", || waiting() == 0.0);
}

#[test]
fn a_machine_is_not_ready_once_its_worker_has_died_though_that_is_not_fenced_yet() {
    let turn = Turn::take();
    let up = Up::new(&turn, "--banks 1 --replicas 1 --workers 1 ALLBACK_LEASE_MS=600000");
    let worker = Process::start(&mut up.command("worker --host-label pod"));
    eventually("it is ready", || up.run("ready pod").code == Some(0));
    signal(worker.pid(), libc::SIGKILL);
    eventually("it is not ready", || up.run("ready pod").stderr.contains("no bank's leader hears"));
    assert!(up.client().status().unwrap().banks[0].workers.iter().any(|it| it.host == "pod"));
}

#[test]
fn a_machine_is_ready_while_its_leader_hears_it_and_a_replica_can_stay_stopped() {
    let turn = Turn::take();
    let mut site = Site::start(&turn, 1);
    crate::stops::expect_voters(&connect(&site.join()), 3);
    site.stop(0, 2);
    for host in ["pod-1", "pod-2"] {
        site.ask(&format!("ready {host}")).assert_error("no bank's leader hears");
    }
    let mut replica = site.command("bank --stay-stopped --host-label pod-1 --listen");
    let mut replica =
        Process::start(replica.args([&site.addresses[0][2], "--dir"]).arg(site.dir(0, 2)));
    let _worker = Process::start(&mut site.command("worker --host-label pod-2"));
    for host in ["pod-1", "pod-2"] {
        eventually("it is ready", || site.ask(&format!("ready {host}")).code == Some(0));
    }

    site.ask("stop --json").json();
    eventually("it has closed its port", || {
        std::net::TcpStream::connect(&site.addresses[0][2]).is_err()
    });
    eventually("the others have exited", || !site.running.values_mut().any(Process::is_running));
    assert!(replica.is_running());
    signal(replica.pid(), libc::SIGTERM);
    assert_eq!(replica.finish().code, Some(8));
}
