# A verifier of our own for batches of client signatures

## The problem

On real hosts the threads that check batches took 5.0 of a validator's 13.1 µs a transfer
(target-2.json (`results/many-hosts/target-2.json` at 77cd891)), although each validator checks only
[40% of the signatures](who-checks-signatures.md). On a processor without AVX-512 IFMA a signature
cost 21 to 30 µs, and four validators carried less than half as much.

The library already merges repeated keys and hashes eight messages at a time. But it gives each lane of
a vector its own *points*, and so its own buckets or tables. That overhead is repaid by thousands of
signatures, and our batches hold about 190.

## The options

- **Wait for more signatures.** A thousand at once cost a third less, but take a validator 17 ms to
  collect at the target. We do this only for [batches that are waiting anyway](#checks-that-queue).
- **Have the author send each point's x coordinate.** It saves the square roots, a third of the work,
  for 13% more bytes. Not built.
- **Give each lane one window of the scalars** (318c860). All lanes walk all the points, each in
  the order of its own digits, so there is one set of buckets and no lane idles. No library that we
  know offers its field arithmetic for this, so [`crates/ed25519`](../crates/ed25519) has its own, for IFMA
  and for AVX2. It needs no `unsafe`.

Microseconds a signature, the median of 61 rounds in which the three took turns. The messages and keys were
drawn as the lab draws them, on an otherwise idle 2.3 GHz Xeon (model 207). Alone, a signature costs 24.

| at once | the library, IFMA | ours, IFMA | ours, AVX2 |
|---|---|---|---|
| 4 | 26.9 | 26.9 | 73.9 |
| 8 | 13.9 | 15.6 | 42.3 |
| 16 | 10.2 | 10.0 | 26.7 |
| 64 | 7.6 | 5.5 | 14.5 |
| **190** | **7.3** | **4.3** | **10.8** |
| 400 | 6.3 | 3.5 | 9.2 |
| 1,024 | 4.8 | 3.2 | 8.0 |

So up to four are checked one by one, up to eleven by the library, and more by our own. The library
also still signs, and does everything on other processors. The last column was measured on the same Xeon, where
SHA-512 still had AVX-512, so a processor that lacks both pays more than it shows.
`cargo run --release -p tidewater-protocol --example costs` measures whichever a machine picks.

## The price

It is cryptography that we wrote, and nobody has audited. It only verifies, so it holds no secret.
The field arithmetic is tested against Fiat Cryptography's at the ends of its bounds, and verdicts
against ed25519-consensus: ZIP-215's 196 cases and their neighbours, points of mixed order, every flipped
bit, and faults made to cancel. We planted four bugs (a cofactor of 4, equal weights, too large an s,
points off the curve), and each failed a test. The lab's checker uses this verifier too, so it is
no second opinion on it.

The weights stay at 127 bits. With 64, as for our certificates, we reckon 7% would be saved.

## Checks that queue

A worker that finds more batches waiting takes up to about 512 signatures at once (ac7a572). By the table
that saves a fifth, just when CPU is short, and nothing waits for it. We did not measure it apart from
[the other changes](cost-of-a-transfer.md).

## What we got wrong

- **The compiler undid some of it.** It turned shifts and additions back into 64-bit multiplications,
  and for AVX2 it forgot that limbs are narrow, so that one squaring took 409 instructions and not 236.
  Two comments in the backends guard the cures. Nothing but a measurement will show if they stop working.
- We thought that the square roots waited on their own results, and that two at a time would save
  13%. It saved 3%.
- We meant to keep the points of busy wallets. Merging repeated keys leaves that an estimated 5%,
  and only for traffic as uneven as the lab's. Not built.
