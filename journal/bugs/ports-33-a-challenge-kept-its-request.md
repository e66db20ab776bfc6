# ports-33: `GetGovernance` with a challenge kept its whole request, which no limit counted

**How it showed.** By reading the fix for [clients-71](clients-71-governance-from-a-former-url.md). Anybody could pad such a request to 1 MiB, and the validator kept it while the call waited for its quota, a poll and a thread.

**Cause.** The challenge is a slice of the request's buffer. It was copied, but the slice lived to the end of the call. `GetTransfer` once had the same bug ([ports-29](ports-29-attacks-from-all-sides.md)).

**Fix.** The slice is dropped before the first wait. Every other unary call consumes or drops its message before it waits, or has no bytes in it.

**Test.** `a_read_that_waits_keeps_nothing_of_a_padded_request` now makes this call too.

**Cost.** None.

**A review** read the other gRPC calls again, and found none that keeps its request.

A second review read the two statements that are signed with a challenge. Each has its own kind, and names the network and the epoch. A challenge has exactly 32 bytes, and the call pays its quota before anything is hashed or signed.
