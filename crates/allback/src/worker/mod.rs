//! A process that runs tasks.
//!
//! From the top down: the `pool` starts threads, and wakes those on the `idle_list`. Each is a `runner`,
//! which finds a task's code among the `handlers` and lends it a `context`. Short tasks come and go
//! through the `run_queues`, and tiny ones follow each other in a `burst`, from a `stack`.

mod bounds;
mod burst;
mod checkpoint;
mod context;
mod crash;
mod dynamic;
mod escrow;
mod failure;
mod fetching;
mod fixed_limits;
mod flush;
mod handlers;
mod idle_list;
mod kinds;
mod log;
mod memory;
mod new_program;
mod notice;
mod on_failure;
mod pause;
mod pool;
mod posting;
mod putting;
mod repeats;
mod reporter;
mod restart;
mod run_queues;
mod runner;
mod scope;
mod shared;
mod signals;
mod spending;
mod stack;
mod stubs;
mod tags;
mod time_limit;
mod window;

use std::convert::Infallible;
use std::process::{Command, ExitCode};
use std::sync::Arc;
use std::time::Duration;

use allback_protocol::message::BankInfo;
use allback_protocol::{BankId, credential};
use allback_store::Role;
use clap::Parser;

pub use self::context::Context;
use self::crash::Witness;
pub use self::crash::report_exit;
pub use self::dynamic::{DynamicTask, Prioritized};
use self::handlers::Handlers;
pub use self::log::Logger;
use self::memory::Warden;
pub use self::new_program::NewProgram;
use self::notice::{Notice, drain};
use self::pool::ThreadPool;
pub(crate) use self::pool::large_stack;
pub use self::putting::PendingTable;
use self::reporter::Reporter;
use self::restart::Lookout;
use crate::node::{Identity, Node, Post};
use crate::{ClientOptions, Error, Task, TaskError, WorkerFlags, WorkerOptions};

/// A worker that has left its bank only to even them out goes back if the other has not answered in this time.
const RELOCATION: Duration = Duration::from_secs(2);
/// It then stays for this long, and for twice as long each time, since its disk is out of use at each try.
const FIRST_STAY: Duration = Duration::from_secs(10);
const LONGEST_STAY: Duration = Duration::from_secs(600);

/// Runs tasks for a cluster. It is given only those whose type it knows, in the same shape and
/// [version](Task::VERSION). The rest wait for a worker that matches.
#[derive(Default)]
pub struct Worker {
    handlers: Handlers,
    keeps_threads: bool,
    restart: Option<Command>,
}

impl Worker {
    /// A worker that knows no task types yet.
    pub fn new() -> Self {
        Worker::default()
    }

    /// Adds a task type.
    ///
    /// Several may have one name, if they differ in shape or [version](Task::VERSION). Each then reads its own
    /// tasks, and the last to be added reads first tasks in JSON.
    ///
    /// # Panics
    /// If another has the same name and shape, or if the type is [untraceable](Error::Untraceable).
    pub fn task<T: Task>(mut self) -> Self {
        self.handlers.add::<T>();
        self
    }

    /// The same, and it also reads the tasks that release 6b514bc1 or an earlier one has stored of this type,
    /// if it has an enum with a `#[serde(alias)]`.
    ///
    /// Those look like the tasks of a version in which each alias was a variant. Use this only if no job has such.
    pub fn task_with_stored_aliases<T: Task>(mut self) -> Self {
        self.handlers.add_with_stored_aliases::<T>();
        self
    }

    /// Adds a task type that is known only at run time. Its tasks are [`DynamicTask`]s.
    ///
    /// # Panics
    /// If another has the same name and shape.
    pub fn dynamic_task(
        self,
        name: &str,
        run: impl Fn(DynamicTask, &mut Context) -> Result<(), TaskError> + Send + Sync + 'static,
    ) -> Self {
        self.dynamic_task_shaped(name, "", run)
    }

    /// The same, for tasks that have this [`shape`](DynamicTask::shape): a signature, a version, or
    /// any other text that changes when their arguments would be misread.
    ///
    /// # Panics
    /// If another has the same name and shape.
    pub fn dynamic_task_shaped(
        mut self,
        name: &str,
        shape: &str,
        run: impl Fn(DynamicTask, &mut Context) -> Result<(), TaskError> + Send + Sync + 'static,
    ) -> Self {
        self.handlers.add_dynamic(name, shape, run);
        self
    }

