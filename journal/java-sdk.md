# A Java SDK in plain Java

## The problem

Banks write Java, and we had SDKs for Rust and Python only. It had to verify every answer itself and carry at least
5,000 transfers a second. A first trial with Bouncy Castle 1.87 took 31 ms to verify one receipt, which is 32 a second.

## The choices

**BLS in Java, or a native library.** A binding to `blst` would verify in about a millisecond, but a bank must then approve and ship a native file
for each platform. Every receipt of a block has the same signature, so we verify it once and remember it. We did not build the native one.

| one receipt, after warm-up | CPU |
|---|---|
| the first of its block | 12 to 19 ms |
| each later one, JSON included | 4 to 7 µs |

The cost therefore follows blocks and not transfers. At 16 blocks a second it is a quarter of a core, and twice that if a block comes with both bases.

What is remembered is the *statement*, not the signature, or two validators with different sets of signers would each cost a check. That has a trap: a liar can
attach a false signature to a true statement, and the caller would store a receipt that convinces nobody else. So a receipt is given the certificate that was really checked.

**HTTP or gRPC.** gRPC would bring Netty, protobuf and a code generator. The JDK's HTTP client with Jackson is enough for the target, if callers'
transfers are gathered into shared requests: at most 12 are open, and they grow with the load. Failover is the Python SDK's, not the Rust dispatcher's.

## What it carries

`examples/Throughput.java` against `tidewater localnet`, built with the dev profile. The client and all four validators shared **three cores** of a machine with
a load of 50 to 65 on 32 cores, so these are lower bounds. It signs as it goes, and a wait counts from when the transfer was due. The rate includes the wait for the last receipt.

| offered a second | applied | a second | p50 | p99 | client CPU each |
|---|---|---|---|---|---|
| 5,000 for 30 s | all 150,000 | 4,980 | 422 ms | 1,405 ms | 270 µs |
| 6,000 for 30 s | all 180,000 | 5,951 | 474 ms | 1,185 ms | 220 µs |
| 5,000 for 30 s, one validator killed after 12 s | all 150,000 | 4,988 | 121 ms | 853 ms | 283 µs |
| 10,000 for 20 s | all 200,000 | 7,632 | 4.7 s | 6.6 s | 188 µs |
| 20,000 for 20 s | all 400,000 | 9,195 | 16.1 s | 23.5 s | 147 µs |

Each is one run. The payee's confirmed balance afterwards was right to the cent. The last two rows are beyond what the three cores could do. The third row is
faster than the first, and we did not find out why: the machine's other load varied, and the dead validator freed CPU.
We have not measured it against 100 validators or across continents. There, 12 requests of 1,024 transfers and a wait of 0.7 s would allow about 17,000 a second.

## The ISO 20022 example

The hard part was deciding when to say `RJCT`, because a bank refunds its customer when it hears that.

- Our first plan reported an expired payment as `RJCT`, since expiry is final. But the outbox lets an expired reference be paid again, so a
  repeat of the same pacs.008 would pay a customer who had been refunded. Now only answers that stay the same on every repeat are `RJCT`. Expiry is `PDNG`.
- After a crash the provider may quote another rate, so the same UETR comes with other legs, and the outbox refuses them. The gateway tells "this payment at a new rate" from "another payment" by
  the salted hash in the memo, and waits for the first order to settle or expire.

The test kills the gateway five times with SIGKILL: after the bank has signed, after the provider has, and while the payment is under way. The rate changes between runs.
To see that it can fail, we gave each process an outbox of its own: it then found payments made twice.
