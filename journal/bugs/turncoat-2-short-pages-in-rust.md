# turncoat-2: short pages hung the Rust outbox

**Found** by a test with one liar, from outside.

**How it showed.** `send --horizon` would have needed 85 minutes for a book of 3,000 entries.

**Cause.** As for [turncoat-1](turncoat-1-short-pages-stop-a-feed.md).

**Fix.** The same rule. It is kept where a page is received, so it covers every reader of a book.

**Tests.** The same.

**Cost.** Each liar at the front still costs one page's patience of 2 s.