    // Gains: a thread's own variables outlast idle times. That gain was not measured, and `search`
    // runs equally fast either way. Off, since kept threads hold the memory of the busiest moment,
    // while a worker that ends them stayed at 38 to 40 MB. Turn it on if a thread owns something
    // costly, as the workers of provers and Python do. See journal/flat-memory.md.
    /// Keeps idle threads, for tasks that leave something costly in a thread-local variable.
    /// Otherwise a thread ends after a few seconds without work, and gives its memory back.
    pub fn keep_threads(mut self) -> Self {
        self.keeps_threads = true;
        self
    }

    /// Says how to start this worker anew, if the command line, folder and variables that the process
    /// has at [`Worker::run`] would not do.
    pub fn restart_with(mut self, command: Command) -> Self {
        self.restart = Some(command);
        self
    }

    /// Works until SIGTERM or SIGINT, then drains: it hands back the tasks that wait and lets the
    /// running ones finish, while its saved copies of tables are replaced. Another signal, a second or
    /// more later, cuts that short. If copies are left then, it gives [`Error::NotHandedOver`].
    ///
    /// It waits out any outage of the cluster, and joins anew if it is fenced. It installs handlers for
    /// the signals of a crash, by which a task that keeps ending the process fails its job.
    ///
    /// **It may replace the whole process.** If a task [will not return](WorkerOptions::stop_timeout), the
    /// worker drains, and executes its program anew. Whatever this process starts from now on is killed
    /// then, or when it ends.
    pub fn run(mut self, options: WorkerOptions) -> Result<(), Error> {
        let pools = options.pool.iter().map(|name| crate::error::check_pool(name));
        let mut pools = pools.collect::<Result<Vec<_>, _>>()?;
        pools.extend(pools.is_empty().then_some(allback_protocol::pool::DEFAULT));
        self.handlers.enter(&pools);
        restart::restore_name();
        crate::contain_children();
        if restart::former_post().is_none() {
            crate::process::relay_output()?;
        }
        failure::locate_panics();
        let command = self.restart.take().unwrap_or_else(restart::own_command);
        let work = || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            runtime.block_on(self.work(options, command))
        };
        if tokio::runtime::Handle::try_current().is_err() {
            return work();
        }
        // Tokio panics if a thread of one runtime drives another.
        std::thread::scope(|scope| {
            let driver = large_stack().name("driver".into()).spawn_scoped(scope, work)?;
            driver.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
        })
    }

    /// Is the whole of a worker's `main`: takes options from flags and the environment, logs to
    /// standard error, and [runs](Worker::run).
    pub fn main(self) -> ExitCode {
        if std::env::var_os("ALLBACK_SHIPPED").is_some() {
            eprintln!("error: this program is a whole worker, and only a prover can be shipped");
            return ExitCode::FAILURE;
        }
        let WorkerFlags { options, logging } = WorkerFlags::parse();
        logging.start("info");
        match self.run(options) {
            Ok(()) => ExitCode::SUCCESS,
            Err(error) => {
                logging.report(error);
                ExitCode::FAILURE
            }
        }
    }

    async fn work(self, options: WorkerOptions, restart: Command) -> Result<(), Error> {
        tracing::info!(pid = std::process::id(), pools = ?options.pool, "a worker starts");
        self.handlers.log();
        let signals = signals::Signals::catch()?;
        let security = options.cluster.security(&[credential::Role::Worker])?;
        security.await_revocations();
        let mut node = Node::start(options.tables.clone(), security.clone(), Role::Disk).await?;
        node.host = options.host_label.clone().unwrap_or(node.host);
        let notice = Notice::listen(signals, &node, &options);
        let own_bank = options.bank.map(BankId);
        let (mut post, leader) = match restart::former_post() {
            Some(post) => (post, None),
            None => tokio::select! {
                post = posting::find_first(&node, &options.cluster, own_bank, &security) => post?,
                outcome = notice.runs_out() => return outcome,
            },
        };
        node.expected_leader = leader;
        let cores = options
            .cores
            .unwrap_or(std::thread::available_parallelism().map_or(1, |n| n.get() as u32));
        let (slots, handlers) = (options.slots.unwrap_or(cores), Arc::new(self.handlers));
        let (witness, mut lookout) = (Witness::new()?, Lookout::default());
        let mut warden = Warden::new(&options, slots, cores);
        let (mut stay, first_folder) = (Duration::ZERO, restart::hold_folder());
        loop {
            tokio::select! {
                () = node.locate_inbox(&post) => {}
                outcome = notice.runs_out() => return outcome,
            }
            let max_waiting = options.waiting_tasks.unwrap_or(slots.max(4));
            // With notice it joins only for its tables, and must not pass for a worker that tasks can wait for.
            let offered = if notice.is_given() { Arc::default() } else { handlers.clone() };
            let pool = ThreadPool::new(offered, slots, max_waiting, self.keeps_threads);
            let (log, store) = (pool.kept.get(), node.store.clone());
            let (gauges, memory) = (pool.gauges.clone(), warden.profile(post.cluster));
            let identity = node.new_identity(&post, Some(Box::new(pool)), slots, cores, memory);
            warden.watch(&identity, post.cluster, &handlers, &gauges)?;
            let reporter = Reporter { identity: identity.clone(), handlers: handlers.clone(), log };
            let reporting =
                tokio::spawn(async move { reporter.run(|| store.neighbours().len()).await });
            let (mut is_restarting, mut is_out_of_memory) = (false, false);
            let result = tokio::select! {
                result = node.drive(&identity, &mut post) => result,
                () = notice.serve(&identity) => Ok(()),
                () = async {
                    lookout.watch(&identity, &handlers, &options).await;
                    is_restarting = true;
                    identity.with(|state, now| state.worker.departure().drain_for_restart(now));
                    drain(&identity, options.drain_timeout).await;
                }, if !notice.is_given() => Ok(()),
                () = async {
                    gauges.must_restart().await;
                    // A new process would not know that it is to end. Its threads stay held until then.
                    if notice.is_given() {
                        std::future::pending().await
                    }
                    is_out_of_memory = true;
                    gauges.leave(&identity).await;
                } => Ok(()),
                never = allow_relocation(&identity, stay), if own_bank.is_none() => match never {},
                never = move_in_time(&identity, options.drain_timeout) => match never {},
                () = witness.testify(&identity) => Ok(()),
            };
            witness.stand_down();
            reporting.abort();
            identity.end();
            warden.succeed(&identity, &gauges);
            result?;
            if let Some(outcome) = notice.outcome(&identity) {
                return outcome;
            }
            post.replicas = identity.with(|state, _| state.worker.bank_link().replicas());
            if (is_restarting || is_out_of_memory) && !notice.is_given() {
                let command = warden.bequeath(restart);
                return Err(restart::replace_process(command, first_folder, &post).into());
            }
            lookout.note_ended(&identity);
            let (is_moving, to) = identity.with(|state, _| {
                (state.worker.departure().is_moving(), state.worker.departure().destination())
            });
            if is_moving || to.is_some() {
                let search = async {
                    match to.filter(|_| !is_moving) {
                        Some(BankInfo { id, replicas, .. }) => {
                            tracing::info!("moving to bank {id}, which has fewer workers");
                            let new = Post { bank: id, replicas, ..post.clone() };
                            posting::reach(&new, &security).await;
                            Ok(new)
                        }
                        None => {
                            tracing::info!("joining anew: its bank is removed");
                            let join = post.first_bank.clone();
                            let known = ClientOptions { join, ..options.cluster.clone() };
                            posting::find_next(&node, &known, post.cluster, own_bank, &security)
                                .await
                        }
                    }
                };
                tokio::select! {
                    new = search => (post, stay) = (Post { join: post.join, ..new? }, Duration::ZERO),
                    () = tokio::time::sleep(RELOCATION), if !is_moving => {
                        stay = (2 * stay).clamp(FIRST_STAY, LONGEST_STAY);
                        tracing::warn!("staying at bank {}: the other does not answer", post.bank)
                    }
                    outcome = notice.runs_out() => return outcome,
                }
                continue;
            }
            if identity.with(|state, _| state.worker.departure().must_leave()) {
                tracing::info!(
                    "joining anew: a credential was revoked, or copies are left to hand over"
                );
                continue;
            }
            // It has no id if a duplicate's hello overtook the answer to its own.
            let worker = identity.id_if_joined().map(tracing::field::display);
            tracing::warn!(worker, "fenced: dropping all tasks and joining anew");
        }
    }
}

/// Lets the worker's bank send it to another, once it has been there for its `stay`.
async fn allow_relocation(identity: &Arc<Identity>, stay: Duration) -> Infallible {
    tokio::time::sleep(stay).await;
    identity.with(|state, _| state.worker.departure().allow_relocation());
    std::future::pending().await
}

/// If the worker is told to leave its bank, gives the running tasks as long to finish as a signal would.
async fn move_in_time(identity: &Arc<Identity>, timeout: Duration) -> Infallible {
    while !identity.with(|state, _| state.worker.departure().must_leave()) {
        identity.beat.notified().await;
    }
    tokio::time::sleep(timeout).await;
    identity.with(|state, _| state.worker.departure().leave());
    identity.stir();
    std::future::pending().await
}
