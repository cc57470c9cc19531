//! Submits jobs, and watches them and the cluster.

mod awaited;
mod background;
mod backups;
mod confirmation;
mod download;
mod drain;
mod homes;
mod job;
mod lists;
mod loading;
mod logs;
mod removal;
mod result_tables;
mod resume;
mod room;
mod run;
mod submission;
mod succession;
mod suspend;
mod turns;
mod watch;

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use allback_net::Security;
use allback_protocol::commit::{Refusal, Reply, Request};
use allback_protocol::credential::Role;
use allback_protocol::kind::SHIPPED;
use allback_protocol::link::Address;
use allback_protocol::message::{Answer, Query};
use allback_protocol::names::Matter;
use allback_protocol::settings::JobOptions;
use allback_protocol::status::JobStatus;
use allback_protocol::tables::Likeness;
use allback_protocol::task::StickyKey;
use allback_protocol::{BankId, JobId, codec};
use allback_store::{Mapped, Nested, Reader};
use allback_worker::{Handle, Handles, Outcome};
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::watch::Sender as Watched;
use tokio::time::timeout;

pub use self::awaited::Awaited;
use self::background::Background;
pub use self::backups::{BackupFlags, Backups};
pub use self::download::Downloaded;
use self::homes::{Homes, reach_home, until_at_home};
pub use self::job::{Best, Job, Lemma, Unread};
pub use self::resume::ResumeOptions;
pub use self::room::Caller;
use self::room::until_it_has_room;
pub use self::run::RunOutcome;
use self::submission::Submissions;
use self::succession::Succession;
pub use self::suspend::JobCopy;
use self::turns::{Subject, Turns};
use crate::error::check_name;
use crate::node::{Banks, Identity, NewTable, Urgency};
use crate::{
    ClientOptions, DynamicTask, Error, TableBytes, TableRef, TableWriter, Task, payload, shape,
};

/// How long the home of a fresh name has to answer, before another name is drawn. It rises, for slow networks.
const FIRST_PATIENCE: Duration = Duration::from_millis(300);

/// A connection to a cluster. Clones share it.
///
/// Its calls block, and wait out changes of leader and restarts of the cluster. Jobs and pins outlive
/// it. Its own table references do not, and also end if the cluster does not hear from it for a
/// few seconds: see [`Error::Fenced`].
#[derive(Clone)]
pub struct Client(Arc<ClientState>, Manner, Arc<JobOptions>, Option<Arc<Backups>>);

/// How a client submits jobs.
#[derive(Clone, Copy, Default)]
struct Manner {
    /// Whether a task that is given up waits for a retry, or else fails its job.
    parks: bool,
    /// For how long the client may be away, if its jobs are to end with it.
    patience: Option<Duration>,
}

struct ClientState {
    /// Made when first needed: a client that uses no table needs no identity.
    succession: Mutex<Option<Succession>>,
    /// Set only while `succession` is locked.
    has_left: Watched<bool>,
    banks: Banks,
    homes: Homes,
    turns: Turns,
    submissions: Submissions,
    /// How often it has taken the tables of some results.
    takings: AtomicU64,
    options: ClientOptions,
    security: Security,
    /// Last, so that the others can still use it as they are dropped.
    background: Background,
}

impl ClientState {
    /// Where the first bank was said to be, and where it has moved since.
    fn first_bank_addresses(&self) -> Vec<Address> {
        self.options.join_with(self.banks.first.replicas())
    }
}

