# loss-5: a late archive brought undone blocks into a folder that knew of the loss

**Found** as a lead from reading, and then shown in a test.

**How it showed.** In version 5, three of four members accepted a loss and went on. One of them was wiped, and started without its archive. Its signer gave it the record of the loss.
Then a backup of its archive from before the loss was mounted. The next start took the 60 undone blocks, and the member gave a void receipt.

**Cause.** An empty folder took everything, and was then judged like a backup. But only a folder without the record is judged. There is a second way to such a folder:
a running validator puts its record into a restored archive, and after a wipe the folder gets the record from there.

**Wrong guess.** We expected the fix of [undone-1](undone-1-an-undone-archive-below-version-6.md) to cover every way in which undone blocks come back. It did not here, where the others had no quorum without this member.

| option | verdict |
|---|---|
| Judge every rebuilt folder | Not built. A second start could not tell that the folder was rebuilt. And a member that had caught up from a further one, as S11 has it do, would be refused. |
| Let a folder with the record take nothing from before the loss | Not built. It would pass over the seals that were kept, and copy the whole epoch into the write log. |
| Let it take such objects only as far as the folder went that accepted the loss | Chosen. It is H12's own test, made before the write. |

A record of b1e7e849 has neither a date nor that rank. While its signer has it, a rebuild therefore takes nothing of that epoch. Peers supply it, or else `accept-loss` takes it up.

**Test.** `h12_an_archive_that_turns_up_late_brings_no_undone_blocks_back`, in both ways.
