//! With 1,000 calls under way, each of a connector's peers in turn is slow, hangs, and is cut off.
//! Every call ends in its time, the memory stays bounded, and other wallets go on paying.

use std::time::{Duration, Instant};

use futures_util::future::join_all;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinHandle;

use super::*;
use crate::connector::TOKEN;
use crate::harness::signal;
use crate::postgres::Postgres;

const CALLS: usize = 1000;
/// Beyond a stated time, for a busy machine. Calls that waited in turn would take hours.
const SLACK: Duration = Duration::from_secs(60);
const MAX_MEMORY_KIB: u64 = 512 << 10;
const FAULTS: [Fault; 3] = [Fault::Slow, Fault::Hung, Fault::Cut];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    None,
    Slow,
    Hung,
    Cut,
}

/// Passes connections on to a port of this machine.
struct Wire {
    port: u16,
    fault: watch::Sender<Fault>,
}

impl Wire {
    fn to(runtime: &Runtime, far: u16) -> Self {
        let listener =
            runtime.block_on(async { tidewater_api::listen(([127, 0, 0, 1], 0).into()) });
        let (listener, (fault, faults)): (TcpListener, _) =
            (listener.unwrap(), watch::channel(Fault::None));
        let port = listener.local_addr().unwrap().port();
        runtime.spawn(async move {
            while let Ok((near, _)) = listener.accept().await {
                tokio::spawn(Self::join(near, far, faults.clone()));
            }
        });
        Self { port, fault }
    }

    async fn join(near: TcpStream, far: u16, mut faults: watch::Receiver<Fault>) {
        let Ok(far) = TcpStream::connect(("127.0.0.1", far)).await else { return };
        _ = (near.set_nodelay(true), far.set_nodelay(true));
        let (near, far) = (near.into_split(), far.into_split());
        tokio::select! {
            _ = Self::copy(near.0, far.1, faults.clone()) => {}
            _ = Self::copy(far.0, near.1, faults.clone()) => {}
            _ = faults.wait_for(|&it| it == Fault::Cut) => {}
        }
    }

    async fn copy(
        mut from: OwnedReadHalf,
        mut to: OwnedWriteHalf,
        mut faults: watch::Receiver<Fault>,
    ) -> Option<()> {
        let mut bytes = vec![0; 8192];
        loop {
            let count = from.read(&mut bytes).await.ok().filter(|&it| it > 0)?;
            let fault = *faults.wait_for(|&it| it != Fault::Hung).await.ok()?;
            match fault {
                Fault::Cut => return None,
                Fault::Slow => tokio::time::sleep(Duration::from_millis(200)).await,
                _ => {}
            }
            to.write_all(&bytes[..count]).await.ok()?;
        }
    }
}

fn port_in(url: &str) -> u16 {
    url.trim_end_matches('/').rsplit(':').next().unwrap().parse().unwrap()
}

/// Calls that have all been sent.
struct Wave(JoinHandle<Vec<u16>>, Instant);

