# clients-7, clients-17: `--receipt` and `--handovers` overwrote a key

**How it showed.** With a key file's name after either option, the command exited with 0 and the key was gone.

**Cause.** The receipt was written with `fs::write`. Any JSON object passed for an empty chain of handovers, and a file that did not parse was replaced too.

**Fix.** `files::replace` is the command's one way to replace a file, for receipts and drafts. It replaces only a file of the same kind, through a synced temporary file. A wrong `--receipt` is refused
while the arguments are parsed, before anything is signed, and is checked again at the write. A file of handovers must have that one field, in all three SDKs, when it is opened and again before it is replaced.
Java had the second hole too. The error no longer advises removing the file.

`files::create` now syncs the names of all folders above a new key, and a key that a repeated command takes up is synced before it is used. `the_folders_above_a_wallets_key_and_an_outbox_are_synced` traces that.

**Tests.** `a_receipt_never_replaces_a_key`, `the_handovers_never_replace_a_key`, `theHandoversNeverReplaceAKey`.

**Cost.** A few syncs for each file. `--receipt /dev/stdout` is refused if the output is appended to a file that holds something else.
