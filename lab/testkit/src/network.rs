//! A whole network's keys in one hand.

use std::sync::Arc;
use std::time::Duration;

use tidewater_protocol::{
    Action, AddedParameter, Batch, BatchHeader, Block, BlockHeader, BlockRef, Bundle, Certified,
    Commit, CommitVote, Committee, Currency, CurrencyRules, Digest, Excused, Genesis, Handover,
    Leg, LinkSigner, Member, NEWEST_VERSION, OpeningBalance, OpeningBalances, Order, Parameters,
    Reference, Row, Sheet, SheetRow, Signatory, Signature, Signer, SignerSet, Statement,
    Statements, StorageStatement, Tally, Timestamp, Transfer, TransferError, TransferOrder, Uptime,
    ValidatorIndex, ValidatorKey, Verified, WalletId, WalletKey,
};

use crate::chosen_key;
use crate::stand_in::{self, StandInVerifier};

/// A convenient "now" for tests.
pub const START: Timestamp = Timestamp(1_800_000_000_000_000);
/// That moment on a monotonic clock.
pub const START_UPTIME: Uptime = Uptime(START.0);

/// What each funded wallet opens with, in US cents.
pub const OPENING_BALANCE: u64 = 1_000_000_000;

const DEFAULT_WALLETS: u64 = 16;

/// A genesis with every validator's and wallet's key. Wallets are known by
/// number; those below the count given at creation are funded.
#[derive(Clone)]
pub struct TestNetwork {
    /// The founding document. It carries USD only.
    pub genesis: Genesis,
    /// What the wallets open with.
    pub opening_balances: OpeningBalances,
    /// The committee to verify against.
    pub committee: Arc<Committee>,
    signers: Vec<Arc<dyn Signer>>,
    pub(crate) keys: Keys,
}

#[derive(Clone, Copy)]
pub(crate) enum Keys {
    Real,
    StandIn,
}

impl Keys {
    pub fn wallet(self, number: u64) -> WalletId {
        match self {
            Self::Real => wallet_key(number).id(),
            Self::StandIn => stand_in::wallet(number),
        }
    }

    fn committee(self, genesis: &Genesis) -> Arc<Committee> {
        match self {
            Self::Real => genesis.committee().expect("the genesis is sound"),
            Self::StandIn => {
                Arc::new(Committee::new(genesis, Box::new(StandInVerifier::new(genesis))))
            }
        }
    }

    /// The Ed25519 signature of the wallet key with this number.
    pub fn sign(self, key: u64, message: &[u8]) -> [u8; 64] {
        match self {
            Self::Real => wallet_key(key).signature(message),
            Self::StandIn => stand_in::transfer_signature(self.wallet(key), message),
        }
    }

    pub fn validator_key(member: u16, generation: u16) -> ValidatorKey {
        ValidatorKey::from_seed(&match generation {
            0 => Digest::of("test validator", &member).0,
            _ => Digest::of("test validator", &(member, generation)).0,
        })
    }

    pub fn signer(self, member: u16, generation: u16, index: ValidatorIndex) -> Arc<dyn Signer> {
        match self {
            Self::Real => Self::validator_key(member, generation).into_signer(index),
            Self::StandIn => stand_in::keys_of(member, generation, index).0,
        }
    }

    /// With the proof of possession that genesis takes.
    pub fn member(self, number: u16, generation: u16) -> Member {
        let (public_key, proof_of_possession) = match self {
            Self::Real => {
                let key = Self::validator_key(number, generation);
                (key.public_key(), key.proof_of_possession())
            }
            Self::StandIn => {
                (stand_in::keys_of(number, generation, ValidatorIndex(0)).1, Signature([0; 96]))
            }
        };
        Member {
            name: format!("bank-{number}"),
            region: "test".into(),
            public_key,
            proof_of_possession,
            link_key: self.link_key(number, generation),
            peer_address: format!("bank-{number}.invalid:7000"),
            client_url: format!("http://bank-{number}.invalid:7001"),
            governance_key: self.wallet(TestNetwork::GOVERNANCE_KEYS + u64::from(number)),
        }
    }
}

