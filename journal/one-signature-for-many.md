# One signature for many payments

## The question

Client signatures are the largest part of a validator's CPU, and an HSM limits a bank to its own rate of signatures. A bank pays from a few wallets, so it could sign a group of payments once.
What would that gain? We priced it, and ship no such format.

## The prototype

A wallet signs the root of a Merkle tree over the ids of a group. It ran on batches of 128 transfers of 500 bytes, with the product's own hashes, trees and batch verifier.
Commit a6a6fed9 has it, as the example `one_signature`. Two layouts were priced:

- **Side by side.** The group stays together in one batch, and has one signature. Validators build its tree.
- **A path in each.** Each transfer carries the signature and its own path, so it still travels alone. Validators check each root once in a batch.

Microseconds for each transfer, on a Xeon with IFMA. Each is the quickest of 300 tries, and the middle one of three runs. Ids cost 0.20 more in every row.

| group | signing | checking side by side | checking with a path in each | bytes: side by side; with a path |
|---|--:|--:|--:|--:|
| today, with hints | 11.0 | 1.77 | | |
| 1 | 9.6 | 2.49 | 2.65 | 0; 0 |
| 2 | 5.1 | 1.78 | 1.82 | −32; +32 |
| 8 | 1.35 | 1.14 | 1.46 | −56; +96 |
| 32 | 0.40 | 0.83 | 1.46 | −62; +160 |
| 128 | 0.15 | 0.24 | 1.25 | −64; +224 |

The prototype's checks have no hints, which is why a group of one is slower than today.

## What it shows

- **The signer gains at once:** eight times with groups of eight. An HSM that makes 1,000 signatures a second would carry 128,000 payments.
- **Validators gain less than we guessed.** A group of 8 has an eighth of the signatures, but 64% of the cost. A batch then has 16 signatures, and the batch verifier is fast only for many.
  With groups of 32 it has four, and each costs over 20 µs. So the checks of several batches would have to be gathered.
- **At best it saves 0.09 cores** on this processor: 1.5 µs, for the 39% of 150,000 transfers a second that a validator checks. Without IFMA a check costs 13.7 µs, and by the same ratio it would save up to 0.7 cores. That figure is computed.
- **A path in each is not worth it.** Its hashes cost nearly what they save, and its bytes add up to 45% to every link and disk.

## What it would cost

Groups must be large, and so only the largest banks have them. A bank that sends 40,000 a second fills a group of 128 in 3 ms. The median bank would wait for a second.

A group that must stay together is a second kind of transfer for admission, parcels, quotas, hedging, history and three SDKs. A proof of one payment would need its path to the signed root, which no receipt has today.
And whoever approves a root signs payments that it has not seen.

## Verdict

It is a feature for banks with slow signers, and only a small gain for validators with IFMA. A [signer that stays running](a-resident-signer.md) removes the worst of that limit with no new format.
