//! Makes proposals to other firms.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use futures_util::future::try_join_all;
use tidewater_protocol::{
    Action, Ed25519Signature, Leg, Signatory, Transfer, TransferId, WalletId,
};
use tokio::time::timeout;

use super::proposal::{Proposal, SignedProposal, is_signed};
use super::{
    Decision, Directory, Exchange, Firm, MAX_BYTES, Refusal, SIGNATURE, Sealed, Subject, Tags,
};
use crate::keys::{Keys, Places};
use crate::{Failure, Payer, outgoing};

/// How long a firm and its bank may take, and how long a call may wait for its turn. An order lives for 30 s by default.
pub(super) const PATIENCE: Duration = Duration::from_secs(10);

/// One of this connector's firms, and the others that a matter concerns.
pub(crate) struct Circle {
    exchange: Arc<Exchange>,
    directory: Arc<Directory>,
    own: WalletId,
    keys: Arc<Keys>,
    others: BTreeSet<WalletId>,
    sealed: Option<Sealed>,
}

/// A proposal that is ready to be sent.
struct Call {
    body: Vec<u8>,
    signature: [u8; 64],
}

fn no_answer(firm: &Firm, why: impl std::fmt::Display) -> Failure {
    Failure::Silent(format!("there is no answer from {}: {why}", firm.bic.0))
}

impl Payer {
    /// The empty one, unless it was given one.
    pub(crate) fn directory(&self) -> Arc<Directory> {
        self.exchange.as_ref().map(|it| it.directory()).unwrap_or_default()
    }

    /// The listed firms among `named`, if there are any and `own` is one too.
    pub(crate) fn circle(
        &self,
        own: WalletId,
        named: impl Iterator<Item = WalletId>,
        sealed: Option<Sealed>,
    ) -> Option<Circle> {
        let (exchange, keys) = (self.exchange.clone()?, self.wallets.get(&own)?.clone());
        let directory = exchange.directory();
        let is_other = |&it: &WalletId| !self.signs_for(it) && directory.owner(it).is_some();
        let others = BTreeSet::from_iter(named.filter(is_other));
        let is_needed = directory.owner(own).is_some() && !others.is_empty();
        is_needed.then_some(Circle { exchange, directory, own, keys, others, sealed })
    }

    /// Whether another of the connector's wallets, which is in these legs, signs them.
    pub(crate) fn is_party(&self, wallet: WalletId, legs: &[Leg]) -> bool {
        legs.iter().any(|it| it.from == wallet)
            || self.exchange.iter().any(|it| it.directory().owner(wallet).is_some())
    }

    /// Who must be asked about an order of `own`, and who signs it besides: the connector's other wallets
    /// that it debits, and every listed firm in its legs.
    pub(crate) fn parties(
        &self,
        (own, action, memo): (WalletId, &Action, &[u8]),
        sealed: Option<Sealed>,
    ) -> Result<(Option<Circle>, Vec<Signatory>), String> {
        let (legs, resolver) = match action {
            Action::Pay { legs } => (legs, None),
            Action::Hold { terms } => (&terms.legs, Some(terms.resolver)),
            _ => return Ok((None, Vec::new())),
        };
        let mut named = BTreeSet::from_iter(legs.iter().flat_map(|it| [it.from, it.to]));
        named.remove(&own);
        let hash = sealed.as_ref().map(Sealed::hash);
        let circle = self.circle(own, named.iter().copied().chain(resolver), sealed);
        if circle.is_some() && Tags::of(memo).details != hash {
            return Err("the memo's word `details:` must have the hash of the details".into());
        }
        let mut signers = Vec::new();
        for wallet in named {
            let is_debited = legs.iter().any(|it| it.from == wallet);
            let firm = circle.iter().flat_map(Circle::others).find(|it| it.wallet == wallet);
            let keys = match (self.wallets.get(&wallet), firm) {
                (Some(keys), _) if self.is_party(wallet, legs) => {
                    keys.signers.iter().map(|it| it.id()).collect()
                }
                (None, Some(firm)) => firm.keys.clone(),
                (None, None) if is_debited || hash.is_some() => {
                    return Err(format!(
                        "{wallet} must sign or get the details, but it and {own} are not both in the directory"
                    ));
                }
                _ => Vec::new(),
            };
            signers.extend(keys.into_iter().map(|key| Signatory { wallet, key }));
        }
        Ok((circle, signers))
    }
}

impl Circle {
    pub fn others(&self) -> impl Iterator<Item = &Firm> {
        self.others.iter().filter_map(|&it| self.directory.owner(it))
    }

