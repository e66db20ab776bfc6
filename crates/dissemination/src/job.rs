//! The work that is too heavy for the thread that owns the state.

use std::fmt;
use std::sync::{Arc, Weak};

use tidewater_protocol::{
    Batch, BatchDigest, BatchError, BatchHeader, Bundle, BundleCertificate, BundleDigest,
    Committee, SignerSet, Tally, Transfer, TransferId, ValidatorIndex, Verified,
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
        /// Whether to hash its transfers' ids too. Only execution wants them, which may be put off (D22).
        wants_ids: bool,
    },
    /// Check the client signatures of a batch that was stored without that.
    CheckLate(Batch),
    /// Turn a full tally into a certificate.
    Assemble(Tally<Bundle>),
    /// Check transfers that a peer handed to us. Together they may count as `reserved_bytes`, and
    /// each as `largest_bytes`.
    CheckParcel { from: ValidatorIndex, parcel: Parcel, reserved_bytes: u64, largest_bytes: u64 },
    /// Name the transfers in a batch that may hold some that we handed off.
    List(Batch),
}

#[derive(Debug)]
pub(crate) enum Finding {
    Checked { header: BatchHeader, verdict: Option<Result<(), BatchError>> },
    CheckedLate { digest: BatchDigest, is_well_signed: bool },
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

/// What became of a full tally.
#[derive(Debug)]
pub(crate) struct Assembled {
    pub digest: BundleDigest,
    /// There is none if it held too few good shares.
    pub certificate: Option<Verified<BundleCertificate>>,
    /// Who sent a bad share.
    pub liars: SignerSet,
}

impl Job {
    /// Does the work.
    pub fn run(self, committee: &Committee) -> Outcome {
        let has_unchecked_signatures = self.unchecked_signatures() > 0;
        Outcome(match self.0 {
            Work::Check { header, batch, wants_ids, .. } => {
                let judge =
                    |it: Arc<Batch>| check(&it, committee, has_unchecked_signatures, wants_ids);
                Finding::Checked { header, verdict: batch.upgrade().map(judge) }
            }
            Work::CheckLate(batch) => Finding::CheckedLate {
                digest: batch.digest(),
                is_well_signed: batch.check_signatures(committee).is_ok(),
            },
            Work::Assemble(mut tally) => {
                let (digest, mut liars) = (tally.statement().digest(), SignerSet::default());
                let certificate = tally.certify(committee, &mut liars);
                Finding::Assembled(Assembled { digest, certificate, liars })
            }
            Work::CheckParcel { from, parcel, reserved_bytes, largest_bytes } => {
                let number = parcel.number;
                let verdict = if fits(&parcel, reserved_bytes, largest_bytes) {
                    check_parcel(parcel.transfers, committee).ok_or(ParcelFault::Invalid)
                } else {
                    Err(ParcelFault::TooHeavy)
                };
                Finding::ParcelChecked { from, number, reserved_bytes, verdict }
            }
            Work::List(batch) => {
                Finding::Listed { digest: batch.digest(), ids: batch.ids().to_vec() }
            }
        })
    }

    /// The peer whose batch or parcel this job checks. The other jobs are short, and hold up a
    /// certificate or clear a helper of blame (D17), so they should go first.
    pub fn origin(&self) -> Option<ValidatorIndex> {
        match &self.0 {
            Work::Check { header, .. } => Some(header.author),
            Work::CheckLate(batch) => Some(batch.header().author),
            Work::CheckParcel { from, .. } => Some(*from),
            Work::Assemble(_) | Work::List(_) => None,
        }
    }

    /// A name for metrics and traces.
    pub fn kind(&self) -> &'static str {
        match self.0 {
            Work::Check { .. } | Work::CheckLate(_) => "check-batch",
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

fn check(
    batch: &Batch,
    committee: &Committee,
    with_signatures: bool,
    with_ids: bool,
) -> Result<(), BatchError> {
    batch.check_fields(committee)?;
    if with_ids {
        batch.ids();
    }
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
