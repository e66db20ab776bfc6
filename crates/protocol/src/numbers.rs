//! Counters, each with a type of its own so that they cannot be mixed up.

macro_rules! counter {
    ($(#[$attribute:meta])* $name:ident, $integer:ty) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(borsh::BorshSerialize, borsh::BorshDeserialize)]
        #[derive(serde::Serialize, serde::Deserialize)]
        pub struct $name(pub $integer);

        impl $name {
            /// The one after this. Saturates, since a peer may name any number.
            pub fn next(self) -> Self {
                self + 1
            }
        }

        impl std::ops::Add<$integer> for $name {
            type Output = Self;

            fn add(self, steps: $integer) -> Self {
                Self(self.0.saturating_add(steps))
            }
        }

        impl std::ops::Sub<$integer> for $name {
            type Output = Self;

            fn sub(self, steps: $integer) -> Self {
                Self(self.0.saturating_sub(steps))
            }
        }

        impl std::fmt::Display for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                self.0.fmt(formatter)
            }
        }
    };
}

counter! {
    /// A validator's place in the committee, from 0.
    ValidatorIndex, u16
}

counter! {
    /// A period with one fixed committee. Every validator signature names it.
    Epoch, u32
}

counter! {
    /// One leader's turn at proposing blocks. Genesis is round 0.
    Round, u64
}

counter! {
    /// A block's distance from genesis, which is at height 0.
    Height, u64
}

counter! {
    /// A transfer's place in the log, from 0, without gaps.
    Position, u64
}

counter! {
    /// A cut's place among all cuts, from 0, without gaps. Cut 0 begins with block 1.
    CutNumber, u64
}

impl ValidatorIndex {
    /// For indexing a list with one item for each validator.
    pub fn as_usize(self) -> usize {
        usize::from(self.0)
    }
}
