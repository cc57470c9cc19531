//! What the workers of one machine have cached, and where one more copy can go. It has no I/O.
//!
//! Each worker is a **member**, and describes only itself here. Nothing in this is trusted for more
//! than speed and the budget: a file proves by itself which table it holds.

use std::time::Duration;

use allback_protocol::{JobId, TableId, WorkerId};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

/// The time since the machine started, on which all its processes agree.
pub(crate) type Uptime = Duration;

/// A table of which a reader wants a copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Wanted {
    pub table: TableId,
    pub len: u64,
    pub job: Option<JobId>,
}

/// How much a reader needs its copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Need {
    /// It can rent instead, so the copy goes in memory or nowhere.
    Optional,
    /// It can wait for other workers to make room in memory.
    Soon,
    Now,
}

/// Where a copy's bytes are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Tier {
    Memory,
    Disk,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Machine {
    pub members: Vec<Member>,
    /// For each tier: members are to drop the idle copies that they have not used since.
    pub evict_until: [Uptime; 2],
    /// Until then somebody wants room, and members are to answer at once.
    pub crowded_until: Uptime,
    /// The latest last.
    misses: Vec<Miss>,
    /// The oldest first.
    wants: Vec<Want>,
}

/// A table for which readers have found no room.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Want {
    table: TableId,
    since: Uptime,
    asked_at: Uptime,
}

