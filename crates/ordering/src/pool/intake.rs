//! Bundles' certificates from peers that wait to be verified.
//!
//! One job runs at a time, and verifies only each author's newest. So however many certificates
//! liars have hoarded, a leader needs n checks, and one more for each liar.

use std::collections::BTreeMap;

use tidewater_protocol::{Bundle, BundleCertificate, Uptime, ValidatorIndex};

use crate::job::Task;
use crate::outbox::Outbox;
use crate::view::View;

#[derive(Debug, Default)]
pub(super) struct Intake {
    /// By author, and then by sender.
    unchecked: BTreeMap<ValidatorIndex, BTreeMap<ValidatorIndex, BundleCertificate>>,
    is_checking: bool,
    checked_at: Uptime,
}

impl Intake {
    /// Keeps the last that each peer has sent of each author.
    pub fn push(&mut self, from: ValidatorIndex, certificate: BundleCertificate) {
        self.unchecked.entry(certificate.statement.author).or_default().insert(from, certificate);
    }

    pub fn forget(&mut self, peer: ValidatorIndex) {
        self.unchecked.values_mut().for_each(|senders| _ = senders.remove(&peer));
    }

    /// Starts a job, at most twice a tick, since certificates cost half as much in groups.
    /// A follower takes certificates only from their authors, or liars could keep it busy.
    pub fn check(&mut self, is_news: impl Fn(&Bundle) -> bool, view: &View, out: &mut Outbox) {
        let pause = view.timing.block_interval().min(view.timing.config().election_window) / 2;
        if self.is_checking
            || self.unchecked.is_empty()
            || !(view.is_electing() || out.is_due(self.checked_at + pause))
        {
            return;
        }
        let is_proposer = view.next_proposer() == Some(view.me);
        let mut choices = Vec::new();
        self.unchecked.retain(|&author, senders| {
            senders.retain(|_, certificate| is_news(&certificate.statement));
            let is_due = |it: &BundleCertificate| it.statement.sealed_at <= view.horizon();
            let is_taken = |&from: &_, it: &mut _| from == author || (is_proposer && is_due(it));
            let (mut due, early): (Vec<_>, _) =
                senders.extract_if(.., is_taken).partition(|(_, it)| is_due(it));
            due.sort_by_key(|(_, it)| std::cmp::Reverse(it.statement.sealed_at));
            choices.extend([due, early].into_iter().filter(|it| !it.is_empty()));
            !senders.is_empty()
        });
        if !choices.is_empty() {
            (self.is_checking, self.checked_at) = (true, view.now);
            out.run(Task::Bundles(choices));
        }
    }

    pub fn on_checked(&mut self) {
        self.is_checking = false;
    }
}
