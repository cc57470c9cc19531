//! Erasure coding against three copies, outside the runtime and without TLS. The figures are in
//! `journal/saving-tables.md`.
//!
//! ```text
//! erasure serve 0.0.0.0:9100 DIR                 on six machines or more
//! erasure one shards OWN:9100 OTHER:9100...      saves, reads and repairs one table
//! erasure stream copies OWN:9100 OTHER:9100...   on all machines at once: as `allback bench tables`
//! ```

mod disk;
mod scheme;

use std::net::TcpListener;
use std::path::PathBuf;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::Parser;

use self::scheme::{Job, STRIPE, Scheme, all_at_once};

#[derive(Parser)]
enum Command {
    /// Be a disk
    Serve { listen: String, dir: PathBuf },
    /// Time one table of 500 MB
    One(Setting),
    /// For 20 s, have three lanes each save a table of 250 MB, read it twice and delete it
    Stream(Setting),
}

#[derive(clap::Args)]
struct Setting {
    scheme: Scheme,
    /// This machine's disk, and then at least five others
    #[arg(num_args = 6.., required = true)]
    disks: Vec<String>,
}

fn main() -> Result<()> {
    match Command::parse() {
        Command::Serve { listen, dir } => disk::serve(TcpListener::bind(listen)?, &dir),
        Command::One(setting) => setting.one(&table(500_000_000))?,
        Command::Stream(setting) => setting.stream(&table(250_000_000))?,
    }
    Ok(())
}

impl Setting {
    fn one(&self, table: &[u8]) -> Result<()> {
        let disks = self.draw();
        let saved = timed("save", || self.scheme.save(table, &disks))?;
        ensure!(timed("read", || saved.read(false))? == table);
        ensure!(timed("read without a disk", || saved.read(true))? == table);
        ensure!(timed("repair", || saved.repair())? == table);
        ensure!(saved.read(false)? == table);
        println!("{:?}", self.scheme);
        saved.delete()
    }

    fn stream(&self, table: &[u8]) -> Result<()> {
        let (began, milli_rate) = (Instant::now(), AtomicUsize::new(0));
        let lane = || {
            let mut tables = 0.0;
            while began.elapsed() < Duration::from_secs(20) {
                let disks = self.draw();
                let saved = self.scheme.save(table, &disks)?;
                // On a large fleet a reader seldom has a copy or a shard on its own disk.
                ensure!(saved.read(true)? == table && saved.read(true)? == table);
                saved.delete()?;
                tables += 1e3;
            }
            milli_rate.fetch_add((tables / began.elapsed().as_secs_f64()) as usize, Relaxed);
            Ok(())
        };
        all_at_once((0..3).map(|_| Box::new(lane) as Job).collect())?;
        println!("{:.3} tables a second, {:?}", milli_rate.into_inner() as f64 / 1e3, self.scheme);
        Ok(())
    }

    fn draw(&self) -> Vec<&str> {
        let mut disks: Vec<_> = self.disks.iter().map(String::as_str).collect();
        fastrand::shuffle(&mut disks[1..]);
        disks
    }
}

fn table(len: usize) -> Vec<u8> {
    let mut table = vec![0; len.next_multiple_of(STRIPE)];
    fastrand::Rng::new().fill(&mut table);
    table
}

fn timed<T>(what: &str, work: impl FnOnce() -> Result<T>) -> Result<T> {
    let began = Instant::now();
    work().inspect(|_| print!("{what} {:.2} s, ", began.elapsed().as_secs_f64()))
}

#[test]
fn both_schemes_give_the_table_back() {
    let dirs = [(); 6].map(|()| tempfile::tempdir().unwrap());
    let start = |dir: &tempfile::TempDir| {
        let (listener, dir) = (TcpListener::bind("127.0.0.1:0").unwrap(), dir.path().to_owned());
        let address = listener.local_addr().unwrap().to_string();
        std::thread::spawn(move || disk::serve(listener, &dir));
        address
    };
    for scheme in [Scheme::Copies, Scheme::Shards] {
        Setting { scheme, disks: dirs.iter().map(start).collect() }.one(&table(3_000_000)).unwrap();
    }
}
