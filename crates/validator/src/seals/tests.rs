use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use tidewater_protocol::{Digest, Epoch, Height, Recipients, Seal, Uptime};
use tidewater_testkit::TestNetwork;

use super::*;
use crate::{Action, Event, Evidence, Job, Message, Write};

const GUEST: usize = 4;

/// Cut `n` ends at height 10 (n + 1).
fn seal(cut: u64) -> Seal {
    let digest = Digest::sha256(&cut.to_le_bytes());
    Seal {
        cut: CutNumber(cut),
        height: Height(10 * (cut + 1)),
        checkpoint: digest,
        history_root: digest,
        results_root: digest,
    }
}

/// Four members and a guest.
struct Script {
    network: TestNetwork,
    committee: Arc<Committee>,
    collectors: Vec<Collector>,
    stored: [Option<Verified<CertifiedSeal>>; 5],
    now: Uptime,
    signable: Height,
    loses_messages: bool,
    stopped: Vec<usize>,
    evidence: Vec<Evidence>,
    checks: usize,
}

impl Script {
    fn new() -> Self {
        let network = TestNetwork::new(4);
        let mut script = Self {
            committee: network.committee.clone(),
            network,
            collectors: Vec::new(),
            stored: Default::default(),
            now: Uptime(0),
            signable: Height(u64::MAX),
            loses_messages: false,
            stopped: Vec::new(),
            evidence: Vec::new(),
            checks: 0,
        };
        script.restart_all();
        script
    }

    fn restart_all(&mut self) {
        let start = |index: u16| {
            let me = ValidatorIndex(index);
            Collector::new(self.committee.clone(), me, self.stored[usize::from(index)].clone())
        };
        self.collectors = (0..5).map(start).collect();
    }

    fn cut(&mut self, nodes: &[usize], seal: Seal) {
        let now = self.now;
        nodes.iter().for_each(|&node| self.step(node, |it, out| it.on_cut(now, seal, out)));
    }

    fn wait(&mut self) {
        self.now = self.now + Duration::from_secs(1);
        (0..5).for_each(|node| self.step(node, |_, _| {}));
    }

    fn sealed(&self) -> [Option<u64>; 5] {
        self.stored.each_ref().map(|it| Some(it.as_ref()?.statement.seal.cut.0))
    }

    fn step(&mut self, node: usize, input: impl FnOnce(&mut Collector, &mut Vec<Action>)) {
        let mut actions = Vec::new();
        input(&mut self.collectors[node], &mut actions);
        self.collectors[node].advance(self.now, self.signable, &mut actions);
        let mut queue = VecDeque::from([(node, actions)]);
        while let Some((node, actions)) = queue.pop_front() {
            actions.into_iter().for_each(|action| queue.extend(self.carry_out(node, action)));
        }
    }

    fn carry_out(&mut self, node: usize, action: Action) -> Vec<(usize, Vec<Action>)> {
        let mut out = Vec::new();
        match action {
            Action::Send { .. } if self.loses_messages => {}
            Action::Send { to, message: Message::Seal(message) } => {
                let peers = match to {
                    Recipients::One(peer) => vec![peer.as_usize()],
                    _ => (0..GUEST).filter(|&peer| peer != node).collect(),
                };
                return peers
                    .into_iter()
                    .map(|to| (to, self.deliver(node, to, &message)))
                    .collect();
            }
            Action::Sign(crate::Unsigned::Seal(vote)) => {
                let own = self.network.share_in(&self.committee, node as u16, &vote);
                self.collectors[node].on_signed(vote, own.signature, &mut out);
            }
            Action::Run(Job::Seal(check)) => {
                self.checks += 1;
                self.collectors[node].on_checked(check.run(&self.committee), &mut out);
            }
            Action::Write(Write::Seal(sealed)) => {
                sealed.check(&self.committee).unwrap();
                self.stored[node] = Some(sealed);
            }
            Action::Report(Event::Evidence(evidence)) => self.evidence.push(*evidence),
            Action::Forked(_) => self.stopped.push(node),
            other => panic!("unexpected {other:?}"),
        }
        vec![(node, out)]
    }

    fn deliver(&mut self, from: usize, to: usize, message: &SealMessage) -> Vec<Action> {
        let (peer, it, mut out) = (ValidatorIndex(from as u16), &mut self.collectors[to], vec![]);
        match message.clone() {
            SealMessage::Share(share) => it.on_share(peer, *share, &mut out),
            SealMessage::Request(cuts) => it.on_request(peer, cuts, &mut out),
            SealMessage::Sealed(sealed) => it.on_sealed(peer, *sealed, &mut out),
        }
        out
    }
}