impl Corridor {
    /// Starts a firm's connector with another value for one option, and with Bob's wallet too.
    fn restart_with_bob(&mut self, firm: usize, (option, value): (&str, &str), more: &str) {
        let limit = getrlimit(Resource::Nofile);
        setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }).unwrap();
        let options = self.options(firm);
        let mut words = Vec::from_iter(options.split_whitespace());
        if let Some(place) = words.iter().position(|&it| it == option) {
            words[place + 1] = value;
        }
        let (bob, address) = (key_file("bob"), self.url(firm).replace("http://", ""));
        let options = format!("{} --key {bob} --group-key {bob} {more}", words.join(" "));
        self.firms[firm] = None;
        self.firms[firm] = Some(Connector::start_at(&self.folder, &address, &options));
        self.assert_bob_pays(firm);
    }

    fn cent_from(&self, name: &str) -> Value {
        let [from, to] = [name, "issuer"].map(|it| self.folder.wallet(&key_file(it)).id());
        json!({ "from": from, "to": to, "amount": "0.01", "currency": "USD" })
    }

    fn remitted_cent(&self) -> Value {
        with(exchange(MX, "0.01", "170.50"), "from", json!(self.wallet(US)))
    }

    #[track_caller]
    fn assert_bob_pays(&self, firm: usize) {
        let key = format!("BOB-{}", rand::random::<u32>());
        assert_eq!(self.pay(firm, &key, self.cent_from("bob"))["status"], "applied");
    }

    /// Each has a connection and a key of its own. Without a payment, they read the feed.
    fn send_wave(&self, payment: Option<Value>) -> Wave {
        let (name, body) = (rand::random::<u32>(), payment.iter().map(Value::to_string).collect());
        let (call, body): (_, String) =
            (if payment.is_some() { "POST /v1/payments" } else { "GET /v1/movements" }, body);
        let sockets = self.runtime.block_on(async {
            let mut sockets = Vec::new();
            for number in 0..CALLS {
                let mut socket = TcpStream::connect(("127.0.0.1", self.first_port)).await.unwrap();
                let request = format!(
                    "{call} HTTP/1.1\r\nhost: test\r\nauthorization: Bearer {TOKEN}\r\nconnection: close\r\n\
                    idempotency-key: WAVE-{name}-{number}\r\ncontent-type: application/json\r\n\
                    content-length: {}\r\n\r\n{body}",
                    body.len()
                );
                socket.write_all(request.as_bytes()).await.unwrap();
                sockets.push(socket);
            }
            sockets
        });
        let status = async |mut socket: TcpStream| {
            let mut answer = String::new();
            socket.read_to_string(&mut answer).await.unwrap();
            answer.split(' ').nth(1).expect("it has answered").parse::<u16>().unwrap()
        };
        Wave(self.runtime.spawn(join_all(sockets.into_iter().map(status))), Instant::now())
    }

    /// Gives how many have got 200. The others must have got 503.
    #[track_caller]
    fn await_wave(&self, Wave(statuses, sent): Wave, stated_s: u64) -> usize {
        let end = sent + Duration::from_secs(stated_s) + SLACK;
        let statuses =
            self.runtime.block_on(async { tokio::time::timeout_at(end.into(), statuses).await });
        let statuses = statuses.expect("some calls have not ended").unwrap();
        assert!(statuses.iter().all(|it| [200, 503].contains(it)), "{statuses:?}");
        for firm in self.firms.iter().flatten() {
            let status = std::fs::read_to_string(format!("/proc/{}/status", firm.process.0.id()));
            let status = status.unwrap();
            let peak = status.lines().find_map(|it| it.strip_prefix("VmHWM:")).unwrap();
            let peak: u64 = peak.trim_end_matches("kB").trim().parse().unwrap();
            assert!(peak < MAX_MEMORY_KIB, "it has taken {peak} KiB");
        }
        statuses.into_iter().filter(|&it| it == 200).count()
    }

    /// The remittances need the far end of the wire. A call has 10 s for its turn, and 10 s for the answer.
    fn remit_through(&self, wire: &Wire, troubled: usize) {
        for fault in FAULTS {
            wire.fault.send_replace(fault);
            let wave = self.send_wave(Some(self.remitted_cent()));
            self.assert_bob_pays(troubled);
            assert_eq!(self.await_wave(wave, 20) > 0, fault == Fault::Slow, "{fault:?}");
        }
        wire.fault.send_replace(Fault::None);
        eventually("it remits again", || {
            self.firm(US).order("payments", "LAST", self.remitted_cent()).1["status"] == "applied"
        });
    }
}

#[test]
fn another_firm() {
    let mut corridor = Corridor::new();
    let (wire, mut entries) =
        (Wire::to(&corridor.runtime, port_in(&corridor.url(MX))), corridor.entries());
    entries[MX]["url"] = json!(format!("http://127.0.0.1:{}/v1/proposals", wire.port));
    corridor.publish(entries, "");
    corridor.restart_with_bob(US, ("", ""), "");
    corridor.remit_through(&wire, US);
}

#[test]
fn the_webhook_for_proposals() {
    let mut corridor = Corridor::new();
    let wire = Wire::to(&corridor.runtime, port_in(&corridor.banks[MX].url));
    let url = format!("http://127.0.0.1:{}/", wire.port);
    corridor.restart_with_bob(MX, ("--proposal-webhook", &url), "");
    corridor.remit_through(&wire, MX);
}

#[test]
fn the_webhook_for_movements() {
    let mut corridor = Corridor::new();
    let wire = Wire::to(&corridor.runtime, port_in(&corridor.banks[US].url));
    corridor.restart_with_bob(US, ("", ""), &format!("--webhook http://127.0.0.1:{}/", wire.port));
    for fault in FAULTS {
        wire.fault.send_replace(fault);
        let wave = corridor.send_wave(Some(corridor.cent_from(NAMES[US])));
        corridor.assert_bob_pays(US);
        assert_eq!(corridor.await_wave(wave, 0), CALLS, "{fault:?}");
    }
}

