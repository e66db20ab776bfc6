//! The question about many wallets, and its answer with the name of their list.

use tidewater_protocol::{BoundPass, Digest, Height, Position, SurveyStatus, Timestamp, codec};

use super::{Malformed, copy, fixed, required};
use crate::{Pages, PagesQuery, SurveyAnswer, SurveyQuery, Surveyed, proto};

impl From<(Surveyed, SurveyQuery)> for proto::GetSurveyRequest {
    fn from(
        (surveyed, SurveyQuery { height, signed, summaries }): (Surveyed, SurveyQuery),
    ) -> Self {
        let mut message =
            Self { height: height.map(|it| it.0), signed, summaries, ..Self::default() };
        match surveyed {
            Surveyed::List(name) => message.list = copy(&name.0),
            Surveyed::Wallets(all) => {
                message.wallets.extend(all.into_iter().map(|(wallet, pass)| proto::ListedWallet {
                    wallet: copy(&wallet.0),
                    pass: pass.map(|it| codec::encode(&it).into()).unwrap_or_default(),
                }));
            }
        }
        message
    }
}

impl TryFrom<proto::GetSurveyRequest> for (Surveyed, SurveyQuery) {
    type Error = Malformed;

    fn try_from(message: proto::GetSurveyRequest) -> Result<Self, Malformed> {
        let proto::GetSurveyRequest { wallets, list, height, signed, summaries } = message;
        let listed = |proto::ListedWallet { wallet, pass }| {
            let pass = (!pass.is_empty()).then(|| codec::decode::<BoundPass>(&pass));
            Ok((fixed(&wallet, "wallet")?, pass.transpose().or(Err(Malformed("pass")))?))
        };
        let surveyed = match (wallets.is_empty(), list.is_empty()) {
            (false, true) => {
                Surveyed::Wallets(wallets.into_iter().map(listed).collect::<Result<_, _>>()?)
            }
            (true, false) => Surveyed::List(fixed(&list, "list")?),
            _ => return Err(Malformed("choice of wallets or list")),
        };
        Ok((surveyed, SurveyQuery { height: height.map(Height), signed, summaries }))
    }
}

impl From<(Digest, SurveyAnswer)> for proto::GetSurveyResponse {
    fn from((list, SurveyAnswer { status, summaries, share }): (Digest, SurveyAnswer)) -> Self {
        Self {
            digest: copy(&status.digest.0),
            height: status.height.0,
            timestamp_us: status.timestamp.0,
            log_length: status.log_length.0,
            summaries: codec::encode(&summaries).into(),
            share: share.map(Into::into),
            list: copy(&list.0),
        }
    }
}

impl TryFrom<proto::GetSurveyResponse> for (Digest, SurveyAnswer) {
    type Error = Malformed;

    fn try_from(message: proto::GetSurveyResponse) -> Result<Self, Malformed> {
        let status = SurveyStatus {
            digest: fixed(&message.digest, "digest")?,
            height: Height(message.height),
            timestamp: Timestamp(message.timestamp_us),
            log_length: Position(message.log_length),
        };
        let summaries =
            codec::decode(&message.summaries).or(Err(Malformed("list of summaries")))?;
        let share = message.share.map(TryInto::try_into).transpose()?;
        Ok((fixed(&message.list, "list")?, SurveyAnswer { status, summaries, share }))
    }
}

impl From<(Digest, PagesQuery)> for proto::GetPagesRequest {
    fn from((list, PagesQuery { statements, books }): (Digest, PagesQuery)) -> Self {
        Self {
            list: copy(&list.0),
            statements: statements.into_iter().map(Into::into).collect(),
            books: books.into_iter().map(Into::into).collect(),
        }
    }
}

impl TryFrom<proto::GetPagesRequest> for (Digest, PagesQuery) {
    type Error = Malformed;

    fn try_from(message: proto::GetPagesRequest) -> Result<Self, Malformed> {
        let query = PagesQuery { statements: all(message.statements)?, books: all(message.books)? };
        Ok((fixed(&message.list, "list")?, query))
    }
}

impl From<Pages> for proto::GetPagesResponse {
    fn from(Pages { records, next_cursors, books }: Pages) -> Self {
        Self {
            records: Some(records.into()),
            next_ends: next_cursors.into_iter().map(|it| it.map_or(0, |it| it.0 + 1)).collect(),
            books: books.into_iter().map(Into::into).collect(),
        }
    }
}

impl TryFrom<proto::GetPagesResponse> for Pages {
    type Error = Malformed;

    fn try_from(message: proto::GetPagesResponse) -> Result<Self, Malformed> {
        let next_cursors = message.next_ends.iter().map(|it| it.checked_sub(1).map(Position));
        Ok(Self {
            records: required(message.records, "records")?,
            next_cursors: next_cursors.collect(),
            books: all(message.books)?,
        })
    }
}

fn all<M, T: TryFrom<M, Error = Malformed>>(messages: Vec<M>) -> Result<Vec<T>, Malformed> {
    messages.into_iter().map(T::try_from).collect()
}
