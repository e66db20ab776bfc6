//! Free ports on loopback, for servers that start later or more than once.

use std::net::{Ipv4Addr, TcpStream, UdpSocket};
use std::ops::Range;

/// Below the ports that the system gives to outgoing connections, one of which could otherwise
/// take the port of a server that is down for a moment.
const USABLE: Range<usize> = 10_000..32_000;
/// Ports are claimed so many at a time, so that a large network needs few sockets for it.
const BLOCK_PORTS: usize = 16;

/// Consecutive free TCP ports, or `None` if there are not so many.
///
/// No other caller, in any process, gets any of them for as long as this process lives.
pub fn claim_ports(count: usize) -> Option<Range<u16>> {
    let mut firsts: Vec<_> = (USABLE.start..USABLE.end.checked_sub(count)?)
        .step_by(BLOCK_PORTS)
        .map(|first| first as u16)
        .collect();
    // Servers may outlive the process that claimed for them, so each process starts elsewhere.
    let start = (std::process::id() as usize).checked_rem(firsts.len())?;
    firsts.rotate_left(start);
    firsts.into_iter().find_map(|first| claim(first..first + count as u16))
}

/// A block is claimed by the UDP port with its first number, which is in no server's way.
fn claim(ports: Range<u16>) -> Option<Range<u16>> {
    let hold = |port| UdpSocket::bind((Ipv4Addr::LOCALHOST, port)).ok();
    let claims: Vec<_> = ports.clone().step_by(BLOCK_PORTS).map(hold).collect::<Option<_>>()?;
    // Not by listening: a child that another thread is starting would keep the port a moment longer.
    let is_free = |port| TcpStream::connect((Ipv4Addr::LOCALHOST, port)).is_err();
    ports.clone().all(is_free).then(|| {
        std::mem::forget(claims);
        ports
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ports_that_nobody_listens_on_yet_are_not_given_out_twice() {
        let [first, second] = [20, 3].map(|count| claim_ports(count).unwrap());
        assert_eq!((first.len(), second.len()), (20, 3));
        assert!(first.end <= second.start || second.end <= first.start);
        assert_eq!(claim_ports(USABLE.len()), None);
    }
}
