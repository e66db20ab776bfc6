//! What a batch must be to get a signature, and what its certificate and its block must be.

use std::sync::Arc;
use std::time::Duration;

use tidewater_protocol::{
    Batch, BatchError, BatchHeader, Block, BlockHeader, Commit, CommitError, CommitVote, Epoch,
    Excused, Round, SignatureError, Tally, Transfer, TransferError, TransferOrder, ValidatorIndex,
    codec,
};
use tidewater_testkit::{START, TestNetwork};

const TICK: Duration = Duration::from_micros(1);

fn batch(network: &TestNetwork) -> Batch {
    network.batch(3, START, &[network.transfer(0, 1, 5), network.transfer(1, 2, 6)])
}

#[test]
fn d5_a_header_keeps_within_the_limits() {
    use BatchError::{Lifetime, Size, UnknownAuthor};
    let network = TestNetwork::new(4);
    let sound = *batch(&network).header();
    let most_bytes = network.committee.parameters().max_batch_bytes;
    for (header, expected) in [
        (BatchHeader { size_bytes: most_bytes, ..sound }, Ok(())),
        (BatchHeader { size_bytes: most_bytes + 1, ..sound }, Err(Size)),
        (BatchHeader { transfer_count: 0, ..sound }, Err(Size)),
        (BatchHeader { author: ValidatorIndex(4), ..sound }, Err(UnknownAuthor)),
        (BatchHeader { expiry: START, ..sound }, Ok(())),
        (BatchHeader { expiry: START - TICK, ..sound }, Err(Lifetime)),
        (BatchHeader { expiry: sound.expiry + TICK, ..sound }, Err(Lifetime)),
    ] {
        assert_eq!(header.check_limits(&network.committee), expected, "{header:?}");
    }
}

#[test]
fn a_batch_of_another_epoch_is_refused() {
    let network = TestNetwork::new(4);
    assert!(batch(&network).in_epoch(Epoch(1)).check_fields(&network.committee).is_err());
}

#[test]
fn v3_a_batch_is_in_force_from_its_first_moment_to_its_last() {
    let batch = batch(&TestNetwork::new(4));
    let (header, expiry) = (batch.header(), batch.digest().expiry());
    let moments = [START - TICK, START, expiry, expiry + TICK];
    assert_eq!(moments.map(|it| header.is_in_force_at(it)), [false, true, true, false]);
}

#[test]
fn a_header_describes_its_payload_exactly() {
    let batch = batch(&TestNetwork::new(4));
    let sound = *batch.header();
    let join = |header| Batch::from_parts(header, batch.payload().clone());
    assert_eq!(join(sound).as_ref(), Ok(&batch));
    for header in [
        BatchHeader { transfer_count: 1, ..sound },
        BatchHeader { weight: 1, ..sound },
        BatchHeader { size_bytes: sound.size_bytes - 1, ..sound },
        BatchHeader { payload_digest: Default::default(), ..sound },
    ] {
        assert_eq!(join(header), Err(BatchError::PayloadMismatch), "{header:?}");
        assert_ne!(header.digest(), batch.digest());
    }
    let encoding = [&batch.encoding_before_payload()[..], batch.payload()].concat();
    assert_eq!(encoding, codec::encode(&batch));
}

#[test]
fn d6_one_bad_transfer_spoils_a_batch_wherever_it_stands() {
    let network = TestNetwork::new(4);
    let latest = START + network.committee.parameters().max_deadline_ahead();
    let due = |deadline| network.sign(0, &TransferOrder { deadline, ..network.order(1, 5) });
    let forged = Transfer::assemble(due(START).signed_bytes().to_vec(), &[1; 64]).unwrap();
    for (transfer, expected) in [
        (due(latest), Ok(())),
        (due(latest + TICK), Err(BatchError::DeadlineTooFar)),
        (network.transfer(0, 1, 0), Err(TransferError::ZeroAmount.into())),
        (forged, Err(TransferError::BadSignature.into())),
    ] {
        for place in 0..3 {
            let mut transfers = [1, 2, 3].map(|amount| network.transfer(0, 1, amount));
            transfers[place] = transfer.clone();
            let (batch, committee) = (network.batch(0, START, &transfers), &network.committee);
            assert_eq!(
                batch.check_fields(committee).and(batch.check_signatures(committee)),
                expected
            );
        }
    }
}

