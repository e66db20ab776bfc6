//! The TCP socket under a connection, and how it is tuned.

use std::io;
use std::time::Duration;

use socket2::{SockRef, Socket};
use tokio::io::BufReader;
use tokio::net::TcpStream;
use tokio_rustls::TlsStream;

/// rustls asks its transport for 4 KiB at a time. The buffer makes that one system call a batch.
pub(crate) type Transport = BufReader<TcpStream>;
pub(crate) type Stream = TlsStream<Transport>;

const READ_BUFFER_BYTES: usize = 128 * 1024;
/// How much rustls may encrypt ahead of one write to the socket.
const WRITE_BUFFER_BYTES: usize = 256 * 1024;
/// Beyond what is in flight, the kernel holds this much. The rest waits in the outbox, where it is
/// counted, and shared between peers.
#[cfg(target_os = "linux")]
const UNSENT_BYTES: u32 = 512 * 1024;
/// Ends a connection whose data stays unacknowledged, even if the control lane is well.
#[cfg(target_os = "linux")]
const UNACKNOWLEDGED_LIMIT: Duration = Duration::from_secs(20);

pub(crate) fn transport(socket: TcpStream) -> io::Result<Transport> {
    socket.set_nodelay(true)?;
    Ok(BufReader::with_capacity(READ_BUFFER_BYTES, socket))
}

/// Prepares an authenticated stream for its lane.
///
/// Buffer sizes are left to the kernel: setting one turns its own tuning off, and is capped far
/// lower than that tuning is on an unconfigured machine.
pub(crate) fn tune(stream: &mut Stream, congestion_control: Option<&str>) {
    match stream {
        Stream::Client(stream) => stream.get_mut().1.set_buffer_limit(Some(WRITE_BUFFER_BYTES)),
        Stream::Server(stream) => stream.get_mut().1.set_buffer_limit(Some(WRITE_BUFFER_BYTES)),
    }
    if let Err(error) = tune_kernel(stream.get_ref().0.get_ref(), congestion_control) {
        tracing::debug!(%error, "the kernel refused a socket option");
    }
}

#[cfg(target_os = "linux")]
fn tune_kernel(socket: &TcpStream, congestion_control: Option<&str>) -> io::Result<()> {
    let options = SockRef::from(socket);
    options.set_tcp_notsent_lowat(UNSENT_BYTES)?;
    options.set_tcp_user_timeout(Some(UNACKNOWLEDGED_LIMIT))?;
    // Loopback has no congestion, and pacing it only costs timers.
    match congestion_control {
        Some(name) if !socket.peer_addr()?.ip().is_loopback() => {
            options.set_tcp_congestion(name.as_bytes())
        }
        _ => Ok(()),
    }
}

#[cfg(not(target_os = "linux"))]
fn tune_kernel(_: &TcpStream, _: Option<&str>) -> io::Result<()> {
    Ok(())
}

/// Has the calling thread's runtime watch the stream, instead of the one that accepted it.
pub(crate) fn adopt(stream: &mut Stream) -> io::Result<()> {
    let socket = stream.get_mut().0.get_mut();
    *socket = TcpStream::from_std(SockRef::from(&*socket).try_clone()?.into())?;
    Ok(())
}

/// A hold on a stream's socket, by which to change it while the stream is in use.
pub(crate) struct Controls(Socket);

impl Controls {
    pub(crate) fn of(stream: &Stream) -> io::Result<Self> {
        SockRef::from(stream.get_ref().0.get_ref()).try_clone().map(Self)
    }

    /// Stops the peer's sending while ours goes on. This is permanent, since the kernel never again
    /// tunes a buffer whose size was set.
    pub(crate) fn close_receive_window(&self) -> io::Result<()> {
        self.0.set_recv_buffer_size(READ_BUFFER_BYTES)
    }
}

#[cfg(target_os = "linux")]
impl Controls {
    pub(crate) fn has_bbr(&self) -> bool {
        self.0.tcp_congestion().is_ok_and(|name| name.starts_with(b"bbr\0"))
    }

    /// The kernel ignores a change to the same algorithm, and lets any process choose Reno.
    pub(crate) fn renew_bbr(&self) -> io::Result<()> {
        match self.0.set_tcp_congestion(b"reno") {
            Ok(()) => self.0.set_tcp_congestion(b"bbr"),
            Err(_) => Ok(()),
        }
    }
}

#[cfg(not(target_os = "linux"))]
impl Controls {
    pub(crate) fn has_bbr(&self) -> bool {
        false
    }

    pub(crate) fn renew_bbr(&self) -> io::Result<()> {
        Ok(())
    }
}
