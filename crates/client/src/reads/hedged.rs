//! A hedged read: asks as few validators as needed, in order of preference, and more if they are
//! slow. Once an honest one has failed, those that are left cannot hold it up if all of them may be liars.
//! Whoever has kept it waiting is [set back](super::standing).

use std::sync::Arc;
use std::time::Duration;
use std::vec;

use futures_util::StreamExt;
use futures_util::future::{Join, Ready, join, ready};
use futures_util::stream::FuturesUnordered;
use tokio::time::{Instant, timeout_at};

use crate::error::Denials;
use crate::reads::standing::line;
use crate::reads::waits::HEDGE_DELAY;
use crate::{ReadError, Validator};

pub(super) struct HedgedRead<'a, Ask, Asking: Future> {
    unasked: vec::IntoIter<&'a Arc<Validator>>,
    ask: Ask,
    /// Each with its place among the `asked`.
    asking: FuturesUnordered<Join<Ready<usize>, Asking>>,
    asked: Vec<Option<Call<'a>>>,
    /// How many are asked beyond those that are wanted.
    spare: usize,
    widen_at: Instant,
    last_error: ReadError,
    denials: Denials,
    size: usize,
    failures: usize,
    /// How long one call may take.
    timeout: Duration,
    /// Since when only possible liars are left.
    doubted_at: Option<Instant>,
}

/// It is judged when it ends, or when the read does.
struct Call<'a> {
    validator: &'a Validator,
    asked_at: Instant,
    /// It has answered, or is the preferred one and has not failed.
    is_excused: bool,
}

impl Drop for Call<'_> {
    fn drop(&mut self) {
        if !self.is_excused && self.asked_at.elapsed() > HEDGE_DELAY / 2 {
            self.validator.standing.set_back();
        }
    }
}

