# What an acknowledgement of the feed covers

A bank can tell the feed that it has booked a wallet's missing movements in another way. The feed must then never file those, and must still file all others.
Three tests from outside in a row broke that. The last found two lost credits and two doubled ones: abacus-1, -3, -4 and -5.

## The common cause

A stretch was a pair of positions whose meaning changed on its way. It was widened to one hull for each wallet, tied to a block only when it was acknowledged, and cut and tied again by a rewind. Each step guessed which movements were meant.

## The rule

An *omission* names only movements that the log already had, and that the feed lacked, when it was found. It can get shorter, and never comes to mean any other movement. A feed that finds one which it does not know stops.

It is a wallet, two positions, and the time of its last record. A loss uses positions again, but its block is dated beyond all that was lost. So whether an omission covers a record follows from those two alone, in any log. The three tables have that one form.

Gone are the bookmark of each stretch, the call that checked it for each batch, the cutting at a rewind, and the widening.

## The options

Only the last was built. The others were rejected by reasoning, and nothing was timed.

| option | why not |
|---|---|
| Cut every table at a rewind, where the loss begins | One more step that must reach every copy's file. An acknowledgement can also come before the rewind. |
| Name each transfer by its id | Just as exact, but an old wallet has millions, and the feed would read them all before it could ask. |
| Positions and a date | Chosen. |

For a restore of the whole machine, only the ledger can help:

| option | why not |
|---|---|
| A note at the start of `--unwatch`, which the feed meets on its way | Our first idea. But a connector is down before it starts with that option, and without the key it cannot file the rest. So the gap begins before its note, and a webhook has the credit before the feed stops. |
| Notes under numbered keys, which a start looks up in the books | The feed would wait for the first reading of a long book, and stop with the books. |
| Look ahead in the statements of the wallets that sign the notes | Built first. A feed that reads the log is too busy to read twice, so it did not look, and so missed what it had left out before it got that right. |
| Look ahead in those wallets' books | Chosen. An entry has 24 bytes and needs no receipt, and only the unpaid ones are fetched. So every feed can afford it. |

A found note could be obeyed in silence. But the bank may have asked for those movements since, or begun afresh, so the feed asks again.

## A gap that was never acknowledged

That had no note ([abacus-7](bugs/abacus-7-a-whole-restore-forgets-an-unanswered-gap.md)). Again only the last option was built.

| option | why not |
|---|---|
| Note the start of `--unwatch` as a call, so that a restored feed stops for a lost call | The cure for that is a `from`, which also files what the bank has acknowledged. |
| File the gap, and give 409 to the readers beyond it | Its cure is the same `from`. |
| Go by the readers' `after` | The feed catches up before they call. |
| A note for each batch | Each note makes another batch. |
| A note at each end, and an absence lasts until the present at the return | Chosen. |

We had thought that the feed must keep a wallet out until its second note, in every copy. It need not: the survey comes before the feed files, and an omission up to the present keeps the rule above.
A backup from the middle of an absence looks just like a connector that was down before the return. So both must ask, if the wallet has moved meanwhile.

Asking again is not harmless, though. A new database lacks what was filed in the gap, so a second acknowledgement hid that ([cashbox-1](bugs/cashbox-1-an-answered-gap-was-asked-about-again.md)). The sidecar now notes which absences are answered.
