//! Counts of bytes, of signature work, and of what the faults really did.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use tidewater_dissemination::Message::{HandOff, Push, Served};
use tidewater_protocol::{
    Batch, BatchDigest, Claim, Committee, Genesis, GenesisError, KeyProof, Member, Recipients,
    Signature, Signer, Timestamp, Transfer, ValidatorIndex, Verifier,
};
use tidewater_scenario::FaultKind;
use tidewater_testkit::stand_in::StandInVerifier;
use tidewater_validator::Message;

use crate::waste::Copies;

/// For each kind of fault, what it did and how often.
pub type Effects = BTreeMap<FaultKind, BTreeMap<&'static str, u64>>;

/// One validator's traffic.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Traffic {
    /// All that it sent.
    pub sent_bytes: u64,
    /// The part of that which belongs to ordering, certificates included.
    pub ordering_bytes: u64,
    /// The payload that it sent to peers that had missed it.
    pub served_bytes: u64,
    /// The payload that it got after missing it.
    pub fetched_bytes: u64,
    /// The part of that which it then stored, and so had lacked.
    pub missing_bytes: u64,
    /// How many batches that was.
    pub missing_batches: u64,
}

#[derive(Default)]
struct SignatureWork {
    signed: AtomicU64,
    summed: AtomicU64,
    checks: AtomicU64,
    claims: AtomicU64,
    transfer_checks: AtomicU64,
    transfers: AtomicU64,
    statements: AtomicU64,
}

/// A reading of [`SignatureWork`].
#[derive(Clone, Copy)]
pub struct SignatureCounts {
    pub signed: u64,
    pub summed: u64,
    pub checks: u64,
    pub claims: u64,
    pub transfer_checks: u64,
    pub transfers: u64,
    pub statements: u64,
}

pub struct Meter {
    pub traffic: Vec<Traffic>,
    pub bytes_by_kind: BTreeMap<&'static str, u64>,
    pub effects: Effects,
    pub copies: Copies,
    pub checkpoint_joins: u64,
    pub mutes: u64,
    pub changes_given_up: u64,
    /// How often some rare things happened, such as a fault at each step of a handover.
    pub counts: BTreeMap<&'static str, u64>,
    pub last_ready_at: Timestamp,
    /// Sent to a validator that had missed them, and not stored there since.
    repaired: BTreeSet<(ValidatorIndex, BatchDigest)>,
    work: Arc<SignatureWork>,
}

impl Meter {
    pub fn new(size: usize) -> Self {
        Self {
            traffic: vec![Traffic::default(); size],
            bytes_by_kind: BTreeMap::new(),
            effects: Effects::new(),
            copies: Copies::default(),
            checkpoint_joins: 0,
            mutes: 0,
            changes_given_up: 0,
            counts: BTreeMap::new(),
            last_ready_at: Timestamp(0),
            repaired: BTreeSet::new(),
            work: Arc::default(),
        }
    }

    /// Forgets the start-up, which would weigh more in a short run than in a long one.
    pub fn restart(&mut self) {
        self.traffic.fill(Traffic::default());
        self.bytes_by_kind.clear();
        self.counters().iter().for_each(|(_, counter)| counter.store(0, Relaxed));
    }

    pub fn committee(&self, genesis: &Genesis) -> Arc<Committee> {
        let verifier = Counted(StandInVerifier::new(genesis), self.work.clone());
        Arc::new(Committee::new(genesis, Box::new(verifier)))
    }

    pub fn signer(&self, signer: Arc<dyn Signer>) -> Arc<dyn Signer> {
        Arc::new(Counted(signer, self.work.clone()))
    }

    pub fn effect(&mut self, kind: FaultKind, name: &'static str, count: u64) {
        if count > 0 {
            *self.effects.entry(kind).or_default().entry(name).or_default() += count;
        }
    }

    pub fn count(&mut self, name: &'static str, count: u64) {
        *self.counts.entry(name).or_default() += count;
    }

    pub fn on_sent(&mut self, sender: ValidatorIndex, message: &Message, size_bytes: u64) {
        *self.bytes_by_kind.entry(message.kind()).or_default() += size_bytes;
        let traffic = &mut self.traffic[sender.as_usize()];
        traffic.sent_bytes += size_bytes;
        if let Message::Ordering(_) = message {
            traffic.ordering_bytes += size_bytes;
        }
    }

