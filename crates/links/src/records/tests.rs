//! The other end is rustls, as in earlier releases, or a peer that writes what it likes.

use std::time::Duration;

use rand::{RngExt, SeedableRng};
use tidewater_protocol::Lane;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use super::reader::LEAST_RECORDS_PER_KEY;
use super::*;
use crate::socket::transport;
use crate::tls::Identity;

/// The dialler's end, and the listener's.
async fn session() -> [Stream; 2] {
    let [caller, callee] = [0, 1].map(|it| Identity::new([7; 32], &[it; 32]).unwrap());
    let key_of = |it: &Identity| it.public_key().try_into().unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let near = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    let (far, _) = listener.accept().await.unwrap();
    let connector = caller.connector(key_of(&callee), Lane::Batches).unwrap();
    let acceptor = callee.acceptor([key_of(&caller)]).unwrap();
    let [near, far] = [near, far].map(|it| transport(it).unwrap());
    let (near, far) = tokio::join!(connector.connect(near), acceptor.accept(far));
    [near.unwrap(), far.unwrap().2]
}

async fn both_ways_round() -> [[Stream; 2]; 2] {
    let [dialler, listener] = session().await;
    [session().await, [listener, dialler]]
}

/// Messages of all sizes, many of them at the edges of a record and of the buffer.
fn messages(seed: u64) -> Vec<Vec<u8>> {
    let mut random = rand::rngs::StdRng::seed_from_u64(seed);
    let message = |_| {
        let size_bytes = match random.random_range(0..4) {
            0 => random.random_range(0..200_000),
            1 => MAX_CONTENT_BYTES * random.random_range(1..=9) + random.random_range(0..3) - 1,
            _ => random.random_range(0..300),
        };
        let mut bytes = vec![0; size_bytes];
        // Zeros at the end of a record must not pass for padding.
        random.fill(&mut bytes[..size_bytes / 2]);
        bytes
    };
    (0..150).map(message).collect()
}

async fn expect(reader: &mut (impl AsyncReadExt + Unpin), bytes: &[u8]) {
    let mut read = vec![0; bytes.len()];
    reader.read_exact(&mut read).await.unwrap();
    assert!(read == bytes);
}

async fn send(stream: &mut (impl AsyncWriteExt + Unpin), bytes: &[u8]) {
    stream.write_all(bytes).await.unwrap();
    stream.flush().await.unwrap();
}

fn refresh_keys(stream: &mut Stream) {
    match stream {
        Stream::Client(it) => it.get_mut().1.refresh_traffic_keys().unwrap(),
        Stream::Server(it) => it.get_mut().1.refresh_traffic_keys().unwrap(),
    }
}

#[tokio::test]
async fn rustls_reads_what_we_write_and_the_other_way_round_while_our_keys_change() {
    for (seed, [ours, theirs]) in (0..).zip(both_ways_round().await) {
        let ((mut reader, mut writer), sent) = (take_over(ours).unwrap(), messages(seed));
        let ((mut their_reader, mut their_writer), all) = (tokio::io::split(theirs), sent.concat());
        writer.records_per_key = 7;
        tokio::join!(
            async {
                for group in sent.chunks(3) {
                    writer.write(group.iter().map(Vec::as_slice)).await.unwrap();
                }
            },
            async {
                for message in &sent {
                    send(&mut their_writer, message).await;
                }
            },
            expect(&mut their_reader, &all),
            expect(&mut reader, &all),
        );
    }
}

#[tokio::test]
async fn both_of_our_ends_change_keys_without_losing_a_byte() {
    let [(_, mut writer), (mut reader, _kept)] = session().await.map(|it| take_over(it).unwrap());
    writer.records_per_key = LEAST_RECORDS_PER_KEY;
    for count in 0..3 * LEAST_RECORDS_PER_KEY {
        writer.write([&count.to_be_bytes()[..]].into_iter()).await.unwrap();
        assert_eq!(reader.read_u64().await.unwrap(), count);
    }
}

#[tokio::test]
async fn a_peers_new_key_is_followed_and_answered_unless_it_comes_too_soon() {
    for [ours, mut theirs] in both_ways_round().await {
        let (mut reader, mut writer) = take_over(ours).unwrap();
        for _ in 0..2 {
            for _ in 0..LEAST_RECORDS_PER_KEY {
                tokio::join!(send(&mut theirs, b"old"), expect(&mut reader, b"old"));
            }
            refresh_keys(&mut theirs);
            tokio::join!(send(&mut theirs, b"new"), expect(&mut reader, b"new"));
            writer.write([&b"answer"[..]].into_iter()).await.unwrap();
            expect(&mut theirs, b"answer").await;
        }
        refresh_keys(&mut theirs);
        send(&mut theirs, b"newer").await;
        assert!(reader.read_u8().await.is_err());
    }
}

