//! SHA-256 of many short messages at once.
//!
//! One hash is a chain of steps that each wait for the last, even with the processor's own SHA
//! instructions. With AVX-512, sixteen messages of any lengths go side by side in about the time
//! that those need for six. Elsewhere they are hashed one by one, with the same result.

#[cfg(target_arch = "x86_64")]
mod lanes;
#[cfg(target_arch = "x86_64")]
mod padding;

use sha2::{Digest, Sha256};

/// The SHA-256 of each message, in order.
pub fn of_each(messages: &[impl AsRef<[u8]>]) -> Vec<[u8; 32]> {
    #[cfg(target_arch = "x86_64")]
    if let Some(lanes) = lanes::Lanes::try_new() {
        return side_by_side(lanes, messages.iter().map(AsRef::as_ref).enumerate().collect());
    }
    messages.iter().map(|message| Sha256::digest(message).into()).collect()
}

#[cfg(target_arch = "x86_64")]
fn side_by_side(lanes: lanes::Lanes, mut messages: Vec<(usize, &[u8])>) -> Vec<[u8; 32]> {
    /// With fewer lanes in use, one by one is quicker.
    const LEAST_BUSY_LANES: usize = 6;

    // A group takes as long as its longest message. The longest of all are the least alike, so
    // they are the ones left over.
    messages.sort_unstable_by_key(|(_, message)| message.len());
    let mut digests = vec![[0; 32]; messages.len()];
    for group in messages.chunks(lanes::COUNT) {
        if group.len() < LEAST_BUSY_LANES {
            group.iter().for_each(|&(at, message)| digests[at] = Sha256::digest(message).into());
        } else {
            let inputs = std::array::from_fn(|lane| group.get(lane).map_or(&[][..], |it| it.1));
            group.iter().zip(lanes.hash(inputs)).for_each(|(&(at, _), it)| digests[at] = it);
        }
    }
    digests
}
