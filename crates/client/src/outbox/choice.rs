//! Chooses what answers for a key, and says what that means (O1 to O3 in sdk/once.md). It does no I/O,
//! and is tested against the table in sdk/once.json.

use std::time::Duration;

use itertools::Itertools;
use tidewater_protocol::{
    Action, Currency, Order, Outcome, Reference, Timestamp, Transfer, TransferId, WalletId,
};

use super::Outbox;
use crate::book::MOST_PAID;
use crate::hold_life;
use crate::reads::waits::BEYOND_ANY_LIFETIME;

/// The memo of [`Outbox::cancel`].
pub(super) const CANCELLED: &[u8] = b"cancelled";
/// How the memo of a firm's or a gateway's refusal begins.
pub(super) const REFUSED: &[u8] = b"RJCT ";

/// What a used key means to the one who has asked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Meaning {
    /// The order was applied. To a look-up or a cancellation: the key has paid the caller's money.
    Applied,
    /// The order, or to a look-up the caller's own, was rejected.
    Rejected,
    /// A note has used up the key.
    Cancelled,
    /// To a look-up or a cancellation: the key has placed or released a hold. That has paid nobody, but
    /// a hold may yet be settled.
    Held,
    /// Other contents, another reference or an outsider's money have used up the key.
    Conflict,
    /// Somebody has heard a "no", and an accepted loss has undone its cause.
    Undone,
    /// It is not known: a [plain transfer](super::Final::plain_transfers) may have paid what was asked for.
    /// No outbox will pay the key.
    Unclear,
}

/// The parts of an order that come from something that can change, such as a directory. They prove no conflict.
#[derive(Clone, Copy, Debug, Default)]
pub struct Derived {
    /// All that it names but its first payer.
    pub wallets: bool,
    /// The whole memo.
    pub memo: bool,
}

/// What is asked about a key.
#[derive(Clone, Copy)]
pub struct Question<'a> {
    /// The idempotency key.
    pub key: Reference,
    /// The caller's wallets, whose books are searched.
    pub wallets: &'a [WalletId],
    /// The group wallet among them. Any wallet's payment in its book is the caller's.
    pub group: Option<WalletId>,
    /// A look-up has none.
    pub order: Option<&'a Order>,
    /// The order's parts that prove no conflict.
    pub derived: Derived,
}

impl<'a> Question<'a> {
    /// A look-up without a group.
    pub fn look_up(wallets: &'a [WalletId], key: Reference) -> Self {
        Self { key, wallets, group: None, order: None, derived: Derived::default() }
    }
}

/// One use of the key by one wallet.
#[derive(Clone, Copy)]
pub(super) struct Use<'a> {
    pub wallet: WalletId,
    /// There is none if a loss has undone it.
    pub settled: Option<(&'a Transfer, Outcome)>,
    /// Whether a note carries it, or an earlier release has stored it.
    pub is_carried: bool,
    /// The time since its date.
    pub age: Duration,
}

/// What the uses of a key come to.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Choice {
    /// The place of the use that answers.
    pub index: usize,
    /// There is none if only derived parts differ.
    pub meaning: Option<Meaning>,
    /// Whether the caller may now pay anew under another key. It must be synced before it is told.
    pub is_no: bool,
    /// Whether that use has paid the caller's money.
    pub has_paid: bool,
    /// The plain transfers that the answer names.
    pub plain: Vec<TransferId>,
    /// What has taken effect beside the use that answers, unless a copy may lack some.
    pub others: Option<Vec<TransferId>>,
}

