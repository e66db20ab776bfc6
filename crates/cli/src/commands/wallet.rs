//! `tidewater wallet`: keys, and who controls a wallet.

use std::cell::Cell;
use std::path::PathBuf;

use anyhow::ensure;
use clap::{Args, Subcommand, ValueEnum};
use serde_json::json;
use tidewater_client::{Client, OutboxError, ReadError, Resolution};
use tidewater_protocol::{Action, Currency, Leg, Outcome, PublicKey, Reference, Setting, WalletId};

use super::account::Account;
use super::approvers::Approvers;
use super::currency::{self, Unnamed};
use super::issuer::{Seize, Subject};
use super::outbox_folder::OutboxOptions;
use super::policy::SetPolicy;
use super::terms::{self, Terms};
use super::verdict::Verdict;
use crate::connection::Connection;
use crate::describe;
use crate::output::{self, Ending, Output};
use crate::wallet_file::{self, KeyFile};

#[derive(Subcommand)]
pub enum Wallet {
    /// Make a wallet, fund it, and give it a recovery key. Safe to run again.
    Open(Open),
    /// Only make a key, and print its address. The wallet exists once it is credited.
    New {
        /// The key file to create. Only you will be able to read it.
        file: PathBuf,
        /// The key is to act for this existing wallet, as after a reset of an issuer's keys.
        #[arg(long = "for", value_name = "WALLET", value_parser = wallet_file::parse_wallet)]
        wallet: Option<WalletId>,
        /// Make no key, but sign by this shell command, such as `tidewater pkcs11 ...`. It reads a
        /// message, and writes the 64 bytes of its Ed25519 signature.
        #[arg(long, value_name = "COMMAND", requires = "public_key")]
        signer: Option<String>,
        /// That command stays running, and answers each line of hexadecimal with a line that has its
        /// signature, as `tidewater pkcs11 --resident` does. That is far quicker.
        #[arg(long, requires = "signer")]
        resident: bool,
        /// That signer's key: an address, or a file in PEM or DER.
        #[arg(long, value_name = "KEY", requires = "signer", value_parser = wallet_file::parse_key)]
        public_key: Option<wallet_file::NamedKey>,
    },
    /// Print the address of the wallet that a key file acts for.
    Show {
        /// The key file.
        file: PathBuf,
    },
    /// Show a wallet's keys, policy, consent, holds and freeze, confirmed by f+1 validators.
    Settings(Account),
    /// Replace the key that signs a wallet's payments. The address stays.
    ReplaceKey(NewKey),
    /// Name the recovery key, which can take the wallet back after a theft. Keep it offline.
    RecoveryKey(NewKey),
    /// Require several keys for a wallet's orders. The first policy takes the recovery key, if any.
    Policy(SetPolicy),
    /// Choose whether the wallet must sign the payments that credit it.
    Consent {
        state: Switch,
        #[command(flatten)]
        owner: Signing,
    },
    /// As a currency's issuer, stop all debits and credits of an account.
    Freeze(Subject),
    /// As a currency's issuer, undo a freeze.
    Thaw(Subject),
    /// As a currency's issuer, take money from a frozen account, if the network allows that.
    Seize(Seize),
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
pub enum Switch {
    On,
    Off,
}

impl Wallet {
    pub async fn run(self, output: Output) -> anyhow::Result<Ending> {
        match self {
            Self::Open(open) => open.run(output).await,
            Self::New { file, wallet, signer, resident, public_key } => {
                let file = match public_key.map(|key| key.id).zip(signer) {
                    Some((key, line)) => {
                        wallet_file::create_for_signer(&file, wallet, key, line, resident)?
                    }
                    None => wallet_file::create(&file, wallet)?,
                };
                output.done(&file.signatory(), file.key.id())
            }
            Self::Show { file } => show(&wallet_file::read(&file)?, output),
            Self::Settings(account) => settings(account, output).await,
            Self::ReplaceKey(new) => new.run(Setting::SigningKey, output).await,
            Self::RecoveryKey(new) => new.run(Setting::RecoveryKey, output).await,
            Self::Policy(policy) => policy.run(output).await,
            Self::Consent { state, owner } => {
                owner.change(Setting::Consent(state == Switch::On), None, output).await
            }
            Self::Freeze(subject) => subject.run(true, output).await,
            Self::Thaw(subject) => subject.run(false, output).await,
            Self::Seize(seize) => seize.run(output).await,
        }
    }
}

fn show(file: &KeyFile, output: Output) -> anyhow::Result<Ending> {
    output.done(&file.signatory(), file.wallet)
}

async fn settings(account: Account, output: Output) -> anyhow::Result<Ending> {
    let ((client, currency), wallet) = (account.open().await?, account.wallet.id);
    let proof = client.confirmed_settings(wallet, currency).await;
    if matches!(proof, Err(ReadError::Forbidden(_)))
        && let Ok(status) = client.freeze_status(wallet, currency).await
    {
        let frozen = status.statement.is_frozen();
        let text = format!(
            "frozen  {}\nAn issuer's pass shows no more.",
            if frozen { "yes" } else { "no" }
        );
        return output
            .done(&json!({ "wallet": wallet, "currency": currency, "frozen": frozen }), text);
    }
    let proof = proof?;
    let (it, committee) = (&proof.statement, &client.network().committee());
    let no_recovery = "none, so a theft would be for good: see `tidewater wallet recovery-key`";
    let amount = |units| describe::amount(committee, it.currency, units);
    let mut rows = vec![("wallet", it.wallet.to_string())];
    if let Some(policy) = &it.policy {
        rows.push(("policy", format!("{} of these keys", policy.threshold)));
        rows.extend(policy.keys.iter().map(|key| ("key", key.to_string())));
        let limits = policy.daily_limits.iter();
        rows.extend(
            limits.map(|it| ("daily limit", describe::amount(committee, it.currency, it.amount))),
        );
        rows.push(("used today", amount(it.spent_today)));
    }
    let unused = if it.policy.is_some() { " (not in force under the policy)" } else { "" };
    let recovery_key = it.recovery_key.map(|key| format!("{key}{unused}"));
    let no_recovery = if it.policy.is_some() { "none" } else { no_recovery };
    rows.extend([
        ("signing key", format!("{}{unused}", it.signing_key)),
        ("recovery key", recovery_key.unwrap_or(no_recovery.into())),
        ("consent", if it.consent { "on" } else { "off" }.into()),
        ("reserves", amount(it.locked)),
        ("on hold", amount(it.held)),
        ("frozen", if it.frozen { "yes" } else { "no" }.into()),
        ("verified", format!("at block {}, by {} validators", it.height, proof.signers.len())),
    ]);
    let rows = Vec::from_iter(rows.into_iter().map(|(name, value)| [name.into(), value]));
    output.done(&*proof, output::table(&rows))
}

#[derive(Args)]
pub struct Signing {
    /// The key file that gives the order.
    #[arg(long, value_name = "FILE")]
    pub key: PathBuf,
    /// The account's currency. A wallet's first change locks a reserve in it [default: USD, or the
    /// network's only one].
    #[arg(long)]
    pub currency: Option<Currency>,
    /// The wallet that the key acts for. It is needed if a key has a wallet of its own, and is a currency's recovery key too.
    #[arg(long = "for", value_name = "WALLET", value_parser = wallet_file::parse_wallet)]
    acts_for: Option<WalletId>,
    #[command(flatten)]
    pub approvers: Approvers,
}

impl Signing {
    pub async fn change(
        &self,
        setting: Setting,
        new: Option<&KeyFile>,
        output: Output,
    ) -> anyhow::Result<Ending> {
        let (client, owner) = self.open().await?;
        let currency = currency::to_name(&client, self.currency, owner.wallet).await?;
        let order = client.change(owner.signatory(), currency, setting).await?;
        self.approvers.give(&client, order, &Terms::default(), (&owner, new), output).await
    }

