//! Taking a turn at maintenance (C10).

use tidewater_admin::run_blocking;
use tidewater_ordering::LONGEST_LEAVING;
use tidewater_protocol::{Committee, NextQuorum, SignerSet};
use tidewater_validator::{Input, LONGEST_ATTEMPT};
use tokio::time::timeout;

use super::NodeReports;
use crate::parts::Parts;

const AMENDMENT_NEEDS_IT: &str = "the committee of the pending amendment would have no quorum";

/// Succeeds if a quorum of other members is whole and votes, and none of those has been given a turn.
/// Even if f of them lie, f+1 copies remain.
pub(super) async fn take_turn(reports: &NodeReports) -> Result<String, String> {
    let parts = reports.backend.0.clone();
    let committee = &parts.seat().committee;
    let next = next_quorum(reports, committee).await?;
    let (whole, quorum) = (parts.history().whole_peers, committee.quorum());
    let count = format!("{} other members are whole, and {quorum} are needed", whole.len());
    if whole.len() < quorum {
        return Err(count);
    }
    let voters = parts.queries.progress.borrow().status.voting_peers.clone();
    let able = SignerSet::from_iter(whole.iter().filter(|&it| voters.contains(it)));
    if able.len() < quorum {
        let members = &committee.configuration().validators;
        let silent = whole.iter().filter(|&it| !voters.contains(it));
        let names =
            Vec::from_iter(silent.filter_map(|it| Some(&*members.get(it.as_usize())?.name)));
        return Err(format!("{count}, but no votes come from {}", names.join(", ")));
    }
    if !next.is_met_by(&able) {
        return Err(AMENDMENT_NEEDS_IT.into());
    }
    let staying =
        ask_peers(&parts, next).await.ok_or_else(|| match parts.history().awaits_reviews {
            true => "the other members are reading their copies, so ask again",
            false => {
                "too few members stay, as when it is another's turn, or a link between two is down"
            }
        })?;
    // L3. Only the first answers of a turn wait, so the operator still has the whole time to stop.
    let mut progress = parts.queries.progress.clone();
    _ = timeout(LONGEST_LEAVING, progress.wait_for(|it| it.status.has_given_up_lead)).await;
    // From here on it declares nothing. But it may just have, for an amendment that came meanwhile.
    if !next_quorum(reports, committee).await?.is_met_by(&staying) {
        return Err(AMENDMENT_NEEDS_IT.into());
    }
    let recorded = run_blocking(move || parts.turn.on_turn(parts.clock.now().ledger)).await;
    recorded.map(|()| count).map_err(|error| format!("a crash would lose the turn: {error}"))
}

/// What a pending amendment needs of the others, if it counts on this validator.
async fn next_quorum(reports: &NodeReports, committee: &Committee) -> Result<NextQuorum, String> {
    let governance = reports.read(|parts| parts.queries.reader.governance()).await;
    if governance.epoch() > committee.epoch() {
        return Err("a handover is under way, so ask again".into());
    }
    let (next, me) = (governance.next_quorum(), reports.backend.0.seat().me());
    // The amendment waits for a validator that cannot take part, and mending it may take a turn.
    let is_hindered = reports.backend.0.queries.progress.borrow().status.hindrance.is_some();
    let is_counted = governance.epoch() == committee.epoch()
        && (next.ready.contains(me) || (next.members.contains(me) && !is_hindered));
    Ok(if is_counted { next } else { NextQuorum::default() })
}

/// Returns the members that stay, if they are enough.
async fn ask_peers(parts: &Parts, next: NextQuorum) -> Option<SignerSet> {
    let mut progress = parts.queries.progress.clone();
    progress.mark_unchanged();
    parts.mailboxes.tell_core(Input::TurnWanted(next.into()));
    // What was published before may be stale, as after a freeze.
    let offered = async {
        progress.changed().await.ok()?;
        let offer = progress.wait_for(|it| it.status.history.staying.is_some()).await;
        offer.ok()?.status.history.staying.clone()
    };
    timeout(LONGEST_ATTEMPT, offered).await.ok()?
}
