//! The scenarios: each is a cluster and a list of faults.

use std::path::Path;

use anyhow::Result;

use super::cluster::{Cluster, Layout, Load};
use super::faults::Behind::*;
use super::faults::Fault::{self, *};
use super::faults::Harm::*;
use super::faults::Who::*;
use super::weather::Weather;
use crate::load::WIDEST;
use crate::load::client::Mix;
use crate::load::pace::WITHOUT_NAMES_MS;
use crate::record::{self, Entry, SECOND};
use crate::trouble::Trouble::*;

pub struct Scenario {
    pub name: &'static str,
    layout: Layout,
    rounds: u32,
    faults: &'static [Fault],
}

/// The share that every test run includes. One after another, these take about six minutes.
#[rustfmt::skip]
pub const QUICK: &[Scenario] = &[
    scenario("quick-last-moments", SHORT, 2, &[
        Crash(Worker), Crash(Leader), Crash(Worker), Kill(Worker), Crash(Client), Split(Leader, Followers, 1_500),
        Crash(Worker), PowerLoss(Bank),
    ]),
    scenario("quick-processes", USUAL, 1, &[
        Pause(Worker, 1_000), Pause(Worker, 4_000), Pause(Leader, 3_500), Pause(Client, 4_000), Kill(Leader),
        Crash(AllWorkers), Drain(Worker), PowerLoss(Everything),
    ]),
    scenario("quick-network", USUAL, 1, &[
        Cut(Machines(0), 4_000), Deaf(Worker, 4_000), Mute(Leader, 3_000), Split(Bank, OtherBanks, 3_000),
        Flap(Leader, 4_000), Vanish(Machines(0)), Intruder,
    ]),
    scenario("quick-disks", Layout { false_clocks: true, ..USUAL }, 1, &[
        ClockJump(Everything, YEAR), Disk(Machines(0), Old), Disk(Machines(0), Empty), Disk(Machines(0), Damaged),
        FullDisk(Machines(0), 2_000), StaleMajority,
    ]),
    scenario("quick-loans", LOANS, 1, &[Datagrams(LOSSY, &Crash(Owner)), Split(Worker, AllBanks, 4_000)]),
    scenario("quick-nesting", NESTING, 1, &[RestartApart(2_000), LateSeat(2_000)]),
    scenario("quick-stop-and-notice", mix(Mix::Hoard), 1, &[Stop, Turnover(3), StopAndKill(Leader), StopWithout(Follower)]),
    scenario("quick-bad-tasks", mix(Mix::BadTasks), 1, &[ServiceDown(300), Crash(Leader), Sick(Worker, 6_000), Crash(Worker)]),
    scenario("quick-five", Layout { load: Load::Rust(Mix::Heavy), ..FIVE }, 1, &[Disk(Machines(1), Empty), Kill(TwoReplicas), Beyond(Bank, Old)]),
];

