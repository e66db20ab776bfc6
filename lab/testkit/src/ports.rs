//! Free ports on this machine, for servers that start later or more than once.

use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::ops::{Range, RangeInclusive};

use socket2::{Domain, Socket, Type};

const USABLE: Range<usize> = 10_000..65_000;
/// Ports are claimed so many at a time, so that a large network needs few sockets for it.
const BLOCK_PORTS: usize = 16;

/// Consecutive free TCP ports, or `None` if there are not so many.
///
/// No other caller, in any process, gets any of them for as long as this process lives. If the
/// system's settings leave room, none is a port that it gives to outgoing connections: one of those
/// could take it before its server starts, or while that is down.
pub fn claim_ports(count: usize) -> Option<Range<u16>> {
    candidates(count, &outgoing_ports()).into_iter().find_map(claim)
}

/// Every range that could be claimed, with those that overlap `outgoing` last.
fn candidates(count: usize, outgoing: &RangeInclusive<u16>) -> Vec<Range<u16>> {
    let firsts = (USABLE.start..USABLE.end.saturating_sub(count)).step_by(BLOCK_PORTS);
    let mut ranges: Vec<_> = firsts.map(|first| first as u16..(first + count) as u16).collect();
    // Servers may outlive the process that claimed for them, so each process starts elsewhere.
    let start = (std::process::id() as usize).checked_rem(ranges.len());
    ranges.rotate_left(start.unwrap_or(0));
    ranges.sort_by_key(|ports| ports.start <= *outgoing.end() && *outgoing.start() < ports.end);
    ranges
}

/// The ports that the system gives to outgoing connections, or Linux's default if it does not say.
fn outgoing_ports() -> RangeInclusive<u16> {
    let setting = std::fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range");
    let setting = setting.unwrap_or_default();
    let mut bounds = setting.split_whitespace().flat_map(str::parse);
    bounds.next().unwrap_or(32_768)..=bounds.next().unwrap_or(60_999)
}

/// A block is claimed by the UDP port with its first number, which is in no server's way.
fn claim(ports: Range<u16>) -> Option<Range<u16>> {
    let hold = |port| UdpSocket::bind((Ipv4Addr::LOCALHOST, port)).ok();
    let claims: Vec<_> = ports.clone().step_by(BLOCK_PORTS).map(hold).collect::<Option<_>>()?;
    ports.clone().all(|port| bind(port).is_ok()).then(|| {
        std::mem::forget(claims);
        ports
    })
}

/// Binds as a server would, but does not listen: a child that another thread is starting keeps the
/// socket a moment longer, and only one that listens would be in the server's way.
fn bind(port: u16) -> std::io::Result<()> {
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    socket.bind(&SocketAddr::from((Ipv4Addr::UNSPECIFIED, port)).into())
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn ports_that_nobody_listens_on_yet_are_not_given_out_twice() {
        let [first, second] = [20, 3].map(|count| claim_ports(count).unwrap());
        assert_eq!((first.len(), second.len()), (20, 3));
        assert!(first.end <= second.start || second.end <= first.start);
        assert_eq!(claim_ports(USABLE.len()), None);
    }

    #[test]
    fn a_port_is_taken_by_either_end_of_a_connection() {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        let caller = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        for port in [listener.local_addr(), caller.local_addr()].map(|end| end.unwrap().port()) {
            assert_eq!(claim(port..port + 1), None);
        }
    }

    #[test]
    fn ports_for_outgoing_connections_are_the_last_resort() {
        let outgoing = 16_384..=32_767;
        let is_safe = |ports: &Range<u16>| ports.clone().all(|port| !outgoing.contains(&port));
        let safety: Vec<bool> = candidates(800, &outgoing).iter().map(is_safe).collect();
        assert!(safety[0] && safety.is_sorted_by(|earlier, later| earlier >= later));
        assert!(!candidates(800, &(1024..=65_535)).is_empty());
    }
}
