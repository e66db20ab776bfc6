//! The limits that every validator of a network must agree on.

use std::collections::BTreeMap;
use std::io::{self, Read, Write};
use std::ops::RangeInclusive;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::network::added_parameters;
use crate::network::early;
use crate::{AddedParameter, GenesisError, Lane, Transfer, codec};

/// A quarter of the usual room for accounts. Settings take four times as much memory as an account.
pub(crate) const USUAL_MAX_SETTINGS: u64 = 1_000_000;

/// An author's rate cap also allows only one unit of [weight](Transfer::weight) for each so many
/// bytes of it.
pub const CAP_BYTES_PER_TRANSFER: u64 = 400;

/// Every batch and every block costs each validator a signature and a check, however little it
/// holds. So the shortest intervals grow with the committee: this much for each member.
const BATCH_INTERVAL_PER_VALIDATOR_MS: u32 = 1;
const MIN_BLOCK_INTERVAL_MS: u32 = 5;

/// At the shortest intervals those fixed costs take about a core, which should be under a third
/// of what a validator has.
const CORES_FOR_SHORTEST_INTERVALS: f64 = 3.2;
/// Longer intervals than this would not leave time to replace a leader within P6's ten seconds.
const LONGEST_INTERVAL_MS: u32 = 2_000;
/// Only test networks may have longer intervals than these. An election waits for a batch interval,
/// and a leader has two block intervals, so three elections that liars win could then break P6.
const LONGEST_SAFE_BATCH_INTERVAL_MS: u32 = 400;
const LONGEST_SAFE_BLOCK_INTERVAL_MS: u32 = 200;

/// Timeouts are set for block intervals up to this.
const USUAL_BLOCK_INTERVAL: Duration = Duration::from_millis(80);

/// A batch must outlive the clocks' skew this many times. A leader is not blamed for one that may have
/// expired on its clock (L4), and that must leave most of the life.
const SKEWS_IN_A_LIFETIME: u32 = 6;

/// What ordering a transfer takes beside the intervals: three trips on the slowest stable network,
/// and the syncs and checks between them.
const ORDERING_TRIPS: Duration = Duration::from_secs(1);

/// Announces added parameters. No configuration has this `max_deadline_ahead_ms`.
const ADDED_MARKER: [u8; 4] = [0; 4];

/// The limits that genesis sets.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Parameters {
    /// How far ahead a transfer's deadline may lie. Bounds the ids to remember.
    pub max_deadline_ahead_ms: u32,
    /// How far ahead of a validator's clock a block or batch may be dated.
    pub max_clock_skew_ms: u32,
    /// The longest that a batch stays in force.
    pub max_batch_lifetime_ms: u32,
    /// The largest payload of a batch.
    pub max_batch_bytes: u32,
    /// The most certificates in a block.
    pub max_block_certificates: u32,
    /// The most payload that one author may send in a second.
    pub author_rate_bytes_per_s: u64,
    /// The most uncommitted payload that a validator stores for one author.
    pub author_window_bytes: u64,
    /// The most uncommitted batches that a validator stores for one author.
    pub author_window_batches: u32,
    /// The time between one author's batches.
    pub batch_interval_ms: u32,
    /// The least time between a leader's blocks.
    pub block_interval_ms: u32,
    /// The least time between two handovers that only change members' own keys or addresses.
    pub key_change_interval_ms: u32,
    /// The most accounts that credits may ever open in each currency. Bounds the ledger's memory.
    /// Early networks state none, so read it with [`Self::account_limit`].
    #[serde(default = "early::unstated", deserialize_with = "early::read_stated")]
    #[serde(skip_serializing_if = "early::is_unstated")]
    pub max_new_accounts: u32,
    /// The added parameters that are set. Whatever holds the parameters encodes these in front.
    #[borsh(skip)]
    #[serde(flatten)]
    pub added: BTreeMap<AddedParameter, u64>,
}

/// Each limit is a name, a value and its range.
fn check_ranges(
    limits: impl IntoIterator<Item = (impl std::fmt::Display, u64, RangeInclusive<u64>)>,
) -> Result<(), String> {
    let broken = limits.into_iter().find(|(_, value, range)| !range.contains(value));
    broken.map_or(Ok(()), |(name, _, range)| {
        Err(format!("{name} must be from {} to {}", range.start(), range.end()))
    })
}

impl Parameters {
    /// The most that an amendment may make [`Self::max_deadline_ahead_ms`].
    pub const LONGEST_DEADLINE_AHEAD_MS: u64 = 600_000;

