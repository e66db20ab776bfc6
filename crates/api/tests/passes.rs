//! A pass is judged on the state that the answer comes from, at a validator that lags.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

use tidewater_api::{
    Answers, ApiConfig, Backend, BalanceAnswer, BalanceQuery, BlockPage, BookAnswer,
    BookEntriesQuery, BookPage, BookQuery, Caller, ClientId, LogQuery, LogRecord, Lookup,
    NodeStatus, RecordsQuery, Server, SettingsAnswer, SettingsQuery, StatementPage, StatementQuery,
    SurveyAnswer, SurveyQuery, Unavailable, async_trait,
};
use tidewater_protocol::{
    Balance, Batch, BatchDigest, Committee, EpochShare, Epochs, Genesis, Governance, Height,
    LatestGovernance, Pass, Position, Scope, Signatory, Timestamp, Transfer, TransferId, Uptime,
    WalletId,
};
use tidewater_rpc::{HoldAnswer, HoldQuery, Refusal};
use tidewater_scheduler::Readers;
use tidewater_testkit::{TestNetwork, wallet_key};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

const HOUR: Duration = Duration::from_secs(3600);

#[derive(Clone, Copy)]
struct State {
    members: usize,
    has_wallets_key: bool,
    /// How far the ledger's date is ahead of this machine's clock.
    ahead: Duration,
}

const USUAL: State = State { members: 2, has_wallets_key: true, ahead: Duration::ZERO };

/// It catches up when it confirms that it is current, or reads. Without a `present`, it is cut off.
struct Lagging {
    past: State,
    present: Option<State>,
    has_caught_up: AtomicBool,
}

impl Lagging {
    fn state(&self) -> State {
        self.present.filter(|_| self.has_caught_up.load(Relaxed)).unwrap_or(self.past)
    }
}

#[async_trait]
impl Backend for Lagging {
    async fn confirm_current(&self, _: Uptime) -> Result<(), Unavailable> {
        self.has_caught_up.store(true, Relaxed);
        self.present.map(drop).ok_or(Unavailable::Behind)
    }
    fn committee(&self) -> Arc<Committee> {
        TestNetwork::with_real_keys(2).committee
    }
    fn governance(&self) -> Arc<Governance> {
        Arc::new(Governance::new(&TestNetwork::with_real_keys(self.state().members).committee))
    }
    async fn are_present_keys(&self, _: &Caller, _: Arc<[Signatory]>) -> Result<bool, Unavailable> {
        Ok(self.state().has_wallets_key)
    }
    fn date(&self) -> Timestamp {
        Timestamp::from(SystemTime::now()) + self.state().ahead
    }
    fn now(&self) -> Uptime {
        Uptime(0)
    }
    async fn balance(&self, _: &Caller, query: BalanceQuery) -> Result<BalanceAnswer, Unavailable> {
        self.confirm_current(self.now()).await?;
        let (BalanceQuery { wallet, currency, .. }, height, timestamp) =
            (query, Height(1), self.date());
        let balance =
            Balance { wallet, currency, amount: 1, count: 1, height, timestamp, date: None };
        Ok(BalanceAnswer { balance, cursor: None, share: None })
    }
    async fn log(&self, _: &Caller, _: LogQuery) -> Result<Vec<LogRecord>, Unavailable> {
        self.confirm_current(self.now()).await.map(|()| Vec::new())
    }
    async fn statement(&self, _: &Caller, _: StatementQuery) -> Result<StatementPage, Unavailable> {
        self.confirm_current(self.now()).await?;
        Ok(StatementPage { records: Vec::new(), next_cursor: None })
    }
    fn refusal(&self, _: ClientId, _: usize) -> Option<Refusal> {
        None
    }
    fn submit(&self, _: ClientId, _: Vec<(TransferId, Transfer)>, _: Answers) {
        unreachable!()
    }
    async fn transfer(&self, _: &Caller, _: TransferId) -> Result<Lookup, Unavailable> {
        unreachable!()
    }
    fn genesis(&self) -> &Genesis {
        unreachable!()
    }
    async fn unlogged(
        &self,
        _: &Caller,
        _: Vec<TransferId>,
    ) -> Result<Vec<TransferId>, Unavailable> {
        unreachable!()
    }
    fn epochs(&self) -> Epochs {
        unreachable!()
    }
    async fn sign_governance(
        &self,
        _: &Caller,
        _: LatestGovernance,
    ) -> Result<EpochShare, Unavailable> {
        unreachable!()
    }
    async fn settings(&self, _: &Caller, _: SettingsQuery) -> Result<SettingsAnswer, Unavailable> {
        unreachable!()
    }
    async fn hold(&self, _: &Caller, _: HoldQuery) -> Result<HoldAnswer, Unavailable> {
        unreachable!()
    }
    async fn wait_for_position(&self, _: Position) -> Position {
        unreachable!()
    }
    async fn survey(
        &self,
        _: &Caller,
        _: Arc<[WalletId]>,
        _: SurveyQuery,
    ) -> Result<SurveyAnswer, Unavailable> {
        unreachable!()
    }
    async fn book(&self, _: &Caller, _: BookQuery) -> Result<BookAnswer, Unavailable> {
        unreachable!()
    }
    async fn book_entries(&self, _: &Caller, _: BookEntriesQuery) -> Result<BookPage, Unavailable> {
        unreachable!()
    }
    async fn records(&self, _: &Caller, _: RecordsQuery) -> Result<Vec<LogRecord>, Unavailable> {
        unreachable!()
    }
    async fn blocks(&self, _: &Caller, _: Height) -> Result<BlockPage, Unavailable> {
        unreachable!()
    }
    async fn batches(&self, _: &Caller, _: Vec<BatchDigest>) -> Result<Vec<Batch>, Unavailable> {
        unreachable!()
    }
    fn status(&self) -> NodeStatus {
        unreachable!()
    }
}

