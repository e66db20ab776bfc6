# witness-7: a page of a statement did not end after 2 s

**Found by** a check of the promises from outside.

**How it showed.** With the archive in a folder at 50 ms a read, a page took 8 s, and a page of debits 14 s. The Python SDK got no statement.

**Cause.** A page of debits had no timer. Other pages fetched 128 records ahead before they looked at the time, and a folder did those reads one after another.

**Fix.** A page of debits has the timer. Fetching ahead looks at the time before each wave of reads, and what it has fetched stays for the next page. A folder reads 16 at once, which one slow disk still serves within a client's deadline.
Debits do not fetch ahead. Signposts list credits too, so anyone who pays an account could make each of its debits fetch 128 records.

**Tests.** `a4_fetching_ahead_ends_when_the_pages_time_is_up`, `a_page_of_debits_ends_when_its_time_is_up_and_the_next_goes_on_from_there`.

**Cost.** A page may pass its 2 s by one wave and one record. A folder's reads take up to 16 threads for each statement.

**On real processes,** on a shared machine, the two pages now took 2.0 and 2.3 s, and the Python SDK got all 200 lines.
