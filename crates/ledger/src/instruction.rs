//! The part of a transfer that execution reads.

use tidewater_protocol::{Batch, Currency, Transfer, TransferId, WalletId};

/// A transfer without its memo and signature, and with its id worked out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Instruction {
    /// The transfer's name, which holds its deadline.
    pub id: TransferId,
    /// Who pays.
    pub sender: WalletId,
    /// Who is paid.
    pub payee: WalletId,
    /// In what.
    pub currency: Currency,
    /// How much.
    pub amount: u64,
}

impl Instruction {
    /// A batch's instructions, in order. This hashes every transfer.
    pub fn all_of(batch: &Batch) -> Vec<Self> {
        batch.transfers().map(|transfer| Self::from(&transfer)).collect()
    }
}

impl From<&Transfer> for Instruction {
    fn from(transfer: &Transfer) -> Self {
        Self {
            id: transfer.id(),
            sender: transfer.sender(),
            payee: transfer.payee(),
            currency: transfer.currency(),
            amount: transfer.amount(),
        }
    }
}
