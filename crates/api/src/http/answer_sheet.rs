//! Matches answers, which name transfers by id, to the places of one request.
//!
//! An id leaves the signature out, so a request can hold a sound transfer and a badly signed copy
//! of it. So an id is refused for a bad or missing signature only once every copy has been.

use std::collections::HashMap;

use bytes::Bytes;
use tidewater_protocol::{Transfer, TransferId};
use tidewater_rpc::{Answer, Reason, Subject};

use super::json;

pub(super) struct AnswerSheet {
    places: Vec<Subject>,
    /// For each subject, how many of its copies have not been found badly signed.
    undisproved: HashMap<Subject, usize>,
    answers: HashMap<Subject, Answer>,
}

impl AnswerSheet {
    pub fn new(transfers: &[Bytes]) -> Self {
        let subject = |(index, bytes): (u64, &Bytes)| {
            Transfer::parse(bytes.clone()).map_or(Subject::Index(index), |it| Subject::Id(it.id()))
        };
        let places: Vec<Subject> = (0..).zip(transfers).map(subject).collect();
        let mut undisproved = HashMap::new();
        places.iter().for_each(|&subject| *undisproved.entry(subject).or_default() += 1);
        Self { places, undisproved, answers: HashMap::new() }
    }

    pub fn note(&mut self, answers: Vec<Answer>) {
        for answer in answers {
            let subject = answer.subject();
            if matches!(&answer, Answer::Refused(_, it) if it.reason.is_about_signatures()) {
                let copies = self.undisproved.entry(subject).or_default();
                *copies = copies.saturating_sub(1);
                if *copies > 0 {
                    continue;
                }
            }
            if self.answers.get(&subject).is_none_or(|old| weight(old) <= weight(&answer)) {
                self.answers.insert(subject, answer);
            }
        }
    }

    /// The transfers of which nothing is known yet.
    pub fn open_ids(&self) -> Vec<TransferId> {
        let open = |subject: &Subject| match (self.answers.get(subject), *subject) {
            (None | Some(Answer::Behind(_)), Subject::Id(id)) => Some(id),
            _ => None,
        };
        self.places.iter().filter_map(open).collect()
    }

    /// Whether the validator has said anything of it, if only that it has passed admission.
    pub fn has_heard_of(&self, id: TransferId) -> bool {
        self.answers.contains_key(&Subject::Id(id))
    }

    /// One answer for each place. Of what has none yet, the validator cannot tell.
    pub fn finish(self) -> Vec<json::Answer> {
        let answer = |subject: &Subject| match (self.answers.get(subject), *subject) {
            (Some(answer), _) => answer.clone(),
            (None, Subject::Id(id)) => Answer::Behind(id),
            (None, Subject::Index(_)) => Answer::Refused(*subject, Reason::Malformed.into()),
        };
        self.places.iter().map(answer).map(Into::into).collect()
    }
}

/// An answer never replaces one that says more.
fn weight(answer: &Answer) -> u8 {
    match answer {
        Answer::Behind(_) => 0,
        Answer::Pending(_) => 1,
        Answer::Refused(..) => 2,
        Answer::Settled(_) => 3,
    }
}
