# Answers that claim no more than is known

## The problem

Four known issues cannot be mended by any system: [known-3](bugs/known-3-coded-history-needs-twenty-pieces.md), [known-4](bugs/known-4-rot-is-unknown-until-it-is-read.md),
[known-5](bugs/known-5-wipes-without-a-turn.md) and [stalls-5](bugs/stalls-5-a-replay-from-pieces.md). But in each the validator said more than it knew, or nothing.
It said "whole" of a copy that it had not read for months, "refilling" of history that would never come, and did not answer at all during a replay.

## Whole has a date

The date is the start of the scrub's last full round. Our first plan stopped there, but the scrub reads only chunks. The write log is read by reviews, every ten minutes, so `?within=60` would have been answered falsely.

| option | verdict |
|---|---|
| Say "every chunk" | True, but a caller would not guess that the newest payments are left out. |
| Let the scrub read the write log too | Up to a gigabyte more in each minute of a young network. |
| Name the earlier of the round and the last review, and review at least as often as the scrub goes round | Chosen. With the default age it reads nothing more. |

A test from outside found the date 29 days in the future, after clocks had been that far ahead. The ledger's clock then runs at half speed, so the answer now counts twice the age back from the true date.
That can make a history of many terabytes `unread` for a while, although it was read in time. We left it so. The words are "may not have been read", and nothing stored shows how far ahead the ledger was when a round began.

`?within=` does not hurry the scrub. A page that only reads must not let its callers load the disk.
Turns and amendments keep their older test, which excuses a history of over 83 TB. Otherwise all members would lose their turns on the same day.

## Lost

| option | verdict |
|---|---|
| Lost once every member has answered "no" | Not built. A member also says "no" when the asker has used up its allowance, so this would need a new message, and one liar could still keep silent. |
| Lost once no peer calls itself whole | Wrong for coded history: a member with its own pieces is whole, although the chunk is lost. |
| Lost once one page was sought for 20 s, with all members connected | Chosen. The answer says just that: "no member supplies". |

A download that merely waits behind others is idle too. But it is split into pages only while nothing else comes, so only a download that is down to one page counts.
The answer is no proof: a member whose archive is out of reach supplies nothing either. So repair goes on, and the alert says to check that first.
The answer first began with `lost:`, which claimed more than that. Peers could say that their archives are away, but a bare mount point or a liar would still look like a loss. So it now begins with `lost or out of reach:`.

## Replaying

The admin port was bound during a start, but did not answer. The Kubernetes probe would have ended a replay after an hour, again and again. Now a replay of over a second answers `/health` with 200, and all else with its progress.
We left other starts silent. Tools that connect early then still get real answers, in place of errors.

## The audit

An archive without a seal is one seal behind cut 0 ([verdict-1](bugs/verdict-1-a-kill-before-the-seal-is-archived.md)). So an archive that has lost its only seal, and all after it, now gets the warning to keep the data folder, and no failure. Nothing tells it from one after a crash.
`a6_an_audit_says_how_far_the_archive_alone_leads` therefore makes two seals before it removes all.

An audit does not make a chunk's pages of books again, just as it does not make its indexes. It does read them under the sealed hash, and a client checks each page against a signed head. So a wrong page can give no wrong answer, and `docs/audit.md` now lists them among what is not checked.
