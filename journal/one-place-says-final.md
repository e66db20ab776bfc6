# One place says "final"

## The problem

Tests from outside found nine ways to a false final answer, most with no fault at all: [payer-2](bugs/payer-2-a-free-reference-was-called-rejected.md), payer-8, [payer-9](bugs/payer-9-a-providers-entry-hid-the-receipt.md), admitted-2,
[admitted-3](bugs/admitted-3-a-fee-turned-rejected-into-applied.md), [ledgerside-3](bugs/ledgerside-3-one-key-made-a-reference-look-paid.md), [ledgerside-9](bugs/ledgerside-9-one-payment-answered-for-eight.md),
[remit-10](bugs/remit-10-a-rejected-settlement-was-paid-after-a-loss.md) and [final-1](bugs/final-1-a-cancellation-that-met-a-note-was-not-kept.md).

In Rust alone the index chose an entry, the search chose a book, `Used` had five predicates, and the command and the connector each compared and kept again. No place saw the entries and the order together. All of it was mixed with files and calls, so only a real network could test it.

## What we chose

`outbox/choice.rs` takes the question and the key's uses, and gives the use that answers, its meaning, and whether that is a "no". It has no I/O. `outbox/answer.rs` syncs a "no", and alone can build a `Final`.
The rules are O1 to O4 in [sdk/once.md](../sdk/once.md). Their table, with over 100 questions, was written before the code, and runs in milliseconds in each SDK.

## Which entry answers

| option | fee after a rejection | rejection, fee, then the payment made plainly | records for a repeat |
|---|---|---|---|
| The first paid entry, as before | "paid": false | "conflict": false | 1 |
| The first entry | right | "rejected": false, and the bank pays again | 1 |
| The first and the first paid | right | "rejected": false | up to 2 |
| All entries | right | right | no bound: one scenario has 300 fees under a key |
| **The first and eight paid** | right | right, unless eight fees came between | up to 9; 1 for a usual key |

## Wrong guesses

- We first let a plain transfer outrank a rejection only if the order repeated it. A look-up has no order, so it said "rejected" of a debt that another wallet had since paid plainly. The test of [repay-9](bugs/repay-9-a-rejection-hides-a-plain-payment.md) caught that.
  The rejected transfer itself says what was asked for, so a plain payment of its amount to its payee now counts, and one of another amount [is "not known"](bugs/teller-10-a-corrected-plain-payment-counts-as-a-fee.md). After a cancellation nothing says that, and a look-up stays "cancelled".
- We first had `cancel` succeed if an outsider's money had used the key. But that is just what a group wallet's book holds, so a cancellation with the group's key alone would have denied a member's payment. It is a conflict.
- We thought of asking how a hold has ended, so that `cancel` could say "paid" or "never". That answer would change with time, and needs I/O. So a hold has a meaning of its own.
- To compare a hold's life to the second whenever both expiries look marked would have needed no switch. But 1 in 250 of an SDK's expiries looks marked by chance. So the command and the connector ask for it.

## Cost

`pay-file` paid 50,000 rows from one wallet, and was then run again. We timed the commit before this change and the one with it in turn, four times each. Both were development builds, on four cores that also ran the four validators, and the machine was shared and busy.

| | before | after |
|---|---|---|
| paying, in seconds | 2.11, 2.15, 2.06, 2.20 | 2.20, 2.25, 2.83, 2.79 |
| rows a second, by the median | 23,500 | 19,800 |
| the command's CPU for that, in seconds | 2.67 to 2.84 | 3.01 to 3.65 |
| the repeat, in seconds | 1.11 to 1.69 | 1.14 to 1.32 |
| one `send`, in milliseconds | 42 to 71 | 37 to 55 |

So a payment takes about 10 µs more of the client's CPU. A profile shows no single cause, but more copying and allocation: a payment's own receipt now goes through the same function as any other use.
We first timed it against the released program, which made repeats look 40% slower. That had been built in another way.
