# lastpay-1: gateways of two builds paid the same repeats

**Found by** an attempt from outside to break the fix of cashier-3.

**How it shows.** A gateway of a33a3976 and a newer one got the same 150 payments at once, one of them without UETRs. All were paid twice, in one of two rounds. No control ran.

**Cause, by reading.** That fix hashes fewer terms, so the two builds' announcements do not match.

**Fix.** [Gateways no longer announce](../the-gateway-on-books.md). A new one first opens the wallet's book, after which the ledger rejects every order of an old one. It then reads what the old ones have paid, which can no longer change.

**Tests.** `aRepeatIsNotPaidAgainIfAGatewayWithoutBooksPaysTheFirstDuringAStart` and `aProgramWithoutBooksPaysOnlyUntilTheBookOpens`.