/// The real key of the wallet with this number.
pub fn wallet_key(number: u64) -> WalletKey {
    WalletKey::from_seed(&Digest::of("test wallet", &number).0)
}

impl TestNetwork {
    /// The number of the wallet that issues USD.
    pub const ISSUER: u64 = u64::MAX;
    /// The number of the wallet that issues MXN.
    pub const PESO_ISSUER: u64 = u64::MAX - 1;
    /// The number of both issuers' recovery key.
    pub const ISSUERS_RECOVERY_KEY: u64 = u64::MAX - 2;
    /// The number of the wallet key that is the first member's governance key. The others follow.
    pub const GOVERNANCE_KEYS: u64 = 1 << 48;
    /// The same for link keys.
    pub const LINK_KEYS: u64 = 1 << 49;
    /// So many of the first wallets open with pesos as well as dollars.
    pub const PROVIDERS: u64 = 4;
    /// Both currencies' reserve.
    pub const RESERVE: u64 = 100;

    /// A network of `size` validators with stand-in signatures and 16 funded wallets.
    pub fn new(size: usize) -> Self {
        Self::with(size, DEFAULT_WALLETS, Parameters::for_committee_of(size))
    }

    /// The same, but that a cut ends at this weight.
    pub fn with_cuts(size: usize, weight: u64) -> Self {
        let parameters = Parameters::for_committee_of(size).with(AddedParameter::CutWeight, weight);
        Self::with(size, DEFAULT_WALLETS, parameters)
    }

    /// A network with stand-in signatures, and limits of the caller's choice.
    pub fn with(size: usize, wallets: u64, parameters: Parameters) -> Self {
        Self::build(Keys::StandIn, size, wallets, parameters)
    }

    /// A network of `size` validators with real signatures and 16 funded wallets.
    pub fn with_real_keys(size: usize) -> Self {
        Self::build(Keys::Real, size, DEFAULT_WALLETS, Parameters::for_committee_of(size))
    }

    /// The same network, founded with another version of the protocol. Its id differs.
    pub fn founded_with_version(mut self, version: u32) -> Self {
        self.genesis.version = version;
        self.committee = self.keys.committee(&self.genesis);
        self
    }

    /// Gives `liars` keys that add up to zero: 1, 2, 3 and so on, and minus their sum. Each liar
    /// knows its own secret, so genesis accepts them. One liar alone keeps its key.
    pub fn with_cancelling_keys(mut self, liars: &[u16]) -> Self {
        let count = liars.len() as i64;
        let secrets = (1..count).chain([-count * (count - 1) / 2]).filter(|&secret| secret != 0);
        for (index, secret) in liars.iter().copied().map(ValidatorIndex).zip(secrets) {
            let member = &mut self.genesis.validators[index.as_usize()];
            let signer = &mut self.signers[index.as_usize()];
            match self.keys {
                Keys::Real => *signer = chosen_key::register(index, secret, member),
                Keys::StandIn => (*signer, member.public_key) = stand_in::chosen(index, secret),
            }
        }
        self.committee = self.keys.committee(&self.genesis);
        self
    }

    fn build(keys: Keys, size: usize, wallets: u64, parameters: Parameters) -> Self {
        let fund = |currency, number| OpeningBalance {
            wallet: keys.wallet(number),
            currency,
            amount: OPENING_BALANCE,
        };
        let dollars = (0..wallets).map(|number| fund(Currency::USD, number));
        let pesos = (0..wallets.min(Self::PROVIDERS)).map(|number| fund(Currency::MXN, number));
        let funded = dollars.chain(pesos).collect();
        let opening_balances = OpeningBalances::new(funded).expect("the wallets are distinct");
        let (validators, signers) = (0..)
            .map(ValidatorIndex)
            .take(size)
            .map(|it| (keys.member(it.0, 0), keys.signer(it.0, 0, it)))
            .unzip();
        let rules = |currency, issuer| CurrencyRules {
            currency,
            exponent: 2,
            issuer: keys.wallet(issuer),
            recovery_key: keys.wallet(Self::ISSUERS_RECOVERY_KEY),
            reserve: Self::RESERVE,
        };
        let genesis = Genesis {
            name: "test".into(),
            version: NEWEST_VERSION,
            parameters,
            currencies: vec![
                rules(Currency::USD, Self::ISSUER),
                rules(Currency::MXN, Self::PESO_ISSUER),
            ],
            opening_balances: opening_balances.digest(),
            validators,
        };
        let committee = keys.committee(&genesis);
        Self { genesis, opening_balances, committee, signers, keys }
    }

