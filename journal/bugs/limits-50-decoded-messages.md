# limits-50: peers' messages took more memory than the plan counted

**How it showed.** A review worked out from the sizes of types that a list of empty blocks decodes to 2.4 times its bytes. We then counted the allocations for each list that a peer can send, filled with its smallest items and rounded up as the allocator does.

| list | memory for each byte, before | now |
|---|--:|--:|
| execution records | 6.56 | 2.00 |
| served batches | 3.80 | 2.38 |
| commits | 2.60 | 2.25 |
| blocks | 2.41 | 2.33 |
| batch headers | 2.38 | 1.37 |
| certificates, timeouts, results | 2.17 | 1.44 |
| transfers in a parcel | 1.37 | 1.24 |

**Cause.** The links charge a frame by its bytes, and the plan counted only those. Borsh also grows a list by doubling, so half of it can be empty.

**Fix.** `codec::read_list` gives each such list exactly the room of its items. An execution record of under 24 bytes makes its reply malformed.
The plan counts 2.5 times the bytes on the control and repair lanes and 1.5 times on the batch lane, and one more frame for each lane's thread.

**What we did not do.** A lower limit on replies that hold blocks would cost less memory. But one commit must fit into a reply however many blocks it has, and to refuse an honest one would stop a validator from catching up.

**Tests.** `no_message_takes_more_memory_than_the_plan_counts_for_its_bytes`, and `the_largest_frames_of_liars_are_counted_at_what_they_decode_to`. A new list in a message must be added to the first by hand.
`a_reply_of_countless_empty_records_is_malformed` used to accept 1,024 empty records, and now accepts none.

**Cost.** With the two guests of limits-27, the least bound rises by 313 MiB with 4 validators, and by 1,352 MiB with 100. Real use does not rise.
