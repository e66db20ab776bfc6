//! What a newcomer and a new issuer bring to an amendment. Both sign it themselves, beforehand.

use std::path::PathBuf;

use anyhow::Context;
use clap::Args;
use serde::{Deserialize, Serialize};
use tidewater_protocol::{
    Applicant, Currency, CurrencyRules, Document, Ed25519Signature, PublicKey,
};

use crate::ceremony::Firm;
use crate::connection::GenesisFile;
use crate::output::{Ending, Output};
use crate::{files, wallet_file};

const DEFAULT_SEEDS: usize = 4;

#[derive(Args)]
pub struct Apply {
    #[command(flatten)]
    firm: Firm,
    /// The peer address of a present member, from which the validator learns the others. Give
    /// several [default: those of the first founders].
    #[arg(long, value_name = "HOST:PORT")]
    peer_seed: Vec<String>,
    #[command(flatten)]
    genesis: GenesisFile,
}

impl Apply {
    pub fn run(self, output: Output) -> anyhow::Result<Ending> {
        let (genesis, mut seeds) = (self.genesis.read()?, self.peer_seed);
        if seeds.is_empty() {
            seeds.extend(
                genesis.validators.iter().take(DEFAULT_SEEDS).map(|it| it.peer_address.clone()),
            );
        }
        let (network, signer) = (genesis.network(), self.firm.signer_folder());
        self.firm.set_up("application.json", seeds, output, |member, keys| {
            let key = keys.voting_key().expect("the keys have just been made");
            Applicant::new(network, member, &key, &keys.declaring_key())
        })?;
        tidewater_signer::name_network(&signer, &genesis)?;
        Ok(Ending::Success)
    }
}

/// A currency, and its issuer's signature on it.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Listing {
    pub rules: CurrencyRules,
    pub consent: Ed25519Signature,
}

#[derive(Args)]
pub struct NewCurrency {
    /// Its code, such as EUR.
    currency: Currency,
    /// How many digits follow the decimal point.
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u8).range(..=18))]
    exponent: u8,
    /// What every account must keep, such as 1.00.
    #[arg(long, value_name = "AMOUNT")]
    reserve: String,
    /// The key file of a new wallet, which becomes the issuer.
    #[arg(long, value_name = "FILE")]
    issuer: PathBuf,
    /// The issuer's recovery key.
    #[arg(long, value_name = "ADDRESS")]
    recovery_key: PublicKey,
    /// Where to write it.
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    #[command(flatten)]
    genesis: GenesisFile,
}

impl NewCurrency {
    pub fn run(self, output: Output) -> anyhow::Result<Ending> {
        let Self { currency, exponent, recovery_key, .. } = self;
        let key = wallet_file::read(&self.issuer)?.key;
        let rules =
            CurrencyRules { currency, exponent, issuer: key.id(), recovery_key, reserve: 0 };
        let reserve = rules.parse_amount(&self.reserve).context("--reserve is not an amount")?;
        let rules = CurrencyRules { reserve, ..rules };
        let consent =
            Ed25519Signature(key.signature(&rules.message(self.genesis.read()?.network()))?);
        let listing = Listing { rules, consent };
        files::create_json(&self.out, &listing, files::PUBLIC)?;
        output.done(&listing, format!("Send {} to the members.", self.out.display()))
    }
}
