//! The rule for replicas that come back, on a bank of three seats.
//!
//! It is Raft with changes of configuration that take effect when applied, as in the `raft` crate, plus
//! what `crates/consensus` adds: a fresh id at every start, joint consensus to give it a seat, and
//! the roll call. There are no clocks: anyone may stand for election or hold a roll call at any
//! moment, and a leader goes on leading for as long as it hears nothing, as if paused or cut off.
//!
//! Two ways out of waiting for every seat can be switched on. A process may *resume* its
//! predecessor's id, if a restart token in the machine's memory shows that the disk has lost nothing.
//! And an operator may declare a disk *gone*, after which a roll call may leave its seat out.
//!
//! A request and its answer are one step, but the steps of one election interleave with all else.
//! An old disk is any prefix of the log, with the lowest term that fits it. Seats that move to
//! spares are in `moved_seats.rs`. Lost unsynced writes are left to the randomised tests of the real code.

use stateright::{Model, Property};

/// The property that matters.
pub const NOTHING_LOST: &str = "a committed entry is never replaced";

/// How far to explore.
#[derive(Clone, Copy, Debug)]
pub struct RestartModel {
    /// The highest term. The bank starts in term 1, with a leader.
    pub terms: u8,
    /// The longest log.
    pub entries: u8,
    /// How many times a replica may restart, in all.
    pub restarts: u8,
    /// Whether one restart may be a blank machine that takes the address of a process which, unknown
    /// to the operator, still runs.
    pub usurper: bool,
    /// Whether processes may also be resumed, any number of times.
    pub resumes: bool,
    /// Whether an operator may tell processes that a disk is gone.
    pub declarations: bool,
    /// A part of the rule to break.
    pub flaw: Option<Flaw>,
}

/// Ways to get the rule wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// Plain Raft: a restarted replica keeps its id.
    KeepsItsId,
    /// It keeps its id and does not vote, but it acknowledges entries.
    OnlyItsVoteIsBarred,
    /// A roll call is content with a majority.
    MajorityRollCall,
    /// A roll call is answered whatever the caller's log.
    LogsNotCompared,
    /// A roll call goes to whoever is at each address, not to ids that were learned beforehand.
    CallsAddresses,
    /// Those who answered a roll call may still elect by the old configuration.
    OldConfigurationLivesOn,
    /// A process resumes whenever its machine has stayed up, whatever the disk holds.
    TokenHasNoPosition,
    /// A process that resumes may vote again in the same term.
    TokenHasNoVote,
    /// A process that resumes forgets the roll call that it answered.
    TokenHasNoPromise,
    /// A roll call leaves a seat out if its caller has been told to, whoever answers.
    OnlyCallerIsTold,
    /// Not a flaw of the rule but its limit: a majority of the disks go bad at once.
    TwoBadDisks,
}

/// One step. Processes are named by their place in [`State`]: a seat, or 3 for a usurped process.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// A process stands in an ordinary election.
    Campaign(usize),
    /// A process stands in an election that needs every seat.
    HoldRollCall {
        /// The process.
        caller: usize,
        /// The term that it would lead.
        term: u8,
        /// Whether it leaves out the seat whose disk it was told is gone.
        skips: bool,
    },
    /// A request for a vote, or a roll call, arrives and is answered.
    Ask {
        /// Who asks.
        candidate: usize,
        /// Who is asked.
        voter: usize,
    },
    /// A leader appends an entry.
    Propose(usize),
    /// A leader appends the next change of configuration.
    ChangeConfiguration(usize),
    /// A follower takes the leader's log.
    Replicate {
        /// Who sends.
        leader: usize,
        /// Who receives.
        follower: usize,
    },
    /// A process is succeeded by another on the same disk.
    Restart(usize),
    /// The same, but the disk has been rolled back.
    RestartOnOldDisk {
        /// Whose disk.
        seat: usize,
        /// How much of the log is left.
        entries: usize,
    },
    /// A process on a blank disk takes over a seat's address, while the old one runs on.
    Usurp(usize),
    /// A process is succeeded by another on the same machine, which takes over its id.
    Resume {
        /// The process.
        process: usize,
        /// How much of the log it finds.
        entries: usize,
    },
    /// An operator tells a process that the disk of a seat is gone, at a moment when that is true.
    DeclareGone {
        /// Who is told.
        process: usize,
        /// Whose disk.
        seat: usize,
    },
}

