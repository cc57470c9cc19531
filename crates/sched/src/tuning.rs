//! Every constant of the scheduler.

use std::time::Duration;

/// Tasks that hold a thread for less than this cannot be blocking it, so more threads than cores
/// only hinder.
pub const TINY_S: f64 = 25e-6;
/// No one task counts for more than this toward that: it may just have lost its core.
pub const OUTLIER_S: f64 = 500e-6;
/// If no tiny task starts for this long, they were not so tiny.
pub const STALL: Duration = Duration::from_millis(2);
/// The same, for tasks that wait anyway. Looking more often would cost more than it saves.
pub const STALL_WHILE_WAITING: Duration = Duration::from_millis(20);
/// Tasks start ahead of their slots if several runs will end within this time. It is long enough for a
/// batch of finished tasks to be handled meanwhile, and about as long as a few wake-ups of a thread.
/// Half as many runs ahead were a tenth slower (journal/threads.md).
pub const AHEAD: Duration = Duration::from_micros(200);
/// So many threads with short runs are a crowd (journal/crowds.md).
pub const CROWD: f64 = 24.0;
/// In one, runs start this far ahead.
pub const AHEAD_IN_A_CROWD: Duration = Duration::from_millis(1);
/// What was learned of earlier tasks says nothing after this long.
pub const MEMORY: Duration = Duration::from_millis(500);
/// The most tasks that a worker asks for beyond its slots.
pub const MAX_PREFETCH: u32 = 4096;

/// A queue this long counts as short however few the slots are. A line that is caught in a long one waits
/// until it is shed. At 16, the slowest steps of the main job waited 5 to 12 s on 4,000 workers; at 64, 2 s.
pub const SHORT_QUEUE: usize = 64;
/// Looking through a queue for its families takes microseconds, so it is done about this often at most.
pub const FAMILY_TURN: Duration = Duration::from_millis(1);
/// A task is far ahead of those that are this many levels shallower, and a quarter of its depth.
pub const AHEAD_BY: u32 = 16;

/// What a task that is to be lent uses up of the pace, whether or not it then is. So a worker that keeps
/// having more of them lends none. Its lines would wait for the banks at most of their hops anyway, and
/// the banks' batches cost far less of the cores.
pub const LOAN_INTERVAL: Duration = Duration::from_micros(150);
/// Beside so many runs it uses up twice that, since it takes the cores from those. A wide search of 0.5 ms tasks was a
/// tenth quicker so, and a deep one no slower (journal/lines-within-a-bank.md).
pub const MANY_RUNS: usize = 8;
/// How far the pace of loans may be in credit, or in debt.
pub const LOAN_SAVINGS: Duration = Duration::from_millis(30);
/// A loan costs as much as waiting for so many trips. In simulation, 2 gained 1% and 8 lost 2%.
pub const TRIPS_PER_LOAN: u32 = 4;
/// How many workers a loan may try for an idle slot. On 96 simulated workers of one slot, programs took
/// 1.33 times their bound with 2, 1.30 with 3, and 1.28 with 5 and a quarter more datagrams.
pub const TRIES: usize = 3;
/// A worker that has run dry asks so many others for a task.
pub const ASKED_AT_ONCE: usize = 3;
/// It does that so often, and then waits for its bank.
pub const ASKING_ROUNDS: u32 = 4;
/// It asks nobody if so many of its bank's slots are idle.
pub const MOSTLY_IDLE_PERCENT: u8 = 50;
/// A loan to a busy worker takes processor time from its other tasks. That is a trifle beside a task this long.
pub const WORTH_A_BUSY_SLOT: Duration = Duration::from_millis(2);
/// Tasks that last this long are not lent. They outlast any term, and so pass through the banks all the same, and the
/// head start is a small part of their time.
pub const TOO_LONG_TO_LEND: Duration = Duration::from_millis(500);
/// A worker takes its tasks for such once so many more of its last runs were than were not. One says nothing of its
/// children: it may have loaded a problem.
pub const LONG_RUNS: u32 = 4;
/// A cluster is full if at most so many in 100 of its slots are idle.
pub const FULL_IDLE_PERCENT: u8 = 3;
/// A worker whose runs start this far apart lends nothing while the cluster is full. The task would wait about as long for
/// a slot as for its bank, and loans were two fifths of such a worker's processor time (journal/cold-wake-ups.md).
pub const SLOW_GAP: Duration = Duration::from_millis(10);
/// Down to this depth, a task that is placed away always follows its key to another bank. So few crossings cost a line
/// some tens of milliseconds.
pub const SPREADING_LEVELS: u32 = 16;
/// A worker that is busy is tried again by each lender at least this often.
pub const MAX_HOLD: Duration = Duration::from_secs(10);
/// The bounds on a loan's term.
pub const TERMS: (Duration, Duration) = (Duration::from_millis(4), Duration::from_millis(250));
/// The bounds on what a trip between workers is taken to last.
pub const TRIPS: (Duration, Duration) = (Duration::from_micros(100), Duration::from_millis(25));

