//! The proof that a voting key is needed no more: every handover from genesis to the one that took
//! its seat. An erasure cannot be undone, so no validator's word is enough for one.

use std::error::Error;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use tidewater_protocol::{
    CertifiedHandover, Committee, Epochs, Genesis, LinkKey, NetworkId, codec,
};

/// One step of that proof. They come one by one, so a chain of any length takes little memory.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Step {
    /// The text of a genesis file, with which the proof begins anew.
    Genesis(#[borsh(deserialize_with = "codec::read_text")] String),
    /// The next handover.
    Handover(Box<CertifiedHandover>),
}

/// How far the proof has come.
#[derive(Default)]
pub(crate) struct Retirements {
    committee: Mutex<Option<Arc<Committee>>>,
}

impl Retirements {
    /// Verifies a step, and returns the link keys that lose their seats by it. Only a chain of the
    /// network `own` counts: anybody can found another with the same public keys, and retire them there.
    pub(crate) fn follow(
        &self,
        step: &Step,
        own: Option<NetworkId>,
    ) -> Result<Vec<LinkKey>, Box<dyn Error>> {
        let mut committee = self.committee.lock();
        let next = match step {
            Step::Genesis(text) => founders(&Genesis::from_json(text)?, own)?,
            Step::Handover(handover) => {
                let mut epochs = Epochs::new(committee.clone().ok_or("genesis must come first")?);
                epochs.extend((**handover).clone())?;
                epochs.newest().clone()
            }
        };
        let kept = link_keys(&next);
        let former = committee.replace(next).as_deref().map(link_keys).unwrap_or_default();
        Ok(former.into_iter().filter(|key| !kept.contains(key)).collect())
    }
}

fn founders(genesis: &Genesis, own: Option<NetworkId>) -> Result<Arc<Committee>, Box<dyn Error>> {
    if own != Some(genesis.network()) {
        return Err(
            "that may not be its network; put your genesis.json in its folder, and restart it"
                .into(),
        );
    }
    Ok(genesis.committee()?)
}

fn link_keys(committee: &Committee) -> Vec<LinkKey> {
    committee.configuration().validators.iter().map(|member| member.link_key).collect()
}
