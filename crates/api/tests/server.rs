//! The real server on loopback, in front of a backend that only takes notes.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::io::Write;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use axum::http;
use bytes::Bytes;
use futures_util::{FutureExt, StreamExt, future, stream};
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use tidewater_api::{
    Answer, Answers, ApiConfig, Backend, BalanceAnswer, BalanceQuery, BlockPage, BookAnswer,
    BookEntriesQuery, BookPage, BookQuery, Caller, ClientId, Credential, Limits, LogQuery,
    LogRecord, Lookup, NodeStatus, RecordsQuery, Server, SettingsAnswer, SettingsQuery,
    StatementPage, StatementQuery, SurveyAnswer, SurveyQuery, Unavailable, async_trait, json,
};
use tidewater_protocol::{
    Action, Batch, BatchDigest, BookEntry, Currency, Digest, EpochShare, Epochs, Genesis,
    Governance, Head, Height, LatestGovernance, Outcome, Position, Timestamp, Transfer, TransferId,
    Uptime, WalletId,
};
use tidewater_rpc::proto::tidewater_client::TidewaterClient;
use tidewater_rpc::proto::{FollowLogRequest, SubmitRequest};
use tidewater_rpc::{Reason, Refusal, Replies, Subject};
use tidewater_scheduler::{Party, Readers, Stage};
use tidewater_testkit::{TestNetwork, claim_ports};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::task::JoinHandle;
use tonic::transport::{Channel, Endpoint};

const A_WHILE: Duration = Duration::from_millis(300);
const CORES: usize = 4;
const BUSY: Refusal = Refusal { reason: Reason::Busy, retry_after: Duration::from_millis(190) };
/// A call that takes this long will never end.
const HANG: Duration = Duration::from_secs(30);

thread_local! {
    static HELD_BYTES: Cell<isize> = const { Cell::new(0) };
}

/// Counts what each thread holds, and so each test with its server.
struct Counting;

#[global_allocator]
static ALLOCATOR: Counting = Counting;

#[expect(unsafe_code, reason = "there is no other way to watch allocations")]
// SAFETY: every call is passed on to the system's allocator unchanged.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        HELD_BYTES.set(HELD_BYTES.get() + layout.size() as isize);
        // SAFETY: the caller keeps the same contract.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        HELD_BYTES.set(HELD_BYTES.get() - layout.size() as isize);
        // SAFETY: the caller keeps the same contract.
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[derive(Default)]
struct Notes {
    submissions: AtomicUsize,
    /// What it gives for any page of the log. Without one, it is behind.
    page: OnceLock<Arc<[LogRecord]>>,
    /// Otherwise a page comes at once, and so before the server turns to another connection.
    reads_on_threads: AtomicBool,
    /// How long it takes to answer a transfer. Without it, it answers at once.
    delay: OnceLock<Duration>,
    /// The one transfer that passes admission meanwhile.
    taken: OnceLock<TransferId>,
    /// What it says while it has no room.
    refusal: Mutex<Option<Refusal>>,
    /// If it is set, signing and reads of a transfer, the log or batches hang, and are counted here.
    hanging_reads: OnceLock<AtomicUsize>,
    /// Otherwise every follower of the log is far behind.
    is_followed_closely: AtomicBool,
    numbers_records: AtomicBool,
}

impl Notes {
    async fn hang_if_told(&self) {
        if let Some(count) = self.hanging_reads.get() {
            count.fetch_add(1, Relaxed);
            future::pending().await
        }
    }
}

#[async_trait]
impl Backend for Notes {
    fn submit(&self, _: ClientId, transfers: Vec<(TransferId, Transfer)>, answers: Answers) {
        assert!(transfers.iter().all(|(id, transfer)| *id == transfer.id()));
        self.submissions.fetch_add(1, Relaxed);
        self.taken.get().inspect(|id| answers.accepted(**id));
        let judge = |transfer: &Transfer| match transfer.missing_signers().next() {
            Some(_) => Answer::refused(transfer.id(), Reason::MissingSignature),
            None => Answer::Pending(transfer.id()),
        };
        let answer = move || transfers.iter().for_each(|(_, it)| answers.send(judge(it)));
        let Some(&delay) = self.delay.get() else { return answer() };
        tokio::spawn(tokio::time::sleep(delay).map(move |()| answer()));
    }
    fn refusal(&self, _: ClientId, _: usize) -> Option<Refusal> {
        *self.refusal.lock()
    }
    async fn transfer(&self, caller: &Caller, _: TransferId) -> Result<Lookup, Unavailable> {
        self.hang_if_told().await;
        caller.read(|| Lookup::Pending).await
    }
    fn genesis(&self) -> &Genesis {
        unreachable!()
    }
    fn governance(&self) -> Arc<Governance> {
        Arc::new(Governance::new(&TestNetwork::new(1).committee))
    }
    fn committee(&self) -> Arc<tidewater_protocol::Committee> {
        static COMMITTEE: OnceLock<Arc<tidewater_protocol::Committee>> = OnceLock::new();
        COMMITTEE.get_or_init(|| TestNetwork::new(1).committee).clone()
    }
    async fn are_present_keys(
        &self,
        _: &Caller,
        _: Arc<[tidewater_protocol::Signatory]>,
    ) -> Result<bool, Unavailable> {
        unreachable!()
    }
    fn date(&self) -> Timestamp {
        unreachable!()
    }
    fn now(&self) -> Uptime {
        Uptime(0)
    }

    async fn unlogged(
        &self,
        _: &Caller,
        ids: Vec<TransferId>,
    ) -> Result<Vec<TransferId>, Unavailable> {
        Ok(ids)
    }

