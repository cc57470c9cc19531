//! The size and settings of a world.

use std::time::Duration;

use allback_bank::Rules;
use allback_protocol::limits::{DEFAULT_FRONTIER_MB, MAX_JOB_RESULTS_BYTES};
use allback_protocol::pool::DEFAULT;
use allback_protocol::suspension::Mode;
use allback_worker::UNSAVED_BYTES;
use fastrand::Rng;

use crate::{POOL, ms, one_in, pick};

/// What a simulated cluster is made of. The default is small and ordinary.
#[derive(Clone, Debug)]
pub struct Shape {
    /// The source of all randomness within the world.
    pub seed: u64,
    /// How many replicas each bank has seats for.
    pub banks: Vec<usize>,
    /// How many of the banks exist from the start. The others come when their machines start.
    pub first_banks: usize,
    /// How many spare replicas each bank has.
    pub spares: usize,
    /// For each worker, the bank that it wishes to join.
    pub workers: Vec<Option<u16>>,
    /// How many of the workers have disks. They start at once, and are always brought back.
    pub keepers: usize,
    /// How many of the workers run from the start.
    pub first_workers: usize,
    /// How many tasks a worker runs at once.
    pub slots: u32,
    /// How many MiB a worker's tasks may use together, if they are watched.
    pub task_memory: Option<u32>,
    /// At how many the kernel kills a worker. Without this, a run in which it would have to fails.
    pub kernel_memory: Option<u32>,
    /// Whether every eleventh task takes so much memory that two of them seldom fit.
    pub has_heavy_tasks: bool,
    /// One worker that is twice the size of the others.
    pub larger_worker: Option<usize>,
    /// Whether every seventh task takes several slots, as far as the workers have them.
    pub has_wide_tasks: bool,
    /// The pools of the first so many workers.
    pub pools: Vec<&'static [&'static str]>,
    /// Whether every fifth task is [pooled](crate::Step::Pooled).
    pub has_pooled_tasks: bool,
    /// Whether every third task is sticky, with one of a few keys.
    pub has_sticky_tasks: bool,
    /// Whether every second worker has one of the two task types in an older shape.
    pub is_mixed: bool,
    /// How many clients share the jobs.
    pub clients: usize,
    /// On how many disks a table is saved.
    pub copies: usize,
    /// How many failure domains the disks take turns at, unless each is its own.
    pub zones: Option<usize>,
    /// The domains of the first so many workers' disks, and how many copies each has room for.
    pub small_disks: Vec<(&'static str, usize)>,
    /// Whether disks keep offering to delete their surplus copies.
    pub has_crowded_disks: bool,
    /// For how long after a disk's worker has died or was paused another may still leave on its strength.
    pub trusts_silence_for: Duration,
    /// The credit of a new account or note.
    pub note_units: u32,
    /// The limit on the results of one job.
    pub job_results_bytes: usize,
    /// How much of what earlier entries left is done in one entry.
    pub work_per_entry: u32,
    /// How much work may be on its way from one bank to another.
    pub window_bytes: usize,
    /// Once the tasks that wait at a bank count for this many bytes, the worst go to disk.
    pub spill_above: Option<usize>,
    /// How many MiB the unfinished tasks at a bank may count for.
    pub frontier_mb: u32,
    /// How much a log grows before it is replaced by a snapshot.
    pub snapshot_after_bytes: usize,
    /// The pieces in which snapshots are sent.
    pub chunk_bytes: usize,
    /// How long a replica may be silent before a spare takes its seat.
    pub replace_after: Duration,
    /// How long a recount waits for a lost bank to miss the others. With a bank's true setting, a short story
    /// would be over before the recount had ended.
    pub parting: Duration,
    /// Whether a replica's process may resume the last one, if its machine has stayed up.
    pub keeps_tokens: bool,
    /// The longest that a frame takes on a healthy network.
    pub delay: Duration,
    /// How many bytes a link carries in a second, if there is a limit.
    pub bandwidth: Option<u32>,
    /// The same for links between banks, if they differ.
    pub bank_bandwidth: Option<u32>,
    /// How many bytes of tables each worker can save in a second, if there is a limit.
    pub save_rate: Option<u32>,
    /// If the put of a large table may return before its save: how long that usually takes at most.
    pub early_save_time: Option<Duration>,
    /// Whether the slowest of those saves last minutes.
    pub has_long_saves: bool,
    /// How much may be unsaved after its put has returned, for each failure domain.
    pub unsaved_bytes: usize,
    /// The longest that a write takes on a healthy disk.
    pub sync_time: Duration,
    /// Until the world is healed, one in so many datagrams is lost, and as many are repeated or late.
    pub datagram_trouble: Option<u32>,
    /// Whether some tables count as so deep that one around them must have the same home.
    pub has_deep_tables: bool,
    /// Whether the workers' scheduler chooses at random.
    pub has_dice: bool,
    /// Whether threads also run tasks in bursts when their worker advises against it.
    pub forces_bursts: bool,
    /// Whether runs also send results ahead when they have only a few.
    pub forces_sending_ahead: bool,
    /// Whether any run may take a checkpoint between any two steps.
    pub forces_checkpoints: bool,
    /// Whether the checker's copy of each bank is restored from a snapshot before every entry.
    pub restores_always: bool,
    /// Whether the replicas' wall clocks are hours apart.
    pub has_skewed_clocks: bool,
    /// Whether jobs and pins have any bank as their home, and not only the first.
    pub spreads_names: bool,
    /// How a client suspends the job of each mission, each time a moment after waiting for so long. That needs `spreads_names`.
    pub suspensions: Vec<(Duration, Mode)>,
    /// Whether a job that is backed up is protected, and goes back to its backups in place.
    pub rewinds: bool,
    /// Whether each mission is given settings and updates at random.
    pub draws_settings: bool,
    /// Whether to print what happens.
    pub trace: bool,
}

