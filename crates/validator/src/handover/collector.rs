//! Signing the handover, and gathering a quorum's signatures on it (H1).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tidewater_protocol::{
    CertifiedHandover, Committee, Digest, Handover, Height, Recipients, Share, Signature,
    SignerSet, Tally, Uptime, ValidatorIndex, Verified, codec,
};

use super::HandoverMessage;
use crate::{Action, Job, Unsigned};

/// A share may be lost, or reach a peer that then restarts. So it is repeated until the epoch ends.
const REPEAT_INTERVAL: Duration = Duration::from_millis(500);

/// Makes a certified handover of shares.
#[derive(Clone, Debug)]
pub struct HandoverCheck(Tally<Handover>);

/// What a [`HandoverCheck`] found.
#[derive(Clone, Debug)]
pub struct CheckedHandover {
    certified: Option<Verified<CertifiedHandover>>,
    liars: SignerSet,
}

impl HandoverCheck {
    pub(crate) fn run(mut self, committee: &Committee) -> CheckedHandover {
        let mut liars = SignerSet::default();
        CheckedHandover { certified: self.0.certify(committee, &mut liars), liars }
    }
}

pub(crate) struct Collector {
    committee: Arc<Committee>,
    me: ValidatorIndex,
    is_epoch_over: bool,
    /// Known to a member once it has executed the epoch's last block, or f+1 members have named it.
    handover: Option<Box<Handover>>,
    /// The hash of the latest statement from each member.
    statements: BTreeMap<ValidatorIndex, Digest>,
    /// The latest from each member, unchecked. Peers' may come long before we know the handover.
    signatures: BTreeMap<ValidatorIndex, Signature>,
    liars: SignerSet,
    is_being_checked: bool,
    repeat_at: Uptime,
}

impl Collector {
    pub fn new(committee: Arc<Committee>, me: ValidatorIndex) -> Self {
        Self {
            committee,
            me,
            is_epoch_over: false,
            handover: None,
            statements: BTreeMap::new(),
            signatures: BTreeMap::new(),
            liars: SignerSet::default(),
            is_being_checked: false,
            repeat_at: Uptime::NEVER,
        }
    }

    /// We have executed an epoch's last block. Only members sign, and only for their own epoch.
    pub fn on_last_block(&mut self, handover: Box<Handover>) {
        if handover.epoch == self.committee.epoch().next() {
            self.is_epoch_over = true;
            self.handover = self.committee.contains(self.me).then_some(handover);
        }
    }

    /// Gives the handover once f+1 members have stated the same one. An honest member has then
    /// executed the last block, and we would find the same.
    pub fn on_statement(&mut self, member: ValidatorIndex, bytes: &[u8]) -> Option<Box<Handover>> {
        if self.is_epoch_over {
            return None;
        }
        let hash = Digest::blake3(bytes);
        self.statements.insert(member, hash);
        let count = self.statements.values().filter(|&&it| it == hash).count();
        (count >= self.committee.one_honest()).then(|| codec::decode(bytes).ok())?
    }

    /// Whether we know our epoch's last block.
    pub fn is_epoch_over(&self) -> bool {
        self.is_epoch_over
    }

    pub fn on_share(&mut self, peer: ValidatorIndex, signature: Signature) {
        if !self.liars.contains(peer) {
            self.signatures.insert(peer, signature);
        }
    }

    pub fn on_signed(&mut self, own: Signature, actions: &mut Vec<Action>) {
        self.signatures.insert(self.me, own);
        actions.push(Action::send(Recipients::All, HandoverMessage::Share(own)));
    }

    /// Tells members that lag what there is to sign, whenever our share is due (C13).
    pub fn tell(
        &self,
        now: Uptime,
        synced: Height,
        laggards: impl FnOnce() -> SignerSet,
        actions: &mut Vec<Action>,
    ) {
        if let Some(handover) = self.handover.as_deref().filter(|it| it.last.height <= synced)
            && self.is_share_due(now)
            && let laggards = Vec::from_iter(laggards().iter())
            && !laggards.is_empty()
        {
            let statement = HandoverMessage::Statement(codec::encode(handover));
            actions.push(Action::send(Recipients::Some(laggards), statement));
        }
    }

    fn is_share_due(&self, now: Uptime) -> bool {
        self.repeat_at == Uptime::NEVER || self.repeat_at <= now
    }

    /// Signs once the last block is `synced`, so that the next committee can always fetch it.
    pub fn advance(&mut self, now: Uptime, synced: Height, actions: &mut Vec<Action>) {
        let Some(handover) = self.handover.as_deref().filter(|it| it.last.height <= synced) else {
            return;
        };
        if self.is_share_due(now) {
            self.repeat_at = now + REPEAT_INTERVAL;
            actions.push(match self.signatures.get(&self.me) {
                Some(&own) => Action::send(Recipients::All, HandoverMessage::Share(own)),
                None => Action::Sign(Unsigned::Handover(handover.clone().into())),
            });
        }
        if !self.is_being_checked && self.signatures.len() >= self.committee.quorum() {
            self.is_being_checked = true;
            let mut tally = Tally::new(handover.clone());
            for (&signer, &signature) in &self.signatures {
                tally.add(Share { signer, signature });
            }
            actions.push(Action::Run(Job::Handover(Box::new(HandoverCheck(tally)))));
        }
    }

    /// Sends again the share that we have sent before, if it is time.
    pub fn repeat(&mut self, now: Uptime, actions: &mut Vec<Action>) {
        if self.repeat_at <= now {
            self.repeat_at = now + REPEAT_INTERVAL;
            let own = self.signatures.get(&self.me).copied().map(HandoverMessage::Share);
            actions.extend(own.map(|share| Action::send(Recipients::All, share)));
        }
    }

    pub fn on_checked(&mut self, checked: CheckedHandover) -> Option<Verified<CertifiedHandover>> {
        self.is_being_checked = checked.certified.is_some();
        self.liars.extend(checked.liars.iter());
        self.signatures.retain(|&signer, _| !checked.liars.contains(signer));
        checked.certified
    }

    pub fn next_wake(&self) -> Uptime {
        self.repeat_at
    }
}
