//! Reaps orphans, if this is the first process of a container. Nothing else there would.

use std::sync::Once;
use std::thread;
use std::time::Duration;

use procfs::process::Process;
use rustix::process::{Pid, WaitId, WaitIdOptions, waitid};

/// How long whoever started a process has to collect it, before it is taken for an orphan.
const GRACE: Duration = Duration::from_millis(500);

/// Does so from now on, in the background.
pub fn reap_orphans() {
    static STARTED: Once = Once::new();
    if std::process::id() != 1 {
        return;
    }
    STARTED.call_once(|| {
        thread::spawn(|| {
            loop {
                let mut ended = children_of_the_first_thread();
                ended.retain(|&pid| wait(pid, WaitIdOptions::NOWAIT));
                thread::sleep(GRACE);
                ended.into_iter().for_each(|pid| _ = wait(pid, WaitIdOptions::empty()));
            }
        });
    });
}

/// Linux gives orphans to that thread. Tasks run on others, so their own children are never among these,
/// however late they ask how those have ended.
fn children_of_the_first_thread() -> Vec<Pid> {
    let children = Process::myself().and_then(|it| it.task_main_thread()?.children());
    children.into_iter().flatten().filter_map(|pid| Pid::from_raw(pid as i32)).collect()
}

/// Says whether that child has ended.
fn wait(pid: Pid, options: WaitIdOptions) -> bool {
    let options = options | WaitIdOptions::EXITED | WaitIdOptions::NOHANG;
    matches!(waitid(WaitId::Pid(pid), options), Ok(Some(_)))
}
