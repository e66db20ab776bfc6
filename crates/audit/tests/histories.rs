//! A sound history passes, and each way of falsifying one is caught at its block.
//!
//! All signatures are real. The forger holds every validator's key, so each flaw is the only one.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use tidewater_audit::{
    Audit, AuditError, DataFolder, Finding, Source, SourceError, Stretch, Summary,
};
use tidewater_lab_disk::MemoryDisk;
use tidewater_protocol::{
    Action, Basis, Batch, BatchDigest, BatchError, Block, BlockBody, BlockResults, Bundled,
    CertifiedHandover, Commit, CommitVote, Currency, Cut, CutRanges, Epoch, Height, LogEntry,
    MerkleTree, Outcome, Position, SealedCut, Timestamp, Transfer, TransferError, ValidatorIndex,
    codec,
};
use tidewater_storage::{Identity, Options, Store};
use tidewater_testkit::{OPENING_BALANCE, START, TestNetwork};

static NETWORK: LazyLock<TestNetwork> = LazyLock::new(|| TestNetwork::with_real_keys(4));

fn at(second: u64) -> Timestamp {
    START + Duration::from_secs(second)
}

fn batch(amounts: &[u64]) -> Batch {
    let transfers: Vec<_> = amounts.iter().map(|amount| NETWORK.transfer(0, 1, *amount)).collect();
    NETWORK.batch(0, START, &transfers)
}

/// A store that holds one sound block, to which a test adds a second.
struct History {
    disk: MemoryDisk,
    store: Store,
    first: Arc<Block>,
}

impl History {
    fn new() -> Self {
        let disk = MemoryDisk::new(0);
        let identity = Identity { network: NETWORK.committee.network(), owner: 0 };
        let options = Options { cache_bytes: 0, ..Options::default() };
        let store = Store::open(Arc::new(disk.clone()), identity, options).unwrap();
        let batches = [batch(&[1, OPENING_BALANCE]), batch(&[1, 2])];
        let first = NETWORK.block(NETWORK.committee.root(), at(1), &batches);
        store.write_batches(&batches).unwrap();
        store.put_commit(&NETWORK.commit(std::slice::from_ref(&first))).unwrap();
        Self { disk, store, first }
    }

    fn second(&self, timestamp: Timestamp, batches: &[Batch]) -> Arc<Block> {
        self.store.write_batches(batches).unwrap();
        NETWORK.block(self.first.reference(), timestamp, batches)
    }

    /// The second block of a sound history, and its results as worked out by hand.
    fn sound_second(&self) -> (Arc<Block>, BlockResults) {
        let block = self.second(at(2), &[batch(&[7])]);
        let (id, position) = (NETWORK.transfer(0, 1, 7).id(), Position(3));
        let entry = LogEntry { id, position, outcome: Outcome::Applied };
        let results = BlockResults {
            height: Height(2),
            block: block.digest(),
            timestamp: at(2),
            date: None,
            first_position: position,
            entry_count: 1,
            root: MerkleTree::new(vec![entry.leaf()]).root(),
        };
        (block, results)
    }

    fn audit_commit(self, commit: &Commit) -> Result<Summary, AuditError> {
        self.store.put_commit(commit).unwrap();
        let mut folder = DataFolder::new(self.store, None);
        let last = folder.height().unwrap();
        Audit::new(NETWORK.committee.clone(), &NETWORK.opening_balances).run(
            &mut folder,
            last,
            |_| {},
        )
    }

    /// What the audit finds at `block`.
    #[track_caller]
    fn finding(self, block: Arc<Block>) -> Finding {
        let error = self.audit_commit(&NETWORK.commit(&[block])).unwrap_err();
        assert_eq!(error.height, Height(2), "{error}");
        error.finding
    }
}

/// What the audit finds in a second block of these batches.
fn finding_in(timestamp: Timestamp, batches: &[Batch]) -> Finding {
    let history = History::new();
    let block = history.second(timestamp, batches);
    history.finding(block)
}

