# Cut-offs and holds in real time

**The problem.** A cut-off and a hold's term are promised in real time, but were measured in [the ledger's](three-clocks.md). After a quorum's clocks have been ahead, that time is ahead too, runs at half speed, and stood still in an outage.
An order of 5 s was paid after 33 s, and a start with fast clocks ended every hold. An accepted loss puts the ledger's time ahead on purpose, so this is no longer only a matter of wrong clocks.

We weighed these options by reasoning, and built only the chosen ones.

## Cut-offs

| option | result |
|---|---|
| Judge a deadline by the date | The ids of paid orders are dropped by the deadline. Dates go back, so an order could be paid twice. |
| A second field, for the date | It changes every order's format in three languages, and adds 8 bytes to each, for a rare state. |
| Let the ledger's time run at full speed | It would never come back. A client that counts from its own clock could never pay again. |
| Only halve the life in the client | The overrun still grows with an outage. |
| A rule of execution that skips orders after a gap in the dates | It must remember the gap beyond one block, so it changes the checkpoint. |
| **Count an outage at half speed, and halve the life in the client** | No format and no version. Validators that start together compute the same time from the same block. |

Our first plan counted the whole outage. But a start cannot tell "ahead by two hours, and down for two hours" from "the clocks were two hours slow for that block". The latter would have put the ledger's time an hour ahead.
No order lives longer than `max_deadline_ahead_ms`, so an outage counts only that far.
We also first overlooked the rule that drops a lead once the clocks have passed the newest block. With a lead of 30 s and an outage of 32 s, that kept an order of 10 s alive. It now drops the lead only as far as the outage allows.

An outage counts only if the newest block has a date of its own. If the clocks were still wrong in that block, nobody knows how long the outage was.

## Holds

| option | result |
|---|---|
| Ask for `--confirm-date` if a start would end a hold | Every long weekend's outage would need f+1 operators, and holds would still run at half speed. |
| Keep with each hold the lead at its placing | Clients need no change. But it changes the checkpoint, and the signed expiry would be later than the true one, which is unsafe for a payee that relies on it. |
| **Judge the expiry by the date** | The signed expiry means what it says. A hold is never forgotten by time, so a date that goes back does no harm. It takes version 8. |
