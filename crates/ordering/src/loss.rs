//! The loss block: the only block that the members make in an epoch in which they accept a loss (S14).
//!
//! It is empty, and its timestamp is beyond the deadline of every order that the lost blocks can have
//! executed. So none of those runs again, and nothing that was called expired can be paid. It is the
//! last block of its epoch (G15), which voids all that was signed for the lost blocks.
//!
//! It is always a candidate. No leader's block gets a vote meanwhile, so an election comes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_protocol::{
    Block, BlockBody, BlockHeader, BlockRef, Commit, Committee, Epoch, Height, Now, Parameters,
    Rank, SignerSet, Timestamp, ValidatorIndex, Vote, codec,
};

use crate::Restored;
use crate::blocks::{Chain, parent_of};
use crate::dating::{Dating, earliest_child_of};
use crate::landmarks::Landmarks;
use crate::view::View;

/// By how many tolerances a proposer dates the block beyond the last deadline.
const MARGIN: u32 = 4;
/// The least and the most that a voter takes. It has heard the claims at other moments.
const MARGINS: [u32; 2] = [1, 8];
/// By how many tolerances its date may differ from a voter's. It pays nothing, so this is generous.
const DATE_ERROR: u32 = 5;
/// By so much one member's claim can move the block beyond that of f+1. The others' signers may have
/// forgotten. But it may lie, and the ledger's time takes twice as long to come back (T3).
const LONE_CLAIM: Duration = Duration::from_secs(86_400);

/// A loss that this validator's operator has accepted, and that has not ended.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Acceptance {
    /// How far its signer had seen ordinary blocks certified by then, or zero.
    pub voted_until: Timestamp,
    /// The commits that its signer has kept (S15).
    pub landmarks: Arc<[(Epoch, Commit)]>,
    /// Whether a handover since that epoch counts a loss, be that this one or an earlier one.
    pub is_counted: bool,
}

/// Where the lost blocks had led, as far as a member that has accepted the loss knows.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Claim {
    /// See [`Acceptance::voted_until`]. Its clock has no part in that, since one claim can move the ledger's time.
    pub voted_until: Timestamp,
    /// Its landmarks have no block above this, so it need not be asked about any.
    pub landmarks_end: Height,
    /// Its highest certified block, once it holds that with its ancestors, and so can tell of it.
    pub compared: Option<Rank>,
    /// A commit that has replaced that block, and one that is dated far ahead.
    #[borsh(deserialize_with = "codec::read_list")]
    pub landmarks: Vec<Commit>,
}

/// What ends an acceptance (S16). The driver keeps it, and tells of no acceptance that has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize)]
pub enum Ending {
    /// Any loss block of this epoch. No member had one when all had shown what they hold.
    LossBlockOf(Epoch),
    /// A quorum has forgotten nothing, so it ends once this validator has caught up.
    Refutation,
}

/// Who has accepted a loss, by each member's latest pong.
#[derive(Debug, Default)]
pub(crate) struct Acceptances {
    own: Option<Acceptance>,
    /// Whether it had one at its start.
    was_open: bool,
    /// Whether any loss block of this epoch is newer than that.
    is_block_new: bool,
    /// The peers that have accepted one, and how far each says that its signer has voted.
    claims: BTreeMap<ValidatorIndex, Timestamp>,
    landmarks: Landmarks,
    /// See [`Claim::landmarks_end`].
    landmarks_ends: BTreeMap<ValidatorIndex, Height>,
    /// The block about which each of them has last shown all that it knows.
    compared: BTreeMap<ValidatorIndex, Rank>,
    /// The peers that have not. Only one that has forgotten nothing sends a pong.
    deniers: SignerSet,
}

impl Acceptances {
    pub fn new(restored: &Restored, committee: &Committee) -> Self {
        let own = restored.acceptance.clone();
        let kept = own.iter().flat_map(|it| it.landmarks.iter());
        let kept = kept.filter(|(epoch, _)| *epoch == committee.epoch()).map(|(_, it)| it);
        let landmarks = Landmarks(kept.cloned().collect());
        Self { was_open: own.is_some(), own, landmarks, ..Self::default() }
    }

    /// S16: says whether it now knows that it has only missed its loss block. It has never voted in this
    /// epoch, so it has forgotten nothing. Its signer may be restored, so every quorum must have a denier too.
    pub fn withdraw_if_answered(&mut self, committee: &Committee) -> bool {
        let is_denied = self.deniers.len() > committee.size() - committee.quorum();
        let earlier = Timestamp(1)..=committee.root_timestamp();
        let has_missed = |it: &mut Acceptance| it.is_counted && earlier.contains(&it.voted_until);
        self.own.take_if(|it| is_denied && has_missed(it)).is_some()
    }
}

