# clients-90: a customer that looks like a provider

**How it shows.** Customer A exchanges with two wallets of a provider, and lists the credit first: `P2→A, A→P1`. Its outbox is then lost, or has a rival. If it repeats the reference through *another* provider, it is debited twice.

**Cause.** A reference belonged to a payment's payers, who were told from the shape of its legs (E22). Those legs are `A→P, P→B` with other names, where the wallet in the middle is a provider.

**What we tried.** At first every debited wallet owned the reference. Then two banks that used `INV-42` through one provider collided, learned each other's transfer ids, and needed the provider's statement.
Counting the first leg's sender, and every sender if all are credited, mended the other shapes.

**Fix.** No rule on the shape can work, so from version 3 a claim names its payers. They are its first *n* signers, and *n* is added to the microseconds that mark a claim.
An outbox names the debited wallets that the caller calls its own, or else all of them. On a statement, a payment that names nobody counts for every wallet that it debits,
so what was paid before the upgrade blocks its repeat. The file of read debits has a new name, since the old one left such debits out.

| option | verdict |
|---|---|
| A mask of legs in the deadline | 255 of a million deadlines would claim by chance. With a count, an order of one sender has 2. |
| The first signer alone, under the old mark | An SDK would need each old payment's version, and a joint payment has two payers. |
| The named payers and the guessed ones | Two customers of one provider would collide in every exchange. |
| The guess, when the client has no pass | Keeps the bug on networks that anyone may read. A collision is safe, and `read_as` ends it. |
| A wallet's pass makes it a payer | Our first fix. A customer that had shown only its provider's pass, as `draft` asks it to, named the provider alone, and paid again through another. So `pay_as` names a wallet whose key is elsewhere. |

**Tests.** `e22_a_customer_pays_once_in_any_shape_and_through_any_provider`, `e22_the_customers_of_one_provider_may_use_the_same_reference`, and `a_reference_is_its_customers_own_in_an_exchange` in Java and Python. `a_providers_pass_does_not_make_the_reference_the_providers` in all three.
