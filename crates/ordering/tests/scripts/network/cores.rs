//! Validators that have a part of a core, and pay for each signature that a job really checks.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use tidewater_ordering::{Job, Outcome};
use tidewater_protocol::{
    Claim, Committee, GenesisError, KeyProof, Member, Signature, Timestamp, Transfer, Verifier,
};
use tidewater_testkit::TestNetwork;

/// What a check costs on a whole core, and each claim in it, as in the simulator.
const CHECK_US: u64 = 900;
const CLAIM_US: u64 = 570;
const ED25519_US: u64 = 40;

pub struct Cores {
    share: f64,
    metered: Committee,
    spent_us: Arc<AtomicU64>,
    idle_at: Vec<Timestamp>,
}

impl Cores {
    /// Each validator has this `share` of a core for its jobs.
    pub fn new(keys: &TestNetwork, share: f64) -> Self {
        let spent_us = Arc::<AtomicU64>::default();
        let meter = Meter(keys.committee.clone(), spent_us.clone());
        let metered = Committee::new(&keys.genesis, Box::new(meter));
        Self { share, metered, spent_us, idle_at: vec![Timestamp(0); keys.committee.size()] }
    }

    /// Runs a job after the validator's earlier ones, and says how soon it is done.
    pub fn run(&mut self, index: u16, job: Job, now: Timestamp) -> (Outcome, Duration) {
        let outcome = job.run(&self.metered);
        let cost = Duration::from_micros(self.spent_us.swap(0, Relaxed)).div_f64(self.share);
        let idle_at = &mut self.idle_at[usize::from(index)];
        *idle_at = now.max(*idle_at) + cost;
        (outcome, idle_at.since(now))
    }
}

struct Meter(Arc<Committee>, Arc<AtomicU64>);

impl Verifier for Meter {
    fn for_members(&self, members: &[Member]) -> Result<Box<dyn Verifier>, GenesisError> {
        self.0.verifier().for_members(members)
    }

    fn aggregate(&self, signatures: &[Signature]) -> Option<Signature> {
        self.0.verifier().aggregate(signatures)
    }

    fn verify(&self, claims: &[Claim]) -> bool {
        if !claims.is_empty() {
            self.1.fetch_add(CHECK_US + CLAIM_US * claims.len() as u64, Relaxed);
        }
        self.0.verifier().verify(claims)
    }

    fn verify_key_proofs(&self, proofs: &[KeyProof]) -> bool {
        self.1.fetch_add(ED25519_US * proofs.len() as u64, Relaxed);
        self.0.verifier().verify_key_proofs(proofs)
    }

    fn verify_transfers(&self, transfers: &[Transfer]) -> bool {
        self.0.verifier().verify_transfers(transfers)
    }
}