impl View {
    /// A `certified` block and its ancestors that are not known to be final, oldest first, if all are here.
    fn unproven_branch(&self, certified: &Vote, chain: &Chain) -> Option<Vec<Arc<Block>>> {
        let BlockRef { height, digest, .. } = certified.block;
        let is_unproven = certified.block.rank() > self.sync_info().committed_rank();
        let count = if is_unproven { height.0.saturating_sub(self.proven_height().0) } else { 0 };
        let mut branch =
            Vec::from_iter(chain.ancestry((height, digest)).take(count as usize).cloned());
        branch.reverse();
        (branch.len() as u64 == count).then_some(branch)
    }

    /// What its pongs say, if this validator has accepted a loss.
    pub fn claim_after_loss(&self, chain: &Chain) -> Option<Claim> {
        let (Acceptances { own, landmarks, .. }, kept) =
            (&self.acceptances, self.safety.certified());
        let voted_until = own.as_ref()?.voted_until;
        let branch = self.unproven_branch(&kept, chain);
        let rival = branch.as_ref().and_then(|it| landmarks.proof_against(it));
        // A word is enough up to a day. The margin is for clocks that differ.
        let is_far = voted_until.max(landmarks.time()) > self.undoubted_time() + LONE_CLAIM / 2;
        let dated = is_far.then(|| landmarks.proof_of_time()).flatten();
        let compared = branch.map(|_| kept.block.rank());
        let landmarks_end = landmarks.end();
        Some(Claim {
            voted_until,
            landmarks_end,
            compared,
            landmarks: rival.into_iter().chain(dated).collect(),
        })
    }

    /// Takes a pong's claim, and returns the landmarks that are new.
    pub fn on_claim(
        &mut self,
        from: ValidatorIndex,
        claim: Option<Claim>,
        chain: &Chain,
    ) -> Vec<Commit> {
        let Some(Claim { voted_until, landmarks_end, compared, landmarks }) = claim else {
            self.acceptances.claims.remove(&from);
            self.acceptances.deniers.insert(from);
            return Vec::new();
        };
        self.acceptances.claims.insert(from, voted_until);
        self.acceptances.landmarks_ends.insert(from, landmarks_end);
        self.acceptances.deniers.remove(from);
        let kept = self.safety.certified();
        if !self.is_first_loss_block_due(&kept) {
            return Vec::new();
        }
        let branch = self.unproven_branch(&kept, chain);
        if branch.is_some() && compared == Some(kept.block.rank()) {
            self.acceptances.compared.insert(from, kept.block.rank());
        }
        let branch = branch.unwrap_or_default();
        let take = |it| self.acceptances.landmarks.take(it, &branch, &self.committee);
        landmarks.into_iter().filter_map(take).map(|it| it.into_inner()).collect()
    }

    /// S15: whether `peer` has yet to say if its signer knows of a commit that has replaced this block.
    pub fn may_know_more(&self, peer: ValidatorIndex, kept: &Vote) -> bool {
        let Acceptances { claims, landmarks_ends, compared, .. } = &self.acceptances;
        claims.contains_key(&peer)
            && landmarks_ends.get(&peer) > Some(&self.proven_height())
            && kept.block.height > self.proven_height()
            && kept.block.rank() > self.sync_info().committed_rank()
            && self.is_first_loss_block_due(kept)
            && compared.get(&peer) < Some(&kept.block.rank())
    }

    /// S16: call it when the handshake ends. The kept blocks may end with the loss block of an earlier loss.
    pub fn note_shown_blocks(&mut self, chain: &Chain) {
        let is_final_ordinary = match &self.sync_info().committed {
            Some(proof) if self.sync_info().uncertified_final().is_some() => {
                let last = proof.statement.0;
                chain.get((last.height, last.digest)).is_some_and(|it| !it.header().marks_loss())
            }
            _ => true,
        };
        self.acceptances.is_block_new |= is_final_ordinary
            && !self.safety.certified().marks_loss()
            && !self.safety.has_forgotten();
    }

    pub fn ending_of_acceptance(&self) -> Option<Ending> {
        let Acceptances { was_open, is_block_new, .. } = self.acceptances;
        let by_block = is_block_new.then_some(Ending::LossBlockOf(self.committee.epoch()));
        self.is_loss_refuted().then_some(Ending::Refutation).or(by_block).filter(|_| was_open)
    }

    /// Whether a quorum has neither forgotten nor accepted anything, so that no final block is lost.
    fn is_loss_refuted(&self) -> bool {
        let Acceptances { own, deniers, .. } = &self.acceptances;
        deniers.len() + usize::from(own.is_none()) >= self.committee.quorum()
    }

