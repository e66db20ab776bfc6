# storage-8: one unreadable sector in the newest segment or the voting log stopped every start

**Cause.** Both were read whole, and the error was returned.

**Fix.** One function now recovers both. It reads around bad sectors, and cuts a torn tail only if every bad sector lies before the cut.
Zeros in the last write look like a tear, and a passing error would otherwise have destroyed synced votes and batches.

Our first version still lost those records in another way. The start went on, and wrote an index run without them, so they stayed absent after the error had passed.
A segment with a gap now gets no run until the scrub has ended.

**Test:** `a_bad_sector_costs_a_start_only_the_record_in_it_and_nothing_is_cut`.

**Cost:** a write that was really torn, before a bad sector, counts as damage and starts a scrub.
