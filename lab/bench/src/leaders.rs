//! Lets all hosts of a run agree on who leads next.
//!
//! Validators' answers differ from one moment to the next. If each host asked for itself, a fault
//! for a third could strike more than a third. So the first host that can be reached asks once, and
//! tells the others. It listens on a relay's port, which is free on real hosts.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::layout::Service;
use crate::{Layout, Strike, network};

/// How long before a fault the hosts begin to agree. That takes two round trips.
pub(crate) const AGREEMENT_TIME: Duration = Duration::from_secs(1);
/// A host that is down may not even refuse the connection.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(1500);
/// The host that decides may have to pass over validators that do not answer.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(30);

/// The next leaders, by the index of the fault for which they were asked.
type Decisions = BTreeMap<u16, Vec<u16>>;

/// This host's part. It answers other hosts until it is dropped.
pub(crate) struct LeaderAgreement<'a> {
    layout: &'a Layout,
    local: &'a [u16],
    decisions: watch::Sender<Decisions>,
    _server: JoinSet<()>,
}

impl<'a> LeaderAgreement<'a> {
    pub async fn start(layout: &'a Layout, local: &'a [u16]) -> Result<Self> {
        let (decisions, mut server) = (watch::Sender::default(), JoinSet::new());
        if let Some(&first) = local.first().filter(|_| local.len() < layout.validators()) {
            let address = (Ipv4Addr::UNSPECIFIED, layout.relay_port(first, Service::Peers));
            let listener = TcpListener::bind(address).await.context("cannot listen for hosts")?;
            server.spawn(serve(listener, decisions.subscribe()));
        }
        Ok(Self { layout, local, decisions, _server: server })
    }

    /// The same answer on every host that asks for this fault.
    pub async fn next_leaders(
        &self,
        fault: usize,
        strikes: &[Strike],
        due_us: u64,
    ) -> Result<Vec<u16>> {
        let fault = fault as u16;
        // Only a host's first validator has a listener. The ports of the others refuse at once.
        let mut deciders = network::least_disturbed_first(self.layout, strikes, due_us).into_iter();
        loop {
            if let Some(leaders) = self.decisions.borrow().get(&fault) {
                return Ok(leaders.clone());
            }
            let Some(decider) = deciders.next() else { bail!("no host could say who leads next") };
            let decided = if self.local.first() == Some(&decider) {
                [(fault, network::next_leaders(self.layout, strikes).await?)].into()
            } else if self.local.contains(&decider) {
                continue;
            } else {
                self.ask(decider, fault).await.unwrap_or_default()
            };
            self.decisions.send_modify(|known| known.extend(decided));
        }
    }

    async fn ask(&self, validator: u16, fault: u16) -> Result<Decisions> {
        let host = self.layout.site(validator).host.as_str();
        let connecting =
            TcpStream::connect((host, self.layout.relay_port(validator, Service::Peers)));
        let mut stream = timeout(CONNECT_TIMEOUT, connecting).await??;
        stream.write_u16(fault).await?;
        let mut answer = Vec::new();
        timeout(ANSWER_TIMEOUT, stream.read_to_end(&mut answer)).await??;
        Ok(serde_json::from_slice(&answer)?)
    }
}

async fn serve(listener: TcpListener, decisions: watch::Receiver<Decisions>) {
    let mut answers = JoinSet::new();
    while let Ok((stream, _)) = listener.accept().await {
        answers.spawn(answer(stream, decisions.clone()));
    }
}

/// Sends all decisions, so that faults which begin together need only one call.
async fn answer(mut stream: TcpStream, mut decisions: watch::Receiver<Decisions>) -> Result<()> {
    let fault = stream.read_u16().await?;
    let text = serde_json::to_vec(&*decisions.wait_for(|it| it.contains_key(&fault)).await?)?;
    Ok(stream.write_all(&text).await?)
}