/// The `uses` are in the order of sdk/once.md. Without any, the key is free. With `exact_lives`, a
/// hold's life is compared [to the second](hold_life).
pub(super) fn choose(question: &Question, uses: &[Use], exact_lives: bool) -> Option<Choice> {
    let order = question.order.filter(|it| it.action != Action::Note || !says_no(&it.memo));
    let repeats = |it: &Use, derived| {
        it.settled.zip(order).is_some_and(|((sent, _), order)| {
            // Deadlines go by the ledger's time, so they do not always show how much later a repeat is.
            let is_same =
                |deadline| has_contents(sent, order.action.clone(), deadline, &order.memo, derived);
            sent.reference() == question.key
                && (is_same(order.deadline) || is_same(sent.deadline() + it.age))
                && (!exact_lives || hold_life::is_repeat(order, sent))
        })
    };
    // O1. A plain transfer may be a fee, so it is no "yes" unless it has paid all that was asked for.
    let makes_up = |it: &Use| {
        let mut rejected = uses.iter().filter(|it| !it.is_applied() && it.is_callers(question));
        rejected.any(|other| other.credits().is_some() && other.credits() == it.credits())
    };
    let rank = |it: &Use| match () {
        () if it.is_applied() && repeats(it, Derived::default()) => 0,
        () if it.took_effect(question) && it.claims() => {
            1 + u8::from(question.group != Some(it.wallet))
        }
        () if it.took_effect(question) && makes_up(it) => 3,
        () => 4 + u8::from(it.settled.is_some_and(|it| Outbox::is_veto(it.0))),
    };
    let (index, chosen) = match uses {
        [only] => (0, only),
        _ => uses.iter().enumerate().min_by_key(|it| rank(it.1))?,
    };

    // O2.
    let effect = chosen.settled.filter(|_| chosen.took_effect(question));
    let effect = effect.map(|(sent, _)| match sent.action() {
        Ok(Action::Pay { .. } | Action::Settle { .. } | Action::Seize { .. }) => Meaning::Applied,
        Ok(Action::Hold { .. } | Action::Release { .. }) => Meaning::Held,
        _ => Meaning::Conflict,
    });
    let mut meaning = match () {
        () if chosen.settled.is_none() => Some(Meaning::Undone),
        () if repeats(chosen, Derived::default()) => {
            Some(if chosen.is_applied() { Meaning::Applied } else { Meaning::Rejected })
        }
        () if chosen.is_note() => Some(Meaning::Cancelled),
        () if repeats(chosen, question.derived) => None,
        () if order.is_some() || !chosen.is_callers(question) => Some(Meaning::Conflict),
        () => effect.or(Some(Meaning::Rejected)),
    };

    // O3. A note loses nothing by a payment, which must stay repeatable after a loss.
    let is_spared = effect.is_some() && question.order.is_some_and(|it| it.action == Action::Note);
    let is_no = !is_spared && says_unpaid(meaning);

    let (mut plain, mut others) = (Vec::new(), Some(Vec::new()));
    if uses.len() > 1 {
        let all = uses.iter().filter(|it| it.took_effect(question)).filter_map(|it| it.settled);
        let all = Vec::from_iter(all.map(|it| it.0).unique_by(|it| it.id()));
        let (ids, own) = (all.iter().map(|it| it.id()), chosen.settled.map(|it| it.0.id()));
        others =
            (!may_lack_some(uses)).then(|| ids.clone().filter(|&it| Some(it) != own).collect());
        if says_unpaid(meaning) && rank(chosen) > 2 {
            if others.is_none() || (effect.is_none() && pays_a_payee(&all, uses, question)) {
                meaning = Some(Meaning::Unclear);
            }
            if effect.is_none() || meaning == Some(Meaning::Unclear) {
                plain = ids.collect();
            }
        }
    }
    Some(Choice {
        index,
        meaning,
        is_no,
        has_paid: effect == Some(Meaning::Applied),
        plain,
        others,
    })
}

fn says_unpaid(meaning: Option<Meaning>) -> bool {
    !matches!(meaning, None | Some(Meaning::Applied | Meaning::Held))
}

/// Whether a copy has as many paid entries for the key as it keeps.
fn may_lack_some(uses: &[Use]) -> bool {
    let applied = uses.iter().filter(|it| it.is_applied());
    let paid =
        applied.filter_map(|it| Some((it.wallet, it.settled.filter(|it| !is_note(it.0))?.0.id())));
    paid.unique().counts_by(|it| it.0).values().any(|&count| count >= MOST_PAID)
}

/// Whether one of these has paid somebody whom the order, or a rejected use, was to pay.
fn pays_a_payee(plain: &[&Transfer], uses: &[Use], question: &Question) -> bool {
    let rejected = uses.iter().filter(|it| !it.is_applied() && it.is_callers(question));
    let asked = rejected.filter_map(|it| it.settled?.0.action().ok());
    let asked = asked.chain(question.order.map(|it| it.action.clone()));
    let asked = Vec::from_iter(asked.flat_map(payees));
    plain.iter().filter_map(|it| it.action().ok()).flat_map(payees).any(|it| asked.contains(&it))
}