impl Client {
    /// Connects, or says why it cannot.
    pub fn connect(options: ClientOptions) -> Result<Client, Error> {
        let security = options.security(&Role::ALL)?;
        let background = Background::start()?;
        let banks = background.run({
            let (options, security) = (options.clone(), security.clone());
            // Whoever asks for another timeout knows best how long a cluster may be away.
            let is_hasty = options.connect_timeout == ClientOptions::CONNECT_TIMEOUT;
            async move {
                Banks::connect(&options, None, &[], &security, Urgency::Client, is_hasty).await
            }
        })?;
        background.runtime.spawn(banks.clone().keep_track());
        let (succession, has_left) = Default::default();
        Ok(Client(
            Arc::new_cyclic(|state| ClientState {
                succession,
                has_left,
                homes: Homes::new(banks.clone(), confirmation::Confirmations::new(state.clone())),
                turns: Turns::default(),
                submissions: Submissions::default(),
                takings: AtomicU64::new(0),
                banks,
                options,
                security,
                background,
            }),
            Manner::default(),
            Arc::default(),
            None,
        ))
    }

    /// A new client, for whatever cluster is at the same addresses now. It is the way on after
    /// [`Error::TurnedAway`], which is all that a client gets from a cluster that has been restored.
    pub fn reconnect(&self) -> Result<Client, Error> {
        let options = self.0.options.clone();
        Client::connect(ClientOptions { join: self.0.first_bank_addresses(), ..options })
            .map(|new| Client(new.0, self.1, self.2.clone(), self.3.clone()))
    }

    // Gains: one bad task costs only itself, and not the hours of its search. Off by default, since a
    // job with a typo would run all its tasks and never end. Use it for a long search. See
    // journal/parking.md.
    /// The same client, but a job that it submits [parks](JobStatus::parked) each task that is given up, and
    /// goes on with the rest. It cannot be done until those are [retried](Job::retry).
    pub fn parking_failures(&self) -> Client {
        Client(self.0.clone(), Manner { parks: true, ..self.1 }, self.2.clone(), self.3.clone())
    }

    /// The same client, but each job that it submits or resumes gets these settings.
    ///
    /// Unless they name an owner, a new job belongs to `ALLBACK_OWNER`, or else to the name of the client's
    /// credential. A repeated submission changes no setting: [`Job::update`] does.
    ///
    /// ```no_run
    /// # fn serve(client: allback::Client) -> Result<(), allback::Error> {
    /// let acme = client.with_job_options(allback::JobOptions::new().owner("acme"));
    /// let job = acme.submit_json("acme/proof", "goal", "{}")?;
    /// # Ok(()) }
    /// ```
    pub fn with_job_options(&self, options: JobOptions) -> Client {
        Client(self.0.clone(), self.1, options.into(), self.3.clone())
    }

    /// Starts a job with `task` as its first task. When this returns, the job is saved.
    ///
    /// Repeating it is harmless: while a job of this name exists, you get that job, or an error if
    /// it began with a different task. Tables are compared by their bytes and by what they contain, so
    /// a program that starts again may put its own anew. It waits while the name's [home](Client::home_of) is down.
    pub fn submit<T: Task>(&self, name: &str, task: &T) -> Result<Job, Error> {
        self.submit_in_call(name, task, false, new_call()?)
    }

    // Gains: finished goals can be read after the job, even a cancelled one. What that saves a
    // later job was not measured. Off in `submit`, since they stay on their bank's disks until
    // the job is deleted: 4.2 GB for 100 million small ones. Use it if a client will read them. See
    // journal/lemmas.md.
    /// Like [`Client::submit`], but each [shared goal](crate::Context::wait_for) that finishes is kept
    /// as a [lemma](Job::lemmas) until the job is deleted, however the job ends.
    pub fn submit_keeping_lemmas<T: Task>(&self, name: &str, task: &T) -> Result<Job, Error> {
        self.submit_in_call(name, task, true, new_call()?)
    }

    /// Like [`Client::submit`], for a task type that this program knows only by name.
    pub fn submit_json(&self, name: &str, type_name: &str, json: &str) -> Result<Job, Error> {
        self.submit(name, &DynamicTask::json(type_name, json))
    }

    /// Whether some live worker could run `task` now: one that has its type, in this shape.
    pub fn can_run<T: Task>(&self, task: &T) -> Result<bool, Error> {
        let query = Query::CanRun(shape::type_of(task)?.1);
        self.any_bank_says(query, |answer| matches!(answer, Answer::CanRun(true)))
    }

