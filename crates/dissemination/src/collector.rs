//! Our own bundle: when a new one is needed, and the shares that make its certificate (D9).

use std::time::Duration;

use tidewater_protocol::{
    Bans, Bundle, BundleDigest, Committee, Share, SignerSet, Tally, Uptime, ValidatorIndex,
};

use crate::action::Step;
use crate::author::Unordered;
use crate::job::Work;
use crate::limits::Limits;

/// How long a liar's shares are ignored (D9). It is long, because finding f liars again delays
/// a bundle for about a second.
const LIARS_BAN: Duration = Duration::from_secs(600);
/// A certified bundle is made anew after this many times the time for being late. Ordering keeps
/// it until it is final, but may have taken a bundle from before our restart to be newer.
const PERIODS_FOR_A_CERTIFICATE: u32 = 4;

pub(crate) struct Collector {
    last: Option<Attempt>,
    /// When a bundle last went out, and when we last looked whether one should.
    sent_at: Option<Uptime>,
    reviewed_at: Option<Uptime>,
    /// Each has sent a false signature. Links are authenticated, so that is certain.
    liars: Bans,
}

struct Attempt {
    digest: BundleDigest,
    tally: Tally<Bundle>,
    sealed_at: Uptime,
    quorum_at: Option<Uptime>,
    progress: Progress,
}

#[derive(PartialEq)]
enum Progress {
    Collecting,
    /// A job has the tally. Shares still join it, in case some are bad.
    Assembling,
    Certified,
}

/// What late batches need.
pub(crate) enum Need {
    Nothing,
    /// The last bundle will do, once more have signed it.
    Shares,
    Bundle,
    /// A bundle that names more checkers (D8).
    Checkers,
}

impl Collector {
    pub fn new() -> Self {
        Self { last: None, sent_at: None, reviewed_at: None, liars: Bans::new(LIARS_BAN) }
    }

    /// The earliest time for the next [`Self::review`]. A quorum that has signed has shown its true
    /// delay, so the one that it has told gains silent checkers nothing.
    pub fn review_at(&self, limits: &Limits, committee: &Committee) -> Uptime {
        let lost_at = self.last.as_ref().map_or(Uptime::NEVER, |it| it.checkers_lost_at(committee));
        self.reviewed_at.map_or(Uptime(0), |at| {
            lost_at.clamp(at + limits.late_with(Duration::ZERO), at + limits.late_after())
        })
    }

    /// A batch has been proposed, so the next bundle may have room for another.
    pub fn review_soon(&mut self) {
        self.reviewed_at = self.sent_at;
    }

    /// Says what the oldest unordered batches need. The caller then sends that.
    pub fn review(&mut self, step: &Step, committee: &Committee, oldest: &[Unordered]) -> Need {
        let need = match &self.last {
            _ if !oldest.iter().any(|it| it.is_late) => Need::Nothing,
            None => Need::Bundle,
            Some(last) => last.need(step, committee, oldest),
        };
        self.reviewed_at = Some(step.now);
        if !matches!(need, Need::Nothing) {
            self.sent_at = Some(step.now);
        }
        need
    }

    pub fn begin(&mut self, now: Uptime, bundle: Bundle) {
        let (digest, tally, progress) = (bundle.digest(), Tally::new(bundle), Progress::Collecting);
        self.last = Some(Attempt { digest, tally, sealed_at: now, quorum_at: None, progress });
    }

    /// The bundle that still needs shares, and those whose share we have or do not want.
    pub fn uncertified(&self) -> Option<(&Bundle, SignerSet)> {
        let last = self.last.as_ref().filter(|last| last.progress != Progress::Certified)?;
        let heard = self.liars().iter().chain(last.tally.signers().iter());
        Some((last.tally.statement(), heard.collect()))
    }

    pub fn add(&mut self, now: Uptime, committee: &Committee, digest: BundleDigest, share: Share) {
        let is_welcome = !self.liars().contains(share.signer);
        if let Some(last) = self.last.as_mut().filter(|last| is_welcome && last.digest == digest) {
            last.tally.add(share);
            if last.tally.signers().len() >= committee.quorum() {
                last.quorum_at.get_or_insert(now);
            }
        }
    }

    /// Those whose shares are ignored.
    pub fn liars(&self) -> &SignerSet {
        self.liars.banned()
    }

    /// Drops a liar's share, and says whether it is news that it lies.
    pub fn ban(&mut self, now: Uptime, liar: ValidatorIndex) -> bool {
        let is_news = self.liars.ban(liar, now);
        if let Some(last) = &mut self.last {
            last.tally.remove(self.liars.banned());
        }
        is_news
    }

    pub fn start_job(&mut self, step: &mut Step, committee: &Committee) {
        self.liars.end_bans(step.now);
        if let Some(last) = &mut self.last
            && last.progress == Progress::Collecting
            && last.tally.is_full(committee)
        {
            last.progress = Progress::Assembling;
            step.run(Work::Assemble(last.tally.clone()));
        }
    }

    /// The caller has banned the liars that the job found.
    pub fn job_finished(&mut self, digest: BundleDigest, is_certified: bool) {
        if let Some(last) = self.last.as_mut().filter(|last| last.digest == digest) {
            last.progress = if is_certified { Progress::Certified } else { Progress::Collecting };
        }
    }
}

impl Attempt {
    /// A bundle that can still be certified is not replaced, so slow signers get fewer of them.
    fn need(&self, step: &Step, committee: &Committee, oldest: &[Unordered]) -> Need {
        let batches = &self.tally.statement().batches;
        let is_named = |it: &Unordered| batches.contains(&it.header);
        if self.progress == Progress::Certified {
            let stale_at = self.sealed_at + PERIODS_FOR_A_CERTIFICATE * step.limits.late_after();
            let is_enough =
                step.now < stale_at && oldest.iter().all(|it| !it.is_late || is_named(it));
            return if is_enough { Need::Nothing } else { Need::Bundle };
        }
        let has_expired = batches.iter().any(|header| header.expiry < step.clocks.ledger);
        if has_expired || !oldest.iter().any(is_named) {
            Need::Bundle
        } else if self.checkers_lost_at(committee) <= step.now {
            Need::Checkers
        } else {
            Need::Shares
        }
    }

    /// Checkers get as long again as the quorum took. Under overload that is long, so no more
    /// checks are asked for then. Liars cannot lengthen it, since a quorum needs none of them.
    fn checkers_lost_at(&self, committee: &Committee) -> Uptime {
        let is_short = |_: &Uptime| {
            self.progress != Progress::Certified
                && self.tally.signers().len() >= committee.quorum()
                && !self.tally.is_full(committee)
        };
        self.quorum_at.filter(is_short).map_or(Uptime::NEVER, |at| at + at.since(self.sealed_at))
    }
}
