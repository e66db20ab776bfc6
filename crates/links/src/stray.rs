//! Of two processes with one key, the one at the published address gets the links.
//!
//! Senior peers dial that address, and junior ones keep whichever process they had first. So the two
//! can share the links in a way that leaves neither a quorum. A process in that state calls its own
//! published address. If another answers there, it lets go of its links. It tries again only if that
//! one gets no quorum either.
//!
//! ```text
//! caller:   'S'  challenge [16]
//! callee:   process u64  has a quorum u8  a hash of the link key's secret and all these [32]
//! ```

use std::io;
use std::sync::Arc;
use std::time::Duration;

use tidewater_protocol::{Digest, codec};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::dialer;
use crate::listener::HANDSHAKE_TIMEOUT;
use crate::lookups::{Lookups, Owner};
use crate::table::SharedTable;

pub(crate) const FIRST_BYTE: u8 = b'S';
const INTERVAL: Duration = Duration::from_secs(1);
/// Time for the other process to dial every peer, and to be let in (see [`crate::incumbent`]).
const YIELDING_TIME: Duration = Duration::from_secs(6);

type Challenge = [u8; 16];
/// A process, and whether it has links to a quorum.
type Claim = (u64, bool);

pub(crate) struct StrayCheck {
    pub(crate) table: SharedTable,
    pub(crate) process: u64,
    /// While this is set, no dialler has a connection.
    pub(crate) is_yielding: watch::Sender<bool>,
}

impl StrayCheck {
    pub(crate) async fn run(self: Arc<Self>) {
        let lookups = Lookups::default();
        loop {
            sleep(INTERVAL).await;
            let holds_links = self.table.read().members().any(|(_, peer)| peer.is_connected());
            if holds_links && !self.has_quorum() && self.other_process(&lookups).await.is_some() {
                tracing::error!(
                    "another process with this key is at its published address; stop this one"
                );
                self.is_yielding.send_replace(true);
                sleep(YIELDING_TIME).await;
                while let Some((_, true)) = self.other_process(&lookups).await {
                    sleep(INTERVAL).await;
                }
                self.is_yielding.send_replace(false);
            }
        }
    }

    fn has_quorum(&self) -> bool {
        let table = self.table.read();
        1 + table.members().filter(|(_, peer)| peer.is_connected()).count() >= table.quorum
    }

    async fn other_process(&self, lookups: &Lookups) -> Option<Claim> {
        let claim = timeout(HANDSHAKE_TIMEOUT, self.call_own_address(lookups)).await.ok()?.ok();
        claim.filter(|&(process, _)| process != self.process)
    }

    async fn call_own_address(&self, lookups: &Lookups) -> io::Result<Claim> {
        let (own, challenge) = (self.table.read().own.clone(), rand::random());
        let found = lookups.find(Owner::of(&own, false), &own.address).await?;
        let (mut socket, mut proof) = (dialer::connect(found).await?, Digest::default());
        socket.write_all(&codec::encode(&(FIRST_BYTE, challenge))).await?;
        let claim = (socket.read_u64_le().await?, socket.read_u8().await? == 1);
        socket.read_exact(&mut proof.0).await?;
        (proof == self.proof(challenge, claim))
            .then_some(claim)
            .ok_or(io::ErrorKind::InvalidData.into())
    }

    pub(crate) async fn answer(&self, mut socket: TcpStream) -> io::Result<()> {
        let mut call = [0; 1 + size_of::<Challenge>()];
        socket.read_exact(&mut call).await?;
        let ([_, challenge @ ..], claim) = (call, (self.process, self.has_quorum()));
        socket.write_all(&codec::encode(&(claim, self.proof(challenge, claim)))).await
    }

    fn proof(&self, challenge: Challenge, claim: Claim) -> Digest {
        Digest::of("same key", &(self.table.read().secret_key, challenge, claim))
    }
}
