//! Keeps the last pass of a wallet whose key is outside.
//!
//! Every payment of a group reads that wallet's book, and the feed reads its statements. So without a
//! pass, a signer that is away when the connector starts would stop all wallets.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use tidewater_client::Client;
use tidewater_protocol::{Pass, Scope, WalletId};

use crate::RETRY_DELAY;
use crate::keys::Keys;

/// The longest pause before a signer that has failed is asked for a pass again, and the one between
/// two savings. The pauses before it double, so that a wrong PIN is seldom tried.
const LONGEST_PAUSE: Duration = Duration::from_mins(10);

pub(crate) struct KeptPass {
    client: Client,
    wallet: WalletId,
    keys: Arc<Keys>,
    file: PathBuf,
}

impl KeptPass {
    pub fn new(client: &Client, folder: &Path, wallet: WalletId, keys: &Arc<Keys>) -> Self {
        let file = folder.join("passes").join(wallet.to_string());
        Self { client: client.clone(), wallet, keys: keys.clone(), file }
    }

    /// Shows the pass from an earlier run, if there is one for this network and this key.
    pub fn show(&self) {
        let network = self.client.network().committee().network();
        let fits = |it: &Pass| {
            it.scope() == Scope::Wallet(self.wallet)
                && it.signer(network) == Some(self.keys.quickest().id())
        };
        let kept = fs::read_to_string(&self.file).ok().and_then(|it| it.parse().ok());
        kept.into_iter().filter(fits).for_each(|it| self.client.show_pass(it));
    }

    /// Asks the signer until it has signed one, unless it `has_signed`. Then saves each renewal.
    pub async fn keep(self, mut has_signed: bool) {
        let (wallet, mut pause, mut saved) = (self.wallet, RETRY_DELAY, None);
        while !has_signed {
            pause = LONGEST_PAUSE.min(2 * pause);
            tokio::time::sleep(pause).await;
            let (client, signer) = (self.client.clone(), self.keys.quickest());
            let signing =
                self.keys.with(signer, Instant::now(), move |it| client.read_with(wallet, it));
            has_signed = signing.await.is_ok();
        }
        loop {
            if let Some(pass) = self.client.pass_of(wallet).filter(|&it| saved != Some(it)) {
                match self.save(pass) {
                    Ok(()) => saved = Some(pass),
                    Err(error) => tracing::warn!(%wallet, %error, "cannot save its pass"),
                }
            }
            tokio::time::sleep(LONGEST_PAUSE).await;
        }
    }

    fn save(&self, pass: Pass) -> io::Result<()> {
        fs::create_dir_all(self.file.parent().expect("it is in a folder"))?;
        // Each pass has the same length, so no reader finds the file empty.
        let mut options = File::options();
        let mut file =
            options.write(true).create(true).truncate(false).mode(0o600).open(&self.file)?;
        file.write_all(pass.to_string().as_bytes())
    }
}
