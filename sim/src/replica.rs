//! A replica's process: the production consensus and server, joined as `allback-replica` joins them.

use std::collections::VecDeque;
use std::time::Duration;

use allback_consensus::{
    Barrier, Config, Consensus, MemoryDisk, Output, RestartToken, Saved, Term,
};
use allback_protocol::BankId;
use allback_protocol::link::{Address, LinkEvent, Time};
use allback_protocol::message::{Answer, Query};
use allback_protocol::wait::Need;
use allback_replica::{Bridge, Error};
use allback_server::{Server, ServerConfig};
use fastrand::Rng;

use crate::Machine;
use crate::checker::{queries, through_portable_form};
use crate::network::{Network, Port};
use crate::shared::Shared;

/// A replica's disk, which outlives its processes.
#[derive(Default)]
pub(crate) struct Folder {
    pub disk: MemoryDisk,
    pub backup: Saved,
    /// What the next start makes of the state that was saved at a barrier.
    pub portable: Option<Saved>,
    /// What is in the machine's memory, and ends with its power.
    pub token: Option<RestartToken>,
    /// The right to its bank's first start. If a power loss takes that, an operator renews it.
    pub may_start: bool,
    /// From being rolled back until its replica has a seat again.
    pub is_bad: bool,
    pub sync_time: Duration,
}

pub(crate) struct Replica {
    pub server: Server,
    pub leads: Option<Term>,
    /// The server's thread is busy until then, while consensus goes on.
    pub stalled_until: Time,
    /// If it has reached a barrier: when it starts again.
    pub restarts_at: Option<Time>,
    bank: BankId,
    consensus: Consensus,
    bridge: Bridge,
    disagreement: Option<String>,
    started: Time,
    /// Draws the queries that the checker puts to it, and nothing else.
    queries: Rng,
    outputs: VecDeque<Output>,
    callers: VecDeque<LinkEvent>,
    /// When the sync under way ends, and how many writes it covers.
    syncing: Option<(Time, usize)>,
}

impl Replica {
    pub fn start(config: Config, server: ServerConfig, folder: &mut Folder, now: Time) -> Replica {
        if let Some(resumed) = folder.portable.take() {
            folder.disk = MemoryDisk::new(resumed);
        }
        let mut consensus = Consensus::new(config.clone(), folder.disk.crash(), Time::ZERO);
        if folder.may_start {
            consensus.allow_first_start();
        }
        Replica {
            restarts_at: None,
            disagreement: None,
            bank: config.bank,
            queries: Rng::with_seed(!server.seed),
            consensus,
            server: Server::new(server),
            bridge: Bridge::default(),
            leads: None,
            stalled_until: now,
            started: now,
            outputs: VecDeque::new(),
            callers: VecDeque::new(),
            syncing: None,
        }
    }

    pub fn answer(&mut self, query: &Query, outside: Time) -> Option<Answer> {
        self.server.answer_at_once(query, outside - self.started)
    }

    /// Does all that is due. Says when more will be, or nothing if the process has halted.
    pub fn turn(
        &mut self,
        machine: Machine,
        folder: &mut Folder,
        network: &mut Network,
        shared: &Shared,
    ) -> Option<Time> {
        let (outside, now) = (shared.now(), shared.now() - self.started);
        for (port, event) in network.hosts[machine].inbox.drain(..) {
            match port {
                Port::Consensus => self.consensus.handle_link(event, now),
                _ => self.callers.push_back(event),
            }
        }
        if let Some((_, writes)) = self.syncing.take_if(|(at, _)| *at <= outside) {
            self.consensus.handle_written(folder.disk.sync(writes), now);
        }
        if now >= self.consensus.poll_timeout() {
            self.consensus.handle_timeout(now);
        }
        let is_stalled = outside < self.stalled_until;
        if !is_stalled {
            self.take_outputs();
            self.run_server(machine, shared, now);
        }
        if let Some(barrier) = self.bridge.take_barrier() {
            self.save(barrier, folder, shared);
        }
        self.take_outputs();

        while let Some(write) = self.consensus.poll_write() {
            folder.disk.write(write);
        }
        if folder.disk.unsynced() == 0 {
            folder.is_bad &= !self.consensus.is_voter() || folder.disk.saved.is_blank();
        } else if self.syncing.is_none() {
            let takes = folder.sync_time.mul_f64(0.2 + 0.8 * shared.rng().f64());
            self.syncing = Some((outside + takes, folder.disk.unsynced()));
        }
        while let Some(command) = self.consensus.poll_link() {
            network.execute(machine, Port::Consensus, command, outside);
        }
        while let Some(command) = self.bridge.poll_link(&mut self.server) {
            network.execute(machine, Port::Server, command, outside);
        }

        folder.may_start &= self.consensus.awaits_first_start();
        folder.token = Some(self.consensus.token());

        let halt = self.server.halted().map(ToString::to_string).or(self.disagreement.take());
        if let Some(reason) = halt.or(self.consensus.halted().map(ToString::to_string)) {
            shared.checker().halted(self.bank, &reason);
            return None;
        }
        let server_at = match (is_stalled, self.outputs.is_empty()) {
            (true, _) => self.stalled_until,
            (false, true) => self.started + self.server.poll_timeout(),
            (false, false) => outside,
        };
        let sync_at = self.syncing.map_or(Time::MAX, |(at, _)| at);
        let others = [server_at, sync_at].into_iter().chain(self.restarts_at);
        Some(others.fold(self.started + self.consensus.poll_timeout(), Time::min))
    }

