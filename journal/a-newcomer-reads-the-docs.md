# Where a first reading of the documents stumbled

## The problem

A trial from a bank's point of view found the guide and the ceremony clear, and most of the rest not. "Byzantine", "finality" and
"idempotent" appeared nowhere, so a search for them found nothing. We then read every page as a newcomer would, and changed what follows.

| where I stumbled | what I did |
|---|---|
| The README gave the design before it said who the project is for. | It opens with the purpose, the two commands and the one comparison that we have measured. |
| I met "door", "stranger", "share", "parcel", "whole" and "acked" before any definition. "Statement", "seed", "checker", "order" and "ready" each mean two things. | [A glossary](../docs/glossary.md), which also maps the field's terms to ours. "Journal" meant both this folder and the ledger's undo log, so the pages now say undo log. |
| The architecture said that blocks execute after the commit, and that f+1 signatures make a receipt. The protocol said otherwise, and the code agreed with the protocol. | New steps and [a picture](../docs/spec/architecture.md#one-transfers-way). The ledger's page, the audit's and the operator's had the same old claim. |
| The promises said "the committee is fixed", two pages away from the guide to changing it. One test that they cited had been renamed. | The assumptions now cover epochs and retired keys. |
| "E3" was a rule of the ledger and a rule of clients. "D7" belonged to dissemination and to storage. The ledger had two rules E16. | Clients' rules are K1 to K5, storage's are W1 to W9, and the second E16 is E20. [One table](../docs/spec/protocol.md) lists all the letters. |
| The operator's guide told the *other* members to edit a file when one moves. Governance has a procedure for that. | It points to the procedure. |
| P2 speaks of a certificate that an outsider could not check: no page gave its bytes. | [Formats](../docs/spec/formats.md#blocks-batches-and-certificates) has them. |
| I could not tell whether `token_sha256` hashes the token's text or the bytes that it spells, nor what a payment to oneself does. | I tried both on a running network, and wrote down the answers. |

## How the new bytes were checked

A throwaway script of 45 lines of Python, with BLAKE3 and arkworks, read blocks and batches from a `localnet` of four validators. It followed the layouts that are now in formats.md.
Five certificates, their batches, the chain of block digests from genesis and one commit certificate verified, and each block's digest was the one in its receipt.
That was in epoch 0, with plain transfers. The case of an ended epoch was read from the code. No test pins that section of the page.

## What I left

The coined words stay in the code, the metrics and the names of faults, so the glossary explains them. Renaming `door` would break dashboards, and a page that
used other words than the code would be harder to follow into the source.

[Ordering](../docs/spec/ordering.md), [dissemination](../docs/spec/dissemination.md) and [failover](../sdk/README.md#failover-and-backpressure) are exact, but dense. I needed the
architecture's picture before I could read them. A bank does not need them to pay or to run a validator.

## A second reading

We went through every page again, and then typed the guide's commands and the operator's procedures into a network of four validators, with some mistakes on purpose.
Every command that the pages give did what they say. The trouble was in what no test runs: the prose, the tables, and what happens after a mistake.

| where I stumbled | what I did |
|---|---|
| The table of memory was out of date. It gave 4,758 to 7,406 MiB for 100 validators, and a real validator asked for 5,300 to 7,992. The archive's 448 MiB were missing. | New figures, read from `tidewater_memory_plan_bytes`. No test pins them, so they can drift again. |
| The threat model says to start a wiped validator with `trusted_handovers`. The steps for a wipe did not, and no page named the file. | [The steps](../docs/recovery.md#wiping-a-validator) do now. |
| "Change its rates and intervals" linked to a section that has neither. No page gave the parameters' defaults or ranges. | [A table](../docs/spec/amendments.md#parameters). |
| A wiped validator called itself whole, while the audit said that 47 of 60 results were "not signed here". The page promised every signature since genesis. | The code was right (H8), and the page now says what it does. |
| A validator whose keys had been replaced logged `received fatal alert: UnknownCA`, though Tidewater has no certificate authority. | It says that the peer does not accept its key. It still says so about once a second for each peer. |
| `governance wait` was silent for ever on a proposal that I had not submitted. `submit` said "0 members" have signed, when I had signed with the wrong key. | `wait` gives a hint after 5 s, and `submit` names the key. |
| "Handover" meant both the end of an epoch and a change of leader. "Member" meant both a firm and an API client with a token. A limit began with `MAX` or with `MOST`, and six different timeouts were called `PATIENCE`. | One word each, in code and pages. |

Many comments on constants gave the reason for the number, but not what the number is. I rewrote those that I could not understand alone. Many others are still terse.
