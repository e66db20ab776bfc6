//! All that the console's page shows by itself, as one answer.

mod governance;
mod traffic;
mod validators;

use std::collections::VecDeque;

use serde::Serialize;
use tidewater_protocol::{Currency, Height, Position, Round, Timestamp, ValidatorIndex};

use self::traffic::Traffic;
use self::validators::Row;
use crate::identity::Seat;
use crate::metrics::BlockSummary;
use crate::parts::Parts;
use crate::reports::readiness;

#[derive(Serialize)]
pub(super) struct Overview<'a> {
    network: &'a str,
    me: ValidatorIndex,
    now: Timestamp,
    obstacle: Option<String>,
    refill_blocks: u64,
    coded_cuts: u64,
    dealt_pieces: usize,
    quorum: usize,
    round: Round,
    leader: Option<ValidatorIndex>,
    height: Height,
    committed_at: Timestamp,
    log_length: Position,
    waiting_transfers: usize,
    fullest_room: Option<Room>,
    governance: governance::Summary,
    traffic: Traffic,
    validators: Vec<Row<'a>>,
    blocks: VecDeque<BlockSummary>,
}

#[derive(Serialize)]
struct Room {
    currency: Currency,
    kind: &'static str,
    used: u64,
    limit: u64,
}

impl Room {
    fn fullest(parts: &Parts) -> Option<Self> {
        let share = |used, limit: u64| (u128::from(used) << 32).checked_div(limit.into());
        let rooms = parts.queries.reader.rooms().into_iter().rev();
        let it = rooms.max_by_key(|it| share(it.used, it.limit).unwrap_or(u128::MAX))?;
        Some(Self { currency: it.currency, kind: it.kind, used: it.used, limit: it.limit })
    }
}

impl<'a> Overview<'a> {
    pub(super) fn of(parts: &'a Parts, seat: &'a Seat) -> Self {
        let status = parts.queries.progress.borrow().status.clone();
        let duty = parts.queries.reader.duty();
        let mut past = parts.metrics.recent.past();
        let traffic = Traffic::of(past.seconds.make_contiguous());
        Self {
            network: &parts.identity.genesis.name,
            me: seat.me(),
            now: parts.clock.now().ledger,
            obstacle: readiness::obstacle(parts),
            refill_blocks: status.history.refill_blocks,
            coded_cuts: duty.coded,
            dealt_pieces: duty.pieces.len(),
            quorum: seat.committee.quorum(),
            round: status.ordering.round,
            leader: status.ordering.leader,
            height: status.committed.height,
            committed_at: status.committed.timestamp,
            log_length: parts.queries.reader.head().next_position(),
            waiting_transfers: parts.admission.waiting(),
            validators: validators::rows(parts, seat, &status, &traffic),
            governance: governance::Summary::of(&parts.queries.reader.governance()),
            fullest_room: Room::fullest(parts),
            traffic,
            blocks: past.blocks,
        }
    }
}
