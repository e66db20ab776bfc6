//! Comparing the replayed results of each cut with the sealed ones.

use tidewater_ledger::Ledger;
use tidewater_protocol::{Cut, Peaks};

use crate::Finding;

#[derive(Default)]
pub(crate) struct OpenCut {
    results: Peaks,
    /// Its blocks that have entries, and no signature of their own.
    unsigned: u64,
}

impl OpenCut {
    /// Adds the ledger's last block, which lies in the cut `sealed` if that is known. Returns for how
    /// many blocks without a signature a seal has now confirmed the results.
    pub fn add(
        &mut self,
        ledger: &Ledger,
        is_signed: bool,
        sealed: Option<&Cut>,
    ) -> Result<u64, Finding> {
        let results = ledger.head();
        self.results.push(results.leaf());
        self.unsigned += u64::from(!is_signed && results.entry_count > 0);
        let ended = ledger.tip_ends_cut().then(|| std::mem::take(self));
        let Some(sealed) = sealed.filter(|cut| cut.last_height == results.height) else {
            return Ok(0);
        };
        let is_same =
            |it: &Self| (it.results.root(), results.block) == (sealed.results, sealed.last_block);
        ended.filter(is_same).map(|it| it.unsigned).ok_or(Finding::Results)
    }
}
