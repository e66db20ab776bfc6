//! Balances, settings, and statements that are proven complete.

use std::time::{Duration, SystemTime};

use tidewater_client::{
    BalanceAnswer, BalanceQuery, ReadError, SettingsAnswer, SettingsQuery, StatementPage,
    StatementQuery,
};
use tidewater_protocol::{Balance, Currency, Height, Settings, Timestamp};
use tidewater_rpc::proto;
use tidewater_testkit::TestNetwork;

use crate::script::{Script, client_of, is_believed, payment, share, time_of};

/// Wallet 1 has had a cent in each block up to this one.
const PAID_UNTIL: u64 = 4;

/// Wallet 1's true balance. The blocks after [`PAID_UNTIL`] are of this moment.
pub fn balance_at(keys: &TestNetwork, height: u64, now: Timestamp) -> Balance {
    let (wallet, currency, count) = (keys.wallet(1), Currency::USD, height.min(PAID_UNTIL));
    let timestamp = if height > PAID_UNTIL { now } else { time_of(height) };
    Balance {
        wallet,
        currency,
        amount: count,
        count,
        height: Height(height),
        timestamp,
        date: None,
    }
}

/// A validator that says it is at `height`, and signs each balance after `change` has seen it.
pub fn validator(
    keys: &TestNetwork,
    (index, height): (u16, u64),
    now: Timestamp,
    change: fn(&mut Balance),
) -> Script {
    let (script, keys) = (Script::default().at_height(keys, height), keys.clone());
    script.on("GetBalance", move |request: proto::GetBalanceRequest| {
        let query = BalanceQuery::try_from(request).unwrap();
        let mut balance = balance_at(&keys, query.height.map_or(height, |it| it.0), now);
        balance.wallet = query.wallet;
        change(&mut balance);
        let share = query.signed.then(|| share(&keys, index, &balance));
        vec![proto::GetBalanceResponse::from(BalanceAnswer { balance, cursor: None, share })]
    })
}

#[tokio::test]
async fn an_answer_is_for_the_height_asked_and_signed_by_the_validator_asked() {
    let keys = TestNetwork::new(4);
    let (wallet, currency, height) = (keys.wallet(1), Currency::USD, Some(Height(2)));
    let balance = |height| balance_at(&keys, height, Timestamp(0));
    let settings = |height| Settings {
        held: 0,
        policy: None,
        spent_today: 0,
        wallet,
        currency,
        signing_key: wallet,
        recovery_key: None,
        consent: false,
        sequence: 0,
        recovery_sequence: 0,
        locked: 0,
        frozen: false,
        freeze_sequence: 0,
        height: Height(height),
        timestamp: time_of(height),
    };
    // The height in the answer, then who signed, and for which height.
    for (said, signature, is_true) in [
        (2, Some((0, 2)), true),
        (1, Some((0, 1)), false),
        (2, Some((0, 1)), false),
        (2, Some((1, 2)), false),
        (2, None, false),
    ] {
        let signed = signature.map(|(signer, height)| share(&keys, signer, &balance(height)));
        let of_balance = BalanceAnswer { balance: balance(said), cursor: None, share: signed };
        let signed = signature.map(|(signer, height)| share(&keys, signer, &settings(height)));
        let of_settings = SettingsAnswer { settings: settings(said), share: signed };
        let script = Script::default()
            .always("GetBalance", proto::GetBalanceResponse::from(of_balance))
            .always("GetSettings", proto::GetSettingsResponse::from(of_settings));
        let validator = client_of(&keys, [script]).await.validators()[0].clone();

        let query = BalanceQuery { height, signed: true, ..BalanceQuery::latest(wallet, currency) };
        assert_eq!(is_believed(validator.balance(query).await), is_true, "{said} {signature:?}");
        let query = SettingsQuery { wallet, currency, height, signed: true };
        assert_eq!(is_believed(validator.settings(query).await), is_true, "{said} {signature:?}");
    }
}

