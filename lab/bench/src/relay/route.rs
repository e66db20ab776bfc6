//! Who is calling whom, and what the faults in force do to that connection.

use std::net::{IpAddr, Ipv4Addr};
use std::ops::Range;

use tidewater_scenario::FaultKind;

use crate::Strike;
use crate::layout::Instance;

/// The end of a connection that dialled.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Caller {
    /// A validator.
    Peer(Instance),
    /// The clients that sit beside a validator.
    Client(u16),
}

impl Caller {
    /// The loopback address by which this caller reaches any relay.
    pub fn address(self) -> Ipv4Addr {
        let kind = match self {
            Self::Peer(instance) => 1 + u8::from(instance.twin),
            Self::Client(_) => 3,
        };
        let [high, low] = self.home().to_be_bytes();
        Ipv4Addr::new(127, kind, high, low)
    }

    pub(super) fn from_address(address: IpAddr) -> Option<Self> {
        let IpAddr::V4(address) = address else { return None };
        let [first, kind, high, low] = address.octets();
        let validator = u16::from_be_bytes([high, low]);
        match (first, kind) {
            (127, 1 | 2) => Some(Self::Peer(Instance { validator, twin: kind == 2 })),
            (127, 3) => Some(Self::Client(validator)),
            _ => None,
        }
    }

    /// The validator whose place on the map it has.
    pub(super) fn home(self) -> u16 {
        match self {
            Self::Peer(instance) => instance.validator,
            Self::Client(home) => home,
        }
    }
}

/// The two ends of a connection.
#[derive(Clone, Copy, Debug)]
pub(super) struct Route {
    pub caller: Caller,
    pub callee: u16,
}

/// Which way bytes go.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Direction {
    ToCallee,
    ToCaller,
}

impl Direction {
    pub const BOTH: [Self; 2] = [Self::ToCallee, Self::ToCaller];
}

impl Route {
    /// The strike that keeps bytes from passing, if there is one.
    pub fn held_by(self, direction: Direction, strikes: &[Strike]) -> Option<usize> {
        let (from, to) = match direction {
            Direction::ToCallee => (self.caller.home(), self.callee),
            Direction::ToCaller => (self.callee, self.caller.home()),
        };
        let holds = |strike: &&Strike| match strike.kind() {
            FaultKind::Partition => {
                strike.hits(from) != strike.hits(to) && (strike.hits(from) || !strike.fault.one_way)
            }
            FaultKind::PowerLoss => self.touches(strike),
            _ => false,
        };
        strikes.iter().find(holds).map(|strike| strike.index)
    }

    /// A power loss at either end that began during `period_us`. No connection outlives one.
    pub fn power_loss_during(self, period_us: Range<u64>, strikes: &[Strike]) -> Option<usize> {
        let mut losses = strikes.iter().filter(|strike| strike.kind() == FaultKind::PowerLoss);
        losses.find(|it| period_us.contains(&it.from_us) && self.touches(it)).map(|it| it.index)
    }

    /// The strike that loses packets on this route, and which percentage of them.
    pub fn loss(self, strikes: &[Strike]) -> Option<(usize, f64)> {
        let mut losses = strikes.iter().filter(|strike| strike.kind() == FaultKind::Loss);
        let strike = losses.find(|strike| self.touches(strike))?;
        Some((strike.index, strike.fault.amount?))
    }

    /// The process that the caller reaches. While validators equivocate the network has two
    /// halves: one sees only the originals, and the other only their twins.
    pub fn target(self, strikes: &[Strike]) -> Option<Instance> {
        let doubled = |validator| Self::doubling(validator, strikes).is_some();
        // The others are dealt to the halves in turn, so that these are even whoever is doubled.
        let sees_twins = |validator| (0..validator).filter(|&v| !doubled(v)).count() % 2 == 1;
        let home = self.caller.home();
        let from_twin = matches!(self.caller, Caller::Peer(Instance { twin: true, .. }));
        let twin = if doubled(home) { from_twin } else { sees_twins(home) };
        if from_twin && !doubled(home) {
            None
        } else if doubled(self.callee) {
            Some(Instance { validator: self.callee, twin })
        } else {
            (!doubled(home) || twin == sees_twins(self.callee)).then(|| self.callee.into())
        }
    }

    /// The strike that makes a validator run twice.
    pub fn doubling(validator: u16, strikes: &[Strike]) -> Option<usize> {
        let doubles =
            |strike: &&Strike| strike.kind() == FaultKind::Equivocate && strike.hits(validator);
        strikes.iter().find(doubles).map(|strike| strike.index)
    }

    /// Whether a victim is at either end. Its clients have machines of their own.
    fn touches(self, strike: &Strike) -> bool {
        strike.hits(self.callee)
            || matches!(self.caller, Caller::Peer(peer) if strike.hits(peer.validator))
    }
}

#[cfg(test)]
mod tests {
    use tidewater_scenario::{Fault, Who};

    use super::*;

    fn strike(kind: FaultKind, victims: &[u16], one_way: bool) -> [Strike; 1] {
        let fault = Fault { one_way, ..Fault::new(kind, Who::All, 0.0, None) };
        [Strike::new(0, &fault, victims.to_vec(), 0)]
    }

    fn peers(caller: u16, twin: bool, callee: u16) -> Route {
        Route { caller: Caller::Peer(Instance { validator: caller, twin }), callee }
    }

    fn held(route: Route, strikes: &[Strike]) -> [bool; 2] {
        Direction::BOTH.map(|direction| route.held_by(direction, strikes).is_some())
    }

    #[test]
    fn a_partition_cuts_off_victims_with_their_clients() {
        let strikes = strike(FaultKind::Partition, &[0, 1], false);
        let client = |home, callee| Route { caller: Caller::Client(home), callee };
        assert_eq!(held(peers(0, false, 1), &strikes), [false, false]);
        assert_eq!(held(peers(2, false, 1), &strikes), [true, true]);
        assert_eq!(held(client(0, 0), &strikes), [false, false]);
        assert_eq!(held(client(0, 2), &strikes), [true, true]);
        let one_way = strike(FaultKind::Partition, &[0], true);
        assert_eq!(held(peers(2, false, 0), &one_way), [false, true]);
        let power_loss = strike(FaultKind::PowerLoss, &[0], false);
        assert_eq!(held(client(0, 2), &power_loss), [false, false]);
    }

    #[test]
    fn each_half_sees_one_copy_of_an_equivocator() {
        let strikes = strike(FaultKind::Equivocate, &[0], false);
        let reached = |route: Route| route.target(&strikes).map(|instance| instance.twin);
        assert_eq!([1, 2].map(|v| reached(peers(v, false, 0))), [Some(false), Some(true)]);
        assert_eq!([1, 2].map(|v| reached(peers(0, false, v))), [Some(false), None]);
        assert_eq!([1, 2].map(|v| reached(peers(0, true, v))), [None, Some(false)]);
        assert_eq!(reached(peers(1, false, 2)), Some(false));
        assert_eq!(peers(0, true, 2).target(&[]), None);
    }

    #[test]
    fn a_caller_is_known_by_the_address_that_it_dials() {
        for caller in [Caller::Client(300), peers(7, true, 0).caller, peers(0, false, 0).caller] {
            assert_eq!(Caller::from_address(caller.address().into()), Some(caller));
        }
        assert_eq!(Caller::from_address(Ipv4Addr::new(10, 1, 0, 0).into()), None);
    }
}