    /// The cores that the operator's guide asks for.
    pub const USUAL_CORES: f64 = 4.0;

    /// Limits that suit a committee of `size` with CPU to spare: each author may send its share
    /// of 500,000 usual transfers a second, so that two thirds of them can carry 300,000. It may have
    /// a few seconds of that uncommitted.
    pub fn for_committee_of(size: usize) -> Self {
        let batch_interval_ms = Self::shortest_batch_interval(size).as_millis() as u32;
        let size = size.max(1) as u64;
        let total_bytes_per_s = 250_000_000 + 640_000_000 / size;
        let author_rate_bytes_per_s = (total_bytes_per_s / size).max(250_000);
        Self {
            max_deadline_ahead_ms: 60_000,
            max_clock_skew_ms: 1_000,
            max_batch_lifetime_ms: 30_000,
            max_batch_bytes: 1 << 20,
            max_block_certificates: 1_024,
            author_rate_bytes_per_s,
            author_window_bytes: (author_rate_bytes_per_s * 6).max(4 << 20),
            author_window_batches: (4_096 / size).max(128) as u32,
            batch_interval_ms,
            block_interval_ms: (batch_interval_ms / 2).max(MIN_BLOCK_INTERVAL_MS),
            key_change_interval_ms: 600_000,
            max_new_accounts: 4_000_000,
            added: BTreeMap::new(),
        }
    }

    /// The value of an added parameter.
    pub fn get(&self, parameter: AddedParameter) -> u64 {
        self.added.get(&parameter).copied().unwrap_or(parameter.default_value())
    }

    /// Sets an added parameter.
    pub fn with(mut self, parameter: AddedParameter, value: u64) -> Self {
        self.added.insert(parameter, value);
        self
    }

    /// Invalid parameters that begin with the marker get one too. Their bytes could otherwise be
    /// those of valid ones, and so borrow their signatures.
    fn is_marked(&self) -> bool {
        !self.added.is_empty() || self.max_deadline_ahead_ms.to_le_bytes() == ADDED_MARKER
    }

    /// Encodes them as part of a genesis or a configuration.
    pub(crate) fn write_all(&self, writer: &mut impl Write) -> io::Result<()> {
        if self.is_marked() {
            writer.write_all(&ADDED_MARKER)?;
            added_parameters::write_list(&self.added, writer)?;
        }
        let bytes = codec::encode(self);
        writer.write_all(bytes.strip_suffix(&early::UNSTATED.to_le_bytes()).unwrap_or(&bytes))
    }

    /// The reverse of [`Self::write_all`], if `max_new_accounts` is stated.
    pub(crate) fn read_all(reader: &mut impl Read) -> io::Result<Self> {
        let (added, first) =
            codec::read_with_addition(reader, ADDED_MARKER, added_parameters::read_list)?;
        let is_marked = added.is_some();
        let all = Self { added: added.unwrap_or_default(), ..first };
        if all.is_marked() == is_marked { Ok(all) } else { Err(codec::second_encoding()) }
    }

    /// The same limits, with intervals for validators that have `cores` each, which may be less
    /// than one. Cores beyond the first count for less, since the transfers will want them.
    pub fn for_machines(size: usize, cores: f64) -> Self {
        let mut suited = Self::for_committee_of(size)
            .with(AddedParameter::MaxSettings, USUAL_MAX_SETTINGS)
            .slowed_by(Self::interval_factor(cores));
        // A batch for every block costs a tenth of a core, and saves half a block interval. That is
        // worth it where the intervals are long. See `journal/what-is-above-the-floor.md`.
        if cores >= Self::USUAL_CORES && suited.block_interval() >= USUAL_BLOCK_INTERVAL / 2 {
            suited.batch_interval_ms = suited.block_interval_ms;
        }
        suited
    }

    fn interval_factor(cores: f64) -> f64 {
        (CORES_FOR_SHORTEST_INTERVALS / cores.min(cores.sqrt())).max(1.0)
    }

    /// Multiplies both intervals.
    pub fn slowed_by(mut self, factor: f64) -> Self {
        for interval_ms in [&mut self.batch_interval_ms, &mut self.block_interval_ms] {
            *interval_ms = ((f64::from(*interval_ms) * factor) as u32).min(LONGEST_INTERVAL_MS);
        }
        self
    }

    /// Shortens each interval to the longest that the ceremony accepts.
    pub fn with_safe_intervals(mut self) -> Self {
        self.batch_interval_ms = self.batch_interval_ms.min(LONGEST_SAFE_BATCH_INTERVAL_MS);
        self.block_interval_ms = self.block_interval_ms.min(LONGEST_SAFE_BLOCK_INTERVAL_MS);
        self
    }

