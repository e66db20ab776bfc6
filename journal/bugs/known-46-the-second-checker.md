# known-46: the only checker of holds, policies and coding was not in the repository

**Who found it.** A review of the fault tests, when the known bugs were listed.

**How it showed.** `scripts/campaigns/independent-check` sent no hold, policy or group key, and never coded history. The verdicts on those came from a checker that nobody else could run.

**The cause.** Tests from outside extended a copy of `lab/outside`, and nobody brought the changes back.

**The fix** is partial. `lab/outside` now has:

| files | what they add |
|---|---|
| `firm_orders.py`, `firm_clients.py` | holds, policies, claims and group keys, 60 a second beside the 500 that were there, and their reads |
| `state.py`, `spending.py`, `replay.py` | one model of E22 to E33, where the copy had two of a payment |
| `firm_checks.py`, `firm_tamper.py` | checks of holds, policies, supplies and debits, and 13 planted errors |
| `coding.py` | with `--coded`, a reading of the whole log from pieces |

The rules for holds, policies and group keys were written after reading the ledger's source, so they are less independent than the rest.

**The test** is the check itself. `git show 57083689:results/independent-check.md` has the runs. `scripts/test` now lints the folder, and checks the new files' types.

**The cost.** Each planted error is judged on a record of its own, and there are 14 more.

## What failed

The first run, at b4721a98, failed in the new step for coding, and nowhere else.

1. It demanded that all copies go. That was wrong: chunks after the newest archived checkpoint stay whole. 24 of 33 went. The step now demands that some go.
2. **Two whole validators answered `behind` for about 4 s, in the middle of the coded log.** Five of seven members ran, which have enough pieces (W19). The logs that they then gave were right.
   We guessed that the leader had been killed, and added a wait of 10 s. The validators' logs showed that it lived, so the wait is gone again, since it could hide the fault.
   [verdict-3](verdict-3-coded-reads-wait-for-the-dead.md) gives the same symptom, and is mended.

That step runs only with `--coded`. It passed at a33a3976. The second run still had the wait, and got no `behind`.

That run showed a mistake in the model, which the copy has too. A firm removed its policy, and then came a change that two of the policy's keys had signed.
The ledger said `wrong_key`, since the second key no longer counted. The model looked only at the first. We corrected it, and judged the same record again.

## The old quorum's 60 s

**An allowance is still needed.** In the first run, the first new receipt came 11.7 s after all seven could talk, and all were ready after 15.4 s. In the second, that took 12.8 s. P6 allows 10 s.
In the first, two members started again from a checkpoint, one after 6 s and the other after 12 s. That is known-22. We left the limit as it was.

## Left out

- **Requests and their checks:** statements by period, dates, freeze statuses, passes and tokens, gRPC, floods, bulk load and busy wallets. Neither checker's present form runs the connector.
- **Faults:** coding under load or across a change of members, faults drawn by a seed, signers as processes, small real disks, failing syncs, lasting wrong clocks, damaged files, TLS, wide-area delays and upgrades.
- **Rules that the model lacks, and that no order reaches:** an issuer's policy, and `too_many_holds`.
