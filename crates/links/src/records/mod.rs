//! The records of a TLS 1.3 session (RFC 8446, section 5), once rustls has finished its handshake.
//!
//! rustls copies each byte that comes three times, and keeps buffers for each connection, which with
//! a hundred peers are never in the cache. Here all connections of a thread use the same few
//! [buffers](buffer), a record is opened where the kernel has put it, and a byte that comes is
//! copied once (`journal/fewer-copies-and-wake-ups.md`). The cipher is rustls's own, and so are the bytes on the wire.
//!
//! - Nothing is handed on before its record has been authenticated, and any error is final.
//! - No nonce is used twice, and a key is [replaced](key::RECORDS_PER_KEY) well within its limit.
//! - What no validator sends is refused: tickets, padding, empty records, and keys that are changed too often.

mod buffer;
mod handshake;
mod key;
mod reader;
#[cfg(test)]
mod tests;
mod writer;

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use rustls::Connection;

pub use self::handshake::Transport;
use self::key::Key;
pub(crate) use self::reader::Reader;
pub(crate) use self::writer::Writer;
use crate::socket::Stream;

/// A record's type, its version and its length.
const HEADER_BYTES: usize = 5;
const TAG_BYTES: usize = 16;
const MAX_CONTENT_BYTES: usize = 1 << 14;
/// The content is followed by its true type, and then by the tag.
const OVERHEAD_BYTES: usize = HEADER_BYTES + 1 + TAG_BYTES;
const MAX_RECORD_BYTES: usize = MAX_CONTENT_BYTES + OVERHEAD_BYTES;

const ALERT: u8 = 21;
const HANDSHAKE: u8 = 22;
const DATA: u8 = 23;
/// Every encrypted record passes for data of TLS 1.2.
const HEADER_START: [u8; 3] = [DATA, 3, 3];

/// The message that announces the sender's next key, and may ask for the receiver's.
const fn key_update(asks_for_ours: bool) -> [u8; 5] {
    [24, 0, 0, 1, asks_for_ours as u8]
}

/// The size of the record that `bytes` begin with, once its header is there.
fn record_bytes(bytes: &[u8]) -> Option<usize> {
    let &[.., high, low] = bytes.first_chunk::<HEADER_BYTES>()?;
    Some(HEADER_BYTES + usize::from(u16::from_be_bytes([high, low])))
}

/// Takes a session over from rustls, with all that it has received and not handed on.
pub(crate) fn take_over(stream: Stream) -> io::Result<(Reader, Writer)> {
    let (transport, mut session) = match stream {
        Stream::Client(it) => map_session(it.into_inner()),
        Stream::Server(it) => map_session(it.into_inner()),
    };
    let state = session.process_new_packets().map_err(io::Error::other)?;
    let mut opened = vec![0; state.plaintext_bytes_to_read()];
    io::Read::read_exact(&mut session.reader(), &mut opened)?;
    let (socket, sealed, [client_secret, server_secret]) = transport.into_parts()?;
    let (own_secret, peers_secret) = match session {
        Connection::Client(_) => (client_secret, server_secret),
        Connection::Server(_) => (server_secret, client_secret),
    };
    let in_use = session.dangerous_extract_secrets().map_err(io::Error::other)?;
    let (own_key, peers_key) =
        (Key::resume(own_secret, in_use.tx)?, Key::resume(peers_secret, in_use.rx)?);
    let ((incoming, outgoing), is_key_asked_for) =
        (socket.into_split(), Arc::new(AtomicBool::new(false)));
    let reader = Reader::new(incoming, peers_key, (&opened, &sealed), is_key_asked_for.clone())?;
    Ok((reader, Writer::new(outgoing, own_key, is_key_asked_for)))
}

fn map_session(
    (transport, session): (Transport, impl Into<Connection>),
) -> (Transport, Connection) {
    (transport, session.into())
}
