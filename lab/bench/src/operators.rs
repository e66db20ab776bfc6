//! The members' operators, who make a fault file's changes as `docs/governance.md` describes.
//!
//! Each host changes the keys of its own validators. Amendments need one hand that holds all
//! governance keys and can start newcomers, so they are made only in a run on one host. They go one
//! at a time, and key changes beside them.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures_util::future::{join_all, try_join_all};
use parking_lot::Mutex;
use tidewater_client::Client;
use tidewater_node::{Custody, NodeConfig, ValidatorKeys};
use tidewater_protocol::{
    Applicant, Approved, Change, Document, GoWithout, Governance, GovernanceEntry, KeyChange,
    Member, NetworkId, Timestamp, WalletKey,
};
use tidewater_scenario::{FaultKind, FaultPlan, next_leavers};
use tokio::time::{sleep, timeout};

use crate::consequences::{is_excused, is_malicious};
use crate::members::{self, governance_key, number_of};
use crate::process::{self, Launcher};
use crate::strike::Effects;
use crate::{Layout, Strike, clock, network};

const POLL_INTERVAL: Duration = Duration::from_millis(400);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);
const ENTRY_LIFETIME: Duration = Duration::from_secs(10);
/// How long an amendment waits for members that do not answer, before a quorum goes without them.
const GO_WITHOUT_AFTER: Duration = Duration::from_secs(3);
/// A run fails if one change takes this long.
const CHANGE_LIMIT: Duration = Duration::from_secs(180);

pub(crate) struct Operators<'a> {
    layout: &'a Layout,
    launcher: &'a Launcher,
    local: &'a [u16],
    client: Client,
    effects: Mutex<Effects>,
}

impl<'a> Operators<'a> {
    pub fn new(layout: &'a Layout, launcher: &'a Launcher, local: &'a [u16]) -> Result<Self> {
        let own: Vec<_> = local.iter().map(|&it| governance_key(layout, it).id()).collect();
        let config = network::directly(layout).preferring(|member| own.contains(&member));
        let client = network::client(layout, config)?;
        Ok(Self { layout, launcher, local, client, effects: Mutex::default() })
    }

    /// Returns when every change of the plan is in force.
    pub async fn run(&self, plan: &FaultPlan, start_us: u64) -> Result<()> {
        let mut changes: Vec<_> = plan.faults.iter().enumerate().collect();
        changes.retain(|(_, fault)| fault.kind.is_change());
        changes.sort_by_key(|(_, fault)| fault.start());
        let in_turn = async |are_rotations: bool| {
            let mut newcomers = self.layout.validators() as u16..;
            for &(index, fault) in &changes {
                if (fault.kind == FaultKind::RotateKeys) == are_rotations {
                    sleep(clock::until(start_us + clock::micros(fault.start()))).await;
                    let strike = self.announced(index).await?;
                    match fault.kind {
                        FaultKind::RotateKeys => self.rotate(&strike).await?,
                        _ => self.amend_all(&strike, &mut newcomers).await?,
                    }
                }
            }
            anyhow::Ok(())
        };
        tokio::try_join!(in_turn(true), in_turn(false)).map(drop)
    }

    async fn announced(&self, index: usize) -> Result<Strike> {
        let find =
            async || Ok(Strike::published(self.layout)?.into_iter().find(|it| it.index == index));
        poll("announcing a change", find).await
    }

    async fn rotate(&self, strike: &Strike) -> Result<()> {
        let own = self.local.iter().filter(|&&it| strike.hits(it));
        try_join_all(own.map(|&member| self.rotate_one(strike, member))).await.map(drop)
    }

    /// Puts a new key file beside the old one. The validator finds it, and switches by itself.
    async fn rotate_one(&self, strike: &Strike, number: u16) -> Result<()> {
        let config = NodeConfig::read(&self.layout.config_file(number.into()))?;
        let (key, made) =
            (governance_key(self.layout, number), std::sync::OnceLock::<Applicant>::new());
        let step = async || {
            let Some(governance) = self.governance().await? else { return Ok(None) };
            let Some(old) = governance.configuration().member(key.id()) else { return Ok(Some(0)) };
            // A fault may keep the signer from answering.
            if made.get().is_none()
                && let Ok(applicant) =
                    tokio::task::block_in_place(|| next_keys(&config, governance.network(), old))
            {
                made.get_or_init(|| applicant);
            }
            let is_new =
                |entry: &Member| made.get().is_some_and(|it| it.member.link_key == entry.link_key);
            if is_new(old) {
                return Ok(Some(1));
            } else if let Some(applicant) =
                made.get().cloned().filter(|_| !governance.invited().any(is_new))
            {
                let sequence = governance.next_sequence(key.id());
                let change = KeyChange { sequence, applicant, is_stolen_or_lost: false };
                let entry = GovernanceEntry::ChangeKeys(approved(change, &governance, [&key]));
                self.submit(entry, &key).await?;
            }
            Ok(is_excused(number, &Strike::published(self.layout)?).then_some(0))
        };
        let count = poll(&format!("the key change of validator {number}"), step).await?;
        self.count(strike, "new_keys_in_force", count)
    }

