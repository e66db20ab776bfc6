//! Who may read what.
//!
//! Anybody may submit, ask about an id, and read what verifying an answer takes. A wallet's data
//! takes its own [`Pass`], a currency's or a member's, and the log takes a member's.

use std::net::IpAddr;
use std::sync::OnceLock;
use std::time::SystemTime;

use axum::http::{HeaderMap, Uri};
use tidewater_protocol::{
    BoundPass, Configuration, Currency, Pass, PublicKey, Scope, Signatory, Timestamp,
    ValidatorPublicKey, WalletId,
};

use crate::error::CallError;
use crate::{ApiConfig, Backend, Caller, Unavailable};

/// What a call would reveal.
#[derive(Clone, Copy)]
pub(crate) enum Subject {
    /// Records, blocks or batches of all wallets.
    Log,
    /// A wallet's book, or its records in any currency.
    Wallet(WalletId),
    /// Its balance, settings or movements in one currency.
    Account(WalletId, Currency),
    /// Whether this account is frozen. Its issuer needs that to freeze it.
    Freeze(WalletId, Currency),
}

/// Why a read is not allowed.
#[derive(Clone, Copy, Debug, thiserror::Error)]
pub(crate) enum Denial {
    #[error(
        "this takes a pass: the wallet's for its own data, or a member's; see `tidewater pass`"
    )]
    NoPass,
    #[error("the pass is damaged, or is for another network")]
    Invalid,
    #[error("the pass has expired; make a new one with `tidewater pass`")]
    Expired,
    #[error("the pass opens only one wallet or currency, and this takes a member's")]
    TooNarrow,
    #[error("the key that signed the pass is not a present key of that wallet or of a member")]
    WrongKey,
    #[error("the pass is bound to another validator")]
    OtherValidator,
}

/// Whether a validator shows everything to everybody.
#[derive(Clone, Copy)]
pub(crate) enum Openness {
    Set(bool),
    /// A validator behind a proxy listens on loopback too, but then it publishes another address.
    WhileAllMembersAreOnLoopback,
}

impl Openness {
    pub fn of(config: &ApiConfig) -> Self {
        match config.open_reads {
            None if config.listen.ip().is_loopback() => Self::WhileAllMembersAreOnLoopback,
            setting => Self::Set(setting.unwrap_or(false)),
        }
    }

    fn holds(self, configuration: &Configuration) -> bool {
        match self {
            Self::Set(is_open) => is_open,
            Self::WhileAllMembersAreOnLoopback => {
                configuration.validators.iter().all(|member| is_on_loopback(&member.client_url))
            }
        }
    }
}

/// Whether a URL, or a host with its port, names this machine's loopback.
pub fn is_on_loopback(url: &str) -> bool {
    let url = url.parse::<Uri>().unwrap_or_default();
    let host = url.host().unwrap_or_default().trim_matches(['[', ']']);
    host == "localhost" || host.parse().is_ok_and(|address: IpAddr| address.is_loopback())
}

/// What one call has shown. A stream is judged again for each page, so it ends with its pass.
pub(crate) struct Permission {
    openness: Openness,
    pass: Result<Pass, Denial>,
    /// What was shown, if the pass came in this form.
    bound: Option<Box<BoundPass>>,
    /// Checked once, when it is first needed.
    signer: OnceLock<Option<PublicKey>>,
}

impl Permission {
    pub fn shown_in(headers: &HeaderMap, openness: Openness) -> Self {
        let text = headers.get(Pass::HEADER).map(|it| it.to_str().unwrap_or_default());
        let bound = text.and_then(|it| it.parse::<BoundPass>().ok()).map(Box::new);
        let pass = match &bound {
            Some(bound) => Ok(bound.pass),
            None => text.ok_or(Denial::NoPass).and_then(|it| it.parse().or(Err(Denial::Invalid))),
        };
        Self { openness, pass, bound, signer: OnceLock::new() }
    }

