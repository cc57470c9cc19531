//! `allback credentials` and `allback revoke`.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use allback::credential::{Credential, Role};
use allback::{Client, ClientOptions};
use allback_net::{Security, Service};
use anyhow::{Result, ensure};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use serde_json::json;

use crate::exit::Exit;
use crate::interrupt::with_client;
use crate::output::Output;

/// A replica that has just been stopped is still said to run for less than this.
const MISSED_WITHIN: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct MakeArgs {
    /// The cluster's folder. It gets a folder for each role: give each machine or person only theirs
    dir: PathBuf,
    /// Add a credential of this name to an existing folder, so that it can be revoked by itself
    #[arg(long, value_name = "NAME", requires = "role")]
    add: Option<String>,
    /// What the added credential allows
    #[arg(long, requires = "add", value_parser = role_parser())]
    role: Option<Role>,
}

#[derive(clap::Args)]
pub struct RevokeArgs {
    /// The credential's folder, such as credentials/alice. Only its certificate is read
    folder: PathBuf,
    #[command(flatten)]
    client: ClientOptions,
}

pub fn make(MakeArgs { dir, add, role }: MakeArgs, out: Output) -> Result<Exit> {
    if let Some((name, role)) = add.zip(role) {
        let folder = allback_net::add_credential(&dir, &name, role)?;
        let credential = allback_net::read_credential(&folder)?;
        let text = format!("Wrote {credential} to {}.", folder.display());
        out.print(json!({ "credentials": folder, "role": role }), text)?;
    } else {
        allback_net::make_credentials(&dir)?;
        let roles = Role::ALL.map(Role::name).join(", ");
        let text = format!("Wrote credentials to {}, in the folders {roles}.", dir.display());
        out.print(json!({ "credentials": dir }), text)?;
    }
    Ok(Exit::Success)
}

pub fn revoke(RevokeArgs { folder, client }: RevokeArgs, out: Output) -> Result<Exit> {
    let credential = allback_net::read_credential(&folder)?;
    let security = Security::load(client.credentials.as_deref(), &Role::ALL)?;
    ensure!(security.has_credentials(), "name the operator's credentials with --credentials");
    ensure!(security.credential() != credential, "revoke it with another operator's credentials");
    ensure!(
        security.has_signed(&folder)?,
        "this cluster's authority has not signed {}: revoke it in its own cluster",
        folder.display()
    );
    with_client(client, move |client| {
        if credential.role == Role::Replica {
            ensure_unused(credential, &folder, client, &security)?;
        }
        client.revoke(credential)?;
        out.print(json!({ "revoked": folder }), format_args!("Revoked {credential}."))?;
        Ok(Exit::Success)
    })
}

/// Replicas often share a credential, and a slip would then stop every bank at once.
fn ensure_unused(
    credential: Credential,
    folder: &Path,
    client: &Client,
    security: &Security,
) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let began = Instant::now();
    loop {
        // Only a bank's leader knows of its newest spares, and only the first bank of one without a leader.
        let status = client.status()?;
        let heard = || status.banks.iter().flat_map(|bank| &bank.replicas);
        let addresses = heard().map(|it| it.address.clone()).chain(client.replica_addresses()?);
        let mut unasked = None;
        for address in BTreeSet::from_iter(addresses) {
            match runtime.block_on(allback_net::connect(&address, Service::Bank, security)) {
                Ok(replica) => ensure!(
                    replica.credential() != credential,
                    "the replica at {address} runs with {}: stop it, or restart it with another, first",
                    folder.display(),
                ),
                Err(_) if heard().any(|it| it.address == address && it.keeps_up()) => {
                    unasked = Some(format!("the replica at {address}"))
                }
                Err(_) => {}
            }
        }
        for &bank in &status.unreachable {
            if client.bank_answers(bank)? {
                unasked = Some(format!("bank {bank}"));
            }
        }
        let Some(unasked) = unasked else { return Ok(()) };
        ensure!(
            began.elapsed() < MISSED_WITHIN,
            "{unasked} runs out of this machine's reach, and may use {}: revoke it from a machine that reaches every replica",
            folder.display(),
        );
        std::thread::sleep(Duration::from_millis(250));
    }
}

fn role_parser() -> impl TypedValueParser<Value = Role> {
    PossibleValuesParser::new(Role::ALL.map(Role::name)).try_map(|name| {
        Role::ALL.into_iter().find(|role| role.name() == name).ok_or("no such role")
    })
}
