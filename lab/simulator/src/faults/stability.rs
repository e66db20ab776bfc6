//! When P6 applies: what "the network is stable" means here.
//!
//! It is stable while a quorum of sound validators can all talk to each other. A validator counts
//! as sound from the very moment that it is started or thawed, however far behind it is. During a
//! handover, it takes a quorum of both committees. Only one that has lost its mark is not sound
//! until it has a new one (S8).

use std::collections::BTreeMap;

use tidewater_checker::Outage;
use tidewater_protocol::Timestamp;
use tidewater_validator::Mark;

use crate::event::HostId;
use crate::host::Host;
use crate::surroundings::Surroundings;

const MOST_LOSS: f64 = 0.02;
const MOST_EXTRA_SYNC_US: u64 = 100_000;

#[derive(Default)]
pub struct Stability {
    /// The last of them is open-ended for as long as it goes on.
    pub outages: Vec<Outage>,
    /// The sound validators that can talk to a quorum, be they members or not.
    pub majority: Vec<HostId>,
}

impl Stability {
    pub fn review(&mut self, hosts: &[Host], is_split: bool, world: &Surroundings<'_>) {
        let mut sides = BTreeMap::<u64, Vec<HostId>>::new();
        for host in hosts.iter().filter(|host| !is_split && is_sound(host, world)) {
            sides.entry(world.network.side(host.id)).or_default().push(host.id);
        }
        let majority = sides.into_iter().find(|(_, side)| has_quorum(side, hosts, world));
        let homes = majority.as_ref().map(|(side, _)| {
            let is_cut_off = |home: &_| world.network.side(HostId::first(*home)) != *side;
            world.founders.members().filter(is_cut_off).map(|home| home.0).collect::<Vec<_>>()
        });
        self.majority = majority.map(|(_, hosts)| hosts).unwrap_or_default();

        let open = self.outages.last_mut().filter(|last| last.period.end == Timestamp::NEVER);
        match open {
            Some(open) if open.homes == homes => return,
            Some(open) => open.period.end = world.now(),
            None => {}
        }
        if homes.as_ref().is_none_or(|homes| !homes.is_empty()) {
            self.outages.push(Outage { period: world.now()..Timestamp::NEVER, homes });
        }
    }
}

fn has_quorum(side: &[HostId], hosts: &[Host], world: &Surroundings<'_>) -> bool {
    let epochs = side.iter().filter_map(|host| Some(hosts[host.index()].awake()?.epoch()));
    world.watch.rosters_from(epochs.max().unwrap_or_default()).all(|roster| {
        let members = side.iter().filter(|host| roster.has_member(host.validator));
        members.count() >= roster.committee.quorum()
    })
}

fn is_sound(host: &Host, world: &Surroundings<'_>) -> bool {
    let condition = host.condition;
    // Two clocks that are each this wrong are still within the skew that genesis allows.
    let most_skew = world.founders.parameters().max_clock_skew() / 2;
    host.awake().is_some_and(|process| process.clock_error(world.now()) <= most_skew)
        && world.watch.is_honest(host.id.validator)
        && host.mark.get() != Mark::Lost
        && !condition.is_disk_limited
        && condition.loss <= MOST_LOSS
        && condition.extra_sync_us <= MOST_EXTRA_SYNC_US
}
