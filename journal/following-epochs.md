# Clients that follow the committee

**Problem.** Every client verified answers against genesis, and knew a validator by its index there. With epochs, keys retire, indices move and addresses change.
A retired key is under no fault assumption: with four validators, one retired key and one liar are f+1 of an old epoch. The rules that came out are K1 to K5 in
[api.md](../docs/spec/api.md#epochs), and F13 in [failover.md](../sdk/README.md#failover-and-backpressure).

## Learning from answers is not enough

The plan was that a client fetches the handovers once, and then learns of a newer epoch from any answer. Attacking that on paper gave a counter-example. A client sends
everything to its preferred validator for as long as that works. If this validator is the liar, it never mentions the handover, and forges receipts with the retired key for ever.

| option | cost | verdict |
|---|---|---|
| Confirm each answer's epoch with f+1 others | 34 calls for each answer | Too dear. And f+1 of the *old* committee may all be retired or lying. |
| Let a committee's word lapse some time after genesis or its handover | Handovers on a schedule | Changes the validators, and stops clients when the schedule slips. |
| **Ask everybody for their status every 30 s, and wait for a quorum** | 100 small calls in 30 s | Chosen. A quorum of the old committee stays on, so the answers include an honest member that stayed. |

It asks for the status and not for the handovers, or a new client would download the whole chain a hundred times. The chain comes from one validator, and from the others
too if that one takes over 0.5 s. The Rust SDK sends its first transfers while it asks, so only the answers wait.

If no quorum answers within 3 s, the client goes on with what it has, and asks again after 2 s. Refusing would be safer against an attacker who can cut a client off from every
honest validator. But then nobody could read an old receipt from the one validator that is up during an outage. The threat model names this limit.

## An old answer is not a lie

A validator that is caught lying is shunned for 64 s. At a handover, honest validators send receipts of the old epoch for a moment after the client has learned of the new one. So such a receipt counts as
"behind", and the transfer goes to another validator. We considered a few seconds of grace for old receipts, which would save those repeats. We left it out, because one rule without exceptions
is easier to keep in three SDKs.

## Transfers in flight

A new dispatcher for each epoch would have been the least code. It would send every open transfer again, with every window back at 16, just when the network has a pause to make up.
Instead the dispatcher renumbers its endpoints. In its tests, a handover that changes every index repeats no transfer.

On four real processes with about 400 transfers a second, all four founders were replaced in turn, and each was killed as it left. All 3,927 transfers were paid once, and
the longest pause between receipts was 0.62 s (`clients_receipts_and_audits_outlive_every_founder`).

## Smaller decisions

- **An endpoint is named by the governance key.** With an index, a saved configuration would pair a token with whoever holds that index next.
- **A trusted handover is only a hash.** The client still verifies the chain from genesis, and adopts none of it until the hash is in it. Starting from the handover alone would be quicker, but
  receipts must carry the whole chain for those who have only genesis.
- **A member's unusable address makes that member look down.** It used to be an error of configuration. Then one member could have stopped every client by publishing a bad URL.
- **Python and Java keep a handover's JSON as it came,** so they refuse one with extra fields. Otherwise a liar could pad a true handover, and spoil the file that all SDKs share.
- **The SDK no longer refuses an unknown currency by itself,** since its handovers may be older than the currency. A test submits the very same bytes before and after the amendment.
- **The audit proves an ended epoch's blocks by their hashes.** Retired keys prove nothing, and a validator that caught up has no commits for them. With `--until` it therefore reads on to the handover.

## Left open

- A receipt file carries the whole chain, about 80 kB for each handover of 100 members. Handovers that state only what changed would be a hundred times smaller.
- Two valid handovers for one epoch are proof of a forgery. A client kept the first, and did not report the second. It now [stops](bugs/limits-30-rival-handovers.md).
