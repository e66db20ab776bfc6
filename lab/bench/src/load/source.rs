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
/// Until the load starts, the host has CPU to spare. This many take about 700 MB.
const MOST_SIGNED_BEFORE_START: usize = 1_000_000;
/// But no claim that is due later than this, or its head would be stale by its deadline.
const LATEST_CLAIM_BEFORE_START_US: u64 = 20_000_000;

type Payments = Box<dyn Iterator<Item = Result<Payment, tidewater_scenario::Error>> + Send>;

/// The workload; for a trace, with its length. Its rate is known only once it has been sent.
pub(super) fn workload(load: &Load) -> Result<Workload> {
    let mut workload = load.workload.clone();
    if let Some(path) = &load.trace {
        workload.seconds = (Trace::last_at_us(path)? + 1) as f64 / 1e6;
        return Ok(workload);
    }
    let is_sound = |figure: f64| figure > 0.0 && figure.is_finite();
    ensure!(
        is_sound(workload.rate_per_s) && is_sound(workload.seconds),
        "there is nothing to send"
    );
    Ok(workload)
}

/// The payments of the clients beside `homes`, in order of time. A trace gives everybody's.
pub(super) fn payments(load: &Load, validators: usize, homes: Vec<u16>) -> Result<Payments> {
    let Some(path) = &load.trace else {
        return Ok(Box::new(load.workload.shard(validators, homes).map(Ok)));
    };
    Ok(Box::new(Trace::open(path, validators, load.workload.wallets)?))
}

/// How many payments were read, and how many of them were for this shard's clients.
pub(super) struct Fed {
    pub rows: usize,
    pub offered: usize,
}

/// Signs the payments of the clients that have `queues`, and queues them by millisecond.
pub(super) fn feed(
    payments: Payments,
    mut signers: Signers,
    start: Timestamp,
    queues: BTreeMap<u16, mpsc::Sender<Volley>>,
) -> Result<Fed> {
    let (mut rows, mut offered) = (0, 0);
    let is_ours =
        |row: &Result<Payment, _>| !matches!(row, Ok(it) if !queues.contains_key(&it.home));
    let mut payments = payments.inspect(|_| rows += 1).filter(is_ours).peekable();
    let mut has_claims = false;
    while let Some(first) = payments.next().transpose()? {
        let is_too_early = has_claims && first.at_us > LATEST_CLAIM_BEFORE_START_US;
        if offered >= MOST_SIGNED_BEFORE_START || is_too_early || clock::now_us() >= start.0 {
            std::thread::sleep(clock::until((start - AHEAD).0 + first.at_us));
        }
        // A generator that has fallen behind catches up in larger windows, which cost less.
        let end_us = clock::now_us().saturating_sub((start - AHEAD).0).max(first.at_us) + WINDOW_US;
        let is_in_window =
            |next: &Result<Payment, _>| matches!(next, Ok(one) if one.at_us < end_us);
        let rest = std::iter::from_fn(|| payments.next_if(is_in_window)).take(WINDOW_TRANSFERS);
        let window: Vec<Payment> = std::iter::once(first).chain(rest.flatten()).collect();
        offered += window.len();
        has_claims |= window.iter().any(|it| it.claim.is_some());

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
    drop(payments);
    Ok(Fed { rows, offered })
}
