//! One lying validator's message, decoded and then handled by running validators.
//!
//! An input is a moment, the liar, and the message. Whatever decodes must encode to the same
//! bytes, and the validators must still execute every transfer, in the same order.

use std::collections::BTreeMap;

use tidewater_protocol::{Position, ValidatorIndex, codec};
use tidewater_validator::Message;

use crate::cluster::{Cluster, LOG_LENGTH, NETWORK};

const EXAMPLES_OF_A_KIND: usize = 8;

/// How many messages are sent before the lie, and who tells it.
type Lie = (u16, u8, Message);

/// What honest validators say, some of each kind, from all over the story.
pub fn examples() -> Vec<Vec<u8>> {
    let mut by_kind = BTreeMap::<_, Vec<Lie>>::new();
    let mut moments = 0..;
    Cluster::run(&mut |sender, message| {
        let lie = (moments.next()?, sender.0 as u8, message.clone());
        by_kind.entry(message.kind()).or_default().push(lie);
        None
    });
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
    let (moment, liar, message) = lie;
    let liar = ValidatorIndex(u16::from(liar) % NETWORK.committee.size() as u16);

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
