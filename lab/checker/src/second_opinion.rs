//! Real signatures, checked by a library that validators do not use for them.

use ed25519_consensus::{Signature, VerificationKeyBytes, batch};
use tidewater_protocol::Transfer;

/// Whether every transfer is signed by its sender, by the rules of ZIP 215.
pub(crate) fn are_signed(transfers: &[Transfer]) -> bool {
    let mut verifier = batch::Verifier::new();
    for transfer in transfers {
        let key = VerificationKeyBytes::from(transfer.sender().0);
        verifier.queue((key, Signature::from(transfer.signature()), transfer.signed_bytes()));
    }
    verifier.verify(rand_core::OsRng).is_ok()
}
