//! What the bank says, and what falls due. Whoever owns the link and the clock calls this.

use std::time::Duration;

use allback_protocol::link::{LinkCommand, LinkEvent, Time};
use allback_protocol::message::{FromBank, ToBank};
use allback_protocol::tables::FromCatalog;

use super::{Event, Stage, Worker, reserve};

/// How often to look whether the last handle to a kept table has gone.
const SWEEP: Duration = Duration::from_millis(100);

impl Worker {
    /// Takes what happened on a link.
    pub fn handle_link(&mut self, event: &LinkEvent, now: Time) {
        let message = self.session.handle_link(event, now);
        if !self.session.has_leader() {
            self.fleet.close_routes();
        }
        match message.filter(|_| self.lifecycle.stage() != Stage::Ended) {
            Some(FromBank::Welcome { cluster, position, worker: Some(worker) }) => {
                self.cancellations = Default::default();
                self.is_cluster_stopped = false;
                self.tasks.windows.handle_news(Default::default());
                self.waits.set_lacks_news(true);
                self.tasks.reporting().set_barred(Vec::new());
                self.watch.handle_new_link(now);
                self.tasks.keeper.handle_new_link();
                if self.session.handle_welcome(cluster, position, worker, now) {
                    self.events.push_back(Event::Joined(cluster, worker));
                    self.tasks.starting().shuffle_turns(worker.serial);
                    self.tasks.tables.unsaved_tables.me = Some((worker, self.session.disk()));
                    if self.timing.slots() > 0 {
                        self.puts().order_reserved_ids(worker.bank, now);
                    }
                }
                if self.session.has_inbox() {
                    self.fleet.close_routes();
                    self.session.send(&ToBank::Follow(self.fleet.versions()), now);
                }
            }
            Some(FromBank::Deliveries { first, tasks }) if self.session.expects(first) => {
                if let LinkEvent::Frame(_, frame) = event {
                    self.session.handle_read(frame.len(), now);
                }
                self.bank_link().handle_deliveries(tasks, now);
            }
            Some(FromBank::Receipt { seq, position, pace_us, idle, room, replies }) => {
                let is_awaited = self.session.handle_receipt(seq, position);
                self.waits.set_lacks_news(false);
                if is_awaited {
                    let interval = Duration::from_micros(pace_us.into());
                    self.bank_stats.record_receipt(interval, now);
                    self.bank_stats.record_idle(idle);
                    self.tasks.windows.handle_receipt(room);
                    self.bank_link().handle_replies(replies);
                }
            }
            Some(FromBank::News(news)) => {
                self.bounds.handle_news(&news);
                if self.session.has_inbox() {
                    self.borrower.handle_epoch(news.epoch);
                    self.tasks.renewer().set_epoch(self.borrower.epoch().unwrap_or_default());
                    let (newest, open) = (self.fleet.newest(), self.fleet.open_banks());
                    self.fleet.handle_news(news);
                    self.puts().review_allowance();
                    if self.fleet.newest() > newest || self.fleet.open_banks() > open {
                        self.tasks.shedding().shed_sticky();
                    }
                }
            }
            Some(FromBank::Shed { keep, idle }) => {
                self.bank_stats.record_idle(idle);
                self.committer().handle_shed(keep, now);
            }
            Some(FromBank::ShedLarge) if !self.can_start_large(now) => {
                self.tasks.shedding().shed_large()
            }
            Some(FromBank::Keep(order)) => self.tasks.starting().keep(order),
            Some(FromBank::Cancelled(accounts)) => self.bank_link().handle_cancelled(accounts),
            Some(FromBank::Ended(accounts)) => self.cancellations.forget(&accounts),
            Some(FromBank::Windows(news)) => {
                if news.rewinds != self.tasks.windows.news().rewinds {
                    self.tasks.tables.doubt_all();
                }
                self.tasks.windows.handle_news(news);
                self.tasks.shedding().shed_shut();
            }
            Some(FromBank::Briefings { jobs, is_whole }) => {
                self.tasks.starting().brief(jobs, is_whole)
            }
            Some(FromBank::Barred(sorts)) => self.tasks.reporting().set_barred(sorts),
            Some(FromBank::GiveUpLate { late, runs })
                if self.lifecycle.stage() < Stage::Leaving =>
            {
                self.tasks.reporting().give_up_late(late, runs as usize, now);
                self.loans().settle_loans(now);
            }
            Some(FromBank::Pass(pass)) => {
                self.tasks.shedding().pass(pass);
                self.summary_at = now;
            }
            Some(FromBank::Fill(opening)) => super::backlog::fill(self, opening, now),
            Some(FromBank::Recall(labels)) => {
                labels.iter().for_each(|it| self.tasks.shedding().recall(it))
            }
            Some(FromBank::Deal(message)) => self.readers().handle_deal(message, true, now),
            Some(FromBank::AskAgain) => self.requests.ask_again(),
            Some(FromBank::Catalog(message)) => {
                if let FromCatalog::Answer(table, answer) = &message {
                    self.stubs().handle_answer(*table, answer);
                }
                self.departure().note_releases(&message, now);
                self.events.push_back(Event::Catalog(message));
            }
            Some(FromBank::TurnedAway(reason)) => self.events.push_back(Event::TurnedAway(reason)),
            Some(FromBank::Revoked(credentials)) => {
                self.events.push_back(Event::Revoked(credentials));
            }
            Some(FromBank::Guides(_, banks)) => self.events.push_back(Event::Guides(banks)),
            Some(FromBank::Move) => self.lifecycle.move_out(Stage::Draining),
            Some(FromBank::Stopped) => self.is_cluster_stopped = true,
            Some(FromBank::Notice) => {
                self.session.send(&ToBank::Noticed, now);
                self.events.push_back(Event::Notice);
            }
            Some(FromBank::Rejoin) => self.lifecycle.dismiss(),
            Some(FromBank::MoveTo(bank)) => self.lifecycle.relocate(bank, now),
            Some(FromBank::Fenced) => {
                self.lifecycle.advance(Stage::Ended);
                self.events.push_back(Event::Fenced);
            }
            _ => {}
        }
        self.events.extend(self.waits.resume_senders(&self.tasks));
    }

