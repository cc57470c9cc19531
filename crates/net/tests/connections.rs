//! Real sockets on loopback, with and without TLS.

use std::time::Duration;

use allback_net::*;
use allback_protocol::VERSION;
use allback_protocol::credential::Role;
use allback_protocol::limits::MAX_FRAME_BYTES;
use allback_protocol::link::{LinkCommand, LinkEvent, LinkId};
use bytes::Bytes;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::time::timeout;

const LINK: LinkId = LinkId::Dialed(1);

fn new_cluster() -> Security {
    let dir = tempfile::tempdir().unwrap();
    make_credentials(dir.path()).unwrap();
    assert!(make_credentials(dir.path()).is_err(), "credentials are never overwritten");
    Security::load(Some(dir.path()), &[Role::Replica]).unwrap()
}

/// Starts a node that echoes frames, and closes a link after echoing "bye".
async fn echo(security: Security) -> String {
    let mut listener = Listener::bind("127.0.0.1:0", security.clone()).await.unwrap();
    let address = listener.local_addr().to_string();
    tokio::spawn(async move {
        let mut hub = Hub::new(Service::Bank, security);
        loop {
            tokio::select! {
                (service, connection) = listener.accept() => {
                    assert_eq!(service, Service::Bank);
                    hub.adopt(connection);
                }
                event = hub.next() => if let LinkEvent::Frame(link, frame) = event {
                    hub.execute(LinkCommand::Send(link, frame.clone()));
                    if frame == "bye" {
                        hub.execute(LinkCommand::Close(link));
                    }
                }
            }
        }
    });
    address
}

#[tokio::test]
async fn frames_of_every_size_arrive_in_order_and_before_the_close() {
    for security in [Security::default(), new_cluster()] {
        let mut hub = Hub::new(Service::Bank, security.clone());
        hub.execute(LinkCommand::Dial(LINK, echo(security).await));
        let sizes = (0..3000).chain([65_535, 65_536, 0, 1 << 20, 3, MAX_FRAME_BYTES, 1]);
        let mut frames: Vec<Bytes> = sizes.map(|len| vec![len as u8; len].into()).collect();
        frames.push("bye".into());
        for frame in &frames {
            hub.execute(LinkCommand::Send(LINK, frame.clone()));
        }
        hub.execute(LinkCommand::Send(LINK, "too late".into()));
        for frame in &frames {
            let mut event = hub.next().await;
            while let LinkEvent::Progress(LINK) = event {
                event = hub.next().await;
            }
            assert!(matches!(event, LinkEvent::Frame(LINK, got) if got == frame));
        }
        assert!(matches!(hub.next().await, LinkEvent::Closed(LINK)));
    }
}

#[tokio::test]
async fn a_slow_handshake_is_not_taken_for_silence() {
    let security = new_cluster();
    let (node, relay) =
        (echo(security.clone()).await, TcpListener::bind("127.0.0.1:0").await.unwrap());
    let mut hub = Hub::new(Service::Bank, security);
    hub.execute(LinkCommand::Dial(LINK, relay.local_addr().unwrap().to_string()));
    hub.execute(LinkCommand::Send(LINK, "hello".into()));
    tokio::spawn(async move {
        let (mut near, _) = relay.accept().await.unwrap();
        tokio::time::sleep(Duration::from_millis(800)).await;
        let mut far = TcpStream::connect(node).await.unwrap();
        let _ = tokio::io::copy_bidirectional(&mut near, &mut far).await;
    });
    assert!(matches!(hub.next().await, LinkEvent::Progress(LINK)));
    assert!(matches!(hub.next().await, LinkEvent::Progress(LINK)));
    assert!(matches!(hub.next().await, LinkEvent::Frame(LINK, _)));
}

#[tokio::test]
async fn a_link_is_sound_once_the_peers_machine_has_taken_its_bytes_though_nobody_reads_them() {
    let deaf = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut hub = Hub::new(Service::Bank, Security::default());
    hub.execute(LinkCommand::Dial(LINK, deaf.local_addr().unwrap().to_string()));
    hub.execute(LinkCommand::Probe(LINK));
    assert!(hub.try_next().is_none(), "it has no socket yet");
    loop {
        hub.execute(LinkCommand::Probe(LINK));
        if let Ok(event) = timeout(Duration::from_millis(20), hub.next()).await {
            return assert!(matches!(event, LinkEvent::Sound(LINK)), "{event:?}");
        }
    }
}

