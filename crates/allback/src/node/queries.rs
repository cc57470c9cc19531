//! Asks one bank questions, through restarts and changes of leader.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::time::{Duration, Instant};

use allback_net::{Hub, NetError, Security, Seeds, Service};
use allback_protocol::link::{Address, LinkEvent};
use allback_protocol::message::{Answer, BankInfo, Query};
use allback_protocol::wait::{Need, Wait};
use allback_protocol::{BankId, ClusterId};
use allback_worker::Reader;
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::JoinSet;

use crate::{ClientOptions, Error};

/// However patient a node is told to be at its start, it says this often that it waits.
const WARN_EVERY: Duration = Duration::from_secs(10);
/// How soon a node that has no answer yet looks for the reason. Unless it is hasty, it then waits twice as long each time.
const PROBE_EVERY: Duration = Duration::from_millis(900);
/// A replica that was just started may refuse connections for this long.
const REFUSALS: Duration = Duration::from_millis(2500);

/// The first bank has so long to answer before others are asked too. Only it is sure to know of every bank.
pub(super) const HEAD_START: Duration = Duration::from_millis(500);
/// So many orders or frames are taken in one turn. Each turn looks at all the questions that are open.
const TURN: usize = 256;

/// How much a line is needed, and so for how long it may [back off](allback_protocol::dialer::Dialer::back_off).
#[derive(Clone, Copy)]
pub(crate) enum Urgency {
    /// A client's. Those are few, and somebody waits.
    Client,
    /// A worker's only way into the cluster.
    Worker,
    /// A worker's second line, in case its own bank does not come back. Whole fleets have theirs to the same few banks.
    Aside,
}

impl Urgency {
    fn longest_backoff(self) -> Duration {
        Duration::from_millis(match self {
            Urgency::Client => 200,
            Urgency::Worker => 1000,
            Urgency::Aside => 3000,
        })
    }
}

/// For how long a worker asks no other bank while replicas of its own are there. That bank is probably about
/// to serve, and otherwise all the workers of all the banks that start would call on the first.
pub(crate) fn patience_with_own_bank() -> Duration {
    Duration::from_millis(fastrand::u64(4000..8000))
}

/// A line to one bank. It closes when the last clone is dropped.
#[derive(Clone)]
pub(crate) struct Queries {
    orders: mpsc::UnboundedSender<Instruction>,
    news: watch::Receiver<BankNews>,
    pub urgency: Urgency,
}

/// What the line knows of its bank, beside the answers.
#[derive(Clone, Default, PartialEq)]
struct BankNews {
    wait: Option<Wait>,
    estrangement: Option<String>,
    replicas: Vec<Address>,
    /// Those of them that answer.
    answering: Vec<Address>,
    /// Whether one of those is of this bank.
    is_answered: bool,
    leader: Option<Address>,
    guides: Vec<BankInfo>,
    /// Its cluster, while its leader answers.
    cluster: Option<ClusterId>,
}

enum Instruction {
    Ask(Query, oneshot::Sender<Answer>),
    Learn(Vec<Address>),
    /// Asks for the cluster's id once a leader has answered, or the first sign that none will.
    Greet(oneshot::Sender<Result<ClusterId, Error>>),
}

impl Queries {
    /// Starts a line on the current runtime.
    pub fn start(
        bank: BankId,
        replicas: &[Address],
        cluster: Option<ClusterId>,
        security: &Security,
        urgency: Urgency,
    ) -> Queries {
        let mut reader = Reader::new(bank, replicas, cluster);
        reader.back_off(urgency.longest_backoff(), getrandom::u64().unwrap_or_default());
        let (orders, inbox) = mpsc::unbounded_channel();
        let (report, news) = watch::channel(BankNews::default());
        tokio::spawn(serve(
            reader,
            security.clone(),
            inbox,
            report,
            Seeds::new(replicas, security),
        ));
        Queries { orders, news, urgency }
    }

