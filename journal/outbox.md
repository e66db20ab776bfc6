# Paying each reference once

## The problem

`send --reference X` twice paid twice. The reference only told transfers apart, and a second run had a new deadline and so a new id. The guide told
callers to save the signed bytes themselves, and our own example took 111 lines and a database to do it. `localnet` had the same fault, and paid Bob at every start.

## The options

| | why not |
|---|---|
| Validators remember references | A day at full load is 13 billion of them. |
| Derive the deadline from the reference, so that a repeat has the same id | A deadline is at most a minute away, so this protects for a minute. |
| The SDK stores the signed transfer | For a payment with co-signers it is too late. Once our signature has left, the last signer can submit, and we may crash before we see the complete transfer. |
| **The SDK stores the order before anyone signs** | |

We built only the last. It works because an id leaves out the signatures: signing the stored order again gives the same transfer. It also means that the folder holds
nothing that a thief could submit.

**Files, not SQLite.** One format had to serve three languages and the command line. Creating a name that must not exist yet is atomic, so there are no locks and nothing to
recover after a crash, and rivals agree on the first writer. The price is a file and a few syncs for each payment, which suits hundreds a second and not thousands. We have not measured the limit.
Above it, a caller keeps the same rule in its own database.

**After expiry.** Stripe refuses other contents under a key for good. We allow them once f+1 validators have signed that the stored order expired: nothing can be paid twice then, and
a provider's quote will have changed. A rejection is not retried, since it is in the log. The next attempt is a new file, because replacing the old one would need a lock.

## What it does not do

Two machines with two folders can each pay the same reference. The guide says so.