#[test]
fn d8_a_certificate_needs_f_plus_one_signers_who_were_not_excused() {
    let network = TestNetwork::new(7);
    let validators = |indices: &'static [u16]| indices.iter().copied().map(ValidatorIndex);
    // Validators 0 to 4 sign. Validator 130 shares its bit with validator 2.
    for (excused, is_enough) in [
        (Excused::only(validators(&[0, 4, 5, 6])), true),
        (Excused::only(validators(&[0, 2, 4, 130])), false),
        (Excused::only(validators(&[0, 4, 130])), false),
        (Excused::all_but(validators(&[1, 2, 3])), true),
        (Excused::all_but(validators(&[1, 2, 5, 6])), false),
    ] {
        let mut tally = Tally::new(*batch(&network).excusing(excused).header());
        for signer in (0..5).map(ValidatorIndex) {
            tally.add(network.signer(signer).share(&network.committee, tally.statement()));
        }
        assert_eq!(tally.is_full(&network.committee), is_enough, "{excused:?}");
        let verdict = tally.sum(&network.committee).unwrap().verify(&network.committee);
        assert_eq!(verdict.err(), (!is_enough).then_some(SignatureError::TooFewCheckers));
    }
}

#[test]
fn c3_a_commit_is_a_chain_that_ends_at_the_block_that_a_quorum_names() {
    let network = TestNetwork::new(4);
    let first = network.block(network.committee.root(), START, &[batch(&network)]);
    let rival = network.block(network.committee.root(), START, &[]);
    let second = network.block(first.reference(), START + TICK, &[]);
    let header = BlockHeader { height: second.height().next(), ..*second.header() };
    let too_high = Arc::new(Block::new(header, Vec::new()));
    let too_few = CommitError::Proof(SignatureError::TooFewSigners { signers: 2, required: 3 });
    for (blocks, proven, signers, expected) in [
        (&[&first, &second][..], &second, 3, None),
        (&[&first, &second], &second, 2, Some(too_few)),
        (&[&first, &second], &first, 3, Some(CommitError::BrokenChain)),
        (&[&rival, &second], &second, 3, Some(CommitError::BrokenChain)),
        (&[&first, &too_high], &too_high, 3, Some(CommitError::BrokenChain)),
        (&[], &second, 3, Some(CommitError::BrokenChain)),
    ] {
        let signers = network.committee.members().take(signers);
        let proof = network.signed_by(CommitVote(proven.reference()), signers);
        let commit = Commit { blocks: blocks.iter().copied().cloned().collect(), proof };
        assert_eq!(commit.verify(&network.committee).err(), expected);
    }
}

#[test]
fn a_block_keeps_its_contents_and_its_name_on_the_wire() {
    let network = TestNetwork::new(4);
    let block = network.block(network.committee.root(), START, &[batch(&network)]);
    let copy: Block = codec::decode(&codec::encode(&block)).unwrap();
    assert_eq!((copy.digest(), copy.height().0, copy.timestamp()), (block.digest(), 1, START));
    assert_eq!(copy.certificates()[0].statement, *batch(&network).header());
    assert_ne!(Block::new(*block.header(), Vec::new()).digest(), block.digest());
}

#[test]
fn a_vote_says_what_the_blocks_child_must_be() {
    let network = TestNetwork::new(4);
    let header = *network.block(network.committee.root(), START, &[]).header();
    let header = BlockHeader { round: Round(5), proposer: ValidatorIndex(1), draw: 20, ..header };
    for (successor, round, proposer) in [(None, 5, 1), (Some(ValidatorIndex(2)), 6, 2)] {
        let vote = Block::new(BlockHeader { successor, ..header }, Vec::new()).vote();
        assert_eq!((vote.next_round().0, vote.next_proposer.0), (round, proposer));
        assert_eq!((vote.block.rank().round, vote.draw_in(Round(8))), (Round(5), 23));
    }
}
