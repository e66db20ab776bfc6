//! False answers for clients, as good as f liars can make them.

use tidewater_protocol::{
    Balance, BlockDigest, BlockResults, Certified, Expired, Height, Inclusion, LogEntry,
    MerklePath, Outcome, Position, Receipt, Rejection, Signed, SignerSet, TransferId,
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

    /// Whether the plot now says to lie.
    pub fn is_engaged(&self) -> bool {
        self.plot.is_engaged(LieToClients)
    }

    /// Keeps a true receipt to work from.
    pub fn study(&mut self, receipt: &Receipt) {
        self.model = Some(receipt.clone());
    }

    /// A false receipt for `id`, of another make each time.
    pub fn receipt(&mut self, id: TransferId) -> Receipt {
        let mut receipt = self.model.clone().unwrap_or_else(|| self.invent(id));
        self.told += 1;
        let make = self.told % 4;
        if make == 0 && receipt.entry().id != id {
            self.plot.count(LieToClients, "receipts of other transfers");
            return receipt;
        }
        let entry = &mut receipt.inclusion.entry;
        entry.id = id;
        entry.outcome = match entry.outcome {
            Outcome::Applied => Outcome::Rejected(Rejection::InsufficientFunds),
            Outcome::Rejected(_) => Outcome::Applied,
        };
        if make >= 2 {
            // A path that leads to its root, under our signature alone or with borrowed names.
            let mut results = receipt.results.statement;
            results.root = receipt.inclusion.path.root_from(entry.leaf()).expect("a sound path");
            let alone = self.sign_alone(results);
            let signers = if make == 2 { alone.signers } else { receipt.results.signers };
            receipt.results = Certified { signers, ..alone };
        }
        self.plot.count(LieToClients, "forged receipts");
        receipt
    }

    /// What there is to work from before any true receipt: a block that holds only `id`.
    fn invent(&self, id: TransferId) -> Receipt {
        let entry = LogEntry { id, position: Position(0), outcome: Outcome::Applied };
        let results = self.sign_alone(BlockResults {
            height: Height(1),
            block: BlockDigest(entry.leaf().0),
            timestamp: id.deadline(),
            first_position: entry.position,
            entry_count: 1,
            root: entry.leaf(),
        });
        Receipt { inclusion: Inclusion { entry, path: MerklePath::default() }, results }
    }

    fn sign_alone(&self, results: BlockResults) -> Certified<BlockResults> {
        let Signed { statement, share } = self.kit.signer.sign(&self.kit.committee, results);
        let signers = SignerSet::from_iter([share.signer]);
        Certified { statement, signers, signature: share.signature }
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
