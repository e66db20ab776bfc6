# The gateway lists the fields that it takes, and rejects through the ledger

**Problem.** The gateway admitted every field of the schema, and read few. It paid at once a message due in 2099, one settled by a cover payment, and a copy for information. It answered `RJCT` to the
repeat of a paid transaction whose BIC lacked `XXX`. And only its folder knew what it had rejected.

**Fields.** One table names the fields that may occur, and any other is refused. A list of dangerous fields would have the old fault again at the next one that we overlook.

- A copy gets no status at all, since `RJCT` would be read as the original's.
- A past settlement date is paid. Refusing it would turn a `PDNG` of the evening into an `RJCT` of the morning.
- A missing `CdtrAcct/Ccy` stays invalid. To guess pesos could credit a dollar account wrongly, and earlier rejections of such messages left no note, so a replay would pay them.
- The memo has three more short hashes at its end, so an old memo is the beginning of a new one. Both spellings of a BIC are tried against it.

**Rejections.** Statements leave rejections out. A bank that loses its outbox and replays the day would pay what it had rejected, after the debtor had paid anew.

| option | verdict |
|---|---|
| Read the statement before each `RJCT` | Needed, but misses an order in flight, and a later replay. |
| Also wait out a quote's life | 15 s for each rejection, and still no answer to a second gateway or a replay. |
| A payment to itself under the UETR | Chosen. It races the real payment under [E22](references-pay-once.md), and stays on the statement. |

A veto goes through a second outbox, because the first may hold the rejected order for ever. A bank that is frozen or has nothing to spend cannot make one.
