//! The file that gets each row's outcome.

use std::path::Path;

use tidewater_client::harmless_cell;
use tidewater_connector::Payment;
use tidewater_protocol::Committee;
use tidewater_sheet::Row;

use crate::files;

const HEADER: &str = "row,reference,to,amount,currency,status,reason,id,position,time\n";

/// A file that cannot be written must show before anything is paid, and an earlier run's must not pass for ours.
pub fn clear(path: &Path) -> anyhow::Result<()> {
    if path.is_file() || !path.exists() || path.is_dir() {
        files::replace(path, HEADER, is_results)?;
    }
    Ok(())
}

pub fn write(
    path: &Path,
    rows: &[Row],
    payments: &[Payment],
    committee: &Committee,
) -> anyhow::Result<()> {
    let mut writer = csv::WriterBuilder::new().has_headers(false).from_writer(Vec::from(HEADER));
    for (Row { line, to, reference, leg, .. }, it) in rows.iter().zip(payments) {
        let amount = committee.currency(leg.currency).map(|it| it.format_amount(leg.amount));
        let outcome =
            (it.status, it.reason.as_deref().map(harmless_cell), it.id, it.position, &it.time);
        writer.serialize((line, harmless_cell(reference), to, amount, leg.currency, outcome))?;
    }
    files::replace(path, &String::from_utf8(writer.into_inner()?)?, is_results)
}

fn is_results(text: &str) -> bool {
    text.starts_with(HEADER)
}
