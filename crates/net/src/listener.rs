//! The answering side of connections.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, AsRawFd};
use std::time::{Duration, Instant};

use rustix::io::Errno;
use rustix::process::{Resource, getrlimit};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::runtime::Handle;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::handshake::{self, Greeting};
use crate::lobby::Entrance;
use crate::{Connection, Lobby, NetError, Security, Service};

/// Bounds the memory that strangers can take up.
pub(crate) const MAX_HANDSHAKES: usize = 1024;
/// So many descriptors, or an eighth of all if that is fewer, are not for callers. A replica that cannot open
/// its next file must end.
const SPARE_DESCRIPTORS: u64 = 256;

/// Accepts connections from nodes of the same cluster and version, and turns away the rest.
pub struct Listener {
    socket: TcpListener,
    address: SocketAddr,
    reception: Reception,
    lobby: Option<Entrance>,
    /// Each gives nothing if its peer has gone on to the lobby.
    handshakes: JoinSet<Result<Option<(Service, Connection)>, NetError>>,
    warnings: Warnings,
}

/// What it takes to finish a handshake.
#[derive(Clone)]
pub(crate) struct Reception {
    security: Security,
    elsewhere: HashMap<Service, Handle>,
}

/// A peer that is turned away usually keeps trying, and must not fill the log.
#[derive(Default)]
pub(crate) struct Warnings {
    last_at: Option<Instant>,
}

impl Listener {
    /// Listens at `address`, which must be loopback unless `security` has credentials.
    pub async fn bind(address: &str, security: Security) -> Result<Listener, NetError> {
        tracing::info!(address, "looking up the address to listen at");
        let found = security.resolve(address).await?[0];
        let failed = |cause| NetError::Listen { address: address.into(), cause };
        let socket = listen(found).map_err(failed)?;
        let address = socket.local_addr().map_err(failed)?;
        let (elsewhere, handshakes, warnings) = Default::default();
        let reception = Reception { security, elsewhere };
        Ok(Listener { socket, address, reception, lobby: None, handshakes, warnings })
    }

    /// Ties connections for `service` to another thread's runtime, where they are going to be
    /// used, so that their traffic never wakes this one.
    pub fn serve_on(&mut self, service: Service, runtime: Handle) {
        self.reception.elsewhere.insert(service, runtime);
    }

    /// Leaves the handshakes of a bank's workers and clients to the [`Lobby`], so that no replica waits
    /// behind them. Call it after [`Listener::serve_on`].
    pub fn open_lobby(&mut self) -> Lobby {
        let (entrance, lobby) = Lobby::new(self.reception.clone());
        self.lobby = Some(entrance);
        lobby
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
                    Ok(Some(accepted)) => return accepted,
                    Ok(None) => {}
                    Err(error) => self.warnings.handle_failure(error),
                },
                accepted = self.socket.accept(), if self.handshakes.len() < MAX_HANDSHAKES => {
                    match accepted {
                        Ok((stream, _)) if spares_left(&stream) <= 1.0 => self.warnings.lacks_descriptors(),
                        Ok((stream, peer)) => self.answer(stream, peer.to_string()),
                        Err(error) => {
                            // Probably out of file descriptors, which trying at once cannot cure.
                            self.warnings.warn("cannot accept a connection", error.into());
                            sleep(Duration::from_millis(50)).await;
                        }
                    }
                }
            }
        }
    }

    fn answer(&mut self, mut stream: TcpStream, peer: String) {
        let (reception, lobby) = (self.reception.clone(), self.lobby.clone());
        self.handshakes.spawn(async move {
            handshake::tune(&stream)?;
            let hello = handshake::answer_hello(&mut stream, &peer, &reception.security);
            let greeting = timeout(handshake::TIMEOUT, hello).await.map_err(io::Error::from)??;
            match lobby.filter(|_| greeting.is_of_the_crowd()) {
                // The crowd must leave some for the replicas too.
                Some(_) if spares_left(&stream) <= 1.25 => {
                    Err(io::Error::from(Errno::MFILE).into())
                }
                Some(lobby) => Ok(lobby.enter(stream, peer, greeting).map(|()| None)?),
                None => reception.finish(stream, &peer, greeting).await.map(Some),
            }
        });
    }
}

impl Reception {
    pub async fn finish(
        &self,
        stream: TcpStream,
        peer: &str,
        greeting: Greeting,
    ) -> Result<(Service, Connection), NetError> {
        if greeting.service == Service::Tables {
            handshake::make_way(&stream);
        }
        let route = |stream: &mut TcpStream| {
            if let Some(runtime) = self.elsewhere.get(&greeting.service) {
                // By now the stream is deep inside TLS, where it can only be exchanged.
                let (twin, _inside) = (stream.as_fd().try_clone_to_owned()?, runtime.enter());
                *stream = TcpStream::from_std(twin.into())?;
            }
            Ok(())
        };
        let rest = handshake::finish(stream, peer, greeting, &self.security, route);
        timeout(handshake::TIMEOUT, rest).await.map_err(io::Error::from)?
    }
}

impl Warnings {
    pub fn handle_failure(&mut self, error: NetError) {
        match error {
            NetError::Io(cause) if Errno::from_io_error(&cause) == Some(Errno::MFILE) => {
                self.lacks_descriptors()
            }
            error if error.is_refusal() => self.warn("turned a peer away", error),
            error => tracing::debug!("a handshake broke off: {error}"),
        }
    }

    fn lacks_descriptors(&mut self) {
        self.warn("cannot accept a connection", io::Error::from(Errno::MFILE).into());
    }

    fn warn(&mut self, what: &str, error: NetError) {
        if self.last_at.is_none_or(|last| last.elapsed() > Duration::from_secs(5)) {
            self.last_at = Some(Instant::now());
            tracing::warn!("{what}: {error}");
        }
    }
}

/// How many descriptors were free as it got its own, as a multiple of those that are to be spare.
fn spares_left(stream: &TcpStream) -> f64 {
    let most = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    // Linux always gives out the lowest number that is free.
    let free = most.saturating_sub(stream.as_raw_fd() as u64);
    free as f64 / SPARE_DESCRIPTORS.min(most / 8) as f64
}

fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(4096)
}
