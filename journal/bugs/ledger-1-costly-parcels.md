# ledger-1: one liar stopped all receipts with parcels that were costly to decode

**How it showed.** With `faults/costly-parcels.toml`, one liar of four stopped receipts for 40 s, at half of its rate cap.

**Cause.** Work came before its limit. The core thread weighed a whole parcel before it looked at any limit, and weighing decodes each governance entry.
Borsh zeroes up to 1 MiB for a length that is only claimed, so an entry of 189 bytes cost 15 µs, and a parcel held 21,000.

**Fix.** Two rules.
- *A decoder allocates only for bytes that are there.* Every byte string and text that a peer can send goes through `codec::read_bytes`, and a reply holds at most 1,024 records.
- *A governance entry is decoded only after its sender has been charged.* A parcel gets its room by a bound that needs no decoding, and a worker weighs it, in its sender's turn.
  A batch is charged by its header, and its check, not its decoding, verifies the weight of its entries. So a batch with entries stays out of joint checks.
  Bulk on the wrong lane is not read at all. Admission's queue uses the bound, the API weighs an entry only once all before it are paid for, and a guest's
  declaration closes its gate before it is weighed. A malformed entry weighs by its size.

A reader for the four names alone, tried first, held the fault run but left 64 KB of `RaiseVersion` at 360 µs for each weighing, on the core thread.

**Tests.** `crates/protocol/tests/weighing.rs`, `no_length_in_a_message_is_believed` and `d18_a_parcel_is_weighed_by_a_worker…`. They count buffers and jobs, not time. In the fault run the longest gap is now 0.04 s.

**Cost.** A large payload is read in three or four pieces. An entry takes more room than it needs while its parcel is checked, and in admission's groups.

**Review.** We read the decoders of all three ports, and found no other work that outgrows its bytes. By the types' sizes, a peer's list of empty blocks takes 2.4 times its bytes until the core drops it. That was not measured, and the plan counts the bytes.
