//! Every digest is held against the `sha2` crate's.

use sha2::{Digest, Sha256};

fn assert_agreement(lengths: impl IntoIterator<Item = usize>) {
    let message = |length| rand::random_iter().take(length).collect::<Vec<u8>>();
    let messages: Vec<_> = lengths.into_iter().map(message).collect();
    let expected: Vec<[u8; 32]> = messages.iter().map(|it| Sha256::digest(it).into()).collect();
    let messages: Vec<_> = messages.iter().map(Vec::as_slice).collect();
    assert_eq!(tidewater_sha256::of_each(&messages), expected);
}

#[test]
fn every_length_is_padded_rightly_in_every_lane() {
    (0..300).for_each(|length| assert_agreement([length; 16]));
}

#[test]
fn any_number_of_uneven_messages_keep_their_order() {
    for count in (0..70).chain([190, 1_000]) {
        assert_agreement((0..count).map(|_| rand::random_range(0..4_500)));
        assert_agreement((0..count).map(|_| rand::random_range(0..130)));
    }
}

#[test]
fn a_message_that_outlasts_the_others_is_finished_from_any_of_its_blocks() {
    for (short, long) in (0..200).step_by(25).flat_map(|short| (0..330).map(move |it| (short, it)))
    {
        assert_agreement([long].into_iter().chain([short; 15]));
    }
}

#[test]
fn short_messages_of_one_length_agree_in_any_number() {
    fn check<const SIZE: usize>() {
        let message = |number: usize| std::array::from_fn(|place| (31 * number + 7 * place) as u8);
        for count in 0..50 {
            let messages: Vec<[u8; SIZE]> = (0..count).map(message).collect();
            let expected = messages.iter().map(|it| <[u8; 32]>::from(Sha256::digest(it)));
            assert_eq!(tidewater_sha256::of_each_short(&messages), Vec::from_iter(expected));
        }
    }
    let sizes = [check::<0>, check::<32>, check::<55>, check::<56>, check::<65>, check::<119>];
    sizes.into_iter().for_each(|check| check());
}