/// The rest of a full run, longest first.
#[rustfmt::skip]
pub const FULL: &[Scenario] = &[
    // With no third bank for a witness, the write-off waits out the lease of 10 minutes.
    scenario("lease-runs-out", Layout { workers: 2, ..SHORT }, 1, &[Maroon(Nothing), Calm(5_000)]),
    scenario("lease-without-a-witness", Layout { workers: 2, ..SHORT }, 1, &[Maroon(Crashes), Calm(5_000)]),
    // On a busy machine it takes eight minutes to save a million tables.
    scenario("tail-cancel", Layout { slots: 128, ..mix(Mix::ManyTables) }, 1, &[CalmUntilTables(1_000_000, 700_000)]),
    scenario("zones-lost", Layout { zoned: true, ..FLEET }, 1, &[LoseZone(0, 25_000), LoseZone(1, 25_000), LoseZone(2, 25_000)]),
    scenario("service-calm", SERVICE, 1, &[Calm(45_000)]),
    scenario("service-processes", SERVICE, 1, SERVICE_PROCESSES),
    scenario("service-network", SERVICE, 1, SERVICE_NETWORK),
    scenario("service-banks", Layout { banks: 3, grows: true, workers: 3, ..SERVICE }, 1, &[
        Calm(3_000), Grow, Calm(15_000), Disk(Leader, Empty), Stop, Calm(6_000), RestartApart(3_000), Calm(6_000),
        Retire(&Crash(Leader)), Calm(6_000), Retire(&Crash(Worker)), Calm(20_000),
    ]),
    scenario("service-giants-calm", GIANTS, 1, &[Calm(45_000)]),
    scenario("service-giants-processes", GIANTS, 1, SERVICE_PROCESSES),
    scenario("service-giants-network", GIANTS, 1, SERVICE_NETWORK),
    // No client is killed, since one that restarts does not take its journeys up again. Their commands are.
    scenario("journeys-processes", JOURNEYS, 2, &[
        Again(4, &Crash(Worker)), Again(3, &Crash(Leader)), Pause(Worker, 4_000), Pause(Leader, 2_000), Crash(AllWorkers),
        Calm(2_000), Drain(Worker), Kill(Machines(0)), Pause(Bank, 4_000), Calm(2_000), PowerLoss(AllBanks), Calm(6_000),
    ]),
    scenario("journeys-network", JOURNEYS, 1, &[
        Cut(Worker, 4_000), Split(Bank, OtherBanks, 4_000), Calm(3_000), Mute(Leader, 3_000), Deaf(Worker, 4_000),
        Cut(Client, 4_000), Vanish(Machines(0)), Flap(BankAndWorkers, 5_000), Calm(3_000), Lossy(10, 4_000),
        Datagrams(LOSSY, &Crash(Worker)), Split(Bank, OtherBanks, 12_000), Calm(6_000),
    ]),
    scenario("journeys-banks", Layout { banks: 3, grows: true, workers: 3, ..JOURNEYS }, 1, &[
        Calm(3_000), Grow, Calm(3_000), Disk(Machines(0), Empty), Stop, Calm(3_000), Disk(Leader, Old), RestartApart(3_000),
        Calm(3_000), Retire(&Crash(Leader)), Calm(3_000), Retire(&Crash(Worker)), Calm(6_000),
    ]),
    // Each time, a third of the workers lose their disks at once, and with those some tables.
    scenario("journeys-rewinds", Layout { workers: 6, ..mix(Mix::Survivors) }, 1, &[
        Calm(2_000), Disk(Third, Empty), Calm(8_000), Disk(Third, Empty), Crash(Leader), Calm(8_000), Disk(Third, Empty),
        Calm(20_000),
    ]),
    scenario("keepsakes", mix(Mix::Keepsakes), 1, &[Calm(5_000), Disk(AllWorkers, Empty), Calm(3_000)]),
    // One job lasts through all of this, and no machine does. Every seat moves twice.
    scenario("nomads-calm", NOMADS, 1, &[
        Again(3, &At(0, &HandOver(Eldest, &Calm(0)))), Again(3, &At(1, &HandOver(Eldest, &Calm(0)))), Turnover(4),
        At(0, &HandOver(Bank, &Calm(0))), At(1, &HandOver(Bank, &Calm(0))), Notice(Third, 10_000), PowerLoss(AllBanks),
        Calm(6_000),
    ]),
    scenario("nomads-faults", NOMADS, 1, &[
        At(0, &HandOver(Bank, &Pause(Leader, 2_000))), At(1, &HandOver(Bank, &Pause(BankNumber(0), 4_000))), Turnover(4),
        At(0, &HandOver(Bank, &Pause(AllWorkers, 4_000))), PowerLoss(AllBanks),
        At(1, &HandOver(Bank, &Cut(Follower, 3_000))), Crash(AllWorkers), Turnover(6), Calm(6_000),
    ]),
    scenario("unwell-sick", FLEET, 1, &[Sick(Worker, 20_000), Again(5, &ServiceDown(300)), Crash(Leader), Sick(Third, 20_000)]),
    scenario("unwell-slow", FLEET, 1, &[Sluggish(Worker, 20_000), Crash(Leader), Sluggish(Third, 20_000)]),
    scenario("unwell-loans", LOANS, 1, &[Datagrams(LOSSY, &Sick(Owner, 10_000)), ServiceDown(300), Sluggish(Worker, 15_000)]),
    scenario("unwell-crashing", Layout { workers: 6, ..SHORT }, 1, &[Crashing(Third, 20_000), Crash(Leader)]),
    scenario("unwell-provers", Layout { load: Load::Rust(Mix::BadProvers), ..PROVERS }, 1, &[
        Sick(Third, 15_000), Crash(Leader), ServiceDown(300), Crash(Worker),
    ]),
    scenario("unwell-python", PYTHON, 1, &[Sick(Worker, 15_000), Crash(Leader), Crashing(Worker, 15_000)]),
    scenario("homes-first-bank-down", HOMES, 1, &[FirstBankDown { silent: false }, FirstBankDown { silent: true }]),
    scenario("homes-retire", Layout { banks: 4, workers: 2, ..HOMES }, 1, &[
        Calm(3_000), Retire(&Crash(Leader)), Retire(&At(0, &Crash(Leader))), Retire(&Split(Bank, OtherBanks, 2_000)),
        PowerLoss(AllBanks),
    ]),
    scenario("homes-write-off", FOUR_BANKS, 1, &[WriteOff(4_000), Calm(5_000), Crash(Worker), PowerLoss(Everything)]),
    scenario("lease-crashes", Layout { banks: 3, workers: 2, ..SHORT }, 1, &[Maroon(Crashes), Calm(5_000)]),
    scenario("lease-glimpse", Layout { banks: 3, workers: 2, ..SHORT }, 1, &[Maroon(Glimpse), Calm(5_000)]),
    scenario("lease-sleep", Layout { banks: 3, workers: 2, ..SHORT }, 1, &[Maroon(Sleep), Calm(5_000)]),
    scenario("homes-lines-outage", Layout { load: Load::Rust(Mix::Lines), workers: 2, ..HOMES_OUTAGE }, 1, &[Calm(3_000), Outage(40_000)]),
    scenario("homes-kept-outage", Layout { load: Load::Rust(Mix::KeptLines), workers: 2, ..HOMES_OUTAGE }, 1, &[Calm(3_000), Outage(40_000)]),
    scenario("homes-loans-outage", HOMES_OUTAGE, 1, &[
        Outage(40_000), Calm(3_000), Datagrams(LOSSY, &Split(BankNumber(2), OtherBanks, 15_000)),
    ]),
    scenario("homes-stranded", Layout { load: Load::Rust(Mix::Stranded), ..HOMES_OUTAGE }, 1, &[CalmUntilTried, Calm(5_000), Outage(40_000)]),
    scenario("homes-results", HOMES, 1, &[
        Calm(3_000), Disk(Leader, Empty), PowerLoss(AllBanks), Disk(Leader, Damaged), Stop, RollingEmpty,
    ]),
    scenario("homes-stale-reads", mix(Mix::Reads), 1, &[
        At(0, &Depose(0)), At(1, &Depose(0)), At(0, &Depose(900)), At(1, &Depose(900)), At(0, &Depose(1_800)),
        At(1, &Depose(1_800)),
    ]),
    scenario("stop-everything", mix(Mix::Hoard), 3, STOPS),
    scenario("stop-cramped", Layout { banks: 2, workers: 2, ..HOMES }, 1, &[Calm(10_000), StopCramped, Calm(5_000)]),
    scenario("stop-goals", Layout { banks: 3, workers: 3, ..GOALS }, 1, STOPS),
    scenario("stop-nesting", NESTING, 1, STOPS),
    scenario("stop-bounds", BOUNDS, 1, STOPS),
    scenario("stop-frontier", mix(Mix::Frontier), 1, STOPS_ON_DISK),
    scenario("stop-seen-keys", mix(Mix::Marks), 1, STOPS_ON_DISK),
    scenario("notice-third", FLEET, 8, &[Notice(Third, 10_000)]),
    scenario("notice-turnover", FLEET, 1, &[Turnover(1), Turnover(3), Crash(Leader), Turnover(4), Turnover(6)]),
    // Nobody is left to take their copies, so they must not say that their folders can go.
    scenario("notice-everyone", mix(Mix::Hoard), 1, &[Notice(AllWorkers, 40_000)]),
    scenario("notice-all-but-one", mix(Mix::Hoard), 1, &[Notice(OtherWorkers, 40_000)]),
    // No client is killed, since one that restarts would not mend its parked tasks.
    scenario("bad-tasks", mix(Mix::BadTasks), 1, &[
        Calm(5_000), Crash(Worker), At(0, &Crash(Leader)), Crash(AllWorkers), Pause(Worker, 4_000), Stop,
        Split(Bank, OtherBanks, 4_000), Drain(Worker), PowerLoss(AllBanks), At(0, &Disk(Leader, Empty)),
    ]),
    scenario("resources-slots", Layout { slots: WIDEST as usize, ..mix(Mix::Wide) }, 1, PROCESSES),
    scenario("resources-memory", Layout { slots: 8, ..mix(Mix::Gluttons) }, 1, &[
        Calm(25_000), Crash(Leader), Calm(5_000), Crash(Worker), Calm(10_000),
    ]),
    scenario("long-cuts", USUAL, 1, &[Cut(Machines(0), 65_000), Split(Bank, OtherBanks, 65_000)]),
    scenario("long-one-way", USUAL, 1, &[Deaf(BankAndWorkers, 65_000), Mute(Machines(0), 65_000)]),
    scenario("long-flap-and-pause", USUAL, 1, &[Flap(Machines(0), 65_000), Pause(Machines(0), 65_000)]),
    // No client is harmed, since one that restarts does not take these jobs up again.
    scenario("search-frontier", mix(Mix::Frontier), 3, ON_DISK),
    scenario("decay-volumes", mix(Mix::Frontier), 1, &[At(0, &Decay(Leader)), At(0, &Decay(Follower)), At(0, &Crash(Leader))]),
    scenario("decay-logs", mix(Mix::Graphs), 2, &[At(0, &Decay(Leader)), At(0, &Decay(Follower)), PowerLoss(AllBanks)]),
    scenario("archive-broken-disks", mix(Mix::Archive), 1, &[CalmUntilTried, BrokenDisks(3)]),
    scenario("archive-read-errors", mix(Mix::Archive), 1, &[
        CalmUntilTried, Storage(AllWorkers, Unreadable, 2_000), Calm(5_000), Repaired(30_000),
        Storage(AllWorkers, Unreadable, 10_000), Calm(5_000), Repaired(30_000),
    ]),
    scenario("archive-slow-disks", mix(Mix::Archive), 1, &[
        CalmUntilTried, Storage(Keeper, Slow, 10_000), Storage(AllWorkers, Slow, 10_000), Repaired(30_000),
    ]),
    // A copy then takes 20 s from the one disk that is left, which may have to send four.
    scenario("archive-slow-repair", mix(Mix::LargeArchive), 1, &[
        CalmUntilTried, NarrowWorkers(40), Again(2, &Disk(Keeper, Empty)), Repaired(150_000), NarrowWorkers(10_000),
    ]),
    scenario("archive-wandering", mix(Mix::Wandering), 1, &[CalmUntilTried, Pause(Follower, 100), Calm(15_000), Repaired(30_000)]),
    // The pauses are too short for a fence, or for a circle.
    scenario("lines-pauses", LINES, 2, SHORT_PAUSES),
    scenario("lines-kept-pauses", Layout { load: Load::Rust(Mix::KeptLines), ..LINES }, 2, SHORT_PAUSES),
    scenario("lines-outage", Layout { load: Load::Rust(Mix::Lines), workers: 2, ..OUTAGE }, 1, &[Calm(3_000), Outage(40_000)]),
    scenario("lines-kept-outage", Layout { load: Load::Rust(Mix::KeptLines), workers: 2, ..OUTAGE }, 1, &[Calm(3_000), Outage(40_000)]),
    scenario("questions", mix(Mix::Questions), 1, &[
        Watched(&Calm(5_000)), Watched(&Crash(Leader)), Watched(&Crash(Worker)), Watched(&Split(Bank, OtherBanks, 3_000)),
    ]),
    // A replica that has diverged shows it only once it leads.
    scenario("graphs-snapshots", mix(Mix::Graphs), 3, &[
        At(0, &AfterSnapshot(Follower)), At(0, &Disk(Follower, Empty)), At(0, &Crash(Leader)),
        At(0, &AfterSnapshot(Leader)), At(0, &Disk(Leader, Empty)), At(0, &Crash(Leader)),
    ]),
    scenario("graphs-rolling", mix(Mix::Graphs), 3, &[At(0, &Rolling), At(0, &RollingEmpty), At(1, &Rolling), At(1, &RollingEmpty)]),
    scenario("programs", Layout { slots: 8, ..mix(Mix::Programs) }, 1, &[
        Calm(15_000), Crash(Leader), Crash(AllWorkers), Calm(5_000), Pause(Workers(1, 2), 4_000), Calm(10_000),
    ]),
    scenario("vandals", USUAL, 1, &[Vandal, Crash(Everything)]),
    scenario("search-ring", mix(Mix::Ring), 1, &[Calm(3_000), Crash(Leader), Crash(Worker), CalmUntilTried]),
    scenario("search-marks", mix(Mix::Marks), 2, ON_DISK),
    // The bank keeps seen keys until their job is over, and must meanwhile hand its goals to others'
    // workers.
    scenario("search-marks-retire", Layout { banks: 3, workers: 2, ..mix(Mix::Marks) }, 1, &[Retire(&Calm(0))]),
    scenario("search-hangs", mix(Mix::Hangs), 1, &[
        Calm(70_000), Crash(Leader), Calm(3_000), Split(Bank, OtherBanks, 4_000), Pause(Worker, 4_000),
    ]),
    scenario("search-goals-processes", GOALS, 2, PROCESSES),
    scenario("search-goals-network", GOALS, 1, NETWORK),
    scenario("search-goals-restarts", Layout { banks: 3, workers: 3, ..GOALS }, 1, RESTARTS),
    scenario("search-goals-retire", Layout { banks: 4, workers: 2, ..GOALS }, 1, &[
        Retire(&Crash(Leader)), Restore, Retire(&Crash(Worker)), Datagrams(LOSSY, &Crash(Worker)),
    ]),
    scenario("search-goals-write-off", Layout { banks: 3, workers: 3, ..GOALS }, 1, &[WriteOff(2_000), Calm(5_000), Crash(Leader)]),
    scenario("search-bounds-processes", BOUNDS, 2, PROCESSES),
    scenario("search-bounds-network", BOUNDS, 1, NETWORK),
    scenario("search-bounds-datagrams", BOUNDS, 2, WEATHER),
    scenario("stubs", mix(Mix::Stubs), 2, &[
        Crash(Worker), Kill(Owner), Pause(Worker, 4_000), Vanish(Worker), Split(Workers(0, 1), OtherWorkers, 3_000),
        Split(Worker, AllBanks, 4_000), Datagrams(LOSSY, &Crash(Worker)), Disk(Worker, Empty), PowerLoss(AllWorkers),
    ]),
    // Every worker is saving all the time, so each fault strikes a putter at some moment of a save.
    scenario("large-stubs", mix(Mix::Cargo), 2, &[
        Crash(Worker), Kill(Owner), Pause(Worker, 4_000), Vanish(Worker), Split(Workers(0, 1), OtherWorkers, 3_000),
        Split(Worker, AllBanks, 4_000), Datagrams(LOSSY, &Crash(Worker)), Disk(Worker, Empty), PowerLoss(AllWorkers),
        Drain(Worker), FullDisk(Worker, 3_000), HungDisk(Worker, 3_000),
    ]),
    scenario("escrows-calm", LADEN, 1, &[SLOW_SAVES, Calm(15_000), Escrows { void: 0 }]),
    scenario("escrows-brief", LADEN, 1, &[SLOW_SAVES, Again(6, &Crash(Putter)), Pause(Putter, 3_000), Crash(Leader), SOME_VOID]),
    scenario("escrows-swapped-disks", Layout { banks: 1, workers: 3, ..LADEN }, 1, &[Calm(3_000), SwapDisks, Calm(3_000)]),
    scenario("escrows-kills", LADEN, 1, PUTTERS),
    scenario("escrows-searches", mix(Mix::LadenSearches), 1, PUTTERS),
    scenario("escrows-provers", Layout { load: Load::Rust(Mix::LadenProvers), ..PROVERS }, 1, PUTTERS),
    scenario("escrows-cuts", LADEN, 1, &[
        SLOW_SAVES, Pause(Putter, 1_500), Pause(Putter, 4_000), Cut(Putter, 4_000), Split(Putter, AllBanks, 4_000),
        Split(Putter, AllWorkers, 8_000), Deaf(Putter, 4_000), Mute(Putter, 4_000), Split(Bank, OtherBanks, 4_000),
        Vanish(Putter), Datagrams(LOSSY, &Crash(Putter)), SOME_VOID,
    ]),
    scenario("escrows-leaders", LADEN, 1, &[
        SLOW_SAVES, Again(3, &Crash(Leader)), Kill(Machines(0)), Disk(Leader, Empty), Crash(BankAndWorkers),
        Pause(Bank, 4_000), Again(2, &Crash(Putter)), SOME_VOID,
    ]),
    scenario("escrows-power", LADEN, 1, &[
        SLOW_SAVES, PowerLoss(Putter), PowerLoss(AllWorkers), PowerLoss(BankAndWorkers), PowerLoss(Everything),
        Disk(Putter, Empty), SOME_VOID,
    ]),
    scenario("escrows-notice", LADEN, 1, &[
        SLOW_SAVES, Again(4, &Drain(Putter)), Notice(Putter, 10_000), Notice(Third, 10_000), Turnover(2), Escrows { void: 0 },
    ]),
    scenario("escrows-full-disks", LADEN, 1, &[
        SLOW_SAVES, FullDisk(Putter, 3_000), FullDisk(AllWorkers, 8_000), FailingDisk(Putter, 3_000),
        HungDisk(AllWorkers, 5_000), FullDisk(BankAndWorkers, 4_000), SOME_VOID,
    ]),
    scenario("escrows-journeys", mix(Mix::LadenJourneys), 1, &[
        SLOW_SAVES, Calm(5_000), Again(6, &Crash(Putter)), Crash(Leader), Pause(Putter, 4_000), Drain(Putter), Calm(3_000),
        SOME_VOID,
    ]),
    scenario("escrows-stop", LADEN, 1, &[
        SLOW_SAVES, Stop, StopAndKill(Leader), Stop, StopWithout(Follower), Stop, Restore, Again(4, &Crash(Putter)), SOME_VOID,
    ]),
    scenario("escrows-retire", Layout { banks: 4, workers: 2, ..LADEN }, 1, &[
        SLOW_SAVES, Calm(2_000), Retire(&Again(3, &Crash(Putter))), Retire(&Crash(Leader)), Retire(&Crash(AllWorkers)), SOME_VOID,
    ]),
    scenario("escrows-write-off", Layout { banks: 3, workers: 3, ..LADEN }, 1, &[
        SLOW_SAVES, Calm(2_000), WriteOff(2_000), Calm(3_000), Again(4, &Crash(Putter)), SOME_VOID,
    ]),
    scenario("loans-processes", LOANS, 1, &[
        Crash(Owner), Pause(Worker, 1_500), Kill(Owner), Pause(Owner, 4_000), Crash(Machines(0)), Drain(Owner),
        Crash(Worker), Pause(Leader, 2_000), Crash(Workers(0, 3)), PowerLoss(Owner), PowerLoss(Everything),
    ]),
    // A worker that has lost its bank still lends and borrows, and one that has lost its peers is live.
    scenario("loans-cuts", LOANS, 1, &[
        Split(Owner, AllBanks, 5_000), Split(Workers(0, 1), OtherWorkers, 3_000), Mute(Worker, 1_500), Deaf(Owner, 4_000),
        Split(Workers(0, 2), AllBanks, 4_000), Split(Bank, OtherBanks, 4_000), Vanish(Owner), Cut(BankAndWorkers, 4_000),
    ]),
    // The owner lives on and takes its tasks back, while their orphans hold its tables.
    scenario("loans-lost", LOANS, 4, &[Split(Owner, AllWorkers, 2_000), Datagrams(LATE, &Crash(Worker)), Pause(Worker, 1_500)]),
    scenario("loans-datagrams", LOANS, 1, &[
        Datagrams(LOSSY, &Calm(3_000)), Datagrams(LATE, &Calm(3_000)), Datagrams(SILENT, &Calm(3_000)),
        Datagrams(LOSSY, &Crash(Owner)), Datagrams(LATE, &Crash(Worker)), Datagrams(LATE, &Split(Worker, AllBanks, 4_000)),
        Datagrams(VERY_LATE, &Pause(Worker, 1_500)), Datagrams(LOSSY, &Crash(Leader)),
    ]),
    scenario("loans-storms", Layout { banks: 3, workers: 3, ..LOANS }, 2, &[
        Storm(8_000), Datagrams(LOSSY, &Storm(8_000)), Flap(Worker, 5_000),
    ]),
    // Old tables must stay for the orphans at that bank's workers, and new ones must go.
    scenario("loans-outage", OUTAGE, 1, &[
        Outage(40_000), Calm(3_000), Datagrams(LOSSY, &Split(BankNumber(2), OtherBanks, 15_000)),
    ]),
    scenario("loans-stranded", Layout { load: Load::Rust(Mix::Stranded), ..OUTAGE }, 1, &[CalmUntilTried, Calm(5_000), Outage(40_000)]),
    scenario("loans-disks", LOANS, 1, &[
        Disk(Machines(0), Old), PowerLoss(AllWorkers), Disk(Owner, Empty), RestartApart(4_000),
        FullDisk(Worker, 3_000), DeadDisk(Worker, 3_000),
    ]),
    scenario("loans-provers", PROVERS, 1, WEATHER),
    scenario("loans-python", PYTHON, 1, WEATHER),
    scenario("editions", mix(Mix::Editions), 1, &[
        Calm(5_000), Crash(Worker), Crash(Leader), Pause(Worker, 4_000), Datagrams(LOSSY, &Calm(2_000)), Crash(AllWorkers),
        Calm(5_000),
    ]),
    scenario("crashing-tasks", mix(Mix::Crashes), 2, &[Calm(12_000), Crash(Leader), Calm(12_000), Crash(Worker)]),
    scenario("library", mix(Mix::Library), 1, &[
        SpoilCache(5_000), Crash(Worker), Pause(Worker, 4_000), Rot(Workers(0, 1)), SpoilCache(5_000), Cut(Worker, 4_000),
        FullDisk(Worker, 3_000), DeadDisk(Worker, 3_000), PowerLoss(Everything),
    ]),
    scenario("retire", FOUR_BANKS, 1, &[Retire(&Calm(0)), Retire(&Crash(Leader)), Crash(Worker), PowerLoss(Everything)]),
    scenario("retire-nesting", NESTING, 1, &[Retire(&Split(Bank, OtherBanks, 2_000)), Retire(&Crash(Worker)), Crash(Leader)]),
    // With one home, no job and no pin may be lost.
    scenario("write-off", Layout { one_home: true, ..FOUR_BANKS }, 1, &[WriteOff(4_000), Calm(5_000), Crash(Worker), PowerLoss(Everything)]),
    scenario("write-off-everything", THREE_BANKS, 1, &[WriteOff(1_000), Calm(5_000), Crash(Leader)]),
    scenario("twins", USUAL, 4, &[Duplicate(Worker, 6_000)]),
    scenario("restores", USUAL, 2, &[Restore, PowerLoss(Everything)]),
    scenario("early-images", USUAL, 2, &[EarlyImage(4_000)]),
    scenario("limping", USUAL, 3, &[Limp]),
    scenario("disks-gone", Layout { spares: 1, ..USUAL }, 2, &[DiskGone]),
    scenario("disks-in-a-row", ONE_BANK, 2, &[
        Disk(Workers(0, 1), Empty), Calm(4_000), Disk(Workers(1, 2), Empty), Calm(4_000), Disk(Workers(2, 3), Empty), Calm(4_000),
    ]),
    scenario("nesting-processes", NESTING, 2, PROCESSES),
    scenario("nesting-network", NESTING, 1, NETWORK),
    scenario("three-banks", THREE_BANKS, 3, RESTARTS),
    scenario("three-banks-nesting", NESTING, 1, RESTARTS),
    scenario("blackouts", USUAL, 2, &[
        Blackout(Machines(0), Old), Blackout(Leader, Empty), Blackout(Leader, Damaged), Blackout(Follower, Old),
    ]),
    // A spare is at hand, and the seat stays empty for longer than one usually needs to take it.
    scenario("blackouts-five", Layout { spares: 1, ..FIVE }, 1, &[
        Blackout(TwoReplicas, Old), Blackout(TwoReplicas, Damaged), Blackout(Machines(1), Empty), LateSeat(13_000),
    ]),
    scenario("pruning-processes", PRUNING, 2, PROCESSES),
    scenario("pruning-network", PRUNING, 2, NETWORK),
    scenario("crowded-processes", CROWDED, 1, PROCESSES),
    scenario("crowded-network", CROWDED, 1, NETWORK),
    scenario("provers-processes", PROVERS, 2, PROCESSES),
    scenario("provers-network", PROVERS, 1, NETWORK),
    scenario("python-processes", PYTHON, 2, PROCESSES),
    scenario("python-network", PYTHON, 1, NETWORK),
    scenario("stalled-transfers", USUAL, 1, STALLS),
    scenario("stalled-provers", PROVERS, 1, STALLS),
    scenario("stalled-python", PYTHON, 1, STALLS),
    scenario("last-moments-workers", SHORT, 12, &[
        Crash(Worker), Crash(Worker), Crash(Worker), Crash(Client), Crash(Worker), Crash(AllWorkers), Kill(Worker),
    ]),
    scenario("last-moments-leaders", SHORT, 12, &[Crash(Leader), Kill(Leader), PowerLoss(Bank), Crash(Machines(0))]),
    scenario("last-moments-cuts", SHORT, 6, &[
        Split(Leader, Followers, 1_500), Pause(Worker, 3_000), Mute(Leader, 1_000), Deaf(Worker, 3_000),
        Split(Bank, OtherBanks, 500), Pause(Leader, 1_500),
    ]),
    scenario("kills", USUAL, 3, &[
        Crash(Worker), Kill(Worker), Crash(Leader), Kill(Leader), Kill(Follower), Crash(Client), Crash(AllWorkers),
        Kill(Machines(0)), Crash(TwoReplicas), Crash(Bank), Crash(Everything), Drain(Worker), Drain(Leader),
    ]),
    scenario("dead-machines", USUAL, 6, &[Vanish(Machines(0)), Vanish(Worker), Vanish(Leader), Vanish(Follower)]),
    scenario("dead-machines-five", FIVE, 12, &[Vanish(Machines(1)), Kill(Machines(1))]),
    scenario("snapshots", Layout { load: Load::Rust(Mix::Heavy), ..USUAL }, 3, &[
        Cut(Follower, 8_000), Crash(Leader), Disk(Leader, Empty), Vanish(Machines(0)), PowerLoss(Everything),
        Disk(Follower, Damaged), Crash(AllWorkers), Disk(Leader, Old),
    ]),
    scenario("growth", Layout { banks: 4, grows: true, workers: 3, ..USUAL }, 1, &[
        Grow, Calm(3_000), Cut(BankAndWorkers, 4_000), Split(Bank, OtherBanks, 4_000), Crash(AllWorkers),
        PowerLoss(Everything), Storm(10_000), Storm(10_000),
    ]),
    scenario("power-loss", USUAL, 8, &[PowerLoss(Everything), PowerLoss(BankAndWorkers), PowerLoss(AllWorkers)]),
    scenario("pauses", USUAL, 2, &[
        Pause(Worker, 1_000), Pause(Worker, 2_500), Pause(Worker, 6_000), Pause(Leader, 500), Pause(Leader, 4_000),
        Pause(Client, 1_000), Pause(Client, 4_000), Pause(Bank, 4_000), Pause(AllWorkers, 4_000),
        Pause(Machines(0), 4_000), Pause(Everything, 4_000),
    ]),
    scenario("cuts", USUAL, 2, &[
        Cut(Worker, 1_000), Cut(Worker, 5_000), Cut(Leader, 4_000), Cut(Machines(0), 4_000), Cut(Client, 4_000),
        Cut(BankAndWorkers, 4_000), Cut(Bank, 4_000), Split(Leader, Followers, 4_000), Split(Leader, Follower, 4_000),
        Split(Workers(0, 2), Workers(2, 4), 4_000),
    ]),
    scenario("one-way-cuts", USUAL, 2, &[
        Deaf(Worker, 4_000), Mute(Worker, 4_000), Deaf(Leader, 4_000), Mute(Leader, 4_000), Deaf(Follower, 3_000),
        Deaf(Client, 4_000), Mute(Client, 4_000), Mute(BankAndWorkers, 4_000), Split(AllWorkers, Leader, 4_000),
    ]),
    scenario("flapping", USUAL, 2, &[
        Flap(Leader, 8_000), Flap(Worker, 8_000), Flap(BankAndWorkers, 8_000), Lossy(5, 6_000), Lossy(30, 6_000),
    ]),
    scenario("replica-disks", USUAL, 3, &[
        Disk(Leader, Old), Disk(Follower, Old), Disk(Leader, Empty), Disk(Follower, Empty), Disk(Leader, Damaged),
        Disk(Follower, Damaged), StaleMajority, PowerLoss(Everything),
    ]),
    scenario("worker-disks", USUAL, 4, &[
        Disk(Workers(0, 1), Old), Disk(Workers(0, 1), Damaged), Rot(Workers(0, 1)), Disk(Machines(0), Empty),
        Disk(Machines(0), Old),
    ]),
    scenario("full-disks", USUAL, 2, &[
        FullDisk(Leader, 3_000), FullDisk(Worker, 3_000), FullDisk(Bank, 4_000), FullDisk(AllWorkers, 6_000),
        FailingDisk(Leader, 3_000), FailingDisk(Worker, 3_000), FailingDisk(BankAndWorkers, 3_000),
    ]),
    scenario("hung-disks", Layout { load: Load::Rust(Mix::Large), ..USUAL }, 1, &[
        HungDisk(Workers(0, 1), 25_000), HungDisk(Worker, 3_000), HungDisk(AllWorkers, 5_000),
    ]),
    scenario("five-replicas", FIVE, 2, &[
        Kill(Machines(1)), Disk(Machines(1), Empty), Disk(Machines(1), Old), Disk(Machines(1), Damaged),
        Cut(Machines(1), 4_000), Deaf(TwoReplicas, 3_000), Pause(Machines(1), 4_000), PowerLoss(Everything),
    ]),
    scenario("storms", USUAL, 6, &[Storm(10_000)]),
    scenario("storms-five", Layout { banks: 2, workers: 4, ..FIVE }, 6, &[Storm(10_000)]),
    // The second loss takes every copy that was not repaired after the first.
    scenario("repair", Layout { spares: 1, ..ONE_BANK }, 1, &[
        Replace(Leader), Disk(Workers(0, 1), Empty), Calm(55_000), Disk(Workers(1, 3), Empty), Replace(Follower),
    ]),
    scenario("large-tables", Layout { load: Load::Rust(Mix::Large), workers: 4, ..ONE_BANK }, 2, &[
        Calm(2_000), Crash(Worker), Pause(Worker, 4_000), Crash(Leader), Cut(Worker, 4_000), Calm(4_000),
    ]),
    scenario("clocks", Layout { false_clocks: true, ..USUAL }, 2, &[
        ClockJump(Leader, 3_600), ClockJump(AllWorkers, 3_600), Kill(Leader), ClockJump(Everything, 20 * YEAR),
        Pause(Worker, 4_000), Crash(Everything),
    ]),
    // No client is harmed, since one that restarts does not take its hostile job up again.
    scenario("hostile-calm", HOSTILE, 1, &[Calm(45_000)]),
    scenario("hostile-faults", HOSTILE, 3, &[
        Crash(Worker), Calm(3_000), Crash(Leader), Calm(3_000), Split(Bank, OtherBanks, 4_000), Calm(3_000),
    ]),
    scenario("floods-cut", mix(Mix::Floods), 2, &[Narrow(500), Split(Bank, OtherBanks, 15_000), Calm(20_000)]),
    scenario("floods-outage", mix(Mix::Floods), 1, &[PileUp(20_000, 100), Calm(10_000)]),
    // There it is chance how much of the flood is at the second bank, and often none is.
    scenario("floods-outage-late", mix(Mix::LateFloods), 1, &[CalmUntilTried, Calm(1_000), PileUp(20_000, 100), Calm(10_000)]),
    scenario("tail-results", mix(Mix::LargeResults), 1, &[Narrow(200), CalmUntilTried]),
    scenario("tail-put", mix(Mix::LargePut), 1, &[NarrowWorkers(80), CalmUntilTried]),
    scenario("puts-at-once", mix(Mix::ManyPuts), 1, &[NarrowWorkers(100), CalmUntilTried]),
    // On such links many copies are half written at the same time.
    scenario("puts-small-disks", mix(Mix::SmallDisks), 1, &[NarrowWorkers(400), CalmUntilTried]),
    scenario("puts-small-disks-faults", mix(Mix::SmallDisks), 1, &[
        NarrowWorkers(400), Crash(Worker), Crash(Leader), Pause(Worker, 4_000), CalmUntilTried,
    ]),
    scenario("links-results", mix(Mix::LargeResults), 1, &[NarrowWorkers(16), CalmUntilTried]),
    scenario("links-one-slow", mix(Mix::Heavy), 1, &[
        Bottleneck(Workers(0, 1), Everything, 16), Calm(20_000), Crash(Leader), Crash(AllWorkers), Calm(10_000),
    ]),
    scenario("links-shared", Layout { workers: 8, ..mix(Mix::LargeResults) }, 1, &[
        Bottleneck(AllWorkers, Everything, 40), CalmUntilTried,
    ]),
    scenario("links-shared-faults", Layout { workers: 8, ..mix(Mix::Heavy) }, 1, &[
        Bottleneck(AllWorkers, Everything, 80), Calm(15_000), Crash(Leader), Pause(Worker, 4_000), Calm(10_000),
    ]),
    scenario("links-between-banks", mix(Mix::Questions), 1, &[
        Bottleneck(BankNumber(0), BankNumber(1), 4), Bottleneck(BankNumber(1), BankNumber(0), 4), Calm(20_000),
        Crash(Leader), Crash(Worker), Split(Bank, OtherBanks, 3_000), Calm(10_000),
    ]),
    scenario("pace-deserted", Layout { slots: 2, ..mix(Mix::Deserted) }, 1, &[Calm(3_000), Desert]),
    scenario("pace-nameless", mix(Mix::Nameless), 1, &[NoNames(WITHOUT_NAMES_MS), CalmUntilTried]),
    scenario("last-words", SHORT, 1, &[LastWords(5_000), LastWords(5_600), LastWords(6_200), LastWords(6_800), LastWords(7_400)]),
    scenario("intruders", USUAL, 1, &[Intruder, Crash(Leader), Intruder]),
    scenario("python-hogs", Layout { load: Load::Python { hogs: true }, ..PYTHON }, 1, &[Calm(20_000)]),
    scenario("loans-calm", mix(Mix::Hindered), 1, &[Calm(20_000)]),
    scenario("calm", USUAL, 1, &[Calm(20_000)]),
    scenario("beyond-all-old", USUAL, 1, &[Beyond(BankNumber(0), Old)]),
    scenario("beyond-all-empty", USUAL, 1, &[Beyond(BankNumber(0), Empty)]),
    scenario("beyond-second-bank", USUAL, 1, &[Beyond(BankNumber(1), Old)]),
    scenario("beyond-three-banks", THREE_BANKS, 1, &[Beyond(BankAndWorkers, Old)]),
    scenario("beyond-one-witness", THREE_BANKS, 1, &[OneWitness(6_000)]),
    scenario("beyond-two-empty", ONE_BANK, 1, &[Beyond(TwoReplicas, Empty)]),
    scenario("beyond-two-old", ONE_BANK, 1, &[Beyond(TwoReplicas, Old)]),
    scenario("beyond-every-copy", ONE_BANK, 1, &[Beyond(AllWorkers, Empty)]),
];

