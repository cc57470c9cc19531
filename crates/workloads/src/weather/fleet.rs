//! Makes a forecast come true: starts machines, gives them notice, and destroys them.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use allback::Client;

use super::forecast::{Forecast, Health, Stay};
use super::tasks::{HEALTH_VARIABLE, TASK_MEMORY};

/// What a machine has beyond its tasks' memory, for the worker itself.
const WORKER_MEMORY: u64 = 80_000_000;
/// A machine is lost once it has been over its memory for so long.
const THRASHING: Duration = Duration::from_millis(200);
const NOTICE: Duration = Duration::from_secs(10);
const TICK: Duration = Duration::from_millis(20);

/// Starts machines for a cluster.
pub trait Fleet: Send + Sync {
    /// How many slots each has.
    fn slots(&self) -> u32;
    /// Starts one, with a folder and a cache of its own.
    fn start(&self, spec: MachineSpec) -> io::Result<Box<dyn Machine>>;
    /// Names a folder for one job's backups, which outlasts the machines.
    fn fresh_place(&self) -> PathBuf;
    /// How many replicas its banks have together.
    fn replicas(&self) -> usize;
    /// Gives notice to one of the first of those, and starts a spare at a new address. The old one is killed, and
    /// loses its folder, as soon as it has left or the `notice` is over. Says whether it had left.
    fn replace_replica(&self, number: usize, notice: Duration) -> io::Result<bool>;
}

/// A second cluster, which shares nothing with the first but a folder, and has no machine yet.
pub struct Successor {
    /// Its client.
    pub client: Client,
    /// What starts its machines.
    pub fleet: Box<dyn Fleet>,
    /// That folder.
    pub place: PathBuf,
}

/// What sets one machine apart.
pub struct MachineSpec {
    /// No other has it.
    pub name: String,
    /// Its failure domain.
    pub domain: String,
    /// More variables for its worker.
    pub env: Vec<(&'static str, String)>,
}

/// A group of processes. Dropping it kills them, and deletes their folder.
pub trait Machine: Send {
    /// Sends SIGTERM to its worker.
    fn give_notice(&self);
    /// Whether that has ended.
    fn has_left(&self) -> bool;
    /// The memory of its processes, without the files that they map.
    fn memory(&self) -> u64;
}

/// The machines of a forecast, before its clock starts.
pub struct Storm {
    fleet: Arc<dyn Fleet>,
    successor: Option<Box<dyn Fleet>>,
    /// The last to come is first.
    coming: Vec<Stay>,
    present: Vec<Present>,
    loss_at: Option<f64>,
    /// When each replica that is still there gets notice.
    replicas: Vec<(usize, f64)>,
    replacements: Vec<JoinHandle<io::Result<bool>>>,
    started: u64,
    aftermath: Aftermath,
}

/// A storm that goes on in the background.
pub struct Raging {
    is_over: Arc<AtomicBool>,
    thread: JoinHandle<io::Result<Aftermath>>,
}

#[derive(Default)]
pub struct Aftermath {
    /// Those that are left.
    pub machines: Vec<Box<dyn Machine>>,
    /// How many went as forecast.
    pub gone: u64,
    pub replicas_gone: u64,
    /// How many of either were still there at the end of their notice.
    pub notices_run_out: u64,
    pub lost_to_memory: u64,
    /// The names of all that have lied.
    pub liars: Vec<String>,
}

struct Present {
    machine: Box<dyn Machine>,
    stay: Stay,
    notified: Option<Instant>,
    last_within_memory: Instant,
}

impl Storm {
    /// Starts the machines that are there from the beginning.
    pub fn gather(
        fleet: Box<dyn Fleet>,
        successor: Option<Box<dyn Fleet>>,
        forecast: &Forecast,
    ) -> io::Result<Storm> {
        let mut coming = forecast.stays.clone();
        coming.sort_by(|a, b| b.time.start.total_cmp(&a.time.start));
        let replicas = (0..fleet.replicas()).zip(forecast.replica_notices()).collect();
        let (fleet, (present, replacements, started, aftermath)) =
            (fleet.into(), Default::default());
        let loss_at = forecast.loss_at;
        let mut storm = Storm {
            fleet,
            successor,
            coming,
            present,
            loss_at,
            replicas,
            replacements,
            started,
            aftermath,
        };
        storm.advance(0.0)?;
        Ok(storm)
    }

