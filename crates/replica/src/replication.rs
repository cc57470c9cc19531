//! The consensus thread and the disk thread, and the server's handle to them.

use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::mpsc::RecvTimeoutError;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use allback_consensus::{Append, Config, Consensus, Output, Saved, Settings, Write};
use allback_net::{Connection, Crowd, Hub, Security, Service};
use allback_protocol::BankId;
use allback_protocol::link::Address;
use allback_protocol::wait::Wait;
use tokio::runtime::Handle;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::sync::watch;
use tokio::task::JoinSet;

use crate::first_start::Right;
use crate::folder::reading_blobs;
use crate::pace::{Mark, Pace};
use crate::porter::{Porter, ServersDoor};
use crate::restart_token::TokenFile;
use crate::stop::Call;
use crate::turns::{self, Alarm, spawn};
use crate::{Error, Folder, Options, Request, random, revocations};

/// A replicated log that runs on threads of its own. Dropping it stops them.
pub struct Replication {
    /// What the state machine must do.
    pub outputs: Outputs,
    /// Connections from workers and other banks, which arrive at the same port as other replicas'.
    pub callers: UnboundedReceiver<Connection>,
    /// Those of them that wait for their handshakes.
    pub(crate) crowd: Crowd,
    /// An operator's orders to stop.
    pub(crate) calls: UnboundedReceiver<Call>,
    requests: Option<UnboundedSender<Request>>,
    threads: Vec<JoinHandle<()>>,
    _revocations: JoinSet<()>,
}

/// The queue from consensus to the state machine. An error is the last thing in it.
pub struct Outputs {
    queue: UnboundedReceiver<Queued>,
    /// The size of the entries in it.
    bytes: Arc<AtomicUsize>,
}

enum Queued {
    Output(Result<Output, Error>),
    Mark(Mark),
}

/// With more than this waiting to be applied, a follower takes no more.
const MAX_UNAPPLIED_BYTES: usize = 256 << 20;
/// How often an idle disk thread looks whether a snapshot has been saved, and older files can go.
const TIDY_EVERY: Duration = Duration::from_secs(1);
/// How often a replica without a leader says why.
const COMPLAIN_EVERY: Duration = Duration::from_secs(10);

/// How long a replica whose log needs another release waits to hear that the others have gone on without it.
const OUTDATED_PATIENCE: Duration = Duration::from_secs(10);

/// The consensus thread.
struct Driver {
    consensus: Consensus,
    /// Until the first start of its bank.
    right: Option<Right>,
    token_file: Option<TokenFile>,
    started: Instant,
    porter: Porter,
    hub: Hub,
    security: Security,
    requests: UnboundedReceiver<Request>,
    outputs: UnboundedSender<Queued>,
    pace: Pace,
    /// The thread that takes those, which may be [napping](turns::nap).
    server: thread::Thread,
    unapplied_bytes: Arc<AtomicUsize>,
    writes: std::sync::mpsc::Sender<Vec<Write>>,
    written: UnboundedReceiver<Result<usize, Error>>,
    /// For the disk thread.
    has_heard_a_leader: Arc<AtomicBool>,
    /// From the disk thread.
    is_checking: Arc<AtomicBool>,
    /// As a leader has last given them.
    seats: watch::Sender<Vec<Address>>,
    bank: BankId,
    /// Why the bank has no leader.
    wait: Option<Wait>,
    complain_at: Instant,
}