/// Changes that nobody waits for are committed this often, unless the bank asks for less.
pub const LAZY: Duration = Duration::from_millis(20);
/// If tasks are slow, so many may start between two commits. On 200 workers of one slot and tasks of 43 ms,
/// this took the commits from 0.64 a task to 0.18.
pub const RUNS_PER_COMMIT: u32 = 8;
/// However many slots a worker has, it commits no more often than this in the time of one run: by routine, and
/// for tasks that leave.
pub const COMMITS_PER_RUN: (u32, u32) = (4, 16);
/// But a crash wastes no more than this, beyond the runs that it cuts short.
pub const MAX_LAZY: Duration = Duration::from_millis(400);
/// A commit that nobody waits for shares a log entry with those that come within at most this time.
pub const MAX_PATIENCE: Duration = Duration::from_millis(20);
/// After a quiet spell, this much of the pace of commits can be spent at once.
pub const COMMIT_SAVINGS: Duration = Duration::from_millis(100);
/// What one commit costs a bank. Its workers are told to pace themselves so that they share it.
pub const COMMIT_COST: Duration = Duration::from_micros(250);
/// Beyond so many, each counts for half. Most workers of a wide bank use a third of their pace, and one that has run dry
/// waits for it twice (journal/where-the-time-goes.md).
pub const FEW_COMMITTERS: u32 = 16;
/// However many they are, each may commit this often.
pub const MAX_COMMIT_INTERVAL: Duration = Duration::from_millis(100);
/// Deliveries go at twice the pace of commits, but so many may follow each other after a quiet spell.
pub const DELIVERY_BURST: u32 = 4;

/// How often a commit says what waits on its worker. A summary should last for two or three such intervals.
pub const SUMMARY_INTERVAL: Duration = Duration::from_millis(50);
/// But it need hold no more tasks of a job than this.
pub const MAX_SUMMARY_DEPTH: u32 = 128;
/// How many jobs a leader mixes at a time. With more, each has less of a worker, so its stock lasts longer.
pub const JOBS_PER_LOOK: usize = 8;
/// How many offers of each it considers.
pub const BEST_OFFERS: usize = 16;

/// One reader's best pace over a network of a gigabit or more, checked and under TLS.
pub const FETCH_BYTES_PER_S: f64 = 150e6;
/// What a fetch is taken to cost, until a run shows what such tasks read.
pub const UNKNOWN_FETCH: Duration = Duration::from_secs(3);
/// After so many runs in which it read nothing, a type is trusted with any number of tasks.
pub const ENOUGH_RUNS: u32 = 8;
/// How often a worker with too many readers asks others whether they are running out, at most.
pub const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// And at least.
pub const MAX_POLL_INTERVAL: Duration = Duration::from_millis(400);
/// A ration is what a taker gets through in this long, or in one run. It must outlast a trip
/// through the banks.
pub const RATION: Duration = Duration::from_millis(200);
/// What passing one task on costs a bank. Tasks that start faster than this are best left where they are.
pub const PASS_COST: Duration = Duration::from_micros(50);
/// More readers than this are shared out however short they are. With twice as many, a worker would
/// have to give them to its bank, which scatters them.
pub const MAX_READERS: usize = 64 << 10;