#[test]
fn z2_a_cut_is_sealed_once_a_quorum_of_members_has_synced_it() {
    let mut script = Script::new();
    script.cut(&[0, 1, GUEST], seal(0));
    script.wait();
    assert_eq!(script.sealed(), [None; 5]);
    script.cut(&[2], seal(0));
    assert_eq!(script.sealed(), [Some(0), Some(0), Some(0), None, None]);
    script.cut(&[3], seal(0));
    script.wait();
    assert_eq!(script.sealed(), [Some(0); 5]);
    assert!(script.collectors.iter().all(|it| it.next_wake() == Uptime::NEVER));
}

#[test]
fn z2_the_next_committee_seals_an_epochs_last_cut() {
    let mut script = Script::new();
    script.signable = seal(1).height - 1;
    (0..2).for_each(|cut| script.cut(&[0, 1, 2, 3], seal(cut)));
    script.wait();
    assert_eq!(script.sealed()[..4], [Some(0); 4]);

    let handover = script.network.hand_over(&script.committee, 20, &[0, 1, 2, 3], |_| {});
    script.committee = Arc::new(script.committee.after(&handover.statement).unwrap());
    script.signable = seal(1).height;
    script.restart_all();
    script.cut(&[0, 1, 2], seal(1));
    assert_eq!(script.stored[0].as_ref().unwrap().statement, seal(1).vote(Epoch(1)));
}

#[test]
fn z3_lost_shares_and_a_restart_of_all_leave_no_cut_unsealed() {
    let mut script = Script::new();
    script.loses_messages = true;
    (0..3).for_each(|cut| script.cut(&[0, 1, 2], seal(cut)));
    script.restart_all();
    script.cut(&[0, 1, 2], seal(2));
    script.loses_messages = false;
    script.wait();
    assert_eq!(script.sealed()[..3], [Some(2); 3]);
}

#[test]
fn z3_a_guest_that_stays_behind_stores_seals_but_only_of_cuts_that_it_has() {
    let mut script = Script::new();
    for cut in 0..20 {
        script.cut(&[0, 1, 2], seal(cut + 5));
        script.cut(&[GUEST], seal(cut));
        script.wait();
        assert_eq!(script.sealed()[GUEST], [17, 11, 5].into_iter().find(|&it| it <= cut));
    }
}

#[test]
fn z4_a_validator_whose_cut_differs_stops_and_its_share_is_evidence() {
    let mut script = Script::new();
    script.cut(&[3], Seal { checkpoint: Digest::default(), ..seal(0) });
    script.cut(&[0, 1, 2], seal(0));
    script.wait();
    assert_eq!((script.sealed()[3], &script.stopped[..]), (None, &[3][..]));
    assert_eq!(script.evidence.len(), 3);
    for evidence in &script.evidence {
        assert_eq!((evidence.check(&script.committee), evidence.culprit().0), (Ok(()), 3));
    }
}

#[test]
fn z4_a_validator_that_makes_a_sealed_cut_again_with_other_results_stops() {
    let mut script = Script::new();
    script.cut(&[0, 1, 2], seal(0));
    script.restart_all();
    script.cut(&[0], seal(0));
    script.cut(&[1], Seal { results_root: Digest::default(), ..seal(0) });
    assert_eq!(script.stopped, [1]);
}

#[test]
fn a_liars_bad_signatures_cost_one_check_and_stop_nobody() {
    for sends_certificates in [false, true] {
        let mut script = Script::new();
        let (liar, vote) = (ValidatorIndex(3), seal(0).vote(Epoch(0)));
        let rival = Seal { checkpoint: Digest::default(), ..seal(0) }.vote(Epoch(0));
        let share = script.network.share_in(&script.committee, 3, &rival);
        let signers = (0..3).map(ValidatorIndex).collect();
        let forged = CertifiedSeal { statement: rival, signers, signature: share.signature };
        script.cut(&[0, 1], seal(0));
        for _ in 0..9 {
            script.step(0, |it, out| match sends_certificates {
                true => it.on_sealed(liar, forged.clone(), out),
                false => it.on_share(liar, Signed { statement: vote, share }, out),
            });
        }
        assert_eq!((script.checks, script.sealed()[0]), (1, None));
        script.cut(&[2], seal(0));
        assert_eq!((script.sealed()[0], script.stopped.len()), (Some(0), 0));
    }
}

#[test]
fn z2_seals_go_on_while_a_needed_member_lags_by_a_thousand_cuts() {
    let mut script = Script::new();
    script.stopped = vec![3];
    (0..1_000).for_each(|cut| script.cut(&[0, 1], seal(cut)));
    for cut in 0..500 {
        script.cut(&[0, 1], seal(cut + 1_000));
        script.cut(&[2], seal(cut));
        let sealed = script.sealed()[..3].iter().min().copied().flatten();
        assert!(sealed.is_some_and(|it| cut < it + 32), "{sealed:?} at cut {cut}");
    }
}
