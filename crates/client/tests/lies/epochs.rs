//! Committees that change, and keys that have retired (K1 to K6).
//!
//! In epoch 1 member 4 has taken the place of member 0, whose key is now the liars'. Member 1 lies.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, SystemTime};

use tidewater_client::{
    Answer, BalanceAnswer, BalanceQuery, Client, ClientConfig, ConfigError, LogRecord, Lookup,
    Network, NodeStatus, ReadError, Reason, Resolution, Route, SavedHandovers, Submission,
    SubmitError, Trust,
};
use tidewater_protocol::{
    CertifiedHandover, Committee, Currency, Digest, Epoch, EpochShare, Epochs, Expired, Governance,
    Handover, Height, LatestGovernance, LatestHeight, Outcome, Parameters, Position, Receipt,
    ReceiptError, Rejection, ResultsVote, Timestamp, Transfer, TransferOrder, ValidatorIndex,
};
use tidewater_rpc::proto;
use tidewater_testkit::TestNetwork;

use crate::accounts::balance_at;
use crate::receipts::{looked_up, telling};
use crate::script::{Script, config_of, is_believed, payment, record, status, time_of};

const REJECTED: Outcome = Outcome::Rejected { reason: Rejection::InsufficientFunds, leg: 0 };

struct Story {
    keys: TestNetwork,
    epochs: Epochs,
    transfer: Transfer,
}

impl Story {
    fn new() -> Self {
        Self::of(TestNetwork::new(4))
    }

    fn of(keys: TestNetwork) -> Self {
        let (epochs, transfer) = (Epochs::new(keys.committee.clone()), payment(&keys, 0).transfer);
        Self { keys, epochs, transfer }
    }

    fn then(mut self, members: &[u16]) -> Self {
        let newest = self.epochs.newest();
        let height = 10 * u64::from(newest.epoch().next().0);
        self.epochs.extend(self.keys.hand_over(newest, height, members, |_| {})).unwrap();
        self
    }

    fn committee(&self, epoch: u32) -> Arc<Committee> {
        self.epochs.committee(Epoch(epoch)).unwrap()
    }

    /// The transfer's record, signed by the first two validators of `epoch`.
    fn record(&self, epoch: u32, outcome: Outcome) -> LogRecord {
        let mut receipt = record(&self.keys, 0, self.transfer.clone(), outcome).receipt.unwrap();
        let vote = ResultsVote { epoch: Epoch(epoch), ..receipt.results.statement };
        receipt.results = self.keys.certify_in(&self.committee(epoch), vote).into();
        LogRecord::proven(self.transfer.clone(), receipt)
    }

    /// The transfer was rejected, and the newest committee says so.
    fn truth(&self) -> LogRecord {
        self.record(self.epochs.newest().epoch().0, REJECTED)
    }

    /// It gives one handover at a time.
    fn serving(&self, script: Script) -> Script {
        self.serving_after(Duration::ZERO, script)
    }

    /// The same, with a pause before its status.
    fn serving_after(&self, pause: Duration, script: Script) -> Script {
        let epochs = self.epochs.clone();
        let (epoch, handover) = (epochs.newest().epoch(), epochs.hashes().last());
        let status = NodeStatus { epoch, handover, ..status(&self.keys, 1) };
        let page = move |request: proto::GetHandoversRequest| {
            let later = epochs.handovers_after(Epoch(request.after_epoch));
            vec![proto::GetHandoversResponse::from(&later[..later.len().min(1)])]
        };
        let status = move |()| vec![proto::NodeStatus::from(status.clone())];
        script.slowly("GetStatus", pause, status).on("GetHandovers", page)
    }

    fn honest(&self) -> Script {
        self.serving(telling(&self.truth()))
    }

    /// Says that epoch 0 goes on, and that the transfer was applied.
    fn forger(&self) -> Script {
        telling(&self.record(0, Outcome::Applied)).at_height(&self.keys, 1)
    }

    fn network(&self, trust: Trust) -> Arc<Network> {
        Network::trusting(self.keys.committee.clone(), trust).unwrap()
    }

    async fn client(&self, scripts: impl IntoIterator<Item = Script>) -> Client {
        Client::new(self.network(Trust::default()), config_of(&self.keys, scripts).await).unwrap()
    }

    async fn outcome(&self, client: &Client) -> Result<Outcome, ReadError> {
        match client.lookup(self.transfer.id()).await? {
            Resolution::Settled(_, receipt) => Ok(receipt.entry().outcome),
            other => panic!("{other:?}"),
        }
    }
}