    /// For a change of a wallet, which its recovery key may sign.
    pub async fn open(&self) -> anyhow::Result<(Client, KeyFile)> {
        let (client, mut owner) = self.open_as_named().await?;
        if self.acts_for.is_none() {
            owner.wallet = self.wallet_of(&owner, &client).await?;
            client.read_with(owner.wallet, &owner.key)?;
        }
        Ok((client, owner))
    }

    pub async fn open_as_named(&self) -> anyhow::Result<(Client, KeyFile)> {
        let client = self.approvers.connection.client().await?;
        let mut owner = wallet_file::read(&self.key)?;
        owner.wallet = self.acts_for.unwrap_or(owner.wallet);
        client.read_with(owner.wallet, &owner.key)?;
        Ok((client, owner))
    }

    /// A file that was made without `--for` names its own key as its wallet. If a currency has that
    /// as its recovery key, the order is for its issuer, unless that wallet exists too.
    async fn wallet_of(&self, file: &KeyFile, client: &Client) -> anyhow::Result<WalletId> {
        let committee = client.network().committee();
        let recovered = committee.currencies().iter().filter(|it| {
            [it.recovery_key, file.wallet] == [file.key.id(); 2]
                && self.currency.is_none_or(|named| named == it.currency)
        });
        let (own, issuer) = match Vec::from_iter(recovered)[..] {
            [] => return Ok(file.wallet),
            [only] => (file.wallet, only.issuer),
            ref all => return Err(Unnamed(all.iter().map(|it| it.currency).collect()).into()),
        };
        for rules in committee.currencies().iter().filter(|_| own != issuer) {
            let has_had = currency::has_had(client, own, rules.currency).await;
            ensure!(
                rules.issuer != own
                    && !matches!(has_had, Err(ReadError::Forbidden(_)))
                    && !has_had?,
                "this key has a wallet of its own, and is an issuer's recovery key too. \
                Add `--for {issuer}` for the issuer, or `--for {own}` for its own wallet"
            );
        }
        Ok(issuer)
    }
}

#[derive(Args)]
pub struct NewKey {
    /// The file for the new key. It is made before anything is sent, unless it exists.
    #[arg(long, value_name = "FILE")]
    new: PathBuf,
    #[command(flatten)]
    owner: Signing,
}

impl NewKey {
    async fn run(self, role: fn(PublicKey) -> Setting, output: Output) -> anyhow::Result<Ending> {
        let (client, KeyFile { wallet, .. }) = self.owner.open().await?;
        let currency = self.owner.currency.unwrap_or(currency::usual(&client));
        let now = client.confirmed_settings(wallet, currency).await?;
        ensure!(
            now.statement.policy.is_none(),
            "it has a policy; list its keys with `wallet policy`"
        );
        let new = wallet_file::read_or_create(&self.new, Some(wallet))?;
        self.owner.change(role(new.key.id()), Some(&new), output).await
    }
}

#[derive(Args)]
pub struct Open {
    /// The key file to create. The recovery key goes beside it, and ends in `.recovery`.
    file: PathBuf,
    /// The key file of the wallet that funds it.
    #[arg(long, value_name = "FILE")]
    from: PathBuf,
    /// How much, such as 15.00. Two reserves of it stay locked.
    #[arg(long)]
    amount: String,
    /// An ISO 4217 code. It is needed if the wallet has had any but USD, or the network's only one.
    #[arg(long)]
    currency: Option<Currency>,
    #[command(flatten)]
    outbox: OutboxOptions,
    #[command(flatten)]
    connection: Connection,
}

impl Open {
    async fn run(self, output: Output) -> anyhow::Result<Ending> {
        let (client, funder) = (self.connection.client().await?, wallet_file::read(&self.from)?);
        client.read_with(funder.wallet, &funder.key)?;
        let currency = match currency::to_move(&client, self.currency, funder.wallet).await {
            Err(error) if error.is::<Unnamed>() && self.file.exists() => {
                self.currency_of_funding(&client, funder.wallet).await?.ok_or(error)?
            }
            currency => currency?,
        };
        let amount = terms::parse_amount(&client, currency, &self.amount).await?;
        let least = terms::rules(&client, currency).await?.reserve.saturating_mul(2);
        let needed = describe::amount(&client.network().committee(), currency, least);
        ensure!(amount >= least, "a wallet with a recovery key needs at least {needed}");
        let owner = wallet_file::read_or_create(&self.file, None)?;
        let recovery_path = self.file.with_extension("recovery");
        let name = recovery_path.display();
        ensure!(
            recovery_path != self.file,
            "{name} is the name for the recovery key; choose another"
        );
        let recovery = || wallet_file::read_or_create(&recovery_path, Some(owner.wallet));
        let kept = recovery_path.exists().then(recovery).transpose()?;

        // The exit code is the transfers', even if nothing can be printed.
        let failed = |verdict: Verdict| {
            Ok(verdict.show(&client.network().committee(), output).unwrap_or(verdict.ending()))
        };
        let leg = Leg { from: funder.wallet, to: owner.wallet, currency, amount };
        let verdict = self.fund(&client, &funder, leg).await?;
        if verdict.ending() != Ending::Success {
            return failed(verdict);
        }
        client.read_with(owner.wallet, &owner.key)?;
        // If one is named, its file may be in a safe by now. A new file would recover nothing.
        let named = client.confirmed_settings(owner.wallet, currency).await?.statement.recovery_key;
        let recovery_key = if let Some(named) = named {
            let is_true = kept.is_none_or(|file| file.key.id() == named);
            ensure!(is_true, "the wallet is open, but {name} is not its recovery key; {named} is");
            named
        } else {
            let recovery = recovery()?;
            let setting = Setting::RecoveryKey(recovery.key.id());
            let genesis = self.connection.genesis();
            let order = client.change(owner.signatory(), currency, setting).await?;
            let sign = |transfer: &_| terms::sign(transfer, &[&owner.key, &recovery.key]);
            let verdict = terms::settle(&client, genesis, None, &order, sign).await?;
            if verdict.ending() != Ending::Success {
                return failed(verdict);
            }
            recovery.key.id()
        };
        if recovery_path.exists() {
            output::note(format_args!("Move {name} to a safe place, away from this machine.\n"));
        }
        let value = json!({ "wallet": owner.wallet, "recovery_key": recovery_key });
        let _ = output.show(&value, owner.wallet);
        Ok(Ending::Success)
    }

