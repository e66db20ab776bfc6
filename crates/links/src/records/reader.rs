//! From a socket's records to the bytes in them.

use std::io;
use std::ops::Range;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll, ready};

use rustls::{AlertDescription, Error};
use tokio::io::{AsyncRead, ReadBuf};
use tokio::net::tcp::OwnedReadHalf;

use super::buffer::{BUFFER_BYTES, Buffer};
use super::key::Key;
use super::{
    ALERT, DATA, HANDSHAKE, HEADER_BYTES, HEADER_START, MAX_RECORD_BYTES, key_update, record_bytes,
};

/// A new key costs as much as many records, and counts towards no rate. Validators keep theirs for millions.
pub(super) const LEAST_RECORDS_PER_KEY: u64 = 1024;

pub(crate) struct Reader {
    socket: OwnedReadHalf,
    key: Key,
    buffer: Buffer,
    /// The part of the buffer that is authenticated, and not read yet.
    opened: Range<usize>,
    /// The records after that. The last may be incomplete.
    sealed: Range<usize>,
    has_failed: bool,
    is_key_asked_for: Arc<AtomicBool>,
}

impl Reader {
    pub(super) fn new(
        socket: OwnedReadHalf,
        key: Key,
        (opened, sealed): (&[u8], &[u8]),
        is_key_asked_for: Arc<AtomicBool>,
    ) -> io::Result<Self> {
        let (mut buffer, early) = (Buffer::default(), [opened, sealed].concat());
        let room = buffer.bytes().get_mut(..early.len()).ok_or(io::ErrorKind::OutOfMemory)?;
        room.copy_from_slice(&early);
        let (opened, sealed) = (0..opened.len(), opened.len()..early.len());
        Ok(Self { socket, key, buffer, opened, sealed, has_failed: false, is_key_asked_for })
    }

    /// Opens the next record if all of it is here, and says whether it was.
    fn open_next(&mut self) -> io::Result<bool> {
        if self.sealed.len() < HEADER_BYTES {
            return Ok(false);
        }
        let (start, sealed) = (self.sealed.start, &mut self.buffer.bytes()[self.sealed.clone()]);
        let size_bytes = record_bytes(sealed).expect("the header is there");
        if !sealed.starts_with(&HEADER_START) || size_bytes > MAX_RECORD_BYTES {
            return Err(invalid("the peer sent what is no encrypted record"));
        }
        let Some(record) = sealed.get_mut(..size_bytes) else { return Ok(false) };
        self.sealed.start += size_bytes;
        match self.key.open(record).ok_or_else(|| invalid(Error::DecryptError))? {
            (DATA, content @ [_, ..]) => {
                self.opened = start + HEADER_BYTES..start + HEADER_BYTES + content.len();
            }
            (HANDSHAKE, message)
                if [false, true].map(key_update).iter().any(|it| it == message)
                    && self.key.records >= LEAST_RECORDS_PER_KEY =>
            {
                self.is_key_asked_for.fetch_or(message == key_update(true), Relaxed);
                self.key.update();
            }
            (ALERT, &[_, description]) => {
                return Err(match description.into() {
                    AlertDescription::CloseNotify => io::ErrorKind::UnexpectedEof.into(),
                    description => invalid(Error::AlertReceived(description)),
                });
            }
            _ => return Err(invalid("the peer sent a record that no validator sends")),
        }
        Ok(true)
    }

    /// Call it only when all that is opened has been read.
    fn poll_receive(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        if self.sealed.is_empty() || self.sealed.start + MAX_RECORD_BYTES > BUFFER_BYTES {
            self.buffer.bytes().copy_within(self.sealed.clone(), 0);
            self.sealed = 0..self.sealed.len();
        }
        let mut room = ReadBuf::new(&mut self.buffer.bytes()[self.sealed.end..]);
        let polled = Pin::new(&mut self.socket).poll_read(context, &mut room);
        let size_bytes = room.filled().len();
        self.sealed.end += size_bytes;
        if self.sealed.is_empty() {
            self.buffer.give_back();
        }
        ready!(polled)?;
        Poll::Ready(if size_bytes == 0 { Err(io::ErrorKind::UnexpectedEof.into()) } else { Ok(()) })
    }

    fn poll_open(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        if self.has_failed {
            return Poll::Ready(Err(io::ErrorKind::BrokenPipe.into()));
        }
        while self.opened.is_empty() {
            if !self.open_next()? {
                ready!(self.poll_receive(context))?;
            }
        }
        Poll::Ready(Ok(()))
    }
}

/// A link has no orderly end, so the end of the stream is an error too.
impl AsyncRead for Reader {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        out: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let this = &mut *self;
        ready!(this.poll_open(context)).inspect_err(|_| this.has_failed = true)?;
        let size_bytes = this.opened.len().min(out.remaining());
        out.put_slice(&this.buffer.bytes()[this.opened.start..][..size_bytes]);
        this.opened.start += size_bytes;
        if this.opened.is_empty() && this.sealed.is_empty() {
            this.buffer.give_back();
        }
        Poll::Ready(Ok(()))
    }
}

fn invalid(cause: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, cause)
}
