//! Many links, served by one thread.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use allback_protocol::credential::{Credential, Role};
use allback_protocol::limits::{LINK_BYTES, MAX_CALLER_BYTES, MAX_FRAME_BYTES, MAX_QUESTION_BYTES};
use allback_protocol::link::{Address, LinkCommand, LinkEvent, LinkId};
use bytes::Bytes;
use rustc_hash::FxHashMap;
use tokio::sync::{Semaphore, mpsc, oneshot};
use tokio::task::AbortHandle;

use crate::connection::connect_in_steps;
use crate::probe::Probe;
use crate::{Connection, NetError, Security, Service, handshake};

/// Runs one core's links on real sockets.
///
/// Each link is a task on the current runtime, so frames move only while the caller awaits, and
/// all that it sent on a link since it last awaited leaves together.
pub struct Hub {
    service: Service,
    security: Security,
    links: FxHashMap<LinkId, HubLink>,
    accepted: u64,
    inbox: Inbox,
    reports: mpsc::UnboundedReceiver<LinkReport>,
    refusal: Option<NetError>,
    /// By how much the links of watchers, clients and operators may have grown since they were weighed.
    unweighed: usize,
    /// After how long the core hears of each step of a dial.
    slow_dial: Duration,
}

impl Hub {
    /// A hub that dials `service`.
    pub fn new(service: Service, security: Security) -> Hub {
        let (sender, reports) = mpsc::unbounded_channel();
        let inbox = Inbox { reports: sender, room: Arc::new(Semaphore::new(MAX_UNREAD_BYTES)) };
        let links = FxHashMap::default();
        Hub {
            service,
            security,
            links,
            accepted: 0,
            inbox,
            reports,
            refusal: None,
            unweighed: 0,
            slow_dial: SLOW_DIAL,
        }
    }

    /// Has the core hear at once that a bank's replica is there, before that has got to the handshake.
    pub fn report_every_step(&mut self) {
        self.slow_dial = Duration::ZERO;
    }

    /// Carries out a command without waiting. A link whose peer falls too far behind is closed.
    pub fn execute(&mut self, command: LinkCommand) {
        match command {
            LinkCommand::Dial(id, address) => {
                let (service, security) = (self.service, self.security.clone());
                let (reports, began) = (self.inbox.reports.clone(), Instant::now());
                let slow_dial = self.slow_dial;
                let on_answer = move || {
                    if service == Service::Bank && began.elapsed() >= slow_dial {
                        let _ = reports.send(LinkReport::Progress(id, 0));
                    }
                };
                let probe = (service == Service::Bank).then(|| (Probe::default(), address.clone()));
                let unattached = probe.clone();
                let on_socket =
                    move |stream: &_| unattached.into_iter().for_each(|it| it.0.attach(stream));
                // Boxed, so that the handshake's memory goes once it is over.
                self.start(
                    id,
                    // Which of the servers it is does not matter.
                    Credential { role: service.server(), fingerprint: 0 },
                    Box::pin(async move {
                        connect_in_steps(&address, service, &security, on_socket, on_answer).await
                    }),
                );
                self.links.entry(id).and_modify(|link| link.probe = probe);
            }
            LinkCommand::Probe(id) => {
                if self
                    .links
                    .get(&id)
                    .and_then(|link| link.probe.as_ref())
                    .is_some_and(|(probe, _)| probe.is_sound())
                {
                    let _ = self.inbox.reports.send(LinkReport::Sound(id));
                }
            }
            LinkCommand::Verify(id) => _ = self.verify(id),
            LinkCommand::Send(id, frame) => self.send(id, Queued::Plain(frame)),
            LinkCommand::SendBulk(id, frame) => self.send(id, Queued::Bulk(frame)),
            LinkCommand::Close(id) => drop(self.links.remove(&id)),
        }
    }

