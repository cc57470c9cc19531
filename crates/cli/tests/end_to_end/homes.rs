//! No bank is special: workers join, and clients go on, while any one is down.

use allback::BankId;

use crate::harness::*;
use crate::replicas::Site;

#[test]
fn workers_join_and_clients_connect_while_the_first_bank_is_down() {
    let turn = Turn::take();
    let mut site = Site::start(&turn, 2);
    let (early, folder) = (connect(&site.join()), turn.path("worker"));
    let old_worker = |site: &Site| Process::start(site.command("worker --dir").arg(&folder));
    let worker = old_worker(&site);
    eventually("the worker has noted the banks", || {
        std::fs::read_to_string(folder.join("banks.json")).is_ok_and(|it| it.ends_with(']'))
    });
    drop(worker);

    // A replica without a majority still shows the way.
    (0..2).for_each(|seat| site.stop(0, seat));
    eventually("bank 0 is missed", || early.status().unwrap().unreachable == [BankId::FIRST]);
    assert_eq!(connect(&site.join()).status().unwrap().unreachable, [BankId::FIRST]);

    site.stop(0, 2);
    let both = site.addresses.concat().join(",");
    let workers =
        [old_worker(&site), Process::start(&mut allback(&format!("worker --join {both}")))];
    for client in [early, connect(&both)] {
        eventually("both workers have joined bank 1", || {
            let joined = client.status().unwrap().banks.into_iter().flat_map(|bank| bank.workers);
            joined.filter(|it| workers.iter().any(|worker| worker.pid() == it.pid)).count() == 2
        });
    }
}

#[test]
fn reads_are_not_logged() {
    let turn = Turn::take();
    let site = Site::start(&turn, 1);
    let client = connect(&site.join());
    let job = client.submit_json("waiting", "unknown", "{}").unwrap();
    let before = total(&client, |bank| bank.position);
    (0..1000).for_each(|_| assert_eq!(job.status().unwrap().verdict, None));
    eventually("the job ages all the same", || job.status().unwrap().elapsed_ms > 1500);
    // An election, or the bank's own upkeep, may take a few.
    assert!(total(&client, |bank| bank.position) < before + 100);
}
