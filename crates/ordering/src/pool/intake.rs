//! Bundles' certificates from peers that wait to be verified.
//!
//! One job runs at a time, and verifies only each author's newest. So however many certificates
//! liars have hoarded, a leader needs n checks, and one more for each liar.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use tidewater_protocol::{Bundle, BundleCertificate, Uptime, ValidatorIndex};

use crate::job::Task;
use crate::outbox::Outbox;
use crate::view::View;

#[derive(Debug, Default)]
pub(super) struct Intake {
    /// What each author has sent last.
    own: BTreeMap<ValidatorIndex, BundleCertificate>,
    /// What others have passed on last, by author and then by sender. A follower leaves these alone,
    /// or liars could keep it busy.
    passed: BTreeMap<ValidatorIndex, BTreeMap<ValidatorIndex, BundleCertificate>>,
    is_checking: bool,
    checked_at: Uptime,
}

impl Intake {
    pub fn push(&mut self, from: ValidatorIndex, certificate: BundleCertificate) {
        match certificate.statement.author {
            author if author == from => self.own.insert(from, certificate),
            author => self.passed.entry(author).or_default().insert(from, certificate),
        };
    }

    pub fn forget(&mut self, peer: ValidatorIndex) {
        self.own.remove(&peer);
        self.passed.values_mut().for_each(|senders| _ = senders.remove(&peer));
    }

    /// Starts a job, at most twice a tick, since certificates cost half as much in groups.
    pub fn check(&mut self, is_news: impl Fn(&Bundle) -> bool, view: &View, out: &mut Outbox) {
        let takes_passed = view.next_proposer() == Some(view.me) && !self.passed.is_empty();
        let pause = view.timing.block_interval().min(view.timing.config().election_window) / 2;
        if self.is_checking
            || (self.own.is_empty() && !takes_passed)
            || !(view.is_electing() || out.is_due(self.checked_at + pause))
        {
            return;
        }
        // One that is dated ahead must not stand for one that is due.
        let is_due = |it: &BundleCertificate| it.statement.sealed_at <= view.horizon();
        let mut taken = Vec::from_iter(std::mem::take(&mut self.own));
        if takes_passed {
            self.passed.retain(|_, senders| {
                taken.extend(senders.extract_if(.., |_, it| is_due(it)));
                !senders.is_empty()
            });
        }
        taken.sort_by_key(|(_, it)| Reverse(it.statement.sealed_at));
        let mut choices = BTreeMap::<_, Vec<_>>::new();
        for (sender, it) in taken.into_iter().filter(|(_, it)| is_news(&it.statement)) {
            choices.entry((it.statement.author, is_due(&it))).or_default().push((sender, it));
        }
        if !choices.is_empty() {
            (self.is_checking, self.checked_at) = (true, view.now);
            out.run(Task::Bundles(choices.into_values().collect()));
        }
    }

    pub fn on_checked(&mut self) {
        self.is_checking = false;
    }
}
