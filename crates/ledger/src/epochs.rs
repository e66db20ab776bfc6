//! The ledger's part in governance: it keeps the state, and says which block ends an epoch.
//!
//! The ledger moves into the next epoch as it finishes the last block. It cannot tell in which epoch
//! a block was ordered, so its caller must drop the old epoch's later blocks.

use std::sync::Arc;

use tidewater_protocol::{
    BlockResults, Change, Governance, GovernanceEntry, GovernanceError, Handover, PublicKey,
    WalletId,
};

use crate::Ledger;
use crate::controls::{Control, Controls};
use crate::cuts::Cuts;
use crate::guards::term_of_guard;
use crate::wallet_hash::WalletHash;

impl Ledger {
    /// What is in force and what is pending, after the last final block.
    pub fn governance(&self) -> &Arc<Governance> {
        let tentative = self.recent.at(self.head.height.next());
        tentative.map_or(&self.governance, |block| &block.governance_before)
    }

    /// See [`Governance::void_early_movers_declarations`].
    pub fn void_early_movers_declarations(&mut self) {
        Arc::make_mut(&mut self.governance).void_early_movers_declarations();
    }

    /// The handover, if the last final block is the last of its epoch.
    pub fn head_handover(&self) -> Option<Handover> {
        handover_after(&self.head, self.governance(), self.final_cuts())
    }

    /// The handover, if the last finished block, tentative or final, is the last of its epoch.
    pub fn tip_handover(&self) -> Option<Handover> {
        handover_after(&self.tip, &self.governance, &self.cuts)
    }

    /// Says why an entry would be rejected, if it came right after the last final block.
    pub fn check_governance(
        &self,
        submitter: PublicKey,
        entry: &GovernanceEntry,
    ) -> Result<(), GovernanceError> {
        check_new_issuers(entry, self.governance(), &self.controls)?;
        self.governance().check(submitter, entry, self.head.timestamp)
    }

    pub(crate) fn set_governance(&mut self, governance: Arc<Governance>) {
        self.accounts.set_currencies(&governance.configuration().currencies);
        self.governance = governance;
    }

    /// Ends the epoch with the tip, and makes the changes that touch wallets (G7, G12).
    pub(crate) fn hand_over(&mut self) {
        let currencies = &self.governance.configuration().currencies;
        let mut issuers: Vec<_> = currencies.iter().map(|it| it.issuer).collect();
        let is_early = self.governance.configuration().is_early();
        let guard = term_of_guard(&self.governance, self.tip.timestamp);
        let changes = Arc::make_mut(&mut self.governance).hand_over(self.tip);
        self.set_governance(self.governance.clone());
        for change in changes {
            match change {
                Change::AddCurrency { rules, .. } => {
                    let key = self.accounts.key_of(WalletHash::of(&rules.issuer), rules.currency);
                    self.accounts.open(key.expect("the currency has been added"));
                    if !issuers.contains(&rules.issuer) {
                        issuers.push(rules.issuer);
                        self.amend(rules.issuer, |it| it.recovery_key = Some(rules.recovery_key));
                    }
                }
                Change::ResetIssuer { issuer, signing_key, recovery_key } => {
                    let was_guarded =
                        self.references.guards(&self.controls.copy_of(issuer), self.tip.timestamp);
                    self.amend(issuer, |it| {
                        let numbers = (it.sequence, it.recovery_sequence);
                        it.reset(signing_key, recovery_key);
                        if is_early {
                            it.count_as_early(numbers, None);
                        }
                    });
                    if was_guarded {
                        self.references.keep_guard(&self.controls.copy_of(issuer), guard);
                    }
                }
                _ => {}
            }
        }
    }

    /// Only an entry can make an amendment ready, so this block has a position to record it under.
    fn amend(&mut self, wallet: WalletId, change: impl FnOnce(&mut Control)) {
        let mut control = self.controls.copy_of(wallet);
        change(&mut control);
        let block = self.recent.newest().expect("a block has begun");
        block.undo_log.put_control(&mut self.controls, wallet, control);
    }
}

pub(crate) fn handover_after(
    block: &BlockResults,
    governance: &Governance,
    cuts: &Cuts,
) -> Option<Handover> {
    let handover = (governance.root() == Some(block)).then(|| governance.handover())??;
    Some(Handover { results_root: cuts.results_root(), ..handover })
}

/// A wallet consents to become an issuer with its first key. That proves nothing once the wallet has
/// replaced the key, perhaps because it was stolen (G7).
pub(crate) fn check_new_issuers(
    entry: &GovernanceEntry,
    governance: &Governance,
    controls: &Controls,
) -> Result<(), GovernanceError> {
    let GovernanceEntry::Amend(amendment) = entry else { return Ok(()) };
    for change in &amendment.document.changes {
        if let Change::AddCurrency { rules, .. } = change
            && !governance.configuration().is_issuer(rules.issuer)
            && controls.get(WalletHash::of(&rules.issuer)).is_some_and(Control::has_settings)
        {
            let reason = format!("{} has changed its settings; use a new wallet", rules.issuer);
            return Err(GovernanceError::Unworkable(reason));
        }
    }
    Ok(())
}

/// Drops the pending amendment if it would make an issuer of a wallet that has just made its first
/// change (G7). To reject the change instead would keep the owner from defending the wallet.
pub(crate) fn withdraw_consent_to_issue(wallet: WalletId, governance: &mut Arc<Governance>) {
    let names_wallet = |change: &Change| matches!(change, Change::AddCurrency { rules, .. } if rules.issuer == wallet);
    if !governance.configuration().is_early()
        && governance
            .pending_amendment()
            .is_some_and(|it| it.amendment.changes.iter().any(names_wallet))
    {
        Arc::make_mut(governance).drop_amendment();
    }
}
