//! Proposes in the honest machine's place, for tactics that decide what goes in each block.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tidewater_ordering::Message::{Bundles, Complaint};
use tidewater_ordering::{self as ordering, Proposal, SyncInfo};
use tidewater_protocol::{Block, BlockHeader, BundleCertificate, Round, Timestamp, ValidatorIndex};
use tidewater_scenario::FaultKind;
use tidewater_validator::Message;

use super::branches::Branches;
use super::{Heed, Outgoing, bid_for_lead};
use crate::liar::Liar;

/// Often enough that the voters always have a block which is not final yet.
pub(crate) const BLOCK_INTERVAL: Duration = Duration::from_millis(100);
/// By now the honest validators take those who ignore their pings to be gone.
const TAKES_OVER_AFTER: Duration = Duration::from_millis(4_200);

/// Holds one round's state. The blocks that it makes are valid, order only bundles, and never close
/// the round.
#[derive(Default)]
pub(crate) struct Proposer {
    began_at: Option<Timestamp>,
    round: Round,
    /// The header of the next block, and the proofs to send with it.
    next: Option<(BlockHeader, Arc<SyncInfo>)>,
    waiting: VecDeque<(Timestamp, BundleCertificate)>,
    /// The date of each author's newest bundle.
    seen: BTreeMap<ValidatorIndex, Timestamp>,
    branches: Branches,
    /// The empty candidate that went out in place of the honest machine's.
    candidate: Option<Arc<Block>>,
}

impl Proposer {
    pub fn enter(&mut self, liar: &Liar, round: Round) {
        let began_at = Some(*self.began_at.get_or_insert(liar.now));
        if round > self.round {
            let branches = std::mem::take(&mut self.branches);
            *self = Self { began_at, round, branches, ..Self::default() };
        }
    }

    /// Ignores the honest validators' pings, and holds back complaints and overruled proposals.
    pub fn say(&mut self, liar: &mut Liar, kind: FaultKind, outgoing: &mut Outgoing) {
        play_dead(liar, kind, outgoing);
        self.stand_empty(liar, outgoing);
        self.branches.note(liar, &outgoing.message);
        let is_grievance = matches!(outgoing.message, Message::Ordering(Complaint(_) | Bundles(_)));
        if is_grievance || self.overrules(liar, &outgoing.message) {
            outgoing.to.clear();
        }
    }

    /// Takes the certificates out of a candidate, since a winner that carried them would serve the
    /// clients. The honest machine does not know that block, and is handed it when it asks.
    fn stand_empty(&mut self, liar: &mut Liar, outgoing: &mut Outgoing) {
        match &mut outgoing.message {
            Message::Ordering(ordering::Message::Proposal(proposal))
                if proposal.ticket.is_some() =>
            {
                self.enter(liar, proposal.block.header().round);
                *proposal =
                    liar.swap_block(proposal, Block::new(*proposal.block.header(), Vec::new()));
                self.candidate = Some(proposal.block.clone());
            }
            Message::Ordering(ordering::Message::Fetch(fetch)) => {
                let asked = self.candidate.iter().filter(|block| block.digest() == fetch.digest);
                for (block, &peer) in asked.zip(&outgoing.to) {
                    let answer = ordering::Message::Blocks(vec![block.clone()]);
                    liar.hear_after(Duration::ZERO, peer, Message::Ordering(answer));
                }
            }
            _ => {}
        }
    }

    /// Whether a message of the honest machine's must not be sent. Its proposals pass at first,
    /// and its candidates always.
    fn overrules(&mut self, liar: &Liar, message: &Message) -> bool {
        let Message::Ordering(ordering::Message::Proposal(proposal)) = message else {
            return false;
        };
        self.enter(liar, proposal.block.header().round);
        let is_time = self.began_at.is_some_and(|then| liar.now.since(then) > TAKES_OVER_AFTER);
        let is_overruled = is_time && proposal.ticket.is_none();
        if is_overruled {
            self.usurp(liar, proposal);
        } else {
            self.witness(proposal);
        }
        is_overruled
    }

    /// Keeps the lead among the liars, and notes the certificates that it is passed.
    pub fn hear(&mut self, liar: &Liar, from: ValidatorIndex, message: &mut Message) -> Heed {
        bid_for_lead(liar, from, message);
        self.branches.note(liar, message);
        if let Message::Ordering(Bundles(certificates)) = message {
            certificates.iter().for_each(|certificate| self.keep(liar.now, certificate));
        }
        Heed::Pass
    }

