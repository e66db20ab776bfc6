# A claim holds for one epoch

**The problem.** An accepted loss takes a book back to a head that it had before. A client that had searched up to that head could then pay a key whose rejection was lost.
Our programs keep each rejection beside the ledger, and use the key up again once they see the new epoch. But the ledger paid before they had seen it ([books-14](bugs/books-14-what-the-attack-left-open.md)).
So the wrong rule was the ledger's: it took a head as a proof of a search, although the history behind that head had changed.

**The choice** is [B8](../docs/spec/ledger.md#books), in two halves.

1. A claim names its head XORed with the time at which the epoch began. No format grows, and in the first epoch nothing changes. A client that signs a valid head has seen the present epoch.
2. The ledger cannot know of a loss before it is declared. So validators that have accepted one take no claim in that epoch, and vouch for no new batch with one.
   An acked block is lost only if more than f accept that, so no such batch gets a quorum.

The connector signs only in the epoch in which it last read its table `told`. Python read its folder's answers before the book's catch-up, and now reads them after it, as Rust and Java do.

**What else we weighed.** None of these was built.

| option | why not |
|---|---|
| Bind claims only to handovers that end a loss. | An amendment or a key change that is due can end that epoch before anybody declares the loss. It also needs a field in the signed status and in checkpoints. |
| Bind them to the epoch's number. | A lost handover's number is used again. |
| Take no claim for 90 s after a loss. | A client that is paused between its search and its signature signs an old head with a new deadline. |
| The first claim after a loss adds an entry, and so changes the head. | Clients would need no change. But every wallet's first claim would be stale once, for ever after, and entries would no longer follow from a transfer and its outcome. |
| Take no claim from the first declaration of a loss on. | One liar could stop all outboxes, and the first blocks come before any declaration. |
| A flag in the header of each block after a loss. | It would close the limit below. But it changes headers and voting, and members that have accepted no loss cannot check it. |

**Costs.** At each handover the claims under way are stale, and are signed again: one more round of about a second. A draft for several parties must be made again.

**What is left.** A batch that was stored before the loss can be ordered for 30 s after it was made. So members that restore a backup and run again within 30 s of taking it may execute such an order anew.
[The promises](../docs/spec/promises.md#p3-at-most-once) name that. A program that lacks the folder or the database can still pay a freed key before the note lands, as before.