/// With [`NETWORK`], a bit of everything, for the loads that try one feature each.
#[rustfmt::skip]
const PROCESSES: &[Fault] = &[
    Crash(Worker), Crash(Leader), Crash(AllWorkers), Crash(AllWorkers), Crash(AllWorkers), Crash(Client),
    Pause(Worker, 4_000), Pause(Leader, 2_000), Kill(Machines(0)), Drain(Worker), PowerLoss(Everything),
    Disk(Machines(0), Old), Disk(Machines(0), Empty),
];
#[rustfmt::skip]
const NETWORK: &[Fault] = &[
    Cut(Worker, 4_000), Split(Bank, OtherBanks, 4_000), Mute(Leader, 3_000), Deaf(Worker, 4_000), Cut(Client, 4_000),
    Vanish(Machines(0)), Flap(BankAndWorkers, 5_000), Lossy(10, 4_000), Storm(10_000),
];

/// A save then takes about 0.7 s, and longer beside others.
const SLOW_SAVES: Fault = NarrowWorkers(50);
const SOME_VOID: Fault = Escrows { void: 1 };
#[rustfmt::skip]
const PUTTERS: &[Fault] = &[
    SLOW_SAVES, Again(8, &Crash(Putter)), Kill(Putter), Again(8, &Crash(Putter)), Crash(AllWorkers), SOME_VOID,
];

