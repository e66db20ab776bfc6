//! The questions about one wallet, and their answers. An answer does not repeat its question.

use tidewater_protocol::{
    Balance, Currency, DailyLimit, Height, HoldStatus, Policy, Position, Settings, Timestamp,
};

use super::{Malformed, copy, fixed, required};
use crate::{
    BalanceAnswer, BalanceQuery, HoldAnswer, HoldQuery, SettingsAnswer, SettingsQuery,
    StatementPage, StatementQuery, proto,
};

fn currency(code: &str) -> Result<Currency, Malformed> {
    code.parse().map_err(|_| Malformed("currency"))
}

impl From<BalanceQuery> for proto::GetBalanceRequest {
    fn from(query: BalanceQuery) -> Self {
        Self {
            wallet: copy(&query.wallet.0),
            currency: query.currency.into(),
            height: query.height.map(|height| height.0),
            until_us: query.until.map(|until| until.0),
            next: query.next.map(|next| next.0),
            signed: query.signed,
            challenge: query.challenge.map(|challenge| copy(&challenge.0)),
            debits: query.debits,
            supply: query.supply,
            freeze: query.freeze,
        }
    }
}

impl TryFrom<proto::GetBalanceRequest> for BalanceQuery {
    type Error = Malformed;

    fn try_from(message: proto::GetBalanceRequest) -> Result<Self, Malformed> {
        Ok(Self {
            wallet: fixed(&message.wallet, "wallet")?,
            currency: currency(&message.currency)?,
            height: message.height.map(Height),
            until: message.until_us.map(Timestamp),
            next: message.next.map(Position),
            signed: message.signed,
            challenge: message.challenge.map(|it| fixed(&it, "challenge")).transpose()?,
            debits: message.debits,
            supply: message.supply,
            freeze: message.freeze,
        })
    }
}

impl From<BalanceAnswer> for proto::GetBalanceResponse {
    fn from(BalanceAnswer { balance, cursor, share }: BalanceAnswer) -> Self {
        Self {
            amount: balance.amount,
            count: balance.count,
            height: balance.height.0,
            timestamp_us: balance.timestamp.0,
            date_us: balance.date.map(|it| it.0),
            cursor: cursor.map(|cursor| cursor.0),
            share: share.map(Into::into),
        }
    }
}

impl BalanceAnswer {
    /// Reads the response to `query`.
    pub fn decode(
        query: &BalanceQuery,
        message: proto::GetBalanceResponse,
    ) -> Result<Self, Malformed> {
        let balance = Balance {
            wallet: query.wallet,
            currency: query.currency,
            amount: message.amount,
            count: message.count,
            height: Height(message.height),
            timestamp: Timestamp(message.timestamp_us),
            date: message.date_us.map(Timestamp),
        };
        let share = message.share.map(TryInto::try_into).transpose()?;
        Ok(Self { balance, cursor: message.cursor.map(Position), share })
    }
}

impl From<SettingsQuery> for proto::GetSettingsRequest {
    fn from(query: SettingsQuery) -> Self {
        Self {
            wallet: copy(&query.wallet.0),
            currency: query.currency.into(),
            height: query.height.map(|height| height.0),
            signed: query.signed,
        }
    }
}

impl TryFrom<proto::GetSettingsRequest> for SettingsQuery {
    type Error = Malformed;

    fn try_from(message: proto::GetSettingsRequest) -> Result<Self, Malformed> {
        Ok(Self {
            wallet: fixed(&message.wallet, "wallet")?,
            currency: currency(&message.currency)?,
            height: message.height.map(Height),
            signed: message.signed,
        })
    }
}

impl From<SettingsAnswer> for proto::GetSettingsResponse {
    fn from(SettingsAnswer { settings, share }: SettingsAnswer) -> Self {
        Self {
            signing_key: copy(&settings.signing_key.0),
            recovery_key: settings.recovery_key.map(|key| copy(&key.0)),
            consent: settings.consent,
            sequence: settings.sequence,
            recovery_sequence: settings.recovery_sequence,
            locked: settings.locked,
            frozen: settings.frozen,
            freeze_sequence: settings.freeze_sequence,
            height: settings.height.0,
            timestamp_us: settings.timestamp.0,
            held: settings.held,
            policy: settings.policy.map(Into::into),
            spent_today: settings.spent_today,
            share: share.map(Into::into),
        }
    }
}

