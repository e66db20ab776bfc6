//! The balances of the connector's own wallets, and the webhook that hears when they run low.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::str::FromStr;

use serde::Serialize;
use tidewater_client::{Findings, ReadError, Survey};
use tidewater_protocol::{Currency, WalletId};
use utoipa::ToSchema;

use crate::condition::Condition;
use crate::payment::rfc_3339;
use crate::{Payer, RETRY_DELAY, Webhook};

type Account = (WalletId, Currency);

/// Balances after one block, which f+1 validators have signed.
#[derive(Serialize, ToSchema)]
pub(crate) struct Balances {
    /// They count every movement before this position, and no other.
    next_position: u64,
    /// That block's date, in RFC 3339.
    time: String,
    balances: Vec<Balance>,
}

#[derive(Serialize, ToSchema)]
struct Balance {
    #[schema(value_type = String)]
    wallet: WalletId,
    #[schema(value_type = String)]
    currency: Currency,
    /// A decimal, such as "25.00". What is on hold has left it.
    amount: String,
    /// How many applied transfers the account has had.
    count: u64,
}

/// The amount and the count of each account that has had any money.
fn accounts_in(findings: &Findings) -> BTreeMap<Account, (u64, u64)> {
    let all =
        findings.summaries().flat_map(|it| it.accounts.iter().map(|account| (it.wallet, account)));
    all.map(|(wallet, it)| ((wallet, it.currency), (it.amount, it.count))).collect()
}

impl Payer {
    pub(crate) fn survey(&self) -> Survey {
        let group = self.group.iter().map(|it| it.0).filter(|it| !self.wallets.contains_key(it));
        self.client.survey(&Vec::from_iter(self.wallets.keys().copied().chain(group)))
    }

    pub(crate) async fn balances(&self, survey: &Survey) -> Result<Balances, ReadError> {
        let findings = survey.read().await?;
        let mut accounts = accounts_in(&findings);
        // The feed does not watch a group wallet that is none of the others.
        accounts.retain(|it, _| self.wallets.contains_key(&it.0));
        self.describe(&findings, accounts).await
    }

    async fn describe(
        &self,
        findings: &Findings,
        accounts: BTreeMap<Account, (u64, u64)>,
    ) -> Result<Balances, ReadError> {
        let time = rfc_3339(self.client.date_of(findings).await?);
        let committee = self.client.network().committee();
        let balance = |((wallet, currency), (amount, count))| {
            let rules = committee.currency(currency).expect("the signers' epoch is known");
            Balance { wallet, currency, amount: rules.format_amount(amount), count }
        };
        let balances = accounts.into_iter().map(balance).collect();
        Ok(Balances { next_position: findings.status.log_length.0, time, balances })
    }
}

/// An amount below which a balance is low, as `USD=1000.00` or `tw1…:USD=1000.00`.
#[derive(Clone, Debug)]
pub struct Threshold(Option<WalletId>, Currency, String);

impl FromStr for Threshold {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (account, amount) = text.split_once('=').ok_or("give one such as USD=1000.00")?;
        let (wallet, currency) =
            account.split_once(':').map_or((None, account), |it| (Some(it.0), it.1));
        let wallet = wallet.map(WalletId::from_str).transpose().map_err(|it| it.to_string())?;
        Ok(Self(wallet, Currency::from_str(currency).map_err(|it| it.to_string())?, amount.into()))
    }
}

/// Tells a URL which balances are low: at the start, and whenever that changes.
pub struct LowBalances {
    webhook: Webhook,
    /// In minor units. A wallet's own comes before the one for all wallets that have such an account.
    thresholds: BTreeMap<(Option<WalletId>, Currency), u64>,
}

impl LowBalances {
    /// It fails for a wallet, a currency or an amount that cannot be meant.
    pub async fn new(
        webhook: Webhook,
        given: Vec<Threshold>,
        payer: &Payer,
    ) -> Result<Self, String> {
        let mut thresholds = BTreeMap::new();
        for Threshold(wallet, currency, amount) in given {
            if wallet.is_some() || payer.wallets.is_empty() {
                payer.canceller(wallet)?;
            }
            let rules = payer.client.currency(currency).await.map_err(|it| it.to_string())?;
            let least = rules
                .parse_amount(&amount)
                .map_err(|why| format!("{amount} is not an amount of {currency}: {why}"))?;
            if thresholds.insert((wallet, currency), least).is_some() {
                return Err(format!("there are two for the same accounts in {currency}"));
            }
        }
        Ok(Self { webhook, thresholds })
    }

    pub(crate) async fn watch(&self, payer: &Payer, condition: &Condition) -> Infallible {
        let (survey, mut told) = (payer.survey(), None);
        loop {
            let telling = async {
                let findings = survey.read().await?;
                let low = self.low_among(accounts_in(&findings));
                let names = Some(Vec::from_iter(low.keys().copied()));
                if names != told {
                    let balances = payer.describe(&findings, low).await?;
                    // A call that fails may have been taken all the same.
                    told = None;
                    self.webhook.tell(&balances).await?;
                    told = names;
                }
                Ok::<_, crate::outgoing::Failure>(())
            };
            let failure = telling.await.err();
            failure
                .iter()
                .for_each(|error| tracing::warn!(%error, "cannot tell of low balances just now"));
            condition.note_low_balances(failure.is_some());
            tokio::time::sleep(RETRY_DELAY).await;
            survey.await_news().await;
        }
    }

    fn low_among(
        &self,
        mut accounts: BTreeMap<Account, (u64, u64)>,
    ) -> BTreeMap<Account, (u64, u64)> {
        let named =
            self.thresholds.keys().filter_map(|&(wallet, currency)| Some((wallet?, currency)));
        named.for_each(|it| _ = accounts.entry(it).or_default());
        accounts.retain(|&(wallet, currency), (amount, _)| {
            let least = [Some(wallet), None]
                .into_iter()
                .find_map(|it| self.thresholds.get(&(it, currency)));
            least.is_some_and(|it| *amount < *it)
        });
        accounts
    }
}
