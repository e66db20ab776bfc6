//! The unchecked signatures on the results at one height.

use std::collections::BTreeMap;

use tidewater_protocol::{
    Basis, Committee, ResultsVote, Signed, SignerSet, Statement, Tally, ValidatorIndex,
};

/// Each validator's latest on each basis. An honest one replaces its share if the block that it
/// voted to commit is abandoned.
#[derive(Debug, Default)]
pub(super) struct Shares(BTreeMap<Basis, BTreeMap<ValidatorIndex, Signed<ResultsVote>>>);

impl Shares {
    pub fn add(&mut self, signed: Signed<ResultsVote>) {
        self.0.entry(signed.statement.basis).or_default().insert(signed.share.signer, signed);
    }

    pub fn get(&self, signer: ValidatorIndex, vote: ResultsVote) -> Option<Signed<ResultsVote>> {
        self.0.get(&vote.basis)?.get(&signer).copied().filter(|signed| signed.statement == vote)
    }

    /// The shares for `vote`, if they are enough without those of `liars`.
    pub fn full_tally(
        &self,
        vote: ResultsVote,
        liars: &SignerSet,
        committee: &Committee,
    ) -> Option<Tally<ResultsVote>> {
        // This is asked for every share that comes.
        let required = committee.required(vote.threshold());
        let shares = self.0.get(&vote.basis).filter(|it| it.len() >= required)?;
        let mut tally = Tally::new(vote);
        for signed in shares.values() {
            if signed.statement == vote && !liars.contains(signed.share.signer) {
                tally.add(signed.share);
            }
        }
        tally.is_full(committee).then_some(tally)
    }

    pub fn into_values(self) -> impl Iterator<Item = Signed<ResultsVote>> {
        self.0.into_values().flat_map(BTreeMap::into_values)
    }
}
