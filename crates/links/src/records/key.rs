//! The key of one direction, and the count of its records (RFC 8446, sections 5.3, 7.2 and 7.3).

use std::io;

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use rustls::ConnectionTrafficSecrets;
use rustls::crypto::aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256;
use rustls::crypto::tls13::{self, OkmBlock};

use super::{DATA, HEADER_BYTES, HEADER_START, TAG_BYTES};

/// Half of what rustls allows a key of AES-GCM.
pub(super) const RECORDS_PER_KEY: u64 = 1 << 23;

const KEY_BYTES: usize = 16;
const SECRET_BYTES: usize = 32;

pub(super) struct Key {
    secret: OkmBlock,
    cipher: LessSafeKey,
    first_nonce: [u8; NONCE_LEN],
    pub(super) records: u64,
}

impl Key {
    /// Goes on where rustls has stopped. If that has left `secret` behind, we would use its nonces again.
    pub(super) fn resume(
        secret: OkmBlock,
        (records, in_use): (u64, ConnectionTrafficSecrets),
    ) -> io::Result<Self> {
        match in_use {
            ConnectionTrafficSecrets::Aes128Gcm { key, .. }
                if key.as_ref() == expand::<KEY_BYTES>(&secret, b"key") =>
            {
                Ok(Self { records, ..Self::new(secret) })
            }
            _ => Err(io::Error::other("the peer changed keys right after the handshake")),
        }
    }

    fn new(secret: OkmBlock) -> Self {
        let key = UnboundKey::new(&AES_128_GCM, &expand::<KEY_BYTES>(&secret, b"key"));
        let cipher = LessSafeKey::new(key.expect("it has the cipher's length"));
        Self { cipher, first_nonce: expand(&secret, b"iv"), secret, records: 0 }
    }

    pub(super) fn update(&mut self) {
        *self = Self::new(OkmBlock::new(&expand::<SECRET_BYTES>(&self.secret, b"traffic upd")));
    }

    /// Completes a record whose content is in place, and has room before and after it.
    pub(super) fn seal(&mut self, kind: u8, record: &mut [u8]) {
        let (header, body) = with_header(record);
        let (inner, tag) = body.split_at_mut(body.len() - TAG_BYTES);
        *inner.last_mut().expect("there is room for the type") = kind;
        let nonce = self.next_nonce();
        let made = self.cipher.seal_in_place_separate_tag(nonce, Aad::from(header), inner);
        tag.copy_from_slice(made.expect("records are short").as_ref());
    }

    /// Fills a record of data from content that lies elsewhere, which saves copying that.
    pub(super) fn seal_from(&mut self, content: &[u8], record: &mut [u8]) {
        let ((header, body), nonce) = (with_header(record), self.next_nonce());
        let ((sealed, end), header) = (body.split_at_mut(content.len()), Aad::from(header));
        let made =
            self.cipher.seal_out_of_place_scatter(nonce, header, content, sealed, &[DATA], end);
        made.expect("the record has the right size");
    }

    /// Decrypts a whole record where it is, and returns its true type and its content. Padding would
    /// count towards no rate, so it is left to pass for the type zero.
    pub(super) fn open<'a>(&mut self, record: &'a mut [u8]) -> Option<(u8, &'a [u8])> {
        let ((header, body), nonce) = (record.split_at_mut(HEADER_BYTES), self.next_nonce());
        let inner = self.cipher.open_in_place(nonce, Aad::from(header), body).ok()?;
        inner.split_last().map(|(&kind, content)| (kind, content))
    }

    fn next_nonce(&mut self) -> Nonce {
        let mut nonce = self.first_nonce;
        let counted = nonce.iter_mut().rev().zip(self.records.to_le_bytes());
        counted.for_each(|(byte, count)| *byte ^= count);
        self.records = self.records.checked_add(1).expect("no link carries 2^64 records");
        Nonce::assume_unique_for_key(nonce)
    }
}

/// Writes a record's header, and returns it and the rest.
fn with_header(record: &mut [u8]) -> (&[u8], &mut [u8]) {
    let (header, body) = record.split_at_mut(HEADER_BYTES);
    let [high, low] = u16::try_from(body.len()).expect("records are short").to_be_bytes();
    header.copy_from_slice(&[HEADER_START[0], HEADER_START[1], HEADER_START[2], high, low]);
    (header, body)
}

/// HKDF-Expand-Label, with no context.
fn expand<const BYTES: usize>(secret: &OkmBlock, label: &[u8]) -> [u8; BYTES] {
    const PREFIX: &[u8] = b"tls13 ";
    let suite = TLS13_AES_128_GCM_SHA256.tls13().expect("it is of TLS 1.3");
    let lengths = [0, BYTES as u8, (PREFIX.len() + label.len()) as u8];
    tls13::expand(&*suite.hkdf_provider.expander_for_okm(secret), &[&lengths, PREFIX, label, &[0]])
}
