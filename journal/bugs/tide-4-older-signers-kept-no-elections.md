# tide-4: older signers kept no elections

**Found by** a test of the accepted loss from outside, on real processes.

**How it shows.** [ebb-3](ebb-3-a-replaced-block-pays-an-expired-order.md) happens on `a2ceeff6`, and the members upgrade just before they accept the loss. The replaced block is executed, and pays orders that were called expired (3 runs of 3).

**Cause.** That release's signers keep nothing of elections.

**No fix is possible.** The data folders, the marks and `signer.time` do not say what the later votes extended. So they are the same as in a history in which that block became final, and to drop it there would void a receipt.

**Test.** The marked test of ebb-3 has signers without those files, and its note has the two histories.
