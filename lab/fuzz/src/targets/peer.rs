//! One lying validator's message, decoded and then handled by running validators.
//!
//! An input is a moment, the liar, and the message. Whatever decodes must encode to the same
//! bytes, and the validators must still execute every transfer, in the same order.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::LazyLock;

use tidewater_protocol::{Position, Signature, ValidatorIndex, codec};
use tidewater_validator::Message;

use crate::cluster::{Cluster, LOG_LENGTH, NETWORK};

const EXAMPLES_OF_A_KIND: usize = 8;

/// How many messages are sent before the lie, and who tells it.
type Lie = (u16, u8, Message);

/// All that is said when nobody lies.
static TRUTHS: LazyLock<Vec<Lie>> = LazyLock::new(|| {
    let mut truths = Vec::new();
    Cluster::run(&mut |sender, message| {
        truths.push((truths.len() as u16, sender.0 as u8, message.clone()));
        None
    });
    truths
});

/// The kinds of message that hold no signature but their sender's.
const SIGNED_ALONE: [&str; 4] = ["vote", "commit-vote", "share", "result-shares"];

/// The moment at which a signature is first sent, and who could have made it at any time.
type Origin = (u16, Option<u8>);

static ORIGINS: LazyLock<BTreeMap<Vec<u8>, Origin>> = LazyLock::new(|| {
    let mut origins = BTreeMap::new();
    for (moment, sender, message) in TRUTHS.iter().rev() {
        let origin = (*moment, SIGNED_ALONE.contains(&message.kind()).then_some(*sender));
        let bytes = codec::encode(message);
        origins.extend(signatures_in(&bytes).map(|place| (bytes[place].to_vec(), origin)));
    }
    origins
});

/// Where there is something like a stand-in signature: eight bytes, and then only zeros.
fn signatures_in(bytes: &[u8]) -> impl Iterator<Item = Range<usize>> {
    let windows = bytes.windows(size_of::<Signature>()).enumerate();
    let found =
        windows.filter(|(_, window)| window[7] != 0 && window[8..].iter().all(|&byte| byte == 0));
    found.map(|(start, _)| start..start + 8)
}

/// Every run is the same story, so the fuzzer knows signatures before they are made, and an old
/// corpus holds those of other stories. A real liar has only its own key. So a lie waits until the
/// others' signatures in it have been made, and any that never are get spoiled.
fn without_forgery(input: &[u8], liar: u8) -> Option<(u16, Message)> {
    let (mut bytes, mut earliest) = (input.to_vec(), 0);
    for place in signatures_in(input) {
        match ORIGINS.get(&input[place.clone()]) {
            Some((_, owner)) if *owner == Some(liar) => {}
            Some((moment, _)) => earliest = earliest.max(*moment),
            None => bytes[place].reverse(),
        }
    }
    let (moment, _, message): Lie = codec::decode(&bytes).ok()?;
    Some((moment.max(earliest), message))
}

/// Some messages of each kind, from all over the story.
pub fn examples() -> Vec<Vec<u8>> {
    let mut by_kind = BTreeMap::<_, Vec<Lie>>::new();
    TRUTHS.iter().for_each(|truth| by_kind.entry(truth.2.kind()).or_default().push(truth.clone()));
    assert!(by_kind.contains_key("snapshot"), "the story reaches its end the long way");
    let spread = |lies: Vec<Lie>| {
        let step = lies.len().div_ceil(EXAMPLES_OF_A_KIND);
        lies.into_iter().step_by(step)
    };
    by_kind.into_values().flat_map(spread).map(|lie| codec::encode(&lie)).collect()
}

pub fn run(input: &[u8]) -> bool {
    let Ok(lie) = codec::decode::<Lie>(input) else { return false };
    assert_eq!(codec::encode(&lie), input, "a message has one encoding");
    let liar = lie.1 % NETWORK.committee.size() as u8;
    let Some((moment, message)) = without_forgery(input, liar) else { return false };
    let liar = ValidatorIndex(liar.into());

    let mut moments = 0_u32..;
    let is_time = |now| now == u32::from(moment);
    let cluster =
        Cluster::run(&mut |_, _| is_time(moments.next()?).then(|| (liar, message.clone())));
    for position in (0..LOG_LENGTH.0).map(Position) {
        let entries =
            cluster.members.iter().flat_map(|member| member.replica.reader.entry(position));
        let entries: Vec<_> = entries.map(|entry| entry.receipt.inclusion).collect();
        assert!(entries.windows(2).all(|pair| pair[0] == pair[1]), "the logs differ");
    }
    true
}
