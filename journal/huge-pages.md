# Huge pages only for the ledger that is loaded at the start

## The problem

Two of the twelve tests on real processes failed in CI. Several of the networks that ran beside each other
gave no receipt for their first five seconds, at 400 transfers a second, while each validator used a whole
core. Every stage was slow, even the door, which touches neither the disk nor a peer.

Our first guesses were a slow machine, syncs behind the build's dirty pages, and validators that called
themselves ready too soon. Twelve runs at once on our own machine stalled in just the same way, and with
`MIMALLOC_ALLOW_THP=0` they did not.

The allocator asks for huge pages, so each of a validator's threads takes memory 2 MiB at a time, and most of
them first need some when the load begins. That came to 140 MB where 30 are used. On this virtual machine
fresh memory is dear, and the wait counts as CPU time: with eight processes touching huge pages at once, about
one touch in six took over a millisecond, and the worst 130 ms.

## The options

- **Run fewer tests at once.** It would have hidden a stall that an operator can meet after any restart.
- **No huge pages at all.** The accounts are read at random, and [lay in huge pages](ledger.md) when they were
  tuned. We measured this only at light load, where it equals the next.
- **Huge pages until recovery is over, and none after.** The accounts keep theirs, and whatever they cost is
  paid before the validator joins. Built in e7f76ba, which also takes them from the lab's generator and relays.

Old and new in turn, on a virtual machine with 32 vCPUs of a Xeon:

    tidewater-lab bench --validators 4 --rate 400 --seconds 4 --wallets 1000
    tidewater-lab bench --validators 4 --rate 350000 --seconds 9 --dir /dev/shm

| run | before, 6801704 | after, e7f76ba |
|---|---|---|
| twelve at once at 400/s: the longest gap of any, s | 7.2 / 8.0 / 7.3 | 0.18 / 0.25 / 0.15 |
| the same: peak memory of a validator, MB | 123 to 170 | 31 to 33 |
| one at 400/s, a single run: p99, ms | 74 | 23 |
| one at 350,000/s: p99, ms | 10,379 / 12,018 / 9,396 | 154 / 199 / 117 |
| the same: µs a transfer | 18.8 / 17.7 / 20.8 | 14.0 / 10.8 / 12.0 |
| 16 validators at 150,000/s for 8 s, 100,000 wallets, a single run: p99, ms | 8,634 | 239 |

The old code has carried 350,000 a second with a p99 of 80 ms on such a machine, so how dear fresh memory is
depends on the host and its day. In the old runs above the generator was seconds late too: the gain is not all
the validators'.

## What it costs

Accounts that are opened after the start, and the seen ids, now lie in small pages. We have not measured that
on a machine whose memory is cheap, nor with a ledger that grows a lot while it runs.

## What we got wrong

We also let the lab's liar invent a receipt when it had seen no true one (6a9aaa4), so that its test would not
depend on an early receipt. Review showed that its first lie was then always that crude one, after which clients
leave it: they could have passed without checking a path or a signature. We took that back.

## What it did not explain

Alone on the machine, a validator of four still uses 1.9 cores at 400 transfers a second. That is no fault:
with cores to spare [the pace](pace.md) spends them on a short wait, here 186 blocks a second, whose
signatures are two thirds of the time. With twelve networks on the machine each validator used 0.6.
