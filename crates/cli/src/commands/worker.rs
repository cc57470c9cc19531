//! `allback worker`: one worker of any kind, or a supervisor of several.

use std::ffi::OsString;
use std::thread;
use std::time::Duration;

use allback::WorkerOptions;
use allback_workloads::meter;
use anyhow::{Context, Result, ensure};

use crate::exit::Exit;
use crate::interrupt::Interrupts;
use crate::local::{Program, Supervisor, allow_many_files, cores};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    worker: WorkerOptions,
    /// Run this many worker processes, and restart those that die. Each has a folder below --dir,
    /// a port from that of --listen upwards, and its part of the cores
    #[arg(long, env = "ALLBACK_COUNT", value_parser = clap::value_parser!(u16).range(1..))]
    count: Option<u16>,
    /// This is one of the processes of --count.
    #[arg(long, hide = true)]
    supervised: bool,
    /// Run the tasks of this Python file or module. It may be repeated
    #[arg(long, value_name = "MODULE", conflicts_with = "prover")]
    python: Vec<OsString>,
    // Gains: an edited program runs without being copied to machines or restarting workers. The
    // time that this saves was not measured. Off, since whoever may submit then runs any code here.
    // Turn it on if you trust all who have a client's credentials. See journal/shipping.md.
    /// Also run the programs that come with jobs. Whoever may submit can then run any code here
    #[arg(long, env = "ALLBACK_ALLOW_PROGRAMS")]
    allow_programs: bool,
    // Gains: saved tables stay readable when every worker that runs tasks has left. No gain in
    // speed was measured, and `chain` showed no cost. Off, since such a worker's cores do no tasks.
    // Turn it on for the machines that stay, where the others come and go. See journal/slurm.md.
    /// Run no tasks, and only keep saved copies of tables, for workers that come and go
    #[arg(long, env = "ALLBACK_TABLES_ONLY", requires = "dir")]
    #[arg(conflicts_with_all = ["python", "prover"])]
    tables_only: bool,
    // Gains: a prover that grows is replaced, and its task charged, before the kernel kills the
    // worker. That was not measured. Off, since no one size fits all provers, and three charges
    // fail a job. Set it if a prover can outgrow its part of the machine. See
    // journal/time-limits.md.
    /// Kill a prover that has more memory than this, such as 4GiB, together with what it has started
    #[arg(long, env = "ALLBACK_PROVER_MEMORY", value_name = "SIZE")]
    prover_memory: Option<bytesize::ByteSize>,
    /// Run tasks in this program, one process for each slot: see docs/provers.md
    #[arg(last = true)]
    prover: Vec<OsString>,
}

pub fn run(mut args: Args) -> Result<Exit> {
    // With huge pages each thread's first allocation takes 2 MB, and a machine runs many workers.
    let _ = rustix::thread::disable_transparent_huge_pages(true);
    allow_many_files();
    if let Some(count) = args.count.filter(|_| !args.supervised) {
        return supervise(&args.worker, count);
    }
    if args.tables_only {
        allback::Worker::new().run(WorkerOptions { slots: Some(1), ..args.worker })?;
        return Ok(Exit::Success);
    }
    let memory = args.prover_memory.map(|size| size.0);
    if !args.prover.is_empty() {
        ensure!(!args.allow_programs, "a worker with a prover of its own cannot --allow-programs");
        allback_prover::run_within(memory, args.prover, args.worker)?;
        return Ok(Exit::Success);
    }
    // First, or the process that this forks would keep the meter's disk busy.
    allback::contain_children();
    let mut worker = if args.python.is_empty() {
        if let Some(dir) = &args.worker.tables.dir {
            meter::install(dir)
                .with_context(|| format!("cannot use the data folder {}", dir.display()))?;
        }
        allback_workloads::worker()
    } else {
        // Such workers are started one for each core, and each slot has an interpreter.
        args.worker.cores = args.worker.cores.or(Some(1));
        args.worker.slots = args.worker.slots.or(Some(1));
        allback_prover::add_python(allback::Worker::new(), args.python, memory, &mut args.worker)?
    };
    if args.allow_programs {
        worker = allback_prover::allow_programs(worker, memory, &mut args.worker)?;
    }
    worker.run(args.worker)?;
    Ok(Exit::Success)
}

/// A first SIGTERM drains the workers, and a second kills them.
fn supervise(options: &WorkerOptions, count: u16) -> Result<Exit> {
    let mut interrupts = Interrupts::catch()?;
    let supervisor = Supervisor::new()?;
    let processes = supervisor.processes().clone();
    for n in 0..count {
        processes.add(nth_worker(options, n, count)?)?;
    }
    // Wrong settings show at once. Later on, one worker's trouble must not stop the others.
    let starting = processes.clone();
    let were_drained = interrupts.race(move || {
        thread::sleep(Duration::from_secs(3));
        starting.check(Duration::MAX)?;
        while !starting.are_all_removed() {
            thread::sleep(Duration::from_millis(100));
        }
        Ok(())
    })?;
    let drained = interrupts.race(move || processes.drain())?;
    drained.context("the workers were killed before they had left: keep any data folders")?;
    if let Some(code) = were_drained.and(options.drained_exit_code) {
        drop(supervisor);
        std::process::exit(code.into());
    }
    Ok(Exit::Success)
}

/// The same command as this process's, with later flags that override what must differ.
fn nth_worker(options: &WorkerOptions, n: u16, count: u16) -> Result<Program> {
    let name = format!("worker-{n}");
    let mut command = vec![std::env::current_exe()?.into()];
    let flags = std::env::args_os().skip(1).take_while(|word| word != "--");
    command.extend(flags.chain(["--supervised".into()]));
    let mut set = |flag: &str, value: OsString| command.extend([flag.into(), value]);
    // The user's code is for this process's own end.
    set("--drained-exit-code", (Exit::Removed as u8).to_string().into());
    if let Some(dir) = &options.tables.dir {
        set("--dir", dir.join(&name).into());
    }
    if options.cores.is_none() {
        set("--cores", (cores() / usize::from(count)).max(1).to_string().into());
    }
    set("--listen", shift_port(&options.tables.listen, n)?.into());
    if let Some(advertise) = &options.tables.advertise {
        set("--advertise", shift_port(advertise, n)?.into());
    }
    command.extend(std::env::args_os().skip(1).skip_while(|word| word != "--"));
    Ok(Program {
        name,
        command,
        env: Vec::new(),
        log: None,
        replica: None,
        niceness: 0,
        shield: None,
    })
}

fn shift_port(address: &str, by: u16) -> Result<String> {
    match address.rsplit_once(':').map(|(host, port)| (host, port.parse::<u16>())) {
        Some((host, Ok(port @ 1..))) => {
            Ok(format!("{host}:{}", port.checked_add(by).context("the ports end at 65535")?))
        }
        _ => Ok(address.into()),
    }
}
