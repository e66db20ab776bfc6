//! When a frame arrives, if it does.
//!
//! Each ordered pair of validators has one first-in, first-out connection for each lane, as the
//! real links do. A frame waits for its sender's bandwidth, crosses the wide-area network, is sent
//! again if a packet is lost, and waits for the receiver's token bucket. It is dropped if the way
//! is cut or the queue before it is too long.

use std::collections::BTreeMap;

use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewater_protocol::{Lane, Parameters, Timestamp, ValidatorIndex};
use tidewater_scenario::Placement;

use crate::event::HostId;
use crate::surroundings::Frame;
use crate::{Scenario, Widening};

/// What TCP adds to a round trip before it sends a packet again.
const RETRANSMISSION_US: u64 = 10_000;
/// After so many losses in a row the connection is taken to have been reset.
const MOST_LOSSES: u32 = 3;
/// Stands in for the links' bounded outboxes.
const LONGEST_QUEUE_US: u64 = 5_000_000;

/// Some hosts, cut off from the rest.
pub struct Cut {
    pub inside: Vec<HostId>,
    /// Those inside still hear the rest.
    pub is_one_way: bool,
}

#[derive(Clone, Copy, Default)]
struct Link {
    one_way_us: u64,
    /// One bit for each cut that does not part these two.
    leaks: u64,
    last_arrival_us: [u64; 3],
    /// When the receiver's bucket for batches will be full again.
    refilled_at_us: u64,
    muted_until: Timestamp,
    /// When it has been dialled again, after a start at either end.
    up_at: Timestamp,
    /// When the batches that a mute has held up will have been read.
    read_until: Timestamp,
    /// The batches that have reached the receiver's host, and that its process has not read.
    unread_bytes: u64,
}

#[derive(Clone, Copy, Default)]
struct Port {
    busy_until_us: [u64; 3],
    uplink_busy_until_us: u64,
    loss: f64,
}

/// How fast a validator reads each peer's batch lane. The numbers are those of the node's links.
#[derive(Clone, Copy)]
struct BatchRate {
    bytes_per_us: f64,
    burst_us: u64,
}

impl BatchRate {
    fn new(parameters: &Parameters) -> Self {
        let bytes_per_us = parameters.author_rate_bytes_per_s as f64 * 1.25e-6;
        let largest_batch_us = f64::from(parameters.max_batch_bytes) / bytes_per_us;
        Self { bytes_per_us, burst_us: 2 * (largest_batch_us as u64).max(1_000_000) }
    }
}

/// What a frame takes of the network.
#[derive(Clone, Copy)]
pub struct Load {
    pub lane: Lane,
    pub size_bytes: usize,
    /// Its size if the limits were not shrunk.
    pub real_bytes: usize,
    /// The part of `size_bytes` which is transfers.
    pub payload_bytes: u64,
}

/// Why a frame will not arrive.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Dropped {
    Cut,
    Lost,
    QueueFull,
}

pub struct Network {
    size: usize,
    links: Vec<Link>,
    ports: Vec<Port>,
    /// For each host, one bit for each cut that it is inside of.
    sides: Vec<u64>,
    one_way_cuts: u64,
    cuts: BTreeMap<usize, u32>,
    bytes_per_us: f64,
    /// Whether all lanes share that bandwidth, or each has its own.
    has_one_uplink: bool,
    /// For each validator, if payload has a limit of its own.
    uplink_bytes_per_us: Option<Vec<f64>>,
    /// The one receiver whose link has a limit, that limit in bytes a second, and when it is free.
    thin_link: Option<(ValidatorIndex, u64, u64)>,
    jitter_us: u64,
    /// For each receiver.
    batch_rates: Vec<BatchRate>,
    pub retransmissions: u64,
}

impl Network {
    pub fn new(scenario: &Scenario, placement: &Placement) -> Self {
        let size = scenario.hosts();
        let link = |pair: usize| {
            let one_way = placement.one_way((pair / size) as u16, (pair % size) as u16);
            Link { one_way_us: one_way.as_micros() as u64, ..Link::default() }
        };
        let mut links: Vec<_> = (0..size * size).map(link).collect();
        if scenario.has(Widening::LeakyCuts) {
            let mut random = ChaCha8Rng::seed_from_u64(scenario.seed.rotate_left(16) ^ 2);
            for (one, other) in (0..size).flat_map(|one| (0..one).map(move |other| (one, other))) {
                let leaks = random.random();
                (links[one * size + other].leaks, links[other * size + one].leaks) = (leaks, leaks);
            }
        }
        Self {
            size,
            links,
            ports: vec![Port::default(); 2 * size],
            sides: vec![0; 2 * size],
            one_way_cuts: 0,
            cuts: BTreeMap::new(),
            bytes_per_us: scenario.hardware.bandwidth_bytes_per_s as f64 * 1e-6,
            has_one_uplink: scenario.has_cores(),
            uplink_bytes_per_us: uplinks(scenario),
            thin_link: scenario.hardware.thin_link.map(|(receiver, rate)| (receiver, rate, 0)),
            jitter_us: scenario.hardware.jitter_us,
            batch_rates: vec![BatchRate::new(&scenario.parameters); size],
            retransmissions: 0,
        }
    }

