//! What ordering asks of the world around it, and what it is given at a start.

use std::sync::Arc;
use std::time::Duration;

use tidewater_protocol::{
    Block, Commit, CommitCertificate, Height, Recipients, Round, SignerSet, Uptime, ValidatorIndex,
    Verified,
};

use crate::{Acceptance, DoubleVote, Ending, Job, Message, Past, Unsigned, VotingRecord};

/// Something for the caller to do.
#[derive(Clone, Debug)]
pub enum Action {
    /// Send a message. It may get lost.
    Send {
        /// To whom.
        to: Recipients,
        /// What.
        message: Message,
    },
    /// Run the job, and hand its outcome back.
    Run(Job),
    /// Append the record to the voting log, sync, and report its sequence number.
    Persist(VotingRecord),
    /// Have the signer sign this, and hand it back, with or without a signature.
    Sign(Unsigned),
    /// The leader proposed this block, and this validator has found no fault in its proofs.
    Seen(Arc<Block>),
    /// This validator has found the block valid, and votes for it.
    Voted(Arc<Block>),
    /// The proofs of this block's batches are sound, so those may be fetched.
    Named(Arc<Block>),
    /// These blocks are final. They follow on from the last commit, adopted ones included.
    Commit(Verified<Commit>),
    /// Have the signer keep this commit (S15). Nothing comes back.
    Keep(Commit),
    /// Blocks are proven final that ordering cannot get by itself. Repeated while that lasts.
    Behind {
        /// The height that a quorum has proven final.
        proven: Height,
    },
    /// A block of this height is proven final, and does not extend the last commit. More than f
    /// validators are faulty, and this one must stop.
    Forked(Height),
    /// This peer has sent a false signature, or voted twice.
    Liar(ValidatorIndex),
    /// A validator voted twice.
    Evidence(Verified<DoubleVote>),
}

/// What a validator found on its disk. All of it may be old, or missing.
#[derive(Clone, Debug, Default)]
pub struct Restored {
    /// What the voting log still holds.
    pub records: Vec<VotingRecord>,
    /// The last committed blocks, oldest first. They must reach back to genesis,
    /// or a batch's longest lifetime before the last of them.
    pub blocks: Vec<Arc<Block>>,
    /// The proof for the last of those blocks.
    pub proof: Option<CommitCertificate>,
    /// What its mark says, which is kept apart from all this.
    pub past: Past,
    /// What [`crate::Ordering::deposed_at`] said as the epoch before ended. A liar can force a
    /// handover, and must not get the lead more often by that.
    pub deposed_at: Vec<Uptime>,
    /// Who leads the first round. Only a process that took part in that epoch up to its end may be
    /// told, since it then sits out no round (S13).
    pub incumbent: Option<ValidatorIndex>,
    /// The peers that must all show what they hold, if it has accepted a loss in this epoch (S11).
    pub roll_call: SignerSet,
    /// If it has accepted a loss that a loss block must end (S14).
    pub acceptance: Option<Acceptance>,
}

/// A view of ordering for operators.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Status {
    /// The round in progress.
    pub round: Round,
    /// Who leads it. Nobody does until an election has a winner.
    pub leader: Option<ValidatorIndex>,
    /// The height of the highest certified block.
    pub certified: Height,
    /// The height that a quorum has proven final.
    pub proven: Height,
    /// The height committed here.
    pub committed: Height,
    /// Whether it keeps silent because it may know less than when it last signed (S7, S8).
    pub has_forgotten: bool,
    /// The peers that have yet to show what they hold, after an accepted loss (S11).
    pub awaited: SignerSet,
    /// Whether all of those have answered, so that only their blocks or batches are lacking.
    pub awaits_only_blocks: bool,
    /// What ends its acceptance of a loss, once that is known (S16).
    pub ending: Option<Ending>,
    /// How many rounds have timed out, not counting those given up at the start (S6).
    pub failed_rounds: u64,
    /// How many bundles wait here for a block.
    pub waiting_certificates: usize,
    /// The round trip to a quorum, once it is measured.
    pub quorum_round_trip: Option<Duration>,
    /// How long the leader may be late before this validator complains.
    pub leader_timeout: Duration,
}
