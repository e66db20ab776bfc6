//! A set of validators, as a bitmap, so that none can be counted twice.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Committee, ValidatorIndex, codec};

/// A set of validators. Validator `i` is bit `i % 8` of byte `i / 8`, and the
/// last byte is never zero, so each set has one encoding.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, Serialize, Deserialize)]
#[serde(from = "Vec<ValidatorIndex>", into = "Vec<ValidatorIndex>")]
pub struct SignerSet(Vec<u8>);

#[derive(Debug, thiserror::Error)]
#[error("a signer bitmap is too long or ends in a zero byte")]
struct BadBitmap;

fn locate(validator: ValidatorIndex) -> (usize, u8) {
    (validator.as_usize() / 8, 1 << (validator.0 % 8))
}

impl SignerSet {
    /// The set with this bitmap, if it is the bitmap of a set.
    pub fn from_bitmap(bitmap: Vec<u8>) -> Option<Self> {
        (bitmap.len() <= Committee::MAX_SIZE / 8 && bitmap.last() != Some(&0))
            .then_some(Self(bitmap))
    }

    /// The bitmap.
    pub fn bitmap(&self) -> &[u8] {
        &self.0
    }

    /// Adds a validator, and says whether it is new.
    pub fn insert(&mut self, validator: ValidatorIndex) -> bool {
        let is_new = !self.contains(validator);
        let (byte, bit) = locate(validator);
        if self.0.len() <= byte {
            self.0.resize(byte + 1, 0);
        }
        self.0[byte] |= bit;
        is_new
    }

    /// Adds all of another set.
    pub fn insert_all(&mut self, other: &Self) {
        self.0.resize(self.0.len().max(other.0.len()), 0);
        self.0.iter_mut().zip(&other.0).for_each(|(bits, more)| *bits |= more);
    }

    /// Takes a validator out, and says whether it was there.
    pub fn remove(&mut self, validator: ValidatorIndex) -> bool {
        let was_there = self.contains(validator);
        if was_there {
            let (byte, bit) = locate(validator);
            self.0[byte] &= !bit;
            while self.0.pop_if(|last| *last == 0).is_some() {}
        }
        was_there
    }

    /// Whether the validator is in the set.
    pub fn contains(&self, validator: ValidatorIndex) -> bool {
        let (byte, bit) = locate(validator);
        self.0.get(byte).is_some_and(|bits| bits & bit != 0)
    }

    /// How many validators are in the set.
    pub fn len(&self) -> usize {
        self.0.iter().map(|bits| bits.count_ones() as usize).sum()
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The validator with the highest index.
    pub fn last(&self) -> Option<ValidatorIndex> {
        let bit = self.0.last()?.ilog2() as usize;
        Some(ValidatorIndex(((self.0.len() - 1) * 8 + bit) as u16))
    }

    /// The validators, in ascending order.
    pub fn iter(&self) -> impl Iterator<Item = ValidatorIndex> + Clone {
        self.0.iter().enumerate().flat_map(|(byte, &bits)| {
            let lowest =
                move |left: u8| ValidatorIndex(8 * byte as u16 + left.trailing_zeros() as u16);
            let lefts = std::iter::successors(Some(bits), |left| Some(left & left.wrapping_sub(1)));
            lefts.take_while(|&left| left != 0).map(lowest)
        })
    }
}

impl Extend<ValidatorIndex> for SignerSet {
    fn extend<I: IntoIterator<Item = ValidatorIndex>>(&mut self, validators: I) {
        for validator in validators {
            self.insert(validator);
        }
    }
}

impl FromIterator<ValidatorIndex> for SignerSet {
    fn from_iter<I: IntoIterator<Item = ValidatorIndex>>(validators: I) -> Self {
        let mut set = Self::default();
        set.extend(validators);
        set
    }
}

impl From<Vec<ValidatorIndex>> for SignerSet {
    fn from(validators: Vec<ValidatorIndex>) -> Self {
        validators.into_iter().collect()
    }
}

impl From<SignerSet> for Vec<ValidatorIndex> {
    fn from(set: SignerSet) -> Self {
        set.iter().collect()
    }
}

impl BorshDeserialize for SignerSet {
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        Self::from_bitmap(codec::read_bytes(reader)?).ok_or_else(|| codec::invalid(BadBitmap))
    }
}

impl std::fmt::Debug for SignerSet {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_set().entries(self.iter().map(|validator| validator.0)).finish()
    }
}
