//! Prints one message of every kind, for `scripts/compatibility/make-samples`. Each line has a message's kind and
//! its bytes in hexadecimal. The signatures are real, but the messages tell no one story.

use std::sync::Arc;

use tidewater_dissemination::{self as dissemination, BundleShare, Parcel};
use tidewater_history::pieces::{Slice, SliceRequest, Stripe};
use tidewater_history::{Excerpt, FileId, FileKind, Part};
use tidewater_ordering::{
    self as ordering, DoubleProposal, Fetch, Pong, Proposal, SyncInfo, Timeout, TimeoutCertificate,
};
use tidewater_protocol::{
    Basis, Batch, Block, BlockResults, CommitVote, CutNumber, Digest, Governance, Height, Position,
    Ready, Round, Row, Seal, Signed, Statement, StorageStatement, ValidatorIndex, Vote, codec,
};
use tidewater_testkit::{START, START_UPTIME, TestNetwork};
use tidewater_validator::{
    CatchUpMessage, ClockMessage, ClockReport, Description, HandoverMessage, HistoryMessage,
    HistoryReply, HistoryRequest, LossMessage, Manifest, Message, Notice, Progress,
    ReadIndexMessage, Release, ResultsMessage, SealMessage, UplinkMessage,
};

struct Story {
    network: TestNetwork,
    batch: Batch,
    block: Arc<Block>,
    results: BlockResults,
}

fn main() {
    let story = Story::new();
    for message in [story.dissemination(), story.ordering(), story.history(), story.rest()].concat()
    {
        println!("{} {}", message.kind(), hex::encode(codec::encode(&message)));
    }
}

impl Story {
    fn new() -> Self {
        let network = TestNetwork::with_real_keys(4);
        let governance = Governance::new(&network.committee);
        let amendment = network.amend(&governance, vec![network.admit(4)]);
        let transfers = [network.transfer(0, 1, 2_500), network.submission(amendment, START)];
        let batch = network.batch(1, START, &transfers);
        let block = network.block(network.committee.root(), START, std::slice::from_ref(&batch));
        let results = BlockResults {
            height: block.height(),
            block: block.digest(),
            timestamp: START,
            date: None,
            first_position: Position(0),
            entry_count: 2,
            root: Digest::sha256(b"results"),
        };
        Self { network, batch, block, results }
    }

    fn signed<S: Statement>(&self, statement: S) -> Signed<S> {
        self.network.signer(ValidatorIndex(0)).sign(&self.network.committee, statement)
    }

    fn dissemination(&self) -> Vec<Message> {
        use dissemination::Message::*;
        let (batch, header, digest) = (&self.batch, *self.batch.header(), self.batch.digest());
        let bundle = self.network.bundle(&[header]);
        let signature = self.signed(bundle.clone()).share.signature;
        let messages = [
            Push(batch.clone()),
            Share(BundleShare { digest: bundle.digest(), signature }),
            Bundle(bundle),
            Resend(vec![digest]),
            Fetch(vec![header]),
            Served { batches: vec![batch.clone()], lacking: vec![digest] },
            HandOff(Parcel { number: 7, transfers: batch.transfers().take(1).collect() }),
            Decline(7),
            Grant(tidewater_dissemination::Grant {
                height: Height(7),
                window_bytes: 1 << 20,
                is_strained: false,
                declines_pushes: false,
            }),
        ];
        messages.map(Message::Dissemination).into()
    }

    fn ordering(&self) -> Vec<Message> {
        use ordering::Message as Ordering;
        let (network, block, round) = (&self.network, self.block.reference(), Round(1));
        let next_proposer = ValidatorIndex(2);
        let vote = Vote {
            block,
            timestamp: START,
            date: None,
            next_proposer,
            closes_round: true,
            draw: 3,
        };
        let timeout = Timeout { round, highest: block.rank() };
        let groups = vec![network.certify(timeout).into_inner()];
        let sync_info = Arc::new(SyncInfo {
            certified: Some(network.certify(vote).into_inner()),
            timed_out: Some(TimeoutCertificate { round, groups }),
            committed: Some(network.certify(CommitVote(block)).into_inner()),
        });
        let signer = network.signer(ValidatorIndex(0));
        let propose = |block| Proposal::new(block, sync_info.clone(), &*signer, &network.committee);
        let proposal = propose(self.block.clone());
        let rival = propose(network.block(network.committee.root(), START, &[])).signed();
        let own = self.block.batches().to_vec();
        let certificate = network.certify(network.bundle(&own)).into_inner();
        let rows = vec![Row::new(own[0].author, own.iter().map(|it| it.digest().hash()))];
        let link_key = network.link_signer(own[0].author);
        let statement = StorageStatement::new(rows, &*link_key, &network.committee);
        let pong = Pong {
            pinged_at: START,
            sync_info: sync_info.clone(),
            quorum_round_trip_us: Some(160_000),
            leader_round_trip_us: Some(90_000),
            asks_for_closing: true,
        };
        let claim = ordering::Claim { voted_until: START, ..Default::default() };
        let messages = [
            Ordering::Proposal(Proposal { ticket: Some(proposal.signature), ..proposal.clone() }),
            Ordering::Vote(self.signed(vote)),
            Ordering::CommitVote(self.signed(CommitVote(block))),
            Ordering::Complaint(round),
            Ordering::Timeout { timeout: self.signed(timeout), sync_info: sync_info.clone() },
            Ordering::SyncInfo(sync_info.clone()),
            Ordering::Bundles(vec![certificate]),
            Ordering::Statement { statement, own },
            Ordering::Ping(START),
            Ordering::Pong(pong.clone()),
            Ordering::PongAfterLoss(pong, claim),
            Ordering::Fetch(Fetch { height: block.height, digest: block.digest, above: Height(0) }),
            Ordering::Blocks(vec![self.block.clone()]),
            Ordering::Rival(rival),
            Ordering::Abstention(block.round),
            Ordering::Delay(25_000),
            Ordering::DoubleProposal(
                DoubleProposal { first: proposal.signed(), second: rival }.into(),
            ),
        ];
        messages.map(Message::Ordering).into()
    }

