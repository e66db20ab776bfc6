# A review of references that pay once, of passes, and of the connector

The review read the code of [references](references-pay-once.md), [passes](passes.md) and [the connector](connector-feed.md), and ran the whole guide on a private network without a pass.

| finding | what was done |
|---|---|
| The 35 days were counted back from the ledger's time. Wrong clocks can leave that far ahead, and a new outbox would then pay yesterday's reference again. | They are counted from the earlier of that time and the client's clock. |
| The connector numbered movements as it filed them. With a new or restored database, a reader's `after` skipped credits. | The number follows from the position, the leg and the side. |
| Claims were checked before keys. With any key, a stranger could learn whether a wallet had just paid a guessed reference. | Such a payment gets `wrong_key` either way. |
| A reference belonged to every debited wallet. So two customers of a provider collided, the second was given the first one's id, and each had to read the provider's statement. | It belongs to the payers only (E22). |
| A deadline was moved back by up to 1 s. An order of 1 s had as little as 39 ms, and expired ten times in a row. | A short order waits for the next claiming deadline. To round up would outlive a quote, and a finer mark would be hit by chance more often. |
| `draft`, and so the gateway, needed a member's pass, which opens the whole ledger. | It assumes the first settings of a wallet that it cannot read, as a plain transfer does. |
| After a crash, no SDK called a saved bare id expired. | All note what they send in the command's file, which is now bounded. Rust's `pipeline` does not. Nor is an id noted if the crash came before `submit`. |
| The file of debits grew for ever. | It is cut back to 35 days after every 1,000 lines. |
| `send --reference` took 178 to 249 ms in a loop. It verified a page of 100 receipts to find the one that was new. | It asks for as many as the counts differ by. Runs of 50 took 162, 85 and 76 ms each, against 73 and 64 ms without a reference. The first includes a first reading of 2,000 credits. |
| The room for claims made a validator refuse a `memory_mib` that was enough before. | It starts without that room, and logs what it needs. Its bound can then be passed, but only if claiming payments come near the rate caps. |
| Without `bic`, the gateway paid for any bank. | It pays for the first only, and never for one that is listed with another wallet. To demand the setting would stop every existing gateway. A first message for an unlisted bank is still paid. |
| A flood of credits stalls an outbox. | Mended later: [clients-89](bugs/clients-89-credits-stall-an-outbox.md). |

**Found sound by reading.** A statement's cursor and a balance's `next` cannot reach another account's records, also for the public all-zero wallet. The connector's compare-and-set files nothing twice.

**Not examined.** Timing as a channel, the operator's console, governance commands on a private network, an old SDK racing a new one, and the gateway's vetoes.
