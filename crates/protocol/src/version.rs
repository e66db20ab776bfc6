//! What each version of the protocol does. This is the only place that compares versions.
//!
//! A version that a release has run is frozen: its history must give the same results for ever. So a
//! new rule gets a field here, which is true from the newest version on.

use crate::{AddedParameter, Configuration};

/// The oldest protocol version. This build verifies its proofs and replays its history.
pub const FIRST_VERSION: u32 = 1;
/// The newest protocol version in which this build votes, and with which it founds networks.
pub const NEWEST_VERSION: u32 = 8;
/// The oldest protocol version in which this build takes payments (G18).
const FIRST_PAYING_VERSION: u32 = 6;

/// The rules in which versions of the protocol differ.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Rules {
    /// The committee signs seals, and a results root in its handover.
    pub seals: bool,
    /// A payment can claim its reference (E22).
    pub claims: bool,
    /// This build votes. Otherwise only an earlier release does.
    pub live: bool,
    /// There are holds and policies.
    pub holds: bool,
    /// There is a second room, for large holds (E25).
    pub large_holds: bool,
    /// A payment may have a group key (E32), and a settlement can claim.
    pub group_keys: bool,
    /// Members know the entries and the parameter of coded history.
    pub coding: bool,
    /// A very large committee has smaller bundles, so that one of every author fits a message (L4).
    pub fitted_bundles: bool,
    /// Clients bind their passes.
    pub bound_passes: bool,
    /// The ledger keeps rejections (E33).
    pub kept_rejections: bool,
    /// A hold notes which payees have not signed it, and its settlement judges their consent (E26).
    pub late_consent: bool,
    /// Only a policy needs room, so that a full room keeps nobody from stopping a thief (E20).
    pub own_places: bool,
    /// E31 outlasts a policy.
    pub lasting_guards: bool,
    /// Members that accept a loss end the epoch (G15).
    pub losses_end_epochs: bool,
    /// Declarations for an amendment or a move lapse (G16, G17).
    pub fresh_declarations: bool,
    /// The ledger has books, which pay each key once.
    pub books: bool,
    /// Members tell each other which release they run.
    pub told_releases: bool,
    /// A currency can let only its issuer open accounts (E34), and let it seize (E35).
    pub issuers_powers: bool,
    /// The configuration counts the losses that members have accepted (G15).
    pub counted_losses: bool,
    /// A seizure without claims uses up its issuer's reference too (B4).
    pub entered_seizures: bool,
    /// A hold expires by the block's date, which is true again once the clocks are (E25).
    pub dated_holds: bool,
    /// The declaration for a new voting key lapses, even if that is in place (G17).
    pub fresh_keys: bool,
    /// Seizure can be allowed only in the amendment that adds its currency (E35).
    pub fixed_seizure: bool,
    /// Once half of their room is taken, a book without an account locks a reserve (B6).
    pub paid_books: bool,
}

impl Rules {
    /// The rules of this version.
    pub const fn of(version: u32) -> Self {
        Self {
            // No release has run version 2. One raises a network to 3 or 4 if its members ask for that.
            seals: version >= 2,
            claims: version >= 2,
            live: version >= 3,

            holds: version >= 4,

            large_holds: version >= 5,
            group_keys: version >= 5,
            coding: version >= 5,
            fitted_bundles: version >= 5,

            bound_passes: version >= 6,
            kept_rejections: version >= 6,
            late_consent: version >= 6,
            own_places: version >= 6,
            lasting_guards: version >= 6,
            losses_end_epochs: version >= 6,
            fresh_declarations: version >= 6,

            books: version >= 7,
            told_releases: version >= 7,
            issuers_powers: version >= 7,

            counted_losses: version >= 8,
            entered_seizures: version >= 8,
            dated_holds: version >= 8,
            fresh_keys: version >= 8,
            fixed_seizure: version >= 8,
            paid_books: version >= 8,
        }
    }
}

impl AddedParameter {
    /// The first protocol version whose validators can read it.
    pub(crate) fn first_version(self) -> u32 {
        match self {
            Self::CutBytes | Self::CutIntervalMs | Self::CutWeight => 2,
            Self::MaxSettings => 3,
            Self::MaxHolds => 4,
            Self::CodeAfterMs => 5,
            Self::IssuerOpens(_) | Self::IssuerSeizes(_) => 7,
            Self::AcceptedLosses => 8,
        }
    }
}

impl Configuration {
    /// The rules of its version.
    pub fn rules(&self) -> Rules {
        Rules::of(self.version)
    }

    /// Whether its version is this one, or a later one.
    pub(crate) fn has_reached(&self, version: u32) -> bool {
        self.version >= version
    }

    /// Counts a loss, and raises the version to one that has that count (G15).
    pub(crate) fn count_loss(&mut self) {
        let count = AddedParameter::AcceptedLosses;
        self.version = self.version.max(count.first_version());
        let losses = self.accepted_losses().saturating_add(1);
        self.parameters.added.insert(count, losses);
    }

    /// Whether this build knows no later version.
    pub fn is_newest(&self) -> bool {
        self.has_reached(NEWEST_VERSION)
    }

    /// Whether a build that supports versions up to `newest` knows its rules.
    pub fn is_supported_by(&self, newest: u32) -> bool {
        self.version <= newest
    }

    /// Whether such a build takes no payments in it. It takes them from version 6, and
    /// always in its two newest versions (G18).
    pub fn only_upgrades_with(&self, newest: u32) -> bool {
        self.version < newest.saturating_sub(1).min(FIRST_PAYING_VERSION)
    }

    /// Whether only an earlier release votes in its epoch.
    pub fn is_former(&self) -> bool {
        !self.rules().live
    }
}
