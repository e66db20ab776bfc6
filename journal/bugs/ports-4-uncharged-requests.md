# ports-4: refused requests cost their sender nothing, and a large request no more than a small one

**How it showed.** 176,200 requests a second with a false token raised another client's median read from 2 to 151 ms. Requests of 1 MiB of empty digests raised its longest to 549 ms.

**Cause.** A call was charged only after it had been admitted, and a gRPC body never.

**Fix.** The socket itself is metered, below TLS. Each request and each 2 KiB costs a unit whatever becomes of it, and the connection is not read while it owes.
That also covers pings, ignored frames and cancelled calls, which the review had not tried. A message is charged again just before it is decoded.

**Tests.** `requests_with_a_false_token_slow_their_sender_down`, `a_large_request_is_paid_for_before_it_is_decoded` and `bytes_that_belong_to_no_call_slow_their_sender_down`.
All three fail without the fix. In the first proof, 21,775 false tokens a second are now taken from 200 strangers, and the other client's median stays at 0.8 ms.

**Cost.** A stranger can send at most 4.4 MB a second, and a default credential 245 MB.

**What failed.** We first charged a body's bytes as they arrived. The proof holds back the last byte of 16 calls, so all were paid for, and were then decoded at once: the other client
waited 268 ms. Now the piece that completes a message pays for all of it. That alone still gave 278 ms, in a debug build: half a million empty fields take
tens of milliseconds to decode, and a burst pays for four such messages. So decoding now stops after 16,384 fields, in the Rust SDK too, and JSON keeps 1,025 transfers at most.
`the_piece_with_a_messages_last_byte_pays_for_all_of_it` and `a_message_of_too_many_fields_is_refused_before_the_rest_is_decoded` test those. The longest wait is now 10 ms.
That run had 10 calls and not 16, because a stranger may no longer hold 16 unfinished messages of 1 MiB (limits-28).
