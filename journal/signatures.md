# What signatures cost, and how they are spelled

## The problem

At the target every validator sees 150,000 client signatures and 1,000 certificates a second, on a
budget of two cores for everything. We measured before writing any protocol code, with
`cargo run --release -p tidewater-protocol --example costs` (an Intel Xeon with AVX-512 IFMA, other
work running, best of 30):

| operation | each | cores at the target |
|---|---|---|
| client signature, alone | 21.8 µs | 3.3 |
| client signatures, 150 at once (one batch) | 7.1 µs | 1.07 |
| client signatures, 1,024 at once | 5.3 µs | 0.80 |
| certificate, alone | 1,125 µs | 1.13 |
| certificates, 12 at once | 469 µs | 0.47 |
| certificates, 50 at once (one block) | 427 µs | 0.43 |
| signing a share | 177 µs | 0.18 |

Two things followed. Client signatures alone would take half the budget, so their checks have to be
shared. And certificates must be checked in groups, which they are if a validator checks them when a
block names them and not as they trickle in.

Batches of client signatures have since moved to [a verifier of our own](batch-verifier.md).

## Compressed or not

A BLS signature is 48 bytes compressed and 96 plain. Reading one took 17.0 µs compressed and 0.33 µs
plain. A leader that assembles certificates reads 67,000 shares a second: 1.1 cores against 0.02.
The extra 48 bytes, on about 8,000 messages a second, are 0.5% of a validator's traffic.

We could have compressed only aggregates, and saved 48 bytes of a receipt. One spelling everywhere
was worth more: a recovery ticket is the hash of a signature, and a second spelling would be a second
draw. The decoder refuses the compressed form for that reason.

## The joint key

Adding 67 public keys took 120 µs, over a quarter again of what a certificate costs in a group.
A table of the sums of every subset of each eight keys makes it 13 additions and 32 µs, for under
1 MB. Subtracting the absent 33 from the total would have halved the 120 µs; we did not build it.

## A plain Ed25519 signature through a namespaced verifier

The fastest batch verifier that we found offers only "namespaced" verification: it checks the
signature over `length of namespace ‖ namespace ‖ message`. A bank's HSM signs plain bytes. So a
transfer *begins* with such a namespace: the byte 17, the letter `T` and the 16-byte network id. The
same bytes are then an ordinary Ed25519 message to a signer and a namespaced one to the verifier,
with no copy and no fork of the library. A test signs with an independent library and compares the
bytes, and others hold the two libraries to the same verdict on small-order points and
non-canonical scalars.

## What a block's digest covers

The first design named certificates by their batch's digest and let any valid certificate travel
beside the block. Then a validator that catches up must verify every certificate again before it
stores it, or a liar could fill its history with forged signatures that only an audit would find:
0.43 s of CPU for every second that it missed. The digest now covers the certificates' exact bytes,
and catching up checks one commit proof for each commit.
