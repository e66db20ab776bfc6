# The ISO 20022 gateway: from 7 a second to over 2,000

## The problem

The gateway settled one transaction after another: 500 took 53 to 70 s. Each asked the validators who must sign, and waited for its own receipt.
That was 130 ms of CPU, since Java takes tens of milliseconds for each BLS signature. It also paid none of 57 public samples, and had no returns and no statements.

## On the connector, or on the Java outbox?

The connector pays 20,000 a second, so it looked like the short way. We read what it would take, and did not build it:

- Its API pays one leg. An exchange has two, and a second firm's signature. That needs new calls in Rust.
- It does not read the gateway's folder, so what is older than 35 days would need an import.
- `java -jar gateway.jar SETTINGS FILE` would need a second program, a token and a database.
- The rules for rejections, vetoes and memos, which are most of the code, would stay in Java.

The Java SDK grew by 316 lines. Every command and setting stays, and every Java user gains.

## What each step gave

Exchanges, from Java's start to its exit, on four cores of a machine whose load average was 55 to 300. So trust the CPU times more than the rates.

| design | transactions | a second | µs of CPU each: user + system |
|---|--:|--:|--:|
| one after another | 500 | 9, 7, 7 | 122,000 to 135,000 + 9,000 |
| 256 threads, one question about signers for each route, a file for each order | 20,000 | 575 | 3,458 + 1,272 |
| the same, with `linger` (a8326e0e) | 20,000 | 663, 847 | 2,425 to 2,570 + 1,249 to 1,436 |
| the same, with 0.8 s on each receipt | 50,000 | 1,112, 1,411, 1,220, 1,658 | 1,032 to 1,588 + 783 to 998 |
| 6 threads, 64 orders in a file (2f7d8883), 0.8 s, load 180 to 240 | 50,000 | 1,943, 1,820, 1,696 | 903 to 1,005 + 241 to 332 |
| as landed (d1cfdb7c), 0.8 s, load 55 to 110 | 50,000 | 2,142, 2,853, 2,778 | 702 to 998 + 237 to 312 |
| as landed, with no delay | 50,000 | 2,267, 2,575, 3,115 | 686 to 913 + 261 to 294 |
| 2f7d8883 without `linger`, no delay | 50,000 | 1,944, 1,786, 2,066 | 1,164 to 1,436 + 265 to 304 |
| as landed, one currency, 0.8 s | 50,000 | 3,546 | 537 + 213 |

One transaction took 1.5 to 2.8 s before, and takes 1.3 to 1.5 s. The last step reads the message while the client starts, and looks for fewer notes. Its gain cannot be told from the lower load.

- **We guessed that more threads would be enough,** since the kernel merges syncs. But each file cost about 0.5 ms in the kernel, partly under the folder's lock. 32 threads beat 256.
- **A group's orders share one file,** and each name is a hard link to it. The first writer of a name still wins, so the outbox's rules hold, and old folders open. The price: the other SDKs and older gateways call such a file damaged, and pay nothing.
- **`linger`** holds a transfer for up to 0.2 s, so that fewer blocks must be verified. It saves about 350 µs of 1,600. It adds latency, so the SDK has it off.
- **Own receipts stand in for the statement,** as in Rust. After 20,000 payments, the next message of five took 1.9 s, and 6.5 s without what was saved.
- No files at all would be faster still, but a UETR would then be remembered for only 35 days.

What is left: two signatures and one check of Ed25519 are 35% of the Java samples, and BLS is 16%. The JIT compiler is busy for the whole run.

**Still slow: expired orders.** Each needs f+1 signatures on "expired". A message of 10,000 took 6 s, but 29 s after a kill and a pause.
The first form of the bulk test, with three cold copies and quotes of 15 s, had not ended after three minutes. The outbox checked each proof up to three times, and now does so once. The test then got quotes of 55 s and warm code, which hid a fault that [the review](review-of-the-gateway.md) mended.
Checking many such signatures in one pairing would mend the rest. We did not measure it with 100 validators, where it is 34 signatures and not 2.

## Returns

A sum in the outbox is lost with the outbox. A sum from the statement is stale as soon as a second copy pays. So returns are numbered, and number *n* of a payment is a reference that the ledger lets the bank pay once.
A return takes *n* only after it has seen all lower numbers applied. The sum only grows, so "too much" is final without a veto.

These orders are not filed. A filed rejection would use up *n* in one folder and not in another, and to skip it there would break the cap.
For the same reason a return that the ledger rejects stays pending. Vetoes take the same path, so they no longer need an outbox of their own.

## Messages

- Without `CdtrAcct/Ccy`, the bank gets the settlement's currency. To guess the provider's would exchange money that nobody asked to exchange.
- Without a UETR, a hash of `TxId` is the reference. With the date in it, a repeat with a new date would be paid twice. With no date at all, next month's rent would be called paid. So the date is a term, and a difference gives `AM05`.
- Envelopes are opened by name. Swift's delivery reports can hold the whole payment, so a search at any depth would pay those.
- Prowide now only judges the output in tests. The 57 samples were not run again: the tests use our own messages in their shapes.