    /// The same network in the epoch that `handover` begins, with that epoch's signers.
    pub fn after(&self, handover: &Handover) -> Self {
        let committee = Arc::new(self.committee.after(handover).expect("its keys are sound"));
        let signer = |(index, member)| {
            let (number, generation) = self.identify(member);
            self.signer_for(number, generation, index)
        };
        let signers = committee.members().zip(&handover.configuration.validators).map(signer);
        Self { signers: signers.collect(), committee, ..self.clone() }
    }

    /// One validator's signer.
    pub fn signer(&self, index: ValidatorIndex) -> Arc<dyn Signer> {
        self.signers[index.as_usize()].clone()
    }

    /// The wallet with this number.
    pub fn wallet(&self, number: u64) -> WalletId {
        self.keys.wallet(number)
    }

    /// An order to pay wallet `to`, with a deadline 30 s after [`START`].
    pub fn order(&self, to: u64, amount: u64) -> TransferOrder {
        TransferOrder {
            network: self.committee.network(),
            payee: self.wallet(to),
            currency: Currency::USD,
            amount,
            reference: Reference([0; 16]),
            deadline: START + Duration::from_secs(30),
            memo: Vec::new(),
        }
    }

    /// Signs an order as wallet `from`.
    pub fn sign(&self, from: u64, order: &TransferOrder) -> Transfer {
        match self.keys {
            Keys::Real => wallet_key(from).sign(order).expect("the memo fits"),
            Keys::StandIn => stand_in::sign_transfer(self.wallet(from), order),
        }
    }

    /// A signed [`Self::order`]. The same arguments give the same transfer.
    pub fn transfer(&self, from: u64, to: u64, amount: u64) -> Transfer {
        self.sign(from, &self.order(to, amount))
    }

    /// A leg between two numbered wallets.
    pub fn leg(&self, from: u64, to: u64, currency: Currency, amount: u64) -> Leg {
        Leg { from: self.wallet(from), to: self.wallet(to), currency, amount }
    }

    /// An unsigned order with a deadline 30 s after [`START`]. Each signer is the number of a
    /// wallet and the number of its key.
    pub fn draft(&self, signers: &[(u64, u64)], action: Action) -> Order {
        let signer =
            |&(wallet, key)| Signatory { wallet: self.wallet(wallet), key: self.wallet(key) };
        Order {
            network: self.committee.network(),
            reference: Reference([0; 16]),
            deadline: START + Duration::from_secs(30),
            signers: signers.iter().map(signer).collect(),
            action,
            memo: Vec::new(),
            claims: Vec::new(),
            text: Vec::new(),
        }
    }

    /// Signs an order with the keys of these signers, which are given as for [`Self::draft`].
    pub fn cosign(&self, signers: &[(u64, u64)], order: &Order) -> Transfer {
        self.fill_in(signers, order.unsigned())
    }

    /// The same, as a plain transfer where that will do.
    pub fn cosign_shortest(&self, signers: &[(u64, u64)], order: &Order) -> Transfer {
        self.fill_in(signers, order.shortest_unsigned())
    }

    fn fill_in(
        &self,
        signers: &[(u64, u64)],
        unsigned: Result<Transfer, TransferError>,
    ) -> Transfer {
        let sign = |transfer: Transfer, &(_, key): &(u64, u64)| {
            transfer.with_signature(self.wallet(key), &self.keys.sign(key, transfer.signed_bytes()))
        };
        let signed = unsigned.and_then(|unsigned| signers.iter().try_fold(unsigned, sign));
        signed.expect("the order is within the limits, and lists these signers")
    }