#[tokio::test]
async fn a_retired_key_and_one_liar_forge_nothing_though_they_are_asked_first() {
    let story = Story::new().then(&[4, 1, 2, 3]);
    let scripts = || [story.forger(), story.forger(), story.honest(), story.honest()];
    let forged = story.record(0, Outcome::Applied).receipt.unwrap();
    assert!(forged.verify(story.transfer.id(), &story.committee(0)).is_ok());

    assert_eq!(story.outcome(&story.client(scripts()).await).await.unwrap(), REJECTED);

    let client = story.client(scripts()).await;
    let (submitter, mut completions) = client.pipeline();
    let (transfer, route) = (story.transfer.clone(), Route::Any);
    submitter.submit(vec![Submission { transfer, route, tag: 0 }]).await;
    let receipt = completions.next().await.unwrap().remove(0).result.unwrap();
    assert_eq!(Some(receipt.into_inner()), story.truth().receipt);
    assert_eq!(client.counters().bad_answers, 0, "an honest validator may lag in the same way");
}

#[tokio::test]
async fn shares_of_an_ended_epoch_do_not_prove_an_expiry() {
    for signed_in in [0, 1] {
        let story = Story::new().then(&[4, 1, 2, 3]);
        let (committee, id) = (story.committee(signed_in), story.transfer.id());
        let expired = |index| {
            let share = story.keys.share_in(&committee, index, &Expired { id });
            story
                .serving(looked_up(Lookup::Expired(EpochShare { epoch: committee.epoch(), share })))
        };
        let client = story.client([0, 1, 2, 3].map(expired)).await;
        let proven = match client.lookup(&story.transfer).await {
            Ok(Resolution::Expired(proof)) => Some(proof.epoch),
            _ => None,
        };
        assert_eq!(proven, (signed_in == 1).then_some(Epoch(1)));
    }
}

#[tokio::test]
async fn any_answer_teaches_a_newer_epoch_and_the_indices_that_come_with_it() {
    let story = Story::new().then(&[4, 1, 2, 3]).then(&[4, 3, 2, 5]);
    let client = story.client([(); 4].map(|()| story.honest())).await;
    let answers = client.validators()[3].submit(std::slice::from_ref(&story.transfer)).await;
    assert_eq!(answers.unwrap(), [Answer::Settled(story.truth().receipt.unwrap())]);
    let validators = client.validators();
    let seats: Vec<_> = validators.iter().map(|it| (it.member(), it.index().0)).collect();
    assert_eq!(seats, [(story.keys.governance_key(2), 2), (story.keys.governance_key(3), 1)]);
}

#[tokio::test]
async fn a_balance_is_confirmed_right_after_those_who_were_asked_have_left() {
    static HAVE_LEFT: AtomicBool = AtomicBool::new(false);
    let story = Story::new().then(&[4, 5, 2, 3]);
    let (keys, committee) = (&story.keys, story.committee(1));
    let balance = balance_at(keys, 20, SystemTime::now().into());
    let founder = |index| {
        let (status, handovers) = (status(keys, 20), story.epochs.handovers_after(Epoch(0)));
        let share =
            EpochShare { epoch: Epoch(1), share: keys.share_in(&committee, index, &balance) };
        Script::default()
            .always("GetHandovers", proto::GetHandoversResponse::from(handovers))
            .on("GetStatus", move |()| {
                let epoch = Epoch(HAVE_LEFT.load(Ordering::SeqCst).into());
                vec![proto::NodeStatus::from(NodeStatus { epoch, ..status.clone() })]
            })
            .on("GetBalance", move |request: proto::GetBalanceRequest| {
                let share = BalanceQuery::try_from(request).unwrap().signed.then_some(share);
                let answer = (index >= 2).then_some(BalanceAnswer { balance, cursor: None, share });
                Vec::from_iter(answer.map(proto::GetBalanceResponse::from))
            })
    };
    let client = story.client([0, 1, 2, 3].map(founder)).await;
    client.refresh().await.unwrap();
    HAVE_LEFT.store(true, Ordering::SeqCst);
    let proof = client.confirmed_balance(keys.wallet(1), Currency::USD).await.unwrap();
    assert_eq!((proof.epoch, proof.statement), (Epoch(1), balance));
}

/// The height of a balance that is confirmed while the first members have published dead URLs.
/// Each member, at its former URL or its own, gives one of `latest` and signs up to height 30.
async fn confirmed_height(moving: usize, latest: &[(u16, u64)]) -> Result<Height, ReadError> {
    confirmed_height_with(moving, latest, |it| it).await
}

