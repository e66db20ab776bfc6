//! `tidewater governance status`.

use clap::Args;
use tidewater_client::Reason;
use tidewater_protocol::{Epochs, Governance, Member, NEWEST_VERSION, PendingAmendment, Timestamp};

use super::list;
use crate::connection::Connection;
use crate::output::{self, Ending, Output};

#[derive(Args)]
pub struct Status {
    #[command(flatten)]
    connection: Connection,
}

impl Status {
    pub async fn run(self, output: Output) -> anyhow::Result<Ending> {
        let confirmed = async {
            let client = self.connection.client().await?;
            anyhow::Ok((client.governance().await?, client))
        };
        let (governance, client) = match confirmed.await {
            Ok(both) => both,
            Err(why) => {
                return Err(why.context(known(&self.connection.unwitnessed_epochs().await?)));
            }
        };
        let mut parts = vec![in_force(&governance, &client.network().epochs())];
        parts.extend(governance.pending_amendment().map(|it| amendment(&governance, it)));
        parts.extend(key_changes(&governance, client.now().await));
        if parts.len() == 1 {
            parts.push("Nothing is pending.".into());
        }
        if governance.configuration().only_upgrades_with(NEWEST_VERSION) {
            parts.push(format!("{}.", Reason::Upgrading));
        }
        parts.extend(coded_history(&governance));
        output.done(&governance, parts.join("\n\n"))
    }
}

/// Operators must compare this hash just when the network stands still.
fn known(epochs: &Epochs) -> String {
    let newest = epochs.newest();
    let (epoch, hash) = (newest.epoch(), epochs.hashes().last().unwrap_or(newest.genesis_hash()));
    format!("cannot confirm the newest epoch that is known here ({epoch}, with the hash {hash})")
}

fn in_force(governance: &Governance, epochs: &Epochs) -> String {
    let current = governance.configuration();
    let mut rows = vec![["index", "name", "peers", "governance key"].map(String::from)];
    rows.extend(current.validators.iter().enumerate().map(|(index, it)| {
        let address = it.peer_address.escape_debug().to_string();
        [index.to_string(), list([it]), address, it.governance_key.to_string()]
    }));
    let codes: Vec<_> = current.currencies.iter().map(|it| it.currency.to_string()).collect();
    let first = governance.handover().zip(epochs.hash_of(governance.epoch()));
    let start = first.map_or_else(String::new, |(it, hash)| {
        format!("\nIt began after block {}, with the handover {hash}", it.last.height)
    });
    format!(
        "Epoch {}, protocol version {}, currencies {}.{start}\n\n{}\n\n\
         {} of the {} members may fail or lie. An amendment needs {} signatures.",
        governance.epoch(),
        current.version,
        codes.join(", "),
        output::table(&rows),
        current.max_faulty(),
        current.validators.len(),
        current.quorum(),
    )
}

fn coded_history(governance: &Governance) -> Option<String> {
    let mut lines = vec![format!("The first {} cuts are coded.", governance.coding()?.coded())];
    for (label, members) in [
        ("Without their pieces", Vec::from_iter(governance.lacking_pieces())),
        ("Without their next pieces", governance.lacking_next_pieces().collect()),
    ] {
        lines.extend((!members.is_empty()).then(|| format!("{label}: {}", list(members))));
    }
    Some(lines.join("\n"))
}

fn amendment(governance: &Governance, pending: &PendingAmendment) -> String {
    let (current, next) = (governance.configuration(), governance.next_configuration());
    let (number, expiry) = (pending.amendment.number, output::date(pending.amendment.expiry));
    let mut lines = vec![format!("Amendment {number} is pending, and lapses at {expiry}:")];
    lines.extend(pending.amendment.changes.iter().flat_map(|it| it.describe(Some(current))));
    let signers =
        current.validators.iter().filter(|it| pending.signers.contains(&it.governance_key));
    lines.push(format!("Signed by: {}", list(signers)));
    let readiness = |member: &Member| pending.ready.get(&member.governance_key).copied();
    let labels =
        [(Some(true), "Ready"), (Some(false), "Ready, but still refilling"), (None, "Not ready")];
    for (state, label) in labels {
        let members: Vec<_> = next.validators.iter().filter(|it| readiness(it) == state).collect();
        lines.extend((!members.is_empty()).then(|| format!("{label}: {}", list(members))));
    }
    if !pending.excused.is_empty() {
        let excused = pending.excused.iter().filter_map(|key| next.member(*key));
        lines.push(format!("It need not wait for: {}", list(excused)));
    }
    lines.extend(governance.obstacle().map(|it| format!("It waits, because {it}.")));
    lines.join("\n")
}

fn key_changes(governance: &Governance, now: Timestamp) -> impl Iterator<Item = String> {
    let due_at = governance.key_changes_due_at().max(now);
    governance.pending_key_changes().map(move |change| {
        let lines = change.member.describe_change(Some(governance.configuration())).join("\n");
        if governance.is_held_back(change) {
            format!(
                "{lines}\nIt is ready, and waits until a quorum of the other members can stay with \
                 the whole history, and any pieces of it."
            )
        } else if change.is_ready() && now < due_at && !governance.is_ready_at(change, due_at) {
            format!(
                "{lines}\nIt is ready, and takes effect at {} if its validator runs then.",
                output::date(due_at)
            )
        } else if governance.is_ready_at(change, now) {
            format!("{lines}\nIt is ready, and takes effect at {}.", output::date(due_at))
        } else {
            format!("{lines}\nIt waits for a validator with these keys to be ready.")
        }
    })
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tidewater_protocol::GovernanceEntry;
    use tidewater_testkit::{START, TestNetwork};

    use super::*;

    #[test]
    fn g17_a_move_whose_declaration_has_lapsed_is_not_called_ready() {
        let network = TestNetwork::new(4);
        let (mut state, applicant) = (Governance::new(&network.committee), network.applicant(0, 1));
        let key = applicant.member.link_key;
        state
            .apply(key.into(), &network.replace_validator(&state, applicant, false), START)
            .unwrap();
        let ready = GovernanceEntry::Ready(state.declarations_due(key, true, u32::MAX)[0]);
        state.apply(key.into(), &ready, START).unwrap();
        let text =
            |age_s| String::from_iter(key_changes(&state, START + Duration::from_secs(age_s)));
        assert!(text(1).contains("It is ready") && text(60).contains("It waits for a validator"));
    }
}
