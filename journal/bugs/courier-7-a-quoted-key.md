# courier-7: a quoted key with a backslash is another reference

**Found** by a test of the connector from outside.

**How it showed.** A library sent `FV\12` as a structured field, with its backslash doubled. A repeat in a batch paid it again.

**Cause.** The quotes were taken off, and no escape was undone.

**Fix, test and cost** are those of [outer-3](outer-3-a-header-changes-the-reference.md): a header with a quote is refused.