    fn verify(&self, id: LinkId) -> Option<()> {
        let (probe, address) = self.links.get(&id)?.probe.clone()?;
        let peer = probe.peer().filter(|_| address.parse::<SocketAddr>().is_err())?;
        let (security, reports) = (self.security.clone(), self.inbox.reports.clone());
        tokio::spawn(async move {
            if security.resolve(&address).await.is_ok_and(|found| !found.contains(&peer)) {
                _ = reports.send(LinkReport::Closed(id, None));
            }
        });
        Some(())
    }

    fn send(&mut self, id: LinkId, queued: Queued) {
        let Some(link) = self.links.get(&id) else { return };
        let (Queued::Plain(frame) | Queued::Bulk(frame)) = &queued;
        let (role, bytes) = (link.peer.role, cost(frame));
        if link.unsent.fetch_add(bytes, Relaxed) < MAX_UNSENT_BYTES {
            let _ = link.frames.send(queued);
            self.weigh(role, bytes);
        } else if self.give_up(id) {
            tracing::warn!("closing a link whose peer does not keep up");
        }
    }

    /// Takes over a connection that a [`Listener`](crate::Listener) accepted.
    pub fn adopt(&mut self, mut connection: Connection) {
        self.accepted += 1;
        let (id, inbox) = (LinkId::Accepted(self.accepted), self.inbox.clone());
        let (peer, service) = (connection.credential(), self.service);
        self.start(id, peer, async move {
            if service == Service::Bank {
                let hello = first_frame(&mut connection, peer.role).await?;
                inbox.put(id, hello).await;
            }
            Ok(connection)
        });
        self.weigh(peer.role, LINK_BYTES);
    }

    /// Waits for the next event. Cancel-safe. A link that the core closed has no more events.
    pub async fn next(&mut self) -> LinkEvent {
        loop {
            let report = self.reports.recv().await.expect("the hub holds a sender");
            if let Some(event) = self.accept(report) {
                return event;
            }
        }
    }

    /// The next event, if one has been read from its socket already.
    pub fn try_next(&mut self) -> Option<LinkEvent> {
        loop {
            let report = self.reports.try_recv().ok()?;
            if let Some(event) = self.accept(report) {
                return Some(event);
            }
        }
    }

    /// The role of the peer that `event` is from, which must be the last event taken.
    pub fn role(&self, event: &LinkEvent) -> Role {
        // A link that has closed says nothing more, so the least of the roles will do.
        self.links.get(&event.link()).map_or(Role::Watcher, |link| link.peer.role)
    }

    /// Why a dial was last turned away for good, if one was since the last call.
    pub fn take_refusal(&mut self) -> Option<NetError> {
        self.refusal.take()
    }

    /// Ends a link at once. Says whether it had not been given up already.
    fn give_up(&self, id: LinkId) -> bool {
        let link = &self.links[&id];
        let is_new = link.unsent.swap(GIVEN_UP, Relaxed) < GIVEN_UP;
        if is_new {
            link.task.abort();
            let _ = self.inbox.reports.send(LinkReport::Closed(id, None));
        }
        is_new
    }

    /// Notes that a link has grown. Now and then it ends those of a caller that takes too much: the ones
    /// that are furthest behind, or else the newest. A limit for each link is none if there are many.
    fn weigh(&mut self, role: Role, bytes: usize) {
        self.unweighed += if role.is_trusted() { 0 } else { bytes };
        if self.unweighed < MAX_CALLER_BYTES / 32 {
            return;
        }
        self.unweighed = 0;
        let of_callers = self.links.iter().filter(|(_, link)| !link.peer.role.is_trusted());
        let weigh =
            |(&id, link): (_, &HubLink)| (link.unsent.load(Relaxed) + link.arrived, id, link.peer);
        let mut links = Vec::from_iter(of_callers.map(weigh).filter(|it| it.0 < GIVEN_UP));
        links.sort_unstable();
        let (mut taken, mut greedy) = (BTreeMap::<_, usize>::new(), None);
        for (held, id, peer) in links {
            let taken = taken.entry(peer).or_default();
            *taken += LINK_BYTES + held;
            if *taken > MAX_CALLER_BYTES && self.give_up(id) {
                greedy = Some(peer);
            }
        }
        if let Some(peer) = greedy {
            tracing::warn!("closing links of the {peer}, which has too many or does not keep up");
        }
    }

