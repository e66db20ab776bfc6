//! A wallet's key, wherever it is kept. No signature from outside is used before it is verified.

use std::io::{self, Read, Write};
use std::process::{Command, Stdio};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use tidewater_protocol::{
    Ed25519Signature, KeyProof, PublicKey, Transfer, WalletKey, verify_key_proofs,
};

/// How long a signer's command may take. An order has usually expired by then.
const COMMAND_TIMEOUT: Duration = Duration::from_secs(30);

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
        let checked = move |message: &[u8]| {
            let answer = sign(message).map_err(|error| SignError::Failed(key, error))?;
            let proof = |it| KeyProof::Ed25519(key, message.to_vec().into(), Ed25519Signature(it));
            let signature = answer.try_into().ok().filter(|&it| verify_key_proofs(&[proof(it)]));
            signature.ok_or(SignError::False(key))
        };
        Self { key, sign: Arc::new(checked), is_outside: true }
    }

    /// Runs `line` with `sh` for each signature. It reads the message from its standard input, and
    /// writes the signature's 64 bytes to its standard output. After 30 s it is killed.
    pub fn command(key: PublicKey, line: impl Into<String>) -> Self {
        let line = line.into();
        Self::new(key, move |message| run(&line, message))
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

    /// Adds this key's signature to an [`unsigned`](crate::unsigned) or partly signed transfer.
    pub fn cosign(&self, transfer: &Transfer) -> Result<Transfer, SignError> {
        if transfer.signers().all(|signer| signer.key != self.key) {
            return Err(SignError::NotListed(self.key));
        }
        let signature = self.signature(transfer.signed_bytes())?;
        Ok(transfer.with_signature(self.key, &signature).expect("the key is listed"))
    }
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

fn run(line: &str, message: &[u8]) -> io::Result<Vec<u8>> {
    let mut shell = Command::new("sh");
    let mut child =
        shell.args(["-c", line]).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
    let (mut input, mut output) =
        child.stdin.take().zip(child.stdout.take()).expect("they are piped");
    let ((sender, answer), message, began) =
        (mpsc::sync_channel(1), message.to_vec(), Instant::now());
    // A process that the command has started may hold the pipes for longer than it is waited for.
    std::thread::Builder::new().spawn(move || {
        // A command that ends without reading is judged by its status and its output.
        let _ = input.write_all(&message);
        drop(input);
        let mut bytes = Vec::new();
        sender.send(output.read_to_end(&mut bytes).map(|_| bytes))
    })?;
    let answer = answer.recv_timeout(COMMAND_TIMEOUT);
    while child.try_wait()?.is_none() && began.elapsed() < COMMAND_TIMEOUT {
        std::thread::sleep(Duration::from_millis(1));
    }
    match (child.try_wait()?, answer) {
        (Some(status), Ok(bytes)) if status.success() => bytes,
        (Some(status), Ok(_)) => Err(io::Error::other(format!("its command ended with {status}"))),
        _ => {
            child.kill().and_then(|()| child.wait())?;
            let why = format!("its command gave no answer in {} s", COMMAND_TIMEOUT.as_secs());
            Err(io::Error::new(io::ErrorKind::TimedOut, why))
        }
    }
}
