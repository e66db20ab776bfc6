//! `tidewater upgrade`, and the same work at the start of `tidewater node`.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use clap::Args;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use serde_json::json;
use tidewater_client::Client;
use tidewater_node::{NodeConfig, Stopped, WaitingSigner};
use tidewater_protocol::{
    Governance, GovernanceEntry, NEWEST_VERSION, Outcome, Ready, ReceiptError, TransferId,
    WalletKey,
};
use tidewater_upgrade::{Conversion, Progress, Stage, Unfinished, format_2};

use super::signer::host_and_port;
use super::terms;
use crate::connection::{Connection, POLL_INTERVAL};
use crate::output::{self, Ending, Output};

const BAR: &str = "{wide_bar} {msg} {human_pos} of {human_len}, {eta} left";
/// Between two lines of progress, where no bar can be drawn.
const LINE_INTERVAL: Duration = Duration::from_secs(10);
/// After a conversion that has taken less, little has been added to the log.
const SHORT_ROUND: Duration = Duration::from_secs(60);
/// With a long history, a conversion may take this long although hardly anything is new.
const LONGEST_IDLE_ROUND: Duration = Duration::from_secs(600);

const AFTER_A_GAP: &str = "The old program repairs that from its peers, so let it run until its \
    /whole answers. Otherwise the new one fetches the history from its peers after the handover";

const WITHOUT_SIGNER: &str = "this validator needs a running signer before it declares itself ready. \
    Run `tidewater signer set-up --before-handover`, start that signer, and name it with --signer";

#[derive(Args)]
pub struct Upgrade {
    /// The validator's settings.
    #[arg(long, env = "TIDEWATER_CONFIG", default_value = "node.toml", value_name = "FILE")]
    config: PathBuf,
    /// Then declare this member ready for the pending amendment. This cannot be undone: once all
    /// have, the old validators halt.
    #[arg(long)]
    declare_ready: bool,
    /// Where the signer runs that `signer set-up --before-handover` has made. It gets its mark first.
    #[arg(long, value_name = "HOST:PORT", value_parser = host_and_port, requires = "declare_ready")]
    signer: Option<String>,
    #[command(flatten)]
    connection: Connection,
}

impl Upgrade {
    pub fn run(mut self, output: Output) -> anyhow::Result<Ending> {
        let config = read_config(&self.config)?;
        let round = || -> anyhow::Result<_> {
            let began = Instant::now();
            Ok((tidewater_upgrade::convert(&config, &mut progress(output))?, began.elapsed()))
        };
        let conversion = if self.declare_ready { catch_up(round)? } else { round()?.0 };
        let Some(conversion) = conversion else {
            let text = format!("{} holds nothing of an earlier format.", config.data.display());
            return output.done(&json!({ "old": false }), text);
        };
        let declares = self.declare_ready && !conversion.has_handover();
        if declares {
            self.connection.chain.genesis.default_to(&config.genesis);
            // The validator's user may have no home. Its data folder keeps the handovers.
            let (scratch, newest) = (tempfile::tempdir()?, conversion.epochs.hashes().last());
            self.connection.chain.default_to(scratch.path().join("handovers.json"), newest);
            let keys = Stopped::read(&config)?.keys();
            let call = || -> anyhow::Result<_> {
                Ok(WaitingSigner::call(&config, self.signer.as_deref().context(WITHOUT_SIGNER)?)?)
            };
            // An early build confirms no read, so its word cannot give a mark.
            let is_early = conversion.epochs.newest().configuration().is_early();
            let signer = (!keys[0].has_signer() && !is_early).then(call).transpose()?;
            let keys: Vec<_> = keys.iter().map(|keys| keys.declaring_key()).collect();
            crate::block_on(self.declare(&conversion, &keys, signer))?;
        }

        let Conversion { height, gap, .. } = conversion;
        let next = if conversion.has_handover() {
            "The old validators have handed over. Stop the old program if it runs, and start this one."
        } else if declares {
            "This member is ready. Once all are, the old validators halt: start this program then."
        } else {
            "Once the amendment to version 8 is pending, run this again with --declare-ready."
        };
        let warning = gap.map(|gap| format!("But {gap}. {AFTER_A_GAP}.\n")).unwrap_or_default();
        let value = json!({
            "old": true,
            "height": height,
            "gap": gap.map(|gap| gap.0),
            "handover": conversion.epochs.hashes().last().filter(|_| conversion.has_handover()),
        });
        output.show(
            &value,
            format!("Converted and checked up to block {height}.\n{warning}{next}"),
        )?;
        Ok(if gap.is_none() || declares { Ending::Success } else { Ending::Error })
    }