    /// Whether a child of `parent` must mark a loss. Liars are too few to make it so by themselves.
    pub fn is_loss_block_due(&self, parent: &Vote) -> bool {
        let Acceptances { own, claims, .. } = &self.acceptances;
        let is_accepted = own.is_some() || claims.len() >= self.committee.one_honest();
        self.committee.configuration().rules().losses_end_epochs
            && (parent.marks_loss() || (is_accepted && !self.is_loss_refuted()))
    }

    fn is_first_loss_block_due(&self, parent: &Vote) -> bool {
        !parent.marks_loss() && self.is_loss_block_due(parent)
    }

    /// What a candidate must extend, if its highest block is `certified`. That is this very block, unless a
    /// lost commit has replaced it (S15). It was then never final, and its orders may have been called expired.
    pub fn parent_of_candidate(&self, certified: Vote, chain: &Chain) -> Option<Vote> {
        if !self.is_first_loss_block_due(&certified) {
            return Some(certified);
        }
        // A liar may have kept this QC from the roll call.
        let is_unasked = |peer| self.may_know_more(peer, &certified);
        if self.acceptances.own.is_some() && self.committee.members().any(is_unasked) {
            return None;
        }
        let branch = self.unproven_branch(&certified, chain)?;
        let Some(place) = self.acceptances.landmarks.first_replaced(&branch) else {
            return Some(certified);
        };
        let parent = parent_of(&branch[place]);
        let is_root = parent.0 == self.committee.root().height;
        Some(if is_root { Vote::root(&self.committee) } else { chain.get(parent)?.vote() })
    }

    /// The draw of a child that marks a loss.
    pub fn draw_after_loss(&self, parent: &Vote) -> u64 {
        parent.draw_in(self.round) | BlockHeader::LOSS_BIT
    }

    /// Its timestamp and its date, once f+1 have accepted the loss.
    pub fn times_after_loss(&self, parent: &Vote) -> Option<(Timestamp, Option<Timestamp>)> {
        // It is never executed, and only helps its parent to a commit (H1).
        if parent.marks_loss() {
            return Some((earliest_child_of(parent), parent.date));
        }
        let dating = self.dating(parent);
        let (shared, claims) = self.claimed_times()?;
        let reached = claims.into_iter().rfind(|&it| it <= shared + LONE_CLAIM)?.max(shared);
        let timestamp = self.last_deadline(reached, parent) + MARGIN * dating.tolerance;
        let ahead = Dating { now: Now { ledger: timestamp, ..self.clocks }, ..dating };
        Some((timestamp, ahead.choose(timestamp)))
    }

    /// Whether a candidate is such a child. This stands in for V2.
    pub fn admits_after_loss(&self, block: &Block, parent: &Vote) -> bool {
        let (header, tolerance) = (block.header(), self.committee.parameters().clock_tolerance());
        let has_right_times = if parent.marks_loss() {
            self.times_after_loss(parent) == Some((header.timestamp, header.date))
        } else {
            let most_error = DATE_ERROR * tolerance + self.timing.election_window();
            header.date().gap(self.clocks.date) <= most_error
                && self.claimed_times().is_some_and(|(shared, _)| {
                    let deadline = self.last_deadline(shared, parent);
                    let [least, most] = MARGINS.map(|it| deadline + it * tolerance);
                    (least..=most + LONE_CLAIM).contains(&header.timestamp)
                })
        };
        has_right_times
            && header.draw == self.draw_after_loss(parent)
            && *block.body() == BlockBody::default()
    }

    /// The highest time that f+1 claims, a landmark or this validator's clocks have reached, which no
    /// liar can raise, and all the claims in their order.
    fn claimed_times(&self) -> Option<(Timestamp, Vec<Timestamp>)> {
        let Acceptances { own, claims, landmarks, .. } = &self.acceptances;
        let mut times = Vec::from_iter(claims.values().copied());
        times.extend(own.as_ref().map(|it| it.voted_until));
        times.sort_unstable();
        let shared = *times.iter().rev().nth(self.committee.one_honest() - 1)?;
        Some((shared.max(landmarks.time()).max(self.undoubted_time()), times))
    }

    /// The ledger's time may still be ahead after an outage, so its lead is added to the date. And the
    /// clocks may have been set back since its highest block.
    fn undoubted_time(&self) -> Timestamp {
        let kept = self.safety.certified();
        kept.timestamp.max(self.clocks.date + kept.timestamp.since(kept.date()))
    }

    /// The latest deadline of an order in a lost block, if those have `reached` this time. A lost
    /// amendment may have raised the limit as far as any can.
    fn last_deadline(&self, reached: Timestamp, parent: &Vote) -> Timestamp {
        let reached = reached.max(parent.timestamp);
        let longest = Duration::from_millis(Parameters::LONGEST_DEADLINE_AHEAD_MS);
        self.committee.latest_deadline(reached).max(reached + longest).max(self.clocks.ledger)
    }
}