#[test]
fn a_sound_history_passes() {
    let history = History::new();
    let (block, results) = history.sound_second();
    history.store.put_results(&NETWORK.certify(results.vote(Basis::Committed, Epoch(0)))).unwrap();
    let expected = Summary {
        height: Height(2),
        block: block.digest(),
        epoch: Epoch(0),
        batches: 3,
        transfers: 5,
        applied: 3,
        rejected: 1,
        results_confirmed: 1,
        results_unsigned: 1,
    };
    assert_eq!(history.audit_commit(&NETWORK.commit(&[block])).unwrap(), expected);
}

#[test]
fn results_must_be_those_of_replay_and_signed_by_enough() {
    let history = History::new();
    let (block, results) = history.sound_second();
    let forged = BlockResults { root: Default::default(), ..results };
    history.store.put_results(&NETWORK.certify(forged.vote(Basis::Committed, Epoch(0)))).unwrap();
    assert!(matches!(history.finding(block), Finding::Results));

    let history = History::new();
    let (block, results) = history.sound_second();
    history
        .store
        .put_results(
            &NETWORK.signed_by(results.vote(Basis::Committed, Epoch(0)), [ValidatorIndex(0)]),
        )
        .unwrap();
    assert!(matches!(history.finding(block), Finding::ResultsSignature(_)));
}

#[test]
fn a_block_must_be_committed_by_a_quorum() {
    let history = History::new();
    let (block, _) = history.sound_second();
    let proof = NETWORK.signed_by(CommitVote(block.reference()), [0, 1].map(ValidatorIndex));
    let error = history.audit_commit(&Commit { blocks: vec![block], proof }).unwrap_err();
    assert!(matches!(error.finding, Finding::Unproven(_)));
}

#[test]
fn a_block_must_extend_the_one_before_it() {
    let history = History::new();
    let rival = NETWORK.block(NETWORK.committee.root(), at(1), &[]);
    // Rewriting the first block alone leaves a chain that the second's proof does not cover.
    let error =
        history.audit_commit(&NETWORK.commit(&[NETWORK.block(rival.reference(), at(2), &[])]));
    assert!(matches!(error.unwrap_err().finding, Finding::Unproven(_)));

    let history = History::new();
    history
        .store
        .put_commit(&NETWORK.commit(&[NETWORK.block(rival.reference(), at(2), &[])]))
        .unwrap();
    let audit = Audit::new(NETWORK.committee.clone(), &NETWORK.opening_balances);
    let error = audit.run(&mut BlockByBlock(history.store), Height(2), |_| {}).unwrap_err();
    assert!(matches!(error, AuditError { height: Height(2), finding: Finding::Fork }));
}

/// Gives each block with its own proof, as a liar would who has two forks to join.
struct BlockByBlock(Store);

impl Source for BlockByBlock {
    fn height(&mut self) -> Result<Height, SourceError> {
        Ok(Height(2))
    }

    fn stretch(&mut self, first: Height) -> Result<Option<Stretch>, SourceError> {
        let (blocks, proof) = self.0.final_blocks_from(first, 0)?;
        Ok(Some(Stretch { blocks, proof, ..Stretch::default() }))
    }

    fn handovers(&mut self, _: Epoch) -> Result<Vec<CertifiedHandover>, SourceError> {
        Ok(Vec::new())
    }

    fn batches(&mut self, digests: &[BatchDigest]) -> Result<Vec<Batch>, SourceError> {
        Ok(Vec::from_iter(self.0.batch(digests[0])?))
    }
}

#[test]
fn the_voters_rules_are_checked_again() {
    assert!(matches!(finding_in(at(1), &[]), Finding::Timestamp));
    assert!(matches!(finding_in(at(31), &[batch(&[7])]), Finding::OutOfForce(_)));
    assert!(matches!(finding_in(at(30), &[batch(&[1, 2])]), Finding::Repeated(_)));
}

#[test]
fn a_certificate_must_be_a_quorum_s_signature_on_its_own_batch() {
    let history = History::new();
    let sound = history.second(at(2), &[batch(&[7]), batch(&[8])]);
    let mut certificates = sound.certificates().to_vec();
    certificates[1].signature = certificates[0].signature;
    let finding = history.finding(Arc::new(Block::new(*sound.header(), certificates)));
    assert!(matches!(finding, Finding::Certificate(_)));
}

