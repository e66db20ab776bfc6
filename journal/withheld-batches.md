# Fetching what liars withhold

## The problem

Thirty-three authors show their batches to just enough validators. A third of the committee must then
fetch a third of all traffic, half of each batch's signers are silent liars, and execution waits for
the slowest fetch. Each fetch began 100 ms late, and each liar took 700 ms to find out.

## The options

- **Ask two signers at once.** Both are liars one time in four, and both honest as often, which would take
  the bytes fetched past the 1.3 times that we allow. Not built.
- **Ask the nearest.** The 34 honest holders already serve twice the mean. On paper, preferring near ones
  puts more on a few than their budget, to save a round trip that mostly overlaps the commit. Not built.
- **Avoid liars better, and give up sooner** (D12, D13). An author that withholds gets no grace and is
  seldom asked. The timeout follows the round trip. Each miss makes a peer eight times less likely to be
  drawn, so a liar that serves now and then is asked only while it fails about as seldom as honest peers.

`sim --validators 100 --seeds 0..2 --faults faults/withhold.toml --rate 1500 --seconds 10 --shrink 64`,
with other changes between the commits too:

| | p50 / p90 / p99 / worst ms | requests that liars ignored | fetched over missing |
|---|---|---|---|
| before (782d5b3) | 587 / 827 / 1,456 / 3,094 | 11,842 | 1.00 |
| after (84fe299) | 581 / 752 / 1,300 / 1,955 | 2,128 | 1.00 |

The gain is smaller than we expected, because the old rule was less bad than we thought: withholding alone
never came near the 25 s that the hosts showed when the liars also flooded.

## What we got wrong

A validator that returns from a partition lacks everybody's batches, so it took nearly everybody for a
withholder and asked the few others for everything. In `sim --validators 100 --seeds 0..2 --situation heal`
the busiest server went from 2.2 and 2.4 times the mean to 3.3 and 4.3, past the limit of 3. Drawing evenly
for old batches gave 2.5 and 2.9. Blaming no author while much is missing gave 2.2 to 2.6 over four seeds.

## Pushes that are always late

An author could keep its pushes to some validators just under 1.5 s late, and D12 waited for them, which added as
much to those validators' receipts. Dropping the wait would be wrong for a validator whose own link is slow: it would
fetch a second copy of everything through that same link. But then most authors are late, which f liars cannot
arrange. So the long wait stays for that case. For a few late authors it is rationed, to 3 s in five minutes, which
still covers a backlog after a cut. The ration is shared, because 33 liars with one each would take turns.

In the script, three of ten authors that push a second late left a validator ten rounds of 100 ms behind, and now leave it
at most three. Liars can use the ration up, and an honest backlog is then fetched as well as pushed.

## What is left

No adversary in the lab pushes late, and none serves now and then: only scripts test those.
