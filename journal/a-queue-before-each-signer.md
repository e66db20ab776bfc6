# A queue before each outside signer

**The problem.** An outside signer had three locks before it, none with a limit, and two places for dated orders that remittances and refunds gave up early. That gave remit-1, outer-2 and admitted-17.

**What we chose.** `SignerQueue` serves one job at a time, in the order of arrival. A job waits as a future and not as a thread, so it is dropped with its caller.

| question | chosen | rejected, and why |
|---|---|---|
| When does a wait for a place end? | When the signer has answered nobody for 30 s of the call's time. | 30 s from the call's start. A batch of 10,000 takes 500 s at 50 ms, and its signer is well. |
| Who goes first? | Nobody. Each call has one waiter for a place, and each firm one job, so the queue stays short. | Priorities for own payments and last signatures. They need a second queue, and a plain payment beside 1,000 remittances takes 0.3 s without them. |
| How long does a remittance keep its place? | Until its calls are signed. | Until it is paid: a silent firm would stop all others. Last signatures have no place, but no more gather than were admitted during a firm's patience. |
| How long may a firm's order wait at a provider? | Half of what is left of the caller's 10 s. | All of it. In an overload the head of the queue is then always about to expire, and the signer works in vain. |
| A refusal, or a signer that is down? | A trial message tells. | Pausing only messages as long as the failed one, which misses a limit on amounts. Pausing after two failures, which two bad orders in a row defeat. |
| One queue for each key, or each wallet? | Each wallet, as before. | Two keys may be in one token, and some tokens fail under two logins. |

The rejected ones were reasoned, and not built.

**Numbers,** with a signer of 50 ms and 1,000 remittances, on a shared machine:

| whose signer | paid in 110 s before | after | the signer had time for |
|---|--:|--:|--:|
| the payer's | 11 | 710 | 733 |
| the provider's | 411 | 1,000 | 1,000 |

**What it does not do.** A provider turns away what does not fit in 5 s, so a batch of 1,000 takes five calls.