#[test]
fn statements_and_bundles_must_be_a_quorum_s() {
    let header = *batch(&[7]).header();
    let body = |is_bundle, signer_count| {
        let signers = NETWORK.committee.members().take(signer_count);
        if is_bundle {
            let certificate = NETWORK.signed_by(NETWORK.bundle(&[header]), signers);
            BlockBody { bundles: vec![Bundled { certificate, ordered: 1 }], ..BlockBody::default() }
        } else {
            BlockBody { statements: NETWORK.statements(&[header], signers), ..BlockBody::default() }
        }
    };
    for is_bundle in [false, true] {
        for signer_count in [2, 3] {
            let history = History::new();
            let place = *history.second(at(2), &[batch(&[7])]).header();
            let block = Block::with_body(place, body(is_bundle, signer_count));
            match history.audit_commit(&NETWORK.commit(&[block.into()])) {
                Ok(summary) => assert_eq!((signer_count, summary.height), (3, Height(2))),
                Err(error) => {
                    assert!(signer_count == 2 && matches!(error.finding, Finding::Certificate(_)))
                }
            }
        }
    }
}

#[test]
fn a_transfer_must_be_signed_by_its_sender() {
    let mut bytes = NETWORK.transfer(0, 1, 7).bytes().to_vec();
    let signature_start = bytes.len() - 64;
    bytes[signature_start + 40] ^= 1;
    let forged = NETWORK.batch(0, START, &[Transfer::parse(bytes.into()).unwrap()]);
    let finding = finding_in(at(2), &[forged]);
    assert!(matches!(
        finding,
        Finding::Batch(_, BatchError::Transfer(TransferError::BadSignature))
    ));
}

#[test]
fn a_batch_that_is_missing_or_damaged_fails_the_audit() {
    let history = History::new();
    let block = NETWORK.block(history.first.reference(), at(2), &[batch(&[7])]);
    // These show that it had the batch, and was not merely about to fetch it.
    let vote = History::new().sound_second().1.vote(Basis::Committed, Epoch(0));
    history.store.put_results(&NETWORK.certify(vote)).unwrap();
    assert!(matches!(history.finding(block), Finding::MissingBatch(_)));

    let history = History::new();
    let (block, _) = history.sound_second();
    history.disk.tamper("segment-0000000000", |bytes| *bytes.last_mut().unwrap() ^= 1).unwrap();
    assert!(matches!(history.finding(block), Finding::Unreadable(_)));
}

#[test]
fn every_signature_of_a_payment_is_checked_and_authority_is_replayed() {
    let legs = vec![NETWORK.leg(8, 0, Currency::USD, 5), NETWORK.leg(0, 9, Currency::MXN, 100)];
    let pay = |signers| NETWORK.signed(signers, Action::Pay { legs: legs.clone() });
    let (sound, by_a_stranger) = (pay(&[(8, 8), (0, 0)]), pay(&[(8, 8), (0, 77)]));
    let history = History::new();
    let block = history.second(at(2), &[NETWORK.batch(0, START, &[sound.clone(), by_a_stranger])]);
    let summary = history.audit_commit(&NETWORK.commit(&[block])).unwrap();
    assert_eq!((summary.applied, summary.rejected), (2 + 1, 1 + 1));

    let forged = sound.with_signature(NETWORK.wallet(0), &sound.signature()).unwrap();
    for (transfer, flaw) in
        [(forged, TransferError::BadSignature), (pay(&[(8, 8)]), TransferError::MissingSignature)]
    {
        let finding = finding_in(at(2), &[NETWORK.batch(0, START, &[transfer])]);
        assert!(finding.to_string().contains(&flaw.to_string()), "{finding}");
    }
}

