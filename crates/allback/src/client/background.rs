//! A client's calls block, so its links need a thread of their own.

use std::thread;

use tokio::runtime;
use tokio::sync::oneshot;

/// The thread that keeps a client's links alive, whatever its own threads are doing.
pub(super) struct Background {
    pub runtime: runtime::Handle,
    _stop: oneshot::Sender<()>,
}

impl Background {
    pub fn start() -> std::io::Result<Background> {
        let runtime = runtime::Builder::new_current_thread().enable_all().build()?;
        let (handle, (_stop, stopped)) = (runtime.handle().clone(), oneshot::channel());
        thread::Builder::new()
            .name("client".into())
            .spawn(move || _ = runtime.block_on(stopped))?;
        Ok(Background { runtime: handle, _stop })
    }

    /// Like [`Background::run`], but on the calling thread, which saves a hand-over each way.
    pub fn wait<T>(&self, work: impl Future<Output = T>) -> T {
        let _timers = self.runtime.enter();
        crate::blocking::wait(work)
    }

    pub fn run<T: Send + 'static>(&self, work: impl Future<Output = T> + Send + 'static) -> T {
        let result = crate::blocking::wait(self.runtime.spawn(work));
        result.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
    }
}
