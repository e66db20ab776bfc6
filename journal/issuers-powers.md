# What an issuer needs for a licence

## The problem

A trial as a new user showed three gaps. A key that nobody knew could receive dollars and pay them on. Frozen money could not be taken, even on a court's order.
And an issuer or its regulator could read either nothing or every currency.

## What we built

- **Two switches for each currency,** `issuer_opens_USD` and `issuer_seizes_USD` (E34, E35). Both are off until genesis or an amendment sets them.
- **A seizure is an action of its own,** with one leg from a frozen account to the issuer.
- **A pass for one currency,** signed by its issuer or by a member.

## Choices

| question | chosen | rejected, and why |
|---|---|---|
| Where do the switches live? | Among the added parameters. Every SDK already hashes those by name, and `--set` already amends them. So no format and no kind of amendment changed. | Fields of the currency. That changes the bytes of genesis and of every handover, in four implementations. |
| What does a seizure look like? | A new action. A reader that does not know it stops. | A payment that only the issuer has signed. Old outboxes would take it for the wallet's own payment of that reference, and answer "paid". |
| Where does the money go? | To the issuer, which pays it out like any mint. | To any account. That needs consent, freezes and vetting on the other side, for one step fewer. |
| What makes it happen once? | The issuer's book, as for a payment. | The account's count of freezes. A repeated command reads the new count, and seizes again. |
| Which rejection for a first credit? | A new one, `not_opened`. | `no_account`. That one says that the *payer's* claim failed, and uses up no key. |
| May the reserve be seized? | No. Reserves pay for the account's memory, and the ledger assumes that a balance covers them. | |

## Wrong guess

The pass first opened only balances and statements. But `tidewater balance` and a balance's proof also read the settings, which say what is on hold. So it opens those too.

## What it does not do

The pass lists no wallets, since a filtered log could not be proved complete. With vetted accounts, the issuer's own statement names every holder but those of genesis.
The simulator's drawn runs do not turn the switches on. The ledger's random orders do, against the checker's own replay.
