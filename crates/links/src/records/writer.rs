//! From bytes to records on a socket.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use tokio::io::AsyncWriteExt;
use tokio::net::tcp::OwnedWriteHalf;

use super::buffer::{BUFFER_BYTES, Buffer};
use super::key::{Key, RECORDS_PER_KEY};
use super::{
    DATA, HANDSHAKE, HEADER_BYTES, MAX_CONTENT_BYTES, MAX_RECORD_BYTES, OVERHEAD_BYTES, key_update,
};

/// Less than this is copied, so that it can share a record.
const LEAST_BYTES_ALONE: usize = 2048;

pub(crate) struct Writer {
    socket: OwnedWriteHalf,
    key: Key,
    pub(super) records_per_key: u64,
    is_key_asked_for: Arc<AtomicBool>,
    buffer: Buffer,
    /// The buffer begins with so many bytes of whole records.
    sealed_bytes: usize,
    /// The record after those has so much content so far.
    content_bytes: usize,
}

impl Writer {
    pub(super) fn new(socket: OwnedWriteHalf, key: Key, is_key_asked_for: Arc<AtomicBool>) -> Self {
        let (buffer, sealed_bytes, content_bytes) = Default::default();
        let records_per_key = RECORDS_PER_KEY;
        Self { socket, key, records_per_key, is_key_asked_for, buffer, sealed_bytes, content_bytes }
    }

    /// Sends the parts one after another. They share records and system calls. After an error, or
    /// if this is cancelled, the peer can read nothing more.
    pub(crate) async fn write(&mut self, parts: impl Iterator<Item = &[u8]>) -> io::Result<()> {
        for mut part in parts {
            while !part.is_empty() {
                if self.sealed_bytes + MAX_RECORD_BYTES > BUFFER_BYTES {
                    self.send().await?;
                }
                if self.content_bytes == 0 && self.is_new_key_due() {
                    self.append(&key_update(false));
                    self.seal(HANDSHAKE);
                    self.key.update();
                } else if self.content_bytes == 0 && part.len() >= LEAST_BYTES_ALONE {
                    part = &part[self.seal_alone(part)..];
                } else {
                    part = &part[self.append(part)..];
                }
            }
        }
        if self.content_bytes > 0 {
            self.seal(DATA);
        }
        self.send().await
    }

    fn is_new_key_due(&self) -> bool {
        self.is_key_asked_for.swap(false, Relaxed) || self.key.records >= self.records_per_key
    }

    /// Adds as much data to the open record as fits, and returns how much that was.
    fn append(&mut self, bytes: &[u8]) -> usize {
        let size_bytes = bytes.len().min(MAX_CONTENT_BYTES - self.content_bytes);
        let start = self.sealed_bytes + HEADER_BYTES + self.content_bytes;
        self.buffer.bytes()[start..][..size_bytes].copy_from_slice(&bytes[..size_bytes]);
        self.content_bytes += size_bytes;
        if self.content_bytes == MAX_CONTENT_BYTES {
            self.seal(DATA);
        }
        size_bytes
    }

    /// Makes a record of as much as fits, and returns how much that was.
    fn seal_alone(&mut self, bytes: &[u8]) -> usize {
        let content = &bytes[..bytes.len().min(MAX_CONTENT_BYTES)];
        let size_bytes = content.len() + OVERHEAD_BYTES;
        self.key.seal_from(content, &mut self.buffer.bytes()[self.sealed_bytes..][..size_bytes]);
        self.sealed_bytes += size_bytes;
        content.len()
    }

    fn seal(&mut self, kind: u8) {
        let size_bytes = std::mem::take(&mut self.content_bytes) + OVERHEAD_BYTES;
        self.key.seal(kind, &mut self.buffer.bytes()[self.sealed_bytes..][..size_bytes]);
        self.sealed_bytes += size_bytes;
    }

    async fn send(&mut self) -> io::Result<()> {
        let size_bytes = std::mem::take(&mut self.sealed_bytes);
        self.socket.write_all(&self.buffer.bytes()[..size_bytes]).await?;
        self.buffer.give_back();
        Ok(())
    }
}
