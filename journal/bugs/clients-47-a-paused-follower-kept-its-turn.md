# clients-47: a Rust follower that was not waited for could hang every other call of its client

**How it showed.** In the review of [clients-45](clients-45-own-clock-while-the-ledger-is-ahead.md). A caller stops waiting for `Follower::next`, as in a `select!`, while the client makes its first refresh. It keeps the follower, and makes an order. That never returns.

**Cause.** A follower keeps its place between calls, so also its place in the queue for the refresh. It was given its turn, and nobody polled it. The fix for clients-45 would have added a second such queue.

**Fix.** The follower waits for both on a task of its own. The other calls are plain futures, which give up their turn when they are dropped.

**Test.** `a_follower_that_is_not_waited_for_holds_up_no_other_call`.

**Cost.** One short task for each page.

**Review,** by reading. The task ends with its refresh, and a follower has one at a time. Nothing was found.
