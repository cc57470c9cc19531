//! What the cluster's machines can do, measured with plain sockets, files and sleeps.

use std::collections::HashSet;
use std::fmt;
use std::fs::File;
use std::hint::black_box;
use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

use allback::status::WorkerStatus;
use bytesize::ByteSize;
use serde::Serialize;

use crate::content::Content;

/// What is known about a fleet. Whatever is not given is measured on this machine.
#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "The bound")]
pub struct Known {
    /// The round trip between two workers, as `ping` gives it [default: that of loopback]
    #[arg(long, value_name = "MS")]
    round_trip_ms: Option<f64>,
    /// What one machine's link carries in a second, as `iperf3` gives it [default: that of loopback]
    #[arg(long, value_name = "BYTES")]
    link_rate: Option<ByteSize>,
    /// What one machine's disk syncs in a second, as `dd conv=fsync` gives it
    #[arg(long, value_name = "BYTES")]
    disk_rate: Option<ByteSize>,
    /// The workers' machines' cores together [default: this machine's, for each machine]
    #[arg(long, value_name = "N")]
    total_cores: Option<u32>,
    /// Where to measure the disk [default: $TMPDIR, or else /var/tmp]
    #[arg(long, value_name = "DIR")]
    measure_in: Option<PathBuf>,
}

/// Times are in seconds, and rates in bytes a second.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Hardware {
    pub workers: f64,
    pub machines: f64,
    pub slots: f64,
    pub cores: f64,
    /// Whether another worker's table may be at hand without being moved.
    pub shares_caches: bool,
    pub round_trip: f64,
    pub link_rate: f64,
    pub disk_rate: f64,
    /// The time to write and sync a few bytes.
    pub sync: f64,
    /// How much longer a sleep takes than it was asked to.
    pub oversleep: f64,
    /// How fast one thread makes a table's bytes.
    pub making_rate: f64,
}

impl Hardware {
    pub fn measure(workers: &[WorkerStatus], known: &Known) -> io::Result<Hardware> {
        let machines = workers.iter().map(|worker| &worker.host).collect::<HashSet<_>>().len();
        let own_cores = thread::available_parallelism()?.get();
        let dir = known.measure_in.clone().or(std::env::var_os("TMPDIR").map(Into::into));
        let dir = dir.unwrap_or("/var/tmp".into());
        let given = |rate: Option<ByteSize>| rate.map(|rate| Ok(rate.0 as f64));
        let nap = Duration::from_micros(500);
        let sleep = median_time(101, || {
            thread::sleep(nap);
            Ok(())
        })?;
        let content = Content { seed: 0, len: 8 << 20 };
        let making = least_time(5, || {
            black_box(content.bytes());
            Ok(())
        })?;
        Ok(Hardware {
            workers: workers.len() as f64,
            machines: machines as f64,
            slots: workers.iter().map(|worker| f64::from(worker.slots)).sum(),
            cores: known.total_cores.map_or((own_cores * machines) as f64, f64::from),
            shares_caches: workers.iter().any(|worker| worker.usage.sharers > 1),
            round_trip: known.round_trip_ms.map_or_else(round_trip, |ms| Ok(ms / 1e3))?,
            link_rate: given(known.link_rate).unwrap_or_else(link_rate)?,
            disk_rate: given(known.disk_rate).unwrap_or_else(|| disk_rate(&dir))?,
            sync: median_time(9, || write_and_sync(&dir, &[1; 100]))?,
            oversleep: sleep - nap.as_secs_f64(),
            making_rate: content.len as f64 / making,
        })
    }

    /// A cluster of the same size, with round figures in place of all that is measured.
    pub fn typical(&self) -> Hardware {
        Hardware {
            round_trip: if self.machines > 1.0 { 1e-3 } else { 50e-6 },
            link_rate: 1e9,
            disk_rate: 1e9,
            sync: 2e-3,
            oversleep: 70e-6,
            making_rate: 2e9,
            ..*self
        }
    }