/// No client is harmed, or its jobs of `run` would rightly fail. Bills and keys are judged in the calms.
#[rustfmt::skip]
const SERVICE_PROCESSES: &[Fault] = &[
    Again(3, &Crash(Worker)), At(0, &Crash(Leader)), Calm(6_000), At(1, &Crash(Leader)), Pause(Worker, 4_000), Calm(6_000),
    Pause(Leader, 2_000), Crash(AllWorkers), Calm(15_000), Drain(Worker), Kill(Machines(0)), Calm(6_000),
    Pause(Bank, 4_000), PowerLoss(AllBanks), Calm(20_000),
];
#[rustfmt::skip]
const SERVICE_NETWORK: &[Fault] = &[
    Cut(Worker, 4_000), Split(Bank, OtherBanks, 4_000), Calm(6_000), Mute(Leader, 3_000), Split(Worker, AllBanks, 4_000),
    Vanish(Machines(0)), Calm(15_000), Datagrams(LOSSY, &Crash(Worker)), Split(Bank, OtherBanks, 12_000), Calm(20_000),
];

#[rustfmt::skip]
const SHORT_PAUSES: &[Fault] = &[
    Again(15, &Pause(BankNumber(1), 500)), Again(5, &Pause(BankNumber(0), 700)), Again(3, &Pause(Worker, 1_200)),
];

