# A review of the late fixes

It read the fixes from 83d780dd to 07653120, and compared the tests that they changed with 0ee91255. Nothing was run.

## Found

| fault | state |
|---|---|
| A retired link key could erase the present voting key. The test of that had lost its case. | Mended in 9dc13ec6, and the case is back. |
| E22: a customer A that is credited too may be no payer, as in `A→P1, P2→A` or `P→A, A→P`. A lost or rival outbox that repeats the reference through another provider then debits A twice. The gateway makes neither shape. | Mended, as below. |
| `Shared::is_in_log` takes a failed read for a missing block. With a full disk and a lost chunk, one passing error lets the last local copy of a cut be trimmed. | Reproduced, and mended: only an absent block counts. |
| A checkpoint that finds no room removes the older of two, even if the newer is damaged. A start must then replay from the chunks. | Mended later: the newer is read back first. |

E22's payers now include the first leg's sender, and every debited wallet if all are credited. In `A→P, P→A` the provider therefore owns the reference too, and the tests of shared references pay a third wallet.
No rule can ignore the order: `A→P1, P2→A` is `P→B, A→P` with other names. So a provider that is listed first is a payer, and the A of `P2→A, A→P1`, which is `A→P, P→B`, still is not.

We found no fault in L9's vote for a final block, in the mark's new rules, in cutting back the file of debits, in `draft` without a pass, or in remaking a chunk. L9 is not in the model check.

## The tests

| test or check | verdict |
|---|---|
| "keeps a wrong time" | Weaker, as T2 demands. It spares a validator that is cut off, and judges the date. The limit is the same. |
| The simulator's reading of the mark | Not accepted. It takes no time, because with 0.5 ms `leaders_that_stretch_the_patience…` fails. So no seed lets anything happen between a question and that reading. The delay is back, and the failure is marked as ordering-12. |
| `p6_holds_after_an_outage…` | The same promise, with chosen liars on up to 64 seeds. But its expected failure now matches a stall of 10 to 19 s, or of 100 s and more, in place of 11 s. |
| The glut | The situations are as strict. The short test trades the ratio of peaks for a fixed peak and the ratio of means, which is a fair replacement. Its other figures still count. |
| The simulator's workload | Changed. A quarter of the random orders compete for 32 references, so some no longer apply. Plain transfers are the same. |
| `h5_damaged_blocks_of_an_ended_epoch_are_written_again` | Removed with its code. We found no successor for that fault. |
| `h8_*` of the validator and the replica | As strict or stricter. "Bounded work" became "no work", and the tests of fairness went with the queue. |
| `a_retired_key_and_one_liar…`, the connector's `after`, `GatewayTest`'s set-up | As strict. |
| `every_procedure_in_the_guide_works` | Stricter. It keeps the old check, and adds a refusal and a renewal. |
