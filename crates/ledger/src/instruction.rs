//! The part of a transfer that execution reads.

use tidewater_protocol::{Action, Batch, Leg, Signatory, Transfer, TransferId, WalletId, codec};

/// A transfer without its memo and signatures, and with its id worked out.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Instruction {
    /// The transfer's name, which holds its deadline.
    pub id: TransferId,
    pub(crate) body: Body,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Body {
    /// Nearly all are of this kind, so it needs no allocation.
    Plain(Leg),
    Order {
        signers: Box<[Signatory]>,
        action: Box<Action>,
    },
    /// No honest validator signs a batch that holds one, so it is never in a block.
    Unreadable,
}

impl Instruction {
    /// A batch's instructions, in order. This hashes every transfer.
    pub fn all_of(batch: &Batch) -> Vec<Self> {
        batch.transfers().map(|transfer| Self::from(&transfer)).collect()
    }

    /// The memory that it takes.
    pub fn size_bytes(&self) -> usize {
        let Body::Order { signers, action } = &self.body else { return size_of::<Self>() };
        size_of::<(Self, Action)>() + size_of_val(&**signers) + codec::encoded_size(action)
    }

    /// The wallets that it debits or credits.
    pub(crate) fn parties(&self) -> impl Iterator<Item = &WalletId> {
        self.legs().iter().flat_map(|leg| [&leg.from, &leg.to])
    }

    fn legs(&self) -> &[Leg] {
        match &self.body {
            Body::Plain(leg) => std::slice::from_ref(leg),
            Body::Order { action, .. } if let Action::Pay { legs } = &**action => legs,
            _ => &[],
        }
    }
}

impl From<&Transfer> for Instruction {
    fn from(transfer: &Transfer) -> Self {
        let order = |action: Action| Body::Order {
            signers: transfer.signers().collect(),
            action: action.into(),
        };
        let body = match transfer.plain_leg() {
            Some(leg) => Body::Plain(leg),
            None => transfer.action().map_or(Body::Unreadable, order),
        };
        Self { id: transfer.id(), body }
    }
}
