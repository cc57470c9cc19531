//! Loans work on a network that drops IP fragments, because they make none.

use std::process::Command;

use serde_json::Value;

use crate::harness::*;

#[test]
fn tasks_of_several_kilobytes_are_lent_without_an_ip_fragment() {
    let turn = Turn::take();
    let in_own_network = |script: &str| {
        let script = format!("ip link set lo mtu 1280 up && {script}");
        let mut command = Command::new("unshare");
        command.args(["--map-root-user", "--net", "sh", "-c", &script]);
        run(command.env_remove("ALLBACK_JOIN").env_remove("ALLBACK_CREDENTIALS"))
    };
    if in_own_network("true").code != Some(0) {
        return skip("`ip`, and a network namespace");
    }
    let ran = in_own_network(&format!(
        "TMPDIR={} {ALLBACK} bench line --depth 1000 --task-us 1 --table-bytes 3KB --banks 1 --workers 3 --json && cat /proc/net/snmp",
        turn.path("").display()
    ));
    assert_eq!(ran.code, Some(0), "{ran:#?}");

    let report = ran.stdout.lines().rfind(|line| line.starts_with('{')).unwrap();
    let report: Value = serde_json::from_str(report).unwrap();
    assert!(report["tasks_logged"].as_u64().unwrap() < 900, "few hops were lent: {report}");
    let mut rows =
        ran.stdout.lines().filter(|line| line.starts_with("Ip:")).map(|it| it.split(' '));
    let mut counters = rows.next().unwrap().zip(rows.next().unwrap());
    assert_eq!(counters.find(|(name, _)| *name == "FragCreates"), Some(("FragCreates", "0")));
}
