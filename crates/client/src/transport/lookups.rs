//! Turns host names into addresses, so that no member's name can hold up another's.
//!
//! A lookup takes a thread until it ends, even if nobody waits for it any more, and a liar's name
//! server can make that many seconds. So all calls of a process share one lookup of each name. Its
//! thread is not one of the runtime's: those are few, and the outbox and the bank's code need them.

use std::collections::BTreeMap;
use std::net::{SocketAddr, ToSocketAddrs};
use std::task::{Context, Poll};
use std::{io, thread, vec};

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::client::legacy::connect::dns::Name;
use parking_lot::Mutex;
use tokio::sync::watch;
use tonic::codegen::Service;

use crate::transport::connection::CONNECT_TIMEOUT;

type Found = Result<Vec<SocketAddr>, String>;

static RUNNING: Mutex<BTreeMap<String, watch::Receiver<Option<Found>>>> =
    Mutex::new(BTreeMap::new());

/// Opens the TCP connection under a channel.
pub(crate) fn connector() -> HttpConnector<Resolver> {
    let mut connector = HttpConnector::new_with_resolver(Resolver);
    connector.enforce_http(false);
    connector.set_nodelay(true);
    connector.set_connect_timeout(Some(CONNECT_TIMEOUT));
    connector
}

#[derive(Clone)]
pub(crate) struct Resolver;

impl Service<Name> for Resolver {
    type Response = vec::IntoIter<SocketAddr>;
    type Error = io::Error;
    type Future = BoxFuture<'static, io::Result<Self::Response>>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, name: Name) -> Self::Future {
        find(name.to_string(), |host| (host, 0).to_socket_addrs()).boxed()
    }
}

async fn find(
    host: String,
    look_up: impl FnOnce(&str) -> io::Result<vec::IntoIter<SocketAddr>> + Send + 'static,
) -> io::Result<vec::IntoIter<SocketAddr>> {
    let mut lookup = {
        let mut running = RUNNING.lock();
        if !running.contains_key(&host) {
            let ((answer, lookup), name) = (watch::channel(None), host.clone());
            thread::Builder::new().name("tidewater-lookup".into()).spawn(move || {
                let found = look_up(&name).map(Vec::from_iter).map_err(|it| it.to_string());
                RUNNING.lock().remove(&name);
                answer.send_replace(Some(found));
            })?;
            running.insert(host.clone(), lookup);
        }
        running[&host].clone()
    };
    let found = lookup.wait_for(Option::is_some).await.map_err(io::Error::other)?.clone();
    found.expect("it was waited for").map(Vec::into_iter).map_err(io::Error::other)
}

#[cfg(test)]
mod tests {
    use std::sync::{Arc, OnceLock};

    use super::*;

    #[tokio::test]
    async fn calls_share_a_lookup_that_hangs_and_a_failure_is_not_remembered() {
        let (host, answer) = (|| "liar.invalid".to_owned(), Arc::new(OnceLock::new()));
        let given = answer.clone();
        let hanging = move |_: &str| Err(io::Error::other(*given.wait()));
        assert!(find(host(), hanging).now_or_never().is_none());
        let mut second = find(host(), |_| Ok(Vec::new().into_iter())).boxed();
        assert!((&mut second).now_or_never().is_none());
        answer.set("no answer").unwrap();
        assert_eq!(second.await.unwrap_err().to_string(), "no answer");
        find(host(), |_| Ok(Vec::new().into_iter())).await.unwrap();
    }
}
