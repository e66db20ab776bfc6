//! What the feed says of a payment.

use itertools::Itertools;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use tidewater_client::LogRecord;
use tidewater_protocol::{
    Action, Committee, Currency, Digest, HoldTerms, Leg, Outcome, Reference, Transfer, TransferId,
    WalletId,
};
use utoipa::ToSchema;

use crate::corridor::{Bic, Code, Directory, Tags};
use crate::payee::{customer_in, customers_leg};
use crate::payment::rfc_3339;

/// One for each side of each leg.
pub(crate) const NUMBERS_PER_POSITION: i64 = 16;

/// One side of one leg of an applied payment, or of a step of a hold. `position`, `leg` and `side` name it.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub(crate) struct Movement {
    /// The payment's position in the log.
    pub position: u64,
    /// Which of its legs, from 0.
    pub leg: u8,
    pub side: Side,
    /// The watched wallet.
    #[schema(value_type = String)]
    pub wallet: WalletId,
    /// The wallet on the other side.
    #[schema(value_type = String)]
    pub counterparty: WalletId,
    /// A positive decimal, such as "25.00".
    pub amount: String,
    #[schema(value_type = String)]
    pub currency: Currency,
    /// The payer's reference, as text or as a UUID. Every step of a hold has the hold's.
    pub reference: String,
    /// The resolver's own name for the order by which it has ended a hold, if it gave one.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub resolver_reference: Option<String>,
    /// The payer's memo. One that is not UTF-8 is `0x` and hexadecimal digits.
    pub memo: String,
    /// The number of the payee's customer, if the address carried one.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub customer: Option<String>,
    /// Of a credit that has come through others, such as a provider: the wallet that has sent it.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>, nullable = false)]
    pub sender: Option<WalletId>,
    /// Of a credit: the firm that has sent it, if that was in the directory when this was filed.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub sender_bic: Option<Bic>,
    /// The hash of the payment's details, if the watched wallet has signed the order.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>, nullable = false)]
    pub details_hash: Option<Digest>,
    /// The `id` of the payment that it refunds, if the watched wallet has signed the order.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>, nullable = false)]
    pub refund_of: Option<TransferId>,
    /// Why it is refunded.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub reason: Option<Code>,
    /// The transfer's id, by which any validator gives its receipt.
    #[schema(value_type = String)]
    pub id: TransferId,
    /// When it took effect, in RFC 3339.
    pub time: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub step: Option<Step>,
    /// The id of the hold of which it is a step.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>, nullable = false)]
    pub hold: Option<TransferId>,
}

/// A hold debits its payer, and a release credits it. A settlement is a release, and then a payment.
/// With `seize`, the issuer has taken the money, and the reference is the issuer's.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Step {
    Hold,
    Settle,
    Release,
    Seize,
}

/// A row of the database.
pub(crate) struct MovementRow {
    /// Its place among all, from 1. That follows from the log alone, so a reader's `after` skips
    /// nothing in a database that was restored or made anew.
    pub number: i64,
    pub reference: Reference,
    /// Of one wallet. A position has only 16 numbers, so a wallet's part in a step of a hold shares one.
    pub movements: Vec<Movement>,
}

/// Whether the money left the wallet or came to it. Only a page's `holds` have `payee` or `resolver`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Side {
    Debit,
    Credit,
    Payee,
    Resolver,
}

/// Movements, oldest first.
#[derive(Debug, Default, Serialize, ToSchema)]
pub(crate) struct Page {
    #[schema(value_type = Vec<Movement>)]
    pub movements: Vec<Box<RawValue>>,
    /// The legs of new holds of which a watched wallet is a payee or the resolver. None of its money has moved.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    #[schema(value_type = Vec<Movement>)]
    pub holds: Vec<Box<RawValue>>,
    /// Give this as `after` to go on, now or later.
    pub next: i64,
}

