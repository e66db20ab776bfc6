//! Matches answers, which name transfers by id, to the places of one request.
//!
//! An id leaves the signature out, so a request can hold a sound transfer and a badly signed copy
//! of it. So "bad signature" is said of an id only once it has been said of every copy.

use std::collections::HashMap;

use bytes::Bytes;
use tidewater_protocol::Transfer;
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
            if matches!(&answer, Answer::Refused(_, it) if it.reason == Reason::BadSignature) {
                let copies = self.undisproved.entry(subject).or_default();
                *copies = copies.saturating_sub(1);
                if *copies > 0 {
                    continue;
                }
            }
            self.answers.insert(subject, answer);
        }
    }

    /// One answer for each place. What has none yet is pending.
    pub fn finish(self) -> Vec<json::Answer> {
        let answer = |subject: &Subject| match (self.answers.get(subject), *subject) {
            (Some(answer), _) => answer.clone().into(),
            (None, Subject::Id(id)) => json::Answer::bare(Some(id), json::Status::Pending),
            (None, Subject::Index(_)) => json::Answer::bare(None, json::Status::Pending),
        };
        self.places.iter().map(answer).collect()
    }
}
