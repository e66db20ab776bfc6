//! What the feed says of a payment.

use serde::{Deserialize, Serialize};
use tidewater_client::LogRecord;
use tidewater_protocol::{Committee, Currency, Leg, Outcome, Reference, TransferId, WalletId};
use utoipa::ToSchema;

use crate::payee::customer_in;
use crate::payment::rfc_3339;

/// One side of one leg of an applied payment. `position`, `leg` and `side` name it.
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
    /// The payer's reference, as text or as a UUID.
    pub reference: String,
    /// The payer's memo. One that is not UTF-8 is `0x` and hexadecimal digits.
    pub memo: String,
    /// The number of the payee's customer, if the address carried one.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub customer: Option<String>,
    /// The transfer's id, by which any validator gives its receipt.
    #[schema(value_type = String)]
    pub id: TransferId,
    /// When it took effect, in RFC 3339.
    pub time: String,
}

/// Whether the money left the wallet or came to it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Side {
    Debit,
    Credit,
}

/// Movements, oldest first.
#[derive(Debug, Serialize, ToSchema)]
pub(crate) struct Page {
    pub movements: Vec<Movement>,
    /// Give this as `after` to go on, now or later.
    pub next: i64,
}

impl Movement {
    /// Its place among all movements, from 1. That follows from the log alone, so a reader's `after`
    /// skips nothing in a database that was restored or made anew. A payment has up to eight legs.
    pub fn number(&self) -> i64 {
        (self.position.cast_signed() * 8 + i64::from(self.leg)) * 2 + self.side as i64 + 1
    }

    /// Those of a record that concern a watched wallet, each with its reference.
    pub fn all_in(
        record: &LogRecord,
        committee: &Committee,
        is_watched: impl Fn(&WalletId) -> bool,
    ) -> impl Iterator<Item = (Reference, Self)> {
        let transfer = &record.transfer;
        let legs = (0..).zip(transfer.legs()).filter(|_| record.outcome == Outcome::Applied);
        let sides = legs.flat_map(|(index, leg @ Leg { from, to, .. })| {
            [(from, to, Side::Debit, index, leg), (to, from, Side::Credit, index, leg)]
        });
        let watched = sides.filter(move |(wallet, ..)| is_watched(wallet));
        watched.map(|(wallet, counterparty, side, leg, Leg { currency, amount, .. })| {
            let rules = committee.currency(currency).expect("the receipt's epoch is known");
            let memo = transfer.memo_text();
            let movement = Self {
                position: record.position.0,
                leg,
                side,
                wallet,
                counterparty,
                amount: rules.format_amount(amount),
                currency,
                reference: transfer.reference().to_text(),
                customer: customer_in(&memo),
                memo,
                id: transfer.id(),
                time: rfc_3339(record.date()),
            };
            (transfer.reference(), movement)
        })
    }
}
