//! What the workers of one machine have cached, and where one more copy can go. It has no I/O.
//!
//! Each worker is a **member**, and describes only itself here. Nothing in this is trusted for more
//! than speed and the budget: a file proves by itself which table it holds.

use std::time::Duration;

use allback_protocol::{TableId, WorkerId};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

/// The time since the machine started, on which all its processes agree.
pub(crate) type Uptime = Duration;

/// What the cache keeps as one copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Piece {
    pub table: TableId,
    /// Only this chunk of it, for a partial read.
    pub chunk: Option<usize>,
}

/// Where a copy's bytes are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Tier {
    Memory,
    Disk,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Machine {
    pub members: Vec<Member>,
    /// For each tier: members are to drop the idle copies that they have not used since.
    pub evict_until: [Uptime; 2],
    /// Until then somebody wants room, and members are to answer at once.
    pub crowded_until: Uptime,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Member {
    pub badge: Badge,
    pub worker: Option<WorkerId>,
    pub written_at: Uptime,
    /// The small copies that it does not share.
    pub small_bytes: u64,
    pub putting_bytes: u64,
    /// When the oldest of its readers began that holds a table and waits for room for another.
    pub oldest_waiter: Option<Uptime>,
    pub holdings: Vec<Holding>,
    /// How many bytes it has fetched for partial reads, of the tables that it read so most lately.
    pub excerpted: Vec<(TableId, u64)>,
}

/// Names a member by a file that it keeps open, so that others can tell when it has died.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Badge {
    pub pid: u32,
    pub fd: i32,
    pub inode: u64,
}

/// One member's hold on a file. The file lasts for as long as any member holds it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Holding {
    pub room: Room,
    pub state: State,
    /// When it was last used, unless it is in use now.
    pub idle_since: Option<Uptime>,
}

/// The place of one file in the cache. All its holders have the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Room {
    pub number: u64,
    pub piece: Piece,
    pub len: u64,
    pub tier: Tier,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum State {
    Filling,
    /// Others may open it as this descriptor of the member.
    Whole(i32),
    /// It was freed, abandoned or damaged, and only waits for its last reader.
    Retired,
}

/// A whole copy that another process has open.
pub(crate) struct Offer {
    pub(super) room: Room,
    pub(super) pid: u32,
    pub(super) fd: i32,
}

/// How many bytes the machine's cache may hold.
#[derive(Clone, Copy, Debug)]
pub(super) struct Budget {
    pub memory: u64,
    pub disk: u64,
}

/// Where a new copy can go.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Placement {
    In(Tier),
    /// Members have been asked to drop some idle copies, and then there will be room.
    Soon,
    /// Copies that are in use take up all the room.
    Nowhere,
}

/// A member that has not written for this long is paused: it will neither fill nor drop anything.
const AWAKE: Duration = Duration::from_millis(2500);
/// A copy that was used this recently stays, and the newcomer goes to disk. Otherwise tables that
/// are all in demand, and do not all fit in memory, would be fetched again and again.
const WARM: Duration = Duration::from_secs(2);
const CROWDED: Duration = Duration::from_millis(300);

impl Piece {
    pub fn whole(table: TableId) -> Piece {
        Piece { table, chunk: None }
    }
}

impl Budget {
    /// The part of the memory that is set aside for small copies, so that they need ask nobody.
    pub fn small(self) -> u64 {
        self.memory / 8
    }

    pub fn shared_memory(self) -> u64 {
        self.memory - self.small()
    }
}

impl Machine {
    pub fn write(&mut self, member: Member) {
        self.members.retain(|other| other.badge != member.badge);
        self.members.push(member);
    }

    pub fn offers(&self, piece: Piece) -> impl Iterator<Item = Offer> {
        self.holdings().filter_map(move |(member, holding)| match holding.state {
            State::Whole(fd) if holding.room.piece == piece => {
                Some(Offer { room: holding.room, pid: member.badge.pid, fd })
            }
            _ => None,
        })
    }