/// The status of one call with a pass of the second member, or of a wallet. It lasts an hour.
async fn status(past: State, present: Option<State>, call: &str) -> u16 {
    let keys = TestNetwork::with_real_keys(2);
    let (scope, key, path) = match call {
        "log" => (Scope::Ledger, wallet_key(TestNetwork::GOVERNANCE_KEYS + 1), call.into()),
        _ => (
            Scope::Wallet(keys.wallet(0)),
            wallet_key(0),
            format!("wallets/{}/USD/{call}", keys.wallet(0)),
        ),
    };
    let pass = Pass::sign(
        keys.committee.network(),
        scope,
        Timestamp::from(SystemTime::now()) + HOUR,
        &key,
    );
    let config = ApiConfig { open_reads: Some(false), ..ApiConfig::on(([127, 0, 0, 1], 0).into()) };
    let server = Server::bind(config, Readers::new(1.0)).await.unwrap();
    let mut socket = tokio::net::TcpStream::connect(server.local_addr()).await.unwrap();
    tokio::spawn(server.serve(
        Arc::new(Lagging { past, present, has_caught_up: false.into() }),
        std::future::pending(),
    ));
    let request = format!("GET /v1/{path} HTTP/1.1\r\n{}: {pass}\r\n\r\n", Pass::HEADER);
    socket.write_all(request.as_bytes()).await.unwrap();
    let mut head = [0; 12];
    socket.read_exact(&mut head).await.unwrap();
    str::from_utf8(&head[9..]).unwrap().parse().unwrap()
}

#[tokio::test]
async fn a_key_that_was_replaced_reads_nothing_that_came_later() {
    let replaced = State { members: 1, has_wallets_key: false, ..USUAL };
    for call in ["statement", "balance", "log"] {
        assert_eq!(status(USUAL, Some(USUAL), call).await, 200, "{call}");
        assert_eq!(status(USUAL, Some(replaced), call).await, 403, "{call}");
    }
}

#[tokio::test]
async fn only_a_validator_that_is_current_denies_a_members_key() {
    let without = State { members: 1, ..USUAL };
    for (present, code) in [(Some(USUAL), 200), (None, 503), (Some(without), 403)] {
        assert_eq!(status(without, present, "log").await, code);
    }
}

#[tokio::test]
async fn a_pass_has_expired_once_the_ledgers_date_says_so() {
    assert_eq!(status(USUAL, Some(State { ahead: 2 * HOUR, ..USUAL }), "log").await, 403);
}