#[tokio::test]
async fn f_liars_move_neither_the_height_nor_the_amount_of_a_confirmed_balance() {
    let (keys, now) = (TestNetwork::new(7), SystemTime::now().into());
    for (claimed_height, liars) in [(1, 0..2), (1_000, 0..2), (1, 2..4), (1_000, 1..3)] {
        let script = |index| match liars.contains(&index) {
            true => validator(&keys, (index, claimed_height), now, |it| it.amount += 1),
            false => validator(&keys, (index, 10), now, |_| {}),
        };
        let client = client_of(&keys, (0..5).map(script)).await;
        let confirm = async || client.confirmed_balance(keys.wallet(1), Currency::USD).await;
        assert_eq!(confirm().await.unwrap().statement, balance_at(&keys, 10, now));

        let newer = payment(&keys, 11);
        client.network().verify(newer.transfer.id(), newer.receipt.unwrap()).unwrap();
        assert_eq!(confirm().await.unwrap().statement.height, newer.height);
    }
}

#[tokio::test]
async fn a_balance_that_is_old_or_that_one_validator_alone_signs_is_not_confirmed() {
    let (keys, now) = (TestNetwork::new(4), Timestamp::from(SystemTime::now()));
    let confirm = async |scripts: Vec<Script>| {
        client_of(&keys, scripts).await.confirmed_balance(keys.wallet(1), Currency::USD).await
    };
    let signing = |index, time| validator(&keys, (index, 10), time, |_| {});
    assert!(confirm(vec![signing(0, now), signing(1, now)]).await.is_ok());

    let earlier = now - Duration::from_secs(21);
    let stale = confirm(vec![signing(0, earlier), signing(1, earlier)]).await;
    assert!(matches!(stale, Err(ReadError::Stale(_))));
    let alone = confirm(vec![signing(0, now), Script::default().at_height(&keys, 10)]).await;
    assert!(matches!(alone, Err(ReadError::Unconfirmed)));
    let signing_as_another = confirm(vec![signing(0, now), signing(0, now)]).await;
    assert!(matches!(signing_as_another, Err(ReadError::Unconfirmed)));
    assert!(confirm(vec![signing(0, now)]).await.is_err());
}

#[tokio::test]
async fn a_statement_with_a_transfer_left_out_is_refused() {
    let (keys, now) = (TestNetwork::new(4), SystemTime::now().into());
    // The first height wanted, the heights shown, and how many lines the statement has.
    for (since, shown, lines) in [
        (0, &[4, 3, 2, 1][..], Some(4)),
        (3, &[4, 3, 2, 1], Some(2)),
        (0, &[4, 3, 1], None),
        (3, &[4, 2], None),
        (3, &[3, 2], None),
        (3, &[4], None),
    ] {
        let records = shown.iter().map(|height| payment(&keys, height - 1)).collect();
        let page = proto::GetStatementResponse::from(StatementPage { records, next_cursor: None });
        let script =
            |index| validator(&keys, (index, 10), now, |_| {}).always("GetStatement", page.clone());
        let client = client_of(&keys, [0, 1].map(script)).await;
        let since = Some(time_of(since));
        let statement = client.statement(keys.wallet(1), Currency::USD, since, None).await;
        assert_eq!(statement.ok().map(|it| it.lines.len()), lines, "{shown:?}");
    }
}

/// Any member can sign a true balance at a height that is too early.
#[tokio::test]
async fn a4_a_period_closes_early_only_on_the_word_of_more_than_the_liars() {
    let (keys, now) = (TestNetwork::new(4), SystemTime::now().into());
    let records = (0..110).rev().map(|position| payment(&keys, position));
    let records = std::sync::Arc::new(Vec::from_iter(records));
    let script = |(index, closing): (u16, u64)| {
        let (signer, records) = (keys.clone(), records.clone());
        let balance = move |request: proto::GetBalanceRequest| {
            let query = BalanceQuery::try_from(request).unwrap();
            let height = query.height.map_or(query.until.map_or(200, |_| closing), |it| it.0);
            let (count, timestamp) =
                if height < 200 { (height, time_of(height)) } else { (110, now) };
            let (wallet, rest) = (query.wallet, balance_at(&signer, height, now));
            let balance = Balance { wallet, amount: count, count, timestamp, ..rest };
            let share = query.signed.then(|| share(&signer, index, &balance));
            vec![proto::GetBalanceResponse::from(BalanceAnswer { balance, cursor: None, share })]
        };
        let page = move |request: proto::GetStatementRequest| {
            let query = StatementQuery::try_from(request).unwrap();
            let (records, next_cursor) = match query.cursor {
                None => (records[..100].to_vec(), Some(records[100].position)),
                Some(_) => (records[100..].to_vec(), None),
            };
            vec![proto::GetStatementResponse::from(StatementPage { records, next_cursor })]
        };
        Script::default().at_height(&keys, 200).on("GetBalance", balance).on("GetStatement", page)
    };
    for (said, closes_at) in [([2, 5, 5], 5), ([2, 5, 200], 200)] {
        let client = client_of(&keys, (0..).zip(said).map(script)).await;
        let evidence = client.evidence(keys.wallet(1), Currency::USD, None, Some(time_of(5)));
        assert_eq!(evidence.await.unwrap().closing.statement.height, Height(closes_at));
    }
}

