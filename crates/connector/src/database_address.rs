//! Which address of a database's name is used. The driver tries each in turn with no timeout, so it would
//! never get past one that drops packets.

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use reqwest::Url;
use sqlx::postgres::PgConnectOptions;
use tokio::net::{TcpStream, lookup_host};
use tokio::time::timeout;

/// How long an address, or the look-up of the name, may be silent.
const PATIENCE: Duration = Duration::from_secs(2);

/// The URL to connect by for now. It has an address only if the driver would not reach that by itself.
pub(crate) async fn reachable(text: &str) -> String {
    let pinned = async {
        let (mut url, options) = (Url::parse(text).ok()?, text.parse::<PgConnectOptions>().ok()?);
        let has_address = url.query_pairs().any(|it| it.0 == "hostaddr")
            || std::env::var_os("PGHOSTADDR").is_some();
        (!has_address && options.get_socket().is_none()).then_some(())?;
        let looking_up = lookup_host((options.get_host(), options.get_port()));
        let addresses = Vec::from_iter(timeout(PATIENCE, looking_up).await.ok()?.ok()?);
        let address = behind_a_silent_one(&addresses).await?;
        url.query_pairs_mut().append_pair("hostaddr", &address.to_string());
        Some(url.into())
    };
    pinned.await.unwrap_or_else(|| text.into())
}

/// The first that takes a connection, if one before it is silent.
async fn behind_a_silent_one(addresses: &[SocketAddr]) -> Option<IpAddr> {
    let mut was_silent = false;
    for address in addresses.iter().filter(|_| addresses.len() > 1) {
        match timeout(PATIENCE, TcpStream::connect(address)).await {
            Ok(Ok(_)) => return was_silent.then(|| address.ip()),
            Ok(Err(_)) => {}
            Err(_) => was_silent = true,
        }
    }
    None
}

#[cfg(test)]
pub(crate) mod tests {
    use tokio::net::{TcpListener, TcpSocket};

    use super::*;

    /// An address that drops packets, since its backlog is full, for as long as the rest is kept.
    pub async fn silent_address() -> (SocketAddr, (TcpListener, Vec<TcpStream>)) {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind("127.0.0.2:0".parse().unwrap()).unwrap();
        let (listener, mut waiting) = (socket.listen(1).unwrap(), Vec::new());
        let address = listener.local_addr().unwrap();
        while let Ok(connection) = timeout(PATIENCE / 2, TcpStream::connect(address)).await {
            waiting.push(connection.unwrap());
        }
        (address, (listener, waiting))
    }

    #[tokio::test]
    async fn a_databases_address_is_chosen_only_behind_a_silent_one() {
        let (silent, _kept) = silent_address().await;
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let sound = listener.local_addr().unwrap();
        assert_eq!(behind_a_silent_one(&[silent, sound]).await, Some(sound.ip()));
        assert_eq!(behind_a_silent_one(&[sound, silent]).await, None);
    }
}
