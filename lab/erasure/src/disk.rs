//! A disk behind plain TCP. It hashes each chunk that it takes or serves, as a worker does.

use std::fs::{self, File};
use std::hint::black_box;
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::net::{TcpListener, TcpStream};
use std::path::Path;
use std::thread;

pub const CHUNK: usize = 256 << 10;

const SAVE: u64 = 0;
const GET: u64 = 1;
const DELETE: u64 = 2;

pub fn serve(listener: TcpListener, dir: &Path) {
    for peer in listener.incoming().flatten() {
        let dir = dir.to_owned();
        thread::spawn(move || answer(peer, &dir));
    }
}

/// Saves and syncs `chunks` under `name`.
pub fn save(
    at: &str,
    name: u64,
    count: usize,
    chunks: impl Iterator<Item = impl AsRef<[u8]>>,
) -> io::Result<()> {
    let mut peer = ask(at, [SAVE, name, 0, count as u64])?;
    chunks.into_iter().try_for_each(|chunk| peer.write_all(chunk.as_ref()))?;
    peer.read_exact(&mut [0])
}

/// Fills `chunks`, beginning with chunk `first` of `name`.
pub fn get(at: &str, name: u64, first: usize, chunks: Vec<&mut [u8]>) -> io::Result<()> {
    let mut peer = ask(at, [GET, name, first as u64, chunks.len() as u64])?;
    chunks.into_iter().try_for_each(|chunk| peer.read_exact(chunk).map(|()| check(chunk)))
}

pub fn delete(at: &str, name: u64) -> io::Result<()> {
    ask(at, [DELETE, name, 0, 0]).map(drop)
}

/// Costs what checking a chunk costs. The measurement compares the bytes themselves at its end.
pub fn check(chunk: &[u8]) {
    black_box(blake3::hash(chunk));
}

fn ask(at: &str, words: [u64; 4]) -> io::Result<TcpStream> {
    let mut peer = TcpStream::connect(at)?;
    peer.set_nodelay(true)?;
    peer.write_all(words.map(u64::to_le_bytes).as_flattened()).map(|()| peer)
}

fn answer(mut peer: TcpStream, dir: &Path) -> io::Result<()> {
    let mut words = [[0; 8]; 4];
    peer.read_exact(words.as_flattened_mut())?;
    let [wish, name, first, count] = words.map(u64::from_le_bytes);
    let path = dir.join(name.to_string());
    match wish {
        SAVE => {
            let mut file = File::create(path)?;
            pass(&mut peer, &mut file, count)?;
            file.sync_data()?;
            peer.write_all(&[0])
        }
        GET => {
            let mut file = File::open(path)?;
            file.seek(SeekFrom::Start(first * CHUNK as u64))?;
            pass(&mut file, &mut peer, count)
        }
        _ => fs::remove_file(path),
    }
}

fn pass(from: &mut impl Read, to: &mut impl Write, count: u64) -> io::Result<()> {
    let mut chunk = vec![0; CHUNK];
    (0..count).try_for_each(|_| {
        from.read_exact(&mut chunk)?;
        check(&chunk);
        to.write_all(&chunk)
    })
}