    pub fn on_repair(&mut self, from: ValidatorIndex, to: ValidatorIndex, batch: &Batch) {
        self.traffic[from.as_usize()].served_bytes += batch.payload().len() as u64;
        self.traffic[to.as_usize()].fetched_bytes += batch.payload().len() as u64;
        self.repaired.insert((to, batch.digest()));
    }

    pub fn on_store(&mut self, validator: ValidatorIndex, batch: &Batch) {
        if self.repaired.remove(&(validator, batch.digest())) {
            let traffic = &mut self.traffic[validator.as_usize()];
            traffic.missing_bytes += batch.payload().len() as u64;
            traffic.missing_batches += 1;
        }
    }

    /// Does `work`, and counts the signatures that it makes and checks.
    pub fn count_signatures<T>(&self, work: impl FnOnce() -> T) -> (T, SignatureCounts) {
        let it = &self.work;
        let all = [
            &it.signed,
            &it.summed,
            &it.checks,
            &it.claims,
            &it.transfer_checks,
            &it.transfers,
            &it.statements,
        ];
        let before = all.map(|counter| counter.load(Relaxed));
        let result = work();
        let [signed, summed, checks, claims, transfer_checks, transfers, statements] =
            std::array::from_fn(|index| all[index].load(Relaxed) - before[index]);
        (
            result,
            SignatureCounts {
                signed,
                summed,
                checks,
                claims,
                transfer_checks,
                transfers,
                statements,
            },
        )
    }

    /// The whole committee's.
    pub fn signature_work(&self) -> BTreeMap<&'static str, u64> {
        self.counters().into_iter().map(|(name, counter)| (name, counter.load(Relaxed))).collect()
    }

    fn counters(&self) -> [(&'static str, &AtomicU64); 5] {
        let work = &self.work;
        [
            ("bls_signed", &work.signed),
            ("bls_shares_summed", &work.summed),
            ("bls_checks", &work.checks),
            ("bls_claims_checked", &work.claims),
            ("transfers_checked", &work.transfers),
        ]
    }
}

/// The batches that a message brings to a peer which had missed them: those that the peer fetched,
/// and those that their author pushes to it once more.
pub fn repairs<'a>(message: &'a Message, to: &Recipients) -> &'a [Batch] {
    match (message, to) {
        (Message::Dissemination(Served { batches, .. }), _) => batches,
        (Message::Dissemination(Push(batch)), Recipients::One(_)) => std::slice::from_ref(batch),
        _ => &[],
    }
}

/// How much of a message is transfers.
pub fn payload_bytes(message: &Message) -> u64 {
    let size_bytes = |batch: &Batch| batch.payload().len() as u64;
    match message {
        Message::Dissemination(Push(batch)) => size_bytes(batch),
        Message::Dissemination(Served { batches, .. }) => batches.iter().map(size_bytes).sum(),
        Message::Dissemination(HandOff(parcel)) => parcel.size_bytes(),
        _ => 0,
    }
}

struct Counted<T>(T, Arc<SignatureWork>);

impl Signer for Counted<Arc<dyn Signer>> {
    fn index(&self) -> ValidatorIndex {
        self.0.index()
    }

    fn sign_message(&self, message: &[u8]) -> Signature {
        self.1.signed.fetch_add(1, Relaxed);
        self.0.sign_message(message)
    }
}

impl Verifier for Counted<StandInVerifier> {
    fn for_members(&self, members: &[Member]) -> Result<Box<dyn Verifier>, GenesisError> {
        Ok(Box::new(Counted(StandInVerifier::of(members), self.1.clone())))
    }

    fn aggregate(&self, signatures: &[Signature]) -> Option<Signature> {
        self.1.summed.fetch_add(signatures.len() as u64, Relaxed);
        self.0.aggregate(signatures)
    }

    fn verify(&self, claims: &[Claim]) -> bool {
        self.1.checks.fetch_add(u64::from(!claims.is_empty()), Relaxed);
        self.1.claims.fetch_add(claims.len() as u64, Relaxed);
        self.0.verify(claims)
    }

    fn verify_key_proofs(&self, proofs: &[KeyProof]) -> bool {
        self.1.statements.fetch_add(proofs.len() as u64, Relaxed);
        self.0.verify_key_proofs(proofs)
    }

    fn verify_transfers(&self, transfers: &[Transfer]) -> bool {
        self.1.transfer_checks.fetch_add(u64::from(!transfers.is_empty()), Relaxed);
        self.1.transfers.fetch_add(transfers.len() as u64, Relaxed);
        self.0.verify_transfers(transfers)
    }
}