    fn start(
        &mut self,
        id: LinkId,
        peer: Credential,
        connecting: impl Future<Output = Result<Connection, NetError>> + Send + 'static,
    ) {
        let (frames, queue) = mpsc::unbounded_channel();
        let (_open, closed) = oneshot::channel::<()>();
        let unsent = Arc::new(AtomicUsize::new(0));
        let (outbox, inbox) = (Outbox::new(queue, unsent.clone()), self.inbox.clone());
        let task = tokio::spawn(async move {
            let run = async { carry(id, connecting.await?, outbox, &inbox).await };
            let linger = async {
                let _ = closed.await;
                tokio::time::sleep(LINGER).await;
            };
            tokio::select! {
                biased;
                Err(error) = run => drop(inbox.reports.send(LinkReport::Closed(id, Some(error)))),
                () = linger => {}
            }
        });
        let known = matches!(id, LinkId::Dialed(_));
        self.links.insert(
            id,
            HubLink {
                frames,
                unsent,
                arrived: 0,
                known,
                peer,
                probe: None,
                task: task.abort_handle(),
                _open,
            },
        );
    }

    fn accept(&mut self, report: LinkReport) -> Option<LinkEvent> {
        match report {
            LinkReport::Frame(id, frame) => {
                self.inbox.room.add_permits(cost(&frame));
                let link = self.links.get_mut(&id)?;
                (link.known, link.arrived) = (true, 0);
                Some(LinkEvent::Frame(id, frame))
            }
            LinkReport::Progress(id, bytes) => {
                let link = self.links.get_mut(&id)?;
                let (role, before) = (link.peer.role, std::mem::replace(&mut link.arrived, bytes));
                self.weigh(role, bytes.saturating_sub(before));
                self.links.get(&id)?.known.then_some(LinkEvent::Progress(id))
            }
            LinkReport::Sound(id) => self.links.contains_key(&id).then_some(LinkEvent::Sound(id)),
            LinkReport::Closed(id, error) => {
                match error {
                    Some(error) if error.is_refusal() => self.refusal = Some(error),
                    Some(error @ NetError::FrameTooLarge(_)) => {
                        tracing::warn!("closed a link: {error}");
                    }
                    Some(error) => tracing::debug!("link {id:?} closed: {error}"),
                    None => {}
                }
                self.links.remove(&id)?.known.then_some(LinkEvent::Closed(id))
            }
        }
    }
}

/// Lets the links read, if a timer for this `deadline` has woken the thread late. The runtime turns to a timer's
/// owner first, which would take the frames that have waited for it meanwhile for silence.
pub async fn catch_up(deadline: Instant) {
    if deadline.elapsed() > Duration::from_millis(10) {
        tokio::task::yield_now().await;
    }
}

/// When this much waits for the core, links stop reading.
const MAX_UNREAD_BYTES: usize = 2 * MAX_FRAME_BYTES;
/// When this much waits for a peer, its link is closed.
const MAX_UNSENT_BYTES: usize = 4 * MAX_FRAME_BYTES;
/// Stands for the unsent bytes of a link that was closed for that reason.
const GIVEN_UP: usize = usize::MAX / 2;
const MAX_FRAMES_AT_ONCE: usize = 256;
/// Nothing can overtake the bulk that is being written, so that is little unless other frames are many.
const BULK_AT_ONCE_BYTES: usize = 32 << 10;
/// How often the core hears of a frame that is still arriving.
const PROGRESS: Duration = Duration::from_millis(200);
/// After this long, it hears of each step of a dial too. A bank's first frame takes four round trips, and the
/// core would give up sooner than that where the network's queues are full.
const SLOW_DIAL: Duration = Duration::from_millis(750);
/// How long a link that the core closed may take to send the rest.
const LINGER: Duration = Duration::from_millis(500);

