use tidewater_protocol::{BlockHeader, Rank};
use tidewater_testkit::{START, TestNetwork};

use super::*;
use crate::TimeoutCertificate;

#[test]
fn what_no_honest_sender_would_say_is_refused_before_any_signature_is_checked() {
    let (keys, sender, other) = (TestNetwork::new(4), ValidatorIndex(0), ValidatorIndex(1));
    let batch = keys.batch(0, START, &[keys.transfer(0, 1, 1)]);
    let block = keys.block(keys.committee.root(), START, &[batch]);
    let timed_out = |highest| {
        let groups = vec![keys.certify(Timeout { round: Round(1), highest }).into_inner()];
        let timed_out = Some(TimeoutCertificate { round: Round(1), groups });
        Arc::new(SyncInfo { timed_out, ..SyncInfo::default() })
    };
    let (in_round_1, in_round_2) = (Arc::default(), timed_out(Rank::default()));
    let lacks_qc = timed_out(block.reference().rank());

    let proposal = |proposer, round, size, sync_info: &Arc<SyncInfo>, has_ticket: bool| {
        let header = BlockHeader { proposer, round: Round(round), ..*block.header() };
        let block = Arc::new(Block::new(header, vec![block.certificates()[0].clone(); size]));
        let it = Proposal::new(block, sync_info.clone(), &*keys.signer(proposer), &keys.committee);
        Message::Proposal(Proposal { ticket: has_ticket.then_some(it.signature), ..it })
    };
    let timeout = |signer, sync_info: &Arc<SyncInfo>| {
        let timeout = Timeout { round: Round(2), highest: Rank::default() };
        let timeout = keys.signer(signer).sign(&keys.committee, timeout);
        Message::Timeout { timeout, sync_info: sync_info.clone() }
    };
    for (message, expected) in [
        (proposal(sender, 1, 0, &in_round_1, false), true),
        (proposal(other, 1, 0, &in_round_1, false), false),
        (proposal(sender, 2, 0, &in_round_1, false), false),
        (proposal(sender, 1, 1, &in_round_1, false), false),
        (proposal(sender, 1, 0, &in_round_1, true), false),
        (proposal(sender, 2, 0, &in_round_2, true), true),
        (proposal(sender, 2, 0, &in_round_2, false), false),
        (proposal(sender, 2, 0, &lacks_qc, true), false),
        (timeout(sender, &in_round_2), true),
        (timeout(other, &in_round_2), false),
        (timeout(sender, &lacks_qc), false),
        (Message::SyncInfo(in_round_2.clone()), true),
        (Message::SyncInfo(lacks_qc.clone()), false),
    ] {
        assert_eq!(message.is_well_formed(sender, &keys.committee), expected, "{message:?}");
    }
}
