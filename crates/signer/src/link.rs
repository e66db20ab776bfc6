//! The validator's end: it never waits, and while the signer is away every request fails at once.

use std::convert::Infallible;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use bytes::BytesMut;
use parking_lot::Mutex;
use tidewater_links::{Line, LineEnd};
use tidewater_protocol::{LinkKey, NetworkId};
use tokio::io::AsyncWriteExt;
use tokio::runtime::Builder;
use tokio::sync::{mpsc, watch};
use tokio::time::{sleep, timeout};

use crate::wire::{PURPOSE, put_frame, read_frame};
use crate::{Reply, Request, Status};

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(500);
const REDIAL_PAUSE: Duration = Duration::from_millis(200);
/// The most requests of one queue that wait to be sent, and the most that wait for a reply.
const MAX_WAITING: usize = 2_048;

/// Each has a connection of its own, so that none waits behind another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Queue {
    /// All that concerns the mark.
    Votes,
    /// Proposals, results and whatever else every waiting transfer depends on.
    Blocks,
    /// Shares for batches.
    Batches,
    /// Answers to readers, of which there can be any number, and whatever else can wait.
    Reads,
}

/// A validator's credentials.
#[derive(Clone, PartialEq, Eq)]
pub struct Caller {
    /// The network that it signs in.
    pub network: NetworkId,
    /// The secret of its link key.
    pub link_seed: [u8; 32],
    /// The key that its signer must prove.
    pub signer: LinkKey,
}

impl Caller {
    async fn call(&self, address: &str, request: &Request) -> io::Result<(Line, Reply)> {
        self.try_call(address, request).await.map_err(|error| {
            io::Error::other(match error.kind() {
                io::ErrorKind::InvalidData => format!("{address} is not the signer of these keys"),
                _ => format!("{address}: {error}"),
            })
        })
    }

    async fn try_call(&self, address: &str, request: &Request) -> io::Result<(Line, Reply)> {
        let mut line = LineEnd::new(PURPOSE, &self.link_seed)?.call(address, self.signer).await?;
        let mut bytes = Vec::new();
        put_frame(&self.network, &mut bytes);
        put_frame(request, &mut bytes);
        line.write_all(&bytes).await?;
        line.flush().await?;
        let reply = unless_failure(read_frame(&mut line, &mut BytesMut::new()).await?)?;
        Ok((line, reply))
    }
}

fn unless_failure(reply: Reply) -> io::Result<Reply> {
    if let Reply::Failure(reason) = reply { Err(io::Error::other(reason)) } else { Ok(reply) }
}

/// Asks one thing over a connection of its own, and blocks until the answer comes.
pub fn call_once(address: &str, caller: &Caller, request: &Request) -> io::Result<Reply> {
    let call = || {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        runtime.block_on(caller.call(address, request)).map(|(_, reply)| reply)
    };
    thread::scope(|scope| scope.spawn(call).join()).expect("a panic stops the process")
}

/// Is called exactly once: with the reply, or with nothing when it is dropped.
struct Answer(Option<Box<dyn FnOnce(Option<Reply>) + Send>>);

impl Answer {
    fn give(&mut self, reply: Option<Reply>) {
        if let Some(answer) = self.0.take() {
            answer(reply);
        }
    }
}

impl Drop for Answer {
    fn drop(&mut self) {
        self.give(None);
    }
}

/// Whose connections are up, and the way into each.
type Inlets = Option<(Caller, [mpsc::Sender<(Request, Answer)>; 4])>;
type Observer = dyn Fn(Result<&Status, &io::Error>) + Send;

/// The connections to a signer, which are made again whenever they break.
pub struct Link {
    /// None stops the thread.
    caller: watch::Sender<Option<Caller>>,
    inlets: Arc<Mutex<Inlets>>,
    thread: Option<JoinHandle<()>>,
}

impl Link {
    /// `locate` tells the signer's address before each attempt. `observe` hears of every status and
    /// every failure, before any answer that follows from it.
    pub fn start(
        caller: Caller,
        locate: impl Fn() -> io::Result<String> + Send + 'static,
        observe: impl Fn(Result<&Status, &io::Error>) + Send + 'static,
    ) -> io::Result<Self> {
        let ((caller, callers), inlets) = (watch::channel(Some(caller)), Arc::default());
        let dialer = Dialer { callers, inlets: Arc::clone(&inlets), observe: Box::new(observe) };
        let runtime = Builder::new_current_thread().max_blocking_threads(4).enable_all().build()?;
        let thread = thread::Builder::new().name("signer-link".into()).spawn(move || {
            runtime.block_on(dialer.run(locate));
            // The lookup of a name cannot be cancelled.
            runtime.shutdown_background();
        })?;
        Ok(Self { caller, inlets, thread: Some(thread) })
    }

