//! Tasks that take memory, the thread that watches them, and the kernel.

use allback_protocol::JobId;
use allback_protocol::size::Killed;
use allback_sched::memory::{Reading, Taker, Usage};

use super::thread::Burst;
use super::{Identity, State};
use crate::ms;

/// A task takes so many MiB at a time, and then waits until its worker has looked.
const PIECE_MIB: u32 = 8;

/// The memory of one thread's task.
#[derive(Default)]
pub(super) struct Heap {
    mib: u32,
    /// Whether the last piece has yet to be seen, or the thread is held for it.
    is_growing: bool,
}

impl Identity {
    /// Takes so many more MiB, unless the run is abandoned first.
    pub(super) async fn take(&self, slot: usize, job: JobId, mib: u32) -> Option<()> {
        for taken in (0..mib).step_by(PIECE_MIB as usize) {
            self.until(|state| {
                let heap = &mut state.bursts[slot].heap;
                *heap = Heap { mib: heap.mib + PIECE_MIB.min(mib - taken), is_growing: true };
                Some(())
            })
            .await;
            let may_go_on = self.until(|state| {
                self.shared.checker().busy_for(job, ms(1));
                let burst = &state.bursts[slot];
                let is_abandoned = state.worker.is_abandoned(burst.run());
                (is_abandoned || !burst.heap.is_growing).then_some(!is_abandoned)
            });
            may_go_on.await.then_some(())?;
        }
        Some(())
    }

    pub(super) async fn watch_memory(self, limit_mib: u32) {
        let used = |state: &State| {
            state.cached_mib + state.bursts.iter().map(|it| it.heap.mib).sum::<u32>()
        };
        let mut seen = 0;
        loop {
            let is_held = |state: &State| state.bursts.iter().any(|it| it.heap.is_growing);
            self.until(|state| (used(state) != seen || is_held(state)).then_some(())).await;
            self.sleep(ms(1)).await;
            let (state, now) = (&mut *self.state(), self.now());
            seen = used(state);
            if self.shared.kernel_memory.is_some_and(|mib| seen > mib) {
                return self.kill(state);
            }
            let is_within =
                self.shared.kernel_memory.is_some() || seen <= limit_mib + limit_mib / 8;
            let why = format_args!("memory: tasks have {seen} of {limit_mib} MiB");
            self.shared.checker().demand(is_within, why);

            let State { worker, bursts, wants_driver, is_stuck, .. } = state;
            bursts.iter_mut().for_each(|burst| _ = burst.harvest(worker, now));
            let usage = |Burst { run, heap: Heap { mib, is_growing }, .. }: &Burst| {
                let (run, bytes) =
                    (worker.run_memory().run_id(run.as_ref()?)?, u64::from(*mib) << 20);
                Some(Usage {
                    run,
                    bytes,
                    taken: bytes,
                    is_growing: *is_growing,
                    taker: Taker::Processes,
                })
            };
            let runs = bursts.iter().filter_map(usage).collect();
            let reading = Reading { used: u64::from(seen) << 20, runs, ..Reading::default() };
            let orders = worker.run_memory().handle_reading(&reading, &|_| "task".into(), now);
            self.shared.checker().report.memory_stops += u64::from(orders.stop.is_some());
            for Burst { run, heap, .. } in bursts {
                let run = run.as_ref().and_then(|run| worker.run_memory().run_id(run));
                heap.is_growing = run.is_some_and(|run| orders.hold.contains(&run));
            }
            if orders.restart {
                *is_stuck = true;
                worker.departure().leave();
            }
            *wants_driver = true;
        }
    }

    fn kill(&self, state: &mut State) {
        let words = state.worker.run_memory().last_words(&|_| "task".into());
        let will = words.map(|[outgrowth, _]| Box::new(Killed { nonce: self.nonce, outgrowth }));
        self.shared.wills.borrow_mut().extend(will.map(|will| (self.machine, will)));
        self.shared.checker().killed_for_memory(state.id);
        (state.is_killed, state.wants_driver) = (true, true);
    }
}
