# holds-1: the room for holds is cheap to fill

**How it shows.** A wallet holds 1.00 USD for itself 100,000 times, which takes 12,500 orders. Every other hold in USD is then rejected with `too_many_holds`. Payments and open holds are not affected.

**Cause.** A place costs one reserve, as an account does. But an account's reserve is locked for ever, and this one comes back whenever its owner likes.

**What helps today.** The members can raise `max_holds` to 10,000,000. The issuer can freeze the attacker, who then loses the money but keeps the places for up to 30 days.

| option, not built | why |
|---|---|
| A limit for each account | An account costs one reserve, and a remittance firm needs many holds in one. |
| A least amount that grows as the room fills | It makes the attack about 12 times as dear, and keeps small remittances out first. |
| Anyone may release a frozen payer's hold | A short freeze would then cancel what a payee was promised. |

**Mended in version 5** by a second room of the same size, for holds of 50 reserves a leg. We had overlooked that a least amount keeps out no remittance, since a payer can hold more and settle a part.
To fill both rooms takes 5,100,000 reserves, which a freeze forfeits. The room for accounts takes 4,000,000. With neither fees nor identities, any bounded room has such a price. The second room adds 20 MiB for each currency.

**Test.** `e25_small_holds_to_oneself_do_not_keep_out_a_remittance`.
