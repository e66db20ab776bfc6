//! Reaches a member that has published a new URL and has not moved yet (K4).
//!
//! Its former URLs are tried until the published one has answered once. They get no token, since
//! they may have passed into other hands.

use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Instant;

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, select_ok};
use parking_lot::Mutex;
use tonic::body::Body;
use tonic::codegen::{Service, http};
use tonic::transport::{Channel, Endpoint, Error};

use crate::reads::waits::{REFRESH_INTERVAL, TURN};
use crate::transport::lookups::connector;

/// A channel to one member, wherever it answers.
#[derive(Clone)]
pub(crate) struct Way(Arc<Endpoints>);

struct Endpoints {
    published: Endpoint,
    former: Vec<Endpoint>,
    chosen: Mutex<Option<Chosen>>,
}

#[derive(Clone)]
struct Chosen {
    channel: Channel,
    /// Only for a former URL.
    until: Option<Instant>,
}

impl Way {
    pub fn new(published: Endpoint, former: Vec<Endpoint>) -> Self {
        let direct =
            || Chosen { channel: published.connect_with_connector_lazy(connector()), until: None };
        let chosen = former.is_empty().then(direct).into();
        Self(Arc::new(Endpoints { published, former, chosen }))
    }

    async fn choose(&self) -> Result<Chosen, Error> {
        let is_good = |it: &Chosen| it.until.is_none_or(|until| Instant::now() < until);
        let kept = self.0.chosen.lock().clone().filter(is_good);
        if let Some(chosen) = kept {
            return Ok(chosen);
        }
        let published = async {
            let channel = self.0.published.connect_with_connector(connector()).await?;
            Ok(Chosen { channel, until: None })
        };
        let former = self.0.former.iter().map(|endpoint| {
            let attempt = async {
                let channel = endpoint.connect_with_connector(connector()).await?;
                Ok::<_, Error>(Chosen { channel, until: Some(Instant::now() + REFRESH_INTERVAL) })
            };
            attempt.boxed()
        });
        let found = first_of(published.boxed(), former.collect()).await?;
        let mut chosen = self.0.chosen.lock();
        chosen.take_if(|it| it.until.is_some());
        Ok(chosen.get_or_insert(found).clone())
    }

    /// Once this is false, it stays so.
    pub async fn is_detour(&self) -> Result<bool, Error> {
        Ok(self.choose().await?.until.is_some())
    }

    /// Whether the member is known to answer at its published URL.
    pub fn is_direct(&self) -> bool {
        self.0.chosen.lock().as_ref().is_some_and(|it| it.until.is_none())
    }

    async fn send(self, mut request: http::Request<Body>) -> Result<http::Response<Body>, Error> {
        let Chosen { mut channel, until } = self.choose().await?;
        if until.is_some() {
            request.headers_mut().remove(http::header::AUTHORIZATION);
            request.headers_mut().remove(tidewater_protocol::Pass::HEADER);
        }
        std::future::poll_fn(|context| channel.poll_ready(context)).await?;
        let response = channel.call(request).await;
        if response.is_err() {
            // It may have moved by now.
            self.0.chosen.lock().take_if(|it| it.until.is_some());
        }
        response
    }
}

/// The former URLs are tried once the published one has failed, or has used up its head start.
async fn first_of<'a, T, E>(
    mut published: BoxFuture<'a, Result<T, E>>,
    mut attempts: Vec<BoxFuture<'a, Result<T, E>>>,
) -> Result<T, E> {
    match tokio::time::timeout(TURN, &mut published).await {
        Ok(Ok(found)) => return Ok(found),
        Ok(Err(error)) if attempts.is_empty() => return Err(error),
        Ok(Err(_)) => {}
        Err(_) => attempts.insert(0, published),
    }
    select_ok(attempts).await.map(|(found, _)| found)
}

impl Service<http::Request<Body>> for Way {
    type Response = http::Response<Body>;
    type Error = Error;
    type Future = BoxFuture<'static, Result<Self::Response, Error>>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<Result<(), Error>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, request: http::Request<Body>) -> Self::Future {
        self.clone().send(request).boxed()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::net::TcpSocket;

    use super::*;

    /// Answers with its name, and with whether it was given a token.
    fn serve(socket: TcpSocket, name: &'static str) {
        let answer = async move |headers: http::HeaderMap| {
            let has_token = headers.contains_key(http::header::AUTHORIZATION);
            [("seen", format!("{name} {has_token}"))]
        };
        let router = axum::Router::new().fallback(answer);
        tokio::spawn(axum::serve(socket.listen(8).unwrap(), router).into_future());
    }

    #[tokio::test]
    async fn k4_a_former_url_does_not_speak_for_a_member_that_is_only_far_away() {
        let found = async |published: BoxFuture<'static, Result<_, ()>>| {
            first_of(published, vec![async { Ok("former") }.boxed()]).await.unwrap()
        };
        let far = tokio::time::sleep(Duration::from_millis(1500)).map(|()| Ok("published"));
        assert_eq!(found(far.boxed()).await, "published");
        assert_eq!(found(async { Err(()) }.boxed()).await, "former");
        assert_eq!(found(std::future::pending().boxed()).await, "former");
    }

    /// Lookups of liars' names would keep all of those threads.
    #[test]
    fn a_member_is_reached_by_name_without_the_runtimes_blocking_threads() {
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        runtime.enable_all().max_blocking_threads(1).build().unwrap().block_on(async {
            let (_keep, kept) = std::sync::mpsc::sync_channel::<()>(0);
            tokio::task::spawn_blocking(move || kept.recv());
            let socket = TcpSocket::new_v4().unwrap();
            socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
            let url = format!("http://localhost:{}", socket.local_addr().unwrap().port());
            let named = || Endpoint::from_shared(url.clone()).unwrap();
            let dead = || Endpoint::from_static("http://127.0.0.1:0");
            serve(socket, "member");
            for (published, former) in
                [(named(), vec![]), (named(), vec![dead()]), (dead(), vec![named()])]
            {
                let call = Way::new(published, former).send(http::Request::new(Body::empty()));
                let answer = tokio::time::timeout(Duration::from_secs(60), call).await;
                answer.expect("it waits for a thread").unwrap();
            }
        });
    }

    #[tokio::test]
    async fn k4_a_former_url_gets_no_token_and_no_call_once_the_member_has_moved() {
        let [old, new] = [(); 2].map(|()| TcpSocket::new_v4().unwrap());
        let [former, published] = [&old, &new].map(|socket| {
            socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
            Endpoint::from_shared(format!("http://{}", socket.local_addr().unwrap())).unwrap()
        });
        let way = Way::new(published, vec![former]);
        let seen = async || {
            let request = http::Request::post("/").header(http::header::AUTHORIZATION, "secret");
            let response = way.clone().send(request.body(Body::empty()).unwrap()).await.unwrap();
            response.headers()["seen"].clone()
        };
        serve(old, "old");
        assert_eq!(seen().await, "old false");
        serve(new, "new");
        while seen().await != "new true" {
            way.0.chosen.lock().take_if(|it| it.until.is_some());
        }
        assert!(way.0.chosen.lock().as_ref().is_some_and(|it| it.until.is_none()));
    }
}
