//! What a validator learns from its peers once its operator has accepted a loss (S11).
//!
//! A quorum's answers prove nothing then, since all of that quorum may have forgotten. A final block
//! may be left with a single member, so each must show what it holds. It must supply that too: a
//! pledge makes its certificates durable, and the others could not go on without their blocks.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_protocol::{Height, Rank, SignerSet, Uptime, ValidatorIndex};

use crate::view::View;
use crate::{Reach, SyncInfo};

/// For so long after it has last heard from the others, a validator may give receipts (H11).
pub const LONGEST_LEASE: Duration = Duration::from_secs(6);
/// A commit can be dated one skew ahead, and counts as fresh for two more.
const SKEWS_IN_A_LEASE: u32 = 3;
/// A commit's lease is shorter than the longest by this. While the ledger's time runs at half speed
/// (T3), the skew by which it is dated ahead lasts twice, and may use more than that up.
const SLACK: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub(crate) struct RollCall {
    /// How far each peer that is called first said that it had come, and the rank of its final block.
    claims: BTreeMap<ValidatorIndex, Option<(Reach, Rank)>>,
    /// Up to here, the blocks that its certificates prove are here with their batches.
    pub held: Height,
    /// Until then, a member that is left out may give receipts of the blocks that are to be undone.
    leases_end_at: Uptime,
}

impl RollCall {
    /// It calls itself too, for the final block of its start. Until that is all here, S12 needs its vote.
    pub fn new(called: &SignerSet, view: &View) -> Self {
        let own = (view.me, Some((Reach::default(), view.sync_info().committed_rank())));
        let claims =
            called.iter().map(|peer| (peer, None)).chain((!called.is_empty()).then_some(own));
        let leaves_out = (1..view.committee.size() - 1).contains(&called.len());
        let skew = view.committee.parameters().max_clock_skew();
        let lease = LONGEST_LEASE + SKEWS_IN_A_LEASE * skew + skew.saturating_sub(SLACK);
        let leases_end_at = if leaves_out { view.now + lease } else { Uptime(0) };
        Self { claims: claims.collect(), held: Height(0), leases_end_at }
    }

    /// Whether this validator may begin to sign.
    pub fn is_over(&self, view: &View) -> bool {
        self.awaited(view).next().is_none()
            && (self.leases_end_at <= view.now || !view.safety.has_blank_mark())
    }

    /// S16: nothing is to be undone, so it waits only for what it has been shown.
    pub fn call_off(&mut self) {
        self.claims.retain(|_, claim| claim.is_some());
        self.leases_end_at = Uptime(0);
    }

    pub fn calls_anybody(&self) -> bool {
        !self.claims.is_empty()
    }

    pub fn have_all_answered(&self) -> bool {
        self.claims.values().all(Option::is_some)
    }

    /// A peer that has forgotten sends none. Its archive may hold more than it could show.
    pub fn on_pong(&mut self, from: ValidatorIndex, shown: &SyncInfo) {
        if let Some(claim) = self.claims.get_mut(&from) {
            claim.get_or_insert((shown.reach(), shown.committed_rank()));
        }
    }

    /// The peers whose claims this validator has no proofs or no blocks for yet. Its first pledge
    /// syncs those proofs and raises its mark, so a later start waits for nobody.
    pub fn awaited(&self, view: &View) -> impl Iterator<Item = ValidatorIndex> {
        let (ours, me, root) = (view.sync_info(), view.me, view.committee.root().height);
        let is_proven = move |(reach, committed): (Reach, Rank)| {
            // A QC that is outranked may be on a longer branch, which counts for nothing.
            let certified = reach.certified.height.min(ours.certified_rank().height);
            ours.reach().covers(reach)
                && ours.committed_rank() >= committed
                && self.held >= certified.max(committed.height)
        };
        let open = self.claims.iter().take_while(|_| view.safety.has_blank_mark());
        // A handover may be all that is left of its epoch, and the members must then give it up.
        let lacks_root = move |peer| peer == me && self.held < root;
        let is_awaited = move |&(&peer, claim): &(_, &Option<_>)| {
            lacks_root(peer)
                || !claim.is_some_and(is_proven)
                || view.may_know_more(peer, &view.safety.certified())
        };
        open.filter(is_awaited).map(|(&peer, _)| peer)
    }
}
