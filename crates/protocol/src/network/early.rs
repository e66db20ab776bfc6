//! The signed bytes of *early* networks: those founded before `max_new_accounts` existed.
//!
//! Their genesis, handovers and amendments lack that parameter, and their key changes lack
//! `is_stolen_or_lost`. The network id and every signature rest on those bytes, so they stay.

use std::collections::BTreeMap;
use std::io::{self, Read};

use borsh::BorshDeserialize;
use serde::{Deserialize, Deserializer, de};

use crate::{
    Amendment, Approved, BlockResults, Change, Configuration, Digest, Epoch, Epochs, GenesisError,
    Governance, GovernanceEntry, Height, KeyChange, LinkKey, Member, NetworkId, Parameters,
    PendingAmendment, PendingKeyChange, PublicKey, Timestamp, codec,
};

/// Stands for a `max_new_accounts` that is not stated. No configuration could have this limit.
pub(crate) const UNSTATED: u32 = u32::MAX;
/// What that means from version 2 on.
const LIMIT_UNLESS_STATED: u32 = 500_000;

/// The tags of an action that governs, and of its entry.
const AMEND: [u8; 2] = [3, 0];
const CHANGE_KEYS: [u8; 2] = [3, 2];
const SET_PARAMETERS: u8 = 5;
const PARAMETERS_BYTES: usize = 52;

impl Parameters {
    /// The most accounts that credits may open in each currency (E20).
    pub fn account_limit(&self) -> u32 {
        if is_unstated(&self.max_new_accounts) {
            LIMIT_UNLESS_STATED
        } else {
            self.max_new_accounts
        }
    }
}

impl Configuration {
    /// Whether an early build ran this epoch. A few of its rules of execution differed.
    pub fn is_early(&self) -> bool {
        !self.rules().seals && is_unstated(&self.parameters.max_new_accounts)
    }

    /// An early build judged each limit alone, and only if the amendment set parameters.
    pub(crate) fn check_as_early_build(&self, amendment: &Amendment) -> Result<(), GenesisError> {
        if amendment.changes.iter().any(|it| matches!(it, Change::SetParameters(_))) {
            self.parameters.check_fixed_ranges().map_err(GenesisError::Invalid)?;
        }
        self.check()
    }
}

impl Epochs {
    /// The last block of the early epochs, if the network had any and they have ended.
    pub fn early_end(&self) -> Option<Height> {
        let mut handovers = self.handovers_after(Epoch(0)).iter().map(|it| &it.statement);
        let end = handovers.find(|it| !it.configuration.is_early())?.last.height;
        self.first().configuration().is_early().then_some(end)
    }
}

pub(crate) fn unstated() -> u32 {
    UNSTATED
}

pub(crate) fn is_unstated(limit: &u32) -> bool {
    *limit == UNSTATED
}

pub(crate) fn read_stated<'de, D: Deserializer<'de>>(json: D) -> Result<u32, D::Error> {
    let limit = Some(<u32 as Deserialize>::deserialize(json)?).filter(|it| !is_unstated(it));
    limit.ok_or_else(|| de::Error::custom("max_new_accounts is too large"))
}

impl BorshDeserialize for Configuration {
    /// The limit is followed by the number of currencies. Without it, that number is in its place,
    /// and is followed by a code of three letters. There are not so many codes as that would count.
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let version = u32::deserialize_reader(reader)?;
        let mut parameters = Parameters::read_all(reader)?;
        let mut read_ahead = Vec::from(<[u8; 4]>::deserialize_reader(reader)?);
        if read_ahead[2].is_ascii_uppercase() {
            let count = std::mem::replace(&mut parameters.max_new_accounts, UNSTATED);
            read_ahead.splice(..0, count.to_le_bytes());
        } else if is_unstated(&parameters.max_new_accounts) {
            return Err(codec::second_encoding());
        }
        let (currencies, validators) =
            BorshDeserialize::deserialize_reader(&mut read_ahead.as_slice().chain(reader))?;
        Ok(Self { version, parameters, currencies, validators })
    }
}

impl Governance {
    /// Reads the answer of an early build, which lacks all that was added for G13 and G14.
    pub fn decode_early(bytes: &[u8]) -> Option<Self> {
        type Start = (NetworkId, Epoch, Configuration, Option<BlockResults>, u64, Digest);
        type Changes = Vec<(PublicKey, Digest, Member, bool)>;
        type Counts = (BTreeMap<PublicKey, u64>, Option<Timestamp>);
        type Early = (Start, Option<PendingAmendment>, Changes, Counts, Vec<Digest>);

        let (start, amendment, changes, counts, used_keys): Early = codec::decode(bytes).ok()?;
        let changes = Vec::from_iter(changes.into_iter().map(|(key, hash, member, is_ready)| {
            let change = PendingKeyChange {
                hash,
                member,
                ready_since: is_ready.then_some(Timestamp(0)),
                is_history_whole: false,
                is_in_place: true,
                is_stolen_or_lost: false,
            };
            (key, change)
        }));
        let added = (Timestamp(0), BTreeMap::<LinkKey, bool>::new());
        let bytes = codec::encode(&(start, amendment, changes, counts, added, used_keys));
        codec::decode(&bytes).ok().filter(|it: &Self| it.configuration().is_early())
    }
}

/// Reads an action that holds an amendment or a key change in its early layout.
pub(crate) fn decode_entry(action: &[u8]) -> Option<GovernanceEntry> {
    match action.split_first_chunk()? {
        (&AMEND, bytes) => approved(bytes, read_amendment).map(GovernanceEntry::Amend),
        (&CHANGE_KEYS, bytes) => approved(bytes, read_key_change).map(GovernanceEntry::ChangeKeys),
        _ => None,
    }
}

fn approved<D>(bytes: &[u8], read: fn(&mut &[u8]) -> io::Result<D>) -> Option<Approved<D>> {
    let mut rest = bytes;
    let document = read(&mut rest).ok()?;
    let early_bytes = Some(bytes[..bytes.len() - rest.len()].into());
    Some(Approved { document, approvals: codec::decode(rest).ok()?, early_bytes })
}

fn read_amendment(bytes: &mut &[u8]) -> io::Result<Amendment> {
    let (number, previous, expiry, count) = <(_, _, _, u32)>::deserialize_reader(bytes)?;
    let changes = (0..count).map(|_| read_change(bytes)).collect::<Result<_, _>>()?;
    Ok(Amendment { number, previous, expiry, changes })
}

fn read_change(bytes: &mut &[u8]) -> io::Result<Change> {
    if bytes.first() != Some(&SET_PARAMETERS) {
        return Change::deserialize_reader(bytes);
    }
    let early = <[u8; 1 + PARAMETERS_BYTES]>::deserialize_reader(bytes)?;
    Change::try_from_slice(&codec::encode(&(early, UNSTATED)))
}

fn read_key_change(bytes: &mut &[u8]) -> io::Result<KeyChange> {
    let (sequence, applicant) = BorshDeserialize::deserialize_reader(bytes)?;
    Ok(KeyChange { sequence, applicant, is_stolen_or_lost: false })
}
