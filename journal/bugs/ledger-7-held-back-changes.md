# ledger-7: an older change of a wallet's settings, held back, undid a newer one

**How it showed.** A key signed two orders with one number, of which one made it the recovery key, and both applied. And an order of the signing key undid a newer one of the recovery key.

**Cause.** The two roles had independent counts, and an order does not say which it means.

**Fix.** Every change advances `sequence`. Naming a recovery key lifts `recovery_sequence` to it, so a key never meets one of its numbers in its other role. The one exception is
a first change that names a key other than the wallet's own, which cannot have signed anything: the usual first recovery key still starts at 0.
An amendment that resets an issuer voids both roles' orders too, which was the same bug.

An order of the recovery key still outlives changes by the signing key. That cannot be otherwise, or a thief could block the owner.

**Tests.** `authority::e17_…`. Of those, `e17_no_order_that_is_held_back_comes_alive_again_however_the_roles_move` moves three keys through both roles at random, and checks that no voided number comes back.

**Cost.** A new rule of execution. The numbers no longer count each role's changes. No format changed, and the SDKs already read them from the settings.
