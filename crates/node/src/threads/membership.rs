//! The thread that acts on pending changes: it lets guests in, and makes this validator's declarations.

use std::time::Duration;

use tidewater_protocol::{Governance, GovernanceEntry};
use tidewater_validator::{Input, Readiness};

use super::Stop;
use crate::ValidatorKeys;
use crate::parts::Parts;
use crate::recovery::former_member::note_undone_handovers;

const INTERVAL: Duration = Duration::from_millis(250);
/// Time for a declaration to be executed here. Then it is made again, if it is still due.
const DECLARATION_GAP: Duration = Duration::from_secs(2);
/// Long enough for the slowest batches and blocks that the parameters allow.
const DECLARATION_LIFETIME: Duration = Duration::from_secs(30);

pub(crate) fn tend_membership(parts: &Parts) -> Result<(), Stop> {
    let (mut declare_at, mut was_member) = (parts.clock.now().uptime, parts.seat().is_member());
    loop {
        parts.mailboxes.rest(INTERVAL)?;
        parts.update_roster().map_err(Stop::Failed)?;
        let (seat, reader, now) = (parts.seat(), &parts.queries.reader, parts.clock.now().uptime);
        if declare_at <= now && parts.queries.is_caught_up() {
            let governance = reader.governance();
            if declare(parts, &governance)
                | declare_pieces(parts, &governance)
                | declare_loss(parts, &governance)
            {
                declare_at = now + DECLARATION_GAP;
            }
        } else if declare_at <= now && is_lagging_member(parts) {
            let governance = reader.governance();
            if governance.epoch() == seat.committee.epoch() && declare(parts, &governance) {
                declare_at = now + DECLARATION_GAP;
            }
        }
        note_undone_handovers(parts, &seat);
        parts.signer.tend_landmarks(&seat);
        reader.set_link_keys(parts.identity.keyring.link_keys());
        parts.erase_retired_keys(&seat);
        let has_new_block = reader.head().height > seat.committee.root().height;
        if was_member && !seat.is_member() && has_new_block {
            tracing::warn!(
                "the new committee is running without this validator, which can be stopped"
            );
        }
        was_member = seat.is_member() || (was_member && !has_new_block);
    }
}

/// H7: such a member may never catch up, and its keys may be a thief's. So it declares its own change of
/// keys all the same. It declares nothing else, since it is neither whole nor to be counted on.
fn is_lagging_member(parts: &Parts) -> bool {
    let readiness = parts.queries.progress.borrow().status.readiness;
    readiness == Readiness::Behind && parts.queries.hears_commits() && parts.seat().is_member()
}