    /// Who is fetching `piece`, and into which room.
    pub fn filler(&self, piece: Piece, now: Uptime) -> Option<(Badge, u64)> {
        let fills = |it: &Holding| it.room.piece == piece && it.state == State::Filling;
        let mut fillers = self.holdings().filter(|(member, it)| fills(it) && member.is_awake(now));
        fillers.next().map(|(member, holding)| (member.badge, holding.room.number))
    }

    pub fn is_filling(&self, now: Uptime) -> bool {
        self.holdings().any(|(member, it)| it.state == State::Filling && member.is_awake(now))
    }

    pub fn oldest_waiter(&self, now: Uptime) -> Option<Uptime> {
        self.members.iter().filter(|it| it.is_awake(now)).filter_map(|it| it.oldest_waiter).min()
    }

    /// The bytes of all files in a tier.
    pub fn used(&self, tier: Tier) -> u64 {
        self.files(tier, Uptime::ZERO).values().map(|file| file.len).sum()
    }

    /// A member's part of those bytes: each file is divided among its holders.
    pub fn share(&self, of: Badge, tier: Tier) -> u64 {
        let files = self.files(tier, Uptime::ZERO);
        let own = self.holdings().filter(|(member, _)| member.badge == of);
        own.filter_map(|(_, holding)| files.get(&holding.room.number))
            .map(|file| file.len.div_ceil(file.holders))
            .sum()
    }

    /// How many bytes of `table` all members have fetched for partial reads.
    pub fn excerpted(&self, table: TableId) -> u64 {
        let all = self.members.iter().flat_map(|member| &member.excerpted);
        all.filter(|&&(of, _)| of == table).map(|(_, bytes)| bytes).sum()
    }

    pub fn small_bytes(&self) -> u64 {
        self.members.iter().map(|member| member.small_bytes).sum()
    }

    /// Finds room for `len` bytes. Only if `is_patient` does it wait for memory when the disk is free.
    pub fn place(&mut self, len: u64, budget: Budget, is_patient: bool, now: Uptime) -> Placement {
        let (memory, disk) = (self.memory_limit(budget), budget.disk);
        let cold = now.saturating_sub(WARM);
        if self.used(Tier::Memory) + len <= memory {
            Placement::In(Tier::Memory)
        } else if is_patient && self.evict(Tier::Memory, len, memory, cold, now) {
            Placement::Soon
        } else if self.used(Tier::Disk) + len <= disk {
            Placement::In(Tier::Disk)
        } else if self.evict(Tier::Memory, len, memory, now, now)
            || self.evict(Tier::Disk, len, disk, now, now)
        {
            Placement::Soon
        } else {
            self.crowded_until = now + CROWDED;
            Placement::Nowhere
        }
    }

    /// Has idle copies make way for what is being put, whose bytes exist whether or not they fit.
    pub fn make_way_for_puts(&mut self, budget: Budget, now: Uptime) {
        let limit = self.memory_limit(budget);
        if self.used(Tier::Memory) > limit && !self.evict(Tier::Memory, 0, limit, now, now) {
            (self.evict_until[Tier::Memory as usize], self.crowded_until) = (now, now + CROWDED);
        }
    }

    fn memory_limit(&self, budget: Budget) -> u64 {
        let putting: u64 = self.members.iter().map(|member| member.putting_bytes).sum();
        budget.memory.saturating_sub(budget.small().max(self.small_bytes()) + putting)
    }

    /// Asks for the longest idle files to go, if those idle since `latest` make room for `len`.
    fn evict(&mut self, tier: Tier, len: u64, limit: u64, latest: Uptime, now: Uptime) -> bool {
        let files = self.files(tier, now).into_values();
        let mut idle: Vec<_> = files
            .filter_map(|file| Some((file.idle_since.filter(|&since| since <= latest)?, file.len)))
            .collect();
        idle.sort_unstable();
        let needed = (self.used(tier) + len).saturating_sub(limit);
        let (mut freed, mut until) = (0, Uptime::ZERO);
        // A little more than is needed, so that the next few copies need not wait.
        for (since, len) in idle {
            if freed < needed || freed + len <= needed + limit / 16 {
                (freed, until) = (freed + len, since);
            } else {
                break;
            }
        }
        if freed >= needed {
            (self.evict_until[tier as usize], self.crowded_until) = (until, now + CROWDED);
        }
        freed >= needed
    }

