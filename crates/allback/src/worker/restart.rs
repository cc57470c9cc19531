//! Replaces the process when a task will not return. Nothing else can take a thread from it.
//! Likewise when a cached table was changed under a task, which may have kept what it read anywhere, and
//! when tasks have kept references that a fence has made void.
//!
//! The process executes its own program anew. So it keeps its id, and needs no supervisor.

use std::ffi::OsString;
use std::os::fd::AsRawFd;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};
use std::{env, fs, io};

use super::handlers::Handlers;
use crate::WorkerOptions;
use crate::node::{Identity, Post};

/// How long a restart waits for the processes that it has killed.
const REAPING: Duration = Duration::from_millis(250);
/// A run that uses a void reference never counts. If tasks have used one before so many looks, they
/// keep it where no fence clears it, and would run again for ever.
const LOOKS_WITH_VOID_REFERENCES: u32 = 4;

/// Looks out for runs that cannot count and do not return, through all of a worker's identities.
#[derive(Default)]
pub(super) struct Lookout {
    /// The identities that have ended, with when. Their threads keep them.
    ended: Vec<(Weak<Identity>, Instant)>,
}

impl Lookout {
    pub fn note_ended(&mut self, identity: &Arc<Identity>) {
        self.ended.retain(|(identity, _)| identity.strong_count() > 0);
        self.ended.push((Arc::downgrade(identity), Instant::now()));
    }

    /// Returns when the process should be replaced.
    pub async fn watch(&self, identity: &Arc<Identity>, types: &Handlers, options: &WorkerOptions) {
        // The runs of an ended identity take no slot, only a core, so they are given longer.
        let patience = options.drain_timeout.max(options.stop_timeout);
        let is_busy = |(identity, since): &(Weak<Identity>, Instant)| {
            let identity = identity.upgrade().filter(|_| since.elapsed() >= patience);
            identity.is_some_and(|it| it.with(|state, _| state.worker.has_busy_thread()))
        };
        let mut void_looks = 0;
        loop {
            identity.beat.notified().await;
            if let Some(run) =
                identity.with(|it, _| it.worker.time_limits().stuck_run(options.stop_timeout))
            {
                let (task, job) = (types.name(run.kind), run.job);
                return tracing::warn!(task, %job, "restarting: a task was stopped, and does not return");
            }
            if identity.store.has_misled_any() {
                return tracing::warn!("restarting: tasks may have kept wrong bytes of a table");
            }
            void_looks += u32::from(identity.has_met_void_reference.swap(false, Relaxed));
            if void_looks >= LOOKS_WITH_VOID_REFERENCES {
                return tracing::warn!("restarting: tasks keep references from before a fence");
            }
            if self.ended.iter().any(is_busy) {
                return tracing::warn!("restarting: a task from before a fence does not return");
            }
        }
    }
}

/// The command that started this process. Take it before any task can change the folder or variables.
pub(super) fn own_command() -> Command {
    // Unlike the program's path, this still names the same program after an upgrade.
    let program =
        if cfg!(target_os = "linux") { Ok("/proc/self/exe".into()) } else { env::current_exe() };
    let (mut command, mut words) = (Command::new(program.unwrap_or_default()), env::args_os());
    command.arg0(words.next().unwrap_or_default()).args(words).env_clear().envs(env::vars_os());
    env::current_dir().into_iter().for_each(|dir| _ = command.current_dir(dir));
    command.env(NAME, fs::read_to_string("/proc/self/comm").unwrap_or_default().trim_end());
    command
}

/// Keeps a way to the working folder, which may be moved or deleted before a restart.
pub(super) fn hold_folder() -> Option<fs::File> {
    fs::File::open(".").ok()
}

/// A process that was executed as `/proc/self/exe` is called `exe`, unless it is told its name.
const NAME: &str = "ALLBACK_RESTARTED_AS";

/// Gives a process that has restarted the name by which `ps` knew it.
pub(super) fn restore_name() {
    if let Some(name) = env::var_os(NAME).map(OsString::into_encoded_bytes) {
        _ = fs::write("/proc/self/comm", name);
    }
}

/// Where a process that has restarted belongs. It need not ask the first bank, which may be down.
const POST: &str = "ALLBACK_RESTARTED_AT";

/// Where this process was before it restarted. Its children inherit the variable, but not its id.
pub(super) fn former_post() -> Option<Post> {
    let (pid, post): (u32, Post) = serde_json::from_str(&env::var(POST).ok()?).ok()?;
    (pid == std::process::id()).then_some(post)
}

/// Ends what the tasks have started, and becomes `command`. Returns only if it cannot.
pub(super) fn replace_process(
    mut command: Command,
    first_folder: Option<fs::File>,
    post: &Post,
) -> io::Error {
    if command.get_current_dir().is_some_and(|it| !it.is_dir()) {
        let held = first_folder.as_ref().map(|it| format!("/proc/self/fd/{}", it.as_raw_fd()));
        command.current_dir(held.as_deref().unwrap_or("."));
    }
    command.env(POST, serde_json::json!([std::process::id(), post]).to_string());
    // SAFETY: none of these calls touches memory.
    unsafe {
        crate::process::end_broods_before(&mut command);
        // The new program would never reap them. One that is slow to die must not hold it up, though.
        let began = Instant::now();
        while libc::waitpid(-1, std::ptr::null_mut(), libc::WNOHANG) >= 0
            && began.elapsed() < REAPING
        {
            std::thread::sleep(Duration::from_millis(1));
        }
    }
    super::signals::exec_holding(command)
}