/// The same, where `signed` says what is signed in place of a challenge and the height.
async fn confirmed_height_with(
    moving: usize,
    latest: &[(u16, u64)],
    signed: fn(LatestHeight) -> LatestHeight,
) -> Result<Height, ReadError> {
    let (keys, now) = (Story::new().keys, SystemTime::now().into());
    let balances = |&(index, latest): &(u16, u64)| {
        let (keys, committee) = (keys.clone(), moving_committee());
        Script::default().on("GetBalance", move |request: proto::GetBalanceRequest| {
            let query = BalanceQuery::try_from(request).unwrap();
            let balance = balance_at(&keys, query.height.map_or(latest, |it| it.0.min(30)), now);
            let share = match query.challenge {
                Some(challenge) => {
                    let said = LatestHeight { challenge, height: balance.height };
                    keys.share_in(&committee, index, &signed(said))
                }
                None => keys.share_in(&committee, index, &balance),
            };
            let share = query.signed.then_some(EpochShare { epoch: committee.epoch(), share });
            vec![proto::GetBalanceResponse::from(BalanceAnswer { balance, cursor: None, share })]
        })
    };
    let client = client_while_moving(moving, latest.iter().map(balances).collect()).await;
    let proof = client.confirmed_balance(keys.wallet(1), Currency::USD).await?;
    Ok(proof.statement.height)
}

/// The epoch and the keys that [`client_while_moving`] will find.
fn moving_committee() -> Arc<Committee> {
    Story::new().then(&[0, 1, 2, 3]).then(&[0, 1, 2, 3]).committee(2)
}

/// The first members have published dead URLs, and their scripts answer at their former ones.
async fn client_while_moving(moving: usize, scripts: Vec<Script>) -> Client {
    let mut story = Story::new();
    let (mut former, mut dead) = (Vec::new(), Vec::new());
    for (port, script) in (1..).zip(&scripts[..moving]) {
        former.push(script.clone().serve().await);
        dead.push(format!("http://127.0.0.1:{port}"));
    }
    for (height, urls) in [(10, former), (20, dead)] {
        let publish = |it: &mut Handover| {
            let members = it.configuration.validators.iter_mut().zip(&urls);
            members.for_each(|(member, url)| member.client_url = url.clone());
        };
        let handover = story.keys.hand_over(story.epochs.newest(), height, &[0, 1, 2, 3], publish);
        story.epochs.extend(handover).unwrap();
    }
    let scripts = scripts.into_iter().map(|script| story.serving(script));
    let mut config = config_of(&story.keys, scripts.collect::<Vec<_>>()).await;
    if moving == config.endpoints.len() {
        config.seeds.extend(config.endpoints[0].url.clone());
    }
    config.endpoints[..moving].iter_mut().for_each(|it| it.url = None);
    Client::new(story.network(Trust::default()), config).unwrap()
}

/// Member 0 is down, which does not count among the f, and the liar holds its former URL.
#[tokio::test]
async fn k4_a_liar_at_a_former_url_cannot_make_a_confirmed_balance_older() {
    let latest = [(1, 29), (1, 29), (2, 30), (3, 30)];
    assert_eq!(confirmed_height(1, &latest).await.unwrap(), Height(30));
    // Without member 3 no quorum is left, as if nobody answered at that URL.
    assert!(matches!(confirmed_height(1, &latest[..3]).await, Err(ReadError::Unconfirmed)));
}

/// A former URL is shown no pass, so even an honest member denies the log there.
#[tokio::test]
async fn k4_denials_at_former_urls_do_not_make_a_read_forbidden() {
    for (moving, is_forbidden) in [(0, true), (1, false), (2, false)] {
        let denying = Script::default().denying("GetLog");
        let scripts = vec![denying.clone(), denying, Script::default(), Script::default()];
        let read = client_while_moving(moving, scripts).await.log(Position(0), 1).await;
        assert_eq!(
            matches!(read, Err(ReadError::Forbidden(_))),
            is_forbidden,
            "{moving}: {read:?}"
        );
    }
}

/// Member 0 is up, so the liar at its former URL can get its true signatures.
#[tokio::test]
async fn k4_a_former_url_gains_nothing_from_a_signature_on_another_challenge_or_height() {
    let played_back = |it| LatestHeight { challenge: Digest::default(), ..it };
    let lowered = |it| LatestHeight { height: Height(30), ..it };
    for signed in [played_back, lowered] {
        let height = confirmed_height_with(1, &[(0, 29), (1, 29), (2, 30), (3, 30)], signed).await;
        assert_eq!(height.unwrap(), Height(30));
    }
}

/// Member 1 lies. On a machine that stalls, member 3 may answer too late for one read.
#[tokio::test]
async fn k4_a_member_that_has_yet_to_move_does_not_let_a_liar_stop_confirmed_reads() {
    for _ in 0..10 {
        if let Ok(height) = confirmed_height(1, &[(0, 30), (1, 999), (2, 30), (3, 30)]).await {
            return assert_eq!(height, Height(30));
        }
    }
    panic!("every read took the liar's height");
}

#[tokio::test]
async fn k4_reads_are_confirmed_while_most_members_have_yet_to_move() {
    for (moving, second) in [(3, 30), (4, 30), (4, 29), (4, 999)] {
        let height = confirmed_height(moving, &[(0, 30), (1, second), (2, 30), (3, 30)]).await;
        assert_eq!(height.unwrap(), Height(30));
    }
}

