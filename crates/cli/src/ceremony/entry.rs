//! A firm's signed application to a network.

use anyhow::{Context, ensure};
use ed25519_consensus::VerificationKey;
use serde::{Deserialize, Serialize};
use tidewater_node::ValidatorKeys;
use tidewater_protocol::{
    Claim, Member, ProductionVerifier, Signature, SignerSet, ValidatorIndex, Verifier, codec,
};

/// Signed by both of the validator's keys, so that nobody who passes it on can
/// change an address, or pair one of the keys with another.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Application {
    network: String,
    member: Member,
    signature: Signature,
    #[serde(with = "hex")]
    link_signature: [u8; 64],
}

fn message(network: &str, member: &Member) -> Vec<u8> {
    codec::encode(&("tidewater genesis entry", network, member))
}

impl Application {
    pub fn sign(network: String, member: Member, keys: &ValidatorKeys) -> Self {
        let message = message(&network, &member);
        let key = keys.voting_key().expect("the keys have just been made");
        let signature = key.into_signer(ValidatorIndex(0)).sign_message(&message);
        let link_signature = keys.link_secret().sign(&message).to_bytes();
        Self { network, member, signature, link_signature }
    }

    /// The member, if it applied to `network` in exactly these words.
    pub fn verify(self, network: &str) -> anyhow::Result<Member> {
        ensure!(self.network == network, "it is for the network \"{}\"", self.network);
        let message = message(network, &self.member);
        VerificationKey::try_from(self.member.link_key.0)
            .and_then(|key| key.verify(&self.link_signature.into(), &message))
            .ok()
            .context("it was changed after it was signed")?;
        let signers = SignerSet::from_iter([ValidatorIndex(0)]);
        let claim = Claim { signers, message, signature: self.signature };
        let verifier = ProductionVerifier::new(std::slice::from_ref(&self.member))?;
        ensure!(verifier.verify(&[claim]), "it is not signed by the key that it lists");
        Ok(self.member)
    }
}
