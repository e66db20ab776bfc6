# clients-75: `wallet open` ignored the outbox that was named

**How it showed.** In a review. A bank keeps its outbox on a lasting disk, and names it in `TIDEWATER_OUTBOX`. Each run has its own copy of genesis, as in a container.
`wallet open` says that it is safe to run again, but it funded the wallet a second time.

**Cause.** It always used the folder beside genesis, and had no `--outbox`.

**Fix.** It has the same option and variable as `send`.

**Test.** `opening_a_wallet_again_is_paid_once_through_the_outbox_that_is_named` failed before.

**Cost.** Whoever sets the variable, and repeats an opening that an earlier build made, must first copy the files from beside genesis into that outbox.

**Review.** By reading, no other command takes a reference without this option. Only `localnet` keeps an outbox of its own, beside its ledger.

**Second review.** By reading, we found nothing. A kill at any step of `wallet open` leaves the key or the stored order that the next run takes up.
