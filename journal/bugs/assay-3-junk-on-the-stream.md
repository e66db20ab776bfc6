# assay-3: junk on the stream of submissions kept a connector busy

**Found** by a test with lying validators, from outside.

**How it showed.** A liar filled its stream with empty messages, or with refusals by index. An idle connector used 1.4 cores.

**Cause.** The count of owed answers passed over both.

**Fix.** A message without an answer is a lie. Refusals by index are counted against what was sent. We did not call each one a lie, since an older validator may be unable to parse a newer transfer.

**Tests.** `empty_messages_and_surplus_refusals_by_index_are_lies`.

**Cost.** None.
