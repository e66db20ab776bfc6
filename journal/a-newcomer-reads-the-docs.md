# Where a newcomer stumbled in the documents

## The problem

A reader in the role of a bank's engineer found the guide and the ceremony clear, and most of the rest not. "Byzantine", "finality" and
"idempotent" appeared nowhere, so a search for them found nothing. Somebody who had never seen Tidewater then read every page, and changed what follows.

| where I stumbled | what I did |
|---|---|
| The README gave the design before it said who the project is for. | It opens with the purpose, the two commands and the one comparison that we have measured. |
| I met "door", "stranger", "share", "parcel", "whole" and "acked" before any definition. "Statement", "seed", "checker", "order" and "ready" each mean two things. | [A glossary](../docs/glossary.md), which also maps the field's terms to ours. "Journal" meant both this folder and the ledger's undo log, so the pages now say undo log. |
| The architecture said that blocks execute after the commit, and that f+1 signatures make a receipt. The protocol said otherwise, and the code agreed with the protocol. | New steps and [a picture](../docs/architecture.md#one-transfers-way). The ledger's page, the audit's and the operator's had the same old claim. |
| The promises said "the committee is fixed", two pages away from the guide to changing it. One test that they cited had been renamed. | The assumptions now cover epochs and retired keys. |
| "E3" was a rule of the ledger and a rule of clients. "D7" belonged to dissemination and to storage. The ledger had two rules E16. | Clients' rules are K1 to K5, storage's are W1 to W9, and the second E16 is E20. [One table](../docs/protocol.md) lists all the letters. |
| The operator's guide told the *other* members to edit a file when one moves. Governance has a procedure for that. | It points to the procedure. |
| P2 speaks of a certificate that an outsider could not check: no page gave its bytes. | [Formats](../docs/formats.md#blocks-batches-and-certificates) has them. |
| I could not tell whether `token_sha256` hashes the token's text or the bytes that it spells, nor what a payment to oneself does. | I tried both on a running network, and wrote down the answers. |

## How the new bytes were checked

A throwaway script of 45 lines of Python, with BLAKE3 and arkworks, read blocks and batches from a `localnet` of four validators. It followed the layouts that are now in formats.md.
Five certificates, their batches, the chain of block digests from genesis and one commit certificate verified, and each block's digest was the one in its receipt.
That was in epoch 0, with plain transfers. The case of an ended epoch was read from the code. No test pins that section of the page.

## What I left

The coined words stay in the code, the metrics and the names of faults, so the glossary explains them. Renaming `door` would break dashboards, and a page that
used other words than the code would be harder to follow into the source.

[Ordering](../docs/ordering.md), [dissemination](../docs/dissemination.md) and [failover](../docs/failover.md) are exact, but dense. I needed the
architecture's picture before I could read them. A bank does not need them to pay or to run a validator.
