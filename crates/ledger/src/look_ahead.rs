//! Finding accounts a few transfers before they are needed.
//!
//! A look-up is a chain of two misses in the cache: the index, then the row. Each is asked for while
//! earlier transfers execute, so that the executor waits for neither. No outcome depends on a guess.

use crate::Instruction;
use crate::accounts::{Accounts, Guess};
use crate::controls::Controls;
use crate::prefetch::prefetch;
use crate::rows::AccountKey;

/// Each step is this many instructions ahead of the next, which is longer than memory takes.
const DISTANCE: usize = 6;

pub(crate) struct LookAhead<'a> {
    instructions: &'a [Instruction],
    /// How many instructions have been through the first step, and through the second.
    hashed: usize,
    guessed: usize,
    /// One for each of their parties.
    hashes: Vec<u64>,
    guesses: Vec<Guess>,
    /// How many guesses have been handed out.
    taken: usize,
}

impl<'a> LookAhead<'a> {
    pub fn new(instructions: &'a [Instruction]) -> Self {
        let parties = 2 * instructions.len();
        let (hashes, guesses) = (Vec::with_capacity(parties), Vec::with_capacity(parties));
        Self { instructions, hashed: 0, guessed: 0, hashes, guesses, taken: 0 }
    }

    /// A guess for each party of the instruction with this `index`. Ask for each in turn.
    #[inline]
    pub fn guesses(&mut self, index: usize, accounts: &Accounts, controls: &Controls) -> &[Guess] {
        let end = |steps| self.instructions.len().min(index + 1 + steps * DISTANCE);
        for instruction in &self.instructions[self.hashed..end(2)] {
            for (leg, &[from, to]) in
                instruction.legs().iter().zip(instruction.parties.as_chunks().0)
            {
                let key = accounts.key_of(from, leg.currency).unwrap_or(AccountKey::new(from, 0));
                self.hashes.push(accounts.begin_guess(&key));
                self.hashes.push(accounts.begin_guess(&AccountKey::new(to, key.currency())));
            }
            controls.table.warm_slots(&instruction.parties);
        }
        for instruction in &self.instructions[self.guessed..end(1)] {
            let hashes = &self.hashes[self.guesses.len()..][..instruction.parties.len()];
            self.guesses.extend(hashes.iter().map(|&hash| accounts.guess(hash)));
            controls.table.warm_rows(&instruction.parties, |it| {
                prefetch(&it.wallet);
                prefetch(&it.signing_key);
                prefetch(&it.consent);
                prefetch(&it.policy);
            });
        }
        (self.hashed, self.guessed) = (end(2), end(1));
        let start = self.taken;
        self.taken += self.instructions[index].parties.len();
        &self.guesses[start..self.taken]
    }
}
