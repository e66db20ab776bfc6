//! `tidewater evidence`.

use std::path::PathBuf;

use clap::Subcommand;
use serde::Deserialize;
use serde_json::json;
use tidewater_protocol::{Epoch, Epochs};
use tidewater_validator as validator;

use crate::connection::Chain;
use crate::files;
use crate::output::{Ending, Output};

#[derive(Subcommand)]
pub enum Evidence {
    /// Check proofs that a validator lied against genesis and the saved handovers, offline.
    ///
    /// It exits with 0 only if the file holds at least one proof, and all are genuine.
    Verify {
        /// An evidence-*.json from a data folder, or what the admin port's /evidence returned.
        file: PathBuf,
        #[command(flatten)]
        chain: Chain,
    },
}

#[derive(Deserialize)]
#[serde(untagged)]
enum Proofs {
    One(Box<validator::Evidence>),
    Many(Vec<validator::Evidence>),
}

impl Evidence {
    pub fn run(self, output: Output) -> anyhow::Result<Ending> {
        let Self::Verify { file, chain } = self;
        let proofs = match files::read_json(&file, "evidence")? {
            Proofs::One(proof) => vec![*proof],
            Proofs::Many(proofs) => proofs,
        };
        anyhow::ensure!(!proofs.is_empty(), "{} holds no evidence", file.display());
        let (_, network) = chain.open()?;
        let epochs = network.epochs();
        anyhow::ensure!(
            chain.trust().is_met_by(&epochs),
            "the saved handovers do not include the trusted one; `tidewater status` fetches them"
        );
        let mut all_genuine = true;
        for proof in &proofs {
            all_genuine &= judge(proof, &epochs, output)?;
        }
        Ok(if all_genuine { Ending::Success } else { Ending::Forged })
    }
}

/// A proof does not name its epoch, but its signatures are good in only one.
fn judge(proof: &validator::Evidence, epochs: &Epochs, output: Output) -> anyhow::Result<bool> {
    let newest = epochs.newest();
    let mut known = (0..=newest.epoch().0).rev().filter_map(|it| epochs.committee(Epoch(it)));
    let committee = known.find(|it| proof.check(it).is_ok()).unwrap_or(newest.clone());
    let epoch = committee.epoch();
    if let Err(why) = proof.check(&committee) {
        let value = json!({ "status": "forged", "message": why.to_string() });
        let text = format!(
            "NOT VALID EVIDENCE: {why}\nThe handovers are known up to epoch {epoch}. \
             If it is from a later one, `tidewater status` fetches the rest."
        );
        return output.show(&value, text).map(|()| false);
    }
    let deed = match proof {
        validator::Evidence::DoubleVote(votes) => {
            let block = votes.first.statement.block;
            format!("voted twice in round {} at height {}", block.round, block.height)
        }
        validator::Evidence::WrongResults { signed, .. } => {
            format!("signed false results for block {}", signed.statement.height)
        }
        validator::Evidence::WrongSeal { signed, .. } => {
            format!("signed a false seal for cut {}", signed.statement.seal.cut)
        }
    };
    let culprit = proof.culprit();
    let name = &committee.configuration().validators[culprit.as_usize()].name;
    let value = json!({ "status": "proven", "epoch": epoch, "validator": culprit, "name": name, "message": deed });
    let name = crate::output::plain(name);
    output
        .show(&value, format!("proven: validator {culprit} ({name}) {deed} in epoch {epoch}"))
        .map(|()| true)
}