/// The whole bank.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    processes: Vec<Process>,
    /// Every entry that any leader has committed.
    committed: Vec<Entry>,
    /// In which term each of them first was.
    committed_in: Vec<u8>,
    restarts: u8,
    lost: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Process {
    seat: usize,
    /// With the seat, its Raft id.
    start: u8,
    term: u8,
    log: Vec<Entry>,
    commit: usize,
    has_voted: bool,
    /// The term of the last roll call that it answered.
    promised: u8,
    role: Role,
    /// Set when the disk is rolled back, and cleared when the process has a seat again.
    bad_disk: bool,
    /// The seat whose disk it has been told is gone.
    gone: Option<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Role {
    Follower,
    Candidate {
        votes: [Option<u8>; 3],
    },
    Caller {
        ids: Ids,
        answered: [bool; 3],
    },
    /// For each seat, which start of it acknowledged how many entries.
    Leader {
        configuration: Configuration,
        acks: [(u8, usize); 3],
    },
}

/// Which start of each seat's replica holds the seat.
type Ids = [u8; 3];

/// Holds a seat that a roll call left out.
const NOBODY: u8 = u8::MAX;

/// Joint, unless the two are the same.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Configuration {
    voters: Ids,
    outgoing: Ids,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Entry {
    term: u8,
    /// Stands for the contents, in case a flaw lets two lead in one term.
    author: u8,
    /// The configuration from this entry on.
    configuration: Configuration,
}

impl Model for RestartModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut processes: Vec<_> =
            (0..3).map(|seat| Process::new(seat, 0, 1, vec![], 0)).collect();
        processes[0].role =
            Role::Leader { configuration: Configuration::default(), acks: [(0, 0); 3] };
        vec![State { processes, committed: vec![], committed_in: vec![], restarts: 0, lost: false }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for (n, process) in state.processes.iter().enumerate() {
            let others = (0..state.processes.len()).filter(|&other| other != n);
            if let Role::Leader { .. } = process.role {
                actions.extend([Action::Propose(n), Action::ChangeConfiguration(n)]);
                actions.extend(others.map(|follower| Action::Replicate { leader: n, follower }));
            } else {
                let terms = process.term + 1..=self.terms;
                for (term, skips) in terms.flat_map(|term| [(term, false), (term, true)]) {
                    actions.push(Action::HoldRollCall { caller: n, term, skips });
                }
                actions.push(Action::Campaign(n));
                actions.extend(others.map(|voter| Action::Ask { candidate: n, voter }));
            }
            if self.resumes {
                let least = if self.has(Flaw::TokenHasNoPosition) { 0 } else { process.log.len() };
                let lengths = least..=process.log.len();
                actions.extend(lengths.map(|entries| Action::Resume { process: n, entries }));
            }
            if self.declarations && n < 3 {
                let is_lost = |p: &&Process| p.seat != n && p.bad_disk && p.log.is_empty();
                let lost = state.processes[..3].iter().filter(is_lost);
                actions.extend(lost.map(|p| Action::DeclareGone { process: n, seat: p.seat }));
            }
            if n < 3 && state.restarts < self.restarts {
                actions.push(Action::Restart(n));
                let others_bad = state.processes.iter().any(|p| p.bad_disk && p.seat != n);
                if !others_bad || self.has(Flaw::TwoBadDisks) {
                    let lengths = 0..=process.log.len();
                    actions.extend(
                        lengths.map(|entries| Action::RestartOnOldDisk { seat: n, entries }),
                    );
                    actions.extend(
                        (self.usurper && state.processes.len() == 3).then_some(Action::Usurp(n)),
                    );
                }
            }
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        match action {
            Action::Campaign(n) => self.campaign(&mut state.processes[n])?,
            Action::HoldRollCall { caller, term, skips } => {
                let mut ids = state.ids_seen_by(caller);
                let process = &mut state.processes[caller];
                if skips {
                    ids[process.gone?] = NOBODY;
                }
                process.promise(term);
                let answered = [0, 1, 2].map(|seat| seat == process.seat || ids[seat] == NOBODY);
                process.role = Role::Caller { ids, answered };
            }
            Action::Ask { candidate, voter } => self.ask(&mut state, candidate, voter)?,
            Action::Propose(n) => {
                let leader = &mut state.processes[n];
                leader.append(leader.configuration_at(leader.log.len()));
            }
            Action::ChangeConfiguration(n) => {
                let ids = state.ids_seen_by(n);
                state.processes[n].change_configuration(ids)?;
            }
            Action::Replicate { leader, follower } => state.replicate(leader, follower)?,
            Action::Restart(seat) => self.restart(&mut state, seat, None),
            Action::RestartOnOldDisk { seat, entries } => {
                self.restart(&mut state, seat, Some(entries))
            }
            Action::Resume { process, entries } => {
                let others_bad = state.processes.iter().any(|p| p.bad_disk && p.seat != process);
                let process = &mut state.processes[process];
                if entries < process.log.len() {
                    process.bad_disk = (!others_bad).then_some(true)?;
                }
                self.resume(process, entries);
            }
            Action::DeclareGone { process, seat } => state.processes[process].gone = Some(seat),
            Action::Usurp(seat) => {
                // Two disks at one seat are never as good as one.
                state.processes.push(Process { bad_disk: true, ..state.processes[seat].clone() });
                self.restart(&mut state, seat, Some(0));
            }
        }
        let fits = state.processes.iter().all(|process| process.log.len() <= self.entries.into());
        (fits && state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NOTHING_LOST, |_, state: &State| !state.lost),
            Property::sometimes("a replica rejoins by joint consensus", |_, state: &State| {
                state
                    .committed
                    .iter()
                    .any(|entry| entry.configuration.voters != entry.configuration.outgoing)
            }),
            Property::sometimes("a roll call follows two restarts", |_, state: &State| {
                let is_fresh = |ids: Ids| ids.iter().filter(|&&start| start > 0).count() >= 2;
                state.committed.iter().any(|entry| is_fresh(entry.configuration.outgoing))
            }),
        ]
    }
}

