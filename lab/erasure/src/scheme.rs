//! The two ways to keep a table. Each survives the loss of any two disks.

use std::sync::mpsc::sync_channel;
use std::thread;

use anyhow::Result;
use reed_solomon_simd::{ReedSolomonDecoder, ReedSolomonEncoder};

use crate::disk::{self, CHUNK};

const DATA: usize = 4;
const PARITY: usize = 2;
/// One chunk of each data shard. Tables here are a whole number of these.
pub const STRIPE: usize = DATA * CHUNK;

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum Scheme {
    Copies,
    /// Reed-Solomon: chunk `n` goes to disk `n % 4`, and two more disks get parity.
    Shards,
}

/// A saved table. Its first disk is the saver's own.
pub struct Saved<'a> {
    scheme: Scheme,
    name: u64,
    len: usize,
    disks: &'a [&'a str],
}

impl Scheme {
    pub fn save<'a>(self, table: &[u8], disks: &'a [&'a str]) -> Result<Saved<'a>> {
        let (name, chunks) = (fastrand::u64(..), || table.chunks(CHUNK));
        let disks = &disks[..if let Scheme::Copies = self { 3 } else { DATA + PARITY }];
        let mut saves: Vec<Job> = vec![Box::new(|| {
            chunks().for_each(disk::check);
            Ok(())
        })];
        let (count, stripes) = (chunks().count(), table.len() / STRIPE);
        let mut parities = Vec::new();
        for (n, at) in disks.iter().enumerate() {
            saves.push(match self {
                Scheme::Copies => Box::new(move || Ok(disk::save(at, name, count, chunks())?)),
                Scheme::Shards if n < DATA => {
                    let shard = chunks().skip(n).step_by(DATA);
                    Box::new(move || Ok(disk::save(at, name, stripes, shard)?))
                }
                Scheme::Shards => {
                    let (parity, shard) = sync_channel::<Vec<u8>>(8);
                    parities.push(parity);
                    Box::new(move || Ok(disk::save(at, name, stripes, shard.into_iter())?))
                }
            });
        }
        if !parities.is_empty() {
            saves.push(Box::new(move || {
                let mut encoder = ReedSolomonEncoder::new(DATA, PARITY, CHUNK)?;
                for stripe in table.chunks(STRIPE) {
                    stripe.chunks(CHUNK).try_for_each(|it| encoder.add_original_shard(it))?;
                    for (to, chunk) in parities.iter().zip(encoder.encode()?.recovery_iter()) {
                        disk::check(chunk);
                        to.send(chunk.to_vec())?;
                    }
                }
                Ok(())
            }));
        }
        all_at_once(saves)?;
        Ok(Saved { scheme: self, name, len: table.len(), disks })
    }
}

impl Saved<'_> {
    /// Reads the table without its first disk, if that `is_lost`. A copy never comes from there,
    /// since most readers are on other machines: half of it comes from each of the others.
    pub fn read(&self, is_lost: bool) -> Result<Vec<u8>> {
        let (name, mut table) = (self.name, vec![0; self.len]);
        let Scheme::Shards = self.scheme else {
            let half = (self.len / CHUNK).div_ceil(2);
            let get = |(n, half_table): (usize, &'_ mut [u8])| {
                disk::get(self.disks[1 + n], name, n * half, half_table.chunks_mut(CHUNK).collect())
            };
            let halves = table.chunks_mut(half * CHUNK).enumerate();
            all_at_once(halves.map(|it| Box::new(move || Ok(get(it)?)) as Job).collect())?;
            return Ok(table);
        };
        let mut shards: [Vec<&mut [u8]>; DATA] = Default::default();
        table.chunks_mut(CHUNK).enumerate().for_each(|(n, chunk)| shards[n % DATA].push(chunk));
        let get = |(n, shard)| {
            // Parity waits in the place of the lost shard.
            let at = self.disks[if n == 0 && is_lost { DATA } else { n }];
            Box::new(move || Ok(disk::get(at, name, 0, shard)?)) as Job
        };
        all_at_once(shards.into_iter().enumerate().map(get).collect())?;
        if is_lost {
            let mut decoder = ReedSolomonDecoder::new(DATA, PARITY, CHUNK)?;
            for stripe in table.chunks_mut(STRIPE) {
                let (first, rest) = stripe.split_at_mut(CHUNK);
                decoder.add_recovery_shard(0, &first)?;
                for (n, chunk) in rest.chunks(CHUNK).enumerate() {
                    decoder.add_original_shard(n + 1, chunk)?;
                }
                first.copy_from_slice(decoder.decode()?.restored_original(0).expect("it was lost"));
            }
        }
        Ok(table)
    }

    /// Makes anew what the first disk had, and returns the table that was read for that.
    pub fn repair(&self) -> Result<Vec<u8>> {
        let table = self.read(true)?;
        let step = if let Scheme::Copies = self.scheme { 1 } else { DATA };
        let chunks = table.chunks(CHUNK).step_by(step);
        disk::save(self.disks[0], self.name, chunks.len(), chunks)?;
        Ok(table)
    }

    pub fn delete(self) -> Result<()> {
        Ok(self.disks.iter().try_for_each(|at| disk::delete(at, self.name))?)
    }
}

pub type Job<'a> = Box<dyn FnOnce() -> Result<()> + Send + 'a>;

pub fn all_at_once(jobs: Vec<Job>) -> Result<()> {
    thread::scope(|scope| {
        let threads: Vec<_> = jobs.into_iter().map(|job| scope.spawn(job)).collect();
        threads.into_iter().try_for_each(|thread| thread.join().expect("it does not panic"))
    })
}
