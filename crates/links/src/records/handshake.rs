//! The socket as rustls sees it, so that a session can be taken over between two records.

use std::io;
use std::pin::{Pin, pin};
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll, ready};

use bytes::{Buf, BytesMut};
use rustls::KeyLog;
use rustls::crypto::tls13::OkmBlock;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use super::{HEADER_BYTES, MAX_RECORD_BYTES, record_bytes};

/// A flight of the handshake fits into this.
const READ_BYTES: usize = 4096;

/// A socket that hands on only whole records, one at a time.
pub struct Transport {
    pub(crate) socket: TcpStream,
    received: BytesMut,
    /// What is left of the record that is being handed on.
    released_bytes: usize,
    secrets: Arc<Secrets>,
}

/// The client's first traffic secret, and the server's. rustls names them only to a log.
#[derive(Default, derive_more::Debug)]
#[debug("Secrets")]
struct Secrets([OnceLock<OkmBlock>; 2]);

impl KeyLog for Secrets {
    fn log(&self, label: &str, _: &[u8], secret: &[u8]) {
        match label {
            "CLIENT_TRAFFIC_SECRET_0" => _ = self.0[0].set(OkmBlock::new(secret)),
            "SERVER_TRAFFIC_SECRET_0" => _ = self.0[1].set(OkmBlock::new(secret)),
            _ => {}
        }
    }
}

impl Transport {
    pub(crate) fn new(socket: TcpStream) -> Self {
        Self { socket, received: BytesMut::new(), released_bytes: 0, secrets: Arc::default() }
    }

    /// For the configuration of this one session. It writes nothing anywhere.
    pub(crate) fn key_log(&self) -> Arc<dyn KeyLog> {
        self.secrets.clone()
    }

    /// The socket, what rustls has not seen yet, and the secrets.
    pub(super) fn into_parts(self) -> io::Result<(TcpStream, BytesMut, [OkmBlock; 2])> {
        match (self.released_bytes, self.secrets.0.each_ref().map(OnceLock::get)) {
            (0, [Some(client), Some(server)]) => {
                Ok((self.socket, self.received, [client.clone(), server.clone()]))
            }
            _ => Err(io::Error::other("the session is in the middle of a record")),
        }
    }

    /// A stranger's nonsense is handed on at once, for rustls to refuse.
    fn whole_record_bytes(&self) -> Option<usize> {
        match record_bytes(&self.received)? {
            size_bytes if size_bytes > MAX_RECORD_BYTES || self.received[1] != 3 => {
                Some(HEADER_BYTES)
            }
            size_bytes => (size_bytes <= self.received.len()).then_some(size_bytes),
        }
    }
}

impl AsyncRead for Transport {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        out: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let this = &mut *self;
        while this.released_bytes == 0 {
            if let Some(size_bytes) = this.whole_record_bytes() {
                this.released_bytes = size_bytes;
                break;
            }
            this.received.reserve(READ_BYTES);
            if ready!(pin!(this.socket.read_buf(&mut this.received)).poll(context))? == 0 {
                break;
            }
        }
        let size_bytes = this.released_bytes.min(out.remaining());
        out.put_slice(&this.received[..size_bytes]);
        this.received.advance(size_bytes);
        this.released_bytes -= size_bytes;
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Transport {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}