    pub fn is_open(&self, from: HostId, to: HostId) -> bool {
        let leaks =
            self.links[from.validator.as_usize() * self.size + to.validator.as_usize()].leaks;
        let (from, to) = (self.sides[from.index()] & !leaks, self.sides[to.index()] & !leaks);
        from & !to == 0 && to & !from & !self.one_way_cuts == 0
    }

    /// Hosts can talk both ways if this is the same for them. Otherwise only a leak lets them.
    pub fn side(&self, host: HostId) -> u64 {
        self.sides[host.index()]
    }

    /// Makes a cut that lasts until it is healed under the same `name`.
    pub fn cut(&mut self, name: usize, cut: &Cut) {
        let is_free = |bit: &u32| !self.cuts.values().any(|used| used == bit);
        let bit = (0..u64::BITS).find(is_free).expect("at most 64 partitions may overlap");
        self.cuts.insert(name, bit);
        self.one_way_cuts |= u64::from(cut.is_one_way) << bit;
        cut.inside.iter().for_each(|host| self.sides[host.index()] |= 1 << bit);
    }

    pub fn heal(&mut self, name: usize) {
        let others = self.cuts.remove(&name).map_or(u64::MAX, |bit| !(1 << bit));
        self.one_way_cuts &= others;
        self.sides.iter_mut().for_each(|side| *side &= others);
    }

    /// Sets the share of its packets that a host loses, in either direction.
    pub fn set_loss(&mut self, host: HostId, loss: f64) {
        self.ports[host.index()].loss = loss;
    }

    /// The receiver reads batches at the rate that these parameters allow.
    pub fn set_batch_rate(&mut self, receiver: ValidatorIndex, parameters: &Parameters) {
        self.batch_rates[receiver.as_usize()] = BatchRate::new(parameters);
    }

    /// Whatever the two send each other before `at` is dropped, as by a closed outbox.
    pub fn link_at(&mut self, one: ValidatorIndex, other: ValidatorIndex, at: Timestamp) {
        for (from, to) in [(one, other), (other, one)] {
            self.links[from.as_usize() * self.size + to.as_usize()].up_at = at;
        }
    }

    pub fn up_at(&self, from: ValidatorIndex, to: ValidatorIndex) -> Timestamp {
        self.links[from.as_usize() * self.size + to.as_usize()].up_at
    }

    /// The receiver reads no more batches from the sender before `until`.
    pub fn mute(&mut self, (from, to): (ValidatorIndex, ValidatorIndex), until: Timestamp) {
        let link = &mut self.links[from.as_usize() * self.size + to.as_usize()];
        let burst_us = self.batch_rates[to.as_usize()].burst_us;
        link.refilled_at_us = link.refilled_at_us.max(until.0 + burst_us);
        link.muted_until = link.muted_until.max(until);
    }

    /// When a batch that was already on its way is read, if that is not now. It waits in the socket,
    /// and is read at the lane's rate.
    pub fn read_later(&mut self, frame: &Frame, now: Timestamp) -> Option<Timestamp> {
        let (from, to) = (frame.from.validator.as_usize(), frame.to.validator.as_usize());
        let link = &mut self.links[from * self.size + to];
        (frame.lane == Lane::Batches && now < link.muted_until).then(|| {
            let cost_us = f64::from(frame.size_bytes) / self.batch_rates[to].bytes_per_us;
            link.read_until = Timestamp(link.read_until.max(link.muted_until).0 + cost_us as u64);
            link.read_until
        })
    }

    /// What lies in the sockets of the batch lane between two hosts.
    pub fn unread_bytes(&mut self, from: HostId, to: HostId) -> &mut u64 {
        let pair = from.validator.as_usize() * self.size + to.validator.as_usize();
        &mut self.links[pair].unread_bytes
    }

    /// A process's sockets end with it.
    pub fn forget_unread(&mut self, host: HostId) {
        let links = self.links.iter_mut().skip(host.validator.as_usize()).step_by(self.size);
        links.for_each(|link| link.unread_bytes = 0);
    }

    pub fn one_way_us(&self, from: ValidatorIndex, to: ValidatorIndex) -> u64 {
        self.links[from.as_usize() * self.size + to.as_usize()].one_way_us
    }

    /// The order in which the node's links send the copies of a batch: the farthest of those that
    /// a quorum needs go first, and the farthest fifth last.
    pub fn most_urgent_first(&self, from: ValidatorIndex, peers: &mut [ValidatorIndex]) {
        peers.sort_by_key(|&peer| self.one_way_us(from, peer));
        let needed = peers.len().min(self.size * 4 / 5);
        peers[..needed].reverse();
    }