#[tokio::test]
async fn strangers_are_turned_away_with_the_reason() {
    let (ours, theirs, plain) = (new_cluster(), new_cluster(), Security::default());
    let (secure_node, plain_node) = (echo(ours.clone()).await, echo(plain.clone()).await);
    let dial = async |address, security| connect(address, Service::Bank, security).await;
    assert!(matches!(dial(&secure_node, &theirs).await, Err(NetError::OtherCluster(_))));
    assert!(matches!(dial(&secure_node, &plain).await, Err(NetError::PeerHasCredentials(_))));
    assert!(matches!(dial(&plain_node, &ours).await, Err(NetError::PeerLacksCredentials(_))));
    assert!(matches!(dial("nonsense", &ours).await, Err(NetError::BadAddress(_))));

    let mut hub = Hub::new(Service::Bank, theirs.clone());
    hub.execute(LinkCommand::Dial(LINK, secure_node.clone()));
    assert!(matches!(hub.next().await, LinkEvent::Closed(LINK)));
    assert!(matches!(hub.take_refusal(), Some(NetError::OtherCluster(_))));
}

#[tokio::test]
async fn another_version_is_turned_away_by_both_sides() {
    let newer = Hello { version: VERSION ^ 1, tls: false, service: Service::Bank as u8 }.encode();
    let mut stream = TcpStream::connect(echo(Security::default()).await).await.unwrap();
    stream.write_all(&newer).await.unwrap();
    let mut reply = Vec::new();
    stream.read_to_end(&mut reply).await.unwrap();
    assert_eq!(Hello::decode(&reply).unwrap().version, VERSION);

    let node = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, plain) = (node.local_addr().unwrap().to_string(), Security::default());
    let (outcome, _stream) = tokio::join!(connect(&address, Service::Bank, &plain), async {
        let (mut stream, _) = node.accept().await.unwrap();
        stream.write_all(&newer).await.unwrap();
        stream
    });
    assert!(matches!(outcome, Err(NetError::OtherVersion { .. })));
}

#[tokio::test]
async fn other_machines_need_credentials() {
    let plain = Security::default();
    let listening = Listener::bind("0.0.0.0:0", plain.clone()).await;
    assert!(matches!(listening, Err(NetError::NeedsCredentials(_))));
    let dialing = connect("192.0.2.1:7000", Service::Bank, &plain).await;
    assert!(matches!(dialing, Err(NetError::NeedsCredentials(_))));
}

#[tokio::test]
async fn a_silent_stranger_holds_up_nobody() {
    let security = new_cluster();
    let address = echo(security.clone()).await;
    let _silent = TcpStream::connect(&address).await.unwrap();
    let dialing = connect(&address, Service::Bank, &security);
    timeout(Duration::from_secs(3), dialing).await.unwrap().unwrap();
}

#[tokio::test]
async fn a_link_whose_peer_does_not_drain_is_closed() {
    let mut listener = Listener::bind("127.0.0.1:0", Security::default()).await.unwrap();
    let mut hub = Hub::new(Service::Bank, Security::default());
    hub.execute(LinkCommand::Dial(LINK, listener.local_addr().to_string()));
    let _never_read = listener.accept().await;
    let frame = Bytes::from(vec![0; 1 << 20]);
    for _ in 0..200 {
        hub.execute(LinkCommand::Send(LINK, frame.clone()));
        tokio::task::yield_now().await;
    }
    assert!(matches!(hub.try_next(), Some(LinkEvent::Closed(LINK))));
    assert!(hub.try_next().is_none());
}