/// Once those clocks are set right, the next block has the true date.
#[tokio::test]
async fn t2_clocks_that_are_seconds_ahead_close_no_period_that_is_not_over() {
    let (keys, began) = (TestNetwork::new(4), Timestamp::from(SystemTime::now()));
    let records = (0..PAID_UNTIL).rev().map(|position| payment(&keys, position)).collect();
    let page = proto::GetStatementResponse::from(StatementPage { records, next_cursor: None });
    let ahead = began + Duration::from_secs(20);
    let script =
        |index| validator(&keys, (index, 10), ahead, |_| {}).always("GetStatement", page.clone());
    let client = client_of(&keys, [0, 1].map(script)).await;
    let statement = client.statement(keys.wallet(1), Currency::USD, None, None).await.unwrap();
    assert!(statement.period.end < SystemTime::now().into());
}

#[tokio::test]
async fn following_a_wallet_resumes_right_after_its_checkpoint() {
    let (keys, now) = (TestNetwork::new(4), SystemTime::now().into());
    let records = (0..PAID_UNTIL).rev().map(|position| payment(&keys, position)).collect();
    let page = proto::GetStatementResponse::from(StatementPage { records, next_cursor: None });
    let script =
        |index| validator(&keys, (index, 10), now, |_| {}).always("GetStatement", page.clone());
    let client = client_of(&keys, [0, 1].map(script)).await;
    let checkpoint = balance_at(&keys, 2, now).into();
    let (records, _) =
        client.follow_wallet(keys.wallet(1), Currency::USD, checkpoint).await.unwrap().next().await;
    assert_eq!(records, [2, 3].map(|position| payment(&keys, position)));
}

/// Block 11 has a receipt somewhere. An honest validator's status may not show that yet.
#[tokio::test]
async fn a_balance_does_not_trail_another_clients_receipt() {
    let (keys, now) = (TestNetwork::new(4), SystemTime::now().into());
    let lagging = |index| {
        let signer = keys.clone();
        Script::default().at_height(&keys, 10).on(
            "GetBalance",
            move |it: proto::GetBalanceRequest| {
                let query = BalanceQuery::try_from(it).unwrap();
                let balance = balance_at(&signer, query.height.map_or(11, |it| it.0), now);
                let share = query.signed.then(|| share(&signer, index, &balance));
                vec![proto::GetBalanceResponse::from(BalanceAnswer {
                    balance,
                    cursor: None,
                    share,
                })]
            },
        )
    };
    let liar = || validator(&keys, (0, 10), now, |_| {});
    let height = async |scripts: [Script; 4]| {
        let client = client_of(&keys, scripts).await;
        let proof = client.confirmed_balance(keys.wallet(1), Currency::USD).await;
        proof.ok().map(|it| it.statement.height.0)
    };
    assert_eq!(height([liar(), lagging(1), lagging(2), lagging(3)]).await, Some(11));
    assert_eq!(height([liar(), lagging(1), Script::default(), Script::default()]).await, None);
}

#[tokio::test]
async fn a_balance_does_not_trail_for_a_client_limited_to_a_liar_and_one_other() {
    let (keys, now) = (TestNetwork::new(4), SystemTime::now().into());
    let scripts = [(0, 10), (1, 11)].map(|it| validator(&keys, it, now, |_| {}));
    let client = client_of(&keys, scripts).await;
    let proof = client.confirmed_balance(keys.wallet(1), Currency::USD).await.unwrap();
    assert_eq!(proof.statement.height, Height(11));
}
