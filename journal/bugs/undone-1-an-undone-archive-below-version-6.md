# undone-1: below version 6, a member without a record of the loss gave void receipts

**Found** as a lead from reading, and then shown in a test.

**How it showed.** In version 5, the members accepted a loss, and went on in the same epoch. One that had no record of that rebuilt itself from an archive with the undone blocks. It gave their receipts for as long as it ran, or until the others had passed its height and it found the fork.

**Cause.** From version 6, the loss ends the epoch, and the handover shuts such a folder out. Before, only records on that machine do. The lead named two more ways around those: objects that are copied late into a current archive, and a clock that is behind the undone blocks.

**Wrong guesses.** We expected [G18](../old-versions-only-upgrade.md) to end it. It stops new payments until the raise, but not reads. We then expected [witnesses](../witnesses.md) to end it.
They do while the others are behind the undone blocks. But once those have come further, they answer as witnesses, although they are on another branch.

**Fix (H11).** Below version 6, answers count only once the validator has itself seen a new commit since its start. A commit of the others cannot extend undone blocks. The rule does not ask how those came back, so it should cover the two other ways, which have no test of their own.

**Test.** `h11_a_member_that_never_accepted_the_loss_gives_no_void_receipt_from_an_undone_archive`, with the others behind it and ahead of it.

**Cost.** Below version 6, a validator that is catching up gives no old receipts.
