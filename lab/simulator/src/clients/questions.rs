//! Reads. They are answered on the spot, since nothing about them depends on timing.

use rand::RngExt;
use rand::seq::IndexedRandom;
use tidewater_checker::{self as checker, Ending, Promise, Record};
use tidewater_protocol::{
    Currency, Expired, Height, Receipt, SignerSet, Supply, Tally, TransferId, ValidatorIndex,
    WalletId,
};
use tidewater_replica::{Lookup, Reader};
use tidewater_scenario::FaultKind;

use super::Clients;
use crate::event::HostId;
use crate::host::{Host, Process};
use crate::surroundings::Surroundings;

/// What a client takes from a receipt, if it verifies in its epoch. An honest validator's must.
pub fn believe(
    receipt: Receipt,
    id: TransferId,
    from: ValidatorIndex,
    world: &mut Surroundings<'_>,
) -> Option<Ending> {
    let roster = world.watch.roster(receipt.results.statement.epoch.min(world.watch.newest));
    match receipt.verify(id, &roster.committee) {
        Ok(receipt) => {
            let entry = receipt.entry();
            Some(Ending::Settled { position: entry.position, outcome: entry.outcome })
        }
        Err(error) => {
            let detail = format!("gave a receipt that does not verify: {error}");
            world.watch.accuse(from, Promise::AckedIsSaved, &detail);
            world.meter.effect(FaultKind::LieToClients, "false receipts seen through", 1);
            None
        }
    }
}

/// What one validator says about a transfer, if it has a final answer.
pub fn lookup(
    id: TransferId,
    validator: ValidatorIndex,
    process: &Process,
    world: &mut Surroundings<'_>,
) -> Option<Ending> {
    world.watch.on_handovers(&process.reader.epochs());
    match process.reader.transfer(id).ok()? {
        Lookup::Settled(entry) => believe(entry.receipt, id, validator, world),
        Lookup::Expired(_) => Some(Ending::Expired),
        Lookup::Pending => None,
    }
}

/// Asks everyone in reach, liars first, about a transfer whose deadline has passed.
pub(super) fn resolve(
    id: TransferId,
    home: ValidatorIndex,
    hosts: &[Host],
    world: &mut Surroundings<'_>,
) -> Option<Ending> {
    let side = world.network.side(HostId::first(home));
    let mut in_reach: Vec<(ValidatorIndex, &Process)> = (hosts.iter())
        .filter(|host| world.network.side(host.id) == side)
        .filter_map(|host| Some((host.id.validator, host.awake()?)))
        .collect();
    let roster = world.watch.newest_roster().clone();
    in_reach
        .retain(|(validator, it)| it.epoch() == roster.epoch() && roster.has_member(*validator));
    in_reach.sort_by_key(|(_, process)| !process.door.lies.is_engaged());
    let mut expired = Tally::new(Expired { id });
    for (validator, process) in in_reach {
        if process.door.lies.is_engaged() {
            expired.add(process.door.lies.expired(id).share);
        } else if let Some(ending) = lookup(id, validator, process, world) {
            if ending != Ending::Expired {
                return Some(ending);
            }
            expired.add(
                world.signer(validator, &roster).share(&roster.committee, expired.statement()),
            );
        }
        if expired.certify(&roster.committee, &mut SignerSet::default()).is_some() {
            return Some(Ending::Expired);
        }
    }
    None
}

impl Clients {
    /// Asks some honest validators about old transfers and accounts, whatever state they are in.
    /// They may have no answer, but one that they give must be true.
    pub fn audit(&mut self, hosts: &[Host], world: &mut Surroundings<'_>) {
        for _ in 0..4 {
            let Some(flight) = self.flights.choose(&mut world.random) else { return };
            let host = &hosts[2 * world.random.random_range(0..hosts.len() / 2)];
            let validator = host.id.validator;
            let Some(process) = host.awake().filter(|_| world.watch.is_honest(validator)) else {
                continue;
            };
            let id = flight.submission.id;
            if let Some(answer) = lookup(id, validator, process, world) {
                self.record.lookups.push(checker::Lookup { validator: validator.0, id, answer });
            }
            let status = process.reader.recently(None, |it, height| it.hold_status(id, height));
            self.record.holds.extend(status.map(|it| (validator.0, it)));
            let legs = flight
                .transfer
                .legs()
                .flat_map(|it| [(it.from, it.currency), (it.to, it.currency)]);
            for (wallet, currency) in legs.chain([(flight.transfer.sender(), Currency::USD)]) {
                ask_about(wallet, currency, validator.0, &process.reader, &mut self.record);
            }
        }
    }
}

/// Asks for an account as it is, and as it was before its latest transfer.
fn ask_about(
    wallet: WalletId,
    currency: Currency,
    validator: u16,
    reader: &Reader,
    record: &mut Record,
) {
    let opening = || {
        let latest = reader
            .statement((wallet, currency), None, 1, |_| true, Reader::proven)
            .ok()?
            .entries
            .pop()?
            .receipt;
        let height = Height(latest.results.statement.height.0 - 1);
        reader.balance_before(wallet, currency, height, latest.entry().position).ok()
    };
    let balances = reader.balance(wallet, currency, None).into_iter().chain(opening());
    record.balances.extend(balances.map(|(balance, _)| (validator, balance)));
    let supply = reader.recently(None, |it, height| it.supply(wallet, currency, height));
    record.supplies.extend(supply.map(|(it, _)| (validator, Supply(it))));
    record.books.extend(reader.book(wallet, None).map(|it| (validator, it)));
    record.settings.extend(reader.settings(wallet, currency, None).map(|it| (validator, it)));
}
