//! What blocks ordered in vain, and who made each repeat.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tidewater_dissemination::Message::{HandOff, Push};
use tidewater_protocol::{BatchDigest, Block, Recipients, TransferId, ValidatorIndex};
use tidewater_validator::Message;

/// Transfers in committed batches. Each copy is in exactly one of the counts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Waste {
    /// The first copy of each that was in time.
    pub useful: u64,
    /// Those whose deadline was before their block.
    pub expired: u64,
    /// Repeats that a client made, by giving the transfer to another validator.
    pub by_clients: u64,
    /// Repeats that one validator made, by handing the transfer off (D17).
    pub by_parcels: u64,
    /// Repeats that one validator made, by putting it in two batches of its own.
    pub by_authors: u64,
    /// Repeats that a liar sealed or handed off, although no client gave it the transfer.
    pub by_liars: u64,
}

impl Waste {
    /// Each kind of waste, as a share of all that was ordered.
    pub fn shares(&self) -> [(&'static str, f64); 5] {
        let Self { useful, expired, by_clients, by_parcels, by_authors, by_liars } = *self;
        let all = (useful + expired + by_clients + by_parcels + by_authors + by_liars).max(1);
        [
            ("ordered_expired", expired),
            ("repeats_by_clients", by_clients),
            ("repeats_by_parcels", by_parcels),
            ("repeats_by_authors", by_authors),
            ("repeats_by_liars", by_liars),
        ]
        .map(|(name, count)| (name, count as f64 / all as f64))
    }
}

/// How a transfer came into one batch.
#[derive(Clone, Copy)]
struct Way {
    /// The validator that had it from a client.
    door: Option<ValidatorIndex>,
    is_handed_off: bool,
}

/// Follows each copy from a client to a batch.
#[derive(Default)]
pub struct Copies {
    accepted: BTreeSet<(TransferId, ValidatorIndex)>,
    /// Who last handed each transfer to each helper.
    handed: BTreeMap<(TransferId, ValidatorIndex), ValidatorIndex>,
    batches: BTreeMap<BatchDigest, Vec<(TransferId, Way)>>,
}

impl Copies {
    pub fn on_accepted(&mut self, door: ValidatorIndex, ids: impl Iterator<Item = TransferId>) {
        self.accepted.extend(ids.map(|id| (id, door)));
    }

    /// `peers` are the numbers of those that `to` names.
    pub fn on_sent(
        &mut self,
        sender: ValidatorIndex,
        (to, peers): (&Recipients, &[ValidatorIndex]),
        message: &Message,
    ) {
        match (message, to, peers) {
            (Message::Dissemination(HandOff(parcel)), Recipients::One(_), &[helper]) => {
                self.handed.extend(parcel.transfers.iter().map(|it| ((it.id(), helper), sender)));
            }
            (Message::Dissemination(Push(batch)), ..)
                if !self.batches.contains_key(&batch.digest()) =>
            {
                let ways = batch.ids().iter().map(|&id| (id, self.way(id, sender))).collect();
                self.batches.insert(batch.digest(), ways);
            }
            _ => {}
        }
    }

    fn way(&self, id: TransferId, author: ValidatorIndex) -> Way {
        let door = |validator| self.accepted.contains(&(id, validator)).then_some(validator);
        match door(author) {
            Some(door) => Way { door: Some(door), is_handed_off: false },
            None => {
                let sender = self.handed.get(&(id, author));
                Way { door: sender.and_then(|&it| door(it)), is_handed_off: sender.is_some() }
            }
        }
    }

    pub fn waste(&self, chain: &[Arc<Block>]) -> Waste {
        let (mut waste, mut earlier) = (Waste::default(), BTreeMap::<_, Vec<Way>>::new());
        for block in chain {
            let batches = block.batches().iter().filter_map(|it| self.batches.get(&it.digest()));
            for &(id, way) in batches.flatten() {
                if id.deadline() < block.timestamp() {
                    waste.expired += 1;
                    continue;
                }
                let ways = earlier.entry(id).or_default();
                *match ways.iter().find(|it| it.door == way.door) {
                    _ if ways.is_empty() => &mut waste.useful,
                    _ if way.door.is_none() || ways[0].door.is_none() => &mut waste.by_liars,
                    None => &mut waste.by_clients,
                    Some(it) if it.is_handed_off || way.is_handed_off => &mut waste.by_parcels,
                    Some(_) => &mut waste.by_authors,
                } += 1;
                ways.push(way);
            }
        }
        waste
    }
}
