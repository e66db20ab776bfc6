# notary-1: with a third down, a slow voter stopped every read of the present

**Found by** a test of the core under faults, on real processes. `a2ceeff6` has it too.

**How it showed.** Of four, one was down, and another's syncs took 450 ms, its signer's too. Plain transfers were paid in 4 to 6 s. But a healthy member answered `behind` to 18 of 19 balances, so `balance` and `send --reference` failed.

**Cause.** A reader waited a fixed 2 s for its poll (C9). That poll needs the slow member's mark, and then its commit vote for the highest certified block, which together took about 2.7 s. Each retry needed a new poll.

**Fix.** A reader waits three times as long as recent polls took, from 2 to 9 s. Beyond 2 s it waits only while commits come, so a validator that is cut off still says `behind` within C5's 5 s.
The script that showed it now has no failed read at 450 ms: a balance takes up to 6.6 s, and `send` 14 s. The two commands also work at 700 ms, and with a signer that is 600 ms away.

**What we left out.** A second poll could begin while the first waits for its commit. That saves a third of the wait at most, and would triple the polls on starved hosts, where they are already a quarter of all messages.

**Tests.** `c9_a_latest_balance_is_given_although_every_poll_takes_over_two_seconds`, and a unit test of the wait.

**Cost.** A member that lags behind its polls, but not by C5's 3 s, holds a reader longer before it says `behind`. A caller must allow 10 s for a read of the present.

## Python and Java

Their calls ended after 3 s, so they still failed. Java now gives a look-up and a read of the height 10 s. In Python a call to a silent validator holds up the program's exit, so it gives 10 s only once 3 s have failed, and for a minute after a slow read.
`test_slow_polls.py` and `SlowPollsTest` hold each such answer for 4 s. While more than f validators are silent, such a read now fails after 10 s in Java and 13 s in Python, in place of 3.
