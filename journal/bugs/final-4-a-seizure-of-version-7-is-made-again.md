# final-4: a seizure of version 7 is made again

**Found by** a reading of what our own fix leaves.

**How it shows.** In protocol version 7, an issuer seizes with an SDK and no outbox. A repeat under that reference with `wallet seize` takes the money again, also after the version has been raised.

**Cause.** That version enters no seizure without claims in a book: see [ledgerside-7](ledgerside-7-a-seizure-was-made-twice.md).

**Still open.** A released version's results cannot change. An outbox could search the seized wallet's whole statement first, which needs a pass for it. We have not built that.

**Test.** `in_version_7_too_a_seizure_without_an_outbox_is_not_made_again_by_one` is marked.