/// The hub's end of a link. Dropping it closes the link.
struct HubLink {
    frames: mpsc::UnboundedSender<Queued>,
    unsent: Arc<AtomicUsize>,
    /// How much it holds of an unfinished frame.
    arrived: usize,
    /// Whether the core has heard of it.
    known: bool,
    peer: Credential,
    /// For a link that was dialed to a bank, with the address as it was given.
    probe: Option<(Probe, Address)>,
    task: AbortHandle,
    _open: oneshot::Sender<()>,
}

enum Queued {
    Plain(Bytes),
    Bulk(Bytes),
}

struct Outbox {
    queue: mpsc::UnboundedReceiver<Queued>,
    bulk: VecDeque<Bytes>,
    unsent: Arc<AtomicUsize>,
}

impl Outbox {
    fn new(queue: mpsc::UnboundedReceiver<Queued>, unsent: Arc<AtomicUsize>) -> Outbox {
        Outbox { queue, bulk: VecDeque::new(), unsent }
    }

    /// Waits for the next frames to write. It gives none once the link is closed and all have been given.
    async fn take(&mut self, frames: &mut Vec<Bytes>) {
        let mut next = match self.bulk.is_empty() {
            true => self.queue.recv().await,
            false => self.queue.try_recv().ok(),
        };
        while let Some(queued) = next {
            match queued {
                Queued::Plain(frame) => frames.push(frame),
                Queued::Bulk(frame) => self.bulk.push_back(frame),
            }
            // The bulk so far was sent before all that is left in the queue, and so overtakes nothing.
            if frames.len() == MAX_FRAMES_AT_ONCE {
                break;
            }
            next = self.queue.try_recv().ok();
        }
        // Plain frames could fill the link by themselves, so bulk gets as much of it as they take.
        let (mut bytes, room) = (0, BULK_AT_ONCE_BYTES.max(frames.iter().map(cost).sum()));
        while bytes < room
            && let Some(frame) = self.bulk.pop_front()
        {
            bytes += cost(&frame);
            frames.push(frame);
        }
    }
}

#[derive(Clone)]
struct Inbox {
    reports: mpsc::UnboundedSender<LinkReport>,
    room: Arc<Semaphore>,
}

impl Inbox {
    async fn put(&self, id: LinkId, frame: Bytes) {
        let room = self.room.acquire_many(cost(&frame) as u32).await;
        room.expect("the semaphore is never closed").forget();
        let _ = self.reports.send(LinkReport::Frame(id, frame));
    }
}

enum LinkReport {
    Frame(LinkId, Bytes),
    /// So much of a frame has arrived.
    Progress(LinkId, usize),
    Sound(LinkId),
    Closed(LinkId, Option<NetError>),
}

/// The memory that a queued frame takes: even an empty one is not free.
fn cost(frame: &Bytes) -> usize {
    frame.len() + 64
}

/// Waits for the hello of a bank's caller, and limits its frames to what its role has to say.
///
/// A bank closes the links that fall silent, but knows of none before its hello. So until then a caller
/// could hold a descriptor and a buffer for ever, even after it was revoked.
async fn first_frame(connection: &mut Connection, role: Role) -> Result<Bytes, NetError> {
    let (first, later) = match role {
        Role::Watcher => (MAX_QUESTION_BYTES, MAX_QUESTION_BYTES),
        Role::Client | Role::Operator => (MAX_QUESTION_BYTES, MAX_FRAME_BYTES),
        Role::Worker | Role::Replica => (MAX_FRAME_BYTES, MAX_FRAME_BYTES),
    };
    connection.incoming.most = first;
    let frame = tokio::time::timeout(handshake::TIMEOUT, connection.recv()).await;
    connection.incoming.most = later;
    frame.map_err(std::io::Error::from)?
}