impl RestartModel {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn may_elect(&self, voter: &Process, candidate: &Process) -> bool {
        let committed_term = candidate.log[..candidate.commit].last().map_or(0, |entry| entry.term);
        let is_barred = self.has(Flaw::OnlyItsVoteIsBarred) && voter.bad_disk;
        !is_barred && (committed_term >= voter.promised || self.has(Flaw::OldConfigurationLivesOn))
    }

    fn campaign(&self, process: &mut Process) -> Option<()> {
        (process.term < self.terms && process.is_voter() && self.may_elect(process, process)).then(
            || {
                process.follow(process.term + 1);
                process.has_voted = true;
                let votes = [0, 1, 2].map(|seat| (seat == process.seat).then_some(process.start));
                process.role = Role::Candidate { votes };
            },
        )
    }

    /// Asks for a vote, or for an answer to a roll call.
    fn ask(&self, state: &mut State, candidate: usize, voter: usize) -> Option<()> {
        let [candidate, voter] = state.processes.get_disjoint_mut([candidate, voter]).ok()?;
        let is_as_good = candidate.last() >= voter.last();
        match candidate.role {
            Role::Candidate { mut votes } => {
                let configuration = candidate.configuration_at(candidate.commit);
                let is_free = candidate.term > voter.term
                    || (candidate.term == voter.term && !voter.has_voted);
                if !(configuration.seats(voter)
                    && is_free
                    && is_as_good
                    && self.may_elect(voter, candidate))
                {
                    return None;
                }
                voter.follow(candidate.term);
                voter.has_voted = true;
                votes[voter.seat] = Some(voter.start);
                candidate.role = Role::Candidate { votes };
                if configuration.has_quorum(|seat, start| votes[seat] == Some(start)) {
                    candidate.lead(configuration, candidate.configuration_at(candidate.log.len()));
                }
            }
            Role::Caller { mut ids, mut answered } => {
                let is_addressed = ids[voter.seat] == voter.start || self.has(Flaw::CallsAddresses);
                let is_as_good = is_as_good || self.has(Flaw::LogsNotCompared);
                let is_told = |seat| voter.gone == Some(seat) || self.has(Flaw::OnlyCallerIsTold);
                if !(is_addressed
                    && (0..3).all(|seat| ids[seat] != NOBODY || is_told(seat))
                    && !answered[voter.seat]
                    && candidate.term > voter.term
                    && is_as_good)
                {
                    return None;
                }
                voter.promise(candidate.term);
                (ids[voter.seat], answered[voter.seat]) = (voter.start, true);
                candidate.role = Role::Caller { ids, answered };
                if answered == [true; 3] || self.has(Flaw::MajorityRollCall) {
                    let configuration = Configuration { voters: ids, outgoing: ids };
                    candidate.lead(configuration, configuration);
                }
            }
            _ => return None,
        }
        Some(())
    }

