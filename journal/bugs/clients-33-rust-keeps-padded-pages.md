# clients-33: in Rust, each record of a statement kept its whole page in memory

**How it showed.** By reading, as a sibling of clients-2, and then in a test of the decoding alone. A liar could send one true record in each page, and pad the page to 4 MB.
A statement of 1,000 records would then hold 4 GB.

**Cause.** A record's transfer was a slice of the buffer that the page had come in.

**Fix.** It is a copy.

**Test.** `a_record_keeps_no_part_of_the_message_that_it_came_in`, which fails without the fix.

**Cost.** One small copy for each record.
