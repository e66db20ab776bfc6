//! Which keys speak for a wallet, and what too few of them may spend.

use hashbrown::HashMap;
use tidewater_protocol::Rejection::ApprovalRequired;
use tidewater_protocol::{Currency, Leg, Policy, Setting, Signatory, Timestamp, WalletId};

use super::{Failure, Replay, unless_any};

/// A wallet with a policy.
pub(super) struct Guarded {
    pub policy: Policy,
    /// By day and currency.
    spent: HashMap<(u64, Currency), u64>,
}

fn day(time: Timestamp) -> u64 {
    time.0 / 1_000_000 / 60 / 60 / 24
}

impl Guarded {
    pub fn by(policy: &Policy) -> Self {
        Self { policy: policy.clone(), spent: HashMap::new() }
    }

    pub fn spent(&self, currency: Currency, now: Timestamp) -> u64 {
        self.spent.get(&(day(now), currency)).copied().unwrap_or(0)
    }
}

/// The signers but for a single new key, if the new keys have signed as they must.
pub(super) fn approvers_of_change<'a>(
    wallet: WalletId,
    signers: &'a [Signatory],
    setting: &Setting,
) -> Option<&'a [Signatory]> {
    let approvers = match *setting {
        Setting::SigningKey(key) | Setting::RecoveryKey(key) => {
            signers.strip_suffix(&[Signatory { wallet, key }])?
        }
        Setting::Policy(Some(ref policy)) if is_short(policy, wallet, signers) => return None,
        _ => signers,
    };
    (!approvers.is_empty() && signers.iter().all(|it| it.wallet == wallet)).then_some(approvers)
}

fn is_short(policy: &Policy, wallet: WalletId, signers: &[Signatory]) -> bool {
    let present = policy.keys.iter().filter(|&&key| signers.contains(&Signatory { wallet, key }));
    present.count() < policy.threshold.into()
}

impl Replay {
    /// Whether keys have signed for the wallet, and only such as control it just now.
    pub(super) fn is_signed_by(&self, wallet: WalletId, signers: &[Signatory]) -> bool {
        let sole = [self.wallet(wallet).signing_key];
        let keys = self.policies.get(&wallet).map_or(&sole[..], |it| &it.policy.keys);
        let mut own = signers.iter().filter(|signer| signer.wallet == wallet).peekable();
        own.peek().is_some() && own.all(|signer| keys.contains(&signer.key))
    }

    pub(super) fn is_short_of_keys(&self, wallet: WalletId, signers: &[Signatory]) -> bool {
        self.policies.get(&wallet).is_some_and(|it| is_short(&it.policy, wallet, signers))
    }

    pub(super) fn may_change(&self, approvers: &[Signatory], setting: &Setting) -> bool {
        let Signatory { wallet: id, key } = approvers[0];
        let is_new = |it: &Signatory| matches!(setting, Setting::Policy(Some(new)) if new.keys.contains(&it.key));
        let is_present = |it: &Signatory| self.is_signed_by(id, &[*it]);
        if self.policies.contains_key(&id) {
            return approvers.iter().any(is_present)
                && approvers.iter().all(|it| is_present(it) || is_new(it));
        }
        let is_grave = matches!(setting, Setting::RecoveryKey(_) | Setting::Policy(_));
        let may_lead = match self.wallet(id).recovery_key {
            Some(recovery_key) if is_grave || recovery_key == key => recovery_key == key,
            _ => is_present(&approvers[0]),
        };
        may_lead && approvers[1..].iter().all(is_new)
    }

    /// Lets an order have its `effect`, if each leg fits the daily limit of the wallet beside it.
    pub(super) fn within_limits(
        &mut self,
        legs: &[(Option<WalletId>, Leg)],
        now: Timestamp,
        effect: impl FnOnce(&mut Self) -> Result<(), Failure>,
    ) -> Result<(), Failure> {
        let mut totals = HashMap::<_, u128>::new();
        for (index, &(wallet, Leg { currency, amount, .. })) in (0..).zip(legs) {
            let Some(wallet) = wallet else { continue };
            let guarded = &self.policies[&wallet];
            let total =
                totals.entry((wallet, currency)).or_insert(guarded.spent(currency, now).into());
            *total += u128::from(amount);
            let limit = guarded.policy.daily_limits.iter().find(|it| it.currency == currency);
            unless_any(
                index,
                [(*total > limit.map_or(0, |it| it.amount.into()), ApprovalRequired)],
            )?;
        }
        effect(self)?;
        for ((wallet, currency), total) in totals {
            let guarded = self.policies.get_mut(&wallet).expect("it was found above");
            guarded.spent.insert((day(now), currency), total as u64);
        }
        Ok(())
    }
}
