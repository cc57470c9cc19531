//! Workers do not crowd a bank that cannot serve them.

use std::time::Duration;

use allback_net::{Listener, Security};

use crate::harness::*;
use crate::starts::Node;

/// Two banks of one replica with a worker each that must stay, and one at the second bank that may choose.
struct Fleet {
    banks: [Node; 2],
    bound: Node,
    free: Node,
    _other: Node,
}

impl Fleet {
    fn start(turn: &Turn) -> Fleet {
        let addresses = [(); 2].map(|()| free_address());
        let join = format!("--join {}", addresses[0]);
        let start = |name: &str, args: &str| {
            let args = format!("{args} --dir {}", turn.path(name).display());
            Node::start(&args, turn.path(&format!("{name}.log")))
        };
        let banks = [0, 1].map(|n| {
            let (name, address) = (format!("bank-{n}"), &addresses[n]);
            let create = format!("bank create --bank {n} --peers {address} --dir");
            assert_eq!(run(allback(&create).arg(turn.path(&name))).code, Some(0));
            start(&name, &format!("bank --bank {n} --listen {address} {}", ["", &join][n]))
        });
        let worker = |name: &str, flags: &str| {
            let worker = start(name, &format!("worker {join} --connect-timeout 10m {flags}"));
            eventually("it joins", || worker.log().contains("joined"));
            worker
        };
        let (client, _other) = (connect(&addresses[0]), worker("other", "--bank 0"));
        eventually("the banks trade", || {
            client.status().unwrap().banks.len() == 2
                && total(&client, |bank| bank.trades.into()) == 2
        });
        std::thread::sleep(Duration::from_secs(1));
        let (free, bound) = (worker("free", ""), worker("bound", "--bank 1"));
        assert_eq!(banks_of(&free), "1");
        Fleet { banks, bound, free, _other }
    }
}

/// The banks that it has joined, in order.
fn banks_of(worker: &Node) -> String {
    worker.log().split("joined worker=w").skip(1).map(|rest| &rest[..1]).collect()
}

#[test]
fn an_idle_worker_that_may_choose_leaves_a_bank_that_does_not_answer() {
    let turn = Turn::take();
    let fleet = Fleet::start(&turn);
    signal(fleet.banks[1].process.pid(), libc::SIGSTOP);
    within(30, "it moves", || banks_of(&fleet.free) == "10");
    signal(fleet.banks[1].process.pid(), libc::SIGCONT);
    eventually("its identity is fenced", || fleet.banks[1].log().contains("fencing a worker"));
    assert_eq!([&fleet.free, &fleet.bound].map(banks_of), ["10", "1"]);
}

#[test]
fn a_worker_that_may_choose_asks_for_another_bank_when_it_is_fenced_again() {
    let turn = Turn::take();
    let fleet = Fleet::start(&turn);
    for (fences, banks) in [(1, "11"), (2, "110")] {
        signal(fleet.free.process.pid(), libc::SIGSTOP);
        let fenced = || fleet.banks[1].log().matches("fencing a worker").count();
        eventually("it is fenced", || fenced() == fences);
        std::thread::sleep(Duration::from_secs(1));
        signal(fleet.free.process.pid(), libc::SIGCONT);
        eventually("it joins anew", || banks_of(&fleet.free).len() == banks.len());
        assert_eq!(banks_of(&fleet.free), banks);
    }
}

#[tokio::test]
async fn a_worker_that_waits_for_a_slow_bank_does_not_keep_calling_it() {
    let turn = Turn::take();
    let mut mute = Listener::bind("127.0.0.1:0", Security::default()).await.unwrap();
    let _worker = Node::start(&format!("worker --join {}", mute.local_addr()), turn.path("log"));
    let mut calls = vec![mute.accept().await];
    let answer = async {
        loop {
            calls.push(mute.accept().await);
        }
    };
    _ = tokio::time::timeout(Duration::from_secs(8), answer).await;
    assert!(calls.len() <= 3, "{} calls", calls.len());
}