    /// A signed [`Self::draft`]. The same arguments give the same transfer.
    pub fn signed(&self, signers: &[(u64, u64)], action: Action) -> Transfer {
        self.cosign(signers, &self.draft(signers, action))
    }

    /// A batch that is in force from `not_before` for as long as genesis allows.
    pub fn batch(&self, author: u16, not_before: Timestamp, transfers: &[Transfer]) -> Batch {
        let expiry = not_before + self.committee.parameters().max_batch_lifetime();
        Batch::seal(ValidatorIndex(author), not_before, expiry, transfers)
    }

    /// `statement`, signed by just enough of the first validators.
    pub fn certify<S: Statement + Clone>(&self, statement: S) -> Verified<Certified<S>> {
        let signers = self.committee.members().take(self.committee.required(statement.threshold()));
        Verified::assume(self.signed_by(statement, signers))
    }

    /// `statement`, signed by these validators, be they enough or not.
    pub fn signed_by<S: Statement + Clone>(
        &self,
        statement: S,
        signers: impl IntoIterator<Item = ValidatorIndex>,
    ) -> Certified<S> {
        let mut tally = Tally::new(statement);
        for signer in signers {
            tally.add(self.signer(signer).share(&self.committee, tally.statement()));
        }
        tally.sum(&self.committee).expect("somebody signed")
    }

    /// The link key of a founder.
    pub fn link_signer(&self, index: ValidatorIndex) -> Arc<dyn LinkSigner> {
        match self.keys {
            Keys::Real => Arc::new(wallet_key(Self::LINK_KEYS + u64::from(index.0))),
            Keys::StandIn => stand_in::link_signer(&self.committee, index),
        }
    }

    /// The statements of `signers`, each of whom holds exactly `batches`.
    pub fn statements(
        &self,
        batches: &[BatchHeader],
        signers: impl IntoIterator<Item = ValidatorIndex>,
    ) -> Statements {
        let signers = SignerSet::from_iter(signers);
        let (mut rows, mut sheets) = (Vec::new(), Vec::new());
        for ordered in batches.chunk_by(|first, second| first.author == second.author) {
            rows.push(Row::new(ordered[0].author, ordered.iter().map(|it| it.digest().hash())));
            let rows = vec![(signers.clone(), SheetRow::Open((1 << ordered.len()) - 1))];
            sheets.push(Sheet { ordered: ordered.to_vec(), others: Vec::new(), rows });
        }
        let sign = |signer| {
            let key = self.link_signer(signer);
            StorageStatement::new(rows.clone(), &*key, &self.committee).signature
        };
        Statements { signatures: signers.iter().map(sign).collect(), signers, sheets }
    }

    /// A bundle of one author's batches that is dated like the newest, and names no more checkers.
    pub fn bundle(&self, batches: &[BatchHeader]) -> Bundle {
        let newest = batches.iter().max_by_key(|header| header.not_before);
        let &BatchHeader { epoch, author, not_before, .. } = newest.expect("a bundle has a batch");
        Bundle {
            epoch,
            author,
            sealed_at: not_before,
            excused: Excused::ALL,
            batches: batches.to_vec(),
        }
    }

    /// A child of `parent`, in the next round, that orders `batches`.
    pub fn block(&self, parent: BlockRef, timestamp: Timestamp, batches: &[Batch]) -> Arc<Block> {
        let header = BlockHeader {
            round: parent.round.next(),
            height: parent.height.next(),
            parent: parent.digest,
            timestamp,
            date: None,
            proposer: ValidatorIndex(0),
            successor: Some(ValidatorIndex(0)),
            draw: 0,
        };
        let certify = |batch: &Batch| self.certify(*batch.header()).into_inner();
        Arc::new(Block::new(header, batches.iter().map(certify).collect()))
    }

    /// Proof that consecutive `blocks` are final.
    pub fn commit(&self, blocks: &[Arc<Block>]) -> Verified<Commit> {
        let tip = blocks.last().expect("a commit has a block").reference();
        let proof = self.certify(CommitVote(tip)).into_inner();
        Verified::assume(Commit { blocks: blocks.to_vec(), proof })
    }
}
