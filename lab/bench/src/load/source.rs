//! Where payments come from, and how they reach the clients' queues signed and in time.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tidewater_protocol::Timestamp;
use tidewater_scenario::{Payment, Trace, Workload};
use tokio::sync::mpsc;

use super::Load;
use super::client::Volley;
use super::sign::Signers;
use crate::clock;

/// How much traffic is signed in one go, and how long before it is due.
const WINDOW_US: u64 = 50_000;
const WINDOW_TRANSFERS: usize = 50_000;
const AHEAD: Duration = Duration::from_secs(2);

type Payments = Box<dyn Iterator<Item = Result<Payment, tidewater_scenario::Error>> + Send>;

/// The workload; for a trace, with the length and mean rate that it turns out to have.
pub(super) fn measure(load: &Load, validators: usize) -> Result<Workload> {
    let mut workload = load.workload.clone();
    if let Some(path) = &load.trace {
        let mut rows = Trace::open(path, validators, workload.wallets)?;
        let (count, last_us) =
            rows.try_fold((0, 0), |(n, _), row| row.map(|row| (n + 1, row.at_us)))?;
        workload.seconds = (last_us + 1) as f64 / 1e6;
        workload.rate_per_s = f64::from(count) / workload.seconds;
    }
    let is_sound = |figure: f64| figure > 0.0 && figure.is_finite();
    ensure!(
        is_sound(workload.rate_per_s) && is_sound(workload.seconds),
        "there is nothing to send"
    );
    Ok(workload)
}

/// The payments of the clients beside `homes`, in order of time.
pub(super) fn payments(load: &Load, validators: usize, homes: Vec<u16>) -> Result<Payments> {
    let Some(path) = &load.trace else {
        return Ok(Box::new(load.workload.shard(validators, homes).map(Ok)));
    };
    let rows = Trace::open(path, validators, load.workload.wallets)?;
    Ok(Box::new(rows.filter(move |row| row.as_ref().map_or(true, |row| homes.contains(&row.home)))))
}

/// Signs all payments and queues them by client and millisecond. Returns how many there were.
pub(super) fn feed(
    payments: Payments,
    mut signers: Signers,
    start: Timestamp,
    queues: BTreeMap<u16, mpsc::Sender<Volley>>,
) -> Result<usize> {
    let mut payments = payments.peekable();
    let mut offered = 0;
    while let Some(first) = payments.next().transpose()? {
        std::thread::sleep(clock::until((start - AHEAD).0 + first.at_us));
        // A generator that has fallen behind catches up in larger windows, which cost less.
        let end_us = clock::now_us().saturating_sub((start - AHEAD).0) + WINDOW_US;
        let is_in_window =
            |next: &Result<Payment, _>| matches!(next, Ok(one) if one.at_us < end_us);
        let rest = std::iter::from_fn(|| payments.next_if(is_in_window)).take(WINDOW_TRANSFERS);
        let window: Vec<Payment> = std::iter::once(first).chain(rest.flatten()).collect();
        offered += window.len();

        let mut volleys = BTreeMap::<(u64, u16), Volley>::new();
        for (transfer, payment) in signers.sign(&window).into_iter().zip(window) {
            volleys
                .entry((payment.at_us / 1000, payment.home))
                .or_default()
                .push(payment, transfer);
        }
        for ((_, home), volley) in volleys {
            queues[&home].blocking_send(volley).ok().context("a client has ended")?;
        }
    }
    Ok(offered)
}