    /// Does what has fallen due, a commit above all. It is cheap to call early.
    pub fn handle_timeout(&mut self, now: Time) {
        self.session.handle_timeout(now);
        self.timing.handle_timeout(self.tasks.running(), self.on_threads(), now);
        if now >= self.sweep_at {
            self.puts().sweep_tables(now);
            self.sweep_at = now + SWEEP;
        }
        self.time_limits().enforce_limits(now);
        self.tasks.starting().tend_room(|at| !self.waits.is_out(at), now);
        self.tasks.windows.handle_timeout(now);
        self.events.extend(self.waits.resume_senders(&self.tasks));
        let me = self.session.id().filter(|_| self.lifecycle.is_working());
        self.backoff.end_rests(&mut self.tasks, me, now);
        self.lifecycle.handle_timeout(now);
        if self.lifecycle.is_draining() {
            self.tasks.shedding().shed_all(|table| self.spread.successor(table));
            self.tasks.shedding().shed_large();
        }
        reserve::handle_timeout(self, now);
        self.loans().tend_loans(now);
        if let Some(accounts) = self.watch.poll(self.tasks.speculations().labels(), now) {
            self.session.send(&ToBank::Watch(accounts), now);
        }
        self.puts().tend_tables(now);
        if self.lifecycle.is_about_to_leave() {
            let is_saving = self.early_puts().keep_draining(now)
                || self.tasks.tables.unsaved_tables.has_promises(now);
            let has_orphans = self.awaits_orphans && self.tasks.has_orphans();
            // With notice it stays for its disk anyway, which must be open to its runs.
            let is_hurried = self.lifecycle.is_hurried() && self.hand_over.is_none();
            if (self.tasks.is_drained() || is_hurried) && !is_saving && !has_orphans {
                self.departure().end_drain();
            }
        }
        self.departure().tend_hand_over(now);
        if self.commit_at() <= now {
            self.committer().commit(now);
        }
    }

