//! Finding accounts before they are needed.
//!
//! A look-up is a chain of two misses in the cache: the index, then the row. In a virtual machine each
//! misses in the page tables as well, and the processor overlaps those only if they come in close
//! succession. So each step is taken for a whole group at once. No outcome depends on a guess.

use tidewater_protocol::{Transfer, TransferId};

use tidewater_protocol::Timestamp;

use crate::accounts::{Accounts, Guess};
use crate::books::Books;
use crate::controls::Controls;
use crate::prefetch::prefetch;
use crate::rows::AccountKey;
use crate::wallet_hash::WalletHash;
use crate::{Instruction, Ledger};

pub(crate) struct LookAhead<'a> {
    instructions: &'a [Instruction],
    /// One for each party of the present group.
    guesses: Vec<Guess>,
    /// How many of those have been handed out.
    taken: usize,
    epoch_began: Timestamp,
}

impl<'a> LookAhead<'a> {
    pub fn new(instructions: &'a [Instruction], epoch_began: Timestamp) -> Self {
        Self { instructions, epoch_began, guesses: Vec::new(), taken: 0 }
    }

    /// A guess for each party of the instruction with this `index`. Ask for each in turn.
    #[inline]
    pub fn guesses(
        &mut self,
        index: usize,
        accounts: &Accounts,
        controls: &Controls,
        books: &Books,
    ) -> &[Guess] {
        if index.is_multiple_of(Ledger::WARMED_AT_ONCE) {
            let end = self.instructions.len().min(index + Ledger::WARMED_AT_ONCE);
            let group = &self.instructions[index..end];
            books.warm(group.iter().flat_map(Instruction::book_keys), self.epoch_began);
            (self.guesses, self.taken) = (guess(group, accounts, controls), 0);
        }
        let start = self.taken;
        self.taken += self.instructions[index].parties.len();
        &self.guesses[start..self.taken]
    }
}

fn guess(group: &[Instruction], accounts: &Accounts, controls: &Controls) -> Vec<Guess> {
    let mut keys = Vec::with_capacity(2 * group.len());
    for instruction in group {
        for (leg, &[from, to]) in instruction.legs().iter().zip(instruction.parties.as_chunks().0) {
            let key = accounts.key_of(from, leg.currency).unwrap_or(AccountKey::new(from, 0));
            keys.extend([key, AccountKey::new(to, key.currency())]);
        }
    }
    warm(&keys, accounts, controls)
}

fn warm(keys: &[AccountKey], accounts: &Accounts, controls: &Controls) -> Vec<Guess> {
    let wallets = || keys.iter().map(|key| key.wallet);
    controls.table.warm_slots(wallets());
    let guesses = accounts.guess_all(keys);
    controls.table.warm_rows(wallets(), |it| {
        prefetch(&it.wallet);
        prefetch(&it.signing_key);
        prefetch(&it.consent);
        prefetch(&it.policy);
    });
    guesses
}

impl Ledger {
    /// The accounts of so many transfers stay in the nearest cache.
    pub const WARMED_AT_ONCE: usize = 64;

    /// Brings into the cache what questions about these ids and their senders will read.
    pub fn warm(&self, transfers: &[(TransferId, &Transfer)]) {
        self.seen.warm(&Vec::from_iter(transfers.iter().map(|(id, _)| id)));
        let senders = WalletHash::of_each(transfers.iter().map(|(_, it)| it.sender()).collect());
        let keys = Vec::from_iter(senders.map(|sender| AccountKey::new(sender, 0)));
        warm(&keys, &self.accounts, &self.controls);
    }
}
