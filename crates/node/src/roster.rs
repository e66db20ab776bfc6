//! Whom the links connect to: the committee, and its guests (H6).

use std::collections::{BTreeMap, HashMap};

use tidewater_links::{LaneLimits, Peer, Rate, Roster};
use tidewater_protocol::{Committee, Epoch, Genesis, Lane, LinkKey, Member, Parameters};

use crate::PeersConfig;
use crate::memory::{LaneSizes, Sizes};
use crate::setup::Seat;

const MIB: usize = 1 << 20;
/// The limit on what a peer may send on the repair lane without being asked. Answers to our
/// requests are exempt. It leaves room for answers to requests from before a restart, and too
/// little for liars to crowd the real answers out.
const UNINVITED_RATE: Rate = Rate { bytes_per_second: 1 << 20, burst_bytes: 32 << 20 };

/// Makes the roster of any epoch.
pub(crate) struct Rosters {
    founders: Vec<LinkKey>,
    /// By member's name, the address that the operator wants dialled instead of the published one.
    detours: BTreeMap<String, String>,
    lanes: [LaneSizes; 3],
}

impl Rosters {
    pub(crate) fn new(genesis: &Genesis, settings: &PeersConfig, sizes: &Sizes) -> Self {
        Self {
            founders: genesis.validators.iter().map(|member| member.link_key).collect(),
            detours: settings.addresses.clone(),
            lanes: sizes.lanes,
        }
    }

    pub(crate) fn make(&self, seat: &Seat, guests: &[Member]) -> Roster {
        let committee = &seat.committee;
        let seniorities = self.seniorities(seat);
        let peer = |key: LinkKey, address: &str| Peer {
            seniority: seniorities.get(&key).copied().unwrap_or(u32::MAX),
            public_key: key.0,
            address: address.into(),
        };
        let listed = committee.configuration().validators.iter().chain(guests);
        let mut peers: Vec<_> = listed
            .map(|it| peer(it.link_key, self.detours.get(&it.name).unwrap_or(&it.peer_address)))
            .collect();
        peers.extend((!seat.is_member()).then(|| peer(seat.keys.link_key(), "")));
        Roster {
            epochs: seat.epochs.clone(),
            me: seat.me(),
            secret_key: seat.keys.link_secret().to_bytes(),
            peers,
            limits: Lane::ALL.map(|lane| self.limits(lane, committee)),
        }
    }

    /// Link keys, in the order in which committees first named them. One that none has named yet
    /// comes last. Validators in different epochs agree on this order for all keys that both know.
    fn seniorities(&self, seat: &Seat) -> HashMap<LinkKey, u32> {
        let handovers = seat.epochs.handovers_after(Epoch(0)).iter();
        let later = handovers.flat_map(|it| &it.statement.configuration.validators);
        let mut seniorities = HashMap::new();
        for key in self.founders.iter().copied().chain(later.map(|member| member.link_key)) {
            let next = seniorities.len() as u32;
            seniorities.entry(key).or_insert(next);
        }
        seniorities
    }

    fn limits(&self, lane: Lane, committee: &Committee) -> LaneLimits {
        let LaneSizes { outbox_bytes, intake_bytes } = self.lanes[lane as usize];
        let intake_rate = match lane {
            Lane::Control => control_rate(committee.size()),
            Lane::Batches => batch_rate(committee.parameters()),
            Lane::Repair => UNINVITED_RATE,
        };
        LaneLimits {
            frame_bytes: lane.max_message_bytes(),
            outbox_bytes,
            intake_bytes,
            intake_rate,
        }
    }
}

/// Several times what a leader sends to one peer, yet f flooders cannot overload the core.
fn control_rate(committee_size: usize) -> Rate {
    let bytes_per_second = (64 * MIB / committee_size).max(2 * MIB) as u64;
    Rate { bytes_per_second, burst_bytes: 2 * bytes_per_second }
}

/// A little above the most that an honest author sends. Dropping a flooder's batches in the core
/// would be too late: they would already have been received, decrypted and hashed.
fn batch_rate(parameters: &Parameters) -> Rate {
    let bytes_per_second = parameters.author_rate_bytes_per_s.saturating_mul(5) / 4;
    let burst_bytes = bytes_per_second.max(parameters.max_batch_bytes.into()).saturating_mul(2);
    Rate { bytes_per_second, burst_bytes }
}
