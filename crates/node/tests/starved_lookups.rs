//! One client polls an overdue id over many connections, while the validator's own checks are late.
//!
//! This test is a program of its own, because the reads' share follows the whole process's CPU time.

#[allow(dead_code, reason = "the other tests use the rest")]
#[path = "node/harness.rs"]
mod harness;
#[path = "node/trap.rs"]
mod trap;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tidewater_api::{Credential, Limits};
use tidewater_protocol::TransferOrder;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::harness::{Testnet, get, now, payer, wait_until};
use crate::trap::{Trap, catch_checkers, trapping};

const ASKERS: usize = 1_700;
const PATIENCE: Duration = Duration::from_secs(4);

/// A refusal may come in chunks.
fn is_complete(answer: &[u8]) -> bool {
    answer.ends_with(b"}") || answer.ends_with(b"}\r\n0\r\n\r\n")
}

/// For each call, whether it was answered or refused, or `None` if it timed out.
async fn poll(api: SocketAddr, request: String) -> Vec<Option<bool>> {
    let (end, mut calls, mut kept) = (Instant::now() + 2 * PATIENCE, Vec::new(), None);
    while Instant::now() < end {
        let look_up = async {
            let mut socket = match kept.take() {
                Some(socket) => socket,
                None => TcpStream::connect(api).await?,
            };
            socket.write_all(request.as_bytes()).await?;
            let mut answer = Vec::with_capacity(4_096);
            while !is_complete(&answer) && socket.read_buf(&mut answer).await? > 0 {}
            kept = Some(socket);
            std::io::Result::Ok(answer.starts_with(b"HTTP/1.1 200"))
        };
        calls.push(timeout(PATIENCE, look_up).await.ok().map(|it| it.unwrap_or(false)));
        sleep(Duration::from_millis(300)).await;
    }
    calls
}

#[test]
fn a_flood_of_lookups_is_answered_or_refused_before_its_client_gives_up() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
    let (mut testnet, trap) = (Testnet::write(4), Arc::<Trap>::default());
    testnet.configs[1].resources.cores = 1;
    testnet.configs[1].api.clients.push(Credential::new("bank", "secret", Limits::LOCAL));
    testnet.start(1, trapping(&trap));
    testnet.start_the_rest();
    let order = TransferOrder { deadline: now() - Duration::from_secs(1), ..testnet.order() };
    let path = format!("/v1/transfers/{}", payer().sign(&order).unwrap().id());
    let api = testnet.configs[1].api.listen;
    wait_until("it has expired", || get(api, &path).1.contains("expired"));

    let _locked = trap.lock.write();
    catch_checkers(&testnet, std::slice::from_ref(&trap));
    // Without a token, each connection is a stranger of its own.
    for headers in ["Authorization: Bearer secret\r\n", ""] {
        let request = format!("GET {path} HTTP/1.1\r\n{headers}\r\n");
        let askers = (0..ASKERS).map(|_| poll(api, request.clone()));
        let calls = testnet.runtime.block_on(async { JoinSet::from_iter(askers).join_all().await });
        let count = |kind| calls.iter().flatten().filter(|&&it| it == kind).count();
        let (answered, timed_out) = (count(Some(true)), count(None));
        println!(
            "{timed_out} calls timed out, {} were refused, and {answered} answered",
            count(Some(false))
        );
        assert!(10 * timed_out < answered, "too many have timed out");
    }
}
