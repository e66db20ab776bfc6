//! SHA-256 of many short messages at once.
//!
//! One hash is a chain of steps that each wait for the last, even with the processor's own SHA
//! instructions. With AVX-512, sixteen messages of any lengths go side by side in about the time
//! that those need for seven. Elsewhere they are hashed one by one, with the same result.
//!
//! The libraries that hash side by side want messages of one length, which transfers are not
//! (`journal/a-leaner-transfer.md`).

#[cfg(target_arch = "x86_64")]
mod in_step;
#[cfg(target_arch = "x86_64")]
mod lanes;
#[cfg(target_arch = "x86_64")]
mod turns;

use sha2::{Digest, Sha256};

/// The SHA-256 of each message, in order.
pub fn of_each(messages: &[&[u8]]) -> Vec<[u8; 32]> {
    #[cfg(target_arch = "x86_64")]
    if let Some(lanes) = lanes::Lanes::try_new().filter(|_| messages.len() >= turns::LEAST_BUSY) {
        return turns::hash(lanes, messages);
    }
    messages.iter().map(|message| Sha256::digest(message).into()).collect()
}

/// The same for messages of one length below 120 bytes, which is quicker still.
pub fn of_each_short<const SIZE: usize>(messages: &[[u8; SIZE]]) -> Vec<[u8; 32]> {
    let mut digests = Vec::<[u8; 32]>::with_capacity(messages.len());
    #[cfg(target_arch = "x86_64")]
    if let Some(lanes) = lanes::Lanes::try_new() {
        let stragglers = Some(messages.len() % lanes::COUNT).filter(|&it| it < turns::LEAST_BUSY);
        in_step::hash(lanes, &messages[..messages.len() - stragglers.unwrap_or(0)], &mut digests);
    }
    digests.extend(messages[digests.len()..].iter().map(|it| <[u8; 32]>::from(Sha256::digest(it))));
    digests
}
