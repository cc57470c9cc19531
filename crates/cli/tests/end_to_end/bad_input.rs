//! Bad input gets a clear error, and loses nothing.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;

use allback::TableBytes;
use allback_net::{Security, Service};

use crate::api::expect_tree;
use crate::harness::*;
use crate::tasks::{Do, pattern};

const SMALL: &str = "--banks 1 --workers 3 --slots 8";

#[test]
fn bad_tasks() {
    let turn = Turn::take();
    let up =
        Up::with_test_tasks(&turn, &format!("{SMALL} --memory-budget 10MB --cache-disk-budget 0"));
    let client = up.client();
    let bystander = client.submit("bystander", &Do::tree(10, 10)).unwrap();
    let fails = |name, task: &Do| failure(&client.submit(name, task).unwrap());

    let unknown = client.submit_json("unknown", "no-such-type", "{}").unwrap();
    let unknown = crate::shapes::unmatched(&client, &unknown).to_string();
    assert!(unknown.contains("no-such-type") && unknown.contains("no worker knows"), "{unknown}");
    let misfit = failure(&client.submit_json("misfit", "do", r#""Dance""#).unwrap());
    assert!(misfit.contains("Dance"), "{misfit}");
    assert!(client.submit_json("broken", "do", "{").is_err());

    let oversized = client.submit("oversized", &Do::Payload(vec![0; 2 << 20])).err().unwrap();
    assert!(oversized.to_string().contains("payload"), "{oversized}");
    let oversized = fails("oversized child", &Do::SpawnPayload(2 << 20));
    assert!(oversized.contains("payload"), "{oversized}");
    done(&client.submit("large child", &Do::SpawnPayload(1_000_000)).unwrap());

    // A table may be larger than the cache. It is mapping it whole that cannot be done.
    let maker = client.submit("large table", &Do::Put { len: 11_000_000 }).unwrap();
    done(&maker);
    let over_budget = fails("over budget", &Do::Read(maker.results().next().unwrap().unwrap()));
    assert!(over_budget.contains("budget"), "{over_budget}");
    maker.delete().unwrap();
    let sparse = turn.path("sparse");
    fs::File::create(&sparse).unwrap().set_len((128 << 30) + 1).unwrap();
    let too_large = client.put(TableBytes::file(sparse).unwrap()).unwrap_err();
    assert!(too_large.to_string().contains("over the limit of"), "{too_large}");

    let table = client.put(pattern(10)).unwrap();
    assert!(serde_json::to_string(&table).is_err());
    let smuggled = fails("smuggle", &Do::Smuggle(table));
    assert!(smuggled.contains("reference"), "{smuggled}");

    assert!(client.job("no such job").is_err());
    expect_tree(&bystander, 10);
    up.expect_no_tables(&client);
}

#[test]
fn wrong_addresses() {
    let turn = Turn::take();
    let nobody = free_address();
    run(&mut allback(&format!("status --connect-timeout 1s --join {nobody}")))
        .assert_error(&nobody);
    run(&mut allback("status --connect-timeout 1s --join nonsense")).assert_error("nonsense");
    run(&mut allback("status --connect-timeout 1s --join 192.0.2.1:7400"))
        .assert_error("credentials");
    run(&mut allback("worker --join nonsense")).assert_error("nonsense");
    run(&mut allback("worker --join nonsense --count 2")).assert_error("fails to start");
    let open = format!("--listen 0.0.0.0:0 --advertise {nobody} --join {nobody} --dir");
    run(allback(&format!("worker {open}")).arg(turn.path("worker"))).assert_error("credentials");
    run(allback(&format!("bank {open}")).arg(turn.path("bank"))).assert_error("credentials");
}

#[test]
fn wrong_credentials() {
    let turn = Turn::take();
    let up = Up::new(&turn, &format!("{SMALL} --tls"));
    let status = || up.command("status --json --connect-timeout 5s");
    run(allback("credentials --json").arg(turn.path("other"))).json();
    run(allback("credentials").arg(turn.path("other"))).assert_error("exists");
    run(&mut status()).assert_error("credentials");
    run(status().arg("--credentials").arg(turn.path("other"))).assert_error("cluster");
    run(status().arg("--credentials").arg(up.dir.join("credentials"))).json();
}

#[test]
fn folders_in_use() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, SMALL);
    let job = up.client().submit("job", &Do::tree(9, 20)).unwrap();
    run(allback("up --dir").arg(&up.dir)).assert_error("in use");
    run(up.command("worker").arg("--dir").arg(up.dir.join("worker-0"))).assert_error("in use");
    let mut bank = allback(&format!("bank --listen {} --dir", free_address()));
    run(bank.arg(up.dir.join("bank-0-0"))).assert_error("in use");
    assert_eq!(up.processes().len(), 6);
    expect_tree(&job, 9);
}

#[test]
fn malformed_frames() {
    let turn = Turn::take();
    let up = Up::with_test_tasks(&turn, SMALL);
    let (job, processes) = (up.client().submit("job", &Do::tree(9, 20)).unwrap(), up.processes());
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let mut rng = fastrand::Rng::with_seed(1);
    let mut noise = |len| std::iter::repeat_with(|| rng.u8(..)).take(len).collect::<Vec<_>>();
    for address in processes.iter().map(|process| process["address"].as_str().unwrap()) {
        for greeting in
            [noise(1000), vec![0xff; 1000], b"GET / HTTP/1.1\r\nHost: localhost\r\n\r\n".into()]
        {
            let mut stream = TcpStream::connect(address).unwrap();
            stream.write_all(&greeting).unwrap();
            let _hung_up = stream.read_to_end(&mut Vec::new());
        }
        // These get past the handshake.
        for service in [Service::Bank, Service::Consensus, Service::Tables] {
            for len in [0, 1, 2, 3, 10, 100, 100_000] {
                runtime.block_on(async {
                    let connection =
                        allback_net::connect(address, service, &Security::default()).await;
                    let _maybe_hung_up = connection.unwrap().send(&noise(len)).await;
                });
            }
        }
    }
    expect_tree(&job, 9);
    assert_eq!(up.processes(), processes, "no process died of it");
    for seat in 0..3 {
        let log = || fs::read_to_string(up.dir.join(format!("logs/bank-0-{seat}.log"))).unwrap();
        eventually("the replica says why it hung up", || log().contains("malformed message"));
    }
}

#[test]
fn a_worker_program_that_cannot_start() {
    let turn = Turn::take();
    let up = |program: &[&str]| {
        run(allback("up --banks 1 --dir").arg(turn.path("d")).arg("--").args(program))
    };
    up(&["/no/such/program"]).assert_error("/no/such/program");
    up(&["sh", "-c", "echo no licence; exit 1"]).assert_error("no licence");
}

#[test]
fn a_worker_program_that_is_slow_to_fail() {
    let turn = Turn::take();
    let mut up = allback("up --banks 1 --replicas 1 --workers 1 --dir");
    up.arg(turn.path("d")).args(["--", "sh", "-c", "sleep 2.1; echo no licence; exit 1"]);
    let mut up = Process::capture(&mut up);
    within(60, "`up` gives up", || !up.is_running());
    up.finish().assert_error("fails to start\n  | no licence");
}
