//! `allback bank` and `monitor`: what a cluster needs besides its workers.

use allback::ClientOptions;
use allback_monitor::Monitor;
use allback_replica::{
    CreateOptions, Ending, FirstStartOptions, GoneOptions, SalvageOptions, Succession,
};
use anyhow::Result;
use serde_json::json;

use crate::exit::Exit;
use crate::local::allow_many_files;
use crate::output::Output;

pub enum BankArgs {
    Create(CreateOptions),
    FirstStart(FirstStartOptions),
    DiskGone(GoneOptions),
    Salvage(SalvageOptions),
    Run(allback_replica::Options),
}

// By hand, because the derived version takes a replica's setting in the environment for a wish to
// run one, even after `create`.
impl clap::Args for BankArgs {
    fn augment_args(command: clap::Command) -> clap::Command {
        let create = CreateOptions::augment_args(clap::Command::new("create"))
            .about("Create a bank, once, in the folder of one of its replicas");
        let first_start = FirstStartOptions::augment_args(clap::Command::new("first-start"))
            .about("Declare that a bank has never run, after a reboot or in another container than `create`");
        let disk_gone = GoneOptions::augment_args(clap::Command::new("disk-gone"))
            .about("Declare a replica's disk gone for good, so that the bank goes on without it");
        let salvage = SalvageOptions::augment_args(clap::Command::new("salvage"))
            .about("Save a bank's state from before an entry at which its replicas panic");
        allback_replica::Options::augment_args(command)
            .subcommand(salvage)
            .subcommand(disk_gone)
            .subcommand(first_start)
            .subcommand(create)
            .args_conflicts_with_subcommands(true)
            .subcommand_negates_reqs(true)
    }

    fn augment_args_for_update(command: clap::Command) -> clap::Command {
        Self::augment_args(command)
    }
}

impl clap::FromArgMatches for BankArgs {
    fn from_arg_matches(matches: &clap::ArgMatches) -> Result<Self, clap::Error> {
        match matches.subcommand() {
            Some(("disk-gone", gone)) => {
                GoneOptions::from_arg_matches(gone).map(BankArgs::DiskGone)
            }
            Some(("first-start", it)) => {
                FirstStartOptions::from_arg_matches(it).map(BankArgs::FirstStart)
            }
            Some(("salvage", it)) => SalvageOptions::from_arg_matches(it).map(BankArgs::Salvage),
            Some((_, create)) => CreateOptions::from_arg_matches(create).map(BankArgs::Create),
            None => allback_replica::Options::from_arg_matches(matches).map(BankArgs::Run),
        }
    }

    fn update_from_arg_matches(&mut self, matches: &clap::ArgMatches) -> Result<(), clap::Error> {
        Self::from_arg_matches(matches).map(|args| *self = args)
    }
}

#[derive(clap::Args)]
pub struct MonitorArgs {
    #[command(flatten)]
    client: ClientOptions,
    #[command(flatten)]
    monitor: allback_monitor::Options,
}

pub fn bank(args: BankArgs, out: Output) -> Result<Exit> {
    match args {
        BankArgs::Create(options) => {
            allback_replica::create(&options)?;
            let CreateOptions { dir, bank, .. } = options;
            let text = format!("Created bank {bank} in {}. Now start each replica.", dir.display());
            out.print(json!({ "bank": bank, "dir": dir }), text)?;
        }
        BankArgs::FirstStart(FirstStartOptions { dir }) => {
            allback_replica::allow_first_start(&dir)?;
            let text = format!("The bank in {} starts once each replica runs.", dir.display());
            out.print(json!({ "dir": dir }), text)?;
        }
        BankArgs::DiskGone(options) => {
            let is_taken = allback_replica::declare_gone(&options)? == Succession::Taken;
            let GoneOptions { address, bank, .. } = options;
            let seat = match is_taken {
                true => "Another replica has its seat",
                false => "No spare has its seat yet: start one, unless one is catching up",
            };
            let text = format!("Bank {bank} goes on without {address}. {seat}.");
            out.print(json!({ "bank": bank, "gone": address, "replaced": is_taken }), text)?;
        }
        BankArgs::Salvage(options) => {
            let (proof, is_saved) =
                (allback_replica::salvage(&options)?, !options.proofs.is_empty());
            let text = match is_saved {
                true => "The state is saved. This release or any later one can start it.".into(),
                false => format!("This seat's proof, for --proofs at every seat, is {proof}"),
            };
            out.print(json!({ "proof": proof, "saved": is_saved }), text)?;
        }
        BankArgs::Run(options) => {
            allow_many_files();
            match allback_replica::run(options) {
                Err(allback_replica::Error::Removed(why)) => {
                    tracing::warn!("{why}");
                    return Ok(Exit::Removed);
                }
                Ok(Ending::Drained) => return Ok(Exit::Removed),
                Ok(Ending::Stopped) => return Ok(Exit::Stopped),
                Ok(Ending::FolderNeeded) => return Ok(Exit::FolderNeeded),
                Ok(Ending::Released) => {}
                Err(error) => return Err(error.into()),
            }
        }
    }
    Ok(Exit::Success)
}

pub fn monitor(args: MonitorArgs, out: Output) -> Result<Exit> {
    let monitor = Monitor::start(&args.monitor)?;
    let url = monitor.url();
    out.print(json!({ "status_page": url }), format_args!("The status page is at {url}"))?;
    monitor.watch(&monitor.connect(&args.client)?)
}
