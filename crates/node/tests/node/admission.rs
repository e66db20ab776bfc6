//! What admission tells clients.

use std::time::Duration;

use tidewater_client::{
    BalanceQuery, Client, ClientConfig, LogQuery, Lookup, Network, Reason, Route, Submission,
};
use tidewater_node::Hooks;
use tidewater_protocol::{
    Action, Currency, NetworkId, Order, Outcome, Parameters, Position, Transfer, TransferOrder,
    ValidatorIndex, WalletId, WalletKey,
};

use crate::harness::{FUNDS, Testnet, now, payer, request, response_on, wait_until};

fn balance(testnet: &Testnet, index: usize) -> Option<u64> {
    let query = BalanceQuery::latest(payer().id(), Currency::USD);
    testnet.ask(index, async |it| it.balance(query).await).ok().map(|it| it.balance.amount)
}

#[test]
fn each_bad_transfer_is_refused_for_its_reason_and_harms_no_other() {
    let testnet = Testnet::running(1);
    let changed = |change: fn(&mut TransferOrder)| {
        let mut order = testnet.order();
        change(&mut order);
        payer().sign(&order).unwrap()
    };
    let forged = {
        let (one, other) = (testnet.transfer(), testnet.transfer());
        Transfer::assemble(one.signed_bytes().to_vec(), &other.signature()).unwrap()
    };
    let stranger = WalletKey::from_seed(&[9; 32]).sign(&testnet.order()).unwrap();
    let (transfers, expected): (Vec<_>, Vec<_>) = [
        (testnet.transfer(), Ok(Outcome::Applied)),
        (forged, Err(Reason::BadSignature)),
        (stranger, Err(Reason::UnknownSender)),
        (changed(|it| it.amount = 0), Err(Reason::ZeroAmount)),
        (changed(|it| it.network = NetworkId([0; 16])), Err(Reason::WrongNetwork)),
        (changed(|it| it.currency = "XXX".parse().unwrap()), Err(Reason::UnknownCurrency)),
        (changed(|it| it.payee = WalletId([0; 32])), Err(Reason::WeakKey)),
        (changed(|it| it.deadline = now() - Duration::from_millis(1)), Err(Reason::DeadlinePassed)),
        (changed(|it| it.deadline.0 = 0), Err(Reason::DeadlinePassed)),
        (changed(|it| it.deadline = now() + Duration::from_secs(999)), Err(Reason::DeadlineTooFar)),
        (changed(|it| it.deadline.0 = u64::MAX), Err(Reason::DeadlineTooFar)),
        (testnet.transfer(), Ok(Outcome::Applied)),
    ]
    .into_iter()
    .unzip();
    let answers = testnet.submit(0, &transfers).into_iter();
    assert_eq!(answers.map(|it| it.map(|it| it.entry().outcome)).collect::<Vec<_>>(), expected);
    assert_eq!(balance(&testnet, 0), Some(FUNDS - 2));
}

/// A bad signature is refused at once, and a missing one only after a look at the log.
#[test]
fn no_mix_of_copies_in_a_request_has_the_sound_one_refused_for_a_signature() {
    let testnet = Testnet::running(1);
    let (api, headers) = (testnet.configs[0].api.listen, "Content-Type: application/json\r\n");
    let [sound, forged, unsigned] = [0, 1, 2];
    let mixes = [
        [sound, forged, unsigned],
        [unsigned, sound, forged],
        [forged, unsigned, sound],
        [unsigned, unsigned, sound],
        [unsigned, forged, unsigned],
    ];
    for (mix, wait_ms) in mixes.into_iter().flat_map(|mix| [(mix, 0), (mix, 20_000)]) {
        let plain = testnet.transfer();
        let order = Order {
            network: plain.network(),
            reference: plain.reference(),
            deadline: plain.deadline(),
            signers: plain.signers().collect(),
            action: Action::Pay { legs: plain.legs().collect() },
            memo: Vec::new(),
            claims: Vec::new(),
            text: Vec::new(),
        };
        let draft = order.unsigned().unwrap();
        let forgery = draft.with_signature(payer().id(), &plain.signature()).unwrap();
        let copies = [payer().cosign(&draft).unwrap(), forgery, draft];
        let transfers = mix.map(|copy| hex::encode(copies[copy].bytes()));
        let body = serde_json::json!({ "transfers": transfers, "wait_ms": wait_ms }).to_string();
        // A slow machine may not be able to tell at first.
        wait_until("a verdict", || {
            let (_, answers) = response_on(request(api, "POST /v1/transfers", headers, &body));
            let is_blamed = answers.contains("_signature\"");
            assert!(!(is_blamed && mix.contains(&sound)), "{mix:?}, {wait_ms} ms: {answers}");
            let is_taken = answers.contains("\"pending\"") || answers.contains("\"receipt\"");
            if mix.contains(&sound) { is_taken } else { is_blamed }
        });
    }
}

