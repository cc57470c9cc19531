//! The server's thread.

use std::time::{Duration, Instant, SystemTime};

use allback_bank::{Server, ServerConfig, Settings};
use allback_consensus::Output;
use allback_net::{Hub, Security, Service};
use allback_protocol::BankId;
use allback_protocol::credential::Role;
use allback_protocol::membership::Removal;
use tokio::signal::unix::{SignalKind, signal};

use crate::finder::Finder;
use crate::folder::{MAX_NEW_BLOB_BYTES, free_memory};
use crate::notice::Notice;
use crate::room::Room;
use crate::stop::{Order, Report, Stage, at_barrier};
use crate::stragglers::Straggler;
use crate::surveys::Surveys;
use crate::turns::{self, Alarm, PageFaults, Stopwatch, Uptime};
use crate::{Bridge, Ending, Error, Options, Replication, Request, random, revocations};

/// How long the server may apply entries before it turns to its links again.
const MAX_APPLY_TIME: Duration = Duration::from_millis(5);
/// A leader that is gathering commits lets frames gather for this long. Questions about tables wait too.
const LEADERS_NAP: Duration = Duration::from_millis(2);
/// Waiting tasks go to disk beyond this, whatever memory there is: a start must read those that do not.
const MAX_WAITING_BYTES: usize = 64 << 20;
/// A replica that has halted tells its callers why for this long. The other banks may be between two dials, and
/// only they can tell an operator once it has exited.
const LAST_WORDS: Duration = Duration::from_secs(1);
/// A dial that keeps being turned away must not fill the log.
const WARN_EVERY: Duration = Duration::from_secs(10);

/// Runs a replica until it is told to stop, or must.
pub(crate) async fn serve(options: Options) -> Result<Ending, Error> {
    let mut notice = Notice::listen(&options)?;
    let mut interrupt = signal(SignalKind::interrupt()).map_err(Error::System)?;
    let outcome = loop {
        tokio::select! {
            ending = serve_one_log(&options, &mut notice) => if let Some(outcome) = ending.transpose() {
                break outcome;
            },
            _ = interrupt.recv() => break notice.end("it is interrupted"),
        }
    };
    if options.stay_stopped
        && matches!(outcome, Ok(Ending::Stopped | Ending::Drained) | Err(Error::Removed(_)))
    {
        tracing::info!("this replica has ended, and exits at the next signal");
        tokio::select! {
            () = notice.signalled() => {}
            _ = interrupt.recv() => {}
        }
    }
    outcome
}

