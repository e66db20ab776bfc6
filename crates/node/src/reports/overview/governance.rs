//! The epoch, what is pending, and who is not ready for it.

use serde::Serialize;
use tidewater_protocol::{Epoch, Governance, Height, PendingAmendment, PendingKeyChange};

#[derive(Serialize)]
pub(super) struct Summary {
    epoch: Epoch,
    /// The last block of the epoch before.
    began_after: Height,
    version: u32,
    pending: Vec<Pending>,
}

#[derive(Serialize)]
struct Pending {
    title: String,
    /// A sentence for each change.
    changes: Vec<String>,
    /// The names of those whom it waits for.
    not_ready: Vec<String>,
    /// What else it waits for.
    obstacle: Option<String>,
}

impl Summary {
    pub(super) fn of(governance: &Governance) -> Self {
        let amendment = governance.pending_amendment().map(|it| Pending::amendment(governance, it));
        let key_changes =
            governance.pending_key_changes().map(|it| Pending::key_change(governance, it));
        Self {
            epoch: governance.epoch(),
            began_after: governance.root().map_or(Height(0), |it| it.height),
            version: governance.configuration().version,
            pending: amendment.into_iter().chain(key_changes).collect(),
        }
    }
}

impl Pending {
    fn amendment(governance: &Governance, pending: &PendingAmendment) -> Self {
        let current = Some(governance.configuration());
        let lines = pending.amendment.changes.iter().flat_map(|it| it.describe(current));
        let not_ready: Vec<_> = governance.awaited().into_iter().map(|it| it.name).collect();
        Self {
            title: format!("Amendment {}", pending.amendment.number),
            // The indented lines are details, which the command line shows.
            changes: lines.filter(|it| !it.starts_with(' ')).collect(),
            obstacle: governance.obstacle().filter(|_| not_ready.is_empty()),
            not_ready,
        }
    }

    fn key_change(governance: &Governance, change: &PendingKeyChange) -> Self {
        let name = &change.member.name;
        let obstacle = if governance.is_held_back(change) {
            "too few other members would stay with the whole history"
        } else if !change.is_in_place {
            "the last key change is too recent, or the new machine is down"
        } else {
            "the last key change is too recent"
        };
        Self {
            title: "Key change".into(),
            changes: vec![format!("New keys or addresses for {name}.")],
            not_ready: (!change.is_ready()).then(|| name.clone()).into_iter().collect(),
            obstacle: change.is_ready().then(|| obstacle.into()),
        }
    }
}
