//! What the faults of a run excuse, worked out from the faults alone.

use std::collections::BTreeSet;

use tidewater_checker::Outage;
use tidewater_protocol::{Epochs, Timestamp};
use tidewater_scenario::FaultKind;

use crate::{Strike, members};

/// Whether a validator lied at any time. Nothing that it holds or says is judged.
pub(crate) fn is_malicious(validator: u16, strikes: &[Strike]) -> bool {
    strikes.iter().any(|strike| strike.hits(validator) && strike.kind().is_malicious())
}

/// Whether a fault that never ends keeps a validator from catching up.
pub(crate) fn is_excused(validator: u16, strikes: &[Strike]) -> bool {
    let lasts = |strike: &&Strike| strike.until_us.is_none() && strike.hits(validator);
    strikes.iter().filter(lasts).any(|strike| stops_work(strike) || is_partition(strike))
}

/// The times when no quorum of working, honest validators could talk, and the clients that were
/// cut off from it when there was one.
pub(crate) fn outages(epochs: &Epochs, strikes: &[Strike]) -> Vec<Outage> {
    let changes = strikes.iter().flat_map(|one| [one.from_us, one.until_us.unwrap_or(u64::MAX)]);
    let terms = members::terms(epochs);
    let changes = changes.chain(terms[1..].iter().map(|term| term.began_at.0));
    let changes: Vec<u64> = changes.collect::<BTreeSet<_>>().into_iter().collect();
    let homes = &terms[0].members;
    let max_skew_ms = f64::from(epochs.newest().parameters().max_clock_skew_ms);
    let disables = |strike: &Strike| {
        let skew_ms = strike.fault.amount.filter(|_| strike.kind() == FaultKind::ClockSkew);
        stops_work(strike)
            || strike.kind().is_malicious()
            || skew_ms.unwrap_or(0.0).abs() > max_skew_ms
    };
    let mut outages = Vec::new();
    for period in changes.windows(2) {
        let in_force = || strikes.iter().filter(|strike| strike.is_on(period[0]));
        let works = |&one: &u16| !in_force().any(|strike| strike.hits(one) && disables(strike));
        let cuts = || in_force().filter(|strike| is_partition(strike));
        let together = |a: u16, b: u16| cuts().all(|cut| cut.hits(a) == cut.hits(b));
        let term = &terms[terms.partition_point(|it| it.began_at.0 <= period[0]) - 1];
        let has_quorum = |&home: &u16| {
            let in_reach = term.members.iter().copied().filter(|&one| together(home, one));
            in_reach.filter(works).count() >= term.quorum
        };
        let stranded: Vec<u16> = homes.iter().copied().filter(|home| !has_quorum(home)).collect();
        if !stranded.is_empty() {
            let homes = (stranded.len() < homes.len()).then_some(stranded);
            outages.push(Outage { period: Timestamp(period[0])..Timestamp(period[1]), homes });
        }
    }
    outages
}

fn stops_work(strike: &Strike) -> bool {
    strike.kind().kills() || matches!(strike.kind(), FaultKind::Pause | FaultKind::FullDisk)
}

fn is_partition(strike: &Strike) -> bool {
    strike.kind() == FaultKind::Partition
}

#[cfg(test)]
mod tests {
    use tidewater_scenario::{Fault, Who};
    use tidewater_testkit::TestNetwork;

    use super::*;

    fn strike(kind: FaultKind, victims: &[u16], at_s: f64, for_s: f64) -> Strike {
        Strike::new(0, &Fault::new(kind, Who::All, at_s, Some(for_s)), victims.to_vec(), 0)
    }

    #[test]
    fn only_the_loss_of_a_quorum_is_an_outage() {
        let epochs = Epochs::new(TestNetwork::new(4).committee);
        let seconds = |from: u64, to: u64| Timestamp(from * 1_000_000)..Timestamp(to * 1_000_000);
        let crash = strike(FaultKind::Crash, &[0], 1.0, 9.0);
        assert_eq!(outages(&epochs, std::slice::from_ref(&crash)), []);
        assert_eq!(
            outages(&epochs, &[crash, strike(FaultKind::Partition, &[1], 5.0, 7.0)]),
            [
                Outage { period: seconds(5, 10), homes: None },
                Outage { period: seconds(10, 12), homes: Some(vec![1]) },
            ]
        );
    }
}