/// Gives nothing if the log has ended at a barrier, and the replica is to go on from there.
async fn serve_one_log(options: &Options, notice: &mut Notice) -> Result<Option<Ending>, Error> {
    let security = Security::load(options.credentials.as_deref(), &[Role::Replica])?;
    security.revoke(revocations::recall(&options.dir));
    // In this order a delay makes time stamps late. An early one could put a verdict before its last task.
    let (started, began, mut server) = (Uptime::start(), Instant::now(), new_server(options)?);
    let mut replication = Replication::start(options, security.clone()).await?;
    tracing::info!(bank = options.bank, address = options.listen, "a replica listens");
    let mut hub = Hub::new(Service::Bank, security.clone());
    let (mut bridge, mut alarm, mut warn_at) = (Bridge::default(), Alarm::new(began), began);
    let (mut surveys, mut faults) = (Surveys::default(), PageFaults::default());
    let mut room = Room::watch(options.dir.clone())?;
    let mut straggler = Straggler::new(options, security.clone());
    let mut finder = Finder::start(options, security.clone());
    if notice.is_given() {
        replication.request(Request::Notice);
    }
    let (mut revoked, mut halted_at) = (0, None);
    // A barrier that is only replayed, from a stop that was given up long ago, must hold nothing up.
    let mut held_until = began;
    loop {
        let mut next_output = None;
        tokio::select! {
            output = replication.outputs.next() => next_output = Some(output),
            event = hub.next() => server.handle_link_of(hub.role(&event), event, started.elapsed()),
            Some(connection) = replication.callers.recv() => hub.adopt(connection),
            Some(survey) = surveys.next() => {
                surveys.finish(survey, &mut server).into_iter().for_each(|it| replication.request(it));
            }
            () = alarm.by(started, server.poll_timeout()) => {}
            Some(hints) = finder.next() => {
                replication.request(Request::Hints(hints));
                server.handle_first_bank(finder.join.clone());
            }
            ending = notice.next() => match ending? {
                Some(ending) => return Ok(Some(ending)),
                None => replication.request(Request::Notice),
            },
            Some(call) = replication.calls.recv() => {
                let (order, leads, space) = (call.order, bridge.leads(), room.for_stop(&server));
                call.answer(&report(options, &server, &finder, Stage::Running { leads, space })).await;
                if !matches!(order, Order::Guide | Order::Leave) {
                    held_until = Instant::now() + at_barrier::HOLD;
                }
                match order {
                    Order::Report | Order::Guide => {}
                    Order::Exit => return Ok(Some(Ending::Stopped)),
                    Order::Save | Order::ExitIfSaved => {
                        bridge.propose_barrier().into_iter().for_each(|it| replication.request(it));
                    }
                    Order::Leave => {
                        notice.handle_order();
                        replication.request(Request::Notice);
                    }
                }
            }
        }
        let (turn, stopwatch) = (Instant::now(), Stopwatch::start());
        // In this order a delay makes deadlines late, and never early.
        let unix_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        server.handle_wall_clock(unix_time, started.elapsed());
        while turn.elapsed() < MAX_APPLY_TIME || next_output.is_some() {
            let output = next_output.take().or_else(|| replication.outputs.try_next());
            let Some(output) = output else { break };
            match &output {
                Ok(Output::Seats(seats)) => finder.handle_seats(seats),
                Ok(Output::Leaving(leaving)) => notice.handle_progress(*leaving),
                _ => {}
            }
            let answer = match output? {
                Output::Snapshot(ticket) => surveys.snapshot(&server, ticket),
                output => bridge.tell(&mut server, output, started.elapsed())?,
            };
            // A replica that catches up gets to that snapshot only after all the entries that it has,
            // and a few kilobytes of those can make gigabytes of blobs.
            if matches!(answer, Some(Request::HastenSnapshot))
                && !bridge.leads()
                && let Err(error) = free_memory(&options.dir, &server.blobs(), MAX_NEW_BLOB_BYTES)
            {
                tracing::warn!("cannot move tasks or keys out of memory: {error}");
            }
            if let Some(answer) = answer {
                replication.request(answer);
            }
        }
        if std::mem::replace(&mut revoked, server.bank().revoked().len()) != revoked {
            revocations::learn(&options.dir, &security, server.bank().revoked());
        }
        if let Some(barrier) = bridge.take_barrier() {
            std::iter::from_fn(|| bridge.poll_link(&mut server))
                .for_each(|command| hub.execute(command));
            let (dir, report) =
                (options.dir.clone(), report(options, &server, &finder, Stage::Saving));
            // No seat changes hands behind a barrier, so a signal has nothing to wait for.
            return tokio::select! {
                ending = at_barrier::wait(server, barrier, dir, report, held_until, &mut replication) => ending,
                () = notice.signalled() => notice.end("its bank is being stopped").map(Some),
            };
        }
        // Frames come before timeouts: what has arrived may be what a timeout was waiting for.
        let now = started.elapsed();
        while let Some(event) = hub.try_next() {
            server.handle_link_of(hub.role(&event), event, now);
        }
        if now >= server.poll_timeout() {
            server.handle_crowd(replication.crowd.is_large());
            server.handle_timeout(now);
        }
        // An entry is stamped with this time, and some of its commits may have come since `now`.
        while let Some(proposal) = bridge.poll(&mut server, started.elapsed()) {
            replication.request(proposal);
        }
        while let Some(command) = bridge.poll_link(&mut server) {
            hub.execute(command);
        }
        room.poll(&server, now).into_iter().for_each(|news| replication.request(news));
        surveys.prepare(&server, now);
        surveys.explain(&mut server);
        if turn >= warn_at
            && let Some(refusal) = hub.take_refusal()
        {
            warn_at = turn + WARN_EVERY;
            tracing::error!("{refusal}");
        }
        if let Some(halt) = server.halted() {
            if server.bank().removal(BankId(options.bank)).is_some_and(Removal::is_out) {
                // The frames that say so should leave before the process ends.
                tokio::time::sleep(Duration::from_millis(200)).await;
                return Err(Error::Removed(halt.clone()));
            } else if now >= *halted_at.get_or_insert(now) + LAST_WORDS {
                return Err(halt.clone().into());
            }
        }
        if let Some(halt) = straggler.poll(&server, &finder.join, now) {
            return Err(Error::Removed(halt));
        }
        server.handle_stall(stopwatch.stop(), now);
        let took = turn.elapsed();
        server.handle_reading(took, took > MAX_APPLY_TIME && faults.have_risen());
        turns::end(turn).await;
        let lingers_until = server.lingers_until().unwrap_or(now);
        let quiet_until = lingers_until.min(server.poll_timeout()).min(now + LEADERS_NAP);
        if let Some(time) = quiet_until.checked_sub(started.elapsed())
            && replication.outputs.is_empty()
        {
            turns::nap(time).await;
        }
    }
}

fn report(options: &Options, server: &Server, finder: &Finder, stage: Stage) -> Report {
    let (bank, address) = (BankId(options.bank), options.address().clone());
    let (directory, seats) = (server.directory(), finder.seats.clone());
    Report { cluster: server.cluster(), bank, address, directory, seats, stage }
}

fn new_server(options: &Options) -> Result<Server, Error> {
    let bank = BankId(options.bank);
    if options.bank != 0 && options.join.is_empty() {
        return Err(Error::NeedsJoin(bank));
    }
    let settings = Settings {
        lease: Duration::from_millis(options.lease_ms),
        copies: options.copies.into(),
        spreads_names: !options.one_home,
        frontier_mb: options.frontier_mb,
        frontier_disk_mb: options.frontier_disk_mb,
        // The rest is for what cannot go to disk, and for what arrives faster than it can.
        spill_above: (options.frontier_disk_mb > 0)
            .then_some(MAX_WAITING_BYTES.min((options.frontier_mb as usize) << 18)),
        unix_time_at_start: SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default(),
        ..Settings::default()
    };
    Ok(Server::new(ServerConfig {
        bank,
        first_bank: options.join.clone(),
        seed: random(),
        settings,
    }))
}