impl Default for Shape {
    fn default() -> Self {
        Shape {
            seed: 0,
            banks: vec![3],
            first_banks: usize::MAX,
            parting: Duration::ZERO,
            spares: 0,
            workers: vec![None; 2],
            keepers: 2,
            first_workers: usize::MAX,
            slots: 2,
            larger_worker: None,
            has_wide_tasks: false,
            pools: Vec::new(),
            has_pooled_tasks: false,
            has_sticky_tasks: false,
            task_memory: None,
            kernel_memory: None,
            has_heavy_tasks: false,
            is_mixed: false,
            clients: 1,
            copies: 2,
            zones: None,
            small_disks: Vec::new(),
            has_crowded_disks: false,
            trusts_silence_for: Duration::MAX,
            note_units: 2,
            job_results_bytes: MAX_JOB_RESULTS_BYTES,
            work_per_entry: 32_000,
            window_bytes: Rules::default().window_bytes,
            spill_above: None,
            frontier_mb: DEFAULT_FRONTIER_MB,
            snapshot_after_bytes: 8000,
            chunk_bytes: 4000,
            replace_after: ms(3000),
            keeps_tokens: false,
            has_skewed_clocks: false,
            delay: ms(1),
            bandwidth: None,
            bank_bandwidth: None,
            save_rate: None,
            early_save_time: None,
            has_long_saves: false,
            unsaved_bytes: UNSAVED_BYTES,
            sync_time: ms(1),
            datagram_trouble: None,
            has_deep_tables: true,
            has_dice: false,
            forces_bursts: true,
            forces_sending_ahead: false,
            forces_checkpoints: false,
            restores_always: false,
            spreads_names: false,
            suspensions: Vec::new(),
            rewinds: false,
            draws_settings: false,
            trace: false,
        }
    }
}

impl Shape {
    pub(crate) fn draw(rng: &mut Rng) -> Shape {
        let count = pick(rng, &[1, 2, 2, 3, 3]);
        let banks: Vec<_> = (0..count).map(|_| pick(rng, &[1, 3, 3, 3, 5])).collect();
        let first_banks = if one_in(rng, 3) { rng.usize(1..=count) } else { count };
        let workers = rng.usize(1..=6);
        let keepers = rng.usize(1..=workers);
        let wish = |_| (!one_in(rng, 4)).then(|| rng.u16(..count as u16));
        let (wishes, seed) = ((0..workers).map(wish).collect(), rng.u64(..));
        let has_pool = (seed >> 32) % 7 == 0;
        Shape {
            parting: Duration::ZERO,
            workers: wishes,
            seed,
            larger_worker: None,
            has_wide_tasks: (seed >> 48) % 3 == 0,
            // Only the first worker is sure to be brought back, so it must be able to run all tasks.
            pools: if has_pool { vec![&[POOL, DEFAULT], &[DEFAULT], &[POOL]] } else { Vec::new() },
            has_pooled_tasks: has_pool,
            has_sticky_tasks: (seed >> 56) % 5 == 0,
            task_memory: Some(256),
            kernel_memory: None,
            has_heavy_tasks: (seed >> 52) % 4 == 0,
            is_mixed: seed % 5 == 0,
            banks,
            first_banks,
            spares: one_in(rng, 4).into(),
            keepers,
            first_workers: rng.usize(keepers..=workers),
            slots: pick(rng, &[1, 2, 2, 4]),
            clients: rng.usize(1..=2),
            copies: rng.usize(1..=keepers.min(3)),
            zones: None,
            small_disks: Vec::new(),
            has_crowded_disks: false,
            trusts_silence_for: Duration::MAX,
            note_units: pick(rng, &[1, 2, 3, u32::MAX]),
            job_results_bytes: MAX_JOB_RESULTS_BYTES,
            snapshot_after_bytes: pick(rng, &[2000, 2000, 20_000, 1 << 20]),
            chunk_bytes: pick(rng, &[2000, 512 << 10]),
            replace_after: ms(rng.u64(300..4000)),
            keeps_tokens: false,
            delay: Duration::from_micros(pick(rng, &[200, 2000, 2000, 10_000])),
            sync_time: Duration::from_micros(pick(rng, &[100, 2000, 2000, 10_000])),
            datagram_trouble: pick(rng, &[None, None, Some(3), Some(30)]),
            // From a copy of the generator, which leaves the faults of every seed as they are.
            work_per_entry: pick(&mut rng.clone(), &[1, 12, 32_000]),
            window_bytes: [Rules::default().window_bytes, 300, 3000][(seed >> 16) as usize % 3],
            bandwidth: None,
            bank_bandwidth: None,
            save_rate: None,
            early_save_time: None,
            has_long_saves: false,
            unsaved_bytes: [UNSAVED_BYTES, 64 << 20][(seed >> 40) as usize % 2],
            spill_above: [None, Some(0), Some(0), Some(4000)][(seed >> 8) as usize % 4],
            has_deep_tables: true,
            frontier_mb: DEFAULT_FRONTIER_MB,
            has_dice: false,
            forces_bursts: true,
            forces_sending_ahead: true,
            forces_checkpoints: seed % 5 == 3,
            // It makes a run take twice as long.
            restores_always: (seed >> 24) % 24 == 0,
            has_skewed_clocks: false,
            spreads_names: true,
            suspensions: Vec::new(),
            rewinds: false,
            draws_settings: false,
            trace: false,
        }
    }
}
