//! How a user's processes find the credentials that their own local cluster has made unasked.
//!
//! A **signpost** is an abstract socket that is named after one of the cluster's addresses, and says where
//! the folder is. Like the port, it belongs to one network and goes with its process, so none is ever
//! stale. The path is no secret: only its owner can enter the folder.

use std::ffi::OsString;
use std::io::{self, Read, Write};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::ffi::OsStringExt;
use std::os::unix::net::{SocketAddr, UnixListener, UnixStream};
use std::path::{Path, PathBuf};
use std::thread;
use std::time::Duration;

use allback_protocol::link::Address;
use rustix::net::sockopt::socket_peercred;
use rustix::process::geteuid;

/// Tells this user's processes, for as long as this one runs, that `address` takes `credentials`.
pub fn point_to_credentials(address: &str, credentials: &Path) -> io::Result<()> {
    let signpost = UnixListener::bind_addr(&name(address)?)?;
    let path = credentials.as_os_str().as_encoded_bytes().to_vec();
    let answer = move || signpost.incoming().flatten().for_each(|mut it| _ = it.write_all(&path));
    thread::Builder::new().name("signpost".into()).spawn(answer).map(drop)
}

/// The credentials for these addresses, if they are those of such a cluster of this user's.
pub fn find_credentials(addresses: &[Address]) -> Option<PathBuf> {
    addresses.iter().find_map(|address| {
        let signpost = UnixStream::connect_addr(&name(address).ok()?).ok()?;
        // Any user can take such a name.
        (socket_peercred(&signpost).ok()?.uid == geteuid()).then_some(())?;
        signpost.set_read_timeout(Some(Duration::from_secs(5))).ok()?;
        let mut path = Vec::new();
        (&signpost).read_to_end(&mut path).ok()?;
        (!path.is_empty()).then(|| OsString::from_vec(path).into())
    })
}

fn name(address: &str) -> io::Result<SocketAddr> {
    SocketAddr::from_abstract_name(format!("allback-{}-{address}", geteuid().as_raw()))
}
