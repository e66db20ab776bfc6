//! A spreadsheet saves the reference `000123` as `123`, and another format adds the zeros again.
//! The ledger takes each for a new reference, so a run looks for the others first.

use std::collections::{BTreeMap, HashMap};

use tidewater_client::Resolution;
use tidewater_protocol::{Action, Leg, Reference, Transfer};
use tidewater_sheet::{Row, report};

use super::run::{Run, may_have_paid};

/// The most digits that are tried. No reference in ISO 20022 has more.
const WIDEST: usize = 35;
/// How many rows are looked up together, which bounds the memory.
const ROWS_AT_ONCE: usize = 1_024;
const MAY_BE_PAID: &str = "may have been paid";

/// Fails if one of these rows has been paid under the same number, with more or fewer leading zeros,
/// or is about to be.
pub async fn check(run: &Run<'_>, unpaid: &[&Row]) -> anyhow::Result<()> {
    let mut faults = BTreeMap::new();
    let mut lines = HashMap::new();
    for Row { line, reference, leg, .. } in unpaid {
        if let Some(digits) = number(reference)
            && let Some(first) = lines.insert((digits, leg.to, leg.currency, leg.amount), line)
        {
            faults.insert(*line, format!("{reference} repeats row {first}, with other zeros"));
        }
    }
    for rows in unpaid.chunks(ROWS_AT_ONCE) {
        let others =
            rows.iter().flat_map(|&row| spellings(&row.reference).map(move |it| (row, it)));
        let others =
            others.filter_map(|(row, text)| Some((Reference::from_text(&text)?, row, text)));
        let others = Vec::from_iter(others);
        if others.is_empty() {
            continue;
        }
        let answers = run.payer.look_up(rows[0].leg.from, others.iter().map(|it| it.0)).await?;
        let used = others.iter().zip(answers).filter_map(|(other, it)| Some((other, it?)));
        let mut fault = |row: &Row, verb: &str, text: &str| {
            let fault = format!(
                "{} {verb} as {text}. A spreadsheet may have changed the zeros, so go \
                back to the file as it was made",
                row.reference
            );
            faults.entry(row.line).or_insert(fault);
        };
        let (mut uses, mut ids) = (Vec::new(), Vec::new());
        for ((_, row, text), answer) in used {
            if answer.other_effects().is_none() {
                fault(row, MAY_BE_PAID, text);
            }
            for &id in [answer.id()].iter().chain(answer.other_effects().unwrap_or_default()) {
                uses.push((row, text, answer.has_paid() && answer.id() == id));
                ids.push(id);
            }
        }
        for ((row, text, has_paid), found) in
            uses.into_iter().zip(run.client.lookup_all(&ids).await?)
        {
            let verb = match has_paid {
                true => "has been paid",
                false if may_have_paid(&found) => MAY_BE_PAID,
                false => continue,
            };
            // The spreadsheet may have changed the memo too, so only the payee and the amount count.
            if !matches!(found, Resolution::Settled(it, _) if !legs(&it).contains(&row.leg)) {
                fault(row, verb, text);
            }
        }
    }
    report(faults.into_iter().collect())
}

/// What it pays, and what the whole of its hold would pay.
fn legs(sent: &Transfer) -> Vec<Leg> {
    let held = match sent.action() {
        Ok(Action::Hold { terms } | Action::Settle { terms, .. }) => terms.legs,
        _ => Vec::new(),
    };
    sent.legs().chain(held).collect()
}

/// A number's digits after its leading zeros.
fn number(reference: &str) -> Option<&str> {
    Some(reference.trim_start_matches('0')).filter(|it| it.bytes().all(|it| it.is_ascii_digit()))
}

/// The other ways to write a number. Any other text has none.
fn spellings(reference: &str) -> impl Iterator<Item = String> {
    number(reference).into_iter().flat_map(move |digits| {
        let widths = (digits.len().max(1)..=WIDEST).filter(move |&it| it != reference.len());
        widths.map(move |width| format!("{digits:0>width$}"))
    })
}
