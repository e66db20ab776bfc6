# wild-2: a validator's commands took files for their own by name

**Found** by reading, after the connector had done that to a bank's tables. We followed every write, rename and removal of the node, signer, archive, upgrade, localnet and ceremony commands.

| where | what happened | now |
|---|---|---|
| any start | It deleted every `*.draft` in the data folder. The command's own drafts of payments are often named so. | Only the drafts of a validator's own names go. |
| a first start | It overwrote files called `cuts`, `repair`, `turn` or `admin.netrc`. | A folder without `identity` that has any of our names is refused untouched. |
| the upgrade from format 4 | It moved *every* file into `before-upgrade`, which the manual says to delete. A key file in the data folder went with them. | Only the old release's names move. |
| the same | It removed folders called `upgrade` and `upgrade-trial` with all that they held. | It removes a validator's files, and stops if others are in the way. |
| the same | An operator's folder `before-upgrade` passed for a switch that was cut short. New files then replaced the old log, while the old program still ran. | It stops if a file of the old log, by its keyed checksum, is still in place. |
| `signer set-up` | It took the voting key out of any `validator.key.*`, even another validator's. | Only files with this validator's storage secret change. |
| the same, and `change-keys --new-signer` | It replaced a `genesis.json` in the signer's folder. | It refuses another network's, before it writes a key. |
| a rehearsal on loopback | It moved any folder `signer` beside the keys, and deleted whatever else was in it. | The signer's key must be the one that the key file names. Two files move. |
| `localnet` | It would convert and amend any network in its folder. | It must have the name or the wallets that `localnet` gives. |

**Sound as they were.** An archive writes and deletes only under `NETWORK-OWNER-6`, which comes from the key file's secret, in a folder and in a bucket. The ceremony creates only files that do not exist. A signer needs its key file.

**Weighed.** Refusing every data folder that is not empty is simpler. But mounts come with `lost+found` or `.snapshot`, and it would not protect a file that is put there later.
A marker inside `before-upgrade` would have refused a switch that an earlier release had begun.

**Tests.** `strangers_files.rs`, and `a_rehearsal_on_loopback_needs_no_signer_and_a_restored_folder_does_not_fork`.

**Cost.** A folder that has lost `identity` and its whole write log, but not its chunks, is now refused too, and must be emptied. A key file is still overwritten with zeros when its voting key leaves it, and so is a hard link to it.