    /// The old program never declares itself ready for a version that it lacks (G9).
    async fn declare(
        &self,
        conversion: &Conversion,
        keys: &[WalletKey],
        signer: Option<WaitingSigner>,
    ) -> anyhow::Result<Ending> {
        let (client, is_whole) = (self.connection.client().await?, conversion.gap.is_none());
        let network = conversion.governance.network();
        ensure!(
            client.network().committee().network() == network,
            "--genesis is of another network"
        );
        let governance = if is_whole {
            conversion.governance.clone()
        } else {
            client.governance().await?.into()
        };
        let raises = governance.pending_amendment().filter(|it| {
            it.next.is_supported_by(NEWEST_VERSION) && !it.next.only_upgrades_with(NEWEST_VERSION)
        });
        let pending = raises.context(
            "this validator has not seen an amendment to version 8; pass one, and let it catch up",
        )?;
        let named = |key: &&WalletKey| {
            pending.next.validators.iter().any(|member| member.link_key == key.id().into())
        };
        let key = keys.iter().find(named).context("the next committee does not name these keys")?;
        if let Some(signer) = signer.filter(|it| !it.has_mark()) {
            begin_mark(&client, signer).await?;
        }
        let ready = Ready { subject: pending.hash, is_history_whole: is_whole };
        if governance.declarations_due(key.id().into(), is_whole, NEWEST_VERSION).contains(&ready) {
            self.submit(&client, &governance, ready, key).await?;
        }
        Ok(Ending::Success)
    }

    async fn submit(
        &self,
        client: &Client,
        governance: &Governance,
        ready: Ready,
        key: &WalletKey,
    ) -> anyhow::Result<()> {
        let lifetime = governance.configuration().parameters.max_deadline_ahead() / 2;
        let deadline = client.now().await + lifetime;
        let order = GovernanceEntry::Ready(ready).order(governance.network(), key.id(), deadline);
        let transfer = key.cosign(&order.unsigned()?)?;
        // The last declaration halts the validators, perhaps before they have signed its receipt.
        let handover = async {
            while client.network().committee().configuration().is_former() {
                tokio::time::sleep(POLL_INTERVAL).await;
                let _ = client.refresh().await;
            }
        };
        let verdict = tokio::select! {
            () = handover => return Ok(()),
            verdict = terms::submit(client, self.connection.genesis(), transfer) => verdict,
        };
        if verdict.ending() != Ending::Success {
            bail!("the declaration has failed:\n{}", verdict.text(&client.network().committee()));
        }
        Ok(())
    }
}

/// An honest validator tells its governance only once a quorum has confirmed that its epoch goes on (C9).
/// So the new protocol had not begun when the signer was called.
async fn begin_mark(client: &Client, signer: WaitingSigner) -> anyhow::Result<()> {
    let (governance, epochs) = (client.governance().await?, client.network().epochs());
    ensure!(
        governance.configuration().is_former() && epochs.newest().configuration().is_former(),
        "the network has handed over already, so this signer gets no mark. If these keys have had \
         another signer, use that. Otherwise the validator votes once a quorum of the others runs"
    );
    Ok(signer.begin_mark(&epochs)?)
}

/// Reads a validator's settings. If its data is too old to upgrade, they may be too, and the data
/// tells which build to use.
pub fn read_config(path: &Path) -> anyhow::Result<NodeConfig> {
    NodeConfig::read(path).or_else(|error| {
        tidewater_upgrade::OldFolder::open(&path.with_file_name(NodeConfig::default().data))?;
        Err(error.into())
    })
}

