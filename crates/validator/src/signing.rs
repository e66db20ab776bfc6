//! What a validator asks of its signer, which has the key, and what it knows of that signer.

use std::collections::BTreeMap;

use tidewater_ordering::{self as ordering, Anchor, Mark, MarkEntry, Past};
use tidewater_protocol::{
    Bundle, Commit, CommitVote, Committee, Epoch, Handover, ResultsVote, SealVote, Signature,
    Signer, Uptime, ValidatorIndex,
};

/// Statements to sign. They come back in an [`Input::Signed`](crate::Input).
#[derive(Debug)]
pub enum Unsigned {
    /// For the mark, with what ordering has asked for. A guest's asks for nothing (S9).
    MarkEntry(Box<MarkEntry>, Option<ordering::Unsigned>),
    /// A proposal or a ticket.
    Ordering(ordering::Unsigned),
    /// A bundle whose batches are synced.
    Bundle(Bundle),
    /// Blocks' results.
    Results(Vec<ResultsVote>),
    /// A cut that is synced.
    Seal(SealVote),
    /// The end of the epoch.
    Handover(Box<Handover>),
    /// For a block that is final already (S12).
    Final(CommitVote),
    /// Nothing, but the signer must keep this commit (S15). It does not come back.
    Landmark(Box<Commit>),
    /// Nothing, but these askers' polls wait for the mark to be read (C9). They come back only
    /// after any [`Contact`] that this brings.
    Polls(BTreeMap<ValidatorIndex, Uptime>),
}

impl Unsigned {
    /// The bytes to sign.
    pub fn messages(&self, committee: &Committee) -> Vec<Vec<u8>> {
        match self {
            Self::MarkEntry(_, None) | Self::Landmark(_) | Self::Polls(_) => Vec::new(),
            Self::MarkEntry(_, Some(it)) | Self::Ordering(it) => {
                Vec::from_iter(it.message(committee))
            }
            Self::Bundle(bundle) => vec![committee.message(bundle)],
            Self::Results(votes) => votes.iter().map(|vote| committee.message(vote)).collect(),
            Self::Seal(vote) => vec![committee.message(vote)],
            Self::Final(vote) => vec![committee.message(vote)],
            Self::Handover(handover) => vec![committee.message(&**handover)],
        }
    }

    /// What a signer answers whose mark is in memory.
    pub fn sign(&self, mark: &mut Mark, key: &dyn Signer, committee: &Committee) -> Vec<Signature> {
        if let Self::MarkEntry(entry, _) = self {
            let Ok(raised) = mark.after(entry) else { return Vec::new() };
            *mark = raised;
        }
        self.messages(committee).iter().map(|message| key.sign_message(message)).collect()
    }
}

/// What a validator knows of its signer. The default is one that is there, and has never signed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Contact {
    /// It has not answered since this process started.
    Unheard,
    /// It signs nothing now, and this is the last mark that it showed.
    Away(Mark),
    /// It signs, and has this mark.
    Present(Mark),
}

impl Default for Contact {
    fn default() -> Self {
        Self::Present(Mark::default())
    }
}

impl Contact {
    /// The last mark that the signer showed.
    pub fn mark(&self) -> Option<&Mark> {
        match self {
            Self::Unheard => None,
            Self::Away(mark) | Self::Present(mark) => Some(mark),
        }
    }

    /// Whether the signer signs.
    pub fn is_present(&self) -> bool {
        matches!(self, Self::Present(_))
    }

    /// Set if that mark is lost (S8).
    pub fn loss(&self) -> Option<u64> {
        self.mark()?.loss
    }

    pub(crate) fn has_mark(&self) -> bool {
        self.is_present() && self.loss().is_none()
    }

    /// The newest handover that that mark names.
    pub fn anchor(&self) -> Option<Anchor> {
        self.mark().map(|mark| mark.anchor)
    }

    pub(crate) fn past_in(&self, epoch: Epoch) -> Past {
        if let Self::Present(mark) = self { mark.past_in(epoch) } else { Past::Untold }
    }
}