#[test]
fn a_hold_is_replayed_and_settled_only_once() {
    let (legs, resolver) = (vec![NETWORK.leg(8, 9, Currency::USD, 500)], NETWORK.wallet(9));
    let terms =
        Box::new(tidewater_protocol::HoldTerms { legs, resolver, expiry: at(9), lock: None });
    let hold = NETWORK.signed(&[(8, 8)], Action::Hold { terms: terms.clone() });
    let settle = |amount| {
        let (terms, hold, amounts) = (terms.clone(), hold.id(), vec![amount]);
        NETWORK.signed(&[(9, 9)], Action::Settle { terms, hold, amounts, secret: None })
    };
    let batch = |amount| [NETWORK.batch(0, START, &[hold.clone(), settle(amount), settle(1)])];
    let history = History::new();
    let block = history.second(at(2), &batch(500));
    let summary = history.audit_commit(&NETWORK.commit(&[block])).unwrap();
    assert_eq!((summary.applied, summary.rejected), (2 + 2, 1 + 1));
    assert!(finding_in(at(2), &batch(501)).to_string().contains("more than is held"));
}

/// As when the newest segments are missing from a backup.
#[test]
fn a_folder_whose_log_ends_below_its_checkpoint_is_incomplete() {
    let History { store, .. } = History::new();
    store.save_checkpoint(Height(2), &()).unwrap();
    let audit = Audit::new(NETWORK.committee.clone(), &NETWORK.opening_balances);
    let mut store = DataFolder::new(store, None);
    let last = store.height().unwrap();
    let error = audit.run(&mut store, last, |_| {}).unwrap_err();
    assert!(matches!(error.finding, Finding::MissingBlock) && error.height == Height(2));
}

/// Gives its blocks as a chunk does, without a commit.
struct Unproven(BlockByBlock, Option<SealedCut>);

impl Source for Unproven {
    fn height(&mut self) -> Result<Height, SourceError> {
        self.0.height()
    }

    fn stretch(&mut self, first: Height) -> Result<Option<Stretch>, SourceError> {
        Ok(self.0.stretch(first)?.map(|it| Stretch { proof: None, sealed: self.1.clone(), ..it }))
    }

    fn handovers(&mut self, after: Epoch) -> Result<Vec<CertifiedHandover>, SourceError> {
        self.0.handovers(after)
    }

    fn batches(&mut self, digests: &[BatchDigest]) -> Result<Vec<Batch>, SourceError> {
        self.0.batches(digests)
    }
}

#[test]
fn blocks_without_a_commit_must_lead_to_a_cut_that_a_quorum_has_sealed() {
    let history = History::new();
    let (block, _) = history.sound_second();
    history.store.put_commit(&NETWORK.commit(std::slice::from_ref(&block))).unwrap();
    let blank: Cut = codec::decode(&[0; Cut::SIZE_BYTES]).unwrap();
    let cut = Cut { last_height: Height(2), last_block: block.digest(), ..blank };
    let other = Cut { last_block: history.first.digest(), ..cut };
    let sealed = |cut: Cut, signers: u16| {
        let vote = CutRanges::default().push(&cut).vote(Epoch(0));
        let seal = NETWORK.signed_by(vote, (0..signers).map(ValidatorIndex));
        SealedCut { cut, path: Default::default(), seal }
    };
    let audit = |sealed, last| {
        let mut source = Unproven(BlockByBlock(history.store.clone()), sealed);
        let audit = Audit::new(NETWORK.committee.clone(), &NETWORK.opening_balances);
        audit.run(&mut source, Height(last), |_| {}).map_err(|error| error.finding)
    };
    audit(Some(sealed(cut, 3)), 1).unwrap();
    assert!(matches!(audit(Some(sealed(cut, 3)), 2), Err(Finding::Results)));
    assert!(matches!(audit(None, 1), Err(Finding::MissingBlock)));
    assert!(matches!(audit(None, 2), Err(Finding::MissingBlock)));
    assert!(matches!(audit(Some(sealed(other, 3)), 1), Err(Finding::Fork)));
    for forged in [sealed(cut, 2), SealedCut { cut, ..sealed(other, 3) }] {
        assert!(matches!(audit(Some(forged), 1), Err(Finding::Seal(_))));
    }
}