    pub async fn check(
        &self,
        subject: Subject,
        backend: &dyn Backend,
        caller: &Caller,
    ) -> Result<(), CallError> {
        let is_free = match subject {
            Subject::Log => caller.reads_all(),
            // No account can have a weak id. Clients read its balance to learn the ledger's time (K7).
            Subject::Wallet(wallet) | Subject::Account(wallet, _) => {
                wallet.is_weak() || caller.reads(wallet)
            }
            Subject::Freeze(wallet, _) => caller.reads(wallet),
        };
        let committee = backend.committee();
        if is_free || self.openness.holds(committee.configuration()) {
            return Ok(());
        }
        let pass = self.pass?;
        check_expiry(pass.expiry(), backend)?;
        if let Some(bound) = self.bound.as_ref().filter(|_| self.signer.get().is_none()) {
            check_audience(bound.audience, backend)?;
        }
        let key = self.signer.get_or_init(|| match &self.bound {
            Some(bound) => bound.signer(committee.network()),
            None => pass.signer(committee.network()),
        });
        let key = key.ok_or(Denial::Invalid)?;
        let is_members = || {
            (backend.governance().configuration().validators.iter())
                .any(|member| member.governance_key == key || member.link_key.0 == key.0)
        };
        let issuer_of = |currency| committee.currency(currency).map(|it| it.issuer);
        let (may_be_members, wallet) = match (pass.scope(), subject) {
            (Scope::Ledger, _) => (true, None),
            (
                Scope::Wallet(wallet),
                Subject::Wallet(owner) | Subject::Account(owner, _) | Subject::Freeze(owner, _),
            ) if owner == wallet => (false, Some(wallet)),
            (Scope::Wallet(wallet), Subject::Freeze(_, code))
                if issuer_of(code) == Some(wallet) =>
            {
                (false, Some(wallet))
            }
            (Scope::Currency(opened), Subject::Account(_, code) | Subject::Freeze(_, code))
                if code == opened =>
            {
                (true, issuer_of(code))
            }
            _ => return Err(Denial::TooNarrow.into()),
        };
        let is_right_key = match wallet {
            _ if may_be_members && is_members() => true,
            Some(wallet)
                if backend.are_present_keys(caller, [Signatory { wallet, key }].into()).await? =>
            {
                true
            }
            _ => {
                may_be_members
                    && backend.confirm_current(backend.now()).await.map(|()| is_members())?
            }
        };
        if is_right_key { Ok(()) } else { Err(Denial::WrongKey.into()) }
    }
}

pub(crate) fn check_expiry(expiry: Timestamp, backend: &dyn Backend) -> Result<(), Denial> {
    (expiry >= backend.date().max(SystemTime::now().into())).then_some(()).ok_or(Denial::Expired)
}

/// A key that no member has may be this one's last or next, so that is no denial.
pub(crate) fn check_audience(
    audience: ValidatorPublicKey,
    backend: &dyn Backend,
) -> Result<(), CallError> {
    let (committee, status) = (backend.committee(), backend.status());
    let index =
        committee.configuration().validators.iter().position(|it| it.public_key == audience);
    match index.filter(|_| status.epoch == committee.epoch()) {
        Some(index) if index == status.validator.as_usize() => Ok(()),
        Some(_) if status.validator.as_usize() < committee.size() => {
            Err(Denial::OtherValidator.into())
        }
        _ => Err(Unavailable::Behind.into()),
    }
}

#[cfg(test)]
mod tests {
    use tidewater_testkit::TestNetwork;

    use super::*;

    #[test]
    fn reads_are_open_by_default_only_if_the_whole_network_is_on_loopback() {
        for (listen, last_url, open_reads, is_open) in [
            ("127.0.0.1:1", "http://localhost:2", None, true),
            ("[::1]:1", "http://[::1]:2", None, true),
            ("127.0.0.1:1", "http://127.0.0.1:2", Some(false), false),
            ("127.0.0.1:1", "https://proxy.example.com", None, false),
            ("127.0.0.1:1", "https://localhost.example.com", None, false),
            ("127.0.0.1:1", "", None, false),
            ("0.0.0.0:1", "http://127.0.0.1:2", None, false),
            ("0.0.0.0:1", "https://bank.example.com", Some(true), true),
        ] {
            let mut configuration = TestNetwork::new(2).committee.configuration().clone();
            configuration.validators[0].client_url = "http://127.0.0.1:1".into();
            configuration.validators[1].client_url = last_url.into();
            let config = ApiConfig { open_reads, ..ApiConfig::on(listen.parse().unwrap()) };
            assert_eq!(Openness::of(&config).holds(&configuration), is_open, "{listen} {last_url}");
        }
    }
}