#[tokio::test]
async fn one_credential_cannot_leave_answers_unread_on_many_links() {
    let dir = tempfile::tempdir().unwrap();
    make_credentials(dir.path()).unwrap();
    let load = |role| Security::load(Some(dir.path()), &[role]).unwrap();
    let mut listener = Listener::bind("127.0.0.1:0", load(Role::Replica)).await.unwrap();
    let address = listener.local_addr().to_string();
    let (mut hub, mut links) = (Hub::new(Service::Bank, load(Role::Replica)), Vec::new());
    for role in [Role::Client].into_iter().chain([Role::Watcher; 20]) {
        let security = load(role);
        let (dialed, (_, accepted)) =
            tokio::join!(connect(&address, Service::Bank, &security), listener.accept());
        let mut dialed = dialed.unwrap();
        dialed.send(b"hello").await.unwrap();
        hub.adopt(accepted);
        let LinkEvent::Frame(link, _) = hub.next().await else { panic!("it was closed") };
        links.push((link, dialed));
    }

    // Each stays below the limit for one link, and the client is furthest behind.
    let page = Bytes::from(vec![0; 1 << 20]);
    for (n, (link, _)) in links.iter().enumerate() {
        (0..120 - n).for_each(|_| hub.execute(LinkCommand::Send(*link, page.clone())));
    }
    let closed = Vec::from_iter(std::iter::from_fn(|| hub.try_next()));
    assert!((15..20).contains(&closed.len()), "{closed:?}");
    assert!(!closed.iter().any(|it| matches!(it, LinkEvent::Closed(id) if *id == links[0].0)));
}

/// On a slow link that would go on arriving, and renew the lease of a caller that has been paused.
#[tokio::test]
async fn a_banks_caller_leaves_little_for_its_kernel_to_send() {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(64 << 10).unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let node = socket.listen(1).unwrap();
    let (address, plain) = (node.local_addr().unwrap().to_string(), Security::default());
    let (connection, _never_read) = tokio::join!(connect(&address, Service::Bank, &plain), async {
        let (mut stream, _) = node.accept().await.unwrap();
        let hello = Hello { version: VERSION, tls: false, service: Service::Bank as u8 };
        stream.write_all(&hello.encode()).await.unwrap();
        stream
    });
    let (mut connection, frame) = (connection.unwrap(), [0; 16 << 10]);
    let mut taken = 0;
    while let Ok(sent) = timeout(Duration::from_millis(200), connection.send(&frame)).await {
        sent.unwrap();
        taken += frame.len();
    }
    assert!(taken < 512 << 10, "the kernel took {taken} bytes");
}

/// Its peer takes next to nothing, as if the link were very slow.
#[tokio::test]
async fn a_banks_caller_leaves_less_for_its_kernel_if_less_gets_through() {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(4 << 10).unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let node = socket.listen(1).unwrap();
    let (address, plain) = (node.local_addr().unwrap().to_string(), Security::default());
    let (connection, _never_read) = tokio::join!(connect(&address, Service::Bank, &plain), async {
        let (mut stream, _) = node.accept().await.unwrap();
        let hello = Hello { version: VERSION, tls: false, service: Service::Bank as u8 };
        stream.write_all(&hello.encode()).await.unwrap();
        stream
    });
    let (mut connection, frame) = (connection.unwrap(), [0; 32 << 10]);
    assert!(timeout(Duration::from_millis(200), connection.send(&frame)).await.is_err());
}

#[tokio::test]
async fn replicas_pass_the_callers_that_wait_in_the_lobby() {
    let dir = tempfile::tempdir().unwrap();
    make_credentials(dir.path()).unwrap();
    let load = |role| Security::load(Some(dir.path()), &[role]).unwrap();
    let mut listener = Listener::bind("127.0.0.1:0", load(Role::Replica)).await.unwrap();
    let (address, mut lobby) = (listener.local_addr().to_string(), listener.open_lobby());
    tokio::spawn(async move {
        loop {
            listener.accept().await.1.send(b"in").await.unwrap();
        }
    });
    let mut crowd = Vec::new();
    for _ in 0..100 {
        let mut caller = TcpStream::connect(&address).await.unwrap();
        let hello = Hello { version: VERSION, tls: true, service: Service::Bank as u8 };
        caller.write_all(&hello.encode()).await.unwrap();
        caller.read_exact(&mut [0; Hello::BYTES]).await.unwrap();
        crowd.push(caller);
    }
    for service in [Service::Consensus, Service::Bank] {
        let mut link = connect(&address, service, &load(Role::Replica)).await.unwrap();
        assert_eq!(link.recv().await.unwrap(), "in");
    }
    assert!(lobby.crowd().is_large());

    drop(crowd);
    let worker = load(Role::Worker);
    let (dialed, accepted) =
        tokio::join!(connect(&address, Service::Bank, &worker), lobby.accept());
    assert!(dialed.is_ok() && !lobby.crowd().is_large());
    assert_eq!(accepted.unwrap().credential(), worker.credential());
}
