//! The part of an account that changes, and its 20 bytes in a row.
//!
//! A row has only the low bits of the counts, and does not say where the latest debit is. The few
//! accounts that need more are *busy*, and have 13 more bytes outside their row.

use bytemuck::{Pod, Zeroable};
use tidewater_protocol::Position;

/// An account becomes busy with this many credits in a row. So a walk from one debit to the one
/// before passes at most this many credits, whatever strangers send (E23).
pub(crate) const BUSY_CREDITS: u8 = 63;
/// It also does when its count needs more than these bits.
const LOW_BITS: u32 = 20;
/// The other bits of a count, which is never above the log's length.
const HIGH_BITS: u32 = 48 - LOW_BITS;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Standing {
    pub balance: u64,
    /// One past the position of the account's latest movement, or zero if there was none.
    pub statement_end: Position,
    /// How many positions have moved it (E19).
    pub count: u64,
    /// How many positions have debited it (E23), or are rejections that it keeps (E33).
    pub debits: u64,
    pub trail: Trail,
}

/// How to find an account's latest debit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Trail {
    /// Walk back over this many credits.
    Credits(u8),
    /// It is busy. Walk back from the movement just before this position: its latest debit, or the
    /// credit with which it became busy.
    Busy(Position),
}

impl Default for Trail {
    fn default() -> Self {
        Self::Credits(0)
    }
}

/// What a row holds of a [`Standing`]. Numbers are little-endian.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
pub(crate) struct Packed {
    balance: u64,
    /// The statement's end in 48 bits, enough for 178 years at 50,000 transfers a second. Then come
    /// the low bits of the count and those of the debits, which go on in `last`.
    middle: u64,
    /// Its top byte has the credits in a row, or [`BUSY_CREDITS`]. The top two bits are free, to mark
    /// an account that has holds or a policy in another table.
    last: u32,
}

/// The rest of a busy account's [`Standing`].
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct Busy {
    high_counts: [u8; 7],
    debits_end: [u8; 6],
}

#[inline]
fn widen<const N: usize>(bytes: [u8; N]) -> u64 {
    let mut wide = [0; 8];
    wide[..N].copy_from_slice(&bytes);
    u64::from_le_bytes(wide)
}

#[inline]
fn low_bytes<const N: usize>(number: u64) -> [u8; N] {
    *number.to_le_bytes().first_chunk().expect("they are at most eight")
}

/// The lowest `bits` of two numbers, side by side.
#[inline]
fn pair<const N: usize>([first, second]: [u64; 2], bits: u32) -> [u8; N] {
    low_bytes((first % (1 << bits)) | (second << bits))
}

#[inline]
fn unpair<const N: usize>(bytes: [u8; N], bits: u32) -> [u64; 2] {
    [widen(bytes) % (1 << bits), widen(bytes) >> bits]
}

impl Packed {
    #[inline]
    pub fn balance(&self) -> u64 {
        u64::from_le(self.balance)
    }

    #[inline]
    pub fn set_balance(&mut self, balance: u64) {
        self.balance = balance.to_le();
    }

    #[inline]
    pub fn statement_end(&self) -> Position {
        Position(u64::from_le(self.middle) % (1 << 48))
    }

    #[inline]
    fn marks(&self) -> u8 {
        (u32::from_le(self.last) >> 24) as u8
    }

    #[inline]
    pub fn is_busy(&self) -> bool {
        self.marks() == BUSY_CREDITS
    }

    /// It asks for the `rest` only if the account is busy.
    #[inline]
    pub fn unpack(&self, rest: impl FnOnce() -> Busy) -> Standing {
        let counts = u64::from_le(self.middle) >> 48 | u64::from(u32::from_le(self.last)) << 16;
        let [count, debits] = [counts, counts >> LOW_BITS].map(|it| it % (1 << LOW_BITS));
        let mut standing = Standing {
            balance: self.balance(),
            statement_end: self.statement_end(),
            count,
            debits,
            trail: Trail::Credits(self.marks()),
        };
        if self.is_busy() {
            let rest = rest();
            let [count, debits] = unpair(rest.high_counts, HIGH_BITS);
            standing.count |= count << LOW_BITS;
            standing.debits |= debits << LOW_BITS;
            standing.trail = Trail::Busy(Position(widen(rest.debits_end)));
        }
        standing
    }
}

impl Standing {
    /// After one more movement, which ends at `end` and leaves `balance`.
    #[inline]
    pub fn moved(self, end: Position, balance: u64, is_debit: bool) -> Self {
        // No count is ever above the log's length.
        assert!(end.0 < 1 << 48, "the log has outgrown the accounts' rows");
        let (count, debits) = (self.count + 1, self.debits + u64::from(is_debit));
        let trail = match self.trail {
            Trail::Busy(_) if !is_debit => self.trail,
            Trail::Credits(_) if is_debit && count < 1 << LOW_BITS => Trail::Credits(0),
            Trail::Credits(credits) if credits + 1 < BUSY_CREDITS && count < 1 << LOW_BITS => {
                Trail::Credits(credits + 1)
            }
            _ => Trail::Busy(end),
        };
        Self { balance, statement_end: end, count, debits, trail }
    }

