//! Real signatures, checked by a library that validators do not use for them.

use ed25519_consensus::{Signature, VerificationKeyBytes, batch};
use tidewater_protocol::Transfer;

/// Whether every transfer is signed by all of its signers, by the rules of ZIP 215.
pub(crate) fn are_signed(transfers: &[Transfer]) -> bool {
    let mut verifier = batch::Verifier::new();
    for transfer in transfers {
        for (signer, signature) in transfer.signatures() {
            let key = VerificationKeyBytes::from(signer.key.0);
            verifier.queue((key, Signature::from(signature), transfer.signed_bytes()));
        }
    }
    verifier.verify(rand_core::OsRng).is_ok()
}
