//! The two files that members pass around: a proposal, and one member's signature on it.

use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use clap::Args;
use serde::{Deserialize, Serialize};
use tidewater_protocol::{
    Approval, Configuration, Digest, Ed25519Signature, Governance, GovernanceEntry, KeyProof,
    NetworkId, PublicKey, verify_key_proofs,
};

use crate::output::{self, Ending, Output};
use crate::{files, wallet_file};

/// An amendment, a key change or an order to go without members.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Proposal {
    pub network: NetworkId,
    pub entry: GovernanceEntry,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct SignatureFile {
    /// The proposal's hash, so that a mix-up gets a clear error.
    proposal: Digest,
    key: PublicKey,
    signature: Ed25519Signature,
}

impl Proposal {
    /// Reads one, and checks every signature that is in it already.
    pub fn read(path: &Path) -> anyhow::Result<Self> {
        let proposal: Self = files::read_json(path, "a proposal")?;
        let name = path.display();
        let is_declaration =
            matches!(proposal.entry, GovernanceEntry::Ready(_) | GovernanceEntry::Keeps(_));
        ensure!(!is_declaration, "{name} is not a proposal");
        proposal.check_proofs().with_context(|| format!("{name} cannot be used"))?;
        Ok(proposal)
    }

    pub fn check_proofs(&self) -> anyhow::Result<()> {
        ensure!(
            verify_key_proofs(&self.entry.proofs(self.network)),
            "a signature in it is false: a part was changed, or was made for another network"
        );
        Ok(())
    }

    pub fn check_network(&self, governance: &Governance) -> anyhow::Result<()> {
        let network = self.network;
        ensure!(network == governance.network(), "it is for another network, {network}");
        ensure!(
            !governance.configuration().is_early(),
            "an early network's proposals have other bytes; use its validators' own program for them"
        );
        Ok(())
    }

    /// What a governance key signs.
    pub fn message(&self) -> Vec<u8> {
        self.entry.message(self.network)
    }

    pub fn hash(&self) -> Digest {
        Digest::sha256(&self.message())
    }

    pub fn add_signature(&mut self, path: &Path) -> anyhow::Result<()> {
        let SignatureFile { proposal, key, signature } = files::read_json(path, "a signature")?;
        let name = path.display();
        ensure!(proposal == self.hash(), "{name} signs another proposal, with the hash {proposal}");
        if !verify_key_proofs(&[KeyProof::Ed25519(key, self.message().into(), signature)]) {
            bail!("the signature in {name} is false");
        }
        self.entry.add_approval(Approval { key, signature });
        Ok(())
    }

    /// What it would change, and its hash.
    pub fn text(&self, current: Option<&Configuration>) -> String {
        let mut lines = self.entry.describe(current);
        if let GovernanceEntry::Amend(it) = &self.entry {
            let (number, expiry) = (it.document.number, output::date(it.document.expiry));
            lines.insert(0, format!("Amendment {number}, which lapses at {expiry}:\n"));
            let next = current.and_then(|current| it.document.applied_to(current).ok());
            if let Some(next) = next.filter(|it| !it.validators.is_empty())
                && current.is_some_and(|it| it.validators != next.validators)
            {
                let (size, faulty) = (next.validators.len(), next.max_faulty());
                lines.push(format!(
                    "There will be {size} members, of which {faulty} may fail or lie."
                ));
            }
        }
        format!("{}\n\nIts hash is {}", lines.join("\n"), self.hash())
    }
}

#[derive(Args)]
pub struct Sign {
    /// The proposal.
    file: PathBuf,
    /// Your governance key.
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// Fail unless it has this hash, which `governance show` printed when you read it.
    #[arg(long)]
    hash: Option<Digest>,
    /// Where to write the signature.
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

impl Sign {
    pub fn run(self, output: Output) -> anyhow::Result<Ending> {
        let proposal = Proposal::read(&self.file)?;
        let hash = proposal.hash();
        ensure!(
            self.hash.is_none_or(|expected| expected == hash),
            "--hash does not match: its hash is {hash}"
        );
        let key = wallet_file::read(&self.key)?.key;
        let signature = Ed25519Signature(key.signature(&proposal.message())?);
        let file = SignatureFile { proposal: hash, key: key.id(), signature };
        files::create_json(&self.out, &file, files::PUBLIC)?;
        let (text, out) = (proposal.text(None), self.out.display());
        output.done(&file, format!("{text}\nSigned with {}, in {out}", file.key))
    }
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::{Approved, Change, Genesis, Timestamp};

    use super::*;

    #[test]
    fn no_proposal_is_for_an_early_network() {
        let genesis = include_str!("../../../../samples/old/eaedd3b-genesis.json");
        let governance =
            Governance::new(&Genesis::from_json(genesis).unwrap().committee().unwrap());
        let amendment = governance.draft(vec![Change::RaiseVersion(6)], Timestamp(0));
        let entry = GovernanceEntry::Amend(Approved::new(amendment));
        let refusal = Proposal { network: governance.network(), entry }.check_network(&governance);
        assert!(refusal.unwrap_err().to_string().contains("its validators' own program"));
    }
}
