//! Whoever makes the API work pays for it, in time and in memory, and nobody else does.

mod frames;

use std::io::{BufRead, BufReader, ErrorKind, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpStream};
use std::thread;
use std::time::{Duration, Instant};

use socket2::{Domain, SockRef, Socket, Type};
use tidewater_api::{Credential, Limits};
use tidewater_node::NodeConfig;

use self::frames::{DATA, HEADERS, MAX_FRAME_BYTES, Rude, UNKNOWN};
use crate::harness::{Folder, Process, curl, eventually, free_ports};

const CONFIG: &str = "localnet/validator-0/node.toml";
const TOKEN: &str = "secret";
/// 1,000 units of overhead a second, which pay for 2 MiB.
const STRANGER: Limits = Limits { transfers_per_s: 800, ..Limits::STRANGER };
/// The longest wait for a receipt (P6).
const PROMISED: Duration = Duration::from_secs(10);
/// A message of so many empty fields has 1 MiB.
const MOST_FIELDS: usize = 1 << 19;

struct Target {
    validator: Process,
    address: SocketAddr,
    _folder: Folder,
}

impl Target {
    fn start() -> Self {
        let folder = Folder::new();
        drop(folder.localnet(1));
        let mut config = NodeConfig::read(&folder.path(CONFIG)).unwrap();
        config.api.anonymous = Some(STRANGER);
        let limits = Limits { calls: 16, ..Limits::CREDENTIAL };
        config.api.clients = vec![Credential::new("bank", TOKEN, limits)];
        config.write(&folder.path(CONFIG)).unwrap();
        let (validator, ready) = (folder.node(CONFIG), format!("{}/ready", config.admin.listen));
        eventually("it is ready", || curl(&ready, &[], None).0 == 200);
        Self { validator, address: config.api.listen, _folder: folder }
    }

    fn connect(&self) -> TcpStream {
        TcpStream::connect(self.address).unwrap()
    }

    /// On loopback, a stranger is an address and a port. A process that another test is starting
    /// holds all our sockets for a moment, so the port's last connection may not have ended yet.
    fn connect_from(&self, port: u16) -> TcpStream {
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        socket.set_reuse_address(true).unwrap();
        socket.bind(&SocketAddr::from((Ipv4Addr::LOCALHOST, port)).into()).unwrap();
        eventually("the port is free", || match socket.connect(&self.address.into()) {
            Err(error) if error.kind() == ErrorKind::AddrNotAvailable => false,
            outcome => outcome.map(|()| true).unwrap(),
        });
        socket.into()
    }

    fn resident_mib(&self) -> usize {
        let status = std::fs::read_to_string(format!("/proc/{}/status", self.validator.0.id()));
        let status = status.unwrap();
        let line = status.lines().find_map(|line| line.strip_prefix("VmRSS:")).unwrap();
        line.trim_end_matches("kB").trim().parse::<usize>().unwrap() >> 10
    }
}

#[track_caller]
fn assert_is_served(mut socket: TcpStream, headers: &str) {
    socket.set_read_timeout(Some(PROMISED)).unwrap();
    write!(socket, "GET /v1/status HTTP/1.1\r\n{headers}\r\n").unwrap();
    let line = BufReader::new(socket).lines().next().unwrap().expect("an answer in time");
    assert_eq!(line, "HTTP/1.1 200 OK");
}

/// The attacks that use it cost three seconds of a stranger's overhead, of which the first is free.
#[track_caller]
fn assert_is_slowed(attack: impl FnOnce()) {
    let started = Instant::now();
    attack();
    assert!(started.elapsed() > Duration::from_millis(1_500), "{:?}", started.elapsed());
}

#[test]
fn small_frames_that_wait_to_be_read_keep_no_large_buffers_alive() {
    let target = Target::start();
    let mut rude = Rude::open(target.connect());
    rude.call(1, "Submit", Some(TOKEN));
    // Their refusals cannot be sent, so the call reads no further.
    for _ in 0..2 {
        rude.send_empty_fields(1, 1, false);
        thread::sleep(Duration::from_millis(100));
    }
    let before_mib = target.resident_mib();
    for _ in 0..8_000 {
        rude.send(DATA, 0, 1, &[0; 256]);
        rude.send(UNKNOWN, 0, 0, &[0; 16_000]);
    }
    rude.ping();
    let grown_mib = target.resident_mib().saturating_sub(before_mib);
    assert!(grown_mib < 32, "2 MiB that wait hold {grown_mib} MiB");
}

