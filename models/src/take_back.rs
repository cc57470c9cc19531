//! A change of seats that is taken back, as in `crates/consensus/src/node/take_back.rs`.
//!
//! It is Raft with changes of configuration that take effect when applied. Anyone may stand at any moment,
//! and may take a change back whether or not the new seats are alive. A leader goes on leading for as long as it
//! hears nothing. Processes that forget are in `restart.rs`.

use stateright::{Model, Property};

/// The property that matters.
pub const NOTHING_LOST: &str = "a committed entry is never replaced, and no term has two leaders";

/// A set of replicas, a bit for each.
pub type Replicas = u8;

/// How far to explore.
#[derive(Clone, Copy, Debug)]
pub struct TakeBackModel {
    /// The seats at the start. Replica 0 leads, and has appended the joint configuration.
    pub old: Replicas,
    /// The seats after the change.
    pub new: Replicas,
    /// The highest term.
    pub terms: u8,
    /// The longest log.
    pub entries: usize,
    /// A part of the rule to break.
    pub flaw: Option<Flaw>,
}

/// Ways to get the rule wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A replica drops the entry that ends the change, though another has made it.
    AnyoneDropsTheEnd,
    /// Its author drops it, though a later leader has added to its log.
    DroppedAfterALaterTerm,
    /// Its author leaves it in the log, and appends the old seats behind it.
    TheEndIsKept,
}

/// One step.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// A replica stands in an ordinary election.
    Campaign(usize),
    /// It stands before the old seats alone.
    TakeBack(usize),
    /// The first asks the second for its vote.
    Ask(usize, usize),
    /// A leader begins the change, or ends it.
    Change(usize),
    /// The first sends the second so much of its log. It may be the leader itself.
    Replicate(usize, usize, usize),
    /// The same, but the answer is lost.
    Send(usize, usize, usize),
}