#[test]
fn the_database() {
    let (mut corridor, postgres) = (Corridor::new(), Postgres::start());
    let wire = Wire::to(&corridor.runtime, postgres.port);
    let url = format!("postgres://bank@127.0.0.1:{}/postgres", wire.port);
    corridor.restart_with_bob(US, ("--database", &url), "");
    for fault in FAULTS {
        wire.fault.send_replace(fault);
        let wave = corridor.send_wave(None);
        corridor.assert_bob_pays(US);
        let answered = corridor.await_wave(wave, 15);
        assert!(answered == 0 || fault == Fault::Slow, "{fault:?}");
    }
    wire.fault.send_replace(Fault::None);
    eventually("it answers again", || corridor.firm(US).call("movements", None).0 == 200);
}

#[test]
fn an_outside_signer() {
    let mut corridor = Corridor::new();
    let faults = "test -e Slow && sleep 0.2; \
        for _ in $(seq 400); do test -e Hung || break; sleep 0.1; done; test -e Cut && exit 1";
    let payment = corridor.cent_from(NAMES[US]);
    corridor.wrap_key(&key_file(NAMES[US]), faults);
    corridor.restart_with_bob(US, ("", ""), "");
    for fault in FAULTS.map(|it| format!("{it:?}")) {
        corridor.folder.write(&fault, "");
        let wave = corridor.send_wave(Some(payment.clone()));
        corridor.assert_bob_pays(US);
        // A slow signer's calls are paid at its pace, for as long as it answers.
        if fault == "Slow" {
            corridor.folder.write("Cut", "");
        }
        corridor.await_wave(wave, 30);
        for it in FAULTS {
            _ = std::fs::remove_file(corridor.folder.path(format!("{it:?}")));
        }
        eventually("it pays again", || {
            corridor.firm(US).order("payments", &fault, payment.clone()).1["status"] == "applied"
        });
    }
}

/// An order lives for 30 s, and the connector asks for its outcome for 30 s more.
#[test]
fn the_validators() {
    let mut corridor = Corridor::new();
    corridor.restart_with_bob(US, ("", ""), "");
    let validator = corridor.localnet.as_ref().unwrap().validator_processes()[0];
    let send = |corridor: &Corridor| corridor.send_wave(Some(corridor.cent_from(NAMES[US])));
    signal("STOP", validator);
    let wave = send(&corridor);
    for _ in 0..10 {
        for (name, pause_ms) in [("CONT", 50), ("STOP", 450)] {
            signal(name, validator);
            std::thread::sleep(Duration::from_millis(pause_ms));
        }
    }
    signal("CONT", validator);
    assert_eq!(corridor.await_wave(wave, 60), CALLS);

    for name in ["STOP", "KILL"] {
        signal(name, validator);
        assert_eq!(corridor.await_wave(send(&corridor), 60), 0, "{name}");
    }
}

/// Two copies of that firm send 1,000, and the webhook answers none.
#[test]
fn one_firms_calls_are_bounded_at_the_banks_webhook() {
    let mut corridor = Corridor::new();
    let listener =
        corridor.runtime.block_on(async { tidewater_api::listen(([127, 0, 0, 1], 0).into()) });
    let (listener, open) = (listener.unwrap(), Arc::<Mutex<Vec<_>>>::default());
    let (url, sockets) = (format!("http://{}/", listener.local_addr().unwrap()), open.clone());
    corridor.runtime.spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            sockets.lock().unwrap().push(socket.into_std().unwrap());
        }
    });
    corridor.restart_with_bob(FX, ("--proposal-webhook", &url), "");
    let copies = [(); 2].map(|()| Connector::start(&corridor.folder, &corridor.options(US)));
    let payment = json!({ "to": BICS[FX], "amount": "0.01", "currency": "USD" });
    let batch = |name| {
        let item = |it| json!({ "reference": format!("{name}-{it}"), "payment": payment });
        Value::from_iter((0..500).map(item))
    };
    let count_open = || {
        let is_open = |mut it: &std::net::TcpStream| {
            std::io::copy(&mut it, &mut std::io::sink())
                .is_err_and(|it| it.kind() == std::io::ErrorKind::WouldBlock)
        };
        let mut open = open.lock().unwrap();
        open.retain(|it| is_open(it));
        open.len()
    };
    let most = std::thread::scope(|scope| {
        let calls = [0, 1].map(|it| {
            let (copy, batch) = (&copies[it], batch(it));
            scope.spawn(move || copy.call("payments/batch", Some(batch)))
        });
        let mut most = 0;
        while !calls.iter().all(|it| it.is_finished()) {
            most = count_open().max(most);
            std::thread::sleep(Duration::from_millis(100));
        }
        most
    });
    // A few may be closing.
    assert!((1..800).contains(&most), "{most} were open at once");
}
