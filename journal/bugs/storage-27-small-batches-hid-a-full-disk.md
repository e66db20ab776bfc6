# storage-27: each small batch that still fitted hid that the disk refused larger ones

**How it showed.** In the review of [storage-26](storage-26-full-just-above-the-reserve.md), and then in a test. The disk refused a large batch, took a small one, and no longer counted as full.
The keeper gives up the replay only after 30 s in which the disk was always full (W12), and the alert needs a steady signal too. So a validator that waited for a large batch could stay behind until small ones had filled the rest.

**Cause.** Any write that succeeded erased the refusal.

**Fix.** A refusal is remembered until there has been room for what was refused.

**Test.** `w12_even_if_smaller_batches_still_fit_between_the_refusals`.

**Cost.** A disk that has refused a large group stays "full" until it has that much room, even if nobody sends so much again.

**Review.** It found the second half of [storage-33](storage-33-two-ways-to-stay-without-room.md). No older test was changed.
