//! The options that every payment has, and the one way in which an order is signed and sent.

use std::path::Path;
use std::str::FromStr;
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, ensure};
use clap::Args;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tidewater_client::{
    Client, Final, FullId, Meaning, Outbox, OutboxAnswer, OutboxError, ReadError, Scope, SignError,
    Signer, Stored, SubmitError, sent_ids, unsigned,
};
use tidewater_protocol::{
    Action, Currency, CurrencyRules, Order, Outcome, Receipt, Reference, Rejection, Transfer,
    TransferError, Verified, WalletId,
};

use super::currency;
use super::outbox_folder::OutboxOptions;
use super::verdict::Verdict;
use crate::connection::Connection;
use crate::output::{self, Ending, MayBePaid};

/// After this long without an answer, the user is told what is going on.
const QUIET_WAIT: Duration = Duration::from_secs(3);

pub const RUN_AGAIN: &str = "run the same command again";

/// A reference, with the text that travels beside it if its bytes cannot show that.
#[derive(Clone)]
pub struct NamedReference {
    pub bytes: Reference,
    text: Vec<u8>,
}

impl FromStr for NamedReference {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let bytes = Reference::from_text(text).ok_or(Reference::FAULTS)?;
        Ok(Self { bytes, text: Reference::text_to_carry(text).into() })
    }
}

#[derive(Args, Default)]
pub struct Terms {
    /// Your own name for the payment, such as INV-42 or a UETR. Each is paid at most once: run the
    /// same command again after any doubt [default: a random one].
    #[arg(long, value_name = "TEXT")]
    pub reference: Option<NamedReference>,
    #[command(flatten)]
    options: OutboxOptions,
    /// Free text, of up to 4,096 bytes. Every member can read it, and it is kept for ever.
    #[arg(long)]
    pub memo: Option<String>,
    /// How long from the start of this command it can take effect, such as `20s`.
    /// Genesis sets the limit, usually a minute.
    #[arg(long, value_name = "TIME", value_parser = tidewater_protocol::parse_duration)]
    valid_for: Option<Duration>,
    #[arg(skip = Some(Instant::now()))]
    began: Option<Instant>,
}

impl Terms {
    pub async fn apply(&self, mut order: Order, client: &Client) -> anyhow::Result<Order> {
        let limit = client.network().committee().parameters().max_deadline_ahead();
        if let Some(lifetime) = self.valid_for {
            let most = humantime::format_duration(limit);
            ensure!(lifetime <= limit, "--valid-for can be at most {most} on this network");
            let began =
                std::time::SystemTime::now() - self.began.map_or(Duration::ZERO, |it| it.elapsed());
            order.deadline = client.deadline_at((began + lifetime).into()).await;
        }
        order.memo = self.memo.clone().map_or(order.memo, String::into_bytes);
        check(&unsigned(&order)?, client)?;
        if let Some(NamedReference { bytes, text }) = self.reference.clone() {
            (order.reference, order.text) = (bytes, text);
        }
        Ok(order)
    }

    /// With a reference, a failure does not mean that nothing was paid.
    pub fn doubting(&self, result: Result<(), SignError>) -> anyhow::Result<()> {
        if self.reference.is_some() { result.context(MayBePaid) } else { Ok(result?) }
    }

    /// The currency in which the wallet's money is to move.
    pub async fn currency(
        &self,
        client: &Client,
        connection: &Connection,
        named: Option<Currency>,
        wallet: WalletId,
    ) -> anyhow::Result<Currency> {
        match currency::to_move(client, named, wallet).await {
            Err(error) if self.reference.is_some() && error.is::<ReadError>() => {
                Err(error.context(MayBePaid))
            }
            Err(error) => {
                let Some(key) = &self.reference else { return Err(error) };
                let outbox = self.options.open(client, connection);
                currency::of_repeat(client, &outbox, (wallet, key.bytes)).await?.ok_or(error)
            }
            currency => currency,
        }
    }

    /// `None` without a reference, since a random one never comes again.
    pub async fn outbox(
        &self,
        client: &Client,
        connection: &Connection,
        order: &Order,
    ) -> anyhow::Result<Option<Outbox>> {
        if self.reference.is_none() {
            return Ok(None);
        }
        self.options.open_for(client, connection, &order.signers).await.map(Some)
    }
}

/// Everything that can be seen to be wrong before it is signed.
pub fn check(transfer: &Transfer, client: &Client) -> Result<(), TransferError> {
    let fill = |transfer: Transfer, key| transfer.with_signature(key, &[1; 64]);
    let filled = transfer.missing_signers().map(|it| it.key).try_fold(transfer.clone(), fill)?;
    filled.check_fields(&client.network().committee())
}

pub async fn rules(client: &Client, currency: Currency) -> anyhow::Result<CurrencyRules> {
    client.currency(currency).await.map_err(|error| {
        let committee = client.network().committee();
        let codes = Vec::from_iter(committee.currencies().iter().map(|it| it.currency.to_string()));
        match error {
            ReadError::UnknownCurrency(_) => anyhow!("{error}, only {}", codes.join(", ")),
            error => anyhow!(error).context(format!("{currency} is none of {}", codes.join(", "))),
        }
    })
}

pub async fn parse_amount(client: &Client, currency: Currency, text: &str) -> anyhow::Result<u64> {
    let amount = rules(client, currency).await?.parse_amount(text);
    amount.with_context(|| format!("{text} is not an amount of {currency}"))
}

pub fn sign(transfer: &Transfer, keys: &[&Signer]) -> anyhow::Result<Transfer> {
    Ok(keys.iter().try_fold(transfer.clone(), |transfer, key| key.cosign(&transfer))?)
}