    /// What is lost is the role, and as much of the commit index as a real disk may lack: a change
    /// of configuration is never written before the one before it is known to be committed.
    fn resume(&self, process: &mut Process, entries: usize) {
        process.log.truncate(entries);
        let changes =
            |&at: &usize| process.configuration_at(at) != process.configuration_at(at - 1);
        let known = (1..=entries).rev().filter(changes).nth(1).unwrap_or(0);
        process.commit = process.commit.min(known);
        process.role = Role::Follower;
        process.has_voted &= !self.has(Flaw::TokenHasNoVote);
        if self.has(Flaw::TokenHasNoPromise) {
            process.promised = 0;
        }
    }

    /// Restarts a replica, on its own disk or on one with only so many entries.
    fn restart(&self, state: &mut State, seat: usize, entries: Option<usize>) {
        let Process { mut start, mut term, mut log, commit, has_voted, bad_disk, .. } =
            state.processes[seat].clone();
        let keeps_id = self.has(Flaw::KeepsItsId) || self.has(Flaw::OnlyItsVoteIsBarred);
        start += u8::from(!keeps_id);
        if let Some(entries) = entries {
            log.truncate(entries);
            term = log.last().map_or(0, |entry| entry.term);
        }
        // A disk gets its term and its commit index in one write, so it knows of no later commit.
        let known = state.committed_in.iter().take_while(|&&committed_in| committed_in <= term);
        let commit = commit.min(log.len()).min(known.count());
        state.processes[seat] = Process {
            has_voted: keeps_id && has_voted && entries.is_none(),
            bad_disk: bad_disk || entries.is_some(),
            ..Process::new(seat, start, term, log, commit)
        };
        state.restarts += 1;
    }
}

impl State {
    /// Who answers at each address. A usurped process takes itself to be at its own.
    fn ids_seen_by(&self, n: usize) -> Ids {
        let me = &self.processes[n];
        [0, 1, 2].map(|seat| if seat == me.seat { me.start } else { self.processes[seat].start })
    }

