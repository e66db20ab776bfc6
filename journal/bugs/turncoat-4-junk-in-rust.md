# turncoat-4: junk kept honest validators out of a long read, in Rust

**Found** by a test with one liar, from outside.

**How it showed.** A liar followed each true line with 15 MB of empty messages. After 45 s, `send` had about 300 of 3,000 entries.

**Cause.** Any time in which the client was busy counted as verifying, up to 200 ms for each record. So six lines in 2 s kept all others out.

**Fix.** Only signature checks count, with 2 ms for each record and 15 µs for each entry of a book. Another validator is also started if all that are being asked have been set back during the read. A page of many statements could also be padded with true records that nobody had asked for, which is now a lie.

**Tests.** `junk_beside_a_few_true_records_keeps_no_other_out_and_its_giver_goes_last`, `a_page_that_is_padded_with_true_records_is_a_lie`.

**Cost.** Two readings of the clock for each block that is verified.