/// The transfer to pass on, with its outcome if the reference has one already.
pub async fn prepare(
    genesis: &Path,
    outbox: Option<Outbox>,
    order: &Order,
) -> anyhow::Result<(Transfer, Option<Verdict>)> {
    let stored = match outbox {
        Some(outbox) => outbox.store(order).await.map_err(|it| with_hint(it.into(), order))?,
        None => Stored::New(unsigned(order)?),
    };
    Ok(match stored {
        Stored::Settled(sent, receipt) => {
            let verdict = Verdict::of_outbox(&sent, Ok(receipt));
            (sent, Some(verdict))
        }
        Stored::New(open) => {
            sent_ids::note(genesis, &open);
            (open, None)
        }
    })
}

/// Signs an order and sends it, through the outbox if there is one.
pub async fn settle(
    client: &Client,
    genesis: &Path,
    outbox: Option<Outbox>,
    order: &Order,
    sign: impl Fn(&Transfer) -> anyhow::Result<Transfer>,
) -> anyhow::Result<Verdict> {
    let Some(outbox) = outbox else {
        let transfer = sign(&unsigned(order)?)?;
        let mut result = send(client, genesis, &transfer).await;
        // The next run would sign another, so this one must not outlive the command.
        if let Err(SubmitError::Refused(refusal)) = result {
            output::note(format_args!(
                "Refused: {refusal}. Waiting until it cannot take effect.\n"
            ));
            result = client.outlast_refusal(&transfer, refusal).await;
        }
        return Ok(Verdict::new((&transfer).into(), Some(&transfer), result));
    };
    let sign = async |transfer: &Transfer| {
        sign(transfer).context(MayBePaid).inspect(|it| sent_ids::note(genesis, it))
    };
    let scope = Scope::default();
    let answer = explaining(client, RUN_AGAIN.into(), outbox.pay(order, &scope, sign)).await;
    match answer.map_err(|it| with_hint(it, order))? {
        OutboxAnswer::Final(answer) => {
            note_plain_transfers(&answer);
            let (sent, receipt) =
                answer.into_receipt().map_err(|it| with_hint(it.into(), order))?;
            Ok(Verdict::of_outbox(&sent, Ok(receipt)))
        }
        OutboxAnswer::Doubt(_) => unreachable!("nothing is derived"),
        // With a stale book, no time was left to sign again, as after a handover. The user has nothing to correct.
        OutboxAnswer::Open(sent, Ok(it))
            if it.entry().outcome != Outcome::rejected(Rejection::StaleBook) =>
        {
            Ok(Verdict::unpaid(&sent, it.entry().outcome))
        }
        OutboxAnswer::Open(sent, result) => Ok(Verdict::of_outbox(&sent, result)),
    }
}

/// The error for an unclear answer names them by itself.
pub fn note_plain_transfers(answer: &Final) {
    for id in answer.plain_transfers().iter().filter(|_| answer.meaning() != Meaning::Unclear) {
        output::note(format_args!(
            "Transfer {id} was paid under this reference, without an outbox.\n"
        ));
    }
}

/// Few would take a hold's life for a part of its contents.
fn with_hint(error: anyhow::Error, order: &Order) -> anyhow::Error {
    match (error.downcast_ref(), &order.action) {
        (Some(OutboxError::ReferenceInUse(_)), Action::Hold { .. }) => {
            anyhow!("{error}: other legs, another memo or another --expires-in")
        }
        _ => error,
    }
}

/// Sends a transfer that an outbox may have drafted.
pub async fn submit(client: &Client, genesis: &Path, transfer: Transfer) -> Verdict {
    let result = send(client, genesis, &transfer).await;
    let outcome = result.iter().next().map(|it| it.entry().outcome);
    let verdict = Verdict::new((&transfer).into(), Some(&transfer), result);
    match outcome {
        Some(outcome) if verdict.ending() == Ending::Refused => Verdict::unpaid(&transfer, outcome),
        _ => verdict,
    }
}

/// The advice names `genesis`, since no other network can tell the outcome.
async fn send(
    client: &Client,
    genesis: &Path,
    transfer: &Transfer,
) -> Result<Verified<Receipt>, SubmitError> {
    sent_ids::note(genesis, transfer);
    let (id, genesis) = (FullId::from(transfer), genesis.display());
    let advice = format!("learn the outcome with `tidewater receipt get --genesis {genesis} {id}`");
    explaining(client, advice, client.submit(transfer.clone())).await
}

pub async fn explaining<T>(client: &Client, advice: String, waiting: impl Future<Output = T>) -> T {
    let mut waiting = std::pin::pin!(waiting);
    if let Ok(result) = tokio::time::timeout(QUIET_WAIT, &mut waiting).await {
        return result;
    }
    output::note(format_args!(
        "No answer yet; `tidewater status` shows whether the validators are up. Check this machine's clock too.\n\
         If you stop waiting, {advice}.\n"
    ));
    tokio::select! {
        result = &mut waiting => result,
        () = name_faults(client) => waiting.await,
    }
}

/// Says why validators cannot be reached, as for a certificate that is not trusted. Each cause comes once.
async fn name_faults(client: &Client) {
    let (validators, mut named) = (client.validators(), std::collections::BTreeSet::new());
    let ask = async |it: &tidewater_client::Validator| (it.index(), it.status().await);
    let mut answers = FuturesUnordered::from_iter(validators.iter().map(|it| ask(it)));
    while let Some((index, answer)) = answers.next().await {
        let why =
            answer.err().map(|it| format!("{:.300}", it.to_string().escape_debug().to_string()));
        if let Some(why) = why.filter(|it| named.insert(it.clone())) {
            let hint = if why.contains("certificate") { " (see --authority)" } else { "" };
            output::note(format_args!("Validator {index}: {why}{hint}\n"));
        }
    }
}