    /// The order with the other firms' signatures, once all have accepted it.
    pub async fn gather(&self, order: Transfer, places: &mut Places) -> Result<Transfer, Failure> {
        let mut calls = Vec::new();
        for firm in self.others() {
            calls.push(self.sign(firm, Subject::unsigned(&order), places.began()?).await?);
        }
        // A silent firm must not hold up the payments to others.
        places.release();
        let signatures_of = async |(firm, call): (&Firm, Call)| {
            let decision = self.send(firm, call).await?;
            if !decision.accept {
                let (code, by) = (decision.reason.unwrap_or_default(), decision.refused_by);
                return Err(Failure::Refused(Refusal { code, by }));
            }
            let signed = decision.order.and_then(|it| Subject::parse_order(&it).ok());
            let signature_of = |signer: Signatory| {
                let (_, it) = signed.as_ref()?.signatures().find(|it| it.0 == signer)?;
                let is_true = is_signed(signer.key, order.signed_bytes(), Ed25519Signature(it));
                is_true.then_some((signer.key, it))
            };
            let all = order.signers().filter(|it| it.wallet == firm.wallet).map(signature_of);
            let fault = || format!("{} has not signed with the keys that are listed", firm.bic.0);
            all.collect::<Option<Vec<_>>>().ok_or_else(|| Failure::Silent(fault()))
        };
        let asked = Vec::from_iter(self.others().zip(calls).map(signatures_of));
        let signatures = try_join_all(asked).await?.concat();
        let add = |it: Transfer, (key, signature)| it.with_signature(key, &signature);
        Ok(signatures.into_iter().try_fold(order, add).expect("the keys are listed"))
    }

    pub async fn tell_of_hold(&self, id: TransferId) -> Result<(), Failure> {
        let tell = async |firm: &Firm| {
            self.send(firm, self.sign(firm, Subject::Held(id), Instant::now()).await?).await
        };
        let told = Vec::from_iter(self.others().map(tell));
        let fault = |why| Failure::Silent(format!("the hold {id} is placed, but {why}"));
        try_join_all(told).await.map(drop).map_err(fault)
    }

    /// A question that is no order. All such share one turn at an outside signer.
    pub async fn ask(&self, firm: &Firm, subject: Subject) -> Result<Decision, Failure> {
        let share = self.keys.share(self.own, PATIENCE).await?;
        let call = self.sign(firm, subject, Instant::now()).await?;
        drop(share);
        self.send(firm, call).await
    }

    /// The firm's time begins only now, so it does not pay for this connector's signer. A refusal names the
    /// firm, and has a reason.
    async fn send(&self, firm: &Firm, call: Call) -> Result<Decision, Failure> {
        // Under one timeout, a long queue would leave each call too little time, and all would fail.
        let answer = match timeout(PATIENCE, firm.calls.acquire()).await {
            Ok(_place) => timeout(PATIENCE, self.call(firm, call)).await.or(Err("it is silent")),
            Err(_) => Err("it is busy with this connector's other calls"),
        };
        let answer = answer.unwrap_or_else(|why| Err(why.into()));
        let mut decision = answer.map_err(|why| no_answer(firm, why))?;
        decision.refused_by = (!decision.accept).then(|| firm.bic.clone());
        decision.reason = (!decision.accept).then(|| decision.reason.unwrap_or_default());
        Ok(decision)
    }

    async fn sign(&self, firm: &Firm, subject: Subject, began: Instant) -> Result<Call, Failure> {
        self.directory.check_current().map_err(|why| no_answer(firm, why))?;
        let own = self.directory.owner(self.own).expect("a circle's own firm is listed");
        let (from, to, time) = (own.bic.clone(), firm.bic.clone(), SystemTime::now().into());
        let sealed = self.sealed.clone();
        let body = serde_json::to_vec(&Proposal { from, to, time, subject, sealed });
        let body = body.map_err(|why| no_answer(firm, why))?;
        let listed = self.keys.signers.iter().filter(|it| own.keys.contains(&it.id()));
        let signer = listed.min_by_key(|it| it.is_outside());
        let why = "this connector has none of its own firm's listed keys";
        let signer = signer.ok_or_else(|| no_answer(firm, why))?;
        let message = SignedProposal::message_of(&body, self.exchange.network);
        let signature = self.keys.with(signer, began, move |it| it.signature(&message)).await?;
        Ok(Call { body, signature })
    }

    async fn call(
        &self,
        firm: &Firm,
        Call { body, signature }: Call,
    ) -> Result<Decision, outgoing::Failure> {
        let request = self.exchange.http.post_json(firm.url.parse()?);
        let request = request.header(SIGNATURE, hex::encode(signature)).body(body);
        let response = request.send().await.map_err(outgoing::causes)?;
        let (status, body) = (response.status(), outgoing::read(response, MAX_BYTES).await?);
        if !status.is_success() {
            let problem = serde_json::from_slice::<serde_json::Value>(&body).unwrap_or_default();
            return Err(format!("{status} {}", problem["message"].as_str().unwrap_or("")).into());
        }
        Ok(serde_json::from_slice(&body)?)
    }
}
