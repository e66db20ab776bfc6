//! A wallet's key, wherever it is kept. No signature from outside is used before it is verified.

use std::io;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use tidewater_protocol::{
    Ed25519Signature, KeyProof, PublicKey, Transfer, WalletKey, verify_key_proofs,
};

use crate::keys::signer_command::{COMMAND_TIMEOUT, Resident, run, silence};

/// What a signer is given to show that it works. Its tag is that of no transfer and no document.
const TRIAL: &[u8] = b"\x11? is this signer the key's?";

type Sign = dyn Fn(&[u8]) -> Result<[u8; 64], SignError> + Send + Sync;

/// An Ed25519 key in memory, in an HSM or in a cloud's key service. Signing blocks for as long as
/// that takes.
#[derive(Clone)]
pub struct Signer {
    key: PublicKey,
    sign: Arc<Sign>,
    is_outside: bool,
}

/// Why there is no signature.
#[derive(Debug, thiserror::Error)]
pub enum SignError {
    /// The outside signer failed, or declined.
    #[error("the signer of the key {0} failed")]
    Failed(PublicKey, #[source] io::Error),
    /// It signed with another key, or in another way.
    #[error("the signer did not give the 64 bytes of a plain Ed25519 signature by the key {0}")]
    False(PublicKey),
    /// The transfer has no place for this key's signature.
    #[error("the key {0} is not among the order's signers")]
    NotListed(PublicKey),
}

impl Signer {
    /// `sign` gives a plain RFC 8032 signature by `key`: no prehash, and no context.
    pub fn new(
        key: PublicKey,
        sign: impl Fn(&[u8]) -> io::Result<Vec<u8>> + Send + Sync + 'static,
    ) -> Self {
        let checked = move |message: &[u8]| check(key, message, sign(message));
        Self { key, sign: Arc::new(checked), is_outside: true }
    }

    /// Runs `line` with `sh` for each signature. It reads the message from its standard input, and
    /// writes the signature's 64 bytes to its standard output. After 30 s it is killed.
    pub fn command(key: PublicKey, line: impl Into<String>) -> Self {
        let line = line.into();
        Self::new(key, move |message| run(&line, message))
    }

    /// Runs `line` with `sh` once, and again only after a failure. For each signature, it reads a line with
    /// the message in hexadecimal, and answers with a line that has the signature. That may take 30 s,
    /// with the wait for other threads' signatures.
    pub fn resident(key: PublicKey, line: impl Into<String>) -> Self {
        let (line, running) = (line.into(), Mutex::new(None));
        let sign = move |message: &[u8]| {
            let due = Instant::now() + COMMAND_TIMEOUT;
            let running = &mut *running
                .try_lock_until(due)
                .ok_or_else(|| SignError::Failed(key, silence()))?;
            // After a false answer, the next line might belong to this message.
            check(key, message, Resident::ask(running, &line, message, due))
                .inspect_err(|_| *running = None)
        };
        Self { key, sign: Arc::new(sign), is_outside: true }
    }

    /// Whether signing may block for long.
    pub fn is_outside(&self) -> bool {
        self.is_outside
    }

    /// The public key.
    pub fn id(&self) -> PublicKey {
        self.key
    }

    /// Signs bytes that begin with a tag and a network id, as those of transfers and documents do.
    pub fn signature(&self, signed_bytes: &[u8]) -> Result<[u8; 64], SignError> {
        (self.sign)(signed_bytes)
    }

    /// Has it sign a short message that means nothing.
    pub fn check(&self) -> Result<(), SignError> {
        self.signature(TRIAL).map(drop)
    }

    /// Adds this key's signature to an [`unsigned`](crate::unsigned) or partly signed transfer.
    pub fn cosign(&self, transfer: &Transfer) -> Result<Transfer, SignError> {
        if transfer.signers().all(|signer| signer.key != self.key) {
            return Err(SignError::NotListed(self.key));
        }
        let signature = self.signature(transfer.signed_bytes())?;
        Ok(transfer.with_signature(self.key, &signature).expect("the key is listed"))
    }
}

fn check(
    key: PublicKey,
    message: &[u8],
    answer: io::Result<Vec<u8>>,
) -> Result<[u8; 64], SignError> {
    let answer = answer.map_err(|error| SignError::Failed(key, error))?;
    let proof = |it| KeyProof::Ed25519(key, message.to_vec().into(), Ed25519Signature(it));
    answer
        .try_into()
        .ok()
        .filter(|&it| verify_key_proofs(&[proof(it)]))
        .ok_or(SignError::False(key))
}

impl From<WalletKey> for Signer {
    fn from(key: WalletKey) -> Self {
        Self {
            key: key.id(),
            sign: Arc::new(move |message| Ok(key.signature(message))),
            is_outside: false,
        }
    }
}