#[tokio::test]
async fn what_came_before_the_takeover_is_not_lost_wherever_it_was_cut() {
    let sent = Vec::from_iter((0..40_000_u32).map(|it| (it % 251) as u8));
    for read_bytes in [0, 8, MAX_CONTENT_BYTES, MAX_CONTENT_BYTES + 1, sent.len()] {
        let [mut theirs, mut ours] = session().await;
        tokio::join!(send(&mut theirs, &sent), expect(&mut ours, &sent[..read_bytes]));
        let (mut reader, _kept) = take_over(ours).unwrap();
        send(&mut theirs, b"later").await;
        expect(&mut reader, &[&sent[read_bytes..], b"later"].concat()).await;
    }
}

/// rustls has answered with a new key of ours, whose count would fit the old key's used nonces.
#[tokio::test]
async fn a_session_whose_keys_have_changed_already_is_not_taken_over() {
    let [mut theirs, mut ours] = session().await;
    refresh_keys(&mut theirs);
    tokio::join!(send(&mut theirs, b"first"), expect(&mut ours, b"first"));
    send(&mut ours, b"answer").await;
    assert!(take_over(ours).is_err());
}

/// A peer that has the session's key, and a reader of what it writes.
async fn forger() -> (TcpStream, Key, (Reader, Writer)) {
    let [Stream::Client(theirs), ours] = session().await else { unreachable!() };
    let (transport, session) = theirs.into_inner();
    let (socket, _, [secret, _]) = transport.into_parts().unwrap();
    let key = Key::resume(secret, session.dangerous_extract_secrets().unwrap().tx).unwrap();
    (socket, key, take_over(ours).unwrap())
}

fn record(key: &mut Key, kind: u8, content: &[u8]) -> Vec<u8> {
    let mut record = [&[0; HEADER_BYTES], content, &[0; 1 + TAG_BYTES]].concat();
    key.seal(kind, &mut record);
    record
}

#[tokio::test]
async fn records_may_come_a_byte_at_a_time() {
    let (mut socket, mut key, (mut reader, _kept)) = forger().await;
    let first = record(&mut key, DATA, &[1, 0]);
    let trickle = async {
        for byte in [first, record(&mut key, DATA, &[2])].concat() {
            send(&mut socket, &[byte]).await;
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    };
    tokio::join!(trickle, expect(&mut reader, &[1, 0, 2]));
}

#[tokio::test]
async fn nothing_is_read_of_a_record_that_is_changed_anywhere_or_of_any_after_it() {
    for place in 0..HEADER_BYTES + 4 + 1 + TAG_BYTES {
        let (mut socket, mut key, (mut reader, _kept)) = forger().await;
        let mut records = [b"good", b"evil", b"next"].map(|it| record(&mut key, DATA, it));
        records[1][place] ^= 1 << (place % 8);
        send(&mut socket, &records.concat()).await;
        socket.shutdown().await.unwrap();
        expect(&mut reader, b"good").await;
        for _ in 0..3 {
            assert!(reader.read_u8().await.is_err(), "{place}");
        }
    }
}

#[tokio::test]
async fn what_no_validator_sends_ends_the_connection() {
    let cases: [fn(&mut Key) -> Vec<u8>; _] = [
        |key| record(key, DATA, b""),
        |key| record(key, 0, &[1, DATA, 0]),
        |key| record(key, DATA, &[1; MAX_CONTENT_BYTES + 1]),
        |key| record(key, HANDSHAKE, &[4, 0, 0, 0]),
        |key| record(key, HANDSHAKE, &key_update(false)),
        |key| record(key, ALERT, &[2]),
        |key| record(key, ALERT, &[1, 0]),
        |key| record(key, 20, &[1]),
        // One record is left out.
        |key| [b"1", b"2"].map(|it| record(key, DATA, it))[1].clone(),
        |_| vec![DATA, 3, 3, 0, 0],
        |_| vec![DATA, 3, 3, 255, 255],
        |_| vec![ALERT, 3, 3, 0, 2, 1, 0],
    ];
    for (number, case) in cases.into_iter().enumerate() {
        let (mut socket, mut key, (mut reader, _kept)) = forger().await;
        send(&mut socket, &[case(&mut key), record(&mut key, DATA, b"next")].concat()).await;
        assert!(reader.read_u8().await.is_err(), "{number}");
    }
}

#[tokio::test]
async fn random_records_give_an_error_or_their_content() {
    for seed in 0..100 {
        let (mut socket, mut key, (mut reader, _kept)) = forger().await;
        let (mut random, mut content) = (rand::rngs::StdRng::seed_from_u64(seed), Vec::new());
        let mut bytes = Vec::new();
        for _ in 0..random.random_range(0..5) {
            let part = vec![random.random(); random.random_range(1..3_000)];
            bytes.extend(record(&mut key, DATA, &part));
            content.extend(part);
        }
        bytes.extend(&HEADER_START[..random.random_range(0..=3)]);
        bytes.extend((0..random.random_range(0..300)).map(|_| random.random_range(0..4_u8)));
        send(&mut socket, &bytes).await;
        socket.shutdown().await.unwrap();
        let mut read = Vec::new();
        assert!(reader.read_to_end(&mut read).await.is_err());
        assert!(read == content, "{seed}");
    }
}
