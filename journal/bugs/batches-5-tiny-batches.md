# batches-5: the cap on the number of batches ignored the batch interval

**How it showed.** On machines with an interval of 1 s, each liar could send 20 tiny batches a second. With 100 simulated validators on half a core, the median wait went to 23 s.

**Cause.** The cap followed the size of the committee alone.

**Fix.** Where the slowdown is over 1, an author may send two batches in an interval, unless they are over half full. Authors keep to the same bucket, so none can be banned for it.
The cap is kept by dates, so that all ban alike, and by arrival, since a liar can date its batches out of order.

**Tests.** `greed::d6_small_machines_sign_no_more…` and `greed::d6_nor_does_a_liar…`. In the simulated run the median is now 2.2 s, and `flood-within-cap`, which broke P6 there, holds.
That attack now reads its count from the parameters: it would otherwise be banned, and prove nothing. A second reader agreed: at the default intervals it sends what it did.
`replay` on the same hosts went from 5,400 to 6,500 a second, and still breaks P6: see [limits-18](limits-16-overload.md).

**Cost.** A rule between validators has changed. Nothing changes at the default intervals.
