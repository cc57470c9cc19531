//! Measures replication alone: three replicas on loopback, with real syncs, in the given folder.
//!
//! `cargo run --release -p allback-replica --example replicate -- DIR [--tls] [SNAPSHOT_MB]`

use std::error::Error;
use std::path::Path;
use std::time::{Duration, Instant};

use allback_consensus::{Output, Term};
use allback_net::{Security, make_credentials};
use allback_protocol::credential::Role;
use allback_replica::{CreateOptions, Options, Replication, Request, create};
use bytes::Bytes;
use clap::{Args, FromArgMatches};

type Outcome<T = ()> = Result<T, Box<dyn Error>>;

struct Bank {
    replicas: [Option<Replication>; 3],
    options: Vec<Options>,
    security: Security,
    state: Bytes,
    leader: Option<(usize, Term)>,
    healthy: usize,
    elections: usize,
    in_flight: usize,
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Outcome {
    let args: Vec<String> = std::env::args().skip(1).collect();
    let dir = tempfile::tempdir_in(args.first().ok_or("which folder?")?)?;
    let snapshot_mb = args.last().and_then(|mb| mb.parse().ok()).unwrap_or(1);
    let mut bank = Bank::create(dir.path(), args.contains(&"--tls".into()), snapshot_mb)?;
    bank.time("first start", &[0, 1, 2]).await?;

    for (bytes, window) in [(200, 1), (16 << 10, 1), (64 << 10, 8), (1 << 20, 8), (16 << 20, 2)] {
        let (entry, start) = (Bytes::from(vec![7; bytes]), Instant::now());
        let mut times = Vec::new();
        while start.elapsed() < Duration::from_secs(2) {
            let sent = Instant::now();
            bank.run_until(|bank| bank.leader.is_some()).await?;
            bank.propose(entry.clone());
            bank.run_until(|bank| bank.in_flight < window).await?;
            times.push(sent.elapsed());
        }
        bank.run_until(|bank| bank.in_flight == 0).await?;
        times.sort();
        let mb_per_s = (times.len() * bytes) as f64 / start.elapsed().as_secs_f64() / 1e6;
        let [median, p99] = [50, 99].map(|percent| times[times.len() * percent / 100]);
        match window {
            1 => println!("{bytes} bytes, one by one: {median:.0?} (99%: {p99:.1?})"),
            _ => println!("{bytes} bytes, {window} at once: {mb_per_s:.0} MB/s"),
        }
    }
    println!("elections so far: {}", bank.elections);

    let (leader, _) = bank.leader.take().ok_or("no leader")?;
    bank.replicas[leader] = None;
    let start = Instant::now();
    bank.run_until(|bank| bank.leader.is_some()).await?;
    println!("leader stopped: a new one in {:.0?}", start.elapsed());
    bank.time("rejoin on its own disk", &[leader]).await?;
    bank.replicas[leader] = None;
    std::fs::remove_dir_all(&bank.options[leader].dir)?;
    bank.time("rejoin on a blank disk", &[leader]).await?;
    bank.replicas.fill_with(|| None);
    bank.time("restart of all", &[0, 1, 2]).await?;
    println!("elections in all: {}", bank.elections);
    Ok(())
}

impl Bank {
    fn create(dir: &Path, tls: bool, snapshot_mb: usize) -> Outcome<Bank> {
        let sockets = [(); 3].map(|()| std::net::TcpListener::bind("127.0.0.1:0"));
        let mut options = Vec::new();
        for (n, socket) in sockets.into_iter().enumerate() {
            let (listen, dir) = (socket?.local_addr()?, dir.join(n.to_string()));
            let args = ["", &format!("--listen={listen}"), &format!("--dir={}", dir.display())];
            let matches = Options::augment_args(clap::Command::new("")).get_matches_from(args);
            options.push(Options::from_arg_matches(&matches)?);
        }
        let peers = options.iter().map(|options| options.listen.clone()).collect();
        create(&CreateOptions { dir: options[0].dir.clone(), bank: 0, peers })?;
        make_credentials(&dir.join("credentials"))?;
        Ok(Bank {
            replicas: [None, None, None],
            options,
            security: Security::load(
                tls.then(|| dir.join("credentials")).as_deref(),
                &[Role::Replica],
            )?,
            state: vec![1; snapshot_mb << 20].into(),
            leader: None,
            healthy: 0,
            elections: 0,
            in_flight: 0,
        })
    }

    /// Starts replicas, and says how long it takes until all three have their seats.
    async fn time(&mut self, what: &str, replicas: &[usize]) -> Outcome {
        if replicas.len() < 3 {
            self.run_until(|bank| bank.healthy < 3).await?;
        }
        let start = Instant::now();
        for &n in replicas {
            self.replicas[n] =
                Some(Replication::start(&self.options[n], self.security.clone()).await?);
        }
        let reading = start.elapsed();
        self.healthy = 0;
        self.run_until(|bank| bank.healthy == 3).await?;
        println!("{what}: {reading:.0?} to read the disk, then {:.0?}", start.elapsed() - reading);
        Ok(())
    }

    fn propose(&mut self, entry: Bytes) {
        let (leader, term) = self.leader.expect("there is a leader");
        self.replicas[leader].as_ref().expect("it runs").request(Request::Propose(term, entry));
        self.in_flight += 1;
    }

    async fn run_until(&mut self, done: impl Fn(&Bank) -> bool) -> Outcome {
        while !done(self) {
            let [a, b, c] = &mut self.replicas;
            let (n, output) = tokio::select! {
                Some(output) = next(a) => (0, output),
                Some(output) = next(b) => (1, output),
                Some(output) = next(c) => (2, output),
            };
            let leads = self.leader.is_some_and(|(leader, _)| leader == n);
            match output? {
                Output::Apply(_) if leads => self.in_flight -= 1,
                Output::Follow(_) if leads => (self.leader, self.in_flight) = (None, 0),
                Output::Lead { term, .. } => {
                    (self.leader, self.in_flight) = (Some((n, term)), 0);
                    self.elections += 1;
                }
                Output::Snapshot(ticket) => {
                    let replica = self.replicas[n].as_ref().expect("it runs");
                    replica.request(Request::Snapshot(ticket, self.state.clone()));
                }
                Output::Replicas(all) => self.healthy = all.iter().filter(|r| r.healthy).count(),
                _ => {}
            }
        }
        Ok(())
    }
}

async fn next(replica: &mut Option<Replication>) -> Option<Result<Output, allback_replica::Error>> {
    Some(replica.as_mut()?.outputs.next().await)
}
