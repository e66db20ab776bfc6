//! A relayed connection whose ends lose power.

use tempfile::TempDir;
use tidewater_scenario::{Fault, FaultKind, Wan, Who};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use super::*;
use crate::Site;

const PATIENCE: Duration = Duration::from_secs(60);

/// One connection through a relay that never gets round to its regular look at the strikes.
struct Call {
    shared: Arc<Shared>,
    caller: TcpStream,
    callee: TcpStream,
    _folder: TempDir,
}

impl Call {
    async fn new() -> Self {
        let folder = tempfile::tempdir().unwrap();
        let shared = Shared::new(Layout {
            folder: folder.path().into(),
            seed: 0,
            wallets: 0,
            aged_accounts: 0,
            has_least_memory: false,
            sites: Site::on_loopback(2).unwrap(),
            placement: Wan::local().place(2),
            newcomers: 0,
            has_changes: false,
            relayed: true,
            hooked: [].into(),
            may_lose_power: true,
            extras: Vec::new(),
        });
        let door = listen(shared.layout.port(1.into(), Service::Peers)).unwrap();
        let port = shared.layout.relay_port(1, Service::Peers);
        tokio::spawn(accept(shared.clone(), listen(port).unwrap(), 1, Service::Peers));
        let caller = TcpStream::connect((Caller::Peer(0.into()).address(), port)).await.unwrap();
        Self { shared, caller, callee: door.accept().await.unwrap().0, _folder: folder }
    }

    fn announce_power_loss(&self) {
        let fault = Fault::new(FaultKind::PowerLoss, Who::All, 0.0, None);
        Strike::publish(&self.shared.layout, &[Strike::new(0, &fault, vec![0, 1], 0)]).unwrap();
    }
}

async fn expect_effect(shared: &Shared, name: &str, count: u64) {
    let counted = async {
        while shared.effects().of(0).get(name) != Some(&count) {
            sleep(POLL_INTERVAL).await;
        }
    };
    assert!(timeout(PATIENCE, counted).await.is_ok(), "{name}: {:?}", shared.effects());
}

#[tokio::test]
async fn a_close_that_outruns_its_announcement_is_held_until_the_power_is_back() {
    let mut call = Call::new().await;
    call.announce_power_loss();
    drop(call.callee);
    expect_effect(&call.shared, "closes_held", 1).await;
    assert!(timeout(Duration::from_millis(100), call.caller.read_u8()).await.is_err());

    Strike::publish(&call.shared.layout, &[]).unwrap();
    call.shared.read_announcements().unwrap();
    assert!(timeout(PATIENCE, call.caller.read_u8()).await.unwrap().is_err());
}

#[tokio::test]
async fn a_close_that_waits_behind_held_bytes_is_counted_once() {
    let mut call = Call::new().await;
    call.announce_power_loss();
    call.shared.read_announcements().unwrap();
    for end in [&mut call.caller, &mut call.callee] {
        end.write_all(b"last words").await.unwrap();
    }
    expect_effect(&call.shared, "streams_held", 2).await;
    for end in [&mut call.caller, &mut call.callee] {
        end.shutdown().await.unwrap();
    }
    expect_effect(&call.shared, "closes_held", 1).await;
    for end in [&mut call.caller, &mut call.callee] {
        assert!(timeout(Duration::from_millis(100), end.read_u8()).await.is_err());
    }
    assert_eq!(call.shared.effects().of(0)["closes_held"], 1);
}

#[tokio::test]
async fn a_relay_that_sleeps_through_a_power_loss_has_held_its_closes() {
    let mut call = Call::new().await;
    let fault = Fault::new(FaultKind::PowerLoss, Who::All, 0.0, Some(0.0));
    let over = Strike::new(0, &fault, vec![0, 1], clock::now_us());
    Strike::publish(&call.shared.layout, &[over]).unwrap();
    drop(call.callee);
    assert!(timeout(PATIENCE, call.caller.read_u8()).await.unwrap().is_err());
    assert_eq!(call.shared.effects().of(0).get("closes_held"), Some(&1));
}
