//! Between the Rust types and their gRPC form.

mod books;
mod field;
mod handovers;
mod history;
mod proofs;
mod reads;
mod submit;
mod surveys;
mod wallets;

use bytes::Bytes;
pub use submit::Replies;

/// A message in which the named field is missing or makes no sense.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the {0} is missing or malformed")]
pub struct Malformed(pub &'static str);

fn copy(bytes: &[u8]) -> Bytes {
    Bytes::copy_from_slice(bytes)
}

fn fixed<T: for<'a> TryFrom<&'a [u8]>>(bytes: &[u8], name: &'static str) -> Result<T, Malformed> {
    T::try_from(bytes).map_err(|_| Malformed(name))
}

fn required<P, T>(field: Option<P>, name: &'static str) -> Result<T, Malformed>
where
    P: TryInto<T, Error = Malformed>,
{
    field.ok_or(Malformed(name))?.try_into()
}
