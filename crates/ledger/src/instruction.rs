//! The part of a transfer that execution reads.

use std::borrow::Cow;

use smallvec::SmallVec;
use tidewater_protocol::{
    Action, Batch, BookClaim, Digest, Head, Leg, Reference, Signatory, Timestamp, Transfer,
    TransferId,
};

use crate::rules::Claim;
use crate::wallet_hash::WalletHash;

/// A transfer without its memo and signatures, and with its id worked out.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Instruction {
    /// The transfer's name, which holds its deadline.
    pub id: TransferId,
    pub(crate) reference: Reference,
    pub(crate) body: Body,
    /// For each leg, the wallet that it debits and then the one that it credits.
    pub(crate) parties: SmallVec<[WalletHash; 2]>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Body {
    /// Nearly all are of this kind, so it needs no allocation. With a head, it claims its reference.
    Plain(Leg, Option<Head>),
    Order {
        signers: Box<[Signatory]>,
        action: Box<Action>,
        /// Whether it claims its reference (E22).
        claims: bool,
        /// Its claims in books, if it has the tag for those (B2).
        in_books: Option<Box<[Claim]>>,
        /// The hash of its memo, if it is a step of a hold (E26).
        memo: Digest,
    },
    /// A governance entry stays encoded until it is executed. Decoded, it can be 50 times as large.
    Govern { signers: Box<[Signatory]>, action: Box<[u8]> },
    /// No honest validator signs a batch that holds one, so it is never in a block.
    Unreadable,
}

impl Instruction {
    /// A batch's instructions, in order.
    pub fn all_of(batch: &Batch) -> Vec<Self> {
        batch.warm();
        Self::of_each(batch.views(), batch.ids())
    }

    /// All wallets are hashed first and together, so each instruction is written once.
    fn of_each<'a>(
        transfers: impl ExactSizeIterator<Item = Transfer<&'a [u8]>> + Clone,
        ids: &[TransferId],
    ) -> Vec<Self> {
        let (mut wallets, mut orders) = (Vec::with_capacity(2 * ids.len()), Vec::new());
        for transfer in transfers.clone() {
            match transfer.plain_leg() {
                Some(leg) => wallets.extend([leg.from, leg.to]),
                None => {
                    let legs = orders.push_mut(Body::of_order(transfer)).legs();
                    wallets.extend(legs.iter().flat_map(|leg| [leg.from, leg.to]));
                }
            }
        }
        let hashes = Vec::from_iter(WalletHash::of_each(wallets));
        let (mut pairs, mut orders) = (hashes.as_chunks::<2>().0, orders.into_iter());
        let mut take = |legs| pairs.split_off(..legs).expect("each leg has a pair");
        let instruction = |(transfer, &id): (Transfer<&[u8]>, _)| {
            let reference = transfer.reference();
            if let Some(leg) = transfer.plain_leg() {
                let parties = SmallVec::from_buf(take(1)[0]);
                return Self {
                    id,
                    reference,
                    body: Body::Plain(leg, transfer.plain_head()),
                    parties,
                };
            }
            let body = orders.next().expect("each order has a body");
            Self { id, reference, parties: take(body.legs().len()).as_flattened().into(), body }
        };
        transfers.zip(ids).map(instruction).collect()
    }

    /// The memory that it takes.
    pub fn size_bytes(&self) -> usize {
        let parts = match &self.body {
            Body::Plain(..) | Body::Unreadable => return size_of::<Self>(),
            Body::Order { signers, action, in_books, .. } => [
                size_of_val(&**signers) + in_books.as_deref().map_or(0, size_of_val),
                size_of::<Action>()
                    + action.terms().map_or(0, |it| size_of_val(it) + 8 * it.legs.len()),
                size_of_val(self.legs()) + size_of_val(&*self.parties),
            ],
            Body::Govern { signers, action } => [size_of_val(&**signers), action.len(), 0],
        };
        // An allocator rounds each part up, by a quarter at most.
        size_of::<Self>() + parts.iter().sum::<usize>() * 5 / 4
    }

    /// Whether it takes a position in a block of this time, unless it is a repeat (E2).
    #[inline]
    pub(crate) fn is_live_at(&self, now: Timestamp) -> bool {
        let is_plain = matches!(self.body, Body::Plain(..));
        now <= self.id.deadline() && (is_plain || !matches!(*self.body.decoded(), Body::Unreadable))
    }

    #[inline]
    pub(crate) fn legs(&self) -> &[Leg] {
        self.body.legs()
    }

    /// The keys that it may add to books, each with its wallet, and with the head if it is claimed.
    #[inline]
    pub(crate) fn book_keys(&self) -> impl Iterator<Item = (WalletHash, Reference, Option<&Head>)> {
        let (claims, head) = match &self.body {
            Body::Order { in_books: Some(claims), .. } => (&claims[..], None),
            Body::Plain(_, head) => (&[][..], head.as_ref()),
            _ => (&[][..], None),
        };
        let debits = if claims.is_empty() { self.parties.as_chunks().0 } else { &[] };
        let debits = debits.iter().map(move |&[from, _]| (from, self.reference, head));
        debits.chain(claims.iter().map(|it| (it.hash, it.key, Some(&it.head))))
    }
}

