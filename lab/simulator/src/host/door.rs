//! Where a process meets its clients: screening, waiting, and answering.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_adversary::ClientLies;
use tidewater_protocol::{CertifiedResults, Receipt, Timestamp, TransferId, Verified};
use tidewater_replica::{Lookup, ReadError, Reader, Screening};
use tidewater_validator::{Input, Refusal};

use crate::event::{Answer, Caller, HostId, Request};
use crate::surroundings::Surroundings;

/// How long after its deadline a transfer is still waited for.
const GRACE: Duration = Duration::from_secs(3);

pub struct Door {
    host: HostId,
    pub lies: ClientLies,
    waiters: BTreeMap<TransferId, Vec<Caller>>,
    tickets: BTreeMap<u64, Caller>,
    ticket_count: u64,
}

impl Door {
    pub(super) fn new(host: HostId, lies: ClientLies) -> Self {
        Self { host, lies, waiters: BTreeMap::new(), tickets: BTreeMap::new(), ticket_count: 0 }
    }

    /// Answers a request at once, or makes it an input for the validator.
    pub(super) fn admit(
        &mut self,
        Request { caller, client, transfer }: Request,
        now: Timestamp,
        reader: &Reader,
        world: &mut Surroundings<'_>,
    ) -> Option<Input> {
        let id = transfer.id();
        let in_time = now..=now + world.committee.parameters().max_deadline_ahead();
        if self.lies.is_engaged()
            && let Some(lie) = self.lies.receipt(id)
        {
            self.answer(caller, Answer::Receipt(lie.into()), world);
        }
        let answer = match reader.screen([(id, &transfer)])[0] {
            Screening::New if in_time.contains(&id.deadline()) => {
                self.waiters.entry(id).or_default().push(caller);
                self.ticket_count += 1;
                self.tickets.insert(self.ticket_count, caller);
                let transfers = vec![Verified::assume(transfer)];
                return Some(Input::Submit { ticket: self.ticket_count, client, transfers });
            }
            Screening::New | Screening::NoWallet | Screening::WrongKey => Answer::Elsewhere,
            Screening::Logged(_) | Screening::Late => match reader.transfer(id) {
                Ok(Lookup::Settled(entry)) => Answer::Receipt(entry.receipt.into()),
                Ok(Lookup::Pending) | Err(ReadError::Uncertified) => {
                    self.waiters.entry(id).or_default().push(caller);
                    return None;
                }
                Ok(Lookup::Expired(_)) | Err(_) => Answer::Elsewhere,
            },
        };
        self.answer(caller, answer, world);
        None
    }

    pub(super) fn on_admission(
        &mut self,
        ticket: u64,
        verdicts: &[Result<(), Refusal>],
        world: &mut Surroundings<'_>,
    ) {
        let caller = self.tickets.remove(&ticket).expect("each ticket is answered once");
        match verdicts[0] {
            Ok(()) => {}
            Err(Refusal::Busy { retry_after }) => {
                self.answer(caller, Answer::Busy(retry_after), world)
            }
            Err(Refusal::Behind | Refusal::DiskFull) => {
                self.answer(caller, Answer::Elsewhere, world)
            }
        }
    }

    pub(super) fn on_certified(
        &mut self,
        results: &CertifiedResults,
        reader: &Reader,
        world: &mut Surroundings<'_>,
    ) {
        if self.waiters.is_empty() {
            return;
        }
        let is_awaited = |id: &TransferId| self.waiters.contains_key(id);
        for inclusion in reader.inclusions(results.statement.height, is_awaited).unwrap_or_default()
        {
            let callers = self.waiters.remove(&inclusion.entry.id).unwrap_or_default();
            let receipt = Receipt { inclusion, results: results.clone() };
            self.lies.study(&receipt);
            if !self.lies.is_engaged() {
                for caller in callers {
                    self.answer(caller, Answer::Receipt(receipt.clone().into()), world);
                }
            }
        }
    }

    pub(super) fn forget_until(&mut self, now: Timestamp) {
        while let Some(oldest) = self.waiters.first_entry()
            && oldest.key().deadline() + GRACE < now
        {
            oldest.remove();
        }
    }

    fn answer(&self, caller: Caller, answer: Answer, world: &mut Surroundings<'_>) {
        if world.network.is_open(self.host, HostId::first(caller.home)) {
            let way_us = world.network.one_way_us(self.host.validator, caller.home);
            world.answer(Timestamp(world.now().0 + way_us), caller, self.host.validator, answer);
        }
    }
}
