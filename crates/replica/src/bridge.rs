//! What the server and consensus say to each other.

use std::collections::VecDeque;
use std::time::Duration;

use allback_consensus::{Barrier, Checksum, Consensus, Output, Term, Ticket};
use allback_protocol::link::{Address, LinkCommand, Time};
use allback_server::{Role, Server};
use bytes::Bytes;

use crate::Error;
use crate::gate::Gate;

/// Freeing so much of the disk is worth a snapshot.
const SHED_BYTES: u64 = 256 << 20;
/// So is freeing this much memory, unless the snapshot would be much larger.
const GAINED_BYTES: u64 = 32 << 20;
/// The files of a job's seen keys must go within 30 s. One snapshot serves all the jobs that end in this time.
const KEYS_LINGER: Duration = Duration::from_secs(10);

/// Joins a [`Server`] to consensus. It does no I/O, so a simulator can use it too.
#[derive(Debug, Default)]
pub struct Bridge {
    /// The term in which the server believes that it leads.
    term: Option<Term>,
    gate: Gate,
    /// What need not wait at the gate.
    commands: VecDeque<LinkCommand>,
    /// Those that consensus has not been given yet.
    checksums: Vec<Checksum>,
    /// The most that the blobs have taken since a snapshot was last hastened.
    most_blob_bytes: u64,
    /// How much of them had ever been made when they last called for one, or the state was restored.
    made_bytes: u64,
    /// How often seen keys had been forgotten after the last entry, and when to be rid of their files.
    keys_forgotten: u64,
    forget_keys_at: Option<Time>,
    barrier: Option<Barrier>,
}

impl Bridge {
    /// Has the server do what consensus says, and returns its answer if there is one.
    pub fn tell(
        &mut self,
        server: &mut Server,
        output: Output,
        now: Time,
    ) -> Result<Option<Request>, Error> {
        match output {
            Output::Apply(entry) => {
                server.bank().verify(&entry)?;
                server.apply(&entry, now);
                self.note_checksum(server);
                self.note_forgotten_keys(server, now);
                let is_due = self.has_shed_blobs(server) | self.has_gained_blobs(server);
                return Ok(is_due.then_some(Request::HastenSnapshot));
            }
            Output::Restore(snapshot, blobs) => {
                server.restore(&snapshot, blobs)?;
                self.note_checksum(server);
                self.keys_forgotten = server.bank().seen_keys_forgotten();
                self.made_bytes = server.bank().blob_bytes_made();
            }
            Output::Snapshot(ticket) => {
                let ticket = ticket.with_blobs(server.blobs());
                return Ok(Some(Request::Snapshot(ticket, server.snapshot().into())));
            }
            Output::Elected(writing) => server.handle_elected(writing),
            Output::Lead { term, roll_call, lineage } => {
                self.term = Some(term);
                server.handle_role(Role::Leader { roll_call, lineage }, now);
            }
            Output::Follow(leader) => {
                let closings = self.end_term(server);
                self.commands.extend(closings);
                server.handle_role(Role::Follower { leader }, now);
            }
            Output::Barrier(barrier) => {
                self.barrier = Some(barrier);
                let closings = self.end_term(server);
                server.handle_barrier();
                self.take_commands(server);
                self.commands.extend(closings);
                return self.tell(server, Output::Follow(None), now);
            }
            Output::Agreed(entries) => self.gate.open_up_to(entries),
            Output::Confirmed => server.handle_confirmed(now),
            Output::Need(need) => server.handle_need(need),
            Output::Replicas(replicas) => server.handle_replicas(replicas),
            Output::Checked => server.handle_checked(now),
            Output::Seats(seats) if !seats.is_empty() => server.handle_seats(seats),
            Output::Seats(_) | Output::Leaving(_) => {}
        }
        Ok(None)
    }

    /// Whether the server believes that it leads.
    pub fn leads(&self) -> bool {
        self.term.is_some()
    }

    /// The request that ends the log, if the server leads.
    pub fn propose_barrier(&self) -> Option<Request> {
        Some(Request::Propose(self.term?, Barrier::ENTRY.into()))
    }

    /// Where the log has ended, once it has. The server's state changes no more.
    pub fn take_barrier(&mut self) -> Option<Barrier> {
        self.barrier.take()
    }

    /// The server's next request.
    pub fn poll(&mut self, server: &mut Server, now: Time) -> Option<Request> {
        if !self.checksums.is_empty() {
            return Some(Request::Applied(std::mem::take(&mut self.checksums)));
        }
        if self.forget_keys_at.take_if(|at| *at <= now).is_some() {
            return Some(Request::HastenSnapshot);
        }
        let term = self.term?;
        let proposal = server.poll_proposal(now).map(|entry| Request::Propose(term, entry));
        proposal
            .or_else(|| server.poll_confirm().then_some(Request::ConfirmLead(term)))
            .or_else(|| server.poll_check().then_some(Request::CheckReplicas(term)))
            .or_else(|| Some(Request::HandOver(term, server.poll_successor()?)))
    }

