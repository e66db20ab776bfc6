//! Who gets what from a signer's port.

use std::io::{Read, Write};
use std::net::TcpStream;

use tempfile::TempDir;
use tidewater_ordering::{Anchor, Mark, MarkEntry, Pledge, Reach, Ticket, Timeout};
use tidewater_protocol::{
    CertifiedHandover, CommitVote, Epoch, Height, LatestHeight, LinkKey, Rank, Round, Vote,
    WalletKey,
};
use tidewater_signer::{Caller, Keys, Marks, Reply, Request, Server, Step, call_once};
use tidewater_testkit::{TestNetwork, expect_failure};

const OWN: u8 = 1;

fn link_key(seed: u8) -> LinkKey {
    WalletKey::from_seed(&[seed; 32]).id().into()
}

/// A network whose first two members have the link keys 1 and 2.
fn found(name: &str) -> TestNetwork {
    let mut network = TestNetwork::with_real_keys(4);
    network.genesis.name = name.into();
    for seed in [OWN, 2] {
        network.genesis.validators[usize::from(seed) - 1].link_key = link_key(seed);
    }
    network.committee = network.genesis.committee().unwrap();
    network
}

/// The first handover, in which only the member with this link key leaves.
fn retirement(network: &TestNetwork, seed: u8) -> CertifiedHandover {
    network.hand_over(&network.committee, 1, &[], |handover| {
        handover.configuration = network.genesis.configuration();
        handover.configuration.validators.retain(|it| it.link_key != link_key(seed));
    })
}

struct Signer {
    server: Server,
    network: TestNetwork,
    folder: TempDir,
}

impl Signer {
    fn start() -> Self {
        let signer = Self::start_untold();
        let genesis = signer.folder.path().join("signer/genesis.json");
        std::fs::write(genesis, signer.network.genesis.to_json()).unwrap();
        signer.restart()
    }

    fn restart(self) -> Self {
        drop(self.server);
        let server =
            Server::open(&self.folder.path().join("signer"), "127.0.0.1:0".parse().unwrap());
        Self { server: server.unwrap(), ..self }
    }

    /// Its operator has not named its network.
    fn start_untold() -> Self {
        let (folder, mut keys) = (tempfile::tempdir().unwrap(), Keys::new([7; 32]));
        let home = folder.path().join("signer");
        keys.add(link_key(OWN), Some([0xab; 32])).unwrap();
        keys.create(&home).and_then(|()| Marks::create(&home, &keys)).unwrap();
        let server = Server::open(&home, "127.0.0.1:0".parse().unwrap()).unwrap();
        Self { server, network: found("real"), folder }
    }

    fn caller(&self, seed: u8) -> Caller {
        Caller {
            network: self.network.committee.network(),
            link_seed: [seed; 32],
            signer: link_key(7),
        }
    }

    fn ask(&self, seed: u8, request: Request) -> std::io::Result<Reply> {
        call_once(&self.server.address().to_string(), &self.caller(seed), &request)
    }

    fn signs(&self, seed: u8, message: Vec<u8>) -> bool {
        !self.ask(seed, Request::Sign(vec![message])).unwrap().into_signatures().is_empty()
    }

    fn show(&self, caller: u8, network: &TestNetwork, handover: CertifiedHandover) {
        for step in [Step::Genesis(network.genesis.to_json()), Step::Handover(handover.into())] {
            self.ask(caller, Request::Follow(step)).unwrap();
        }
    }

    fn retire(&self, caller: u8, seed: u8) {
        self.show(caller, &self.network, retirement(&self.network, seed));
    }

    fn mark_after(&self, request: Request) -> Mark {
        let Reply::Status(status, _) = self.ask(OWN, request).unwrap() else { panic!("no mark") };
        status.mark
    }

    fn ticket(&self) -> Vec<u8> {
        self.network.committee.message(&Ticket(1))
    }
}