#[test]
fn copies_at_every_validator_at_once_move_money_once() {
    let testnet = Testnet::running(4);
    let once: Vec<_> = (0..300).map(|_| testnet.transfer()).collect();
    let (testnet, twice) = (&testnet, &[once.clone(), once].concat());
    let entries_from = |index| -> Vec<_> {
        testnet.submit(index, twice).into_iter().map(|it| *it.unwrap().entry()).collect()
    };
    let [first, others @ ..] = std::thread::scope(|scope| {
        let clients = [0, 1, 2, 3].map(|index| scope.spawn(move || entries_from(index)));
        clients.map(|client| client.join().unwrap())
    });
    assert!(others.iter().all(|entries| *entries == first) && first[..300] == first[300..]);
    for index in 0..4 {
        assert_eq!(balance(testnet, index), Some(FUNDS - 300));
        assert_eq!(testnet.metric(index, "tidewater_waiting_transfers"), Some(0.0));
    }
}

#[test]
fn a_retry_gets_the_first_receipt_after_a_restart_of_all_and_past_the_deadline() {
    let mut testnet = Testnet::running(4);
    let deadline = now() + Duration::from_secs(8);
    let transfer = payer().sign(&TransferOrder { deadline, ..testnet.order() }).unwrap();
    let first = testnet.pay(0, &transfer).unwrap().inclusion;

    (0..4).for_each(|index| testnet.stop(index));
    testnet.start_the_rest();
    assert_eq!(testnet.pay(1, &transfer).unwrap().inclusion, first);

    wait_until("execution passes the deadline", || {
        let status = testnet.ask(2, async |it| it.status().await.unwrap());
        status.executed_timestamp > deadline + Duration::from_secs(3)
    });
    assert_eq!(testnet.pay(2, &transfer).unwrap().inclusion, first);
    assert_eq!(balance(&testnet, 2), Some(FUNDS - 1));
}

#[test]
fn a_validator_that_cannot_know_says_behind_and_never_no() {
    let mut testnet = Testnet::write(4);
    testnet.start(0, Hooks::default());
    let transfer = testnet.transfer();
    let unfunded = WalletKey::from_seed(&[9; 32]).sign(&testnet.order()).unwrap();
    let late = TransferOrder { deadline: now() - Duration::from_secs(1), ..testnet.order() };
    for transfer in [&transfer, &unfunded, &payer().sign(&late).unwrap()] {
        assert_eq!(testnet.pay(0, transfer), Err(Reason::Behind));
        let lookup = testnet.ask(0, async |it| it.transfer(transfer.id()).await.unwrap());
        assert_eq!(lookup, Lookup::Behind);
    }
    assert_eq!(balance(&testnet, 0), None);
    let query = LogQuery { from: Position(0), limit: 1, proofs: false };
    assert!(testnet.ask(0, async |it| it.log(query).await).is_err());
    assert_eq!(testnet.admin(0, "/ready"), (503, "starting\n".into()));
    assert_eq!(testnet.admin(0, "/health").0, 200);

    testnet.start_the_rest();
    assert!(testnet.pay(0, &transfer).is_ok());
}

#[test]
fn a_client_with_more_than_one_author_can_take_is_sent_on_to_the_others() {
    // Five transfers a second, so that a second's delay on a busy machine changes nothing.
    let parameters =
        Parameters { author_rate_bytes_per_s: 2000, ..Parameters::for_committee_of(4) };
    let mut testnet = Testnet::write_with(4, parameters);
    testnet.start_the_rest();
    let route = Route::Via(vec![ValidatorIndex(0)]);
    let submission = |tag| Submission { transfer: testnet.transfer(), route: route.clone(), tag };
    let submissions: Vec<_> = (0..64).map(submission).collect();

    testnet.runtime.block_on(async {
        let network = Network::of(testnet.genesis.committee().unwrap());
        let client = Client::new(network, ClientConfig::of(&testnet.genesis)).unwrap();
        let (submitter, mut completions) = client.pipeline();
        submitter.submit(submissions).await;
        drop(submitter);
        while let Some(ended) = completions.next().await {
            assert!(ended.iter().all(|it| it.result.is_ok()), "{ended:?}");
        }
    });
    let busy = testnet.metric(0, "tidewater_transfers_refused_total{reason=\"busy\"}");
    assert!(busy >= Some(48.0), "{busy:?}");
    assert_eq!(balance(&testnet, 1), Some(FUNDS - 64));
}
