//! When P6 applies: what "the network is stable" means here.
//!
//! It is stable while a quorum of sound validators can all talk to each other. A validator counts
//! as sound from the very moment that it is started or thawed, however far behind it is. During a
//! handover, it takes a quorum of both committees. Only one that has lost its mark is not sound
//! until it has a new one (S8).

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};

use tidewater_checker::Outage;
use tidewater_protocol::Timestamp;

use crate::event::HostId;
use crate::host::Host;
use crate::surroundings::Surroundings;

const MOST_LOSS: f64 = 0.02;
const MOST_EXTRA_SYNC_US: u64 = 100_000;

#[derive(Default)]
pub struct Stability {
    /// The last of them is open-ended for as long as it goes on.
    pub outages: Vec<Outage>,
    /// The same, if a system clock that is ahead of its validator's date is no excuse (listed-14).
    pub outages_by_date: Vec<Outage>,
    /// The sound validators that can talk to a quorum, be they members or not.
    pub majority: Vec<HostId>,
}

impl Stability {
    /// Whether a quorum of honest validators runs on this host's side of the network, and lets it in.
    pub fn hears_a_quorum(host: &Host, hosts: &[Host], world: &Surroundings<'_>) -> bool {
        let is_heard = |it: &&Host| {
            it.awake().is_some_and(|it| it.hears(host.id.validator))
                && world.watch.is_honest(it.id.validator)
                && world.network.side(it.id) == world.network.side(host.id)
        };
        has_quorum(&Vec::from_iter(hosts.iter().filter(is_heard).map(|it| it.id)), hosts, world)
    }

    pub fn review(&mut self, hosts: &[Host], is_split: bool, world: &Surroundings<'_>) {
        let is_excused = is_split && !world.scenario.is_wide();
        let majority_of = |counts: &dyn Fn(&Host) -> bool| {
            let mut windows = clock_windows(hosts, world).into_iter().filter(|_| !is_excused);
            windows.find_map(|window| {
                majority(hosts, |host| counts(host) && is_sound(host, &window, world), world)
            })
        };
        note(&mut self.outages_by_date, majority_of(&|_| true).map(|it| it.0), world);
        let majority = majority_of(&|host| !is_system_clock_ahead(host, world));
        note(&mut self.outages, majority.as_ref().map(|it| it.0), world);
        self.majority = majority.map(|(_, hosts)| hosts).unwrap_or_default();
    }

    /// Nothing was promised to anyone in this period, which is over.
    pub fn excuse(&mut self, period: Range<Timestamp>) {
        for outages in [&mut self.outages, &mut self.outages_by_date] {
            outages.insert(0, Outage { period: period.clone(), homes: None });
        }
    }
}

/// Begins or ends an outage, given the side of the network that has a quorum now.
fn note(outages: &mut Vec<Outage>, side: Option<u64>, world: &Surroundings<'_>) {
    let homes = side.map(|side| {
        let is_cut_off = |home: &_| world.network.side(HostId::first(*home)) != side;
        world.founders.members().filter(is_cut_off).map(|home| home.0).collect::<Vec<_>>()
    });
    match outages.last_mut().filter(|last| last.period.end == Timestamp::NEVER) {
        Some(open) if open.homes == homes => return,
        Some(open) => open.period.end = world.now(),
        None => {}
    }
    if homes.as_ref().is_none_or(|homes| !homes.is_empty()) {
        outages.push(Outage { period: world.now()..Timestamp::NEVER, homes });
    }
}

/// The ranges of error within which clocks agree with each other, and with the clients' true ones.
/// The first has the true time in its middle, and only wide seeds try any other.
fn clock_windows(hosts: &[Host], world: &Surroundings<'_>) -> Vec<RangeInclusive<i64>> {
    let skew_us =
        world.watch.newest_roster().committee.parameters().max_clock_skew().as_micros() as i64;
    let mut starts_us = vec![-skew_us / 2];
    if world.scenario.is_wide() {
        let errors_us =
            hosts.iter().filter_map(Host::awake).map(|it| it.clock_error_us(world.now()));
        starts_us.extend(errors_us.map(|it| it.clamp(-skew_us, 0)));
    }
    starts_us.into_iter().map(|start_us| start_us..=start_us + skew_us).collect()
}

/// The side of the network that has a quorum of sound validators, and those.
fn majority(
    hosts: &[Host],
    is_sound: impl Fn(&Host) -> bool,
    world: &Surroundings<'_>,
) -> Option<(u64, Vec<HostId>)> {
    let mut sides = BTreeMap::<u64, Vec<HostId>>::new();
    for host in hosts.iter().filter(|host| is_sound(host)) {
        sides.entry(world.network.side(host.id)).or_default().push(host.id);
    }
    sides.into_iter().find(|(_, side)| has_quorum(side, hosts, world))
}

fn has_quorum(side: &[HostId], hosts: &[Host], world: &Surroundings<'_>) -> bool {
    let epochs = side.iter().filter_map(|host| Some(hosts[host.index()].awake()?.epoch()));
    world.watch.rosters_from(epochs.max().unwrap_or_default()).all(|roster| {
        let members = side.iter().filter(|host| roster.has_member(host.validator));
        members.count() >= roster.committee.quorum()
    })
}

fn is_sound(host: &Host, clock_window: &RangeInclusive<i64>, world: &Surroundings<'_>) -> bool {
    let (condition, validator) = (host.condition, host.id.validator);
    host.awake().is_some_and(|process| clock_window.contains(&process.clock_error_us(world.now())))
        && world.watch.is_honest(validator)
        && !world.is_signer_away(validator)
        && host.signer.mark().loss.is_none()
        && !condition.is_disk_limited
        && condition.loss <= MOST_LOSS
        && condition.extra_sync_us <= MOST_EXTRA_SYNC_US
}

/// V5: it then orders nothing, although its date is right.
fn is_system_clock_ahead(host: &Host, world: &Surroundings<'_>) -> bool {
    let tolerance = world.watch.newest_roster().committee.parameters().clock_tolerance();
    host.awake().is_some_and(|process| process.system_clock_lead(world.now()) > tolerance)
}
