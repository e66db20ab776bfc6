//! Checks the signatures of several clients' transfers.
//!
//! Together they are much cheaper, but one bad signature slows the check of all that are with it.
//! So after a forgery clients are kept apart for a while, and a forger slows only itself.

use std::time::Duration;

use parking_lot::Mutex;
use tidewater_protocol::{Committee, Timestamp, Transfer, TransferError, Verified};
use tidewater_validator::ClientId;

const KEPT_APART_FOR: Duration = Duration::from_secs(10);

type Part<'a> = (ClientId, &'a [Transfer]);

#[derive(Default)]
pub(super) struct Signatures {
    apart_until: Mutex<Timestamp>,
}

impl Signatures {
    /// A verdict for each transfer, in order. A client's parts must be next to each other.
    pub(super) fn check(
        &self,
        committee: &Committee,
        now: Timestamp,
        parts: &[Part],
    ) -> Vec<Result<Verified<Transfer>, TransferError>> {
        let verify = |group: &[Part]| {
            committee.verify_transfers(group.iter().flat_map(|it| it.1).cloned().collect())
        };
        let verdicts: Vec<_> = self.groups(now, parts).flat_map(verify).collect();
        if verdicts.iter().any(|verdict| matches!(verdict, Err(TransferError::BadSignature))) {
            *self.apart_until.lock() = now + KEPT_APART_FOR;
        }
        verdicts
    }

    fn groups<'a>(
        &self,
        now: Timestamp,
        parts: &'a [Part],
    ) -> impl Iterator<Item = &'a [Part<'a>]> {
        let may_mix = *self.apart_until.lock() <= now;
        parts.chunk_by(move |one, other| may_mix || one.0 == other.0)
    }
}

#[cfg(test)]
mod tests {
    use tidewater_testkit::{START, TestNetwork};

    use super::*;

    #[test]
    fn clients_are_checked_together_but_for_a_while_after_a_forgery() {
        let (network, signatures) = (TestNetwork::new(1), Signatures::default());
        let sound = [network.transfer(0, 1, 5)];
        let other_signature = network.transfer(0, 1, 6).signature();
        let forged =
            [Transfer::assemble(sound[0].signed_bytes().to_vec(), &other_signature).unwrap()];
        let parts = [(ClientId(1), &sound[..]), (ClientId(2), &forged[..])];
        let groups_at = |now| signatures.groups(now, &parts).count();

        assert_eq!(groups_at(START), 1);
        let verdicts = signatures.check(&network.committee, START, &parts);
        assert!(matches!(verdicts[..], [Ok(_), Err(TransferError::BadSignature)]));
        assert_eq!([groups_at(START), groups_at(START + KEPT_APART_FOR)], [2, 1]);
    }
}
