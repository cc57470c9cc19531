//! The process calls that the standard library lacks.

use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::process::{Command, ExitStatus};
use std::time::Duration;

pub type Pid = u32;

pub fn signal(pid: Pid, signal: i32) {
    // SAFETY: kill touches no memory.
    unsafe { libc::kill(pid as i32, signal) };
}

/// Kills a process group, and waits for those of its processes that are our children.
pub fn kill_group(group: Pid) {
    // SAFETY: killpg touches no memory.
    unsafe { libc::killpg(group as i32, libc::SIGKILL) };
    while wait(group, 0).is_some() {}
}

/// Collects a child in `group` that has ended, with the CPU time that it used.
pub fn reap(group: Pid) -> Option<(Pid, ExitStatus, Duration)> {
    wait(group, libc::WNOHANG)
}

pub fn group_of(pid: Pid) -> Option<Pid> {
    // SAFETY: getpgid touches no memory.
    unsafe { libc::getpgid(pid as i32) }.try_into().ok()
}

/// The CPU time of a running process, over all of its threads.
pub fn cpu(pid: Pid) -> Option<Duration> {
    let (mut clock, mut time) = (0, libc::timespec { tv_sec: 0, tv_nsec: 0 });
    // SAFETY: each call writes only to the local that it is given.
    let known = unsafe {
        libc::clock_getcpuclockid(pid as i32, &mut clock) == 0
            && libc::clock_gettime(clock, &mut time) == 0
    };
    known.then(|| Duration::new(time.tv_sec as u64, time.tv_nsec as u32))
}

/// Has `command` run at a lower priority. Where that is refused, it runs all the same.
pub fn be_nicer(command: &mut Command, by: i32) {
    // SAFETY: nice makes only system calls, and touches no memory.
    unsafe {
        command.pre_exec(move || {
            libc::nice(by);
            Ok(())
        })
    };
}

/// Raises this process's limit on open files as far as it may go. Children inherit it.
pub fn allow_many_files() {
    let mut limit = libc::rlimit { rlim_cur: 0, rlim_max: 0 };
    // SAFETY: the calls only write and read the local that they are given.
    unsafe {
        if libc::getrlimit(libc::RLIMIT_NOFILE, &mut limit) == 0 {
            limit.rlim_cur = limit.rlim_max;
            libc::setrlimit(libc::RLIMIT_NOFILE, &limit);
        }
    }
}

fn wait(group: Pid, flags: i32) -> Option<(Pid, ExitStatus, Duration)> {
    let mut status = 0;
    // SAFETY: rusage is plain integers, and wait4 writes only to the two locals.
    let (pid, usage) = unsafe {
        let mut usage: libc::rusage = std::mem::zeroed();
        (libc::wait4(-(group as i32), &mut status, flags, &mut usage), usage)
    };
    let time = |t: libc::timeval| Duration::new(t.tv_sec as u64, 1000 * t.tv_usec as u32);
    let cpu = time(usage.ru_utime) + time(usage.ru_stime);
    (pid > 0).then(|| (pid as Pid, ExitStatus::from_raw(status), cpu))
}
