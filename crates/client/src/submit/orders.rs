//! Orders, ready to sign: payments of several legs, changes of settings, and freezes.
//!
//! Each has a random reference, no memo, and a deadline half as far ahead as the network allows. Change
//! any of them, turn the order into an [`unsigned`] transfer, and let each party add its signature
//! with [`WalletKey::cosign`](tidewater_protocol::WalletKey::cosign).

use tidewater_protocol::{
    Action, Currency, Leg, Order, Policy, PublicKey, Reference, Setting, Settings, Signatory,
    Timestamp, Transfer, TransferError, WalletId,
};

use crate::{Client, ReadError};

impl Client {
    /// An order for whatever these signers agree on.
    pub async fn order_for(&self, signers: Vec<Signatory>, action: Action) -> Order {
        Order {
            network: self.network().committee().network(),
            reference: Reference(rand::random()),
            deadline: self.network().default_deadlines.note(self.deadline().await),
            signers,
            action,
            memo: Vec::new(),
            claims: Vec::new(),
            text: Vec::new(),
        }
    }

    /// A note, which uses up a key and pays nothing. Give it to an [`Outbox`](crate::Outbox), which adds its claim.
    pub async fn note(&self, signer: Signatory, key: Reference, memo: Vec<u8>) -> Order {
        Order { reference: key, memo, ..self.order_for(vec![signer], Action::Note).await }
    }

    pub(crate) async fn deadline(&self) -> Timestamp {
        // In this order, since asking for the time may bring news of a lower limit (G14).
        let now = self.now().await;
        (now + self.network().committee().parameters().max_deadline_ahead() / 2).not_claiming()
    }

    /// A payment whose legs all apply, or none. It asks the validators who must sign: each debited
    /// wallet and each credited one that requires consent, with the keys that they have now.
    /// A wallet that this client has no pass to read is taken to have changed no setting.
    /// Of a policy it lists the first keys: to choose others, use [`with_keys`].
    pub async fn draft(&self, legs: Vec<Leg>) -> Result<Order, ReadError> {
        Ok(self.order_for(self.parties(&legs, None).await?, Action::Pay { legs }).await)
    }

    /// A payee that is the `resolver` need not consent yet.
    pub(crate) async fn parties(
        &self,
        legs: &[Leg],
        resolver: Option<WalletId>,
    ) -> Result<Vec<Signatory>, ReadError> {
        let debited = legs.iter().map(|leg| (leg.from, leg.currency, true));
        let credited = legs.iter().map(|leg| (leg.to, leg.currency, false));
        let wallets = Vec::from_iter(debited.chain(credited.filter(|it| Some(it.0) != resolver)));
        let mut signers = Vec::<Signatory>::new();
        for (wallet, currency, is_debited) in wallets {
            if signers.iter().any(|signer| signer.wallet == wallet) {
                continue;
            }
            let (keys, consent) = match self.confirmed_settings(wallet, currency).await {
                Err(ReadError::Forbidden(_)) if !self.has_pass_for(wallet) => (vec![wallet], false),
                read => read.map(|it| (enough_keys(&it.statement), it.statement.consent))?,
            };
            let needed = if is_debited { keys.len() } else { consent.into() };
            signers.extend(keys[..needed].iter().map(|&key| Signatory { wallet, key }));
        }
        Ok(signers)
    }

    /// An order that changes a setting of a wallet. `owner` has its signing key or its recovery key,
    /// and a new key must sign as well. A wallet's first change locks a reserve in `currency`.
    /// Of a new policy, the first keys sign up to its threshold.
    pub async fn change(
        &self,
        owner: Signatory,
        currency: Currency,
        setting: Setting,
    ) -> Result<Order, ReadError> {
        let wallet = owner.wallet;
        let now = &self.confirmed_settings(wallet, currency).await?.statement;
        let is_recovery = now.recovery_key == Some(owner.key) && now.policy.is_none();
        let sequence = if is_recovery { now.recovery_sequence } else { now.sequence };
        let mut keys = Vec::from_iter([owner.key].into_iter().chain(setting.new_key()));
        if let Setting::Policy(Some(Policy { keys: new, threshold, .. })) = &setting {
            let needed = threshold.saturating_sub(new.contains(&owner.key).into());
            keys.extend(new.iter().filter(|&&key| key != owner.key).take(needed.into()));
        }
        let signers = keys.into_iter().map(|key| Signatory { wallet, key }).collect();
        Ok(self.order_for(signers, Action::Change { wallet, currency, sequence, setting }).await)
    }

    /// An order by which a currency's issuer freezes or thaws an account.
    pub async fn freeze(
        &self,
        issuer: Signatory,
        wallet: WalletId,
        currency: Currency,
        frozen: bool,
    ) -> Result<Order, ReadError> {
        let sequence = self.freeze_status(wallet, currency).await?.statement.0.count;
        Ok(self
            .order_for(vec![issuer], Action::Freeze { wallet, currency, sequence, frozen })
            .await)
    }

    /// An order by which a currency's issuer takes money from a frozen account, where the network allows that.
    pub async fn seize(
        &self,
        issuer: Signatory,
        wallet: WalletId,
        currency: Currency,
        amount: u64,
    ) -> Order {
        let leg = Leg { from: wallet, to: issuer.wallet, currency, amount };
        self.order_for(vec![issuer], Action::Seize { leg }).await
    }
}

/// The signing key, or the first of the policy up to its threshold.
fn enough_keys(settings: &Settings) -> Vec<PublicKey> {
    let first = |policy: &Policy| policy.keys[..policy.threshold.into()].to_vec();
    settings.policy.as_ref().map_or(vec![settings.signing_key], first)
}

/// The order with these keys of its policy to sign for `wallet`, in place of those that it lists.
pub fn with_keys(
    mut order: Order,
    wallet: WalletId,
    keys: impl IntoIterator<Item = PublicKey>,
) -> Order {
    let mut signers = Vec::new();
    for signer in keys.into_iter().map(|key| Signatory { wallet, key }) {
        signers.extend((!signers.contains(&signer)).then_some(signer));
    }
    signers.extend(order.signers.iter().filter(|signer| signer.wallet != wallet));
    if let Action::Change { setting, .. } = &order.action {
        signers.extend(setting.new_key().map(|key| Signatory { wallet, key }));
    }
    order.signers = signers;
    order
}

/// The order under the reference that this text gives, or `None` if [that refuses it](Reference::from_text).
/// A text that the reference's 16 bytes cannot show travels with it, and every member can read it.
pub fn with_reference(order: Order, text: &str) -> Option<Order> {
    let reference = Reference::from_text(text)?;
    Some(Order { reference, text: Reference::text_to_carry(text).into(), ..order })
}

/// The order with zeros in place of its signatures, as a plain transfer where that will do.
pub fn unsigned(order: &Order) -> Result<Transfer, TransferError> {
    order.shortest_unsigned()
}