    /// After a rejection that it keeps among its debits, and that ends at `end` (E33). That is on no
    /// statement, so only a busy account's trail can lead to it.
    pub fn keeping(self, end: Position) -> Self {
        Self { debits: self.debits + 1, trail: Trail::Busy(end), ..self }
    }

    /// One past the latest position that has changed it.
    #[inline]
    pub fn changes_end(&self) -> Position {
        self.statement_end.max(self.debits_end())
    }

    /// One past a movement after which there is no debit, and before which one is near, if any is.
    #[inline]
    pub fn debits_end(&self) -> Position {
        match self.trail {
            Trail::Credits(_) => self.statement_end,
            Trail::Busy(end) => end,
        }
    }

    #[inline]
    pub fn pack(&self) -> (Packed, Option<Busy>) {
        let (marks, rest) = match self.trail {
            Trail::Credits(credits) => (credits, None),
            Trail::Busy(end) => {
                let high_counts =
                    pair([self.count, self.debits].map(|it| it >> LOW_BITS), HIGH_BITS);
                (BUSY_CREDITS, Some(Busy { high_counts, debits_end: low_bytes(end.0) }))
            }
        };
        let [count, debits] = [self.count, self.debits].map(|it| it % (1 << LOW_BITS));
        let counts = count | debits << LOW_BITS;
        let packed = Packed {
            balance: self.balance.to_le(),
            middle: (self.statement_end.0 | counts << 48).to_le(),
            last: ((counts >> 16) as u32 | u32::from(marks) << 24).to_le(),
        };
        (packed, rest)
    }

    /// Appends its 20 bytes, and 13 more if it is busy.
    #[inline]
    pub fn write(&self, bytes: &mut Vec<u8>) {
        let (packed, rest) = self.pack();
        bytes.extend_from_slice(bytemuck::bytes_of(&packed));
        rest.inspect(|rest| bytes.extend_from_slice(bytemuck::bytes_of(rest)));
    }

    /// Takes one from the front of `bytes`.
    #[inline]
    pub fn read(bytes: &mut &[u8]) -> Option<Self> {
        fn take<T: Pod>(bytes: &mut &[u8]) -> Option<T> {
            bytes.split_off(..size_of::<T>()).map(bytemuck::pod_read_unaligned)
        }
        let packed = take::<Packed>(bytes).filter(|it| it.marks() <= BUSY_CREDITS)?;
        let rest = if packed.is_busy() { take(bytes)? } else { Busy::zeroed() };
        Some(packed.unpack(|| rest))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn stored(standing: Standing) -> Standing {
        let mut bytes = Vec::new();
        standing.write(&mut bytes);
        assert_eq!(Standing::read(&mut &bytes[..bytes.len() - 1]), None);
        Standing::read(&mut &bytes[..]).unwrap()
    }

    /// Checkpoints hash these bytes, so a round trip is not enough.
    #[test]
    fn every_bit_is_stored_in_its_place() {
        type Set = fn(&mut Standing, u64);
        let fields: [(u32, Set); 4] = [
            (64, |it, value| it.balance = value),
            (48, |it, value| it.statement_end = Position(value)),
            (20, |it, value| it.count = value),
            (20, |it, value| it.debits = value),
        ];
        let bits = fields.iter().flat_map(|&(bits, set)| (0..bits).map(move |bit| (bit, set)));
        for (place, (bit, set)) in bits.enumerate() {
            let credits = place as u8 % BUSY_CREDITS;
            let mut standing = Standing { trail: Trail::Credits(credits), ..Standing::default() };
            set(&mut standing, 1 << bit);
            let mut expected = [0; 20];
            (expected[place / 8], expected[19]) = (1 << (place % 8), credits);
            assert_eq!(bytemuck::bytes_of(&standing.pack().0), expected);
            assert_eq!(stored(standing), standing);
        }
    }

    #[test]
    fn e19_counts_pass_their_low_bits_and_2_to_the_40() {
        let busy = Trail::Busy(Position(9));
        for (bits, trail) in [(LOW_BITS, Trail::Credits(0)), (24, busy), (40, busy), (47, busy)] {
            let (count, end) = ((1 << bits) - 2, Position(1 << 47));
            let mut standing = Standing { count, debits: count - 1, trail, ..Standing::default() };
            for step in 1..5 {
                standing = stored(standing.moved(end + step, u64::MAX, true));
                assert_eq!((standing.count, standing.debits), (count + step, count + step - 1));
                assert_eq!((standing.balance, standing.debits_end()), (u64::MAX, end + step));
            }
        }
    }

    #[test]
    fn e23_a_walk_to_the_latest_debit_skips_a_flood_of_credits() {
        let credit = |standing: Standing, end| stored(standing.moved(Position(end), 0, false));
        let flooded = (2..1_000).fold(Standing::default().moved(Position(1), 0, true), credit);
        assert_eq!((flooded.count, flooded.debits), (999, 1));
        assert_eq!(flooded.debits_end(), Position(1 + u64::from(BUSY_CREDITS)));
        let again = (1_001..2_000).fold(flooded.moved(Position(1_000), 0, true), credit);
        assert_eq!((again.debits, again.debits_end()), (2, Position(1_000)));
    }
}
