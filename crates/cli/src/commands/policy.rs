//! `tidewater wallet policy`.

use anyhow::ensure;
use clap::Args;
use tidewater_protocol::{DailyLimit, Policy, Setting};

use super::terms;
use super::wallet::Signing;
use crate::output::{Ending, Output};
use crate::wallet_file::{self, NamedKey};

#[derive(Args)]
pub struct SetPolicy {
    /// Up to 8 key files or addresses. So many as the threshold must sign this order too.
    #[arg(long, value_name = "KEY", num_args = 1.., value_parser = wallet_file::parse_key)]
    #[arg(required_unless_present = "remove", requires = "threshold")]
    keys: Vec<NamedKey>,
    /// How many of them together can do anything.
    #[arg(long, value_name = "COUNT")]
    threshold: Option<u8>,
    /// What fewer keys may spend in a day, all together. Repeat it for each currency [default: 0].
    #[arg(long, num_args = 2, value_names = ["AMOUNT", "CURRENCY"])]
    daily_limit: Vec<String>,
    /// End the policy. --key becomes the signing key, and there is no recovery key until you name one.
    #[arg(long, conflicts_with_all = ["keys", "threshold", "daily_limit"])]
    remove: bool,
    #[command(flatten)]
    owner: Signing,
}

impl SetPolicy {
    pub async fn run(mut self, output: Output) -> anyhow::Result<Ending> {
        let Some(threshold) = self.threshold else {
            return self.owner.change(Setting::Policy(None), None, output).await;
        };
        let client = self.owner.approvers.connection.client().await?;
        let mut daily_limits = Vec::new();
        for [amount, code] in self.daily_limit.as_chunks().0 {
            let currency = code.parse()?;
            let amount = terms::parse_amount(&client, currency, amount).await?;
            daily_limits.push(DailyLimit { currency, amount });
        }
        let keys = self.keys.iter().map(|key| key.id).collect();
        let policy = Policy { keys, threshold, daily_limits };
        policy.check(&client.network().committee())?;

        // New keys sign until the policy is shown to work, and those that are at hand come first.
        let own = wallet_file::read(&self.owner.key)?.key.id();
        let with = &mut self.owner.approvers.with;
        self.keys.retain(|key| key.id != own && with.iter().all(|it| it.id != key.id));
        self.keys.sort_by_key(|key| key.signer.is_none());
        let spare = policy.keys.len() - usize::from(threshold);
        self.keys.truncate(self.keys.len().saturating_sub(spare));
        let are_at_hand = self.keys.iter().all(|key| key.signer.is_some());
        with.extend(self.keys);
        ensure!(
            are_at_hand || self.owner.approvers.out.is_some(),
            "{threshold} of the new keys must sign: give their key files, or use --out"
        );
        self.owner.change(Setting::Policy(Some(policy)), None, output).await
    }
}
