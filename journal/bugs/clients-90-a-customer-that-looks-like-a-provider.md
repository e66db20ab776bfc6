# clients-90: a customer that looks like a provider

Still open.

**How it shows.** Customer A exchanges with two wallets of a provider, and lists the credit first: `P2→A, A→P1`. Its outbox is then lost, or has a rival. If it repeats the reference through *another* provider, it is debited twice.

**Cause.** A reference belongs to a payment's payers, who are told from the shape of its legs (E22). Those legs are `A→P, P→B` with other names, where the wallet in the middle is a provider.

**What we tried.** At first every debited wallet owned the reference. Then two banks that used `INV-42` through one provider collided, learned each other's transfer ids, and needed the provider's statement.
Counting the first leg's sender, and every sender if all are credited, mended the other shapes.

**What is left to try.** No rule on the shape can work, so the order must name its payers, for example by the order of its signers. Until then, list your own debit first.

**Test.** `e22_so_does_one_that_lists_its_credit_first` is expected to fail.
