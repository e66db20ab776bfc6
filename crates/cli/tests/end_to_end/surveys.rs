//! The calls about many wallets or ids, and credentials that are limited to wallets.

use std::time::{Duration, SystemTime};

use tidewater_client::{ReadError, Resolution, SurveyQuery, Surveyed};
use tidewater_protocol::{Digest, Pass, Position, Scope, Timestamp, TransferId, WalletKey};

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
            tidewater_protocol::Currency::USD,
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