    /// Whether some live worker could run the `other` task, and none `task`. That is never said while a bank is
    /// silent, since the workers for `task` may be its own.
    #[doc(hidden)]
    pub fn can_run_only<T: Task, U: Task>(&self, other: &T, task: &U) -> Result<bool, Error> {
        if self.can_run(task)? || !self.can_run(other)? {
            return Ok(false);
        }
        let answers = self.query_every_bank(Query::CanRun(shape::type_of(task)?.1))?;
        Ok(answers.iter().all(|(_, answer)| matches!(answer, Some(Answer::CanRun(false)))))
    }

    /// The job that was submitted under `name`, by any client.
    pub fn job(&self, name: &str) -> Result<Job, Error> {
        check_name(name)?;
        Ok(Job::new(self, one_job(self.ask(Query::JobNamed(name.into()))?)?))
    }

    /// The job with this id, unless it has been deleted.
    pub fn job_with_id(&self, id: JobId) -> Result<Job, Error> {
        Ok(Job::new(self, one_job(self.ask(Query::Job { job: id, wait: false })?)?))
    }

    /// The bank that is home to the job of this name, or would be to a new job or pin. Calls that use the name wait while
    /// that bank is down. This one gives [`Error::HomeUnreachable`] after the timeout for connecting.
    pub fn home_of(&self, name: &str) -> Result<BankId, Error> {
        check_name(name)?;
        let limit = self.0.options.connect_timeout;
        let home = async { timeout(limit, self.0.homes.locate(Matter::of(name))).await };
        let late = |_| Error::HomeUnreachable { timeout: limit, waits: self.leaderless() };
        Ok(self.0.background.wait(home).map_err(late)??.0)
    }

    /// A name that begins with `prefix`, that nobody else will choose, and whose home answers just now. Use it for
    /// a job whose name does not matter, which can then be submitted whichever bank is down.
    pub fn fresh_name(&self, prefix: &str) -> Result<String, Error> {
        let mut patience = FIRST_PATIENCE;
        loop {
            let name = format!("{prefix}-{:016x}", new_call()?);
            check_name(&name)?;
            let home = async { timeout(patience, self.0.homes.locate(Matter::of(&name))).await };
            if let Ok(home) = self.0.background.wait(home) {
                return home.map(|_| name);
            }
            patience = (patience + patience / 4).min(ClientOptions::CONNECT_TIMEOUT);
        }
    }

    /// Makes a table. It returns once the bytes are on workers' disks in several failure domains.
    ///
    /// They need not fit in memory: they may be a [file's](TableBytes::file) or a
    /// [writer's](Client::writer).
    pub fn put(&self, bytes: impl Into<TableBytes>) -> Result<TableRef, Error> {
        let bytes = bytes.into();
        self.through_fences(|identity| identity.put(bytes.clone(), NewTable::plain(), &|| true))
    }

    /// Starts on the bytes of a table, as [`Context::writer`](crate::Context::writer) does.
    pub fn writer(&self) -> Result<TableWriter, Error> {
        Ok(self.identity()?.writer())
    }

    /// Makes a table that contains references, as [`Context::put_with`](crate::Context::put_with) does.
    pub fn put_with(
        &self,
        bytes: impl Into<TableBytes>,
        references: &[TableRef],
    ) -> Result<TableRef, Error> {
        self.once(|it| it.put(bytes.into(), NewTable::containing(references)?, &|| true))
    }

    /// Counts references to an object that is stored elsewhere, as
    /// [`Context::put_object`](crate::Context::put_object) does. After an error, `cleanup` may run.
    pub fn put_object(
        &self,
        location: impl Into<Bytes>,
        cleanup: &impl Task,
    ) -> Result<TableRef, Error> {
        // A move to another bank would fence this call, and a second try would have the first one's clean-up run.
        // So the client finds a bank that is up, and then stays there.
        let new = NewTable::with_cleanup(cleanup)?;
        self.through_fences(|it| it.request(Request::Ping, Handles::new()))?;
        self.once(|it| {
            let _stay = it.stays.clone();
            it.put(location.into().into(), new, &|| true)
        })
    }

