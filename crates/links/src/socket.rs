//! The TCP socket under a connection, and how it is tuned.

use std::io;
use std::time::Duration;

use socket2::{SockRef, Socket};
use tokio::net::TcpStream;
use tokio_rustls::TlsStream;

use crate::records::Transport;

pub(crate) type Stream = TlsStream<Transport>;

/// What the kernel still takes on a lane that is shut.
const SHUT_WINDOW_BYTES: usize = 128 * 1024;
/// Beyond what is in flight, the kernel holds this much. The rest waits in the outbox, where it is
/// counted, and shared between peers.
#[cfg(target_os = "linux")]
const UNSENT_BYTES: u32 = 512 * 1024;
/// Ends a connection whose data stays unacknowledged, even if the control lane is well.
#[cfg(target_os = "linux")]
const UNACKNOWLEDGED_LIMIT: Duration = Duration::from_secs(20);

pub(crate) fn transport(socket: TcpStream) -> io::Result<Transport> {
    socket.set_nodelay(true)?;
    Ok(Transport::new(socket))
}

/// Prepares an authenticated stream for its lane.
///
/// Buffer sizes are left to the kernel: setting one turns its own tuning off, and is capped far
/// lower than that tuning is on an unconfigured machine.
pub(crate) fn tune(stream: &Stream, congestion_control: Option<&str>) {
    if let Err(error) = tune_kernel(&stream.get_ref().0.socket, congestion_control) {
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
    let socket = &mut stream.get_mut().0.socket;
    *socket = TcpStream::from_std(SockRef::from(&*socket).try_clone()?.into())?;
    Ok(())
}

/// A hold on a stream's socket, by which to change it while the stream is in use.
pub(crate) struct Controls(Socket);

impl Controls {
    pub(crate) fn of(stream: &Stream) -> io::Result<Self> {
        SockRef::from(&stream.get_ref().0.socket).try_clone().map(Self)
    }

    /// Stops the peer's sending while ours goes on. This is permanent, since the kernel never again
    /// tunes a buffer whose size was set.
    pub(crate) fn close_receive_window(&self) -> io::Result<()> {
        self.0.set_recv_buffer_size(SHUT_WINDOW_BYTES)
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
