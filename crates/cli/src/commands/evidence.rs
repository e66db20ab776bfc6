//! `tidewater evidence`.

use std::path::PathBuf;

use clap::Subcommand;
use serde::Deserialize;
use serde_json::json;
use tidewater_protocol::{Committee, Genesis};
use tidewater_validator as validator;

use crate::connection::GenesisFile;
use crate::files;
use crate::output::{Ending, Output};

#[derive(Subcommand)]
pub enum Evidence {
    /// Check proofs that a validator lied against genesis, without any network.
    ///
    /// It exits with 0 only if the file holds at least one proof, and all are genuine.
    Verify {
        /// An evidence-*.json from a data folder, or what the admin port's /evidence returned.
        file: PathBuf,
        #[command(flatten)]
        genesis: GenesisFile,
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
        let Self::Verify { file, genesis } = self;
        let proofs = match files::read_json(&file, "evidence")? {
            Proofs::One(proof) => vec![*proof],
            Proofs::Many(proofs) => proofs,
        };
        anyhow::ensure!(!proofs.is_empty(), "{} holds no evidence", file.display());
        let genesis = genesis.read()?;
        let committee = genesis.committee()?;
        let mut all_genuine = true;
        for proof in &proofs {
            all_genuine &= judge(proof, &genesis, &committee, output)?;
        }
        Ok(if all_genuine { Ending::Success } else { Ending::Forged })
    }
}

fn judge(
    proof: &validator::Evidence,
    genesis: &Genesis,
    committee: &Committee,
    output: Output,
) -> anyhow::Result<bool> {
    if let Err(why) = proof.check(committee) {
        let value = json!({ "status": "forged", "message": why.to_string() });
        return output.show(&value, format!("NOT VALID EVIDENCE: {why}")).map(|()| false);
    }
    let deed = match proof {
        validator::Evidence::DoubleVote(votes) => {
            let block = votes.first.statement.block;
            format!("voted twice in round {} at height {}", block.round, block.height)
        }
        validator::Evidence::WrongResults { signed, .. } => {
            format!("signed false results for block {}", signed.statement.height)
        }
    };
    let culprit = proof.culprit();
    let name = &genesis.validators[culprit.as_usize()].name;
    let value = json!({ "status": "proven", "validator": culprit, "name": name, "message": deed });
    output.show(&value, format!("proven: validator {culprit} ({name}) {deed}")).map(|()| true)
}
