# twins-1: the gateway rejected copies of debts that were paid

**Found by** [the second attack on books](../breaking-books.md), just after [books-15](books-15-a-rejected-copy-and-its-twin.md) was mended.

**How it showed.** These got `RJCT` although their debt was paid, or was paid next:

- a copy with two UETRs, of which one was used;
- an invalid copy under another payment's UETR, whose twin was paid;
- a copy of a paid transaction whose amount was spelled `1,05`;
- a rejection that a loss had undone before its marks were noted, after its twin had been paid.

**Cause.** Three shortcuts said `RJCT` without a note that claims the aliases. And we compared damaged details as if they were sound.

**Fix.** The shortcuts are gone: an `RJCT` rests on an entry that has claimed the transaction's aliases, or on its marks. A run that has lived through a loss notes no marks.
An invalid transaction that differs from the payment under its UETR is `PDNG`, since the damage may be the only difference.
So two tests of `GatewayTest` expect `PDNG` where they expected `AM05`. Both still require that such a copy is not called paid.

A sound repeat that had lost or gained its `EndToEndId` or its date got `AM05` too, as the manual said. That is `PDNG` now: a detail that one of the two lacks is no difference that we know of.

**Rejected:** treating an unreadable amount as not given. An account with a stray space would be the next case.

**Tests.** `aDamagedCopyOfWhatIsPaidIsNotRejected`, and `aRejectionWithoutMarksIsNotToldOnceItsTwinIsPaid`.
