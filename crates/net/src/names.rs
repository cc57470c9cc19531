//! Looks names up, so that a name server which is slow or away holds up no link that has worked before.

use std::collections::HashMap;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Mutex;
use std::time::{Duration, Instant};
use std::{io, thread};

use tokio::sync::watch;

/// Once a lookup has taken this long, the last answer is used meanwhile.
const PATIENCE: Duration = Duration::from_millis(200);

type Resolver = fn(&str) -> io::Result<Vec<SocketAddr>>;

/// What one node knows of the names that it has used.
pub(crate) struct Names {
    resolver: Resolver,
    known: Mutex<HashMap<String, watch::Sender<Name>>>,
}

#[derive(Default)]
struct Name {
    /// When the lookup began that is under way. All who ask meanwhile share it.
    asked_at: Option<Instant>,
    /// The last success or, if there has been none, the last failure.
    answer: Option<io::Result<Vec<SocketAddr>>>,
}

impl Default for Names {
    fn default() -> Names {
        Names::new(|address| address.to_socket_addrs().map(Vec::from_iter))
    }
}

impl Names {
    pub fn new(resolver: Resolver) -> Names {
        Names { resolver, known: Mutex::default() }
    }

    /// The lookup goes on if this is cancelled, so a dial that gives up helps the next.
    pub async fn resolve(&self, address: &str) -> io::Result<Vec<SocketAddr>> {
        if let Ok(numeric) = address.parse() {
            return Ok(vec![numeric]);
        }
        let mut name = self.ask(address)?;
        let waited = name.borrow().asked_at.map_or(PATIENCE, |at| at.elapsed());
        let is_over = name.wait_for(|it| it.asked_at.is_none());
        _ = tokio::time::timeout(PATIENCE.saturating_sub(waited), is_over).await;
        let name = name.wait_for(|it| it.asked_at.is_none() || it.has_resolved()).await;
        match name.map_err(io::Error::other)?.answer.as_ref().expect("a lookup has ended") {
            Ok(found) => Ok(found.clone()),
            Err(error) => Err(io::Error::new(error.kind(), error.to_string())),
        }
    }

    fn ask(&self, address: &str) -> io::Result<watch::Receiver<Name>> {
        let mut known = self.known.lock().expect("nothing panics under the lock");
        let (name, mut outcome) = (known.entry(address.into()).or_default(), Ok(()));
        name.send_if_modified(|it| {
            if it.asked_at.is_none() {
                let (name, address, resolver) = (name.clone(), address.to_owned(), self.resolver);
                let look_up = move || {
                    let answer = resolver(&address);
                    name.send_modify(|it| it.take(answer));
                };
                // The runtime's threads are for the disks, and it waits for them when it ends.
                let spawned = thread::Builder::new().name("lookup".into()).spawn(look_up);
                outcome = spawned.map(|_| it.asked_at = Some(Instant::now()));
            }
            false
        });
        outcome.map(|()| name.subscribe())
    }
}

impl Name {
    fn has_resolved(&self) -> bool {
        matches!(self.answer, Some(Ok(_)))
    }

    fn take(&mut self, answer: io::Result<Vec<SocketAddr>>) {
        self.asked_at = None;
        if answer.is_ok() || !self.has_resolved() {
            self.answer = Some(answer);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use allback_protocol::link::{LinkCommand, LinkEvent, LinkId};
    use tokio::net::{TcpSocket, TcpStream};
    use tokio::time::timeout;

    use super::*;
    use crate::{Hub, Listener, Security, Service, connect};

    const LONG: Duration = Duration::from_secs(60);

    fn with(resolver: Resolver) -> Security {
        Security { names: Arc::new(Names::new(resolver)), ..Security::default() }
    }

    async fn listen() -> Listener {
        Listener::bind("127.0.0.1:0", Security::default()).await.unwrap()
    }

    #[tokio::test]
    async fn a_lookup_outlasts_its_dial_and_serves_while_the_next_hangs_or_fails() {
        static ANSWERS: Mutex<Vec<io::Result<Vec<SocketAddr>>>> = Mutex::new(Vec::new());
        let names = Names::new(|_| {
            loop {
                thread::sleep(Duration::from_millis(1));
                if let Some(answer) = ANSWERS.lock().unwrap().pop() {
                    return answer;
                }
            }
        });
        let found = vec!["127.0.0.1:1".parse().unwrap()];
        assert!(timeout(2 * PATIENCE, names.resolve("a:1")).await.is_err());
        for answer in [Some(Ok(found.clone())), None, Some(Err(io::ErrorKind::Other.into()))] {
            ANSWERS.lock().unwrap().extend(answer);
            assert_eq!(timeout(LONG, names.resolve("a:1")).await.unwrap().unwrap(), found);
        }
    }

    #[tokio::test]
    async fn a_silent_first_address_does_not_hide_the_second() {
        static FOUND: Mutex<Vec<SocketAddr>> = Mutex::new(Vec::new());
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
        let (silent, mut second) = (socket.listen(0).unwrap(), listen().await);
        let _fills_its_queue = TcpStream::connect(silent.local_addr().unwrap()).await.unwrap();
        *FOUND.lock().unwrap() = vec![silent.local_addr().unwrap(), second.local_addr()];
        tokio::spawn(async move { second.accept().await });
        let security = with(|_| Ok(FOUND.lock().unwrap().clone()));
        connect("a:1", Service::Bank, &security).await.unwrap();
    }

    #[tokio::test]
    async fn a_link_that_is_verified_closes_if_its_name_has_moved() {
        static FOUND: Mutex<Vec<SocketAddr>> = Mutex::new(Vec::new());
        let (mut first, second, link) = (listen().await, listen().await, LinkId::Dialed(1));
        *FOUND.lock().unwrap() = vec![first.local_addr()];
        let mut hub = Hub::new(Service::Bank, with(|_| Ok(FOUND.lock().unwrap().clone())));
        hub.execute(LinkCommand::Dial(link, "a:1".into()));
        let _open = first.accept().await;
        let mut verify_until_closed = async || {
            loop {
                hub.execute(LinkCommand::Verify(link));
                if let Ok(LinkEvent::Closed(_)) = timeout(PATIENCE / 4, hub.next()).await {
                    return;
                }
            }
        };
        assert!(timeout(PATIENCE, verify_until_closed()).await.is_err());
        *FOUND.lock().unwrap() = vec![second.local_addr()];
        timeout(LONG, verify_until_closed()).await.unwrap();
    }
}
