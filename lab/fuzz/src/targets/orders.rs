//! Transfers of every kind, as a client that holds every key could sign them.
//!
//! Reading a transfer must never panic, whatever its action. If its fields pass, the ledger executes
//! it, and the checker's own replay must agree with the outcome.

use std::sync::LazyLock;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tidewater_checker::{Entry, Log, Record, judge};
use tidewater_ledger::{Instruction, Ledger};
use tidewater_protocol::{
    AddedParameter, Currency, Digest, Height, KeptPieces, Outcome, Parameters, PieceSet, Position,
    Ready, Transfer, codec,
};
use tidewater_testkit::{Claimants, Outlook, START, TestNetwork, Treasurers, stand_in};

pub(super) static NETWORK: LazyLock<TestNetwork> = LazyLock::new(|| {
    TestNetwork::with(
        4,
        16,
        Parameters::for_committee_of(4).with(AddedParameter::CodeAfterMs, 10_000),
    )
});

pub(super) fn genesis_ledger() -> Ledger {
    Ledger::new(&NETWORK.committee, &NETWORK.opening_balances)
}

pub fn examples() -> Vec<Vec<u8>> {
    let (ledger, mut random) = (genesis_ledger(), ChaCha8Rng::seed_from_u64(0));
    let settings =
        |wallet, currency| ledger.settings(wallet, currency, Height(0)).expect("the head");
    let mut order = |_| {
        let (signers, action) = NETWORK.random_order(&[0, 1, 20], &settings, &mut random);
        NETWORK.signed(&signers, action)
    };
    let mut example = |_| {
        let orders: Vec<_> = (0..3).map(&mut order).chain([NETWORK.transfer(0, 1, 5)]).collect();
        codec::encode(&orders)
    };
    let outlook =
        Outlook { now: START, settings: &|it| settings(it, Currency::USD), is_open: &|_| true };
    let with_holds = |seed| {
        let wallets = [0, 1, 2];
        let mut treasurers =
            Treasurers::new(&NETWORK.committee, wallets.map(|it| NETWORK.wallet(it)), seed);
        let order = |_| {
            NETWORK.sign_among(&wallets, &treasurers.draw(&outlook, NETWORK.order(0, 1).deadline))
        };
        codec::encode(&Vec::from_iter((0..6).map(order)))
    };
    let with_claims = |seed| {
        let (numbers, deadline) = ([0, 1, 2], NETWORK.order(0, 1).deadline);
        let wallets = numbers.map(|it| NETWORK.wallet(it));
        let head = |wallet| ledger.book(wallet, Height(0)).expect("the head").status.head;
        let mut treasurers = Treasurers::new(&NETWORK.committee, wallets, seed);
        let mut claimants = Claimants::new(wallets, seed);
        let order = |_| {
            let rework = |order: &mut _| claimants.rework(order, &head, &settings);
            NETWORK.sign_among(&numbers, &treasurers.draw_and(&outlook, deadline, rework))
        };
        codec::encode(&Vec::from_iter((0..6).map(order)))
    };
    let (member, deadline) = (&NETWORK.genesis.validators[0], NETWORK.order(0, 1).deadline);
    let ready = Ready { subject: Digest::default(), is_history_whole: true };
    let kept = KeptPieces::new(PieceSet::from_iter(0..100), 1, &[Digest::default()]);
    let declarations =
        vec![NETWORK.declaration(member, ready, deadline), NETWORK.keeps(member, kept, deadline)];
    let orders = (0..12).map(&mut example).chain((0..12).map(with_holds));
    orders.chain([codec::encode(&declarations)]).chain((12..30).map(with_claims)).collect()
}

/// Reads every field, and signs in every place.
fn sign(transfer: &Transfer) -> Transfer {
    assert!(transfer.legs().count().max(transfer.signers().len()) <= transfer.weight());
    assert!(transfer.claims().count() <= transfer.weight());
    _ = (
        transfer.reference_text(),
        transfer.book_entries(transfer.sender(), Position(0), Outcome::Applied),
    );
    _ = (transfer.sender(), transfer.reference(), transfer.memo(), Instruction::from(transfer));
    transfer.signers().fold(transfer.clone(), |signed, signer| {
        let signature = stand_in::transfer_signature(signer.key, transfer.signed_bytes());
        signed.with_signature(signer.key, &signature).expect("it is a signer")
    })
}

pub fn run(input: &[u8]) -> bool {
    let Ok(transfers) = codec::decode::<Vec<Transfer>>(input) else { return false };
    let is_sound = |transfer: &Transfer| transfer.check_fields(&NETWORK.committee).is_ok();
    let transfers: Vec<_> = transfers.iter().map(sign).filter(is_sound).collect();

    let mut ledger = genesis_ledger();
    ledger.begin_block(&NETWORK.block(NETWORK.committee.root(), START, &[]));
    let lines = ledger.apply(&transfers.iter().map(Instruction::from).collect::<Vec<_>>());
    let logged =
        transfers.into_iter().zip(lines).filter_map(|(it, line)| Some((it, line.outcome()?)));
    let entry = |(position, (transfer, outcome))| Entry {
        position,
        height: Height(1),
        timestamp: START,
        date: None,
        transfer,
        outcome,
    };
    let entries = (0..).map(Position).zip(logged).map(entry).collect();
    let logs = [Log { validator: 0, entries, must_be_complete: true }];
    assert_eq!(
        judge(&NETWORK.committee, &NETWORK.opening_balances, &[], &Record::default(), &logs),
        []
    );
    true
}
