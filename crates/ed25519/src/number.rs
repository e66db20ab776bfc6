//! One number modulo p = 2^255 − 19, outside any vector. The arithmetic is Fiat Cryptography's,
//! which is proven correct.

use fiat_crypto::curve25519_64 as fiat;

/// Five limbs of 51 bits, least first. A limb may run over, but stays below 2^51 + 2^44.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Number(pub [u64; 5]);

impl Number {
    pub const ZERO: Self = Self([0; 5]);
    pub const ONE: Self = Self([1, 0, 0, 0, 0]);
    pub const TWO: Self = Self([2, 0, 0, 0, 0]);
    /// The curve's constant, −121665/121666.
    pub const D: Self =
        Self([0x34dca135978a3, 0x1a8283b156ebd, 0x5e7a26001c029, 0x739c663a03cbb, 0x52036cee2b6ff]);
    pub const TWICE_D: Self =
        Self([0x69b9426b2f159, 0x35050762add7a, 0x3cf44c0038052, 0x6738cc7407977, 0x2406d9dc56dff]);
    pub const ROOT_OF_MINUS_ONE: Self =
        Self([0x61b274a0ea0b0, 0x0d5a5fc8f189d, 0x7ef5e9cbd0c60, 0x78595a6804c9e, 0x2b8324804fc1d]);
    /// The base point's x.
    pub const BASE_X: Self =
        Self([0x62d608f25d51a, 0x412a4b4f6592a, 0x75b7171a4b31d, 0x1ff60527118fe, 0x216936d3cd6e5]);

    /// Reads the low 255 bits. They may spell p or more, which ZIP-215 allows.
    pub fn from_bytes(mut bytes: [u8; 32]) -> Self {
        bytes[31] &= 0x7f;
        let mut limbs = fiat::fiat_25519_tight_field_element([0; 5]);
        fiat::fiat_25519_from_bytes(&mut limbs, &bytes);
        Self(limbs.0)
    }

    pub fn is_zero(self) -> bool {
        self.least_residue() == [0; 32]
    }

    /// Whether it counts as negative in a point's encoding.
    pub fn is_odd(self) -> bool {
        // Nearly every number is spelled without overrun, and is plainly below p.
        if self.0.iter().all(|&limb| limb < (1 << 51) - 1) {
            return self.0[0] & 1 == 1;
        }
        self.least_residue()[0] & 1 == 1
    }

    pub fn least_residue(self) -> [u8; 32] {
        let (mut carried, mut bytes) = (fiat::fiat_25519_tight_field_element([0; 5]), [0; 32]);
        fiat::fiat_25519_carry(&mut carried, &fiat::fiat_25519_loose_field_element(self.0));
        fiat::fiat_25519_to_bytes(&mut bytes, &carried);
        bytes
    }
}
