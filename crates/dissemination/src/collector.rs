//! Gathers shares until they make a certificate (D9).

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tidewater_protocol::{
    Bans, BatchDigest, BatchHeader, Certificate, Committee, Share, SignerSet, Tally, Uptime,
    ValidatorIndex,
};

use crate::Action;
use crate::action::Step;
use crate::job::Work;

/// While this many jobs run, full tallies wait and are then checked together, for less.
const MAX_JOBS: usize = 3;
const MAX_TALLIES_IN_A_JOB: usize = 16;

/// How long a liar's shares are ignored (D9). It is long, because finding f liars again delays
/// every batch for about a second.
const LIARS_BAN: Duration = Duration::from_secs(600);

pub(crate) struct Collector {
    counts: BTreeMap<BatchDigest, Count>,
    full: VecDeque<BatchDigest>,
    sums: Vec<Certificate>,
    jobs: usize,
    /// Each has sent a false signature. Links are authenticated, so that is certain.
    liars: Bans,
}

struct Count {
    tally: Tally<BatchHeader>,
    /// Whether it is in `full`, in a job or with ordering. Shares still join it, in case some are bad.
    is_submitted: bool,
    /// Whether the first sum goes to ordering unverified. A leader also gets most certificates
    /// from their authors, and only ordering can make sure that each batch costs one check.
    is_left_to_ordering: bool,
}

impl Collector {
    pub fn new() -> Self {
        Self {
            counts: BTreeMap::new(),
            full: VecDeque::new(),
            sums: Vec::new(),
            jobs: 0,
            liars: Bans::new(LIARS_BAN),
        }
    }

    /// Adds a share, and says whether it is the one that makes a quorum.
    pub fn add(
        &mut self,
        committee: &Committee,
        is_ours: bool,
        digest: BatchDigest,
        header: &BatchHeader,
        share: Share,
    ) -> bool {
        if self.liars().contains(share.signer) {
            return false;
        }
        let new = || Count {
            tally: Tally::new(*header),
            is_submitted: false,
            is_left_to_ordering: !is_ours,
        };
        let tally = &mut self.counts.entry(digest).or_insert_with(new).tally;
        let makes_quorum = tally.add(share) && tally.signers().len() == committee.quorum();
        self.submit_if_full(committee, digest);
        makes_quorum
    }

    /// Those whose shares are ignored.
    pub fn liars(&self) -> &SignerSet {
        self.liars.banned()
    }

    /// Drops a liar's shares, and says whether it is news that it lies.
    pub fn ban(&mut self, now: Uptime, liar: ValidatorIndex) -> bool {
        let is_news = self.liars.ban(liar, now);
        if is_news {
            self.counts.values_mut().for_each(|count| count.tally.remove(self.liars.banned()));
        }
        is_news
    }

    /// Those whose share we have for a batch, or do not want.
    pub fn heard_from(&self, digest: &BatchDigest) -> SignerSet {
        let mut heard = self.liars().clone();
        heard.extend(self.signers(digest).into_iter().flat_map(SignerSet::iter));
        heard
    }

    pub fn signers(&self, digest: &BatchDigest) -> Option<&SignerSet> {
        self.counts.get(digest).map(|count| count.tally.signers())
    }

    /// Whether a quorum has signed a batch, and it still lacks the shares of its checkers.
    pub fn lacks_checkers(&self, committee: &Committee, digest: &BatchDigest) -> bool {
        self.counts.get(digest).is_some_and(|Count { tally, .. }| {
            tally.signers().len() >= committee.quorum() && !tally.is_full(committee)
        })
    }

    pub fn forget(&mut self, digest: &BatchDigest) {
        self.counts.remove(digest);
    }

    pub fn start_jobs(&mut self, step: &mut Step) {
        self.liars.end_bans(step.now);
        step.out.extend(self.sums.drain(..).map(Action::Summed));
        while self.jobs < MAX_JOBS && !self.full.is_empty() {
            let digests = self.full.drain(..self.full.len().min(MAX_TALLIES_IN_A_JOB));
            let tallies: Vec<_> = digests
                .filter_map(|digest| Some(self.counts.get(&digest)?.tally.clone()))
                .collect();
            if !tallies.is_empty() {
                self.jobs += 1;
                step.run(Work::Assemble(tallies));
            }
        }
    }

    /// The caller has banned the liars that the job found.
    pub fn job_finished(&mut self, committee: &Committee, spoiled: &[BatchDigest]) {
        self.jobs -= 1;
        spoiled.iter().for_each(|&digest| self.submit_again(committee, digest));
    }

    /// The last sum held a bad share. A job makes the next, and finds who sent that share.
    pub fn submit_again(&mut self, committee: &Committee, digest: BatchDigest) {
        if let Some(count) = self.counts.get_mut(&digest) {
            count.is_submitted = false;
            self.submit_if_full(committee, digest);
        }
    }

    fn submit_if_full(&mut self, committee: &Committee, digest: BatchDigest) {
        let Some(count) = self.counts.get_mut(&digest) else { return };
        if !count.is_submitted && count.tally.is_full(committee) {
            count.is_submitted = true;
            let is_left_to_ordering = std::mem::take(&mut count.is_left_to_ordering);
            match is_left_to_ordering.then(|| count.tally.sum(committee)).flatten() {
                Some(sum) => self.sums.push(sum),
                None => self.full.push_back(digest),
            }
        }
    }
}