/// So many keyed tasks may always wait at their key's worker, if they come through a bank.
pub const KEYED_QUEUE: u32 = 8;
/// What looking at one worker or bank uses up of a leader's pace of surveys.
pub const LOOK_COST: Duration = Duration::from_micros(20);
/// What telling one bank of its load does.
pub const TELL_COST: Duration = Duration::from_micros(400);
/// After a quiet spell, this much of that pace can be spent at once.
pub const SURVEY_SAVINGS: Duration = Duration::from_millis(2);
/// Other banks are told of a small change in load only this often.
pub const LOAD_REFRESH: Duration = Duration::from_millis(100);
/// A bank that lacks no tasks tells only so many others in that time, on average.
pub const BANKS_PER_REFRESH: usize = 4;
/// If a worker has shed nothing by now, it or another is asked again.
pub const SHED_PATIENCE: Duration = Duration::from_millis(40);

/// Tasks and idle slots are paired once both have waited for this long. Shedding is far quicker where it works at all, and
/// the two would move tasks twice.
pub const PAIRING_PATIENCE: Duration = Duration::from_millis(100);
/// A worker that has been paired this lately depends on it, and is paired again as soon as a slot is idle.
pub const PAIRING_LASTS: Duration = Duration::from_millis(500);
/// An opening stands for this long, and its tasks are expected.
pub const OPENING_LASTS: Duration = Duration::from_millis(200);
/// So many other banks are told at each tick of the tasks that wait.
pub const BANKS_PER_PAIRING: usize = 4;
/// A worker counts its waiting tasks no more often than this, and waits so long besides for each task that it has. The
/// count then takes under a thousandth of a core.
pub const CENSUS_INTERVALS: (Duration, Duration) =
    (Duration::from_millis(50), Duration::from_micros(10));

/// For so long at first, no small task starts while a large one waits for room.
pub const FIRST_RESERVATION: Duration = Duration::from_secs(1);

/// A job is heavy once it has had its fair share for this long, and wanted more.
pub const HEAVY_AFTER: Duration = Duration::from_secs(2);
/// So many times sooner, if it has three quarters of all slots, or if the runs of heavy jobs are short.
pub const HEAVY_HASTE: u32 = 8;
/// While light jobs come, one slot in so many is kept vacant for the next.
pub const SLOTS_PER_VACANCY: u32 = 50;
/// One in so many is never kept.
pub const SLOTS_PER_HEAVY: u32 = 16;
/// More light jobs are expected until so many runs of a heavy job could have followed each other since the last.
pub const RESERVE_RUNS: u32 = 8;
/// What such a run is taken to last, until one has ended.
pub const UNKNOWN_RUN: Duration = Duration::from_secs(10);
/// The bounds on the time for which they are expected.
pub const RESERVE_LASTS: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(600));
/// Slots that light jobs have used may stay vacant besides, up to so many times the root of their mean use.
pub const SLACK_ROOTS: f64 = 3.0;
/// The slots that heavy jobs will leave within this time are taken off that.
pub const SOON_ENOUGH: Duration = Duration::from_millis(50);
/// That use is forgotten so many times faster than the last light job is.
pub const SLACK_PACE: f64 = 8.0;
/// However small its share, a light job may have one in so many of the slots, up to the second number.
pub const FEW_SLOTS: (u32, u32) = (16, 8);
/// While too few slots are vacant, the number of workers that are asked for one doubles this often.
pub const ASKING_DOUBLES: Duration = Duration::from_millis(25);
/// An owner floods if its light jobs want over so many times its share.
pub const FLOOD_SHARES: u64 = 2;
/// A job with no more tasks than this may take the last vacant slots.
pub const NARROW_JOB: u32 = 16;
/// A wider one may take one more of them for each run in a row that was no longer than this.
pub const BRIEF_RUN: Duration = Duration::from_millis(250);
/// A light job's task waits on a worker for this long before it goes back to the bank, which takes about as long.
pub const PATIENCE: Duration = Duration::from_millis(5);
/// Until it has failed so often, that matters more than where its bank has aimed its next try.
pub const FREE_TRIES: u32 = 3;
/// The pace of commits on a worker that has light jobs, however many workers its bank has.
pub const LIGHT_COMMIT_INTERVAL: Duration = Duration::from_millis(2);
/// What looking at one worker or job uses up of a leader's pace of plans for its reserve.
pub const PLAN_COST: Duration = Duration::from_micros(2);

