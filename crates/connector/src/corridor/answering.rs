//! Answers other firms' proposals. All that the bank is told of an order is read from the bytes that would be signed.

use std::time::{Duration, Instant, SystemTime};

use serde_json::{Value, json};
use tidewater_protocol::{Action, Timestamp, Transfer, WalletId};
use tokio::sync::SemaphorePermit;
use tokio::time::timeout;

use super::asking::PATIENCE;
use super::proposal::{Proposal, SignedProposal, is_signed};
use super::{Decision, Directory, Firm, MAX_BYTES, Sealed, Subject, Tags};
use crate::keys::Keys;
use crate::payment::rfc_3339;
use crate::{Failure, Payer};

/// By so much two firms' clocks may differ. An older call is taken for a replay.
const MAX_SKEW: Duration = Duration::from_mins(5);

/// Why a proposal has no decision.
pub(crate) enum Unanswered {
    /// No listed firm has sent it to this one just now.
    Stranger(String),
    Invalid(String),
    /// The cause is this firm's own business, and is only logged.
    Unavailable(String),
}

/// No firm's calls may use up the bank's webhook, or the connections to it.
async fn room_for(caller: &Firm) -> Result<Option<SemaphorePermit<'_>>, Unanswered> {
    let busy = |_| Unanswered::Unavailable(format!("{} has too many calls open", caller.bic.0));
    timeout(PATIENCE / 2, caller.proposals.acquire()).await.map(Result::ok).map_err(busy)
}

impl Payer {
    /// Asks the bank, and signs an order that it accepts.
    pub(crate) async fn decide(
        &self,
        body: &[u8],
        signature: &str,
    ) -> Result<Decision, Unanswered> {
        use Unanswered::{Invalid, Stranger, Unavailable};
        let began = Instant::now();
        let served = self.exchange.as_ref().and_then(|it| Some((it, it.webhook.as_ref()?)));
        let (exchange, webhook) = served.ok_or(Stranger("it takes no proposals".into()))?;
        let proposal: Proposal =
            serde_json::from_slice(body).map_err(|it| Invalid(it.to_string()))?;
        let directory = exchange.directory();
        let (caller, message) =
            (directory.named(&proposal.from), SignedProposal::message_of(body, exchange.network));
        let is_its = |firm: &&Firm| {
            signature
                .parse()
                .is_ok_and(|it| firm.keys.iter().any(|&key| is_signed(key, &message, it)))
        };
        let caller = caller.ok().filter(is_its);
        let caller = caller.ok_or(Stranger("no firm of its directory has signed this".into()))?;
        directory.check_current().map_err(Stranger)?;
        if proposal.time.gap(SystemTime::now().into()) > MAX_SKEW {
            return Err(Stranger("the call is old, or a clock is over 5 minutes off".into()));
        }
        let own = directory.named(&proposal.to).map_err(Stranger)?.wallet;
        let keys = self.wallets.get(&own).ok_or(Stranger("this is another firm's URL".into()))?;
        let _room = room_for(caller).await?;

        let (mut question, mut order) = (json!({ "from": proposal.from, "to": proposal.to }), None);
        let sealed = proposal.sealed.as_ref();
        let (kind, matter) = match proposal.subject {
            Subject::Order(digits) => {
                let order = order.insert(Subject::parse_order(&digits).map_err(Invalid)?);
                self.check_signable(order, own, keys).await.map_err(Invalid)?;
                let matter = self.shown(order, [caller.wallet, own], sealed, &directory).await?;
                (if matter["hold"].is_null() { "payment" } else { "hold" }, matter)
            }
            Subject::Held(id) => {
                let hold =
                    self.client.find_hold(id).await.map_err(|it| Unavailable(it.to_string()))?;
                let (placed, firms) = (&hold.record.transfer, [caller.wallet, own]);
                ("held", self.shown(placed, firms, sealed, &directory).await?)
            }
            Subject::Quote(quote) => {
                let rules = self.client.currency(quote.currency).await;
                let rules = rules.map_err(|it| Invalid(it.to_string()))?;
                let amount =
                    rules.parse_amount(&quote.amount).map_err(|it| Invalid(it.to_string()))?;
                let amount = rules.format_amount(amount);
                (
                    "quote",
                    json!({ "amount": amount, "currency": quote.currency, "wanted": quote.wanted }),
                )
            }
            Subject::PayeeCheck(details) => ("payee_check", json!({ "details": details })),
        };
        (question["kind"], question[kind]) = (kind.into(), matter);
        let answer = webhook.ask(&question, MAX_BYTES / 2).await.and_then(|it| match kind {
            "held" => Ok(Decision { accept: true, ..Decision::default() }),
            _ => Ok(serde_json::from_slice::<Decision>(&it)?),
        });
        let decision = answer.map_err(|it| Unavailable(format!("the proposal webhook: {it}")))?;
        let order = match order.filter(|_| decision.accept) {
            Some(it) => {
                // The other half of the caller's time is for the signature, or that would be made in vain.
                let patience = PATIENCE.saturating_sub(began.elapsed()) / 2;
                let unavailable = |it: Failure| Unavailable(it.to_string());
                let _share = keys.share(caller.wallet, patience).await.map_err(unavailable)?;
                Some(keys.cosign(it, began).await.map_err(unavailable)?)
            }
            None => None,
        };
        Ok(Decision { order: order.map(|it| hex::encode(it.bytes())), ..decision })
    }

