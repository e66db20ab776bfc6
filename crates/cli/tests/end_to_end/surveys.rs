//! The calls about many wallets or ids, and credentials that are limited to wallets.

use std::collections::BTreeSet;
use std::time::{Duration, SystemTime};

use futures_util::future::join_all;
use tidewater_client::{PagesQuery, ReadError, Resolution, StatementQuery, SurveyQuery, Surveyed};
use tidewater_protocol::{
    Currency, Digest, Outcome, Pass, Position, Scope, Timestamp, TransferId, WalletKey,
};
use tidewater_rpc::{BookEntriesQuery, Origin};

use crate::feed::pay;
use crate::harness::{ALICE, BOB, Folder, curl};

#[tokio::test]
async fn a_survey_takes_each_wallets_pass_at_each_call() {
    let folder = Folder::new();
    let _localnet = folder.localnet_with("--private --validators 2");
    let (client, genesis) = (folder.client(), folder.genesis());
    client.refresh().await.unwrap();
    let validators = client.validators();
    let (validator, [alice, bob]) = (&validators[0], [ALICE, BOB].map(|it| folder.wallet(it)));
    let audience = |index: usize| {
        genesis.committee().unwrap().configuration().validators
            [validators[index].index().as_usize()]
        .public_key
    };
    let in_seconds = |it| Timestamp::from(SystemTime::now() + Duration::from_secs(it));
    let pass = |wallet, key, expiry, index| {
        Some(
            Pass::sign(genesis.network(), Scope::Wallet(wallet), expiry, key)
                .bound_to(genesis.network(), audience(index)),
        )
    };
    let (later, query) =
        (in_seconds(3600), SurveyQuery { summaries: true, ..SurveyQuery::default() });
    let hers = (alice.id(), pass(alice.id(), &alice, later, 0));
    let with_bobs = |pass| validator.survey(Surveyed::Wallets(vec![hers, (bob.id(), pass)]), query);
    let is_denied = |it: Result<_, ReadError>| matches!(it, Err(ReadError::Call(it)) if it.code() == tonic::Code::PermissionDenied);
    for worthless in [
        None,
        hers.1,
        pass(bob.id(), &alice, later, 0),
        pass(bob.id(), &bob, Timestamp(1), 0),
        pass(bob.id(), &bob, later, 1),
    ] {
        assert!(is_denied(with_bobs(worthless).await));
    }
    assert!(validator.survey(Surveyed::List(Digest::default()), query).await.is_err());
    assert!(validator.survey(Surveyed::Wallets(vec![hers; 1025]), query).await.is_err());

    let position =
        pay(&folder, BOB, "1")["receipt"]["inclusion"]["entry"]["position"].as_u64().map(Position);
    let (list, _) = with_bobs(pass(bob.id(), &bob, later, 0)).await.unwrap();
    let summaries = validator.survey(Surveyed::List(list), query).await.unwrap().1.summaries;
    assert!(
        summaries.iter().map(|it| (it.wallet, it.entry_count)).eq([(alice.id(), 2), (bob.id(), 0)])
    );
    assert_eq!(summaries[1].accounts[0].latest, position);
    assert!(validators[1].survey(Surveyed::List(list), query).await.is_err());
    folder.run(&format!("--json wallet replace-key --key {BOB} --new next.key")).json(0);
    validator
        .balance(tidewater_client::BalanceQuery::latest(
            tidewater_protocol::WalletId::NOBODY,
            Currency::USD,
        ))
        .await
        .unwrap();
    assert!(is_denied(validator.survey(Surveyed::List(list), query).await));
}

#[tokio::test]
async fn a_list_whose_check_takes_all_of_a_strangers_reads_is_kept() {
    let folder = Folder::new();
    drop(folder.localnet_with("--private --validators 1"));
    let settings = "localnet/validator-0/node.toml";
    folder.write(
        settings,
        folder.read(settings).replace("reads_per_s = 1000000", "reads_per_s = 30"),
    );
    let _localnet = folder.localnet_with("--private --validators 1");
    let (client, keys) =
        (folder.client(), Vec::from_iter((0..=255).map(|it| WalletKey::from_seed(&[it; 32]))));
    keys.iter().for_each(|it| client.read_as(it.id(), it));
    let wallets = Vec::from_iter(keys.iter().map(WalletKey::id));
    let findings = client.survey(&wallets).read().await.unwrap();
    assert!(findings.summaries().map(|it| it.wallet).eq(wallets));
}

