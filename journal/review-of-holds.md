# A review of holds, policies, outside signers and proofs

This review was independent. It revises [the ledger's design](holds.md) and [that of the clients](holds-for-users.md).
No way was found to make or destroy money. The faults were where two features meet.

## Findings

| what happened | fix |
|---|---|
| **Cash twice.** An SDK's settlement has its hold's reference, which is the same at every desk. Through an outbox, a second desk would get the first one's receipt. Only the command refused that. | In all three outboxes the hold owns its reference, so such a settlement is `ReferenceInUse`. |
| Without an outbox only the deadline tells two desks' orders apart. While the ledger's time is ahead (K7), two clients can read the same microsecond. | The deadline moves back by up to 65 ms at random. That leaves one chance in 65,536 of that rare case. |
| **One key redirects an approved payment.** A customer's number is in the memo, and a settlement could have any memo. The maker named customer 1, and the checker alone paid customer 2. So could any resolver. | A hold's hash covers its memo (E26). |
| **A false credit in the feed.** A settlement or release credits the payer. The connector gave that credit the number of the *payee's* customer, so the payer's bank would credit its own customer of that number. | Money that comes back has no `customer`. |
| **`replace-key` under a policy was applied, and the stolen key kept working.** It replaced a key that had no power. | It is rejected (E28). |
| **Ending a policy brought back the first key and the recovery key,** which nobody had had a reason to guard or keep. | The order's first signer becomes the only key. |
| A hold repeated with 4 hours in place of 30 days was reported as placed. | The expiry, or the life, must agree within 15 minutes. |
| `payment draft` ran the command in a payee's key file. `send --to` and `wallet show` did not. | It no longer does. |
| After two idle days, one failure of a signer left a client without a pass for 12 hours. | An expired pass is tried each minute. Renewal has a test in each SDK. |
| A hold to oneself hid any sum from a balance at a date. | `balance --at DATE --holds` proves it, backwards from the present as a supply is. It is an option because the file lists every later movement. |
| A regulator's files stopped verifying at each handover. | `verify --received DATE`: keys that retired after the file came cannot have forged it since. |

## Options that lost

- A random reference for every settlement is simpler, and leaves no chance at all. But the payee would no longer see the invoice's reference.
- To end a policy, the former keys could be made to sign. That shows that they are not lost, but not that they have not leaked.
- A proof that lasts without any date needs an account's count under a handover's root. That is a change of format.

## What held

By reading, with the existing replay against the checker: `HELD` cannot be named, a failed settlement takes back its refunds, and a partial exchange loses less than one minor unit.
Vacant rows follow from the log alone, also after an undo or a load. The ledger judges thresholds, limits and freezes itself, so a lying batcher gains nothing.
Each rule of version 3 gives the same outcome as before. No field of a proof was found that changes a figure and still verifies.

## What is left

- [The room for holds is cheap to fill](bugs/holds-1-the-room-is-cheap-to-fill.md).
- A verifier that knows no later handover believes retired keys, as it does for receipts. The guide now says so.
- The resolver still chooses a settlement's reference, and so which of the payee's invoices it names.
- A signer that hangs during a renewal stops that client's reads.
- Not tried: holds under faults with real processes, and a real HSM.