/// A table that the machine has paid for doing without: by renting it, or by evicting it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Miss {
    table: TableId,
    since: Uptime,
    rent: u64,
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
    /// The tables that it waits for another member to fetch.
    pub follows: Vec<TableId>,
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
    pub table: TableId,
    pub len: u64,
    /// For which it was fetched.
    pub job: Option<JobId>,
    pub made_at: Uptime,
    pub tier: Tier,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum State {
    Filling,
    /// Others may open it as this descriptor of the member.
    Whole(i32),
    /// It was freed, abandoned or damaged, and only waits for its last reader. Or it is no file that others could open.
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
    /// How many large tables it may fetch at once.
    pub transfers: u64,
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
const CROWDED: Duration = Duration::from_millis(300);
/// A reader that waits for room asks for it more often than this.
const STILL_WANTED: Duration = Duration::from_millis(500);
/// A task that has given up waiting, and runs again within this time, keeps its table's place in the line.
const WANT_MEMORY: Duration = Duration::from_secs(60);
/// The most that one fetch has on its way at a time, roughly.
const WINDOW: u64 = 16 << 20;
/// Each is a line in the index.
const MAX_MISSES: usize = 256;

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

    pub fn offers(&self, table: TableId) -> impl Iterator<Item = Offer> {
        self.holdings().filter_map(move |(member, holding)| match holding.state {
            State::Whole(fd) if holding.room.table == table => {
                Some(Offer { room: holding.room, pid: member.badge.pid, fd })
            }
            _ => None,
        })
    }

    /// Who is fetching `table`, and into which room.
    pub fn filler(&self, table: TableId, now: Uptime) -> Option<(Badge, u64)> {
        let fills = |it: &Holding| it.room.table == table && it.state == State::Filling;
        let mut fillers = self.holdings().filter(|(member, it)| fills(it) && member.is_awake(now));
        fillers.next().map(|(member, holding)| (member.badge, holding.room.number))
    }

    pub fn is_filling(&self, now: Uptime) -> bool {
        self.fills(now).next().is_some()
    }

    pub fn is_followed(&self, table: TableId, now: Uptime) -> bool {
        self.members.iter().any(|it| it.is_awake(now) && it.follows.contains(&table))
    }

    pub fn holds(&self, room: &Room) -> bool {
        self.holdings().any(|(_, it)| it.room == *room)
    }

    /// Whether one more fetch may begin. The jobs that are fetching share the machine's transfers
    /// evenly, and each has at least one. No fetch counts for more than the newcomer's own size, so
    /// a small table does not wait for large ones.
    pub fn has_turn(&self, wanted: Wanted, budget: Budget, now: Uptime) -> bool {
        let (mut jobs, mut taken) = (FxHashSet::from_iter([wanted.job]), 0);
        for room in self.fills(now) {
            jobs.insert(room.job);
            taken += if room.job == wanted.job { room.len.min(wanted.len).min(WINDOW) } else { 0 };
        }
        taken < (budget.transfers / jobs.len() as u64).max(1) * WINDOW
    }

    pub fn oldest_waiter(&self, now: Uptime) -> Option<Uptime> {
        self.members.iter().filter(|it| it.is_awake(now)).filter_map(|it| it.oldest_waiter).min()
    }

    /// Whether readers that hold nothing must wait before they map even a table that is cached. Otherwise they
    /// could keep small tables in use for ever, and a large one would never find room.
    ///
    /// The oldest want has them wait from its 1st second to its 2nd, from its 4th to its 8th, and so on. One of those
    /// turns outlasts the runs that are in its way. Between them the others go on, since a mapping may be kept for good.
    pub fn is_making_room(&self, now: Uptime) -> bool {
        let oldest = self.wants.iter().find(|it| now < it.asked_at + STILL_WANTED);
        let doublings =
            oldest.and_then(|it| now.saturating_sub(it.since).as_secs().checked_ilog2());
        doublings.is_some_and(|it| it % 2 == 0)
    }

    pub fn wants(&self, table: TableId) -> bool {
        self.wants.iter().any(|it| it.table == table)
    }

    /// Whether it has lately evicted or rented `table`.
    pub fn has_missed(&self, table: TableId) -> bool {
        self.misses.iter().any(|it| it.table == table)
    }

    pub fn has_memory_for(&self, len: u64, budget: Budget) -> bool {
        self.used(Tier::Memory) + len <= self.memory_limit(budget)
    }

    /// The bytes of all files in a tier.
    pub fn used(&self, tier: Tier) -> u64 {
        self.files(tier, Uptime::ZERO).values().map(|file| file.len).sum()
    }

    /// The bytes that no eviction would give back: of the files that are not idle, and of puts.
    pub fn in_use(&self, now: Uptime) -> u64 {
        let files = [Tier::Memory, Tier::Disk].map(|tier| self.files(tier, now).into_values());
        let files = files.into_iter().flatten().filter(|file| file.idle_since.is_none());
        files.map(|file| file.len).chain(self.members.iter().map(|it| it.putting_bytes)).sum()
    }

    /// A member's part of the bytes in a tier: each file is divided among its holders.
    pub fn share(&self, of: Badge, tier: Tier) -> u64 {
        let files = self.files(tier, Uptime::ZERO);
        let own = self.holdings().filter(|(member, _)| member.badge == of);
        own.filter_map(|(_, holding)| files.get(&holding.room.number))
            .map(|file| file.len.div_ceil(file.holders))
            .sum()
    }

    /// Adds to the rent for `table`, and says whether that has now come to `price`.
    pub fn pay_rent(&mut self, table: TableId, rent: u64, price: u64, now: Uptime) -> bool {
        let miss = self.take_miss(table).unwrap_or(Miss { table, since: now, rent: 0 });
        let (rent, is_paid) = (miss.rent + rent, miss.rent + rent > price);
        self.note_miss(Miss { rent: if is_paid { 0 } else { rent }, ..miss });
        is_paid
    }

    pub fn small_bytes(&self) -> u64 {
        self.members.iter().map(|member| member.small_bytes).sum()
    }

    /// Finds room for a copy.
    ///
    /// It displaces only copies that have been idle for as long as the machine has missed it: since
    /// it was first rented, or was evicted, or else since the fetches now running began. Otherwise
    /// tables that are all in demand, and do not all fit in memory, would be fetched again and again.
    pub fn place(&mut self, wanted: Wanted, need: Need, budget: Budget, now: Uptime) -> Placement {
        let (Wanted { table, len, .. }, memory) = (wanted, self.memory_limit(budget));
        let missed = self.misses.iter().filter(|it| it.table == table).map(|it| it.since);
        let missed = missed.chain(self.fills(now).map(|room| room.made_at)).fold(now, Uptime::min);
        let placement = if self.has_memory_for(len, budget) {
            Placement::In(Tier::Memory)
        } else if need != Need::Now && self.evict(Tier::Memory, len, memory, missed, now) {
            Placement::Soon
        } else if need == Need::Optional {
            Placement::Nowhere
        } else if self.used(Tier::Disk) + len <= budget.disk {
            Placement::In(Tier::Disk)
        } else if self.evict(Tier::Memory, len, memory, now, now)
            || self.evict(Tier::Disk, len, budget.disk, now, now)
        {
            Placement::Soon
        } else {
            self.crowded_until = now + CROWDED;
            Placement::Nowhere
        };
        if placement != Placement::Soon {
            self.take_miss(table);
        }
        self.wants.retain(|it| now < it.asked_at + WANT_MEMORY);
        match (&placement, self.wants.iter().position(|it| it.table == table)) {
            (Placement::In(_), Some(at)) => _ = self.wants.remove(at),
            _ if need == Need::Optional => {}
            (_, Some(at)) => self.wants[at].asked_at = now,
            (Placement::Soon | Placement::Nowhere, None) if self.wants.len() < MAX_MISSES => {
                self.wants.push(Want { table, since: now, asked_at: now })
            }
            _ => {}
        }
        placement
    }

    /// Has idle copies on disk make way for saved ones. They may take half of what those leave.
    pub fn make_way_on_disk(&mut self, free: u64, now: Uptime) {
        self.make_way(Tier::Disk, (self.used(Tier::Disk) + free) / 2, now);
    }

    /// Has idle copies make way for what is being put, whose bytes exist whether or not they fit.
    pub fn make_way_for_puts(&mut self, budget: Budget, now: Uptime) {
        self.make_way(Tier::Memory, self.memory_limit(budget), now);
    }

    /// Has idle copies in memory make way for a lock of `len` bytes, which must leave as many free.
    pub fn make_way_for_a_lock(&mut self, len: u64, now: Uptime) {
        self.make_way(Tier::Memory, self.used(Tier::Memory).saturating_sub(2 * len), now);
    }

    fn make_way(&mut self, tier: Tier, limit: u64, now: Uptime) {
        if self.used(tier) > limit && !self.evict(tier, 0, limit, now, now) {
            (self.evict_until[tier as usize], self.crowded_until) = (now, now + CROWDED);
        }
    }

    fn take_miss(&mut self, table: TableId) -> Option<Miss> {
        self.misses.extract_if(.., |miss| miss.table == table).last()
    }

    fn note_miss(&mut self, miss: Miss) {
        self.take_miss(miss.table);
        self.misses.drain(..(self.misses.len() + 1).saturating_sub(MAX_MISSES));
        self.misses.push(miss);
    }

    fn memory_limit(&self, budget: Budget) -> u64 {
        let putting: u64 = self.members.iter().map(|member| member.putting_bytes).sum();
        budget.memory.saturating_sub(budget.small().max(self.small_bytes()) + putting)
    }

    /// Asks for the longest idle files to go, if those idle since `latest` make room for `len`.
    fn evict(&mut self, tier: Tier, len: u64, limit: u64, latest: Uptime, now: Uptime) -> bool {
        let files = self.files(tier, now).into_values();
        let is_idle = |file: &SharedFile| file.idle_since.is_some_and(|since| since <= latest);
        let mut idle: Vec<_> = files.filter(is_idle).collect();
        idle.sort_unstable_by_key(|file| file.idle_since);
        let needed = (self.used(tier) + len).saturating_sub(limit);
        let (mut freed, mut victims) = (0, Vec::new());
        for SharedFile { table, len, idle_since, .. } in idle {
            // A little more than is needed, so that the next few copies need not wait.
            if freed >= needed && freed + len > needed + limit / 16 {
                break;
            }
            freed += len;
            victims.extend(idle_since.map(|since| Miss { table, since, rent: 0 }));
        }
        if freed >= needed {
            let until = victims.last().map_or(Uptime::ZERO, |miss| miss.since);
            (self.evict_until[tier as usize], self.crowded_until) = (until, now + CROWDED);
            victims.into_iter().for_each(|miss| self.note_miss(miss));
        }
        freed >= needed
    }

    /// The rooms that are being filled by members that are awake.
    fn fills(&self, now: Uptime) -> impl Iterator<Item = &Room> {
        let is_filling = move |by: &Member, state| state == State::Filling && by.is_awake(now);
        self.holdings().filter(move |(by, it)| is_filling(by, it.state)).map(|(_, it)| &it.room)
    }

    fn holdings(&self) -> impl Iterator<Item = (&Member, &Holding)> {
        self.members.iter().flat_map(|member| member.holdings.iter().map(move |it| (member, it)))
    }

    fn files(&self, tier: Tier, now: Uptime) -> FxHashMap<u64, SharedFile> {
        let mut files = FxHashMap::default();
        for (member, holding) in self.holdings().filter(|(_, it)| it.room.tier == tier) {
            let (Room { table, len, .. }, idle_since) = (holding.room, Some(Uptime::ZERO));
            let unheld = SharedFile { table, len, holders: 0, idle_since };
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
    table: TableId,
    len: u64,
    holders: u64,
    idle_since: Option<Uptime>,
}

impl Member {
    /// Whether other members may be waiting for it.
    pub fn is_awaited(&self) -> bool {
        self.oldest_waiter.is_some() || self.holdings.iter().any(|it| it.state == State::Filling)
    }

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
    const BUDGET: Budget = Budget { memory: 80, disk: 40, transfers: 4 };

    fn table(serial: u64) -> TableId {
        TableId::new(BankId::FIRST, serial)
    }

    fn wanted(serial: u64, len: u64) -> Wanted {
        Wanted { table: table(serial), len, job: None }
    }

    /// A member that holds these files of 30 bytes, each idle since that second.
    fn member(pid: u32, files: &[(u64, Option<u64>)]) -> Member {
        let holding = |&(number, idle_since): &(u64, Option<u64>)| {
            let room = Room {
                number,
                table: table(number),
                len: 30,
                job: None,
                made_at: NOW,
                tier: Tier::Memory,
            };
            Holding { room, state: State::Whole(3), idle_since: idle_since.map(Uptime::from_secs) }
        };
        Member {
            badge: Badge { pid, ..Badge::default() },
            worker: None,
            written_at: NOW,
            small_bytes: 0,
            putting_bytes: 0,
            oldest_waiter: None,
            follows: Vec::new(),
            holdings: files.iter().map(holding).collect(),
        }
    }

    fn place(members: Vec<Member>, len: u64) -> (Placement, u64) {
        let mut machine = Machine { members, ..Machine::default() };
        (machine.place(wanted(9, len), Need::Soon, BUDGET, NOW), machine.evict_until[0].as_secs())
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
    fn a_table_that_comes_back_displaces_those_used_meanwhile_only_when_the_disk_has_no_room() {
        let members = vec![member(1, &[(1, Some(98)), (2, Some(99))])];
        let mut machine = Machine { members, ..Machine::default() };
        assert_eq!(machine.place(wanted(3, 30), Need::Soon, BUDGET, NOW), Placement::Soon);
        machine.members = vec![member(1, &[(2, Some(99)), (3, Some(100))])];
        let place = |len| machine.clone().place(wanted(1, len), Need::Soon, BUDGET, NOW);
        assert_eq!((place(40), place(41)), (Placement::In(Tier::Disk), Placement::Soon));
    }

    #[test]
    fn a_new_table_leaves_alone_those_that_were_used_during_a_running_fetch() {
        for (began, placement) in [(97, Placement::In(Tier::Disk)), (98, Placement::Soon)] {
            let mut holder = member(1, &[(1, Some(98)), (2, None)]);
            holder.holdings[1].state = State::Filling;
            holder.holdings[1].room.made_at = Uptime::from_secs(began);
            assert_eq!(place(vec![holder], 30).0, placement);
        }
    }

    #[test]
    fn a_table_is_bought_only_in_place_of_those_that_were_idle_while_it_was_rented() {
        for (began, placement) in [(49, Placement::Nowhere), (50, Placement::Soon)] {
            let members = vec![member(1, &[(1, Some(50)), (2, Some(99))])];
            let mut machine = Machine { members, ..Machine::default() };
            assert!(!machine.pay_rent(table(3), 30, 30, Uptime::from_secs(began)));
            assert!(machine.pay_rent(table(3), 1, 30, NOW));
            assert_eq!(machine.place(wanted(3, 30), Need::Optional, BUDGET, NOW), placement);
        }
    }

    #[test]
    fn copies_on_disk_stay_until_they_take_more_than_is_left_there() {
        let mut holder = member(1, &[(1, Some(1)), (2, Some(2))]);
        holder.holdings.iter_mut().for_each(|it| it.room.tier = Tier::Disk);
        for (free, until) in [(60, 0), (59, 1)] {
            let mut machine = Machine { members: vec![holder.clone()], ..Machine::default() };
            machine.make_way_on_disk(free, NOW);
            assert_eq!(machine.evict_until[Tier::Disk as usize].as_secs(), until);
        }
    }

    #[test]
    fn jobs_share_the_transfers_and_small_tables_do_not_wait_for_large_ones() {
        let has_turn = |fetching: &[u64], job, len| {
            let job_of = |job| Some(JobId::new(BankId::FIRST, job));
            let mut filler = member(1, &vec![(1, None); fetching.len()]);
            for (it, &job) in filler.holdings.iter_mut().zip(fetching) {
                (it.state, it.room.len, it.room.job) = (State::Filling, 9 * WINDOW, job_of(job));
            }
            let machine = Machine { members: vec![filler], ..Machine::default() };
            machine.has_turn(Wanted { job: job_of(job), ..wanted(9, len) }, BUDGET, NOW)
        };
        assert!(has_turn(&[1, 1, 1], 1, WINDOW) && !has_turn(&[1, 1, 1, 1], 1, WINDOW));
        assert!(has_turn(&[1, 1, 1, 1, 2], 2, WINDOW) && !has_turn(&[1, 1, 2], 1, WINDOW));
        assert!(has_turn(&[1, 2, 3, 4, 5], 6, WINDOW) && has_turn(&[1, 1, 1, 1], 1, WINDOW / 2));
    }

    #[test]
    fn a_table_without_room_has_ever_longer_turns_while_it_is_asked_for() {
        let mut machine = Machine { members: vec![member(1, &[(1, None)])], ..Machine::default() };
        let at = |second| NOW + Uptime::from_secs(second);
        let turns = Vec::from_iter((0..18).filter(|&second| {
            machine.place(wanted(9, 50), Need::Now, BUDGET, at(second));
            machine.is_making_room(at(second))
        }));
        assert_eq!(turns, [1, 4, 5, 6, 7, 16, 17]);
        assert!(!machine.is_making_room(at(18)), "its reader has gone");
        machine.members.clear();
        machine.place(wanted(9, 50), Need::Now, BUDGET, at(18));
        assert!(!machine.is_making_room(at(18)), "it has its room");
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
