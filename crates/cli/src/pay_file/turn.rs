//! Different files of one wallet take turns, whichever machines pay them. Otherwise two spellings of
//! one file could both pass their check before either has paid a row.
//!
//! Runs share only the ledger. So a turn begins and ends with a [`Marker`], and of two turns, that whose
//! marker is earlier in the log goes first. A turn also ends by the ledger's time, and no order of it has
//! a later deadline, so a run may be killed or paused.

use std::sync::Arc;
use std::time::Duration;

use anyhow::bail;
use rand::distr::{Alphanumeric, SampleString};
use tidewater_client::{OutboxError, ReadError};
use tidewater_connector::{Marker, Payer, Payment, Status};
use tidewater_protocol::{Digest, Reference, Timestamp, WalletId};

use crate::output;

/// How a marker's reference begins. The rest is random.
const PREFIX: &str = "pay-file:";
/// The longest time in which a turn signs orders.
const MAX_LENGTH: Duration = Duration::from_mins(10);
/// The pause between two looks at another file's turn.
const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// The turns of one file.
pub struct Turns<'a> {
    pub payer: &'a Arc<Payer>,
    pub file: Digest,
    pub wallet: WalletId,
    pub marker: Marker,
}

pub struct Turn {
    /// Its marker's reference.
    name: String,
    file: Digest,
    /// The latest deadline that its orders may have.
    pub until: Timestamp,
}

impl Turns<'_> {
    /// Waits until no other file has a turn.
    pub async fn wait(&self) -> Result<(), OutboxError> {
        self.wait_before("").await
    }

    /// Takes a turn in which orders can be signed for this long, and waits for those before it.
    pub async fn take(&self, length: Duration) -> anyhow::Result<Turn> {
        let length = Duration::from_secs(length.min(MAX_LENGTH).as_secs());
        let (name, payment) = self.mark(format!("begins {} {}", self.file, length.as_secs())).await;
        let until = match (payment.status, payment.id, payment.reason.unwrap_or_default()) {
            (Status::Applied | Status::Rejected, Some(id), _) => id.deadline() + length,
            (Status::Pending | Status::Expired, _, why) => {
                let unknown = anyhow::Error::from(OutboxError::from(ReadError::Unconfirmed));
                return Err(unknown.context(why));
            }
            (_, _, why) => bail!("the wallet cannot pay: {why}"),
        };
        self.wait_before(&name).await?;
        Ok(Turn { name, file: self.file, until })
    }

    /// None of its orders may be open. If the file has no row left to pay, that also ends the turns of
    /// runs that were killed. A failure only makes the next file wait.
    pub async fn end(&self, turn: Turn, is_file_done: bool) {
        let ended = if is_file_done { self.file.to_string() } else { turn.name };
        self.mark(format!("ends {ended}")).await;
    }

    async fn mark(&self, memo: String) -> (String, Payment) {
        let name = PREFIX.to_owned() + &Alphanumeric.sample_string(&mut rand::rng(), 7);
        let reference = Reference::from_text(&name).expect("it is plain text");
        (name, self.payer.mark(self.marker, reference, memo).await)
    }

    async fn wait_before(&self, name: &str) -> Result<(), OutboxError> {
        let mut looks = 0;
        loop {
            let open = self.open().await?;
            if open.iter().take_while(|it| it.name != name).all(|it| it.file == self.file) {
                return Ok(());
            }
            looks += 1;
            if looks == 10 {
                output::note("Waiting for another file that this wallet is paying.\n");
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// The turns that have not ended, the earliest first.
    async fn open(&self) -> Result<Vec<Turn>, OutboxError> {
        let [first, last] = [0, 0xff].map(|rest| {
            Reference(std::array::from_fn(|it| *PREFIX.as_bytes().get(it).unwrap_or(&rest)))
        });
        let (mut markers, now) = self.payer.debits(self.wallet, first..=last).await?;
        markers.retain(|it| it.id.deadline() + MAX_LENGTH >= now);
        let mut open = Vec::<Turn>::new();
        for (marker, _) in self.payer.transfers(&markers).await? {
            match Vec::from_iter(String::from_utf8_lossy(marker.memo()).split(' '))[..] {
                ["begins", file, seconds] => {
                    let (Ok(file), Ok(seconds)) = (file.parse(), seconds.parse()) else { continue };
                    let until = marker.deadline() + Duration::from_secs(seconds).min(MAX_LENGTH);
                    open.push(Turn { name: marker.reference().to_text(), file, until });
                }
                ["ends", it] => open.retain(|turn| turn.name != it && turn.file.to_string() != it),
                _ => {}
            }
        }
        open.retain(|it| it.until >= now);
        Ok(open)
    }
}
