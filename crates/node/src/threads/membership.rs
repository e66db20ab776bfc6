//! The thread that acts on pending changes: it lets guests in, and declares this validator ready.

use std::time::Duration;

use tidewater_protocol::{Governance, GovernanceEntry};
use tidewater_validator::Input;

use super::Stop;
use crate::parts::Parts;

const INTERVAL: Duration = Duration::from_millis(250);
/// Time for a declaration to be executed here. Then it is made again, if it is still due.
const DECLARATION_GAP: Duration = Duration::from_secs(2);
const DECLARATION_LIFETIME: Duration = Duration::from_secs(10);

pub(crate) fn tend_membership(parts: &Parts) -> Result<(), Stop> {
    let (mut declare_at, mut was_member) = (parts.clock.now(), parts.seat().is_member());
    loop {
        parts.mailboxes.rest(INTERVAL)?;
        parts.update_roster().map_err(Stop::Failed)?;
        let (seat, reader, now) = (parts.seat(), &parts.queries.reader, parts.clock.now());
        if declare_at <= now && parts.queries.is_caught_up() && declare(parts, &reader.governance())
        {
            declare_at = now + DECLARATION_GAP;
        }
        let has_new_block = reader.head().height > seat.committee.root().height;
        if was_member && !seat.is_member() && has_new_block {
            tracing::warn!(
                "the new committee is running without this validator, which can be stopped"
            );
        }
        was_member = seat.is_member() || (was_member && !has_new_block);
    }
}

/// Makes the declarations that are due from any of our keys (H7), and says whether there were any.
fn declare(parts: &Parts, governance: &Governance) -> bool {
    if governance.pending_amendment().is_none() && governance.pending_key_changes().next().is_none()
    {
        return false;
    }
    let is_whole = parts.history().is_whole;
    let longest = governance.configuration().parameters.max_deadline_ahead() / 2;
    let (deadline, mut has_declared) =
        (parts.clock.now() + DECLARATION_LIFETIME.min(longest), false);
    for keys in parts.identity.keyring.scan() {
        let key = keys.declaring_key();
        for ready in governance.declarations_due(keys.link_key(), is_whole, parts.newest_version) {
            tracing::info!(change = %ready.subject, is_whole, "declaring this validator ready");
            let order =
                GovernanceEntry::Ready(ready).order(governance.network(), key.id(), deadline);
            let signed = order.unsigned().and_then(|unsigned| key.cosign(&unsigned));
            parts
                .mailboxes
                .tell_core(Input::Declare(signed.expect("a declaration is well formed")));
            has_declared = true;
        }
    }
    has_declared
}