    /// Shortens each interval to the longest that an amendment of `former` may set (G5).
    pub fn with_intervals_that_may_follow(mut self, former: &Self) -> Self {
        let (batch_ms, block_ms) = former.longest_next_intervals_ms();
        self.batch_interval_ms = self.batch_interval_ms.min(batch_ms);
        self.block_interval_ms = self.block_interval_ms.min(block_ms);
        self
    }

    /// The longest batch and block intervals that may follow these.
    fn longest_next_intervals_ms(&self) -> (u32, u32) {
        (
            self.batch_interval_ms.max(LONGEST_SAFE_BATCH_INTERVAL_MS),
            self.block_interval_ms.max(LONGEST_SAFE_BLOCK_INTERVAL_MS),
        )
    }

    /// The batch interval of a committee of `size` with CPU to spare.
    pub fn shortest_batch_interval(size: usize) -> Duration {
        Duration::from_millis(BATCH_INTERVAL_PER_VALIDATOR_MS.into()) * size.max(1) as u32
    }

    /// What timeouts are multiplied by. Machines that need longer intervals are slower at everything.
    pub fn timeout_factor(&self) -> f64 {
        self.block_interval().div_duration_f64(USUAL_BLOCK_INTERVAL).max(1.0)
    }

    /// The most certificates in a block of a committee of `size`. Room for four from every author
    /// drains a backlog soon, yet keeps each block quick to verify.
    pub fn block_capacity(&self, size: usize) -> usize {
        (self.max_block_certificates as usize).min((4 * size).max(256))
    }

    /// The time between each author's batches at which they fill half of every block (D3).
    pub fn batch_spacing_for_blocks(&self, size: usize) -> Duration {
        self.block_interval() * 2 * size as u32 / self.block_capacity(size) as u32
    }

    /// How much of an author's time a batch that is not large takes, at the rate cap (D6).
    pub fn time_for_a_batch(&self) -> Duration {
        self.batch_interval() / 2
    }

    /// See [`Self::batch_interval_ms`].
    pub fn batch_interval(&self) -> Duration {
        Duration::from_millis(self.batch_interval_ms.into())
    }

    /// See [`Self::block_interval_ms`].
    pub fn block_interval(&self) -> Duration {
        Duration::from_millis(self.block_interval_ms.into())
    }

    /// See [`Self::max_deadline_ahead_ms`].
    pub fn max_deadline_ahead(&self) -> Duration {
        Duration::from_millis(self.max_deadline_ahead_ms.into())
    }

    /// See [`Self::max_clock_skew_ms`].
    pub fn max_clock_skew(&self) -> Duration {
        Duration::from_millis(self.max_clock_skew_ms.into())
    }

    /// Clocks that are further apart than this disagree (T2). It leaves room for a message's way.
    pub fn clock_tolerance(&self) -> Duration {
        2 * self.max_clock_skew().max(Duration::from_secs(1))
    }

    /// See [`Self::max_batch_lifetime_ms`].
    pub fn max_batch_lifetime(&self) -> Duration {
        Duration::from_millis(self.max_batch_lifetime_ms.into())
    }

    /// The least [`Self::max_batch_lifetime_ms`] that this skew allows.
    pub fn least_batch_lifetime_ms(&self) -> u32 {
        self.max_clock_skew_ms.saturating_mul(SKEWS_IN_A_LIFETIME)
    }

    /// The least [`Self::max_deadline_ahead_ms`] that leaves a transfer time to be ordered, in a
    /// committee of `size`. Clients and declarations use half of that limit.
    ///
    /// A voter's clock may be one skew ahead of the sender's, and a block another ahead of that (V2).
    /// What is left must last for two orderings, since a handover makes a transfer begin again (H4).
    pub fn least_deadline_ahead_ms(&self, size: usize) -> u32 {
        let batch_wait = self.batch_interval().max(self.batch_spacing_for_blocks(size));
        let ordering = batch_wait + self.block_interval() + ORDERING_TRIPS;
        let lifetime = 2 * self.max_clock_skew() + 2 * ordering;
        (2 * lifetime).as_millis().try_into().unwrap_or(u32::MAX)
    }

