# losses-1: a member that was left out, and reaches nobody, gives void receipts

**Found** while mending [known-101](known-101-late-member-stops-the-quorum.md).

**How it shows.** The members accept a loss without one of them. That one starts with its old folder, and at most f of them are in its reach. After 3 s it answers look-ups from its log, with the abandoned receipts.
One that was running or paused all along does so too, for the few seconds until it notices.
A client that knows the next handover refuses them. One that asks only this validator cannot tell.

**Why we first saw no fix.** Its files and all that it hears are the same as if the others were merely down. It must then give its receipts, since its archive may be the only one left (A3).
For the same reason, a saved void receipt verifies for whoever knows no later handover.
So a fix would have to withhold every receipt of the open epoch from every member that is alone. Those are true in every outage but this one, and a client gains nothing: the receipt that it was given at the time says the same.
Its signer cannot help, since whoever is left out could not be reached.

**Narrowing it.** We weighed saying "not known" for blocks that the lone member has not archived. It archives all of them at a stop, at a start, or within nine minutes, so that would end before most recoveries begin.
Meanwhile it would withhold true receipts in every partition. What could be narrowed is [recovery-5](recovery-5-left-out-without-noticing.md): a member that reaches the others now always notices.

**Fix.** We pay that price after all: [no look-up without witnesses](../witnesses.md). The lone archive has `--alone`.

**Test.** `h11_a_member_that_reaches_nobody_gives_no_void_receipt`.
