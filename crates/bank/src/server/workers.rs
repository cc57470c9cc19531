//! The leader's side of each worker: its lease, and what it has yet to be told.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use allback_protocol::limits::{MAX_COMMIT_BYTES, MAX_LISTED};
use allback_protocol::link::{LinkId, Time};
use allback_protocol::message::{FromBank, ToBank};
use allback_protocol::pace::Pace;
use allback_protocol::tables::{Copies, ToCatalog};
use allback_protocol::task::Label;
use allback_protocol::{AccountId, JobId, WorkerId};
use allback_sched::tuning::DELIVERY_BURST;

use super::ServerState;
use super::attendance::Workers;
use super::attendance::{ABSENCE, WorkerLink};
use super::briefings::Briefed;
use super::leader::Leader;
use super::news::Follower;
use super::paces::Paces;
use crate::bank::vetting::read_commit;
use crate::command::Command;

/// Once those fenced in one tick held this many tasks, the others wait for the next tick. Taking a
/// whole rack's tasks back at once would stall the bank.
const RECLAIMED_PER_TICK: u32 = 32_000;
/// A worker without a link may be among those whom this replica keeps waiting. Or it is dead, so a crowd that
/// never ends adds only this much to its lease.
const LONGEST_EXCUSE: Duration = Duration::from_secs(10);

impl Leader {
    pub fn connect_worker(
        &mut self,
        state: &mut ServerState,
        worker: WorkerId,
        link: LinkId,
        receipts: u64,
        deliveries: u64,
    ) {
        let identity = &state.bank.identities.live[&worker];
        let follows = identity.profile.inbox.is_none() && !identity.profile.is_client();
        let mut line = WorkerLink {
            link,
            proposed: 0,
            receipts,
            deliveries,
            unread_bytes: 0,
            pace: Pace::default(),
            watcher: Default::default(),
            briefed: Briefed::begin(&state.bank, &mut state.links, link, worker),
            windows: Default::default(),
            barred: Vec::new(),
            keeping: Default::default(),
            prompts: 0,
            follower: follows.then(Follower::default),
            stuck: 0,
            revoked: None,
            guides: None,
        };
        let held = identity.tasks.accounts_among(state.bank.cancelled.accounts());
        line.watcher.tell(&mut state.links, link, held);
        let attendance = self.workers.entry(worker).or_default();
        attendance.silent_for = Duration::ZERO;
        if let Some(old) = attendance.line.replace(line) {
            state.links.close(old.link);
        }
    }

    pub fn renew_lease(&mut self, worker: WorkerId) {
        if let Some(attendance) = self.workers.get_mut(&worker) {
            attendance.silent_for = Duration::ZERO;
        }
    }

    pub fn handle_worker(
        &mut self,
        state: &mut ServerState,
        worker: WorkerId,
        link: LinkId,
        message: ToBank,
        now: Time,
    ) {
        let (Some(attendance), Some(identity)) =
            (self.workers.get_mut(&worker), state.bank.identities.live.get(&worker))
        else {
            return;
        };
        let Some(line) = attendance.line.as_mut().filter(|line| line.link == link) else { return };
        attendance.silent_for = Duration::ZERO;
        match message {
            ToBank::Ping => {}
            ToBank::Starved => state.links.note_starved(link, now),
            // It calls again, and sends the same commit.
            ToBank::Commit { commit, .. }
                if !state.links.role(link).is_trusted()
                    && !self.proposals.has_room_for_untrusted(commit) =>
            {
                state.links.close(link)
            }
            ToBank::Commit { commit, .. } if commit.len() > MAX_COMMIT_BYTES => {
                self.proposals.push(&Command::Oversized { worker, bytes: commit.len() });
            }
            ToBank::Commit { seq, commit } => {
                if seq == identity.commits + 1 && seq > line.proposed {
                    line.proposed = seq;
                    let role = state.links.role(link);
                    let breach = (!role.is_trusted()).then(|| read_commit(role, commit).err());
                    self.proposals.push(&match breach.flatten() {
                        Some(breach) => Command::Refuse { worker, reason: breach.to_string() },
                        None => Command::Commit { worker, role, seq, commit },
                    });
                }
            }
            ToBank::Read(bytes) => {
                line.unread_bytes = line.unread_bytes.saturating_sub(bytes as usize);
                line.send_deliveries(&mut state.links, worker, identity, &state.bank);
            }
            ToBank::Follow(versions) => line.follower = Some(Follower::new(versions)),
            ToBank::Watch(accounts) if accounts.len() <= MAX_LISTED => {
                line.briefed.tell(&state.bank, (&mut state.links, link), accounts.clone());
                line.watcher.watch(accounts);
                let cancelled =
                    line.watcher.watched(|it| self.cancellations.covers(&state.bank, it));
                line.watcher.tell(&mut state.links, link, cancelled);
            }
            ToBank::Report(report) => {
                self.reports.add(worker, &identity.profile.host, report, state.bank.position, now)
            }
            ToBank::Deal(to, message) => super::deals::pass_on(self, state, to, message, now),
            ToBank::Kept(report) => self.reserves.handle_report(&mut line.keeping, report),
            ToBank::Noticed => attendance.has_notice = true,
            ToBank::Stuck(runs) => line.stuck = runs,
            ToBank::Usage(usage) => attendance.usage = usage,
            // A client holds a table that is not saved yet only if it is that table's putter.
            ToBank::ForCatalog {
                message:
                    ToCatalog::Place { table, .. }
                    | ToCatalog::Saved(Copies { table, .. })
                    | ToCatalog::SavedEarlier(Copies { table, .. }, _),
                ..
            } if !state.links.role(link).is_trusted() && !identity.handles.contains_key(&table) => {
            }
            ToBank::ForCatalog { home, message } => {
                self.pass_to_catalog(state, worker, home, message, now)
            }
            _ => state.links.refuse(link, "a message that is not a worker's"),
        }
    }