impl Replication {
    /// Opens the data folder and starts to listen. Call it inside the runtime that is going to use
    /// the [`callers`](Self::callers).
    pub async fn start(options: &Options, security: Security) -> Result<Replication, Error> {
        let address = options.address().clone();
        if address.parse::<SocketAddr>().is_ok_and(|a| a.ip().is_unspecified() || a.port() == 0) {
            return Err(Error::NeedsAdvertise(address));
        }
        let replace_after = Duration::from_millis(options.replace_after_ms);
        let bank = BankId(options.bank);
        let mut config = Config {
            bank,
            logic: crate::LOGIC,
            address,
            domain: options.domain.clone().unwrap_or_else(allback_net::host_name),
            host: options.host_label.clone().unwrap_or_else(allback_net::host_name),
            peers: options.peers.clone(),
            seed: random(),
            token: None,
            settings: Settings { replace_after, ..Settings::default() },
        };
        tracing::info!(dir = %options.dir.display(), "reading the data folder");
        let (folder, saved) = match Folder::open(&options.dir, bank) {
            Ok((folder, saved)) => (Ok(folder), saved),
            Err(outdated @ Error::OtherVersion { .. }) => {
                tracing::warn!(
                    "unless the other replicas were stopped without this one, {outdated}"
                );
                let past = Some(Folder::outdated(&options.dir, bank));
                (Err(outdated), Saved { past, ..Saved::default() })
            }
            Err(error) => return Err(error),
        };
        security.answer_for(saved.lineage().map(|it| (bank, it)));
        let (seats, in_sight) = watch::channel(Vec::new());
        let _revocations = revocations::follow(options, &security, saved.seats(), in_sight).await;
        let token_file = TokenFile::open(&options.dir, &config.address)
            .inspect_err(|error| {
                tracing::warn!(
                    "this replica will have no vote for a moment after each restart: {error}"
                );
            })
            .ok();
        let right = Right::of(&options.dir);
        config.token = token_file.as_ref().and_then(TokenFile::stored);

        let (requests, requests_in) = unbounded_channel();
        let (outputs_out, queue) = unbounded_channel();
        let unapplied_bytes = Arc::new(AtomicUsize::new(0));
        let outputs = Outputs { queue, bytes: unapplied_bytes.clone() };
        let (callers_out, callers) = unbounded_channel();
        let (calls_out, calls) = unbounded_channel();
        let (written_out, written) = unbounded_channel();
        let (writes, writes_in) = std::sync::mpsc::channel();
        let (listening_out, listening) = tokio::sync::oneshot::channel();
        let listen = options.listen.clone();
        let door =
            ServersDoor { runtime: Handle::current(), callers: callers_out, calls: calls_out };
        let server = thread::current();
        let (dir, last_word) = (options.dir.clone(), outputs_out.clone());
        let has_heard_a_leader = Arc::new(AtomicBool::new(false));
        let heard_a_leader = has_heard_a_leader.clone();
        let is_checking = Arc::new(AtomicBool::new(folder.as_ref().is_ok_and(Folder::is_checking)));
        let checking = is_checking.clone();
        let drive = async move {
            let porter = match Porter::start(listen, security.clone(), door).await {
                Ok(porter) => porter,
                Err(error) => {
                    let _ = listening_out.send(Err(error));
                    return Ok(());
                }
            };
            let _ = listening_out.send(Ok(porter.crowd.clone()));
            let driver = Driver {
                consensus: Consensus::new(config, saved, Duration::ZERO),
                right,
                token_file,
                started: Instant::now(),
                porter,
                hub: Hub::new(Service::Consensus, security.clone()),
                security,
                requests: requests_in,
                outputs: outputs_out,
                pace: Pace::new(Instant::now()),
                server,
                unapplied_bytes,
                writes,
                written,
                has_heard_a_leader,
                is_checking,
                seats,
                bank,
                wait: None,
                complain_at: Instant::now(),
            };
            driver.run().await
        };
        let drive = move || {
            let runtime = turns::runtime().expect("no runtime");
            if let Err(error) = reading_blobs(&dir, || runtime.block_on(drive)) {
                let _ = last_word.send(Queued::Output(Err(error)));
            }
        };
        let dir = options.dir.clone();
        let write = move || {
            let opened = match folder {
                Ok(folder) => Ok((folder, Vec::new())),
                Err(outdated) => {
                    replace_outdated(&dir, bank, outdated, &writes_in, &heard_a_leader)
                }
            };
            match opened {
                Ok((folder, first)) => {
                    write_all(folder, first, &writes_in, &written_out, &checking)
                }
                Err(error) => _ = written_out.send(Err(error)),
            }
        };
        let threads = vec![spawn("disk", write)?, spawn("consensus", drive)?];
        let mut replication = Replication {
            outputs,
            callers,
            crowd: Crowd::default(),
            calls,
            requests: Some(requests),
            threads,
            _revocations,
        };
        replication.crowd =
            listening.await.expect("the consensus thread says whether it listens")?;
        Ok(replication)
    }