/// Converts the rest of an old data folder. Keep what it returns for as long as the validator runs.
pub fn before_start(config: &mut NodeConfig) -> anyhow::Result<Option<Unfinished>> {
    let unfinished =
        tidewater_upgrade::prepare_start(config, &mut progress(Output { json: false }))?;
    if let Some(Unfinished { conversion, .. }) = &unfinished {
        if let Some(gap) = conversion.gap {
            output::note(format_args!("warning: {gap}. It will be fetched from the peers.\n"));
        }
        if !conversion.has_handover() {
            output::note(
                "warning: the data folder is of a former protocol, in which this program never \
                 votes. It waits for its peers to send the handover to version 8. If there has been \
                 none, start the old program again, and see `tidewater upgrade --help`.\n",
            );
        }
    }
    Ok(unfinished)
}

/// `receipt verify` for a network that cannot be upgraded.
pub fn verify_format_2(
    genesis: &format_2::Genesis,
    file: &Path,
    id: Option<TransferId>,
    output: Output,
) -> anyhow::Result<Ending> {
    let why = match genesis.verify(crate::files::read_json(file, "a receipt")?) {
        Ok(entry) if id.is_none_or(|id| id == entry.id) => {
            let text = format!(
                "{} at position {}: {}",
                entry.id,
                entry.position,
                output::outcome(entry.outcome)
            );
            output.show(&entry, text)?;
            return Ok(if entry.outcome == Outcome::Applied {
                Ending::Success
            } else {
                Ending::Rejected
            });
        }
        Ok(_) => ReceiptError::OtherTransfer,
        Err(why) => why,
    };
    let value = json!({ "status": "forged", "message": why.to_string() });
    output.show(&value, format!("NOT A VALID RECEIPT: {why}")).map(|()| Ending::Forged)
}

/// Draws a bar on a terminal, and writes a line now and then to a log.
pub fn progress(output: Output) -> impl FnMut(Progress) {
    let style = ProgressStyle::with_template(BAR).expect("the template is well formed");
    let bar = if output.json { ProgressBar::hidden() } else { ProgressBar::no_length() };
    let bar = bar.with_style(style).with_finish(ProgressFinish::AndClear);
    let (mut shown, mut noted_at) = (None, Instant::now());
    move |Progress { stage, done, total }| {
        let doing = if stage == Stage::Scanning { "reading segment" } else { "converting block" };
        if shown.replace(stage) != Some(stage) {
            bar.reset();
            bar.set_length(total);
            bar.set_message(doing);
        }
        bar.set_position(done);
        if bar.is_hidden() && !output.json && noted_at.elapsed() >= LINE_INTERVAL {
            output::note(format_args!("upgrade: {doing} {done} of {total}\n"));
            noted_at = Instant::now();
        }
    }
}

/// Converts until little is left. Payments would wait for the rest, once the old validators have halted.
fn catch_up<T>(mut round: impl FnMut() -> anyhow::Result<(T, Duration)>) -> anyhow::Result<T> {
    let mut before = Duration::MAX;
    loop {
        let (conversion, took) = round()?;
        if took < SHORT_ROUND || (before..LONGEST_IDLE_ROUND).contains(&took) {
            return Ok(conversion);
        }
        ensure!(
            took < before,
            "the log grows faster than this machine converts it; declare ready when the load is lower"
        );
        before = took;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_member_declares_only_once_its_conversion_has_caught_up() {
        let last_round = |seconds: &[u64]| {
            let mut rounds = seconds.iter().map(|&it| (it, Duration::from_secs(it)));
            catch_up(|| Ok(rounds.next().unwrap())).ok()
        };
        assert_eq!(last_round(&[3_600, 400, 45, 5]), Some(45));
        assert_eq!(last_round(&[3_600, 3_500, 100, 110, 100]), Some(110));
        assert_eq!(last_round(&[3_600, 3_900]), None);
    }
}