    /// Starts a line to the first bank, and waits until that bank answers or another does: one of `guides`, or
    /// of those that any replica names.
    ///
    /// A node that has been in `cluster` before knows that its addresses are right, so it waits. One that
    /// `is_hasty` gives up early if every address is unknown or refuses it.
    pub async fn connect(
        options: &ClientOptions,
        cluster: Option<ClusterId>,
        guides: &[BankInfo],
        security: &Security,
        urgency: Urgency,
        is_hasty: bool,
    ) -> Result<(Queries, ClusterId), Error> {
        let queries = Queries::start(BankId::FIRST, &options.join, cluster, security, urgency);
        let (asker, greeting) = oneshot::channel();
        let _ = queries.orders.send(Instruction::Greet(asker));
        let (began, causes) = (Instant::now(), Mutex::new(Vec::new()));
        let lines = Mutex::new(BTreeMap::from([(BankId::FIRST, queries.clone())]));
        let unreachable = |timeout| {
            // Silence is as likely to mean wrong addresses, which the error names anyway.
            let wait = queries.wait().filter(|wait| !matches!(wait.need, Need::AnyReplica(_)));
            // A restored bank lets nobody in before it has heard from the first.
            let needs_first = |wait: &Wait| matches!(wait.need, Need::Witnesses(_));
            let wait =
                wait.or_else(|| lines.lock().values().flat_map(Queries::wait).find(needs_first));
            let (addresses, causes) = (options.join.clone(), causes.lock().clone());
            Error::Unreachable { addresses, timeout, wait: wait.map(Box::new), causes }
        };
        let investigate = async {
            let (mut warn_at, mut pause) = (REFUSALS, PROBE_EVERY);
            loop {
                tokio::time::sleep(pause).await;
                pause = if is_hasty { pause } else { WARN_EVERY.min(2 * pause) };
                let addresses = allback_net::look_up(&options.join, security).await;
                // Each probe is a handshake, and those that answer are the ones that have too many.
                let mut silent = addresses.clone();
                silent.retain(|it| !queries.news.borrow().answering.contains(it));
                let errors = probe(&silent, security).await;
                *causes.lock() = errors.iter().map(NetError::to_string).collect();
                let waited = began.elapsed();
                let is_hopeless = |error: &NetError| match error {
                    NetError::Unreachable { cause, .. } => {
                        cause.kind() == ErrorKind::ConnectionRefused && waited >= REFUSALS
                    }
                    error => matches!(error, NetError::UnknownHost { .. } | NetError::NoList(_)),
                };
                let error = unreachable(Duration::from_secs_f64(waited.as_secs_f64().ceil()));
                if is_hasty && errors.iter().filter(|it| is_hopeless(it)).count() == addresses.len()
                {
                    return error;
                }
                if waited >= warn_at && (!errors.is_empty() || waited >= WARN_EVERY) {
                    warn_at = waited + WARN_EVERY;
                    tracing::warn!("{error}; still trying");
                }
            }
        };
        let timeout = options.connect_timeout;
        let cluster = tokio::select! {
            biased;
            greeting = greeting => greeting.map_err(|_| Error::Protocol)?,
            cluster = queries.greet_guides(&lines, guides, cluster, security) => Ok(cluster),
            error = investigate => Err(error),
            () = tokio::time::sleep(timeout), if cluster.is_none() => Err(unreachable(timeout)),
        };
        Ok((queries, cluster?))
    }

    /// Gives the cluster's id once the leader of a guide other than the first bank has answered.
    async fn greet_guides(
        &self,
        lines: &Mutex<BTreeMap<BankId, Queries>>,
        known: &[BankInfo],
        cluster: Option<ClusterId>,
        security: &Security,
    ) -> ClusterId {
        tokio::time::sleep(HEAD_START).await;
        loop {
            for guide in known.iter().cloned().chain(self.guides()) {
                let start = || Queries::start(guide.id, &[], cluster, security, self.urgency);
                lines.lock().entry(guide.id).or_insert_with(start).learn_replicas(guide.replicas);
            }
            tokio::time::sleep(HEAD_START / 10).await;
            if let Some(cluster) = lines.lock().values().find_map(|line| line.news.borrow().cluster)
            {
                return cluster;
            }
        }
    }

