//! The ways in which a seed can be widened, and how often each is.

use std::collections::BTreeSet;

use tidewater_scenario::FaultKind;

use super::super::Scenario;
use super::super::drawn::Draw;

macro_rules! widenings {
    ($($(#[$meaning:meta])* $widening:ident = $name:literal, $percent:literal;)*) => {
        /// One way in which a wide seed goes beyond a drawn one. They are applied in this order.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
        pub enum Widening {
            $($(#[$meaning])* $widening,)*
        }

        impl Widening {
            /// Every one.
            pub const ALL: &[Self] = &[$(Self::$widening),*];

            /// Its name on the command line and in reports.
            pub fn name(self) -> &'static str {
                match self {
                    $(Self::$widening => $name,)*
                }
            }

            /// In how many of a hundred seeds it is drawn. The dear ones are rare.
            pub(super) fn percent(self) -> u32 {
                match self {
                    $(Self::$widening => $percent,)*
                }
            }
        }
    };
}

widenings! {
    /// Any number of validators lose their disks, beside f liars. Only P1 is promised then.
    Amnesia = "amnesia", 12;
    /// One set of f after another loses its disks, each as soon as every member is whole.
    Turns = "turns", 25;
    /// After those turns, f others lie.
    Traitors = "traitors", 50;
    /// Nothing counts among the f, and the committee may shrink to two members.
    Shrink = "shrink", 10;
    /// The f also use the attacks that drawn seeds lack.
    MoreLies = "more-lies", 40;
    /// More accidents, also beside Twins.
    MoreAccidents = "more-accidents", 30;
    /// Partitions spare some pairs, so that two validators may reach a third and not each other.
    LeakyCuts = "leaky-cuts", 25;
    /// Faults last up to two minutes, which is longer than deadlines and batches do.
    LongFaults = "long-faults", 10;
    /// Clocks jump by seconds, hours or a year, and validators may start meanwhile.
    ClockJumps = "clock-jumps", 20;
    /// Disks fill up, and validators restart while they are full.
    FullDisks = "full-disks", 15;
    /// The committee or its rules change.
    Handovers = "handovers", 60;
    /// Up to seven times.
    ManyChanges = "many-changes", 25;
    /// A member is not replaced, but moves to a clean machine with new keys.
    Moves = "moves", 40;
    /// Amendments set the parameters to their extremes.
    OddAmendments = "odd-amendments", 50;
    /// The f lose their disks again, when those changes have been made.
    LateLosses = "late-losses", 40;
    /// Any number of validators have damage outside their voting logs.
    Rot = "rot", 20;
    /// Nothing happens in the first 100 s.
    Aged = "aged", 5;
    /// A rollback goes back to any age, and half of all wipes and rollbacks lose the mark.
    DeeperLosses = "deeper-losses", 70;
    /// A rollback takes back only some of the files.
    MixedFiles = "mixed-files", 20;
    /// The power fails at any write, also during a start.
    SuddenPowerLoss = "sudden-power-loss", 20;
    /// A read fails now and then, at any validator, and works at the next try.
    FailingReads = "failing-reads", 15;
    /// A job may wait up to 2.6 s for its thread.
    LateThreads = "late-threads", 15;
    /// Old history moves to an archive, which may be lost or damaged together with the disk.
    Archive = "archive", 40;
    /// Some archives, or all, are out of reach for up to 20 s.
    ArchiveOutages = "archive-outages", 50;
    /// The slow scrub runs all the time.
    Scrub = "scrub", 20;
    /// Genesis has the extremes of the skew, the lifetimes and the window.
    OddLimits = "odd-limits", 25;
    /// Genesis has the lowest rate cap, and intervals from 1 ms to 2 s.
    OddIntervals = "odd-intervals", 12;
    /// Any one-way delay up to 175 ms.
    FarApart = "far-apart", 20;
    /// Every clock is off for good, by half of the allowed skew.
    ClockOffsets = "clock-offsets", 15;
    /// Some syncs take 100 ms longer, for good.
    SlowSyncs = "slow-syncs", 12;
    /// Hosts have one or two cores, and thin uplinks.
    SmallHosts = "small-hosts", 6;
    /// A validator takes a checkpoint only when it is 20 or 60 s behind.
    LongJoinLead = "long-join-lead", 20;
    /// A transfer comes only every few seconds.
    Idle = "idle", 8;
    /// The load goes on for 30 s more, and every sound member must then serve its own clients.
    Tail = "tail", 12;
    /// Some signers, or all, are away for up to 6 s. With amnesia and deeper losses, they lose their marks.
    SignerOutages = "signer-outages", 20;
    /// The power fails or the disk fills at any step of a checkpoint, and of a join among liars.
    Checkpoints = "checkpoints", 50;
    /// Any validators are told to stop and are started again, also while other faults go on.
    PlannedStops = "planned-stops", 20;
    /// Small hosts lose up to 80% of their CPU for a while. P6 still counts them.
    SlowCores = "slow-cores", 60;
}

impl Widening {
    /// The one with this name.
    pub fn named(name: &str) -> Option<Self> {
        Self::ALL.iter().copied().find(|it| it.name() == name)
    }

    /// Whether it makes sense beside the `earlier` ones, and keeps the faults within the promises.
    pub(super) fn is_possible(self, earlier: &BTreeSet<Self>, validators: usize) -> bool {
        use Widening::*;
        let has = |widening| earlier.contains(&widening);
        let tolerates_faults = validators >= 4 && !has(Shrink);
        match self {
            Amnesia | Rot => tolerates_faults,
            Turns => tolerates_faults && !has(Amnesia),
            Traitors => has(Turns),
            Shrink => !has(Amnesia) && !has(Turns),
            MoreLies => tolerates_faults && !has(Turns),
            ManyChanges | Moves | OddAmendments => has(Handovers),
            LateLosses => has(Handovers) && tolerates_faults && !has(Turns),
            ArchiveOutages => has(Archive),
            SlowCores => has(SmallHosts),
            Tail => !has(Idle) && !has(Amnesia),
            Checkpoints => {
                tolerates_faults && ![Amnesia, Turns, Handovers, Rot].into_iter().any(has)
            }
            _ => true,
        }
    }

    pub(super) fn apply(self, mut scenario: Scenario, draw: &mut Draw) -> Scenario {
        use Widening::*;
        match self {
            Amnesia => scenario.add_amnesia(draw),
            Turns => scenario.add_turns(draw),
            Traitors => scenario.add_traitors(draw),
            Shrink => scenario.drop_grave_faults(),
            MoreLies => scenario.add_lies(draw),
            MoreAccidents => scenario.add_accidents(draw),
            LeakyCuts => scenario.add_cuts(draw),
            LongFaults => scenario.stretch_faults(draw),
            ClockJumps => scenario.add_clock_jump(draw),
            FullDisks => scenario.add_full_disks(draw),
            Handovers => return scenario.with_handovers(),
            LateLosses => scenario.add_late_losses(draw),
            Rot => scenario.add_rot(draw),
            Aged => scenario.age(),
            DeeperLosses => return scenario.with_deeper_losses(),
            Archive => scenario.use_archive(draw),
            ArchiveOutages => scenario.add_archive_outages(draw),
            OddLimits => scenario.use_odd_limits(draw),
            OddIntervals => scenario.use_odd_intervals(draw),
            FarApart => scenario.move_apart(draw),
            ClockOffsets => scenario.add_clock_offsets(draw),
            SlowSyncs => scenario.add_slow_syncs(draw),
            SmallHosts => return scenario.on_small_hosts(draw),
            LongJoinLead => scenario.use_long_join_lead(draw),
            Idle => scenario.idle(draw),
            Tail => scenario.prepare_tail(),
            SignerOutages => scenario.add_signer_outages(draw),
            Checkpoints => scenario.add_checkpoint_faults(draw),
            PlannedStops => scenario.add_mishaps(FaultKind::Restart, draw),
            SlowCores => scenario.add_mishaps(FaultKind::SlowCpu, draw),
            // The run itself asks for these.
            ManyChanges | Moves | OddAmendments | MixedFiles | SuddenPowerLoss | LateThreads
            | FailingReads | Scrub => {}
        }
        scenario
    }
}