impl Page {
    /// It takes the JSON as it was filed. In a text, those quotes would be escaped.
    pub fn push(&mut self, movement: Box<RawValue>) {
        let is_notice = [r#""side":"payee""#, r#""side":"resolver""#]
            .iter()
            .any(|it| movement.get().contains(it));
        if is_notice { &mut self.holds } else { &mut self.movements }.push(movement);
    }

    pub fn count(&self) -> usize {
        self.movements.len() + self.holds.len()
    }
}

impl Movement {
    /// A transfer that was sent again after a loss may have its old position, but not its old time.
    pub fn is_of(&self, record: &LogRecord) -> bool {
        record.transfer.id() == self.id && rfc_3339(record.date()) == self.time
    }
}

impl MovementRow {
    /// Those of a record that concern a watched wallet. If it ends a hold of theirs, it must have that.
    pub fn all_in(
        record: &LogRecord,
        committee: &Committee,
        directory: &Directory,
        is_watched: impl Fn(&WalletId) -> bool,
    ) -> Vec<Self> {
        let (transfer, mut entries) = (&record.transfer, Vec::<Self>::new());
        let legs = (0..).zip(transfer.legs()).filter(|_| record.outcome == Outcome::Applied);
        let sides = legs.flat_map(|(index, leg @ Leg { from, to, .. })| {
            [(from, to, Side::Debit, index, leg), (to, from, Side::Credit, index, leg)]
        });
        let notices = placed_by(record).into_iter().flat_map(notices_of);
        let watched = sides.chain(notices).filter(|it| is_watched(&it.0) && it.0 != WalletId::HELD);
        for (wallet, counterparty, side, leg, Leg { from, currency, amount, .. }) in watched {
            let rules = committee.currency(currency).expect("the receipt's epoch is known");
            let (id, memo) = (transfer.id(), transfer.memo_text());
            let reference = record.reference().expect("an ending has its hold");
            let action = transfer.action().ok();
            let (step, hold) = match action {
                _ if matches!(side, Side::Payee | Side::Resolver) => (None, Some(id)),
                Some(Action::Hold { .. }) => (Some(Step::Hold), Some(id)),
                Some(Action::Settle { hold, .. }) => (Some(Step::Settle), Some(hold)),
                Some(Action::Release { hold, .. }) => (Some(Step::Release), Some(hold)),
                Some(Action::Seize { .. }) => (Some(Step::Seize), None),
                _ => (None, None),
            };
            let held = action.iter().flat_map(Action::terms).flat_map(|terms| &terms.legs);
            let parties = Vec::from_iter(held.flat_map(|it| [it.from, it.to]));
            let is_spare =
                |&at: &usize| parties.get(at).is_none_or(|it| parties[..at].contains(it));
            let Some(place) = parties.iter().position(|&it| it == wallet).or_else(|| match side {
                Side::Resolver => (0..NUMBERS_PER_POSITION as usize).find(is_spare),
                _ => Some(2 * usize::from(leg) + side as usize),
            }) else {
                continue;
            };
            let number = record.position.0.cast_signed() * NUMBERS_PER_POSITION + place as i64 + 1;
            let agreed = record.hold.as_ref().unwrap_or(transfer);
            // Anybody can copy their words into a memo.
            let has_signed = agreed.signers().any(|it| it.wallet == wallet);
            let tags = if has_signed { Tags::of(transfer.memo()) } else { Tags::default() };
            let (refund_of, reason) = tags.refund.unzip();
            let legs = || placed_by(record).map_or_else(|| transfer.legs().collect(), |it| it.legs);
            let sender = (!matches!(side, Side::Debit) && from != WalletId::HELD)
                .then(|| sender_of(&legs(), leg.into()));
            let movement = Movement {
                position: record.position.0,
                leg,
                side,
                wallet,
                counterparty,
                amount: rules.format_amount(amount),
                currency,
                reference: agreed.reference_text(),
                resolver_reference: record.resolver_reference().map(|_| transfer.reference_text()),
                // What comes back to the payer is for none of its own customers.
                customer: customer_of(transfer, leg.into()).filter(|_| from != WalletId::HELD),
                sender: sender.filter(|&it| it != from),
                sender_bic: sender.and_then(|it| directory.owner(it)).map(|it| it.bic.clone()),
                details_hash: tags.details,
                refund_of,
                reason,
                memo,
                id,
                time: rfc_3339(record.date()),
                step,
                hold,
            };
            match entries.iter_mut().find(|it| it.number == number) {
                Some(entry) => entry.movements.push(movement),
                None => entries.push(Self { number, reference, movements: vec![movement] }),
            }
        }
        entries
    }
}

fn placed_by(record: &LogRecord) -> Option<HoldTerms> {
    let is_held = record.transfer.legs().next()?.to == WalletId::HELD;
    (is_held && record.outcome == Outcome::Applied)
        .then(|| record.transfer.action().ok()?.terms().cloned())?
}

/// A payee is told of its legs, and the resolver of all. One that also pays has its debit.
fn notices_of(
    HoldTerms { legs, resolver, .. }: HoldTerms,
) -> Vec<(WalletId, WalletId, Side, u8, Leg)> {
    let all = (0..).zip(&legs).flat_map(|(index, &leg)| {
        let payee = (leg.to != resolver).then_some((leg.to, leg.from, Side::Payee, index, leg));
        payee.into_iter().chain([(resolver, leg.from, Side::Resolver, index, leg)])
    });
    all.filter(|it| legs.iter().all(|leg| leg.from != it.0)).collect()
}

/// The payer of the first leg, who has proposed the order. A settlement's first legs only end its hold.
pub(crate) fn first_payer(legs: &[Leg]) -> Option<WalletId> {
    legs.iter().map(|it| it.from).find(|&it| it != WalletId::HELD)
}

/// The first payer, if earlier legs lead from that to this leg's payer, and else this leg's payer. No order
/// of the legs can name a third wallet, which may only have sold something to one of those.
pub(crate) fn sender_of(legs: &[Leg], index: usize) -> WalletId {
    let mut reached = Vec::from_iter(first_payer(legs));
    for leg in &legs[..index] {
        if reached.contains(&leg.from) {
            reached.push(leg.to);
        }
    }
    if reached.contains(&legs[index].from) { reached[0] } else { legs[index].from }
}

/// The customer for whom this leg is meant. All of a hold's legs count, whatever is settled of them.
fn customer_of(order: &Transfer, leg: usize) -> Option<String> {
    let memo = order.memo_text();
    let (customer, action) = (customer_in(&memo)?, order.action().ok()?);
    let legs = action.terms().map_or_else(|| order.legs().collect(), |it| it.legs.clone());
    let leg = match &action {
        // It gives all back, and then pays the legs of which it settles anything.
        Action::Settle { amounts, .. } => {
            amounts.iter().positions(|&it| it > 0).nth(leg.checked_sub(legs.len())?)?
        }
        _ => leg,
    };
    (customers_leg(&legs, &memo)? == leg).then_some(customer)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_order_of_legs_names_a_sender_that_is_neither_the_first_payer_nor_the_legs_own() {
        let wallets = [0, 1, 2, 3].map(|it| tidewater_testkit::wallet_key(it).id());
        let leg = |it: usize| Leg {
            from: wallets[it % 4],
            to: wallets[it / 4 % 4],
            currency: Currency::USD,
            amount: 1,
        };
        for number in 0..1 << 16 {
            let legs = [0, 4, 8, 12].map(|shift| leg(number >> shift));
            assert!([legs[0].from, legs[3].from].contains(&sender_of(&legs, 3)), "{legs:?}");
        }
        let chain = [leg(4), leg(1 + 8), leg(2 + 12)];
        assert_eq!(sender_of(&chain, 2), wallets[0]);
        assert_eq!(sender_of(&[chain[0], chain[2]], 1), wallets[2]);
    }
}