    /// Some banks of the cluster, as a replica has last named them.
    pub fn guides(&self) -> Vec<BankInfo> {
        self.news.borrow().guides.clone()
    }

    /// Whether the bank's leader has answered lately.
    pub fn has_leader(&self) -> bool {
        self.news.borrow().cluster.is_some()
    }

    /// Which replica leads, while there is a link to it.
    pub fn leader(&self) -> Option<Address> {
        self.news.borrow().leader.clone()
    }

    /// Returns once the leader has not answered lately.
    pub async fn loses_leader(&self) {
        let _ = self.news.clone().wait_for(|news| news.cluster.is_none()).await;
    }

    /// Returns once any replica of the bank is there, or once none is.
    pub async fn until_answered(&self, is_answered: bool) {
        let _ = self.news.clone().wait_for(|news| news.is_answered == is_answered).await;
    }

    /// Waits for the answer for as long as it takes. Dropping the future withdraws the question.
    pub async fn ask(&self, query: Query) -> Answer {
        let (asker, answer) = oneshot::channel();
        let _ = self.orders.send(Instruction::Ask(query, asker));
        match answer.await {
            Ok(answer) => answer,
            // The runtime is shutting down, and will drop this future too.
            Err(_) => std::future::pending().await,
        }
    }

    /// Why the bank has no leader, if an operator must see to that.
    pub fn wait(&self) -> Option<Wait> {
        self.news.borrow().wait.clone()
    }

    /// Where the bank's replicas are by now.
    pub fn replicas(&self) -> Vec<Address> {
        self.news.borrow().replicas.clone()
    }

    /// Like [`Queries::ask`], but it gives up if the bank is no longer the one that it was.
    pub async fn try_ask(&self, query: Query) -> Result<Answer, Error> {
        tokio::select! {
            biased;
            error = self.estranged() => Err(error),
            answer = self.ask(query) => Ok(answer),
        }
    }

    /// Waits until the bank turns out to be no longer the one that it was, as after a restore.
    pub async fn estranged(&self) -> Error {
        let _ = self.news.clone().wait_for(|news| news.estrangement.is_some()).await;
        match self.check() {
            Err(error) => error,
            Ok(()) => std::future::pending().await,
        }
    }

    /// Fails if that has happened.
    pub fn check(&self) -> Result<(), Error> {
        self.news.borrow().estrangement.clone().map_or(Ok(()), |why| Err(Error::TurnedAway(why)))
    }

    pub fn learn_replicas(&self, replicas: Vec<Address>) {
        let _ = self.orders.send(Instruction::Learn(replicas));
    }
}

/// Dials each address once, and gives the errors.
async fn probe(addresses: &[Address], security: &Security) -> Vec<NetError> {
    let dial = |address: &Address| {
        let (address, security) = (address.clone(), security.clone());
        async move { allback_net::connect(&address, Service::Bank, &security).await.err() }
    };
    JoinSet::from_iter(addresses.iter().map(dial)).join_all().await.into_iter().flatten().collect()
}

