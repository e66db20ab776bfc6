//! Who is sent a probe (C4).
//!
//! Any reader can cause probes at every server. If each went to all, a validator would handle 4n
//! messages for one round of its answers, and those go before batches.

use tidewater_protocol::{PeerPicker, Recipients, SignerSet, Uptime, ValidatorIndex};

/// How many members are drawn for a probe. All are faulty in one draw of 6,500, and that costs a second.
const DRAWN: usize = 8;

pub(super) struct Audience {
    members: usize,
    picker: PeerPicker,
    /// Whose echo came first last time, unless a probe has been lost since.
    pub quickest: Option<ValidatorIndex>,
}

impl Audience {
    pub fn new(members: usize, me: ValidatorIndex) -> Self {
        Self { members, picker: PeerPicker::new(members, me), quickest: None }
    }

    pub fn is_guest(&self, peer: ValidatorIndex) -> bool {
        peer.as_usize() >= self.members
    }

    /// The quickest keeps the round trip short, and the drawn ones stand in if it lies or dies.
    pub fn choose(&mut self, now: Uptime) -> Recipients {
        let Some(quickest) = self.quickest.filter(|_| self.members > 2 * DRAWN) else {
            return Recipients::All;
        };
        let mut chosen = SignerSet::from_iter((!self.is_guest(quickest)).then_some(quickest));
        for _ in 0..DRAWN {
            chosen.extend(self.picker.pick(now, |peer| (!chosen.contains(peer)).then_some(())));
        }
        Recipients::Some(chosen.iter().collect())
    }
}
