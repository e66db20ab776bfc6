# epochs-3: every start verified every handover again

**How it showed.** With 100 members and 1,008 handovers, a week of one member's key changes, a start took 16 s in place of 0.1 s.

**Cause.** For each stored handover, a start checked a signature, validated 100 keys and built their tables.

**Fix.** The files were verified before they were stored, and have keyed checksums, so a start builds only the newest committee. Of `trusted_handovers` it verifies only
what the folder lacks. Clients, the audit and greetings must verify, so a committee now shares the tables of every eight keys that have not changed.

**Test.** `p6_a_start_builds_one_committee_however_many_handovers_there_have_been` (replica).

**Cost.** None. A start still reads every handover, about 40 KB each with 100 members.

**Review.** In 24 seeds a wiped validator came back, with a lead of 2 s for joins, and was crashed or cut off again at each of three handovers. All held.
