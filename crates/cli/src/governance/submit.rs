//! Judging a proposal against the running network, submitting it, and waiting for its effect.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, bail};
use clap::Args;
use futures_util::future::join_all;
use serde_json::json;
use tidewater_client::Client;
use tidewater_node::{MemoryPlan, NodeConfig};
use tidewater_protocol::{
    Configuration, Governance, GovernanceEntry, GovernanceError, Member, Timestamp, Transfer,
    WalletId, WalletKey,
};

use super::list;
use super::proposal::Proposal;
use crate::commands::terms;
use crate::connection::Connection;
use crate::output::{self, Ending, Output};

const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// After this many polls, `wait` says what it may be waiting for.
const POLLS_BEFORE_HINT: u32 = 10;

#[derive(Args)]
struct Signed {
    /// The proposal.
    file: PathBuf,
    /// The signature files that have been collected for it.
    signatures: Vec<PathBuf>,
    #[command(flatten)]
    connection: Connection,
}

impl Signed {
    async fn open(&self) -> anyhow::Result<(Proposal, Client, Governance)> {
        let mut proposal = Proposal::read(&self.file)?;
        self.signatures.iter().try_for_each(|path| proposal.add_signature(path))?;
        let client = self.connection.client().await?;
        let governance = client.governance().await?;
        proposal.check_network(&governance)?;
        Ok((proposal, client, governance))
    }
}

impl Proposal {
    /// The transfer that carries it. Any key may sign that, so one is made for the purpose.
    pub fn transfer(&self, deadline: Timestamp) -> anyhow::Result<Transfer> {
        let key = WalletKey::from_seed(&rand::random());
        let order = self.entry.clone().order(self.network, key.id(), deadline);
        let unsigned = order.unsigned().context("it is too large; split it in two")?;
        Ok(key.cosign(&unsigned)?)
    }

    /// A warning for each signature that does not count.
    fn outsiders(&self, current: &Configuration) -> impl Iterator<Item = String> {
        let outsiders = self.entry.approvals().iter().filter(|it| current.member(it.key).is_none());
        outsiders.map(|it| format!("{} has signed, but is not a member.", it.key))
    }

    /// Missing signatures are reported last: a signer should hear first what else is wrong.
    fn judge(&self, governance: &Governance, now: Timestamp) -> Result<(), GovernanceError> {
        let verdict = governance.check(WalletId([0; 32]), &self.entry, now);
        if let Err(GovernanceError::ShortOfSignatures { .. }) = verdict {
            match &self.entry {
                GovernanceEntry::Amend(it) => governance.check_changes(&it.document),
                GovernanceEntry::GoWithout(it) => governance.check_go_without(&it.document),
                GovernanceEntry::ChangeKeys(it) => governance.check_key_change(&it.document),
                GovernanceEntry::Ready(_) | GovernanceEntry::Keeps(_) => Ok(()),
            }?;
        }
        verdict
    }
}

#[derive(Args)]
pub struct Show {
    #[command(flatten)]
    signed: Signed,
}

impl Show {
    pub async fn run(self, output: Output) -> anyhow::Result<Ending> {
        let (proposal, client, governance) = self.signed.open().await?;
        let current = governance.configuration();
        let approvals = proposal.entry.approvals();
        let has_signed =
            |member: &&Member| approvals.iter().any(|it| it.key == member.governance_key);
        let (signed, unsigned): (Vec<_>, Vec<_>) = current.validators.iter().partition(has_signed);
        let mut lines = vec![proposal.text(Some(current))];
        if let (GovernanceEntry::Amend(it), Some(pending)) =
            (&proposal.entry, governance.pending_amendment())
            && it.document.number > pending.amendment.number
        {
            lines.push(format!("It replaces the pending amendment {}.", pending.amendment.number));
        }
        lines.extend(more_memory(&proposal.entry, current));
        lines.push(format!("Signed by: {}", list(signed.clone())));
        if !matches!(proposal.entry, GovernanceEntry::ChangeKeys(_)) {
            lines.push(format!("Not signed by: {}", list(unsigned)));
        }
        lines.extend(proposal.outsiders(current));
        let problem =
            proposal.judge(&governance, client.now().await).err().map(|it| it.to_string());
        lines.push(match &problem {
            Some(problem) => format!("It would be rejected now: {problem}."),
            None => "It can be submitted.".into(),
        });
        let value = json!({
            "hash": proposal.hash(),
            "message": hex::encode(proposal.message()),
            "changes": proposal.entry.describe(Some(current)),
            "signed": signed.iter().map(|it| &it.name).collect::<Vec<_>>(),
            "problem": problem,
        });
        output.done(&value, lines.join("\n"))
    }
}