    /// Passes on a request. If consensus has stopped, [`outputs`](Self::outputs) says why.
    pub fn request(&self, request: Request) {
        if let Some(requests) = &self.requests {
            let _ = requests.send(request);
        }
    }
}

impl Drop for Replication {
    fn drop(&mut self) {
        self.requests = None;
        self.threads.drain(..).for_each(|thread| _ = thread.join());
    }
}

impl Outputs {
    /// Waits for the next output. Cancel-safe.
    pub async fn next(&mut self) -> Result<Output, Error> {
        loop {
            let queued = self.queue.recv().await.ok_or(Error::Panicked)?;
            if let Some(output) = self.take(queued) {
                return output;
            }
        }
    }

    /// The next output, if one is waiting.
    pub fn try_next(&mut self) -> Option<Result<Output, Error>> {
        loop {
            let queued = self.queue.try_recv().ok()?;
            if let Some(output) = self.take(queued) {
                return Some(output);
            }
        }
    }

    /// Whether no output is waiting.
    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    fn take(&self, queued: Queued) -> Option<Result<Output, Error>> {
        match queued {
            Queued::Output(output) => {
                if let Ok(Output::Apply(entry)) = &output {
                    self.bytes.fetch_sub(entry.len(), Relaxed);
                }
                Some(output)
            }
            Queued::Mark(mark) => {
                drop(mark);
                None
            }
        }
    }
}

impl Driver {
    async fn run(mut self) -> Result<(), Error> {
        let mut alarm = Alarm::new(self.started);
        loop {
            let turn = Instant::now();
            self.take_arrivals();
            self.carry_out()?;
            turns::end(turn).await;
            tokio::select! {
                event = self.hub.next() => self.consensus.handle_link(event, self.started.elapsed()),
                count = self.written.recv() => {
                    self.consensus.handle_written(count.ok_or(Error::Panicked)??, self.started.elapsed());
                }
                request = self.requests.recv() => match request {
                    Some(request) => request.give_to(&mut self.consensus),
                    None => return Ok(()),
                },
                connection = self.porter.replicas.recv() => self.hub.adopt(connection.ok_or(Error::Panicked)?),
                () = alarm.at(self.consensus.poll_timeout()) => {
                    // What has already arrived may be what the timeout was waiting for.
                    self.take_arrivals();
                    if self.right.as_ref().is_some_and(Right::is_held) {
                        self.consensus.allow_first_start();
                    }
                    self.consensus.handle_timeout(self.started.elapsed());
                    self.complain();
                }
            }
        }
    }

    /// Takes all that is ready, so that it shares one write and one packet.
    fn take_arrivals(&mut self) {
        let now = self.started.elapsed();
        while let Some(event) = self.hub.try_next() {
            self.consensus.handle_link(event, now);
        }
        while let Ok(request) = self.requests.try_recv() {
            request.give_to(&mut self.consensus);
        }
    }

