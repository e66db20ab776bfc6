//! Checks many Ed25519 signatures at once, with the vector instructions of x86-64.
//!
//! The verdict is that of [ZIP-215](https://zips.z.cash/zip-0215) on every signature, except that a
//! batch with a bad one passes with a chance of 2^-127. All that goes in is public, and nothing
//! here runs in constant time: this crate never signs.
//!
//! Nearly all of the work is one sum of multiples of points. Other libraries spread the *points*
//! over a vector's lanes, which pays for thousands of signatures. We have one or two hundred, and
//! spread the *digits of the scalars* over the lanes instead (see `sum`).
//!
//! | module | does |
//! |---|---|
//! | `equation`, `weighted_sum` | turn signatures into points and scalars whose sum must vanish |
//! | `decode`, `roots` | find points from their encodings |
//! | `sum` | adds up their multiples |
//! | `point`, `field` | the curve's formulas, on one point in each lane |
//! | `backend` | arithmetic modulo 2^255 − 19 and SHA-512, for AVX-512 IFMA and for AVX2 with FMA |
//! | `number` | the same numbers one at a time, to read and compare them |

#![cfg_attr(not(target_arch = "x86_64"), allow(unused, reason = "there is no backend"))]

mod backend;
mod decode;
mod equation;
mod field;
mod number;
mod point;
mod roots;
mod sum;
mod weighted_sum;

use backend::Backend;
use equation::Equation;
use number::Number;

/// A message with the signature that is claimed for it.
#[derive(Clone, Copy, Debug)]
pub struct SignedMessage<'a> {
    /// The signer's public key.
    pub key: [u8; 32],
    /// The signature: a point R, then a scalar s.
    pub signature: [u8; 64],
    /// What was signed.
    pub message: &'a [u8],
}

/// The x coordinates of a signature's key and of its R, each with either sign. Finding them is a
/// third of the work, and testing them next to none.
pub type Hint = [u8; 64];

/// One way to check batches, which this processor has the instructions for.
#[derive(Clone, Copy, Debug)]
pub struct BatchVerifier(Instructions);

#[derive(Clone, Copy, Debug)]
enum Instructions {
    #[cfg(target_arch = "x86_64")]
    Ifma(backend::Ifma),
    #[cfg(target_arch = "x86_64")]
    Avx2(backend::Avx2),
}

impl BatchVerifier {
    /// Those that this processor can run, the fastest first. There may be none.
    pub fn available() -> impl Iterator<Item = Self> {
        let all: [Option<Instructions>; _] = [
            #[cfg(target_arch = "x86_64")]
            backend::Ifma::try_new().map(Instructions::Ifma),
            #[cfg(target_arch = "x86_64")]
            backend::Avx2::try_new().map(Instructions::Avx2),
        ];
        all.into_iter().flatten().map(Self)
    }

    /// Whether every signature is valid.
    pub fn verify(self, batch: &[SignedMessage]) -> bool {
        self.verify_with_hints(batch, &[])
    }

    /// The hint for each signature.
    pub fn hints(self, batch: &[SignedMessage]) -> Vec<Hint> {
        let points = batch.iter().flat_map(|signed| [signed.key, equation::halves(signed)[0]]);
        let points: Vec<_> = points.collect();
        let xs = match self.0 {
            #[cfg(target_arch = "x86_64")]
            Instructions::Ifma(backend) => roots::of(backend, &points),
            #[cfg(target_arch = "x86_64")]
            Instructions::Avx2(backend) => roots::of(backend, &points),
        };
        let hint = |pair: &[Number; 2]| bytemuck::cast(pair.map(Number::least_residue));
        xs.as_chunks().0.iter().map(hint).collect()
    }

    /// The verdict of [`Self::verify`], whatever the hints are. It comes sooner if they are true.
    pub fn verify_with_hints(self, batch: &[SignedMessage], hints: &[Option<&Hint>]) -> bool {
        match self.0 {
            #[cfg(target_arch = "x86_64")]
            Instructions::Ifma(backend) => holds(backend, batch, hints),
            #[cfg(target_arch = "x86_64")]
            Instructions::Avx2(backend) => holds(backend, batch, hints),
        }
    }
}

fn holds(backend: impl Backend, batch: &[SignedMessage], hints: &[Option<&Hint>]) -> bool {
    let Some(equation) = Equation::of(backend, batch, hints) else { return false };
    decode::all(backend, &equation.points, &equation.hints).is_some_and(|points| {
        let high = sum::onto(point::Point::identity(backend), &points, &equation.high_halves);
        sum::onto(high, &points, &equation.low_halves).has_small_order()
    })
}