    async fn amend_all(
        &self,
        strike: &Strike,
        newcomers: &mut impl Iterator<Item = u16>,
    ) -> Result<()> {
        match strike.kind() {
            FaultKind::AmendRules => self.amend(strike, &[], &[]).await,
            FaultKind::AddMembers => {
                self.amend(strike, &[], &Vec::from_iter(newcomers.take(strike.victims.len()))).await
            }
            kind => {
                let mut wanted = members::holders(self.layout, &strike.victims)?;
                while !wanted.is_empty() {
                    let leavers =
                        poll("finding members who can leave", async || self.leavers(&wanted).await)
                            .await?;
                    let count = if kind == FaultKind::ReplaceMembers { leavers.len() } else { 0 };
                    self.amend(strike, &leavers, &Vec::from_iter(newcomers.take(count))).await?;
                    wanted.retain(|it| !leavers.contains(it));
                }
                Ok(())
            }
        }
    }

    async fn leavers(&self, wanted: &[u16]) -> Result<Option<Vec<u16>>> {
        let Some(governance) = self.governance().await? else { return Ok(None) };
        let members = members::numbers(governance.configuration());
        let statuses =
            join_all(members.iter().map(|&it| network::status(self.layout, &self.client, it)))
                .await;
        let is_up: BTreeMap<_, _> = members.iter().zip(statuses).collect();
        let is_well = |it| is_up[&it].as_ref().is_some_and(|status| status.caught_up);
        let leavers = next_leavers(wanted, &members, governance.configuration().quorum(), is_well);
        Ok((!leavers.is_empty()).then_some(leavers))
    }

    /// Takes one amendment from its draft until its leavers are switched off.
    async fn amend(&self, strike: &Strike, leavers: &[u16], newcomers: &[u16]) -> Result<()> {
        let before = poll("reading the configuration", async || self.governance().await).await?;
        let mut changes: Vec<_> = leavers
            .iter()
            .map(|&it| Change::Remove(governance_key(self.layout, it).id()))
            .collect();
        for &newcomer in newcomers {
            changes.push(Change::Admit(members::applicant(self.layout, newcomer)?.into()));
            self.launcher.put_in_service(self.layout, newcomer)?;
        }
        if strike.kind() == FaultKind::AmendRules {
            let former = &before.configuration().parameters;
            let slower = former.clone().slowed_by(1.25).with_intervals_that_may_follow(former);
            let other = if slower == *former { slower.slowed_by(0.99) } else { slower };
            changes.push(Change::SetParameters(other));
        }
        let amendment = before.draft(changes, Timestamp(clock::now_us()) + 2 * CHANGE_LIMIT);
        before.check_changes(&amendment).context("the network would refuse this change")?;
        let (number, began_at) = (amendment.number, Instant::now());
        let entry = GovernanceEntry::Amend(self.approved_by_quorum(amendment, &before));
        let step = async || {
            let Some(governance) = self.governance().await? else { return Ok(None) };
            if governance.draft(Vec::new(), Timestamp(0)).number <= number {
                self.submit(entry.clone(), &governance_key(self.layout, 0)).await?;
            } else if governance.pending_amendment().is_none() {
                return Ok(governance.root().map(|last| last.height));
            } else if began_at.elapsed() > GO_WITHOUT_AFTER {
                self.go_without_absent(&governance).await?;
            }
            Ok(None)
        };
        let last = poll(&format!("amendment {number}"), step).await?;
        members::note_heirs(self.layout, leavers, newcomers)?;

        let has_new_block = async || {
            self.client.refresh().await?;
            let validators = self.client.validators();
            let statuses =
                join_all(validators.iter().map(|it| timeout(ANSWER_TIMEOUT, it.status()))).await;
            Ok(statuses
                .into_iter()
                .flatten()
                .flatten()
                .any(|it| it.executed_height > last)
                .then_some(()))
        };
        poll("the new committee's first block", has_new_block).await?;
        process::retire(self.layout, leavers).await?;
        self.count(strike, "amendments_in_force", 1)?;
        self.count(strike, "members_joined", newcomers.len() as u64)?;
        self.count(strike, "members_left", leavers.len() as u64)
    }