#[tokio::test]
async fn many_ids_are_looked_up_in_one_call() {
    let folder = Folder::new();
    let localnet = folder.localnet_with("--private --validators 1");
    let paid = ["1", "2"].map(|it| {
        pay(&folder, BOB, it)["id"].as_str().unwrap()[..64].parse::<TransferId>().unwrap()
    });
    let (mut expired, mut pending) = (paid[0], paid[0]);
    (expired.0[1], pending.0[0]) = (0, 1);
    let ids = [paid[1], expired, pending, paid[0]];
    let look_up = |ids: &[TransferId]| {
        let list = Vec::from_iter(ids.iter().map(ToString::to_string)).join(",");
        curl(&format!("{}/v1/lookups?ids={list}", localnet.api()), &[], None)
    };
    let answers = look_up(&ids).1["answers"].take();
    let statuses = answers.as_array().unwrap().iter().map(|it| &it["status"]);
    assert!(statuses.eq(["applied", "expired", "pending", "applied"]), "{answers}");
    assert_eq!([0, 100, 101].map(|count| look_up(&vec![paid[0]; count]).0), [400, 200, 400]);

    let ids = ids.repeat(30);
    let client = folder.client();
    assert_eq!(client.validators()[0].transfers(&ids[..100]).await.unwrap().len(), 100);
    for (id, found) in ids.iter().zip(client.lookup_all(&ids).await.unwrap()) {
        match found {
            Resolution::Settled(transfer, _) => assert_eq!(transfer.id(), *id),
            Resolution::Pending => assert_eq!(*id, pending),
            _ => assert_eq!(*id, expired),
        }
    }
}

#[test]
fn a_credential_for_some_wallets_opens_no_other_and_not_the_log() {
    let folder = Folder::new();
    drop(folder.localnet_with("--private --validators 1"));
    let [alice, bob] = [ALICE, BOB].map(|it| folder.wallet(it).id());
    let made = folder.run(&format!("--json credential bank --wallet {alice}")).json(0);
    let settings = "localnet/validator-0/node.toml";
    folder.write(settings, folder.read(settings) + "\n" + made["settings"].as_str().unwrap());
    let localnet = folder.localnet_with("--private --validators 1");
    let status = |path: &str, pass: &str| {
        let pass = format!("tidewater-pass: {}", pass.trim());
        let options = ["--oauth2-bearer", made["token"].as_str().unwrap(), "--header", &pass];
        curl(&format!("{}/v1/{path}", localnet.api()), &options, None).0
    };
    let bobs = folder.run(&format!("pass --wallet {BOB}")).output;
    for call in ["USD/balance", "USD/balance?freeze=true", "USD/settings", "USD/statement", "book"]
    {
        let asked = [(alice, ""), (bob, ""), (bob, &bobs)];
        assert_eq!(
            asked.map(|(it, pass)| status(&format!("wallets/{it}/{call}"), pass)),
            [200, 403, 200],
            "{call}"
        );
    }
    assert_eq!(["log", "log/stream"].map(|it| status(it, "")), [403; 2]);
}

#[tokio::test]
async fn pages_are_given_only_of_a_lists_wallets_and_within_their_limits() {
    let folder = Folder::new();
    let _localnet = folder.localnet_with("--private --validators 1");
    let (client, [alice, bob]) = (folder.client(), [ALICE, BOB].map(|it| folder.wallet(it)));
    let positions = ["1", "2"].map(|it| {
        pay(&folder, BOB, it)["receipt"]["inclusion"]["entry"]["position"].as_u64().map(Position)
    });
    client.refresh().await.unwrap();
    let (validator, genesis) = (&client.validators()[0], folder.genesis());
    let expiry = Timestamp::from(SystemTime::now() + Duration::from_secs(3600));
    let audience = genesis.committee().unwrap().configuration().validators[0].public_key;
    let pass = Pass::sign(genesis.network(), Scope::Wallet(bob.id()), expiry, &bob)
        .bound_to(genesis.network(), audience);
    let wallets = Surveyed::Wallets(vec![(bob.id(), Some(pass))]);
    let (list, _) = validator.survey(wallets, SurveyQuery::default()).await.unwrap();
    let ask = |list, wallet, cursor, limits: &[usize]| {
        let page =
            |&it| StatementQuery { cursor, ..StatementQuery::newest(wallet, Currency::USD, it) };
        let statements = limits.iter().map(page).collect();
        validator.pages(list, PagesQuery { statements, books: Vec::new() })
    };

    let pages = ask(list, bob.id(), positions[1], &[1, 2]).await.unwrap();
    assert!(pages.records.iter().map(|it| Some(it.position)).eq(positions));
    assert_eq!(pages.next_cursors[0], positions[0]);
    assert!(ask(list, alice.id(), positions[1], &[1]).await.is_err());
    assert!(ask(Digest::default(), bob.id(), positions[1], &[1]).await.is_err());
    assert!(ask(list, bob.id(), None, &[1]).await.is_err());
    for limits in [&[0][..], &[1000, 25], &[1; 1025], &[usize::MAX; 2]] {
        assert!(ask(list, bob.id(), positions[1], limits).await.is_err());
    }
    let book = BookEntriesQuery {
        wallet: alice.id(),
        from: 0,
        end: 1,
        origin: Origin::Position(positions[1].unwrap()),
        limit: 1,
    };
    let query = PagesQuery { statements: Vec::new(), books: vec![book] };
    assert!(validator.pages(list, query).await.is_err());

    folder.run(&format!("--json wallet replace-key --key {BOB} --new next.key")).json(0);
    // A receipt may come before this validator has made its block final.
    let nobody =
        tidewater_client::BalanceQuery::latest(tidewater_protocol::WalletId::NOBODY, Currency::USD);
    validator.balance(nobody).await.unwrap();
    assert!(ask(list, bob.id(), positions[1], &[1]).await.is_err());
}

