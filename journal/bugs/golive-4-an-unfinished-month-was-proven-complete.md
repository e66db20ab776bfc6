# golive-4: a month that had not ended was "Proven complete"

**Found by** a rehearsal of going live, by the manual.

**How it showed.** A job at midnight UTC asked for a month that ends at -06:00. It got exit code 0, a proof, and a statement that lacked six hours. A job at the very end of a period could lose its last two seconds likewise, on an idle network.

**Cause.** All three SDKs cut the end to what was proven, and only the closing row's time said so.

**Fix.** A given end is kept or refused, in statements, their CSV and their proofs. An end of the last 10 s is waited for. The gateway asks for no end if the day is not over, and marks that camt.053 `ITBD` as before.

**Test.** `a_statement_ends_where_it_was_asked_to_or_is_refused`, in Rust, Python and Java.

**Cost.** A program that gave a future end to mean "now" must give none. A period that has only just ended takes one more read, and up to 2 s.
