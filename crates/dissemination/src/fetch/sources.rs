//! Whom to ask for a batch, and how each peer has served us (D13).

use std::time::Duration;

use tidewater_protocol::{BatchDigest, Certificate, SignerSet, Timestamp, ValidatorIndex};

use crate::action::Step;
use crate::presence::Presence;
use crate::standing::Standing;

/// By this age everyone who is up has the batch, by push or by fetch.
const WIDESPREAD_AFTER: Duration = Duration::from_secs(10);

#[derive(Clone, Default)]
pub(super) struct Source {
    pub standing: Standing,
    pub asked_bytes: u64,
    pub delivered_at: Timestamp,
    /// Whether it let a request time out, and has served nothing since, even late.
    pub is_silent: bool,
}

pub(super) enum Choice {
    Ask(ValidatorIndex),
    /// Those worth asking have been asked for enough already.
    AllBusy,
    AllTried,
}

/// Picks evenly among the most promising peers. The pick depends on both the
/// batch and the asker, so those who lack the same batch ask different peers.
pub(super) fn choose(
    step: &Step,
    sources: &[Source],
    presence: &Presence,
    (digest, certificate): (&BatchDigest, &Certificate),
    tried: &SignerSet,
) -> Choice {
    let is_widespread = certificate.statement.not_before + WIDESPREAD_AFTER < step.now;
    let most_bytes = step.limits.config.most_asked_bytes(step.limits.peer_count());
    let drawbacks = |peer: ValidatorIndex| {
        let source = &sources[peer.as_usize()];
        (
            source.standing.is_resting(step.now),
            !is_widespread && !certificate.signers.contains(peer),
            // Half of the signers may be liars, and one timeout is enough for one batch.
            !tried.is_empty() && source.delivered_at == Timestamp(0),
            !presence.is_live(step.now, peer),
            source.asked_bytes >= most_bytes,
            // Execution waits for the slowest fetch, so one trial of one liar delays everyone.
            source.is_silent,
            lot(digest, step.limits.me, peer),
        )
    };
    let untried = step.limits.peers().filter(|&peer| !tried.contains(peer));
    match untried.min_by_key(|&peer| drawbacks(peer)) {
        None => Choice::AllTried,
        Some(peer) if sources[peer.as_usize()].asked_bytes >= most_bytes => Choice::AllBusy,
        Some(peer) => Choice::Ask(peer),
    }
}

/// Mixes as SplitMix64 does. It spreads load, and need not resist an attacker.
fn lot(digest: &BatchDigest, asker: ValidatorIndex, peer: ValidatorIndex) -> u64 {
    let seed = u64::from_le_bytes(*digest.0.first_chunk().expect("a digest has 32 bytes"));
    let pair = u64::from(asker.0) << 16 | u64::from(peer.0);
    let mixed = seed.wrapping_add(pair.wrapping_mul(0x9e37_79b9_7f4a_7c15));
    let mixed = (mixed ^ (mixed >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    (mixed ^ (mixed >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb)
}
