//! Money that is kept for named payees until a resolver decides (E25 to E27).
//!
//! Every step of a hold repeats its terms. So all but the keys can be checked without the ledger,
//! and a statement follows from each step's own bytes.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::TransferError::{Malformed, ZeroAmount};
use crate::codec::byte_string;
use crate::{Action, Configuration, Digest, Leg, Timestamp, TransferError, WalletId};

byte_string! {
    /// What opens a hold's lock. It is public once a settlement has been sent.
    Secret, 32
}

impl Secret {
    /// The lock that it opens: its SHA-256.
    pub fn lock(&self) -> Digest {
        Digest::sha256(&self.0)
    }
}

/// What a hold keeps, for whom, and who decides until when.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct HoldTerms {
    /// The most that it can pay. Each sender must have its amount when the hold is placed.
    pub legs: Vec<Leg>,
    /// The wallet that may settle it, or release it early.
    pub resolver: WalletId,
    /// The latest block timestamp at which it can be settled. Afterwards anyone may release it.
    pub expiry: Timestamp,
    /// With one, a settlement must also show its [`Secret`].
    pub lock: Option<Digest>,
}

impl HoldTerms {
    /// A large hold ties up this many reserves for each leg. Filling the room for those then takes more
    /// money than filling that for accounts.
    pub const LARGE_RESERVES: u8 = 50;
    /// How far the expiry may lie after the deadline of the order that places the hold.
    pub const MAX_LIFE: Duration = Duration::from_hours(30 * 24);

    /// The amounts that settle all of it.
    pub fn whole(&self) -> Vec<u64> {
        self.legs.iter().map(|leg| leg.amount).collect()
    }

    /// The amounts that settle so much of the first leg, and the same share of the others, rounded down.
    pub fn part(&self, first_amount: u64) -> Vec<u64> {
        let share = |leg: &Leg| {
            let product = u128::from(leg.amount) * u128::from(first_amount);
            u64::try_from(product.checked_div(self.legs[0].amount.into())?).ok()
        };
        self.legs.iter().map(|leg| share(leg).unwrap_or(u64::MAX)).collect()
    }

    pub(crate) fn check_settlement(
        &self,
        amounts: &[u64],
        secret: Option<Secret>,
    ) -> Result<(), TransferError> {
        // A resolver must not take one side of an exchange, and withhold the other.
        let is_exchange = self.legs.iter().any(|leg| leg.from != self.legs[0].from);
        if amounts.len() != self.legs.len() {
            Err(Malformed("a settlement has one amount for each leg"))
        } else if amounts.iter().all(|&amount| amount == 0) {
            Err(ZeroAmount)
        } else if self.legs.iter().zip(amounts).any(|(leg, &amount)| amount > leg.amount) {
            Err(Malformed("it settles more than is held"))
        } else if is_exchange && amounts != self.part(amounts[0]) {
            Err(Malformed("an exchange settles the same share of every leg"))
        } else if secret.map(|secret| secret.lock()) != self.lock {
            Err(Malformed("the secret does not fit the hold's lock"))
        } else {
            Ok(())
        }
    }
}

impl WalletId {
    /// Stands in a leg for the place where held money is. It is a weak key, so no order can name it.
    pub const HELD: Self = {
        let mut bytes = [0; 32];
        bytes[0] = 1;
        Self(bytes)
    };
}

impl Action {
    /// The terms, if it is a step of a hold.
    pub fn terms(&self) -> Option<&HoldTerms> {
        match self {
            Self::Hold { terms } | Self::Settle { terms, .. } | Self::Release { terms, .. } => {
                Some(terms)
            }
            _ => None,
        }
    }

    /// The money that it moves, in order. A settlement gives all back, and then pays.
    pub fn legs(&self) -> Vec<Leg> {
        let held = self.terms().into_iter().flat_map(|terms| &terms.legs);
        let back = held.clone().map(|&leg| Leg { from: WalletId::HELD, to: leg.from, ..leg });
        match self {
            Self::Pay { legs } => legs.clone(),
            Self::Seize { leg } => vec![*leg],
            Self::Hold { .. } => held.map(|&leg| Leg { to: WalletId::HELD, ..leg }).collect(),
            Self::Release { .. } => back.collect(),
            Self::Settle { amounts, .. } => {
                let paid = held.zip(amounts).map(|(&leg, &amount)| Leg { amount, ..leg });
                back.chain(paid.filter(|leg| leg.amount > 0)).collect()
            }
            Self::Change { .. } | Self::Freeze { .. } | Self::Govern { .. } | Self::Note => {
                Vec::new()
            }
        }
    }
}

impl Configuration {
    /// The most legs that can be on hold in a currency. Those beyond `max_holds` are for large holds (E25).
    pub fn most_held_legs(&self) -> u64 {
        let rooms = u64::from(self.rules().holds) + u64::from(self.rules().large_holds);
        rooms * self.parameters.get(crate::AddedParameter::MaxHolds)
    }
}
