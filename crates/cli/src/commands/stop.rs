//! `allback stop`.

use allback::{BankId, ClientOptions};
use anyhow::Result;

use crate::exit::Exit;
use crate::local::stop_cluster;
use crate::output::Output;

#[derive(clap::Args)]
pub struct Args {
    /// Stop only this bank, as when the others are stopped or upgraded already
    #[arg(long, value_name = "N")]
    bank: Option<u16>,
    #[command(flatten)]
    client: ClientOptions,
}

pub fn run(Args { bank, client }: Args, out: Output) -> Result<Exit> {
    let stopped = stop_cluster(&client, bank.map(BankId))?;
    let mut text = match bank {
        None => "Every bank has stopped. This release or any later one can start them.".to_owned(),
        Some(bank) => {
            format!("Bank {bank} has stopped. This release or any later one can start it.")
        }
    };
    for address in &stopped.missed {
        text += &format!("\nThe replica at {address} has missed it, and will catch up then.");
    }
    out.print(stopped, text)?;
    Ok(Exit::Success)
}
