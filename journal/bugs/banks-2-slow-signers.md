# banks-2: slow signers let most rows expire

**Found** by a test of the connector from outside.

**How it showed.** With two signers of 1.1 s, 13 of 40 rows were paid.

**Cause.** Sixteen orders were dated, and then waited for each other.

**Fix.** Only two are: the one being signed, and the next.

**Test.** `no_row_expires_while_it_waits_for_a_slow_signer`.

**Cost.** Such a wallet's repeats are also answered two at a time.
