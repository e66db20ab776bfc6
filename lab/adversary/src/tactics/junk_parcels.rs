//! Hands valid junk to every honest author, to be sent on under that author's name (D18).
//!
//! Together the colluders offer each author more than its whole rate cap. They keep within their
//! own quotas, since they author none of it.

use std::time::Duration;

use tidewater_dissemination::{Message::HandOff, Parcel};
use tidewater_protocol::Transfer;
use tidewater_scenario::FaultKind::JunkParcels as KIND;
use tidewater_validator::{Machine, Message};

use super::Tactic;
use crate::ballast::Ballast;
use crate::liar::Liar;

const TIMES_THE_CAP: f64 = 1.2;
const INTERVAL: Duration = Duration::from_millis(50);
/// A run's junk presses on the cap on transfers, on both caps, or on the cap on bytes.
const TRANSFER_BYTES: [usize; 3] = [Transfer::MIN_BYTES, 400, 1_000];
/// What one thread can sign beside its other work.
const FRESH_PER_PARCEL: usize = 250;

#[derive(Default)]
pub struct JunkParcels {
    ballast: Option<Ballast>,
    parcel_count: u64,
}

impl Tactic for JunkParcels {
    fn strike(&mut self, liar: &mut Liar, _: &dyn Machine) -> Option<Duration> {
        let (committee, parameters) = (liar.committee(), liar.committee().parameters());
        // A liar that is a guest may have no colluder in the committee.
        let liar_count = (committee.size() - liar.honest_count()).max(1);
        let bytes_per_s =
            parameters.author_rate_bytes_per_s as f64 * TIMES_THE_CAP / liar_count as f64;
        let transfer_bytes = TRANSFER_BYTES[liar.agreed_choice(2, TRANSFER_BYTES.len())];
        let size_bytes = ((bytes_per_s * INTERVAL.as_secs_f64()) as usize)
            .clamp(transfer_bytes, parameters.max_batch_bytes as usize);

        let ballast = self.ballast.get_or_insert_with(|| Ballast::of(transfer_bytes));
        let transfers = ballast.take(liar, size_bytes, FRESH_PER_PARCEL).cloned().collect();
        // Far from the numbers of the honest machine's own parcels, which a refusal would recall.
        self.parcel_count += 1;
        let parcel = Parcel { number: u64::MAX - self.parcel_count, transfers };
        let mut victims = liar.everyone();
        victims.retain(|&peer| !liar.colludes_with(peer));
        liar.send(victims, Message::Dissemination(HandOff(parcel)));
        liar.count(KIND, "parcels handed to all");
        Some(Duration::from_secs_f64(size_bytes as f64 / bytes_per_s))
    }
}
