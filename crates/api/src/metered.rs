//! A socket that is not read while its connection owes for what it has sent.
//!
//! This is below TLS and HTTP, so it covers what no call ever sees: pings, frames that are ignored,
//! requests that are refused or cancelled, and bodies that nobody wants.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use crate::access::Pause;
use crate::connections::Connection;

/// After a pause, all that has piled up is read, or submissions would stay stuck behind lookups.
/// The next pause comes once the socket is empty, or after this much.
const MAX_BYTES_BETWEEN_PAUSES: usize = 256 << 10;

pub(crate) struct Metered {
    socket: TcpStream,
    connection: Arc<Connection>,
    /// Set once for each read, so that connections are read in the order in which they asked.
    wait: Option<Pause>,
    has_waited: bool,
    bytes_before_pause: usize,
}

impl Metered {
    pub fn new(socket: TcpStream, connection: Arc<Connection>) -> Self {
        Self { socket, connection, wait: None, has_waited: false, bytes_before_pause: 0 }
    }

    fn read_socket(&mut self, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let socket = Pin::new(&mut self.socket);
        let Some(most_bytes) = self.connection.readable_bytes() else {
            return socket.poll_read(context, buffer);
        };
        if most_bytes == 0 {
            return Poll::Ready(Err(io::Error::other("its address opens too many connections")));
        }
        let mut part =
            ReadBuf::new(buffer.initialize_unfilled_to(most_bytes.min(buffer.remaining())));
        ready!(socket.poll_read(context, &mut part))?;
        let size_bytes = part.filled().len();
        buffer.advance(size_bytes);
        Poll::Ready(Ok(()))
    }

    fn next_wait(&mut self) -> Option<Pause> {
        if self.bytes_before_pause == 0
            && let Some(pause) = self.connection.take_pause()
        {
            self.bytes_before_pause = MAX_BYTES_BETWEEN_PAUSES;
            return Some(pause);
        }
        if std::mem::replace(&mut self.has_waited, true) {
            return None;
        }
        let debt = self.connection.debt();
        if debt.is_zero() { None } else { Some(Box::pin(tokio::time::sleep(debt))) }
    }
}

impl AsyncRead for Metered {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        loop {
            if let Some(wait) = &mut self.wait {
                ready!(wait.as_mut().poll(context));
            }
            self.wait = self.next_wait();
            if self.wait.is_none() {
                break;
            }
        }
        let filled_bytes = buffer.filled().len();
        if self.read_socket(context, buffer)?.is_pending() {
            self.bytes_before_pause = 0;
            return Poll::Pending;
        }
        let size_bytes = buffer.filled().len() - filled_bytes;
        self.connection.charge_read(size_bytes);
        self.bytes_before_pause = self.bytes_before_pause.saturating_sub(size_bytes);
        self.has_waited = false;
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Metered {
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
        parts: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write_vectored(context, parts)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}
