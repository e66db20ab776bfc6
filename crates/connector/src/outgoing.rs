//! The HTTP calls that a connector makes, to its own bank and to other firms.

use std::error::Error;
use std::net::IpAddr;
use std::time::Duration;

use reqwest::redirect::Policy;
use reqwest::{Certificate, Client, ClientBuilder, RequestBuilder, Response, Url};

/// How long a call may take, with its connection and its answer.
pub(crate) const PATIENCE: Duration = Duration::from_secs(30);
/// How long a connection may take. A name's addresses get equal parts of it, so a dead one leaves time for the next.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(6);

pub(crate) type Failure = Box<dyn Error + Send + Sync>;

/// Makes the calls. It follows no redirect, which could lead anywhere.
#[derive(Clone)]
pub struct Http {
    direct: Client,
    /// It obeys the environment's proxy, which sees only TLS.
    tunnelled: Client,
}

impl Http {
    /// It trusts the certificates in this PEM text as authorities, or else the system's.
    pub fn new(authority: Option<&str>) -> reqwest::Result<Self> {
        Ok(Self {
            direct: builder(authority)?.no_proxy().build()?,
            tunnelled: builder(authority)?.build()?,
        })
    }

    /// A web proxy could read and answer a call without TLS, and has another loopback.
    pub(crate) fn post_json(&self, url: Url) -> RequestBuilder {
        let is_remote = url.host_str().is_some_and(|it| it != "localhost" && !is_loopback(it));
        let client =
            if url.scheme() == "https" && is_remote { &self.tunnelled } else { &self.direct };
        client.post(url).header("content-type", "application/json")
    }
}

fn builder(authority: Option<&str>) -> reqwest::Result<ClientBuilder> {
    // Under HTTP/2, a call that times out would leave its stalled connection to the next.
    let builder = Client::builder().http1_only().redirect(Policy::none());
    let builder = builder.timeout(PATIENCE).connect_timeout(CONNECT_TIMEOUT);
    authority.into_iter().try_fold(builder, |builder, text| {
        Certificate::from_pem_bundle(text.as_bytes()).map(|it| builder.tls_certs_only(it))
    })
}

/// Whether a URL's host is such an address. A name may lead anywhere.
pub(crate) fn is_loopback(host: &str) -> bool {
    host.trim_matches(['[', ']']).parse::<IpAddr>().is_ok_and(|it| it.is_loopback())
}

pub(crate) async fn read(mut response: Response, max_bytes: usize) -> Result<Vec<u8>, Failure> {
    let mut body = Vec::new();
    while let Some(chunk) = response.chunk().await.map_err(causes)? {
        body.extend(chunk);
        if body.len() > max_bytes {
            return Err(format!("the answer has over {max_bytes} bytes").into());
        }
    }
    Ok(body)
}

/// A URL may hold secrets.
pub(crate) fn causes(error: reqwest::Error) -> String {
    let error = error.without_url();
    let causes = std::iter::successors(Some(&error as &dyn Error), |&it| it.source());
    Vec::from_iter(causes.map(ToString::to_string)).join(": ")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::database_address::tests::silent_address;

    #[tokio::test]
    async fn a_names_second_address_is_tried_if_the_first_is_silent() {
        let (silent, _kept) = silent_address().await;
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let addresses = [silent, listener.local_addr().unwrap()];
        tokio::spawn(axum::serve(listener, axum::Router::new()).into_future());
        let client = builder(None).unwrap().no_proxy().resolve_to_addrs("bank.test", &addresses);
        client.build().unwrap().post("http://bank.test").send().await.unwrap();
    }
}
