//! The way out when one entry panics every replica at every start.

use allback::BankId;
use allback_consensus::{Append, Position, Write};
use allback_replica::Folder;

use crate::harness::*;
use crate::replicas::Site;
use crate::stops::expect_voters;
use crate::tasks::Do;

/// Gives every seat the best of the logs, and then an entry that no bank can apply.
fn poison(site: &Site) {
    let mut seats = [0, 1, 2].map(|seat| Folder::open(&site.dir(0, seat), BankId::FIRST).unwrap());
    let logs = seats.iter().map(|(_, saved)| saved);
    let best = logs.max_by_key(|it| it.entries.last().map(|it| it.position)).unwrap().clone();
    let (mut entry, last) = (best.commands().last().unwrap().clone(), best.entries.last().unwrap());
    entry.position = Position { index: last.position.index + 1, ..last.position };
    entry.data = vec![0xfe; 9].into();
    let (commit, entries) = (entry.position.index, [best.entries, vec![entry]].concat());
    for (folder, _) in &mut seats {
        let append = Append { term: best.term, commit, entries: entries.clone() };
        folder.write([Write::Append(append)]).unwrap();
    }
}

fn salvage(site: &Site, seat: usize, flags: &str) -> Ran {
    let address = &site.addresses[0][seat];
    run(allback(&format!("bank salvage {address} --json {flags} --dir")).arg(site.dir(0, seat)))
}

#[test]
fn a_bank_goes_on_exactly_from_before_an_entry_that_panics() {
    let turn = Turn::take();
    let mut site = Site::start(&turn, 1);
    let (client, _worker) = (connect(&site.join()), site.test_worker());
    expect_voters(&client, 3);
    let finished = client.submit("finished", &Do::tree(3, 0)).unwrap();
    done(&finished);
    let running = client.submit("running", &Do::tree(8, 10)).unwrap();
    site.running.clear();
    salvage(&site, 0, "").assert_error("no entry of its log panics");
    poison(&site);
    site.run_all();
    eventually("all have panicked", || site.running.values_mut().all(|it| !it.is_running()));

    let proofs =
        [0, 1].map(|seat| salvage(&site, seat, "").json()["proof"].as_str().unwrap().to_owned());
    for few in
        [proofs[0].clone(), format!("{0},{0}", proofs[0]), format!("{},{}0", proofs[0], proofs[1])]
    {
        salvage(&site, 0, &format!("--proofs {few}")).assert_error("not the proofs of most seats");
    }
    for seat in 0..3 {
        assert_eq!(
            salvage(&site, seat, &format!("--proofs {}", proofs.join(","))).json()["saved"],
            true
        );
        assert!(site.dir(0, seat).join("damaged-000000000001/end-of-log").exists());
    }
    site.run_all();
    assert_eq!(done(&finished).counters["tasks"], 15);
    assert_eq!(done(&running).counters["tasks"], 511);
    assert_eq!(running.results::<u64>().map(Result::unwrap).sum::<u64>(), 255 * 256 / 2);
}
