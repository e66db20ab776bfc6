//! The HTTP calls that a connector makes, to its own bank and to other firms.

use std::error::Error;
use std::net::IpAddr;
use std::time::Duration;

use reqwest::redirect::Policy;
use reqwest::{Certificate, Client, RequestBuilder, Response, Url};

/// How long a call may take, with its connection and its answer.
pub(crate) const PATIENCE: Duration = Duration::from_secs(30);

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
        let builder = || {
            let builder = Client::builder().timeout(PATIENCE).redirect(Policy::none());
            authority.into_iter().try_fold(builder, |builder, text| {
                Certificate::from_pem_bundle(text.as_bytes()).map(|it| builder.tls_certs_only(it))
            })
        };
        Ok(Self { direct: builder()?.no_proxy().build()?, tunnelled: builder()?.build()? })
    }

    /// A web proxy could read and answer a call without TLS, and has another loopback.
    pub(crate) fn post_json(&self, url: Url) -> RequestBuilder {
        let is_remote = url.host_str().is_some_and(|it| it != "localhost" && !is_loopback(it));
        let client =
            if url.scheme() == "https" && is_remote { &self.tunnelled } else { &self.direct };
        client.post(url).header("content-type", "application/json")
    }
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
