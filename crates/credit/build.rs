//! Hashes the crate's sources into `SOURCE_HASH`. Each crate that a replica's log depends on links to this file.
//!
//! A number that people raise by hand gets forgotten, and two builds that replay one log in different ways
//! give wrong verdicts. The hash depends on nothing but the files: not on their folder, the compiler or the machine.

use std::path::{Path, PathBuf};
use std::{env, fs, io};

fn main() -> io::Result<()> {
    println!("cargo::rerun-if-changed=src");
    // This is FNV-1a. The standard library's hash may differ between compilers.
    let mut hash: u64 = 0xcbf2_9ce4_8422_2325;
    for path in sources(Path::new("src"))? {
        for byte in fs::read(path)?.into_iter().filter(|&byte| byte != b'\r') {
            hash = (hash ^ u64::from(byte)).wrapping_mul(0x100_0000_01b3);
        }
    }
    let out = PathBuf::from(env::var_os("OUT_DIR").expect("cargo sets it"));
    fs::write(out.join("source_hash"), hash.to_string())
}

/// The Rust files below `dir`, in order.
fn sources(dir: &Path) -> io::Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(dir)? {
        let path = entry?.path();
        if path.is_dir() {
            files.extend(sources(&path)?);
        } else if path.extension().is_some_and(|it| it == "rs") {
            files.push(path);
        }
    }
    files.sort();
    Ok(files)
}
