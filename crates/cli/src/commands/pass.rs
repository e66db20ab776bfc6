//! `tidewater pass`.

use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::{Context, ensure};
use clap::Args;
use serde_json::json;
use tidewater_protocol::{Currency, PublicKey, Scope, Timestamp};

use crate::connection::Chain;
use crate::output::{self, Ending, Output};
use crate::wallet_file;

/// A pass cannot be withdrawn without replacing its key, so the command makes none for longer.
pub const LONGEST_LIFETIME: Duration = Duration::from_hours(366 * 24);

#[derive(Args)]
pub struct Pass {
    #[command(flatten)]
    signer: Signer,
    /// Open every wallet's balance, settings and statement in this currency. A member or the
    /// currency's issuer signs that.
    #[arg(long)]
    currency: Option<Currency>,
    /// How long it is valid, such as 12h or 90d. The most is a year.
    #[arg(long, default_value = "30d", value_name = "TIME", value_parser = tidewater_protocol::parse_duration)]
    valid_for: Duration,
    /// Bind it to the validator of the member with this governance key, which can then use it nowhere
    /// else. That is for clients such as curl: the SDKs and the command bind passes themselves.
    #[arg(long, value_name = "KEY")]
    only_at: Option<PublicKey>,
    #[command(flatten)]
    chain: Chain,
}

#[derive(Args)]
#[group(required = true, multiple = false)]
struct Signer {
    /// A wallet's key file. The pass opens that wallet's balances, settings and statements.
    #[arg(long, value_name = "FILE")]
    wallet: Option<PathBuf>,
    /// A member's governance key. The pass opens every wallet, and the log.
    #[arg(long, value_name = "FILE")]
    member: Option<PathBuf>,
}

impl Signer {
    fn read(self) -> anyhow::Result<(Scope, tidewater_client::Signer)> {
        match (self.wallet, self.member) {
            (Some(path), _) => {
                wallet_file::read(&path).map(|it| (Scope::Wallet(it.wallet), it.key))
            }
            (_, Some(path)) => Ok((Scope::Ledger, wallet_file::read(&path)?.key)),
            _ => unreachable!("the parser demands one of them"),
        }
    }
}

impl Pass {
    pub fn run(self, output: Output) -> anyhow::Result<Ending> {
        ensure!(self.valid_for <= LONGEST_LIFETIME, "a pass can be valid for a year at most");
        let (network, (scope, key)) = (self.chain.genesis.read()?.network(), self.signer.read()?);
        if let (Some(currency), Scope::Wallet(wallet)) = (self.currency, scope) {
            let issuer = self.chain.open()?.1.committee().currency(currency).map(|it| it.issuer);
            ensure!(
                issuer == Some(wallet),
                "that wallet is not known as the issuer of {currency}; `tidewater status` fetches the newest currencies"
            );
        }
        let scope = self.currency.map_or(scope, Scope::Currency);
        let expiry = Timestamp::from(SystemTime::now() + self.valid_for);
        let sign = |message: &_| key.signature(message);
        let pass = tidewater_protocol::Pass::sign_with(network, scope, expiry, key.id(), sign)?;
        let pass = match self.only_at {
            None => pass.to_string(),
            Some(key) => {
                let committee = self.chain.open()?.1.committee();
                let member =
                    committee.configuration().validators.iter().find(|it| it.governance_key == key);
                let member = member.context("no known member has that governance key; `tidewater status` fetches the newest")?;
                pass.bound_to(network, member.public_key).to_string()
            }
        };
        output.done(&json!({ "pass": pass, "expiry": output::date(expiry).to_string() }), &pass)
    }
}
