//! The control totals of a run. They come from the program that made the file, so they show what a
//! spreadsheet or a typed separator has done to it since. No refusal tells the figures that would pass.

use std::collections::BTreeMap;
use std::io::{self, IsTerminal};

use anyhow::{Context, bail, ensure};
use clap::Args;
use tidewater_protocol::{Committee, Currency};
use tidewater_sheet::Row;

use super::totals;
use crate::output;

/// The unpaid rows that a review shows.
const ROWS_SHOWN: usize = 10;

const SOURCE: &str = "take them from the program that made the file";

#[derive(Args, Clone)]
pub struct Control {
    /// How many rows have not been sent before. A new run needs this.
    #[arg(long, value_name = "ROWS", requires = "total")]
    count: Option<usize>,
    /// What those rows add up to, such as 1250.50. With several currencies, give one for each, such as
    /// USD=1250.50. A new run needs this.
    #[arg(long, value_name = "AMOUNT", requires = "count")]
    total: Vec<String>,
}

impl Control {
    /// Fails if figures were given, and the unpaid rows have others.
    pub fn check(
        &self,
        rows: &[Row],
        unpaid: &[&Row],
        committee: &Committee,
    ) -> anyhow::Result<()> {
        let Some(count) = self.count else { return Ok(()) };
        let given = self.totals(rows, committee)?;
        ensure!(
            count == 0 || !unpaid.is_empty(),
            "every row of this file has been sent before, so it is not the one that --count and \
            --total describe. For the outcomes of its rows, leave those out"
        );
        ensure!(
            count == unpaid.len(),
            "the file does not have {count} unpaid rows. If a spreadsheet has changed references, \
            rows that were paid look unpaid: go back to the file as it was made"
        );
        ensure!(
            given == totals(unpaid.iter().copied())?,
            "the unpaid rows do not add up to --total. Compare the file with the one that was \
            made, and look for a separator in a cell without quotes"
        );
        Ok(())
    }

    /// The same for a run that has begun. The figures may be those of the whole file, or of one of the `parts`.
    pub fn check_again(
        &self,
        rows: &[Row],
        parts: [&[&Row]; 2],
        committee: &Committee,
    ) -> anyhow::Result<()> {
        let Some(count) = self.count else { return Ok(()) };
        let (given, all) = (self.totals(rows, committee)?, Vec::from_iter(rows));
        let fits = |part: &[&Row]| {
            part.len() == count && totals(part.iter().copied()).is_ok_and(|it| it == given)
        };
        ensure!(
            fits(&all) || parts.into_iter().any(fits),
            "this --run has been begun with this file, but --count and --total describe other rows. \
            To go on with it, leave those out"
        );
        Ok(())
    }

    fn totals(
        &self,
        rows: &[Row],
        committee: &Committee,
    ) -> anyhow::Result<BTreeMap<Currency, u64>> {
        let first = rows[0].leg.currency;
        let (only, mut all) = (rows.iter().all(|it| it.leg.currency == first), BTreeMap::new());
        for text in &self.total {
            let (currency, amount) = match text.split_once('=') {
                Some((code, amount)) => (code.to_uppercase().parse().ok(), amount),
                None if only => (Some(first), &**text),
                None => bail!("the file has several currencies; write --total CURRENCY={text}"),
            };
            let rules = currency.and_then(|it| committee.currency(it));
            let rules = rules.with_context(|| format!("--total {text} names no currency"))?;
            let amount = rules.parse_amount(amount).with_context(|| {
                format!("--total {text} is not an amount of {}, such as 1250.50", rules.currency)
            })?;
            ensure!(
                all.insert(rules.currency, amount).is_none(),
                "--total names {} twice",
                rules.currency
            );
        }
        all.retain(|_, it| *it > 0);
        Ok(all)
    }

    /// The figures that were given, or else those that the user types after a review.
    pub fn or_ask(
        &self,
        rows: &[Row],
        unpaid: &[&Row],
        committee: &Committee,
    ) -> anyhow::Result<Self> {
        if self.count.is_some() {
            return Ok(self.clone());
        }
        ensure!(io::stdin().is_terminal(), "a new run needs --count and --total; {SOURCE}");
        output::note("These rows have not been paid under their references:\n\n");
        for Row { line, to, reference, leg, .. } in unpaid.iter().take(ROWS_SHOWN) {
            let rules = committee.currency(leg.currency).expect("it has been read");
            let amount = rules.format_amount(leg.amount);
            output::note(format_args!(
                "row {line}  {reference}  {amount} {}  {to}\n",
                leg.currency
            ));
        }
        let more = if unpaid.len() > ROWS_SHOWN { "and more\n" } else { "" };
        output::note(format_args!("{more}\nGive the control totals; {SOURCE}.\n"));
        let count = ask("How many rows are to be paid?")?.parse().context("that is no count")?;
        let total = |it| Ok(format!("{it}={}", ask(&format!("What is their total in {it}?"))?));
        let total = totals(rows)?.into_keys().map(total).collect::<io::Result<_>>()?;
        Ok(Self { count: Some(count), total })
    }
}

fn ask(question: &str) -> io::Result<String> {
    output::note(format_args!("{question} "));
    Ok(io::stdin().lines().next().transpose()?.unwrap_or_default().trim().into())
}