/// A bank loses most of its replicas for a moment, and must then hear from every seat and every bank.
#[rustfmt::skip]
const RESTARTS: &[Fault] = &[
    RestartApart(5_000), Crash(TwoReplicas), PowerLoss(BankAndWorkers), LateSeat(4_000), RestartApart(3_000),
    Crash(OtherBanks), StaleMajority, Blackout(Leader, Old),
];

#[rustfmt::skip]
const ON_DISK: &[Fault] = &[
    OnDisk(&Crash(Leader)), OnDisk(&Disk(Leader, Empty)), OnDisk(&PowerLoss(AllBanks)), OnDisk(&Crash(AllWorkers)),
    OnDisk(&Disk(Leader, Damaged)), OnDisk(&Split(Bank, OtherBanks, 3_000)), OnDisk(&Disk(Leader, Old)),
    OnDisk(&Pause(Leader, 2_000)),
];

#[rustfmt::skip]
const STOPS: &[Fault] = &[
    Stop, StopAndKill(Leader), StopWithout(Follower), Crash(Leader), StopAndKill(Follower), StopWithout(Leader),
    StopAndKill(Bank),
];
const STOPS_ON_DISK: &[Fault] =
    &[OnDisk(&Stop), OnDisk(&StopAndKill(Leader)), OnDisk(&StopWithout(Follower))];

