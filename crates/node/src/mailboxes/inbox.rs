//! What waits for the core thread, and in which order it is served.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use tidewater_links::Credit;
use tidewater_protocol::{
    Epoch, Epochs, Lane, Transfer, TransferId, Uptime, ValidatorIndex, Verified,
};
use tidewater_validator::{ClientId, Input, LossMessage, Message};

use crate::queues::Turns;

/// The most that the core takes from each source before it looks at the others again.
const TURN_SIZE: usize = 32;

/// Keeps a peer's allowance taken while the work that its bulk message caused is unfinished.
pub(crate) type Hold = Option<Arc<Credit>>;

/// One thing for the core to handle.
pub(crate) enum Arrival {
    /// From one of our own threads, for the validator of any epoch.
    Local(Input),
    /// From one of our own threads, and void if this epoch has ended.
    Answer(Epoch, Input, Hold),
    /// From a peer.
    Message { epoch: Epoch, from: ValidatorIndex, lane: Lane, message: Message, credit: Credit },
    /// Who has lately sent a message on its present connection, and in which epoch (H11).
    Speakers(BTreeMap<ValidatorIndex, Epoch>),
    /// From our clients, checked by admission.
    Transfers {
        ticket: u64,
        client: ClientId,
        arrived_at: Uptime,
        checked_in: Epoch,
        transfers: Vec<(TransferId, Verified<Transfer>)>,
    },
}

#[derive(Default)]
pub(crate) struct Inbox {
    local: VecDeque<Arrival>,
    /// A set, so that a peer that keeps reconnecting takes one place.
    connected: BTreeSet<ValidatorIndex>,
    /// The messages cannot tell this, since news of a connection overtakes those of the one before.
    speakers: BTreeMap<ValidatorIndex, Epoch>,
    /// The newest that the links have verified.
    epochs: Option<Epochs>,
    /// However many readers wait, the core is told once.
    is_confirmation_wanted: bool,
    are_witnesses_wanted: bool,
    lanes: [Turns<ValidatorIndex, Arrival>; 3],
    transfers: VecDeque<Arrival>,
    /// How many have been pushed since the core last looked.
    unseen: usize,
}

impl Inbox {
    pub(crate) fn push(&mut self, arrival: Arrival) {
        self.unseen += 1;
        match arrival {
            Arrival::Local(Input::ConfirmCurrent) => self.is_confirmation_wanted = true,
            Arrival::Local(Input::FindWitnesses) => self.are_witnesses_wanted = true,
            Arrival::Local(..) | Arrival::Answer(..) | Arrival::Speakers(_) => {
                self.local.push_back(arrival)
            }
            Arrival::Message { epoch, from, lane, ref message, .. } => {
                // Whoever asks that does not know whom it leaves out.
                if !matches!(message, Message::Loss(LossMessage::Question)) {
                    self.speakers.insert(from, epoch);
                }
                self.lanes[lane as usize].push(from, arrival);
            }
            Arrival::Transfers { .. } => self.transfers.push_back(arrival),
        }
    }

    pub(crate) fn has_unseen(&self) -> bool {
        self.unseen > 0
    }

    pub(crate) fn has_full_turn(&self) -> bool {
        self.unseen >= TURN_SIZE
    }

    pub(crate) fn push_connected(&mut self, peer: ValidatorIndex) {
        self.connected.insert(peer);
        self.speakers.remove(&peer);
    }

    pub(crate) fn push_epochs(&mut self, epochs: Epochs) {
        self.epochs = Some(epochs);
    }

    /// Moves one turn from every source to `taken`: the urgent first, and none starved.
    pub(crate) fn take_turns(&mut self, taken: &mut Vec<Arrival>) {
        self.unseen = 0;
        let connected = |peer| Arrival::Local(Input::Connected(peer));
        taken.extend(self.epochs.take().map(Input::Epochs).map(Arrival::Local));
        // All of them, so that none is overtaken by a batch that came on the new connection (D6).
        taken.extend(std::mem::take(&mut self.connected).into_iter().map(connected));
        let speakers = Some(std::mem::take(&mut self.speakers)).filter(|it| !it.is_empty());
        taken.extend(speakers.map(Arrival::Speakers));
        let is_wanted = std::mem::take(&mut self.is_confirmation_wanted);
        taken.extend(is_wanted.then_some(Arrival::Local(Input::ConfirmCurrent)));
        let is_wanted = std::mem::take(&mut self.are_witnesses_wanted);
        taken.extend(is_wanted.then_some(Arrival::Local(Input::FindWitnesses)));
        take_turn(taken, || self.local.pop_front());
        for lane in &mut self.lanes {
            take_turn(taken, || lane.pop());
        }
        take_turn(taken, || self.transfers.pop_front());
    }
}

fn take_turn(taken: &mut Vec<Arrival>, next: impl FnMut() -> Option<Arrival>) {
    taken.extend(std::iter::from_fn(next).take(TURN_SIZE));
}
