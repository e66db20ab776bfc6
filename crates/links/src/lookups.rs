//! Turns host names into addresses, so that no member's name can hold up another's.
//!
//! A lookup takes a thread until it ends, even if nobody waits for it any more. A liar's name server
//! can make that many seconds, and a liar can publish a new name several times a second.

use std::collections::HashSet;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;

use parking_lot::Mutex;

use crate::Peer;

/// Whose address is looked up. Each has one lookup at a time.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) enum Owner {
    /// The seniority tells a member from its guests, which all have the same.
    Peer {
        name: String,
        seniority: u32,
        is_former: bool,
    },
    Seed(String),
}

impl Owner {
    pub(crate) fn of(peer: &Peer, is_former: bool) -> Self {
        Self::Peer { name: peer.name.clone(), seniority: peer.seniority, is_former }
    }
}

/// The lookups that are under way in one runtime.
#[derive(Clone, Default)]
pub(crate) struct Lookups(Arc<Mutex<HashSet<Owner>>>);

impl Lookups {
    pub(crate) async fn find(&self, owner: Owner, address: &str) -> io::Result<Vec<SocketAddr>> {
        if let Ok(literal) = address.parse() {
            return Ok(vec![literal]);
        }
        let address = address.to_owned();
        self.run(owner, move || Ok(address.to_socket_addrs()?.collect())).await?
    }

    async fn run<T: Send + 'static>(
        &self,
        owner: Owner,
        look_up: impl FnOnce() -> T + Send + 'static,
    ) -> io::Result<T> {
        if !self.0.lock().insert(owner.clone()) {
            return Err(io::Error::other("the last lookup of its host name has not ended"));
        }
        let running = self.0.clone();
        let work = move || {
            let found = look_up();
            running.lock().remove(&owner);
            found
        };
        Ok(tokio::task::spawn_blocking(work).await?)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::OnceLock;
    use std::time::Duration;

    use tokio::runtime::Builder;
    use tokio::time::timeout;

    use super::*;

    #[test]
    fn lookups_that_hang_take_one_thread_for_each_liar_and_hold_up_nobody_else() {
        let runtime = Builder::new_current_thread().enable_time().max_blocking_threads(2).build();
        let (lookups, answer) = (Lookups::default(), Arc::new(OnceLock::new()));
        let guest =
            |name: &str| Owner::Peer { name: name.into(), seniority: u32::MAX, is_former: false };
        runtime.unwrap().block_on(async {
            for _ in 0..10 {
                let answer = answer.clone();
                let hanging = lookups.run(guest("liar"), move || *answer.wait());
                _ = timeout(Duration::ZERO, hanging).await;
            }
            let honest =
                timeout(Duration::from_secs(60), lookups.run(guest("honest"), || ())).await;
            answer.set(()).unwrap();
            honest.expect("it waits for the liar's").unwrap();
            lookups.run(guest("honest"), || ()).await.expect("its last lookup has ended");
        });
    }
}