    /// Refuses limits that could keep out the amendment that would correct them, in a committee of
    /// `size`, or that leave no time to replace lying leaders and are longer than `former` (G5).
    pub(crate) fn check_room_to_amend(&self, size: usize, former: &Self) -> Result<(), String> {
        let (longest_batch_ms, longest_block_ms) = former.longest_next_intervals_ms();
        let ranges = [
            ("batch_interval_ms", self.batch_interval_ms.into(), 1..=longest_batch_ms.into()),
            ("block_interval_ms", self.block_interval_ms.into(), 1..=longest_block_ms.into()),
        ];
        let added = AddedParameter::ALL.map(|it| {
            let (least, most) = it.workable().into_inner();
            (it, self.get(it), least.min(former.get(it))..=most)
        });
        self.check_fixed_ranges()?;
        match check_ranges(ranges).and(check_ranges(added)).err() {
            Some(rule) => Err(rule),
            None if self.batch_spacing_for_blocks(size).as_millis()
                > LONGEST_INTERVAL_MS.into() =>
            {
                Err(format!(
                    "blocks could not carry the batches of {size} validators: raise \
                     max_block_certificates, or lower block_interval_ms"
                ))
            }
            None if self.max_batch_lifetime_ms < self.least_batch_lifetime_ms() => Err(format!(
                "max_batch_lifetime_ms must be at least {SKEWS_IN_A_LIFETIME} times \
                     max_clock_skew_ms"
            )),
            None if self.max_deadline_ahead_ms < self.least_deadline_ahead_ms(size) => {
                Err(format!(
                    "max_deadline_ahead_ms must be at least {} with this max_clock_skew_ms and \
                     these intervals, or transfers could expire before they are ordered",
                    self.least_deadline_ahead_ms(size)
                ))
            }
            None => Ok(()),
        }
    }

    /// The part of that which depends on nothing else.
    pub(crate) fn check_fixed_ranges(&self) -> Result<(), String> {
        check_ranges([
            (
                "max_deadline_ahead_ms",
                self.max_deadline_ahead_ms.into(),
                10_000..=Self::LONGEST_DEADLINE_AHEAD_MS,
            ),
            ("max_clock_skew_ms", self.max_clock_skew_ms.into(), 250..=5_000),
            ("max_batch_lifetime_ms", self.max_batch_lifetime_ms.into(), 10_000..=300_000),
            ("max_batch_bytes", self.max_batch_bytes.into(), 1 << 16..=2 << 20),
            ("max_block_certificates", self.max_block_certificates.into(), 64..=2_048),
            ("author_rate_bytes_per_s", self.author_rate_bytes_per_s, 100_000..=10_000_000_000),
            ("author_window_bytes", self.author_window_bytes, 1 << 20..=100_000_000_000),
            ("author_window_batches", self.author_window_batches.into(), 16..=65_536),
        ])
    }

    /// Refuses limits under which the network could not make progress.
    pub(crate) fn check(&self) -> Result<(), GenesisError> {
        let added = self.added.iter().map(|(parameter, &value)| {
            let (least, most) = parameter.workable().into_inner();
            (parameter, value, least.min(1)..=most)
        });
        check_ranges(added).map_err(GenesisError::Invalid)?;
        let batch_bytes = self.max_batch_bytes as usize;
        let intervals_ms = [self.batch_interval_ms, self.block_interval_ms];
        let rules = [
            (
                intervals_ms.iter().all(|it| (1..=LONGEST_INTERVAL_MS).contains(it)),
                "batch_interval_ms and block_interval_ms must be from 1 to 2000",
            ),
            (self.max_deadline_ahead_ms > 0, "max_deadline_ahead_ms must be positive"),
            (self.max_batch_lifetime_ms > 0, "max_batch_lifetime_ms must be positive"),
            (batch_bytes >= Transfer::MAX_BYTES, "max_batch_bytes must fit the largest payment"),
            (batch_bytes <= Lane::Batches.max_message_bytes() / 2, "max_batch_bytes is too large"),
            (
                (1..=2_048).contains(&self.max_block_certificates),
                "max_block_certificates must be from 1 to 2048",
            ),
            (self.author_rate_bytes_per_s > 0, "author_rate_bytes_per_s must be positive"),
            // A batch that its author gives up counts until it expires (D8), and another must fit.
            (
                self.author_window_bytes >= 2 * batch_bytes as u64,
                "author_window_bytes must be at least twice max_batch_bytes",
            ),
            (self.author_window_batches >= 2, "author_window_batches must be at least 2"),
        ];
        match rules.into_iter().find(|(holds, _)| !holds) {
            Some((_, rule)) => Err(GenesisError::Invalid(rule.into())),
            None => Ok(()),
        }
    }
}
