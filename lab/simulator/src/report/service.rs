//! What callers met with, in figures that an overload or a trickle of receipts cannot hide.

use tidewater_checker::{Ending, Submission};
use tidewater_protocol::Timestamp;

use crate::{Scenario, Spread};

/// The waits are of transfers that were sent after the warm-up.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Service {
    /// Until the receipt, for those whose caller heard no refusal before it.
    pub accepted_ms: Spread,
    /// Until the caller first heard a refusal. What a validator tells an SDK is not heard.
    pub refusal_ms: Spread,
    /// How many simulated transfers were still waiting at their deadline, and never got a receipt.
    pub expired: u64,
    /// The fewest real receipts in a whole second of the load after the warm-up, if there is one.
    pub worst_second_acked: Option<u64>,
}

impl Service {
    /// Each transfer comes with the time at which its caller first heard "busy".
    pub(crate) fn new(
        scenario: &Scenario,
        origin: Timestamp,
        transfers: impl Iterator<Item = (Submission, Option<Timestamp>)>,
    ) -> Self {
        let (mut service, workload) = (Self::default(), &scenario.workload);
        let mut acked_by_second = vec![0; workload.seconds as usize];
        for (sent, told_busy_at) in transfers {
            let is_acked = sent.position().is_some();
            service.expired += u64::from(sent.has_expired());
            let second = sent.ended_at.since(origin).as_secs() as usize;
            acked_by_second.get_mut(second).into_iter().for_each(|it| *it += u64::from(is_acked));
            if sent.sent_at.since(origin).as_secs_f64() < workload.warm_s() {
                continue;
            }
            let wait_ms = |until: Timestamp| until.since(sent.sent_at).as_millis() as f64;
            match told_busy_at.or((sent.ending == Ending::Refused).then_some(sent.ended_at)) {
                Some(refused_at) => service.refusal_ms.add(wait_ms(refused_at)),
                None if is_acked => service.accepted_ms.add(wait_ms(sent.ended_at)),
                None => {}
            }
        }
        let weight = if scenario.is_sampled { scenario.weight.into() } else { 1 };
        let measured = acked_by_second.into_iter().skip(workload.warm_s().ceil() as usize);
        service.worst_second_acked = measured.min().map(|count| count * weight);
        service
    }
}