#[rustfmt::skip]
const WEATHER: &[Fault] = &[
    Datagrams(LOSSY, &Crash(Worker)), Datagrams(LATE, &Split(Worker, AllBanks, 4_000)), Datagrams(VERY_LATE, &Calm(2_000)),
];
const LOSSY: Weather = Weather { lost_percent: 10, late_ms: 2 };
const SILENT: Weather = Weather { lost_percent: 100, late_ms: 0 };
const LATE: Weather = Weather { lost_percent: 0, late_ms: 100 };
/// Later than an owner waits for a return.
const VERY_LATE: Weather = Weather { lost_percent: 2, late_ms: 1_500 };

/// Workers hear their bank, but not each other.
const STALLS: &[Fault] =
    &[Split(Workers(0, 1), OtherWorkers, 12_000), Split(Workers(0, 2), Workers(2, 4), 12_000)];

const USUAL: Layout = Layout {
    banks: 2,
    grows: false,
    replicas: 3,
    spares: 0,
    workers: 4,
    slots: 64,
    load: Load::Rust(Mix::Everything),
    false_clocks: false,
    zoned: false,
    one_home: false,
    shunned: None,
    moving: false,
};
const SHORT: Layout = Layout { load: Load::Rust(Mix::Short), ..USUAL };
const ONE_BANK: Layout = Layout { banks: 1, workers: 5, ..USUAL };
const FIVE: Layout = Layout { replicas: 5, ..ONE_BANK };
const PRUNING: Layout = Layout { load: Load::Rust(Mix::Pruning), ..USUAL };
const CROWDED: Layout = Layout { slots: 4, load: Load::Rust(Mix::Crowded), ..USUAL };
const HOSTILE: Layout = Layout { load: Load::Rust(Mix::Hostile), ..USUAL };
const PROVERS: Layout = Layout { slots: 16, load: Load::Rust(Mix::Provers), ..USUAL };
const PYTHON: Layout = Layout { slots: 32, load: Load::Python { hogs: false }, ..USUAL };
const THREE_BANKS: Layout = Layout { banks: 3, workers: 3, ..USUAL };
const NESTING: Layout = Layout { load: Load::Rust(Mix::Nesting), ..THREE_BANKS };
const HOMES: Layout = Layout { load: Load::Rust(Mix::Homes), ..THREE_BANKS };
/// With jobs at home at the stopped bank, every lane would soon wait, and no table would come and go.
const OUTAGE: Layout = Layout { one_home: true, load: Load::Rust(Mix::Outage), ..THREE_BANKS };
/// The same with the default homes. The lanes that do not shun the stopped bank wait for it.
const HOMES_OUTAGE: Layout = Layout { one_home: false, shunned: Some(2), ..OUTAGE };
const LOANS: Layout = mix(Mix::Loans);
const LADEN: Layout = mix(Mix::Laden);
const LINES: Layout = Layout { workers: 2, ..mix(Mix::Lines) };
const GOALS: Layout = mix(Mix::Goals);
const BOUNDS: Layout = mix(Mix::Bounds);
const FOUR_BANKS: Layout = Layout { banks: 4, workers: 2, ..LOANS };
const FLEET: Layout = Layout { workers: 6, ..mix(Mix::Hoard) };
const JOURNEYS: Layout = mix(Mix::Journeys);
const NOMADS: Layout = Layout { moving: true, spares: 6, workers: 6, ..mix(Mix::Nomads) };
const SERVICE: Layout = mix(Mix::Service);
const GIANTS: Layout = Layout { slots: 16, ..mix(Mix::Giants) };
const YEAR: i64 = 365 * 24 * 3_600;