    pub fn start(mut self, began: Instant) -> Raging {
        let is_over = Arc::new(AtomicBool::new(false));
        let told = is_over.clone();
        let thread = thread::spawn(move || {
            while !told.load(Relaxed) {
                self.advance(began.elapsed().as_secs_f64())?;
                thread::sleep(TICK);
            }
            for replacement in self.replacements {
                let has_left = replacement.join().expect("a replica's thread has panicked")?;
                self.aftermath.replicas_gone += 1;
                self.aftermath.notices_run_out += u64::from(!has_left);
            }
            let machines = self.present.into_iter().map(|it| it.machine).collect();
            Ok(Aftermath { machines, ..self.aftermath })
        });
        Raging { is_over, thread }
    }

    fn advance(&mut self, now: f64) -> io::Result<()> {
        let Storm { present, coming, aftermath, .. } = self;
        if let Some(at) = self.loss_at.take_if(|at| *at <= now) {
            // One after another, the first one's tables could be repaired before the last had gone.
            thread::scope(|scope| {
                for lost in present.extract_if(.., |it| it.stay.time.end == at) {
                    aftermath.gone += 1;
                    scope.spawn(move || drop(lost));
                }
            });
        }
        present.retain_mut(|it| {
            if it.machine.memory() <= TASK_MEMORY + WORKER_MEMORY {
                it.last_within_memory = Instant::now();
            } else if it.last_within_memory.elapsed() > THRASHING {
                aftermath.lost_to_memory += 1;
                coming.extend(it.notified.is_none().then(|| it.stay.clone()));
                return false;
            }
            if now < it.stay.time.end {
                return true;
            }
            if it.stay.gets_notice {
                let notified = it.notified.get_or_insert_with(|| {
                    it.machine.give_notice();
                    Instant::now()
                });
                if !it.machine.has_left() {
                    if notified.elapsed() < NOTICE {
                        return true;
                    }
                    aftermath.notices_run_out += 1;
                }
            }
            aftermath.gone += 1;
            false
        });
        for (number, _) in self.replicas.extract_if(.., |(_, at)| *at <= now) {
            let fleet = self.fleet.clone();
            self.replacements.push(thread::spawn(move || fleet.replace_replica(number, NOTICE)));
        }
        while let Some(stay) = self.coming.pop_if(|stay| stay.time.start <= now) {
            self.add(stay)?;
        }
        Ok(())
    }

    fn add(&mut self, stay: Stay) -> io::Result<()> {
        let name = format!("machine-{}", self.started);
        self.started += 1;
        self.aftermath.liars.extend((stay.health == Health::Lying).then(|| name.clone()));
        let fleet = self.successor.as_deref().filter(|_| stay.is_successor).unwrap_or(&*self.fleet);
        let machine = fleet.start(MachineSpec {
            domain: stay.zone.map_or(name.clone(), |zone| format!("zone-{zone}")),
            name,
            env: vec![
                (HEALTH_VARIABLE, format!("{:?}", stay.health)),
                // It stands for the machine's size, which a real worker finds out by itself.
                ("ALLBACK_TASK_MEMORY", TASK_MEMORY.to_string()),
            ],
        })?;
        let last_within_memory = Instant::now();
        self.present.push(Present { machine, stay, notified: None, last_within_memory });
        Ok(())
    }
}

impl Raging {
    pub fn end(self) -> io::Result<Aftermath> {
        self.is_over.store(true, Relaxed);
        self.thread.join().expect("the storm's thread has panicked")
    }
}