    /// Fences those whose lease has run out. Only the log entry does it; this merely proposes.
    pub fn count_leases(&mut self, state: &ServerState, listened: Duration, now: Time) {
        let mut reclaimed = 0;
        for (&worker, identity) in &state.bank.identities.live {
            let attendance = self.workers.entry(worker).or_default();
            if attendance.silent_for.is_zero() {
                attendance.excused_for = Duration::ZERO;
            }
            attendance.silent_for += listened;
            if state.is_crowded && !attendance.link().is_some_and(|link| state.links.is_open(link))
            {
                attendance.excused_for = LONGEST_EXCUSE.min(attendance.excused_for + listened);
            }
            let has_hung_up = attendance.link().is_some_and(|link| !state.links.is_open(link));
            let is_absent = has_hung_up || attendance.silent_for > ABSENCE;
            if is_absent != identity.absence.is_some() {
                self.proposals.push(&Command::Attend { worker, is_absent });
            }
            let grace = attendance.link().map_or(Duration::ZERO, |it| state.links.grace(it, now));
            let lease = state.config.settings.lease + attendance.excused_for + grace;
            if attendance.silent_for > lease && reclaimed < RECLAIMED_PER_TICK {
                reclaimed += identity.held();
                attendance.silent_for = Duration::ZERO;
                match identity.profile.is_client() {
                    true => tracing::info!(%worker, "fencing a client whose lease ran out"),
                    false => tracing::warn!(%worker, "fencing a worker whose lease ran out"),
                }
                self.proposals.push(&Command::Fence(worker));
            }
        }
    }

    /// Tells those who have tasks of them that these jobs and scopes were just cancelled.
    pub fn tell_cancelled(
        &mut self,
        state: &mut ServerState,
        accounts: &BTreeSet<AccountId>,
        now: Time,
    ) {
        self.cancellations.add(accounts, now);
        for (worker, identity) in &state.bank.identities.live {
            let Some(line) = self.workers.get_mut(worker).and_then(|it| it.line.as_mut()) else {
                continue;
            };
            let mut cancelled = identity.tasks.accounts_among(accounts);
            cancelled.extend(line.watcher.watched(|account| accounts.contains(account)));
            line.watcher.tell(&mut state.links, line.link, cancelled);
        }
    }

    /// Once a tick: lets workers forget the cancelled jobs and scopes that have ended.
    pub fn tell_ended(&mut self, state: &mut ServerState, now: Time) {
        self.cancellations.expire(now);
        for line in self.workers.values_mut().filter_map(|attendance| attendance.line.as_mut()) {
            let has_ended = |account: &_| !self.cancellations.covers(&state.bank, account);
            line.watcher.tell_ended(&mut state.links, line.link, has_ended);
        }
    }

