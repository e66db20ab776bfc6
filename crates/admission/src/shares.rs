//! How clients share the validator's room (D1).
//!
//! The busiest client is refused as soon as the room is full. The others may go on into a reserve,
//! the further the less they have had lately. So under overload those who ask for more than an equal
//! share all get the same, and a light client is not refused at all.
//!
//! In a crowd each client gets so little that what it has had tells nothing. So only a quarter of
//! that depth goes by what it has had, and the rest by what it has asked for.
//!
//! A stranger can always come again as a new one. So strangers leave the end of the reserve to
//! credentials, and a credential is measured against all of them together.

use hashbrown::HashMap;
use tidewater_validator::{ClientId, Room};

/// How much of the reserve the most modest stranger may fill.
const STRANGERS_DEPTH: f64 = 0.75;
/// How many clients' refusals are remembered. Any further client counts as never refused.
const MAX_REFUSED_CLIENTS: usize = 16_384;

#[derive(Default)]
pub(crate) struct Shares {
    /// What each client has had, halved at every sweep. Never iterated in a way that shows.
    recent_bytes: HashMap<ClientId, u64>,
    /// What each has asked for in vain. It fades more slowly, since a heavy client that spreads its
    /// load over all validators comes to each only now and then.
    refused_bytes: HashMap<ClientId, u64>,
    most_bytes: u64,
    strangers_bytes: u64,
}

impl Shares {
    /// How much of `room` this client may fill.
    pub fn of(&self, client: ClientId, room: &Room) -> i64 {
        let recent_bytes = self.recent_bytes.get(&client).copied().unwrap_or(0);
        let (most_bytes, depth) = match client.is_stranger() {
            true => (self.most_bytes, STRANGERS_DEPTH),
            false => (self.most_bytes.max(self.strangers_bytes), 1.0),
        };
        let asked_bytes = recent_bytes + self.refused_bytes.get(&client).unwrap_or(&0);
        let modesty = |bytes| most_bytes.saturating_sub(bytes) as f64 / most_bytes.max(1) as f64;
        let depth = depth * (modesty(recent_bytes) + 3.0 * modesty(asked_bytes)) / 4.0;
        room.free_bytes + (room.reserve_bytes as f64 * depth) as i64
    }

    pub fn note_refusal(&mut self, client: ClientId, size_bytes: u64) {
        if let Some(refused_bytes) = self.refused_bytes.get_mut(&client) {
            *refused_bytes += size_bytes;
        } else if self.refused_bytes.len() < MAX_REFUSED_CLIENTS {
            self.refused_bytes.insert(client, size_bytes);
        }
    }

    pub fn charge(&mut self, client: ClientId, size_bytes: u64) {
        let recent_bytes = self.recent_bytes.entry(client).or_default();
        *recent_bytes += size_bytes;
        self.most_bytes = self.most_bytes.max(*recent_bytes);
        self.strangers_bytes += if client.is_stranger() { size_bytes } else { 0 };
    }

    pub fn sweep(&mut self) {
        self.most_bytes /= 2;
        self.strangers_bytes /= 2;
        self.recent_bytes.values_mut().for_each(|bytes| *bytes /= 2);
        self.recent_bytes.retain(|_, bytes| *bytes > 0);
        self.refused_bytes.values_mut().for_each(|bytes| *bytes -= bytes.div_ceil(8));
        self.refused_bytes.retain(|_, bytes| *bytes > 0);
    }
}
