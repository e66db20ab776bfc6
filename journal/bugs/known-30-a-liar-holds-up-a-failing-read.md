# known-30: a liar holds up a failing read, and three costs that nobody pays

**Still open.** No fix was tried. [Two](../review-of-the-index-and-the-pace.md) [reviews](../review-before-the-release.md) found them by reading.

**Cause.** An SDK waits for as long as a validator asks, up to 60 s for each call, since an honest one asks that after [a slow page](known-35-a-strangers-slow-statement.md). It does so when all others have failed, too.

**Test,** expected to fail: `test_one_liar_does_not_choose_how_long_a_failing_read_takes`, of the Python SDK.

**Without a test,** and only computed or read:

- Hollow blocks of 33 liars take half a core of the thread that carries votes.
- Wide searches for signposts are charged to nobody.
- The layout of a false checkpoint, sealed by a quorum, can exhaust an auditor's memory.