/// Some of the wallets are in a second list, and some transfers are on two of the statements.
#[tokio::test(flavor = "multi_thread")]
async fn many_wallets_are_followed_from_any_position_and_as_they_move() {
    let folder = Folder::new();
    let _localnet = folder.localnet_with("--private --validators 1");
    let (client, alice) = (folder.client(), folder.wallet(ALICE));
    let key = |it: u16| WalletKey::from_seed(&Digest::sha256(&it.to_le_bytes()).0);
    let keys = Vec::from_iter((0..1100).map(key));
    keys.iter().for_each(|it| client.read_as(it.id(), it));
    let wallets = Vec::from_iter(keys.iter().map(WalletKey::id));
    let pay = async |payer: &WalletKey, payee, cents| {
        let order = client.order(payee, Currency::USD, cents).await;
        let entry = *client.submit(payer.sign(&order).unwrap()).await.unwrap().entry();
        assert_eq!(entry.outcome, Outcome::Applied);
        entry.position
    };
    let mut due =
        BTreeSet::from_iter(join_all(wallets.iter().map(|&it| pay(&alice, it, 10_000))).await);
    let middle = *due.iter().nth(1050).unwrap();
    let mut followers = [Position(0), middle].map(|it| (client.follow_wallets(&wallets, it), it));
    for round in 1..4 {
        for (follower, next) in &mut followers {
            let (start, mut read) = (*next, Vec::new());
            while due.range(*next..).next().is_some() {
                let stretch = follower.try_next().await.unwrap();
                assert_eq!(stretch.start.position, *next);
                read.extend(stretch.records.iter().map(|it| it.position));
                *next = stretch.end.position;
            }
            assert!(read.iter().eq(due.range(start..)));
        }
        let pairs = keys.iter().step_by(round).zip(wallets.iter().rev().step_by(round + 1).cycle());
        due.extend(join_all(pairs.map(|(payer, &payee)| pay(payer, payee, 1))).await);
    }
}

/// All its calls at once would cost several times what it may pay in advance.
#[tokio::test(flavor = "multi_thread")]
async fn a_stranger_reads_a_backlog_of_many_wallets_at_the_first_try() {
    let folder = Folder::new();
    let localnet = folder.localnet_with("--private --validators 1");
    let (client, alice) = (folder.client(), folder.wallet(ALICE));
    let keys = Vec::from_iter((0..=255).map(|it| WalletKey::from_seed(&[it; 32])));
    let wallets = Vec::from_iter(keys.iter().map(WalletKey::id));
    let pay = async |payee: &_| {
        let order = client.order(*payee, Currency::USD, 100).await;
        client.submit(alice.sign(&order).unwrap()).await.unwrap()
    };
    for _ in 0..40 {
        join_all(wallets.iter().map(pay)).await;
    }
    drop(localnet);
    let settings = "localnet/validator-0/node.toml";
    folder.write(
        settings,
        folder.read(settings).replace("reads_per_s = 1000000", "reads_per_s = 200"),
    );
    let _localnet = folder.localnet_with("--private --validators 1");
    let client = folder.client();
    keys.iter().for_each(|it| client.read_as(it.id(), it));
    let stretch = client.follow_wallets(&wallets, Position(0)).try_next().await.unwrap();
    assert_eq!(stretch.records.len(), 40 * wallets.len());
}
