//! The mark of having been checked.

/// A value whose signatures are known to be good. It cannot be decoded from bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, derive_more::Deref)]
pub struct Verified<T>(T);

impl<T> Verified<T> {
    /// Vouches for a value: one that was just checked, or was put together
    /// from checked parts, or was checked before it went to our own disk.
    pub fn assume(value: T) -> Self {
        Self(value)
    }

    /// The value, no longer marked.
    pub fn into_inner(self) -> T {
        self.0
    }
}
