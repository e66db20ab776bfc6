//! What a database's URL may ask for, and which database it names.

use reqwest::Url;
use sqlx::ConnectOptions;
use sqlx::postgres::{PgConnectOptions, PgSslMode};
use sqlx::sqlite::SqliteConnectOptions;
use tidewater_protocol::Digest;

use crate::StoreError;
use crate::outgoing::is_loopback;

const AUTHORITY: &[&str] = &["sslrootcert", "ssl-root-cert", "ssl-ca"];
const MODE: &[&str] = &["sslmode", "ssl-mode"];
/// The driver obeys these too.
const OBEYED: &[&str] = &[
    "sslcert",
    "ssl-cert",
    "sslkey",
    "ssl-key",
    "statement-cache-capacity",
    "host",
    "hostaddr",
    "port",
    "dbname",
    "user",
    "password",
    "application_name",
    "options",
];
/// It ignores these, and logs their values. None is secret, or protects anything.
const HARMLESS: &[&str] = &[
    "connect_timeout",
    "client_encoding",
    "fallback_application_name",
    "keepalives",
    "keepalives_idle",
    "keepalives_interval",
    "keepalives_count",
    "tcp_user_timeout",
];
/// The values of `target_session_attrs` that the [pool](crate::pool) meets.
const WRITABLE: &[&str] = &["any", "primary", "read-write"];
/// With these, PostgreSQL's own client protects a connection. The driver does not read them.
const IGNORED_VARIABLES: &[&str] = &[
    "PGCHANNELBINDING",
    "PGGSSENCMODE",
    "PGREQUIREAUTH",
    "PGREQUIREPEER",
    "PGREQUIRESSL",
    "PGSSLCRL",
    "PGSSLCRLDIR",
    "PGSSLMINPROTOCOLVERSION",
];
/// Values that demand nothing which the driver does not do.
const NO_DEMAND: &[&str] = &["", "0", "false", "disable", "prefer", "TLSv1.2"];

/// The same for each URL of one file.
pub(crate) fn name_sqlite(url: &str) -> Result<Digest, StoreError> {
    let options: SqliteConnectOptions = url.parse()?;
    let path = std::path::absolute(options.get_filename()).map_err(sqlx::Error::Io)?;
    Ok(Digest::sha256(path.as_os_str().as_encoded_bytes()))
}

/// Refuses what would be ignored, without showing its value. Gives the database's name, and the driver's URL.
pub(crate) fn check_postgres(text: &str) -> Result<(Digest, String), StoreError> {
    let mut url = Url::parse(text).map_err(|error| StoreError::Url(error.to_string()))?;
    let is_known = |key: &str| {
        [AUTHORITY, MODE, OBEYED, HARMLESS].concat().contains(&key) || key.starts_with("options[")
    };
    let session = |it: &(String, String)| it.0 == "target_session_attrs";
    if url.query_pairs().into_owned().any(|it| session(&it) && !WRITABLE.contains(&&*it.1)) {
        return Err(StoreError::Url(
            "target_session_attrs must allow a server that takes writes".into(),
        ));
    }
    let parameters = url.query_pairs().into_owned().filter(|it| !is_known(&it.0) && !session(it));
    let variables =
        std::env::vars_os().filter_map(|it| it.0.into_string().ok().zip(it.1.into_string().ok()));
    let mut ignored = parameters.chain(variables.filter(|it| IGNORED_VARIABLES.contains(&&*it.0)));
    if let Some((key, _)) = ignored.find(|it| !NO_DEMAND.contains(&&*it.1)) {
        return Err(StoreError::Url(format!(
            "{key} is not supported; for TLS, use sslmode=verify-full"
        )));
    }
    // The driver takes a mode that it cannot read for none.
    std::env::var("PGSSLMODE").ok().map(|it| it.parse::<PgSslMode>()).transpose()?;
    let options: PgConnectOptions = text.parse()?;
    let has_mode = url.query_pairs().any(|it| MODE.contains(&&*it.0))
        || std::env::var_os("PGSSLMODE").is_some();
    if !has_mode && needs_mode(&options) {
        return Err(StoreError::Url(
            "any server that answers at this address would get the password and the movements; add \
            sslmode=verify-full, or sslmode=disable if the way to it is private"
                .into(),
        ));
    }
    let has_authority = url.query_pairs().any(|it| AUTHORITY.contains(&&*it.0))
        || std::env::var_os("PGSSLROOTCERT").is_some();
    // The weaker modes ignore the authority, or the host's name.
    let is_unproven = match options.get_ssl_mode() {
        PgSslMode::Disable | PgSslMode::VerifyFull => false,
        PgSslMode::VerifyCa => true,
        PgSslMode::Allow | PgSslMode::Prefer | PgSslMode::Require => has_authority,
    };
    if is_unproven {
        return Err(StoreError::Url(
            "only sslmode=verify-full checks the server's certificate".into(),
        ));
    }
    // The driver has no authorities of its own (see `no-roots`).
    if matches!(options.get_ssl_mode(), PgSslMode::VerifyFull) && !has_authority {
        let advice = "this system lists no certificate authorities; name one with sslrootcert";
        let file = openssl_probe::probe().cert_file.ok_or(StoreError::Url(advice.into()))?;
        url.query_pairs_mut().append_pair(AUTHORITY[0], &file.to_string_lossy());
    }
    let place = (
        options.get_host(),
        options.get_port(),
        options.get_socket(),
        options.get_database(),
        options.get_username(),
        options.get_options(),
    );
    Ok((Digest::sha256(serde_json::json!(place).to_string().as_bytes()), url.into()))
}

/// Whether the driver's default, which trusts any server and does without TLS, would give something away.
/// On loopback, any user of the machine can listen while PostgreSQL is down, and ask for the password.
fn needs_mode(options: &PgConnectOptions) -> bool {
    // Only its URL shows the rest, and it panics if the user or the host does not fit into one.
    let url = options.clone().username("user").host("host").to_url_lossy();
    let address = url.query_pairs().find(|it| it.0 == "hostaddr").map(|it| it.1);
    let host = address.as_deref().unwrap_or(options.get_host());
    let is_socket = address.is_none() && (options.get_socket().is_some() || host.starts_with('/'));
    let is_local = host == "localhost" || is_loopback(host);
    !is_socket && (!is_local || url.password().is_some())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_password_or_another_host_needs_a_mode() {
        for (rest, is_taken) in [
            ("bank@db.example/bank", false),
            ("bank@127.0.0.1/bank?hostaddr=192.0.2.1", false),
            ("bank@127.0.0.1/bank?host=db.example", false),
            ("bank:s3cret@127.0.0.1/bank", false),
            ("bank:s3cret@[::1]/bank", false),
            ("bank@localhost/bank?password=s3cret", false),
            ("bank:s3cret@db.example/bank?sslmode=disable", true),
            ("bank:s3cret@db.example/bank?sslmode=verify-full&sslrootcert=ca.crt", true),
            ("bank:s3cret@localhost/bank?host=/run/postgresql", true),
            ("bank@127.0.0.1/bank", true),
            ("bank@[::1]/bank", true),
        ] {
            let fault =
                check_postgres(&format!("postgres://{rest}")).err().map(|it| it.to_string());
            assert_eq!(fault.is_none(), is_taken, "{rest}: {fault:?}");
            assert!(fault.iter().all(|it| it.contains("sslmode") && !it.contains("s3cret")));
        }
    }
}
