//! Marks the test of an open bug. The test runs, passes only while its body fails for that bug's
//! own reason, and fails once the bug is gone. `scripts/check-known-issues` finds the marks.

use std::any::Any;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::pin::pin;
use std::task::Poll;

type Panic = Box<dyn Any + Send>;

/// Requires `body` to panic, with a message that contains `reason`.
///
/// `bug` is the id in the README's known issues. Take `reason` from the one assertion that the bug
/// breaks, so that a failure on the way to it is not taken for the bug.
#[track_caller]
pub fn expect_failure(bug: &str, reason: &str, body: impl FnOnce()) {
    judge(bug, reason, catch_unwind(AssertUnwindSafe(body)));
}

/// The same as [`expect_failure`], for the body of an async test.
pub async fn expect_failure_async(bug: &str, reason: &str, body: impl Future<Output = ()>) {
    let mut body = pin!(body);
    let ended = std::future::poll_fn(|context| {
        match catch_unwind(AssertUnwindSafe(|| body.as_mut().poll(context))) {
            Ok(progress) => progress.map(Ok),
            Err(panic) => Poll::Ready(Err(panic)),
        }
    });
    judge(bug, reason, ended.await);
}

#[track_caller]
fn judge(bug: &str, reason: &str, ended: Result<(), Panic>) {
    assert!(!reason.trim().is_empty(), "{bug} needs a reason");
    let Err(panic) = ended else {
        panic!("{bug} no longer fails: remove this mark, and its line in the README's known issues")
    };
    let message = message(&panic);
    assert!(message.contains(reason), "{bug} should fail with {reason:?}, but says: {message}");
}

fn message(panic: &Panic) -> &str {
    let formatted = panic.downcast_ref::<String>().map(String::as_str);
    formatted.or(panic.downcast_ref::<&str>().copied()).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use std::task::{Context, Waker};

    use super::*;

    /// Runs `body` under the async mark, after it has had to wait once.
    fn run_async(reason: &str, body: impl FnOnce()) {
        let mut polls = [Poll::Pending, Poll::Ready(())].into_iter();
        let mut marked = pin!(expect_failure_async("example-1", reason, async {
            std::future::poll_fn(|_| polls.next().unwrap()).await;
            body();
        }));
        while marked.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending() {}
    }

    /// What both marks complain of, if anything.
    fn complaint(reason: &str, body: fn()) -> Option<String> {
        let plain = catch_unwind(|| expect_failure("example-1", reason, body));
        let [plain, later] = [plain, catch_unwind(|| run_async(reason, body))]
            .map(|ended| ended.err().map(|panic| message(&panic).to_owned()));
        assert_eq!(plain, later);
        plain
    }

    #[test]
    fn a_body_that_fails_for_its_reason_passes() {
        assert_eq!(complaint("paid twice", || panic!("paid twice")), None);
        assert_eq!(complaint("paid twice", || assert_eq!(1, 2, "Bob was paid twice")), None);
    }

    #[test]
    fn a_body_that_passes_fails() {
        assert!(complaint("paid twice", || ()).unwrap().contains("example-1 no longer fails"));
    }

    #[test]
    fn a_body_that_fails_for_another_reason_fails() {
        assert!(complaint("paid twice", || panic!("no port")).unwrap().ends_with("says: no port"));
        assert!(complaint("paid twice", || std::panic::panic_any(7)).is_some());
    }

    #[test]
    fn a_reason_that_fits_any_failure_is_refused() {
        assert!(complaint(" ", || panic!("no port")).unwrap().contains("needs a reason"));
    }
}