/// Says so if an amendment makes validators need more memory.
fn more_memory(entry: &GovernanceEntry, current: &Configuration) -> Option<String> {
    let GovernanceEntry::Amend(amendment) = entry else { return None };
    let next = amendment.document.applied_to(current).ok().filter(|it| it.check().is_ok())?;
    let [before_mib, after_mib] =
        MemoryPlan::least_mib_around(&NodeConfig::default(), [current, &next], 0);
    let more_mib = after_mib.saturating_sub(before_mib);
    (more_mib > 0).then(|| {
        format!("It raises the least resources.memory_mib of every validator by {more_mib}.")
    })
}

#[derive(Args)]
pub struct Submit {
    #[command(flatten)]
    signed: Signed,
}

impl Submit {
    pub async fn run(self, output: Output) -> anyhow::Result<Ending> {
        let (proposal, client, governance) = self.signed.open().await?;
        proposal
            .outsiders(governance.configuration())
            .for_each(|line| output::note(format_args!("{line}\n")));
        proposal
            .judge(&governance, client.now().await)
            .context("not submitted, and nothing has changed")?;
        let lifetime = governance.configuration().parameters.max_deadline_ahead() / 2;
        let transfer = proposal.transfer(client.now().await + lifetime)?;
        let verdict = terms::submit(&client, self.signed.connection.genesis(), transfer).await;
        // The exit code is the entry's, even if nothing can be printed.
        let ending = verdict.ending();
        let _ = verdict.show(&client.network().committee(), output);
        if ending == Ending::Success {
            let _ =
                output.say("\nAccepted. `tidewater governance status` shows who is ready for it.");
        }
        Ok(ending)
    }
}

#[derive(Args)]
pub struct Wait {
    /// The proposal.
    file: PathBuf,
    #[command(flatten)]
    connection: Connection,
}

impl Wait {
    pub async fn run(self, output: Output) -> anyhow::Result<Ending> {
        let (proposal, client) = (Proposal::read(&self.file)?, self.connection.client().await?);
        let mut polls = 0;
        loop {
            // Validators do not answer for a moment during the handover.
            if let Ok(governance) = client.governance().await
                && has_taken_effect(&proposal, &governance)?
                && has_first_block(&client, &governance).await
            {
                let epoch = governance.epoch();
                return output
                    .done(&json!({ "epoch": epoch }), format!("In force. The epoch is {epoch}."));
            }
            polls += 1;
            if polls == POLLS_BEFORE_HINT {
                output::note(
                    "Still waiting. `tidewater governance status` shows whether it has been \
                     submitted, and who is not ready.\n",
                );
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}

/// Until the new committee has committed a block, it may still need those who leave.
async fn has_first_block(client: &Client, governance: &Governance) -> bool {
    let Some(root) = governance.root() else { return true };
    let (validators, committee) = (client.validators(), client.network().committee());
    let statuses = join_all(validators.iter().map(|validator| validator.status())).await;
    let ahead = statuses.into_iter().flatten().filter(|it| it.executed_height > root.height);
    committee.epoch() >= governance.epoch() && ahead.count() >= committee.one_honest()
}

/// Fails if it never will.
fn has_taken_effect(proposal: &Proposal, governance: &Governance) -> anyhow::Result<bool> {
    proposal.check_network(governance)?;
    let (hash, next) = (proposal.hash(), governance.draft(Vec::new(), Timestamp(0)));
    let pending = governance.pending_amendment().map(|it| it.hash);
    let (is_in_force, is_open) = match &proposal.entry {
        GovernanceEntry::Amend(it) => {
            let is_ahead = it.document.number >= next.number;
            let has_withdrawn = it.document.changes.is_empty()
                && !is_ahead
                && pending.is_none()
                && next.previous == it.document.previous;
            (next.previous == hash || has_withdrawn, is_ahead || pending == Some(hash))
        }
        GovernanceEntry::GoWithout(it) => {
            (next.previous == it.document.amendment, pending == Some(it.document.amendment))
        }
        GovernanceEntry::ChangeKeys(it) => {
            let member = &it.document.applicant.member;
            let now = governance.configuration().member(member.governance_key);
            let is_ahead = it.document.sequence >= governance.next_sequence(member.governance_key);
            let is_pending = governance.pending_key_changes().any(|it| it.hash == hash);
            (now == Some(member), now.is_some() && (is_ahead || is_pending))
        }
        GovernanceEntry::Ready(_) | GovernanceEntry::Keeps(_) => (false, false),
    };
    if !is_in_force && !is_open {
        bail!("it has lapsed, or a later proposal has followed it; see `governance status`");
    }
    Ok(is_in_force)
}