    pub fn carry(
        &mut self,
        (from, to): (HostId, HostId),
        Load { lane, size_bytes, real_bytes, payload_bytes }: Load,
        now: Timestamp,
        random: &mut ChaCha8Rng,
    ) -> Result<Timestamp, Dropped> {
        if !self.is_open(from, to) {
            return Err(Dropped::Cut);
        }
        let loss = self.ports[from.index()].loss.max(self.ports[to.index()].loss);
        let link = &mut self.links[from.validator.as_usize() * self.size + to.validator.as_usize()];
        let port = &mut self.ports[from.index()];
        let (wire, wire_bytes) =
            if self.has_one_uplink { (0, real_bytes) } else { (lane as usize, size_bytes) };
        let busy_until_us = &mut port.busy_until_us[wire];
        if link.last_arrival_us[lane as usize].max(*busy_until_us) > now.0 + LONGEST_QUEUE_US {
            return Err(Dropped::QueueFull);
        }
        *busy_until_us = now.0.max(*busy_until_us) + (wire_bytes as f64 / self.bytes_per_us) as u64;
        let mut left_at_us = *busy_until_us;
        if let Some(rates) = self.uplink_bytes_per_us.as_ref().filter(|_| payload_bytes > 0) {
            let sending_us = payload_bytes as f64 / rates[from.validator.as_usize()];
            left_at_us = left_at_us.max(port.uplink_busy_until_us) + sending_us as u64;
            port.uplink_busy_until_us = left_at_us;
        }

        let mut arrival_us = left_at_us + link.one_way_us + random.random_range(0..=self.jitter_us);
        if let Some((receiver, bytes_per_s, free_at_us)) = &mut self.thin_link
            && (*receiver == to.validator && lane != Lane::Control)
        {
            // What is not read stays with its sender.
            if lane == Lane::Batches && now < link.muted_until {
                return Err(Dropped::QueueFull);
            }
            arrival_us = arrival_us.max(*free_at_us) + size_bytes as u64 * 1_000_000 / *bytes_per_s;
            *free_at_us = arrival_us;
        }
        let mut losses = 0;
        while loss > 0.0 && random.random_bool(loss) {
            self.retransmissions += 1;
            losses += 1;
            if losses == MOST_LOSSES {
                return Err(Dropped::Lost);
            }
            arrival_us += 2 * link.one_way_us + RETRANSMISSION_US;
        }
        if lane == Lane::Batches {
            let rate = self.batch_rates[to.validator.as_usize()];
            let cost_us = (size_bytes as f64 / rate.bytes_per_us) as u64;
            link.refilled_at_us = link.refilled_at_us.max(arrival_us) + cost_us;
            arrival_us = arrival_us.max(link.refilled_at_us - rate.burst_us);
        }
        let last_arrival_us = &mut link.last_arrival_us[lane as usize];
        *last_arrival_us = arrival_us.max(*last_arrival_us);
        Ok(Timestamp(*last_arrival_us))
    }
}

/// Spreads the uplinks evenly from the slowest to the fastest, in an order that the seed draws.
fn uplinks(scenario: &Scenario) -> Option<Vec<f64>> {
    let (slowest, fastest) = scenario.hardware.uplink_bytes_per_s?;
    let size = scenario.hosts() as u64;
    let rate = |place| (slowest + (fastest - slowest) * place / size) as f64 * 1e-6;
    let mut rates: Vec<_> = (0..size).map(rate).collect();
    rates.shuffle(&mut ChaCha8Rng::seed_from_u64(!scenario.seed));
    Some(rates)
}

#[cfg(test)]
mod tests {
    use tidewater_testkit::START;

    use super::*;

    const A: HostId = HostId::first(ValidatorIndex(0));
    const B: HostId = HostId::first(ValidatorIndex(1));

    fn network() -> (Network, ChaCha8Rng, Scenario) {
        let scenario = Scenario::calm(100, 0);
        let network = Network::new(&scenario, &scenario.wan.place(100));
        (network, ChaCha8Rng::seed_from_u64(0), scenario)
    }

    #[test]
    fn a_one_way_cut_loses_only_what_leaves() {
        let (mut network, ..) = network();
        network.cut(7, &Cut { inside: vec![A], is_one_way: true });
        assert!(!network.is_open(A, B) && network.is_open(B, A));
        network.heal(7);
        network.cut(8, &Cut { inside: vec![A], is_one_way: false });
        assert!(!network.is_open(A, B) && !network.is_open(B, A));
        network.heal(8);
        assert!(network.is_open(A, B) && network.is_open(B, A));
    }

    #[test]
    fn a_flood_is_throttled_and_holds_up_no_other_lane() {
        let (mut network, mut random, scenario) = network();
        let second_bytes = scenario.parameters.author_rate_bytes_per_s as usize;
        let mut send = |(lane, size_bytes)| {
            let load = Load { lane, size_bytes, real_bytes: size_bytes, payload_bytes: 0 };
            network.carry((A, B), load, START, &mut random)
        };
        let arrivals: Vec<_> =
            (0..20).map_while(|_| send((Lane::Batches, second_bytes)).ok()).collect();
        assert!(arrivals.is_sorted() && (8..=10).contains(&arrivals.len()), "{arrivals:?}");
        assert!(send((Lane::Control, 100)).unwrap().since(START).as_millis() < 5);
    }
}
