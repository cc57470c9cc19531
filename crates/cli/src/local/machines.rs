//! Workers that stand for machines: each has its own processes, folder and cache, and can go for good.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::PathBuf;
use std::thread;
use std::time::{Duration, Instant};

use allback_workloads::{Fleet, Machine, MachineSpec};
use procfs::process::Process;

use super::{Cluster, Node, Owner, Ports, Role, Supervisor, security_for_orders};

const SLOTS: u32 = 8;
const MEMORY_BUDGET: u64 = 32 << 20;
/// The file that lists the addresses of the first bank's spares.
const SPARES: &str = "spares";

struct LocalMachine {
    // Dropped in this order.
    supervisor: Supervisor,
    _disk: Disk,
}

struct Disk(PathBuf);

impl Cluster {
    /// Claims a new cluster like this one, inside its folder, but with one more bank.
    pub fn successor(&self) -> anyhow::Result<Owner> {
        let mut options = self.options.clone();
        options.size.banks = Some((self.count(Role::Bank) / self.join.len()) as u16 + 1);
        Owner::claim(Some(&self.dir.join(format!("successor-{:08x}", fastrand::u32(..)))), options)
    }

    fn start_spare(&self, old: &Node, ports: &mut Ports) -> anyhow::Result<()> {
        let (name, address) =
            (format!("{}-spare", old.name), format!("127.0.0.1:{}", ports.take()?));
        let node = Node { dir: self.dir.join(&name), name, address, ..*old };
        let mut program = node.program(self, None);
        program.env.push(("ALLBACK_JOIN", Some(self.moving_join()?.into())));
        if old.bank == 0 {
            let mut list = File::options().append(true).open(self.dir.join(SPARES))?;
            list.write_all(format!("{}\n", node.address).as_bytes())?;
        }
        self.processes.add(program)
    }

    /// Leads to the first bank even after all of its replicas have been replaced.
    fn moving_join(&self) -> io::Result<String> {
        let spares = self.dir.join(SPARES);
        File::options().create(true).append(true).open(&spares)?;
        Ok(format!("{},@{}", self.join.join(","), spares.display()))
    }
}

impl Fleet for Cluster {
    fn slots(&self) -> u32 {
        self.options.slots.unwrap_or(SLOTS)
    }

    fn start(&self, spec: MachineSpec) -> io::Result<Box<dyn Machine>> {
        let MachineSpec { name, domain, env } = spec;
        let (dir, address) = (self.dir.join(&name), "127.0.0.1:0".into());
        let node = Node { name: name.clone(), role: Role::Worker, bank: 0, address, dir };
        let memory_budget = self.options.memory_budget.map_or(MEMORY_BUDGET, |budget| budget.0);
        let own = [
            ("ALLBACK_DOMAIN", domain),
            ("ALLBACK_JOIN", self.moving_join()?),
            ("ALLBACK_HOST_LABEL", name.clone()),
            ("ALLBACK_CACHE_NAME", name),
            ("ALLBACK_SLOTS", self.slots().to_string()),
            ("ALLBACK_MEMORY_BUDGET", memory_budget.to_string()),
        ];
        let mut program = node.program(self, None);
        program.env.push(("ALLBACK_BANK", None));
        program.env.extend(own.into_iter().chain(env).map(|(name, it)| (name, Some(it.into()))));
        let supervisor = Supervisor::new().map_err(io::Error::other)?;
        supervisor.processes().add(program).map_err(io::Error::other)?;
        Ok(Box::new(LocalMachine { supervisor, _disk: Disk(node.dir) }))
    }

    fn fresh_place(&self) -> PathBuf {
        self.dir.join(format!("backups-{:08x}", fastrand::u32(..)))
    }

    fn replicas(&self) -> usize {
        self.count(Role::Bank)
    }

    fn replace_replica(&self, number: usize, notice: Duration) -> io::Result<bool> {
        let (old, mut ports, began) = (&self.nodes[number], Ports::default(), Instant::now());
        let security = security_for_orders(&self.client_options()).map_err(io::Error::other)?;
        allback_replica::give_notice(&old.address, &security).map_err(io::Error::other)?;
        self.start_spare(old, &mut ports).map_err(io::Error::other)?;
        while self.processes.pids()[number].is_some() && began.elapsed() < notice {
            thread::sleep(Duration::from_millis(20));
        }
        let has_left = self.processes.kill(number).is_none();
        drop(Disk(old.dir.clone()));
        Ok(has_left)
    }
}

impl Machine for LocalMachine {
    fn give_notice(&self) {
        self.supervisor.processes().give_notice();
    }

    fn has_left(&self) -> bool {
        self.supervisor.processes().pids() == [None]
    }

    fn memory(&self) -> u64 {
        let kibibytes = |pid: u32| Process::new(pid as i32).ok()?.status().ok()?.rssanon;
        let pids = self.supervisor.processes().pids();
        pids.into_iter().flatten().filter_map(kibibytes).sum::<u64>() << 10
    }
}

impl Drop for Disk {
    /// Only the meter stays, since the runs that it has counted are part of the benchmark's cost.
    fn drop(&mut self) {
        for entry in fs::read_dir(&self.0).into_iter().flatten().flatten() {
            if entry.path().is_dir() {
                _ = fs::remove_dir_all(entry.path());
            } else if entry.file_name() != allback_workloads::meter::FILE {
                _ = fs::remove_file(entry.path());
            }
        }
    }
}
