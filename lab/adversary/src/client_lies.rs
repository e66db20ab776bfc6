//! False answers for clients, as good as f liars can make them.

use tidewater_protocol::{
    Balance, Certified, Expired, Outcome, Receipt, Rejection, Signed, SignerSet, TransferId,
};
use tidewater_scenario::FaultKind::LieToClients;

use crate::{Kit, Plot};

/// Makes up the answers of a validator that lies to clients, and counts them in its plot.
pub struct ClientLies {
    kit: Kit,
    plot: Plot,
    /// Lies are made from a true receipt, so that as much as possible of them checks out.
    model: Option<Receipt>,
    told: u64,
}

impl ClientLies {
    /// Lies with the key in `kit`.
    pub fn new(kit: Kit, plot: Plot) -> Self {
        Self { kit, plot, model: None, told: 0 }
    }

    /// Goes on with the key of a new epoch, and the receipts of the old one to work from.
    pub fn enter_epoch(&mut self, kit: Kit) {
        self.kit = kit;
    }

    /// Whether the plot now says to lie.
    pub fn is_engaged(&self) -> bool {
        self.plot.is_engaged(LieToClients)
    }

    /// Keeps a true receipt to work from.
    pub fn study(&mut self, receipt: &Receipt) {
        self.model = Some(receipt.clone());
    }

    /// A false receipt for `id`, of another make each time. There is none before a true one was seen.
    pub fn receipt(&mut self, id: TransferId) -> Option<Receipt> {
        let mut receipt = self.model.clone()?;
        self.told += 1;
        let make = self.told % 4;
        if make == 0 && receipt.entry().id != id {
            self.plot.count(LieToClients, "receipts of other transfers");
            return Some(receipt);
        }
        let entry = &mut receipt.inclusion.entry;
        entry.id = id;
        entry.outcome = match entry.outcome {
            Outcome::Applied => Outcome::rejected(Rejection::InsufficientFunds),
            Outcome::Rejected { .. } => Outcome::Applied,
        };
        if make >= 2 {
            // A path that leads to its root, under our signature alone or with borrowed names.
            let mut results = receipt.results.statement;
            results.results.root = receipt.inclusion.path.root_from(entry.leaf())?;
            let Signed { statement, share } = self.kit.signer.sign(&self.kit.committee, results);
            let alone = SignerSet::from_iter([share.signer]);
            let signers = if make == 2 { alone } else { receipt.results.signers };
            receipt.results = Certified { statement, signers, signature: share.signature }.into();
        }
        self.plot.count(LieToClients, "forged receipts");
        Some(receipt)
    }

    /// A well-signed claim that `id` has expired, whatever became of it.
    pub fn expired(&self, id: TransferId) -> Signed<Expired> {
        self.plot.count(LieToClients, "false expiries");
        self.kit.signer.sign(&self.kit.committee, Expired { id })
    }

    /// A well-signed balance that is not `truth`. All liars name the same amount.
    pub fn balance(&self, truth: Balance) -> Signed<Balance> {
        self.plot.count(LieToClients, "false balances");
        let amount = truth.amount.wrapping_add(1_000_000);
        self.kit.signer.sign(&self.kit.committee, Balance { amount, ..truth })
    }
}