/// Moves frames both ways, and returns why it stopped.
///
/// It reads on after the writing has ended. Closing a socket with unread bytes would reset the
/// connection, and the peer might lose our last frames.
async fn carry(
    id: LinkId,
    connection: Connection,
    mut outbox: Outbox,
    inbox: &Inbox,
) -> Result<(), NetError> {
    let Connection { mut incoming, mut outgoing, .. } = connection;
    let read = async {
        loop {
            let mut told_at = None;
            let on_part = |bytes| {
                let now = Instant::now();
                if now >= *told_at.get_or_insert(now) + PROGRESS {
                    told_at = Some(now);
                    let _ = inbox.reports.send(LinkReport::Progress(id, bytes));
                }
            };
            inbox.put(id, incoming.recv_noting(on_part).await?).await;
        }
    };
    let write = async {
        let mut frames = Vec::new();
        loop {
            outbox.take(&mut frames).await;
            if frames.is_empty() {
                break;
            }
            match outgoing.send(&frames).await {
                Ok(()) => {}
                Err(NetError::Io(_)) => break,
                Err(error) => return Err(error),
            }
            outbox.unsent.fetch_sub(frames.drain(..).map(|frame| cost(&frame)).sum(), Relaxed);
        }
        outgoing.close().await;
        std::future::pending().await
    };
    tokio::select! {
        biased;
        outcome = write => outcome,
        outcome = read => outcome,
    }
}

#[tokio::test]
async fn one_credential_cannot_trickle_large_frames_on_many_links() {
    let mut hub = Hub::new(Service::Bank, Security::default());
    let peer = Credential { role: Role::Client, fingerprint: 1 };
    for id in (0..20).map(LinkId::Accepted) {
        hub.start(id, peer, std::future::pending());
        hub.accept(LinkReport::Progress(id, MAX_FRAME_BYTES - 1));
    }
    while hub.try_next().is_some() {}
    assert_eq!(hub.links.len(), MAX_CALLER_BYTES / (MAX_FRAME_BYTES + LINK_BYTES));
}

#[tokio::test]
async fn a_replica_hears_of_a_frame_that_is_still_arriving() {
    let (mut hub, id) = (Hub::new(Service::Consensus, Security::default()), LinkId::Accepted(0));
    hub.start(id, Credential::PLAIN_TEXT, std::future::pending());
    hub.links.get_mut(&id).unwrap().known = true;
    assert!(matches!(hub.accept(LinkReport::Progress(id, 1)), Some(LinkEvent::Progress(_))));
}

#[tokio::test]
async fn plain_frames_overtake_bulk_and_bulk_overtakes_nothing() {
    let (sender, queue) = mpsc::unbounded_channel();
    let mut outbox = Outbox::new(queue, Arc::default());
    let mut next = async || {
        let mut frames = Vec::new();
        outbox.take(&mut frames).await;
        Vec::from_iter(frames.iter().map(|frame| frame[0]))
    };
    let plain = |name| sender.send(Queued::Plain(vec![name].into())).unwrap();
    let bulk = |name| sender.send(Queued::Bulk(vec![name; BULK_AT_ONCE_BYTES].into())).unwrap();
    (0..=MAX_FRAMES_AT_ONCE).for_each(|_| plain(0));
    (1..=3).for_each(bulk);
    assert_eq!([next().await, next().await], [vec![0; MAX_FRAMES_AT_ONCE], vec![0, 1]]);
    plain(4);
    drop(sender);
    assert_eq!([next().await, next().await, next().await], [vec![4, 2], vec![3], vec![]]);
}

#[tokio::test]
async fn bulk_gets_as_much_of_a_link_as_plain_frames() {
    for (frames, len) in [(1, 1 << 20), (MAX_FRAMES_AT_ONCE, 4 << 10)] {
        let (sender, queue) = mpsc::unbounded_channel();
        let (mut outbox, mut taken) = (Outbox::new(queue, Arc::default()), Vec::new());
        (0..256).for_each(|_| sender.send(Queued::Bulk(vec![0; 16 << 10].into())).unwrap());
        (0..frames).for_each(|_| sender.send(Queued::Plain(vec![1; len].into())).unwrap());
        outbox.take(&mut taken).await;
        let bulk: usize = taken.iter().filter(|it| it[0] == 0).map(Bytes::len).sum();
        assert!((1 << 20..2 << 20).contains(&bulk), "{bulk} bytes");
    }
}