const fn mix(mix: Mix) -> Layout {
    Layout { load: Load::Rust(mix), ..USUAL }
}

const fn scenario(
    name: &'static str,
    layout: Layout,
    rounds: u32,
    faults: &'static [Fault],
) -> Scenario {
    Scenario { name, layout, rounds, faults }
}

impl Scenario {
    pub fn needs_python(&self) -> bool {
        matches!(self.layout.load, Load::Python { .. } | Load::Rust(Mix::Programs))
    }

    /// Plays the scenario in the working directory. The process must have namespaces of its own.
    pub fn play(&self, bin: &Path, seed: u64) -> Result<()> {
        let seed =
            self.name.bytes().fold(seed, |seed, byte| seed.wrapping_mul(31) ^ u64::from(byte));
        let mut cluster = Cluster::start(self.layout, bin, seed)?;
        // Let there be pins and old jobs to lose.
        Calm(1_500).inject(&mut cluster)?;
        for fault in (0..self.rounds).flat_map(|_| self.faults) {
            println!("{} {fault:?}", record::now());
            fault.inject(&mut cluster)?;
            if fault.is_beyond() {
                return cluster.stop_load(5 * SECOND);
            }
            let what = if !cluster.await_verdicts()? {
                format!("jobs were stuck for 20 s after {fault:?}")
            } else if !cluster.await_whole()? {
                format!("a replica or a worker was not back 30 s after {fault:?}")
            } else {
                continue;
            };
            record::write(Entry::Surprise { what });
            break;
        }
        cluster.finish()
    }
}