/// Member 1 lies, and holds the former URL of member 0. Their state would win, being the later one.
#[tokio::test]
async fn k4_a_liar_at_a_former_url_cannot_make_up_what_is_in_force() {
    let story = Story::new().then(&[4, 1, 2, 3]);
    let [truth, lie] = [0, 1].map(|epoch| Governance::new(&story.committee(epoch)));
    // What is said, and who signs which state, with the client's challenge or with an older one.
    let saying = |said: &Governance, signing: Option<(u16, &Governance, bool)>| {
        let (keys, committee, said) = (story.keys.clone(), moving_committee(), said.clone());
        let signing = signing.map(|(index, state, is_new)| (index, state.clone(), is_new));
        Script::default().on("GetGovernance", move |request: proto::GetGovernanceRequest| {
            let share = request.challenge.zip(signing.as_ref()).map(|(asked, signing)| {
                let (index, state, is_new) = signing;
                let challenge =
                    if *is_new { asked[..].try_into().unwrap() } else { Digest::default() };
                let share =
                    keys.share_in(&committee, *index, &LatestGovernance::new(challenge, state));
                EpochShare { epoch: committee.epoch(), share }.into()
            });
            vec![proto::GetGovernanceResponse { share, ..(&said).into() }]
        })
    };
    for signing in [None, Some((1, &lie, true)), Some((0, &truth, true)), Some((0, &lie, false))] {
        let scripts = vec![
            saying(&lie, signing),
            saying(&lie, None),
            saying(&truth, None),
            saying(&truth, None),
        ];
        let state = client_while_moving(1, scripts).await.governance().await.unwrap();
        assert!(state == truth, "it took the lie");
    }
    let honest = (0..4).map(|index| saying(&truth, Some((index, &truth, true))));
    assert_eq!(client_while_moving(4, honest.collect()).await.governance().await.unwrap(), truth);
}

/// Member 1 lies, holds the former URL of member 0, and has passed the transfer on.
#[tokio::test]
async fn k4_a_liar_at_a_former_url_cannot_make_a_paid_transfer_refused() {
    let mut story = Story::new().then(&[0, 1, 2, 3]).then(&[0, 1, 2, 3]);
    let deadline = Timestamp::from(SystemTime::now()) + Duration::from_secs(3);
    story.transfer = story.keys.sign(0, &TransferOrder { deadline, ..story.keys.order(1, 1) });
    let paid = story.record(2, Outcome::Applied).receipt.unwrap();
    let refusal = [Answer::refused(story.transfer.id(), Reason::UnknownSender)];
    let liar = looked_up(Lookup::Settled(story.transfer.clone(), paid))
        .always("Submit", proto::SubmitResponse::from(&refusal[..]));
    let client = client_while_moving(1, vec![liar; 2]).await;
    let ending = client.submit(story.transfer.clone()).await;
    assert!(ending.is_ok(), "{ending:?}");
}

/// Member 2 lies, and holds the former URLs of members 0 and 1.
#[tokio::test]
async fn k4_a_liar_at_a_former_url_cannot_end_the_log() {
    let truth = Story::new().then(&[0, 1, 2, 3]).then(&[0, 1, 2, 3]).truth();
    let empty = || Script::default().always("GetLog", proto::LogPage::default());
    let log = async |last: Script| {
        let client = client_while_moving(2, vec![empty(), empty(), empty(), last]).await;
        client.log(truth.position, 1).await
    };
    assert_eq!(log(telling(&truth)).await.unwrap(), std::slice::from_ref(&truth));
    assert!(matches!(log(Script::default()).await, Err(ReadError::Unconfirmed)));
    assert_eq!(log(empty()).await.unwrap(), []);
}

#[tokio::test]
async fn a_forged_handover_is_a_lie() {
    let story = Story::new().then(&[4, 1, 2, 3]);
    let truth = CertifiedHandover::clone(&story.epochs.handovers_after(Epoch(0))[0]);
    let mut altered = truth.clone();
    altered.statement.configuration.validators[2].client_url = "http://thief.invalid".into();
    let too_few = story.keys.signed_in(&story.committee(0), truth.statement.clone(), 0..2);
    let self_made = story.keys.certify_in(&story.committee(1), truth.statement.clone());
    for page in [vec![altered], vec![too_few], vec![self_made], vec![], vec![truth.clone()]] {
        let is_true = page == [truth.clone()];
        let page: Vec<_> = page.into_iter().map(Arc::new).collect();
        let script = telling(&story.truth())
            .always("GetHandovers", proto::GetHandoversResponse::from(&page[..]));
        let client = story.client([script]).await;
        let answer = client.validators()[0].transfer(story.transfer.id()).await;
        assert_eq!(is_believed(answer), is_true);
        assert_eq!(client.network().committee().epoch(), Epoch(is_true.into()));
    }
}

