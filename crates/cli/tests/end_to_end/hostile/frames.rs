//! Just enough HTTP/2 to be rude.

use std::io::{Read, Write};
use std::net::TcpStream;

pub const DATA: u8 = 0;
pub const HEADERS: u8 = 1;
const SETTINGS: u8 = 4;
const PING: u8 = 6;
const WINDOW_UPDATE: u8 = 8;
/// No frame has this type, so a server must ignore it.
pub const UNKNOWN: u8 = 0xee;
const END_STREAM_OR_ACK: u8 = 1;
const END_HEADERS: u8 = 4;
pub const MAX_FRAME_BYTES: usize = 16 << 10;

/// A connection that leaves the server no room to send the body of any answer.
pub struct Rude {
    pub socket: TcpStream,
    window_bytes: usize,
}

impl Rude {
    pub fn open(mut socket: TcpStream) -> Self {
        socket.set_nodelay(true).unwrap();
        socket.write_all(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n").unwrap();
        let mut this = Self { socket, window_bytes: 65_535 };
        this.send(SETTINGS, 0, 0, &[0, 4, 0, 0, 0, 0]);
        this.wait_for(WINDOW_UPDATE);
        this.send(SETTINGS, END_STREAM_OR_ACK, 0, &[]);
        this
    }

    pub fn call(&mut self, stream: u32, method: &str, token: Option<&str>) {
        let path = format!("/tidewater.v1.Tidewater/{method}");
        let token = token.map(|token| format!("Bearer {token}"));
        let fields = [(":method", "POST"), (":scheme", "http"), (":path", &path)].into_iter();
        let fields = fields.chain([("content-type", "application/grpc")]);
        let fields = fields.chain(token.as_deref().map(|token| ("authorization", token)));
        self.send_head(stream, fields);
    }

    /// Begins a request that is refused with a body, for which there is no room.
    pub fn be_refused(&mut self, stream: u32) {
        let fields = [(":method", "POST"), (":scheme", "http"), (":path", "/")].into_iter();
        self.send_head(stream, fields.chain([("authorization", "guess")]));
        self.wait_for(HEADERS);
    }

    /// One field, and 1,900 references to it of a byte each, which take 100 bytes each in memory.
    pub fn send_trailers(&mut self, stream: u32) {
        let fields = [&[0x40, 1, b'a', 1, b'b'][..], &[0xbe; 1_900]].concat();
        self.send(HEADERS, END_HEADERS | END_STREAM_OR_ACK, stream, &fields);
    }

    fn send_head<'a>(&mut self, stream: u32, fields: impl Iterator<Item = (&'a str, &'a str)>) {
        let text = |text: &str| [&[text.len() as u8], text.as_bytes()].concat();
        let head = fields.flat_map(|(name, value)| [vec![0], text(name), text(value)].concat());
        self.send(HEADERS, END_HEADERS, stream, &head.collect::<Vec<_>>());
    }

    /// Sends a gRPC message of `count` empty strings in its first field.
    pub fn send_empty_fields(&mut self, stream: u32, count: usize, is_last: bool) {
        let message = [&[0][..], &(2 * count as u32).to_be_bytes(), &[10, 0].repeat(count)];
        for piece in message.concat().chunks(MAX_FRAME_BYTES) {
            while self.window_bytes < piece.len() {
                self.wait_for(WINDOW_UPDATE);
            }
            self.window_bytes -= piece.len();
            self.send(DATA, 0, stream, piece);
        }
        if is_last {
            self.send(DATA, END_STREAM_OR_ACK, stream, &[]);
        }
    }

    /// Returns once the server has read all that was sent.
    pub fn ping(&mut self) {
        self.send(PING, 0, 0, &[0; 8]);
        while self.wait_for(PING) != END_STREAM_OR_ACK {}
    }

    pub fn send(&mut self, kind: u8, flags: u8, stream: u32, payload: &[u8]) {
        let size = (payload.len() as u32).to_be_bytes();
        let frame = [&size[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat();
        self.socket.write_all(&frame).unwrap();
    }

    /// Reads up to a frame of this kind, and gives its flags.
    pub fn wait_for(&mut self, wanted: u8) -> u8 {
        loop {
            let mut head = [0; 9];
            self.socket.read_exact(&mut head).unwrap();
            let [high, middle, low, kind, flags, stream @ ..] = head;
            let mut payload = vec![0; u32::from_be_bytes([0, high, middle, low]) as usize];
            self.socket.read_exact(&mut payload).unwrap();
            if kind == WINDOW_UPDATE && stream == [0; 4] {
                self.window_bytes += u32::from_be_bytes(payload.try_into().unwrap()) as usize;
            }
            if kind == wanted {
                return flags;
            }
        }
    }
}
