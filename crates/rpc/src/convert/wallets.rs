//! The questions about one wallet, and their answers. An answer does not repeat its question.

use tidewater_protocol::{Balance, DailyLimit, HoldStatus, Policy, Position, Settings};

use super::field::{Field, answer, message, travel};
use super::{Malformed, required};
use crate::{
    BalanceAnswer, BalanceQuery, HoldAnswer, HoldQuery, SettingsAnswer, SettingsQuery,
    StatementPage, StatementQuery, proto,
};

message!(BalanceQuery as GetBalanceRequest {
    wallet, currency, height, next, signed, challenge, debits, supply, freeze;
    until as until_us
});
answer!(
    BalanceAnswer { cursor, share } as GetBalanceResponse,
    balance: Balance { amount, count, height; timestamp as timestamp_us, date as date_us },
    asked by BalanceQuery { wallet, currency }
);

message!(SettingsQuery as GetSettingsRequest { wallet, currency, height, signed });
answer!(
    SettingsAnswer { share } as GetSettingsResponse,
    settings: Settings {
        signing_key, recovery_key, consent, sequence, recovery_sequence, locked, frozen,
        freeze_sequence, height, held, policy, spent_today;
        timestamp as timestamp_us
    },
    asked by SettingsQuery { wallet, currency }
);

message!(Policy as Policy { keys, threshold, daily_limits });
message!(DailyLimit as DailyLimit { currency, amount });
travel!(Policy as proto::Policy, |it| it.into(), it.try_into().ok());
travel!(DailyLimit as proto::DailyLimit, |it| it.into(), it.try_into().ok());

message!(HoldQuery as GetHoldRequest { id, height, signed });
answer!(
    HoldAnswer { share } as GetHoldResponse,
    status: HoldStatus { open, height; timestamp as timestamp_us },
    asked by HoldQuery { id }
);

message!(StatementQuery as GetStatementRequest {
    wallet, currency, cursor, limit, proofs, debits;
    near as near_height, since as since_us, until as until_us
});

impl From<StatementPage> for proto::GetStatementResponse {
    fn from(page: StatementPage) -> Self {
        let next_cursor = page.next_cursor.map(|cursor| cursor.0);
        Self { page: Some(page.records.into()), next_cursor }
    }
}

impl TryFrom<proto::GetStatementResponse> for StatementPage {
    type Error = Malformed;

    fn try_from(message: proto::GetStatementResponse) -> Result<Self, Malformed> {
        let next_cursor = message.next_cursor.map(Position);
        Ok(Self { records: required(message.page, "page")?, next_cursor })
    }
}
