//! Reads a file of payments as spreadsheets save it. What could mean two things is refused, with its
//! row's number.

mod numbers;
mod sheet;

use anyhow::ensure;

pub use sheet::{Layout, NoCurrency, Row};

/// The most faulty rows that an error lists.
const FAULTS_SHOWN: usize = 20;

/// Fails if there is a fault. Each comes with its row's number.
pub fn report(faults: Vec<(usize, String)>) -> anyhow::Result<()> {
    let shown = faults.iter().take(FAULTS_SHOWN).map(|(line, why)| format!("row {line}: {why}"));
    let rest =
        (faults.len() > FAULTS_SHOWN).then(|| format!("and {} more", faults.len() - FAULTS_SHOWN));
    ensure!(faults.is_empty(), "{}", Vec::from_iter(shown.chain(rest)).join("\n"));
    Ok(())
}