    /// Sends each worker whatever the state holds for it that it has not been sent.
    pub fn update_workers(&mut self, state: &mut ServerState, now: Time) {
        let ServerState { bank, links, .. } = state;
        let paces = Paces::of(&self.workers, bank, now);
        self.deliveries_due = Time::MAX;
        self.workers.retain(|&worker, attendance| {
            let identity = bank.identities.live.get(&worker);
            match (identity, &mut attendance.line) {
                (Some(identity), Some(line)) => {
                    // Deliveries that no receipt carries are paced too, since each costs a packet and wakes a worker.
                    let pace = paces.for_one(identity, &line.keeping);
                    let (pace_us, interval) = (pace.as_micros() as u32, pace / 2);
                    // This comes before any order to move, for which it needs them.
                    if let Some(cluster) = bank.cluster
                        && line.guides.replace(bank.directory.version)
                            != Some(bank.directory.version)
                    {
                        links.send(line.link, &FromBank::Guides(cluster, bank.directory.guides()));
                    }
                    let revoked = bank.revoked();
                    if line.revoked.replace(revoked.len()) != Some(revoked.len()) {
                        links.send_revoked(line.link, revoked);
                        let has_secret = identity.profile.inbox.is_some();
                        if has_secret && identity.revoked_before < bank.directory.revoked_nodes() {
                            links.send(line.link, &FromBank::Rejoin);
                        }
                    }
                    // This comes before the deliveries of a trial, which the worker would hand back otherwise.
                    if !identity.standing.barred().eq(line.barred.iter().copied()) {
                        line.barred = identity.standing.barred().collect();
                        links.send(line.link, &FromBank::Barred(line.barred.clone()));
                    }
                    let has_receipt = line.receipts < identity.commits;
                    if line.deliveries < identity.sendable() {
                        if has_receipt {
                            line.send_deliveries(links, worker, identity, bank);
                        } else if line.pace.ready_at() <= now {
                            line.send_deliveries(links, worker, identity, bank);
                            line.pace.spend(interval, interval * DELIVERY_BURST, now);
                        } else {
                            self.deliveries_due = self.deliveries_due.min(line.pace.ready_at());
                        }
                    }
                    // This comes before the receipt, which would return the bytes of a window that is now shut.
                    if line.windows != *bank.windows.news() {
                        line.windows = bank.windows.news().clone();
                        links.send(line.link, &FromBank::Windows(line.windows.clone()));
                    }
                    if has_receipt {
                        line.send_receipt(links, bank, pace_us, self.balance.idle, identity);
                        (attendance.shedding.0, attendance.committed_at) = (0, Some(now));
                    }
                    // After the receipt, which may be the one that puts the request off.
                    let prompts = identity.remote_calls.prompts();
                    if std::mem::replace(&mut line.prompts, prompts) != prompts {
                        links.send(line.link, &FromBank::AskAgain);
                    }
                }
                (None, Some(line)) => links.dismiss(line.link, &FromBank::Fenced),
                (_, None) => {}
            }
            identity.is_some()
        });
    }
}

impl Workers {
    /// Tells those whom it concerns that the settings of these jobs have changed.
    pub fn brief(&mut self, ServerState { bank, links, .. }: &mut ServerState, jobs: &[JobId]) {
        for (&worker, identity) in bank.identities.live.iter().take_while(|_| !jobs.is_empty()) {
            let Some(line) = self.0.get_mut(&worker).and_then(|it| it.line.as_mut()) else {
                continue;
            };
            let mut concerned = line.watcher.watched(|it| jobs.contains(it));
            concerned.extend(
                jobs.iter().filter(|&&job| {
                    line.briefed.contains(job) || identity.tasks.sizes().of(job) > 0
                }),
            );
            line.briefed.tell(bank, (links, line.link), concerned);
        }
    }

    /// Has large tasks go where they can start at once.
    pub fn move_large_tasks(&self, state: &mut ServerState) {
        for worker in state.bank.crowded() {
            if let Some(link) = self.0.get(&worker).and_then(|attendance| attendance.link()) {
                state.links.send(link, &FromBank::ShedLarge);
            }
        }
    }

    /// Asks those who hold these shared goals to give them back.
    pub fn recall(&mut self, state: &mut ServerState, labels: &[Label]) {
        let ServerState { bank, links, .. } = state;
        let by_part = BTreeMap::from_iter(labels.iter().filter_map(|it| Some((it.scope?, *it))));
        let parts = by_part.keys().copied().collect();
        for (&worker, identity) in &bank.identities.live {
            let line = self.0.get_mut(&worker).and_then(|it| it.line.as_mut());
            let Some(line) = line else { continue };
            let mut held = identity.tasks.accounts_among(&parts);
            held.sort_unstable();
            for held in held.chunks(MAX_LISTED) {
                // Their deliveries may be waiting for the pace, and must come first.
                line.send_deliveries(links, worker, identity, bank);
                let labels = held.iter().map(|part| by_part[part]).collect();
                links.send(line.link, &FromBank::Recall(labels));
            }
        }
    }
}