/// The whole bank.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    replicas: Vec<Replica>,
    committed: Vec<Entry>,
    /// A bit for each term that has had a leader.
    led: u8,
    lost: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Replica {
    term: u8,
    has_voted: bool,
    log: Vec<Entry>,
    commit: usize,
    role: Role,
    /// The term in which it has last appended the end of a change.
    ended_in: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Role {
    Follower,
    /// One that takes a change back `keeps` so many entries.
    Candidate {
        seats: Seats,
        votes: Replicas,
        keeps: Option<usize>,
    },
    Leader {
        seats: Seats,
        acks: [u8; 5],
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Seats {
    Old,
    Joint,
    New,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Entry {
    term: u8,
    /// From this entry on.
    seats: Seats,
}

impl Model for TakeBackModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let (log, role) = (Vec::new(), Role::Follower);
        let follower = Replica { term: 1, has_voted: true, log, commit: 0, role, ended_in: 0 };
        let mut replicas = vec![follower; (self.old | self.new).count_ones() as usize];
        replicas[0].role = Role::Leader { seats: Seats::Old, acks: [0; 5] };
        replicas[0].append(Seats::Joint);
        vec![State { replicas, committed: Vec::new(), led: 1 << 1, lost: false }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let all = 0..state.replicas.len();
        for (n, replica) in state.replicas.iter().enumerate() {
            if let Role::Leader { .. } = replica.role {
                actions.push(Action::Change(n));
                for length in 1..=replica.log.len() {
                    actions.extend(all.clone().map(|to| Action::Replicate(n, to, length)));
                    actions.extend(all.clone().map(|to| Action::Send(n, to, length)));
                }
            } else {
                actions.extend([Action::Campaign(n), Action::TakeBack(n)]);
                actions.extend(all.clone().map(|voter| Action::Ask(n, voter)));
            }
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        match action {
            Action::Campaign(n) => self.stand(&mut state, n, before.replicas[n].applied(), None)?,
            Action::TakeBack(n) => {
                let keeps = self.kept(&state.replicas[n])?;
                self.stand(&mut state, n, Seats::Old, Some(keeps))?;
            }
            Action::Ask(n, other) => {
                let [candidate, voter] = state.replicas.get_disjoint_mut([n, other]).ok()?;
                let is_free = (candidate.term, false) >= (voter.term, voter.has_voted);
                (is_free && candidate.last() >= voter.last()).then_some(())?;
                voter.follow(candidate.term);
                voter.has_voted = true;
                self.count_vote(&mut state, n, other)?;
            }
            Action::Change(n) => {
                let leader = &mut state.replicas[n];
                let is_settled = leader.commit == leader.log.len();
                match leader.applied() {
                    Seats::Old if is_settled => leader.append(Seats::Joint),
                    Seats::Joint if is_settled => {
                        leader.append(Seats::New);
                        leader.ended_in = leader.term;
                    }
                    _ => return None,
                }
            }
            Action::Replicate(n, to, length) => {
                state.send(n, to, length)?;
                self.count_ack(&mut state, n, to, length)?;
            }
            Action::Send(n, to, length) => state.send(n, to, length)?,
        }
        let fits = state.replicas.iter().all(|it| it.log.len() <= self.entries);
        (fits && !before.lost && state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NOTHING_LOST, |_, state: &State| !state.lost),
            Property::sometimes("a change is taken back", |_, state: &State| {
                state
                    .committed
                    .windows(2)
                    .any(|it| it[0].seats != it[1].seats && it[1].seats == Seats::Old)
            }),
            Property::sometimes("a change is completed", |_, state: &State| {
                state.committed.iter().any(|it| it.seats == Seats::New)
            }),
        ]
    }
}

impl TakeBackModel {
    /// How much of its log a replica keeps if it takes the change back, if it may.
    fn kept(&self, replica: &Replica) -> Option<usize> {
        (replica.applied() == Seats::Joint).then_some(())?;
        let Some(end) = replica.log.iter().position(|it| it.seats == Seats::New) else {
            return Some(replica.log.len());
        };
        let term = replica.log[end].term;
        let is_author = replica.ended_in == term || self.flaw == Some(Flaw::AnyoneDropsTheEnd);
        let is_last = replica.last().0 == term || self.flaw == Some(Flaw::DroppedAfterALaterTerm);
        let kept = if self.flaw == Some(Flaw::TheEndIsKept) { replica.log.len() } else { end };
        (is_author && is_last).then_some(kept)
    }

    fn sides(&self, seats: Seats) -> [Replicas; 2] {
        match seats {
            Seats::Old => [self.old; 2],
            Seats::Joint => [self.old, self.new],
            Seats::New => [self.new; 2],
        }
    }

    fn has_quorum(&self, seats: Seats, those: Replicas) -> bool {
        self.sides(seats).iter().all(|side| 2 * (side & those).count_ones() > side.count_ones())
    }

    fn stand(&self, state: &mut State, n: usize, seats: Seats, keeps: Option<usize>) -> Option<()> {
        let replica = &mut state.replicas[n];
        let has_seat = self.sides(seats).iter().any(|side| side & 1 << n != 0);
        (has_seat && replica.term < self.terms).then_some(())?;
        replica.follow(replica.term + 1);
        (replica.has_voted, replica.role) = (true, Role::Candidate { seats, votes: 0, keeps });
        self.count_vote(state, n, n)
    }

    fn count_vote(&self, state: &mut State, n: usize, voter: usize) -> Option<()> {
        let replica = &mut state.replicas[n];
        let Role::Candidate { seats, ref mut votes, keeps } = replica.role else { return None };
        *votes |= 1 << voter;
        if self.has_quorum(seats, *votes) {
            replica.role = Role::Leader { seats, acks: [0; 5] };
            replica.log.truncate(keeps.unwrap_or(usize::MAX));
            replica.append(keeps.map_or(replica.seats_at(replica.log.len()), |_| Seats::Old));
            state.lost |= state.led & 1 << replica.term != 0;
            state.led |= 1 << replica.term;
        }
        Some(())
    }

    fn count_ack(&self, state: &mut State, n: usize, to: usize, length: usize) -> Option<()> {
        let leader = &mut state.replicas[n];
        let Role::Leader { seats, acks } = &mut leader.role else { return None };
        let last = leader.log[length - 1];
        if last.term == leader.term && length > leader.commit {
            acks[to] = acks[to].max(length as u8);
            let have_it = (0..5).filter(|&it| it == n || usize::from(acks[it]) >= length);
            if self.has_quorum(*seats, have_it.map(|it| 1 << it).sum()) {
                (leader.commit, *seats) = (length, last.seats);
                acks.iter_mut().filter(|it| usize::from(**it) <= length).for_each(|it| *it = 0);
                state.lost |=
                    state.committed.iter().zip(&leader.log[..length]).any(|(a, b)| a != b);
                if length > state.committed.len() {
                    state.committed = leader.log[..length].into();
                }
            }
            acks[n] = 0;
        }
        Some(())
    }
}

impl State {
    fn send(&mut self, n: usize, to: usize, length: usize) -> Option<()> {
        if let Ok([leader, follower]) = self.replicas.get_disjoint_mut([n, to]) {
            (follower.term <= leader.term).then_some(())?;
            follower.follow(leader.term);
            let sent = &leader.log[..length];
            if !follower.log.starts_with(sent) {
                self.lost |= !sent.starts_with(&follower.log[..follower.commit]);
                follower.log = sent.into();
            }
            follower.commit =
                follower.commit.max(leader.commit.min(length)).min(follower.log.len());
        }
        Some(())
    }
}

impl Replica {
    fn last(&self) -> (u8, usize) {
        (self.log.last().map_or(0, |entry| entry.term), self.log.len())
    }

    fn seats_at(&self, entries: usize) -> Seats {
        self.log[..entries].last().map_or(Seats::Old, |entry| entry.seats)
    }

    fn applied(&self) -> Seats {
        self.seats_at(self.commit)
    }

    fn follow(&mut self, term: u8) {
        self.has_voted &= term == self.term;
        (self.term, self.role) = (term, Role::Follower);
    }

    fn append(&mut self, seats: Seats) {
        self.log.push(Entry { term: self.term, seats });
    }
}