    /// The references that a table was [put with](Client::put_with), in order.
    pub fn references(&self, table: &TableRef) -> Result<Vec<TableRef>, Error> {
        self.once(|it| it.references(table, &mut |mut answer| it.await_answer(&mut answer)))
    }

    /// Reads a table and all that it contains, however indirectly, such as a proof with a table for each
    /// step. Each table comes once, and the outermost first.
    ///
    /// This is far faster than [`Client::references`] for each, but all the bytes must fit in memory.
    pub fn read_nested(&self, table: &TableRef) -> Result<Vec<Nested>, Error> {
        self.once(|it| it.read_nested(table))
    }

    /// A table's bytes, fetched if need be.
    pub fn map(&self, table: &TableRef) -> Result<Mapped, Error> {
        self.once(|it| it.map(&mut Reader::default(), table, &|| true))
    }

    /// Some of a table's bytes. It fetches only the blocks that they are in.
    pub fn read(&self, table: &TableRef, range: Range<u64>) -> Result<Bytes, Error> {
        self.once(|it| it.read(&Reader::default(), table, range, &|| true))
    }

    /// Keeps a table under a name until it is unpinned, in place of any other of that name.
    pub fn pin(&self, name: &str, table: &TableRef) -> Result<(), Error> {
        check_name(name)?;
        let request =
            Request::Pin { name: name.into(), table: table.account(), extent: table.extent() };
        let tables = [table.handle.clone()].into_iter().collect();
        self.0.turns.take(Subject::Pin(name.into()), || self.request(request, tables)).map(drop)
    }

    /// Whether it speaks TLS, and so its cluster turns strangers away.
    pub fn has_credentials(&self) -> bool {
        self.0.security.has_credentials()
    }

    /// Forgets a pin, if it exists. The table is freed once nothing else refers to it.
    pub fn unpin(&self, name: &str) -> Result<(), Error> {
        check_name(name)?;
        self.check_may_change()?;
        self.0.turns.take(Subject::Pin(name.into()), || {
            // The request may be repeated, even at another home, and must then spare what others have pinned since.
            let (home, made_by) = self.locate(Matter::of_pin(name))?;
            self.request(Request::Unpin { name: name.into(), home, made_by }, Handles::new())
                .map(drop)
        })
    }

    /// The table that is pinned under `name`.
    pub fn pinned(&self, name: &str) -> Result<TableRef, Error> {
        check_name(name)?;
        let request = Request::KeepPinned { name: name.into() };
        self.through_fences(|identity| {
            until_at_home(|| {
                identity.request_table(forward(self.locate(Matter::of_pin(name))?, &request)?)
            })
        })
    }

    /// Gives up this client's table references, and tells the cluster that it is going.
    ///
    /// Dropping the last clone and [`Job`] does the same. Call this if a thread may still hold one when
    /// the program ends, as at Ctrl-C. Afterwards, calls that change something or use a table fail
    /// with [`Error::Fenced`], while jobs and the cluster can still be watched.
    pub fn leave(&self) {
        let mut succession = self.0.succession.lock();
        self.0.has_left.send_replace(true);
        *succession = None;
    }

    /// How often this client has lost its references, as far as it has learnt.
    #[doc(hidden)]
    pub fn fences(&self) -> u64 {
        self.0.succession.lock().as_ref().map_or(0, Succession::fences)
    }

    /// How often this client has taken the tables of some results.
    #[doc(hidden)]
    pub fn takings(&self) -> u64 {
        self.0.takings.load(Relaxed)
    }

    /// A hash of all that a table holds, by which a caller can put tables in the same order in every process.
    #[doc(hidden)]
    pub fn likeness(&self, table: &TableRef) -> Result<Option<[u8; 16]>, Error> {
        let likeness = self.once(|it| it.likeness(std::slice::from_ref(&table.handle)))?;
        Ok(likeness.map(|it| it.0))
    }

