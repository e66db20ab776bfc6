//! Raises a running local network to the newest protocol version, with the keys in its folder.

use std::path::Path;

use anyhow::ensure;
use tidewater_client::Client;
use tidewater_protocol::{
    Approved, Change, Document, Governance, GovernanceEntry, NEWEST_VERSION, WalletKey,
};

use super::upgrade::governance_keys;
use super::{POLL_INTERVAL, START_TIMEOUT};
use crate::output::Output;

/// Returns once the new version is in force. A start that was cut short leaves the amendment pending.
pub async fn run(folder: &Path, client: &Client, output: Output) -> anyhow::Result<()> {
    let mut is_announced = false;
    // The state can show the new version before the client has the handover, by which it pays.
    while !client.network().committee().configuration().is_newest() {
        // Validators do not answer for a moment during the handover.
        if let Ok(governance) = client.governance().await
            && !governance.configuration().is_newest()
        {
            if !std::mem::replace(&mut is_announced, true) {
                output.say(format!("Raising the protocol version to {NEWEST_VERSION}.\n"))?;
            }
            submit_if_due(&governance, &governance_keys(folder)?, client).await?;
        }
        tokio::time::sleep(POLL_INTERVAL).await;
        let _ = client.refresh().await;
    }
    Ok(())
}

/// It takes the place of any other pending amendment.
async fn submit_if_due(
    governance: &Governance,
    keys: &[WalletKey],
    client: &Client,
) -> anyhow::Result<()> {
    let (changes, now) = (vec![Change::RaiseVersion(NEWEST_VERSION)], client.now().await);
    let is_pending =
        governance.pending_amendment().is_some_and(|it| it.amendment.changes == changes);
    // G14.
    if is_pending || now < governance.lasts_until() {
        return Ok(());
    }
    let (network, configuration) = (governance.network(), governance.configuration());
    let keys = Vec::from_iter(keys.iter().filter(|key| configuration.member(key.id()).is_some()));
    ensure!(
        keys.len() >= configuration.quorum(),
        "that takes the governance keys of {} members, and their folders hold {}",
        configuration.quorum(),
        keys.len()
    );
    let mut approved = Approved::new(governance.draft(changes, now + START_TIMEOUT));
    keys.iter().for_each(|key| approved.add(approved.document.approve(network, key)));
    let lifetime = configuration.parameters.max_deadline_ahead() / 2;
    let order = GovernanceEntry::Amend(approved).order(network, keys[0].id(), now + lifetime);
    // The next reading of the state shows whether it was taken.
    let _ = client.submit(keys[0].cosign(&order.unsigned()?)?).await;
    Ok(())
}