    /// When [`Worker::handle_timeout`] should next be called. What runs do can bring this forward.
    pub fn poll_timeout(&self) -> Time {
        let stall_at = self.has_brisk_thread().then(|| self.timing.stall_at());
        let sweep_at =
            (self.needs_sweeps() || self.lifecycle.is_about_to_leave()).then_some(self.sweep_at);
        let has_news = self.tasks.tables.unsaved_tables.has_save_steps() || !self.events.is_empty();
        let tables_at = if has_news { Time::ZERO } else { self.tasks.holds().poll_timeout() };
        let first = self.session.poll_timeout().min(self.tasks.stopwatch.poll_timeout());
        let first = first.min(self.backoff.poll_timeout());
        let first = first.min(reserve::poll_timeout(self));
        let first = first.min(self.slots.poll_timeout()).min(self.tasks.room().poll_timeout());
        let first = self.hand_over.iter().map(|it| it.poll_timeout()).fold(first, Time::min);
        let others = [tables_at, self.commit_at(), self.loans_due_at(), self.watch.poll_timeout()];
        others.into_iter().chain(stall_at).chain(sweep_at).fold(first, Time::min)
    }

    /// What to ask of the network.
    pub fn poll_link(&mut self) -> Option<LinkCommand> {
        self.session.poll_link()
    }

    /// What has happened.
    pub fn poll_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    /// Whether the bank has been heard from lately.
    pub fn has_lease(&self, now: Time) -> bool {
        self.session.has_lease(now)
    }

    /// Whether a handle to any table is in use.
    pub fn has_handles(&self) -> bool {
        self.tasks.tables.are_in_use()
    }

    /// How much it keeps for tasks, tables and jobs. Once those are gone, this comes down to zero.
    pub fn remembered(&self) -> usize {
        let loans = self.lender.remembered() + self.borrower.remembered();
        self.tasks.remembered() + loans + self.cancellations.len() + self.bounds.remembered()
    }
}

#[test]
fn a_drain_at_a_signal_ends_only_when_its_orphans_have_returned() {
    use allback_protocol::message::Profile;
    use allback_protocol::task::{Kind, Label, Place};
    use allback_protocol::{AccountId, BankId};

    use crate::speculation::{Cover, Speculation};

    for is_signalled in [true, false] {
        let (bank, (host, disk, inbox, types)) = (BankId::FIRST, Default::default());
        let profile = Profile {
            nonce: 1,
            host,
            pid: 1,
            slots: 1,
            disk,
            inbox,
            types,
            memory: Default::default(),
        };
        let (replicas, cluster) = (vec!["leader:7400".into()], None);
        let config =
            super::WorkerConfig { bank, replicas, cluster, profile, cores: 1, unsaved_bytes: 0 };
        let (mut worker, now) = (Worker::new(config), Time::ZERO);
        let (job, (scope, depth, priority, family)) = (AccountId::new(bank, 0), Default::default());
        let label = Label { scope, depth, priority, family, ..Label::first(job, Kind(0)) };
        let (tables, payload) = Default::default();
        let call = crate::Call {
            label,
            mark: Default::default(),
            place: Place::Anywhere,
            tables,
            payload,
        };
        let mut claim = Speculation::new(Cover::Claim(1), label, Default::default(), 0);
        claim.halts_at = Time::from_secs(1);
        let at = worker.tasks.speculating().borrow(claim, call, false);
        worker.tasks.enqueue(at, false);
        let run = worker.start_next(now).unwrap();

        if is_signalled {
            worker.departure().await_orphans();
        }
        worker.departure().drain();
        worker.tasks.speculating().end_speculations(now);
        worker.tasks.speculating().take_ended().for_each(drop);
        worker.handle_timeout(now);
        assert!(worker.is_abandoned(&run));
        assert_eq!(worker.lifecycle.is_draining(), is_signalled);
        worker.tasks.stopping().stop(run, None);
        worker.handle_timeout(now);
        assert_eq!(worker.lifecycle.stage(), Stage::Leaving);
    }
}
