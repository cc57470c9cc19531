//! The disk that holds a node's log may fill up.

use std::fs::OpenOptions;
use std::net::TcpListener;
use std::process::Command;
use std::time::Duration;

#[test]
fn a_node_that_cannot_write_its_log_carries_on() {
    let dir = tempfile::tempdir().unwrap();
    let address = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().to_string();
    let mut replica = Command::new(env!("CARGO_BIN_EXE_allback"))
        .args(["bank", "--listen", &address, "--log", "info", "--dir"])
        .arg(dir.path())
        .stderr(OpenOptions::new().write(true).open("/dev/full").unwrap())
        .spawn()
        .unwrap();
    // It logs that it listens as soon as it does.
    std::thread::sleep(Duration::from_secs(2));
    let exit = replica.try_wait().unwrap();
    replica.kill().unwrap();
    replica.wait().unwrap();
    assert_eq!(exit, None);
}
