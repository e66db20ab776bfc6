//! The signer's port. Each connection has a thread, so none waits for another's signatures.

use std::collections::{BTreeMap, VecDeque};
use std::net::{SocketAddr, TcpListener};
use std::path::Path;
use std::sync::Arc;
use std::{fs, io};

use bytes::BytesMut;
use futures_util::FutureExt;
use parking_lot::Mutex;
use tidewater_links::{Line, LineEnd};
use tidewater_protocol::{LinkKey, NetworkId};
use tokio::io::{AsyncRead, AsyncWriteExt};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::oneshot;

use crate::files::blame;
use crate::wire::{PURPOSE, put_frame, read_frame, take_frame};
use crate::{Desk, Reply, Request};

/// Where a signer that lets the system choose its port leaves its address.
const ADDRESS_FILE: &str = "signer.address";
/// Those of eight copies of a validator. A further one ends the oldest.
const MAX_LINES_PER_CALLER: usize = 32;
/// The most requests that are answered together. The first of them waits for the last.
const MAX_GROUP: usize = 16;
/// The same for those that share a sync of the mark: more than a validator has pledges under way. If
/// one sync served fewer, a slow disk would build a backlog of many syncs.
const MAX_SYNCED_GROUP: usize = 512;

/// A running signer. Dropping it blocks until it has stopped and let go of its files.
pub struct Server {
    runtime: Option<Runtime>,
    desk: Arc<Desk>,
    address: SocketAddr,
}

impl Server {
    /// Runs the signer of a folder.
    pub fn open(folder: &Path, address: SocketAddr) -> io::Result<Self> {
        Self::open_for(None, folder, address)
    }

    /// The same, for `network` if that is given, whatever the folder names.
    pub fn open_for(
        network: Option<NetworkId>,
        folder: &Path,
        address: SocketAddr,
    ) -> io::Result<Self> {
        let mut desk = Desk::open(folder)?;
        desk.network = network.or(desk.network);
        if desk.network.is_none() {
            tracing::warn!(
                "this signer erases no retired key; put your genesis.json in its folder, and restart it"
            );
        }
        let (server, path) = (Self::start(desk, address)?, folder.join(ADDRESS_FILE));
        // A full disk must not keep a signer down. Only other processes need this file.
        if address.port() == 0
            && let Err(error) = fs::write(&path, server.address.to_string()).map_err(blame(&path))
        {
            tracing::warn!(%error, "other processes cannot find this signer");
        }
        Ok(server)
    }

    /// Where the signer of a folder listens, if it was opened with port 0.
    pub fn address_in(folder: &Path) -> io::Result<String> {
        let path = folder.join(ADDRESS_FILE);
        fs::read_to_string(&path).map_err(blame(&path))
    }

    /// Lets validators reach `desk`.
    pub fn start(desk: Desk, address: SocketAddr) -> io::Result<Self> {
        let explain = |error| io::Error::other(format!("cannot listen on {address}: {error}"));
        let (desk, port) = (Arc::new(desk), TcpListener::bind(address).map_err(explain)?);
        let (address, end) =
            (port.local_addr()?, LineEnd::new(PURPOSE, &desk.keys.read().link_seed.0)?);
        port.set_nonblocking(true)?;
        let mut builder = Builder::new_multi_thread();
        let runtime = builder.worker_threads(1).thread_name("signer").enable_all().build()?;
        let (handle, server) =
            (runtime.handle().clone(), Self { runtime: Some(runtime), desk, address });
        let _inside = handle.enter();
        let (for_callers, desk) = (server.desk.clone(), server.desk.clone());
        let lines = Mutex::new(BTreeMap::<LinkKey, VecDeque<oneshot::Sender<()>>>::new());
        let take = move |caller, line| {
            let ((keep, ended), desk, mut lines) = (oneshot::channel(), desk.clone(), lines.lock());
            let own = lines.entry(caller).or_default();
            own.retain(|keep| !keep.is_closed());
            own.truncate(MAX_LINES_PER_CALLER - 1);
            own.push_front(keep);
            tokio::task::spawn_blocking(move || serve_until(ended, &desk, caller, line));
        };
        let port = tokio::net::TcpListener::from_std(port)?;
        handle.spawn(end.answer(port, move || for_callers.keys.read().callers(), take));
        Ok(server)
    }

    /// Where it listens.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// Does [`Marks::give_up`](crate::Marks::give_up) while it runs.
    pub fn give_up_marks(&self) -> io::Result<()> {
        self.desk.marks.lock().give_up()
    }
}

impl Drop for Server {
    /// A runtime refuses to wait inside an asynchronous task, so another thread does it.
    fn drop(&mut self) {
        std::thread::scope(|scope| _ = scope.spawn(|| drop(self.runtime.take())));
    }
}

fn serve_until(ended: oneshot::Receiver<()>, desk: &Desk, caller: LinkKey, line: Line) {
    let served = Builder::new_current_thread().enable_all().build().and_then(|runtime| {
        runtime.block_on(async {
            tokio::select! { served = serve(desk, caller, line) => served, _ = ended => Ok(()) }
        })
    });
    tracing::debug!(?served, "a validator's connection has ended");
}

async fn serve(desk: &Desk, caller: LinkKey, mut line: Line) -> io::Result<()> {
    LineEnd::adopt(&mut line)?;
    let mut received = BytesMut::new();
    let network = read_frame(&mut line, &mut received).await?;
    loop {
        let requests = read_group(&mut line, &mut received).await?;
        let (answered, mut bytes) = (desk.answer(caller, network, &requests), Vec::new());
        match &answered {
            Ok(replies) => replies.iter().for_each(|reply| put_frame(reply, &mut bytes)),
            Err(error) => {
                tracing::error!(%error, "the signer cannot serve its validator");
                put_frame(&Reply::Failure(error.to_string()), &mut bytes);
            }
        }
        line.write_all(&bytes).await?;
        line.flush().await?;
        answered?;
    }
}

/// Waits for one request, and adds those that have come with it.
async fn read_group(
    line: &mut (impl AsyncRead + Unpin),
    received: &mut BytesMut,
) -> io::Result<Vec<Request>> {
    let mut requests: Vec<Request> = vec![read_frame(line, received).await?];
    loop {
        let next = if requests.last().is_some_and(Request::is_for_mark) {
            let read = (requests.len() < MAX_SYNCED_GROUP).then(|| read_frame(line, received));
            read.and_then(FutureExt::now_or_never).transpose()?
        } else if requests.len() < MAX_GROUP {
            take_frame(received)?
        } else {
            None
        };
        match next {
            Some(request) => requests.push(request),
            None => return Ok(requests),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn one_sync_serves_all_that_has_queued_behind_the_last() {
        for (request, expected) in [(Request::Status, 400), (Request::Sign(Vec::new()), MAX_GROUP)]
        {
            let (mut caller, mut line) = tokio::io::duplex(1 << 16);
            let mut bytes = Vec::new();
            (0..400).for_each(|_| put_frame(&request, &mut bytes));
            // Some have been read while the others were on their way.
            let mut received = BytesMut::from(&bytes[..bytes.len() / 400 * MAX_GROUP]);
            caller.write_all(&bytes[received.len()..]).await.unwrap();
            assert_eq!(read_group(&mut line, &mut received).await.unwrap().len(), expected);
        }
    }
}
