//! Workers that stand for machines: each has its own processes, folder and cache, and can go for good.

use std::path::PathBuf;
use std::{fs, io};

use allback_workloads::{Fleet, Machine, MachineSpec};
use procfs::process::Process;

use super::{Cluster, Node, Role, Supervisor};

const SLOTS: u32 = 8;
const MEMORY_BUDGET: u64 = 32 << 20;

struct LocalMachine {
    // Dropped in this order.
    supervisor: Supervisor,
    _disk: Disk,
}

struct Disk(PathBuf);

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
