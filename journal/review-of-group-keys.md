# A review of group keys, surveys and respellings

We tried to make [that work](without-the-database.md) pay twice. Three of its end-to-end tests were run against a4ad8b87, and each failed there with a second payment. Its SDK tests were not.

## Findings

| fault | mend | test |
|---|---|---|
| **Paid twice.** The connector read its cursors and its debits in two statements. A restore in one transaction makes the second wait, and then gives it the older rows. | One transaction, whose lock keeps the restore out. | `a_restore_between_two_statements_hides_no_payment` |
| **Paid twice.** An outbox kept the spelling `42`, and was killed. Another paid `0042`. The first spelling hid the second, so the next run paid `42`. | A paid spelling replaces a kept one. Only unpaid rows are refused. | `a_respelled_reference_is_refused_without_the_outbox_too` |
| **One key, two debits.** A settlement made no claim. That needed no race: the second copy's survey serves for a minute. | From version 5 it claims, in the ledger, so for every SDK. | `a_key_takes_effect_once_among_all_wallets_whichever_database_gets_it` |
| A connector with several wallets, all in HSMs, could not start. The text behind its group key had no tag, so no outside signature of it verified. | It has a tag. | `a_key_in_an_hsm_does_all_that_a_key_in_a_file_does` |
| A signer with random nonces would have given each copy its own group key. The test of this found the fault above. | It is asked twice, and refused if it differs. | `a_signer_with_random_nonces_gives_no_group_key` |
| Java's test of holds failed once, as two threads signed with one SoftHSM token. | Runs of `tidewater pkcs11` take turns, whichever SDK starts them. Of 400 runs, 16 at once, 105 failed before and none after. | `rivalsWithOtherApproversPlaceOneHoldWhichEndsOnce` |
| Before version 5, such a connector refused even a key that had been paid, and gave no advice. | It looks first. | `assert_several_wallets_must_wait` |

The lab's checker now models E32, and agrees with the ledger on 500 random orders in each of versions 4 and 5. The simulator's clients still send no group keys.
The attack of holds-1 survives as its test, with the same amounts. It became 51 times as dear, and only against large holds, so the README's limits now name it.

## What stays

| case | why |
|---|---|
| Two outboxes check `123` and `000123` before either has paid | These are two references, and each is paid once. Respelling has no canonical form: `2-Jan` can come from `1-2` or `2-1`, which are different payments. It could be closed, at a price. One way is a new kind of claim, and a signature for each value of each row. The other is a lease, as a payment to oneself on every statement. Paying one row and reading again does not do, since that row may be the same in both files. |
| Copies with different key files and a database each get one key for two wallets | A group key must be secret, or a stranger could take its claims. It must be the same in all copies, which share only their keys. No choice of one key agrees for every two sets that overlap. A repeat from the same wallet is safe (E22). |
| A new database has no rejections, releases, or settlements of others' holds | None is a debit, so no signed count of debits covers it. Anyone can have an order rejected in any wallet's name, so an index of those could be flooded. Only the whole log has them all. None takes a wallet's money twice under one key. |

## What held

- A stranger cannot take a group's claim: the key must sign, the id covers the signers, and only an applied order claims.
- Versions 3 and 4 reach none of the new rules, and their stored networks pass their audits.
- A survey that a restore overtakes is not noted, and what is paid after one is claimed for as long as it serves.
- Python's `submit_many`, by reading: it syncs before it signs, sends a repeated reference the single way, and counts only receipts that the debit count covers.

## `pay-file` over the reference round trips

100,000 rows took 17.1, 14.6, 15.9, 15.8, 15.0 and 19.1 s, against a target of 15 s. That was 576df9c0, beside `tidewater-lab bench --validators 10 --wan networks/kelpline-wan.toml`.
Only the links between validators were delayed. All eleven processes shared four cores of a machine with a load of 460, and the command alone used 8 s of CPU.
