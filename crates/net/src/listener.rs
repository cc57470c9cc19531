//! The answering side of connections.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::time::{Duration, Instant};

use rustix::io::Errno;
use rustix::process::{Resource, getrlimit};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::runtime::Handle;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::{Connection, NetError, Security, Service, handshake};

/// Accepts connections from nodes of the same cluster and version, and turns away the rest.
pub struct Listener {
    socket: TcpListener,
    address: SocketAddr,
    security: Security,
    handshakes: JoinSet<Result<(Service, Connection), NetError>>,
    last_warning: Option<Instant>,
    elsewhere: HashMap<Service, Handle>,
}

impl Listener {
    /// Listens at `address`, which must be loopback unless `security` has credentials.
    pub async fn bind(address: &str, security: Security) -> Result<Listener, NetError> {
        tracing::info!(address, "looking up the address to listen at");
        let found = security.resolve(address).await?[0];
        let failed = |cause| NetError::Listen { address: address.into(), cause };
        let socket = listen(found).map_err(failed)?;
        let address = socket.local_addr().map_err(failed)?;
        Ok(Listener {
            socket,
            address,
            security,
            handshakes: JoinSet::new(),
            last_warning: None,
            elsewhere: HashMap::new(),
        })
    }

    /// Ties connections for `service` to another thread's runtime, where they are going to be
    /// used, so that their traffic never wakes this one.
    pub fn serve_on(&mut self, service: Service, runtime: Handle) {
        self.elsewhere.insert(service, runtime);
    }

    /// Where it listens.
    pub fn local_addr(&self) -> SocketAddr {
        self.address
    }

    /// Waits for the next peer to finish its handshake. Cancel-safe.
    pub async fn accept(&mut self) -> (Service, Connection) {
        loop {
            tokio::select! {
                Some(Ok(outcome)) = self.handshakes.join_next() => match outcome {
                    Ok(accepted) => return accepted,
                    Err(error) if error.is_refusal() => self.warn("turned a peer away", error),
                    Err(error) => tracing::debug!("a handshake broke off: {error}"),
                },
                accepted = self.socket.accept(), if self.handshakes.len() < MAX_HANDSHAKES => {
                    match accepted {
                        Ok((stream, _)) if is_among_the_last(&stream) => {
                            self.warn("cannot accept a connection", io::Error::from(Errno::MFILE).into());
                        }
                        Ok((stream, peer)) => self.answer(stream, peer),
                        Err(error) => {
                            // Probably out of file descriptors, which trying at once cannot cure.
                            self.warn("cannot accept a connection", error.into());
                            sleep(Duration::from_millis(50)).await;
                        }
                    }
                }
            }
        }
    }

    fn answer(&mut self, stream: TcpStream, peer: SocketAddr) {
        let (security, elsewhere) = (self.security.clone(), self.elsewhere.clone());
        self.handshakes.spawn(async move {
            handshake::tune(&stream)?;
            let peer = peer.to_string();
            let route = |service, stream: TcpStream| match elsewhere.get(&service) {
                Some(runtime) => {
                    let _inside = runtime.enter();
                    TcpStream::from_std(stream.into_std()?)
                }
                None => {
                    if service == Service::Tables {
                        handshake::make_way(&stream);
                    }
                    Ok(stream)
                }
            };
            let handshake = handshake::answer(stream, &peer, &security, route);
            timeout(handshake::TIMEOUT, handshake).await.map_err(io::Error::from)?
        });
    }

    /// A peer that is turned away usually keeps trying, and must not fill the log.
    fn warn(&mut self, what: &str, error: NetError) {
        if self.last_warning.is_none_or(|last| last.elapsed() > Duration::from_secs(5)) {
            self.last_warning = Some(Instant::now());
            tracing::warn!("{what}: {error}");
        }
    }
}

/// Bounds the memory that strangers can take up.
const MAX_HANDSHAKES: usize = 1024;
/// So many descriptors, or an eighth of all if that is fewer, are not for callers.
const SPARE_DESCRIPTORS: u64 = 256;

/// Whether it has one of the spare descriptors. A replica that cannot open its next file must end.
fn is_among_the_last(stream: &TcpStream) -> bool {
    let most = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    // Linux always gives out the lowest number that is free.
    stream.as_raw_fd() as u64 >= most - SPARE_DESCRIPTORS.min(most / 8)
}

fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(4096)
}
