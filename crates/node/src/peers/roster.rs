//! Whom the links connect to: the committee, and its guests (H6).

use std::collections::{BTreeMap, HashMap};

use tidewater_links::{LaneLimits, Peer, Rate, Roster};
use tidewater_protocol::{Epoch, Genesis, Lane, LinkKey, Member, Parameters};

use crate::PeersConfig;
use crate::identity::Seat;
use crate::memory::{LaneSizes, Sizes};
use crate::peers::chain_tag::ChainTag;

const MIB: usize = 1 << 20;
/// The limit on what a peer may send on the repair lane without being asked. Answers to our
/// requests are exempt. It leaves room for answers to requests from before a restart, and too
/// little for liars to crowd the real answers out.
const UNINVITED_RATE: Rate = Rate { bytes_per_second: 1 << 20, burst_bytes: 32 << 20 };

/// How many of a member's former addresses are still dialled. It may have corrected a mistake or two.
const FORMER_ADDRESSES: usize = 3;

/// Makes the roster of any epoch.
pub(crate) struct Rosters {
    founders: Vec<Member>,
    /// By member's name, the address that the operator wants dialled instead of the published one.
    detours: BTreeMap<String, String>,
}

impl Rosters {
    pub(crate) fn new(genesis: &Genesis, settings: &PeersConfig) -> Self {
        Self { founders: genesis.validators.clone(), detours: settings.addresses.clone() }
    }

    pub(crate) fn make(&self, seat: &Seat, guests: &[Member], sizes: &Sizes) -> Roster {
        let committee = &seat.committee;
        let seniorities = self.seniorities(seat);
        let addresses = self.addresses(seat);
        let peer = |name: &str, key: LinkKey, address: &str| Peer {
            name: name.into(),
            seniority: seniorities.get(&key).copied().unwrap_or(u32::MAX),
            public_key: key.0,
            address: address.into(),
            former_addresses: Vec::new(),
        };
        let listing = |member: &Member| {
            if let Some(detour) = self.detours.get(&member.name) {
                return peer(&member.name, member.link_key, detour);
            }
            let all = addresses.get(&*member.name).into_iter().flatten().rev();
            let former = all.filter(|&&it| it != member.peer_address).take(FORMER_ADDRESSES);
            let former_addresses = former.map(ToString::to_string).collect();
            Peer { former_addresses, ..peer(&member.name, member.link_key, &member.peer_address) }
        };
        let listed = committee.configuration().validators.iter().chain(guests);
        let mut peers: Vec<_> = listed.map(listing).collect();
        peers.extend((!seat.is_member()).then(|| peer("", seat.keys.link_key(), "")));
        Roster {
            epochs: seat.epochs.clone(),
            me: seat.me(),
            secret_key: seat.keys.link_secret().to_bytes(),
            peers,
            halts_at: seat.later_loss,
            left_out: committee.members().filter(|&peer| seat.leaves_out(peer)).collect(),
            limits: Lane::ALL.map(|lane| Self::limits(lane, seat, sizes)),
        }
    }

    /// Every member's entry in every epoch, oldest first.
    fn entries<'a>(&'a self, seat: &'a Seat) -> impl Iterator<Item = &'a Member> {
        let handovers = seat.epochs.handovers_after(Epoch(0)).iter();
        self.founders.iter().chain(handovers.flat_map(|it| &it.statement.configuration.validators))
    }

    /// By member's name, the last few addresses that it has published, oldest first.
    fn addresses<'a>(&'a self, seat: &'a Seat) -> HashMap<&'a str, Vec<&'a str>> {
        let mut addresses = HashMap::<_, Vec<&str>>::new();
        for member in self.entries(seat) {
            let own = addresses.entry(&*member.name).or_default();
            own.retain(|&it| it != member.peer_address);
            own.drain(..own.len().saturating_sub(FORMER_ADDRESSES));
            own.push(&member.peer_address);
        }
        addresses
    }

    /// Link keys, in the order in which committees first named them. One that none has named yet
    /// comes last. Validators in different epochs agree on this order for all keys that both know.
    fn seniorities(&self, seat: &Seat) -> HashMap<LinkKey, u32> {
        let mut seniorities = HashMap::new();
        for key in self.entries(seat).map(|member| member.link_key) {
            let next = seniorities.len() as u32;
            seniorities.entry(key).or_insert(next);
        }
        seniorities
    }

    fn limits(lane: Lane, seat: &Seat, sizes: &Sizes) -> LaneLimits {
        let committee = &seat.committee;
        let LaneSizes { outbox_bytes, intake_bytes } = sizes.lanes[lane as usize];
        let intake_rate = match lane {
            Lane::Control => control_rate(committee.size()),
            Lane::Batches => batch_rate(committee.parameters()),
            Lane::Repair => UNINVITED_RATE,
        };
        LaneLimits {
            frame_bytes: lane.max_message_bytes() + ChainTag::of(&seat.epochs).bytes().len(),
            outbox_bytes,
            intake_bytes,
            intake_rate,
        }
    }
}

/// More than a leader sends to one peer (L2), yet f flooders cannot overload the core.
fn control_rate(committee_size: usize) -> Rate {
    let bytes_per_second = (64 * MIB / committee_size).max(Lane::LEAST_CONTROL_BYTES_PER_S) as u64;
    Rate { bytes_per_second, burst_bytes: 2 * bytes_per_second }
}

/// A little above the most that an honest author sends. Dropping a flooder's batches in the core
/// would be too late: they would already have been received, decrypted and hashed.
fn batch_rate(parameters: &Parameters) -> Rate {
    let bytes_per_second = parameters.author_rate_bytes_per_s.saturating_mul(5) / 4;
    let burst_bytes = bytes_per_second.max(parameters.max_batch_bytes.into()).saturating_mul(2);
    Rate { bytes_per_second, burst_bytes }
}
