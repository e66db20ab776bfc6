//! Shows a feed what it has left out since its backup, even if its whole machine was restored.
//!
//! The ledger has a note of each acknowledgement, and of each end of an [absence](crate::absences). A note lies
//! after the movements that it is about, so a feed looks ahead for it before it files, and asks the bank again.

use std::collections::HashSet;

use futures_util::{StreamExt, TryStreamExt, stream};
use sqlx::{query, query_scalar};
use tidewater_client::{LogRecord, ReadError};
use tidewater_protocol::{Position, Timestamp};

use crate::calls::{Identity, is_note_with};
use crate::database::InTime;
use crate::omissions::{Omission, date_before};
use crate::source::Reading;
use crate::watchlist::Known;
use crate::{CallError, Payer, Store, Watchlist, absences, booked, surveys};

/// The most notes that are under way.
const NOTES_AT_ONCE: usize = 64;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Kind {
    /// The bank has booked this omission in another way.
    Booked,
    /// The feed goes on from `since` without the wallet.
    Away,
    /// That has ended at `until`.
    Back,
}

impl Kind {
    const ALL: [Self; 3] = [Self::Booked, Self::Away, Self::Back];

    /// How its memo begins.
    fn prefix(self) -> &'static str {
        match self {
            Self::Booked => "booked ",
            Self::Away => "away ",
            Self::Back => "back ",
        }
    }

    fn of(record: &LogRecord) -> Option<Self> {
        Self::ALL.into_iter().find(|it| is_note_with(record, it.prefix()))
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Note {
    pub kind: Kind,
    pub omission: Omission,
    /// When the ledger took it.
    pub timestamp: Timestamp,
}

impl Identity {
    /// It does not show the wallet to those who read the log.
    fn text_of(&self, kind: Kind, Omission { wallet, since, until, dated }: Omission) -> String {
        let tag = self.tag(wallet, dated);
        format!("{}{tag} {since} {until} {}", self.prefix(kind.prefix()), dated.0)
    }

    fn note_in(&self, record: &LogRecord, known: &Known, payer: &Payer) -> Option<Note> {
        let kind = Kind::of(record)?;
        let mut words = self.text_in(record, kind.prefix(), payer)?.split(' ');
        let tag = words.next()?.parse().ok()?;
        let mut number = || words.next()?.parse().ok();
        let (since, until, dated) =
            (Position(number()?), Position(number()?), Timestamp(number()?));
        let wallet = known.wallets().find(|&it| self.tag(it, dated) == tag)?;
        let omission = Omission { wallet, since, until, dated };
        Some(Note { kind, omission, timestamp: record.timestamp })
    }
}

impl Watchlist {
    /// Gives the notes' positions.
    pub(crate) async fn make_notes(
        &self,
        kind: Kind,
        all: Vec<Omission>,
        payer: &Payer,
    ) -> Result<Vec<Position>, CallError> {
        let identity = &self.store.identity().await?;
        let note = |it| async move { identity.note(&identity.text_of(kind, it), payer).await };
        stream::iter(all).map(note).buffered(NOTES_AT_ONCE).try_collect().await
    }

    async fn notes_in(&self, records: &[LogRecord], payer: &Payer) -> sqlx::Result<Vec<Note>> {
        let records = Vec::from_iter(records.iter().filter(|it| Kind::of(it).is_some()));
        if records.is_empty() {
            return Ok(Vec::new());
        }
        let (identity, (_, known)) = (self.store.identity().await?, self.cursor().await?);
        Ok(records.into_iter().filter_map(|it| identity.note_in(it, &known, payer)).collect())
    }

    /// Comes before a reading is filed. It looks ahead if the feed has just begun, gone back or changed its way
    /// of reading (`is_first`), and says whether it has. The log also has the notes of keys that this copy lacks.
    pub(crate) async fn heed_notes(
        &self,
        reading: &Reading,
        is_first: bool,
        payer: &Payer,
    ) -> Result<bool, CallError> {
        let has_log = reading.watched.is_none();
        let met = match has_log {
            true => self.notes_in(&reading.records, payer).await?,
            false => Vec::new(),
        };
        if !is_first && met.is_empty() {
            return Ok(false);
        }
        self.note_again_after_a_loss(payer).await?;
        self.put_back_left_out().await?;
        self.look_ahead(met, (has_log, reading.marks.last().map(|it| it.position)), payer).await?;
        self.survey(payer).await.map(|()| true)
    }

    /// A loss may have undone a note, and spared the movements that it is about.
    async fn note_again_after_a_loss(&self, payer: &Payer) -> Result<(), CallError> {
        let (cursor, mut booked) = self.cursor().await.map(|it| (it.0, it.1.booked.clone()))?;
        if self.store.noted_losses().await? == cursor.losses {
            return Ok(());
        }
        booked.retain(|it| !it.in_present_log(&payer.client).is_empty());
        let (left_out, absences) = (self.store.left_out().await?, self.store.absences().await?);
        let first_of = |wallet| left_out.iter().copied().filter(|it| it.wallet == wallet).min();
        let away = Vec::from_iter(absences.open().filter_map(first_of));
        for (kind, all) in [(Kind::Booked, booked), (Kind::Away, away)] {
            match self.make_notes(kind, all, payer).await {
                Err(error @ (CallError::NoKey | CallError::Refused(_))) => {
                    tracing::warn!(%error, "a restore of this machine may forget what the feed has left out");
                }
                noted => drop(noted?),
            }
        }
        let update = query("UPDATE feed SET noted_losses = $1").bind(cursor.losses.cast_signed());
        Ok(self.store.write(update).await?)
    }

    /// Takes up the notes that the feed lacks, and ends the absence of each wallet that it can file again.
    /// What was left out is then due for a survey. The feed has `read` the log up to that position.
    pub(crate) async fn look_ahead(
        &self,
        mut notes: Vec<Note>,
        (has_log, read): (bool, Option<Position>),
        payer: &Payer,
    ) -> Result<(), CallError> {
        let mut absences = self.store.absences().await?;
        absences.settle(self.sidecar.settled().await?);
        let may_read = |it| payer.client.has_pass_for(it);
        let is_back = |it| self.files(it, has_log, payer);
        let mut signers = payer.keepers();
        signers.retain(|&it| may_read(it));
        // Any wallet that it may read shows where the log ends.
        let noted = notes.iter().map(|it| it.omission.wallet);
        let all = Vec::from_iter(signers.iter().copied().chain(absences.open()).chain(noted));
        let (cursor, client) = (self.cursor().await?.0, &payer.client);
        let has_books = client.network().committee().configuration().rules().books;
        let Some(any) = all.into_iter().find(|&it| has_books && (has_log || may_read(it))) else {
            return Ok(());
        };
        let followed = if signers.is_empty() { vec![any] } else { signers };
        let follower = client.follow_wallets(&followed, cursor.next_position);
        let (end, records) = match (follower.with_unpaid_of(&followed).notes_ahead().await, read) {
            // A token opens the log, but no book. So with a replaced key it meets the notes only on its way.
            (Err(ReadError::Forbidden(_)), Some(read)) if has_log => (read, Vec::new()),
            (Err(ReadError::Forbidden(_)), None) if has_log => return Ok(()),
            (ahead, _) => ahead.map_err(CallError::Unsurveyed)?,
        };
        let dated = date_before(end, client).await.map_err(CallError::Unsurveyed)?;
        notes.extend(self.notes_in(&records, payer).await?);
        notes.sort_by_key(|it| it.timestamp);

        let booked = self.cursor().await?.1.booked.clone();
        let names = HashSet::<_>::from_iter(booked.iter().map(Omission::name));
        let lost = notes.iter().filter(|it| it.kind == Kind::Booked).map(|it| it.omission);
        let lost = Vec::from_iter(lost.filter(|it| !names.contains(&it.name())));
        let mut left_out = absences.follow(&notes, cursor.furthest());
        let mut unreached = self.sidecar.left_out().await?;
        unreached.retain(|it| it.until > cursor.furthest());
        absences.reopen(unreached);
        let ended = absences.end(is_back, cursor.furthest(), (end, dated));
        left_out.extend(ended.iter().chain(&lost));
        left_out.retain(|it| !it.is_empty());
        // The feed has filed these before it met their note, so no survey would find them.
        let mut passed = Vec::new();
        for &it in &left_out {
            if self.store.unfiled_parts(it).await? != [it] {
                passed.push(it);
            }
        }
        if !absences.have_changed() && lost.is_empty() {
            return Ok(());
        }

        let mut change = self.store.begin().await?;
        // As booked ones they are asked about only once, and a `from` shortens them.
        booked::add(&mut change, &lost).await?;
        absences::save(&mut change, &absences).await?;
        surveys::add_left_out(&mut change, &left_out).await?;
        surveys::note_missing(&mut change, &passed).await?;
        change.commit().in_time().await?;
        self.note_returns(ended, payer).await;
        Ok(())
    }
}

impl Store {
    async fn noted_losses(&self) -> sqlx::Result<u64> {
        let select = query_scalar::<_, i64>("SELECT noted_losses FROM feed GROUP BY only_row");
        select.fetch_one(&self.readers).in_time().await.map(i64::cast_unsigned)
    }
}
