# ports-29, ports-30: what all attackers at once can do

Each limit had its own test, but nobody had measured a validator with all attackers at once. `scripts/siege` now does, and [the results](../results/memory/README.md#attacks-from-all-sides) are recorded.
The bound held by a wide margin, with the old code too. But the honest client without a token waited 10.9 s, and 18 s in an earlier form of the run. That was [ports-16](ports-16-strangers-share.md).

**What the run leaves out.** It has four validators and one liar, who sends batches of 1 MB but not the largest frames. The attackers get about 6,000 receipts a second, far under the rate caps, and open no accounts.
Nothing attacks the admin port, or the peer port from outside. The attackers reconnect 50 times a second in all. The honest clients only pay, and do not verify their receipts.

## ports-29: four more things that a call kept, and no limit counted

**How it showed.** By reading, when ports-16 was to allow thousands of open calls in place of 128. The run did not show them.

| what was kept | for each call | now |
|---|--:|---|
| a request of 16,000 empty transfers, while it waited for its turn | 512 KiB | it is refused at once |
| the answers of an HTTP submission, while they waited for its last | up to 1 MiB | each transfer counts 1 KiB |
| the second half of a gRPC stream's buffer, which grows by doubling | up to 1 MiB | a stream counts its largest message twice |
| a padded request, of which `GetTransfer` kept a slice, and the room of a long list in `GetBatches` | up to 2 MiB | they are freed before the read |

**Tests.** `a_request_of_too_many_transfers_is_not_kept_until_its_turn`, `answers_that_wait_for_the_rest_of_their_request_count_as_memory` and `an_idle_grpc_stream_counts_the_buffer_of_its_largest_page`.
Each fails without its fix. The last row has no test.

**Cost.** A client with many streams of large pages reaches its limit sooner. A stranger has room for seven to ten such streams.

## ports-30: small reads can starve large pages

**Open.** Each stranger leaves as much of the shared rate as it has lately taken. With 40 greedy addresses that is 40 reads, and a statement of 100 records must be paid in advance with 101.
We found this by reading too. `addresses_that_keep_making_small_reads_leave_room_for_a_page` shows it, and is expected to fail.

**Designs that lost,** on paper. If a page may put the shared rate in debt, pages starve small reads, which was [ports-15](ports-15-dear-pages.md). If room is kept for those who have read nothing lately, addresses that take turns use it up.
A line in place of a refusal would be fair, but then every read must be able to wait for its price.