#[test]
fn a_stranger_is_told_nothing_and_keeps_the_validator_out_of_nothing() {
    let signer = Signer::start();
    let connect = || TcpStream::connect(signer.server.address()).unwrap();
    assert!(signer.ask(9, Request::Status).is_err());

    let (mut plain, mut answer) = (connect(), Vec::new());
    plain.write_all(&[1, 0, 0, 0, 0]).unwrap();
    let _ = plain.read_to_end(&mut answer);
    assert!(answer.len() <= 7, "that is more than a TLS alert: {answer:?}");

    let _idle = Vec::from_iter((0..300).map(|_| connect()));
    assert!(signer.signs(OWN, signer.ticket()));
}

#[test]
fn a_validator_takes_no_other_signer_for_its_own() {
    let signer = Signer::start();
    let caller = Caller { signer: link_key(8), ..signer.caller(OWN) };
    let error =
        call_once(&signer.server.address().to_string(), &caller, &Request::Status).unwrap_err();
    assert!(error.to_string().contains("is not the signer of these keys"), "{error}");
}

#[test]
fn s10_no_pledge_is_signed_past_the_mark_and_nothing_for_another_network() {
    let signer = Signer::start();
    let committee = &signer.network.committee;
    for message in [
        committee.message(&Vote::root(committee)),
        committee.message(&CommitVote(committee.root())),
        committee.message(&Timeout { round: Round(1), highest: Rank::default() }),
        TestNetwork::new(2).committee.message(&Ticket(1)),
        Vec::new(),
    ] {
        assert!(!signer.signs(OWN, message));
    }
}

#[test]
fn a_retired_link_key_can_only_read_the_mark() {
    let signer = Signer::start();
    signer.ask(OWN, Request::AddKey(link_key(2))).unwrap();
    signer.retire(2, OWN);
    let before = signer.ask(2, Request::Status).unwrap();
    let file = std::fs::read_to_string(signer.folder.path().join("signer").join(Keys::FILE));
    assert!(!file.unwrap().contains("abababab"));

    signer.retire(OWN, 2);
    assert!(signer.signs(2, signer.ticket()) && !signer.signs(OWN, signer.ticket()));
    let entry = MarkEntry { epoch: Epoch(9), ..MarkEntry::default() };
    assert_eq!(signer.ask(OWN, Request::Enter(entry.into())).unwrap(), before);
    let changes = [Request::AddKey(link_key(3)), Request::AcceptLoss(0, Default::default())];
    assert!(changes.into_iter().all(|change| signer.ask(OWN, change).is_err()));
}

#[test]
fn a_key_file_that_cannot_be_rewritten_does_not_stop_the_next_key() {
    let signer = Signer::start();
    signer.ask(OWN, Request::AddKey(link_key(2))).unwrap();
    std::fs::create_dir(signer.folder.path().join("signer/signer.key.new")).unwrap();
    signer.retire(2, OWN);
    assert!(signer.signs(2, signer.ticket()) && !signer.signs(OWN, signer.ticket()));
    assert!(signer.ask(2, Request::AddKey(link_key(3))).is_err(), "a restart would lose that key");
}

#[test]
fn no_key_is_erased_unless_a_quorum_has_retired_it() {
    let signer = Signer::start();
    let network = &signer.network;
    let mut altered = retirement(network, OWN);
    let of_two = network.signed_in(&network.committee, altered.statement.clone(), 0..2);
    altered.statement.configuration.validators.pop();
    for handover in [altered, of_two, retirement(network, 9), retirement(network, 2)] {
        signer.show(OWN, network, handover);
        assert!(signer.signs(OWN, signer.ticket()));
    }
    signer.retire(OWN, OWN);
    assert!(!signer.signs(OWN, signer.ticket()));
}

#[test]
fn s10_a_validator_resets_no_mark_that_the_signers_operator_has_not_given_up() {
    let (signer, mut entry) = (Signer::start(), MarkEntry::default());
    entry.reach.round = Round(5);
    let accept = |loss| signer.mark_after(Request::AcceptLoss(loss, entry.anchor));
    let raised = signer.mark_after(Request::Enter(entry.into()));
    assert_eq!((raised.reach, accept(0)), (entry.reach, raised));

    let [earlier, present] = [(); 2].map(|()| {
        signer.server.give_up_marks().unwrap();
        signer.mark_after(Request::Status).loss.unwrap()
    });
    assert_eq!(accept(earlier).loss, Some(present));
    assert_eq!(accept(present), Mark::default());
}

