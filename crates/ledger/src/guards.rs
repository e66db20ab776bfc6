//! A payment that a policy's keys have signed twice is made once, even if the policy ends in between (E31).

use tidewater_protocol::{Governance, Timestamp};

use crate::Fingerprint;
use crate::controls::Control;
use crate::references::{References, Term, fingerprint};

/// The claim that a wallet has lately had a policy. No fingerprint may be claimed twice at once, so
/// each change of its settings has its own.
fn former_policy(control: &Control) -> Fingerprint {
    fingerprint("former policy", &(control.wallet, control.sequence))
}

/// For how long a wallet stays guarded whose policy ends `now`.
pub(crate) fn term_of_guard(governance: &Governance, now: Timestamp) -> Option<Term> {
    let is_due = governance.configuration().rules().lasting_guards;
    governance.claim_end(now).filter(|_| is_due).map(|end| Term { start: now, end })
}

impl References {
    /// Whether a wallet has a policy, or orders that were signed under one may still be live.
    pub fn guards(&self, control: &Control, now: Timestamp) -> bool {
        control.policy.is_some() || self.is_claimed(&former_policy(control), now)
    }

    /// Follows every change of a guarded wallet's settings.
    pub fn keep_guard(&mut self, changed: &Control, term: Option<Term>) {
        if let Some(term) = term.filter(|_| changed.policy.is_none()) {
            self.add(term, &[former_policy(changed)]);
        }
    }
}