#[test]
fn refused_requests_keep_no_trailers() {
    let target = Target::start();
    let before_mib = target.resident_mib();
    let attack = |_| {
        let mut rude = Rude::open(target.connect());
        (1..256).step_by(2).for_each(|stream| rude.be_refused(stream));
        (1..256).step_by(2).for_each(|stream| rude.send_trailers(stream));
        rude.ping();
        rude
    };
    let _connections: Vec<_> = (0..8).map(attack).collect();
    let grown_mib = target.resident_mib().saturating_sub(before_mib);
    assert!(grown_mib < 48, "eight connections hold {grown_mib} MiB");
}

/// Over HTTP/2, the heads of 128 ended calls can wait on a connection that is not read.
#[test]
fn the_head_of_an_answer_is_small_whatever_the_request_holds() {
    let target = Target::start();
    let mut socket = target.connect();
    let (path, encoding) = ("/tidewater.v1.Tidewater/GetStatus", "{".repeat(16_000));
    write!(socket, "POST {path} HTTP/1.1\r\ngrpc-encoding: {encoding}\r\n\r\n").unwrap();
    let lines = BufReader::new(socket).lines().map(Result::unwrap);
    let head: String = lines.take_while(|line| !line.is_empty()).collect();
    assert!(head.contains("grpc-status: 12") && head.len() < 2_000, "{} bytes", head.len());
}

#[test]
fn requests_that_never_end_are_refused_once_they_hold_their_clients_share_of_memory() {
    let target = Target::start();
    let head = format!("authorization: Bearer {TOKEN}\r\ncontent-length: {}\r\n", (2 << 20) + 1);
    let request = format!("POST /v1/transfers HTTP/1.1\r\n{head}\r\n{}", " ".repeat(2 << 20));
    let sockets: Vec<_> = (0..16).map(|_| target.connect()).collect();
    for mut socket in &sockets {
        // The refusal closes the connection.
        _ = socket.write_all(request.as_bytes());
        socket.set_nonblocking(true).unwrap();
    }
    let is_waiting = |socket: &&TcpStream| {
        socket.peek(&mut [0]).is_err_and(|it| it.kind() == std::io::ErrorKind::WouldBlock)
    };
    eventually("they hold 24 MiB at most", || sockets.iter().filter(is_waiting).count() <= 12);
    assert_is_served(target.connect(), "");
}

#[test]
fn a_stranger_who_sends_half_a_million_empty_transfers_shuts_nobody_out() {
    let (target, port) = (Target::start(), free_ports());
    let mut rude = Rude::open(target.connect_from(port));
    rude.call(1, "Submit", None);
    rude.send_empty_fields(1, MOST_FIELDS, true);
    while rude.wait_for(HEADERS) & 1 == 0 {}
    SockRef::from(&rude.socket).set_linger(Some(Duration::ZERO)).unwrap();
    drop(rude);

    assert_is_served(target.connect(), "");
    assert_is_served(target.connect_from(port), &format!("authorization: Bearer {TOKEN}\r\n"));
}

#[test]
fn a_stranger_whose_request_comes_byte_by_byte_shuts_nobody_out() {
    let target = Target::start();
    let mut socket = target.connect();
    thread::spawn(move || {
        let chunks = "1\r\n \r\n".repeat(1 << 20);
        let request =
            format!("POST /v1/transfers HTTP/1.1\r\ntransfer-encoding: chunked\r\n\r\n{chunks}");
        socket.write_all(request.as_bytes())
    });
    thread::sleep(Duration::from_secs(2));
    assert_is_served(target.connect(), "");
}

#[test]
fn requests_with_a_false_token_slow_their_sender_down() {
    let target = Target::start();
    let mut rude = Rude::open(target.connect());
    assert_is_slowed(|| {
        for stream in (1..6_000).step_by(2) {
            rude.call(stream, "GetStatus", Some("guess"));
            rude.wait_for(HEADERS);
        }
    });
}

#[test]
fn a_large_request_is_paid_for_before_it_is_decoded() {
    let target = Target::start();
    let mut rude = Rude::open(target.connect());
    assert_is_slowed(|| {
        for stream in (1..12).step_by(2) {
            rude.call(stream, "GetBatches", None);
            rude.send_empty_fields(stream, MOST_FIELDS, true);
            rude.wait_for(HEADERS);
        }
    });
}

#[test]
fn bytes_that_belong_to_no_call_slow_their_sender_down() {
    let target = Target::start();
    let mut rude = Rude::open(target.connect());
    assert_is_slowed(|| {
        (0..384).for_each(|_| rude.send(UNKNOWN, 0, 0, &[0; MAX_FRAME_BYTES]));
        rude.ping();
    });
}
