# Telling references apart, in place of guessing their spellings

**Problem.** `pay-file` computed what a spreadsheet could make of each reference, and refused a row that matched. Whatever the list lacked was paid twice: thirteen spellings in [connect-1](bugs/connect-1-a-date-in-another-order.md) and [connect-5](bugs/connect-5-other-respellings.md).
A hole in a list of dangers loses money. A hole in a list of what is safe costs a confirmation.

## Which rows are in doubt

| option | verdict |
|---|---|
| More spellings | The fourth try at that. Encodings and calendars alone have no end. |
| Take only references that begin with a word | Needs no memory, but refuses bare invoice numbers. |
| Ask whenever a paid row is gone and a new one has its payee | Sound, but that is every payroll. `--new` would go into each script, and then guard nothing. |
| **The same, unless the two are told apart** | Chosen. One is a label, or both are of one series. All else is a doubt. |

The amount plays no part, since it may be corrected in the same save. The earlier payments come from the wallet's debits, so a lost outbox changes nothing but the long references.
We first hoped to know a label without any list of words. But `INV-27` and `sty-27`, which is January in Polish, have one shape. The list is CLDR's for 40 languages, as the JDK prints it, with truth values added.
A month of another language in Latin letters would pass for a label, unless its numbers stay the same.

A bare `--new` would also have covered the file's own respelling after a kill. So the refusal shows a code, which is a hash of the file's references and of the payments in doubt.

What now needs a code, and did not: `2-1` after `1-2`, `Feb-27` after `Jan-27`, neighbours of over 15 digits, and each file after a payee's numbers have changed their form.

## Two runs at once

| option | verdict |
|---|---|
| A lock in the outbox | Two machines share none. |
| A second claim for the number without its zeros | One spelling of many. |
| Only odd spellings announce themselves, and wait out the others' orders | 50 s for each such file. |
| **A turn, marked on the ledger** | Chosen. The log orders two markers, and the ledger's time ends the turn of a killed run. No order of a turn can outlive it. |

At first only files with a row that is no label took turns, since a marker was a cent on the statement. That left `MÜLLER-1` racing `MULLER-1`.
A rejection that the ledger keeps is a marker that no statement shows, so every file takes turns. The one exception is a file of labels that uses a daily limit to its last unit.

199,001 rows took two turns and 16 s, on three cores beside one validator.

Of the 67 variants of a paid file that we saved as spreadsheets do, each with an empty outbox, 30 were found paid, and 37 were refused with their cause. None had a row to pay.
