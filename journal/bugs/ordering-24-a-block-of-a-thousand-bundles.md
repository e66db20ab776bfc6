# ordering-24: beyond about 800 validators, a block can outgrow a message

Mended from protocol version 5. [A review](../review-of-the-hot-path.md) computed it. We have never run more than 300 validators.

**Cause.** A leader owes one bundle of each author (L4), and takes them all at once. With the largest statements, that passes the control lane's 1 MiB.
Taking only some would get an honest leader deposed, so a bundle now holds fewer batches in a committee of over 625.

**Test.** `l4_a_bundle_of_every_author_fits_one_message_among_a_thousand` adds up the sizes.