impl Body {
    fn of_order(transfer: Transfer<&[u8]>) -> Self {
        let signers = transfer.signers().collect();
        if transfer.governs() {
            return Self::Govern { signers, action: transfer.action_bytes().into() };
        }
        let claim = |(wallet, BookClaim { head, key, .. })| Claim {
            wallet,
            hash: WalletHash::of(&wallet),
            head,
            key,
        };
        transfer.action().map_or(Self::Unreadable, |action| Self::Order {
            signers,
            memo: action.terms().map(|_| Digest::sha256(transfer.memo())).unwrap_or_default(),
            action: action.into(),
            claims: transfer.claims_reference(),
            in_books: transfer.needs_books().then(|| transfer.claims().map(claim).collect()),
        })
    }

    #[inline]
    fn legs(&self) -> &[Leg] {
        match self {
            Self::Plain(leg, _) => std::slice::from_ref(leg),
            Self::Order { action, .. } if let Action::Pay { legs } = &**action => legs,
            Self::Order { action, .. } if let Action::Seize { leg } = &**action => {
                std::slice::from_ref(leg)
            }
            Self::Order { action, .. } if let Some(terms) = action.terms() => &terms.legs,
            _ => &[],
        }
    }

    /// The same, with a governance entry decoded.
    #[inline]
    pub fn decoded(&self) -> Cow<'_, Self> {
        let Self::Govern { signers, action } = self else { return Cow::Borrowed(self) };
        let order = |action| Self::Order {
            signers: signers.clone(),
            action,
            claims: false,
            in_books: None,
            memo: Digest::default(),
        };
        Cow::Owned(Action::decode(action).map(Box::new).map_or(Self::Unreadable, order))
    }
}

impl From<&Transfer> for Instruction {
    fn from(transfer: &Transfer) -> Self {
        Self::of_each(std::iter::once(transfer.view()), &[transfer.id()]).remove(0)
    }
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::{Approved, Change, Governance, GovernanceEntry};
    use tidewater_testkit::{START, TestNetwork};

    use super::*;

    #[test]
    fn an_amendment_that_waits_for_execution_takes_no_more_memory_than_is_counted() {
        let network = TestNetwork::new(4);
        let changes = vec![Change::RaiseVersion(0); 12_700];
        let amendment = Governance::new(&network.committee).draft(changes, START);
        let transfer = network.submission(GovernanceEntry::Amend(Approved::new(amendment)), START);
        let instruction = Instruction::from(&transfer);
        let Body::Govern { action, .. } = &instruction.body else { panic!("it was decoded") };
        assert!((action.len()..2 * action.len()).contains(&instruction.size_bytes()));
        let Body::Order { action, .. } = instruction.body.decoded().into_owned() else { panic!() };
        assert_eq!(Ok(*action), transfer.action());
    }
}