#[tokio::test]
async fn with_every_founder_gone_a_seed_or_the_saved_chain_leads_to_the_present() {
    let mut story = Story::new().then(&[4, 1, 2, 3]).then(&[4, 5, 2, 3]).then(&[4, 5, 6, 3]);
    // The present committee's answers cannot depend on the address at which they are served.
    let present = Story::new().then(&[4, 1, 2, 3]).then(&[4, 5, 2, 3]).then(&[4, 5, 6, 3]);
    let url = telling(&present.then(&[4, 5, 6, 7]).truth()).serve().await;
    let publish = |handover: &mut Handover| {
        handover.configuration.validators[0].client_url = "not a URL".into();
        handover.configuration.validators[3].client_url = url;
    };
    let last = story.keys.hand_over(story.epochs.newest(), 40, &[4, 5, 6, 7], publish);
    story.epochs.extend(last).unwrap();

    let folder = tempfile::tempdir().unwrap();
    let trust = Trust { file: Some(folder.path().join("handovers.json")), handover: None };
    let founders = config_of(&story.keys, [(); 4].map(|()| Script::default())).await;
    let outcome = async |seeds| {
        let config = ClientConfig { seeds, ..founders.clone() };
        story.outcome(&Client::new(story.network(trust.clone()), config).unwrap()).await.ok()
    };
    assert_eq!(outcome(vec![]).await, None);
    assert_eq!(outcome(vec![story.serving(Script::default()).serve().await]).await, Some(REJECTED));
    assert_eq!(outcome(vec![]).await, Some(REJECTED));

    let path = trust.file.as_ref().unwrap();
    std::fs::write(path, std::fs::read_to_string(path).unwrap().replace("bank-7", "thief"))
        .unwrap();
    assert!(Network::trusting(story.keys.committee.clone(), trust).is_err());
}

#[tokio::test]
async fn a_trusted_handover_defeats_a_whole_retired_quorum() {
    let (story, fork) = (Story::new().then(&[4, 1, 2, 3]), Story::new().then(&[0, 1, 2, 9]));
    let thief = || fork.serving(telling(&fork.record(1, Outcome::Applied)));
    let hash = story.epochs.hashes().next().unwrap();
    let outcome = async |handover, last: Script| {
        let config = config_of(&story.keys, [thief(), thief(), thief(), last]).await;
        let network = story.network(Trust { file: None, handover });
        story.outcome(&Client::new(network, config).unwrap()).await
    };
    assert_eq!(outcome(None, thief()).await.unwrap(), Outcome::Applied);
    assert!(matches!(outcome(Some(hash), thief()).await, Err(ReadError::UnknownHandover)));
    assert_eq!(outcome(Some(hash), story.honest()).await.unwrap(), REJECTED);
}

#[test]
fn a_saved_receipt_verifies_in_its_own_epoch_but_is_no_new_answer() {
    let story = Story::new().then(&[4, 1, 2, 3]).then(&[4, 5, 2, 3]);
    let (id, saved) = (story.transfer.id(), story.record(1, REJECTED).receipt.unwrap());
    let mut alone = Epochs::new(story.committee(0));
    tidewater_client::SavedHandovers::for_receipt(&story.epochs, &saved)
        .add_to(&mut alone)
        .unwrap();
    assert!(alone.verify_saved(id, saved.clone()).is_ok());

    let network = story.network(Trust::default());
    assert_eq!(network.verify(id, saved.clone()), Err(ReceiptError::UnknownEpoch(Epoch(1))));
    let handovers = story.epochs.handovers_after(Epoch(0)).iter();
    network.extend(handovers.map(|it| CertifiedHandover::clone(it)).collect()).unwrap();
    assert_eq!(network.verify(id, saved.clone()), Err(ReceiptError::EndedEpoch(Epoch(1))));

    for (height, error) in
        [(20, ReceiptError::NeedsRenewal(Epoch(1))), (21, ReceiptError::EndedEpoch(Epoch(1)))]
    {
        let mut vote = saved.results.statement;
        vote.results.height = Height(height);
        let results = story.keys.certify_in(&story.committee(1), vote);
        assert!(results.signers.contains(ValidatorIndex(1)), "member 1 has retired since");
        let verdict =
            story.epochs.verify_saved(id, Receipt { results: results.into(), ..saved.clone() });
        assert_eq!(verdict, Err(error));
    }
}