    /// Notes a proposal of the honest machine's that went out as it was.
    fn witness(&mut self, proposal: &Proposal) {
        for bundle in proposal.block.body().bundles.iter().map(|it| &it.certificate.statement) {
            self.waiting.retain(|(_, BundleCertificate { statement: held, .. })| {
                held.author != bundle.author || held.sealed_at > bundle.sealed_at
            });
            let newest = self.seen.entry(bundle.author).or_default();
            *newest = bundle.sealed_at.max(*newest);
        }
    }

    /// Takes the round over at a proposal of the honest machine's, which must not be sent.
    fn usurp(&mut self, liar: &Liar, proposal: &Proposal) {
        if self.next.is_none() {
            let header = BlockHeader { successor: None, ..*proposal.block.header() };
            self.next = Some((header, proposal.sync_info.clone()));
            proposal
                .block
                .body()
                .bundles
                .iter()
                .for_each(|it| self.keep(liar.now, &it.certificate));
        }
    }

    fn keep(&mut self, now: Timestamp, certificate: &BundleCertificate) {
        let newest = self.seen.entry(certificate.statement.author).or_default();
        if *newest < certificate.statement.sealed_at {
            *newest = certificate.statement.sealed_at;
            self.waiting.push_back((now, certificate.clone()));
        }
    }

    /// Whether it has taken this round over.
    pub fn reigns(&self) -> bool {
        self.next.is_some()
    }

    /// For how long the oldest certificate has been kept out.
    pub fn longest_wait(&self, liar: &Liar) -> Duration {
        self.waiting.front().map_or(Duration::ZERO, |(since, _)| liar.now.since(*since))
    }

    /// The next block, with the certificates that have waited for `least_wait`, if it reigns.
    pub fn propose(&mut self, liar: &Liar, least_wait: Duration) -> Option<Proposal> {
        self.propose_at(liar, liar.now, least_wait)
    }

    /// The same with every certificate, at these times or as soon after as is valid.
    pub fn propose_dated(&mut self, liar: &Liar, [time, date]: [Timestamp; 2]) -> Option<Proposal> {
        let (next, _) = self.next.as_mut()?;
        next.date = (date < next.timestamp.max(time)).then_some(date);
        self.propose_at(liar, time, Duration::ZERO)
    }

    fn propose_at(
        &mut self,
        liar: &Liar,
        time: Timestamp,
        least_wait: Duration,
    ) -> Option<Proposal> {
        let timestamp = self.next.as_ref()?.0.timestamp.max(time);
        let is_due = |(since, _): &mut (Timestamp, _)| liar.now.since(*since) >= least_wait;
        let due = std::iter::from_fn(|| self.waiting.pop_front_if(is_due));
        let certificates = due.map(|(_, certificate)| certificate).collect();
        self.extend(liar, timestamp, certificates)
    }

    /// An empty block with the earliest timestamp that is valid, if it reigns.
    pub fn propose_backdated(&mut self, liar: &Liar) -> Option<Proposal> {
        self.extend(liar, self.next.as_ref()?.0.timestamp, Vec::new())
    }

    fn extend(
        &mut self,
        liar: &Liar,
        timestamp: Timestamp,
        certificates: Vec<BundleCertificate>,
    ) -> Option<Proposal> {
        let (next, sync_info) = self.next.as_mut()?;
        let block = self.branches.block(BlockHeader { timestamp, ..*next }, certificates);
        (next.height, next.parent) = (block.height().next(), block.digest());
        next.timestamp = timestamp + Duration::from_micros(1);
        Some(Proposal::new(block, sync_info.clone(), &*liar.kit.signer, liar.committee()))
    }
}

/// Answers only the colluders' pings, so that the honest take the liars for dead.
fn play_dead(liar: &Liar, kind: FaultKind, outgoing: &mut Outgoing) {
    bid_for_lead(liar, liar.me(), &mut outgoing.message);
    if let Message::Ordering(ordering::Message::Pong(_)) = outgoing.message
        && !outgoing.confine(&liar.circle(0, 0)).is_empty()
    {
        liar.count(kind, "pings ignored");
    }
}
