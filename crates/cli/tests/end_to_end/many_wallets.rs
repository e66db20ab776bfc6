//! What a group's wallets add to the cost of one call.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use tokio::io::{self, AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;

use crate::connector::Connector;
use crate::connector_keys::payment;
use crate::harness::{ALICE, Folder, eventually};

const WALLETS: usize = 100;
const PREFACE_BYTES: usize = 24;
/// The type of the frame that begins an HTTP/2 request.
const HEADERS: u8 = 1;

/// Passes one connection on, and counts its requests.
async fn relay(caller: TcpStream, address: String, requests: Arc<AtomicUsize>) -> io::Result<()> {
    let (mut from_caller, mut to_caller) = caller.into_split();
    let (mut from_validator, mut to_validator) = TcpStream::connect(address).await?.into_split();
    tokio::spawn(async move { io::copy(&mut from_validator, &mut to_caller).await });
    let mut bytes = vec![0; PREFACE_BYTES];
    from_caller.read_exact(&mut bytes).await?;
    loop {
        to_validator.write_all(&bytes).await?;
        bytes.resize(9, 0);
        from_caller.read_exact(&mut bytes).await?;
        requests.fetch_add(usize::from(bytes[3] == HEADERS), Relaxed);
        bytes.resize(9 + u32::from_be_bytes([0, bytes[0], bytes[1], bytes[2]]) as usize, 0);
        from_caller.read_exact(&mut bytes[9..]).await?;
    }
}

#[test]
fn a_call_takes_fewer_reads_than_the_group_has_wallets() {
    let (folder, runtime) = (Folder::new(), Runtime::new().unwrap());
    let (localnet, requests) = (folder.localnet(1), Arc::new(AtomicUsize::new(0)));
    let port = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
    let url = format!("http://{}", port.local_addr().unwrap());
    let mut options = format!("--validator 0 --url {url} --key {ALICE} --group-key {ALICE}");
    let (address, counter) = (localnet.api().replace("http://", ""), requests.clone());
    runtime.spawn(async move {
        while let Ok((caller, _)) = port.accept().await {
            tokio::spawn(relay(caller, address.clone(), counter.clone()));
        }
    });
    for index in 0..WALLETS {
        folder.run(&format!("--json wallet new {index}.key")).json(0);
        options += &format!(" --key {index}.key");
    }
    let connector = Connector::start(&folder, &options);
    let [_, reads] = ["FIRST", "NEXT"].map(|key| {
        assert_eq!(connector.order("payments", key, payment(&folder, ALICE)).0, 200);
        assert_eq!(connector.call("payments?reference=NONE", None).0, 404);
        requests.swap(0, Relaxed)
    });
    assert!(reads > 0);
    assert!(reads < WALLETS, "a read for each wallet: {reads}");

    // The ledger would take three calls for each: the height, the head and the record.
    eventually("a known payment takes fewer than two", || {
        requests.store(0, Relaxed);
        (0..20).for_each(|_| assert_eq!(connector.call("payments?reference=FIRST", None).0, 200));
        requests.load(Relaxed) < 40
    });
}