    async fn confirm_current(&self, _: Uptime) -> Result<(), Unavailable> {
        Ok(())
    }
    fn epochs(&self) -> Epochs {
        unreachable!()
    }
    async fn sign_governance(
        &self,
        _: &Caller,
        _: LatestGovernance,
    ) -> Result<EpochShare, Unavailable> {
        self.hang_if_told().await;
        unreachable!()
    }
    async fn balance(&self, _: &Caller, _: BalanceQuery) -> Result<BalanceAnswer, Unavailable> {
        unreachable!()
    }
    async fn settings(&self, _: &Caller, _: SettingsQuery) -> Result<SettingsAnswer, Unavailable> {
        unreachable!()
    }
    async fn hold(
        &self,
        _: &Caller,
        _: tidewater_rpc::HoldQuery,
    ) -> Result<tidewater_rpc::HoldAnswer, Unavailable> {
        unreachable!()
    }
    async fn log(&self, caller: &Caller, query: LogQuery) -> Result<Vec<LogRecord>, Unavailable> {
        self.hang_if_told().await;
        let page = self.page.get().ok_or(Unavailable::Behind)?.clone();
        if self.numbers_records.load(Relaxed) {
            // A page ends early now and then.
            let positions =
                (query.from.0..(query.from.0 + 1).next_multiple_of(30_000)).map(Position);
            let record = move |position| LogRecord { position, ..page[0].clone() };
            return caller.read(move || positions.take(query.limit).map(record).collect()).await;
        }
        match self.reads_on_threads.load(Relaxed) {
            true => caller.read(move || page.to_vec()).await,
            false => Ok(page.to_vec()),
        }
    }
    async fn wait_for_position(&self, position: Position) -> Position {
        position + if self.is_followed_closely.load(Relaxed) { 1 } else { 1_000_000 }
    }
    async fn statement(&self, _: &Caller, _: StatementQuery) -> Result<StatementPage, Unavailable> {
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
    async fn book_entries(
        &self,
        _: &Caller,
        query: BookEntriesQuery,
    ) -> Result<BookPage, Unavailable> {
        Ok(BookPage { head_before: Head([0; 20]), entries: vec![BookEntry([0; 24]); query.limit] })
    }
    async fn records(
        &self,
        _: &Caller,
        query: RecordsQuery,
    ) -> Result<Vec<LogRecord>, Unavailable> {
        Ok(vec![record(); query.positions.len()])
    }
    async fn blocks(&self, _: &Caller, _: Height) -> Result<BlockPage, Unavailable> {
        unreachable!()
    }
    async fn batches(
        &self,
        _: &Caller,
        _digests: Vec<BatchDigest>,
    ) -> Result<Vec<Batch>, Unavailable> {
        self.hang_if_told().await;
        unreachable!()
    }
    fn status(&self) -> NodeStatus {
        unreachable!()
    }
}

fn config() -> ApiConfig {
    ApiConfig { open_reads: Some(true), ..ApiConfig::on(([127, 0, 0, 1], 0).into()) }
}

/// The server runs on the test's own thread, and so only while the test waits.
async fn serve(config: ApiConfig) -> (SocketAddr, Arc<Notes>, Readers) {
    let (readers, notes) = (Readers::new(CORES as f64), Arc::<Notes>::default());
    let server = Server::bind(config, readers.clone()).await.unwrap();
    let handles = (server.local_addr(), notes.clone(), readers);
    tokio::spawn(server.serve(notes, std::future::pending()));
    handles
}

fn transfer() -> Transfer {
    TestNetwork::new(1).transfer(0, 1, 5)
}

fn record() -> LogRecord {
    LogRecord {
        transfer: transfer(),
        position: Position(0),
        outcome: Outcome::Applied,
        height: Height(1),
        timestamp: Timestamp(0),
        date: None,
        receipt: None,
        hold: None,
    }
}

/// A gRPC client that leaves the server no room for answers, like one that has stopped reading.
async fn deaf_client(address: SocketAddr) -> TidewaterClient<Channel> {
    let endpoint = Endpoint::new(format!("http://{address}")).unwrap();
    TidewaterClient::new(endpoint.initial_stream_window_size(0).connect().await.unwrap())
}

/// An HTTP/2 connection that takes one byte of each answer.
struct Proxy {
    requests: h2::client::SendRequest<Bytes>,
    /// Ends when the connection does.
    connection: JoinHandle<Result<(), h2::Error>>,
}

impl Proxy {
    async fn to(address: SocketAddr) -> Self {
        let (socket, mut builder) =
            (TcpStream::connect(address).await.unwrap(), h2::client::Builder::new());
        let (requests, connection) =
            builder.initial_window_size(1).handshake(socket).await.unwrap();
        Self { requests, connection: tokio::spawn(connection) }
    }

