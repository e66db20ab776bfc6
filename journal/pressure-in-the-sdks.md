# The excess stays with the caller

**Problem.** A Rust pipeline took 128,000 transfers whatever the validators said, so in an overload they expired in the client. Java and Python had bounded queues, but each group of transfers
met "busy" alone: it went through every validator at once, and the next group did the same. The Rust client also guessed a validator's room from genesis, and had 96 tuning numbers.

**Decision.** [Failover](../sdk/README.md#failover-and-backpressure) has the rules. Validators now say "busy" at once and forward for large banks, so the meter, `sheddable`, the preference for near validators and the careful growth of windows went.
The caller waits while 4,096 transfers have found no room, or the backlog has lasted a second: at 50 a second, 4,096 would outlast every deadline. Java and Python remember "busy" for the whole client, and pay for each repeated call from one budget.

## What each change did

These are the dispatcher's tests, in virtual time. No limit, workload or seed of a fault test was changed.

| change | result |
|---|---|
| The caller waits | Offered ten times the room for 40 s, every transfer gets its receipt, the slowest after 5.4 s. A caller that does not wait (`enqueue`) has its excess expire after 30 s, as before. |
| No meter | A bank of nine times its validator's room repeats 0.6% of its transfers, within the old limit of 1%. |
| The same, with no bound on the preferred validator | A burst of 50,000 was refused whole: 1.01 repeats each, where 0.5 are allowed. The meter had been that bound. It is now 4,096 beyond the window. |
| Repeats pay each time that they pass a first attempt | 1,225 of 29,510 missed their deadlines after an outage, where 29 may. Refusals used up the budget. |
| They pay once for each copy | 70 missed. |
| And a paid repeat queues as a first attempt, with a budget of 8,000 | The test holds. We did not try these two apart. Clients of a censor have a p99 of 5.8 s, where 6 s are allowed. |
| Windows of busy validators grow by 1 for each receipt, not 2 | Worse in both tests. Not kept. |

The windows stay. "Busy" says when to return but not with how much, and a censor never says it.

Of the 34 tuning numbers that went, 4 went with their rules. The others were the same wait under several names, or nearly the same, and are now one each.

**Not mended.** The test of limits-17 uses clients that repeat on a timer, and no SDK does that. Whether their copies are carried twice is up to the validators.
