//! Keeps a connection across a change of link keys.
//!
//! A new connection takes two round trips, and starts slowly. So a validator that has a new key signs
//! with it a secret of the TLS session (RFC 8446, section 7.5), and sends that ahead of its next frame.
//! A thief of the old key cannot make that proof, nor copy one: its sessions have other secrets.

use std::io;
use std::sync::Arc;

use parking_lot::Mutex;

use crate::Frame;
use crate::socket::Stream;
use crate::tls::{self, Identity};

/// Also begins what is signed, which is then no message of any other kind.
const LABEL: &[u8] = b"EXPORTER-tidewater-new-link-key";

pub(crate) type Proof = [u8; 64];

/// Which keys the two ends of one connection have shown.
pub(crate) struct Keys {
    /// What we sign, and what the peer does. They differ, so that no proof can be sent back.
    challenges: [Vec<u8>; 2],
    own: Mutex<Arc<Identity>>,
    /// With the peer's last proof. That is checked only when it is needed, so a liar gains nothing by many.
    peers: Mutex<([u8; 32], Option<Proof>)>,
}

impl Keys {
    pub(crate) fn of(stream: &Stream, own: Arc<Identity>) -> io::Result<Self> {
        let secret = match stream {
            Stream::Client(it) => it.get_ref().1.export_keying_material([0; 32], LABEL, None),
            Stream::Server(it) => it.get_ref().1.export_keying_material([0; 32], LABEL, None),
        };
        let (secret, has_dialled) =
            (secret.map_err(io::Error::other)?, matches!(stream, Stream::Client(_)));
        let challenges =
            [has_dialled, !has_dialled].map(|it| [LABEL, &secret, &[it.into()]].concat());
        let key = tls::peers_key(stream).ok_or_else(|| io::Error::other("the peer has no key"))?;
        Ok(Self { challenges, own: Mutex::new(own), peers: Mutex::new((key, None)) })
    }

    /// The frame that must go before any other, if `own` is not the key that we last showed.
    pub(crate) fn show(&self, own: &Arc<Identity>) -> Option<Frame> {
        let mut shown = self.own.lock();
        (shown.public_key() != own.public_key()).then(|| {
            *shown = own.clone();
            Frame::proof(&own.sign(&self.challenges[0]))
        })
    }

    pub(crate) fn on_proof(&self, proof: Proof) {
        self.peers.lock().1 = Some(proof);
    }

    /// Whether the peer has shown that it holds `key`.
    pub(crate) fn has_shown(&self, key: &[u8; 32]) -> bool {
        let (shown, proof) = &mut *self.peers.lock();
        let is_true = |proof: Proof| self.own.lock().verifies(key, &self.challenges[1], &proof);
        if shown != key && proof.take().is_some_and(is_true) {
            *shown = *key;
        }
        shown == key
    }
}
