//! The three ports that a validator listens on.

use std::net::SocketAddr;

use rustix::process::{Resource, getrlimit};
use tidewater_api::ApiConfig;
use tokio::net::TcpListener;

use crate::mailboxes::Mailboxes;
use crate::memory::Sizes;
use crate::{NodeConfig, NodeError};

/// Bound, but not yet answering.
pub(crate) struct Ports {
    pub(crate) peers: std::net::TcpListener,
    pub(crate) api: tidewater_api::Server,
    pub(crate) admin: std::net::TcpListener,
}

impl Ports {
    pub(crate) async fn bind(
        config: &NodeConfig,
        sizes: &Sizes,
        mailboxes: &Mailboxes,
    ) -> Result<Self, NodeError> {
        let api =
            ApiConfig { max_connections: max_client_connections(sizes), ..config.api.clone() };
        let peers = listen("peers.listen", config.peers.listen)?;
        Ok(Self {
            peers: peers.into_std().map_err(NodeError::System)?,
            api: tidewater_api::Server::bind(api, mailboxes.workers.readers.clone()).await?,
            admin: listen("admin.listen", config.admin.listen)?
                .into_std()
                .map_err(NodeError::System)?,
        })
    }
}

/// Clients must never take the files that the store and the peers need.
pub(crate) fn max_client_connections(sizes: &Sizes) -> usize {
    let files = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |it| it as usize);
    sizes.client_connections.min(files / 4)
}

fn listen(setting: &'static str, address: SocketAddr) -> Result<TcpListener, NodeError> {
    tidewater_api::listen(address).map_err(|reason| NodeError::Listen { setting, address, reason })
}
