//! Requests whose URL or headers are too large get the same JSON body as any other failed call.
//!
//! Up to [`MAX_READ_BYTES`], the request is read and [`check`] refuses it. Beyond that the HTTP
//! library answers by itself, with an empty body and no hook to change it. [`Explained`] therefore
//! replaces that one answer on its way to the socket.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use axum::http::request::Parts;
use bytes::{Buf, Bytes};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::error::CallError;

pub(crate) const MAX_URL_BYTES: usize = 8 << 10;
pub(crate) const MAX_HEADER_BYTES: usize = 16 << 10;
/// As many as the HTTP/1 library takes. Each needs 100 bytes of memory, however short it is.
const MAX_HEADERS: usize = 100;
/// The most that is read of a request before its body.
pub(crate) const MAX_READ_BYTES: usize = 64 << 10;

pub(crate) fn check(head: &Parts) -> Result<(), CallError> {
    let url_bytes = head.uri.path_and_query().map_or(0, |url| url.as_str().len());
    let headers = head.headers.iter().map(|(name, value)| name.as_str().len() + value.len());
    if url_bytes > MAX_URL_BYTES {
        Err(CallError::UrlTooLong)
    } else if head.headers.len() > MAX_HEADERS || headers.sum::<usize>() > MAX_HEADER_BYTES {
        Err(CallError::HeadersTooLarge)
    } else {
        Ok(())
    }
}

/// What to send in place of `written`, if that is the whole of one of the library's own refusals.
fn replacement(written: &[u8]) -> Option<Bytes> {
    let error = match written.strip_prefix(b"HTTP/1.1 ")?.first_chunk()? {
        b"414" => CallError::UrlTooLong,
        b"431" => CallError::HeadersTooLarge,
        _ => return None,
    };
    let head = str::from_utf8(written).ok().filter(|head| head.ends_with("\r\n\r\n"))?;
    let (before, after) = head.split_once("content-length: 0\r\n")?;
    let body = serde_json::to_string(&error.to_json()).expect("it is plain data");
    let about_body =
        format!("content-type: application/json\r\ncontent-length: {}\r\n", body.len());
    Some([before, &about_body, after, &body].concat().into())
}

/// A connection on which those refusals have a body.
pub(crate) struct Explained<S> {
    stream: S,
    /// The rest of a replacement. The library writes nothing after it, but flushes and closes.
    unsent: Bytes,
}

impl<S> Explained<S> {
    pub fn new(stream: S) -> Self {
        Self { stream, unsent: Bytes::new() }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Explained<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(context, buffer)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Explained<S> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        parts: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        if let [written] = parts
            && let Some(replacement) = replacement(written)
        {
            self.unsent = replacement;
            return Poll::Ready(Ok(written.len()));
        }
        Pin::new(&mut self.stream).poll_write_vectored(context, parts)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let Self { stream, unsent } = &mut *self;
        while !unsent.is_empty() {
            match ready!(Pin::new(&mut *stream).poll_write(context, unsent))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                sent => unsent.advance(sent),
            }
        }
        Pin::new(stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.as_mut().poll_flush(context))?;
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