    /// A signature must do nothing but move the money that the bank is shown.
    async fn check_signable(
        &self,
        order: &Transfer,
        own: WalletId,
        keys: &Keys,
    ) -> Result<(), String> {
        let is_own_key = |key| keys.signers.iter().any(|it| it.id() == key);
        let (now, committee) = (self.client.now().await, self.client.network().committee());
        let furthest = self.client.furthest_deadline().await;
        let faults = [
            (order.network() != committee.network(), "is for another network"),
            (order.deadline() < now, "has expired"),
            // The caller could keep it until then, and choose whether to submit it.
            (order.deadline() > furthest, "has a deadline too far ahead"),
            // Without a claim, its reference would be entered in the book of each wallet that it debits (B4).
            (order.claims().next().is_none(), "claims no key"),
            (order.claims().any(|it| it.0 == own), "would use up a key of this firm"),
            (
                order.signers().any(|it| is_own_key(it.key) && it.wallet != own),
                "lists this firm's key for another wallet",
            ),
        ];
        faults.iter().find(|it| it.0).map_or(Ok(()), |it| Err(format!("the order {}", it.1)))
    }

    async fn shown(
        &self,
        order: &Transfer,
        [caller, own]: [WalletId; 2],
        sealed: Option<&Sealed>,
        directory: &Directory,
    ) -> Result<Value, Unanswered> {
        let invalid = |why: &str| Unanswered::Invalid(why.into());
        let (legs, terms) = match order.action() {
            Ok(Action::Pay { legs }) => (legs, None),
            Ok(Action::Hold { terms }) => (terms.legs.clone(), Some(terms)),
            _ => return Err(invalid("the order is no payment and no hold")),
        };
        let (tags, resolver) = (Tags::of(order.memo()), terms.as_ref().map(|it| it.resolver));
        if legs.first().is_none_or(|it| it.from != caller) {
            return Err(invalid("the caller does not pay the first leg"));
        } else if resolver != Some(own) && legs.iter().all(|it| it.from != own && it.to != own) {
            return Err(invalid("the order does not concern this firm"));
        } else if tags.details != sealed.map(Sealed::hash) {
            return Err(invalid("the memo does not have the hash of these details"));
        }
        if let (Some((original, _)), Ok(action)) = (&tags.refund, order.action()) {
            self.credit(*original, &action).await.map_err(|it| match it {
                Failure::Invalid(why) => Unanswered::Invalid(why),
                it => Unanswered::Unavailable(it.to_string()),
            })?;
        }
        let name = |it| directory.owner(it).map_or_else(|| it.to_string(), |it| it.bic.0.clone());
        let mut shown = Vec::new();
        for leg in legs {
            let rules = self.client.currency(leg.currency).await;
            let amount = rules.map_err(|it| invalid(&it.to_string()))?.format_amount(leg.amount);
            let (from, to) = (name(leg.from), name(leg.to));
            shown.push(
                json!({ "from": from, "to": to, "amount": amount, "currency": leg.currency }),
            );
        }
        // RFC 3339 ends with the year 9999.
        let date = |it: Timestamp| rfc_3339(it.min(Timestamp(253_402_300_799_000_000)));
        let (refund_of, reason) = tags.refund.unzip();
        Ok(json!({
            "id": order.id(), "reference": order.reference_text(), "deadline": date(order.deadline()),
            "legs": shown, "memo": order.memo_text(), "refund_of": refund_of, "reason": reason,
            "details": sealed.map(|it| &it.details), "details_hash": tags.details, "salt": sealed.map(|it| it.salt),
            "hold": terms.map(|it| json!({ "resolver": name(it.resolver), "expiry": date(it.expiry), "lock": it.lock })),
        }))
    }
}