impl<'a, Ask, Asking, T> HedgedRead<'a, Ask, Asking>
where
    Ask: Fn(&'a Validator) -> Asking,
    Asking: Future<Output = Result<T, ReadError>>,
{
    pub fn new(validators: &'a [Arc<Validator>], ask: Ask) -> Self {
        let (unasked, asking) = (line(validators).into_iter(), FuturesUnordered::new());
        let widen_at = Instant::now() + HEDGE_DELAY;
        Self {
            unasked,
            ask,
            asking,
            asked: Vec::new(),
            spare: 0,
            widen_at,
            last_error: ReadError::Unconfirmed,
            denials: Denials::default(),
            size: validators.len(),
            failures: 0,
            timeout: validators.first().map_or(Duration::ZERO, |it| it.connection.timeout),
            doubted_at: None,
        }
    }

    /// The next answer, of `wanted` that the caller still needs. When nobody
    /// is left to ask, the last error.
    pub async fn next(&mut self, wanted: usize) -> Result<T, ReadError> {
        loop {
            if Instant::now() >= self.widen_at {
                self.spare = (2 * self.spare + wanted).min(self.asking.len() + self.unasked.len());
                self.widen_at = Instant::now() + HEDGE_DELAY;
            }
            let lacking = (wanted + self.spare).saturating_sub(self.asking.len());
            for validator in self.unasked.by_ref().take(lacking) {
                self.asking.push(join(ready(self.asked.len()), (self.ask)(validator)));
                let (asked_at, is_excused) = (Instant::now(), validator.standing.is_preferred);
                self.asked.push(Some(Call { validator, asked_at, is_excused }));
            }
            if self.is_held_up() {
                return Err(self.last_error.clone());
            }
            let next = timeout_at(self.widen_at, self.asking.next()).await;
            let next = next.map(|it| it.map(|(place, answer)| self.note(place, answer)));
            self.failures += usize::from(matches!(next, Ok(Some(Err(_)))));
            match next {
                Ok(Some(Ok(answer))) => return Ok(answer),
                Ok(Some(Err(_))) if matches!(self.last_error, ReadError::Forbidden(_)) => {}
                Ok(Some(Err(error))) => {
                    self.last_error = self.denials.add(&error, self.size).err().unwrap_or(error);
                }
                Ok(None) => return Err(self.last_error.clone()),
                Err(_) => {}
            }
        }
    }

    fn note(&mut self, place: usize, answer: Result<T, ReadError>) -> Result<T, ReadError> {
        self.asked[place].take().expect("each answers once").is_excused = answer.is_ok();
        answer
    }

    /// Whether more than f have failed, and the last f or fewer have since had the time for a call.
    fn is_held_up(&mut self) -> bool {
        let (now, left) = (Instant::now(), self.asking.len() + self.unasked.len());
        3 * self.failures >= self.size
            && 3 * left < self.size
            && now - *self.doubted_at.get_or_insert(now) >= self.timeout
    }
}

#[cfg(test)]
mod tests {
    use tidewater_testkit::TestNetwork;

    use super::*;
    use crate::{Client, ClientConfig, Network};

    /// A height can be confirmed for only 5 s, so a read that waits for each liar in turn fails.
    #[tokio::test]
    async fn liars_that_answer_one_after_another_do_not_set_the_pace() {
        let network = Network::of(TestNetwork::new(31).committee);
        let validators = Client::new(network, ClientConfig::default()).unwrap().validators();
        let turn = tokio::sync::Mutex::new(());
        let ask = async |validator: &Validator| {
            let is_liar = validators[..10].iter().any(|it| it.member == validator.member);
            if is_liar {
                let _turn = turn.lock().await;
                tokio::time::sleep(HEDGE_DELAY * 3 / 5).await;
            }
            Ok(is_liar)
        };
        let (mut read, mut waited_for) = (HedgedRead::new(&validators, ask), 0);
        for wanted in (1..=21).rev() {
            waited_for += usize::from(read.next(wanted).await.unwrap());
        }
        assert!(waited_for <= 5, "it waited for {waited_for} liars");
    }

    #[tokio::test]
    async fn validators_that_were_silent_in_one_read_are_last_in_the_next() {
        let network = Network::of(TestNetwork::new(10).committee);
        let validators = Client::new(network, ClientConfig::default()).unwrap().validators();
        let asked = parking_lot::Mutex::new(0);
        let ask = async |validator: &Validator| {
            if validators[..3].iter().any(|it| it.member == validator.member) {
                *asked.lock() += 1;
                std::future::pending::<()>().await;
            }
            Ok(())
        };
        for _ in 0..5 {
            let mut read = HedgedRead::new(&validators, ask);
            for wanted in (1..=4).rev() {
                read.next(wanted).await.unwrap();
            }
        }
        assert_eq!(*asked.lock(), 3);
    }

    #[tokio::test]
    async fn one_liar_does_not_choose_how_long_a_failing_read_takes() {
        let network = Network::of(TestNetwork::new(4).committee);
        let config = ClientConfig { read_timeout: HEDGE_DELAY, ..ClientConfig::default() };
        let validators = Client::new(network, config).unwrap().validators();
        for (waiting, wait, is_awaited) in
            [(1, 100 * HEDGE_DELAY, false), (2, 6 * HEDGE_DELAY, true)]
        {
            let ask = async |validator: &Validator| {
                (validator.index.0 < waiting).then_some(()).ok_or(ReadError::Timeout)?;
                tokio::time::sleep(wait).await;
                Ok(())
            };
            assert_eq!(HedgedRead::new(&validators, ask).next(1).await.is_ok(), is_awaited);
        }
    }

    #[tokio::test]
    async fn however_long_a_read_lasts_nobody_is_asked_twice() {
        let network = Network::of(TestNetwork::new(7).committee);
        let validators = Client::new(network, ClientConfig::default()).unwrap().validators();
        let asked = parking_lot::Mutex::new(Vec::new());
        let overloaded = async |validator: &Validator| {
            asked.lock().push(validator.index.0);
            tokio::time::sleep(3 * HEDGE_DELAY).await;
            Err::<(), _>(ReadError::Timeout)
        };
        assert!(HedgedRead::new(&validators, overloaded).next(3).await.is_err());
        asked.lock().sort_unstable();
        assert_eq!(*asked.lock(), [0, 1, 2, 3, 4, 5, 6]);
    }
}