/// The first pause between a task's tries, and the longest. Once the trouble has ended, P5 allows 5 s in which no
/// task runs, and that must leave time to place it again.
pub const PAUSES_MS: (u64, u64) = (25, 2000);
/// The bounds on the time that the tries of a task span before it is given up.
pub const SPANS_MS: (u64, u64) = (1000, 600_000);
/// A try that crashes costs a whole process, so such tries are few and far between. These are the pause after a crash
/// that has weighed against its task, in which the worker can restart, and the first pause after any other.
pub const CRASH_PAUSES_MS: (u64, u64) = (250, SPANS_MS.0);
/// The longest span for a task that crashes. Ten minutes would cost 300 processes.
pub const CRASH_SPAN_MS: u64 = 8000;
/// What an error weighs on a worker that mostly succeeds with such tasks, or when no other is left to try, and what
/// it weighs elsewhere.
pub const ERROR_WEIGHTS: (u32, u32) = (5, 3);
/// A task remembers so many of the workers on which it has failed.
pub const SITES_KEPT: usize = 8;
/// After failing on so many workers of one bank it goes to another, since a bank's workers may have much in common.
pub const TRIES_PER_BANK: usize = 2;
/// The best place for a try is sought among so many workers.
pub const RETRY_LOOKS: usize = 32;
/// A task that failed on more workers than this, and then succeeded, has met an outage. It speaks against none.
pub const MOST_REFUTED: usize = 4;

/// A worker's standing rests on about so many of its latest runs.
pub const RUNS_KEPT: u64 = 32;
/// It is failing if one in so many failed. One that lacks a solver fails only at the leaves, which are half of a tree.
pub const FAILING_PART: u64 = 3;
/// It stands out if it does so many times worse than others.
pub const STANDS_OUT: u64 = 4;
/// It is sick once so many of the tasks that it failed have succeeded elsewhere.
pub const PROOFS: u8 = 3;
/// Until then it is stopped only after so many failures.
pub const FAILURES_UNPROVEN: u64 = 8;
/// And it is named only when it is out for this time in a row.
pub const NAMED_SPELL: u32 = 3;
/// The first spell for which it is out, and the longest.
pub const SPELLS_MS: (u64, u64) = (250, 16_000);
/// Failures say nothing against a worker that has had none for this long.
pub const DOUBT_LAPSES_MS: u64 = 60_000;
/// The least time between two reviews of standings, unless an error may begin a spell, and the most while any worker is doubted.
pub const REVIEWS_MS: (u64, u64) = (10, 1000);
/// A standing is forgotten this long after the last run.
pub const STANDING_KEPT_MS: u64 = 6 * 3_600_000;
/// A bank keeps them for so many sorts of task.
pub const SORTS_KEPT: usize = 128;

/// The test for a slow worker asks whether its runs take as long as the others', or 16 times that. So the line between
/// the two is at four times.
pub const SLOW_DOUBLINGS: i64 = 4;
/// A worker is slow once that is likelier by e to this power.
pub const SLOW_EVIDENCE: i64 = 12;
/// No run counts for more than this toward it, however long it took.
pub const RUN_EVIDENCE: i64 = 3;
/// Each further spell takes this much new evidence, which is more than one run can give.
pub const FRESH_EVIDENCE: i64 = RUN_EVIDENCE + 1;
/// A trial can so hold a line up for eight usual runs. The first spell lasts this many, or trials would cost more than
/// spells save.
pub const SLOW_SPELL: u64 = 16;
/// Without new evidence, a worker counts as slow for so many milliseconds, plus so many times the usual run. One that still is
/// slow needs the time for its longest spell and two runs.
pub const FINDING_LASTS: (u64, u64) = (30_000, 64);
/// It is cleared sooner once at least so many runs have taken the usual time, and no evidence is left.
pub const RUNS_TO_REFUTE: i64 = 6;
/// How long a job's tasks usually take is known after so many runs, and rests on about twice as many.
pub const USUAL_RUNS: i64 = 32;
/// That is kept for so many jobs of each sort.
pub const USUALS_KEPT: usize = 64;
/// A task is not stopped for being late once so many of its runs were stopped. It may simply be long.
pub const MOST_MOVES: u8 = 2;
