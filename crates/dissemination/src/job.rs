//! The work that is too heavy for the thread that owns the state.

use std::fmt;
use std::sync::{Arc, Weak};

use tidewater_protocol::{
    Batch, BatchDigest, BatchError, BatchHeader, Certificate, Certified, Committee, SignerSet,
    Tally, Transfer, TransferId, ValidatorIndex, Verified,
};

use crate::Parcel;
use crate::queue::{Pending, counted_bytes};

/// Work for any thread. Jobs may finish in any order, but each must finish.
pub struct Job(pub(crate) Work);

/// What a [`Job`] found.
#[derive(Debug)]
pub struct Outcome(pub(crate) Finding);

pub(crate) enum Work {
    /// Check a pushed batch, if that is still wanted.
    Check {
        header: BatchHeader,
        batch: Weak<Batch>,
        me: ValidatorIndex,
        /// Whether a joint check has already found its client signatures good.
        is_well_signed: bool,
    },
    /// Turn full tallies into certificates.
    Assemble(Vec<Tally<BatchHeader>>),
    /// Check transfers that a peer handed to us. Together they may count as `reserved_bytes`, and
    /// each as `largest_bytes`.
    CheckParcel { from: ValidatorIndex, parcel: Parcel, reserved_bytes: u64, largest_bytes: u64 },
    /// Name the transfers in a batch that may hold some that we handed off.
    List(Batch),
}

#[derive(Debug)]
pub(crate) enum Finding {
    Checked { header: BatchHeader, verdict: Option<Result<(), BatchError>> },
    Assembled(Assembled),
    ParcelChecked { from: ValidatorIndex, number: u64, reserved_bytes: u64, verdict: ParcelVerdict },
    Listed { digest: BatchDigest, ids: Vec<TransferId> },
}

pub(crate) type ParcelVerdict = Result<Vec<Pending>, ParcelFault>;

#[derive(Clone, Copy, Debug)]
pub(crate) enum ParcelFault {
    /// It weighs more than a helper takes (D18).
    TooHeavy,
    Invalid,
}

/// What became of some full tallies.
#[derive(Debug, Default)]
pub(crate) struct Assembled {
    pub certificates: Vec<Verified<Certificate>>,
    /// Those that held too few good shares.
    pub spoiled: Vec<BatchDigest>,
    /// Who sent a bad share.
    pub liars: SignerSet,
}

impl Job {
    /// Does the work.
    pub fn run(self, committee: &Committee) -> Outcome {
        let has_unchecked_signatures = self.unchecked_signatures() > 0;
        Outcome(match self.0 {
            Work::Check { header, batch, .. } => {
                let judge = |it: Arc<Batch>| check(&it, committee, has_unchecked_signatures);
                Finding::Checked { header, verdict: batch.upgrade().map(judge) }
            }
            Work::Assemble(tallies) => Finding::Assembled(assemble(tallies, committee)),
            Work::CheckParcel { from, parcel, reserved_bytes, largest_bytes } => {
                let number = parcel.number;
                let verdict = if fits(&parcel, reserved_bytes, largest_bytes) {
                    check_parcel(parcel.transfers, committee).ok_or(ParcelFault::Invalid)
                } else {
                    Err(ParcelFault::TooHeavy)
                };
                Finding::ParcelChecked { from, number, reserved_bytes, verdict }
            }
            Work::List(batch) => Finding::Listed {
                digest: batch.digest(),
                ids: batch.transfers().map(|transfer| transfer.id()).collect(),
            },
        })
    }

    /// The peer whose batch or parcel this job checks. The other jobs are short, and hold up a
    /// certificate or clear a helper of blame (D17), so they should go first.
    pub fn origin(&self) -> Option<ValidatorIndex> {
        match &self.0 {
            Work::Check { header, .. } => Some(header.author),
            Work::CheckParcel { from, .. } => Some(*from),
            Work::Assemble(_) | Work::List(_) => None,
        }
    }

    /// A name for metrics and traces.
    pub fn kind(&self) -> &'static str {
        match self.0 {
            Work::Check { .. } => "check-batch",
            Work::Assemble(_) => "assemble-certificates",
            Work::CheckParcel { .. } => "check-parcel",
            Work::List(_) => "list-batch",
        }
    }
}

impl fmt::Debug for Job {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Job({})", self.kind())
    }
}

fn check(batch: &Batch, committee: &Committee, with_signatures: bool) -> Result<(), BatchError> {
    batch.check_fields(committee)?;
    // Execution will want them. Here they are hashed on a pool, and not by the log's one thread.
    batch.ids();
    if with_signatures { batch.check_signatures(committee) } else { Ok(()) }
}

/// Weighs no further than the first transfer that does not fit.
fn fits(parcel: &Parcel, room_bytes: u64, largest_bytes: u64) -> bool {
    let take = |left: u64, size| left.checked_sub(size).filter(|_| size <= largest_bytes);
    parcel.transfers.iter().map(counted_bytes).try_fold(room_bytes, take).is_some()
}

/// An honest forwarder has checked every transfer, so one bad transfer is reason to drop the whole
/// parcel.
fn check_parcel(transfers: Vec<Transfer>, committee: &Committee) -> Option<Vec<Pending>> {
    let is_sound = transfers.iter().all(|transfer| transfer.check_fields(committee).is_ok())
        && committee.verifier().verify_transfers(&transfers);
    is_sound.then(|| transfers.into_iter().map(Verified::assume).map(Pending::new).collect())
}

/// Checks all the sums at once, and looks closer only if that fails (D9).
fn assemble(tallies: Vec<Tally<BatchHeader>>, committee: &Committee) -> Assembled {
    let mut assembled = Assembled::default();
    let sums: Option<Vec<_>> = tallies.iter().map(|tally| tally.sum(committee)).collect();
    if let Some(sums) = sums.filter(|sums| Certified::check_all(sums, committee).is_ok()) {
        assembled.certificates = sums.into_iter().map(Verified::assume).collect();
        return assembled;
    }
    for mut tally in tallies {
        match tally.certify(committee, &mut assembled.liars) {
            Some(certificate) => assembled.certificates.push(certificate),
            None => assembled.spoiled.push(tally.statement().digest()),
        }
    }
    assembled
}

#[cfg(test)]
mod tests {
    use tidewater_testkit::{START, TestNetwork};

    use super::*;

    #[test]
    fn d9_a_forged_share_is_found_in_whichever_tally_it_stands() {
        let network = TestNetwork::new(4);
        let header = |amount| *network.batch(0, START, &[network.transfer(0, 1, amount)]).header();
        for spoiled in 1..=3 {
            let tally = |amount| {
                let mut tally = Tally::new(header(amount));
                for signer in network.committee.members().take(3) {
                    let signed =
                        header(if (amount, signer.0) == (spoiled, 1) { 9 } else { amount });
                    tally.add(network.signer(signer).share(&network.committee, &signed));
                }
                tally
            };
            let found = assemble((1..=3).map(tally).collect(), &network.committee);
            assert!(found.spoiled.contains(&header(spoiled).digest()));
            assert!(found.certificates.iter().all(|it| it.check(&network.committee).is_ok()));
            assert_eq!(Vec::from(found.liars), [ValidatorIndex(1)]);
        }
    }
}