    fn holdings(&self) -> impl Iterator<Item = (&Member, &Holding)> {
        self.members.iter().flat_map(|member| member.holdings.iter().map(move |it| (member, it)))
    }

    fn files(&self, tier: Tier, now: Uptime) -> FxHashMap<u64, SharedFile> {
        let mut files = FxHashMap::default();
        for (member, holding) in self.holdings().filter(|(_, it)| it.room.tier == tier) {
            let (len, idle_since) = (holding.room.len, Some(Uptime::ZERO));
            let unheld = SharedFile { len, holders: 0, idle_since };
            let file = files.entry(holding.room.number).or_insert(unheld);
            let since = holding.idle_since.filter(|_| member.is_awake(now));
            file.idle_since = file.idle_since.zip(since).map(|(ours, theirs)| ours.max(theirs));
            file.holders += 1;
        }
        files
    }
}

/// What all the holders of a file say of it together.
struct SharedFile {
    len: u64,
    holders: u64,
    idle_since: Option<Uptime>,
}

impl Member {
    fn is_awake(&self, now: Uptime) -> bool {
        now < self.written_at + AWAKE
    }
}

#[cfg(test)]
mod tests {
    use allback_protocol::BankId;

    use super::*;

    const NOW: Uptime = Uptime::from_secs(100);
    /// Seventy bytes of the memory are for shared copies.
    const BUDGET: Budget = Budget { memory: 80, disk: 40 };

    /// A member that holds these files of 30 bytes, each idle since that second.
    fn member(pid: u32, files: &[(u64, Option<u64>)]) -> Member {
        let holding = |&(number, idle_since): &(u64, Option<u64>)| {
            let piece = Piece::whole(TableId::new(BankId::FIRST, number));
            let room = Room { number, piece, len: 30, tier: Tier::Memory };
            Holding { room, state: State::Whole(3), idle_since: idle_since.map(Uptime::from_secs) }
        };
        Member {
            badge: Badge { pid, ..Badge::default() },
            worker: None,
            written_at: NOW,
            small_bytes: 0,
            putting_bytes: 0,
            oldest_waiter: None,
            excerpted: Vec::new(),
            holdings: files.iter().map(holding).collect(),
        }
    }

    fn place(members: Vec<Member>, len: u64) -> (Placement, u64) {
        let mut machine = Machine { members, ..Machine::default() };
        (machine.place(len, BUDGET, true, NOW), machine.evict_until[0].as_secs())
    }

    #[test]
    fn a_file_counts_once_and_is_as_warm_as_its_warmest_holder() {
        let members =
            || vec![member(1, &[(1, Some(10)), (2, Some(20))]), member(2, &[(1, Some(30))])];
        assert_eq!(place(members(), 10), (Placement::In(Tier::Memory), 0));
        assert_eq!(place(members(), 40), (Placement::Soon, 20));
        assert_eq!(place(members(), 41), (Placement::Soon, 30));
        assert_eq!(place(members(), 71), (Placement::Nowhere, 0));
    }

    #[test]
    fn warm_copies_go_only_when_the_disk_has_no_room() {
        let members = || vec![member(1, &[(1, Some(99)), (2, Some(100))])];
        assert_eq!(place(members(), 40), (Placement::In(Tier::Disk), 0));
        assert_eq!(place(members(), 41), (Placement::Soon, 100));
    }

    #[test]
    fn nobody_waits_for_a_paused_member() {
        let paused = Member { written_at: NOW - AWAKE, ..member(1, &[(1, Some(1)), (2, Some(2))]) };
        assert_eq!(place(vec![paused], 40), (Placement::In(Tier::Disk), 0));
    }

    #[test]
    fn puts_take_room_from_copies() {
        let putter = Member { putting_bytes: 35, ..member(1, &[(1, None)]) };
        assert_eq!(place(vec![putter], 10), (Placement::In(Tier::Disk), 0));
    }
}
