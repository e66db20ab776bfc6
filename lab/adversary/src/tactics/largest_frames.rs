//! Fills frames of the largest size on every lane with lists of the smallest items, which take the
//! most memory once they are decoded. Nothing in them is signed, so no lie can be proven.

use std::sync::Arc;
use std::time::Duration;

use tidewater_dissemination::Message::{Bundle, Fetch, HandOff, Resend, Served};
use tidewater_dissemination::Parcel;
use tidewater_ordering as ordering;
use tidewater_protocol::{Block, Lane, Transfer, ValidatorIndex, codec};
use tidewater_scenario::FaultKind::LargestFrames as KIND;
use tidewater_validator::{CatchUpMessage, Machine, Message};

use super::{Heed, Tactic};
use crate::ballast::Ballast;
use crate::liar::Liar;

const INTERVAL: Duration = Duration::from_millis(50);
/// Each lane gets a frame once in so many intervals. That is more than peers read on the control
/// and repair lanes, and leaves room on the batch lane for the liar's batches.
const PERIODS: [(Lane, usize); 3] = [(Lane::Control, 1), (Lane::Batches, 40), (Lane::Repair, 20)];

#[derive(Default)]
pub struct LargestFrames {
    messages: Vec<Message>,
    strike_count: usize,
}

impl Tactic for LargestFrames {
    fn hear(&mut self, liar: &mut Liar, _: ValidatorIndex, message: &mut Message) -> Heed {
        if let Message::Ordering(ordering::Message::Proposal(proposal)) = message
            && self.messages.is_empty()
        {
            self.messages = messages(liar, Block::new(*proposal.block.header(), Vec::new()));
        }
        Heed::Pass
    }

    fn strike(&mut self, liar: &mut Liar, _: &dyn Machine) -> Option<Duration> {
        self.strike_count += 1;
        for (lane, period) in PERIODS {
            let mut choices = self.messages.iter().filter(|it| it.lane() == lane).cycle();
            if self.strike_count.is_multiple_of(period)
                && let Some(message) = choices.nth(self.strike_count / period)
            {
                liar.send(liar.everyone(), message.clone());
                liar.count(KIND, "frames sent to all");
            }
        }
        Some(INTERVAL)
    }
}

fn messages(liar: &mut Liar, empty_block: Block) -> Vec<Message> {
    let transfers: Vec<_> =
        Ballast::of(Transfer::MIN_BYTES).take(liar, Transfer::MIN_BYTES, 1).cloned().collect();
    let (block, batch) = (Arc::new(empty_block), liar.seal(&transfers));
    let (header, digest) = (*batch.header(), batch.digest());
    let parcel = |count| Parcel { number: u64::MAX, transfers: vec![transfers[0].clone(); count] };
    let served = |count| Served { batches: vec![batch.clone(); count], lacking: Vec::new() };
    vec![
        largest(|count| Message::Ordering(ordering::Message::Blocks(vec![block.clone(); count]))),
        largest(|count| Message::Dissemination(Fetch(vec![header; count]))),
        largest(|count| Message::Dissemination(Resend(vec![digest; count]))),
        largest(|count| Message::Dissemination(Bundle(liar.bundle(vec![header; count])))),
        largest(|count| Message::Dissemination(HandOff(parcel(count)))),
        largest(|count| Message::Dissemination(served(count))),
        largest(|count| CatchUpMessage::Ancestors(vec![block.clone(); count]).into()),
    ]
}

/// The longest such list that its lane allows.
fn largest(list_of: impl Fn(usize) -> Message) -> Message {
    let [empty_bytes, single_bytes] = [0, 1].map(|count| codec::encoded_size(&list_of(count)));
    list_of((list_of(0).lane().max_message_bytes() - empty_bytes) / (single_bytes - empty_bytes))
}
