//! Who may look up wallets and transfers at the admin port, and take turns there.
//!
//! Each start writes a new password into the data folder, whose reader has every wallet anyway. The
//! login is HTTP's Basic scheme: a browser asks for it by itself, and gives it to no other origin.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::Path;
use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::{HeaderMap, Method, StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use base64::prelude::{BASE64_STANDARD, Engine};
use tidewater_api::is_on_loopback;
use tidewater_protocol::Digest;
use tidewater_setup::NodeConfig;

use crate::Reports;

/// In the format of `curl --netrc-file`, so that no command line shows the password.
const FILE: &str = "admin.netrc";
const USER: &str = "admin";
const OWNER_ONLY: u32 = 0o600;

pub(crate) struct Login {
    reports: Arc<dyn Reports>,
    /// Hashes are compared, so the time that it takes says nothing about the password.
    expected: Digest,
    /// `None` leaves it to the members' addresses.
    is_needed: Option<bool>,
}

impl Login {
    pub(super) fn issue(config: &NodeConfig, reports: Arc<dyn Reports>) -> Self {
        let (password, path) = (hex::encode(rand::random::<[u8; 16]>()), config.data.join(FILE));
        // A validator must start on a full disk too.
        if let Err(error) = save(&path, &password) {
            tracing::warn!(%error, path = %path.display(), "nobody can log in at the admin port");
        }
        let may_be_a_test = config.api.open_reads.is_none()
            && [config.admin.listen, config.api.listen].iter().all(|it| it.ip().is_loopback());
        Self {
            reports,
            expected: Digest::blake3(BASE64_STANDARD.encode(format!("{USER}:{password}")).as_ref()),
            is_needed: config.admin.login.or((!may_be_a_test).then_some(true)),
        }
    }

    fn is_needed(&self) -> bool {
        self.is_needed.unwrap_or_else(|| {
            let committee = self.reports.backend().committee();
            !committee.configuration().validators.iter().all(|it| is_on_loopback(&it.client_url))
        })
    }

    fn admits(&self, headers: &HeaderMap) -> bool {
        let text = |name| headers.get(name).map(|it| it.to_str().unwrap_or_default());
        let shown = text(header::AUTHORIZATION).and_then(|it| it.split_once(' '));
        // A web site can point its own name at loopback, and then read what is served there.
        let is_meant_for_us =
            self.is_needed.is_some() || text(header::HOST).is_none_or(is_on_loopback);
        (!self.is_needed() && is_meant_for_us)
            || shown.is_some_and(|(scheme, secret)| {
                scheme.eq_ignore_ascii_case("basic")
                    && Digest::blake3(secret.as_ref()) == self.expected
            })
    }
}

/// Passes on the operator's requests, and no others.
pub(crate) async fn demand(
    State(login): State<Arc<Login>>,
    request: Request,
    next: Next,
) -> Response {
    if is_from_another_page(request.headers()) {
        (StatusCode::FORBIDDEN, "other web pages may not call the admin port\n").into_response()
    } else if login.admits(request.headers()) {
        next.run(request).await
    } else {
        let challenge = [(header::WWW_AUTHENTICATE, "Basic realm=\"Tidewater\"")];
        let advice = format!("this takes the login in {FILE}, in the validator's data folder\n");
        match *request.method() {
            // A script that asks for a turn may take any other status than 503 as leave to stop.
            Method::POST => {
                (StatusCode::SERVICE_UNAVAILABLE, format!("not safe: {advice}")).into_response()
            }
            _ => (StatusCode::UNAUTHORIZED, challenge, advice).into_response(),
        }
    }
}

/// A browser that has logged in adds the password to other pages' requests too. The console itself
/// only reads its own origin, and such a request names none.
fn is_from_another_page(headers: &HeaderMap) -> bool {
    headers.contains_key(header::ORIGIN)
        || headers.get("sec-fetch-site").is_some_and(|site| site != "same-origin" && site != "none")
}

/// Writes in place, which needs no new room.
fn save(path: &Path, password: &str) -> io::Result<()> {
    let line = format!("default login {USER} password {password}\n");
    let mut file =
        File::options().write(true).create(true).truncate(false).mode(OWNER_ONLY).open(path)?;
    file.set_permissions(PermissionsExt::from_mode(OWNER_ONLY))?;
    file.write_all(line.as_bytes())?;
    file.set_len(line.len() as u64)
}