    async fn get(&mut self, path: &str, token: Option<&str>) -> http::Response<h2::RecvStream> {
        let mut request = http::Request::get(format!("http://validator{path}"));
        if let Some(token) = token {
            request = request.header("authorization", format!("Bearer {token}"));
        }
        self.requests.send_request(request.body(()).unwrap(), true).unwrap().0.await.unwrap()
    }
}

fn from_the_bank<T>(message: T) -> tonic::Request<T> {
    let mut request = tonic::Request::new(message);
    request.metadata_mut().insert("authorization", "Bearer secret".parse().unwrap());
    request
}

/// Makes one HTTP call, and gives its status code. The connection stays open.
async fn call(socket: &mut TcpStream, line: &str, body: &str) -> u16 {
    call_with(socket, line, "", body).await
}

/// Each of `headers` ends in a line break.
async fn call_with(socket: &mut TcpStream, line: &str, headers: &str, body: &str) -> u16 {
    answer_to(socket, line, headers, body).await[9..12].parse().unwrap()
}

async fn answer_to(socket: &mut TcpStream, line: &str, headers: &str, body: &str) -> String {
    let head = format!("{line} HTTP/1.1\r\n{headers}content-length: {}\r\n", body.len());
    let request = format!("{head}\r\n{body}");
    socket.write_all(request.as_bytes()).await.unwrap();
    let mut answer = Vec::new();
    while !answer.ends_with(b"\r\n0\r\n\r\n") && !answer.ends_with(b"}") {
        assert!(socket.read_buf(&mut answer).await.unwrap() > 0, "the connection is closed");
    }
    String::from_utf8_lossy(&answer).into()
}

#[tokio::test]
async fn without_room_an_http_submission_hears_busy_before_it_is_decoded() {
    let (address, notes, _) = serve(config()).await;
    let (mut socket, junk) = (TcpStream::connect(address).await.unwrap(), "?".repeat(1 << 20));
    *notes.refusal.lock() = Some(BUSY);
    let answer = answer_to(&mut socket, "POST /v1/transfers", "", &junk).await;
    for part in ["HTTP/1.1 503", "retry-after: 1", r#""busy""#, r#""retry_after_ms":190"#] {
        assert!(answer.contains(part), "{answer}");
    }
    *notes.refusal.lock() = None;
    assert_eq!(call(&mut socket, "POST /v1/transfers", &junk).await, 400);
}

/// Most libraries read the answer only when they have sent all of the request.
#[tokio::test]
async fn a_client_that_is_still_sending_hears_why_it_was_refused() {
    let (address, _) = serve_strangers_and_a_bank().await;
    let long_header = format!("padding: {}\r\n", "x".repeat(80 << 10));
    for (path, header, code) in [
        ("/v1/transfers", "authorization: Bearer wrong\r\n", "401"),
        ("/nothing", "authorization: Bearer secret\r\n", "404"),
        ("/v1/transfers", long_header.as_str(), "431"),
    ] {
        let (mut socket, piece) = (TcpStream::connect(address).await.unwrap(), [b' '; 8 << 10]);
        let head = format!("POST {path} HTTP/1.1\r\n{header}content-length: 491520\r\n\r\n");
        socket.write_all(head.as_bytes()).await.unwrap();
        for _ in 0..60 {
            tokio::time::sleep(Duration::from_millis(2)).await;
            socket.write_all(&piece).await.expect("the connection is not reset");
        }
        let mut answer = [0; 12];
        socket.read_exact(&mut answer).await.unwrap();
        assert_eq!(str::from_utf8(&answer[9..]), Ok(code));
    }
}

/// As when the client's machine loses power.
#[tokio::test]
async fn an_upload_that_stands_still_does_not_stay_an_open_call() {
    let (address, ..) = serve(config()).await;
    let mut socket = TcpStream::connect(address).await.unwrap();
    socket.write_all(b"POST /v1/transfers HTTP/1.1\r\ncontent-length: 9\r\n\r\n{").await.unwrap();
    let mut answer = String::new();
    tokio::time::timeout(2 * HANG, socket.read_to_string(&mut answer)).await.unwrap().unwrap();
    assert!(answer.contains("has stood still"), "{answer}");
}

/// A client that does not wait for receipts may take "pending" to mean that no refusal is to come.
#[tokio::test]
async fn without_a_wait_only_a_transfer_that_was_taken_is_pending() {
    let (address, notes, _) = serve(config()).await;
    let [taken, queued] = [1, 2].map(|amount| TestNetwork::new(1).transfer(0, 1, amount));
    notes.delay.set(2 * HANG).unwrap();
    notes.taken.set(taken.id()).unwrap();
    let transfers = [taken, queued].map(|it| hex::encode(it.bytes()));
    let body = serde_json::json!({ "transfers": transfers, "wait_ms": 0 }).to_string();
    let mut socket = TcpStream::connect(address).await.unwrap();
    let answer = answer_to(&mut socket, "POST /v1/transfers", "", &body).await;
    let statuses: Vec<_> =
        answer.split('"').filter(|it| ["pending", "behind"].contains(it)).collect();
    assert_eq!(statuses, ["pending", "behind"], "{answer}");
}

/// Requests with two copies of one payment, each with the number of them that both parties have signed.
fn copies_of_a_payment() -> [(Vec<Bytes>, usize); 3] {
    let (network, signers) = (TestNetwork::new(1), [(0, 0), (1, 1)]);
    let legs = vec![network.leg(0, 1, Currency::USD, 5)];
    let order = network.draft(&signers, Action::Pay { legs });
    [[2, 1], [1, 2], [1, 1]].map(|counts| {
        let copies = counts.map(|count| network.cosign(&signers[..count], &order).bytes().clone());
        (copies.into(), counts.iter().filter(|&&count| count == 2).count())
    })
}

#[tokio::test]
async fn a_sound_payment_never_gets_the_missing_signature_of_its_copy() {
    let (address, ..) = serve(config()).await;
    for (copies, sound) in copies_of_a_payment() {
        let body =
            serde_json::json!({ "transfers": Vec::from_iter(copies.iter().map(hex::encode)) });
        let mut socket = TcpStream::connect(address).await.unwrap();
        let answer = answer_to(&mut socket, "POST /v1/transfers", "", &body.to_string()).await;
        assert_eq!(answer.contains("missing_signature"), sound == 0, "{answer}");
    }
}

#[tokio::test]
async fn a_sound_payment_on_a_stream_never_gets_the_missing_signature_of_its_copy() {
    let (address, ..) = serve(config()).await;
    let mut client = TidewaterClient::connect(format!("http://{address}")).await.unwrap();
    for (transfers, sound) in copies_of_a_payment() {
        let request = SubmitRequest { transfers, sheddable: false };
        let mut answers = client.submit(stream::iter([request])).await.unwrap().into_inner();
        let mut reasons = Vec::new();
        while let Some(message) = answers.message().await.unwrap() {
            reasons
                .extend(Replies::try_from(message).unwrap().refused.iter().map(|it| it.1.reason));
        }
        assert_eq!(reasons.contains(&Reason::MissingSignature), sound == 0, "{reasons:?}");
    }
}

#[tokio::test]
async fn without_room_a_stream_hears_busy_for_each_transfer_and_none_is_submitted() {
    let (address, notes, _) = serve(config()).await;
    *notes.refusal.lock() = Some(BUSY);
    let mut client = TidewaterClient::connect(format!("http://{address}")).await.unwrap();
    let transfers = vec![transfer().bytes().clone(), Bytes::new()];
    let request = SubmitRequest { transfers, ..Default::default() };
    let mut answers = client.submit(stream::iter(vec![request; 3])).await.unwrap().into_inner();
    for junk_index in [1, 3, 5] {
        let refused = Replies::try_from(answers.message().await.unwrap().unwrap()).unwrap().refused;
        assert_eq!(refused[0], (Subject::Id(transfer().id()), BUSY));
        assert_eq!(refused[1].0, Subject::Index(junk_index));
    }
    assert_eq!((answers.message().await.unwrap(), notes.submissions.load(Relaxed)), (None, 0));
}

/// Takes every core, and uses up the strangers' floors for hours.
async fn leave_strangers_no_cpu(readers: &Readers) {
    readers.set_taken_cores(CORES);
    for stage in [Stage::Answer, Stage::Refusal] {
        readers.turn(Party::Stranger(0), stage).await.end(1_000 * HANG);
    }
}

#[tokio::test]
async fn a_stranger_cannot_skip_its_turn_by_opening_a_connection_for_each_refused_call() {
    let (address, _, readers) = serve(config()).await;
    leave_strangers_no_cpu(&readers).await;
    let flood = async |connections, calls_on_each| {
        for _ in 0..connections {
            let mut socket = TcpStream::connect(address).await.unwrap();
            for _ in 0..calls_on_each {
                assert_eq!(call(&mut socket, "POST /v1/transfers", "?").await, 400);
            }
        }
    };
    assert!(tokio::time::timeout(A_WHILE, flood(1, 10)).await.is_err());
    assert!(tokio::time::timeout(HANG, flood(10, 1)).await.is_err(), "none has waited");
}

#[tokio::test]
async fn a_lower_limit_closes_the_connections_that_no_longer_fit() {
    let server = Server::bind(config(), Readers::new(1.0)).await.unwrap();
    let (address, max_connections) = (server.local_addr(), server.max_connections());
    tokio::spawn(server.serve(Arc::<Notes>::default(), std::future::pending()));
    let mut sockets = Vec::new();
    for _ in 0..3 {
        sockets.push(TcpStream::connect(address).await.unwrap());
        assert_eq!(call(sockets.last_mut().unwrap(), "GET /v1/log?from=0", "").await, 503);
    }
    max_connections.send_replace(1);
    for socket in &mut sockets[..2] {
        // Idle connections are closed anyway, but only after 30 s.
        let mut rest = Vec::new();
        let end = tokio::time::timeout(Duration::from_secs(25), socket.read_to_end(&mut rest));
        assert!(end.await.is_ok(), "the connection stays open");
    }
    assert_eq!(call(&mut sockets[2], "GET /v1/log?from=0", "").await, 503);
}

#[tokio::test]
async fn refusing_a_clients_parallel_streams_takes_no_cpu_that_other_work_wants() {
    let (address, notes, readers) = serve(config()).await;
    *notes.refusal.lock() = Some(BUSY);
    leave_strangers_no_cpu(&readers).await;
    let mut client = TidewaterClient::connect(format!("http://{address}")).await.unwrap();
    let mut streams = Vec::new();
    for _ in 0..4 {
        let request =
            SubmitRequest { transfers: vec![transfer().bytes().clone()], ..Default::default() };
        streams.push(client.submit(stream::iter(vec![request; 2])).await.unwrap().into_inner());
        assert!(
            streams.last_mut().unwrap().message().await.unwrap().is_some(),
            "the first is at once"
        );
    }
    let mut seconds = stream::select_all(streams);
    assert!(tokio::time::timeout(A_WHILE, seconds.next()).await.is_err());
    readers.set_taken_cores(0);
    assert_eq!(tokio::time::timeout(HANG, seconds.count()).await, Ok(4));
}

/// The answer to the stream's first request comes while it waits for more.
#[tokio::test]
async fn a_stream_that_is_not_read_keeps_no_turn_to_submit() {
    let clients = vec![Credential::new("bank", "secret", Limits::CREDENTIAL)];
    let (address, notes, _) = serve(ApiConfig { clients, ..config() }).await;
    notes.delay.set(A_WHILE * 3 / 2).unwrap();
    let request = SubmitRequest { transfers: vec![transfer().bytes().clone()], sheddable: false };
    let mut deaf = deaf_client(address).await;
    let _unread = deaf.submit(from_the_bank(stream::iter(vec![request; 2]))).await.unwrap();
    tokio::time::sleep(5 * A_WHILE).await;

    let body = serde_json::json!({ "transfers": [hex::encode(transfer().bytes())] }).to_string();
    let mut socket = TcpStream::connect(address).await.unwrap();
    let token = "authorization: Bearer secret\r\n";
    let payment = call_with(&mut socket, "POST /v1/transfers", token, &body);
    assert_eq!(tokio::time::timeout(HANG, payment).await, Ok(200));
}

#[tokio::test]
async fn pages_that_are_read_ahead_neither_skip_nor_repeat_a_record() {
    let clients = vec![Credential::new("bank", "secret", Limits::LOCAL)];
    let (address, notes, _) = serve(ApiConfig { clients, ..config() }).await;
    notes.page.get_or_init(|| [record()].into());
    notes.numbers_records.store(true, Relaxed);
    let channel = tonic::transport::Endpoint::from_shared(format!("http://{address}")).unwrap();
    let mut client = TidewaterClient::new(channel.connect_lazy());
    let pages = client.follow_log(from_the_bank(FollowLogRequest::default())).await;
    let (mut pages, mut expected) = (pages.unwrap().into_inner(), 0..);
    while expected.start < 100_000 {
        let records = pages.message().await.unwrap().unwrap().records;
        assert!(records.iter().all(|it| Some(it.position) == expected.next()));
    }
}

#[tokio::test]
async fn streams_of_the_log_that_are_not_read_keep_no_thread_for_reads() {
    let clients = vec![Credential::new("bank", "secret", Limits::CREDENTIAL)];
    let (address, notes, _) = serve(ApiConfig { clients, ..config() }).await;
    notes.page.get_or_init(|| [record()].into());
    notes.reads_on_threads.store(true, Relaxed);
    let deaf = deaf_client(address).await;
    let follow = async |_| {
        let request = from_the_bank(FollowLogRequest::default());
        deaf.clone().follow_log(request).await.unwrap()
    };
    let _unread = future::join_all((0..60).map(follow)).await;
    tokio::time::sleep(A_WHILE).await;

    let mut socket = TcpStream::connect(address).await.unwrap();
    let line = format!("GET /v1/transfers/{}", transfer().id());
    let lookup = call_with(&mut socket, &line, "authorization: Bearer secret\r\n", "");
    assert_eq!(tokio::time::timeout(HANG, lookup).await, Ok(200));
}

#[tokio::test]
async fn a_flood_of_connections_is_accepted_no_faster_than_evicted_ones_are_closed() {
    let (address, ..) = serve(ApiConfig { max_connections: 4, ..config() }).await;
    let _flood: Vec<_> = (0..100).map(|_| std::net::TcpStream::connect(address).unwrap()).collect();
    let mut most_tasks = 0;
    for _ in 0..1_000 {
        tokio::task::yield_now().await;
        most_tasks = most_tasks.max(tokio::runtime::Handle::current().metrics().num_alive_tasks());
    }
    // One task accepts, and one connection may be closing.
    assert!((5..=6).contains(&most_tasks), "{most_tasks}");
}

/// The server runs on this thread, so a new client waits for whatever this thread does.
#[tokio::test]
async fn a_new_connection_with_a_credential_waits_for_no_crowd_of_strangers_pages() {
    const STRANGERS: u32 = 40;
    let cpu_time = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let clients = vec![Credential::new("bank", "secret", Limits::CREDENTIAL)];
    let (address, notes, _) = serve(ApiConfig { clients, ..config() }).await;
    let (page, token) = (
        notes.page.get_or_init(|| vec![record(); 1_024].into()),
        "authorization: Bearer secret\r\n",
    );
    call_with(&mut TcpStream::connect(address).await.unwrap(), "GET /nothing", token, "").await;
    let started = cpu_time();
    serde_json::to_vec(&json::Page::new(page.to_vec(), None)).unwrap();
    let one_page = cpu_time() - started;

    for path in ["log?limit=1024", "log/stream"] {
        let ask = |_| {
            let mut socket = std::net::TcpStream::connect(address).unwrap();
            write!(socket, "GET /v1/{path} HTTP/1.1\r\n\r\n").unwrap();
            socket
        };
        let _strangers: Vec<_> = (0..STRANGERS).map(ask).collect();
        let started = cpu_time();
        let mut bank = TcpStream::connect(address).await.unwrap();
        assert_eq!(call_with(&mut bank, "GET /nothing", token, "").await, 404);
        let pages = (cpu_time() - started).div_duration_f64(one_page);
        assert!(pages < f64::from(STRANGERS / 2), "{pages} pages of strangers came first");
    }
}

#[tokio::test]
async fn lookups_and_refused_calls_wait_while_there_is_no_cpu_to_spare() {
    let clients = vec![Credential::new("bank", "secret", Limits::CREDENTIAL)];
    let lookup = format!("GET /v1/transfers/{}", transfer().id());
    let payment = serde_json::json!({ "transfers": [hex::encode(transfer().bytes())] }).to_string();
    let (token, wrong_token) = ("authorization: Bearer secret\r\n", "authorization: Bearer x\r\n");
    for (line, headers, status) in [
        (&*lookup, "", 200),
        ("GET /v1/log?from=0", "", 503),
        ("GET /nothing", "", 404),
        ("POST /v1/transfers", wrong_token, 401),
    ] {
        let (address, _, readers) = serve(ApiConfig { clients: clients.clone(), ..config() }).await;
        leave_strangers_no_cpu(&readers).await;
        let connect = async || TcpStream::connect(address).await.unwrap();
        let mut twice = std::pin::pin!(async {
            let mut socket = connect().await;
            call_with(&mut socket, line, headers, "").await;
            call_with(&mut socket, line, headers, "").await
        });
        assert!(tokio::time::timeout(Duration::from_secs(2), &mut twice).await.is_err(), "{line}");
        assert_eq!(call(&mut connect().await, "POST /v1/transfers", &payment).await, 200);
        assert_eq!(call_with(&mut connect().await, &lookup, token, "").await, 200);
        readers.set_taken_cores(0);
        assert_eq!(tokio::time::timeout(HANG, twice).await, Ok(status));
    }
}

/// A client's pool of connections does not know which of them have been refused.
#[tokio::test]
async fn a_payment_does_not_wait_for_the_refused_read_before_it_and_ends_no_pause() {
    let (address, _, readers) = serve(config()).await;
    readers.set_taken_cores(CORES);
    readers.turn(Party::Stranger(0), Stage::Refusal).await.end(1_000 * HANG);
    let payment = serde_json::json!({ "transfers": [hex::encode(transfer().bytes())] }).to_string();
    let mut socket = TcpStream::connect(address).await.unwrap();
    assert_eq!(call(&mut socket, "GET /v1/log?from=0", "").await, 503);
    let paid = tokio::time::timeout(HANG, call(&mut socket, "POST /v1/transfers", &payment));
    assert_eq!(paid.await, Ok(200));
    let next = tokio::time::timeout(A_WHILE, call(&mut socket, "GET /v1/log?from=0", ""));
    assert!(next.await.is_err());
}

/// On loopback each connection is a stranger.
#[tokio::test]
async fn a_stranger_with_the_most_calls_loses_its_connection_to_a_newcomer() {
    let anonymous = Some(Limits { calls: 4, ..Limits::STRANGER });
    let (address, ..) = serve(ApiConfig { anonymous, ..config() }).await;
    let mut streams = Vec::new();
    // Each is sure of two.
    for calls in [4; 14].into_iter().chain([3]) {
        let mut client = TidewaterClient::connect(format!("http://{address}")).await.unwrap();
        for _ in 0..calls {
            streams.push(client.submit(stream::pending()).await.unwrap().into_inner());
        }
    }
    let mut news = stream::select_all(streams);
    let loss = tokio::time::timeout(Duration::from_secs(60), news.next()).await;
    assert!(matches!(loss, Ok(Some(Err(_)))), "{loss:?}");
}

/// The test above would pass as well if only the calls were reset.
#[tokio::test]
async fn a_stranger_that_is_evicted_loses_its_connection_and_no_other_does() {
    let (address, notes) = serve_strangers_and_a_bank().await;
    notes.page.get_or_init(|| [record()].into());
    let (mut largest, _its_streams) = follow_unread(address, 4).await;
    let mut others = Vec::new();
    for _ in 0..27 {
        others.push(follow_unread(address, 3).await);
    }
    assert!(tokio::time::timeout(HANG, &mut largest.connection).await.is_ok(), "it stays open");
    assert!(others.iter().all(|(other, _)| !other.connection.is_finished()));
}

#[tokio::test]
async fn streams_that_hold_all_shared_calls_keep_no_credential_out_and_end_with_their_sockets() {
    let (address, notes) = serve_strangers_and_a_bank().await;
    notes.page.get_or_init(|| [record()].into());
    let mut crowd = Vec::new();
    for _ in 0..28 {
        crowd.push(follow_unread(address, 3).await);
    }
    let (mut next, _sure_streams) = follow_unread(address, 2).await;
    assert_eq!(next.get("/nothing", None).await.status(), 429);
    let mut bank = Proxy::to(address).await;
    let mut banks_streams = Vec::new();
    for _ in 0..4 {
        banks_streams.push(bank.get("/v1/log/stream", Some("secret")).await);
    }
    assert!(banks_streams.iter().all(|it| it.status() == 200));

    crowd.iter().for_each(|(stranger, _)| stranger.connection.abort());
    let share_is_back = async {
        while next.get("/nothing", None).await.status() == 429 {
            tokio::time::sleep(A_WHILE).await;
        }
    };
    tokio::time::timeout(HANG, share_is_back).await.expect("the calls have been given back");
}

#[tokio::test]
async fn an_unread_stream_over_http_1_gives_its_call_back_when_its_socket_is_closed() {
    let clients = vec![Credential::new("bank", "secret", Limits { calls: 1, ..Limits::LOCAL })];
    let (address, notes, _) = serve(ApiConfig { clients, ..config() }).await;
    notes.page.get_or_init(|| vec![record(); 1_024].into());
    let token = "authorization: Bearer secret\r\n";
    let mut follower = TcpStream::connect(address).await.unwrap();
    let request = format!("GET /v1/log/stream HTTP/1.1\r\n{token}\r\n");
    follower.write_all(request.as_bytes()).await.unwrap();
    follower.read_u8().await.unwrap();
    let mut next = TcpStream::connect(address).await.unwrap();
    assert_eq!(call_with(&mut next, "GET /nothing", token, "").await, 429);
    drop(follower);
    let call_is_back = async {
        while call_with(&mut next, "GET /nothing", token, "").await == 429 {
            tokio::time::sleep(A_WHILE).await;
        }
    };
    tokio::time::timeout(HANG, call_is_back).await.expect("the call has been given back");
}

/// A stranger with so many streams of the log, of which it reads none.
async fn follow_unread(address: SocketAddr, count: usize) -> (Proxy, Vec<h2::RecvStream>) {
    let (mut stranger, mut streams) = (Proxy::to(address).await, Vec::new());
    for _ in 0..count {
        let response = stranger.get("/v1/log/stream", None).await;
        assert_eq!(response.status(), 200);
        streams.push(response.into_body());
    }
    (stranger, streams)
}

/// Strangers share 28 calls and 42 MiB, beside the eighth that is kept.
async fn serve_strangers_and_a_bank() -> (SocketAddr, Arc<Notes>) {
    let anonymous = Some(Limits { calls: 4, ..Limits::LOCAL });
    let clients = vec![Credential::new("bank", "secret", Limits::CREDENTIAL)];
    let (address, notes, _) = serve(ApiConfig { anonymous, clients, ..config() }).await;
    (address, notes)
}

#[tokio::test]
async fn a_stranger_on_a_credentials_connection_loses_its_calls_and_the_credential_none() {
    let (address, _) = serve_strangers_and_a_bank().await;
    let (mut strangers, mut banks) = (Vec::new(), Vec::new());
    for calls in [4; 14].into_iter().chain([3]) {
        let mut client = TidewaterClient::connect(format!("http://{address}")).await.unwrap();
        let request = SubmitRequest { transfers: vec![Default::default()], sheddable: false };
        let requests = Arc::new(tokio::sync::Notify::new());
        let later = requests.clone().notified_owned().map(|()| request).into_stream();
        banks.push((requests, client.submit(from_the_bank(later)).await.unwrap().into_inner()));
        for _ in 0..calls {
            strangers.push(client.submit(stream::pending()).await.unwrap().into_inner());
        }
    }
    let loss = tokio::time::timeout(HANG, stream::select_all(&mut strangers).next()).await;
    assert!(matches!(loss, Ok(Some(Err(_)))), "{loss:?}");
    tokio::time::sleep(A_WHILE).await;
    banks.iter().for_each(|(requests, _)| requests.notify_waiters());
    for (_, answers) in &mut banks {
        assert_eq!(answers.message().await.unwrap().unwrap().refused.len(), 1);
    }
}

/// Over HTTP/1 a call can be ended only with its connection.
#[tokio::test]
async fn a_credential_is_no_shelter_for_a_strangers_memory() {
    let (address, _) = serve_strangers_and_a_bank().await;
    let hold = async |size_bytes| {
        let mut socket = TcpStream::connect(address).await.unwrap();
        call_with(&mut socket, "GET /nothing", "authorization: Bearer secret\r\n", "").await;
        let head = format!("POST /v1/transfers HTTP/1.1\r\ncontent-length: {}\r\n\r\n", 3 << 20);
        // It may be refused before all is written.
        _ = socket.write_all(&[head.as_bytes(), &vec![b' '; size_bytes]].concat()).await;
        socket
    };
    let mut large = Vec::new();
    for _ in 0..20 {
        large.push(hold(2 << 20).await);
    }
    // One that is evicted gets no answer, unlike one that is refused.
    let endings = large.iter_mut().map(|socket| Box::pin(socket.read_u8()));
    let mut evictions = stream::FuturesUnordered::from_iter(endings)
        .filter(|first_byte| future::ready(first_byte.is_err()));
    let mut newcomers = Vec::new();
    while tokio::time::timeout(A_WHILE, evictions.next()).await.is_err() {
        assert!(newcomers.len() < 100, "nobody has given way");
        newcomers.push(hold(500_000).await);
    }
}

#[tokio::test]
async fn a_request_of_too_many_transfers_is_not_kept_until_its_turn() {
    let (address, notes, _) = serve(config()).await;
    *notes.refusal.lock() = Some(BUSY);
    let mut client = TidewaterClient::connect(format!("http://{address}")).await.unwrap();
    let request = SubmitRequest { transfers: vec![Default::default(); 16_000], sheddable: false };
    let mut answers = client.submit(stream::iter([request])).await.unwrap().into_inner();
    let answer = tokio::time::timeout(HANG, answers.message()).await;
    assert!(matches!(answer, Ok(Err(_))), "{answer:?}");
}

/// In each request, 1,023 answers wait for the last.
#[tokio::test]
async fn answers_that_wait_for_the_rest_of_their_request_count_as_memory() {
    let (address, notes) = serve_strangers_and_a_bank().await;
    notes.delay.set(100 * HANG).unwrap();
    let mut transfers = vec![String::new(); 1_023];
    transfers.push(hex::encode(transfer().bytes()));
    let body = serde_json::json!({ "transfers": transfers, "wait_ms": 60_000 }).to_string();
    let submit = async |_| {
        call(&mut TcpStream::connect(address).await.unwrap(), "POST /v1/transfers", &body).await
    };
    let mut statuses: stream::FuturesUnordered<_> = (0..43).map(submit).collect();
    assert_eq!(tokio::time::timeout(HANG, statuses.next()).await, Ok(Some(429)));
}

/// A gRPC call of `message`, which has been encoded. Its answer is never read.
async fn send_unary(address: SocketAddr, method: &str, message: &[u8]) -> TcpStream {
    let body = [&[0][..], &(message.len() as u32).to_be_bytes(), message].concat();
    let head = format!("POST /tidewater.v1.Tidewater/{method} HTTP/1.1\r\n");
    let head = format!("{head}content-length: {}\r\n\r\n", body.len());
    let mut socket = TcpStream::connect(address).await.unwrap();
    socket.write_all(&[head.as_bytes(), &body].concat()).await.unwrap();
    socket
}

/// No limit counts a request once it is decoded, and strangers can have thousands of reads open.
#[tokio::test]
async fn a_read_that_waits_keeps_nothing_of_a_padded_request() {
    const CALLS: usize = 16;
    let sizes = [
        ("GetTransfer", size_of::<TransferId>()),
        ("GetBatches", size_of::<BatchDigest>()),
        ("GetGovernance", size_of::<Digest>()),
    ];
    let mut sockets = Vec::new();
    for (method, size_bytes) in sizes {
        // Field 1. If that is no list, the last of many counts.
        let field = [vec![0x0a, size_bytes as u8], vec![7; size_bytes]].concat();
        let (address, notes, _) = serve(config()).await;
        let hanging = notes.hanging_reads.get_or_init(AtomicUsize::default);
        let before = HELD_BYTES.get();
        for _ in 0..CALLS {
            sockets.push(send_unary(address, method, &field.repeat(16_000)).await);
        }
        let began = Instant::now();
        while hanging.load(Relaxed) < CALLS {
            assert!(began.elapsed() < HANG, "the reads have not begun");
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        let each_kib = (HELD_BYTES.get() - before) / CALLS as isize / 1_024;
        assert!(each_kib < 256, "each {method} and its connection keep {each_kib} KiB");
    }
}

#[tokio::test]
async fn a_strangers_page_gets_through_while_forty_others_keep_making_small_reads() {
    let (address, notes, _) =
        serve(ApiConfig { anonymous: Some(Limits::STRANGER), ..config() }).await;
    notes.page.get_or_init(|| [record()].into());
    let (lookup, refused) = (format!("GET /v1/transfers/{}", transfer().id()), Cell::new(0));
    let greedy = async |_| {
        let mut socket = TcpStream::connect(address).await.unwrap();
        loop {
            let status = call(&mut socket, &lookup, "").await;
            refused.set(refused.get() + usize::from(status == 429));
        }
    };
    let pages = async {
        // A slow machine may never use up the shared rate.
        let began = Instant::now();
        while refused.get() < 400 && began.elapsed() < HANG / 6 {
            tokio::time::sleep(A_WHILE).await;
        }
        for _ in 0..3 {
            let mut socket = TcpStream::connect(address).await.unwrap();
            assert_eq!(call(&mut socket, "GET /v1/log?limit=1024", "").await, 200);
        }
    };
    tokio::select! {
        _ = future::join_all((0..40).map(greedy)) => {}
        () = pages => {}
    }
}

/// Strangers share eight reads a second here, and a full page costs 65.
#[tokio::test]
async fn followers_at_the_end_of_the_log_do_not_pay_for_full_pages() {
    const FOLLOWERS: usize = 8;
    let anonymous = Some(Limits { reads_per_s: 1, ..Limits::STRANGER });
    let (address, notes, _) = serve(ApiConfig { anonymous, ..config() }).await;
    notes.is_followed_closely.store(true, Relaxed);
    let (reading, mut followers) =
        (notes.hanging_reads.get_or_init(AtomicUsize::default), Vec::new());
    for count in 1..=FOLLOWERS {
        followers.push(follow_unread(address, 1).await);
        let began = Instant::now();
        while reading.load(Relaxed) < count {
            assert!(began.elapsed() < HANG, "follower {count} gets no page");
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    }
}

/// Its answer is complete and lies in `h2`, so only a reset of the stream frees it.
#[tokio::test]
async fn a_strangers_untaken_answer_is_evicted_without_the_credential_beside_it() {
    let (address, notes) = serve_strangers_and_a_bank().await;
    notes.page.get_or_init(|| vec![record(); 1_024].into());
    let mut proxy = Proxy::to(address).await;
    assert_eq!(proxy.get("/nothing", Some("secret")).await.status(), 404);
    let mut untaken = Vec::new();
    for _ in 0..4 {
        untaken.push(proxy.get("/v1/log?limit=1024", None).await.into_body());
    }
    // It holds two of the shared calls, and each of the others one.
    let mut others = Vec::new();
    for _ in 0..27 {
        let mut client = TidewaterClient::connect(format!("http://{address}")).await.unwrap();
        for _ in 0..3 {
            others.push(client.submit(stream::pending()).await.unwrap());
        }
    }
    for mut body in untaken {
        let end = async {
            loop {
                if let Err(error) = body.data().await.unwrap() {
                    return error.reason();
                }
            }
        };
        assert_eq!(tokio::time::timeout(HANG, end).await, Ok(Some(h2::Reason::ENHANCE_YOUR_CALM)));
    }
    tokio::time::sleep(2 * A_WHILE).await;
    assert_eq!(proxy.get("/nothing", Some("secret")).await.status(), 404);
}

#[tokio::test]
async fn a_credentials_reads_push_out_no_connection_on_which_it_submits() {
    let clients = vec![Credential::new("bank", "secret", Limits::CREDENTIAL)];
    let (address, ..) = serve(ApiConfig { clients, max_connections: 16, ..config() }).await;
    let token = "authorization: Bearer secret\r\n";
    let body = serde_json::json!({ "transfers": [hex::encode(transfer().bytes())] }).to_string();
    let (mut payer, mut readers) = (TcpStream::connect(address).await.unwrap(), Vec::new());
    assert_eq!(call_with(&mut payer, "POST /v1/transfers", token, &body).await, 200);
    let lookup = format!("GET /v1/transfers/{}", transfer().id());
    for _ in 0..40 {
        let mut reader = TcpStream::connect(address).await.unwrap();
        assert_eq!(call_with(&mut reader, &lookup, token, "").await, 200);
        readers.push(reader);
    }
    assert_eq!(call_with(&mut payer, "POST /v1/transfers", token, &body).await, 200);
}

/// On loopback a stranger is an address and a port.
#[tokio::test]
async fn without_tls_a_strangers_connections_leave_a_credential_at_its_address_a_way_in() {
    let anonymous = Some(Limits { transfers_per_s: 1, ..Limits::STRANGER });
    let clients = vec![Credential::new("bank", "secret", Limits::CREDENTIAL)];
    let (address, ..) = serve(ApiConfig { anonymous, clients, ..config() }).await;
    let port = claim_ports(1).unwrap().start;
    let connect = async || {
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_reuseaddr(true).and_then(|()| socket.set_zero_linger()).unwrap();
        socket.bind(([127, 0, 0, 1], port).into()).unwrap();
        socket.connect(address).await.unwrap()
    };
    for _ in 0..10 {
        for _ in 0..200 {
            drop(connect().await);
        }
        let token = "authorization: Bearer secret\r\n";
        assert_eq!(call_with(&mut connect().await, "GET /nothing", token, "").await, 404);
    }
}

/// At one read a second, the wait tells the price.
#[tokio::test]
async fn a_page_of_a_book_or_of_records_is_charged_by_its_length() {
    let (wallet, positions) = (transfer().sender(), ["1"; 1_024].join(","));
    let entries = format!("book/entries?end={}&height=1&limit=999999", u64::MAX);
    for (page, reads) in [(entries, 33), (format!("records?positions={positions}"), 65)] {
        let anonymous = Some(Limits { reads_per_s: 1, ..Limits::STRANGER });
        let (address, ..) = serve(ApiConfig { anonymous, ..config() }).await;
        let (mut socket, began) = (TcpStream::connect(address).await.unwrap(), Instant::now());
        let line = format!("GET /v1/wallets/{wallet}/{page}");
        assert_eq!(call(&mut socket, &line, "").await, 200);
        let refusal = answer_to(&mut socket, &line, "", "").await;
        let problem = &refusal[refusal.find('{').unwrap()..=refusal.rfind('}').unwrap()];
        let wait_ms =
            serde_json::from_str::<json::Problem>(problem).unwrap().retry_after_ms.unwrap();
        assert!((wait_ms + began.elapsed().as_millis() as u64) / 1_000 + 2 >= reads, "{wait_ms}");
    }
}
