# payer-3: `submit` and `receipt get` noted no rejection in a Java outbox

**Found by** a test of the command and the SDKs from outside.

**How it showed.** Only Java had paid from a folder. `submit --outbox` exited with 3 and noted nothing. After an accepted loss, Java's repeat was paid.

**Cause.** The command noted a rejection only for a wallet that had paid from the folder, and knew that by a list of file names. Java's were not on it. Python and Java also wrote nothing for an empty book.

**Fix.** A folder that is named with `--outbox` always gets the note. The usual one gets it if any name in it begins with the network and the wallet, and each SDK makes the `.since` file at its first search. `Outbox::note_receipt` always notes.

**Test.** `a_rejection_is_noted_in_a_folder_that_is_named_or_that_any_sdk_has_used`.

**Cost.** Whoever submits a stranger's draft with `--outbox` gets a small file for that wallet.