impl SettingsAnswer {
    /// Reads the response to `query`.
    pub fn decode(
        query: &SettingsQuery,
        message: proto::GetSettingsResponse,
    ) -> Result<Self, Malformed> {
        let recovery_key = message.recovery_key.map(|key| fixed(&key, "recovery key"));
        let settings = Settings {
            wallet: query.wallet,
            currency: query.currency,
            signing_key: fixed(&message.signing_key, "signing key")?,
            recovery_key: recovery_key.transpose()?,
            consent: message.consent,
            sequence: message.sequence,
            recovery_sequence: message.recovery_sequence,
            locked: message.locked,
            frozen: message.frozen,
            freeze_sequence: message.freeze_sequence,
            height: Height(message.height),
            timestamp: Timestamp(message.timestamp_us),
            held: message.held,
            policy: message.policy.map(TryInto::try_into).transpose()?,
            spent_today: message.spent_today,
        };
        Ok(Self { settings, share: message.share.map(TryInto::try_into).transpose()? })
    }
}

impl From<Policy> for proto::Policy {
    fn from(policy: Policy) -> Self {
        let limit = |DailyLimit { currency, amount }| proto::DailyLimit {
            currency: currency.into(),
            amount,
        };
        Self {
            keys: policy.keys.iter().map(|key| copy(&key.0)).collect(),
            threshold: policy.threshold.into(),
            daily_limits: policy.daily_limits.into_iter().map(limit).collect(),
        }
    }
}

impl TryFrom<proto::Policy> for Policy {
    type Error = Malformed;

    fn try_from(message: proto::Policy) -> Result<Self, Malformed> {
        let limit = |it: &proto::DailyLimit| {
            Ok(DailyLimit { currency: currency(&it.currency)?, amount: it.amount })
        };
        Ok(Self {
            keys: message.keys.iter().map(|key| fixed(key, "key")).collect::<Result<_, _>>()?,
            threshold: message.threshold.try_into().map_err(|_| Malformed("threshold"))?,
            daily_limits: message.daily_limits.iter().map(limit).collect::<Result<_, _>>()?,
        })
    }
}

impl From<HoldQuery> for proto::GetHoldRequest {
    fn from(HoldQuery { id, height, signed }: HoldQuery) -> Self {
        Self { id: copy(&id.0), height: height.map(|height| height.0), signed }
    }
}

impl TryFrom<proto::GetHoldRequest> for HoldQuery {
    type Error = Malformed;

    fn try_from(message: proto::GetHoldRequest) -> Result<Self, Malformed> {
        let proto::GetHoldRequest { id, height, signed } = message;
        Ok(Self { id: fixed(&id, "id")?, height: height.map(Height), signed })
    }
}

impl From<HoldAnswer> for proto::GetHoldResponse {
    fn from(HoldAnswer { status, share }: HoldAnswer) -> Self {
        let HoldStatus { open, height, timestamp, .. } = status;
        Self { open, height: height.0, timestamp_us: timestamp.0, share: share.map(Into::into) }
    }
}

impl HoldAnswer {
    /// Reads the response to `query`.
    pub fn decode(query: &HoldQuery, message: proto::GetHoldResponse) -> Result<Self, Malformed> {
        let (height, timestamp) = (Height(message.height), Timestamp(message.timestamp_us));
        let status = HoldStatus { id: query.id, open: message.open, height, timestamp };
        Ok(Self { status, share: message.share.map(TryInto::try_into).transpose()? })
    }
}

impl From<StatementQuery> for proto::GetStatementRequest {
    fn from(query: StatementQuery) -> Self {
        Self {
            wallet: copy(&query.wallet.0),
            currency: query.currency.into(),
            cursor: query.cursor.map(|cursor| cursor.0),
            near_height: query.near.map(|height| height.0),
            limit: query.limit.try_into().unwrap_or(u32::MAX),
            proofs: query.proofs,
            since_us: query.since.map(|since| since.0),
            until_us: query.until.map(|until| until.0),
            debits: query.debits,
        }
    }
}

impl TryFrom<proto::GetStatementRequest> for StatementQuery {
    type Error = Malformed;

    fn try_from(message: proto::GetStatementRequest) -> Result<Self, Malformed> {
        Ok(Self {
            wallet: fixed(&message.wallet, "wallet")?,
            currency: currency(&message.currency)?,
            cursor: message.cursor.map(Position),
            near: message.near_height.map(Height),
            limit: message.limit as usize,
            proofs: message.proofs,
            since: message.since_us.map(Timestamp),
            until: message.until_us.map(Timestamp),
            debits: message.debits,
        })
    }
}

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
