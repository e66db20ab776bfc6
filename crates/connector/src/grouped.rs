//! Group commit: the questions that come while the database, or a validator, is busy are put to it together.

use tokio::sync::{mpsc, oneshot};

/// The most questions that wait, and the most in a group.
const CAPACITY: usize = 8192;

type Waiting<Q, A> = (Q, oneshot::Sender<Result<A, String>>);

pub(crate) struct Grouped<Q, A>(mpsc::Sender<Waiting<Q, A>>);

impl<Q: Send + 'static, A: Send + 'static> Grouped<Q, A> {
    /// `work` gives one answer for each question, in their order.
    pub fn new<F, E: ToString>(work: impl Fn(Vec<Q>) -> F + Send + 'static) -> Self
    where
        F: Future<Output = Result<Vec<A>, E>> + Send,
    {
        let (sender, mut queue) = mpsc::channel::<Waiting<Q, A>>(CAPACITY);
        tokio::spawn(async move {
            let mut group = Vec::new();
            while queue.recv_many(&mut group, CAPACITY).await > 0 {
                let (questions, askers): (_, Vec<_>) = group.drain(..).unzip();
                match work(questions).await {
                    Ok(all) => askers.into_iter().zip(all).for_each(|(to, it)| _ = to.send(Ok(it))),
                    Err(error) => {
                        askers.into_iter().for_each(|to| _ = to.send(Err(error.to_string())))
                    }
                }
            }
        });
        Self(sender)
    }

    pub async fn ask(&self, question: Q) -> Result<A, String> {
        let (asker, answer) = oneshot::channel();
        _ = self.0.send((question, asker)).await;
        answer.await.unwrap_or_else(|_| Err("it is being closed".into()))
    }
}