    /// The leader sends its log to any process, as it would to a learner, and counts the answer.
    fn replicate(&mut self, n: usize, follower: usize) -> Option<()> {
        let is_usurped = follower == 3;
        let [leader, follower] = self.processes.get_disjoint_mut([n, follower]).ok()?;
        let Role::Leader { configuration, acks } = &mut leader.role else { return None };
        if follower.term > leader.term || follower.seat == leader.seat {
            return None;
        }
        follower.follow(leader.term);
        // Raft tells entries apart by their terms alone.
        let same =
            follower.log.iter().zip(&leader.log).take_while(|(a, b)| a.term == b.term).count();
        if same < leader.log.len() {
            self.lost |= same < follower.commit;
            follower.log.truncate(same);
            follower.log.extend(&leader.log[same..]);
        }
        follower.commit = follower.commit.max(leader.commit).min(follower.log.len());
        follower.bad_disk &= is_usurped || follower.start == 0 || !follower.is_voter();

        let length = leader.log.len();
        acks[leader.seat] = (leader.start, length);
        acks[follower.seat] = (follower.start, length);
        let has_all = |seat, start| acks[seat] == (start, length);
        if configuration.has_quorum(has_all)
            && leader.log.last().is_some_and(|last| last.term == leader.term)
        {
            (leader.commit, *configuration) = (length, leader.log[length - 1].configuration);
            leader.bad_disk &= n == 3;
            self.lost |= self.committed.iter().zip(&leader.log).any(|(a, b)| a != b);
            if length > self.committed.len() {
                self.committed.clone_from(&leader.log);
                self.committed_in.resize(length, leader.term);
            }
        }
        Some(())
    }
}

impl Process {
    fn new(seat: usize, start: u8, term: u8, log: Vec<Entry>, commit: usize) -> Process {
        let role = Role::Follower;
        Process {
            seat,
            start,
            term,
            log,
            commit,
            has_voted: false,
            promised: 0,
            role,
            bad_disk: false,
            gone: None,
        }
    }

    fn last(&self) -> (u8, usize) {
        (self.log.last().map_or(0, |entry| entry.term), self.log.len())
    }

    fn configuration_at(&self, entries: usize) -> Configuration {
        self.log[..entries].last().map_or(Configuration::default(), |entry| entry.configuration)
    }

    fn is_voter(&self) -> bool {
        self.configuration_at(self.commit).seats(self)
    }

    fn follow(&mut self, term: u8) {
        self.has_voted &= term == self.term;
        (self.term, self.role) = (term, Role::Follower);
    }

    fn promise(&mut self, term: u8) {
        self.follow(term);
        (self.has_voted, self.promised) = (true, term);
    }

    /// Takes office, counting by `configuration`, with a first entry that names `first`.
    fn lead(&mut self, configuration: Configuration, first: Configuration) {
        self.role = Role::Leader { configuration, acks: [(0, 0); 3] };
        self.append(first);
    }

    fn append(&mut self, configuration: Configuration) {
        self.log.push(Entry { term: self.term, author: self.seat as u8, configuration });
    }

    /// Leaves joint consensus, or enters it to give the seats to `ids`.
    fn change_configuration(&mut self, ids: Ids) -> Option<()> {
        let now = self.configuration_at(self.commit);
        let is_settled = self.log[..self.commit].last().is_some_and(|last| last.term == self.term)
            && now == self.configuration_at(self.log.len());
        let voters = if now.voters == now.outgoing { ids } else { now.voters };
        let next = Configuration { voters, outgoing: now.voters };
        (is_settled && next != now).then(|| self.append(next))
    }
}

impl Configuration {
    fn seats(&self, process: &Process) -> bool {
        [self.voters, self.outgoing].iter().any(|ids| ids[process.seat] == process.start)
    }

    fn has_quorum(&self, agrees: impl Fn(usize, u8) -> bool) -> bool {
        let majority = |ids: &Ids| (0..3).filter(|&seat| agrees(seat, ids[seat])).count() >= 2;
        majority(&self.voters) && majority(&self.outgoing)
    }
}