    /// Workers on one machine do not share a link, since loopback is only as busy as its cores.
    pub fn links(&self) -> f64 {
        if self.machines > 1.0 { self.machines } else { self.workers }
    }

    /// How long three copies of one table take while nothing else is being saved.
    pub fn seconds_to_save(&self, len: u64) -> f64 {
        let writing = 3.0 / self.machines.min(3.0) * len as f64 / self.disk_rate;
        self.round_trip + self.sync + writing.max(2.0 * len as f64 / self.link_rate)
    }
}

fn round_trip() -> io::Result<f64> {
    let (mut near, far) = loopback()?;
    thread::spawn(move || io::copy(&mut &far, &mut &far));
    median_time(201, || near.write_all(&[1]).and_then(|()| near.read_exact(&mut [0])))
}

fn link_rate() -> io::Result<f64> {
    let (mut near, mut far) = loopback()?;
    thread::spawn(move || {
        let mut buffer = vec![0; 1 << 20];
        while matches!(far.read(&mut buffer), Ok(1..)) {}
    });
    let block = vec![1; 1 << 20];
    Ok((64 << 20) as f64 / least_time(3, || (0..64).try_for_each(|_| near.write_all(&block)))?)
}

fn loopback() -> io::Result<(TcpStream, TcpStream)> {
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let ends = (TcpStream::connect(listener.local_addr()?)?, listener.accept()?.0);
    ends.0.set_nodelay(true).and(ends.1.set_nodelay(true))?;
    Ok(ends)
}

/// Several files at once, since one writer may not keep a disk busy.
fn disk_rate(dir: &Path) -> io::Result<f64> {
    const WRITERS: usize = 4;
    let bytes = Content { seed: 0, len: 32 << 20 }.bytes();
    let time = least_time(3, || {
        thread::scope(|scope| {
            let writers = [(); WRITERS].map(|()| scope.spawn(|| write_and_sync(dir, &bytes)));
            writers.into_iter().try_for_each(|writer| writer.join().expect("it does not panic"))
        })
    })?;
    Ok((WRITERS * bytes.len()) as f64 / time)
}

fn write_and_sync(dir: &Path, bytes: &[u8]) -> io::Result<()> {
    let mut file: File = tempfile::tempfile_in(dir)?;
    file.write_all(bytes).and_then(|()| file.sync_data())
}

/// A rate is the best of some tries, so that a busy moment does not raise the bound.
fn least_time(tries: usize, work: impl FnMut() -> io::Result<()>) -> io::Result<f64> {
    Ok(sorted_times(tries, work)?[0])
}

fn median_time(tries: usize, work: impl FnMut() -> io::Result<()>) -> io::Result<f64> {
    Ok(sorted_times(tries, work)?[tries / 2])
}

fn sorted_times(tries: usize, mut work: impl FnMut() -> io::Result<()>) -> io::Result<Vec<f64>> {
    let time = |_| {
        let began = Instant::now();
        work().map(|()| began.elapsed().as_secs_f64())
    };
    let mut times = (0..tries).map(time).collect::<io::Result<Vec<_>>>()?;
    times.sort_by(f64::total_cmp);
    Ok(times)
}

impl fmt::Display for Hardware {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Hardware { workers, machines, slots, cores, .. } = self;
        let [trip, sync, oversleep] = [self.round_trip, self.sync, self.oversleep].map(|s| s * 1e3);
        let [link, disk, making] =
            [self.link_rate, self.disk_rate, self.making_rate].map(|r| r / 1e6);
        write!(f, "workers {workers}, machines {machines}, slots {slots}, cores {cores}; ")?;
        write!(f, "round trip {trip:.3} ms, sync {sync:.2} ms, oversleep {oversleep:.3} ms; ")?;
        write!(f, "link {link:.0} MB/s, disk {disk:.0} MB/s, making bytes {making:.0} MB/s")
    }
}