    async fn go_without_absent(&self, governance: &Governance) -> Result<()> {
        let strikes = Strike::published(self.layout)?;
        let is_absent = |it: &Member| {
            let hits =
                |strike: &&Strike| strike.hits(number_of(it)) && strike.is_on(clock::now_us());
            strikes.iter().filter(hits).any(|strike| !strike.kind().is_change())
        };
        let absent = governance.awaited().into_iter().filter(is_absent);
        let (Some(pending), members) =
            (governance.pending_amendment(), absent.map(|it| it.governance_key).collect())
        else {
            return Ok(());
        };
        let order = GoWithout { amendment: pending.hash, members };
        if governance.check_go_without(&order).is_ok() {
            let entry = GovernanceEntry::GoWithout(self.approved_by_quorum(order, governance));
            self.submit(entry, &governance_key(self.layout, 0)).await?;
        }
        Ok(())
    }

    fn approved_by_quorum<D: Document>(&self, document: D, governance: &Governance) -> Approved<D> {
        let configuration = governance.configuration();
        let signers = members::numbers(configuration).into_iter().take(configuration.quorum());
        let keys: Vec<_> = signers.map(|it| governance_key(self.layout, it)).collect();
        approved(document, governance, &keys)
    }

    /// Its outcome is not needed: the next look at the state shows whether it must be sent again.
    async fn submit(&self, entry: GovernanceEntry, submitter: &WalletKey) -> Result<()> {
        let (network, deadline) = (
            self.client.network().committee().network(),
            Timestamp(clock::now_us()) + ENTRY_LIFETIME,
        );
        let transfer =
            submitter.cosign(&entry.order(network, submitter.id(), deadline).unsigned()?)?;
        let _ = timeout(ENTRY_LIFETIME, self.client.submit(transfer)).await;
        Ok(())
    }

    /// As the first honest member that answers tells it. Asking f+1, as a real operator does, would
    /// be a load of its own when a hundred hosts poll.
    async fn governance(&self) -> Result<Option<Governance>> {
        let strikes = Strike::published(self.layout)?;
        let order = network::least_disturbed_first(self.layout, &strikes, clock::now_us());
        let (near, far): (Vec<u16>, _) = order
            .into_iter()
            .filter(|&it| !is_malicious(it, &strikes))
            .partition(|it| self.local.contains(it));
        for validator in near
            .into_iter()
            .chain(far)
            .filter_map(|it| network::validator(self.layout, &self.client, it))
        {
            if let Ok(Ok(governance)) = timeout(ANSWER_TIMEOUT, validator.governance()).await {
                return Ok(Some(governance));
            }
        }
        self.client.refresh().await?;
        Ok(None)
    }

    fn count(&self, strike: &Strike, name: &str, count: u64) -> Result<()> {
        let mut effects = self.effects.lock();
        effects.add(strike.index, name, count);
        effects.publish_as(self.layout, "operators")
    }
}

fn approved<'k, D: Document>(
    document: D,
    governance: &Governance,
    keys: impl IntoIterator<Item = &'k WalletKey>,
) -> Approved<D> {
    let mut approved = Approved::new(document);
    for key in keys {
        approved.add(approved.document.approve(governance.network(), key));
    }
    approved
}

/// Repeats `step` until it has a result.
async fn poll<T>(what: &str, step: impl AsyncFn() -> Result<Option<T>>) -> Result<T> {
    let began_at = Instant::now();
    loop {
        if let Some(result) = step().await? {
            return Ok(result);
        }
        ensure!(began_at.elapsed() < CHANGE_LIMIT, "{what} is stuck");
        sleep(POLL_INTERVAL).await;
    }
}

/// Has the signer make new keys, and puts their file beside that of the keys in force.
fn next_keys(config: &NodeConfig, network: NetworkId, entry: &Member) -> Result<Applicant> {
    let file_of =
        |key: tidewater_protocol::LinkKey| config.keys.with_added_extension(key.to_string());
    let in_force = Some(file_of(entry.link_key)).filter(|it| it.exists());
    let old = ValidatorKeys::read(in_force.as_ref().unwrap_or(&config.keys))?;
    let keys = Custody::successor(config, network, &old)?;
    keys.write(&file_of(keys.link_key()))?;
    Ok(Custody::applicant(config, network, &keys, entry.clone())?)
}