    fn carry_out(&mut self) -> Result<(), Error> {
        self.consensus.set_behind(self.pace.is_behind());
        self.consensus.set_checking(self.is_checking.load(Relaxed));
        let writes: Vec<_> = std::iter::from_fn(|| self.consensus.poll_write()).collect();
        let outputs: Vec<_> = std::iter::from_fn(|| self.consensus.poll_output()).collect();
        let commands: Vec<_> = std::iter::from_fn(|| self.consensus.poll_link()).collect();
        self.right
            .take_if(|_| !self.consensus.awaits_first_start())
            .map_or(Ok(()), Right::spend)?;
        // The last two may vouch for something that the next process must not forget, and a write may
        // replace the entry that the old token names.
        self.token_file.as_mut().map_or(Ok(()), |file| file.store(self.consensus.token()))?;
        if !writes.is_empty() {
            // If the disk thread has stopped, its error is on its way here.
            let _ = self.writes.send(writes);
        }
        for output in outputs {
            match &output {
                Output::Apply(entry) => _ = self.unapplied_bytes.fetch_add(entry.len(), Relaxed),
                Output::Seats(seats) if !seats.is_empty() => {
                    self.has_heard_a_leader.store(true, Relaxed);
                    self.seats.send_replace(seats.clone());
                }
                Output::Restore(..) | Output::Lead { .. } | Output::Follow(_) => {
                    self.security.answer_for(self.consensus.lineage().map(|it| (self.bank, it)));
                }
                Output::Need(need) => {
                    self.wait = need.clone().map(|it| Wait::of_bank(self.bank, it))
                }
                _ => {}
            }
            let _ = self.outputs.send(Queued::Output(Ok(output)));
            self.server.unpark();
        }
        if let Some(mark) = self.pace.poll(Instant::now()) {
            let _ = self.outputs.send(Queued::Mark(mark));
        }
        self.consensus.set_congested(self.unapplied_bytes.load(Relaxed) > MAX_UNAPPLIED_BYTES);
        commands.into_iter().for_each(|command| self.hub.execute(command));
        self.consensus.halted().map_or(Ok(()), |diverged| Err(diverged.clone().into()))
    }

    fn complain(&mut self) {
        let now = Instant::now();
        if let Some(wait) = self.wait.as_ref().filter(|_| now >= self.complain_at) {
            self.complain_at = now + COMPLAIN_EVERY;
            if let Some(refusal) = self.hub.take_refusal() {
                tracing::error!("{refusal}");
            }
            tracing::warn!("{wait}");
        }
    }
}

/// Waits for the first writes of a replica that cannot read its log, and opens a blank folder for them.
///
/// It takes part as if its disk were empty, so it writes nothing until there is a leader or a roll call. Either
/// needs a majority that has the bank's state under this release. Without that, its folder stays as it is.
/// So does that of a spare, which hears a leader and gets nothing to write until it is needed.
fn replace_outdated(
    dir: &Path,
    bank: BankId,
    outdated: Error,
    queue: &std::sync::mpsc::Receiver<Vec<Write>>,
    has_heard_a_leader: &AtomicBool,
) -> Result<(Folder, Vec<Write>), Error> {
    let writes = match queue.recv_timeout(OUTDATED_PATIENCE) {
        Err(_) if has_heard_a_leader.load(Relaxed) => queue.recv().unwrap_or_default(),
        writes => writes.unwrap_or_default(),
    };
    match writes.first() {
        // A bank in its first term was created anew at the same addresses, and does not have that state.
        None | Some(Write::Append(Append { term: ..=1, .. })) => Err(outdated),
        Some(_) => Ok((Folder::open_blank(dir, bank)?, writes)),
    }
}

/// The disk thread. All that queues up during one sync shares the next.
fn write_all(
    mut folder: Folder,
    mut writes: Vec<Write>,
    queue: &std::sync::mpsc::Receiver<Vec<Write>>,
    written: &UnboundedSender<Result<usize, Error>>,
    is_checking: &AtomicBool,
) {
    let dir = folder.dir().to_owned();
    loop {
        writes.extend(queue.try_iter().flatten());
        let count = writes.len();
        let outcome = reading_blobs(&dir, || folder.write(writes)).map(|()| count);
        let failed = outcome.is_err();
        let is_news = count > 0 || failed;
        if is_news && written.send(outcome).is_err() || failed {
            return;
        }
        is_checking.store(folder.is_checking(), Relaxed);
        writes = match queue.recv_timeout(TIDY_EVERY) {
            Err(RecvTimeoutError::Disconnected) => return,
            writes => writes.unwrap_or_default(),
        };
    }
}