/// Makes the declarations that are due from any of our keys (H7), and says whether there were any.
fn declare(parts: &Parts, governance: &Governance) -> bool {
    if !governance.awaits_declarations() {
        return false;
    }
    let (is_whole, keyring) = (parts.history().is_whole, parts.identity.keyring.scan());
    let link_keys: Vec<_> = keyring.iter().map(ValidatorKeys::link_key).collect();
    // This goes first, or the change might be taken for a move.
    let mut due = Vec::from_iter(governance.in_place_declaration_due(&link_keys));
    let executed_at = parts.queries.reader.head().timestamp;
    let held_back = governance.change_to_hold_back(&link_keys, executed_at);
    for &link_key in &link_keys {
        let mut own = governance.declarations_due(link_key, is_whole, parts.newest_version);
        own.retain(|it| Some(it.subject) != held_back);
        let renewal = governance.renewal_due(link_key, is_whole, executed_at);
        due.extend(own.into_iter().chain(renewal).map(|ready| (link_key, ready)));
    }
    // A seat is of no use without its voting key.
    let voters = parts.signer.standing().voters;
    due.retain(|(link_key, _)| voters.contains(link_key));
    due.retain(|&(_, it)| {
        governance.admits(Some(&GovernanceEntry::Ready(it)), parts.newest_version)
    });
    if let Some(pending) = governance.pending_amendment()
        && !can_be_counted_on(parts)
    {
        due.retain(|(_, ready)| ready.subject != pending.hash);
    }
    let (was_any_due, seat, now) = (!due.is_empty(), parts.seat(), parts.clock.now().ledger);
    if let Some(pending) = governance.pending_amendment()
        && let Some(least_mib) = parts.memory.read().mib_lacking_for(
            [governance.configuration(), &pending.next],
            &seat.epochs,
            now,
        )
        && due.extract_if(.., |(_, ready)| ready.subject == pending.hash).count() > 0
    {
        tracing::warn!(
            "this validator is not ready for the pending amendment: set resources.memory_mib to \
             {least_mib} or more, and restart it"
        );
    }
    if let Some(pending) = governance.pending_amendment()
        && has_next_quorum_failed(parts, governance)
        && due.extract_if(.., |(_, ready)| ready.subject == pending.hash).count() > 0
    {
        tracing::warn!(
            "this validator holds the pending amendment back: members that were ready for it do not \
             vote, and its committee would have no quorum"
        );
    }
    for &(link_key, ready) in &due {
        tracing::info!(change = %ready.subject, is_whole, "declaring this validator ready");
        let keys = keyring.iter().find(|it| it.link_key() == link_key).expect("it is one of ours");
        submit(parts, governance, keys, GovernanceEntry::Ready(ready));
    }
    was_any_due
}

/// G9: whether this validator can take part, and is not about to be stopped. A member's own change of
/// keys does not wait for that, since it may be the cure.
fn can_be_counted_on(parts: &Parts) -> bool {
    let status = &parts.queries.progress.borrow().status;
    status.hindrance.is_none() && !status.history.has_turn
}

/// G9: whether our declaration could hand over to a committee without a quorum, since the amendment
/// would not wait for members that have failed after declaring.
fn has_next_quorum_failed(parts: &Parts, governance: &Governance) -> bool {
    let (seat, next) = (parts.seat(), governance.next_quorum());
    let mut voters = parts.queries.progress.borrow().status.voting_peers.clone();
    voters.insert(seat.me());
    seat.is_member() && !next.is_met_by(&voters) && next.ready.iter().any(|it| !voters.contains(it))
}

/// Tells the log which pieces we keep, under each of our keys for which it knows otherwise (X3).
fn declare_pieces(parts: &Parts, governance: &Governance) -> bool {
    let kept = governance.coding().and_then(|_| parts.queries.reader.kept_pieces());
    // Pieces may be the last thing that an amendment waits for.
    let Some(kept) = kept.filter(|_| !has_next_quorum_failed(parts, governance)) else {
        return false;
    };
    let mut due = parts.identity.keyring.scan();
    due.retain(|keys| governance.is_news(keys.link_key(), kept));
    due.iter().for_each(|keys| submit(parts, governance, keys, GovernanceEntry::Keeps(kept)));
    !due.is_empty()
}

/// Asks for a new epoch, if our operator has accepted a loss in this one (G15).
fn declare_loss(parts: &Parts, governance: &Governance) -> bool {
    let seat = parts.seat();
    if seat.loss.is_none() || governance.epoch() != seat.committee.epoch() {
        return false;
    }
    let due = governance.loss_declaration_due(seat.keys.link_key());
    due.inspect(|&it| submit(parts, governance, &seat.keys, GovernanceEntry::Ready(it))).is_some()
}

fn submit(parts: &Parts, governance: &Governance, keys: &ValidatorKeys, entry: GovernanceEntry) {
    let longest = governance.configuration().parameters.max_deadline_ahead() / 2;
    let deadline = parts.clock.now().ledger + DECLARATION_LIFETIME.min(longest);
    let key = keys.declaring_key();
    let order = entry.order(governance.network(), key.id(), deadline);
    let signed = order.unsigned().and_then(|unsigned| key.cosign(&unsigned));
    parts.mailboxes.tell_core(Input::Declare(signed.expect("a declaration is well formed")));
}