    /// The usual currency, if an earlier run has funded the wallet in that. A rejected one does not count, since
    /// this run would go on to the next reference.
    async fn currency_of_funding(
        &self,
        client: &Client,
        funder: WalletId,
    ) -> anyhow::Result<Option<Currency>> {
        let outbox = self.outbox.open(client, &self.connection);
        for key in funding_references(wallet_file::read(&self.file)?.wallet) {
            match outbox.find(&[funder], key).await? {
                None => break,
                Some(it) if it.has_paid() => {
                    return Ok(currency::of_repeat(client, &outbox, (funder, key)).await?);
                }
                Some(_) => {}
            }
        }
        Ok(None)
    }

    /// A rejection uses up its reference. So each run goes through the same references in turn, past
    /// those that earlier runs have lost.
    async fn fund(&self, client: &Client, funder: &KeyFile, leg: Leg) -> anyhow::Result<Verdict> {
        let outbox = self.outbox.open(client, &self.connection);
        for reference in funding_references(leg.to) {
            let mut order =
                client.order_for(vec![funder.signatory()], Action::Pay { legs: vec![leg] }).await;
            order.reference = reference;
            let has_signed = Cell::new(false);
            let sign = |it: &_| terms::sign(it, &[&funder.key]).inspect(|_| has_signed.set(true));
            let genesis = self.connection.genesis();
            let result = terms::settle(client, genesis, Some(outbox.clone()), &order, sign).await;
            let was_rejected = match result.as_ref().map_err(anyhow::Error::downcast_ref) {
                Ok(verdict) => verdict.ending() == Ending::Rejected && !has_signed.get(),
                Err(Some(&OutboxError::ReferenceInUse(id))) => matches!(
                    client.lookup(id).await?,
                    Resolution::Settled(_, receipt) if receipt.entry().outcome != Outcome::Applied
                ),
                Err(Some(OutboxError::Cancelled(_) | OutboxError::Undone(_))) => true,
                Err(_) => false,
            };
            if !was_rejected {
                return result;
            }
        }
        unreachable!("there is always another reference")
    }
}

fn funding_references(wallet: WalletId) -> impl Iterator<Item = Reference> {
    let name = move |count| format!("open {wallet}{}", "+".repeat(count));
    (0..).map(move |it| Reference::from_text(&name(it)).expect("it has text"))
}
