# A horizon applies once

## The problem

A horizon was meant for an empty folder. But each SDK applied it whenever its own copy was missing or did not fit: after [a race](bugs/payer-4-a-shared-folder-forgot-with-a-horizon.md), [a change of SDK](bugs/admitted-4-a-horizon-paid-again-from-a-kept-folder.md)
or [a loss](bugs/admitted-23-a-loss-emptied-a-folder-with-a-horizon.md). The folder then forgot keys, and paid them again. A short copy also let a payment be refunded twice (remit-7), and could call an old paid key cancelled.

## Options

| option | why not |
|---|---|
| Remove the horizon | 1.4 million keys read in 1 to 21 s. But a bank that sends 40,000 a second adds 83 GB of entries a day, and could never start a new folder. |
| Read a dropped copy again as far as it reached | It covers the race and the loss, but not another SDK, or a copy that is damaged. |
| Record the number of the first entry | It is exact, and needs no clock. But a loss can take the book back below that number, and new entries would then be skipped. |
| Record the time of the oldest entry that was read | Pages end anywhere, so each SDK would read a little further, and make the others read again, without an end. |
| **Record the time that was asked for** | |

The last leaves the entries between that time and its page's end, which one reading has and the next may lack. An answer from those is kept in `.told` (O7), so it never changes.

A process with a longer horizon moves the record back only when its reading has ended. Otherwise one `send` without a horizon, stopped at once, would make a connector on the same folder read years of entries.

A damaged line counts as "the whole book". Our first text ignored such a line, as `.told` does, and damage to the least line would then have moved the time forward. A test now changes each byte to each value.

## Cancellations and refunds

To refuse them with a short copy is simplest, but a bank with a horizon could then never give up a payment. To lengthen the usual copy would stop its payments for the whole reading. So they use a second copy, which only they wait for.
It reads the newest stretch a second time. A bank that cannot read its whole book cannot cancel either: the call waits, and gives no false answer.

## Folders of a2ceeff6

Their copies may have been shortened by these bugs, and nothing says how far they once reached. So they read the whole book once. A bank that cannot afford that pays once from an empty folder with its horizon, and copies that folder's `.since` file.

The new copies have new names. Under the old ones, a program of `a2ceeff6` that still shares the folder would find its copy gone, and apply its horizon again.