    fn history(&self) -> Vec<Message> {
        let (height, hash) = (self.block.height(), Digest::blake3(b"state"));
        let file = FileId { kind: FileKind::State, number: CutNumber(1), hash, size_bytes: 4_096 };
        let manifest = Manifest { head: self.results, files: vec![file] };
        let anchor = Some(self.network.commit(std::slice::from_ref(&self.block)).into_inner());
        let requests = [HistoryRequest::Offers, HistoryRequest::Description(height)];
        let replies = [
            HistoryReply::Offers(vec![manifest.offer()]),
            HistoryReply::Description(Description { manifest, anchor }.into()),
        ];
        let requests = requests.into_iter().map(HistoryMessage::Request);
        let messages = requests.chain(replies.map(HistoryMessage::Reply));
        let (number, hash) = (CutNumber(1), Digest::blake3(b"chunk"));
        let part =
            Part::of(FileId { kind: FileKind::Chunk, number, hash, size_bytes: 4096 }, 0, 4096);
        let stripe = Stripe { chunk: part.file, level: 0, index: 0 };
        let request = SliceRequest { stripe, pieces: [3, 99].into_iter().collect() };
        let slice = Slice { piece: 3, root: hash, path: vec![5; 32], pages: vec![7; 8] };
        let turn = [
            HistoryMessage::PartWanted(part),
            HistoryMessage::Part(part, Some(Excerpt(vec![7; 8]))),
            HistoryMessage::TurnWanted { attempt: START_UPTIME, first: START_UPTIME },
            HistoryMessage::Reviewing(START_UPTIME),
            HistoryMessage::Staying(START_UPTIME),
            HistoryMessage::SlicesWanted(request),
            HistoryMessage::Slices(request, vec![slice]),
        ];
        messages.chain([HistoryMessage::Whole(true)]).chain(turn).map(Message::History).collect()
    }

    fn rest(&self) -> Vec<Message> {
        let (network, committee) = (&self.network, &self.network.committee);
        let (height, blocks) = (self.block.height(), vec![self.block.clone()]);
        let vote = |basis| self.results.vote(basis, committee.epoch());
        let handover = network.hand_over(committee, 1, &[0, 1, 2, 3], |_| ()).statement;
        let ready = Ready { subject: Digest::sha256(b"amendment"), is_history_whole: true };
        let declaration = network.declaration(&network.applicant(4, 0).member, ready, START);
        let certified = network.certify(vote(Basis::Committed)).into_inner();
        let root = self.results.root;
        let seal = Seal {
            cut: CutNumber(2),
            height,
            checkpoint: root,
            history_root: root,
            results_root: root,
        };
        let seal = seal.vote(committee.epoch());
        vec![
            SealMessage::Share(self.signed(seal).into()).into(),
            SealMessage::Request(CutNumber(1)..=CutNumber(2)).into(),
            SealMessage::Sealed(network.certify(seal).into_inner().into()).into(),
            CatchUpMessage::Request(height).into(),
            CatchUpMessage::Reply(vec![network.commit(&blocks).into_inner()]).into(),
            CatchUpMessage::AncestorsRequest(height..=Height(9)).into(),
            CatchUpMessage::Ancestors(blocks).into(),
            ResultsMessage::Shares(vec![self.signed(vote(Basis::CommitVoted))]).into(),
            ResultsMessage::Request(vec![height]).into(),
            ResultsMessage::Certificates(vec![certified]).into(),
            ResultsMessage::Progress(Progress {
                height,
                log_end: Position(2),
                is_change_pending: true,
            })
            .into(),
            HandoverMessage::Share(self.signed(handover).share.signature).into(),
            HandoverMessage::Declaration(declaration).into(),
            HandoverMessage::Statement(vec![1, 2, 3]).into(),
            ReadIndexMessage::Request(START_UPTIME).into(),
            ReadIndexMessage::Reply(START_UPTIME, height).into(),
            Message::Clocks(ClockMessage::Question(ClockReport { ledger: START, wall: START })),
            Message::Clocks(ClockMessage::Answer(ClockReport { ledger: START, wall: START })),
            Message::Uplink(UplinkMessage::Probe(START_UPTIME)),
            Message::Uplink(UplinkMessage::Echo(START_UPTIME)),
            Message::Loss(LossMessage::Question),
            Message::Loss(LossMessage::Denial),
            Message::Notice(Notice::Release(Release { number: [0, 1, 0], protocol: 7 })),
        ]
    }
}