    /// For a caller that tries again after a fence. All its tries have one `call`, which is drawn at random.
    #[doc(hidden)]
    pub fn submit_in_call(
        &self,
        name: &str,
        task: &impl Task,
        keeps_lemmas: bool,
        call: u64,
    ) -> Result<Job, Error> {
        self.0.background.wait(self.prepare_submission(name, task, keeps_lemmas, call)?)
    }

    /// The part of that which blocks. The future does the rest, which waits for the name's home.
    #[doc(hidden)]
    pub fn prepare_submission<T: Task>(
        &self,
        name: &str,
        task: &T,
        keeps_lemmas: bool,
        call: u64,
    ) -> Result<impl Future<Output = Result<Job, Error>> + Send + use<T>, Error> {
        let (payload, tables) = payload::encode_first_task(task)?;
        let (type_name, kind) = shape::type_of(task)?;
        check_name(name).and(check_name(&type_name))?;
        self.check_place(name, None)?;
        let owner = std::env::var("ALLBACK_OWNER").ok().filter(|owner| !owner.is_empty());
        let request = Request::Submit {
            name: name.into(),
            type_name: type_name.into(),
            kind,
            tables: tables.iter().map(Handle::table).collect(),
            extra_slots: crate::task::extra_slots(task)?,
            likeness: self.likeness_of(task, &tables)?,
            payload,
            keeps_lemmas,
            parks: self.1.parks,
            call: Some(call),
            earliest: Vec::new(),
            sticky: task.sticky_key().map(StickyKey::of),
            options: self.job_options().of_client(owner, self.0.security.name()).into(),
            patience_ms: self.1.patience.map(|it| it.as_millis().try_into().unwrap_or(u64::MAX)),
        };
        // Here, since getting an identity may wait for the thread that the future runs on.
        let identity = request.needs_identity().then(|| self.identity()).transpose()?;
        let (client, name) = (self.clone(), name.to_owned());
        Ok(async move {
            let send = || client.send_submission(call, &request, &tables, identity.as_ref());
            let result = until_it_has_room(send).await;
            client.0.submissions.note_end(call, &result);
            let id = result?;
            run::attend(&client, id);
            Job::submitted(&client, id, &name).with_its_backups()
        })
    }

    fn job_options(&self) -> JobOptions {
        let mut options = JobOptions::clone(&self.2);
        options.is_protected = self.3.is_some();
        options
    }

    /// That of a first task's tables, or of the whole of a shipped task.
    ///
    /// The last table of that is its program, which counts by the digest in the task's name. Its bytes also
    /// hold what differs between two runs of one script, such as a log that lies beside it.
    fn likeness_of(&self, task: &impl Task, tables: &[Handle]) -> Result<Option<Likeness>, Error> {
        let Some((_, own)) = tables.split_last() else { return Ok(None) };
        let Some(task) = task.as_dynamic().filter(|it| it.shape == SHIPPED) else {
            return self.once(|it| it.likeness(tables));
        };
        Ok(self.once(|it| it.likeness(own))?.map(|own| {
            let mut hasher = blake3::Hasher::new_derive_key(&task.name);
            hasher.update(&own.0).update(&task.priority.to_le_bytes()).update(&task.arguments);
            Likeness::of(hasher.finalize().into())
        }))
    }

    fn request(&self, request: Request, tables: Handles) -> Result<Outcome, Error> {
        self.0.background.wait(until_it_has_room(|| self.request_once(&request, &tables)))
    }

