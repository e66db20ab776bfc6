//! What clients sign: the workload's payments, with some made awkward on purpose.

use std::time::Duration;

use rand::RngExt;
use tidewater_protocol::{
    Action, BookClaim, Currency, Head, Reference, Transfer, TransferOrder, ValidatorIndex, WalletId,
};
use tidewater_replica::Reader;
use tidewater_scenario::{Claimed, OPENING_BALANCE, Payment, Workload};
use tidewater_testkit::TestNetwork;
use tidewater_validator::ClientId;

use crate::Scenario;
use crate::event::HostId;
use crate::host::Host;
use crate::surroundings::Surroundings;

/// Leaves room for a validator whose clock is behind.
const DEADLINE_MARGIN: Duration = Duration::from_secs(2);

/// The scenario's payments. If they are sampled, each stands for the last few of its client, and
/// has their mean size. So a sample varies no more than the whole load does.
pub fn payments(scenario: &Scenario) -> Box<dyn Iterator<Item = Payment>> {
    let seconds = if scenario.is_open_ended() { 86_400.0 } else { scenario.workload.seconds };
    let wallets = scenario.workload.wallets;
    let funded = move |it: Payment| Payment { from: it.from % wallets, to: it.to % wallets, ..it };
    let all: Box<dyn Iterator<Item = Payment>> = match scenario.recorded_load.clone() {
        Some(rows) => Box::new((0..rows.len()).map(move |row| funded(rows[row].clone()))),
        None => Box::new(
            Workload { seconds, ..scenario.workload.clone() }.payments(scenario.validators),
        ),
    };
    if !scenario.is_sampled {
        return all;
    }
    let (weight, size) = (scenario.weight, scenario.validators as u32);
    // Clients start part of the way, or all would make their first payments at the same time.
    let start = |home| (home * 37 % size * weight / size, 0);
    let mut skipped: Vec<(u32, u32)> = (0..size).map(start).collect();
    Box::new(all.filter_map(move |payment| {
        let (count, memo_bytes) = &mut skipped[usize::from(payment.home)];
        (*count, *memo_bytes) = (*count + 1, *memo_bytes + u32::from(payment.memo_bytes));
        (*count == weight).then(|| {
            *count = 0;
            Payment { memo_bytes: (std::mem::take(memo_bytes) / weight) as u16, ..payment }
        })
    }))
}

pub fn has_books(reader: &Reader) -> bool {
    reader.epochs().newest().configuration().rules().books
}

pub fn head_to_claim(reader: &Reader, wallet: WalletId) -> Head {
    let head = reader.book(wallet, None).expect("of the head").head;
    head.in_epoch(reader.governance().root_timestamp())
}

pub struct Order {
    pub transfer: Transfer,
    pub client: ClientId,
    pub home: ValidatorIndex,
    /// Who gets the first attempt. A simple client always sends it to its home as well.
    pub via: Vec<ValidatorIndex>,
}

impl Order {
    /// A payment claims only if its client's own validator can tell it a head.
    pub fn new(
        payment: &Payment,
        serial: usize,
        claimed: &mut Claimed<(Reference, Head)>,
        hosts: &[Host],
        world: &mut Surroundings<'_>,
    ) -> Self {
        let (mut from, mut to) = (u64::from(payment.from), u64::from(payment.to));
        let mut amount = payment.amount;
        let roster = world.watch.newest_roster();
        let limits = roster.committee.parameters();
        let skew = if world.scenario.is_wide() { limits.max_clock_skew() } else { Duration::ZERO };
        let mut lifetime = limits.max_deadline_ahead() - DEADLINE_MARGIN.max(skew);
        let mut via: Vec<_> = payment.via.iter().copied().map(ValidatorIndex).collect();
        let random = &mut world.random;
        match if world.scenario.has_odd_clients { random.random_range(0..40) } else { u32::MAX } {
            // Whether these are covered depends on their order.
            0..4 => amount = random.random_range(OPENING_BALANCE / 2..=OPENING_BALANCE),
            4 => (from, amount) = (TestNetwork::ISSUER, [amount, u64::MAX][serial % 2]),
            5 => to = TestNetwork::ISSUER,
            6 => (to, amount) = (1 << 32 | to, amount % 200 + 1),
            // These race their own deadline.
            7..10 => lifetime = Duration::from_millis(random.random_range(1..2000)),
            10..13 => via = roster.numbers.iter().copied().take(8).collect(),
            _ => {}
        }
        let mut order = world.keys.order(to, amount);
        order.reference = Reference((serial as u128).to_le_bytes());
        order.deadline = world.clients_time() + lifetime;
        order.memo = vec![0; payment.memo_bytes.into()];
        let home = ValidatorIndex(payment.home);
        // Each home has one client that sends most of its traffic, and one that sends little.
        let client = ClientId(2 * u64::from(home.0) + u64::from(serial.is_multiple_of(10)));
        let claim = payment.claim.filter(|_| from == u64::from(payment.from)).and_then(|claim| {
            let reader = &hosts[HostId::first(home).index()].awake()?.reader;
            let head = || head_to_claim(reader, world.keys.wallet(from));
            // Nobody has used a new reference, so there is nothing to search.
            let terms = || claimed.terms(payment.from, claim, || (order.reference, head()));
            has_books(reader).then(terms).map(|(key, head)| BookClaim { signer: 0, head, key })
        });
        let transfer = match (payment.provider, claim) {
            (None, None) => world.keys.sign(from, &order),
            _ => sign_order(&world.keys, [from, to], payment, order, claim),
        };
        Self { transfer, client, home, via }
    }

    pub fn repeat(transfer: Transfer, world: &mut Surroundings<'_>) -> Self {
        let home = ValidatorIndex(world.random.random_range(0..world.scenario.validators as u16));
        Self { transfer, client: ClientId(u64::MAX), home, via: Vec::new() }
    }
}

/// The same payment as `plain`, with its claim. If it has a provider, that takes the dollars and the payee gets pesos.
fn sign_order(
    keys: &TestNetwork,
    [from, to]: [u64; 2],
    payment: &Payment,
    plain: TransferOrder,
    claim: Option<BookClaim>,
) -> Transfer {
    let TransferOrder { currency, amount, reference, deadline, memo, .. } = plain;
    let provider = payment.provider.map(u64::from);
    let mut legs = vec![keys.leg(from, provider.unwrap_or(to), currency, amount)];
    legs.extend(provider.map(|it| keys.leg(it, to, Currency::MXN, payment.pesos())));
    let mut signers = Vec::from_iter([from].into_iter().chain(provider).map(|it| (it, it)));
    signers.dedup();
    let draft = keys.draft(&signers, Action::Pay { legs });
    let (reference, claims) = (claim.map_or(reference, |it| it.key), Vec::from_iter(claim));
    let order = tidewater_protocol::Order { reference, deadline, memo, claims, ..draft };
    keys.cosign_shortest(&signers, &order)
}
