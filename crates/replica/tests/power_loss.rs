//! Three replicas on real folders lose their power at once, and one's last records are damaged besides.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::{Duration, Instant};

use allback_consensus::{Output, Term};
use allback_net::Security;
use allback_protocol::codec;
use allback_protocol::credential::Role;
use allback_replica::{CreateOptions, Options, Replication, Request, create};
use bytes::Bytes;
use clap::{Args, FromArgMatches};

const END: &str = "end-of-log";
const BLOCK: usize = 4096;
const ENTRIES: [&str; 3] = ["the first entry", "the second entry", "the third entry"];

/// Harms a log at the record that starts there.
type Harm = fn(&fs::File, u64);

#[tokio::test]
async fn what_only_two_disks_had_confirmed_outlasts_damage_that_no_note_covers() {
    let harms: [Harm; 3] = [
        |log, start| log.write_all_at(&[0xff], start + 14).unwrap(),
        |log, start| log.write_all_at(&[0; 3 * BLOCK], start).unwrap(),
        |log, start| log.set_len(start).unwrap(),
    ];
    for (harm, entry) in harms.into_iter().flat_map(|it| [(it, ENTRIES[0]), (it, ENTRIES[2])]) {
        for hits_leader in [true, false] {
            let top = tempfile::tempdir().unwrap();
            let (before, after) = (top.path().join("before"), top.path().join("after"));
            let host = format!("127.{}.{}.3", fastrand::u8(1..), fastrand::u8(..));
            let sockets = [(); 3].map(|()| std::net::TcpListener::bind((&*host, 0)).unwrap());
            let peers = sockets.map(|socket| socket.local_addr().unwrap().to_string());
            create(&CreateOptions { dir: before.join("0"), bank: 0, peers: peers.to_vec() })
                .unwrap();

            let mut bank = Bank::start(&before, &peers).await;
            bank.run_until(|bank| bank.seated == 3 && bank.leader.is_some()).await;
            let (leader, term) = bank.leader.unwrap();
            bank.replicas[(leader + 2) % 3] = None;
            let note = |dir: &Path, n: usize| dir.join(n.to_string()).join(END);
            let stale_notes = [0, 1, 2].map(|n| fs::read(note(&before, n)).unwrap());
            for (earlier, entry) in ENTRIES.into_iter().enumerate() {
                bank.replicas[leader]
                    .as_ref()
                    .unwrap()
                    .request(Request::Propose(term, entry.into()));
                bank.run_until(|bank| bank.applied[leader].len() > earlier).await;
            }
            drop(bank);

            // Under another name the folders have no restart tokens, as after a power loss.
            fs::rename(&before, &after).unwrap();
            (0..3).for_each(|n| fs::write(note(&after, n), &stale_notes[n]).unwrap());
            let victim = if hits_leader { leader } else { (leader + 1) % 3 };
            let log = after.join(format!("{victim}/log-000000000001"));
            let has_entry =
                |block: &[u8]| block.windows(entry.len()).any(|it| it == entry.as_bytes());
            let block = fs::read(&log).unwrap().chunks(BLOCK).position(has_entry).unwrap();
            harm(&fs::File::options().write(true).open(log).unwrap(), (block * BLOCK) as u64);

            let mut bank = Bank::start(&after, &peers).await;
            bank.run_until(|bank| bank.applied.iter().all(|applied| *applied == ENTRIES)).await;
        }
    }
}

#[derive(Default)]
struct Bank {
    replicas: [Option<Replication>; 3],
    applied: [Vec<Bytes>; 3],
    leader: Option<(usize, Term)>,
    seated: usize,
}

impl Bank {
    async fn start(dir: &Path, peers: &[String; 3]) -> Bank {
        let mut bank = Bank::default();
        for (n, peer) in peers.iter().enumerate() {
            let args = ["", &format!("--listen={peer}"), &format!("--dir={}/{n}", dir.display())];
            let matches = Options::augment_args(clap::Command::new("")).get_matches_from(args);
            let options = Options::from_arg_matches(&matches).unwrap();
            let security = Security::load(None, &[Role::Replica]).unwrap();
            bank.replicas[n] = Some(Replication::start(&options, security).await.unwrap());
        }
        bank
    }

    async fn run_until(&mut self, done: impl Fn(&Bank) -> bool) {
        let began = Instant::now();
        while !done(self) {
            assert!(began.elapsed().as_secs() < 60, "stuck with {:?}", self.applied);
            tokio::time::sleep(Duration::from_millis(1)).await;
            for (n, replica) in self.replicas.iter_mut().enumerate() {
                while let Some(output) = replica.as_mut().and_then(|it| it.outputs.try_next()) {
                    match output.unwrap() {
                        Output::Apply(entry) => self.applied[n].push(entry),
                        // A replica that has set its log aside is filled from a snapshot.
                        Output::Snapshot(ticket) => {
                            let state = codec::encode(&self.applied[n]);
                            replica.as_ref().unwrap().request(Request::Snapshot(ticket, state));
                        }
                        Output::Restore(state, _) => {
                            let entries: Vec<Vec<u8>> = codec::decode(&state).unwrap();
                            self.applied[n] = entries.into_iter().map(Bytes::from).collect();
                        }
                        Output::Lead { term, .. } => self.leader = Some((n, term)),
                        Output::Replicas(all) => {
                            self.seated = all.iter().filter(|it| it.voter && it.healthy).count();
                        }
                        _ => {}
                    }
                }
            }
        }
    }
}