    /// Every request is harmless to repeat, but one that names tables cannot outlive its identity.
    async fn request_once(&self, request: &Request, tables: &Handles) -> Result<Outcome, Error> {
        if let Some(matter) = &request.matter().filter(|_| request.needs_identity()) {
            let identity = &self.identity()?;
            let attempt = || async move {
                let located = self.0.homes.locate(matter.clone()).await?;
                let outcome = identity.send(forward(located, request)?, tables.clone()).await?;
                self.await_witness(located.0, matter).await.and(Ok(outcome))
            };
            return self.explain_fence(reach_home(attempt).await);
        }
        self.check_may_change()?;
        match self.0.homes.ask(Query::Request(request.clone().into())).await? {
            Answer::Reply(Reply::Ok) => Ok(Outcome::Ok),
            Answer::Reply(Reply::Job(job)) => Ok(Outcome::Job(job)),
            Answer::Reply(Reply::Resumption(progress)) => Ok(Outcome::Resumption(progress)),
            _ => Err(Error::Protocol),
        }
    }

    /// Waits until a write-off of `home` would list a name that it has just taken.
    async fn await_witness(&self, home: BankId, matter: &Matter) -> Result<(), Error> {
        if home == BankId::FIRST || !matches!(matter, Matter::Name(_)) {
            return Ok(());
        }
        match self.0.homes.ask_at(home, Query::Witnessed(matter.clone())).await {
            // The request has been served. It is made again at the next home only if that was lost.
            Err(elsewhere @ Error::Refused(Refusal::Elsewhere(_))) => {
                match removal::membership(&self.0.banks).await?.removals.get(&home) {
                    Some(removal) if removal.is_loss() => Err(elsewhere),
                    _ => Ok(()),
                }
            }
            answer => answer.map(drop),
        }
    }

    /// Makes a call that cannot outlive its identity. If that ends because the cluster is no longer the
    /// one that it was, the error says so.
    fn once<T>(&self, call: impl FnOnce(&Arc<Identity>) -> Result<T, Error>) -> Result<T, Error> {
        self.explain_fence(call(&self.identity()?))
    }

    fn explain_fence<T>(&self, result: Result<T, Error>) -> Result<T, Error> {
        match result {
            Err(Error::Fenced) => self.0.banks.first.check().and(Err(Error::Fenced)),
            result => result,
        }
    }

    /// Starts over under the next identity whenever the present one is fenced.
    fn through_fences<T>(
        &self,
        mut attempt: impl FnMut(&Arc<Identity>) -> Result<T, Error>,
    ) -> Result<T, Error> {
        loop {
            match attempt(&self.identity()?) {
                Err(Error::Fenced) => {}
                result => return result,
            }
        }
    }

    fn check_may_change(&self) -> Result<(), Error> {
        self.0.banks.first.check()?;
        match self.0.security.credential().role {
            Role::Watcher => Err(Refusal::NotAllowed(Role::Watcher).into()),
            _ if *self.0.has_left.borrow() => Err(Error::Fenced),
            _ => Ok(()),
        }
    }

    fn identity(&self) -> Result<Arc<Identity>, Error> {
        let mut succession = self.0.succession.lock();
        self.check_may_change()?;
        match &*succession {
            Some(succession) => Ok(succession.identity()),
            None => Ok(succession.insert(Succession::start(&self.0)?).identity()),
        }
    }

    fn ask(&self, query: Query) -> Result<Answer, Error> {
        self.0.background.wait(self.0.homes.ask(query))
    }

    fn locate(&self, matter: Matter) -> Result<(BankId, u64), Error> {
        self.0.background.wait(self.0.homes.locate(matter))
    }
}

/// Addresses a request to the home that was just located.
fn forward((home, made_by): (BankId, u64), request: &Request) -> Result<Request, Error> {
    Ok(Request::Forward {
        home,
        made_by,
        call: new_call()?,
        request: codec::encode(request).into(),
    })
}

fn new_call() -> Result<u64, Error> {
    Ok(getrandom::u64().map_err(|error| std::io::Error::other(error.to_string()))?)
}

fn one_job(answer: Answer) -> Result<JobStatus, Error> {
    let Answer::Jobs(mut jobs) = answer else { return Err(Error::Protocol) };
    Ok(jobs.pop().ok_or(Refusal::NoSuchJob)?)
}