fn payees(action: Action) -> Vec<WalletId> {
    let legs = match action {
        Action::Pay { legs } => legs,
        Action::Hold { terms } | Action::Settle { terms, .. } => terms.legs,
        _ => Vec::new(),
    };
    legs.iter().map(|it| it.to).collect()
}

impl Use<'_> {
    fn is_applied(&self) -> bool {
        self.settled.is_some_and(|it| it.1 == Outcome::Applied)
    }

    fn is_note(&self) -> bool {
        let is_note = |it| is_note(it) || Outbox::gateway_code(it).is_some();
        self.is_applied() && self.settled.is_some_and(|it| is_note(it.0))
    }

    /// Any one key of a policy can add a claim to an outsider's order, or carry that over.
    fn is_callers(&self, question: &Question) -> bool {
        let is_own = |wallet| question.wallets.contains(&wallet);
        self.settled.is_some_and(|(sent, _)| {
            let belongs = || match sent.action() {
                Ok(Action::Settle { terms, .. } | Action::Release { terms, .. }) => {
                    is_own(terms.resolver) || terms.legs.iter().any(|leg| is_own(leg.from))
                }
                _ if sent.spends() => sent.legs().any(|leg| is_own(leg.from)),
                _ => is_own(sent.sender()),
            };
            sent.reference() == question.key && (question.group == Some(self.wallet) || belongs())
        })
    }

    fn took_effect(&self, question: &Question) -> bool {
        self.is_applied() && !self.is_note() && self.is_callers(question)
    }

    /// What a payment gives, and to whom.
    fn credits(&self) -> Option<Vec<(WalletId, Currency, u64)>> {
        let Ok(Action::Pay { legs }) = self.settled?.0.action() else { return None };
        Some(legs.iter().map(|it| (it.to, it.currency, it.amount)).collect())
    }

    fn claims(&self) -> bool {
        let by_deadline =
            |it: &Transfer| it.plain_leg().is_none() && it.deadline().payer_count().is_some();
        self.is_carried
            || self.settled.is_some_and(|(it, _)| it.claims().next().is_some() || by_deadline(it))
    }
}

pub(super) fn is_note(transfer: &Transfer) -> bool {
    transfer.plain_leg().is_none() && transfer.action() == Ok(Action::Note)
}

/// Whether a note with this memo is a cancellation.
pub(super) fn says_no(memo: &[u8]) -> bool {
    memo == CANCELLED || memo.starts_with(REFUSED)
}

/// Whether `first` has this action and this memo, apart from what was derived. An action has one encoding.
pub(super) fn has_contents(
    first: &Transfer,
    mut action: Action,
    deadline: Timestamp,
    memo: &[u8],
    derived: Derived,
) -> bool {
    if Outbox::is_veto(first) && action != Action::Note {
        return true;
    }
    let Ok(first_action) = first.action() else { return false };
    let legs = match (&mut action, &first_action) {
        (Action::Pay { legs }, Action::Pay { legs: firsts }) => Some((legs, firsts)),
        (Action::Hold { terms }, Action::Hold { terms: firsts }) => {
            let later = deadline.since(first.deadline());
            let same_life = firsts.expiry + later - first.deadline().since(deadline);
            // A repeat's expiry may be off by as much as an order lives.
            if terms.expiry.gap(firsts.expiry).min(terms.expiry.gap(same_life))
                <= BEYOND_ANY_LIFETIME
            {
                terms.expiry = firsts.expiry;
            }
            if derived.wallets {
                terms.resolver = firsts.resolver;
            }
            Some((&mut terms.legs, &firsts.legs))
        }
        _ => None,
    };
    if let Some((legs, firsts)) = legs.filter(|_| derived.wallets) {
        for (index, (leg, first)) in legs.iter_mut().zip(firsts).enumerate() {
            (leg.from, leg.to) = (if index == 0 { leg.from } else { first.from }, first.to);
        }
    }
    action == first_action && (derived.memo || memo == first.memo())
}

#[cfg(test)]
mod tests;