async fn serve(
    mut reader: Reader<oneshot::Sender<Answer>>,
    security: Security,
    mut orders: mpsc::UnboundedReceiver<Instruction>,
    report: watch::Sender<BankNews>,
    mut seeds: Seeds,
) {
    let mut hub = Hub::new(Service::Bank, security.clone());
    hub.report_every_step();
    let mut has_others = reader.replicas().len() > 1;
    let (born, mut greeter) = (Instant::now(), None::<oneshot::Sender<_>>);
    let (mut revoked, mut hearsay, mut stranger, mut has_heard) = (None, None, None, false);
    loop {
        let now = born.elapsed();
        reader.withdraw(oneshot::Sender::is_closed, now);
        reader.handle_timeout(now);
        let estrangement = revoked.clone().or(reader.estrangement().map(Into::into));
        let (wait, replicas, guides) =
            (reader.wait(now), reader.replicas(), reader.guides().into());
        let cluster = reader.cluster().filter(|_| reader.hears_leader(now));
        let news = BankNews {
            wait,
            estrangement,
            replicas,
            answering: reader.answering(),
            is_answered: reader.is_answered(),
            leader: reader.leader().cloned(),
            guides,
            cluster,
        };
        if report.borrow().wait != news.wait {
            let is_telling = |wait: &&Wait| !matches!(wait.need, Need::AnyReplica(_));
            news.wait.iter().filter(is_telling).for_each(|wait| tracing::warn!("{wait}"));
        }
        if *report.borrow() != news {
            report.send_replace(news);
        }
        std::iter::from_fn(|| reader.poll_link()).for_each(|command| hub.execute(command));

        let wake_at = born + reader.poll_timeout().min(now + Duration::from_secs(1));
        let (mut taken, mut event) = (Vec::new(), None);
        tokio::select! {
            biased;
            count = orders.recv_many(&mut taken, TURN) => if count == 0 { return },
            found = seeds.next(cluster.is_none()) => {
                has_others |= found.len() > 1;
                reader.learn_replicas(&found);
            }
            next = hub.next() => event = Some(next),
            () = tokio::time::sleep_until(wake_at.into()) => {}
        }
        for order in taken {
            match order {
                Instruction::Ask(query, asker) => reader.ask(query, asker, born.elapsed()),
                Instruction::Learn(replicas) => reader.learn_replicas(&replicas),
                Instruction::Greet(asker) => greeter = Some(asker),
            }
        }
        for event in event.into_iter().chain(std::iter::from_fn(|| hub.try_next())).take(TURN) {
            has_heard |= matches!(event, LinkEvent::Frame(..));
            if let Some((asker, answer)) = reader.handle_link(&event, born.elapsed()) {
                let _ = asker.send(answer);
            }
            if let Some(credentials) = reader.take_revoked() {
                security.revoke(credentials);
            }
        }

        // Anybody may listen at a replica's address, and say anything in a handshake. So that ends a
        // greeting only once no other address has led to a replica.
        let mut refusal = hub.take_refusal();
        if let Some(NetError::OtherVersion { peer, .. }) = &refusal {
            reader.handle_other_release(peer, born.elapsed());
        }
        let mut turned_away = reader.take_turned_away().map(Error::TurnedAway);
        if greeter.is_some() {
            // The same goes for an address that has passed to another cluster, which refuses faster
            // than the right one welcomes.
            stranger = turned_away.take_if(|_| has_others).or(stranger.take());
            let is_late = reader.cluster().is_none() && born.elapsed() >= REFUSALS;
            turned_away = turned_away.or(stranger.take_if(|_| is_late));
            let is_hearsay = |it: &mut NetError| has_others && it.is_said_by_peer();
            hearsay = refusal.take_if(is_hearsay).or(hearsay.take());
            refusal = refusal.or(hearsay.take_if(|_| !has_heard && born.elapsed() >= REFUSALS));
        }
        let refusal = refusal.map(Error::from).or(turned_away);
        if let Some(error @ Error::Net(NetError::Revoked)) = &refusal {
            revoked = Some(error.to_string());
        }
        match (refusal.map(Err).or(reader.cluster().map(Ok)), greeter.take()) {
            (Some(greeting), Some(asker)) => _ = asker.send(greeting),
            (Some(Err(error)), None) if revoked.is_none() => tracing::warn!("{error}"),
            (_, waiting) => greeter = waiting,
        }
    }
}
