# Leads that nobody has followed up

Tests from outside, and the authors of the fixes, left these. Each was seen once, or comes from reading.

## Recovering and upgrading

- A loaded validator's folder once audited as incomplete after a power cut, since a batch was missing. 142 audits after power cuts under load did not repeat that.
  Nor did any start in 150 simulated seeds with sudden power losses and full disks find signed results beyond a missing batch, which is what the audit goes by.
- By reading, a record of a loss that b1e7e849 wrote has no date, so a restored folder does not take its archive up by itself (tally-1). `accept-loss` does.
- A folder that is restored from before a loss, and starts while its signer is away, can take up a later archive and then be refused by H12. A wipe mends that.
- The simulator's recovering seeds found two halts in the new take-up, the second after 700 seeds. Seeds 5000 to 5599 found none. Run many more: `scripts/campaigns/simulator-campaign --only recovering`.
- Fetching batches fills a link of under 16 MB/s with second copies, as fetching state did ([known-25](bugs/known-25-a-join-that-is-too-slow.md)). In the simulator, a member with 6 MB/s joined under a log of 4 MB/s, but caught up only once the load had ended.
- `leaders-stretch-patience` among seven passes its limit of 3 s in 2 to 5 seeds of 40. The tests run only two.
- By reading, a member that has made no commit since an accepted loss still takes an undone certificate ([elected-1](bugs/elected-1-an-election-on-an-undone-branch.md)). It may then stand still until the loss is accepted again.

## Books

- The memory bound for books is an estimate. No run has had junk claims at the rate cap.
- A first reading in Rust that fails starts again from nothing. The file of told answers is held in memory, and never trimmed.
- Carrying over holds up a connector's payments: 100,000 keys took 22 s.
- While a PKCS #11 token hangs, a connector's calls wait their turn, and each then fails after 30 s. The last of ten got its 503 after 300 s. Each was paid once on a repeat.
- `tidewater log` without a credential ends with `over_limit` after 25,600 records, where it could wait and go on.

## Not tried since the fixes

Validators with wrong clocks against the outboxes. Books from a real bucket, or from coded history under load. Guided fuzzing with books, and any fuzzing of the Rust copy's files beyond random damage. A real S3 service.

## Since the lagging member

- **A member that catches up** reports a wait that it does not have, and can serve backlogs with no budget. [Both were seen on hosts](relaying-a-backlog.md#what-is-left).
- **A power loss of all four, on a starved machine.** `acks_survive_a_power_loss_everywhere_and_disks_that_forget` once had no receipt for 10.7 s, with 170 runnable threads on 32 cores. In 20 starved runs each, the median gap was 6.0 s at b23c384e and 5.8 s later, and the worst 8.6 and 11.2 s. We did not trace it. It may be known-26.
- For a moment after a restart, the gauge `execution_age_seconds` read decades on hosts.
- At 57083689, `sim --validators 4 --seeds 41000114 --wide --coded` had a gap of 13.2 s (P6). The seed takes another course since, and holds. We did not trace it.
