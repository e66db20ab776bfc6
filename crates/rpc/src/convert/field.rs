//! Messages whose fields each stand for one field of a Rust type. Their conversions, both ways, come
//! from one list of names. The compiler refuses a list that lacks a field of either side.

use bytes::Bytes;
use tidewater_protocol::{
    Currency, CutNumber, Digest, Epoch, Head, Height, NetworkId, Position, Round, Timestamp,
    TransferId, ValidatorIndex, WalletId,
};

use super::{Malformed, copy};

/// A value that travels in a field of the type `P`.
pub(super) trait Field<P>: Sized {
    fn encode(self) -> P;
    fn decode(field: P, name: &'static str) -> Result<Self, Malformed>;
}

/// Says how these types travel: `$it` is first the value, and then the field.
macro_rules! travel {
    ($($ours:ty),+ as $theirs:ty, |$it:ident| $encode:expr, $decode:expr) => {$(
        impl Field<$theirs> for $ours {
            fn encode(self) -> $theirs {
                let $it = self;
                $encode
            }

            fn decode($it: $theirs, name: &'static str) -> Result<Self, Malformed> {
                $decode.ok_or(Malformed(name))
            }
        }
    )+};
}

travel!(bool as bool, |it| it, Some(it));
travel!(u32 as u32, |it| it, Some(it));
travel!(u64 as u64, |it| it, Some(it));
travel!(String as String, |it| it, Some(it));
travel!(u8 as u32, |it| it.into(), it.try_into().ok());
travel!(usize as u32, |it| it.try_into().unwrap_or(u32::MAX), Some(it as usize));
travel!(Epoch as u32, |it| it.0, Some(Self(it)));
travel!(ValidatorIndex as u32, |it| it.0.into(), it.try_into().ok().map(Self));
travel!(CutNumber, Height, Position, Round, Timestamp as u64, |it| it.0, Some(Self(it)));
travel!(Currency as String, |it| it.into(), it.parse().ok());
travel!(
    Digest,
    Head,
    NetworkId,
    TransferId,
    WalletId as Bytes,
    |it| copy(&it.0),
    it[..].try_into().ok()
);

impl<P, T: Field<P>> Field<Option<P>> for Option<T> {
    fn encode(self) -> Option<P> {
        self.map(T::encode)
    }

    fn decode(field: Option<P>, name: &'static str) -> Result<Self, Malformed> {
        field.map(|it| T::decode(it, name)).transpose()
    }
}

impl<P, T: Field<P>> Field<Vec<P>> for Vec<T> {
    fn encode(self) -> Vec<P> {
        self.into_iter().map(T::encode).collect()
    }

    fn decode(field: Vec<P>, name: &'static str) -> Result<Self, Malformed> {
        field.into_iter().map(|it| T::decode(it, name)).collect()
    }
}

/// A type that is one message. After the semicolon come the fields that the message names otherwise.
macro_rules! message {
    ($ours:ident as $theirs:ident { $($same:ident),+ $(; $($field:ident as $name:ident),+)? }) => {
        impl From<$ours> for proto::$theirs {
            fn from(it: $ours) -> Self {
                Self { $($same: it.$same.encode(),)+ $($($name: it.$field.encode(),)+)? }
            }
        }

        impl TryFrom<proto::$theirs> for $ours {
            type Error = Malformed;

            fn try_from(it: proto::$theirs) -> Result<Self, Malformed> {
                Ok(Self {
                    $($same: Field::decode(it.$same, stringify!($same))?,)+
                    $($($field: Field::decode(it.$name, stringify!($name))?,)+)?
                })
            }
        }
    };
}

/// An answer that has a statement and `$rest`. Its message leaves out what the question has said.
macro_rules! answer {
    (
        $ours:ident { $($rest:ident),+ } as $theirs:ident,
        $part:ident: $statement:ident { $($same:ident),+; $($field:ident as $name:ident),+ },
        asked by $query:ident { $($asked:ident),+ }
    ) => {
        impl From<$ours> for proto::$theirs {
            fn from(it: $ours) -> Self {
                Self {
                    $($rest: it.$rest.encode(),)+
                    $($same: it.$part.$same.encode(),)+
                    $($name: it.$part.$field.encode(),)+
                }
            }
        }

        impl $ours {
            /// Reads the response to `query`.
            pub fn decode(query: &$query, it: proto::$theirs) -> Result<Self, Malformed> {
                let $part = $statement {
                    $($asked: query.$asked,)+
                    $($same: Field::decode(it.$same, stringify!($same))?,)+
                    $($field: Field::decode(it.$name, stringify!($name))?,)+
                };
                Ok(Self { $part, $($rest: Field::decode(it.$rest, stringify!($rest))?),+ })
            }
        }
    };
}

pub(super) use {answer, message, travel};