#[tokio::test]
async fn a_client_that_a_liar_serves_well_still_learns_of_the_handover() {
    let story = Story::new().then(&[4, 1, 2, 3]);
    let is_back = Arc::new(AtomicBool::new(false));
    let (status, is_up) =
        (NodeStatus { epoch: Epoch(1), ..status(&story.keys, 1) }, is_back.clone());
    let handovers = proto::GetHandoversResponse::from(story.epochs.handovers_after(Epoch(0)));
    let returning =
        telling(&story.truth()).always("GetHandovers", handovers).on("GetStatus", move |()| {
            Vec::from_iter(
                is_up.load(Ordering::Relaxed).then(|| proto::NodeStatus::from(status.clone())),
            )
        });
    let client = story.client([story.forger(), story.forger(), returning]).await;
    assert_eq!(story.outcome(&client).await.unwrap(), Outcome::Applied, "it has heard only liars");

    is_back.store(true, Ordering::Relaxed);
    let learning = async {
        while story.outcome(&client).await.ok() != Some(REJECTED) {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), learning).await.unwrap();
}

#[tokio::test]
async fn two_valid_handovers_for_one_epoch_stop_the_client_and_are_kept() {
    let (story, fork) = (Story::new().then(&[4, 1, 2, 3]), Story::new().then(&[0, 1, 2, 9]));
    let chain = |story: &Story| SavedHandovers::of(&story.epochs).handovers;
    let folder = tempfile::tempdir().unwrap();
    let trust = |name| Trust { file: Some(folder.path().join(name)), handover: None };

    let network = story.network(trust("one"));
    let config = config_of(&story.keys, [(); 4].map(|()| story.honest())).await;
    let client = Client::new(network.clone(), config).unwrap();
    let mut unsigned = chain(&fork);
    unsigned[0].signature = chain(&story)[0].signature;
    assert_eq!(story.outcome(&client).await.unwrap(), REJECTED);
    assert!(network.extend(unsigned).is_err() && network.extend(chain(&story)).is_ok());
    assert_eq!(story.outcome(&client).await.unwrap(), REJECTED, "those prove nothing");
    assert!(network.extend(chain(&fork)).is_err());
    assert!(matches!(story.outcome(&client).await, Err(ReadError::Forgery(Epoch(1)))));
    let kept = network.forgery().unwrap().chains.clone().map(|it| it.handovers);
    assert_eq!(kept, [chain(&story), chain(&fork)]);

    // Two processes share a file, and each has been shown another chain.
    let [first, second] = [(); 2].map(|()| story.network(trust("two")));
    assert!(first.extend(chain(&story)).is_ok() && second.extend(chain(&fork)).is_err());
    for name in ["one", "two"] {
        let reopened = Network::trusting(story.keys.committee.clone(), trust(name));
        assert!(matches!(reopened, Err(ConfigError::Forgery(_))));
    }

    let asking = story.client([fork.honest(), fork.honest(), story.honest(), story.honest()]).await;
    let (_, began) = (asking.refresh().await, std::time::Instant::now());
    while asking.network().forgery().is_none() {
        assert!(began.elapsed() < Duration::from_secs(30), "it has not compared the chains");
        tokio::time::sleep(Duration::from_millis(10)).await;
    }

    let handover = story.epochs.hashes().next();
    let sure = story.network(Trust { file: None, handover });
    assert!(sure.extend(chain(&story)).is_ok() && sure.extend(chain(&fork)).is_ok());
    assert!(sure.verify(story.transfer.id(), story.truth().receipt.unwrap()).is_ok());
}