    /// What the server asks of the network. A leader's frames come only once a majority has its state.
    pub fn poll_link(&mut self, server: &mut Server) -> Option<LinkCommand> {
        self.commands.pop_front().or_else(|| self.gate.poll()).or_else(|| {
            self.take_commands(server);
            self.commands.pop_front().or_else(|| self.gate.poll())
        })
    }

    fn take_commands(&mut self, server: &mut Server) {
        while let Some(command) = server.poll_link() {
            self.commands.extend(match self.term {
                Some(_) => self.gate.hold(server.bank().position(), command),
                None => Some(command),
            });
        }
    }

    /// Gives the commands that close the links whose frames were still held.
    fn end_term(&mut self, server: &mut Server) -> impl Iterator<Item = LinkCommand> + use<> {
        // Otherwise what the server said as leader would leave as a follower's, past the gate.
        self.take_commands(server);
        self.commands.extend(std::iter::from_fn(|| self.gate.poll()));
        self.term = None;
        std::mem::take(&mut self.gate).abandon()
    }

    fn note_checksum(&mut self, server: &Server) {
        let (entries, value) = (server.bank().position(), server.bank().last_checksum());
        self.checksums.push(Checksum { entries, value: value.unwrap_or(0) });
    }

    fn note_forgotten_keys(&mut self, server: &Server, now: Time) {
        let forgotten = server.bank().seen_keys_forgotten();
        if forgotten > std::mem::replace(&mut self.keys_forgotten, forgotten) {
            self.forget_keys_at.get_or_insert(now + KEYS_LINGER);
        }
    }

    /// Whether most of the blobs have gone. Their files stay until the next snapshot, which an idle
    /// bank would never take.
    fn has_shed_blobs(&mut self, server: &Server) -> bool {
        let (left, most) = (server.bank().blob_bytes(), self.most_blob_bytes);
        let has_shed = left < most / 2 && (left == 0 || most - left > SHED_BYTES);
        self.most_blob_bytes = if has_shed { left } else { most.max(left) };
        has_shed
    }

    /// Whether new blobs take much memory. They stay there until the next snapshot, and may grow
    /// far faster than the log does. Those that go meanwhile were mostly in files, and free none.
    fn has_gained_blobs(&mut self, server: &Server) -> bool {
        let gained = server.bank().blob_bytes_made().saturating_sub(self.made_bytes);
        let is_much = gained > GAINED_BYTES && gained > server.bank().bytes() as u64 / 2;
        self.made_bytes += if is_much { gained } else { 0 };
        is_much
    }
}

/// What the state machine asks of consensus.
#[derive(Debug)]
pub enum Request {
    /// Add an entry to the log, if this replica still leads in that term.
    Propose(Term, Bytes),
    /// The state has been so, after each entry since the last of these.
    Applied(Vec<Checksum>),
    /// Have the replica at this address lead instead, if this one still leads in that term.
    HandOver(Term, Address),
    /// Find out whether this replica still leads in that term.
    ConfirmLead(Term),
    /// Find out which replicas are healthy now, if this one still leads in that term.
    CheckReplicas(Term),
    /// Here is the snapshot that was asked for.
    Snapshot(Ticket, Bytes),
    /// That snapshot could not be taken.
    NoSnapshot(Ticket),
    /// Ask for one soon.
    HastenSnapshot,
    /// Hand over the lead and the seat.
    Notice,
    /// Look for the bank at these addresses too.
    Hints(Vec<Address>),
    /// Tell the leader how this replica's disk stands.
    Room {
        /// It is nearly full.
        is_short: bool,
        /// It cannot take any more growth of the state.
        is_out: bool,
        /// About how much more it can take before it is nearly full.
        spare_bytes: u64,
    },
}

impl Request {
    /// Hands the request to consensus.
    pub fn give_to(self, consensus: &mut Consensus) {
        match self {
            Request::Propose(term, entry) => consensus.propose(term, entry),
            Request::Applied(checksums) => consensus.handle_applied(checksums),
            Request::HandOver(term, address) => consensus.hand_over(term, &address),
            Request::ConfirmLead(term) => consensus.confirm_lead(term),
            Request::CheckReplicas(term) => consensus.check_replicas(term),
            Request::Snapshot(ticket, state) => consensus.handle_snapshot(ticket, state),
            Request::NoSnapshot(ticket) => consensus.handle_no_snapshot(ticket),
            Request::HastenSnapshot => consensus.hasten_snapshot(),
            Request::Notice => consensus.give_notice(),
            Request::Hints(addresses) => consensus.set_hints(addresses),
            Request::Room { is_short, is_out, spare_bytes } => {
                consensus.set_room(is_short, is_out);
                consensus.set_spare_disk(spare_bytes);
            }
        }
    }
}
