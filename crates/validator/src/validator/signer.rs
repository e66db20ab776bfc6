//! Which part hears of each answer of the signer, and what its mark changes (S7 to S10).

use tidewater_ordering::{self as ordering, Anchor, MarkEntry, Ordering};
use tidewater_protocol::{Epoch, Signature};

use super::Validator;
use crate::{Action, Contact, Unsigned};

impl Validator {
    pub(super) fn on_signed(
        &mut self,
        unsigned: Unsigned,
        signatures: Vec<Signature>,
        actions: &mut Vec<Action>,
    ) {
        let first = signatures.first().copied();
        match unsigned {
            Unsigned::MarkEntry(_, None) | Unsigned::Landmark(_) => {}
            Unsigned::MarkEntry(_, Some(it)) | Unsigned::Ordering(it) => {
                self.order(|ordering, now, out| ordering.on_signed(now, it, first, out));
            }
            Unsigned::Bundle(bundle) => {
                let out = &mut self.from_dissemination;
                self.dissemination.on_signed(self.now, &bundle, first, out);
            }
            Unsigned::Results(votes) => self.results.on_signed(votes, signatures, actions),
            Unsigned::Seal(vote) => {
                first.into_iter().for_each(|own| self.seals.on_signed(vote, own, actions));
            }
            Unsigned::Polls(mut questions) => {
                // S9: after the last block we cannot tell a guest of the present.
                let is_over = self.handover.is_epoch_over();
                questions.retain(|&asker, _| !is_over || self.committee.contains(asker));
                let answer = self.answer_to_polls();
                if let Some((&question, height)) = questions.get(&self.me).zip(answer) {
                    self.on_witness(self.me, question, height);
                }
                self.read_index.on_mark_read(questions, answer, actions);
            }
            Unsigned::Final(vote) => {
                let now = self.now.uptime;
                first.into_iter().for_each(|own| self.prefix.on_signed(now, vote, own, actions));
            }
            Unsigned::Handover(_) => {
                first.into_iter().for_each(|own| self.handover.on_signed(own, actions));
            }
        }
    }

    pub(super) fn on_contact(&mut self, signer: Contact, actions: &mut Vec<Action>) {
        let before = std::mem::replace(&mut self.signer, signer);
        self.check_anchor(actions);
        let is_new_loss = signer.loss().is_some() && signer.loss() != before.loss();
        if is_new_loss && let Some(ordering) = &mut self.ordering {
            ordering.on_mark_lost(self.now);
            self.vitals.on_forgotten();
        }
        let past = signer.past_in(self.committee.epoch());
        self.order(|ordering, now, out| ordering.on_past(now, past, out));
        if self.ordering.is_none() && signer.loss().is_some() {
            self.read_index.request_as_guest();
        }
        if self.ordering.is_some() && signer.is_present() && !before.is_present() {
            self.results.on_signer_back(actions);
        }
    }

    /// H10: handovers that the mark contradicts are forged.
    pub(super) fn check_anchor(&self, actions: &mut Vec<Action>) {
        let differs = |marked: Anchor| self.anchor_of(marked.epoch).is_some_and(|it| it != marked);
        if self.signer.anchor().is_some_and(differs) {
            actions.push(Action::Forked(self.committee.root().height));
        }
    }

    fn anchor_of(&self, epoch: Epoch) -> Option<Anchor> {
        let Some(place) = epoch.0.checked_sub(1) else { return Some(Anchor::default()) };
        self.handover_hashes.get(place as usize).map(|&hash| Anchor { epoch, hash })
    }

    /// Adds to a pledge what the signer needs in order to judge it.
    pub(super) fn for_signer(&self, unsigned: ordering::Unsigned) -> Unsigned {
        let ordering::Unsigned::Pledge(held) = &unsigned else {
            return Unsigned::Ordering(unsigned);
        };
        let above_fence = self.ordering.as_ref().and_then(Ordering::rejoined_at);
        let is_current = above_fence.is_some_and(|first| self.chain.executed().height >= first);
        let (fence, reach, pledge) = (held.fence, held.reach, held.pledge);
        let entry = MarkEntry { fence, reach, pledge, is_current, ..self.entry() };
        Unsigned::MarkEntry(entry.into(), Some(unsigned))
    }

    /// S9: the epoch had not ended when the mark was lost, so we have signed in no later one.
    pub(super) fn guests_entry(&self) -> Unsigned {
        let entry =
            MarkEntry { epoch: self.committee.epoch().next(), is_current: true, ..self.entry() };
        Unsigned::MarkEntry(entry.into(), None)
    }

    fn entry(&self) -> MarkEntry {
        let epoch = self.committee.epoch();
        let marked = self.signer.anchor().unwrap_or_default();
        let [anchor, known_anchor] =
            [epoch, marked.epoch].map(|epoch| self.anchor_of(epoch).unwrap_or_default());
        MarkEntry {
            epoch,
            anchor,
            known_anchor,
            known_loss: self.signer.loss(),
            ..MarkEntry::default()
        }
    }

    /// It could not vote if it were given a seat, so it must not ask for one yet (S9).
    pub(super) fn is_guest_without_mark(&self) -> bool {
        self.ordering.is_none() && !self.signer.has_mark()
    }
}