    pub fn hand_over(&mut self, address: &str) {
        self.leads.into_iter().for_each(|term| self.consensus.hand_over(term, address));
    }

    pub fn set_barrier(&mut self) {
        self.bridge.propose_barrier().into_iter().for_each(|it| it.give_to(&mut self.consensus));
    }

    /// Now and then it is killed first, and has to reach the barrier again or be sent a snapshot.
    fn save(&mut self, barrier: Barrier, folder: &mut Folder, shared: &Shared) {
        shared.checker().reached_barrier(self.bank, self.server.bank());
        if shared.rng().u8(..8) > 0 {
            let (state, blobs) = through_portable_form(self.server.bank());
            folder.portable = Some(barrier.resume(state, blobs));
        }
        self.restarts_at = Some(shared.now() + Duration::from_millis(shared.rng().u64(..300)));
    }

    pub fn awaits_folder(&self, address: &Address) -> bool {
        matches!(self.consensus.need(), Some(Need::SeatsFolders(empty)) if empty.contains(address))
    }

    pub fn declare_gone(&mut self, address: &Address) {
        self.consensus.declare_gone(address);
    }

    fn take_outputs(&mut self) {
        self.outputs.extend(std::iter::from_fn(|| self.consensus.poll_output()));
    }

    fn run_server(&mut self, machine: Machine, shared: &Shared, now: Time) {
        while let Some(output) = self.outputs.pop_front() {
            let told = self.bridge.tell(&mut self.server, output.clone(), now);
            match told {
                Ok(answer) => answer.into_iter().for_each(|it| it.give_to(&mut self.consensus)),
                Err(Error::Disagrees(how)) => return self.disagreement = Some(how.to_string()),
                Err(error) => panic!("{error}"),
            }
            match output {
                Output::Apply(entry) => {
                    shared.checker().applied(self.bank, self.server.bank(), &entry);
                    if self.leads.is_some() {
                        shared.checker().report.queries +=
                            queries::ask_now_and_then(&mut self.server, &mut self.queries, now);
                        if shared.is_traced {
                            shared.checker().report.traced_runs +=
                                queries::trace(&mut self.server, &mut self.queries, now);
                        }
                    }
                    continue;
                }
                Output::Snapshot(_) | Output::Agreed(_) | Output::Confirmed => continue,
                Output::Restore(..) => {
                    shared.checker().report.restores += 1;
                    continue;
                }
                Output::Lead { term, .. } => {
                    shared.checker().report.elections += 1;
                    self.leads = Some(term);
                }
                Output::Follow(_) | Output::Barrier(_) => self.leads = None,
                Output::Replicas(_)
                | Output::Checked
                | Output::Elected(_)
                | Output::Need(_)
                | Output::Seats(_)
                | Output::Leaving(_) => {}
            }
            shared.trace(format_args!("m{machine} (bank {}): {output:?}", self.bank));
        }
        self.callers.drain(..).for_each(|event| self.server.handle_link(event, now));
        if now >= self.server.poll_timeout() {
            self.server.handle_timeout(now);
        }
        while let Some(proposal) = self.bridge.poll(&mut self.server, now) {
            proposal.give_to(&mut self.consensus);
        }
    }
}
