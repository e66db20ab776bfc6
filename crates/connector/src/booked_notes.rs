//! Shows a feed that it has lost an acknowledgement, even if its whole machine was restored.
//!
//! One is answered only once the log has a note of each [omission](crate::omissions). That note lies after
//! the movements that it is about, so a feed looks ahead for it before it files, and asks the bank again.

use std::collections::HashSet;

use tidewater_client::{LogRecord, Stretch};
use tidewater_protocol::{Position, Timestamp};

use crate::calls::{Identity, is_note_with};
use crate::database::InTime;
use crate::omissions::Omission;
use crate::source::Reading;
use crate::watchlist::Known;
use crate::{CallError, FeedError, Payer, Watchlist, booked, surveys};

/// How the memo of such a note begins.
const PREFIX: &str = "booked ";

impl Identity {
    /// It does not show the wallet to those who read the log.
    fn text_of(&self, Omission { wallet, since, until, dated }: Omission) -> String {
        let tag = self.tag(wallet, dated);
        format!("{}{tag} {since} {until} {}", self.prefix(PREFIX), dated.0)
    }

    fn omission_in(&self, note: &LogRecord, known: &Known, payer: &Payer) -> Option<Omission> {
        let mut words = self.text_in(note, PREFIX, payer)?.split(' ');
        let tag = words.next()?.parse().ok()?;
        let mut number = || words.next()?.parse().ok();
        let (since, until, dated) =
            (Position(number()?), Position(number()?), Timestamp(number()?));
        let wallet = known.wallets().find(|&it| self.tag(it, dated) == tag)?;
        Some(Omission { wallet, since, until, dated })
    }
}

impl Watchlist {
    pub(crate) async fn note_booked(
        &self,
        all: &[Omission],
        payer: &Payer,
    ) -> Result<(), CallError> {
        let (identity, booked) =
            (self.store.identity().await?, self.cursor().await?.1.booked.clone());
        for &it in all.iter().filter(|it| !booked.contains(it)) {
            identity.note(&identity.text_of(it), payer).await?;
        }
        Ok(())
    }

    /// Halts the feed for each omission that it lacks, of those that were noted in this reading or since.
    pub(crate) async fn look_ahead(
        &self,
        reading: &Reading,
        payer: &Payer,
    ) -> Result<(), FeedError> {
        let is_note = |it: &LogRecord| is_note_with(it, PREFIX);
        let mut notes = Vec::from_iter(reading.records.iter().filter(|it| is_note(it)).cloned());
        let (client, mut keepers) = (&payer.client, payer.keepers());
        keepers.retain(|&it| client.has_pass_for(it));
        if let Some(mark) = reading.marks.last().filter(|_| !keepers.is_empty()) {
            let (now, mut reached) = (client.confirmed_now().await?, mark.position);
            let mut follower = client.follow_wallets(&keepers, reached).with_unpaid_of(&keepers);
            while client.results_at(reached).await?.is_some_and(|it| it.timestamp <= now) {
                let Stretch { end, records, .. } = follower.try_next().await?;
                notes.extend(records.into_iter().filter(is_note));
                reached = end.position;
            }
        }
        let (identity, (_, known)) = (self.store.identity().await?, self.cursor().await?);
        let names = HashSet::<_>::from_iter(known.booked.iter().map(Omission::name));
        let noted = notes.iter().filter_map(|it| identity.omission_in(it, &known, payer));
        let lost = Vec::from_iter(noted.filter(|it| !names.contains(&it.name())));
        drop(known);
        if lost.is_empty() {
            return Ok(());
        }
        // As booked ones they are asked about only once, and a `from` shortens them.
        let mut change = self.store.begin().await?;
        booked::add(&mut change, &lost).await?;
        surveys::note_missing(&mut change, &lost).await?;
        Ok(change.commit().in_time().await?)
    }
}