    /// Connects anew if the credentials have changed.
    pub fn set_caller(&self, caller: Caller) {
        self.caller.send_if_modified(|old| old.replace(caller) != *old);
    }

    /// Sends a request as `caller`. `answer` must not block, and must not call this link.
    pub fn ask(
        &self,
        (caller, queue): (&Caller, Queue),
        request: Request,
        answer: impl FnOnce(Option<Reply>) + Send + 'static,
    ) {
        // A failure is told under the lock, and so before the news that the signer is back.
        let inlets = self.inlets.lock();
        let answer = Answer(Some(Box::new(answer)));
        match inlets.as_ref().filter(|(connected, _)| connected == caller) {
            Some((_, inlets)) => drop(inlets[queue as usize].try_send((request, answer))),
            None => drop(answer),
        }
    }
}

impl Drop for Link {
    fn drop(&mut self) {
        self.caller.send_replace(None);
        self.thread.take().into_iter().for_each(|thread| _ = thread.join());
    }
}

struct Dialer {
    callers: watch::Receiver<Option<Caller>>,
    inlets: Arc<Mutex<Inlets>>,
    observe: Box<Observer>,
}

/// The requests of one queue. They outlive its connection, so that they fail only after the news.
struct Waiting {
    unsent: mpsc::Receiver<(Request, Answer)>,
    sent: (mpsc::Sender<Answer>, mpsc::Receiver<Answer>),
}

impl Dialer {
    async fn run(self, locate: impl Fn() -> io::Result<String>) {
        let mut callers = self.callers.clone();
        loop {
            let Some(caller) = callers.borrow_and_update().clone() else { return };
            let (mut waiting, mut changed) = (Vec::new(), pin!(callers.changed()));
            let (error, has_failed) = tokio::select! {
                Err(error) = self.converse(&locate, caller, &mut waiting) => (error, true),
                _ = &mut changed => (io::Error::from(io::ErrorKind::Interrupted), false),
            };
            (self.observe)(Err(&error));
            *self.inlets.lock() = None;
            drop(waiting);
            if has_failed {
                tokio::select! { () = sleep(REDIAL_PAUSE) => {}, _ = changed => {} }
            }
        }
    }

    async fn converse(
        &self,
        locate: impl Fn() -> io::Result<String>,
        caller: Caller,
        waiting: &mut Vec<Waiting>,
    ) -> io::Result<Infallible> {
        let (address, nothing) = (locate()?, Request::Sign(Vec::new()));
        let call = |request| caller.call(&address, request);
        let (blocks, batches, reads) =
            tokio::try_join!(call(&nothing), call(&nothing), call(&nothing))?;
        let (votes, status) = call(&Request::Status).await?;
        let inlets = [(); 4].map(|()| {
            let (inlet, unsent) = mpsc::channel(MAX_WAITING);
            waiting.push(Waiting { unsent, sent: mpsc::channel(MAX_WAITING) });
            inlet
        });
        *self.inlets.lock() = Some((caller, inlets));
        self.report(&status);
        let [first, second, third, fourth] = &mut waiting[..] else {
            unreachable!("there are four")
        };
        tokio::select! {
            biased;
            ended = self.carry(votes, first, &Request::Status) => ended,
            ended = self.carry(blocks.0, second, &nothing) => ended,
            ended = self.carry(batches.0, third, &nothing) => ended,
            ended = self.carry(reads.0, fourth, &nothing) => ended,
        }
    }

    fn report(&self, reply: &Reply) {
        if let Reply::Status(status, _) = reply {
            (self.observe)(Ok(status));
        }
    }

    async fn carry(
        &self,
        line: Line,
        Waiting { unsent, sent: (sent, unanswered) }: &mut Waiting,
        heartbeat: &Request,
    ) -> io::Result<Infallible> {
        let (mut reader, mut writer) = tokio::io::split(line);
        let send = async {
            loop {
                let first = timeout(HEARTBEAT_INTERVAL, unsent.recv()).await.ok().flatten();
                let mut next = first.or_else(|| Some((heartbeat.clone(), Answer(None))));
                let mut bytes = Vec::new();
                while let Some((request, answer)) = next {
                    put_frame(&request, &mut bytes);
                    sent.send(answer).await.map_err(|_| io::ErrorKind::BrokenPipe)?;
                    next = (sent.capacity() > 0).then(|| unsent.try_recv().ok()).flatten();
                }
                writer.write_all(&bytes).await?;
                writer.flush().await?;
            }
        };
        let receive = async {
            let mut received = BytesMut::new();
            loop {
                let reply = unless_failure(read_frame(&mut reader, &mut received).await?)?;
                self.report(&reply);
                let unasked = |_| io::Error::other("it has answered unasked");
                unanswered.try_recv().map_err(unasked)?.give(Some(reply));
            }
        };
        tokio::select! { ended = send => ended, ended = receive => ended }
    }
}