/// The founders sign a later end to their epoch, and the true second handover follows it.
#[tokio::test]
async fn k6_chains_that_end_with_the_same_handover_are_compared_too() {
    let (story, mut fork) = (Story::new().then(&[4, 1, 2, 3]).then(&[4, 5, 2, 3]), Story::new());
    let late = fork.keys.hand_over(&fork.keys.committee, 1_000, &[4, 1, 2, 3], |_| {});
    fork.epochs.extend(late).unwrap();
    fork.epochs.extend(SavedHandovers::of(&story.epochs).handovers.remove(1)).unwrap();

    let client =
        story.client([fork.honest(), story.honest(), story.honest(), story.honest()]).await;
    let (_, began) = (client.refresh().await, std::time::Instant::now());
    while client.network().forgery().is_none() {
        assert!(began.elapsed() < Duration::from_secs(30), "it has not compared the chains");
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

/// The liar is first, and the true second handover does not follow the one that it gives.
#[tokio::test]
async fn k6_a_forged_chain_that_is_shorter_than_the_true_one_is_compared_too() {
    let story = Story::new().then(&[4, 1, 2, 3]).then(&[4, 5, 2, 3]);
    let fork = Story::new().then(&[6, 7, 8, 9]);
    let late = || story.serving_after(Duration::from_millis(500), Script::default());

    let client = story.client([fork.honest(), late(), late(), late()]).await;
    let (_, began) = (client.refresh().await, std::time::Instant::now());
    while client.network().forgery().is_none() {
        assert!(began.elapsed() < Duration::from_secs(30), "it has not compared the chains");
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

/// The epoch ends between two refreshes, and the liar's receipt is the first news of it.
#[tokio::test]
async fn k6_a_handover_that_an_answer_has_taught_is_compared_too() {
    static HAS_ENDED: AtomicBool = AtomicBool::new(false);
    let (story, fork) = (Story::new().then(&[4, 1, 2, 3]), Story::new().then(&[6, 7, 8, 9]));
    let member = |story: &Story| {
        let (status, handovers) = (status(&story.keys, 1), story.epochs.handovers_after(Epoch(0)));
        telling(&story.truth())
            .always("GetHandovers", proto::GetHandoversResponse::from(handovers))
            .on("GetStatus", move |()| {
                let epoch = Epoch(HAS_ENDED.load(Ordering::SeqCst).into());
                vec![proto::NodeStatus::from(NodeStatus { epoch, ..status.clone() })]
            })
    };
    // With only two listed, a refresh waits for both.
    let client = story.client([&fork, &story].map(member)).await;
    client.refresh().await.unwrap();
    HAS_ENDED.store(true, Ordering::SeqCst);
    let _ = client.validators()[0].transfer(story.transfer.id()).await;

    let (_, began) = (client.refresh().await, std::time::Instant::now());
    while client.network().forgery().is_none() {
        assert!(began.elapsed() < Duration::from_secs(30), "it has not compared the chains");
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

#[test]
fn k6_handovers_are_compared_if_the_committee_is_replaced_outside_the_runtime() {
    let (story, fork) = (Story::new().then(&[4, 1, 2, 3]), Story::new().then(&[6, 7, 8, 9]));
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = runtime.block_on(story.client([story.honest()]));
    client.network().extend(SavedHandovers::of(&fork.epochs).handovers).unwrap();

    let (_, began) = (client.validators(), std::time::Instant::now());
    while client.network().forgery().is_none() {
        assert!(began.elapsed() < Duration::from_secs(30), "it has not compared the chains");
        std::thread::sleep(Duration::from_millis(10));
    }
}

/// The first client to follow the forged handovers reaches no honest member. The other does.
#[tokio::test]
async fn k6_a_client_compares_although_another_has_just_replaced_its_committee() {
    let story = Story::new().then(&[4, 1, 2, 3]);
    let fork = Story::new().then(&[6, 7, 8, 9]).then(&[6, 7, 8, 9]);
    let second = story.client([story.honest()]).await;
    let network = second.network();
    let config = config_of(&story.keys, [Script::default()]).await;
    let first = Client::new(network.clone(), config).unwrap();
    // Nothing else runs on this thread meanwhile.
    for handover in SavedHandovers::of(&fork.epochs).handovers {
        network.extend(vec![handover]).unwrap();
        first.validators();
    }

    let (_, began) = (second.validators(), std::time::Instant::now());
    while network.forgery().is_none() {
        assert!(began.elapsed() < Duration::from_secs(30), "it has not compared the chains");
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

#[tokio::test]
async fn a_client_that_took_a_forged_chain_stops_when_it_hears_the_true_one_later() {
    let (story, fork) = (Story::new().then(&[4, 1, 2, 3]), Story::new().then(&[0, 1, 2, 9]));
    let network = story.network(Trust::default());
    network.extend(SavedHandovers::of(&fork.epochs).handovers).unwrap();
    let config = config_of(&story.keys, [(); 3].map(|()| story.honest())).await;
    let client = Client::new(network.clone(), config).unwrap();
    let _ = client.refresh().await;
    assert!(network.forgery().is_some(), "it goes on with the forged chain");
}

#[tokio::test]
async fn k5_nothing_is_believed_until_a_handover_is_saved() {
    let (story, folder) = (Story::new().then(&[4, 1, 2, 3]), tempfile::tempdir().unwrap());
    let file = folder.path().join("handovers.json");
    let trust = Trust { file: Some(file.clone()), handover: None };
    let scripts = [story.forger(), story.forger(), story.honest(), story.honest()];
    let config = config_of(&story.keys, scripts).await;
    let client = Client::new(story.network(trust.clone()), config).unwrap();
    std::fs::create_dir(&file).unwrap();
    assert!(matches!(story.outcome(&client).await, Err(ReadError::HandoversNotSaved(..))));
    std::fs::remove_dir(&file).unwrap();
    assert_eq!(story.outcome(&client).await.unwrap(), REJECTED);
    assert_eq!(story.network(trust).committee().epoch(), Epoch(1));
}

#[tokio::test]
async fn k5_a_client_that_could_not_save_a_handover_fails_at_its_start() {
    let (story, folder) = (Story::new(), tempfile::tempdir().unwrap());
    let blocked = folder.path().join("state");
    let network = story.network(Trust { file: Some(blocked.join("handovers")), handover: None });
    std::fs::write(blocked, "").unwrap();
    let client = Client::new(network, ClientConfig::of(&story.keys.genesis));
    assert!(matches!(client, Err(tidewater_client::ConfigError::CannotSave(..))));
}

/// The limit fell from 24 s to 10 s long ago, and the validators keep to it.
#[tokio::test]
async fn g14_a_new_clients_first_transfer_is_paid_after_the_limit_was_lowered() {
    let parameters =
        Parameters { max_deadline_ahead_ms: 24_000, ..Parameters::for_committee_of(4) };
    let mut story = Story::of(TestNetwork::with(4, 16, parameters));
    let lower = |it: &mut Handover| {
        it.configuration.parameters.max_deadline_ahead_ms = 10_000;
        it.last.timestamp = time_of(10);
    };
    let handover = story.keys.hand_over(story.epochs.newest(), 10, &[0, 1, 2, 3], lower);
    story.epochs.extend(handover).unwrap();
    let story = Arc::new(story);

    let told = story.clone();
    let answer = move |bytes| {
        let (keys, committee) = (&told.keys, told.committee(1));
        let transfer = Transfer::parse(bytes).unwrap();
        if transfer.deadline() > committee.latest_deadline(SystemTime::now().into()) {
            return Answer::refused(transfer.id(), Reason::DeadlineTooFar);
        }
        let mut receipt = record(keys, 20, transfer, Outcome::Applied).receipt.unwrap();
        let vote = ResultsVote { epoch: Epoch(1), ..receipt.results.statement };
        receipt.results = keys.certify_in(&committee, vote).into();
        Answer::Settled(receipt)
    };
    let validator =
        story.serving(Script::default()).on("Submit", move |it: proto::SubmitRequest| {
            let answers: Vec<_> = it.transfers.into_iter().map(&answer).collect();
            vec![proto::SubmitResponse::from(&answers[..])]
        });
    let config = config_of(&story.keys, vec![validator; 4]).await;
    let client = Client::new(Network::of(story.committee(0)), config).unwrap();
    // As a client would have chosen it, just before it learned of the handover.
    let deadline = Timestamp::from(SystemTime::now()) + Duration::from_secs(12);
    let mut order = TransferOrder { deadline, ..story.keys.order(1, 1) };
    client.submit(story.keys.sign(0, &order)).await.unwrap();

    order.deadline = order.deadline + Duration::from_secs(3600);
    let ending = client.submit(story.keys.sign(0, &order)).await;
    assert!(matches!(ending, Err(SubmitError::Refused(it)) if it.reason == Reason::DeadlineTooFar));
}

#[tokio::test]
async fn a_retired_quorum_does_not_deceive_a_client_that_starts_from_genesis() {
    let (story, fork) = (Story::new().then(&[4, 5, 6, 7]), Story::new().then(&[0, 1, 2, 9]));
    let thief = || fork.serving(telling(&fork.record(1, Outcome::Applied)));
    let outcome = story.outcome(&story.client([(); 4].map(|()| thief())).await).await;
    tidewater_testkit::expect_failure("known-27", "the forgery is believed", || {
        assert!(!matches!(outcome, Ok(Outcome::Applied)), "the forgery is believed");
    });
}

#[tokio::test]
async fn one_liar_with_a_retired_quorums_keys_does_not_stop_a_client_that_hears_the_true_chain() {
    let (story, fork) = (Story::new().then(&[4, 1, 2, 3]), Story::new().then(&[0, 1, 2, 9]));
    let client =
        story.client([fork.honest(), story.honest(), story.honest(), story.honest()]).await;
    let (_, began) = (client.refresh().await, std::time::Instant::now());
    while client.network().forgery().is_none() && began.elapsed() < Duration::from_secs(30) {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    tidewater_testkit::expect_failure("known-27", "it has stopped", || {
        assert!(client.network().forgery().is_none(), "it has stopped");
    });
}

#[tokio::test]
async fn k6_it_takes_more_than_f_members_to_dispute_the_handover_that_names_them() {
    for liars in [1, 3] {
        let mut ports = Vec::new();
        for _ in 0..4 {
            ports.push(tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap());
        }
        let (mut story, fork) = (Story::new(), Story::new().then(&[0, 1, 2, 9]));
        let handover = story.keys.hand_over(story.epochs.newest(), 10, &[4, 1, 2, 3], |it| {
            for (member, port) in it.configuration.validators.iter_mut().zip(&ports) {
                member.client_url = format!("http://{}", port.local_addr().unwrap());
            }
        });
        story.epochs.extend(handover.clone()).unwrap();
        // Without this one, a refresh waits for each of the others.
        Script::default().serve_on(ports.pop().unwrap());
        for (index, port) in ports.into_iter().enumerate() {
            if index < liars { &fork } else { &story }.honest().serve_on(port);
        }
        let network = story.network(Trust::default());
        network.extend(vec![handover]).unwrap();
        let client = Client::new(network.clone(), ClientConfig::default()).unwrap();
        for _ in 0..10 {
            _ = client.refresh().await;
        }
        assert_eq!(network.forgery().is_some(), liars > 1);
    }
}
