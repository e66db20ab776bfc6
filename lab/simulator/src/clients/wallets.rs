//! Clients who make payments of several legs, change keys, demand consent, freeze accounts, place holds
//! and set policies. If the workload has books, most of those orders claim keys too.
//!
//! They come on top of the workload, with wallets and luck of their own. A wallet whose key has been
//! replaced would have the workload's plain transfers refused until their deadlines.

use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidewater_protocol::{Currency, Reference, ValidatorIndex};
use tidewater_replica::Reader;
use tidewater_testkit::{Claimants, Outlook, Treasurers};
use tidewater_validator::ClientId;

use super::orders::{Order, has_books, head_to_claim};
use crate::event::HostId;
use crate::host::Host;
use crate::surroundings::Surroundings;

/// Genesis funds this many of their wallets, which come after the workload's.
pub const FUNDED_WALLETS: u64 = 4;
const WALLETS: u64 = FUNDED_WALLETS + 1;
/// Those with holds and policies.
const TREASURIES: [u64; 3] = [1 << 36, 2 << 36, 3 << 36];
/// An order with a stale key is refused until it expires, which must not look like a stall (P6).
const LIFETIME: Duration = Duration::from_secs(3);

pub struct WalletOwners {
    wallets: Vec<u64>,
    random: ChaCha8Rng,
    treasurers: Treasurers,
    payment_count: u64,
    /// For the two groups of wallets, if the workload has books.
    claimants: Option<[Claimants; 2]>,
}

impl WalletOwners {
    pub fn new(world: &Surroundings<'_>) -> Self {
        let (scenario, treasuries) = (world.scenario, TREASURIES.map(|it| world.keys.wallet(it)));
        let treasurers = Treasurers::new(&world.keys.committee, treasuries, scenario.seed);
        let first = u64::from(scenario.workload.wallets);
        let mut random = ChaCha8Rng::seed_from_u64(scenario.seed);
        random.set_stream(u64::MAX);
        let wallets = Vec::from_iter(first..first + WALLETS);
        let claimants = (scenario.workload.books_share > 0.0).then(|| {
            let of = |wallets: &[u64]| {
                Claimants::new(
                    wallets.iter().map(|&it| world.keys.wallet(it)),
                    scenario.seed ^ wallets[0],
                )
            };
            [of(&wallets), of(&TREASURIES)]
        });
        Self { wallets, random, treasurers, payment_count: 0, claimants }
    }

    /// The same as [`Self::draw`] for the treasurers, once the validator at `home` runs version 4.
    pub fn draw_for_treasurers(
        &mut self,
        home: ValidatorIndex,
        hosts: &[Host],
        world: &Surroundings<'_>,
    ) -> Option<Order> {
        self.payment_count += 1;
        let is_due = world.scenario.has_odd_clients && self.payment_count.is_multiple_of(4);
        let reader = &hosts[HostId::first(home).index()].awake().filter(|_| is_due)?.reader;
        reader.epochs().newest().configuration().rules().holds.then_some(())?;
        let status = |id| reader.recently(None, |ledger, height| ledger.hold_status(id, height));
        let outlook = Outlook {
            now: world.clients_time(),
            settings: &|wallet| reader.settings(wallet, Currency::USD, None).expect("of the head"),
            is_open: &|id| status(id).expect("of the head").open,
        };
        let order = self.treasurers.draw_and(&outlook, outlook.now + LIFETIME, |order| {
            self.claimants.iter_mut().for_each(|[_, it]| add_claims(it, order, reader));
        });
        let (transfer, client) =
            (world.keys.sign_among(&TREASURIES, &order), ClientId(2 * u64::from(home.0)));
        Some(Order { transfer, client, home, via: Vec::new() })
    }

    /// An order to go with one payment in four. It relies on what the validator at `home` has
    /// executed, which may be out of date.
    pub fn draw(
        &mut self,
        home: ValidatorIndex,
        hosts: &[Host],
        world: &Surroundings<'_>,
    ) -> Option<Order> {
        let is_due = world.scenario.has_odd_clients && self.random.random_ratio(1, 4);
        let reader = &hosts[HostId::first(home).index()].awake().filter(|_| is_due)?.reader;
        let settings =
            |wallet, currency| reader.settings(wallet, currency, None).expect("of the head");
        let (signers, action) = world.keys.random_order(&self.wallets, &settings, &mut self.random);
        let mut order = world.keys.draft(&signers, action);
        let serial = Reference(self.random.random());
        (order.reference, order.deadline) = (serial, world.clients_time() + LIFETIME);
        // A quarter come as from outboxes that are rivals for a few references (E22).
        if let [0..64, name, payers, ..] = serial.0 {
            (order.reference, order.deadline) =
                (Reference([name % 32; 16]), order.deadline.claiming(usize::from(payers % 3)));
            // Rivals are different transfers, even within one second.
            order.memo = serial.0.into();
        }
        self.claimants.iter_mut().for_each(|[it, _]| add_claims(it, &mut order, reader));
        let (transfer, client) =
            (world.keys.sign_among(&self.wallets, &order), ClientId(2 * u64::from(home.0)));
        Some(Order { transfer, client, home, via: Vec::new() })
    }
}

fn add_claims(claimants: &mut Claimants, order: &mut tidewater_protocol::Order, reader: &Reader) {
    let head = |wallet| head_to_claim(reader, wallet);
    let settings = |wallet, currency| reader.settings(wallet, currency, None).expect("of the head");
    match has_books(reader) {
        true => claimants.rework(order, &head, &settings),
        false => claimants.choose_reference(order, &head),
    }
}
