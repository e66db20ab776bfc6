# banks-7: a memo put a formula into a statement's CSV

**Found** by a test of the clients from outside.

**How it showed.** `a;=6*7` gave the cell `=6*7` where rows are split at semicolons.

**Cause.** Only the first character was looked at.

**Fix.** A `'` also goes before a formula that follows spaces, a semicolon, a tab or a line break. `pay-file` uses the same function.

**Test.** `sdk/formulas.json`, in all three SDKs.

**Cost.** Such memos have one more `'` in the CSV.
