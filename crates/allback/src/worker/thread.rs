//! One thread that runs tasks.

use std::sync::Arc;
use std::time::{Duration, Instant};

use allback_protocol::task::Label;

use super::burst::{BurstLock, End, Input};
use super::pause::Then;
use super::threads::Threads;
use super::{Context, handlers};
use crate::node::Identity;

/// A task that was stopped through no fault of its own waits this long before it is handed back.
const BACKOFF: Duration = Duration::from_millis(100);

/// What a thread is to do next.
enum Work {
    Start(Input),
    Resume(Label, Then),
}

pub(super) fn work(identity: Arc<Identity>, threads: Arc<Threads>, burst: Arc<BurstLock>) {
    let mut cx = Context::new(identity.clone(), threads.clone(), burst.clone());
    let (mut end, mut took, mut payload) = (None, Duration::ZERO, Vec::new());
    loop {
        let work = identity.with(|state, now| {
            let worker = &mut state.worker;
            match end.take() {
                Some(end) => {
                    let pause = burst.lock().report(end, &mut cx, took, worker, now);
                    pause
                        .into_iter()
                        .for_each(|(paused, pause)| threads.pause(&identity, paused, pause));
                }
                None => threads.arrive(),
            }
            let (run, work) = if let Some((paused, then)) = threads.resume(identity.instant(now)) {
                worker.step_back(now);
                took = paused.took;
                paused.effects.into_iter().for_each(|effects| cx.effects = *effects);
                (paused.run, Work::Resume(paused.label, then))
            } else if let Some(run) = worker.start(now) {
                took = Duration::ZERO;
                let input = Input::new(worker.call(&run), std::mem::take(&mut payload));
                (run, Work::Start(input))
            } else {
                threads.lie_down();
                return None;
            };
            let mut burst = burst.lock();
            (burst.run, burst.is_allowed) = (Some(run), worker.allows_burst());
            Some(work)
        });
        let Some(work) = work else { if threads.sleep() { continue } else { return } };
        let began = Instant::now();
        end = Some(match work {
            Work::Start(mut input) => {
                let end = run_burst(&mut input, &mut cx, &threads, &burst);
                payload = input.payload;
                end
            }
            Work::Resume(label, then) => {
                cx.begin(label);
                conclude(handlers::run_rest(then, &mut cx), &mut cx)
            }
        });
        took += began.elapsed();
    }
}

fn run_burst(input: &mut Input, cx: &mut Context, threads: &Threads, burst: &BurstLock) -> End {
    loop {
        cx.begin(input.label);
        let result = threads.handlers.run(input.label.kind, &input.payload, &mut input.tables, cx);
        if !input.tables.is_empty() {
            input.tables.clear();
        }
        if result.is_err() || cx.pause.is_some() {
            return conclude(result, cx);
        }
        cx.effects.count_task(input.label.depth);
        if !burst.lock().advance(&mut cx.effects, input) {
            return End::Finished;
        }
    }
}

/// What it means that the user's code returned.
fn conclude(result: Result<(), String>, cx: &mut Context) -> End {
    match (result, cx.pause.take()) {
        (Ok(()), None) => {
            cx.effects.count_task(cx.depth());
            End::Finished
        }
        (Ok(()), Some(pause)) => End::Paused(pause),
        (Err(error), _) if cx.was_hindered => {
            tracing::info!("{error}; it will run again");
            std::thread::sleep(BACKOFF);
            End::Hindered
        }
        (Err(error), _) => End::Erred(error),
    }
}