#[test]
fn no_key_is_erased_on_the_word_of_an_invented_committee() {
    let signer = Signer::start();
    let (network, real) = (&signer.network, &signer.network.committee);
    let mut strangers = network.hand_over(real, 1, &[4, 5, 6, 7], |_| {}).statement;
    strangers.configuration.validators[3].link_key = link_key(OWN);
    let invented = real.after(&strangers).unwrap();
    let handover = network.hand_over(&invented, 2, &[4, 5, 6], |_| {});
    assert!(signer.signs(OWN, signer.ticket()));
    signer.show(OWN, network, network.certify_in(&invented, strangers));
    signer.ask(OWN, Request::Follow(Step::Handover(handover.into()))).unwrap();
    assert!(signer.signs(OWN, signer.ticket()), "the voting key is gone");
}

#[test]
fn no_key_is_erased_for_a_handover_of_another_network_with_the_same_keys() {
    let (signer, other) = (Signer::start(), found("invented"));
    assert!(signer.signs(OWN, signer.ticket()));
    signer.show(OWN, &other, retirement(&other, OWN));
    assert!(signer.signs(OWN, signer.ticket()), "the voting key is gone");
    signer.retire(OWN, OWN);
    assert!(!signer.signs(OWN, signer.ticket()), "the thief has kept a retired key alive");
}

#[test]
fn no_key_is_erased_for_another_network_that_is_the_first_to_call_after_a_start() {
    let voted = Signer::start_untold();
    voted.ask(OWN, Request::Enter(MarkEntry::default().into())).unwrap();
    for (mut signer, is_told) in [(Signer::start(), true), (voted.restart(), false)] {
        let real = std::mem::replace(&mut signer.network, found("invented"));
        for request in [
            Request::Enter(MarkEntry::default().into()),
            Request::Follow(Step::Genesis(signer.network.genesis.to_json())),
            Request::Follow(Step::Handover(retirement(&signer.network, OWN).into())),
        ] {
            assert_eq!(signer.ask(OWN, request).is_err(), is_told);
        }
        signer.network = real;
        assert!(signer.signs(OWN, signer.ticket()), "the voting key is gone");
    }
}

#[test]
fn no_height_is_attested_that_the_network_has_not_reached() {
    expect_failure("epochs-70", "a false statement is signed", || {
        let signer = Signer::start();
        let claim = LatestHeight { challenge: Default::default(), height: Height(1_000_000) };
        let message = signer.network.committee.message(&claim);
        assert!(!signer.signs(OWN, message), "a false statement is signed");
    });
}

#[test]
fn a_signer_that_has_not_been_told_its_network_erases_no_key() {
    let mut signer = Signer::start_untold();
    let real = std::mem::replace(&mut signer.network, found("invented"));
    signer.ask(OWN, Request::Enter(MarkEntry::default().into())).unwrap();
    signer.retire(OWN, OWN);
    signer.network = real;
    assert!(signer.signs(OWN, signer.ticket()), "the voting key is gone");
}

#[test]
fn s12_a_final_block_gets_a_commit_vote_only_between_an_accepted_loss_and_the_next_pledge() {
    let signer = Signer::start();
    let mark_after = |request| signer.ask(OWN, request).unwrap().into_mark().unwrap();
    let signs = |epoch| {
        let request = Request::SignFinal(Epoch(epoch), CommitVote(signer.network.committee.root()));
        !signer.ask(OWN, request).unwrap().into_signatures().is_empty()
    };
    let enter = |round, pledge| {
        let reach = Reach { round, certified: Rank::default() };
        mark_after(Request::Enter(MarkEntry { reach, pledge, ..MarkEntry::default() }.into()));
    };
    let timeout = Some(Pledge::Timeout(Timeout { round: Round(1), highest: Rank::default() }));
    enter(Round(1), timeout);
    enter(Mark::ACCEPTED, None);
    assert!(!signs(0), "its operator has not consented");

    signer.server.give_up_marks().unwrap();
    let loss = mark_after(Request::Status).loss.unwrap();
    mark_after(Request::AcceptLoss(loss, Anchor::default()));
    enter(Mark::ACCEPTED, None);
    assert!(signs(0) && !signs(1));
    enter(Round(1), timeout);
    assert!(!signs(0));
}
