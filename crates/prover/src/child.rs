//! Starts and ends the system's process of a prover.

use std::io::{self, ErrorKind};
use std::os::fd::OwnedFd;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{self, Command, ExitStatus};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use allback::Brood;
use procfs::process::{LimitValue, Process};

use crate::process::Launch;
use crate::python::parent::Parent;

/// How long a program's file may be busy.
const BUSY: Duration = Duration::from_secs(5);

pub(crate) struct Child {
    pub pid: u32,
    origin: Origin,
    /// It is gone once the prover has been killed.
    brood: Option<Brood>,
}

enum Origin {
    Spawned(process::Child),
    /// With its status, once the parent has collected that.
    Forked(Arc<Parent>, Option<ExitStatus>),
}

impl Child {
    /// Runs a command for tasks of so many `slots`, with these standard streams. It ends with the calling thread.
    pub fn spawn(
        launch: &Launch,
        slots: u32,
        temporary: Option<&Path>,
        [input, output, stderr]: [OwnedFd; 3],
    ) -> io::Result<Child> {
        let mut prover = Command::new(&launch.command[0]);
        prover.args(&launch.command[1..]).envs(launch.variables.clone()).stderr(stderr);
        prover.stdin(input).stdout(output).envs(temporary.map(|it| ("TMPDIR", it)));
        // Otherwise OpenMP, OpenBLAS and MKL start a thread for each of the machine's cores, in every slot.
        if std::env::var_os("OMP_NUM_THREADS").is_none() {
            prover.env("OMP_NUM_THREADS", (slots * launch.cores_per_slot).to_string());
        }
        if let Some(folder) = &launch.folder {
            prover.current_dir(folder).env("ALLBACK_SHIPPED", "true");
        }
        if launch.is_own {
            crate::share_python_hashes(&mut prover);
        }
        // In a group of its own, it does not get the Ctrl-C that asks the worker to drain.
        prover.process_group(0);
        #[cfg(target_os = "linux")]
        // SAFETY: prctl is async-signal-safe, and touches no memory.
        unsafe {
            prover.pre_exec(|| {
                libc::prctl(libc::PR_SET_PDEATHSIG, libc::SIGKILL);
                Ok(())
            })
        };
        let (began, brood) = (Instant::now(), Brood::of(&mut prover));
        let child = loop {
            match prover.spawn() {
                // Another thread forked while this file was being unpacked, and its child has not yet
                // closed what it inherited.
                Err(error)
                    if error.kind() == ErrorKind::ExecutableFileBusy && began.elapsed() < BUSY =>
                {
                    thread::sleep(Duration::from_millis(1))
                }
                spawned => break spawned?,
            }
        };
        Ok(Child { pid: child.id(), origin: Origin::Spawned(child), brood: Some(brood) })
    }

    /// One that `parent` has just forked. It starts nothing before the worker has answered its greeting.
    pub fn forked(parent: Arc<Parent>, pid: u32) -> Child {
        Child { pid, origin: Origin::Forked(parent, None), brood: Some(Brood::adopt(pid)) }
    }

    /// Does not reap it, so that its id still names its group.
    pub fn has_exited(&self) -> bool {
        if let Origin::Forked(parent, _) = &self.origin {
            return parent.has_exited(self.pid);
        }
        let flags = libc::WEXITED | libc::WNOHANG | libc::WNOWAIT;
        // SAFETY: siginfo_t is plain integers, and waitid writes only to this local.
        unsafe {
            let mut info: libc::siginfo_t = std::mem::zeroed();
            libc::waitid(libc::P_PID, self.pid, &mut info, flags) != 0 || info.si_pid() != 0
        }
    }

    /// Whether it, or the children that it has waited for, have had as much as `ulimit -t` allows. The kernel then
    /// sends SIGKILL. This can be asked until it is reaped.
    pub fn has_run_out_of_cpu_time(&self) -> bool {
        let look = || {
            let process = Process::new(self.pid as i32).ok()?;
            let LimitValue::Value(seconds) = process.limits().ok()?.max_cpu_time.hard_limit else {
                return None;
            };
            let stat = process.stat().ok()?;
            let ticks = (stat.utime + stat.stime).max((stat.cutime + stat.cstime) as u64);
            // The kernel enforces the limit by a coarser count than it shows.
            Some((ticks + ticks / 4) / procfs::ticks_per_second() >= seconds)
        };
        look().unwrap_or(false)
    }

    /// Whether it has a `ulimit -t`.
    pub fn has_cpu_limit(&self) -> bool {
        let limits = Process::new(self.pid as i32).and_then(|it| it.limits());
        limits.is_ok_and(|it| matches!(it.max_cpu_time.soft_limit, LimitValue::Value(_)))
    }

    /// Ends all that it has started, and says how the prover itself ended.
    pub fn kill(&mut self) -> io::Result<ExitStatus> {
        match &mut self.origin {
            Origin::Spawned(child) => {
                if let Some(brood) = self.brood.take() {
                    // SAFETY: killpg touches no memory. The prover is not reaped, so the id is still its own.
                    unsafe { libc::killpg(self.pid as i32, libc::SIGKILL) };
                    let _ = child.kill();
                    drop(brood);
                }
                child.wait()
            }
            Origin::Forked(parent, status) => {
                self.brood = None;
                Ok(*status.get_or_insert_with(|| parent.end(self.pid)))
            }
        }
    }
}
